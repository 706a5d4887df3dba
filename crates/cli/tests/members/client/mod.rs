//! The client library against real replicas.

mod batches;
mod changing;
mod clocks;
mod crowds;
mod errors;
mod explaining;
mod following;
mod idempotency;
mod isolation;
mod links;
mod listing;
mod nesting;
mod older_charter;
mod operations;
mod overload;
mod paying;
mod random_batches;
mod random_calls;
mod reading;
mod rights;
mod rivals;
mod sealed;
mod starving;
mod tables;

use std::time::{Duration, Instant};

use ledgerline_client::{Client, Error, Options, Saved, TableTerms, Transaction, Value};
use ledgerline_cluster::Plan;

use crate::common::calls::{number, patient, put, read, run, text, until, write};
use crate::common::with_accounts;
use crate::common::{PATIENCE, TestCluster};

/// Shard 0 holds region `r0`, and shard 1, if there is one, `r1`.
fn start(shards: u16) -> TestCluster {
    TestCluster::start(&with_accounts(Plan::new(shards, 8)))
}

fn with_tables(shards: u16, tables: &str) -> Plan {
    let mut plan = with_accounts(Plan::new(shards, 8));
    plan.tables.extend(TableTerms::from_toml(tables).unwrap());
    plan
}
