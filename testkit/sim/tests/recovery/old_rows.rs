//! One disk has silently gone back to an old row, which no MAC can show, and the liar follows suit.

use ledgerline_commit::{Breadth, Done};
use ledgerline_protocol::{
    Address, Answer, Draft, Entry, Epoch, FeedQuery, MemberId, Message, Peer, Place, Query,
    ReplicaId, Request, Stamp, Target, Version, Write,
};
use ledgerline_sim::{Fate, Rule, World, ms};

use crate::script::*;

/// Saves a second value of [`KEY`], and has L and R go back to the first. Returns the stamps of both.
fn lose_a_write(world: &mut World, unaware: &[ReplicaId]) -> [Stamp; 2] {
    let [l, r, a, ..] = cast();
    let Entry::Record { stamp, .. } = world.get(OTHER, KEY) else { panic!("it is not there") };
    let row = world.stored_row(r, KEY).unwrap();
    world.corrupt(l);
    keep_in_the_dark(world, unaware);
    let lost = save(world, KEY, "later").stamp();
    let epoch = world.charter().epoch_of(lost.ts);
    world.run_until(|world| [l, r, a].iter().all(|it| world.health(*it).applied >= epoch));
    world.run_for(ms(3_000));
    for replica in [l, r] {
        let is_scrub = |peer: &Peer| matches!(peer, Peer::WantPage { .. });
        world.drop_if(move |it| it.is_from(replica) && it.peer().is_some_and(is_scrub));
        world.crash(replica);
        world.put_back_row(replica, KEY, &row);
        start_and_await(world, replica);
        assert_eq!(value_at(world, replica, KEY).as_deref(), Some("saved"));
    }
    [stamp, lost]
}

/// They keep their leases, and hear of nothing that [`AUTHOR`] does, nor of any seal.
fn keep_in_the_dark(world: &mut World, unaware: &[ReplicaId]) {
    let unaware = unaware.to_vec();
    world.drop_if(move |packet| {
        let is_harmless = match packet.peer() {
            Some(peer) => {
                matches!(peer, Peer::Position(_) | Peer::Witnessed(_) | Peer::Hello { .. })
            }
            None => matches!(packet.from, Address::Member { member, .. } if member != AUTHOR),
        };
        let is_clock = matches!(packet.peer(), Some(Peer::Beacon(_)));
        unaware.iter().any(|it| packet.is_to(*it)) && !is_harmless && !is_clock
    });
}

fn delay_the_sound(world: &mut World) -> Rule {
    let [l, r, ..] = cast();
    world.rule(move |packet| match packet.reply() {
        Some(_) if !packet.is_from(l) && !packet.is_from(r) => Fate::Delay(ms(400)),
        _ => Fate::Pass,
    })
}

fn answer_to(world: &mut World, member: MemberId, target: Target, at: Option<Epoch>) -> Answer {
    match world.read(member, Query { target, at }, Breadth::Narrow) {
        Done::Read(Ok(answer)) => answer,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_snapshot_has_a_write_that_the_liar_and_one_disk_deny() {
    let mut world = with_a_sealed_record();
    let [_, lost] = lose_a_write(&mut world, &[]);
    delay_the_sound(&mut world);
    let at = world.health(cast()[1]).applied;
    for member in (0..8).map(MemberId) {
        let answer = answer_to(&mut world, member, Target::Key(KEY.into()), Some(at));
        assert_eq!(answer, Answer::Entry(Entry::Record { stamp: lost, value: "later".into() }));
    }
}

/// The two answer as if that epoch's slices were gone.
#[test]
fn and_so_has_a_feed() {
    let (mut world, [l, r, ..]) = (with_a_sealed_record(), cast());
    let written = save(&mut world, KEY, "later").ts();
    world.run_until_sealed(written);
    world.corrupt(l);
    delay_the_sound(&mut world);
    world.rule(move |packet| {
        let is_to_either = packet.is_to(l) || packet.is_to(r);
        if let (true, Message::Request(Request::Read { query, .. })) =
            (is_to_either, &mut packet.message)
            && let Target::Changes(feed) = &mut query.target
        {
            feed.prefix = "rec/r0/g/none".into();
        }
        Fate::Pass
    });
    let epoch = world.charter().epoch_of(written);
    let feed = FeedQuery {
        shard: SHARD,
        prefix: "rec/r0/g/".into(),
        from: Place::start_of(epoch),
        through: epoch,
    };
    for member in (0..8).map(MemberId) {
        let answer = answer_to(&mut world, member, Target::Changes(feed.clone().into()), None);
        assert!(matches!(&answer, Answer::Changes(page) if page.changes.len() == 1), "{answer:?}");
    }
}

/// Whether an update of the first value commits, with no word from the `unheard`.
fn is_overwritten(unaware: &[ReplicaId], unheard: &'static [usize]) -> bool {
    let mut world = with_a_sealed_record();
    let [first, _] = lose_a_write(&mut world, unaware);
    let mut draft = Draft::default();
    draft.reads.insert(KEY.into(), Version::Written(first));
    draft.writes.insert(KEY.into(), Write::Put("saved, and updated".into()));
    unheard.iter().for_each(|seat| _ = world.isolate(cast()[*seat]));
    let update = world.build(OTHER, &draft);
    world.prepare(&update, cast());
    let commits = |it: &&ReplicaId| {
        world.vote(**it, &update.header) == Some(ledgerline_protocol::Decision::Commit)
    };
    cast().iter().filter(commits).count() >= 4
}

#[test]
fn an_update_of_the_old_row_fails_although_one_more_replica_has_missed_the_write() {
    assert!(!is_overwritten(&cast()[5..], &[2, 3]));
}

/// To those four it is the same as if the write had never been made, and then they must commit.
#[test]
#[should_panic(expected = "bug 98:")]
fn and_although_two_have() {
    assert!(!is_overwritten(&cast()[4..], &[2, 3]), "bug 98: four have voted to lose an update");
}
