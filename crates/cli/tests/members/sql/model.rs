//! The invariant: whenever a mirror says that it is complete, it has exactly what its member could read at `as_of`.
//!
//! A writer keeps a model of all that it saves, and a reader samples both databases, while everything else changes
//! in an order that the seed picks. `MIRROR_SEED` names another seed.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Child;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use ledgerline_client::{Charter, Client, Timestamp};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::common::changes::now;
use crate::common::{eventually, splits};

const NAMES: [&str; 2] = ["log", "order"];

fn tables() -> String {
    let table = |(name, kind)| {
        format!(
            r#"[[tables]]
            pattern = "{name}/{{owner}}/{{id}}"
            kind = "{kind}"
            group = ["id"]
            read = ["anyone"]
            write = ["anyone"]
            fields = {{ cents = "number" }}
            "#
        )
    };
    NAMES.into_iter().zip(["write-once", "record"]).map(table).collect()
}

/// The cells `owner`, `id`, `cents`, `_key`, `_written_at`, `_transaction` and `note`.
type Row = Vec<String>;

/// What was saved at each time: a key, and its row unless it was deleted.
type History = Vec<(Timestamp, String, Option<Row>)>;

async fn keep_writing(client: Client, seed: u64, stop: Arc<AtomicBool>) -> History {
    let (mut dice, mut history) = (Xoshiro256PlusPlus::seed_from_u64(seed), History::new());
    while !stop.load(Ordering::Relaxed) {
        let charter = client.charter().at(now() - Duration::from_secs(2));
        let has_notes = charter.layout("order").unwrap().fields().count() > 1;
        let mut writes = BTreeMap::new();
        for _ in 0..dice.random_range(1..8) {
            let (owner, cents) = (dice.random_range(0..2), dice.random_range(0..1_000));
            let note = if has_notes && dice.random_bool(0.5) {
                format!("n{cents}")
            } else {
                String::new()
            };
            match dice.random_range(0..8) {
                0 => writes
                    .insert(format!("log/m{owner}/{}", dice.random::<u64>()), Some((cents, note))),
                roll => {
                    let key = format!("order/m{owner}/{}", dice.random_range(0..60));
                    writes.insert(key, (roll > 2).then_some((cents, note)))
                }
            };
        }
        let all = |it: &Transaction| {
            for (key, written) in &writes {
                let value = written.as_ref().map(|(cents, note)| match note.is_empty() {
                    true => format!("cents={cents}"),
                    false => format!("cents={cents} note={note}"),
                });
                match value {
                    Some(value) if key.starts_with("log") => it.create(key.as_str(), value),
                    Some(value) => it.put(key.as_str(), value),
                    None => it.delete(key.as_str()),
                }
            }
        };
        let stamp =
            write(&client, patient(), all).await.unwrap().commit.unwrap().proof.header.stamp();
        for (key, written) in writes {
            let row = written.map(|(cents, note)| {
                let rest = [
                    cents.to_string(),
                    key.clone(),
                    stamp.ts.0.to_string(),
                    stamp.id.to_string(),
                    note,
                ];
                key.split('/').skip(1).map(String::from).chain(rest).collect()
            });
            history.push((stamp.ts, key, row));
        }
        tokio::time::sleep(Duration::from_millis(dice.random_range(20..150))).await;
    }
    history
}

/// A table that said that it was complete.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Sample {
    as_of: Timestamp,
    table: &'static str,
    rows: BTreeSet<Row>,
}

fn time(text: &str) -> Timestamp {
    humantime::parse_rfc3339(text).unwrap().into()
}

impl Sample {
    fn take(database: &str, table: &'static str) -> Option<Sample> {
        let sql = format!(
            r#"SELECT as_of, it.* FROM ledgerline_tables LEFT JOIN "{table}" AS it ON true
               WHERE name = '{table}' AND complete"#
        );
        let lines = query(database, &sql).ok()?;
        let row = |line: &String| {
            let mut cells = Vec::from_iter(line.split('|').skip(1).map(String::from));
            cells.remove(4);
            cells.resize(7, String::new());
            cells[4] = time(Some(&cells[4]).filter(|it| !it.is_empty())?).0.to_string();
            Some(cells)
        };
        let as_of = time(lines.first()?.split('|').next()?);
        Some(Sample { as_of, table, rows: lines.iter().filter_map(row).collect() })
    }

    fn check(&self, history: &History, chain: &Charter) {
        let terms = chain.at(self.as_of - Duration::from_micros(1)).terms();
        let reads_all =
            terms.tables.iter().any(|it| it.name() == self.table && it.read == ["anyone"]);
        let prefix = format!("{}/{}", self.table, if reads_all { "" } else { "m0/" });
        let due =
            history.iter().filter(|(at, key, _)| *at < self.as_of && key.starts_with(&prefix));
        let due = BTreeMap::from_iter(due.map(|(_, key, row)| (key, row.clone())));
        let due = BTreeSet::from_iter(due.into_values().flatten());
        let (lacking, extra) =
            (due.difference(&self.rows).next(), self.rows.difference(&due).next());
        assert_eq!((lacking, extra), (None, None), "{} as of {:?}", self.table, self.as_of);
    }
}

