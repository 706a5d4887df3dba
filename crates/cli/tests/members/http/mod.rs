//! The gateway and its console, on real clusters with liars in them.

mod access;
mod console;
mod contract;
mod errors;
mod explaining;
mod hostile;
mod monitoring;
mod older_charter;
mod transactions;

use ledgerline_cluster::Plan;
use ledgerline_protocol::TableTerms;

use crate::common::TestCluster;
use crate::common::gateway::{Gateway, Running, patiently};
use crate::common::tools::{repository, succeed};

const STAYS: &str = r#"
[[tables]]
pattern = "stay/{region}/{ward}/{stage}/{id}"
kind = "record"
region = "region"
group = ["id"]
read = ["anyone"]
write = ["anyone"]
indexes = { by_ward = "{ward}/{stage}" }
"#;

fn cluster_with_liars() -> TestCluster {
    let kinds = ["forge", "equivocate"];
    let plan = Plan::new(2, 8).with_application(TableTerms::from_toml(STAYS).unwrap());
    TestCluster::start(&plan.with_liars(|shard| kinds[usize::from(shard.0)].into()))
}
