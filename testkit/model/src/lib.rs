//! The protocol's rules in the small, with every run of them searched.
//!
//! The simulator runs the real code on runs drawn at random. These models leave out all that they
//! can, and try every run of what is left. `docs/testing.md` says what each assumes.
//!
//! | model | what it shows |
//! |---|---|
//! | [`verdicts`] | A part has one verdict, which no rival, seal or reader contradicts, across bad disks and new keys |
//! | [`voting`] | A shard's votes, appeals, seals and hand-overs keep commits final and in order, and decide everything |
//! | [`deciding`] | The log shard decides a transaction once, and any four honest replicas can |
//! | [`ordering`] | Readers that take no lock fit into one order with the writers, the snapshots and real time |
//! | [`credit`] | Debits that run side by side never take an account past its limit, and all are decided |
//!
//! Each has a `Rules`, whose `BUILT` is the protocol as built. The tests weaken one rule at a time,
//! and expect the search to find the run that breaks.

pub mod credit;
pub mod deciding;
pub mod ordering;
mod search;
pub mod verdicts;
pub mod voting;

use ledgerline_protocol::Decision;
use ledgerline_protocol::quorum::{FAULTS, REPLICAS};

pub use search::{Counterexample, Model, search};

/// The replicas of a shard that are modelled. The liar is not: it has signed everything.
const HONEST: usize = REPLICAS - FAULTS;

const DECISIONS: [Decision; 2] = [Decision::Commit, Decision::Abort];

fn opposite(decision: Decision) -> Decision {
    match decision {
        Decision::Commit => Decision::Abort,
        Decision::Abort => Decision::Commit,
    }
}
