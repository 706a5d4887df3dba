//! After a drawn history of amendments, each command writes the same with any version of the charter as with the newest.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Output;
use std::sync::Arc;

use ledgerline_client::Client;
use ledgerline_cluster::Plan;
use ledgerline_protocol::{
    Charter, Key, Kind, MemberTerms, SecretKey, ShardId, ShardTerms, TableTerms, Terms,
};
use ledgerline_storage::DataFolder;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde_json::Value;

use super::{take, text};
use crate::common::changes::{commit, commit_ahead, until_in_force};
use crate::common::unchecked::write;
use crate::common::{TestCluster, assert_fails_with, ledgerline, printed_by, replica};

/// It fits a field that its table gains later, or is about to.
const OLD_TEXT: &str = "approved=yes";

#[derive(Clone, Copy)]
enum Edit {
    Field(&'static str),
    Key(usize),
    Role(usize),
    Member,
    Tables,
}

impl Edit {
    fn apply(self, terms: &mut Terms) {
        match self {
            Edit::Field(name) => {
                let table = terms.tables.iter_mut().find(|it| it.name() == name).unwrap();
                table.fields.insert("approved".into(), "optional yes | no".into());
            }
            Edit::Key(member) => terms.members[member].key = later_key(member).public(),
            Edit::Role(member) => terms.members[member].role = "loader".into(),
            Edit::Member => terms.members.push(MemberTerms {
                name: "m8".into(),
                role: "trader".into(),
                key: later_key(8).public(),
            }),
            // Their names are like those of an index and of Harbor's claims.
            Edit::Tables => {
                let open = |pattern| {
                    let table = TableTerms::new(pattern, Kind::Record, &["id"]);
                    table.read_by(&["anyone"]).written_by(&["anyone"])
                };
                let mut people = open("hr.people/{member}/{id}");
                people.indexes.insert("by_id".into(), "{id}".into());
                terms.tables.extend([people, open("claim/{sea}/{ship}/{owner}/{insurer}/{id}")]);
            }
        }
    }
}

fn later_key(member: usize) -> SecretKey {
    SecretKey::from_seed([member as u8; 32])
}

/// Each key's text, and whether that is older than a field which it fits.
type Rows = BTreeMap<String, (String, bool)>;

async fn put(client: &Client, rows: &mut Rows, keys: Vec<String>, value: &str) {
    write(client, |it| keys.iter().for_each(|key| it.put(key.as_str(), value))).await.unwrap();
    rows.extend(keys.into_iter().map(|key| (key, (value.into(), false))));
}

/// Enough groups that each half of the split has some.
fn keys_in_later_region() -> Vec<String> {
    Vec::from_iter((0..12).map(|group| format!("rec/r1/g{group}/1")))
}

/// Opens a region and later splits it, among other changes. Another region is pending at the end.
async fn amend_and_write(cluster: &mut TestCluster, dice: &mut StdRng) -> (Arc<Charter>, Rows) {
    let (client, mut rows) = (cluster.client(0).await, Rows::new());
    for table in ["rec", "once"] {
        let key = format!("{table}/r0/g/old");
        write(&client, |it| it.create(key.as_str(), OLD_TEXT)).await.unwrap();
        rows.insert(key, (OLD_TEXT.into(), true));
    }
    let mut edits = [Edit::Field("rec"), Edit::Key(6), Edit::Role(6), Edit::Member, Edit::Tables];
    edits.shuffle(dice);
    let (opening, splitting) = [(0, 1), (0, 2), (1, 2)][dice.random_range(0..3)];
    for (step, edits) in edits.chunks(2).enumerate() {
        let like = ShardId(u16::from(step == splitting));
        let shard = ShardTerms { region: "r1".into(), ..cluster.next_shard(like).unwrap() };
        let change = |terms: &mut Terms| {
            edits.iter().for_each(|edit| edit.apply(terms));
            if step == opening {
                terms.add_shard(shard.clone());
            } else if step == splitting {
                terms.add_child(like, shard.clone());
            }
        };
        let chain = commit(cluster, change).await;
        cluster.grow(chain.clone(), None).unwrap();
        until_in_force(&chain).await;
        cluster.wait_until_sealed();
        if step >= opening {
            let client = cluster.client(0).await;
            put(&client, &mut rows, keys_in_later_region(), &step.to_string()).await;
        }
    }
    let newcomer = Client::connect(cluster.charter().clone(), &later_key(8)).await.unwrap();
    let own = ["hr.people/m8/1", "hr.people/m8/gone", "claim/atlantic/titanic/m1/m2/7"];
    let keys = own.map(String::from).into_iter().chain(keys_in_later_region());
    put(&newcomer, &mut rows, keys.collect(), "last").await;
    write(&newcomer, |it| it.delete(own[1])).await.unwrap();
    rows.remove(own[1]);

    let shard = ShardTerms { region: "r2".into(), ..cluster.next_shard(ShardId(0)).unwrap() };
    let pending = commit_ahead(cluster, 3_600, |terms| {
        [Edit::Field("once"), Edit::Key(7)].into_iter().for_each(|edit| edit.apply(terms));
        terms.add_shard(shard.clone());
    });
    let newest = pending.await;
    cluster.wait_until_sealed();
    (newest, rows)
}

/// Leaves a folder as the backups of earlier releases are.
fn remove_charters_from(folder: &Path) {
    let links = DataFolder::charter_links_in(folder).unwrap().into_values();
    links.chain([DataFolder::charter_in(folder)]).for_each(|it| fs::remove_file(it).unwrap());
}

fn assert_holds(export: &str, shard: ShardId, newest: &Charter, rows: &Rows) {
    let mut found = Rows::from_iter(export.lines().map(|line| {
        let line: Value = line.parse().unwrap();
        let text = line["value"]["text"].as_str().unwrap_or_default().into();
        (line["key"].as_str().unwrap().into(), (text, line["all_body"] == true))
    }));
    found.retain(|key, _| !key.ends_with("-torn"));
    let is_here = |key: &str| newest.locate(&Key::from(key)).unwrap().shard == shard;
    for past in ["m6/first-key", "m6/former-roles", "m7/first-key"] {
        let key = format!("request/{past}");
        assert_eq!(found.remove(&key).is_some(), is_here(&key), "{key}");
    }
    assert_eq!(found, Rows::from_iter(rows.clone().into_iter().filter(|it| is_here(&it.0))));
}

async fn compare_after(seed: u64) {
    let mut cluster = TestCluster::start(&Plan::new(1, 8));
    let (newest, rows) = amend_and_write(&mut cluster, &mut StdRng::seed_from_u64(seed)).await;
    let backups = [0, 1, 2].map(|shard| take(&cluster, replica(shard, 0)).path);
    let listed = ledgerline([
        "export",
        "hr.people",
        "--timeout=2m",
        "--charter",
        text(&cluster.charter_path()),
    ]);
    assert!(printed_by(&listed).contains("hr.people/m8/1"));
    cluster.kill_all().unwrap();
    let (file, list) = (cluster.dir().join("given.toml"), cluster.dir().join("list"));
    let losses = ["--lost=0", "--as-of=0", "--reconcile", text(&list)];
    let run = |command, folder: &Path, given: &Charter| {
        fs::write(&file, given.to_toml()).unwrap();
        let words = ["backup", command, text(folder), "--charter", text(&file)];
        ledgerline(words.iter().chain(losses.iter().filter(|_| command != "check")))
    };
    let written = |output: Output| (printed_by(&output), fs::read_to_string(&list).unwrap());

    for (shard, backup) in (0..).map(ShardId).zip(&backups) {
        let data = cluster.data_dir(replica(shard.0, 0));
        let export_alone = || ledgerline(["backup", "export", text(backup)]);
        assert_holds(&printed_by(&export_alone()), shard, &newest, &rows);
        for has_own_chain in [true, false] {
            if !has_own_chain {
                [backup, &data].into_iter().for_each(|it| remove_charters_from(it));
                assert_fails_with(&export_alone(), "Give it one with --charter");
            }
            for (command, folder) in [("export", backup), ("salvage", &data), ("check", backup)] {
                let due = written(run(command, folder, &newest));
                if command != "check" {
                    assert_holds(&due.0, shard, &newest, &rows);
                    assert!(due.1.contains(r#""author":"m8""#), "{}", due.1);
                }
                for given in newest.chain().skip(1) {
                    let output = run(command, folder, given);
                    if has_own_chain || given.has_shard(newest.ancestor_of(shard)) {
                        assert_eq!(written(output), due, "{command} by {}", given.version());
                    } else {
                        assert_fails_with(&output, "Give --charter a later version");
                        assert!(output.stdout.is_empty());
                    }
                }
            }
        }
    }

    let founding = newest.chain().last().unwrap().terms();
    let rival = Charter::new(Terms { threshold: 6, ..founding.clone() }).unwrap();
    for command in ["export", "check"] {
        assert_fails_with(&run(command, &backups[0], &rival), "does not follow from the charter");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_age_of_a_charter_file_changes_nothing_that_is_written() {
    compare_after(0).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "each history takes most of a minute"]
async fn nor_does_it_after_other_histories() {
    for seed in 1..5 {
        compare_after(seed).await;
    }
}
