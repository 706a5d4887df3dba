//! Each way to fail is told apart from the others.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use ledgerline_client::{Charter, Kind, MemberId, Outage, Outcome, SecretKey, ShardId, Violation};
use ledgerline_protocol::Terms;

use super::*;
use crate::common::changes::amend;
use crate::common::{BINARY, patiently, replica};

#[tokio::test]
async fn a_broken_rule_is_denied_by_the_client_and_without_it_by_the_replicas() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    type Cheat = fn(&Transaction);
    let cheats: [(Cheat, _); 4] = [
        (|cheat| cheat.add("acct/m0/main", 1), Violation::Unbalanced),
        (|cheat| cheat.put("once/r0/g/deed", "mine"), Violation::WriteOnce),
        (|cheat| cheat.put("nowhere/x", "lost"), Violation::UnknownTable),
        (
            |cheat| {
                cheat.add("acct/m1/main", -1);
                cheat.add("acct/m0/main", 1);
            },
            Violation::MayNotWrite,
        ),
    ];
    for skip_local_checks in [false, true] {
        for (cheat, violation) in cheats {
            let result = write(&client, Options { skip_local_checks, ..patient() }, cheat).await;
            assert_eq!(result.unwrap_err(), Error::Denied(violation));
        }
        assert_eq!(client.verifications() > 0, skip_local_checks, "replicas were asked");
    }
    assert_eq!(client.counter("acct/m0/main").await, Ok(0));
    assert_eq!(client.get("request/m1/x").await, Err(Error::Denied(Violation::MayNotRead)));
    assert_eq!(client.get("acct/m0/main").await, Err(Error::Denied(Violation::WrongKind)));
}

#[tokio::test]
async fn creating_a_key_that_is_taken_fails_and_writes_nothing() {
    let cluster = start(1);
    let (first, second) = (cluster.client(0).await, cluster.client(1).await);
    for key in ["once/r0/g/deed", "rec/r0/g/deed"] {
        write(&first, patient(), |transaction| transaction.create(key, "first")).await.unwrap();
        let again = write(&second, patient(), |transaction| {
            transaction.create("rec/r0/g/beside", "second");
            transaction.create(key, "second");
        });
        assert_eq!(again.await.unwrap_err(), Error::AlreadyExists { key: key.into() });
        assert_eq!(read(&first, key).await.as_deref(), Some("first"));
    }
    assert_eq!(read(&first, "rec/r0/g/beside").await, None);
}

#[tokio::test]
async fn a_key_is_found_taken_even_by_a_member_that_may_not_read_it() {
    let mut cluster = TestCluster::create(&Plan::default());
    let mut terms = cluster.charter().terms().clone();
    let ballots = TableTerms::new("ballot/{id}", Kind::WriteOnce, &["id"]);
    terms.tables.push(ballots.written_by(&["anyone"]));
    let charter = Arc::new(Charter::new(terms).unwrap());
    std::fs::write(cluster.charter_path(), charter.to_toml()).unwrap();
    cluster.start(BINARY).unwrap();

    let client = Client::connect(charter, cluster.member_key(MemberId(0))).await.unwrap();
    cluster.wait_ready().unwrap();
    let cast = |transaction: &Transaction| transaction.create("ballot/1", "aye");
    write(&client, patient(), cast).await.unwrap();
    let again = write(&client, patient(), cast).await;
    assert_eq!(again.unwrap_err(), Error::AlreadyExists { key: "ballot/1".into() });
}

const DROP_BOX: &str = r#"
[[tables]]
pattern = "remittance/{to}/{id}"
kind = "write-once"
group = ["to"]
read = ["{to}"]
write = ["anyone"]
"#;

