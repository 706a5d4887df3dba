//! How long one kind of request takes at one shard when it meets no queue.
//!
//! That is the quickest round trip, until the route grows longer or the quorum comes to need a late clock. Such a
//! delay stands still, whereas a queue rises and falls with the limits that feed it. `journal/delay-or-queue.md` has
//! the other rules that were tried.

use std::mem::take;
use std::time::Duration;

use ledgerline_protocol::Timestamp;

/// Whatever is longer counts as a queue, since an overload may last.
const FARTHEST: Duration = Duration::from_millis(500);

/// For a delay that does not stand still, the quickest trip grows by one part in so many of the time that passes,
/// divided by the square of the limit: the more we send, the likelier that a delay is our own queue.
const DRIFT: f64 = 175.0;

/// A round lasts this long, and until a request that was sent in it is answered.
const ROUND: Duration = Duration::from_millis(200);

/// A delay stands still if the means of so many rounds in a row differ by a tenth of the time allowed for queueing.
const STEADY_ROUNDS: usize = 3;

/// The same while requests are being lost. In a long overload a few rounds are often alike by chance.
const STEADY_ROUNDS_IN_DOUBT: usize = 8;
const DOUBTED_FOR: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(super) struct Distance {
    queueing: Duration,
    quickest: Duration,
    noted_at: Timestamp,
    /// The delay that has stood still, or zero.
    steady: Duration,
    round: Round,
    /// The means of the latest rounds, newest first, as far back as they were slow.
    slow: Vec<Duration>,
    lost_at: Timestamp,
}

#[derive(Clone, Default)]
struct Round {
    began: Timestamp,
    took: Duration,
    trips: u32,
}

impl Distance {
    /// For requests that may spend so long `queueing`.
    pub fn new(queueing: Duration) -> Distance {
        let (noted_at, steady, round, slow, lost_at) = Default::default();
        Distance { queueing, quickest: FARTHEST, noted_at, steady, round, slow, lost_at }
    }

    pub fn get(&self) -> Duration {
        self.quickest.max(self.steady).min(FARTHEST)
    }

    /// Takes in a round trip that was made under this `limit`. The distance is then no more than it `took`.
    pub fn note(&mut self, took: Duration, limit: f64, sent_at: Timestamp, now: Timestamp) {
        let drift = now.since(self.noted_at).div_f64(DRIFT * limit.powi(2));
        (self.quickest, self.noted_at) = ((self.quickest + drift).min(took), now);
        self.round.took += took;
        self.round.trips += 1;
        if sent_at >= self.round.began && now.since(self.round.began) >= ROUND {
            let Round { took, trips, .. } = take(&mut self.round);
            self.round.began = now;
            self.end_round(took / trips, now);
        }
        self.steady = self.steady.min(took);
    }

    pub fn note_loss(&mut self, now: Timestamp) {
        self.lost_at = now;
    }

    /// A slow round takes back the steady delay. So no client keeps a queue on top of one that it has mistaken for
    /// distance, which the others would then mistake in their turn.
    fn end_round(&mut self, mean: Duration, now: Timestamp) {
        let is_slow = mean > self.quickest.max(self.steady) + self.queueing * 3 / 4;
        if !is_slow || !take(&mut self.steady).is_zero() {
            return self.slow.clear();
        }
        self.slow.insert(0, mean);
        self.slow.truncate(STEADY_ROUNDS_IN_DOUBT);
        let is_in_doubt = now.since(self.lost_at) < DOUBTED_FOR;
        let rounds = if is_in_doubt { STEADY_ROUNDS_IN_DOUBT } else { STEADY_ROUNDS };
        let Some(latest) = self.slow.get(..rounds) else { return };
        let least = latest.iter().copied().fold(mean, Duration::min);
        if latest.iter().all(|it| *it <= least + self.queueing / 10) {
            self.steady = least;
        }
    }
}
