//! A decision that the liar has helped to make, and that only one honest replica has heard of. One
//! replica's word is no evidence, and the votes that are left make no certificate.

use ledgerline_protocol::Decision::{self, Abort, Commit};
use ledgerline_protocol::{Draft, Header, MemberId, ReplicaId, Request, Statement, Write};
use ledgerline_sim::{Rule, Setup, World, client, ms, raw};

use crate::script::*;

/// R, A and B hold a write of these keys, as does every other shard. C and D vote no. The `deciders` then ack
/// the `decision` with the liar, and the author tells only the first of them. No one else hears of it until the rules are lifted.
fn decide_quietly(
    world: &mut World,
    keys: &[&str],
    decision: Decision,
    deciders: [ReplicaId; 3],
) -> (Header, [Rule; 2]) {
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    let writes = keys.iter().map(|key| ((*key).into(), Write::Put("first".into()))).collect();
    let first = world.build(AUTHOR, &Draft { writes, ..Draft::default() });
    let (header, stamp) = (first.header.clone(), first.header.stamp());
    let others = header.replicas().filter(|it| it.shard != SHARD);
    let stall = world.stall(&first, [r, a, b].into_iter().chain(others));
    for objector in [c, d] {
        world.ask(raw(AUTHOR), objector, Request::Withdraw { header: header.clone() });
    }
    let acks = world.withhold(move |packet, claim| {
        let is_here = cast().into_iter().any(|it| packet.is_to(it));
        claim.stamp() == Some(stamp) && is_here && !matches!(claim, Statement::Vote { .. })
    });
    world.lift(stall);
    let (hearers, round) = (deciders, u32::from(decision == Abort));
    let secrecy = world.withhold(move |packet, claim| {
        let is_deaf = cast().iter().any(|it| packet.is_to(*it) && !hearers.contains(it));
        claim.stamp() == Some(stamp) && is_deaf
    });
    world.back(l, &header, round, deciders);
    world.show_votes(l, &header, round, deciders);
    world.run_until(|world| world.outcome(&header).is_some());
    assert_eq!(world.outcome(&header), Some(decision));
    world.announce(&header, decision, [deciders[0]]);
    (header, [acks, secrecy])
}

/// A later write of the key commits on the votes of R, C, D and the liar.
fn write_behind(world: &mut World) {
    let [l, r, a, b, c, d] = cast();
    let second = world.put(AUTHOR, KEY, "second");
    world.prepare(&second, [r, c, d]);
    world.back(l, &second.header, 0, [r, a, b, c, d]);
    world.run_for(3 * world.hop());
    assert_eq!(world.outcome(&second.header), Some(Commit));
}

/// No member is hostile. Two replicas are cut off for four seconds, and the author goes away as soon
/// as it has its proof, when its announcement has reached just one honest replica.
#[test]
fn a_commit_that_one_replica_has_heard_of_is_finished_after_a_partition() {
    let mut world = World::new(Setup::default());
    let [l, r, _, _, c, d] = cast();
    world.corrupt(l);
    let cuts = [c, d].map(|it| world.isolate(it));
    let announcement = world.withhold(move |packet, claim| {
        let is_told = packet.is_to(r) || packet.is_to(l) || packet.is_to(client(AUTHOR));
        !is_told && !matches!(claim, Statement::Vote { .. })
    });
    // The liar serves the author as any replica would, and tells its peers no more than its vote.
    world.withhold(move |packet, claim| {
        let is_told = packet.is_to(client(AUTHOR)) || packet.is_to(r);
        packet.is_from(l) && !is_told && !matches!(claim, Statement::Vote { round: 0, .. })
    });
    let header = save(&mut world, KEY, "saved");
    world.run_for(ms(4_000));

    cuts.into_iter().chain([announcement]).for_each(|rule| world.lift(rule));
    world.run_until_sealed(header.ts());
    world.settle();
}

