//! Harbor's routes in the gateway.

mod access;
mod billing;
mod console;
mod contract;
mod discretion;
mod hostile;

use crate::common::TestCluster;
use crate::common::gateway::{Gateway, patiently};
use crate::common::tools::{repository, succeed, tool};
use crate::exchange::harbor_plan;

fn cluster_with_liars() -> TestCluster {
    let kinds = ["forge", "equivocate"];
    TestCluster::start(&harbor_plan(2, 8).with_liars(|shard| kinds[usize::from(shard.0)].into()))
}
