//! Rules on the time and on bodies, and choices that are appended, as a client meets them.

use futures::future::join_all;
use ledgerline_protocol::{Entry, Timestamp};

use super::*;
use crate::common::changes::amend;

const TABLES: &str = r#"
[[tables]]
pattern = "auth/{id}"
kind = "record"
group = ["id"]
read = ["anyone"]
write = ["anyone"]
fields = { state = "open | used", expires = "number" }
consults = { even = "auth/even", odd = "auth/odd" }

[tables.rules]
"in time" = "if state = 'used' then now < expires"
"the note is firm" = "if exists old then body = old.body"
"each second consults another record" = "now / 2 * 2 = now and not exists even or now / 2 * 2 < now and not exists odd"
"#;

fn second(ts: Timestamp) -> u64 {
    ts.0 / 1_000_000
}

fn is_denial_by(rule: &str, error: &Error) -> bool {
    error.to_string().ends_with(rule)
}

/// Uses one record over and over, until that is denied. A use that is followed by an opening in its batch counts too.
async fn use_until_expired(client: &Client, key: String, options: Options, expires: u64) {
    loop {
        for state in ["used", "open"] {
            let value = format!("state={state} expires={expires}\nnote");
            match write(client, options.clone(), |it| it.put(key.clone(), value.clone())).await {
                Ok(saved) => {
                    let ts = saved.commit.unwrap().proof.header.ts();
                    assert!(state == "open" || second(ts) < expires);
                }
                Err(error) => return assert!(is_denial_by("in time", &error), "{error}"),
            }
        }
    }
}

#[tokio::test]
async fn calls_alone_and_in_batches_are_saved_until_the_expiry_and_never_after() {
    let cluster = TestCluster::start(&with_tables(1, TABLES));
    let client = cluster.client(0).await;
    let expires = second(client.learn_time().await.unwrap()) + 5;
    let batched = Options { timeout: PATIENCE, ..Options::batched("auth/hot") };
    let alone = (0..8).map(|number| (format!("auth/{number}"), patient()));
    let calls = alone.chain(vec![("auth/hot".into(), batched); 8]);
    join_all(calls.map(|(key, options)| use_until_expired(&client, key, options, expires))).await;
    assert!(second(client.now()) + 1 >= expires);
}

#[tokio::test]
async fn a_repeat_after_the_expiry_is_told_that_it_was_saved() {
    let cluster = TestCluster::start(&with_tables(1, TABLES));
    let client = cluster.client(0).await;
    let options = || Options { timeout: PATIENCE, ..Options::idempotent("use") };
    let (expires, value) = loop {
        let expires = second(client.learn_time().await.unwrap()) + 3;
        let value = format!("state=used expires={expires}");
        match write(&client, options(), |it| it.put("auth/1", value.clone())).await {
            Ok(_) => break (expires, value),
            Err(error) => assert!(is_denial_by("in time", &error), "{error}"),
        }
    };
    while second(client.now()) <= expires {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let repeat = write(&client, options(), |it| it.put("auth/1", value.clone())).await;
    assert!(matches!(repeat, Err(Error::AlreadySaved { .. })), "{repeat:?}");
}

#[tokio::test]
async fn a_client_with_an_older_charter_uses_a_new_choice_and_keeps_a_long_body() {
    let cluster = TestCluster::start(&with_tables(1, TABLES));
    let (running, note) = (cluster.client(0).await, "x".repeat(900_000));
    let put = async |client: &Client, state: &str, note: &str| {
        let value = format!("state={state} expires=0\n{note}");
        write(client, patient(), |it| it.put("auth/1", value.clone())).await.map(drop)
    };
    put(&running, "open", &note).await.unwrap();
    assert!(put(&running, "void", &note).await.is_err());
    amend(&cluster, |terms| {
        terms.tables.last_mut().unwrap().fields.insert("state".into(), "open | used | void".into());
    })
    .await;
    cluster.wait_until_sealed();
    for client in [running, cluster.client(1).await] {
        put(&client, "void", &note).await.unwrap();
        let denial = put(&client, "open", &note[1..]).await.unwrap_err();
        assert!(is_denial_by("the note is firm", &denial), "{denial}");
    }

    // Its fields are not all that the rules need of it.
    let Ok(Entry::Record { stamp, .. }) = cluster.client(2).await.entry("auth/1").await else {
        panic!("it was written");
    };
    let presume = |it: Transaction| async move {
        let is_presumed = it.presume_unchanged("auth/1", stamp, "state=void expires=0").await?;
        it.get("auth/1").await.map(|_| is_presumed)
    };
    assert!(!cluster.client(3).await.transact_with(patient(), presume).await.unwrap().value);
}
