//! Commands go by the charter in force, whatever their file says.

use ledgerline_protocol::{Kind, MemberTerms, SecretKey, TableTerms};

use crate::common::TestCluster;
use crate::common::older_charter::{amend, run, said};
use crate::exchange::harbor_plan;

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_the_charter_in_force_allows_is_not_denied() {
    let cluster = TestCluster::start(&harbor_plan(1, 8));
    let (_, newest) = amend(&cluster, |terms| {
        let table = TableTerms::new("finding/{id}", Kind::Record, &["id"]);
        terms.tables.push(table.read_by(&["anyone"]).written_by(&["anyone"]));
        let (name, role) = ("ginkgo".into(), "hospital".into());
        terms.members.push(MemberTerms { name, role, key: SecretKey::from_seed([1; 32]).public() });
    })
    .await;
    let commands = ["put finding/1 x", "get finding/1", "claim contract ginkgo 73721=1200"];
    assert!(commands.iter().all(|words| run(&cluster, &newest, words).status.success()));

    let outputs = commands.map(|words| run(&cluster, &cluster.charter_path(), words));
    let firsts = outputs.each_ref().map(|it| said(it).lines().next().map(String::from));
    assert!(outputs.iter().all(|it| it.status.success()), "{firsts:?}");
}
