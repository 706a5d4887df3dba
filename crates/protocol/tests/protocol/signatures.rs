//! Batches, the cache, and signatures that are crafted to split verifiers.

use ledgerline_protocol::{
    Digest, Ed25519, Invalid, Party, Position, PublicKey, Scheme, ShardId, Signed, SignedMessage,
    Statement, Timestamp,
};
use ledgerline_samples::{charter, replica, signer, verifier, viewpoint};

const SHARD: ShardId = ShardId(0);

/// From ZIP-215: the 8 points of small order, then their 6 non-canonical encodings.
pub const SMALL_ORDER: [&str; 14] = [
    "0100000000000000000000000000000000000000000000000000000000000000",
    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    "0000000000000000000000000000000000000000000000000000000000000080",
    "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
    "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc85",
    "0000000000000000000000000000000000000000000000000000000000000000",
    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa",
    "0100000000000000000000000000000000000000000000000000000000000080",
    "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
    "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
];

/// The order of the base point. Adding it to a signature's second half spells the same scalar.
const ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";

pub fn bytes(text: &str) -> [u8; 32] {
    hex::FromHex::from_hex(text).unwrap()
}

fn position(sequence: u64) -> Statement {
    Statement::Position(Position { start: viewpoint().starts[0], sequence })
}

/// Signed under a root of its own.
fn good(seat: u64, sequence: u64) -> Signed {
    signer(replica(0, seat)).sign_one(viewpoint(), position(sequence))
}

fn bad(seat: u64, sequence: u64) -> Signed {
    let mut signed = good(seat, sequence);
    signed.signature.batch.ed25519[40] ^= 1;
    signed
}

fn party(seat: u64) -> Party {
    Party::Replica(replica(0, seat))
}

fn honest() -> SignedMessage {
    honest_from(0, 0)
}

pub fn honest_from(seat: u64, sequence: u64) -> SignedMessage {
    let (signer, batch) = (replica(0, seat), good(seat, sequence).signature.batch);
    let message = batch.message(charter().consortium(), signer);
    SignedMessage { key: charter().replica(signer).key, message, signature: batch.ed25519 }
}

/// A batch draws random weights, so a disagreement may show only for some seeds.
#[track_caller]
fn check_agreement(crafted: SignedMessage, valid: bool) {
    let honest = honest();
    for seed in 0..4 {
        let mut scheme = Ed25519::new([seed; 32]);
        assert_eq!(scheme.all_valid(&[crafted]), valid);
        assert_eq!(scheme.all_valid(&[honest, crafted]), valid);
        assert_eq!(scheme.all_valid(&[crafted, crafted]), valid);
    }
}

#[test]
fn attack_08_small_order_points_pass_in_a_batch_and_alone_alike() {
    for key in SMALL_ORDER.map(bytes).map(PublicKey) {
        assert!(key.is_weak());
        for commitment in SMALL_ORDER.map(bytes) {
            let mut signature = [0; 64];
            signature[..32].copy_from_slice(&commitment);
            check_agreement(SignedMessage { key, message: Digest([8; 32]), signature }, true);
        }
    }
}

#[test]
fn attack_08_other_crafted_signatures_fail_in_a_batch_and_alone_alike() {
    let mut unreduced = honest();
    let mut carry = 0;
    for (byte, order) in unreduced.signature[32..].iter_mut().zip(bytes(ORDER)) {
        [*byte, carry] = (u16::from(*byte) + u16::from(order) + u16::from(carry)).to_le_bytes();
    }
    check_agreement(honest(), true);
    check_agreement(unreduced, false);

    let mut no_point = [0; 32];
    no_point[0] = 2;
    check_agreement(SignedMessage { key: PublicKey(no_point), ..honest() }, false);
    for commitment in SMALL_ORDER.map(bytes).into_iter().chain([no_point]) {
        let mut crafted = honest();
        crafted.signature[..32].copy_from_slice(&commitment);
        check_agreement(crafted, false);
    }
}

