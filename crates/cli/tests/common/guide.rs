//! Follows pages of the operator's guide.

use std::path::Path;

use ledgerline_cluster::Plan;

use super::examples::{check_text, read_document};
use super::{BINARY, TestCluster};

/// Follows the pages in one shell. The first founds a consortium, so they need only ports, which an
/// idle cluster reserves. Returns all that their commands printed.
pub fn follow(pages: &[&str], folder: &Path) -> String {
    let idle = TestCluster::create(&Plan::new(2, 8));
    let lean = Path::new(BINARY).with_file_name("ledgerline-replica");
    assert!(
        lean.exists(),
        "the guide runs {lean:?}, which is in another package: run `make build`"
    );
    let mut guide = String::from_iter(pages.iter().copied().map(read_document));
    for (port, replica) in (7001..).zip(idle.replicas()) {
        let free = &idle.charter().replica(replica).address;
        guide = guide.replace(&format!("127.0.0.1:{port}"), free);
    }
    check_text(&pages.join(" + "), &guide, folder, &[])
}
