//! Calls that queue at one key, and commit as one transaction.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use futures::future::join_all;
use ledgerline_client::{Key, KeyRange, Outage, Outcome, ShardId, TableTerms, Violation, limits};
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinHandle;

use super::*;
use crate::common::changes::amend;
use crate::common::replica;

const HOT: &str = "rec/r0/g/hot";

type Call<T = i64> = JoinHandle<Result<Saved<T>, Error>>;

fn batched() -> Options {
    Options { timeout: PATIENCE, ..Options::batched(HOT) }
}

/// Adds 1 to the hot record, and returns what it then holds.
async fn count(transaction: Transaction) -> Result<i64, Error> {
    let next = number(&transaction, HOT).await? + 1;
    transaction.put(HOT, next.to_string());
    Ok(next)
}

fn counting_and(
    more: impl Fn(&Transaction) + Send + 'static,
) -> impl Fn(Transaction) -> futures::future::BoxFuture<'static, Result<i64, Error>> {
    move |transaction| {
        more(&transaction);
        Box::pin(count(transaction))
    }
}

/// The queue at the hot record, held up by a call that waits in its turn until it is released.
/// That call then opens a batch.
struct Line {
    client: Client,
    gate: Arc<Semaphore>,
}

impl Line {
    async fn held(client: &Client) -> Line {
        Line::held_for(client, None).await
    }

    /// The call that holds it concerns this `party`.
    async fn held_for(client: &Client, party: Option<&'static str>) -> Line {
        let line = Line { client: client.clone(), gate: Arc::new(Semaphore::new(0)) };
        let (client, gate, has_turn) = (client.clone(), line.gate.clone(), Arc::new(Notify::new()));
        let (tell, mut attempts) = (has_turn.clone(), 0);
        let hold = move |transaction: Transaction| {
            attempts += 1;
            let (gate, tell, is_turn) = (gate.clone(), tell.clone(), attempts > 1);
            async move {
                party.inspect(|it| transaction.concerns(it));
                transaction.put("rec/r0/g/held", "");
                if is_turn {
                    tell.notify_one();
                    drop(gate.acquire().await);
                }
                Ok::<_, Error>(())
            }
        };
        tokio::spawn(async move {
            let ahead = write(&client, batched(), |it| it.put("rec/r0/g/ahead", ""));
            tokio::join!(biased; ahead, client.transact_with(batched(), hold))
        });
        has_turn.notified().await;
        line
    }

    /// Starts a call, and returns when it has run once and found the key busy.
    async fn add<T: Send + 'static, Work: Future<Output = Result<T, Error>> + Send>(
        &self,
        options: Options,
        work: impl Fn(Transaction) -> Work + Send + 'static,
    ) -> Call<T> {
        let (client, has_run) = (self.client.clone(), Arc::new(Notify::new()));
        let tell = has_run.clone();
        let work = move |transaction| {
            let (running, tell) = (work(transaction), tell.clone());
            async move { (running.await, tell.notify_one()).0 }
        };
        let call = tokio::spawn(async move { client.transact_with(options, work).await });
        has_run.notified().await;
        call
    }

    async fn counters(&self, calls: usize) -> Vec<Call> {
        let mut counters = Vec::new();
        for _ in 0..calls {
            counters.push(self.add(batched(), count).await);
        }
        counters
    }

    fn release(self) {
        self.gate.close();
    }
}

async fn all_saved(calls: impl IntoIterator<Item = Call>) -> Vec<Saved<i64>> {
    join_all(calls).await.into_iter().map(|call| call.unwrap().unwrap()).collect()
}

/// Asserts that the calls have counted from 1, in whatever order, and that nothing else has.
async fn assert_counted(client: &Client, saved: &[Saved<i64>]) {
    let mut values = Vec::from_iter(saved.iter().map(|saved| saved.value));
    values.sort_unstable();
    assert_eq!(values, Vec::from_iter(1..=saved.len() as i64));
    assert_eq!(read(client, HOT).await, Some(saved.len().to_string()));
}

#[tokio::test]
async fn queued_calls_run_in_turn_and_share_one_proof() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let line = Line::held(&client).await;
    let calls = line.counters(50).await;
    line.release();

    let saved = all_saved(calls).await;
    assert!(saved.iter().map(|saved| saved.value).eq(1..=50));
    assert!(saved.iter().all(|it| it.expect_commit().calls == 51
        && it.expect_commit().proof == saved[0].expect_commit().proof));
    assert_counted(&cluster.client(1).await, &saved).await;
}

