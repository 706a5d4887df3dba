//! Steady transactions in the background, and the audit of what became of them.
//!
//! Each transaction creates a record in every region and moves 1 from its writer's account to the
//! bank's, so one that is lost, half applied or applied twice shows.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_client::{Client, Error, Transaction};
use ledgerline_protocol::{Answer, Entry, Key, KeyRange, ReplicaId, Target, Timestamp, Value};
use tokio::task::JoinHandle;

use super::direct::Direct;
use super::{TestCluster, eventually, patiently};

const WRITERS: u16 = 4;
const BANK: &str = "acct/m5/load";

/// Keeps the rate about the same on a fast machine as on a slow one.
const PAUSE: Duration = Duration::from_millis(20);

/// It runs on the runtime's workers, so it needs a test with `flavor = "multi_thread"`.
pub struct Load {
    shared: Arc<Shared>,
    writers: Vec<JoinHandle<Writer>>,
}

struct Shared {
    value_bytes: usize,
    regions: Vec<String>,
    saved: AtomicU64,
    failures: Mutex<Vec<Failure>>,
    stop: AtomicBool,
}

/// A call that has ended in an error.
#[derive(Clone, Debug)]
pub struct Failure {
    pub keys: Vec<Key>,
    pub called_at: Timestamp,
    pub error: Error,
}

/// What a writer was told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Told {
    Saved,
    NotSaved,
    Unknown,
}

struct Writer {
    client: Client,
    shared: Arc<Shared>,
    told: Vec<Told>,
}

/// The state that the load left behind, checked against what its writers were told.
#[derive(Default)]
pub struct Audited {
    records: BTreeMap<String, Vec<(Key, Value)>>,
    balances: BTreeMap<Key, i128>,
}

impl Load {
    pub async fn start(cluster: &TestCluster, value_bytes: usize) -> Load {
        let regions = cluster.charter().regions().map(String::from).collect();
        let shared = Arc::new(Shared {
            value_bytes,
            regions,
            saved: 0.into(),
            failures: Mutex::default(),
            stop: false.into(),
        });
        let mut writers = Vec::new();
        for member in 0..WRITERS {
            let client = cluster.client(member).await;
            let writer = Writer { client, shared: shared.clone(), told: Vec::new() };
            writers.push(tokio::spawn(writer.run()));
        }
        Load { shared, writers }
    }

    pub fn saved(&self) -> u64 {
        self.shared.saved.load(Ordering::Relaxed)
    }

    /// How many calls have ended in any error so far.
    pub fn failed(&self) -> u64 {
        self.failures().len() as u64
    }

    pub fn failures(&self) -> Vec<Failure> {
        self.shared.failures.lock().unwrap().clone()
    }

    #[track_caller]
    pub fn wait_for_more(&self, count: u64) {
        let goal = self.saved() + count;
        eventually(&format!("{count} more transactions are saved"), || self.saved() >= goal);
    }

    async fn join(self) -> Vec<Writer> {
        self.shared.stop.store(true, Ordering::Relaxed);
        let mut writers = Vec::new();
        for writer in self.writers {
            writers.push(writer.await.unwrap());
        }
        writers
    }

    /// Returns how many transactions were not saved, or not known to be.
    pub async fn stop(self) -> usize {
        let told = self.join().await.into_iter().flat_map(|writer| writer.told);
        told.filter(|told| *told != Told::Saved).count()
    }

    /// Stops, leaves it to the replicas to finish what is undecided, and reads everything back.
    pub async fn audit(self, cluster: &TestCluster) -> Audited {
        let writers = self.join().await;
        cluster.wait_until_sealed();
        let mut audited = Audited::default();
        for writer in &writers {
            writer.audit(&mut audited).await;
        }
        let bank = patiently(|| writers[0].client.counter(BANK)).await.unwrap();
        assert_eq!(bank + audited.balances.values().sum::<i128>(), 0, "money does not sum to 0");
        audited.balances.insert(BANK.into(), bank);
        audited
    }
}

impl Writer {
    fn account(&self) -> Key {
        format!("acct/{}/load", self.client.name()).into()
    }

