//! Writing what must be there before the clock starts, through ordinary transactions.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_client::{Error, Key, Outcome, Transaction};
use ledgerline_harbor as harbor;

use super::{Generator, persist, tell};
use crate::filler::labelled;
use crate::harbor::{OldDocument, Record, Task};
use crate::job::{Load, Member, Work};
use crate::orders::Notice;

/// A load has up to eight keys, and a batch may fall all in one shard.
const BATCH_LOADS: usize = ledgerline_protocol::limits::PART_KEYS / 8;

/// How long a load waits for what it builds on, which a generator on another host may have to write.
const OTHER_HOSTS_LOAD_WITHIN: Duration = Duration::from_secs(600);

/// A batch ends with the load that takes it past this.
const BATCH_BYTES: usize = 512 << 10;

const BATCHES_IN_FLIGHT: usize = 4;
const MEETINGS_IN_FLIGHT: usize = 32;

/// Each member's loads of one round in batches, with the members taking turns.
fn batches(loads: &[(Member, Load)], round: u8) -> Vec<(Member, Vec<&Load>)> {
    let mut open = BTreeMap::<Member, (Vec<&Load>, usize)>::new();
    let mut batches = Vec::new();
    for (member, load) in loads.iter().filter(|(_, load)| load.round() == round) {
        let (batch, bytes) = open.entry(*member).or_default();
        batch.push(load);
        *bytes += load.bytes();
        if batch.len() == BATCH_LOADS || *bytes >= BATCH_BYTES {
            batches.extend(open.remove(member).map(|(batch, _)| (*member, batch)));
        }
    }
    batches.extend(open.into_iter().map(|(member, (batch, _))| (member, batch)));
    batches
}

/// A trace's `put`: on a write-once key it creates.
pub(super) fn put(transaction: &Transaction, writer: u64, key: &str, size: usize) {
    let key = Key::from(key);
    let value = labelled(writer, &key, size);
    if key.as_str().starts_with("once/") {
        transaction.create(key, value);
    } else {
        transaction.put(key, value);
    }
}

impl Generator {
    pub(super) async fn load(&self, round: u8) -> Result<()> {
        let load = |(member, batch): (Member, Vec<_>)| async move {
            let began = Instant::now();
            while let Err(unready) = persist(|| self.try_batch(member, &batch)).await? {
                let may_come = matches!(unready, harbor::Error::Missing(_));
                ensure!(may_come && began.elapsed() < OTHER_HOSTS_LOAD_WITHIN, unready);
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            tell(&Notice::Progress(batch.len() as u64));
            anyhow::Ok(())
        };
        let batches = stream::iter(batches(&self.job.loads, round)).map(Ok);
        batches.try_for_each_concurrent(BATCHES_IN_FLIGHT, load).await.context("cannot load")?;
        if round + 1 == Record::ROUNDS { self.meet().await } else { Ok(()) }
    }

    async fn meet(&self) -> Result<()> {
        let mut tasks = BTreeMap::new();
        for arrival in &self.job.arrivals {
            if let Work::Harbor(task) = &arrival.work {
                tasks.insert((task.counterparty(), arrival.member), task);
            }
        }
        let meet = |((_, member), task): (_, &Task)| {
            let task = *task;
            async move { persist(|| task.meet(self.client(member), &self.job.names)).await }
        };
        let met = stream::iter(tasks).map(Ok).try_for_each_concurrent(MEETINGS_IN_FLIGHT, meet);
        met.await.context("cannot read the members' keys")
    }

    /// It never fails while the batch might yet commit, so it is safe to repeat.
    async fn try_batch(
        &self,
        member: Member,
        batch: &[&Load],
    ) -> Result<Result<(), harbor::Error>, Error> {
        let write_one = async |transaction: &Transaction, load: &Load| match load {
            Load::Harbor(record) => {
                record.write(transaction, &self.job.names, &mut self.fork_random()).await
            }
            Load::Old(document) => {
                let key = document.key(&self.job.names);
                transaction.create(&key, document.contents(&key));
                Ok(())
            }
            Load::Trace { key, size } => {
                put(transaction, 0, key, *size);
                Ok(())
            }
        };
        let write = |transaction: Transaction| async move {
            try_join_all(batch.iter().map(|load| write_one(&transaction, load))).await
        };
        let client = self.client(member);
        let submission = match client.transact(write).await {
            Ok(saved) => saved.expect_commit().sent.clone(),
            Err(harbor::Error::Ledger(Error::Unknown {
                header, sent: Some(submission), ..
            })) => match persist(|| client.outcome(&header)).await? {
                Outcome::Committed(_) => submission,
                Outcome::Aborted => return Err(Error::Conflict),
            },
            Err(harbor::Error::Ledger(error)) => return Err(error),
            Err(unready) => return Ok(Err(unready)),
        };
        // The audit takes an old document as inherited, in the run that loads it too.
        let mut commit = self.commit(&submission, Vec::new());
        if batch.iter().any(|load| matches!(load, Load::Old(_))) {
            commit.writes.retain(|(key, _)| !OldDocument::is_key(key));
        }
        self.facts.borrow_mut().commits.push(commit);
        Ok(Ok(()))
    }
}
