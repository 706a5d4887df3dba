//! Harbor's operations in the client library.

mod excerpts;
mod nesting;
mod paying;
mod rights;

use ledgerline_client::{Client, Error, Options, Transaction};

use crate::common::calls::{patient, run, until};
use crate::common::{PATIENCE, TestCluster};
use crate::exchange::harbor_plan;

fn start(shards: u16) -> TestCluster {
    TestCluster::start(&harbor_plan(shards, 8))
}
