//! Reading keys before and after the timed run, and learning the outcomes that were left in doubt.

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_client::{Entry, Epoch, Error, Key, Listed, Outage, Outcome, Snapshot};
use ledgerline_harbor::{Stage, claims_at};

use super::{Generator, persist};
use crate::facts::{Change, Doubt, Reading};
use crate::job::Member;

const READS_IN_FLIGHT: usize = 256;

/// Replicas bound what they queue for one member, so large values are read fewer at a time.
const BYTES_IN_FLIGHT: usize = 4 << 20;

/// A snapshot does not last, so a fresh one is taken after this many rounds of reads.
const ROUNDS_PER_SNAPSHOT: usize = 64;

const MEMBERS_LISTING: usize = 4;

/// A page may read this many rows in every shard, so few large pages cost less than many small ones.
const LISTED_AT_ONCE: usize = 200_000;

const DOUBTS_IN_FLIGHT: usize = 64;

fn keys(listed: &[(Member, String)]) -> Vec<(Member, Key)> {
    listed.iter().map(|(member, key)| (*member, key.as_str().into())).collect()
}

impl Generator {
    fn reads_in_flight(&self) -> usize {
        (BYTES_IN_FLIGHT / self.job.largest_bytes.max(1)).clamp(1, READS_IN_FLIGHT)
    }

    async fn read_all<Read>(
        &self,
        keys: &[(Member, Key)],
        read: impl Fn(Member, Key) -> Read,
    ) -> Result<Vec<Reading>>
    where
        Read: Future<Output = Result<Entry, Error>>,
    {
        let read = &read;
        let reads = stream::iter(keys).map(|(member, key)| async move {
            let entry = persist(|| read(*member, key.clone())).await;
            let entry = entry.with_context(|| format!("cannot read {key}"))?;
            Ok(Reading::new(key.clone(), &entry))
        });
        reads.buffer_unordered(self.reads_in_flight()).try_collect().await
    }

    pub(super) async fn read_inherited(&self) -> Result<()> {
        let read = |member, key| self.client(member).entry(key);
        let readings = self.read_all(&keys(&self.job.inherited), read).await?;
        self.facts.borrow_mut().inherited = readings;
        Ok(())
    }

    pub(super) async fn resolve_doubts(&self) -> Result<()> {
        let resolve = |Doubt { header, commit }| async move {
            let outcome = persist(|| self.client(commit.author).outcome(&header)).await?;
            let mut facts = self.facts.borrow_mut();
            match outcome {
                Outcome::Committed(_) => facts.commits.push(commit),
                Outcome::Aborted => facts.stray_reads.extend(commit.reads),
            }
            Ok(())
        };
        stream::iter(self.doubts.take())
            .map(Ok)
            .try_for_each_concurrent(DOUBTS_IN_FLIGHT, resolve)
            .await
    }

    /// From snapshots, where two matching replies are exact however far behind or dishonest any
    /// replica is. Nothing is written after `decided`, so any later one will do as well.
    pub(super) async fn read_back(&self, decided: Epoch) -> Result<()> {
        for keys in self.keys_to_read_back().chunks(ROUNDS_PER_SNAPSHOT * self.reads_in_flight()) {
            let epoch = self.snapshot(keys[0].0, decided).await?.epoch();
            let read = |member, key| async move {
                let entry = self.client(member).snapshot_at(epoch).entry(&key).await?;
                self.facts.borrow_mut().books.note(&key, &entry);
                Ok(entry)
            };
            let readings = self.read_all(keys, read).await?;
            self.facts.borrow_mut().finals.extend(readings);
        }
        // A member's account is watched by just one generator, of all hosts'.
        let accounts = self.job.watched.iter().filter(|(_, key)| key.starts_with("account/"));
        let members = stream::iter(accounts.map(|(member, _)| Ok(*member)));
        members
            .try_for_each_concurrent(MEMBERS_LISTING, |member| self.list_claims(member, decided))
            .await
    }

    async fn snapshot(&self, member: Member, decided: Epoch) -> Result<Snapshot> {
        let newest = || async {
            let snapshot = self.client(member).snapshot().await?;
            if snapshot.epoch() >= decided { Ok(snapshot) } else { Err(Outage::TimedOut.into()) }
        };
        persist(newest).await.context("cannot take a snapshot")
    }

    async fn list_claims(&self, member: Member, decided: Epoch) -> Result<()> {
        let client = self.client(member);
        for stage in Stage::ALL {
            let mut listing = claims_at(client, stage);
            loop {
                let snapshot = self.snapshot(member, decided).await?;
                let page = persist(|| snapshot.list(&listing, LISTED_AT_ONCE)).await?;
                let ours = page.iter().filter(|listed| self.job.names.is_of_this_run(&listed.key));
                let row = |listed: &Listed| {
                    (client.name().into(), listed.key.clone(), stage.word().into())
                };
                self.facts.borrow_mut().books.listed.extend(ours.map(row));
                let Some(last) = page.get(LISTED_AT_ONCE - 1) else { break };
                listing.after = Some(last.place.clone());
            }
        }
        Ok(())
    }

    /// Harbor's records may be read only by those party to them, so each is read by its writer.
    /// Accounts and a trace's keys are all watched.
    fn keys_to_read_back(&self) -> Vec<(Member, Key)> {
        let mut keys = keys(&self.job.watched);
        for commit in &self.facts.borrow().commits {
            let records = commit.writes.iter().filter(|(key, change)| {
                !matches!(change, Change::Add(_)) && !crate::trace::holds_bytes(key.as_str())
            });
            keys.extend(records.map(|(key, _)| (commit.author, key.clone())));
        }
        keys.sort_unstable();
        keys.dedup();
        keys
    }
}
