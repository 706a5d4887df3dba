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
//! Only its operators can then go on, by the one exception to this: see [`revival`](super::revival).

use std::time::Duration;

use ledgerline_protocol::quorum::{CONSULTED, FAULTS, RESPONSIVE};
use ledgerline_protocol::{Footing, Seat, StartNumber, Tally, Timestamp, Timing, Viewpoint};

use super::clock_rules::{is_far_ahead, median};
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

/// What a replica that is about to set its fence knows by itself.
#[derive(Clone, Copy)]
pub(crate) struct Starter {
    pub seat: Seat,
    pub clock: Timestamp,
    /// By all the clocks that it has heard, which may be more than have answered.
    pub shards_clock: Timestamp,
    /// For the last peer's answer.
    pub has_waited: bool,
    /// Since it first asked. An answer may have been on its way for as long.
    pub elapsed: Duration,
    pub is_stale: bool,
    /// The end of what it knows to be closed.
    pub open_from: Timestamp,
}

/// The fence, once enough `peers` have read their clocks after the hand-overs were whole. The median lies between
/// two honest ones, and no replica goes by a time more than a lease and the skew past an honest one.
///
/// A clock *dissents* if it is far behind that, but not behind what is closed. It takes five that do not. A liar gains
/// nothing by that, since a start takes four peers anyway.
pub(crate) fn fence(peers: &Tally<Timestamp>, own: Starter, timing: &Timing) -> Option<Timestamp> {
    let mut clocks = peers.clone();
    clocks.insert(own.seat, own.clock);
    // A machine that has lost its disk may well have lost the time too.
    let is_suspect = own.is_stale || own.clock < own.open_from;
    let time = median(if is_suspect { peers } else { &clocks })?;
    let dissents = |clock: Timestamp| {
        clock >= own.open_from && is_far_ahead(time - own.elapsed, clock, timing)
    };
    if clocks.count(|clock| !dissents(*clock)) < RESPONSIVE {
        return None;
    }
    // Beside two that are early, the last clock says which of the two times the shard would go by.
    let early = clocks.count(|clock| is_far_ahead(*clock, time, timing));
    let awaits_last = early > FAULTS && clocks.len() == RESPONSIVE && !own.has_waited;
    if awaits_last || is_far_ahead(own.shards_clock, time, timing) {
        return None;
    }
    Some(time + LEASE + 2 * timing.skew())
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::Footing::{New, Stale, Started, Starting};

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

    /// The time that it goes by. All is in seconds, and the first 50 are closed.
    fn time_by(peers: &[u64], own: u64, is_stale: bool) -> Option<u64> {
        let (second, timing) =
            (|number: &u64| Timestamp(number.saturating_mul(1_000_000)), Timing::default());
        let peers = Seat::all().zip(peers.iter().map(second)).collect();
        let (seat, clock, open_from) = (Seat::wrapping(5), second(&own), second(&50));
        let (shards_clock, has_waited, elapsed) = (open_from, true, Duration::ZERO);
        let own = Starter { seat, clock, shards_clock, has_waited, elapsed, is_stale, open_from };
        let time = fence(&peers, own, &timing)? - LEASE - 2 * timing.skew();
        assert_eq!(time.0 % 1_000_000, 0);
        Some(time.0 / 1_000_000)
    }

    #[test]
    fn a_fence_takes_four_peers_and_no_two_clocks_move_it() {
        assert_eq!(time_by(&[], 100, true), None);
        assert_eq!(time_by(&[100; 3], 100, false), None);
        for [a, b] in [[0, 0], [0, 60], [0, u64::MAX], [60, 900], [900, 900]] {
            assert_eq!(time_by(&[a, b, 100, 100, 100], 100, false), Some(100), "{a}, {b}");
            assert_eq!(time_by(&[a, 100, 100, 100, 100], b, false), Some(100), "{a}, {b}");
        }
        assert_eq!(time_by(&[900, 900, 100, 100], 100, false), Some(100));
    }

    #[test]
    fn nor_does_a_third_that_is_suspect() {
        assert_eq!(time_by(&[0, 0, 100, 100], 0, false), Some(100));
        assert_eq!(time_by(&[0, 0, 100, 100], 95, true), Some(100));
    }

    #[test]
    fn a_fence_waits_for_five_clocks_that_do_not_dissent() {
        assert_eq!(time_by(&[100, 900, 900, 900], 900, false), None);
        assert_eq!(time_by(&[100, 100, 900, 900, 900], 900, false), None);
        assert_eq!(time_by(&[100, 900, 900, 900, 900], 100, true), None);
        assert_eq!(time_by(&[100, 900, 900, 900, 900], 900, false), Some(900));
    }
}
