//! **Invariant: a replica starts only on whole hand-overs from 4 peers, none of which is known to have
//! started again since. It then sets a fence past all that those peers had spoken of.**
//!
//! Take a quorum with a statement by an earlier start of this replica, even one that is still running. The
//! replica has heard from 4 of its 5 peers, so from 2 of the other 3 senders. One of those is honest and
//! sound, and spoke before it answered, or the quorum would not be in step. So the replica has the held part
//! behind a yes vote and the certificate behind an ack, and its fence is past a no vote, a report or a clearance.
//!
//! That holds whatever its own disk has lost, and also for two bad disks with no liar. A replica that is
//! known to be stale counts for less only so that more bad disks than that stop a shard, and do not refound it.

use std::time::Duration;

use ledgerline_protocol::quorum::{CONSULTED, FAULTS, VOUCH};
use ledgerline_protocol::{Footing, StartNumber, Tally, Timestamp, Viewpoint};

use super::lease::LEASE;

/// Whose a whole hand-over is.
#[derive(Clone, Copy)]
pub(crate) struct Giver {
    pub start: StartNumber,
    pub footing: Footing,
}

/// Whether a peer's hand-over can count at all.
pub(crate) fn may_count(is_stale: bool, giver: Footing) -> bool {
    !is_stale || giver == Footing::Started
}

/// Whether these `whole` hand-overs are a quorum. Our `viewpoint` has every `Hello` that came with them, so
/// those that it does not outdate are in step. One that `has_waited` for the last peer makes do with the least.
pub(crate) fn suffice(whole: &Tally<Giver>, viewpoint: &Viewpoint, has_waited: bool) -> bool {
    let in_step = whole.iter().filter(|(seat, giver)| giver.start == viewpoint.start_of(*seat));
    let stale = in_step.clone().filter(|(_, giver)| giver.footing == Footing::Stale).count();
    let counted = if has_waited { stale.min(FAULTS) } else { 0 };
    in_step.count() - stale + counted >= CONSULTED
}

/// The fence, once enough peers have read their `clocks` after the hand-overs were whole. The second latest
/// lies between two honest ones, and no replica goes by a time more than a lease and the skew past an honest one.
pub(crate) fn fence(clocks: &Tally<Timestamp>, skew: Duration) -> Option<Timestamp> {
    let latest = clocks.reached_by(VOUCH).filter(|_| clocks.len() >= CONSULTED)?;
    Some(latest + LEASE + 2 * skew)
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::Footing::{New, Stale, Started, Starting};
    use ledgerline_protocol::Seat;

    use super::*;

    fn givers(footings: &[Footing]) -> Tally<Giver> {
        let giver = |footing: &Footing| Giver { start: StartNumber::default(), footing: *footing };
        Seat::all().zip(footings.iter().map(giver)).collect()
    }

    #[test]
    fn it_takes_four_hand_overs_of_which_one_may_be_stale_after_a_wait() {
        for (footings, at_once, after_a_wait) in [
            (&[Started, Started, Started][..], false, false),
            (&[Started, Starting, Starting, New], true, true),
            (&[Started, Started, Started, Stale], false, true),
            (&[Started, Started, Stale, Stale, Stale], false, false),
        ] {
            let suffice = |waited| suffice(&givers(footings), &Viewpoint::default(), waited);
            assert_eq!([false, true].map(suffice), [at_once, after_a_wait], "{footings:?}");
        }
    }

    #[test]
    fn a_hand_over_does_not_count_once_its_giver_has_started_again() {
        let mut viewpoint = Viewpoint::default();
        viewpoint.starts[2] = StartNumber::new(0, Timestamp(1), 0);
        assert!(!suffice(&givers(&[Started; 4]), &viewpoint, true));
        assert!(suffice(&givers(&[Started; 5]), &viewpoint, false));
    }

    #[test]
    fn the_fence_goes_by_the_second_latest_of_four_clocks() {
        let clocks =
            |readings: &[u64]| Seat::all().zip(readings.iter().copied().map(Timestamp)).collect();
        let skew = Duration::from_micros(10);
        assert_eq!(fence(&clocks(&[5, 7, 9]), skew), None);
        assert_eq!(fence(&clocks(&[0, 5, 7, u64::MAX]), skew), Some(Timestamp(27) + LEASE));
    }
}
