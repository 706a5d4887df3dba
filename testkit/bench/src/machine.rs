//! What this machine can do.

use std::hint::black_box;
use std::time::Instant;

use ledgerline_protocol::{ConsortiumId, Ed25519, Scheme, Seat, SecretKey, ShardId};
use ledgerline_protocol::{Decision, SignedMessage, Signer, Statement};
use rustix::process::{Resource, getrlimit};

pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// How many files a generator may open. The command has lifted its soft limit to the hard one.
pub(crate) fn descriptors() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// The time of one plain Ed25519 verification: the median of several rounds, so that being
/// preempted in one does not count.
pub(crate) fn reference_verify_us() -> f64 {
    const ROUNDS: usize = 21;
    const EACH: u32 = 50;
    let key = SecretKey::from_seed([7; 32]);
    let (consortium, replica) = (ConsortiumId([0; 16]), ShardId(0).replica(Seat::wrapping(0)));
    let statement = Statement::Vote { stamp: Default::default(), decision: Decision::Commit };
    let batch = Signer::new(consortium, replica, &key).sign_one(statement).signature.batch;
    let message = batch.message(consortium, replica);
    let signed = [SignedMessage { key: key.public(), message, signature: batch.ed25519 }];
    let mut scheme = Ed25519::new([0; 32]);
    let mut rounds = [(); ROUNDS].map(|()| {
        let start = Instant::now();
        (0..EACH).for_each(|_| assert!(scheme.all_valid(black_box(&signed))));
        start.elapsed() / EACH
    });
    rounds.sort();
    rounds[ROUNDS / 2].as_secs_f64() * 1e6
}
