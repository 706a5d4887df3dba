//! Fetching many receipts at once.

use std::collections::BTreeMap;

use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_commit::{Done, ReadError};
use ledgerline_protocol::lists::RECEIPTS;
use ledgerline_protocol::{
    Header, Key, Proof, Receipt, Receipts, ReceiptsQuery, Refusal, ShardId, ShardProof, Sought,
    Stamp, Verified, Verifier,
};
use parking_lot::Mutex;

use super::client::Client;
use crate::error::Error;
use crate::time::{TIMEOUT, now};

/// A shard's 6 replicas take its epochs in turn, and each reads up to 4 at a time for one member.
const QUERIES_AT_ONCE: usize = 16;

/// Single shards' receipts.
type Shares = BTreeMap<(ShardId, Stamp), (Header, Receipt)>;

impl Client {
    /// The [receipts](Self::receipt) of sealed transactions, each named by the key and the stamp of a record that this
    /// member has read in a snapshot. `None` is for one that replicas no longer keep. It takes one question for each
    /// shard, epoch and 64 transactions, and one that is wrongly named makes all of its question `None`.
    pub async fn receipts(
        &self,
        written: &[(Key, Stamp)],
    ) -> Result<Vec<Option<Verified<Proof>>>, Error> {
        self.learn_charter(TIMEOUT).await?;
        let (mut named, mut writers) = (Vec::new(), Vec::new());
        for (key, stamp) in written.iter().cloned() {
            let shard = self.link().written_in(&key, stamp)?;
            named.push((shard, stamp));
            writers.push((shard, Sought::Writer { key, stamp }));
        }
        let mut shares = self.fetch_shares(writers).await?;
        // In their other shards they may have written nothing that this member may read.
        let touched = shares.values().flat_map(|(it, _)| it.shards().map(move |shard| (shard, it)));
        let elsewhere = touched
            .filter(|(shard, header)| !shares.contains_key(&(*shard, header.stamp())))
            .map(|(shard, header)| (shard, Sought::Known(header.clone())))
            .collect();
        shares.extend(self.fetch_shares(elsewhere).await?);

        let assemble = |named: &(ShardId, Stamp)| {
            let header = &shares.get(named)?.0;
            let share =
                |shard| Some(ShardProof::Receipt(shares.get(&(shard, named.1))?.1.clone().into()));
            Some(Proof::new(header.clone(), header.shards().map(share).collect::<Option<_>>()?))
        };
        // Each share has been checked, but perhaps before a key's retirement was heard of.
        let mut verifier = Verifier::new(self.charter().clone(), rand::random());
        let mut verify =
            |proof: Proof| proof.verify(&mut verifier).or(Err(Refusal::Invalid.into()));
        named.iter().map(|named| assemble(named).map(&mut verify).transpose()).collect()
    }

    /// Leaves out those that are no longer kept.
    async fn fetch_shares(&self, wanted: Vec<(ShardId, Sought)>) -> Result<Shares, Error> {
        let mut by_seal = BTreeMap::<_, Vec<_>>::new();
        for (shard, sought) in wanted {
            let epoch = self.charter().epoch_of(sought.stamp().ts);
            by_seal.entry((epoch, shard)).or_default().push(sought);
        }
        // Replicas prune in order, and later than the charter says after an outage. So years of older epochs need
        // no question, once a shard has said that an expired one is gone. The clock only chooses when to ask that.
        let expired = self.charter().expired_through(self.charter().epoch_of(self.link().now()));
        let gone_through = &Mutex::new(BTreeMap::new());
        let mut queries = Vec::new();
        for ((epoch, shard), sought) in by_seal.into_iter().rev() {
            for sought in sought.chunks(RECEIPTS) {
                let query = ReceiptsQuery { epoch, sought: sought.into() };
                queries.push(async move {
                    if gone_through.lock().get(&shard).is_some_and(|gone| epoch < *gone) {
                        return Ok(None);
                    }
                    let answer = self.ask_receipts(shard, query).await?;
                    if answer.is_none()
                        && epoch <= expired
                        && self.link().has_pruned(shard, epoch).await
                    {
                        gone_through.lock().entry(shard).or_insert(epoch);
                    }
                    Ok::<_, Error>(answer)
                });
            }
        }
        let mut answers = stream::iter(queries).buffer_unordered(QUERIES_AT_ONCE);
        let mut shares = Shares::new();
        while let Some(answer) = answers.try_next().await? {
            for (header, receipt) in answer.iter().flat_map(Receipts::each) {
                shares
                    .insert((receipt.seal.report.shard, header.stamp()), (header.clone(), receipt));
            }
        }
        Ok(shares)
    }

    async fn ask_receipts(
        &self,
        shard: ShardId,
        query: ReceiptsQuery,
    ) -> Result<Option<Receipts>, Error> {
        match self.link().driver().ask(move |it| it.receipts(shard, query, now() + TIMEOUT)).await?
        {
            Done::Receipts(Err(ReadError::Refused(Refusal::NotKept))) => Ok(None),
            Done::Receipts(receipts) => Ok(Some(receipts?.into_inner())),
            _ => unreachable!("a question about receipts ends with them"),
        }
    }
}
