//! Certificates, verdicts, evidence and proofs.

use std::sync::Arc;

use ledgerline_protocol::Decision::{self, Abort, Commit};
use ledgerline_protocol::Invalid::{self, Mismatch, Quorum, Signature};
use ledgerline_protocol::{
    Certificate, Charter, ConsortiumId, Contradiction, Digest, Epoch, Evidence, Header, Proof,
    Round, ShardId, ShardProof, Signatures, Statement, Submission, Verdict, Verifier, decode,
    encode,
};
use ledgerline_samples::{
    HOSPITAL, TS, certificate, charter, contradiction, outcomes, payment, proof, proofs, receipt,
    replica, signatures, signed, signed_from, terms, verdict, verifier, viewpoint,
    viewpoint_after_restart,
};

const FIRST: ShardId = ShardId(0);
const SECOND: ShardId = ShardId(1);
const UNTOUCHED: ShardId = ShardId(2);

fn header() -> Header {
    payment().header
}

fn header_for(shards: &[u16]) -> Header {
    let parts = shards.iter().map(|shard| (ShardId(*shard), Digest::default())).collect();
    Header::new(charter().name_at(TS), HOSPITAL, TS, parts, Digest::default())
}

/// For each shard, so many acks of that round.
fn verdicts(acks: &[(ShardId, Round, usize)]) -> Evidence {
    let of = |&(shard, round, signers)| (shard, verdict(&header(), shard, round, signers));
    Evidence::Verdicts(acks.iter().map(of).collect())
}

fn shown(evidence: Evidence) -> Result<Option<Decision>, Invalid> {
    evidence.verify(&header(), &mut verifier()).map(|it| it.outcome().map(|it| it.decision()))
}

#[track_caller]
fn check(evidence: Evidence, expected: Result<Decision, Invalid>) {
    assert_eq!(shown(evidence), expected.map(Some));
}

/// Changes a proof of 4 acks from each shard.
#[track_caller]
fn check_proof(change: impl FnOnce(&mut Proof), expected: Invalid) {
    let mut proof = proof(&header());
    change(&mut proof);
    assert_eq!(proof.verify(&mut verifier()).err(), Some(expected));
}

/// Puts these in place of the first shard's acks of round 0.
#[track_caller]
fn check_acks(acks: Signatures, expected: Invalid) {
    check_proof(|it| it.shards[0] = ShardProof::Verdict(Verdict { round: 0, acks }), expected);
}

/// Three good acks, and a fourth that is this replica's signature on this statement.
fn three_and(shard: u16, seat: u64, statement: Statement) -> Signatures {
    let mut acks = verdict(&header(), FIRST, 0, 3).acks;
    acks.0.push(signed(replica(shard, seat), statement).signature);
    acks
}

#[test]
fn a_transaction_commits_on_every_shards_yes_and_aborts_on_any_ones_no() {
    check(verdicts(&[(FIRST, 0, 4), (SECOND, 2, 4)]), Ok(Commit));
    check(verdicts(&[(FIRST, 0, 4), (SECOND, 1, 4)]), Ok(Abort));
    check(verdicts(&[(SECOND, 3, 4)]), Ok(Abort));
    assert_eq!(shown(verdicts(&[(FIRST, 0, 6)])), Ok(None));
    assert_eq!(shown(verdicts(&[(FIRST, 0, 6), (UNTOUCHED, 0, 6)])), Ok(None));
    assert_eq!(shown(verdicts(&[(FIRST, 0, 6), (FIRST, 0, 6)])), Err(Mismatch));
}

#[test]
fn an_untouched_shards_no_shows_nothing() {
    assert_eq!(shown(verdicts(&[(UNTOUCHED, 1, 6)])), Ok(None));
}

#[test]
fn a_decision_is_final_on_exactly_enough_signatures() {
    check(verdicts(&[(FIRST, 0, 6), (SECOND, 0, 3)]), Err(Quorum));
    check(verdicts(&[(FIRST, 1, 3)]), Err(Quorum));
    for decision in [Commit, Abort] {
        check(outcomes(&header(), SECOND, decision, 2), Ok(decision));
        check(outcomes(&header(), SECOND, decision, 1), Err(Quorum));
        let mut receipt = receipt(&header(), SECOND, decision);
        check(Evidence::Sealed(receipt.clone()), Ok(decision));
        receipt.seal.signatures.0.pop();
        check(Evidence::Sealed(receipt), Err(Quorum));
    }
}

#[test]
fn votes_are_a_certificate_and_never_a_verdict() {
    let verify = |it: Certificate| it.verify(FIRST, header().stamp(), &mut verifier()).err();
    for round in 0..2 {
        assert_eq!(verify(certificate(&header(), FIRST, round, 4)), None);
        assert_eq!(verify(certificate(&header(), FIRST, round, 3)), Some(Quorum));
        let acks = certificate(&header(), FIRST, round, 6).votes;
        check(Evidence::Verdicts(vec![(FIRST, Verdict { round, acks })]), Err(Signature));
    }
}

