//! Changing the charter of a test's cluster. Its own file stays as it is, until a command adds the change.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ledgerline_client::Error;
use ledgerline_protocol::{
    Charter, Kind, MemberId, Proposal, TableTerms, Terms, Timestamp, Violation,
};

use super::{PATIENCE, TestCluster};

pub fn now() -> Timestamp {
    SystemTime::now().into()
}

/// Adds the table `finding/{id}`, which is open to all.
pub fn add_findings(terms: &mut Terms) {
    let table = TableTerms::new("finding/{id}", Kind::Record, &["id"]);
    terms.tables.push(table.read_by(&["anyone"]).written_by(&["anyone"]));
}

/// Commits a change, and returns once it is in force.
pub async fn amend(cluster: &TestCluster, edit: impl Fn(&mut Terms)) -> Arc<Charter> {
    let chain = commit(cluster, edit).await;
    until_in_force(&chain).await;
    chain
}

pub async fn until_in_force(chain: &Charter) {
    tokio::time::sleep(chain.begins().since(now()) + Duration::from_millis(300)).await;
}

/// Commits a change, and returns some seconds before it is in force.
pub async fn commit(cluster: &TestCluster, edit: impl Fn(&mut Terms)) -> Arc<Charter> {
    commit_ahead(cluster, 2, edit).await
}

/// Commits a change that takes effect so many `epochs` later than it could.
pub async fn commit_ahead(
    cluster: &TestCluster,
    epochs: u64,
    edit: impl Fn(&mut Terms),
) -> Arc<Charter> {
    let (client, deadline) = (cluster.client(4).await, now() + PATIENCE);
    client.learn_charter(PATIENCE).await.unwrap();
    let before = client.charter().version();
    while client.charter().version() == before {
        let charter = client.charter();
        let mut terms =
            charter.successor(charter.epoch_of(now()) + charter.notice_epochs() + epochs);
        edit(&mut terms);
        let mut proposal = Proposal::new(terms);
        let signers = 0..charter.terms().threshold;
        signers.for_each(|it| proposal.sign(cluster.member_key(MemberId(it))));
        match client.amend(&proposal).await {
            Err(Error::Denied(Violation::Notice | Violation::Superseded)) | Ok(_) => {}
            Err(Error::Unavailable(_) | Error::Conflict | Error::Unknown { .. }) => {}
            Err(error) => panic!("{error}"),
        }
        assert!(now() < deadline, "the change never committed");
    }
    client.charter().clone()
}
