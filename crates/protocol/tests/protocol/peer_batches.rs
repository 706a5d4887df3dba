//! A tick's batch, as a peer takes it.

use std::sync::Arc;

use ledgerline_protocol::{
    Batch, ConsortiumId, Invalid, Position, Said, SignedBatch, Signer, StartNumber, Statement,
    Verified, Verifier, Viewpoint,
};
use ledgerline_samples::{
    TS, amendment, batch, charter, key, next_terms, proposal, replica, signer, verifier, viewpoint,
    viewpoint_after_restart,
};

fn verify(batch: Batch) -> Result<Verified<SignedBatch>, Invalid> {
    SignedBatch::new(replica(0, 1).seat, Arc::new(batch)).verify(replica(0, 1), &mut verifier())
}

#[test]
fn one_verification_gives_a_signature_on_every_statement() {
    let (mut verifier, sender) = (verifier(), replica(0, 1));
    let taken = SignedBatch::new(sender.seat, batch()).verify(sender, &mut verifier).unwrap();
    let statements = taken.batch().said.iter().map(Said::statement);
    for statement in statements.chain([Statement::Position(taken.batch().position)]) {
        assert!(verifier.verify(sender, taken.signed(statement).unwrap()).is_ok());
    }
    assert_eq!(verifier.verifications(), 1);
    assert_eq!(taken.signed(Statement::Hello(StartNumber::default())), None);
}

#[test]
fn the_signature_covers_the_statements_the_position_and_the_viewpoint() {
    let changes: [fn(&mut Batch); 5] = [
        |batch| batch.said[0].round += 1,
        |batch| batch.said.truncate(1),
        |batch| batch.other_leaves.clear(),
        |batch| batch.position.sequence += 1,
        |batch| batch.viewpoint = viewpoint_after_restart(4),
    ];
    for change in changes {
        let mut batch = Batch::clone(&batch());
        change(&mut batch);
        assert_eq!(verify(batch).err(), Some(Invalid::Signature));
    }
}

#[test]
fn a_key_speaks_only_for_its_own_time_and_under_its_own_version() {
    let amended = Arc::new(charter().amended(amendment(proposal(next_terms()))).unwrap());
    let (seat, mut verifier) = (replica(1, 3), Verifier::new(amended.clone(), [0; 32]));
    let (old, heir) = (signer(seat), Signer::new(amended.consortium(), seat, &key("heir")));
    let mut times = |signer: &Signer, seated| {
        let start = StartNumber::new(seated, TS, 0);
        let viewpoint = Viewpoint { starts: [start; 6], ..viewpoint() };
        let batch = signer.sign_batch(Batch::new(viewpoint, Position { start, sequence: 1 }));
        let batch = batch.verify(seat, &mut verifier).ok()?;
        Some([TS, amended.begins()].map(|ts| batch.speaks_for(seat, ts, &amended)))
    };
    assert_eq!([times(&old, 1), times(&heir, 2)], [Some([true, false]), Some([false, true])]);
    assert_eq!([times(&old, 2), times(&heir, 1), times(&heir, 3)], [None; 3]);
}

#[test]
fn a_replica_counts_no_root_of_a_longer_chain() {
    let (sender, mut verifier) = (replica(0, 1), verifier());
    let ahead =
        Batch { viewpoint: Viewpoint { chain: 2, ..viewpoint() }, ..Batch::clone(&batch()) };
    let signed = || signer(sender).sign_batch(ahead.clone());
    assert!(signed().verify(sender, &mut verifier).is_ok());
    verifier.refuse_longer_chains();
    assert_eq!(signed().verify(sender, &mut verifier).err(), Some(Invalid::LongerChain));
}

#[test]
fn a_batch_that_was_signed_here_is_spared_verification_only_under_the_charters_key() {
    let (me, ours) = (replica(0, 1), charter().consortium());
    let take = |consortium, signs_as, name| {
        let signed =
            Signer::new(consortium, signs_as, &key(name)).sign_batch(Batch::clone(&batch()));
        let mut verifier = verifier();
        signed.expect(me, &mut verifier);
        verifier.verify_expected();
        signed.verify(me, &mut verifier).map(|_| verifier.verifications())
    };
    assert_eq!(take(ours, me, "s0-1"), Ok(0));
    assert_eq!(take(ours, me, "s0-2"), Err(Invalid::Signature));
    assert_eq!(take(ours, replica(1, 1), "s0-1"), Err(Invalid::Signature));
    assert_eq!(take(ConsortiumId([9; 16]), me, "s0-1"), Err(Invalid::Signature));
}
