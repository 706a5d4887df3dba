//! The client that splits the log shard's acks, so that only the fallback can decide.
//!
//! It needs 4 commit votes and 3 abort votes from one shard. Contention may hand it those. If not,
//! it makes them: a replica that never got its part votes abort once the grace is over, an appeal
//! then draws its late vote, and an equivocating liar that is asked twice votes both ways.

use std::time::Duration;

use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{Decision, ReplicaId, Seat, Timestamp};
use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::script::{Next, Ploy, Script};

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
    pub fn open(script: &mut Script, dice: &mut ChaCha8Rng) -> Equivocate {
        let mut starved: Vec<ReplicaId> = script.header().log_shard().replicas().collect();
        starved.shuffle(dice);
        starved.truncate(dice.random_range(0..=REPLICAS / 2));
        let mut committers: Vec<Seat> = Seat::all().collect();
        committers.shuffle(dice);
        committers.truncate(REPLICAS / 2);

        script.prepare(|replica| !starved.contains(&replica));
        Equivocate { starved, committers, asked_twice: false, next_inquiry: script.grace_ends() }
    }
}

impl Ploy for Equivocate {
    fn go_on(&mut self, script: &mut Script, now: Timestamp) -> Next {
        let [commit, abort] =
            [Decision::Commit, Decision::Abort].map(|one| script.justification(one));
        let out_of_time = now >= script.grace_ends() + script.timing.grace();
        if (commit.is_some() && abort.is_some()) || out_of_time {
            commit.inspect(|commit| script.log(commit, |seat| self.committers.contains(&seat)));
            abort.inspect(|abort| script.log(abort, |seat| !self.committers.contains(&seat)));
            return Next::Vanish;
        }
        if !self.asked_twice && (commit.is_some() || abort.is_some()) {
            self.asked_twice = true;
            script.prepare(|replica| !self.starved.contains(&replica));
        }
        if now >= self.next_inquiry {
            self.next_inquiry = now + ASK_EVERY;
            script.inquire(self.starved.iter().copied());
            script.appeal();
        }
        Next::WakeAt(self.next_inquiry)
    }
}
