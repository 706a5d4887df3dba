//! Reading that is too long for a tick: a page, or all of an old epoch's headers.
//!
//! Each party pays for its own, but hundreds of them within their quotas could still keep the
//! replica from renewing its lease. So the store does it in the background, from a snapshot.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use ledgerline_protocol::{
    Address, Epoch, Header, Key, Party, ReceiptsQuery, Refusal, SealedIds, Tag,
};

use super::Context;
use crate::io::{Lane, Snapshot, Store};
use crate::state::Writers;
use crate::state::page_format::Cut;

/// The pages that a replica which is catching up has on their way.
pub(crate) const PAGES_AT_ONCE: usize = 16;

/// The reads that one party may have waiting. A peer's are the pages of a catch-up, each asked for
/// twice, and its scrub's.
const READS_FOR_A_PEER: usize = 2 * PAGES_AT_ONCE + 1;
const READS_FOR_ANYONE: usize = 4;

/// How often to look for those that are done, if nothing else causes a tick.
const POLL: Duration = Duration::from_millis(2);

pub(crate) enum Finding {
    /// A page, with the number of the order for it.
    Page(u64, Cut),
    Strays(Strays),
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

/// Who is to pay, and how many bytes of reading.
type Bill = (Party, usize);

pub(super) struct Background {
    /// How many each party has yet to pay for. This bounds the channel.
    unpaid: BTreeMap<Party, usize>,
    sender: Sender<(Finding, Bill)>,
    done: Receiver<(Finding, Bill)>,
}

impl Default for Background {
    fn default() -> Background {
        let (sender, done) = channel();
        Background { unpaid: BTreeMap::new(), sender, done }
    }
}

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
        let (lane, most) = if is_peer {
            (Lane::Peers, READS_FOR_A_PEER)
        } else {
            (Lane::Others, READS_FOR_ANYONE)
        };
        if self.background.unpaid.get(&payer) >= Some(&most) || !self.may_ask_for_work(payer) {
            return Err(Refusal::Throttled);
        }
        *self.background.unpaid.entry(payer).or_default() += 1;
        let sender = self.background.sender.clone();
        let run = move |snapshot: &dyn Snapshot| {
            let (finding, work_bytes) = read(snapshot);
            // If no one receives it, the replica has stopped.
            let _ = sender.send((finding, (payer, work_bytes)));
        };
        self.ledger.store().read_in_background(at, lane, Box::new(run));
        Ok(())
    }

    /// The next background read that is done, paid for. Every tick takes all that there are.
    pub fn next_finding(&mut self) -> Option<Finding> {
        if let Ok((finding, (payer, work_bytes))) = self.background.done.try_recv() {
            *self.background.unpaid.entry(payer).or_default() -= 1;
            self.spend_work(payer, work_bytes);
            return Some(finding);
        }
        self.background.unpaid.retain(|_, reads| *reads > 0);
        if !self.background.unpaid.is_empty() {
            self.wake_by(self.now + POLL);
        }
        None
    }
}
