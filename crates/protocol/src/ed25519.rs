//! Ed25519 verification, by ed25519-zebra. It follows the ZIP-215 rules, under which a batch passes
//! exactly when each of its signatures would pass alone. Under other rules a liar could craft a
//! signature that one verifier accepts and the next refuses.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ed25519_zebra::batch::{self, Item};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;

use crate::{Scheme, SignedMessage};

/// The real [`Scheme`].
pub struct Ed25519 {
    /// The source of the random weights in a batch.
    weights: ChaCha20Rng,
    /// How many forks have been given a stream of weights of their own.
    forks: Arc<AtomicU64>,
}

impl Ed25519 {
    /// Batches are only sound while signers cannot guess the `seed`. A single signature needs none.
    pub fn new(seed: [u8; 32]) -> Ed25519 {
        Ed25519 { weights: ChaCha20Rng::from_seed(seed), forks: Arc::default() }
    }
}

impl Scheme for Ed25519 {
    fn all_valid(&mut self, messages: &[SignedMessage]) -> bool {
        if let [only] = messages {
            return item(only).verify_single().is_ok();
        }
        let mut batch = batch::Verifier::new();
        messages.iter().for_each(|signed| batch.queue(item(signed)));
        batch.verify(&mut self.weights).is_ok()
    }

    fn fork(&self) -> Box<dyn Scheme> {
        let mut weights = self.weights.clone();
        weights.set_stream(1 + self.forks.fetch_add(1, Relaxed));
        Box::new(Ed25519 { weights, forks: self.forks.clone() })
    }
}

fn item(signed: &SignedMessage) -> Item {
    (signed.key.0.into(), signed.signature.into(), &signed.message.0).into()
}