#[test]
fn no_kind_of_quorum_counts_an_earlier_start_beside_one_that_knows_of_a_later() {
    let (header, stamp) = (header(), header().stamp());
    // The fourth signer knows of a later start of this seat.
    for (restarted, expected) in [(0, Err(Quorum)), (3, Ok(())), (5, Ok(()))] {
        let quorum = |statement| {
            let mut quorum = signatures(FIRST, statement, 3);
            let viewpoint = viewpoint_after_restart(restarted);
            quorum.0.push(signed_from(viewpoint, replica(0, 3), statement).signature);
            quorum
        };
        let votes = Certificate { round: 0, votes: quorum(Statement::Vote { stamp, round: 0 }) };
        assert_eq!(votes.verify(FIRST, stamp, &mut verifier()).map(drop), expected);

        let mut sealed = receipt(&header, FIRST, Commit);
        sealed.seal.signatures = quorum(Statement::Report(sealed.seal.report));
        for share in [
            ShardProof::Verdict(Verdict {
                round: 0,
                acks: quorum(Statement::Ack { stamp, round: 0 }),
            }),
            ShardProof::Outcomes(quorum(Statement::Outcome { stamp, decision: Commit })),
            ShardProof::Receipt(sealed),
        ] {
            let mut proof = proof(&header);
            proof.shards[0] = share;
            assert_eq!(proof.verify(&mut verifier()).map(drop), expected);
        }
    }
}

#[test]
fn a_seal_of_another_shard_or_epoch_shows_no_abort() {
    check(Evidence::Sealed(receipt(&header(), UNTOUCHED, Abort)), Err(Mismatch));
    let mut earlier = receipt(&header(), FIRST, Abort);
    earlier.seal.report.epoch = Epoch(2);
    earlier.seal.signatures = signatures(FIRST, Statement::Report(earlier.seal.report), 4);
    check(Evidence::Sealed(earlier), Err(Mismatch));
}

#[test]
fn a_proof_needs_a_quorum_from_every_shard_and_finality() {
    let header = &header();
    let sealed = |shard, decision| ShardProof::Receipt(receipt(header, shard, decision));
    check_acks(verdict(header, FIRST, 0, 3).acks, Quorum);
    check_acks(certificate(header, FIRST, 0, 6).votes, Signature);
    check_proof(|it| it.shards[0] = ShardProof::Verdict(verdict(header, FIRST, 1, 6)), Mismatch);
    check_proof(|proof| drop(proof.shards.pop()), Mismatch);
    check_proof(|proof| proof.shards[0] = sealed(SECOND, Commit), Mismatch);
    check_proof(|proof| proof.shards[0] = sealed(FIRST, Abort), Mismatch);
}

#[test]
fn outcomes_stand_in_for_a_shards_acks_only_as_its_own_quorum_for_commit() {
    let stamp = header().stamp();
    let saw = |shard, decision, signers| {
        ShardProof::Outcomes(signatures(shard, Statement::Outcome { stamp, decision }, signers))
    };
    check_proof(|proof| proof.shards[0] = saw(FIRST, Commit, 3), Quorum);
    check_proof(|proof| proof.shards[0] = saw(FIRST, Abort, 4), Signature);
    check_proof(|proof| proof.shards[0] = saw(SECOND, Commit, 4), Signature);
}

#[test]
fn attack_05_a_quorum_cannot_count_a_signer_twice() {
    let ack = Statement::Ack { stamp: header().stamp(), round: 0 };
    check_acks(three_and(0, 2, ack), Quorum);
    check_acks(three_and(0, 0, ack), Quorum);
    let mut renamed = three_and(0, 2, ack);
    renamed.0[3].seat = replica(0, 3).seat;
    check_acks(renamed, Signature);
    let Evidence::Vouched { shard, decision, outcomes } = outcomes(&header(), FIRST, Abort, 1)
    else {
        unreachable!()
    };
    let outcomes = Signatures([outcomes.0.clone(), outcomes.0].concat());
    check(Evidence::Vouched { shard, decision, outcomes }, Err(Quorum));
}

#[test]
fn attack_05_a_quorum_cannot_mix_shards_transactions_rounds_or_statements() {
    let (stamp, other) = (header().stamp(), header_for(&[0, 1]).stamp());
    check_acks(three_and(1, 3, Statement::Ack { stamp, round: 0 }), Signature);
    check_acks(three_and(0, 3, Statement::Ack { stamp: other, round: 0 }), Signature);
    check_acks(three_and(0, 3, Statement::Ack { stamp, round: 1 }), Signature);
    check_acks(three_and(0, 3, Statement::Ack { stamp, round: 2 }), Signature);
    check_acks(three_and(0, 3, Statement::Vote { stamp, round: 0 }), Signature);
    check_acks(three_and(0, 3, Statement::Outcome { stamp, decision: Commit }), Signature);
    check_proof(|proof| proof.shards.swap(0, 1), Signature);
    check(outcomes(&header(), UNTOUCHED, Abort, 6), Err(Mismatch));
}

