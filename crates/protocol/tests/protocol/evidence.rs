//! Certificates, evidence and proofs.

use std::sync::Arc;

use ledgerline_protocol::Decision::{self, Abort, Commit};
use ledgerline_protocol::Invalid::{self, Mismatch, NotFinal, Quorum, Signature};
use ledgerline_protocol::{
    Appeal, Charter, ConsortiumId, Contradiction, Digest, Epoch, Evidence, Header, Justification,
    LastViews, Past, Proof, ShardId, ShardProof, Signatures, Statement, Submission, Verifier,
    Votes, decode, encode,
};
use ledgerline_samples::{
    HOSPITAL, TS, certificate, charter, confirmations, contradiction, mixed_votes, next_terms,
    outcomes, payment, proofs, proposal, receipt, replica, signed, terms, verifier, votes,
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

fn commits(signers: [usize; 2]) -> Justification {
    let certificate = |(shard, signers)| votes(&header(), shard, Commit, signers);
    Justification::Commit(header().shards().zip(signers).map(certificate).collect())
}

fn aborts(shard: ShardId, signers: usize) -> Justification {
    Justification::Abort { shard, votes: votes(&header(), shard, Abort, signers) }
}

#[track_caller]
fn check(evidence: Evidence, expected: Result<Decision, Invalid>) {
    assert_eq!(evidence.verify(&header(), &mut verifier()).map(|it| it.decision()), expected);
}

/// Changes a proof of 4 votes from each shard and 4 confirmations.
#[track_caller]
fn check_proof(change: impl FnOnce(&mut Proof), expected: Invalid) {
    let (_, mut proof) = proofs().into_iter().find(|(name, _)| *name == "slow").unwrap();
    change(&mut proof);
    assert_eq!(proof.verify(&mut verifier()).err(), Some(expected));
}

/// Puts these votes in place of the first shard's.
#[track_caller]
fn check_votes(votes: impl Into<Votes>, expected: Invalid) {
    check_proof(|proof| proof.shards[0] = ShardProof::Votes(votes.into()), expected);
}

/// Three good votes, and a fourth that is this replica's signature on this statement.
fn three_and(shard: u16, seat: u64, statement: Statement) -> Signatures {
    let mut votes = votes(&header(), FIRST, Commit, 3).first;
    votes.0.push(signed(replica(shard, seat), statement).signature);
    votes
}

#[test]
fn a_decision_is_justified_by_exactly_enough_votes() {
    for (justification, expected) in [
        (commits([4, 4]), Ok(Commit)),
        (commits([6, 3]), Err(Quorum)),
        (aborts(SECOND, 2), Ok(Abort)),
        (aborts(SECOND, 1), Err(Quorum)),
        (aborts(UNTOUCHED, 6), Err(Mismatch)),
        (Justification::Commit(vec![votes(&header(), FIRST, Commit, 6)]), Err(Mismatch)),
    ] {
        let justified = justification.verify(&header(), &mut verifier());
        assert_eq!(justified.map(|it| it.decision()), expected);
    }
}

#[test]
fn a_decision_is_final_on_exactly_enough_signatures() {
    check(Evidence::Fast(commits([6, 6])), Ok(Commit));
    check(Evidence::Fast(commits([6, 5])), Err(Quorum));
    check(Evidence::Fast(aborts(FIRST, 5)), Ok(Abort));
    check(Evidence::Fast(aborts(FIRST, 4)), Err(Quorum));
    for decision in [Commit, Abort] {
        check(confirmations(&header(), 1, decision, 4), Ok(decision));
        check(confirmations(&header(), 1, decision, 3), Err(Quorum));
        check(outcomes(&header(), SECOND, decision, 2), Ok(decision));
        check(outcomes(&header(), SECOND, decision, 1), Err(Quorum));
        let mut receipt = receipt(&header(), SECOND, decision);
        check(Evidence::Sealed(receipt.clone()), Ok(decision));
        receipt.seal.signatures.0.pop();
        check(Evidence::Sealed(receipt), Err(Quorum));
    }
}

/// What one shard's first and late votes justify, and what they make final.
fn shown(header: &Header, decision: Decision, votes: Votes) -> [bool; 2] {
    let justification = match decision {
        Commit => Justification::Commit(vec![votes]),
        Abort => Justification::Abort { shard: FIRST, votes },
    };
    let justified = justification.verify(header, &mut verifier()).is_ok();
    [justified, Evidence::Fast(justification).verify(header, &mut verifier()).is_ok()]
}

#[test]
fn late_votes_help_to_justify_only_a_commit_and_make_nothing_final() {
    let header = &header_for(&[0]);
    for (decision, first, slow, expected) in [
        (Commit, 3, 1, [true, false]),
        (Commit, 0, 4, [true, false]),
        (Commit, 5, 1, [true, false]),
        (Commit, 2, 1, [false, false]),
        (Abort, 2, 1, [true, false]),
        (Abort, 4, 2, [true, false]),
        (Abort, 1, 5, [false, false]),
    ] {
        let votes = mixed_votes(header, FIRST, decision, first, slow);
        assert_eq!(shown(header, decision, votes), expected, "{decision:?} {first} {slow}");
    }
    // A replica that voted both first and late is one replica.
    let late = mixed_votes(header, FIRST, Commit, 0, 3).slow;
    let votes = Votes { slow: late, ..votes(header, FIRST, Commit, 3) };
    assert_eq!(shown(header, Commit, votes), [false, false]);
}

#[test]
fn a_change_to_the_charter_has_no_fast_commit_no_slow_vote_and_no_appeal() {
    let nets = proposal(next_terms()).submission(HOSPITAL, TS).header.shared();
    let parts = vec![(FIRST, Digest::default())];
    let header = &Header::new(charter().name_at(TS), HOSPITAL, TS, parts, nets);
    assert_eq!(shown(header, Commit, votes(header, FIRST, Commit, 6)), [true, false]);
    assert_eq!(shown(header, Commit, mixed_votes(header, FIRST, Commit, 3, 3)), [false, false]);
    assert_eq!(shown(header, Abort, votes(header, FIRST, Abort, 1)), [true, false]);
    assert_eq!(appeal(header, 3, 0, 1).verify(header, FIRST, &mut verifier()), Err(Quorum));
}

fn appeal(header: &Header, fast: usize, slow: usize, aborts: usize) -> Appeal {
    let commits = mixed_votes(header, FIRST, Commit, fast, slow);
    Appeal { commits, aborts: votes(header, FIRST, Abort, aborts).first }
}

#[test]
fn an_appeal_is_three_commit_votes_and_an_abort_of_the_shard_that_is_shown_it() {
    let header = &header();
    let verify = |appeal: Appeal, shard| appeal.verify(header, shard, &mut verifier());
    let appealed = verify(appeal(header, 2, 1, 1), FIRST).unwrap();
    assert!(
        appealed.stands(|seat| seat.index() != 3) && !appealed.stands(|seat| seat.index() != 2)
    );
    assert_eq!(verify(appeal(header, 2, 0, 3), FIRST), Err(Quorum));
    assert_eq!(verify(appeal(header, 3, 0, 0), FIRST), Err(Quorum));
    assert_eq!(verify(appeal(header, 3, 0, 1), SECOND), Err(Signature));
}

#[test]
fn a_seal_of_another_shard_or_epoch_shows_no_abort() {
    check(Evidence::Sealed(receipt(&header(), UNTOUCHED, Abort)), Err(Mismatch));
    let mut earlier = receipt(&header(), FIRST, Abort);
    earlier.seal.report.epoch = Epoch(2);
    earlier.seal.signatures = certificate(FIRST, Statement::Report(earlier.seal.report), 4);
    check(Evidence::Sealed(earlier), Err(Mismatch));
}

#[test]
fn a_proof_needs_a_quorum_from_every_shard_and_finality() {
    let header = &header();
    let sealed = |shard, decision| ShardProof::Receipt(receipt(header, shard, decision));
    check_votes(votes(header, FIRST, Commit, 3), Quorum);
    check_proof(|proof| drop(proof.shards.pop()), Mismatch);
    check_proof(|proof| proof.shards[0] = sealed(SECOND, Commit), Mismatch);
    check_proof(|proof| proof.shards[0] = sealed(FIRST, Abort), Mismatch);
    check_proof(|proof| proof.finality = None, NotFinal);
    check_proof(|proof| proof.finality = Some(confirmations(header, 0, Abort, 5)), NotFinal);
    let nearly_fast = |proof: &mut Proof| {
        let shards = [votes(header, FIRST, Commit, 5), votes(header, SECOND, Commit, 6)];
        (proof.shards, proof.finality) = (shards.map(ShardProof::Votes).into(), None);
    };
    check_proof(nearly_fast, NotFinal);
}

#[test]
fn outcomes_stand_in_for_a_shards_votes_only_as_its_own_quorum_for_commit() {
    let stamp = header().stamp();
    let saw = |shard, decision, signers| {
        ShardProof::Outcomes(certificate(shard, Statement::Outcome { stamp, decision }, signers))
    };
    check_proof(|proof| proof.shards[0] = saw(FIRST, Commit, 3), Quorum);
    check_proof(|proof| proof.shards[0] = saw(FIRST, Abort, 4), Invalid::Signature);
    check_proof(|proof| proof.shards[0] = saw(SECOND, Commit, 4), Invalid::Signature);
    let as_if_fast = |proof: &mut Proof| {
        (proof.shards, proof.finality) =
            (vec![saw(FIRST, Commit, 6), saw(SECOND, Commit, 6)], None);
    };
    check_proof(as_if_fast, NotFinal);
}

#[test]
fn attack_05_a_certificate_cannot_count_a_signer_twice() {
    let vote = Statement::Vote { stamp: header().stamp(), decision: Commit };
    check_votes(three_and(0, 2, vote), Quorum);
    check_votes(three_and(0, 0, vote), Quorum);
    let mut renamed = three_and(0, 2, vote);
    renamed.0[3].seat = replica(0, 3).seat;
    check_votes(renamed, Signature);
}

#[test]
fn attack_05_a_certificate_cannot_mix_shards_transactions_or_statements() {
    let (stamp, other) = (header().stamp(), header_for(&[0, 1]).stamp());
    check_votes(three_and(1, 3, Statement::Vote { stamp, decision: Commit }), Signature);
    check_votes(three_and(0, 3, Statement::Vote { stamp: other, decision: Commit }), Signature);
    check_votes(three_and(0, 3, Statement::Vote { stamp, decision: Abort }), Signature);
    check_votes(three_and(0, 3, Statement::Outcome { stamp, decision: Commit }), Signature);
    check_proof(|proof| proof.shards.swap(0, 1), Signature);
    check(outcomes(&header(), UNTOUCHED, Abort, 6), Err(Mismatch));
}

#[test]
fn attack_05_confirmations_must_be_of_one_view_and_from_the_log_shard() {
    let (stamp, log_shard) = (header().stamp(), header().log_shard());
    let confirm = |view| Statement::Confirm { stamp, view, decision: Abort };
    let slow = |confirmations| Evidence::Slow { view: 1, decision: Abort, confirmations };
    let mut mixed = certificate(log_shard, confirm(1), 3);
    mixed.0.push(signed(replica(log_shard.0, 4), confirm(2)).signature);
    check(slow(mixed), Err(Signature));
    check(slow(certificate(ShardId(1 - log_shard.0), confirm(1), 5)), Err(Signature));
    let ack = Statement::Ack { stamp, view: 1, decision: Abort };
    check(slow(certificate(log_shard, ack, 6)), Err(Signature));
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
fn attack_24_a_header_cannot_name_a_log_shard_that_does_not_exist() {
    let evidence = confirmations(&header(), 0, Abort, 5);
    for shards in [&[][..], &[3], &[0, 3], &[3, 0], &[0, u16::MAX, 1]] {
        let header = header_for(shards);
        assert_eq!(header.check(charter()), Err(Invalid::Header));
        assert_eq!(evidence.verify(&header, &mut verifier()), Err(Invalid::Header));
        assert_eq!(evidence.certificates(&header).is_empty(), shards.is_empty());
    }
    for shards in [&[2][..], &[0, 2], &[0, 1, 2]] {
        assert!(shards.contains(&header_for(shards).log_shard().0));
    }
}

#[test]
fn only_two_answers_to_one_question_by_one_replica_are_a_contradiction() {
    assert_eq!(contradiction().verify(&mut verifier()), Ok(replica(1, 3)));
    let (stamp, other) = (header().stamp(), header_for(&[0]).stamp());
    let vote = |stamp, decision| Statement::Vote { stamp, decision };
    let ack = |view, decision| Statement::Ack { stamp, view, decision };
    let confirm = |view, decision| Statement::Confirm { stamp, view, decision };
    let change = |view, decision| {
        let past = Past { acked: LastViews::default().with(0, decision), ..Past::default() };
        Statement::ViewChange { stamp, view, past }
    };
    let slow = Statement::SlowVote { stamp };
    let outcome = |decision| Statement::Outcome { stamp, decision };
    for (first, second, second_signer, expected) in [
        (ack(1, Commit), ack(1, Abort), replica(0, 0), Ok(())),
        (change(1, Commit), change(1, Abort), replica(0, 0), Ok(())),
        (confirm(1, Commit), confirm(1, Abort), replica(0, 0), Ok(())),
        (vote(stamp, Commit), slow, replica(0, 0), Ok(())),
        (vote(stamp, Abort), slow, replica(0, 0), Err(Mismatch)),
        (ack(1, Commit), confirm(1, Abort), replica(0, 0), Err(Mismatch)),
        (outcome(Commit), outcome(Abort), replica(0, 0), Ok(())),
        (ack(1, Commit), ack(1, Commit), replica(0, 0), Err(Mismatch)),
        (ack(1, Commit), ack(2, Abort), replica(0, 0), Err(Mismatch)),
        (change(1, Commit), ack(1, Abort), replica(0, 0), Err(Mismatch)),
        (vote(stamp, Commit), outcome(Abort), replica(0, 0), Err(Mismatch)),
        (vote(stamp, Commit), vote(other, Abort), replica(0, 0), Err(Mismatch)),
        (vote(stamp, Commit), vote(stamp, Abort), replica(0, 1), Err(Mismatch)),
        (vote(stamp, Commit), vote(stamp, Abort), replica(1, 0), Err(Signature)),
    ] {
        let (first, second) = (signed(replica(0, 0), first), signed(second_signer, second));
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
