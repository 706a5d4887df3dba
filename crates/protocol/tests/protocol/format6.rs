//! What was signed under disk format 6 verifies as it did. `format6.txt` was written by that release,
//! and must never change.

use ledgerline_protocol::Decision::Commit;
use ledgerline_protocol::format6::Share;
use ledgerline_protocol::{
    Contradiction, Invalid, Message, Peer, Proof, ProofKind, Reply, Request, Seal, ShardId,
    ShardProof, Signatures, Statement, Verdict, decode, encode,
};
use ledgerline_samples::{charter, payment, proof, replica, signed, verifier};

use crate::evidence::check_every_byte;

fn fixtures() -> impl Iterator<Item = (&'static str, Vec<u8>)> {
    let lines = include_str!("format6.txt").lines().map(|line| line.split_once(' ').unwrap());
    lines.map(|(name, bytes)| (name, hex::decode(bytes).unwrap()))
}

fn fixture(name: &str) -> Vec<u8> {
    fixtures().find(|(other, _)| *other == name).unwrap().1
}

fn old_proof(name: &str) -> Proof {
    decode(&fixture(&format!("proof-{name}"))).unwrap()
}

/// What a message held, after its two tags.
fn content<T: borsh::BorshDeserialize>(name: &str) -> T {
    decode(&fixture(name)[2..]).unwrap()
}

fn first_votes(proof: &mut Proof, shard: usize) -> &mut Signatures {
    let ShardProof::Format6(Share::Votes(votes)) = &mut proof.shards[shard] else { panic!() };
    &mut votes.first
}

#[track_caller]
fn check_fails(proof: Proof, expected: Invalid) {
    assert_eq!(proof.verify(&mut verifier()).err(), Some(expected));
}

/// The shares of one proof, with the finality of another.
fn spliced(shares: &str, finality: &str) -> Proof {
    let mut proof = old_proof(finality);
    proof.shards = old_proof(shares).shards;
    proof
}

#[test]
fn every_kind_of_proof_verifies_and_keeps_its_bytes() {
    let proofs = Vec::from_iter(fixtures().filter(|(name, _)| name.starts_with("proof-")));
    assert_eq!(proofs.len(), 10);
    for (name, bytes) in proofs {
        let proof = decode::<Proof>(&bytes).unwrap().verify(&mut verifier()).unwrap();
        assert_eq!(encode(&*proof), bytes, "{name}");
        assert_eq!(proof.kind() == ProofKind::Receipt, name == "proof-receipts");
        assert!(proof.quorums().all(|(_, _, signers)| signers.0.len() >= 4), "{name}");
    }
}

#[test]
fn a_proof_with_any_byte_changed_fails() {
    std::thread::scope(|scope| {
        for (name, bytes) in fixtures().filter(|(name, _)| name.starts_with("proof-")) {
            let mut verifier = verifier();
            let passes = move |bytes: &[u8]| {
                decode::<Proof>(bytes).is_ok_and(|proof| proof.verify(&mut verifier).is_ok())
            };
            scope.spawn(move || check_every_byte(name, bytes, passes));
        }
    });
}

#[test]
fn a_proof_needs_a_quorum_from_every_shard_and_finality() {
    let mut three_votes = old_proof("slow");
    first_votes(&mut three_votes, 0).0.pop();
    check_fails(three_votes, Invalid::Quorum);
    let mut repeated = old_proof("slow");
    let votes = first_votes(&mut repeated, 0);
    votes.0[3] = votes.0[2].clone();
    check_fails(repeated, Invalid::Quorum);
    let mut five_votes = old_proof("six-votes");
    first_votes(&mut five_votes, 1).0.pop();
    check_fails(five_votes, Invalid::NotFinal);
    for shares in ["slow", "late", "outcomes"] {
        check_fails(spliced(shares, "six-votes"), Invalid::NotFinal);
    }
}

#[test]
fn confirmations_stand_only_for_the_log_shard() {
    check_fails(spliced("confirmed", "vouched"), Invalid::Mismatch);
    check_fails(spliced("confirmed", "six-votes"), Invalid::Mismatch);
    let mut everywhere = old_proof("confirmed");
    everywhere.shards.fill(ShardProof::Format6(Share::Confirmed));
    check_fails(everywhere, Invalid::Mismatch);
}

#[test]
fn a_seal_a_link_of_the_charter_and_evidence_of_lying_verify() {
    assert!(content::<Seal>("peer-seal").verify(&mut verifier()).is_ok());
    assert_eq!(charter().amended(content("reply-amendment")).unwrap().version(), 2);
    let lie = content::<Contradiction>("request-accuse");
    assert_eq!(lie.verify(&mut verifier()), Ok(replica(1, 3)));
    assert!(lie.first.statement.to_string().starts_with("A vote to commit"));

    // Each can still be sent to whoever lacks it.
    let link = Reply::Amendment(Box::new(content("reply-amendment")));
    let seal = Peer::Seal(content("peer-seal"));
    for message in [Message::from(link), seal.into(), Request::Accuse(Box::new(lie)).into()] {
        assert_eq!(decode::<Message>(&encode(&message)).unwrap(), message);
    }
}

#[test]
fn no_quorum_mixes_the_two_formats() {
    let mut seal = content::<Seal>("peer-seal");
    seal.signatures.0[3] = signed(replica(0, 3), Statement::Report(seal.report)).signature;
    assert_eq!(seal.verify(&mut verifier()).err(), Some(Invalid::Quorum));

    let mut mixed = old_proof("slow");
    mixed.shards[0] = proof(&payment().header).shards.remove(0);
    check_fails(mixed, Invalid::Mismatch);
}

#[test]
fn what_is_signed_today_does_not_pass_for_format_6_nor_the_reverse() {
    let mut stripped = content::<Seal>("peer-seal");
    let report = Statement::Report(stripped.report);
    for (signature, signer) in stripped.signatures.0.iter_mut().zip(ShardId(0).replicas()) {
        *signature = signed(signer, report).signature;
        signature.batch.viewpoint = None;
    }
    assert_eq!(stripped.verify(&mut verifier()).err(), Some(Invalid::Signature));

    let (header, mut old) = (payment().header, old_proof("outcomes"));
    let ShardProof::Format6(Share::Outcomes(outcomes)) = old.shards[1].clone() else { panic!() };
    let outcome = Statement::Outcome { stamp: header.stamp(), decision: Commit };
    assert_eq!(outcomes.verify_quorum(ShardId(1), outcome, &mut verifier()), Err(Invalid::Quorum));
    let votes = Verdict { round: 0, acks: first_votes(&mut old, 0).clone() };
    assert_eq!(votes.check(ShardId(0), header.stamp(), &mut verifier()), Err(Invalid::Quorum));
}