#[tokio::test]
async fn with_no_queue_a_call_runs_once_and_goes_by_itself() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    client.warm_up().await.unwrap();
    for expected in 1..=5 {
        let saved = client.transact_with(batched(), count).await.unwrap();
        assert_eq!((saved.value, saved.expect_commit().calls, saved.attempts), (expected, 1, 1));
    }
}

#[tokio::test]
async fn a_call_that_has_not_asked_for_a_batch_keeps_its_place_and_its_own_transaction() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let line = Line::held(&client).await;
    let mut calls = line.counters(2).await;
    calls.push(line.add(patient(), count).await);
    calls.extend(line.counters(2).await);
    line.release();

    let saved = all_saved(calls).await;
    let seen = Vec::from_iter(saved.iter().map(|saved| (saved.value, saved.expect_commit().calls)));
    assert_eq!(seen, [(1, 3), (2, 3), (3, 1), (4, 2), (5, 2)]);
}

#[tokio::test]
async fn a_call_sees_the_puts_deletes_and_adds_before_it_however_it_reads() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    put(&client, "rec/r0/list/a", "old").await;
    put(&client, "rec/r0/list/c", "old").await;
    put(&client, "rec/r0/list/d", "old").await;
    let pay = |transaction: &Transaction| {
        transaction.add("acct/m0/main", -5);
        transaction.add("acct/m1/main", 5);
    };
    write(&client, patient(), pay).await.unwrap();

    let line = Line::held(&client).await;
    let change = counting_and(move |transaction| {
        transaction.delete("rec/r0/list/a");
        transaction.put("rec/r0/list/b", "new");
        transaction.put("rec/r0/list/c", "new");
        pay(transaction);
    });
    let look = move |transaction: Transaction| async move {
        let mut seen = Vec::new();
        for limit in [1, 9] {
            let rows = transaction.scan(KeyRange::prefix("rec/r0/list/"), limit).await?;
            let row = |(key, value): (_, Value)| format!("{key}={}", text(Some(value)).unwrap());
            seen.extend(rows.into_iter().map(row));
        }
        pay(&transaction);
        let deleted = transaction.get("rec/r0/list/a").await?;
        Ok((
            seen.join(" ").replace("rec/r0/list/", ""),
            deleted,
            transaction.counter("acct/m0/main").await?,
        ))
    };
    let (change, look) = (line.add(batched(), change).await, line.add(batched(), look).await);
    line.release();

    let look = look.await.unwrap().unwrap();
    assert_eq!(look.value, ("b=new b=new c=new d=old".into(), None, -15));
    assert_eq!(look.expect_commit().proof, change.await.unwrap().unwrap().expect_commit().proof);
    assert_eq!(client.counter("acct/m0/main").await, Ok(-15));
}

#[tokio::test]
async fn a_call_that_fails_writes_nothing_and_its_failure_is_checked_with_the_batch() {
    let cluster = start(1);
    let (client, rival) = (cluster.client(0).await, cluster.client(1).await);
    let fails_unless = |allowed: &'static str| {
        move |transaction: Transaction| async move {
            let next = count(transaction.clone()).await?;
            let is_allowed = transaction.get(allowed).await?.is_some();
            if is_allowed { Ok(next) } else { Err(Error::BadCursor) }
        }
    };
    let line = Line::held(&client).await;
    let mut calls = line.counters(2).await;
    let fails = line.add(batched(), fails_unless("rec/r0/g/never")).await;
    calls.extend(line.counters(2).await);
    line.release();
    assert_eq!(fails.await.unwrap().unwrap_err(), Error::BadCursor);
    let mut saved = all_saved(calls).await;
    assert!(saved.iter().all(|saved| saved.expect_commit().calls == 6));

    // This one fails in its turn too, but on the strength of what is no longer so.
    let line = Line::held(&client).await;
    let call = line.add(batched(), fails_unless("rec/r0/g/late")).await;
    put(&rival, "rec/r0/g/late", "").await;
    line.release();
    saved.extend(all_saved([call]).await);
    assert_counted(&client, &saved).await;
}

