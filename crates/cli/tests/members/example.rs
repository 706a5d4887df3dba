//! The example that the README quotes. It changes the working folder, so it needs a process of its own, as nextest gives it.

use ledgerline_cluster::{Cluster, Plan};

use crate::common::BINARY;

include!("../../../client/examples/transfer.rs");

#[test]
fn the_example_pays_each_time_that_it_is_run() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::create(dir.path().join("cluster"), &Plan::default()).unwrap();
    cluster.start(BINARY).unwrap();
    cluster.wait_ready().unwrap();
    std::env::set_current_dir(&dir).unwrap();

    main().unwrap();
    main().unwrap();

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let payee = Client::open("cluster/charter.toml", "cluster/keys/m5.key").await.unwrap();
        assert_eq!(payee.counter("acct/m5/main").await, Ok(240));
        assert_eq!(payee.get("rec/r0/invoices/17").await, Ok(Some("paid".into())));
    });
}
