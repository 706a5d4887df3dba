//! Reading keys before and after the timed run, and learning the outcomes that were left in doubt.

use std::cell::Cell;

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

const MEMBERS_LISTING: usize = 4;

/// A page may read this many rows in every shard, so few large pages cost less than many small ones.
const LISTED_AT_ONCE: usize = 200_000;

const DOUBTS_IN_FLIGHT: usize = 64;

fn keys(listed: &[(Member, String)]) -> Vec<(Member, Key)> {
    listed.iter().map(|(member, key)| (*member, key.as_str().into())).collect()
}

/// For a call that takes a new snapshot when it is repeated.
fn expired_may_pass(error: Error) -> Error {
    if let Error::Expired(_) = error { Outage::TimedOut.into() } else { error }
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
        let keys = self.keys_to_read_back();
        let Some((first, _)) = keys.first() else { return Ok(()) };
        let snapshot = persist(|| self.snapshot(*first, decided)).await;
        let newest = &Cell::new(snapshot.context("cannot take a snapshot")?.epoch());
        let read = |member, key| async move {
            let entry = self.read_sealed(member, &key, newest).await?;
            self.facts.borrow_mut().books.note(&key, &entry);
            Ok(entry)
        };
        let readings = self.read_all(&keys, read).await?;
        self.facts.borrow_mut().finals = readings;
        // A member's account is watched by just one generator, of all hosts'.
        let accounts = self.job.watched.iter().filter(|(_, key)| key.starts_with("account/"));
        let members = stream::iter(accounts.map(|(member, _)| Ok(*member)));
        members
            .try_for_each_concurrent(MEMBERS_LISTING, |member| self.list_claims(member, decided))
            .await
    }

    /// A snapshot does not last, so whoever finds that the `newest` has expired takes another.
    async fn read_sealed(
        &self,
        member: Member,
        key: &Key,
        newest: &Cell<Epoch>,
    ) -> Result<Entry, Error> {
        let client = self.client(member);
        match client.snapshot_at(newest.get()).entry(key).await {
            Err(Error::Expired(_)) => {
                let epoch = client.snapshot().await?.epoch();
                newest.update(|newest| newest.max(epoch));
                client.snapshot_at(newest.get()).entry(key).await.map_err(expired_may_pass)
            }
            entry => entry,
        }
    }

    async fn snapshot(&self, member: Member, decided: Epoch) -> Result<Snapshot, Error> {
        let snapshot = self.client(member).snapshot().await?;
        if snapshot.epoch() >= decided { Ok(snapshot) } else { Err(Outage::TimedOut.into()) }
    }

    async fn list_claims(&self, member: Member, decided: Epoch) -> Result<()> {
        let client = self.client(member);
        for stage in Stage::ALL {
            let mut listing = claims_at(client, stage);
            loop {
                let list = || async {
                    let snapshot = self.snapshot(member, decided).await?;
                    snapshot.list(&listing, LISTED_AT_ONCE).await.map_err(expired_may_pass)
                };
                let page = persist(list).await.context("cannot list a member's claims")?;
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
        // In the store's order, so that neighbours share a read of the disk, and members take turns.
        keys.sort_unstable_by(|one, other| (&one.1, one.0).cmp(&(&other.1, other.0)));
        keys.dedup();
        keys
    }
}
