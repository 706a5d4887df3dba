//! Each rule alone.

use std::cell::Cell;
use std::rc::Rc;

use ledgerline_commit::Goal;
use ledgerline_protocol::{
    Charter, Check, Decision, Draft, Epoch, FeedQuery, Key, KeyRange, Party, Place, Version, Write,
};
use ledgerline_sim::{later_key, replica};

use crate::*;

const VICTIM: MemberId = MemberId(4);
const FIRST: ShardId = ShardId(0);
const SECOND: ShardId = ShardId(1);

/// Just enough, with the victim and without it.
const WITH_VICTIM: &[u16] = &[0, 1, 2, 3, 4];
const WITHOUT_VICTIM: &[u16] = &[0, 1, 2, 3, 5];

fn rekey(terms: &mut Terms) {
    terms.members[usize::from(VICTIM.0)].key =
        later_key(Party::Member(VICTIM), terms.version).public();
}

#[track_caller]
fn assert_stopped(world: &mut World, replicas: impl IntoIterator<Item = ReplicaId>) {
    for replica in replicas {
        assert_eq!(read_at(world, VICTIM, replica), Read::Frozen, "{replica}");
    }
}

#[test]
fn a_frozen_key_commits_nothing_and_reads_nothing_and_its_member_is_still_paid() {
    let mut world = World::new(setup(1));
    let saved = write(&mut world, VICTIM, FIRST).unwrap();
    world.run_until_sealed(saved.ts());
    freeze(&mut world, VICTIM, FIRST);
    assert_eq!(write(&mut world, VICTIM, FIRST), FROZEN);

    let (key, sealed) =
        (Key::from(key_in(&world, FIRST, "m4")), world.health(replica(0, 0)).applied);
    let read = |target, at| Request::Read { tag: 1, query: Query { target, at }, full: true };
    let feed = FeedQuery {
        shard: FIRST,
        prefix: "rec/".into(),
        from: Place::start_of(Epoch(1)),
        through: sealed,
    };
    let check = Check::new(world.now(), [(key.clone(), Version::Absent)].into(), Vec::new());
    for request in [
        read(Target::Key(key.clone()), None),
        read(Target::Key(key.clone()), Some(sealed)),
        read(Target::Changes(Box::new(feed)), None),
        Request::Check { tag: 1, round: 0, check: check.into() },
        Request::FindHeader { tag: 1, key, stamp: saved.stamp() },
    ] {
        let replies = world.ask(raw(VICTIM), replica(0, 0), request.clone());
        let frozen = Refusal::Denied(Violation::Frozen);
        assert!(
            matches!(replies[..], [Reply::Refused { refusal, .. }] if refusal == frozen),
            "{request:?}"
        );
    }
    assert!(matches!(world.finish(VICTIM, &saved, Goal::Receipts), Done::Committed { .. }));

    let add = |member, amount| (world.account(member, FIRST), Write::Add(amount));
    let payment = Draft { writes: [add(BYSTANDER, -5), add(VICTIM, 5)].into(), ..Draft::default() };
    let payment = world.build(BYSTANDER, &payment);
    assert!(matches!(world.commit(&payment), Done::Committed { .. }));
    world.settle();
}

#[test]
fn what_was_in_flight_ends_and_a_read_that_was_waiting_for_it_is_refused() {
    let mut world = World::new(setup(1));
    let key = key_in(&world, FIRST, "busy");
    let held = world.put(VICTIM, &key, "value");
    let stall = world.stall(&held, FIRST.replicas());
    world.prepare(&held, FIRST.replicas());
    let query = Query { target: Target::Key(key.into()), at: None };
    let replies =
        world.ask(raw(VICTIM), replica(0, 0), Request::Read { tag: 9, query, full: true });
    assert_eq!(replies, [Reply::Parked { tag: 9 }]);
    let writes = [(key_in(&world, FIRST, "later").into(), Write::Delete)].into();
    let later =
        world.build_at(VICTIM, &Draft { writes, ..Draft::default() }, world.now() + ms(200));
    let ticket = world.start_commit(&later);
    world.run_for(ms(10));

    freeze(&mut world, VICTIM, FIRST);
    world.lift(stall);
    assert_eq!(outcome(world.wait(ticket), later.header), FROZEN);
    world.settle();
    assert_eq!(world.outcome(&held.header), Some(Decision::Commit));
    let mut replies = world.inbox(raw(VICTIM)).iter().filter_map(Packet::reply);
    assert!(!replies.any(|it| matches!(it, Reply::Answer { .. })));
}

