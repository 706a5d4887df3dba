//! How many leaked keys turn an aborted transaction into a proof, as the threat model says.

use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{Proof, ProofKind, ShardId, ShardProof, Statement};
use ledgerline_samples::{payment, proof, receipt, signatures, signed, verdict, verifier};

const SHARD: ShardId = ShardId(1);

/// The fewest keys with which `forge` makes a proof that verifies, and what kind that is.
fn cheapest(forge: impl Fn(usize) -> Vec<Proof>) -> (usize, ProofKind) {
    let succeed = |keys| {
        let mut valid = forge(keys).into_iter().filter_map(|it| it.verify(&mut verifier()).ok());
        valid.next().map(|proof| (keys, proof.kind()))
    };
    (0..=REPLICAS).find_map(succeed).expect("all of the keys are enough")
}

#[test]
fn two_keys_forge_a_proof_of_votes() {
    // Four replicas gave up round 0, so two honest ones can have acked it.
    let header = payment().header;
    let forge = |keys| {
        let mut forged = proof(&header);
        forged.shards[1] = ShardProof::Verdict(verdict(&header, SHARD, 0, 2 + keys));
        vec![forged]
    };
    assert_eq!(cheapest(forge), (2, ProofKind::Votes));
    assert_eq!(ProofKind::Votes.keys_to_forge(), 2);
}

#[test]
fn it_takes_four_keys_to_forge_a_receipt() {
    let header = payment().header;
    let (stamp, true_seal) = (header.stamp(), receipt(&header, SHARD, Abort).seal);
    // All that honest replicas may have signed about it.
    let at_hand = [
        Statement::Vote { stamp, round: 0 },
        Statement::Ack { stamp, round: 0 },
        Statement::Report(true_seal.report),
    ];
    let false_report = Statement::Report(receipt(&header, SHARD, Commit).seal.report);
    let forge = |keys| {
        let leaked = signatures(SHARD, false_report, keys);
        let padded = at_hand.map(|statement| {
            let honest = SHARD.replicas().skip(keys).map(|it| signed(it, statement).signature);
            leaked.0.iter().cloned().chain(honest).collect()
        });
        let repeated = leaked.0.iter().cycle().take(REPLICAS).cloned().collect();
        let mut receipts = Vec::new();
        for signatures in padded.into_iter().chain([repeated, leaked]) {
            let mut forged = receipt(&header, SHARD, Commit);
            forged.seal.signatures = signatures;
            receipts.push(forged);
        }
        let mut misplaced = receipt(&header, SHARD, Commit);
        misplaced.seal = true_seal.clone();
        receipts.push(misplaced);

        // It is even given the other shard's receipt.
        let other = ShardProof::Receipt(receipt(&header, ShardId(0), Commit));
        let proof =
            |forged| Proof::new(header.clone(), vec![other.clone(), ShardProof::Receipt(forged)]);
        receipts.into_iter().map(proof).collect()
    };
    assert_eq!(cheapest(forge), (4, ProofKind::Receipt));
    assert_eq!(ProofKind::Receipt.keys_to_forge(), 4);
}
