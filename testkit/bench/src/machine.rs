//! What this machine can do.

use std::hint::black_box;
use std::time::Instant;

use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes};
use rustix::process::{Resource, getrlimit};

pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// How many files a generator may open. The command has lifted its soft limit to the hard one.
pub(crate) fn descriptors() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// The time of one plain Ed25519 verification: the median of several rounds, so that being
/// preempted in one does not count. It is a library's and not the protocol's own, so that tuning
/// the protocol does not move the yardstick.
pub(crate) fn reference_verify_us() -> f64 {
    const ROUNDS: usize = 21;
    const EACH: u32 = 50;
    let (secret, message) = (SigningKey::from([7; 32]), [7; 32]);
    let (key, signature) = (VerificationKeyBytes::from(&secret), secret.sign(&message));
    let verify = || VerificationKey::try_from(black_box(key))?.verify(&signature, &message);
    let mut rounds = [(); ROUNDS].map(|()| {
        let start = Instant::now();
        (0..EACH).for_each(|_| assert!(verify().is_ok()));
        start.elapsed() / EACH
    });
    rounds.sort();
    rounds[ROUNDS / 2].as_secs_f64() * 1e6
}
