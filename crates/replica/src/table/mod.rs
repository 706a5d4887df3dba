//! The transactions that a replica knows of, from first hearing of each until its epoch is applied.
//!
//! A message finds its [`Entry`] once, and the stages then go by its [`Handle`]. Every durable change is a
//! fact, made in `facts` or `rounds`. A stage wakes another through the queues here. `spill` makes room
//! while seals are held up.

mod askers;
mod commits;
mod entries;
mod entry;
mod facts;
mod outline;
mod pending;
mod proofs;
mod rounds;
mod spill;
mod talk;
mod warming;
mod words;

use std::collections::{BTreeSet, VecDeque};
use std::ops::{Index, IndexMut, Range, RangeBounds};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{Address, Epoch, Header, MemberId, Part, Said, Stamp, Timestamp};

use crate::admit::Charge;
use crate::context::Context;
use crate::safety::vote_rules::Lock;
pub(crate) use askers::Askers;
pub(crate) use commits::{Commit, Commits};
pub(crate) use entries::Handle;
pub(crate) use entry::Entry;
pub(crate) use outline::Outline;
pub(crate) use pending::{Fetching, Pending, PendingBox};
pub(crate) use proofs::{KeptBatch, PATH_BYTES, Proof, Proofs};
pub(crate) use talk::Talk;
pub(crate) use words::{Heard, Words};

/// A stage that is woken by handle. Voting goes by the order of stamps.
#[derive(Clone, Copy)]
pub(crate) enum Stage {
    Agree,
    Resolve,
}

#[derive(Default)]
pub(crate) struct Table {
    entries: entries::Entries,
    /// Those that hold up a report: held and undecided, or committed with no part here.
    unsettled: BTreeSet<Stamp>,
    /// The parts to judge, in this order, as soon as the clock has reached them. Also those that were
    /// waiting for a vote, and can no longer have one.
    pub to_vote: BTreeSet<Stamp>,
    /// Writers whose versions we lack, each with the author of a part that cites it.
    pub cited: Vec<(Stamp, MemberId)>,
    queues: [VecDeque<Handle>; 2],
    /// Who has just asked for our ack or the verdict, and whether for the first time.
    pub to_answer: Vec<(Handle, Address, bool)>,
    /// Our votes and acks, until a batch takes them.
    pub unsent: Vec<Said>,
    /// The alarms of entries that have been spilled, until agreeing takes them.
    pub spilled_alarms: Vec<(Timestamp, Stamp)>,
    /// Pairs of a transaction and one that is waiting for it.
    waiters: BTreeSet<(Stamp, Stamp)>,
    /// The parts whose locks have changed, until the reads that wait for their keys have been told.
    pub relocked: Vec<Arc<Part>>,
    listed: commits::Listed,
    newest: commits::Newest,
    /// The latest time of a transaction that is known to have had a quorum.
    latest_agreed: Timestamp,
    /// The starts that this process has finished.
    starts: u32,
    /// In replay, the last epoch with a record that rests on one which the log no longer has.
    cut_short: Option<Epoch>,
    logged: proofs::LoggedBatches,
    spill: spill::Spill,
}

impl Index<Handle> for Table {
    type Output = Entry;

    fn index(&self, handle: Handle) -> &Entry {
        &self.entries[handle]
    }
}

impl IndexMut<Handle> for Table {
    fn index_mut(&mut self, handle: Handle) -> &mut Entry {
        &mut self.entries[handle]
    }
}

impl Table {
    /// How many are in memory.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// The entry of a handle that was kept from an earlier tick, if it is still in memory.
    pub fn live(&self, handle: Handle) -> Option<&Entry> {
        self.entries.live(handle)
    }

    /// One that is in memory.
    pub fn find(&self, stamp: Stamp) -> Option<Handle> {
        self.entries.find(&stamp)
    }

    /// The same, for one stamp after another.
    pub fn finder(&self) -> impl FnMut(&Stamp) -> Option<Handle> {
        self.entries.finder()
    }

