//! Transactions that only read.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::join_all;
use ledgerline_client::{Error, Options, Stamp, Transaction, Violation};
use ledgerline_cluster::Plan;
use tokio::task::JoinSet;

use super::{patient, put, run, start, text, write};
use crate::common::TestCluster;
use crate::common::wire::{Wire, client_behind};

const KEYS: [&str; 2] = ["rec/r0/g/a", "rec/r1/g/b"];

async fn read_both(transaction: Transaction) -> Result<usize, Error> {
    Ok(transaction.get_many(KEYS).await?.into_iter().flatten().count())
}

#[tokio::test]
async fn a_reader_gets_no_vote_unless_it_asks_for_a_proof() {
    let cluster = start(2);
    let client = cluster.client(0).await;
    let written = put(&client, KEYS[0], "a").await;

    // On a busy machine two replicas may be slow, and then it is voted on after all.
    let checked =
        async || Some(run(&client, read_both).await.ok()?).filter(|it| it.commit.is_none());
    let saved = super::until("a read is confirmed without a vote", checked).await;
    assert!(saved.value == 1 && saved.at >= written.at);

    let proved =
        client.transact_with(Options { prove: true, ..patient() }, read_both).await.unwrap();
    let parts = &proved.expect_commit().submission.parts;
    assert_eq!(
        parts.iter().flat_map(|(_, part)| &part.items).filter(|it| it.read.is_some()).count(),
        2
    );
}

#[tokio::test]
async fn a_reader_does_not_trust_its_cache() {
    let cluster = start(2);
    let (reader, writer) = (cluster.client(0).await, cluster.client(1).await);
    put(&reader, KEYS[0], "mine").await;
    write(&writer, patient(), |transaction| transaction.delete(KEYS[0])).await.unwrap();
    assert_eq!(run(&reader, read_both).await.unwrap().value, 0);
}

#[tokio::test]
async fn a_cached_record_that_makes_a_call_run_out_of_time_is_not_given_to_the_next() {
    let cluster = start(1);
    let writer = cluster.client(1).await;
    for is_dropped in [false, true] {
        let reader = cluster.client(0).await;
        put(&reader, KEYS[0], "slow").await;
        put(&writer, KEYS[0], "quick").await;
        let timeout = Duration::from_secs(1);
        let has_read = &tokio::sync::Notify::new();
        let work = |it: Transaction| async move {
            let mode = it.get(KEYS[0]).await?;
            if mode == Some("slow".into()) {
                has_read.notify_one();
                tokio::time::sleep(timeout).await;
            }
            Ok::<_, Error>(mode)
        };
        tokio::select! {
            late = reader.transact_with(Options { timeout, ..patient() }, work) => drop(late.unwrap_err()),
            () = has_read.notified(), if is_dropped => {}
        }
        let seen = std::sync::Mutex::new(Vec::new());
        let noting =
            async |it| work(it).await.inspect(|mode| seen.lock().unwrap().push(mode.clone()));
        run(&reader, noting).await.unwrap();
        assert_eq!(seen.lock().unwrap()[0], Some("quick".into()));
    }
}

