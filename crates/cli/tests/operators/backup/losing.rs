//! Steps 2 and 3 of `docs/operate/lost-shard.md` after a drawn history, held against a model.
//!
//! One shard is really lost, with a transaction in flight. The steps only read stopped folders, so each history is
//! then recovered many times: from different backups and charter files, and as if further shards were lost too.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::process::Output;

use ledgerline_client::Doubt;
use ledgerline_client::{Client, Error, Options, Transaction};
use ledgerline_cluster::Plan;
use ledgerline_protocol::{Header, Key, ReplicaId, ShardId, Write};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use super::{Taken, take, text};
use crate::common::changes::{commit, until_in_force};
use crate::common::{
    PATIENCE, TestCluster, assert_fails_with, ledgerline, patiently, printed_by, replica,
};

struct History {
    dice: StdRng,
    cluster: TestCluster,
    client: Client,
    saved: Vec<(Header, Vec<(Key, Write)>)>,
    backups: Vec<(ShardId, Taken)>,
}

/// The backup that stands for each lost shard.
type Lost<'a> = BTreeMap<ShardId, &'a Taken>;

impl History {
    fn shards(&self) -> Vec<ShardId> {
        self.cluster.charter().shards().collect()
    }

    fn shard_of(&self, key: &Key) -> ShardId {
        self.cluster.charter().locate(key).unwrap().shard
    }

    fn key_in(&self, shard: ShardId, id: &str) -> Key {
        let mut keys = (0..).map(|it| Key::from(format!("rec/r{}/g{it}/{id}", it % 2)));
        keys.find(|key| self.shard_of(key) == shard).unwrap()
    }

    fn file(&self, name: impl ToString) -> PathBuf {
        self.cluster.dir().join(name.to_string())
    }

    async fn save(&mut self, writes: Vec<(Key, Write)>) {
        let work = async |it: Transaction| {
            writes.iter().for_each(|(key, write)| match write {
                Write::Put(value) => it.put(key, value.clone()),
                Write::Delete => it.delete(key),
                Write::Add(amount) => it.add(key, *amount),
            });
            Ok::<_, Error>(())
        };
        let options = || Options { timeout: PATIENCE, ..Options::default() };
        let saved = patiently(|| self.client.transact_with(options(), work)).await;
        self.saved.push((saved.unwrap().commit.unwrap().proof.header.clone(), writes));
    }

    async fn trade(&mut self) {
        for group in 0..16 {
            let [from, to] = [(); 2].map(|()| self.dice.random_range(0..20));
            let record = match self.dice.random_bool(0.7) {
                true => Write::Put(self.saved.len().to_string().as_str().into()),
                false => Write::Delete,
            };
            self.save(vec![
                (format!("acct/m7/{from}").into(), Write::Add(-5)),
                (format!("acct/m6/{to}").into(), Write::Add(5)),
                (format!("rec/r{}/g{group}/1", group % 2).into(), record),
            ])
            .await;
        }
        self.cluster.wait_until_sealed();
    }

    fn back_up(&mut self) {
        for shard in self.shards() {
            self.backups.push((shard, take(&self.cluster, replica(shard.0, 0))));
        }
    }

    async fn split(&mut self, parent: ShardId) {
        let child = self.cluster.next_shard(parent).unwrap();
        let chain = commit(&self.cluster, |terms| terms.add_child(parent, child.clone())).await;
        self.cluster.grow(chain.clone(), None).unwrap();
        fs::write(self.file("newest"), chain.to_toml()).unwrap();
        until_in_force(&chain).await;
        self.cluster.wait_until_sealed();
    }

    /// Seat 5 of each other shard misses its last write. Returns the transaction that stops their seals.
    async fn lose(&mut self, lost: ShardId) -> Header {
        let keys = Vec::from_iter(self.shards().into_iter().map(|it| self.key_in(it, "stranded")));
        let work = async |it: Transaction| {
            keys.iter().for_each(|key| it.put(key, "x"));
            Ok::<_, Error>(())
        };
        patiently(|| self.client.warm_up()).await.unwrap();
        lost.replicas().for_each(|it| self.cluster.pause(it).unwrap());
        let Err(Error::Unknown { header, .. }) = patiently(|| self.client.transact(work)).await
        else {
            panic!("no transaction was in flight")
        };
        self.cluster.kill_together(&Vec::from_iter(lost.replicas())).unwrap();
        for shard in self.shards().into_iter().filter(|it| *it != lost) {
            self.cluster.kill(replica(shard.0, 5)).unwrap();
            self.save(vec![(self.key_in(shard, "last"), Write::Put("last".into()))]).await;
        }
        // Step 1: the replicas run on for a few seconds.
        let running = Vec::from_iter(
            self.cluster.replicas().into_iter().filter(|it| self.cluster.pid(*it).is_some()),
        );
        let last = self.cluster.charter().epoch_of(self.saved.last().unwrap().0.ts());
        self.cluster.wait_for(&running, |health| health.closed > last + 3).unwrap();
        self.cluster.kill_all().unwrap();
        for replica in self.cluster.replicas().into_iter().filter(|it| it.shard != lost) {
            let (data, out) = (self.cluster.data_dir(replica), self.file(replica));
            printed_by(&ledgerline(["backup", "tail", text(&data), "--out", text(&out)]));
        }
        header
    }