#[tokio::test]
async fn calls_that_break_rules_or_create_what_exists_fail_by_themselves() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let create = |key: &'static str| counting_and(move |it| it.create(key, ""));
    write(&client, patient(), |it| it.create("once/r0/g/old", "")).await.unwrap();

    let line = Line::held(&client).await;
    let mut calls = line.counters(3).await;
    // Together they would sum to 0.
    let mints = line.add(batched(), counting_and(|it| it.add("acct/m1/main", 5))).await;
    let burns = line.add(batched(), counting_and(|it| it.add("acct/m0/main", -5))).await;
    let unchecked = Options { skip_local_checks: true, ..batched() };
    let overwrites = line.add(unchecked, counting_and(|it| it.put("once/r0/g/old", ""))).await;
    let taken = line.add(batched(), create("once/r0/g/old")).await;
    let twins = [(); 2].map(|()| line.add(batched(), create("once/r0/g/new")));
    let twins = join_all(twins).await;
    calls.extend(line.counters(3).await);
    line.release();

    let errors = join_all([mints, burns, overwrites, taken]).await;
    let errors = Vec::from_iter(errors.into_iter().map(|call| call.unwrap().unwrap_err()));
    let exists = |key: &str| Error::AlreadyExists { key: key.into() };
    let [unbalanced, once] = [Violation::Unbalanced, Violation::WriteOnce].map(Error::Denied);
    assert_eq!(errors, [unbalanced.clone(), unbalanced, once, exists("once/r0/g/old")]);
    let mut twins = Vec::from_iter(join_all(twins).await.into_iter().map(Result::unwrap));
    twins.sort_by_key(Result::is_ok);
    let mut saved = all_saved(calls).await;
    saved.push(twins.pop().unwrap().unwrap());
    assert_eq!(twins.pop().unwrap().unwrap_err(), exists("once/r0/g/new"));
    assert_counted(&client, &saved).await;
}

#[tokio::test]
async fn a_call_that_finds_its_key_taken_lets_the_others_through_after_that_record_has_changed() {
    const BED: &str = "rec/r0/g/bed";
    let cluster = start(1);
    let client = cluster.client(0).await;
    put(&client, BED, "first").await;

    let line = Line::held(&client).await;
    let taken = line.add(batched(), counting_and(|it| it.create(BED, ""))).await;
    // Time for it to look at the record, which it does before it queues.
    tokio::time::sleep(Duration::from_millis(500)).await;
    put(&client, BED, "second").await;
    let calls = line.counters(3).await;
    line.release();

    assert_eq!(taken.await.unwrap().unwrap_err(), Error::AlreadyExists { key: BED.into() });
    assert_counted(&client, &all_saved(calls).await).await;
}

#[tokio::test]
async fn a_tables_rule_is_applied_to_each_call_as_the_calls_before_it_left_the_record() {
    let meters = r#"
        [[tables]]
        pattern = "meter/{id}"
        kind = "record"
        group = ["id"]
        read = ["anyone"]
        write = ["anyone"]
        fields = { total = "number" }
        rules = { "it only rises" = "total > (old.total otherwise 0)" }
    "#;
    let mut plan = Plan::new(1, 8);
    plan.tables.extend(TableTerms::from_toml(meters).unwrap());
    let cluster = TestCluster::start(&plan);
    let client = cluster.client(0).await;
    put(&client, "meter/1", "total=1\n").await;

    let line = Line::held(&client).await;
    let mut calls = Vec::new();
    for total in [10, 20, 30, 25, 40] {
        let set = counting_and(move |it| it.put("meter/1", format!("total={total}\n")));
        calls.push(line.add(batched(), set).await);
    }
    line.release();

    let error = calls.remove(3).await.unwrap().unwrap_err();
    assert_eq!(error, Error::BrokenRule { table: "meter".into(), rule: "it only rises".into() });
    let saved = all_saved(calls).await;
    assert_eq!(Vec::from_iter(saved.iter().map(|it| it.expect_commit().calls)), [6; 4]);
    assert_counted(&client, &saved).await;
}

#[tokio::test]
async fn a_call_that_conflicts_for_ever_on_a_key_of_its_own_lets_the_others_through() {
    let cluster = start(1);
    let (client, rival) = (cluster.client(0).await, cluster.client(1).await);
    let doomed = move |transaction: Transaction| {
        let rival = rival.clone();
        async move {
            transaction.get("rec/r0/g/own").await?;
            put(&rival, "rec/r0/g/own", "changed").await;
            count(transaction).await
        }
    };
    let line = Line::held(&client).await;
    let mut calls = line.counters(10).await;
    let doomed = line.add(batched(), doomed).await;
    calls.extend(line.counters(10).await);
    line.release();

    let saved = all_saved(calls).await;
    assert!(!doomed.is_finished());
    doomed.abort();
    assert!(saved.iter().any(|saved| saved.attempts > 2), "it did abort a batch");
    assert!(saved.iter().any(|saved| saved.expect_commit().calls > 1), "and batches went on");
    assert_counted(&client, &saved).await;
}