/// Each payment is large beside what is left, so most begin a new round of the account.
#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_is_free_is_never_called_taken() {
    let cluster = TestCluster::start(&with_tables(1, DROP_BOX));
    let (insurer, payee) = (cluster.client(0).await, cluster.client(3).await);
    let offices = join_all([2; 8].map(|hospital| cluster.client(hospital))).await;
    let mut called_taken = Vec::new();
    for round in 0..10 {
        let fund = |it: &Transaction| {
            it.add("account/m0", -800);
            it.add("account/m2", 800);
        };
        write(&insurer, patient(), fund).await.unwrap();
        let remit = |(office, client): (usize, _)| async move {
            let key = format!("remittance/m3/{round}-{office}");
            let pay = |it: &Transaction| {
                it.create(key.as_str(), "100");
                it.add("account/m2", -100);
                it.add("account/m3", 100);
            };
            write(client, patient(), pay).await
        };
        for result in join_all(offices.iter().enumerate().map(remit)).await {
            if let Err(Error::AlreadyExists { key }) = result {
                assert_eq!(patiently(|| payee.get(&key)).await, Ok(None));
                called_taken.push(key);
            }
        }
    }
    assert!(called_taken.is_empty(), "of 80 keys that no one had written: {called_taken:?}");
}

#[tokio::test]
async fn of_several_keys_that_it_may_not_read_a_member_is_told_which_is_taken() {
    for tables in [DROP_BOX.to_owned(), DROP_BOX.replace("write-once", "record")] {
        let cluster = TestCluster::start(&with_tables(2, &tables));
        let client = cluster.client(0).await;
        write(&client, patient(), |it| it.create("remittance/m3/2", "")).await.unwrap();
        let three = |it: &Transaction| {
            (1..=3).for_each(|number| it.create(format!("remittance/m3/{number}"), ""));
        };
        let taken = Error::AlreadyExists { key: "remittance/m3/2".into() };
        assert_eq!(write(&client, patient(), three).await.unwrap_err(), taken);
    }
}

#[tokio::test]
async fn a_transaction_that_is_always_overtaken_ends_in_a_conflict() {
    let cluster = start(1);
    let (slow, rival) = (cluster.client(0).await, &cluster.client(1).await);
    let work = |transaction: Transaction| async move {
        transaction.get("rec/r0/g/hot").await?;
        put(rival, "rec/r0/g/hot", "rival").await;
        transaction.put("rec/r0/g/hot", "slow");
        Ok::<_, Error>(())
    };
    assert_eq!(slow.transact(work).await.unwrap_err(), Error::Conflict);
    assert_eq!(read(&slow, "rec/r0/g/hot").await.as_deref(), Some("rival"));
}

#[derive(Debug, PartialEq)]
enum Audit {
    Uneven,
    Overdrawn,
    Ledger(Error),
}

impl From<Error> for Audit {
    fn from(error: Error) -> Audit {
        Audit::Ledger(error)
    }
}

#[tokio::test]
async fn the_closures_own_error_is_returned_only_if_what_it_read_was_true() {
    let cluster = start(1);
    let (auditor, rival) = (cluster.client(0).await, &cluster.client(1).await);
    let mut attempts = 0;
    let audit = |transaction: Transaction| {
        attempts += 1;
        let is_first = attempts == 1;
        async move {
            let left = number(&transaction, "rec/r0/g/left").await?;
            if is_first {
                let both = |both: &Transaction| {
                    both.put("rec/r0/g/left", "-1");
                    both.put("rec/r0/g/right", "-1");
                };
                write(rival, patient(), both).await?;
            }
            transaction.put("rec/r0/g/audited", "yes");
            let even = !is_first && left == number(&transaction, "rec/r0/g/right").await?;
            Err::<(), _>(if even { Audit::Overdrawn } else { Audit::Uneven })
        }
    };
    assert_eq!(auditor.transact_with(patient(), audit).await.unwrap_err(), Audit::Overdrawn);
    assert_eq!(read(&auditor, "rec/r0/g/audited").await, None);
}