#[test]
fn attack_05_nothing_carries_over_to_another_consortium_with_the_same_keys() {
    let mut terms = terms();
    terms.consortium = ConsortiumId([1; 16]);
    let mut theirs = Verifier::new(Arc::new(Charter::new(terms).unwrap()), [0; 32]);
    for (_, proof) in proofs() {
        assert_eq!(proof.verify(&mut theirs).err(), Some(Invalid::Header));
    }
    assert_eq!(receipt(&header(), FIRST, Commit).seal.verify(&mut theirs).err(), Some(Signature));
}

#[test]
fn attack_24_a_header_cannot_name_a_shard_that_does_not_exist() {
    for shards in [&[][..], &[3], &[0, 3], &[3, 0], &[0, u16::MAX, 1]] {
        let header = header_for(shards);
        assert_eq!(header.check(charter()), Err(Invalid::Header));
        for evidence in [verdicts(&[]), verdicts(&[(FIRST, 1, 5)])] {
            assert_eq!(evidence.verify(&header, &mut verifier()), Err(Invalid::Header));
        }
    }
    let nowhere = Evidence::Verdicts(vec![(ShardId(u16::MAX), verdict(&header(), FIRST, 1, 4))]);
    check(nowhere, Err(Signature));
}

#[test]
fn only_two_answers_to_one_question_by_one_replica_are_a_contradiction() {
    assert_eq!(contradiction().verify(&mut verifier()), Ok(replica(1, 3)));
    let (stamp, other) = (header().stamp(), header_for(&[0]).stamp());
    let vote = |round| Statement::Vote { stamp, round };
    let ack = |round| Statement::Ack { stamp, round };
    let outcome = |decision| Statement::Outcome { stamp, decision };
    let (itself, restarted) = ((replica(0, 0), viewpoint()), viewpoint_after_restart);
    for (first, second, (signer, viewpoint), expected) in [
        (ack(0), vote(1), itself, Ok(())),
        (vote(3), ack(2), itself, Ok(())),
        (ack(0), vote(1), (replica(0, 0), restarted(1)), Ok(())),
        (outcome(Commit), outcome(Abort), (replica(0, 0), restarted(0)), Ok(())),
        (ack(0), vote(1), (replica(0, 0), restarted(0)), Err(Mismatch)),
        (vote(0), vote(1), itself, Err(Mismatch)),
        (ack(0), vote(2), itself, Err(Mismatch)),
        (ack(1), vote(1), itself, Err(Mismatch)),
        (ack(0), ack(1), itself, Err(Mismatch)),
        (ack(Round::MAX), vote(0), itself, Err(Mismatch)),
        (ack(0), outcome(Abort), itself, Err(Mismatch)),
        (outcome(Abort), outcome(Abort), itself, Err(Mismatch)),
        (ack(0), Statement::Vote { stamp: other, round: 1 }, itself, Err(Mismatch)),
        (ack(0), vote(1), (replica(0, 1), itself.1), Err(Mismatch)),
        (ack(0), vote(1), (replica(1, 0), itself.1), Err(Signature)),
    ] {
        let (first, second) = (signed(itself.0, first), signed_from(viewpoint, signer, second));
        let contradiction = Contradiction { shard: FIRST, first, second };
        assert_eq!(contradiction.verify(&mut verifier()).map(drop), expected);
    }
}

/// Changes each byte in turn.
pub fn check_every_byte(name: &str, mut bytes: Vec<u8>, mut passes: impl FnMut(&[u8]) -> bool) {
    assert!(passes(&bytes), "{name} does not pass as it is");
    // Every value for a byte that could be a tag, a seat, an index or a length, which is where a
    // second reading could hide. Two for the rest, which are hashes and signatures.
    for place in 0..bytes.len() {
        let original = bytes[place];
        let flips = if original < 8 { Vec::from_iter(1..=255) } else { vec![0x01, 0x80] };
        for flip in flips {
            bytes[place] = original ^ flip;
            assert!(!passes(&bytes), "{name} passes with byte {place} flipped by {flip:#x}");
        }
        bytes[place] = original;
    }
    assert!(!passes(&bytes[..bytes.len() - 1]) && !passes(&[bytes, vec![0]].concat()));
}

/// The verifier already has the good roots in its cache, which must not help the bad ones.
#[test]
fn a_proof_with_any_byte_changed_fails() {
    std::thread::scope(|scope| {
        for (name, proof) in proofs() {
            let mut verifier = verifier();
            let passes = move |bytes: &[u8]| {
                decode::<Proof>(bytes).is_ok_and(|proof| proof.verify(&mut verifier).is_ok())
            };
            scope.spawn(move || check_every_byte(name, encode(&proof), passes));
        }
    });
}

#[test]
fn a_contradiction_with_any_byte_changed_fails() {
    let mut verifier = verifier();
    check_every_byte("the contradiction", encode(&contradiction()), |bytes| {
        decode::<Contradiction>(bytes).is_ok_and(|it| it.verify(&mut verifier).is_ok())
    });
}

#[test]
fn parts_with_any_byte_changed_no_longer_match_the_header() {
    let header = header();
    check_every_byte("the payment", encode(&payment()), |bytes| {
        decode::<Submission>(bytes).is_ok_and(|it| it.header == header && it.is_whole())
    });
    let mut partial = payment();
    partial.parts.pop();
    assert!(!partial.is_whole());
}
