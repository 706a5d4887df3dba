//! The client that splits the log shard's acks, so that only the fallback can decide.
//!
//! It needs 4 commit votes and 3 abort votes from one shard. Contention may hand it those. If not,
//! it makes them: a replica that never got its part votes abort once the grace is over, an appeal
//! then draws its late vote, and an equivocating liar that is asked twice votes both ways.

use std::time::Duration;

use ledgerline_protocol::quorum::{NOT_FAST, REPLICAS};
use ledgerline_protocol::{Decision, ReplicaId, Seat, Timestamp};
use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::plot::{Next, Plot, Ploy};

/// How often it asks the starved replicas once the grace is over, since their clocks may lag.
const ASK_EVERY: Duration = Duration::from_millis(20);

pub struct Equivocate {
    /// The replicas that it keeps its part from.
    starved: Vec<ReplicaId>,
    /// The half of the log shard that is to ack commit.
    committers: Vec<Seat>,
    asked_twice: bool,
    next_inquiry: Timestamp,
}

impl Equivocate {
    pub fn open(plot: &mut Plot, dice: &mut ChaCha8Rng) -> Equivocate {
        let mut starved: Vec<ReplicaId> = plot.header().log_shard().replicas().collect();
        starved.shuffle(dice);
        starved.truncate(dice.random_range(0..=NOT_FAST));
        let mut committers: Vec<Seat> = Seat::all().collect();
        committers.shuffle(dice);
        committers.truncate(REPLICAS / 2);

        plot.prepare(|replica| !starved.contains(&replica));
        Equivocate { starved, committers, asked_twice: false, next_inquiry: plot.grace_ends() }
    }
}

impl Ploy for Equivocate {
    fn go_on(&mut self, plot: &mut Plot, now: Timestamp) -> Next {
        let [commit, abort] =
            [Decision::Commit, Decision::Abort].map(|one| plot.justification(one));
        let out_of_time = now >= plot.grace_ends() + plot.timing.grace();
        if (commit.is_some() && abort.is_some()) || out_of_time {
            commit.inspect(|commit| plot.log(commit, |seat| self.committers.contains(&seat)));
            abort.inspect(|abort| plot.log(abort, |seat| !self.committers.contains(&seat)));
            return Next::Vanish;
        }
        if !self.asked_twice && (commit.is_some() || abort.is_some()) {
            self.asked_twice = true;
            plot.prepare(|replica| !self.starved.contains(&replica));
        }
        if now >= self.next_inquiry {
            self.next_inquiry = now + ASK_EVERY;
            plot.inquire(self.starved.iter().copied());
            plot.appeal();
        }
        Next::WakeAt(self.next_inquiry)
    }
}
