//! The transactions that a replica knows of, from first hearing of each until its epoch is applied.
//!
//! A message finds its [`Entry`] once, and the stages then go by its [`Handle`]. Every durable change is a
//! fact, made in `facts` or `rounds`. A stage wakes another through the queues here. `spill` makes room
//! while seals are held up.

mod askers;
mod commits;
mod entry;
mod facts;
mod pending;
mod proofs;
mod rounds;
mod spill;
mod talk;
mod warming;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::ops::{Index, IndexMut, Range, RangeBounds};
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use ledgerline_protocol::{Address, Epoch, Header, MemberId, Part, Said, Stamp, Timestamp};
use slab::Slab;

use crate::admit::Charge;
use crate::context::Context;
use crate::safety::vote_rules::Lock;
pub(crate) use askers::Askers;
pub(crate) use commits::{Commit, Commits};
pub(crate) use entry::Entry;
pub(crate) use pending::{Fetching, Pending};
pub(crate) use proofs::{KeptBatch, PATH_BYTES, Proof, Proofs};
pub(crate) use talk::{Heard, Talk};

/// Names an entry until that is applied or spilled, which no lookup brings about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Handle {
    slot: u32,
    /// Tells the entries that have had one slot apart.
    serial: u32,
}

/// A stage that is woken by handle. Voting goes by the order of stamps.
#[derive(Clone, Copy)]
pub(crate) enum Stage {
    Agree,
    Resolve,
}

#[derive(Default)]
pub(crate) struct Table {
    /// They are boxed, so that growing copies little.
    slab: Slab<(u32, Box<Entry>)>,
    serial: u32,
    /// Each with the hash of its stamp.
    by_stamp: HashTable<(u64, Handle)>,
    hasher: RandomState,
    order: BTreeMap<Stamp, Handle>,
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
    /// Pairs of a transaction and one that is waiting for it.
    waiters: BTreeSet<(Stamp, Stamp)>,
    /// The parts whose locks have changed, until the reads that wait for their keys have been told.
    pub relocked: Vec<Arc<Part>>,
    listed: commits::Listed,
    newest: commits::Newest,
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
        self.live(handle).expect("a handle does not outlast its entry")
    }
}

impl IndexMut<Handle> for Table {
    fn index_mut(&mut self, handle: Handle) -> &mut Entry {
        let (serial, entry) = &mut self.slab[handle.slot as usize];
        assert_eq!(*serial, handle.serial, "a handle does not outlast its entry");
        entry
    }
}

impl Table {
    /// How many are in memory.
    pub fn len(&self) -> usize {
        self.slab.len()
    }

    /// The entry of a handle that was kept from an earlier tick, if it is still in memory.
    pub fn live(&self, handle: Handle) -> Option<&Entry> {
        let (serial, entry) = self.slab.get(handle.slot as usize)?;
        (*serial == handle.serial).then_some(entry)
    }

    /// One that is in memory.
    pub fn find(&self, stamp: Stamp) -> Option<Handle> {
        let hash = self.hasher.hash_one(stamp);
        self.by_stamp.find(hash, |it| it.0 == hash && self[it.1].stamp == stamp).map(|it| it.1)
    }

    /// Nearly always the entry of this stamp, which it does not read.
    fn guess(&self, stamp: Stamp) -> Option<&Entry> {
        let hash = self.hasher.hash_one(stamp);
        self.by_stamp.find(hash, |it| it.0 == hash).map(|it| &self[it.1])
    }

    /// The same, for a look at it.
    pub fn get(&self, stamp: Stamp) -> Option<&Entry> {
        self.find(stamp).map(|handle| &self[handle])
    }

    /// Those in memory, in serial order.
    pub fn range(&self, stamps: impl RangeBounds<Stamp>) -> impl Iterator<Item = &Entry> {
        self.order.range(stamps).map(|(_, handle)| &self[*handle])
    }

    /// A time that is past every entry. Those that are spilled are of closed epochs.
    pub fn end(&self, cx: &Context) -> Timestamp {
        let last =
            self.order.last_key_value().map(|(stamp, _)| stamp.ts + Duration::from_micros(1));
        cx.charter.end_of(cx.closed()).max(last.unwrap_or_default())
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
        self.insert(Entry::new(stamp, Talk { start: self.starts, ..Talk::default() }))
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

    fn insert(&mut self, entry: Entry) -> Handle {
        self.serial = self.serial.wrapping_add(1);
        let (stamp, serial) = (entry.stamp, self.serial);
        let handle = Handle { slot: self.slab.insert((serial, entry.into())) as u32, serial };
        assert!(self.order.insert(stamp, handle).is_none(), "a stamp has one entry");
        let hash = self.hasher.hash_one(stamp);
        self.by_stamp.insert_unique(hash, (hash, handle), |it| it.0);
        handle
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
        self.to_vote.extend(self.order.range(stamps).map(|(stamp, _)| *stamp));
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

    /// Takes a transaction, and all that hangs on it, out of memory.
    pub fn evict(&mut self, cx: &mut Context, stamp: Stamp) -> Box<Entry> {
        let handle = self.order.remove(&stamp).expect("only a known one is evicted");
        let found = self.by_stamp.find_entry(self.hasher.hash_one(stamp), |it| it.1 == handle);
        found.expect("every entry can be found").remove();
        self.set_lock(cx, handle, Lock::None);
        self.unsettled.remove(&stamp);
        let (_, mut entry) = self.slab.remove(handle.slot as usize);
        if let Some(header) = &entry.header {
            cx.policy.release(header, &mut entry.pending.usage);
            cx.policy.reweigh(header, entry.charge, Charge::default());
        }
        entry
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
        while let Some((&stamp, &handle)) = self.order.range(..end).next() {
            look(cx, &self[handle]);
            evicted.push(self.evict(cx, stamp));
        }
        if !evicted.is_empty() {
            cx.jobs.free(evicted);
        }
        self.to_vote = self.to_vote.split_off(&end);
    }

    /// Forgets all that a log said, which is about to be cleared.
    pub fn forget_all(&mut self, cx: &mut Context) {
        while let Some((&stamp, _)) = self.order.first_key_value() {
            self.evict(cx, stamp);
        }
        self.listed = Default::default();
        cx.ledger.clear_spill();
    }
}