#[test]
fn a_batch_of_statements_costs_one_verification() {
    let statements: Vec<_> = (0..100).map(|sequence| position(sequence % 60)).collect();
    let mut verifier = verifier();
    for (signed, statement) in
        signer(replica(0, 2)).sign(viewpoint(), statements.clone()).iter().zip(statements)
    {
        assert_eq!(signed.signature.batch.count, 60, "equal statements share a leaf");
        assert_eq!(verifier.verify(replica(0, 2), signed.clone()).unwrap().statement, statement);
    }
    assert_eq!(verifier.verifications(), 1);
}

#[test]
fn a_cached_root_vouches_for_nothing_else() {
    let mut verifier = verifier();
    verifier.verify(replica(0, 1), good(1, 0)).unwrap();
    let other_statement = Signed { statement: position(1), ..good(1, 0) };
    for (signer, signed, expected) in [
        (replica(0, 1), bad(1, 0), Invalid::Signature),
        (replica(0, 1), other_statement, Invalid::Signature),
        (replica(1, 1), good(1, 0), Invalid::Signature),
        (replica(9, 1), good(1, 0), Invalid::Signature),
        (replica(0, 2), good(1, 0), Invalid::Mismatch),
    ] {
        assert_eq!(verifier.verify(signer, signed).err(), Some(expected));
    }
}

#[test]
fn attack_29_a_bad_signature_spoils_one_batch_and_no_more() {
    let mut verifier = verifier();
    for round in 0..10 {
        let before = verifier.verifications();
        let honest: Vec<_> =
            (0..5).map(|seat| (party(seat), good(seat, round).signature)).collect();
        honest.iter().for_each(|(sender, signature)| {
            verifier.expect(*sender, SHARD, Timestamp(0), signature)
        });
        // The liar puts its garbage under an honest replica's name.
        verifier.expect(party(5), SHARD, Timestamp(0), &bad(0, round).signature);
        verifier.verify_expected();

        assert!(honest.iter().all(|(_, signature)| verifier.knows(SHARD, Timestamp(0), signature)));
        assert!(!verifier.knows(SHARD, Timestamp(0), &bad(0, round).signature));
        assert!(verifier.distrusts(party(5)) && !verifier.distrusts(party(0)));
        assert_eq!(verifier.verifications() - before, if round == 0 { 12 } else { 5 });
    }
    assert!(verifier.verify(replica(0, 5), good(5, 0)).is_ok(), "distrust changes no verdict");
}

#[test]
fn attack_29_a_root_for_every_vote_cannot_swell_the_cache() {
    let (mut verifier, liar) = (verifier(), signer(replica(0, 5)));
    for sequence in 0..10_000 {
        verifier.expect(
            party(5),
            SHARD,
            Timestamp(0),
            &liar.sign_one(viewpoint(), position(sequence)).signature,
        );
        if sequence % 100 == 99 {
            verifier.verify_expected();
        }
    }
    assert!(verifier.knows(SHARD, Timestamp(0), &good(5, 9_999).signature));
    assert!(!verifier.knows(SHARD, Timestamp(0), &good(5, 0).signature));
}

#[test]
fn a_path_that_was_just_followed_vouches_for_nothing_else() {
    let (mut verifier, signer) = (verifier(), signer(replica(0, 0)));
    let signed = signer.sign(viewpoint(), (0..9).map(position).collect()).remove(0);
    let other_batch = signer.sign(viewpoint(), (9..18).map(position).collect())[0].signature.batch;
    assert_eq!(verifier.check_signed(SHARD, &signed), Ok(()));

    let mut changed = [(); 4].map(|()| signed.clone());
    changed[0].statement = position(19);
    changed[1].signature.path.index ^= 1;
    changed[2].signature.path.siblings[3].0[0] ^= 1;
    changed[3].signature.batch = other_batch;
    for changed in changed.iter().chain(&changed) {
        assert_eq!(verifier.check_signed(SHARD, changed), Err(Invalid::Signature));
    }
}