    /// The same, for a look at it.
    pub fn get(&self, stamp: Stamp) -> Option<&Entry> {
        self.find(stamp).map(|handle| &self[handle])
    }

    /// Those in memory, in serial order.
    pub fn range(&self, stamps: impl RangeBounds<Stamp>) -> impl Iterator<Item = &Entry> {
        self.entries.range(stamps)
    }

    /// A time that is past every entry. Those that are spilled are of closed epochs.
    pub fn end(&self, cx: &Context) -> Timestamp {
        let last =
            self.entries.range(..).next_back().map(|last| last.stamp.ts + Duration::from_micros(1));
        cx.charter.end_of(cx.closed()).max(last.unwrap_or_default())
    }

    /// A time that the shard's clock has reached, whatever ours says: no honest replica speaks of a later one.
    pub fn latest_agreed(&self) -> Timestamp {
        self.latest_agreed
    }

    /// What we know of a transaction. If it was spilled, this reads the store.
    pub fn load(&mut self, cx: &mut Context, stamp: Stamp) -> Option<Handle> {
        self.find(stamp).or_else(|| self.restore(cx, stamp))
    }

    /// The same, with a blank entry if we knew nothing.
    pub fn add(&mut self, cx: &mut Context, stamp: Stamp) -> Handle {
        self.load(cx, stamp).unwrap_or_else(|| self.add_new(stamp))
    }

    /// For a stamp that has just failed to [`load`](Self::load).
    pub fn add_new(&mut self, stamp: Stamp) -> Handle {
        self.entries.insert(Entry::new(stamp, self.starts))
    }

    /// The entry of a `header` that names this shard, which it keeps.
    pub fn load_or_add(&mut self, cx: &mut Context, header: &Header) -> Handle {
        let handle = self.add(cx, header.stamp());
        self.keep_header(handle, header);
        handle
    }

    /// Gives an entry its `header`, which names this shard, unless it has it.
    pub fn keep_header(&mut self, handle: Handle, header: &Header) {
        if self[handle].header.is_none() {
            self[handle].header = Some(header.clone());
            self.wake_if_decided(handle);
        }
    }

    /// Gives an entry that has its header the part which that names, unless it has it.
    pub fn keep_part(&mut self, cx: &mut Context, handle: Handle, part: Arc<Part>) {
        let entry = &mut self[handle];
        if entry.part.is_none() {
            entry.part = Some(part);
            entry.weigh(cx);
            self.wake_if_decided(handle);
        }
    }

    fn wake_if_decided(&mut self, handle: Handle) {
        if self[handle].state.verdict().is_some() {
            self.wake(Stage::Resolve, handle);
        }
    }

    /// An author or an inquirer wants our ack or the verdict, now and from now on. The entry has its header.
    /// Says whether that asker is new.
    pub fn ask(&mut self, cx: &Context, handle: Handle, from: Address) -> bool {
        let entry = &mut self[handle];
        entry.talk.asked_at = Some(cx.now);
        entry.talk.named_at.get_or_insert(cx.now);
        let is_new = entry.askers.add(from, entry.header().author());
        if entry.state.verdict().is_some() || entry.rounds().cert().is_some() {
            self.to_answer.push((handle, from, is_new));
        }
        self.wake(Stage::Agree, handle);
        is_new
    }

    /// Has a `stage` look at an entry, once however often it is woken.
    pub fn wake(&mut self, stage: Stage, handle: Handle) {
        if !std::mem::replace(&mut self[handle].is_queued[stage as usize], true) {
            self.queues[stage as usize].push_back(handle);
        }
    }

    pub fn next_for(&mut self, stage: Stage) -> Option<Handle> {
        loop {
            let handle = self.queues[stage as usize].pop_front()?;
            if self.live(handle).is_some() {
                self[handle].is_queued[stage as usize] = false;
                return Some(handle);
            }
        }
    }