#[tokio::test]
async fn a_call_that_needs_a_shard_without_a_quorum_lets_the_others_through() {
    let mut cluster = start(2);
    let client = cluster.client(0).await;
    client.warm_up().await.unwrap();
    cluster.kill_together(&[0, 1, 2].map(|seat| replica(1, seat))).unwrap();
    // By the time that it is held, the client has seen the three connections close.
    let line = Line::held(&client).await;
    let mut calls = line.counters(3).await;
    let brief = Options { timeout: Duration::from_secs(5), ..batched() };
    let stranded = line.add(brief, counting_and(|it| it.put("rec/r1/g/x", ""))).await;
    calls.extend(line.counters(3).await);
    line.release();

    assert_counted(&client, &all_saved(calls).await).await;
    assert_eq!(stranded.await.unwrap().unwrap_err(), Outage::NoQuorum(ShardId(1)).into());
}

#[tokio::test]
async fn an_idempotency_key_is_saved_once_within_a_batch_and_across_batches() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let once =
        |key: u8| Options { idempotency_key: Some(vec![key]), ..batched() }.with_request("count");
    let first = client.transact_with(once(0), count).await.unwrap();

    let line = Line::held(&client).await;
    let keys = [1, 1, 0, 2, 3, 2, 4, 1];
    let calls = join_all(keys.map(|key| line.add(once(key), count))).await;
    line.release();

    let (mut saved, mut repeats) = (BTreeMap::from([(0, first)]), Vec::new());
    for (key, result) in keys.into_iter().zip(join_all(calls).await) {
        match result.unwrap() {
            Ok(call) => assert!(saved.insert(key, call).is_none(), "{key} was saved twice"),
            Err(Error::AlreadySaved { proof: Some(proof) }) => repeats.push((key, proof)),
            Err(error) => panic!("{error:?}"),
        }
    }
    assert_eq!((saved.len(), repeats.len()), (5, 4));
    assert!(
        repeats.iter().all(|(key, proof)| proof.header == saved[key].expect_commit().proof.header)
    );
    assert_counted(&client, &Vec::from_iter(saved.into_values())).await;
}

#[tokio::test]
async fn a_batch_splits_at_each_limit() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    type Heavy = fn(&Transaction, usize);
    let keys: Heavy = |transaction, call| {
        let key = |number| format!("rec/r0/g/{call}-{number}");
        (0..limits::PART_KEYS * 2 / 5).for_each(|number| transaction.put(key(number), ""));
    };
    let bytes: Heavy = |transaction, call| {
        let key = |number| format!("rec/r0/g/{call}-{number}");
        (0..3).for_each(|number| transaction.put(key(number), vec![0; limits::VALUE_BYTES]));
    };
    let amounts: Heavy = |transaction, _| {
        transaction.add("acct/m0/main", -limits::AMOUNT / 2);
        transaction.add("acct/m1/main", limits::AMOUNT / 2);
    };
    let mut saved = Vec::new();
    for (heavy, scans) in [(keys, 0), (bytes, 0), (amounts, 0), (|_, _| {}, limits::PART_SCANS / 2)]
    {
        let line = Line::held(&client).await;
        let mut calls = Vec::new();
        for call in 0..4 {
            let work = move |transaction: Transaction| async move {
                heavy(&transaction, call);
                for scan in 0..scans {
                    transaction.scan(KeyRange::prefix(format!("rec/r0/{call}-{scan}/")), 1).await?;
                }
                count(transaction).await
            };
            calls.push(line.add(batched(), work).await);
        }
        line.release();
        let calls = all_saved(calls).await;
        // Only the third has run once more, on finding that it did not fit.
        let seen =
            Vec::from_iter(calls.iter().map(|saved| (saved.expect_commit().calls, saved.attempts)));
        assert_eq!(seen, [(3, 2), (3, 2), (2, 3), (2, 2)]);
        saved.extend(calls);
    }
    assert_counted(&client, &saved).await;
}

/// A call that counts, and in its turn first says so and waits to be let on.
async fn pausing(line: &Line) -> (Call, Arc<Notify>, Arc<Semaphore>) {
    let (has_turn, gate) = (Arc::new(Notify::new()), Arc::new(Semaphore::new(0)));
    let (tell, wait, attempts) = (has_turn.clone(), gate.clone(), AtomicU32::new(0));
    let work = move |transaction| {
        let (tell, wait) = (tell.clone(), wait.clone());
        let is_turn = attempts.fetch_add(1, Ordering::Relaxed) > 0;
        async move {
            let counted = count(transaction).await;
            if is_turn {
                tell.notify_one();
                drop(wait.acquire().await);
            }
            counted
        }
    };
    (line.add(batched(), work).await, has_turn, gate)
}