#[tokio::test]
async fn a_shard_without_its_quorum_is_refused_up_front_and_holds_up_no_other() {
    let mut cluster = start(2);
    let client = cluster.client(0).await;
    client.warm_up().await.unwrap();
    cluster.kill_together(&[0, 1, 2].map(|seat| replica(1, seat))).unwrap();
    // By the time that this is saved, the client has seen the three connections close.
    put(&client, "rec/r0/g/x", "before").await;

    let both = |transaction: &Transaction| {
        transaction.put("rec/r0/g/x", "both");
        transaction.put("rec/r1/g/y", "both");
    };
    let brief = Options { timeout: Duration::from_secs(1), ..Options::default() };
    let error = write(&client, brief, both).await.unwrap_err();
    assert_eq!(error, Error::Unavailable(Outage::NoQuorum(ShardId(1))));
    assert_eq!(read(&client, "rec/r0/g/x").await.as_deref(), Some("before"));

    (0..2).for_each(|seat| cluster.restart(replica(1, seat)).unwrap());
    write(&client, patient(), both).await.unwrap();
}

#[tokio::test]
async fn a_missing_quorum_is_waited_for_without_running_the_closure_again_and_again() {
    let mut cluster = start(2);
    let client = cluster.client(0).await;
    client.warm_up().await.unwrap();
    cluster.kill_together(&[0, 1, 2].map(|seat| replica(1, seat))).unwrap();
    // By the time that this is saved, the client has seen the three connections close.
    put(&client, "rec/r0/g/x", "before").await;

    let mut attempts = 0;
    let mut work = |transaction: Transaction| {
        attempts += 1;
        transaction.put("rec/r1/g/y", "never");
        async { Ok::<_, Error>(()) }
    };
    let no_quorum = Error::Unavailable(Outage::NoQuorum(ShardId(1)));
    let ((), submission) = client.draft(&mut work).await.unwrap();
    assert_eq!(client.submit(submission).await.unwrap_err(), no_quorum);
    assert_eq!(client.transact(work).await.unwrap_err(), no_quorum);
    // The draft, and at most one in each second of the timeout.
    assert!(attempts <= 1 + 5, "{attempts}");
}

#[tokio::test]
async fn the_first_in_line_for_a_record_waits_out_its_shards_outage_for_all() {
    let mut cluster = start(2);
    let client = cluster.client(0).await;
    put(&client, "rec/r1/g/x", "before").await;
    cluster.kill_together(&[0, 1, 2].map(|seat| replica(1, seat))).unwrap();
    // By the time that this is saved, the client has seen the three connections close.
    put(&client, "rec/r0/g/x", "before").await;

    let update = |transaction: Transaction| async move {
        transaction.get("rec/r1/g/x").await?;
        transaction.put("rec/r1/g/x", "after");
        Ok::<_, Error>(())
    };
    let outage = async {
        let brief = Options { timeout: Duration::from_secs(2), ..Options::default() };
        let error = client.transact_with(brief, update).await.unwrap_err();
        assert_eq!(error, Error::Unavailable(Outage::NoQuorum(ShardId(1))));
        (0..2).for_each(|seat| cluster.restart(replica(1, seat)).unwrap());
    };
    let (saved, ()) =
        tokio::join!(biased; join_all((0..100).map(|_| run(&client, update))), outage);
    let attempts: u32 = saved.into_iter().map(|saved| saved.unwrap().attempts).sum();
    assert!(attempts < 4 * 100, "{attempts}");
}

#[tokio::test]
async fn a_call_that_needs_a_stuck_key_lets_others_go_first_at_its_other_keys() {
    let cluster = start(2);
    let (client, [stuck, free]) = (cluster.client(0).await, ["rec/r0/g/stuck", "rec/r0/g/free"]);
    put(&client, "rec/r1/g/afar", "before").await;
    ShardId(1).replicas().for_each(|replica| cluster.pause(replica).unwrap());
    let brief = Options { timeout: Duration::from_secs(2), ..Options::default() };
    let strand =
        |it: &Transaction| [stuck, "rec/r1/g/afar"].iter().for_each(|key| it.put(*key, "0"));
    assert!(matches!(write(&client, brief, strand).await, Err(Error::Unknown { .. })));

    let update = async |transaction: Transaction, keys: &[&str]| {
        for key in keys {
            let count = number(&transaction, key).await?;
            transaction.put(*key, (count + 1).to_string());
        }
        Ok(())
    };
    let (both, one, attempts) = ([stuck, free], [free], std::cell::Cell::new(0));
    let doomed = run(&client, |transaction| {
        attempts.update(|count| count + 1);
        update(transaction, &both)
    });
    let bystander = async {
        until("it has tried again", async || (attempts.get() > 1).then_some(())).await;
        run(&client, |transaction| update(transaction, &one)).await
    };
    tokio::select! {
        ended = doomed => panic!("it kept its turn until it ended in {:?}", ended.err()),
        saved = bystander => drop(saved.unwrap()),
    }
}

