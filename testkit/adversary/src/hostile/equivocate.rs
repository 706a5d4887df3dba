//! The client that splits a shard's votes, so that round 0 decides nothing.
//!
//! It sends the part to 3 or 4 replicas, and withdraws it from the rest, which vote no. An equivocating liar
//! can then make a certificate of either round, for some replicas only. At the end the client shows the
//! verdicts to half of the replicas, and tells the others that they say the opposite.

use std::time::Duration;

use ledgerline_protocol::quorum::BLOCKING;
use ledgerline_protocol::{ReplicaId, Timestamp};
use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::script::{Next, Ploy, Script};

/// The longest that it holds back its last part, which is about as long as a replica's shortest wait.
const LAST_PART_WITHIN: Duration = Duration::from_millis(25);

pub struct Equivocate {
    /// A replica that gets its part just as the others may be giving up, and when.
    last: Option<(ReplicaId, Timestamp)>,
    /// Its seat is even or odd like this if it is to be told the truth.
    told_parity: usize,
}

impl Equivocate {
    pub fn open(script: &mut Script, dice: &mut ChaCha8Rng) -> Equivocate {
        let shard = script.header().shards().choose(dice).expect("a header names a shard");
        let mut starved = Vec::from_iter(shard.replicas());
        starved.shuffle(dice);
        starved.truncate(BLOCKING);
        script.prepare(|replica| !starved.contains(&replica));
        let due = script.header().ts() + LAST_PART_WITHIN.mul_f64(dice.random());
        let last = starved.pop_if(|_| dice.random_ratio(3, 4)).map(|replica| (replica, due));
        script.withdraw(starved);
        Equivocate { last, told_parity: dice.random_range(0..2) }
    }
}

impl Ploy for Equivocate {
    fn go_on(&mut self, script: &mut Script, now: Timestamp) -> Next {
        if let Some((last, _)) = self.last.take_if(|(_, due)| *due <= now) {
            script.prepare(|replica| replica == last);
        }
        let Some(outcome) = script.outcome() else {
            return self.last.map_or(Next::AwaitReplies, |(_, due)| Next::WakeAt(due));
        };
        let is_told = |replica: ReplicaId| replica.seat.index() % 2 == self.told_parity;
        script.decide(outcome, is_told);
        script.decide(outcome.opposite(), |replica| !is_told(replica));
        Next::Vanish
    }
}
