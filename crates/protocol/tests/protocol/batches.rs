//! A signature gets the same verdict alone and in any batch, however it was crafted.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ledgerline_protocol::{Digest, Ed25519, PublicKey, Scheme, SignedMessage};
use proptest::prelude::*;
use sha2::{Digest as _, Sha512};

use crate::signatures::{SMALL_ORDER, bytes, honest_from};

fn honest() -> impl Strategy<Value = SignedMessage> {
    (0..6u64, any::<u64>()).prop_map(|(seat, sequence)| honest_from(seat, sequence))
}

/// Valid only because the cofactor is cleared: the key and the commitment have small-order parts.
fn twisted() -> impl Strategy<Value = SignedMessage> {
    (any::<[[u8; 32]; 3]>(), 0..8usize, 0..8usize).prop_map(|([secret, nonce, message], a, b)| {
        let [secret, nonce] = [secret, nonce].map(Scalar::from_bytes_mod_order);
        let [key, commitment] = [(secret, a), (nonce, b)].map(|(scalar, twist)| {
            (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[twist]).compress().0
        });
        let hash = Sha512::digest([commitment, key, message].as_flattened());
        let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
        let signature = [commitment, response.to_bytes()].as_flattened().try_into().unwrap();
        SignedMessage { key: PublicKey(key), message: Digest(message), signature }
    })
}

fn valid() -> impl Strategy<Value = SignedMessage> {
    prop_oneof![honest(), twisted()]
}

/// Random bytes, a point of small order, or a number around the field's modulus.
fn awkward() -> impl Strategy<Value = [u8; 32]> {
    let near_modulus = (0xe0..=0xffu8, any::<bool>()).prop_map(|(low, sign)| {
        let mut bytes = [0xff; 32];
        (bytes[0], bytes[31]) = (low, 0x7f | u8::from(sign) << 7);
        bytes
    });
    prop_oneof![any::<[u8; 32]>(), prop::sample::select(&SMALL_ORDER).prop_map(bytes), near_modulus]
}

/// A valid signature with a bit flipped, or with some of its four fields replaced.
fn mutated() -> impl Strategy<Value = SignedMessage> {
    let replacements = prop::array::uniform4(prop::option::weighted(0.3, awkward()));
    (valid(), replacements, prop::option::of(0..1024usize)).prop_map(|(signed, others, flip)| {
        let (halves, _) = signed.signature.as_chunks();
        let mut fields = [signed.key.0, signed.message.0, halves[0], halves[1]];
        fields.iter_mut().zip(others).for_each(|(field, other)| *field = other.unwrap_or(*field));
        flip.into_iter().for_each(|bit| fields.as_flattened_mut()[bit / 8] ^= 1 << (bit % 8));
        let signature = fields[2..].as_flattened().try_into().unwrap();
        SignedMessage { key: PublicKey(fields[0]), message: Digest(fields[1]), signature }
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1_000))]

    #[test]
    fn any_signature_gets_the_same_verdict_alone_and_in_a_batch(
        mut batch in prop::collection::vec(valid(), 1..14),
        odd in mutated(),
        place: usize,
        seed: [u8; 32],
    ) {
        let mut scheme = Ed25519::new(seed);
        prop_assert!(batch.iter().all(|signed| scheme.all_valid(&[*signed])));
        prop_assert!(scheme.all_valid(&batch));
        batch.insert(place % (batch.len() + 1), odd);
        prop_assert_eq!(scheme.all_valid(&batch), scheme.all_valid(&[odd]));
    }
}

/// The curve library changes its method at 190 points.
#[test]
fn one_bad_signature_spoils_a_large_batch_wherever_it_is() {
    let mut scheme = Ed25519::new([3; 32]);
    let mut batch: Vec<_> = (0..200).map(|number| honest_from(number, number)).collect();
    for place in 0..batch.len() {
        batch[place].message.0[0] ^= 1;
        assert!(!scheme.all_valid(&batch));
        batch[place].message.0[0] ^= 1;
    }
    assert!(scheme.all_valid(&batch));
}

#[test]
fn two_errors_that_cancel_in_a_plain_sum_do_not_pass() {
    for other_seat in [0, 1] {
        let mut pair = [honest_from(0, 0), honest_from(other_seat, 1)];
        for (signed, error) in pair.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
            let response = signed.signature.last_chunk_mut().unwrap();
            *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
        }
        assert!(!Ed25519::new([3; 32]).all_valid(&pair));
    }
}