    /// Whether agreeing or resolving has been woken since it last ran.
    pub fn has_woken(&self) -> bool {
        self.queues.iter().any(|queue| !queue.is_empty())
    }

    /// Has all of these judged again, since whatever kept us from voting on them has gone.
    pub fn reconsider(&mut self, stamps: Range<Stamp>) {
        self.to_vote.extend(self.entries.range(stamps).map(|entry| entry.stamp));
    }

    /// Has the parts of these commits fetched, where we lack them.
    pub fn wake_lacking(&mut self, stamps: Range<Stamp>) {
        let unsettled = self.unsettled.range(stamps).filter_map(|stamp| self.find(*stamp));
        let lacking = Vec::from_iter(unsettled.filter(|it| self[*it].lacks_committed_part()));
        lacking.into_iter().for_each(|handle| self.wake(Stage::Resolve, handle));
    }

    /// Has the `waiter` judged again once the `awaited` one is out of its way.
    pub fn wait_for(&mut self, awaited: Stamp, waiter: Stamp) {
        self.waiters.insert((awaited, waiter));
    }

    pub fn waiters_of(&self, stamp: Stamp) -> impl Iterator<Item = Stamp> {
        let pairs = self.waiters.range((stamp, Stamp::default())..);
        pairs.take_while(move |(awaited, _)| *awaited == stamp).map(|(_, waiter)| *waiter)
    }

    pub fn wake_waiters(&mut self, stamp: Stamp) {
        for waiter in Vec::from_iter(self.waiters_of(stamp)) {
            self.waiters.remove(&(stamp, waiter));
            self.to_vote.insert(waiter);
        }
    }

    /// Wakes all waiters before `end`, whose epochs are closing. A waiter comes after what it waits for.
    pub fn wake_waiters_before(&mut self, end: Stamp) {
        let refused = self.waiters.extract_if(..(end, end), |(_, waiter)| *waiter < end);
        self.to_vote.extend(refused.map(|(_, waiter)| waiter));
    }

    pub fn unsettled(&self) -> &BTreeSet<Stamp> {
        &self.unsettled
    }

    /// Takes a transaction, and all that hangs on it, out of memory. Returns what is costly to free.
    fn evict(&mut self, cx: &mut Context, handle: Handle) -> impl Send + use<> {
        self.set_lock(cx, handle, Lock::None);
        let entry = self.entries.remove(handle);
        if entry.is_unsettled {
            self.unsettled.remove(&entry.stamp);
        }
        let mut pending = entry.pending.take();
        if let Some(header) = &entry.header {
            pending.iter_mut().for_each(|it| cx.policy.release(header, &mut it.usage));
            cx.policy.reweigh(header, entry.charge, Charge::default());
        }
        // A verdict has ended them, and no more are kept.
        if entry.state.verdict().is_none() {
            entry.talk.forget_words();
        }
        (entry.header.take(), entry.part.take(), entry.proofs.take())
    }

    /// Drops all that is left of the epochs through `epoch`, with a last `look` at each transaction.
    pub fn drop_through(
        &mut self,
        cx: &mut Context,
        epoch: Epoch,
        look: impl Fn(&mut Context, &Entry),
    ) {
        self.drop_spilled_through(cx, epoch);
        let end = cx.stamps(epoch, epoch).end;
        let mut evicted = Vec::new();
        for handle in self.entries.list(..end) {
            look(cx, &self[handle]);
            evicted.push(self.evict(cx, handle));
        }
        if !evicted.is_empty() {
            cx.jobs.free(evicted);
        }
        self.to_vote = self.to_vote.split_off(&end);
    }

    /// Forgets all that a log said, which is about to be cleared.
    pub fn forget_all(&mut self, cx: &mut Context) {
        for handle in self.entries.list(..) {
            self.evict(cx, handle);
        }
        self.listed = Default::default();
        cx.ledger.clear_spill();
    }
}