#[tokio::test]
async fn an_unknown_outcome_is_not_run_again_and_can_be_learnt_later() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    put(&client, "rec/r0/g/x", "before").await;
    cluster.replicas().iter().for_each(|replica| cluster.pause(*replica).unwrap());

    let mut attempts = 0;
    let work = |transaction: Transaction| {
        attempts += 1;
        transaction.put("rec/r0/g/x", "maybe");
        async { Ok(()) }
    };
    let brief = Options { timeout: Duration::from_secs(1), ..Options::default() };
    let Err(Error::Unknown { header, .. }) = client.transact_with(brief, work).await else {
        panic!("paused replicas cannot have decided it")
    };
    assert_eq!(attempts, 1);

    cluster.replicas().iter().for_each(|replica| cluster.resume(*replica).unwrap());
    let successor = cluster.client(0).await;
    let outcome = until("it is decided", async || successor.outcome(&header).await.ok()).await;
    let expected = if outcome == Outcome::Aborted { "before" } else { "maybe" };
    assert_eq!(read(&successor, "rec/r0/g/x").await.as_deref(), Some(expected));
}

#[tokio::test]
async fn a_call_whose_time_is_up_ends_without_waiting_for_another_turn_of_its_thread() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let out_of_time = Options { timeout: Duration::ZERO, ..Options::default() };
    let call = client.transact_with(out_of_time, |transaction| async move {
        transaction.get("rec/r0/g/x").await
    });
    assert_eq!(call.now_or_never().unwrap().unwrap_err(), Outage::TimedOut.into());
}

#[tokio::test]
async fn a_strangers_key_gets_a_clear_error_even_with_a_doctored_charter() {
    let cluster = start(1);
    let key = SecretKey::from_seed([7; 32]);
    let refused = Client::connect(cluster.charter().clone(), &key).await;
    assert_eq!(refused.err(), Some(Error::Stranger));

    let mut terms = cluster.charter().terms().clone();
    terms.members[7].key = key.public();
    let stranger = Client::connect(Arc::new(Charter::new(terms).unwrap()), &key).await.unwrap();
    let error = stranger.get("rec/r0/g/x").await.unwrap_err();
    assert!(matches!(error, Error::Unavailable(Outage::Rejected(_))), "{error}");
}

#[tokio::test]
async fn a_denial_is_returned_only_if_what_led_to_it_was_true() {
    let cluster = start(1);
    let (payer, clerk) = (cluster.client(0).await, cluster.client(1).await);
    put(&payer, "rec/r0/g/source", "acct/m1/main").await;
    let pay = |transaction: Transaction| async move {
        let source = text(transaction.get("rec/r0/g/source").await?).unwrap();
        transaction.add(source, -10);
        transaction.add("acct/m7/main", 10);
        Ok(())
    };
    assert_eq!(run(&payer, pay).await.unwrap_err(), Violation::MayNotWrite.into());

    // The payer still remembers the old record, and its own check stops what follows from that.
    put(&clerk, "rec/r0/g/source", "acct/m0/main").await;
    run(&payer, pay).await.unwrap();
}

#[tokio::test]
async fn adds_that_overflow_between_them_are_denied_and_not_cut_short() {
    let cluster = start(1);
    let adds = |transaction: &Transaction| {
        [i64::MAX, 5, -i64::MAX].into_iter().for_each(|it| transaction.add("acct/m0/main", it));
    };
    let result = write(&cluster.client(0).await, patient(), adds).await;
    assert_eq!(result.unwrap_err(), Violation::Amount.into());
}

