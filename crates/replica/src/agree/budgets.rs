//! What one peer's batches can make a replica remember.

use ledgerline_protocol::{Seat, Timestamp};

pub(super) use crate::admit::Bucket;
use crate::admit::{Rate, UNDECIDED_AT_A_REPLICA};
use crate::context::Context;
use crate::io::BySeat;
use crate::table::Entry;

/// What a replica sends. Four at once let the steps of one transaction follow each other.
pub(super) const SENT_BATCHES: Rate = Rate { per_s: 400, burst: 4 };

/// The stamps that a peer is the first to name, and that no one else has vouched for since. Of parts that it
/// holds, it may name in each second as many as a crowd can have undecided there.
const HELD_STAMPS: Rate = Rate { per_s: 10_000, burst: 10_000 };
const _: () = assert!(UNDECIDED_AT_A_REPLICA as u64 <= HELD_STAMPS.per_s);
const OTHER_STAMPS: Rate = Rate { per_s: 200, burst: 1_000 };

#[derive(Default)]
struct Budget {
    held_stamps: Bucket,
    other_stamps: Bucket,
}

impl Budget {
    /// They are apart, or members that make an honest peer vote no could keep us from hearing its yes votes.
    fn for_stamps(&mut self, is_held: bool) -> (&mut Bucket, Rate) {
        match is_held {
            true => (&mut self.held_stamps, HELD_STAMPS),
            false => (&mut self.other_stamps, OTHER_STAMPS),
        }
    }
}

#[derive(Default)]
pub(super) struct Budgets(BySeat<Budget>);

impl Budgets {
    pub fn pay_for_stamp(&mut self, peer: Seat, is_held: bool, now: Timestamp) -> bool {
        let (bucket, rate) = self.0[peer].for_stamps(is_held);
        bucket.spend(rate, 1, now)
    }

    /// A peer's vote often overtakes the part. It gets back what it paid once the part, or a second yes
    /// vote, shows that a member's quota has paid.
    pub fn refund_if_real(&mut self, cx: &Context, entry: &mut Entry) {
        let is_real = entry.part.is_some() || entry.talk.vouched_at.is_some();
        if let Some((peer, is_held)) = entry.talk.paid_by.take_if(|_| is_real) {
            let (bucket, rate) = self.0[peer].for_stamps(is_held);
            bucket.refund(rate, 1, cx.now);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ledgerline_samples::TS;

    use super::*;

    #[test]
    fn a_bucket_gives_its_burst_at_once_and_then_its_rate() {
        let mut bucket = Bucket::default();
        let mut spent_at = |now| (0..100).filter(|_| bucket.spend(SENT_BATCHES, 1, now)).count();
        let times = [0, 2, 5, 1_000].map(|ms| TS + Duration::from_millis(ms));
        assert_eq!(times.map(&mut spent_at), [4, 0, 2, 4]);
    }

    #[test]
    fn stamps_that_a_peer_does_not_hold_leave_room_for_those_that_it_does() {
        let (mut budgets, peer) = (Budgets::default(), Seat::wrapping(1));
        let mut named =
            |is_held| (0..50_000).filter(|_| budgets.pay_for_stamp(peer, is_held, TS)).count();
        assert_eq!([named(false), named(true)], [1_000, 10_000]);
    }
}
