//! The client that holds its keys for as long as the rules allow, and never quite stalls.
//!
//! It prepares at 3 replicas of each shard: too few for anyone to commit it, and too many for
//! anyone to commit past it. No one else may abort it until the grace is over. Just before then it
//! delivers the rest, and finishes like an honest client.

use ledgerline_protocol::quorum::OVERLAP;
use ledgerline_protocol::{Decision, Seat, Timestamp};
use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::script::{Next, Ploy, Script};

/// It leaves itself the grace divided by this to finish in.
const MARGIN_DIVISOR: u32 = 8;

pub struct InsideGrace {
    holders: Vec<Seat>,
    preferred: Decision,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    Holding,
    Voting,
    Logging,
}

impl InsideGrace {
    pub fn open(script: &mut Script, dice: &mut ChaCha8Rng) -> InsideGrace {
        let mut holders: Vec<Seat> = Seat::all().collect();
        holders.shuffle(dice);
        holders.truncate(OVERLAP - 1);
        script.prepare(|replica| holders.contains(&replica.seat));
        let preferred = if dice.random() { Decision::Commit } else { Decision::Abort };
        InsideGrace { holders, preferred, stage: Stage::Holding }
    }
}

impl Ploy for InsideGrace {
    fn go_on(&mut self, script: &mut Script, now: Timestamp) -> Next {
        if let Stage::Holding = self.stage {
            let release = script.grace_ends() - script.timing.grace() / MARGIN_DIVISOR;
            if now < release {
                return Next::WakeAt(release);
            }
            script.prepare(|replica| !self.holders.contains(&replica.seat));
            self.stage = Stage::Voting;
        }
        if let Some(evidence) = script.evidence() {
            script.decide(&evidence);
            return Next::Vanish;
        }
        if let Stage::Voting = self.stage
            && let Some(justification) = script.any_justification(self.preferred)
        {
            script.log(&justification, |_| true);
            self.stage = Stage::Logging;
        }
        Next::AwaitReplies
    }
}
