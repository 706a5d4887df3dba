//! More calls at once than can be served in their time, as in a Python gather.

use std::time::Duration;

use futures::future::join_all;
use ledgerline_client::{Admission, Error, Transaction};

use super::start;

const KEY: &str = "rec/r0/desk/last";

/// It is as slow as on a starved machine, so the last in line at the key cannot have its turn in time.
async fn update(transaction: Transaction) -> Result<(), Error> {
    transaction.get(KEY).await?;
    tokio::time::sleep(Duration::from_millis(500)).await;
    transaction.put(KEY, "x");
    Ok(())
}

#[tokio::test]
#[should_panic(expected = "bug 796:")]
async fn one_of_a_crowd_that_waited_only_for_its_own_clients_calls_queues_again() {
    let cluster = start(1);
    let (client, admission) = (cluster.client(7).await, Admission::new(16));
    let call = || admission.run(|| client.transact(update), |it| it.as_ref().err());
    let ended = join_all((0..16).map(|_| call())).await;
    let errors = Vec::from_iter(ended.into_iter().filter_map(|it| it.flatten().err()));
    assert!(!errors.contains(&Error::Conflict), "bug 796: {errors:?}");
    assert_eq!(errors, []);
}