    fn prefixes(&self) -> Vec<String> {
        let regions = self.shared.regions.iter();
        regions.map(|region| format!("once/{region}/load-{}/", self.client.name())).collect()
    }

    fn record(&self, prefix: &str, number: usize) -> (Key, Value) {
        let key = format!("{prefix}{number:08}");
        let value: Vec<u8> = key.bytes().cycle().take(self.shared.value_bytes).collect();
        (key.into(), value.into())
    }

    async fn run(mut self) -> Writer {
        while !self.shared.stop.load(Ordering::Relaxed) {
            let write = |transaction: Transaction| {
                for prefix in self.prefixes() {
                    let (key, value) = self.record(&prefix, self.told.len());
                    transaction.create(key, value);
                }
                transaction.add(self.account(), -1);
                transaction.add(BANK, 1);
                std::future::ready(Ok(()))
            };
            let (called_at, result) = (self.client.now(), self.client.transact(write).await);
            let told = match &result {
                Ok(_) => Told::Saved,
                Err(Error::Unknown { .. }) => Told::Unknown,
                Err(Error::Conflict | Error::Unavailable(_)) => Told::NotSaved,
                Err(error) => panic!("no fault excuses this: {error}"),
            };
            self.shared.saved.fetch_add((told == Told::Saved).into(), Ordering::Relaxed);
            if let Err(error) = result {
                let records =
                    self.prefixes().into_iter().map(|it| self.record(&it, self.told.len()).0);
                let keys = records.chain([self.account(), BANK.into()]).collect();
                self.shared.failures.lock().unwrap().push(Failure { keys, called_at, error });
            }
            self.told.push(told);
            tokio::time::sleep(PAUSE).await;
        }
        self
    }

    async fn audit(&self, audited: &mut Audited) {
        let mut committed: Option<Vec<usize>> = None;
        for prefix in self.prefixes() {
            let range = &KeyRange::prefix(prefix.as_str());
            let scan = |transaction: Transaction| async move {
                transaction.scan(range.clone(), usize::MAX).await
            };
            let found = patiently(|| self.client.transact(scan)).await.unwrap().value;
            let numbers = committed.get_or_insert_with(|| self.committed(&prefix, &found));
            let expected = numbers.iter().map(|number| self.record(&prefix, *number));
            assert_eq!(found, expected.collect::<Vec<_>>(), "under {prefix}");
            audited.records.insert(prefix, found);
        }
        let balance = patiently(|| self.client.counter(self.account())).await.unwrap();
        assert_eq!(-balance, committed.unwrap().len() as i128, "in {}", self.account());
        audited.balances.insert(self.account(), balance);
    }

    /// One region settles the unknown outcomes, and the others must agree with it.
    fn committed(&self, prefix: &str, found: &[(Key, Value)]) -> Vec<usize> {
        let is_committed = |number: &usize| match self.told[*number] {
            Told::Unknown => found.contains(&self.record(prefix, *number)),
            told => told == Told::Saved,
        };
        (0..self.told.len()).filter(is_committed).collect()
    }
}

impl Audited {
    /// Asks this one replica for all of its shard's share, so that no peer can cover for it.
    pub fn assert_held_by(&self, cluster: &TestCluster, replica: ReplicaId) {
        let charter = cluster.charter();
        let mut direct = Direct::connect(cluster, 0);
        for (prefix, records) in &self.records {
            let range = KeyRange::prefix(prefix.as_str());
            if charter.locate_range(&range).unwrap().shard == replica.shard {
                let rows = direct.scan(replica, prefix).into_iter().map(|row| (row.key, row.value));
                assert_eq!(&rows.collect::<Vec<_>>(), records, "{replica}, under {prefix}");
            }
        }
        for (account, balance) in &self.balances {
            if charter.locate(account).unwrap().shard == replica.shard {
                let total = match direct.read(replica, Target::Key(account.clone())) {
                    Ok(Answer::Entry(Entry::Counter { total, .. })) => total,
                    Ok(Answer::Entry(Entry::Absent)) => 0,
                    other => panic!("{replica}, in {account}: {other:?}"),
                };
                assert_eq!(total, *balance, "{replica}, in {account}");
            }
        }
    }
}
