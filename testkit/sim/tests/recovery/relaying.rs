//! Attacks on the acks that an author relays from one shard to another, under MACs.

use ledgerline_adversary::LiarKind;
use ledgerline_commit::Goal;
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{
    Draft, Evidence, Header, Mac, Message, Relayed, ReplicaId, Reply, Request, ShardId, Statement,
    Submission, Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Setup, World, ms, raw, replica};

use crate::script::*;

const SECOND: ShardId = ShardId(1);

fn two_shards() -> World {
    World::new(Setup { shards: 2, ..Setup::default() })
}

fn write_across(world: &mut World, second_key: &str, write: Write) -> Submission {
    let writes = [KEY, second_key].map(|key| (key.into(), write.clone())).into();
    world.build(AUTHOR, &Draft { writes, ..Draft::default() })
}

fn good_write(world: &mut World) -> Submission {
    write_across(world, "rec/r1/g/x", Write::Put("saved".into()))
}

/// Both shards have their verdicts, the second's of this `round`, and neither hears from the other.
/// The second has a liar.
fn with_verdicts(round: u32) -> (World, Header) {
    let mut world = two_shards();
    world.take_over(replica(1, 0));
    world.drop_if(|packet| packet.is_between_replicas() && packet.request().is_some());
    let submission =
        write_across(&mut world, ["rec/r1/g/x", "once/r1/g/x"][round as usize], Write::Delete);
    world.prepare(&submission, submission.header.replicas());
    assert_eq!(world.deciding_round(&submission.header, SECOND), Some(round));
    (world, submission.header)
}

/// Whether `to` takes the transaction for decided when the author shows it these acks.
fn is_decided(world: &mut World, header: &Header, to: ReplicaId, acks: Relayed) -> bool {
    world.ask(
        raw(AUTHOR),
        to,
        Request::DecideRelayed { header: header.clone(), verdicts: vec![acks] },
    );
    are_settled(world, &[to])
}

/// Has a corrupted replica of the second shard sign as it should, and spoil the MACs that are for the `victims`.
fn garble(world: &mut World, liar: ReplicaId, victims: Vec<ReplicaId>) {
    world.corrupt(liar);
    world.rule(move |packet| {
        if packet.is_from(liar)
            && let Message::Reply(Reply::Ack(ack)) = &mut packet.message
        {
            let spoiled = ack.macs.0.iter_mut().zip(cast()).filter(|(_, to)| victims.contains(to));
            spoiled.for_each(|(mac, _)| *mac = Mac::default());
        }
        Fate::Pass
    });
}

#[test]
fn one_mac_too_few_decides_nothing() {
    for round in [0, 1] {
        let ((mut world, header), a) = (with_verdicts(round), cast()[2]);
        let all = world.relayed(&header, SECOND, round, a);
        let first = |count| Relayed { acks: all.acks[..count].to_vec(), ..all.clone() };
        assert!(!is_decided(&mut world, &header, a, first(3)), "round {round}");
        assert!(is_decided(&mut world, &header, a, first(4)), "round {round}");
        world.settle();
    }
}

#[test]
fn macs_on_one_round_decide_no_other() {
    for round in [0, 1] {
        let ((mut world, header), a) = (with_verdicts(round), cast()[2]);
        let acks = Relayed { round: 1 - round, ..world.relayed(&header, SECOND, round, a) };
        assert!(!is_decided(&mut world, &header, a, acks));
        world.settle();
    }
}

#[test]
fn a_liars_mac_counts_once_however_often_it_is_relayed() {
    for round in [0, 1] {
        let ((mut world, header), a) = (with_verdicts(round), cast()[2]);
        let lie = world.relayed(&header, SECOND, 1 - round, a);
        assert_eq!(lie.acks.len(), 1);
        let acks = lie.acks.iter().cycle().take(6).cloned().collect();
        assert!(!is_decided(&mut world, &header, a, Relayed { acks, ..lie }));
        world.settle();
    }
}

#[test]
fn a_replicas_own_macs_cannot_be_reflected_as_another_shards_acks() {
    let ((mut world, header), a) = (with_verdicts(1), cast()[2]);
    let acks = world.reflected(&header, SECOND, 0, a);
    assert_eq!(acks.acks.len(), 6);
    assert!(!is_decided(&mut world, &header, a, acks));
    world.settle();
}

