//! A claim's whole life, on real clusters with a liar in every shard.

mod accounts;
mod chains;
mod clocks;
mod console;
mod costs;
mod days;
mod deductibles;
pub mod desk;
mod doubts;
mod drawn;
mod duplicates;
mod exports;
mod facts;
mod fees;
mod filing;
mod hang_ups;
mod keyrings;
mod life;
mod lives;
mod matching;
mod origins;
mod owed;
mod paying;
mod periods;
mod places;
mod plans;
mod reloading;
mod remittances;
mod requests;
mod resending;
mod responses;
mod rivals;
mod secondary;
mod secrecy;
mod stored;
mod truth;
mod upgrade;

use crate::common::TestCluster;
use crate::exchange::harbor_plan;

fn cluster() -> TestCluster {
    // It votes both ways on everything, so a cheat always has its commit vote.
    TestCluster::start(&harbor_plan(2, 8).with_liars(|_| "equivocate".into()))
}
