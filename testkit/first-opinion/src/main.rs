//! Times ed25519-dalek's batch as a first opinion that may only say yes, against ed25519-zebra alone.

use std::time::Instant;

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use ed25519_zebra::batch;
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};
use sha2::{Digest, Sha512};

type Signed = (VerifyingKey, [u8; 32], Signature);

const BATCHES: usize = 300;

fn zebra(all: &[Signed], weights: &mut ChaCha20Rng) -> bool {
    let mut batch = batch::Verifier::new();
    for (key, message, signature) in all {
        batch.queue((key.to_bytes().into(), signature.to_bytes().into(), message));
    }
    batch.verify(weights).is_ok()
}

fn dalek(all: &[Signed]) -> bool {
    let keys = Vec::from_iter(all.iter().map(|it| it.0));
    let messages = Vec::from_iter(all.iter().map(|it| &it.1[..]));
    let signatures = Vec::from_iter(all.iter().map(|it| it.2));
    ed25519_dalek::verify_batch(&messages, &signatures, &keys).is_ok()
}

/// Valid by ZIP-215, with a point of order 8 added to its `R`.
fn with_torsion(key: &SigningKey, message: &[u8; 32]) -> Signature {
    let hash = |bytes: &[u8]| Scalar::from_bytes_mod_order_wide(&Sha512::digest(bytes).into());
    let nonce = hash(&[&key.to_bytes()[..], message].concat());
    let r = (EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[1]).compress().to_bytes();
    let challenge = hash(&[r, key.verifying_key().to_bytes(), *message].concat());
    Signature::from_components(r, (nonce + challenge * key.to_scalar()).to_bytes())
}

fn main() {
    let keys = Vec::from_iter((0..96).map(|it| SigningKey::from_bytes(&[it; 32])));
    let mut weights = ChaCha20Rng::from_seed([1; 32]);
    for (count, signers) in [(4, 4), (8, 8), (12, 12), (20, 5), (64, 20)] {
        for has_liar in [false, true] {
            let (mut times, mut refused) = ([Vec::new(), Vec::new()], 0);
            for round in 0..BATCHES {
                let sign = |place: usize| {
                    let (key, mut message) = (&keys[(round * 7 + place % signers) % 96], [0; 32]);
                    message[..8].copy_from_slice(&((round * 100 + place) as u64).to_le_bytes());
                    let signature = match has_liar && place == 0 {
                        true => with_torsion(key, &message),
                        false => key.sign(&message),
                    };
                    (key.verifying_key(), message, signature)
                };
                let all = Vec::from_iter((0..count).map(sign));
                for (times, asks_dalek) in times.iter_mut().zip([false, true]) {
                    let began = Instant::now();
                    let is_passed = asks_dalek && dalek(&all);
                    assert!(is_passed || zebra(&all, &mut weights));
                    times.push(began.elapsed().as_secs_f64() * 1e6 / count as f64);
                    refused += usize::from(asks_dalek && !is_passed);
                }
            }
            let [alone, first] = times.map(|mut times| {
                times.sort_by(f64::total_cmp);
                times[BATCHES / 3]
            });
            println!("{count} by {signers}, liar {has_liar}: {alone:.1} µs, {first:.1} µs, {refused} refused");
        }
    }
}