#[tokio::test]
async fn a_caller_that_gives_up_before_the_batch_is_sent_has_no_effect() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let mut saved = Vec::new();
    // One that has joined the batch, one that is running, and one that is waiting.
    for gives_up in [0, 2, 3] {
        let line = Line::held(&client).await;
        let mut calls = line.counters(2).await;
        let (call, has_turn, gate) = pausing(&line).await;
        calls.push(call);
        calls.extend(line.counters(2).await);
        line.release();
        has_turn.notified().await;
        assert!(!calls.iter().any(Call::is_finished), "nothing is reported before it is saved");

        let call = calls.remove(gives_up);
        call.abort();
        assert!(call.await.unwrap_err().is_cancelled());
        gate.close();
        saved.extend(all_saved(calls).await);
        assert_counted(&client, &saved).await;
    }
}

#[tokio::test]
async fn an_unknown_outcome_reaches_each_call_at_its_own_deadline_and_the_batch_goes_on() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    put(&client, HOT, "0").await;
    let line = Line::held(&client).await;
    let mut cancelled = line.counters(1).await;
    let brief = Options { timeout: Duration::from_secs(3), ..batched() };
    let impatient = join_all([(); 3].map(|()| line.add(brief.clone(), count))).await;
    let refuse = async |transaction| count(transaction).await.and(Err::<(), _>(Error::BadCursor));
    let fails = line.add(brief, refuse).await;
    let patient = line.counters(1).await;
    cluster.replicas().iter().for_each(|replica| cluster.pause(*replica).unwrap());
    line.release();

    let mut headers = Vec::new();
    for call in join_all(impatient).await {
        let Err(Error::Unknown { header, .. }) = call.unwrap() else { panic!("it is known") };
        headers.push(header);
    }
    assert!(headers.iter().all(|header| *header == headers[0]));
    // It wrote nothing, so there is no doubt. But what made it fail has not been confirmed.
    let error = fails.await.unwrap().unwrap_err();
    assert!(matches!(error, Error::Unavailable(_)), "{error:?}");
    cancelled.remove(0).abort();

    cluster.replicas().iter().for_each(|replica| cluster.resume(*replica).unwrap());
    let last = all_saved(patient).await.remove(0);
    // After so long, replicas are free to abort it. Either way, it is all the calls or none.
    let outcome = until("it is known", async || client.outcome(&headers[0]).await.ok()).await;
    let expected = if outcome == Outcome::Aborted { 1 } else { 5 };
    assert_eq!((last.value, read(&client, HOT).await), (expected, Some(expected.to_string())));
}

#[tokio::test]
async fn a_batch_is_not_sent_with_a_call_that_has_no_time_to_hear_the_outcome() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let line = Line::held(&client).await;
    let timeout = Duration::from_secs(5);
    let (nearly_over, has_run) = (Instant::now() + timeout.mul_f64(0.8), AtomicU32::new(0));
    let brief = line.add(Options { timeout, ..batched() }, count).await;
    let dawdle = move |transaction| {
        let is_turn = has_run.fetch_add(1, Ordering::Relaxed) > 0;
        async move {
            if is_turn {
                tokio::time::sleep_until(nearly_over.into()).await;
            }
            count(transaction).await
        }
    };
    let patient = line.add(batched(), dawdle).await;
    line.release();

    let error = brief.await.unwrap().unwrap_err();
    assert!(matches!(error, Error::Unavailable(_) | Error::Conflict), "{error:?}");
    assert_counted(&client, &all_saved([patient]).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_that_race_with_batches_lose_no_update() {
    let cluster = start(1);
    let mut calls = Vec::new();
    for client in join_all((0..3).map(|member| cluster.client(member))).await {
        calls.extend((0..300).map(|number| {
            let client = client.clone();
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(number)).await;
                crate::common::patiently(|| client.transact_with(batched(), count)).await
            })
        }));
    }
    let saved = all_saved(calls).await;
    assert!(saved.iter().any(|saved| saved.expect_commit().calls > 1));
    assert_counted(&cluster.client(3).await, &saved).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_balance_that_each_call_checks_is_never_overdrawn() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let spend = async |transaction: Transaction| {
        if transaction.counter("acct/m0/main").await? <= -150 {
            return Err(Error::BadCursor);
        }
        transaction.add("acct/m0/main", -1);
        transaction.add("acct/m1/main", 1);
        Ok(())
    };
    let options = Options { timeout: PATIENCE, ..Options::batched("acct/m0/main") };
    let call = async |number| {
        tokio::time::sleep(Duration::from_millis(number)).await;
        crate::common::patiently(|| client.transact_with(options.clone(), spend)).await
    };
    let results = join_all((0..200).map(call)).await;
    let refused = results.iter().filter(|it| matches!(it, Err(Error::BadCursor))).count();
    assert_eq!((refused, client.counter("acct/m0/main").await), (50, Ok(-150)));
}

