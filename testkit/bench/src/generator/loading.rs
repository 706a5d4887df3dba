//! Writing what must be there before the clock starts, through ordinary transactions.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_client::{Error, Key, Outcome, Transaction};

use super::{Generator, persist, tell};
use crate::filler::labelled;
use crate::job::{Load, Member};
use crate::orders::Notice;

/// A load has up to two keys, and a batch may fall all in one shard.
const BATCH_LOADS: usize = ledgerline_protocol::limits::PART_KEYS / 2;

/// A batch ends with the load that takes it past this.
const BATCH_BYTES: usize = 512 << 10;

const BATCHES_IN_FLIGHT: usize = 4;

/// Each member's loads in batches, with the members taking turns.
fn batches(loads: &[(Member, Load)]) -> Vec<(Member, Vec<&Load>)> {
    let mut open = BTreeMap::<Member, (Vec<&Load>, usize)>::new();
    let mut batches = Vec::new();
    for (member, load) in loads {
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
    pub(super) async fn load(&self) -> Result<()> {
        let load = |(member, batch): (Member, Vec<_>)| async move {
            persist(|| self.try_batch(member, &batch)).await?;
            tell(&Notice::Progress(batch.len() as u64));
            anyhow::Ok(())
        };
        let batches = stream::iter(batches(&self.job.loads)).map(Ok);
        batches.try_for_each_concurrent(BATCHES_IN_FLIGHT, load).await.context("cannot load")
    }

    /// It never fails while the batch might yet commit, so it is safe to repeat.
    async fn try_batch(&self, member: Member, batch: &[&Load]) -> Result<(), Error> {
        let write = |transaction: Transaction| async move {
            let mut random = self.fork_random();
            for load in batch {
                match load {
                    Load::Harbor(record) => {
                        record.write(&transaction, &self.job.names, &mut random)
                    }
                    Load::Trace { key, size } => put(&transaction, 0, key, *size),
                }
            }
            Ok(())
        };
        let client = self.client(member);
        let submission = match client.transact(write).await {
            Ok(saved) => saved.expect_commit().submission.clone(),
            Err(Error::Unknown { header, submission: Some(submission) }) => {
                match persist(|| client.outcome(&header)).await? {
                    Outcome::Committed(_) => submission,
                    Outcome::Aborted => return Err(Error::Conflict),
                }
            }
            Err(error) => return Err(error),
        };
        self.note_commit(&submission, Vec::new());
        Ok(())
    }
}
