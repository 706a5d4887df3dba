//! The list of what a lost shard has taken with it, as far as another shard's history shows.
//!
//! A header names the shards of its own time. After a split, the keys of one of those are with several **heirs**. If
//! all of them are lost, so is its part, and any shard that has the header can tell. If only some are, it depends on
//! the keys, which only another heir knows.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::ensure;
use ledgerline_protocol::{Charter, Epoch, Header, Key, Part, ShardId};
use ledgerline_replica::Commits;
use serde_json::{Value, json};

use super::lost_requests::LostRequests;
use super::opening::create_private;
use super::rows::write_line;
use crate::charter::time;

#[derive(clap::Args)]
pub struct Reconciling {
    /// The number of a shard that is lost. Repeat it, and --as-of, for each.
    #[arg(long, value_name = "SHARD", requires = "reconcile")]
    lost: Vec<u16>,
    /// The epoch that the lost shard's export is as of.
    #[arg(long, value_name = "EPOCH", requires = "reconcile")]
    as_of: Vec<u32>,
    /// The file in which to list the transactions that must be reconciled by hand.
    #[arg(long, value_name = "FILE", requires_all = ["lost", "as_of", "charter"])]
    reconcile: Option<PathBuf>,
}

pub struct List<'a> {
    out: BufWriter<File>,
    charter: &'a Charter,
    /// The one whose history is read.
    shard: ShardId,
    /// Each with the last epoch that it has kept.
    lost: BTreeMap<ShardId, Epoch>,
    requests: LostRequests,
}

impl Reconciling {
    pub fn is_asked(&self) -> bool {
        self.reconcile.is_some()
    }

    /// Whether a shard that it names is lost, so that its outcome may never be known.
    pub fn needs_lost_shard(&self, header: &Header) -> bool {
        header.shards().any(|it| self.lost.contains(&it.0))
    }

    /// For a history of `shard` that goes back to the epoch `oldest`.
    pub fn begin(
        self,
        charter: &Charter,
        shard: ShardId,
        oldest: Epoch,
    ) -> anyhow::Result<Option<List<'_>>> {
        let Some(path) = self.reconcile else { return Ok(None) };
        ensure!(self.lost.len() == self.as_of.len(), "give one --as-of for each --lost");
        let mut lost = BTreeMap::new();
        for (number, as_of) in self.lost.into_iter().zip(self.as_of) {
            ensure!(charter.has_shard(ShardId(number)), "there is no shard {number}");
            let earlier = lost.insert(ShardId(number), Epoch(as_of.into()));
            ensure!(earlier.is_none(), "--lost names shard {number} twice");
        }
        // A child whose time has yet to come has nothing of its own.
        let now = SystemTime::now().into();
        for child in charter.shards().filter(|it| charter.born_at(*it) > now) {
            let as_of = charter.terms().parent_of(child).and_then(|it| lost.get(&it).copied());
            if let Some(as_of) = as_of {
                lost.entry(child).or_insert(as_of);
            }
        }
        let out = BufWriter::new(create_private(&path)?);
        let requests = LostRequests::new(charter, shard, &lost);
        let mut list = List { out, charter, shard, lost, requests };
        list.state_gaps(oldest)?;
        Ok(Some(list))
    }
}

impl<'a> List<'a> {
    /// The last epoch of which nothing is lost.
    pub fn whole_through(&self) -> Epoch {
        self.lost.values().min().copied().unwrap_or_default()
    }

    fn state_gaps(&mut self, oldest: Epoch) -> anyhow::Result<()> {
        let (charter, whole) = (self.charter, self.whole_through());
        let end = |epoch| time(charter.end_of(epoch));
        for (shard, as_of) in &self.lost {
            write_line(
                &mut self.out,
                json!({ "here": "unlisted", "shards": [shard.0], "from": end(*as_of) }),
            )?;
        }
        let needed = charter.first_epoch(charter.ancestor_of(self.shard)).max(whole + 1);
        if oldest > needed {
            charter.terms().members.iter().for_each(|it| self.requests.suspect(&it.name));
            write_line(
                &mut self.out,
                json!({ "here": "pruned", "from": end(needed - 1), "until": end(oldest - 1) }),
            )?;
        }
        Ok(())
    }