#[tokio::test]
async fn calls_that_debit_an_account_with_a_credit_limit_share_a_batch() {
    let cluster = start(1);
    let line = Line::held(&cluster.client(0).await).await;
    let pay = |transaction: &Transaction| {
        transaction.add("account/m0", -1);
        transaction.add("account/m2", 1);
    };
    let mut calls = Vec::new();
    for _ in 0..10 {
        calls.push(line.add(batched(), counting_and(pay)).await);
    }
    line.gate.add_permits(1);
    let sizes =
        join_all(calls).await.into_iter().map(|it| it.unwrap().unwrap().expect_commit().calls);
    assert!(sizes.max() > Some(1), "bug 167: each went alone");
}

#[tokio::test]
async fn calls_that_break_a_rule_do_not_cut_the_batch_around_them_in_pieces() {
    let cluster = start(1);
    let line = Line::held(&cluster.client(0).await).await;
    let mut good = Vec::new();
    for _ in 0..10 {
        good.extend(line.counters(3).await);
        line.add(batched(), counting_and(|it| it.put("rec/nowhere/g/x", ""))).await;
    }
    line.gate.add_permits(1);
    let sizes =
        join_all(good).await.into_iter().map(|it| it.unwrap().unwrap().expect_commit().calls);
    let largest = sizes.max().unwrap();
    assert!(largest >= 30, "bug 230: the largest batch has {largest} calls");
}

fn paying(
    amount: i64,
) -> impl Fn(Transaction) -> futures::future::BoxFuture<'static, Result<i64, Error>> {
    counting_and(move |transaction| {
        transaction.add("account/m0", -amount);
        transaction.add("account/m2", amount);
    })
}

#[tokio::test]
async fn nor_do_overdrafts_and_each_is_judged_by_the_debits_before_it() {
    let cluster = start(1);
    let (client, charter) = (cluster.client(0).await, cluster.charter());
    let account = "account/m0".into();
    let tenth = charter.locate(&account).unwrap().credit_line(charter).unwrap().limit as i64 / 10;
    let line = Line::held(&client).await;
    let mut calls = Vec::new();
    for tenths in [1, 11, 5, 5, 3, 2, 1, 1] {
        calls.push(line.add(batched(), paying(tenths * tenth)).await);
    }
    line.release();
    let sizes = join_all(calls).await.into_iter().map(|it| Ok(it.unwrap()?.expect_commit().calls));
    let no = || Err(Error::Denied(Violation::CreditLimit));
    assert_eq!(Vec::from_iter(sizes), [Ok(9), no(), Ok(9), no(), Ok(9), no(), Ok(9), no()]);
    assert_eq!(client.counter(account).await, Ok((-10 * tenth).into()));
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "bug 230:")]
async fn nor_does_an_overdraft_by_one_who_may_not_read_the_balance() {
    let cluster = start(1);
    let purses = || TableTerms::from_toml(super::rights::BLIND_PURSES).unwrap();
    crate::common::changes::amend(&cluster, |terms| terms.tables.extend(purses())).await;
    let client = cluster.client(0).await;
    let line = Line::held(&client).await;
    let mut good = line.counters(4).await;
    let overdraw = counting_and(|it| {
        it.add("purse/m2", -1);
        it.add("purse/m0", 1);
    });
    let overdraft = line.add(batched(), overdraw).await;
    good.extend(line.counters(4).await);
    line.release();
    let saved = all_saved(good).await;
    assert!(matches!(overdraft.await.unwrap(), Err(Error::Denied(_))));
    assert_counted(&client, &saved).await;
    assert!(saved.iter().all(|it| it.expect_commit().calls >= 8), "bug 230: the batch is halved");
}

fn with_pots() -> TestCluster {
    let pot = |number| {
        format!(
            "[[tables]]\npattern = 'pot{number}/{{member}}'\nkind = 'counter'\ngroup = ['member']\n\
             read = ['{{member}}']\nwrite = ['{{member}}']\ncredit = {{ m0 = 100 }}\n"
        )
    };
    let mut plan = Plan::new(1, 8);
    plan.tables.extend(TableTerms::from_toml(&String::from_iter((0..5).map(pot))).unwrap());
    TestCluster::start(&plan)
}

