//! Whatever the replicas could sign, true or not.

use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{
    Contradiction, Decision, Digest, Evidence, Hasher, Header, Justification, Position, Proof,
    Reason, Receipt, Relayed, ReplicaId, Reply, Seal, SealedIds, ShardId, ShardProof, Signatures,
    Signed, Statement, TransactionId, View, Votes,
};

use crate::{TS, charter, mac_keys, payment, replica, signer};

/// Signs in a batch with other statements, so that the signature has a path.
pub fn signed(replica: ReplicaId, statement: Statement) -> Signed {
    let others = (0..2).map(|sequence| Statement::Position(Position { started: TS, sequence }));
    signer(replica).sign([statement].into_iter().chain(others).collect()).remove(0)
}

/// A vote, a confirmation or an outcome about `header`, as `replica` would send it.
pub fn reply(
    replica: ReplicaId,
    header: &Header,
    statement: Statement,
    reason: Option<Reason>,
) -> Reply {
    let macs = match statement {
        Statement::Outcome { .. } => Vec::new(),
        _ => mac_keys(replica).macs(header, &statement),
    };
    Reply::Signed { signed: signed(replica, statement), reason, macs }
}

/// The MACs that `signers` would make for `recipient`, which is one of the header's replicas.
pub fn relayed(
    header: &Header,
    statement: Statement,
    signers: impl IntoIterator<Item = ReplicaId>,
    recipient: ReplicaId,
) -> Relayed {
    let place = header.replicas().position(|replica| replica == recipient).expect("it is touched");
    let mac = |signer| (signer, mac_keys(signer).macs(header, &statement)[place]);
    Relayed { statement, macs: signers.into_iter().map(mac).collect(), slow: Vec::new() }
}

/// The signatures of the shard's first `signers` seats.
pub fn certificate(shard: ShardId, statement: Statement, signers: usize) -> Signatures {
    shard.replicas().take(signers).map(|replica| signed(replica, statement).signature).collect()
}

pub fn votes(header: &Header, shard: ShardId, decision: Decision, signers: usize) -> Votes {
    certificate(shard, Statement::Vote { stamp: header.stamp(), decision }, signers).into()
}

/// First votes from the shard's first seats, and late votes from the `slow` seats after those.
pub fn mixed_votes(
    header: &Header,
    shard: ShardId,
    decision: Decision,
    first: usize,
    slow: usize,
) -> Votes {
    let slow_vote = Statement::SlowVote { stamp: header.stamp() };
    let slow = certificate(shard, slow_vote, first + slow).0.split_off(first);
    Votes { slow: Signatures(slow), ..votes(header, shard, decision, first) }
}

pub fn confirmations(header: &Header, view: View, decision: Decision, signers: usize) -> Evidence {
    let said = Statement::Confirm { stamp: header.stamp(), view, decision };
    Evidence::Slow { view, decision, confirmations: certificate(header.log_shard(), said, signers) }
}

pub fn outcomes(header: &Header, shard: ShardId, decision: Decision, signers: usize) -> Evidence {
    let outcome = Statement::Outcome { stamp: header.stamp(), decision };
    Evidence::Vouched { shard, decision, outcomes: certificate(shard, outcome, signers) }
}

/// From a seal of the header's epoch that holds a few other transactions.
pub fn receipt(header: &Header, shard: ShardId, decision: Decision) -> Box<Receipt> {
    let others = (0..4u8).map(|number| TransactionId(Hasher::new("other").with(&number).finish()));
    let ids = SealedIds::new(others.chain((decision == Commit).then_some(header.id())));
    let report = ids.report(shard, charter().epoch_of(header.ts()), Digest([3; 32]));
    let seal = Seal { report, signatures: certificate(shard, Statement::Report(report), 4) };
    Box::new(Receipt { seal, membership: ids.membership(header.id()) })
}

/// Replica s1-3 votes both ways on the [`payment`].
pub fn contradiction() -> Contradiction {
    let stamp = payment().header.stamp();
    let [first, second] =
        [Commit, Abort].map(|decision| signed(replica(1, 3), Statement::Vote { stamp, decision }));
    Contradiction { shard: ShardId(1), first, second }
}

/// Every kind of proof of the [`payment`], by name.
pub fn proofs() -> Vec<(&'static str, Proof)> {
    let header = &payment().header;
    let all_votes =
        |signers| header.shards().map(move |shard| votes(header, shard, Commit, signers));
    let voted = |signers| all_votes(signers).map(ShardProof::Votes).collect::<Vec<_>>();
    let sealed = |shard| ShardProof::Receipt(receipt(header, ShardId(shard), Commit));
    let proof = |shards, finality| Proof { header: header.clone(), shards, finality };
    let mut confirmed = voted(4);
    confirmed[usize::from(header.log_shard().0)] = ShardProof::Confirmed;
    let six_votes = Evidence::Fast(Justification::Commit(all_votes(6).collect()));
    let seal = Evidence::Sealed(receipt(header, ShardId(1), Commit));
    let committed = Statement::Outcome { stamp: header.stamp(), decision: Commit };
    let told =
        vec![voted(4).remove(0), ShardProof::Outcomes(certificate(ShardId(1), committed, 4))];
    let late = header.shards().map(|it| ShardProof::Votes(mixed_votes(header, it, Commit, 3, 1)));
    vec![
        ("six-votes", proof(voted(6), None)),
        ("fast", proof(voted(4), Some(six_votes))),
        ("slow", proof(voted(4), Some(confirmations(header, 2, Commit, 4)))),
        ("vouched", proof(voted(5), Some(outcomes(header, ShardId(0), Commit, 2)))),
        ("sealed", proof(voted(4), Some(seal))),
        ("mixed", proof(vec![voted(4).remove(0), sealed(1)], None)),
        ("receipts", proof(vec![sealed(0), sealed(1)], None)),
        ("confirmed", proof(confirmed, Some(confirmations(header, 0, Commit, 4)))),
        ("late", proof(late.collect(), Some(confirmations(header, 0, Commit, 4)))),
        ("outcomes", proof(told, Some(confirmations(header, 0, Commit, 4)))),
    ]
}