#[test]
fn so_is_one_that_was_waiting_for_a_reader() {
    let (mut world, slow) = (World::new(setup(1)), replica(0, 0));
    let key = key_in(&world, FIRST, "any");
    let range = KeyRange::prefix(&key[..=key.rfind('/').unwrap()]).into();
    let query = Query { target: Target::Range { range, limit: 10 }, at: None };
    world.hold_reports(slow);
    world.send(raw(VICTIM), slow, Request::Read { tag: 9, query, full: true });
    world.run_until(|world| world.held_reports(slow) > 0);

    freeze(&mut world, VICTIM, FIRST);
    world.release_reports(slow);
    world.settle();
    let mut replies = world.inbox(raw(VICTIM)).iter().filter_map(Packet::reply);
    let frozen = Refusal::Denied(Violation::Frozen);
    assert!(
        replies
            .clone()
            .any(|it| matches!(it, Reply::Refused { refusal, .. } if *refusal == frozen))
    );
    assert!(!replies.any(|it| matches!(it, Reply::Answer { .. })));
}

#[test]
fn a_thief_that_has_used_up_the_members_budgets_cannot_block_the_freeze() {
    let (mut world, witness) = (World::new(setup(1)), replica(0, 0));
    // It stands for any bad signature, which has a replica ignore its sender for a while.
    let forged = Revocation { key: world.member_key(BYSTANDER).public(), signature: [1; 64] };
    courier(&mut world, VICTIM, forged, (0..500).flat_map(|_| FIRST.replicas()));
    assert_eq!(world.ask(raw(VICTIM), witness, Request::Health { tag: 1 }), []);
    freeze(&mut world, VICTIM, FIRST);
}

#[test]
fn no_one_can_freeze_anothers_key() {
    let (mut world, liar) = (World::new(setup(1)), replica(0, 5));
    world.take_over(liar);
    let framed =
        Revocation { key: world.member_key(VICTIM).public(), ..revocation_of(&world, MemberId(7)) };
    let own = Revocation::of(&world.secret_key(liar));
    for revocation in [framed, own] {
        let viewpoint = world.viewpoint_of(liar, world.now());
        let freezes = Box::new(Freezes { revocations: vec![revocation], viewpoint });
        for peer in liar.peers() {
            world.send(liar, peer, Reply::Freezes { tag: 0, freezes: freezes.clone() });
        }
        let answers = courier(&mut world, MemberId(7), revocation, liar.peers());
        assert!(answers.len() == 5 && answers.iter().all(|(_, it)| it.revocations.is_empty()));
    }
    write(&mut world, VICTIM, FIRST).unwrap();
}

#[test]
fn a_frozen_signature_passes_no_new_amendment_and_a_link_that_has_one_stands() {
    let mut world = World::new(setup(2));
    amend(&mut world, WITH_VICTIM, |terms| terms.timing.retention_epochs += 1).unwrap();
    freeze(&mut world, VICTIM, FIRST);
    assert!(world.now() < world.charter().begins(), "the amendment is pending");
    assert_eq!(write(&mut world, VICTIM, SECOND), FROZEN);
    until_in_force(&mut world);
    assert_eq!(write(&mut world, VICTIM, SECOND), FROZEN);

    let denied = Err(Some(Reason::Denied(Violation::FrozenSigner)));
    assert_eq!(amend(&mut world, WITH_VICTIM, rekey), denied);
    amend(&mut world, &[0, 1, 2, 3, 4, 5], rekey).unwrap();
    assert_eq!(Charter::from_toml(&world.charter().to_toml()).unwrap().version(), 3);
    // One that has lost the links verifies them again, though it knows of the freeze.
    world.lose_links(replica(0, 0));
    world.settle();
}