#[tokio::test]
#[should_panic(expected = "bug 167:")]
async fn debits_that_begin_rounds_of_different_accounts_share_a_batch() {
    let cluster = with_pots();
    let (line, mut calls) = (Line::held(&cluster.client(0).await).await, Vec::new());
    for pot in 0..5 {
        calls.push(
            line.add(batched(), counting_and(move |it| it.add(format!("pot{pot}/m0"), -90))).await,
        );
    }
    line.release();
    let alone = all_saved(calls).await.iter().filter(|it| it.expect_commit().calls == 1).count();
    assert_eq!(alone, 0, "bug 167: they go alone");
}

#[tokio::test]
async fn a_later_credit_does_not_hide_an_overdraft_from_the_voters() {
    let cluster = with_pots();
    let client = cluster.client(0).await;
    let line = Line::held(&client).await;
    let unchecked = Options { skip_local_checks: true, ..batched() };
    let debit = line.add(unchecked, counting_and(|it| it.add("pot1/m0", -150))).await;
    let credit = line.add(batched(), counting_and(|it| it.add("pot1/m0", 150))).await;
    line.release();
    let credit = credit.await.unwrap().unwrap();
    match debit.await.unwrap() {
        Ok(debit) => assert!(debit.value > credit.value, "it came first, and was saved"),
        Err(error) => assert_eq!(error, Violation::CreditLimit.into()),
    }
}

#[tokio::test]
async fn overdrafts_step_aside_once_a_payment_into_the_account_has_aborted_their_batch() {
    let cluster = start(1);
    let (client, payer) = (cluster.client(0).await, cluster.client(1).await);
    let line = Line::held(&client).await;
    let (mut good, mut overdrafts) = (Vec::new(), Vec::new());
    for _ in 0..10 {
        good.extend(line.counters(3).await);
        overdrafts.push(line.add(batched(), paying(limits::AMOUNT)).await);
    }
    let (last, has_turn, gate) = pausing(&line).await;
    line.release();
    has_turn.notified().await;
    let pay_in = |it: &Transaction| {
        it.add("account/m1", -1);
        it.add("account/m0", 1);
    };
    write(&payer, patient(), pay_in).await.unwrap();
    gate.close();
    let saved = all_saved(good.into_iter().chain([last])).await;
    assert!(saved.iter().any(|it| it.attempts > 2 && it.expect_commit().calls >= 15));
    for overdraft in overdrafts {
        assert_eq!(overdraft.await.unwrap().unwrap_err(), Violation::CreditLimit.into());
    }
}

#[tokio::test]
async fn calls_for_different_parties_are_each_shown_only_what_was_not_written_for_another() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let (line, mut calls) = (Line::held(&client).await, Vec::new());
    for (own, party, reads) in [("a", "one", "x"), ("b", "other", "a"), ("c", "one", "a")] {
        let work = move |transaction: Transaction| async move {
            transaction.concerns(party);
            transaction.get(format!("rec/r0/g/{reads}")).await?;
            transaction.put(format!("rec/r0/g/{own}"), party);
            count(transaction).await
        };
        calls.push(line.add(batched(), work).await);
    }
    line.release();

    let shown = |saved: &Saved<i64>| {
        let commit = saved.expect_commit();
        assert!(commit.calls == 4 && commit.submission.is_of(&commit.proof.header));
        let items = commit.submission.parts.iter().flat_map(|(_, part)| &part.items);
        String::from_iter(items.map(|item| item.key.as_str().trim_start_matches("rec/r0/g/")))
    };
    assert_eq!(Vec::from_iter(all_saved(calls).await.iter().map(shown)), ["ax", "b", "ac"]);
}

#[tokio::test]
async fn a_wrong_guess_is_found_out_before_it_can_abort_a_batch() {
    let cluster = start(1);
    let (client, other) = (cluster.client(0).await, cluster.client(1).await);
    write(&other, patient(), |it| it.put("rec/r0/g/rare", "there")).await.unwrap();
    // A read that is checked, so that no replica is still to hear of it.
    assert_eq!(read(&other, "rec/r0/g/rare").await.as_deref(), Some("there"));
    let (line, has_seen) = (Line::held(&client).await, Arc::new(Notify::new()));
    let (mut calls, tell) = (line.counters(2).await, has_seen.clone());
    let guessing = move |transaction: Transaction| {
        let tell = tell.clone();
        async move {
            let found = transaction.get_expecting_none("rec/r0/g/rare").await?;
            let counted = count(transaction).await;
            found.inspect(|_| tell.notify_one());
            counted
        }
    };
    calls.push(line.add(batched(), guessing).await);
    tokio::time::timeout(PATIENCE, has_seen.notified()).await.expect("it runs again as it waits");
    line.release();

    let saved = all_saved(calls).await;
    assert!(saved.iter().all(|it| it.expect_commit().calls == 4));
    assert_counted(&client, &saved).await;
}

