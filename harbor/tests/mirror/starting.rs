//! A mirror's first steps, when its database is down, its twin starts too, or there is much to load.

use std::time::Duration;

use ledgerline_mirror::Claims;

use super::{Setting, catch_up_all, plan};
use crate::common::databases::query;
use crate::common::printed_by;

#[tokio::test(flavor = "multi_thread")]
async fn mirror_one_that_starts_while_its_database_is_down_waits_for_it() {
    let mut setting = Setting::start(&plan(8)).await;
    let [_, mirror] = setting.mirrors(&setting.office.exchange.hospital);
    setting.office.begin(0..1).await;
    setting.postgres.stop();
    let _running = mirror.start(&[]);
    tokio::time::sleep(Duration::from_secs(3)).await;
    setting.postgres.recover();
    mirror.wait_until_exact(&setting.office).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_whose_database_is_read_only_as_in_a_failover() {
    let setting = Setting::start(&plan(8)).await;
    let hospital = &setting.office.exchange.hospital;
    let [_, mirror] = setting.mirrors(hospital);
    query(&mirror.database, "ALTER ROLE CURRENT_USER SET default_transaction_read_only = on")
        .unwrap();
    let database: ledgerline_mirror::Database = mirror.database.parse().unwrap();
    let opened = ledgerline_mirror::Mirror::open(
        hospital.clone(),
        database.clone(),
        std::num::NonZeroUsize::MIN,
        Claims::default(),
    );
    assert!(opened.await.is_err_and(|error| database.is_away(&error)));
}

/// Without the limit, the mirror would wait for two minutes.
#[tokio::test(flavor = "multi_thread")]
async fn a_silent_server_is_given_up_after_the_connect_timeout() {
    let setting = Setting::start(&plan(8)).await;
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("postgres://office@{}/db?connect_timeout=1", silent.local_addr().unwrap());
    let database: ledgerline_mirror::Database = url.parse().unwrap();
    let hospital = setting.office.exchange.hospital.clone();
    let opening = ledgerline_mirror::Mirror::open(
        hospital,
        database.clone(),
        std::num::NonZeroUsize::MIN,
        Claims::default(),
    );
    let opened = tokio::time::timeout(Duration::from_secs(100), opening).await.unwrap();
    assert!(opened.is_err_and(|error| database.is_away(&error)));
}

/// A session that waited for longer would outlive its mirror's patience, and each new attempt would add another.
#[tokio::test(flavor = "multi_thread")]
async fn the_server_waits_for_a_lock_no_longer_than_the_mirror_does() {
    const NOTING: &str = "
        CREATE TABLE noted (setting TEXT PRIMARY KEY);
        CREATE FUNCTION note() RETURNS trigger AS $$ BEGIN
            INSERT INTO noted VALUES (current_setting('lock_timeout')) ON CONFLICT DO NOTHING; RETURN NEW;
        END $$ LANGUAGE plpgsql;
        CREATE TRIGGER note BEFORE INSERT ON claims FOR EACH ROW EXECUTE FUNCTION note()";
    let setting = Setting::start(&plan(8)).await;
    let [_, mirror] = setting.mirrors(&setting.office.exchange.hospital);
    mirror.catch_up();
    query(&mirror.database, NOTING).unwrap();
    setting.office.begin(0..1).await;
    mirror.catch_up();
    assert_eq!(query(&mirror.database, "SELECT setting FROM noted").unwrap(), ["2min"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn mirrors_that_start_together_on_an_empty_database_take_turns() {
    let setting = Setting::start(&plan(8)).await;
    setting.office.begin(0..4).await;
    let mirrors = setting.mirrors(&setting.office.exchange.hospital);
    catch_up_all(&Vec::from_iter(mirrors.iter().cycle().take(8).cloned()));
    for mirror in &mirrors {
        mirror.assert_exact(&setting.office).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn so_they_do_whatever_the_servers_default_isolation_is() {
    let setting = Setting::start(&plan(8)).await;
    setting.office.begin(0..4).await;
    let [_, mirror] = setting.mirrors(&setting.office.exchange.hospital);
    query(&mirror.database, "ALTER ROLE office SET default_transaction_isolation = 'serializable'")
        .unwrap();
    catch_up_all(&vec![mirror.clone(); 6]);
    mirror.assert_exact(&setting.office).await;
}

/// A quarter of a second for each row stands in for documents that would fill 36 GB.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it takes over two minutes"]
async fn a_step_that_outlasts_its_snapshot_is_taken_again_in_smaller_ones() {
    const SLOW: &str = "
        CREATE FUNCTION slow() RETURNS trigger AS 'BEGIN PERFORM pg_sleep(0.25); RETURN NEW; END' LANGUAGE plpgsql;
        CREATE TRIGGER slow BEFORE INSERT ON claims FOR EACH ROW EXECUTE FUNCTION slow()";
    let setting = Setting::start(&plan(8)).await;
    let [_, mirror] = setting.mirrors(&setting.office.exchange.insurer);
    mirror.catch_up();
    query(&mirror.database, SLOW).unwrap();
    for first in (0..280).step_by(40) {
        setting.office.begin(first..first + 40).await;
    }
    setting.cluster.wait_until_sealed();
    printed_by(&mirror.command(&["--once", "--batch", "280"]).output().unwrap());
    mirror.assert_exact(&setting.office).await;
}