#[tokio::test]
async fn an_outage_after_a_conflict_is_waited_out_for_as_long_as_any_other() {
    const TIMEOUT: Duration = Duration::from_secs(20);
    let mut cluster = start(2);
    let (client, rival) = (cluster.client(0).await, &cluster.client(1).await);
    client.warm_up().await.unwrap();
    cluster.kill_together(&[0, 1, 2].map(|seat| replica(1, seat))).unwrap();
    // By the time that this is saved, the client has seen the three connections close.
    put(&client, "rec/r0/g/x", "before").await;

    let work = |transaction: Transaction| async move {
        if text(transaction.get("rec/r0/g/x").await?).unwrap() == "before" {
            put(rival, "rec/r0/g/x", "rival").await;
        } else {
            transaction.put("rec/r1/g/y", "in the shard that is down");
        }
        Ok::<_, Error>(())
    };
    let began = Instant::now();
    let result = client.transact_with(Options { timeout: TIMEOUT, ..patient() }, work).await;
    // A conflict leaves a transaction 60% of its time for attempts, and an outage 80%.
    assert!(began.elapsed() > TIMEOUT * 3 / 4, "{result:?} after {:?}", began.elapsed());
    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
}

#[tokio::test]
async fn a_remembered_record_cannot_keep_sending_a_transaction_to_a_shard_that_is_down() {
    let mut cluster = start(2);
    let (client, operator) = (cluster.client(0).await, cluster.client(1).await);
    client.warm_up().await.unwrap();
    cluster.kill_together(&[0, 1, 2].map(|seat| replica(1, seat))).unwrap();
    // By the time that this is saved, the client has seen the three connections close.
    put(&client, "rec/r0/g/route", "rec/r1/g/inbox").await;
    put(&operator, "rec/r0/g/route", "rec/r0/g/inbox").await;

    let deliver = |transaction: Transaction| async move {
        let inbox = text(transaction.get("rec/r0/g/route").await?).unwrap();
        transaction.put(inbox, "delivered");
        Ok(())
    };
    run(&client, deliver).await.unwrap();
}

#[tokio::test]
async fn a_function_that_uses_up_its_time_does_not_blame_the_replicas() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    client.learn_charter(PATIENCE).await.unwrap();
    for reads in [false, true] {
        let slow = |transaction: Transaction| async move {
            tokio::time::sleep(Duration::from_millis(3_100)).await;
            if reads {
                transaction.get("rec/r0/g/x").await?;
            }
            transaction.put("rec/r0/g/x", "late");
            Ok::<_, Error>(())
        };
        assert_eq!(client.transact(slow).await.unwrap_err(), Outage::Late.into());
    }
}

/// Three replicas can tell the balance, and cannot confirm it.
#[tokio::test]
#[ignore = "it times a call"]
async fn a_debit_that_seems_to_overdraw_keeps_to_its_timeout() {
    let cluster = start(1);
    let client = cluster.client(2).await;
    assert_eq!(client.counter("account/m2").await, Ok(0));
    (0..3).for_each(|seat| cluster.pause(replica(0, seat)).unwrap());
    let overdraw = |it: &Transaction| {
        it.add("account/m2", -100);
        it.add("account/m3", 100);
    };
    let (timeout, began) = (Duration::from_secs(2), Instant::now());
    let result = write(&client, Options { timeout, ..patient() }, overdraw).await;
    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    assert!(began.elapsed() < timeout, "{:?}", began.elapsed());
}

/// Runs `work` on what `key` holds, which is sealed. Its first attempt loses a race, so that the second asks
/// every replica. A rival makes its `change` just after that read.
async fn run_on_a_record_that_changes(
    cluster: &TestCluster,
    key: &str,
    change: impl Fn(&Transaction),
    work: impl Fn(&Transaction, &str),
) -> Result<String, Error> {
    let (client, rival, mut attempts) = (cluster.client(2).await, &cluster.client(2).await, 0);
    cluster.wait_until_sealed();
    let (change, work) = (&change, &work);
    let attempt = |transaction: Transaction| {
        attempts += 1;
        async move {
            let value = text(transaction.get(key).await?).unwrap();
            if attempts == 1 {
                transaction.get("rec/r0/g/hot").await?;
                put(rival, "rec/r0/g/hot", "rival").await;
            } else if attempts == 2 {
                write(rival, patient(), change).await?;
            }
            work(&transaction, &value);
            Ok(value)
        }
    };
    run(&client, attempt).await.map(|saved| saved.value)
}

