//! Messages to a new shard about the time before its birth.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use ledgerline_commit::Done;
use ledgerline_protocol::{
    AuditQuery, Batch, Check, Draft, Epoch, FeedQuery, KeyRange, Kind, Message, PageQuery, Party,
    Peer, Phase, Place, Position, Query, ReceiptsQuery, ReplicaId, Request, Said, Scan, SealedIds,
    Selection, ShardId, Sought, Stamp, StartNumber, Statement, Step, TableTerms, Target, Terms,
    Version, Walk, Write, decode, encode, scan_version,
};
use ledgerline_sim::{Fate, Setup, World, ms, raw, replica};

use crate::{AUTHOR, OPENS_AFTER, change, run_to, write};

const NEW: ShardId = ShardId(1);

#[test]
fn a_liar_that_never_said_hello_cannot_stop_its_new_shard() {
    let (mut world, liar) = (World::new(Setup::default()), replica(1, 0));
    let silence = world.drop_if(move |packet| packet.is_from(liar));
    let begins = change(&mut world, ms(0), World::open_in);
    world.take_over(liar);
    world.lift(silence);
    run_to(&mut world, begins + OPENS_AFTER);
    for peer in liar.peers() {
        let (start, lacks) = Default::default();
        world.send(liar, peer, Peer::WantEntries { start, lacks });
    }
    write(&mut world, "rec/r1/g/k", "first");
}

/// The listing begins after a write to the new shard has ended, by a clock that is still before that shard's birth.
#[test]
fn a_slow_clock_does_not_let_a_listing_miss_what_a_new_shard_has_saved() {
    let stays = TableTerms {
        region: Some("region".into()),
        indexes: [("by_ward".into(), "{ward}".into())].into(),
        ..TableTerms::new("stay/{region}/{ward}", Kind::Record, &["ward"])
    };
    let tables = vec![stays.read_by(&["anyone"]).written_by(&["anyone"])];
    let mut world = World::new(Setup { tables, ..Setup::default() });
    let begins = change(&mut world, ms(0), World::open_in);
    run_to(&mut world, begins);
    let stay = Draft {
        reads: [("stay/r1/a".into(), Version::Absent)].into(),
        writes: [("stay/r1/a".into(), Write::Put(b"".as_slice().into()))].into(),
        ..Draft::default()
    };
    let is_saved = |_| {
        let stay = world.build(AUTHOR, &stay);
        matches!(world.commit(&stay), Done::Committed { .. })
    };
    assert!((0..2_000).any(is_saved));

    let range = KeyRange::prefix("stay.by_ward/0/");
    let (scans, ts) = (vec![Scan { range, version: scan_version(&[]) }], begins - ms(1));
    let ticket = world.start_check(AUTHOR, Check::new(ts, Default::default(), scans.clone()));
    let checked = world.wait(ticket);
    let listing = world.build_at(AUTHOR, &Draft { scans, ..Draft::default() }, ts);
    let is_committed = matches!(world.commit(&listing), Done::Committed { .. });
    assert_eq!((matches!(checked, Done::Checked(Ok(_))), is_committed), (false, false));
}

fn key_in(world: &World, shard: ShardId) -> String {
    format!("rec/{}/k", world.group_in(shard, "g"))
}

/// What no honest party sends in a quiet run, about one `stamp` and its epoch.
fn questions(world: &World, stamp: Stamp) -> Vec<Message> {
    let (tag, epoch, key) = (1, world.charter().epoch_of(stamp.ts), &*key_in(world, NEW));
    let read = |target, at| Request::Read { tag, query: Query { target, at }, full: true };
    let feed = FeedQuery {
        shard: NEW,
        prefix: "rec".into(),
        from: Place::start_of(epoch),
        through: epoch,
    };
    let page = |history_from| {
        let walk = Walk { nonce: epoch.0, history_from };
        Request::Audit { tag, query: AuditQuery::Page { walk, number: 0, at: epoch } }
    };
    let check = Check::new(stamp.ts, [(key.into(), Version::Absent)].into(), Vec::new());
    let sought = vec![Sought::Writer { key: key.into(), stamp }];
    let requests = [
        read(Target::Key(key.into()), Some(epoch)),
        read(Target::Changes(feed.into()), None),
        page(None),
        page(Some(epoch)),
        page(Some(Epoch(0))),
        Request::Audit { tag, query: AuditQuery::Reports { through: epoch } },
        Request::Check { tag, round: 0, check: check.into() },
        Request::FindHeader { tag, key: key.into(), stamp },
        Request::Receipts { tag, query: ReceiptsQuery { epoch, sought } },
    ];
    let query = PageQuery { at: epoch, selection: Selection::Data { after: None } };
    let of_peers = [
        Peer::List { epoch, after: None },
        Peer::Fetch { stamp, with_part: true },
        Peer::WantPage { tag, query, full: true },
    ];
    requests.map(Message::from).into_iter().chain(of_peers.map(Message::from)).collect()
}

