//! How long one kind of request takes at one shard when it meets no queue, for when replicas' reports cannot say.
//!
//! That is the quickest recent round trip, until the route grows longer or the quorum comes to need a late clock. Such
//! a delay stands still, whereas a queue rises and falls with the windows that feed it. `journal/delay-or-queue.md`
//! has the other rules that were tried.

use std::mem::take;
use std::time::Duration;

use ledgerline_protocol::Timestamp;

/// Whatever is longer counts as a queue, since an overload may last.
const FARTHEST: Duration = Duration::from_millis(500);

/// A round lasts this long, and until a request that was sent in it is answered.
const ROUND: Duration = Duration::from_millis(200);

/// A delay stands still if the means of so many rounds in a row differ by no more than this.
const STEADY_ROUNDS: u32 = 3;
const STEADY_WITHIN: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Default)]
struct Round {
    began: Timestamp,
    took: Duration,
    trips: u32,
}

#[derive(Clone, Copy, Default)]
pub(super) struct SteadyDelay {
    /// Zero while there is none.
    delay: Duration,
    round: Round,
    /// The mean of a slow round, and how many in a row have been like it.
    alike: (Duration, u32),
}

impl SteadyDelay {
    pub fn get(&self) -> Duration {
        self.delay
    }

    /// Takes in a round trip. A round is slow if it exceeds both the `quickest` trip and this delay by the `slack`.
    pub fn note(&mut self, took: Duration, quickest: Duration, slack: Duration, now: Timestamp) {
        self.round.took += took;
        self.round.trips += 1;
        if now.since(self.round.began) >= ROUND.max(took) {
            let Round { took, trips, .. } = take(&mut self.round);
            self.round.began = now;
            self.end_round(took / trips, quickest.max(self.delay) + slack);
        }
        self.delay = self.delay.min(took);
    }

    /// A slow round takes the delay back. So no client keeps a queue on top of one that it has mistaken for distance,
    /// which the others would then mistake in their turn.
    fn end_round(&mut self, mean: Duration, slow_from: Duration) {
        let (first, rounds) = self.alike;
        self.alike = match mean > slow_from && take(&mut self.delay).is_zero() {
            false => Default::default(),
            true if mean.abs_diff(first) <= STEADY_WITHIN => (first, rounds + 1),
            true => (mean, 1),
        };
        if self.alike.1 >= STEADY_ROUNDS {
            self.delay = mean.min(FARTHEST);
        }
    }
}