/// The key was free for as long as the record named it.
#[tokio::test]
async fn a_key_that_was_chosen_from_a_record_that_has_since_changed_is_not_called_taken() {
    let (cluster, key) = (TestCluster::start(&with_tables(1, DROP_BOX)), "rec/r0/g/free");
    put(&cluster.client(0).await, key, "1").await;
    let remit = |it: &Transaction, free: &str| it.create(format!("remittance/m3/{free}"), "");
    let fill = |it: &Transaction| {
        remit(it, "1");
        it.put(key, "2");
    };
    assert_eq!(run_on_a_record_that_changes(&cluster, key, fill, remit).await, Ok("2".into()));
}

/// The account always held what was due.
#[tokio::test]
async fn a_debit_that_followed_from_a_record_that_has_since_changed_is_not_called_an_overdraft() {
    let (cluster, key) = (start(1), "rec/r0/g/due");
    let transfer = |it: &Transaction, [from, to]: [&str; 2], amount: i64| {
        it.add(format!("account/{from}"), -amount);
        it.add(format!("account/{to}"), amount);
    };
    let fund = |it: &Transaction| {
        transfer(it, ["m0", "m2"], 100);
        it.put(key, "100");
    };
    write(&cluster.client(0).await, patient(), fund).await.unwrap();
    let pay = |it: &Transaction, due: &str| transfer(it, ["m2", "m3"], due.parse().unwrap());
    let pay_most = |it: &Transaction| {
        pay(it, "90");
        it.put(key, "10");
    };
    assert_eq!(run_on_a_record_that_changes(&cluster, key, pay_most, pay).await, Ok("10".into()));
}

/// A call that has read what others change is stamped a little early, and so just before the new charter.
#[tokio::test]
async fn a_debit_that_is_made_as_its_limit_changes_is_not_called_an_overdraft() {
    let (cluster, key) = (start(1), "rec/r0/g/shared");
    let (client, rival) = (cluster.client(0).await, cluster.client(1).await);
    for value in ["first", "second"] {
        put(&rival, key, value).await;
        read(&client, key).await;
    }
    let lower_limit = |terms: &mut Terms| {
        let accounts = terms.tables.iter_mut().find(|it| it.pattern.starts_with("account/"));
        accounts.unwrap().credit.insert("insurer".into(), 1_000_000);
    };
    let client = &client;
    let pay = async {
        until("it has heard", async || (client.charter().version() > 1).then_some(())).await;
        let work = |transaction: Transaction| async move {
            transaction.get(key).await?;
            let begins = client.charter().begins() + Duration::from_millis(10);
            tokio::time::sleep(begins.since(client.now())).await;
            transaction.add("account/m0", -1);
            transaction.add("account/m2", 1);
            Ok(())
        };
        run(client, work).await.map(drop)
    };
    assert_eq!(tokio::join!(amend(&cluster, lower_limit), pay).1, Ok(()));
}

#[tokio::test]
async fn a_draft_that_comes_too_late_to_be_judged_is_no_conflict_and_is_denied_if_it_breaks_a_rule()
{
    let cluster = start(1);
    let client = cluster.client(0).await;
    let mut drafts = Vec::new();
    for (credit, expected) in
        [(1, Error::from(Outage::TimedOut)), (2, Violation::Unbalanced.into())]
    {
        let transfer = |transaction: Transaction| async move {
            transaction.add("acct/m0/main", -1);
            transaction.add("acct/m1/main", credit);
            Ok::<_, Error>(())
        };
        drafts.push((patiently(|| client.draft(transfer)).await.unwrap().1, expected));
    }
    cluster.wait_until_sealed();
    for (late, expected) in drafts {
        assert_eq!(client.submit(late).await.err(), Some(expected));
    }
}