    fn backup(&self, words: String, lost: &Lost) -> Output {
        let losses = String::from_iter(
            lost.iter().map(|(shard, it)| format!(" --lost {} --as-of {}", shard.0, it.epoch)),
        );
        ledgerline(
            format!("backup {words}{losses} --reconcile {}", text(&self.file("list"))).split(' '),
        )
    }

    fn export(&self, shard: ShardId, lost: &Lost) -> Output {
        let words =
            format!("export {} --charter {}", text(&lost[&shard].path), text(&self.file("newest")));
        if self.cluster.charter().last_split(shard) <= Some(lost[&shard].epoch) {
            return self.backup(words, lost);
        }
        assert_fails_with(&self.backup(words.clone(), lost), "--half");
        self.backup(format!("{words} --half {}", shard.0), lost)
    }

    fn salvage(&self, replica: ReplicaId, charter: &str, lost: &Lost) -> Output {
        let tails = String::from_iter(
            replica.shard.replicas().map(|it| format!(" {}", text(&self.file(it)))),
        );
        let (data, charter) = (self.cluster.data_dir(replica), self.file(charter));
        self.backup(format!("salvage {}{tails} --charter {}", text(&data), text(&charter)), lost)
    }

    /// Seats 0 and 1 tell seat 5 of the write that it missed, and a liar says in seat 1's name that it aborted.
    fn assert_no_liar_silences_a_peer(&self, shard: ShardId, lost: &Lost) {
        let [first, second] = [0, 1].map(|seat| self.file(replica(shard.0, seat)));
        let (mut lie, third) = (fs::read(&second).unwrap(), self.file("lie"));
        *lie.last_mut().unwrap() ^= 1;
        fs::write(&third, lie).unwrap();
        let files =
            [self.cluster.data_dir(replica(shard.0, 5)), first, second, third, self.file("newest")];
        let [data, first, second, third, charter] = files.each_ref().map(|it| text(it));
        let output = self
            .backup(format!("salvage {data} {first} {second} {third} --charter {charter}"), lost);
        assert!(printed_by(&output).contains(self.key_in(shard, "last").as_str()));
    }

    fn survives(&self, header: &Header, key: &Key, lost: &Lost) -> bool {
        lost.get(&self.shard_of(key))
            .is_none_or(|it| self.cluster.charter().epoch_of(header.ts()) <= it.epoch)
    }

    fn rows_due(&self, shard: ShardId, lost: &Lost) -> Vec<Value> {
        let (mut rows, mut totals) = (BTreeMap::new(), BTreeMap::<&str, i64>::new());
        for (header, writes) in &self.saved {
            let is_due = |key| self.shard_of(key) == shard && self.survives(header, key, lost);
            for (key, write) in writes.iter().filter(|it| is_due(&it.0)) {
                let key = key.as_str();
                match write {
                    Write::Put(value) => rows.insert(
                        key,
                        json!({ "key": key, "value": { "text": str::from_utf8(value).unwrap() } }),
                    ),
                    Write::Delete => rows.remove(key),
                    Write::Add(amount) => {
                        *totals.entry(key).or_default() += amount;
                        rows.insert(key, json!({ "key": key, "total": totals[key].to_string() }))
                    }
                };
            }
        }
        rows.into_values().collect()
    }

    /// Returns how many transactions are torn.
    fn assert_listed(&self, lost: &Lost, list: &[Value]) -> usize {
        let of_kind = |kind| list.iter().filter(move |it| it["here"] == kind);
        let deleted = BTreeSet::from_iter(
            of_kind("deleted")
                .flat_map(|it| it["lost"].as_array().unwrap())
                .flat_map(Value::as_str),
        );
        let is_torn = |(header, writes): &&(Header, Vec<(Key, Write)>)| {
            let gone = Vec::from_iter(
                writes.iter().map(|it| &it.0).filter(|key| !self.survives(header, key, lost)),
            );
            let is_listed = of_kind("saved").any(|it| it["id"] == header.id().to_string());
            let is_torn = (1..writes.len()).contains(&gone.len());
            assert!(!is_listed || !gone.is_empty(), "{writes:?} is whole, and listed");
            let is_told = is_listed || gone.iter().all(|key| deleted.contains(key.as_str()));
            assert!(!is_torn || is_told, "{writes:?} has lost {gone:?}, and is not listed");
            is_torn
        };
        assert!(
            lost.keys().all(|shard| of_kind("unlisted").any(|it| it["shards"] == json!([shard.0])))
        );
        self.saved.iter().filter(is_torn).count()
    }
}