/// Votes name bare stamps, so a liar there can have any shard say no to anything.
#[test]
fn attack_50_the_no_of_a_shard_that_is_not_touched_aborts_nothing() {
    let mut world = World::new(Setup { shards: 3, ..Setup::default() });
    let (liar, a) = (replica(2, 0), cast()[2]);
    world.take_over(liar);
    world.drop_if(|packet| packet.is_between_replicas() && packet.request().is_some());
    let submission = good_write(&mut world);
    let header = submission.header.clone();
    world.prepare(&submission, header.replicas());
    world.speak(liar, liar.peers(), [Statement::Vote { stamp: header.stamp(), round: 0 }]);
    world.run_for(ms(500));
    let verdict = world.acks_in(&header, liar.shard, 1);
    verdict.check(liar.shard, header.stamp(), &mut world.verifier()).expect("it has said no");

    let evidence = Evidence::Verdicts(vec![(liar.shard, verdict)]);
    world.ask(raw(OTHER), a, Request::Decide { header: header.clone(), evidence });
    assert!(!are_settled(&world, &[a]));
    world.settle();
    assert_eq!(world.outcome(&header), Some(Commit));
}

/// The liar never signs its ack, so what convinced A can be shown to no one else.
#[test]
fn a_commit_that_rests_on_macs_alone_is_finished_and_proved_by_a_stranger() {
    let (mut world, a) = (two_shards(), cast()[2]);
    let [liar, ackers @ .., c, d] = std::array::from_fn::<_, 6, _>(|seat| replica(1, seat as u64));
    world.take_over(liar);
    let submission = good_write(&mut world);
    let header = submission.header.clone();
    let hush = crate::rounds::divide(&mut world, &submission, &ackers, &[c, d]);
    world.show_votes(liar, &header, 0, ackers);
    world.lift(hush);
    let secrecy = world.withhold(|packet, _| SECOND.replicas().any(|it| packet.is_from(it)));
    world.prepare(&submission, cast());
    let acks = world.relayed(&header, SECOND, 0, a);
    assert_eq!(acks.acks.len(), 4);
    assert!(is_decided(&mut world, &header, a, acks));
    header.replicas().filter(|it| *it != liar).for_each(|replica| world.restart(replica));
    world.lift(secrecy);

    assert_saved(&world.finish(OTHER, &header, Goal::Proof));
    assert_ne!(world.outcome(&header), Some(Abort));
    world.settle();
}

#[test]
fn an_outcome_that_a_bad_mac_spoils_reaches_every_replica_without_a_finisher() {
    // With two others down, the liar's ack is needed.
    for (victims, down) in [(1, 0), (6, 0), (1, 2), (6, 2)] {
        let mut world = two_shards();
        garble(&mut world, replica(1, 0), cast()[..victims].to_vec());
        (0..down).for_each(|seat| world.pause(replica(1, 5 - seat)));
        let submission = good_write(&mut world);
        assert_saved(&world.commit(&submission));
        world.run_for(ms(20));
        assert!(down == 0 || world.count(cast()[0], Event::MacsGarbled) == 1);
        assert!(are_settled(&world, &cast()));
        assert_eq!(cast().map(|replica| world.count(replica, Event::FinisherStarted)), [0; 6]);
        world.settle();
    }
}

#[test]
fn a_liar_with_bad_macs_and_false_complaints_holds_up_no_write_of_a_hot_key() {
    let (mut world, [l, honest @ ..]) = (two_shards(), cast());
    [l, replica(1, 0)].into_iter().for_each(|liar| world.lie(liar, LiarKind::BadMacs));
    // So that the liar's ack is among the first four.
    world.rule(|packet| {
        let is_slow = packet.reply().is_some() && (4..6).any(|it| packet.is_from(replica(1, it)));
        if is_slow { Fate::Delay(ms(5)) } else { Fate::Pass }
    });
    for _ in 0..100 {
        let submission = good_write(&mut world);
        assert_saved(&world.commit(&submission));
    }
    assert!(honest.iter().any(|replica| world.count(*replica, Event::MacsGarbled) > 0));
    assert_eq!(honest.map(|replica| world.count(replica, Event::GaveUpLaterRound)), [0; 5]);
    world.settle();
}
