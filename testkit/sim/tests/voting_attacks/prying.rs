//! Members that ask about transactions which are none of theirs.

use ledgerline_commit::Done;
use ledgerline_protocol::{
    Draft, Header, Kind, MemberId, Membership, ReceiptsQuery, Reply, Request, ShardId, Sought,
    Stamp, TableTerms, Timestamp, Version, Write, encode,
};
use ledgerline_sim::{Setup, World, raw, replica};

const READER: MemberId = MemberId(5);
const AUTHOR: MemberId = MemberId(6);
const SPY: MemberId = MemberId(7);

const READERS_KEY: &str = "own/m5/1";
const SPYS_KEY: &str = "own/m7/1";

fn world() -> World {
    let table = TableTerms::new("own/{member}/{id}", Kind::Record, &["member"]);
    let tables = vec![table.read_by(&["{member}"]).written_by(&["anyone"])];
    World::new(Setup { tables, ..Setup::default() })
}

fn save(world: &mut World, author: MemberId, draft: &Draft) -> Header {
    let submission = world.build(author, draft);
    assert!(matches!(world.commit(&submission), Done::Committed { .. }));
    submission.header
}

fn put(key: &str) -> Draft {
    Draft { writes: [(key.into(), Write::Put("value".into()))].into(), ..Draft::default() }
}

fn ask(world: &mut World, asker: MemberId, request: Request) -> Reply {
    let [reply] = world.ask(raw(asker), replica(0, 0), request).try_into().unwrap();
    reply
}

fn ask_receipts(world: &mut World, asker: MemberId, sought: Vec<Sought>) -> Reply {
    let epoch = world.charter().epoch_of(sought[0].stamp().ts);
    ask(world, asker, Request::Receipts { tag: 1, query: ReceiptsQuery { epoch, sought } })
}

/// The answers to `FindHeader` and to `Receipts`.
fn ask_both(world: &mut World, asker: MemberId, key: &str, stamp: Stamp) -> [Reply; 2] {
    [
        ask(world, asker, Request::FindHeader { tag: 1, key: key.into(), stamp }),
        ask_receipts(world, asker, vec![Sought::Writer { key: key.into(), stamp }]),
    ]
}

fn header_in(reply: Reply) -> Option<Header> {
    match reply {
        Reply::Header { header, .. } => Some(header),
        Reply::Receipts { receipts, .. } => Some(receipts.committed[0].0.clone()),
        _ => None,
    }
}

#[test]
fn an_id_from_a_receipt_of_absence_does_not_fetch_anothers_header() {
    let mut world = world();
    let unsent = world.build(SPY, &put(SPYS_KEY)).header;
    let theirs = save(&mut world, AUTHOR, &put("rec/r0/g/k"));
    world.settle();

    let reply = ask(&mut world, SPY, Request::Inquire { header: unsent });
    let Reply::Sealed { receipt, .. } = reply else { panic!("{reply:?}") };
    let Membership::Out { below, above } = &receipt.membership else { panic!("it committed") };
    let (id, epoch) = (below.as_ref().or(above.as_ref()).unwrap().0, receipt.seal.report.epoch);
    assert_eq!(id, theirs.id());

    let guess = world.charter().end_of(epoch - 1);
    let mut told = |ts| ask_both(&mut world, SPY, "rec/r0/g/k", Stamp { ts, id }).map(header_in);
    assert_eq!(told(guess), [None, None]);
    // Whoever may read the record has its whole stamp.
    assert_eq!(told(theirs.ts()), [Some(theirs.clone()), Some(theirs)]);
}

#[test]
fn the_right_guess_at_a_timestamp_is_answered_like_a_wrong_one() {
    let mut world = world();
    let [read, deleted] = ["rec/r0/g/read", "rec/r0/g/deleted"];
    let mut draft = put(READERS_KEY);
    draft.reads.insert(read.into(), Version::Absent);
    draft.writes.insert(deleted.into(), Write::Delete);
    let right = save(&mut world, AUTHOR, &draft).stamp();
    let wrong = Stamp { ts: Timestamp(right.ts.0 + 1), ..right };
    let own = save(&mut world, SPY, &put(SPYS_KEY)).stamp();
    assert_eq!(world.charter().epoch_of(own.ts), world.charter().epoch_of(right.ts));

    for when in ["before the seal", "after it"] {
        for key in [READERS_KEY, SPYS_KEY, read, deleted, "own/m7/unwritten", "own/m5", ""] {
            let replies = ask_both(&mut world, SPY, key, right);
            assert_eq!(replies, ask_both(&mut world, SPY, key, wrong), "{key}, {when}");
            assert_eq!(replies.map(header_in), [None, None], "{key}, {when}");
        }
        world.settle();
    }
    let both = [own, right].map(|stamp| Sought::Writer { key: SPYS_KEY.into(), stamp });
    assert_eq!(header_in(ask_receipts(&mut world, SPY, both.into())), None);
}

#[test]
fn a_header_is_given_to_its_author_and_to_a_reader_of_what_it_put() {
    let mut world = world();
    let header = save(&mut world, AUTHOR, &put(READERS_KEY));
    for receipt in [None, Some(header.clone())] {
        for asker in [AUTHOR, READER] {
            let told = ask_both(&mut world, asker, READERS_KEY, header.stamp()).map(header_in);
            assert_eq!(told, [Some(header.clone()), receipt.clone()]);
        }
        world.settle();
    }
}

#[test]
fn a_record_deleted_within_its_epoch_leaves_receipts_for_the_author_and_whoever_has_the_header() {
    let mut world = world();
    let delete = Draft { writes: [(READERS_KEY.into(), Write::Delete)].into(), ..Draft::default() };
    let headers = [put(READERS_KEY), delete].map(|draft| save(&mut world, AUTHOR, &draft));
    world.settle();
    for header in headers {
        let told = ask_both(&mut world, AUTHOR, READERS_KEY, header.stamp()).map(header_in);
        assert_eq!(told, [Some(header.clone()), Some(header.clone())]);
        let known = vec![Sought::Known(header.clone())];
        assert_eq!(header_in(ask_receipts(&mut world, READER, known)), Some(header));
    }
}

#[test]
fn whoever_waits_for_a_key_is_not_told_who_holds_it() {
    let mut world = world();
    world.leave_undecided();
    let holder = world.build(AUTHOR, &put(READERS_KEY));
    world.prepare(&holder, ShardId(0).replicas());
    let probe = world.build(SPY, &put(READERS_KEY));
    world.prepare(&probe, ShardId(0).replicas());

    let replies = Vec::from_iter(world.inbox(raw(SPY)).iter().filter_map(|it| it.reply()));
    assert!(replies.iter().any(|it| matches!(it, Reply::Blocked { .. })), "{replies:?}");
    let heard = encode(&replies);
    for secret in [encode(&holder.header), encode(&holder.header.id())] {
        assert!(!heard.windows(secret.len()).any(|it| it == secret));
    }
}