#[test]
fn freezes_that_leave_fewer_than_the_threshold_are_ended_by_all_the_rest_and_the_owners() {
    let mut world = World::new(setup(1));
    (4..8).for_each(|member| _ = freeze(&mut world, MemberId(member), FIRST));
    let denied = Err(Some(Reason::Denied(Violation::FrozenSigner)));
    let rekey_all = |terms: &mut Terms| {
        for member in 4..8 {
            let key = later_key(Party::Member(MemberId(member)), terms.version);
            terms.members[usize::from(member)].key = key.public();
        }
    };
    assert_eq!(amend(&mut world, &[0, 1, 2, 4, 5, 6, 7], rekey_all), denied, "m3 has not signed");
    assert_eq!(amend(&mut world, WITHOUT_VICTIM, rekey), denied, "it does not replace m5's key");
    amend(&mut world, WITH_VICTIM, rekey).unwrap();
    until_in_force(&mut world);
    write(&mut world, VICTIM, FIRST).unwrap();
    assert_eq!(write(&mut world, MemberId(5), FIRST), FROZEN);
}

#[test]
fn a_new_key_ends_the_freeze_and_the_old_revocation_does_nothing_to_it() {
    let mut world = World::new(setup(1));
    let old = freeze(&mut world, VICTIM, FIRST);
    amend(&mut world, WITHOUT_VICTIM, rekey).unwrap();
    assert_eq!(write(&mut world, VICTIM, FIRST), FROZEN, "the new key is not in force yet");
    until_in_force(&mut world);
    let answers = courier(&mut world, VICTIM, old, FIRST.replicas());
    assert!(answers.len() == 6 && answers.iter().all(|(_, it)| it.revocations.is_empty()));
    write(&mut world, VICTIM, FIRST).unwrap();
    assert_eq!(read_at(&mut world, VICTIM, replica(0, 0)), Read::Answered);

    world.run_for(ms(4_000));
    assert_eq!(words_on_freezes(&mut world), 0);
}

#[test]
fn a_key_that_a_pending_amendment_gives_can_be_frozen_before_it_ever_works() {
    let mut world = World::new(setup(1));
    amend(&mut world, WITH_VICTIM, rekey).unwrap();
    world.run_for(ms(500));
    let next = Revocation::of(&later_key(Party::Member(VICTIM), 2));
    courier(&mut world, VICTIM, next, FIRST.replicas());
    write(&mut world, VICTIM, FIRST).unwrap();
    until_in_force(&mut world);
    assert_eq!(write(&mut world, VICTIM, FIRST), FROZEN);
}

#[test]
fn it_outlasts_a_power_cut_at_once_and_after_the_log_has_been_pruned() {
    for wait in [ms(0), ms(40_000)] {
        let mut world = World::new(setup(1));
        deafen(&mut world);
        freeze(&mut world, VICTIM, FIRST);
        for _ in 0..wait.as_secs() {
            write(&mut world, BYSTANDER, FIRST).unwrap();
            world.run_for(ms(1_000));
        }
        FIRST.replicas().for_each(|it| world.restart(it));
        until_serving(&mut world, FIRST);
        assert_stopped(&mut world, FIRST.replicas());
    }
}

#[test]
fn three_honest_holders_stop_the_key_beside_a_liar_while_each_loses_its_disk_in_turn() {
    let mut world = World::new(setup(1));
    world.lie(replica(0, 5), "stale".parse().unwrap());
    deafen(&mut world);
    let (holders, revocation) = ([0, 1, 2].map(|it| replica(0, it)), revocation_of(&world, VICTIM));
    courier(&mut world, VICTIM, revocation, holders);
    for holder in holders {
        assert!(write(&mut world, VICTIM, FIRST).is_err());
        world.wipe(holder);
        world.start(holder);
        until_serving(&mut world, FIRST);
        assert_stopped(&mut world, holders);
    }
    assert!(write(&mut world, VICTIM, FIRST).is_err());
    world.settle();
}

#[test]
fn the_word_of_a_start_that_has_since_lost_its_disk_confirms_nothing() {
    let mut world = World::new(setup(1));
    deafen(&mut world);
    let (revocation, [first, others @ ..]) =
        (revocation_of(&world, VICTIM), [0, 1, 2, 3].map(|it| replica(0, it)));
    let mut answers = courier(&mut world, VICTIM, revocation, [first]);
    world.wipe(first);
    world.start(first);
    until_serving(&mut world, FIRST);
    answers.extend(courier(&mut world, VICTIM, revocation, others));
    let answers = Tally::from_iter(answers.into_iter().map(|(from, it)| (from.seat, it)));
    assert!(answers.len() == 4 && !revocation.is_held_by(&answers));
}