#[tokio::test]
async fn what_a_failed_call_withholds_is_not_shown_to_the_others_of_its_party() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let (secret, mut calls) = (Key::from("rec/r0/g/secret"), Vec::new());
    // A batch for one party alone.
    let line = Line::held_for(&client, Some("one")).await;
    for fails in [true, false] {
        let secret = secret.clone();
        let work = move |transaction: Transaction| {
            let secret = secret.clone();
            async move {
                transaction.concerns("one");
                if fails && transaction.mentions(&secret, "other") {
                    transaction.get(secret).await?;
                    return count(transaction).await.and(Err(Error::CursorExpired));
                }
                count(transaction).await
            }
        };
        calls.push(line.add(batched(), work).await);
    }
    line.release();

    assert_eq!(calls.remove(0).await.unwrap().unwrap_err(), Error::CursorExpired);
    let commit = all_saved(calls).await.remove(0).commit.unwrap();
    assert!(commit.sent.parts[0].1.items.iter().any(|it| it.key == secret));
    let shown = commit.submission.parts[0].1.items.iter().map(|it| it.key.as_str());
    assert_eq!(Vec::from_iter(shown), [HOT]);
}

#[tokio::test]
async fn an_unknown_outcome_shows_no_more_of_a_batch_than_a_commit_would() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let (line, mut calls) = (Line::held(&client).await, Vec::new());
    let timeout = Duration::from_secs(10);
    for party in ["one", "other"] {
        let work = move |transaction: Transaction| async move {
            transaction.concerns(party);
            transaction.put(format!("rec/r0/g/{party}"), "");
            Ok(0)
        };
        calls.push(line.add(Options { timeout, ..batched() }, work).await);
    }
    cluster.replicas().iter().for_each(|replica| cluster.pause(*replica).unwrap());
    line.release();

    for (call, own) in calls.into_iter().zip(["rec/r0/g/one", "rec/r0/g/other"]) {
        let error = call.await.unwrap().unwrap_err();
        let Error::Unknown { header, submission: Some(shown), sent: Some(sent) } = error else {
            panic!("{error:?}")
        };
        assert!(shown.is_of(&header) && sent.parts[0].1.items.len() == 3);
        assert_eq!(Vec::from_iter(shown.writes().map(|(key, _)| key.as_str())), [own]);
    }
    cluster.replicas().iter().for_each(|replica| cluster.resume(*replica).unwrap());
}

#[tokio::test]
async fn a_batch_that_is_open_when_a_rule_comes_into_force_hides_no_write_from_it() {
    const DOORS: &str = r#"
        [[tables]]
        pattern = "door/{id}"
        kind = "record"
        group = ["id"]
        read = ["anyone"]
        write = ["anyone"]
        fields = { state = "open | shut" }
    "#;
    let cluster = TestCluster::start(&with_tables(1, DOORS));
    let line = Line::held(&cluster.client(0).await).await;
    let opening = line.add(batched(), counting_and(|it| it.put("door/1", "state=open"))).await;
    let shutting = line.add(batched(), counting_and(|it| it.put("door/1", "state=shut"))).await;
    // The last call keeps the batch open, with those two in it.
    let (gate, has_turn) = (Arc::new(Semaphore::new(0)), Arc::new(Notify::new()));
    let (closed, tell) = (gate.clone(), has_turn.clone());
    let hold = move |transaction: Transaction| {
        let (closed, tell) = (closed.clone(), tell.clone());
        async move {
            if number(&transaction, HOT).await? == 2 {
                tell.notify_one();
                drop(closed.acquire().await);
            }
            count(transaction).await
        }
    };
    let holding = line.add(batched(), hold).await;
    line.release();
    has_turn.notified().await;
    assert!(!opening.is_finished(), "the batch is not open");
    let rule = format!(r#"{DOORS}rules = {{ "doors stay shut" = "state = 'shut'" }}"#);
    let doors = TableTerms::from_toml(&rule).unwrap().remove(0);
    amend(&cluster, |terms| {
        *terms.tables.iter_mut().find(|it| it.name() == "door").unwrap() = doors.clone();
    })
    .await;
    gate.close();

    let opened = opening.await.unwrap().map(|saved| saved.value);
    assert!(matches!(opened, Err(Error::BrokenRule { .. })), "{opened:?}");
    all_saved([shutting, holding]).await;
}
