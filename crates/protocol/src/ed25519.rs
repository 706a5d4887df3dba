//! The Ed25519 verification equation under the ZIP-215 rules, by which batch and single
//! verification always agree: `s` must be canonical, points need not be, and the cofactor is cleared.
//!
//! With base point `B`, key `A` and `k = SHA-512(R, A, message)`, a signature `(R, s)` is valid if
//! `R + kA - sB` has small order. A batch tests one sum of these, with secret random weights.
//!
//! An honest signer's `R` is exactly the encoding of `sB - kA`, which tables of multiples give much
//! sooner. They can only show that a signature is valid: any that they do not gets the test above.

mod keys;
#[cfg(test)]
mod tests;

use std::sync::{Arc, LazyLock};

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ledgerline_curve::{Sum, Table, Width};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};
use sha2::{Digest as _, Sha512};

pub(crate) use self::keys::KnownKeys;
use crate::{Charter, Scheme, SignedMessage};

/// Every signature needs it, so it earns a larger table than a key does.
static BASE: LazyLock<Option<Table>> =
    LazyLock::new(|| Table::new(&ED25519_BASEPOINT_POINT, Width::Wide));

/// What a signature brings to the equation.
struct Operands {
    /// `R`, as it was sent.
    commitment: CompressedEdwardsY,
    /// `k`.
    challenge: Scalar,
    /// `s`.
    response: Scalar,
}

impl Operands {
    fn of(signed: &SignedMessage) -> Option<Operands> {
        let (commitment, response) =
            (*signed.signature.first_chunk()?, *signed.signature.last_chunk()?);
        let hash = Sha512::new()
            .chain_update(commitment)
            .chain_update(signed.key.0)
            .chain_update(signed.message.0);
        Some(Operands {
            response: Scalar::from_canonical_bytes(response).into_option()?,
            commitment: CompressedEdwardsY(commitment),
            challenge: Scalar::from_bytes_mod_order_wide(&hash.finalize().into()),
        })
    }
}

/// The real [`Scheme`].
pub struct Ed25519 {
    keys: Arc<KnownKeys>,
    weights: ChaCha20Rng,
}

impl Ed25519 {
    /// Batches are only sound while signers cannot guess the `seed`.
    pub fn new(seed: [u8; 32]) -> Ed25519 {
        Ed25519 { keys: Arc::default(), weights: ChaCha20Rng::from_seed(seed) }
    }

    /// Gives the same answers as [`new`](Self::new), and sooner for the charter's replicas.
    pub fn for_charter(charter: &Charter, seed: [u8; 32]) -> Ed25519 {
        Ed25519 { keys: charter.replica_keys().clone(), ..Ed25519::new(seed) }
    }

    /// `R` and `sB - kA`, if there are tables for it and `s` is canonical.
    fn tabulated(&self, signed: &SignedMessage) -> Option<(CompressedEdwardsY, Sum<'_>)> {
        let (negated_key, base) = (self.keys.negated_table(signed.key)?, BASE.as_ref()?);
        let Operands { commitment, challenge, response } = Operands::of(signed)?;
        Some((commitment, [(response, base), (challenge, negated_key)]))
    }

    /// All but those that the tables show to be valid.
    fn in_doubt(&self, messages: &[SignedMessage]) -> Vec<SignedMessage> {
        let mut doubtful = Vec::new();
        let mut claims = Vec::with_capacity(messages.len());
        let mut sums = Vec::with_capacity(messages.len());
        for signed in messages {
            match self.tabulated(signed) {
                Some((commitment, sum)) => {
                    claims.push((signed, commitment));
                    sums.push(sum);
                }
                None => doubtful.push(*signed),
            }
        }
        for ((signed, claimed), sum) in claims.into_iter().zip(ledgerline_curve::sums(&sums)) {
            if claimed.0 != sum.0 {
                doubtful.push(*signed);
            }
        }
        doubtful
    }

    /// `R + kA - sB`, or nothing if something is malformed.
    fn remainder(&self, signed: &SignedMessage) -> Option<EdwardsPoint> {
        let Operands { commitment, challenge, response } = Operands::of(signed)?;
        let key = self.keys.point(signed.key)?;
        let rest = EdwardsPoint::vartime_double_scalar_mul_basepoint(&challenge, &key, &-response);
        Some(commitment.decompress()? + rest)
    }

    /// The weighted sum of every [`remainder`](Self::remainder), with one term for each key.
    fn weighted_remainder(&mut self, messages: &[SignedMessage]) -> Option<EdwardsPoint> {
        let mut by_key: Vec<&SignedMessage> = messages.iter().collect();
        by_key.sort_unstable_by_key(|signed| &signed.key.0);
        let mut scalars = Vec::with_capacity(2 * messages.len() + 1);
        let mut points = Vec::with_capacity(2 * messages.len() + 1);
        let mut of_base = Scalar::ZERO;
        for same_key in by_key.chunk_by(|a, b| a.key == b.key) {
            let mut of_key = Scalar::ZERO;
            for signed in same_key {
                let (operands, weight) = (Operands::of(signed)?, self.weight());
                of_base -= weight * operands.response;
                of_key += weight * operands.challenge;
                scalars.push(weight);
                points.push(operands.commitment.decompress()?);
            }
            scalars.push(of_key);
            points.push(self.keys.point(same_key[0].key)?);
        }
        scalars.push(of_base);
        points.push(ED25519_BASEPOINT_POINT);
        Some(EdwardsPoint::vartime_multiscalar_mul(scalars, points))
    }

    /// With 128 bits, a batch that holds a bad signature passes once in 2^128 tries.
    fn weight(&mut self) -> Scalar {
        let mut bytes = [0; 16];
        self.weights.fill_bytes(&mut bytes);
        Scalar::from(u128::from_le_bytes(bytes))
    }
}

impl Scheme for Ed25519 {
    fn all_valid(&mut self, messages: &[SignedMessage]) -> bool {
        let remainder = match &self.in_doubt(messages)[..] {
            [] => return true,
            [only] => self.remainder(only),
            several => self.weighted_remainder(several),
        };
        remainder.is_some_and(|point| point.is_small_order())
    }

    fn follow(&mut self, charter: &Charter) {
        self.keys = charter.replica_keys().clone();
    }
}
