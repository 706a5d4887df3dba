//! `ledgerline mirror --table`, on real databases and real clusters with a liar in every shard.

mod model;
mod surroundings;

use std::process::Command;

use ledgerline_client::Transaction;
use ledgerline_cluster::Plan;
use ledgerline_protocol::{Level, TableTerms, Terms, Timing};

use crate::common::calls::{patient, put, write};
use crate::common::changes::amend;
use crate::common::databases::{Postgres, query};
use crate::common::{
    BINARY, PATIENCE, TestCluster, assert_fails_with, examples, printed_by, replica,
};

fn plan(shards: u16, tables: &str) -> Plan {
    let mut plan =
        Plan::new(shards, 8).with_liars(|it| ["forge", "stale"][usize::from(it.0)].into());
    plan.tables.extend(TableTerms::from_toml(tables).unwrap());
    plan
}

fn both(cluster: &TestCluster, postgres: &Postgres) -> [String; 2] {
    [cluster.dir().join("mirror.db").display().to_string(), postgres.create("mirror", "")]
}

fn mirror(cluster: &TestCluster, database: &str, words: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(["mirror", database]).args(words.split(' '));
    command.arg("--charter").arg(cluster.charter_path());
    command.arg(format!("--timeout={}s", PATIENCE.as_secs()));
    command
}

fn catch_up(cluster: &TestCluster, databases: &[String], words: &str) {
    let run = |it| printed_by(&mirror(cluster, it, words).arg("--once").output().unwrap());
    std::thread::scope(|scope| databases.iter().for_each(|it| _ = scope.spawn(|| run(it))));
}

fn table<'a>(terms: &'a mut Terms, name: &str) -> &'a mut TableTerms {
    terms.tables.iter_mut().find(|it| it.name() == name).unwrap()
}

#[track_caller]
fn assert_rows(databases: &[String], sql: &str, rows: &[&str]) {
    databases.iter().for_each(|it| assert_eq!(query(it, sql).unwrap(), rows, "in {it}"));
}

#[test]
fn the_page_on_sql() {
    examples::check("docs/build/sql.md", tempfile::tempdir().unwrap().path(), &[]);
}

#[test]
fn without_harbors_tables_a_mirror_asks_for_a_table_and_makes_no_database() {
    let cluster = TestCluster::start(&Plan::default());
    let database = cluster.dir().join("mirror.db");
    let output = mirror(&cluster, database.to_str().unwrap(), "--once").output().unwrap();
    assert_fails_with(
        &output,
        "no tables of Harbor's, so it has no claims: name a table with --table",
    );
    assert!(!database.exists());
}

const AWKWARD: &str = r#"
[[tables]]
pattern = "excluded/{value}/{VALUE}/{_key}/{a\"); DROP TABLE taken; -- $1 ?}"
kind = "record"
group = ["value"]
read = ["anyone"]
write = ["anyone"]
fields = { Value = "number", xmin = "word", fees = "prices", sizes = "list of number", tags = "list of word" }

[[tables]]
pattern = "taken/{id}"
kind = "record"
group = ["id"]
read = ["anyone"]
write = ["anyone"]

[[tables]]
pattern = "pg_class/{id}"
kind = "counter"
group = ["id"]
read = ["insurer"]
write = ["insurer"]
"#;

