//! A payment under one idempotency key is made once.

use futures::future::join_all;

use super::*;

async fn pay(client: &Client, invoice: &str) -> Result<Saved<()>, Error> {
    let options = Options { timeout: PATIENCE, ..Options::idempotent(invoice) };
    let transfer = |transaction: &Transaction| {
        transaction.add(format!("acct/{}/main", client.name()), -10);
        transaction.add("acct/m7/main", 10);
    };
    write(client, options, transfer).await
}

#[tokio::test]
async fn of_concurrent_duplicates_one_is_saved_and_the_others_get_its_proof() {
    let cluster = start(2);
    let clients = join_all([0; 5].map(|member| cluster.client(member))).await;
    let results = join_all(clients.iter().map(|client| pay(client, "invoice 1"))).await;

    let [saved] = results.iter().flatten().collect::<Vec<_>>()[..] else { panic!("{results:?}") };
    for error in results.iter().filter_map(|result| result.as_ref().err()) {
        let Error::AlreadySaved { proof: Some(proof) } = error else { panic!("{error:?}") };
        assert_eq!(proof.header, saved.expect_commit().proof.header);
    }
    assert_eq!(clients[0].counter("acct/m7/main").await, Ok(10));

    pay(&clients[0], "invoice 2").await.unwrap();
    pay(&cluster.client(1).await, "invoice 1").await.unwrap();
    assert_eq!(clients[0].counter("acct/m7/main").await, Ok(30));
}

/// Dropping a runtime ends its client as a crash would: at any point, with no word to anyone.
#[test]
fn a_payment_that_is_repeated_after_a_crash_is_made_once() {
    let cluster = start(2);
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    for turns in 0..20 {
        let invoice = format!("invoice {turns}");
        runtime().block_on(async {
            let client = cluster.client(0).await;
            client.warm_up().await.unwrap();
            let crash = async {
                for _ in 0..turns {
                    std::thread::sleep(Duration::from_micros(300));
                    tokio::task::yield_now().await;
                }
            };
            tokio::select! {
                result = pay(&client, &invoice) => drop(result.unwrap()),
                () = crash => {}
            }
        });
        runtime().block_on(async {
            let client = cluster.client(0).await;
            let result = pay(&client, &invoice).await;
            assert!(
                matches!(result, Ok(_) | Err(Error::AlreadySaved { proof: Some(_) })),
                "{result:?}"
            );
            assert_eq!(client.counter("acct/m7/main").await, Ok(10 * (turns + 1)));
        });
    }
}

#[tokio::test]
async fn a_repeat_is_recognized_even_if_the_first_run_makes_its_closure_fail() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let settle = |transaction: Transaction| async move {
        let paid = transaction.get("rec/r0/g/paid").await?.is_some();
        transaction.put("rec/r0/g/paid", "yes");
        anyhow::ensure!(!paid, "it is paid already");
        Ok(())
    };
    let options =
        Options { timeout: PATIENCE, ..Options::idempotent("claim 1").with_request("settle") };
    client.transact_with(options.clone(), settle).await.unwrap();
    let error = client.transact_with(options, settle).await.unwrap_err();
    assert!(matches!(error.downcast_ref(), Some(Error::AlreadySaved { .. })), "{error}");
}

#[tokio::test]
async fn a_repeat_is_recognized_even_if_the_first_run_makes_it_break_a_rule() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let register = |transaction: Transaction| async move {
        transaction.get("once/r0/g/deed").await?;
        transaction.put("once/r0/g/deed", "mine");
        Ok::<_, Error>(())
    };
    let options =
        Options { timeout: PATIENCE, ..Options::idempotent("deed 1").with_request("mine") };
    client.transact_with(options.clone(), register).await.unwrap();
    let error = client.transact_with(options, register).await.unwrap_err();
    assert!(matches!(error, Error::AlreadySaved { .. }), "{error}");
}

