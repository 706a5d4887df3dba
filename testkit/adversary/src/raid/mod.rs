//! Members that attack a whole shard, with transactions of their own making.
//!
//! A [`Hostile`](crate::Hostile) member mistreats one transaction at a time. A [`Raider`] relies on
//! numbers. None of its writes can commit, so an audit need not know of them.

mod defect;
mod flood;
mod freeze;
mod junk;
mod kit;
mod priority;

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{
    Charter, Key, MemberId, ReplicaId, Reply, Request, Timestamp, TransactionId, Verifier,
};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::UnknownName;
use kit::Kit;
pub use kit::open_key;

/// A burst is cut into steps, so that it fits the connections' queues.
const STRIKES_PER_STEP: u64 = 256;

/// The longest that it sleeps, which is as exactly as any tactic needs to keep time.
const STEP: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Raid {
    /// Deserts backdated transactions, a different one at each replica.
    Flood,
    /// The same, under headers that name a second shard, which never gets a part.
    FloodAcross,
    /// Commits backdated reads that overlap, so that no write finds the record free.
    Freeze,
    /// Fills the room for parts with some that can never commit.
    Junk,
    /// Behaves well for seconds on end, and then floods at the same moment as its accomplices.
    Defect,
    /// Keeps asking for priority at all of its targets. It sends no transaction.
    Priority,
}

impl Raid {
    pub const ALL: [Raid; 6] =
        [Raid::Flood, Raid::FloodAcross, Raid::Freeze, Raid::Junk, Raid::Defect, Raid::Priority];

    fn tactic(self, campaign: &Campaign) -> Box<dyn Tactic> {
        match self {
            Raid::Flood => Box::new(flood::Flood),
            Raid::FloodAcross => Box::new(flood::Across),
            Raid::Freeze => Box::new(freeze::Freeze::new(campaign)),
            Raid::Junk => Box::new(junk::Junk::default()),
            Raid::Defect => Box::new(defect::Defect::new(campaign)),
            Raid::Priority => Box::new(priority::Press::new(campaign)),
        }
    }
}

impl fmt::Display for Raid {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Raid::Flood => "flood",
            Raid::FloodAcross => "flood-across",
            Raid::Freeze => "freeze",
            Raid::Junk => "junk",
            Raid::Defect => "defect",
            Raid::Priority => "priority",
        })
    }
}

impl FromStr for Raid {
    type Err = UnknownName;

    fn from_str(name: &str) -> Result<Self, UnknownName> {
        crate::named(&Raid::ALL, name)
    }
}

/// One member's orders.
#[derive(Clone, Debug)]
pub struct Campaign {
    pub raid: Raid,
    /// Keys that the member may read, and whose writers it is to hold up. There must be at least
    /// one. The first is the victim, and its shard is the one besieged.
    pub targets: Vec<Key>,
    /// The most transactions that it sends a second, beside its bursts.
    pub per_s: f64,
    /// How many more a flood opens with, and a defection adds each time.
    pub burst: u64,
    pub from: Timestamp,
    pub until: Timestamp,
}

/// What one call of [`Raider::step`] asks of its caller.
#[derive(Debug, Default)]
pub struct Volley {
    /// To be sent over the member's own connections.
    pub requests: Vec<(ReplicaId, Request)>,
    /// The transactions among them that are meant to harm, as opposed to those that earn trust.
    pub attacks: Vec<TransactionId>,
}

trait Tactic: Send {
    /// Sends one transaction, or lets the chance pass.
    fn strike(&mut self, kit: &mut Kit);

    /// Does what is due without a strike. The step's requests have not left yet.
    fn follow_up(&mut self, _kit: &mut Kit) {}

    fn hear(&mut self, _reply: &Reply) {}
}

/// One member that carries out a [`Campaign`].
pub struct Raider {
    campaign: Campaign,
    tactic: Box<dyn Tactic>,
    kit: Kit,
    strikes: u64,
    /// Spreads accomplices' strikes evenly in time, so that they leave no gaps.
    phase: f64,
}

impl Raider {
    pub fn new(charter: Arc<Charter>, member: MemberId, campaign: Campaign, seed: u64) -> Raider {
        let mut kit = Kit::new(charter, member, &campaign.targets, seed);
        let phase = kit.dice.random();
        Raider { tactic: campaign.raid.tactic(&campaign), campaign, kit, strikes: 0, phase }
    }

    pub fn receive(&mut self, from: ReplicaId, reply: Reply) {
        self.tactic.hear(&reply);
        self.kit.receive(from, reply);
    }

    pub fn step(&mut self, now: Timestamp, verifier: &mut Verifier) -> Volley {
        self.kit.now = now;
        if (self.campaign.from..self.campaign.until).contains(&now) {
            let strikes =
                (self.strikes_due(now).saturating_sub(self.strikes)).min(STRIKES_PER_STEP);
            (0..strikes).for_each(|_| self.tactic.strike(&mut self.kit));
            self.strikes += strikes;
        }
        self.kit.step(verifier);
        self.tactic.follow_up(&mut self.kit);
        std::mem::take(&mut self.kit.volley)
    }

    fn strikes_due(&self, now: Timestamp) -> u64 {
        let Campaign { raid, per_s, burst, from, .. } = self.campaign;
        let opening = if matches!(raid, Raid::Flood | Raid::FloodAcross) { burst } else { 0 };
        opening + (now.since(from).as_secs_f64() * per_s + self.phase) as u64
    }

    /// [`Timestamp::NEVER`] once the campaign is over, and its last transactions have ended.
    pub fn next_wake(&self) -> Timestamp {
        let now = self.kit.now;
        if now >= self.campaign.until + kit::PATIENCE {
            return Timestamp::NEVER;
        }
        (now + STEP).max(self.campaign.from).min(self.kit.next_wake())
    }
}
