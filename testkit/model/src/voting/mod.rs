//! One shard's votes on up to three transactions, with its appeals, seals and hand-overs.
//!
//! There is no network and no client: whatever was signed may reach anyone at any time, or never.
//! The liar adds one to every count. The log shard is a register that takes one justified decision,
//! which [`deciding`](crate::deciding) shows it to be. Honest replicas can read it only once something
//! has made them talk. Another shard can only keep a transaction from committing, which the replicas
//! here can do too, as they may vote abort for any reason.

mod promises;
mod rules;
mod shard;

use ledgerline_protocol::Decision;

pub use self::rules::Rules;
use self::shard::{Shard, Speakers};
use crate::{HONEST, Model};

const MOST_TRANSACTIONS: usize = 3;

/// The replica that an [`Outage`] strikes. The others are interchangeable.
const FRAIL: usize = 0;

#[derive(Clone, Copy, Debug)]
pub struct Voting {
    pub rules: Rules,
    /// They are numbered in the order of their stamps, and any two conflict.
    pub transactions: usize,
    pub conflict: Conflict,
    /// Whether replicas report on the transactions' epochs.
    pub seals: bool,
    /// Whether someone checks a read of what transaction 0 writes, at a time after its stamp.
    pub reader: bool,
    pub outage: Outage,
    /// Whether the honest replicas that are left must decide everything while the liar is silent.
    pub must_progress: bool,
    /// Forgets the votes on a transaction once it is decided, which makes the search far smaller.
    /// That they allow only one outcome is then left to the searches that do not.
    pub forgets_votes: bool,
}

/// How a transaction bears on a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conflict {
    /// The later one read what this one overwrites, so at most one may commit.
    Overwrites,
    /// The later one read what this one writes, so it may commit only after it.
    Supplies,
    /// The later one overwrites what this one read. Both may commit, but only in that order.
    Precedes,
}

/// What befalls one honest replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outage {
    None,
    /// It may stop for good at any moment.
    Sudden,
    /// It may lose its disk, and come back with so many of the transactions behind its fence.
    Wipe {
        fenced: usize,
    },
}

impl Voting {
    pub fn new(rules: Rules, transactions: usize) -> Voting {
        Voting {
            rules,
            transactions,
            conflict: Conflict::Overwrites,
            seals: false,
            reader: false,
            outage: Outage::None,
            must_progress: true,
            forgets_votes: false,
        }
    }
}

/// What one replica has signed and learned about one transaction. Signatures outlive a disk.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Entry {
    /// To close the epoch without having voted is as good as an abort vote, and is modelled as one.
    first: Option<Decision>,
    late: bool,
    outcome: Option<Decision>,
    /// It has signed a report that leaves the transaction out.
    reported_without: bool,
    /// It has given the wiped replica a hand-over that leaves the transaction out.
    handed_over_without: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    entries: [Entry; MOST_TRANSACTIONS],
    /// It has told the reader that it knows nothing of transaction 0.
    cleared: bool,
    /// It still remembers that.
    marked: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; HONEST],
    logged: [Option<Decision>; MOST_TRANSACTIONS],
    wiped: bool,
    /// A transaction could first commit only after a later one could.
    out_of_order: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Vote { replica: usize, tx: usize, vote: Decision },
    LateVote { replica: usize, tx: usize },
    Log { tx: usize, decision: Decision },
    Learn { replica: usize, tx: usize, decision: Decision },
    ReportWithout { replica: usize, tx: usize },
    HandOverWithout { replica: usize, tx: usize },
    ClearReader { replica: usize },
    Restart { replica: usize },
    Wipe,
}

impl Voting {
    fn after(&self, before: Shard, step: Step) -> State {
        let mut state = before.state.clone();
        let replicas = &mut state.replicas;
        match step {
            Step::Vote { replica, tx, vote } => replicas[replica].entries[tx].first = Some(vote),
            Step::LateVote { replica, tx } => replicas[replica].entries[tx].late = true,
            Step::Log { tx, decision } => state.logged[tx] = Some(decision),
            Step::Learn { replica, tx, decision } => {
                let entry = &mut replicas[replica].entries[tx];
                entry.outcome = Some(decision);
                // One that learns the outcome before it has voted votes for it.
                if !before.is_fenced(replica, tx) {
                    entry.first.get_or_insert(decision);
                }
            }
            Step::ReportWithout { replica, tx } => {
                replicas[replica].entries[tx].reported_without = true;
            }
            Step::HandOverWithout { replica, tx } => {
                replicas[replica].entries[tx].handed_over_without = true;
            }
            Step::ClearReader { replica } => {
                replicas[replica].cleared = true;
                replicas[replica].marked = self.rules.readers_leave_marks;
            }
            Step::Restart { replica } => replicas[replica].marked = false,
            Step::Wipe => {
                state.wiped = true;
                replicas[FRAIL].marked = false;
                for (tx, entry) in replicas[FRAIL].entries.iter_mut().enumerate() {
                    entry.outcome = None;
                    // Three honest replicas have voted for it, so any hand-over lists it.
                    if before.is_forgotten(tx) && state.logged[tx] == Some(Decision::Commit) {
                        entry.first = Some(Decision::Commit);
                    }
                }
            }
        }
        state.out_of_order |= before.is_overtaken_in(&state);
        state
    }

    /// Keeps of a logged transaction only who holds its locks, and who knows its outcome.
    fn forget_votes(&self, state: &mut State) {
        for tx in (0..self.transactions).filter(|tx| state.logged[*tx].is_some()) {
            let shard = Shard { model: self, state, speakers: Speakers::Anyone };
            let holders: [bool; HONEST] = std::array::from_fn(|replica| shard.holds(replica, tx));
            for (replica, holds) in state.replicas.iter_mut().zip(holders) {
                let first = Some(if holds { Decision::Commit } else { Decision::Abort });
                let outcome = replica.entries[tx].outcome;
                replica.entries[tx] = Entry { first, outcome, ..Entry::default() };
            }
        }
    }
}

impl Model for Voting {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State) -> Vec<(Step, State)> {
        let shard = Shard { model: self, state, speakers: Speakers::Anyone };
        let take = |step| {
            let mut next = self.after(shard, step);
            if self.forgets_votes {
                self.forget_votes(&mut next);
            }
            (step, next)
        };
        shard.steps().into_iter().map(take).collect()
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        let shard = |speakers| Shard { model: self, state, speakers };
        shard(Speakers::Anyone).unsafety().or_else(|| shard(Speakers::Dependable).stall())
    }

    fn representative(&self, mut state: State) -> State {
        let alike_from = if self.outage == Outage::None { 0 } else { FRAIL + 1 };
        state.replicas[alike_from..].sort_unstable();
        state
    }
}