#[tokio::test]
async fn far_too_many_reads_are_denied_before_they_are_made() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let read = async |it: Transaction, keys: usize| {
        it.get_many((0..keys).map(|id| format!("rec/r0/g/{id}"))).await.map(|found| found.len())
    };
    assert_eq!(run(&client, |it| read(it, 1_000)).await.unwrap().value, 1_000);
    let denied = client.transact(|it| read(it, 100_000)).await;
    assert_eq!(denied.err(), Some(Violation::TooLarge.into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_balance_can_be_read_while_payments_never_stop() {
    let cluster = TestCluster::start(&Plan::new(1, 8).with_liars(|_| "stale".into()));
    let (owner, payer) = (cluster.client(0).await, cluster.client(1).await);
    let [begun, saved] = [(); 2].map(|()| Arc::new(AtomicI64::new(0)));
    let is_over = Arc::new(AtomicBool::new(false));
    let pay = |_| {
        let (payer, begun, saved, is_over) =
            (payer.clone(), begun.clone(), saved.clone(), is_over.clone());
        tokio::spawn(async move {
            while !is_over.load(SeqCst) {
                begun.fetch_add(1, SeqCst);
                let transfer = |transaction: &Transaction| {
                    transaction.add("acct/m1/main", -1);
                    transaction.add("acct/m0/main", 1);
                };
                write(&payer, patient(), transfer).await.unwrap();
                saved.fetch_add(1, SeqCst);
            }
        })
    };
    let payments: Vec<_> = (0..8).map(pay).collect();

    let mut last = 0;
    for _ in 0..10 {
        let at_least = i128::from(saved.load(SeqCst)).max(last);
        let read =
            |transaction: Transaction| async move { transaction.counter("acct/m0/main").await };
        last = run(&owner, read).await.unwrap().value;
        assert!((at_least..=begun.load(SeqCst).into()).contains(&last), "{last} after {at_least}");
    }
    is_over.store(true, SeqCst);
    assert!(join_all(payments).await.iter().all(Result::is_ok) && last > 0);
}

/// Its check has to be there before the pause begins.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_busy_balance_can_be_read_from_far_away() {
    let cluster = start(1);
    let way = Wire::long(Duration::from_millis(130));
    let owner = client_behind(&cluster, &way, &way).await;
    let (payer, mut payments) = (cluster.client(1).await, JoinSet::new());
    let pay = |transaction: &Transaction| {
        transaction.add("acct/m1/main", -1);
        transaction.add("acct/m0/main", 1);
    };
    write(&payer, patient(), pay).await.unwrap();
    payments.spawn(async move {
        loop {
            _ = write(&payer, patient(), pay).await;
        }
    });
    let read = |transaction: Transaction| async move { transaction.counter("acct/m0/main").await };
    assert!(run(&owner, read).await.unwrap().value > 0);
}

/// Has a new client put `key`, or fail, on the presumption that it is as `stamp` wrote it. Gives what the attempt that
/// counted knew of the record.
async fn presuming(cluster: &TestCluster, key: &str, stamp: Stamp, fails: bool) -> String {
    let (client, known) = (cluster.client(0).await, &Mutex::new(String::new()));
    let work = |transaction: Transaction| async move {
        let found = match transaction.presume_unchanged(key, stamp, "").await? {
            true => "presumed".into(),
            false => text(transaction.get(key).await?).unwrap(),
        };
        *known.lock().unwrap() = found;
        transaction.put(key, "new");
        if fails { Err(Error::Stranger) } else { Ok(()) }
    };
    assert_eq!(run(&client, work).await.err(), fails.then_some(Error::Stranger));
    known.lock().unwrap().clone()
}

#[tokio::test]
async fn neither_a_commit_nor_a_failure_rests_on_a_wrong_presumption() {
    let cluster = start(2);
    let (writer, key) = (cluster.client(0).await, KEYS[0]);
    let stamp_of =
        async |value| put(&writer, key, value).await.expect_commit().proof.header.stamp();
    for fails in [false, true] {
        let outdated = stamp_of("first").await;
        stamp_of("second").await;
        assert_eq!(presuming(&cluster, key, outdated, fails).await, "second");
        // On a busy machine the first attempt may be lost for another reason.
        let rightly = async || {
            let known = presuming(&cluster, key, stamp_of("third").await, fails).await;
            (known == "presumed").then_some(())
        };
        super::until("a right presumption spares the read", rightly).await;
    }
}

#[tokio::test]
async fn a_read_that_contradicts_a_presumption_voids_the_attempt() {
    let cluster = start(2);
    let (writer, key) = (cluster.client(0).await, KEYS[0]);
    let outdated = put(&writer, key, "first").await.expect_commit().proof.header.stamp();
    put(&writer, key, "second").await;
    let work = |transaction: Transaction| async move {
        let is_presumed = transaction.presume_unchanged(key, outdated, "").await?;
        let found = text(transaction.get(key).await?);
        transaction.put(KEYS[1], "new");
        Ok((is_presumed, found.unwrap()))
    };
    let saved = run(&cluster.client(0).await, work).await.unwrap();
    assert_eq!(saved.value, (false, "second".into()));
}
