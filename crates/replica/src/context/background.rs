//! Reading that is too long for a tick: a page, or all of an old epoch's headers.
//!
//! Each party pays for its own, but hundreds of them within their quotas could still keep the
//! replica from renewing its lease. So it is a job, which reads from a snapshot.

use std::collections::BTreeMap;

use ledgerline_protocol::{
    Address, Epoch, Header, Key, Party, ReceiptsQuery, Refusal, Reply, SealedIds, Tag,
};

use super::Context;
use crate::io::{Plane, Snapshot, Store, Ticket};
use crate::state::page_format::Cut;
use crate::state::{Derived, Writers};

/// The pages that a replica which is catching up has on their way.
pub(crate) const PAGES_AT_ONCE: usize = 16;

/// The reads that one party may have waiting. A peer's are the pages of a catch-up, each asked for
/// twice, and its scrub's.
const READS_FOR_A_PEER: usize = 2 * PAGES_AT_ONCE + 1;
const READS_FOR_ANYONE: usize = 4;

pub(crate) enum Finding {
    /// A page, with the number of the order for it.
    Page(u64, Cut),
    Strays(Strays),
    Derived(Derived),
    /// An answer that needs nothing more.
    Reply(Address, Reply),
    /// All that committed in an epoch.
    Ids(Epoch, SealedIds),
    Header {
        from: Address,
        tag: Tag,
        header: Option<Header>,
        /// The key that the asker named, if this transaction put it.
        put: Option<Key>,
    },
    /// All that committed in the epoch of a query, with the headers in the order of their ids.
    Receipts {
        from: Address,
        tag: Tag,
        query: ReceiptsQuery,
        read: (SealedIds, Vec<Header>, Writers),
    },
}

/// The rows in one stretch of the data that have been another shard's since the epoch `split`.
pub(crate) struct Strays {
    pub split: Epoch,
    pub rows: Vec<Vec<u8>>,
    /// Where the next stretch begins.
    pub next: Vec<u8>,
}

/// The reads that each party has yet to pay for. Each ends with its cost, in bytes of reading.
#[derive(Default)]
pub(super) struct Background(BTreeMap<Party, Vec<Ticket<(Finding, usize)>>>);

impl<S: Store + ?Sized> Context<S> {
    /// `read` looks at the snapshot `at` an epoch, and says what that cost.
    pub fn read_in_background(
        &mut self,
        payer: Party,
        at: Epoch,
        read: impl FnOnce(&dyn Snapshot) -> (Finding, usize) + Send + 'static,
    ) -> Result<(), Refusal> {
        if !self.ledger.has_snapshot(at) {
            return Err(Refusal::NotReady);
        }
        let is_peer = matches!(payer, Party::Replica(it) if it.shard == self.me.shard);
        let (plane, most) = if is_peer {
            (Plane::PeerPages, READS_FOR_A_PEER)
        } else {
            (Plane::Archive, READS_FOR_ANYONE)
        };
        let unpaid = self.background.0.get(&payer).map_or(0, Vec::len);
        if unpaid >= most || !self.may_ask_for_work(payer) {
            return Err(Refusal::Throttled);
        }
        let snapshot = self.ledger.store().snapshot(Some(at));
        let ticket = self.jobs.start(plane, move || read(&*snapshot));
        self.background.0.entry(payer).or_default().push(ticket);
        Ok(())
    }

    /// The background reads that are done, paid for.
    pub fn take_findings(&mut self) -> Vec<Finding> {
        let mut done = Vec::new();
        self.background.0.retain(|payer, reads| {
            reads.retain_mut(|read| read.take().map(|it| done.push((*payer, it))).is_none());
            !reads.is_empty()
        });
        let pay = |(payer, (finding, work_bytes))| {
            self.spend_work(payer, work_bytes);
            finding
        };
        done.into_iter().map(pay).collect()
    }
}
