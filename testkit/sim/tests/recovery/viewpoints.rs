//! What a viewpoint must be for the words under it to count, in a batch, a verdict and under MACs.

use ledgerline_protocol::{
    Batch, Draft, Evidence, Header, Peer, Position, RelayedAck, Request, Said, Seal, ShardId,
    StartNumber, Statement, Step, Viewpoint, Write,
};
use ledgerline_sim::{Setup, World, raw, replica};

use crate::script::*;

/// A change to the liar's viewpoint, given its seat, and whether its word should then count.
type Case = (fn(&mut Viewpoint, usize), bool);

fn next_version(start: StartNumber) -> StartNumber {
    StartNumber::new(start.seated() + 1, start.time(), 0)
}

const CASES: [Case; 5] = [
    (|_, _| {}, true),
    (|it, _| it.chain += 1, false),
    // It would pass for a later start than its successor's.
    (|it, me| it.starts[me] = next_version(it.starts[me]), false),
    // Its peers know of a later start of its own.
    (
        |it, me| it.starts[me] = StartNumber::new(it.starts[me].seated(), Default::default(), 0),
        false,
    ),
    (|it, me| it.starts[me + 1] = next_version(it.starts[me]), false),
];

#[test]
fn attack_49_a_fourth_vote_counts_only_in_step_and_under_its_own_key_and_a_known_chain() {
    for (number, (change, counts)) in CASES.into_iter().enumerate() {
        let (mut world, [l, a, b, c, ..]) = (World::new(Setup::default()), cast());
        world.take_over(l);
        world.withhold(move |packet, _| !packet.is_to(a));
        let submission = world.put(AUTHOR, KEY, "saved");
        world.prepare(&submission, [a, b, c]);

        let (stamp, mut viewpoint) =
            (submission.header.stamp(), world.viewpoint_of(l, world.now()));
        change(&mut viewpoint, l.seat.index());
        let vote = Said {
            stamp,
            round: 0,
            step: Step::Vote,
            reason: None,
            is_held: true,
            is_repeat: false,
        };
        let position = Position { start: viewpoint.start_of(l.seat), sequence: 0 };
        let batch = Batch { said: vec![vote], ..Batch::new(viewpoint, position) };
        let signed = world.signer(l, stamp.ts).sign_batch(batch);
        world.send(l, a, Peer::Batch(signed.batch().clone()));
        world.run_for(world.hop());
        assert_eq!(world.acks_of(a, &submission.header) == [0], counts, "case {number}");
        world.settle();
    }
}

/// The first shard has said yes. Three of the second have acked, and its liar's ack would be the fourth.
fn lacking_the_liars_ack() -> (World, Header) {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let [liar, holders @ ..] = [0, 1, 2, 3].map(|seat| replica(1, seat));
    world.take_over(liar);
    world.drop_if(|packet| packet.is_between_replicas() && packet.request().is_some());
    world.withhold(|packet, _| ShardId(1).replicas().any(|it| packet.is_to(it)));
    let writes = [KEY, "rec/r1/g/x"].map(|key| (key.into(), Write::Delete)).into();
    let submission = world.build(AUTHOR, &Draft { writes, ..Draft::default() });
    world.prepare(&submission, cast().into_iter().chain(holders));
    world.show_votes(liar, &submission.header, 0, holders);
    world.run_for(world.hop());
    (world, submission.header)
}

#[test]
fn attack_49_so_does_a_fourth_ack_of_another_shard_in_signatures_and_under_macs() {
    for (number, (change, counts)) in CASES.into_iter().enumerate() {
        let ((mut world, header), liar, [a, b, ..]) =
            (lacking_the_liars_ack(), replica(1, 0), cast());
        let mut viewpoint = world.viewpoint_of(liar, header.ts());
        change(&mut viewpoint, liar.seat.index());

        let mut verdict = world.acks_in(&header, liar.shard, 0);
        let ack = Statement::Ack { stamp: header.stamp(), round: 0 };
        verdict.acks.0[0] = world.signer(liar, header.ts()).sign_one(viewpoint, ack).signature;
        let evidence = Evidence::Verdicts(vec![(liar.shard, verdict)]);
        world.ask(raw(AUTHOR), a, Request::Decide { header: header.clone(), evidence });
        assert_eq!(are_settled(&world, &[a]), counts, "signed, case {number}");

        let mut relayed = world.relayed(&header, liar.shard, 0, b);
        let mac = world.macs(liar, &header, 0, &viewpoint).get(&header, liar.shard, b).unwrap();
        relayed.acks[0] = RelayedAck { seat: liar.seat, viewpoint, mac };
        world.ask(raw(AUTHOR), b, Request::DecideRelayed { header, verdicts: vec![relayed] });
        assert_eq!(are_settled(&world, &[b]), counts, "relayed, case {number}");
        world.settle();
    }
}

/// A seal of format 6 has no viewpoints, and so need not be in step.
#[test]
fn attack_49_a_viewpoint_cannot_be_changed_or_cut_off_to_pass_a_root_as_one_of_format_6() {
    let mut world = World::new(Setup::default());
    world.run_until_sealed(world.now());
    let report = world.seal(SHARD, world.health(cast()[0]).applied).unwrap();
    let seal = Seal { report, signatures: world.certificate(SHARD, Statement::Report(report)) };
    assert!(seal.clone().verify(&mut world.verifier()).is_ok());

    let changes: [fn(&mut Option<Viewpoint>); 2] =
        [|it| *it = None, |it| it.iter_mut().for_each(|it| it.chain = 0)];
    for change in changes {
        let mut seal = seal.clone();
        seal.signatures.0.iter_mut().for_each(|it| change(&mut it.batch.viewpoint));
        assert!(seal.verify(&mut world.verifier()).is_err());
    }
}