/// The only fault of the network is that the acks are lost. `then` may take D away.
fn finish_behind_a_later_write(keys: &[&str], decision: Decision, then: fn(&mut World, ReplicaId)) {
    let mut world = World::new(Setup { shards: keys.len() as u16, ..Setup::default() });
    let [_, r, a, b, _, d] = cast();
    let (header, rules) = decide_quietly(&mut world, keys, decision, [r, a, b]);
    write_behind(&mut world);
    then(&mut world, d);
    rules.into_iter().for_each(|rule| world.lift(rule));
    world.run_until_sealed(header.ts());
    world.settle();
}

fn lose_disk(world: &mut World, replica: ReplicaId) {
    world.wipe(replica);
    world.start(replica);
}

#[test]
fn a_commit_that_one_replica_has_heard_of_is_finished_behind_a_later_write() {
    finish_behind_a_later_write(&[KEY], Commit, |_, _| {});
}

#[test]
fn an_abort_that_one_replica_has_heard_of_is_finished_behind_a_later_write() {
    finish_behind_a_later_write(&[KEY], Abort, |_, _| {});
}

#[test]
fn a_liar_in_one_shard_does_not_stop_the_seals_of_another() {
    finish_behind_a_later_write(&[KEY, "rec/r1/g/x"], Commit, |_, _| {});
}

#[test]
fn four_finish_a_commit_that_one_of_them_has_heard_of() {
    finish_behind_a_later_write(&[KEY], Commit, World::crash);
}

#[test]
fn so_do_five_of_which_one_has_lost_its_disk() {
    finish_behind_a_later_write(&[KEY], Commit, lose_disk);
}

#[test]
fn and_an_abort_that_one_of_them_has_heard_of() {
    finish_behind_a_later_write(&[KEY], Abort, lose_disk);
}

/// Of those who acked, one knows the outcome. The other's word is not enough.
#[test]
fn four_finish_a_decision_that_only_two_of_them_have_acked() {
    for decision in Decision::BOTH {
        let mut world = World::new(Setup::default());
        let [_, r, a, b, ..] = cast();
        let (header, rules) = decide_quietly(&mut world, &[KEY], decision, [r, a, b]);
        write_behind(&mut world);
        world.crash(b);
        rules.into_iter().for_each(|rule| world.lift(rule));
        world.run_until_sealed(header.ts());
        world.settle();
    }
}

/// Members have R, A and B each vote no on 10,750 transactions that they have made up, or the liar speaks of as
/// many itself, so that peers' budgets for new stamps are spent when the real acks get through.
fn finish_behind_a_flood(is_the_liars: bool, then: fn(&mut World, ReplicaId)) {
    let mut world = World::new(Setup { members: 19, ..Setup::default() });
    let [l, r, a, b, c, d] = cast();
    world.run_for(ms(1_000));
    let (header, rules) = decide_quietly(&mut world, &[KEY], Commit, [r, a, b]);
    write_behind(&mut world);
    let draft = Draft { writes: [(KEY.into(), Write::Delete)].into(), ..Draft::default() };
    for thousand in 0..11 {
        for to in [r, a, b] {
            let (author, ts) = (MemberId(8 + thousand), world.now() - ms(300));
            let count = if thousand < 10 { 1_000 } else { 750 };
            let made_up =
                Vec::from_iter((0..count).map(|_| world.build_at(author, &draft, ts).header));
            if is_the_liars {
                let votes =
                    made_up.iter().map(|it| Statement::Vote { stamp: it.stamp(), round: 1 });
                world.speak(l, [to, c, d], votes);
            }
            for header in made_up.into_iter().filter(|_| !is_the_liars) {
                world.send(raw(author), to, Request::Inquire { header });
            }
        }
        world.run_for(world.hop());
    }
    then(&mut world, d);
    rules.into_iter().for_each(|rule| world.lift(rule));
    world.run_until_sealed(header.ts());
    world.settle();
}

#[test]
fn a_commit_is_finished_although_its_acks_came_behind_a_flood_of_made_up_votes() {
    finish_behind_a_flood(false, |_, _| {});
}

#[test]
fn four_finish_a_commit_whose_acks_came_behind_a_flood() {
    finish_behind_a_flood(false, World::crash);
}

#[test]
fn four_finish_a_commit_behind_a_flood_that_the_liar_sends_itself() {
    finish_behind_a_flood(true, World::crash);
}