/// What the `liar` can sign about it, with the key that it has from its birth.
fn lies(world: &World, liar: ReplicaId, stamp: Stamp) -> Vec<Message> {
    let (born_at, epoch) = (world.charter().born_at(NEW), world.charter().epoch_of(stamp.ts));
    let (signer, viewpoint) = (world.signer(liar, born_at), world.viewpoint_of(liar, born_at));
    let sign = |statement| signer.sign_one(viewpoint, statement);
    let said = [Step::Vote, Step::Ack].map(|step| Said {
        stamp,
        round: 0,
        step,
        reason: None,
        is_held: true,
        is_repeat: true,
    });
    let position = Position { start: viewpoint.start_of(liar.seat), sequence: 0 };
    let batch = signer.sign_batch(Batch { said: said.into(), ..Batch::new(viewpoint, position) });
    let hello = sign(Statement::Hello(StartNumber::new(1, stamp.ts, 0)));
    let report = SealedIds::new([]).report(NEW, epoch, Default::default());
    let lies = [
        Peer::Batch(batch.batch().clone()),
        Peer::Report(sign(Statement::Report(report))),
        Peer::WantHandOver { hello, from: stamp, until: Some(stamp.ts) },
    ];
    lies.map(Message::from).into()
}

/// The `message` with one number that is among `late` changed to `early`, in each way that decodes.
fn backdated(message: &[u8], late: std::ops::Range<u64>, early: u64) -> Vec<Message> {
    let is_late = |bytes: &[u8]| late.contains(&u64::from_le_bytes(bytes.try_into().unwrap()));
    let places = message.windows(8).enumerate().filter(|(_, bytes)| is_late(bytes));
    let changed = |at: usize| [&message[..at], &early.to_le_bytes(), &message[at + 8..]].concat();
    places.filter_map(|(at, _)| decode(&changed(at)).ok()).collect()
}

#[test]
fn no_message_about_an_earlier_time_stops_a_replica() {
    backdate_messages(World::open_in);
}

#[test]
fn no_message_about_an_earlier_time_stops_either_half_of_a_split() {
    backdate_messages(|terms| World::split_in(terms, ShardId(0)));
}

fn backdate_messages(add_shard: fn(&mut Terms) -> ShardId) {
    let (mut world, liar) = (World::new(Setup::default()), replica(1, 0));
    // The last of each kind, for each shard.
    let heard = Rc::new(RefCell::new(BTreeMap::new()));
    let kinds = heard.clone();
    world.rule(move |packet| {
        let (bytes, is_new) =
            (encode(&packet.message), NEW.replicas().any(|it| packet.involves(it)));
        kinds.borrow_mut().insert((is_new, bytes[..2].to_vec()), bytes);
        Fate::Pass
    });
    world.run_for(ms(300_000));
    let old = write(&mut world, "rec/r0/g/k", "old").stamp();
    let begins = change(&mut world, ms(200_000), add_shard);
    world.run_for(ms(5_000));
    world.corrupt(liar);
    let (first, victims) = (world.charter().first_epoch(NEW), [replica(0, 1), replica(1, 1)]);

    let attack = |world: &mut World| {
        let mut messages = Vec::new();
        for ts in [Default::default(), old.ts, begins - ms(1), begins] {
            messages.extend(questions(world, Stamp { ts, ..old }));
            messages.extend(lies(world, liar, Stamp { ts, ..old }));
        }
        for message in heard.borrow().values() {
            messages.push(decode(message).unwrap());
            for (ts, epoch) in [(0, 0), (begins.0 - 1, first.0 - 1)] {
                messages.extend(backdated(message, old.ts.0..(begins + ms(60_000)).0, ts));
                messages.extend(backdated(message, 290..first.0 + 60, epoch));
            }
        }
        assert!(messages.len() > 100, "{}", messages.len());
        for message in messages {
            for victim in victims {
                for from in [liar.into(), raw(AUTHOR)] {
                    if message.may_pass(from.party(), Party::Replica(victim)) {
                        world.send(from, victim, message.clone());
                    }
                }
            }
            // So that no budget runs out, and spares the victim the rest.
            world.run_for(ms(250));
        }
    };
    attack(&mut world);
    assert!(world.now() < begins);
    run_to(&mut world, begins + OPENS_AFTER);
    let writes = [ShardId(0), NEW].map(|it| (key_in(&world, it).into(), Write::Delete)).into();
    let across = world.build(AUTHOR, &Draft { writes, ..Draft::default() });
    world.commit(&across);
    world.run_for(ms(5_000));
    world.wipe(replica(1, 5));
    world.start(replica(1, 5));
    world.run_for(ms(5_000));
    attack(&mut world);
    let key = key_in(&world, NEW);
    write(&mut world, &key, "after");
    assert!(victims.iter().all(|it| world.phase(*it) == Some(Phase::Serving)));
}
