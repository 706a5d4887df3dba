//! What this machine can do.

use std::hint::black_box;
use std::time::Instant;

use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes};
use rustix::process::{Pid, Resource, getrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// The cores in a group: few enough for the kernel to keep them evenly busy, and enough for the
/// busier and the idler processes in it to even out.
const GROUP_CORES: usize = 4;

pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Deals `processes` out to groups of cores, if there are more of them than cores. Left to place a
/// hundred processes that each wake fifty times a second, the kernel keeps a tenth of the cores
/// idle while others have long queues.
pub(crate) fn deal_out(processes: &[u32]) {
    let Ok(allowed) = sched_getaffinity(None) else { return };
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)));

    if processes.len() <= cores.len() || !cores.len().is_multiple_of(GROUP_CORES) {
        return;
    }
    for (process, group) in processes.iter().zip(cores.chunks(GROUP_CORES).cycle()) {
        let mut set = CpuSet::new();
        group.iter().for_each(|core| set.set(*core));
        // It may have been killed by now, and one that stays unplaced is only slower.
        let _ = Pid::from_raw(*process as i32).map(|pid| sched_setaffinity(Some(pid), &set));
    }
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