#[tokio::test(flavor = "multi_thread")]
async fn every_name_stays_text_and_every_value_is_exact() {
    let (cluster, postgres) = (TestCluster::start(&plan(1, AWKWARD)), Postgres::start());
    let (databases, client) = (both(&cluster, &postgres), cluster.client(0).await);
    let own = "CREATE TABLE taken (mine TEXT); INSERT INTO taken VALUES ('kept')";
    std::fs::write(&databases[0], "").unwrap();
    assert_rows(&databases, own, &[]);
    let huge = "9".repeat(37);
    let fields = format!(r#"Value={huge} xmin=007 fees=a:b:1,"\:{huge} sizes=3,1 tags=',1e3"#);
    let writes = |it: &Transaction| {
        it.put("excluded/1/02/é/');--", [fields.as_bytes(), b"\n\0\xff"].concat());
        it.put("excluded/2/b/c/d", "Value=5 xmin=null fees= sizes=0 tags=x");
        it.put("taken/old", "note=body");
        it.add("pg_class/debt", -5);
    };
    write(&client, patient(), writes).await.unwrap();
    let words = "--table excluded --table taken --table pg_class";
    catch_up(&cluster, &databases, words);

    let sql = r#"SELECT value, "VALUE_2", _key_2, "a""); DROP TABLE taken; -- $1 ?", "Value_3", xmin_2,
        fees ->> 'a:b', sizes ->> 0, tags ->> 1, length(_body) FROM excluded"#;
    let first = format!("1|02|é|');--|{huge}|007|1|3|1e3|2");
    assert_rows(&databases, sql, &[&first, "2|b|c|d|5|null||0||0"]);
    assert_rows(&databases, r#"SELECT value FROM excluded WHERE "Value_3" < 10"#, &["2"]);
    let has_huge = format!("SELECT value FROM excluded WHERE CAST(fees AS TEXT) LIKE '%{huge}%'");
    assert_rows(&databases, &has_huge, &["1"]);
    assert_rows(&databases, "SELECT id, _total + 1 FROM ledgerline_pg_class", &["debt|-4"]);
    assert_rows(&databases, "SELECT * FROM taken", &["kept"]);

    // What was all body stays so, whether it was loaded before the amendment or after.
    amend(&cluster, |it| {
        table(it, "taken").fields = [("note".into(), "optional word".into())].into()
    })
    .await;
    put(&cluster.client(0).await, "taken/new", "note=field").await;
    for _ in 0..2 {
        catch_up(&cluster, &databases, words);
        let sql = "SELECT id, note, length(_body) FROM ledgerline_taken";
        assert_rows(&databases, sql, &["new|field|0", "old||9"]);
        assert_rows(&databases, "DROP TABLE ledgerline_taken", &[]);
    }
}

/// In steps of one record, the long table's listing outlasts many seals, which the empty one follows.
#[tokio::test(flavor = "multi_thread")]
async fn tables_that_are_mirrored_once_end_at_one_moment() {
    let timing = Timing { epoch_ms: 250, ..Timing::default() };
    let cluster = TestCluster::start(&Plan { timing, ..plan(1, AWKWARD) });
    let databases = [cluster.dir().join("a.db").display().to_string()];
    let writes = |it: &Transaction| (0..300).for_each(|id| it.put(format!("taken/{id}"), "x"));
    write(&cluster.client(0).await, patient(), writes).await.unwrap();
    catch_up(&cluster, &databases, "--table taken --table pg_class --batch 1");
    let sql = "SELECT COUNT(DISTINCT as_of), SUM(complete), (SELECT COUNT(*) FROM taken) FROM ledgerline_tables";
    assert_rows(&databases, sql, &["1|2|300"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_takes_the_name_of_a_dropped_one_is_left_alone() {
    let (cluster, postgres) = (TestCluster::start(&plan(1, AWKWARD)), Postgres::start());
    let databases = both(&cluster, &postgres);
    put(&cluster.client(0).await, "taken/1", "x").await;
    catch_up(&cluster, &databases, "--table taken");
    let own = "DROP TABLE taken; CREATE TABLE taken (mine TEXT); INSERT INTO taken VALUES ('kept')";
    assert_rows(&databases, own, &[]);
    for _ in 0..2 {
        catch_up(&cluster, &databases, "--table taken");
        let sql =
            "SELECT sql_name, complete, id, mine FROM ledgerline_tables, ledgerline_taken, taken";
        assert_rows(&databases, sql, &["ledgerline_taken|1|1|kept"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn so_is_one_that_was_made_from_the_dropped_one_or_has_only_its_key() {
    let (cluster, postgres) = (TestCluster::start(&plan(1, AWKWARD)), Postgres::start());
    let databases = both(&cluster, &postgres);
    put(&cluster.client(0).await, "taken/1", "x").await;
    catch_up(&cluster, &databases, "--table taken");
    let lookalikes = [
        ("taken", "AS SELECT * FROM taken WHERE id = '2'", "ledgerline_taken"),
        ("ledgerline_taken", "(_key TEXT PRIMARY KEY)", "ledgerline_taken_2"),
    ];
    for (old, shape, new) in lookalikes {
        let own =
            format!("CREATE TABLE own {shape}; DROP TABLE {old}; ALTER TABLE own RENAME TO {old}");
        assert_rows(&databases, &own, &[]);
        catch_up(&cluster, &databases, "--table taken");
        let sql = format!(
            "SELECT sql_name, id, (SELECT COUNT(*) FROM {old}) FROM ledgerline_tables, {new}"
        );
        assert_rows(&databases, &sql, &[&format!("{new}|1|0")]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn what_cannot_be_mirrored_is_refused_and_changes_nothing() {
    let cluster = TestCluster::at_level(&plan(1, AWKWARD), Level::SECOND);
    let file = cluster.dir().join("mirror.db");
    let databases = [file.display().to_string()];
    let run = |words| mirror(&cluster, &databases[0], words).output().unwrap();
    let refusal = |words| {
        let output = run(words);
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(refusal("--table taken").contains("level 3"));
    amend(&cluster, |terms| terms.level = Level::THIRD).await;
    assert!(refusal("--table taken --table missing").contains("taken/{id}"));
    assert!(refusal("--table taken/1").contains("taken/{id}"));
    assert!(refusal("--table pg_class --as m7").contains("is read by: insurer"));
    assert!(!file.exists());

    put(&cluster.client(0).await, "taken/1", "x").await;
    catch_up(&cluster, &databases, "--table taken");
    assert_fails_with(&run("--table taken --as m1"), "it is m0's mirror");
    amend(&cluster, |it| table(it, "taken").read = vec!["hospital".into()]).await;
    assert!(refusal("--table taken").contains("denied"));
    assert_rows(&databases, "SELECT complete, id FROM ledgerline_tables, taken", &["1|1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_that_was_stopped_for_longer_than_the_feed_is_kept_loads_again() {
    let timing = Timing { epoch_ms: 250, retention_epochs: 24, ..Timing::default() };
    let cluster = TestCluster::start(&Plan { timing, ..plan(1, AWKWARD) });
    let (databases, client) =
        ([cluster.dir().join("a.db").display().to_string()], cluster.client(0).await);
    put(&client, "taken/1", "x").await;
    catch_up(&cluster, &databases, "--table taken");
    let replace = |it: &Transaction| {
        it.delete("taken/1");
        it.put("taken/2", "x");
    };
    let replaced = write(&client, patient(), replace).await.unwrap().at;
    let honest = Vec::from_iter(replica(0, 0).peers());
    cluster.wait_until_sealed_by(&honest);
    let is_pruned = async || {
        let before = cluster.charter().epoch_of(replaced) - 1;
        let changes = client.snapshot().await.ok()?.changes_after("taken", before, 9).await;
        (changes == Err(ledgerline_client::Error::CursorExpired)).then_some(())
    };
    crate::common::calls::until("the history is pruned", is_pruned).await;
    catch_up(&cluster, &databases, "--table taken");
    assert_rows(&databases, "SELECT id FROM taken", &["2"]);
}
