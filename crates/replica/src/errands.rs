//! Reading that is too long for a tick: a page, or all of an old epoch's headers.
//!
//! Each party pays for its own, but hundreds of them within their budgets could still keep the
//! replica from renewing its lease. So the store does it on the side, from a snapshot.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use ledgerline_protocol::{Address, Epoch, Header, Party, Refusal, SealedIds, Tag};

use crate::catching_up::PAGES_AT_ONCE;
use crate::paging::{Cut, Purpose};
use crate::{Replica, Snapshot, Store};

/// The errands that one party may have waiting. A peer's are the pages of a catch-up, each asked for
/// twice, and its scrub's.
const ERRANDS_FOR_A_PEER: usize = 2 * PAGES_AT_ONCE + 1;
const ERRANDS_FOR_ANYONE: usize = 4;

/// How often to look for those that are done, if nothing else causes a tick.
const POLL: Duration = Duration::from_millis(2);

pub(crate) enum Finding {
    Page(Purpose, Cut),
    /// All that committed in an epoch.
    Ids(Epoch, SealedIds),
    Header {
        from: Address,
        tag: Tag,
        header: Option<Header>,
    },
}

/// Who is to pay, and how many bytes of reading.
type Bill = (Party, usize);

pub(crate) struct Errands {
    /// How many each party has yet to pay for. This bounds the channel.
    unpaid: BTreeMap<Party, usize>,
    sender: Sender<(Finding, Bill)>,
    done: Receiver<(Finding, Bill)>,
}

impl Default for Errands {
    fn default() -> Errands {
        let (sender, done) = channel();
        Errands { unpaid: BTreeMap::new(), sender, done }
    }
}

impl<S: Store> Replica<S> {
    /// `errand` reads the snapshot `at` an epoch, and says what that cost.
    pub(crate) fn send_on_errand(
        &mut self,
        payer: Party,
        at: Epoch,
        errand: impl FnOnce(&dyn Snapshot) -> (Finding, usize) + Send + 'static,
    ) -> Result<(), Refusal> {
        if !self.ledger.has_snapshot(at) {
            return Err(Refusal::NotReady);
        }
        let is_peer = matches!(payer, Party::Replica(it) if it.shard == self.me.shard);
        let most = if is_peer { ERRANDS_FOR_A_PEER } else { ERRANDS_FOR_ANYONE };
        if self.errands.unpaid.get(&payer) >= Some(&most)
            || !self.budgets.may_ask_for_work(payer, self.now)
        {
            return Err(Refusal::Throttled);
        }
        *self.errands.unpaid.entry(payer).or_default() += 1;
        let sender = self.errands.sender.clone();
        let run = move |snapshot: &dyn Snapshot| {
            let (finding, work_bytes) = errand(snapshot);
            // If no one receives it, the replica has stopped.
            let _ = sender.send((finding, (payer, work_bytes)));
        };
        self.ledger.store.read_aside(at, Box::new(run));
        Ok(())
    }

    pub(crate) fn collect_errands(&mut self) {
        while let Ok((finding, (payer, work_bytes))) = self.errands.done.try_recv() {
            *self.errands.unpaid.entry(payer).or_default() -= 1;
            self.budgets.spend_work(payer, self.now, work_bytes);
            match finding {
                Finding::Page(purpose, cut) => self.deliver_page(purpose, cut),
                Finding::Ids(epoch, ids) => self.on_recalled(epoch, ids),
                Finding::Header { from, tag, header } => self.send_header(from, tag, header),
            }
        }
        self.errands.unpaid.retain(|_, errands| *errands > 0);
        if !self.errands.unpaid.is_empty() {
            self.wake_by(self.now + POLL);
        }
    }
}
