//! A command says why it failed, and where its time went.

use ledgerline_cluster::Plan;
use serde_json::Value;

use super::Desk;
use crate::common::replica;

#[test]
fn a_denial_names_its_key_and_explain_tells_of_the_attempts_and_of_a_silent_replica() {
    let desk = Desk::new(&Plan::new(1, 8));
    let denied = "txn put rec/r0/g/a 1 add acct/m1/main -1 add acct/m0/main 1 put rec/r0/g/c 3";
    desk.fails(denied, 5, "may not write that key (at acct/m1/main)\nacct/{member}/{name} is");
    desk.fails(&format!("{denied} --json"), 5, r#""key":"acct/m1/main""#);
    desk.fails(&format!("{denied} --explain"), 5, "Attempt 1: reading ");

    desk.cluster.pause(replica(0, 4)).unwrap();
    let output = desk.run("put rec/r0/g/a 1 --explain --json");
    let [saved, told] =
        [output.stdout, output.stderr].map(|it| serde_json::from_slice::<Value>(&it));
    assert_eq!(saved.unwrap()["repeated"], false);
    let told = &told.unwrap()["explain"];
    let last = told["attempts"].as_array().unwrap().last().unwrap();
    assert!(last["setback"].is_null() && last["saving_ms"].as_f64() > Some(0.0), "{told}");
    assert!(told["ms"].as_f64() >= last["saving_ms"].as_f64(), "{told}");
    // The one that the quorum did without may have been silent for just as long.
    let slowest = &told["slowest_replica"];
    assert!(slowest["answered"] == false && slowest["ms"].as_f64() > Some(0.0), "{told}");
}
