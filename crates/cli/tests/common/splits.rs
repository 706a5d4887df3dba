//! A shard with tables of every kind, and its split.

use std::sync::Arc;

use ledgerline_client::Client;
use ledgerline_cluster::Plan;
use ledgerline_protocol::{Charter, Key, ShardId, TableTerms};

use super::TestCluster;
use super::changes::{commit, until_in_force};
use super::unchecked::write;

pub const PARENT: ShardId = ShardId(0);

pub const CHILD: ShardId = ShardId(1);

pub const TABLES: &str = r#"
[[tables]]
pattern = "stay/{ward}/{patient}"
kind = "record"
group = ["patient"]
read = ["anyone"]
write = ["anyone"]
indexes = { by_ward = "{ward}" }

[[tables]]
pattern = "purse/{member}"
kind = "zero-sum"
group = ["member"]
read = ["anyone"]
write = ["{member}"]
credit = { insurer = 100, hospital = 100 }

[[tables]]
pattern = "rate/{name}"
kind = "record"
group = ["name"]
everywhere = true
read = ["anyone"]
write = ["anyone"]
"#;

pub fn start(mut plan: Plan) -> TestCluster {
    plan.tables.extend(TableTerms::from_toml(TABLES).unwrap());
    TestCluster::start(&plan)
}

pub async fn split(cluster: &mut TestCluster) -> Arc<Charter> {
    let child = cluster.next_shard(PARENT).unwrap();
    let chain = commit(cluster, |terms| terms.add_child(PARENT, child.clone())).await;
    cluster.grow(chain.clone(), None).unwrap();
    until_in_force(&chain).await;
    cluster.wait_until_sealed();
    chain
}

pub async fn fill(client: &Client, prefix: &str, count: usize) -> Vec<Key> {
    let keys = Vec::from_iter((0..count).map(|it| Key::from(format!("{prefix}{it:04}"))));
    for keys in keys.chunks(200) {
        write(client, |it| keys.iter().for_each(|key| it.create(key, "old"))).await.unwrap();
    }
    keys
}
