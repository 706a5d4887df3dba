//! Keeping an honest member from getting its work done.

use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{Refusal, Request, ShardId};
use ledgerline_sim::{ms, raw};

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
fn attack_23_a_colluder_races_the_author_to_the_log_shard_with_an_abort() {
    let (mut world, [honest @ .., liar]) = one_shard();
    world.take_over(liar);
    let genuine = world.put(HONEST, X, "genuine");
    let header = genuine.header.clone();

    // A later rival, shown to one replica only, draws the honest abort vote.
    world.run_for(ms(1));
    let rival = world.put(ATTACKER, X, "rival");
    world.prepare(&rival, [honest[0]]);
    world.prepare(&genuine, honest);
    let justification = world.justification(&header, ShardId(0), Abort);
    assert!(justification.verify(&header, &mut world.verifier()).is_ok());

    let log = Request::Log { header, justification };
    for replica in honest {
        world.send(liar, replica, log.clone());
        let replies = world.ask(raw(ATTACKER), replica, log.clone());
        assert_eq!(refusal(&replies), Some(Refusal::WithinGrace));
    }
    world.save(&genuine);
    world.settle();
}