async fn recover_from(seed: u64) {
    let (cluster, mut dice) = (TestCluster::start(&Plan::new(2, 8)), StdRng::seed_from_u64(seed));
    let (client, (saved, backups)) = (cluster.client(7).await, Default::default());
    let mut history =
        History { dice: StdRng::from_rng(&mut dice), cluster, client, saved, backups };
    history.trade().await;
    history.back_up();
    history.trade().await;
    history.split(ShardId(0)).await;
    history.trade().await;
    history.back_up();
    history.trade().await;
    let gone = ShardId((seed % 3) as u16);
    let stranded = history.lose(gone).await;

    history.assert_no_liar_silences_a_peer(
        ShardId((gone.0 + 1) % 3),
        &[(gone, &history.backups[0].1)].into(),
    );
    let mut torn = 0;
    for _ in 0..24 {
        let mut lost = Lost::new();
        for shard in history.shards() {
            let has_it =
                |(of, it): &&(_, Taken)| history.cluster.charter().sealer(shard, it.epoch) == *of;
            let backups = Vec::from_iter(history.backups.iter().filter(has_it));
            if shard == gone || dice.random_bool(0.3) {
                lost.insert(shard, &backups[dice.random_range(0..backups.len())].1);
            }
        }
        println!(
            "seed {seed}: {:?}",
            Vec::from_iter(lost.iter().map(|(shard, it)| (shard, it.epoch)))
        );
        let (mut list, mut flags) = (Vec::new(), Vec::new());
        let parsed =
            |text: String| Vec::from_iter(text.lines().map(|it| it.parse::<Value>().unwrap()));
        for shard in history.shards() {
            let (seat, charter) =
                (dice.random_range(3..6), ["charter.toml", "newest"][dice.random_range(0..2)]);
            let output = match lost.contains_key(&shard) {
                true => history.export(shard, &lost),
                false => history.salvage(replica(shard.0, seat), charter, &lost),
            };
            let mut rows = parsed(printed_by(&output));
            let is_flag = |row: &mut Value| {
                [Doubt::Deletes, Doubt::All].iter().any(|it| row["key"] == it.flag("m7").as_str())
            };
            let own = Vec::from_iter(rows.extract_if(.., is_flag));
            // Only a split can have parted a write from its twin.
            let ancestor = |it: ShardId| history.cluster.charter().ancestor_of(it);
            let has_lost_kin =
                lost.keys().any(|it| *it != shard && ancestor(*it) == ancestor(shard));
            assert!(
                has_lost_kin || own.iter().all(|it| it["key"] != Doubt::All.flag("m7").as_str())
            );
            flags.extend(own);
            assert_eq!(rows, history.rows_due(shard, &lost), "{shard:?}, seat {seat}");
            list.extend(parsed(fs::read_to_string(history.file("list")).unwrap()));
        }
        let torn_now = history.assert_listed(&lost, &list);
        assert!(torn_now == 0 || !flags.is_empty(), "their author is not in doubt");
        torn += torn_now;
        let is_stranded =
            |it: &Value| it["here"] == "undecided" && it["id"] == stranded.id().to_string();
        assert_eq!(list.iter().any(is_stranded), lost.len() < history.shards().len());
    }
    assert!(torn > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_export_has_just_its_shards_rows_and_the_lists_just_what_is_torn() {
    recover_from(2).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "each history takes over a minute"]
async fn so_it_is_whichever_shard_is_lost() {
    for seed in [0, 1] {
        recover_from(seed).await;
    }
}

/// Shard 1 stops just before it would have answered. For all that shard 0 knows, it did, and the author has a proof.
#[tokio::test(flavor = "multi_thread")]
async fn a_salvage_does_not_guess_an_outcome_that_a_surviving_shard_can_tell() {
    let mut cluster = TestCluster::start(&Plan::new(3, 8));
    cluster.wait_until_sealed();
    ShardId(0).replicas().for_each(|it| drop(take(&cluster, it)));
    let client = cluster.client(7).await;
    let work = async |it: Transaction| {
        ["rec/r0/g/1", "rec/r1/g/1"].into_iter().for_each(|key| it.put(key, "x"));
        Ok::<_, Error>(())
    };
    patiently(|| client.warm_up()).await.unwrap();
    ShardId(1).replicas().for_each(|it| cluster.pause(it).unwrap());
    let stranded = patiently(|| client.transact(work)).await;
    assert!(matches!(stranded, Err(Error::Unknown { .. })), "{stranded:?}");
    cluster.kill_all().unwrap();

    let file = |name: String| text(&cluster.dir().join(name)).to_owned();
    let (data, list) = (cluster.data_dir(replica(0, 0)), file("list".into()));
    let mut words = format!("backup salvage {}", text(&data));
    for replica in ShardId(0).replicas() {
        let (data, out) = (cluster.data_dir(replica), file(replica.to_string()));
        printed_by(&ledgerline(["backup", "tail", text(&data), "--out", &out]));
        words += &format!(" {out}");
    }
    words += &format!(" --charter {} --reconcile {list} --as-of 0", text(&cluster.charter_path()));
    let salvage = |lost| ledgerline(words.split(' ').chain(["--lost", lost]));
    assert_fails_with(&salvage("2"), "only the other surviving shards know");
    assert!(!printed_by(&salvage("1")).contains("rec/r0/g/1"));
    assert!(fs::read_to_string(list).unwrap().contains("undecided"));
}