    pub fn note_commits(&mut self, commits: Commits) -> anyhow::Result<()> {
        let Commits { transactions, deleted, is_sealed } = commits;
        for (header, keys) in transactions.iter().filter(|(it, _)| !it.changes_charter()) {
            keys.iter().for_each(|key| self.requests.note(key, header.ts()));
            let lost = self.lost_among(keys, header);
            let heirs = self.heirs_beside_lost(header);
            if !heirs.is_empty() {
                self.author_of(header).into_iter().for_each(|it| self.requests.suspect(it));
            }
            let keys = (!is_sealed).then(|| keys.iter().map(Key::as_str).collect());
            let mut line = if !lost.is_empty() || heirs.iter().any(Vec::is_empty) {
                let mut line = self.describe("saved", header, keys);
                // A header does not say whether a part wrote anything.
                line["torn"] = if lost.is_empty() { "unknown" } else { "yes" }.into();
                line
            } else if heirs.iter().any(|it| !it.contains(&self.shard)) {
                self.describe("elsewhere", header, keys)
            } else {
                continue;
            };
            if !lost.is_empty() {
                line["lost"] = lost.into();
            }
            write_line(&mut self.out, line)?;
        }
        let Some(((first, _), (last, _))) = transactions.first().zip(transactions.last()) else {
            return Ok(());
        };
        let lost = self.lost_among(&deleted, first);
        if lost.is_empty() {
            return Ok(());
        }
        let [from, until] = [first, last].map(|it| time(it.ts()));
        write_line(
            &mut self.out,
            json!({ "here": "deleted", "lost": lost, "from": from, "until": until }),
        )
    }

    pub fn note_undecided(&mut self, header: &Header, part: &Part) -> anyhow::Result<()> {
        let keys = part.writes().map(|(key, _)| key.as_str()).collect();
        let line = self.describe("undecided", header, Some(keys));
        write_line(&mut self.out, line)
    }

    pub fn finish(mut self) -> anyhow::Result<LostRequests> {
        self.out.flush()?;
        Ok(self.requests)
    }

    fn has_forgotten(&self, shard: ShardId, header: &Header) -> bool {
        self.lost.get(&shard).is_some_and(|as_of| *as_of < self.charter.epoch_of(header.ts()))
    }

    /// For each of its parts that has a lost heir, the heirs that are not lost.
    fn heirs_beside_lost(&self, header: &Header) -> Vec<Vec<ShardId>> {
        let (charter, epoch) = (self.charter, self.charter.epoch_of(header.ts()));
        let beside_lost = |named| {
            let heirs = charter.shards().filter(|it| charter.sealer(*it, epoch) == named);
            let (lost, kept): (Vec<_>, _) = heirs.partition(|it| self.has_forgotten(*it, header));
            (!lost.is_empty()).then_some(kept)
        };
        header.shards().filter_map(beside_lost).collect()
    }

    fn lost_among<'k>(&self, keys: &'k [Key], writer: &Header) -> Vec<&'k str> {
        let is_lost = |key: &&Key| {
            let place = self.charter.locate(key).ok().filter(|it| !it.is_in(self.shard));
            place.is_some_and(|it| !it.is_derived() && self.has_forgotten(it.shard, writer))
        };
        keys.iter().filter(is_lost).map(Key::as_str).collect()
    }

    fn author_of(&self, header: &Header) -> Option<&'a str> {
        Some(&self.charter.terms().members.get(usize::from(header.author().0))?.name)
    }

    fn describe(&self, here: &str, header: &Header, keys: Option<Vec<&str>>) -> Value {
        json!({
            "id": header.id().to_string(),
            "author": self.author_of(header),
            "time": time(header.ts()),
            "shards": Vec::from_iter(header.shards().map(|shard| shard.0)),
            "here": here,
            "keys": keys,
        })
    }
}
