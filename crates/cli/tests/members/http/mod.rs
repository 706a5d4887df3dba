//! The gateway and its console, on real clusters with liars in them.

mod access;
mod console;
mod contract;
mod errors;
mod hostile;
mod monitoring;
mod older_charter;
mod transactions;

use ledgerline_cluster::Plan;

use crate::common::TestCluster;
use crate::common::gateway::{Gateway, Running, patiently};
use crate::common::tools::{repository, succeed};

fn cluster_with_liars() -> TestCluster {
    let kinds = ["forge", "equivocate"];
    TestCluster::start(&Plan::new(2, 8).with_liars(|shard| kinds[usize::from(shard.0)].into()))
}