/// A mirror's process, which is killed when this is dropped.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let ended = self.0.try_wait().unwrap();
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
        assert!(ended.is_none() || std::thread::panicking(), "a mirror gave up: {ended:?}");
    }
}

#[derive(Clone, Copy, Debug)]
enum Upset {
    Split,
    NewField,
    Grants,
    ReplicasRestart,
    PostgresCrashes,
    /// They begin again after a seal, in steps so small that they are often part of the way.
    MirrorsAreKilled,
}

#[tokio::test(flavor = "multi_thread")]
async fn a_complete_mirror_is_exact_whatever_else_goes_on() {
    use Upset::*;
    let seed = std::env::var("MIRROR_SEED").map_or(1, |it| it.parse().unwrap());
    let mut dice = Xoshiro256PlusPlus::seed_from_u64(seed);
    let (mut cluster, mut postgres) = (TestCluster::start(&plan(2, &tables())), Postgres::start());
    let (databases, stop) = (both(&cluster, &postgres), Arc::new(AtomicBool::new(false)));
    let writer = tokio::spawn(keep_writing(cluster.client(1).await, seed, stop.clone()));
    let sampler = std::thread::spawn({
        let (databases, stop, mut samples) = (databases.clone(), stop.clone(), BTreeSet::new());
        move || {
            while !stop.load(Ordering::Relaxed) {
                samples.extend(
                    databases
                        .iter()
                        .flat_map(|it| NAMES.map(|name| Sample::take(it, name)))
                        .flatten(),
                );
                std::thread::sleep(Duration::from_millis(100));
            }
            samples
        }
    });
    // Each database has twins, with steps of different sizes.
    let start = |cluster: &TestCluster, batches: [u32; 2]| {
        let words = batches.map(|it| format!("--table log --table order --batch {it}"));
        let each =
            databases.iter().flat_map(|it| words.iter().map(|words| mirror(cluster, it, words)));
        Vec::from_iter(each.map(|mut it| Running(it.spawn().unwrap())))
    };
    let mut running = start(&cluster, [3, 1_000]);
    let mut upsets = [
        Split,
        NewField,
        Grants,
        Grants,
        ReplicasRestart,
        PostgresCrashes,
        MirrorsAreKilled,
        MirrorsAreKilled,
    ];
    upsets.shuffle(&mut dice);
    let mut settled = Vec::new();
    for upset in upsets {
        eprintln!("{upset:?}");
        // Some happen behind the mirrors' backs.
        if matches!(upset, MirrorsAreKilled) || dice.random_bool(0.3) {
            running.clear();
        }
        match upset {
            Split => _ = splits::split(&mut cluster).await,
            NewField => {
                let add = |it: &mut TableTerms| {
                    _ = it.fields.insert("note".into(), "optional word".into())
                };
                amend(&cluster, |terms| NAMES.iter().for_each(|it| add(table(terms, it)))).await;
            }
            Grants => {
                let flip = |it: &mut TableTerms| {
                    it.read = vec![if it.read == ["anyone"] { "{owner}" } else { "anyone" }.into()];
                };
                amend(&cluster, |terms| NAMES.iter().for_each(|it| flip(table(terms, it)))).await;
            }
            ReplicasRestart => {
                cluster.kill_all().unwrap();
                cluster.start(BINARY).unwrap();
            }
            PostgresCrashes => postgres.crash_and_recover(),
            MirrorsAreKilled => cluster.wait_until_sealed(),
        }
        if running.is_empty() {
            running = start(&cluster, [dice.random_range(1..5), dice.random_range(5..40)]);
        }
        let wanted = now();
        for (database, name) in databases.iter().flat_map(|it| NAMES.map(|name| (it, name))) {
            eventually("the mirror catches up", || {
                let sample = Sample::take(database, name).filter(|it| it.as_of >= wanted);
                sample.map(|it| settled.push(it)).is_some()
            });
        }
    }
    stop.store(true, Ordering::Relaxed);
    let (history, samples) = (writer.await.unwrap(), sampler.join().unwrap());
    let client = cluster.client(0).await;
    client.learn_charter(PATIENCE).await.unwrap();
    samples.iter().chain(&settled).for_each(|it| it.check(&history, client.charter()));
    assert!(settled.last().is_some_and(|it| !it.rows.is_empty()));
    eprintln!("{} samples agree with {} writes", samples.len() + settled.len(), history.len());
}
