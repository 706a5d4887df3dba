//! Keeping an honest member from getting its work done.

use ledgerline_commit::{Done, Goal};
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{MemberId, Request};
use ledgerline_sim::{Fate, Hardware, Setup, World, ms, raw};

use crate::script::*;

#[test]
fn attack_22_an_honest_header_is_sent_ahead_with_a_garbage_part() {
    let (mut world, all @ [honest @ .., liar]) = one_shard();
    world.corrupt(liar);
    let genuine = world.put(HONEST, X, "genuine");
    let header = genuine.header.clone();
    let part = world.put(ATTACKER, "once/r0/g/x", "garbage").parts[0].1.clone();

    // Even over the author's own connection, a part that does not match draws no vote.
    for sender in [raw(ATTACKER), liar.into(), raw(HONEST)] {
        for replica in honest {
            world.send(
                sender,
                replica,
                Request::Prepare { header: header.clone(), part: part.clone() },
            );
        }
    }
    world.run_for(ms(20));
    assert_eq!(world.votes(&header), [None; 6]);

    world.save(&genuine);
    assert!(all.iter().all(|replica| world.vote(*replica, &header) == Some(Commit)));
    world.settle();
}

#[test]
fn attack_22_an_honest_header_is_sent_ahead_with_no_part() {
    let (mut world, all) = one_shard();
    let genuine = world.put(HONEST, X, "genuine");
    for replica in all {
        world.ask(raw(ATTACKER), replica, inquire(&genuine.header));
    }
    assert_eq!(world.votes(&genuine.header), [None; 6]);
    world.save(&genuine);
    world.settle();
}

#[test]
fn attack_23_a_colluder_races_the_yes_votes_with_an_abort() {
    let (mut world, [honest @ .., liar]) = one_shard();
    world.take_over(liar);
    let genuine = world.put(HONEST, X, "genuine");
    let header = genuine.header.clone();

    // A later rival, shown to one replica only, draws the honest no vote.
    world.run_for(ms(1));
    let rival = world.put(ATTACKER, X, "rival");
    world.prepare(&rival, [honest[0]]);
    world.rule(|packet| {
        if packet.batch().is_some_and(|it| it.said.iter().any(|it| it.round == 0)) {
            Fate::Delay(ms(5))
        } else {
            Fate::Pass
        }
    });
    honest.into_iter().for_each(|to| world.send(raw(HONEST), to, prepare(&genuine)));
    world.run_until(|world| world.vote(honest[0], &header).is_some());
    assert_eq!(world.vote(honest[0], &header), Some(Abort));

    // The four yes votes are slow, and the liar's no comes before them.
    world.back(liar, &header, 1, honest);
    world.show_votes(liar, &header, 1, honest);
    let evidence = world.evidence(&header, Abort);
    for replica in honest {
        let decide = Request::Decide { header: header.clone(), evidence: evidence.clone() };
        world.send(liar, replica, decide);
        world.send(raw(ATTACKER), replica, Request::Withdraw { header: header.clone() });
    }
    world.save(&genuine);
    world.settle();
}

/// Whenever its epoch has been read back, so have eight others, which take its place in memory.
#[test]
fn questions_about_an_old_epoch_keep_no_one_else_from_an_outcome_in_it() {
    let hardware = Hardware { background_read: ms(100), ..Hardware::default() };
    let mut world = World::new(Setup { hardware, ..Setup::default() });
    let saved = world.run(HONEST, draft([], [(X, put("long ago"))])).header;
    world.run_for(ms(30_000));
    let mut made_up = |seconds: u32| {
        let ts = saved.ts() + ms(1_000) * seconds;
        inquire(&world.build_at(ATTACKER, &draft([], [(Y, put(""))]), ts).header)
    };
    let (same, others) = (made_up(0), Vec::from_iter((1..=16).map(made_up)));

    world.set_deadline(HONEST, ms(5_000));
    let (mut asked, accomplices) = (None, [5, 6].map(MemberId));
    for (others, round) in others.chunks(8).cycle().zip(1..60) {
        for to in seats(0) {
            (0..256).for_each(|_| world.send(raw(ATTACKER), to, same.clone()));
        }
        world.run_for(ms(1));
        for (other, accomplice) in others.iter().zip(accomplices.into_iter().cycle()) {
            seats(0).into_iter().for_each(|to| world.send(raw(accomplice), to, other.clone()));
        }
        world.run_for(ms(10));
        asked.get_or_insert_with(|| world.start_finish(HONEST, &saved, Goal::Outcome));
        let is_answered = |world: &World, it| world.inbox(raw(it)).len() == round * 4 * 6;
        world.run_until(|world| accomplices.into_iter().all(|it| is_answered(world, it)));
    }
    let done = world.wait(asked.unwrap());
    assert!(matches!(done, Done::Committed { .. }), "{done:?}");
}

/// All five stand still for so long that their leases lapse, and wake one after another.
#[test]
fn a_part_that_arrives_during_a_stall_of_a_second_is_saved() {
    let (mut world, [down, stalled @ ..]) = one_shard();
    world.crash(down);
    world.run_for(ms(2_000));
    stalled.into_iter().for_each(|replica| world.pause(replica));
    world.run_for(ms(1_000));
    let write = world.put(HONEST, X, "genuine");
    let ticket = world.start_commit(&write);
    world.run_for(ms(50));
    for replica in stalled {
        world.resume(replica);
        world.run_for(ms(2));
    }
    let done = world.wait(ticket);
    assert!(matches!(done, Done::Committed { .. }), "{done:?}");
}

/// Two have voted when all five stand still, and every timer of theirs has run out when they wake first.
#[test]
fn so_is_one_that_was_half_voted_on_when_it_began() {
    let (mut world, [down, stalled @ ..]) = one_shard();
    world.crash(down);
    world.run_for(ms(2_000));
    stalled[2..].iter().for_each(|replica| world.pause(*replica));
    let write = world.put(HONEST, X, "genuine");
    let ticket = world.start_commit(&write);
    world.run_for(ms(5));
    stalled[..2].iter().for_each(|replica| world.pause(*replica));
    world.run_for(ms(900));
    for replica in stalled {
        world.resume(replica);
        world.run_for(ms(2));
    }
    let done = world.wait(ticket);
    assert!(matches!(done, Done::Committed { .. }), "{done:?}");
}
