//! The client that holds its keys for as long as the rules allow, and never quite stalls.
//!
//! It keeps the part from one whole shard, so that the others hold their keys and can decide nothing. With
//! only one shard it prepares at 3 replicas: too few for a certificate, and too many for anyone to commit
//! past it. No one votes no until the grace is over. Just before then it delivers the rest, and finishes
//! like an honest client.

use ledgerline_protocol::quorum::{OVERLAP, REPLICAS};
use ledgerline_protocol::{ReplicaId, Timestamp};
use rand::seq::{IteratorRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::script::{Next, Ploy, Script};

/// It leaves itself the grace divided by this to finish in.
const MARGIN_DIVISOR: u32 = 8;

pub struct InsideGrace {
    /// The replicas that have yet to be sent their part.
    starved: Vec<ReplicaId>,
}

impl InsideGrace {
    pub fn open(script: &mut Script, dice: &mut ChaCha8Rng) -> InsideGrace {
        let shard = script.header().shards().choose(dice).expect("a header names a shard");
        let mut starved = Vec::from_iter(shard.replicas());
        if script.header().shards().len() == 1 {
            starved.shuffle(dice);
            starved.truncate(REPLICAS - (OVERLAP - 1));
        }
        script.prepare(|replica| !starved.contains(&replica));
        InsideGrace { starved }
    }
}

impl Ploy for InsideGrace {
    fn go_on(&mut self, script: &mut Script, now: Timestamp) -> Next {
        let release = script.grace_ends() - script.timing.grace() / MARGIN_DIVISOR;
        if now < release {
            return Next::WakeAt(release);
        }
        let starved = std::mem::take(&mut self.starved);
        script.prepare(|replica| starved.contains(&replica));
        let Some(outcome) = script.outcome() else { return Next::AwaitReplies };
        script.decide(outcome, |_| true);
        Next::Vanish
    }
}
