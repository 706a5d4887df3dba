//! A mirror among what its user has in and around the database.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use ledgerline_client::Transaction;

use super::{AWKWARD, assert_rows, catch_up, mirror, plan, table};
use crate::common::calls::{patient, put, write};
use crate::common::changes::amend;
use crate::common::databases::{Postgres, psql, query};
use crate::common::gateway::Running;
use crate::common::{TestCluster, assert_fails_with, eventually};

async fn with_one_record() -> (TestCluster, Postgres) {
    let cluster = TestCluster::start(&plan(1, AWKWARD));
    put(&cluster.client(0).await, "taken/1", "x").await;
    (cluster, Postgres::start())
}

/// The pooler has one session, which each client in turn finds as the last one left it.
#[tokio::test(flavor = "multi_thread")]
async fn mirrors_share_a_session_behind_a_pooler_and_leave_nothing_in_it() {
    let (cluster, postgres) = with_one_record().await;
    write(&cluster.client(0).await, patient(), |it| it.add("pg_class/debt", -5)).await.unwrap();
    let pooler = postgres.pooler();
    let databases = [pooler.url.clone()];
    for table in ["taken", "pg_class"] {
        catch_up(&cluster, &databases, &format!("--table {table}"));
        let left = "SELECT COUNT(*), current_setting('lock_timeout') FROM pg_prepared_statements";
        assert_rows(&databases, left, &["0|0"]);
    }
    assert_rows(&databases, "SELECT a.id, b.id FROM taken a, ledgerline_pg_class b", &["1|debt"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_types_name_is_taken_and_a_record_that_an_index_refuses_stops_no_other() {
    let (cluster, postgres) = with_one_record().await;
    let (databases, client) = ([postgres.create("mirror", "")], cluster.client(0).await);
    assert_rows(&databases, "CREATE TYPE taken AS ENUM ('mine')", &[]);
    catch_up(&cluster, &databases, "--table taken");
    assert_rows(&databases, "CREATE INDEX bodies ON ledgerline_taken (_body)", &[]);

    let long = Vec::from_iter((0..4_000).map(|_| rand::random::<u8>()));
    let writes = |it: &Transaction| {
        it.put("taken/1", long.clone());
        (2..5).for_each(|id| it.put(format!("taken/{id}"), "x"));
    };
    write(&client, patient(), writes).await.unwrap();
    let output = mirror(&cluster, &databases[0], "--table taken --once").output().unwrap();
    assert_fails_with(&output, "refuses 1 of the records of taken");
    let state = "SELECT complete, place::json ->> 'refused', (SELECT COUNT(*) FROM ledgerline_taken) FROM ledgerline_tables";
    assert_rows(&databases, state, &[r#"0|{"taken/1":"54000"}|3"#]);

    assert_rows(&databases, "DROP INDEX bodies", &[]);
    catch_up(&cluster, &databases, "--table taken");
    assert_rows(&databases, state, &["1|{}|4"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_column_waits_for_a_report_and_holds_up_no_other_reader() {
    let (cluster, postgres) = with_one_record().await;
    let databases = [postgres.create("mirror", "")];
    catch_up(&cluster, &databases, "--table taken");
    let mut report =
        psql(&databases[0]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    report.stdin.as_ref().unwrap().write_all(b"BEGIN; SELECT id FROM taken;\n").unwrap();
    assert_eq!(
        BufReader::new(report.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap(),
        "1"
    );

    let fields = [("note".into(), "optional word".into())];
    amend(&cluster, |it| table(it, "taken").fields = fields.clone().into()).await;
    let _mirror = Running::start(&mut mirror(&cluster, &databases[0], "--table taken"));
    let waiting = "SELECT 1 FROM pg_locks WHERE mode = 'AccessExclusiveLock' AND NOT granted";
    eventually("the mirror asks for the lock", || query(&databases[0], waiting).unwrap() == ["1"]);
    assert_rows(&databases, "SET lock_timeout = '60s'; SELECT id FROM taken", &["1"]);

    drop(report.stdin.take());
    report.wait().unwrap();
    eventually("it has the column", || query(&databases[0], "SELECT note FROM taken").is_ok());
}

/// The trigger stands for millions of rows, by making the first statement that deletes outlast a step.
#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_is_slow_to_empty_is_emptied_in_several_steps() {
    let (cluster, postgres) = with_one_record().await;
    let databases = [postgres.create("mirror", "")];
    let writes = |it: &Transaction| (2..=600).for_each(|id| it.put(format!("taken/{id}"), "x"));
    write(&cluster.client(0).await, patient(), writes).await.unwrap();
    catch_up(&cluster, &databases, "--table taken");
    let slowly = "CREATE TABLE steps (id BIGINT);
        CREATE FUNCTION slowly() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
            PERFORM pg_sleep(6) WHERE NOT EXISTS (SELECT FROM steps);
            INSERT INTO steps VALUES (txid_current()); RETURN NULL; END';
        CREATE TRIGGER slowly AFTER DELETE ON taken EXECUTE FUNCTION slowly();
        UPDATE ledgerline_tables SET place = replace(place, '\"following\"', '\"unlisted\"')";
    assert_rows(&databases, slowly, &[]);
    catch_up(&cluster, &databases, "--table taken");
    let sql = "SELECT COUNT(DISTINCT id), (SELECT COUNT(*) FROM taken) FROM steps";
    assert_rows(&databases, sql, &["2|600"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn times_in_sqlite_are_text_even_in_a_mirror_that_an_earlier_release_made() {
    let cluster = TestCluster::start(&plan(1, AWKWARD));
    put(&cluster.client(0).await, "taken/1", "x").await;
    let databases = [cluster.dir().join("a.db").display().to_string()];
    let in_the_past = "SELECT COUNT(*) FROM taken, ledgerline_tables WHERE _written_at < '9999' AND as_of < '9999'";
    let as_it_was = r#"PRAGMA writable_schema = ON; UPDATE sqlite_master SET sql = replace(replace(sql,
        '"_written_at" TEXT', '"_written_at" TIMESTAMPTZ'), 'as_of     TEXT', 'as_of     TIMESTAMPTZ')"#;
    for _ in ["new", "earlier"] {
        catch_up(&cluster, &databases, "--table taken");
        assert_rows(&databases, in_the_past, &["1"]);
        assert_rows(&databases, "PRAGMA integrity_check", &["ok"]);
        assert_rows(&databases, as_it_was, &[]);
        assert_rows(&databases, in_the_past, &["0"]);
    }
}
