//! The examples in the documents, on a real cluster with a liar in each shard.

use crate::common::TestCluster;
use crate::common::examples::{self};
use crate::exchange::harbor_plan;

fn check(page: &str) {
    check_in_turn(&[page]);
}

fn check_in_turn(pages: &[&str]) {
    check_with(pages, "");
}

/// The `pages` and `more` examples run in one shell and a new folder, where `cluster` is as if from
/// `ledgerline dev --shards 2`.
fn check_with(pages: &[&str], more: &str) {
    let kinds = ["forge", "equivocate"];
    let plan = harbor_plan(2, 340).with_liars(|shard| kinds[usize::from(shard.0)].into());
    let (cluster, folder) = (TestCluster::start(&plan), tempfile::tempdir().unwrap());
    std::os::unix::fs::symlink(cluster.dir(), folder.path().join("cluster")).unwrap();
    let samples = concat!(env!("CARGO_MANIFEST_DIR"), "/../../harbor/x12/samples");
    let text = String::from_iter(pages.iter().copied().map(examples::read_document)) + more;
    examples::check_text(&pages.join(" + "), &text, folder.path(), &[("SAMPLES", samples)]);
}

#[test]
fn the_guide() {
    check_in_turn(&[
        "docs/start/first-claim.md",
        "docs/build/transactions.md",
        "docs/build/snapshots-and-feeds.md",
        "docs/build/proofs.md",
    ]);
}

#[test]
fn the_billing_page() {
    check("harbor/docs/billing.md");
}

#[test]
fn the_page_on_runs() {
    check("harbor/docs/runs.md");
}

#[test]
fn the_page_on_secondary_claims() {
    check("harbor/docs/secondary.md");
}

#[test]
fn the_privacy_page() {
    check("harbor/docs/privacy.md");
}

#[test]
fn the_page_on_keyrings() {
    check("harbor/docs/keyrings.md");
}

#[test]
fn the_x12_page() {
    check("harbor/docs/x12.md");
}

const FHIR_REFUSALS: &str = "
```console
$ sed 's|1850.00|1580.00|' claim.json > corrected.json
$ ledgerline fhir submit corrected.json --directory directory.json --as m40
error: claim/r0/ada/m40/m0/6763543146614677: not saved: a different claim with this identifier has been submitted
The first one stands. A correction must say which claim it replaces.
$ sed 's|Patient/1|Patient/2|' claim.json > other.json
$ ledgerline fhir submit other.json --directory directory.json --as m40
error: cannot use other.json: the resource at line 1: its patient is not in the directory
```
";

#[test]
fn the_fhir_page() {
    check_with(&["harbor/docs/fhir.md"], FHIR_REFUSALS);
}

#[test]
fn the_readme() {
    check("README.md");
}