#[test]
fn a_shard_that_was_down_has_it_before_it_serves() {
    let mut world = World::new(setup(2));
    SECOND.replicas().for_each(|it| world.crash(it));
    freeze(&mut world, VICTIM, FIRST);
    // It hears only what it has just asked for.
    let mut has_asked = [false; 6];
    world.drop_if(move |packet| match (packet.from, packet.request()) {
        (Address::Replica(from), Some(Request::Freezes { .. })) if from.shard == SECOND => {
            has_asked[from.seat.index()] = true;
            false
        }
        _ => is_telling(packet) && !has_asked.contains(&true),
    });
    SECOND.replicas().for_each(|it| world.start(it));
    world.run_until(|world| SECOND.replicas().any(|it| world.phase(it) == Some(Phase::Serving)));
    deafen(&mut world);
    assert_stopped(&mut world, SECOND.replicas());
}

#[test]
fn one_replica_spreads_it_at_once_and_to_a_shard_that_was_cut_off_within_a_second() {
    let mut world = World::new(setup(3));
    let cut = world.drop_if(|packet| {
        matches!((packet.from, packet.to), (Address::Replica(from), Address::Replica(to))
            if (from.shard == ShardId(2)) != (to.shard == ShardId(2)))
    });
    let revocation = revocation_of(&world, VICTIM);
    courier(&mut world, VICTIM, revocation, [replica(0, 3)]);
    assert_stopped(&mut world, SECOND.replicas().chain(FIRST.replicas()));
    world.run_for(ms(3_000));
    assert_eq!(read_at(&mut world, VICTIM, replica(2, 0)), Read::Answered);
    world.lift(cut);
    world.run_for(ms(1_000));
    assert_stopped(&mut world, ShardId(2).replicas());
}

#[test]
fn a_child_has_it_from_its_seed_and_a_successor_from_its_hand_overs() {
    let mut world = World::new(setup(1));
    freeze(&mut world, VICTIM, FIRST);
    deafen(&mut world);
    amend(&mut world, WITHOUT_VICTIM, |terms| _ = World::split_in(terms, FIRST)).unwrap();
    until_in_force(&mut world);
    until_serving(&mut world, SECOND);
    assert_stopped(&mut world, SECOND.replicas());

    world.run_for(ms(5_000));
    amend(&mut world, WITHOUT_VICTIM, |terms| World::replace_in(terms, replica(0, 2))).unwrap();
    until_in_force(&mut world);
    until_serving(&mut world, FIRST);
    assert_stopped(&mut world, FIRST.replicas());
    world.settle();
}

/// How many messages about freezes pass between replicas in 2 s.
fn words_on_freezes(world: &mut World) -> usize {
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    world.drop_if(move |packet| {
        let is_one =
            is_telling(packet) || matches!(packet.request(), Some(Request::Freezes { .. }));
        counter.set(counter.get() + usize::from(is_one));
        false
    });
    world.run_for(ms(2_000));
    count.get()
}

#[test]
fn below_level_3_no_key_is_frozen_and_nothing_is_said_of_it() {
    let mut world = World::new(Setup { level: Level::SECOND, ..setup(2) });
    let revocation = revocation_of(&world, VICTIM);
    courier(&mut world, VICTIM, revocation, FIRST.replicas());
    write(&mut world, VICTIM, FIRST).unwrap();
    world.restart(replica(0, 0));
    assert_eq!(words_on_freezes(&mut world), 0);

    until_serving(&mut world, FIRST);
    amend(&mut world, WITH_VICTIM, |terms| terms.level = Level::THIRD).unwrap();
    until_in_force(&mut world);
    assert_eq!(words_on_freezes(&mut world), 0);
    freeze(&mut world, VICTIM, FIRST);
    assert_eq!(write(&mut world, VICTIM, SECOND), FROZEN);
}

#[test]
fn a_part_that_was_waiting_for_a_permit_gets_no_yes_after_the_freeze() {
    let mut world = World::new(setup(1));
    world.fill_quota(VICTIM, world.now() + ms(300));
    let waiting = world.put(VICTIM, "rec/r0/g/x", "stolen");
    let ticket = world.start_commit(&waiting);
    world.run_for(ms(20));
    assert!(FIRST.replicas().all(|replica| world.vote(replica, &waiting.header).is_none()));
    freeze(&mut world, VICTIM, FIRST);
    assert_eq!(outcome(world.wait(ticket), waiting.header), FROZEN);
    world.settle();
}