#[tokio::test]
async fn a_key_that_comes_with_another_request_is_refused() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let options = |key| Options { timeout: PATIENCE, ..Options::idempotent(key) };
    let first = pay(&client, "invoice").await.unwrap();
    let other = write(&client, options("invoice"), |it| it.put("rec/r0/g/1", "x")).await;
    let Err(Error::KeyReused { proof: Some(proof) }) = other else { panic!("{other:?}") };
    assert_eq!(proof.header, first.expect_commit().proof.header);

    // What this writes differs from one run to the next, so it must say what it is for.
    let append = async |options| {
        let append = |transaction: Transaction| async move {
            let before = transaction.get("rec/r0/g/1").await?.unwrap_or("".into());
            transaction.put("rec/r0/g/1", [&before[..], b"x"].concat());
            Ok::<_, Error>(())
        };
        client.transact_with(options, append).await.err()
    };
    let asking = |request| options("note").with_request(request);
    assert_eq!(append(options("note")).await, Some(Error::RequestUnstated));
    assert_eq!(append(asking("one")).await, None);
    assert!(matches!(append(asking("one")).await, Some(Error::AlreadySaved { .. })));
    assert!(matches!(append(asking("two")).await, Some(Error::KeyReused { .. })));
    assert_eq!(client.get("rec/r0/g/1").await, Ok(Some("x".into())));
}

#[tokio::test]
async fn a_repeat_whose_function_fails_is_not_called_another_request() {
    #[derive(Debug)]
    enum Failure {
        Ledger(Error),
        Own,
    }
    impl From<Error> for Failure {
        fn from(error: Error) -> Failure {
            Failure::Ledger(error)
        }
    }
    let cluster = TestCluster::start(&Plan::default());
    let client = cluster.client(0).await;
    let pay = async |is_billing_system_up: bool| {
        let work = |transaction: Transaction| async move {
            let amount = is_billing_system_up.then_some(120).ok_or(Failure::Own)?;
            transaction.add("acct/m0/main", -amount);
            transaction.add("acct/m7/main", amount);
            Ok::<_, Failure>(())
        };
        let options = Options { timeout: PATIENCE, ..Options::idempotent("invoice 17") };
        client.transact_with(options, work).await.map(drop)
    };
    pay(true).await.unwrap();
    match pay(false).await {
        Err(Failure::Own | Failure::Ledger(Error::AlreadySaved { .. })) => {}
        Err(Failure::Ledger(error)) => panic!("{error}"),
        Ok(()) => panic!("it was saved twice"),
    }
}

#[tokio::test]
async fn a_create_is_no_repeat_of_a_put_and_no_key_is_empty() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let save = async |name: &str, creates: bool| {
        let (key, options) = (
            format!("rec/r0/g/x{name}"),
            Options { timeout: PATIENCE, ..Options::idempotent(name) },
        );
        let one =
            |it: &Transaction| if creates { it.create(&*key, "x") } else { it.put(&*key, "x") };
        write(&client, options, one).await.err()
    };
    assert_eq!([save("put", false).await, save("create", true).await], [None, None]);
    assert!(matches!(save("put", true).await, Some(Error::KeyReused { .. })));
    for (name, creates) in [("put", false), ("create", true), ("create", false)] {
        assert!(matches!(save(name, creates).await, Some(Error::AlreadySaved { .. })));
    }
    assert_eq!(save("", false).await, Some(Error::EmptyIdempotencyKey));
}

/// A twin is new data, which a full shard would refuse.
#[tokio::test(flavor = "multi_thread")]
async fn a_keyed_delete_stores_nothing_but_its_key() {
    let cluster = crate::common::TestCluster::start(&ledgerline_cluster::Plan::new(2, 8));
    let client = cluster.client(0).await;
    let options = Options { timeout: crate::common::PATIENCE, ..Options::idempotent("delete") };
    let work = |it: Transaction| async move {
        ["rec/r0/g/1", "rec/r1/g/1"].into_iter().for_each(|key| it.delete(key));
        Ok::<_, Error>(())
    };
    let parts = client.transact_with(options, work).await.unwrap().commit.unwrap().submission.parts;
    assert_eq!(parts.iter().flat_map(|(_, part)| part.writes()).count(), 3);
}
