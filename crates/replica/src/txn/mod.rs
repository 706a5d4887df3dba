//! A transaction's life at a replica, from first hearing of it until its epoch is applied.
//!
//! It is voted on in `vote`, perhaps after `waiting`, and its outcome is learned in `resolve`. The rest
//! is for when that goes wrong: `fetch` asks peers for what did not arrive, `spreading` tells them of adds
//! that they may lack, `finisher` takes over from an author that has stalled, `appeal` breaks split votes,
//! `fallback` has the log shard agree, and `spill` makes room while seals are held up.

mod agree;
mod resolve;
mod table;
mod vote;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeBounds};
use std::sync::Arc;

use foldhash::HashMap;
use ledgerline_protocol::{Charter, Epoch, Header, Part, SealedIds, Stamp, Stranded};

use crate::admit::{Charge, Rota};
use crate::context::Context;
use crate::io::{Event, Name, Timer, WalRecord};
use crate::safety::seal_rules;
use crate::safety::txn_state::Fact;
use crate::safety::vote_rules::Lock;
pub(crate) use agree::equivocation;
use agree::{appeal, fallback};
pub(crate) use resolve::Votes;
use resolve::{fetch, finisher, spreading};
pub(crate) use table::entry::Transaction;
use table::spill;

pub(crate) struct Transactions {
    table: table::Table,
    /// Those that hold up a report: prepared and undecided, or committed with no part here.
    unsettled: BTreeSet<Stamp>,
    /// Those to vote on or ack, in this order, as soon as the clock has reached them.
    due: BTreeSet<Stamp>,
    /// Those that a long tick has left for the next.
    rota: Rota<Stamp>,
    /// Pairs of a transaction and one that is waiting for it.
    waiters: BTreeSet<(Stamp, Stamp)>,
    /// Those that have got out of the way of reads, until the reads have been told.
    unlocked: Vec<Stamp>,
    /// The ids that we know to have committed in the next epoch to apply.
    committed_ids: Option<(Epoch, Arc<SealedIds>)>,
    appeals: appeal::Appeals,
    fallbacks: HashMap<Stamp, Box<fallback::Fallback>>,
    fetches: BTreeMap<Stamp, Box<fetch::Fetch>>,
    finishers: finisher::Finishers,
    spill: spill::Spill,
    spreading: spreading::Spreading,
}

impl Transactions {
    pub fn new(charter: Arc<Charter>, seed: u64) -> Transactions {
        Transactions {
            table: table::Table::default(),
            unsettled: BTreeSet::new(),
            due: BTreeSet::new(),
            rota: Rota::default(),
            waiters: BTreeSet::new(),
            unlocked: Vec::new(),
            committed_ids: None,
            appeals: appeal::Appeals::default(),
            fallbacks: HashMap::default(),
            fetches: BTreeMap::new(),
            finishers: finisher::Finishers::new(charter, seed),
            spill: spill::Spill::default(),
            spreading: spreading::Spreading::default(),
        }
    }

    /// How many are in memory.
    pub fn len(&self) -> usize {
        self.table.len()
    }

    /// One that is in memory.
    pub fn get(&self, stamp: Stamp) -> Option<&Transaction> {
        self.table.get(&stamp)
    }

    /// Those in memory, in serial order.
    pub fn range(&self, stamps: impl RangeBounds<Stamp>) -> impl Iterator<Item = &Transaction> {
        self.table.range(stamps).map(|(_, transaction)| transaction)
    }

    pub fn unsettled(&self) -> &BTreeSet<Stamp> {
        &self.unsettled
    }

    /// The oldest few that are unsettled although their epochs have closed.
    pub fn stranded(&self, cx: &Context) -> Vec<Stranded> {
        let closed = self.unsettled.range(..cx.stamps(cx.closed(), cx.closed()).end);
        closed.take(Stranded::NAMED).map(|stamp| self.table[stamp].as_stranded()).collect()
    }

    /// The last epoch that we have closed, and through which we hold nothing unsettled.
    pub fn settled(&self, cx: &Context) -> Epoch {
        seal_rules::settled(&cx.gate, self.unsettled.first().map(|first| cx.epoch_of(*first)))
    }

    pub fn drain_unlocked(&mut self) -> impl Iterator<Item = Stamp> {
        self.unlocked.drain(..)
    }

    /// What we know of a transaction. If it was spilled, this reads the store and may evict another.
    pub fn load(&mut self, cx: &mut Context, stamp: Stamp) -> Option<&mut Transaction> {
        self.restore(cx, stamp);
        self.table.get_mut(&stamp)
    }

    fn load_or_add(&mut self, cx: &mut Context, header: &Header) -> &mut Transaction {
        self.restore(cx, header.stamp());
        self.table.get_or_add(header.stamp(), || Transaction::new(header.clone()))
    }

    /// The ids that we know to have committed in the epoch after the applied one.
    pub fn committed_ids(&mut self, cx: &mut Context) -> Arc<SealedIds> {
        let epoch = cx.ledger.applied() + 1;
        if let Some((_, ids)) = self.committed_ids.as_ref().filter(|(counted, _)| *counted == epoch)
        {
            return ids.clone();
        }
        self.restore_commits(cx, epoch);
        let committed = self.range(cx.stamps(epoch, epoch)).filter(|it| it.is_committed());
        let ids = Arc::new(SealedIds::new(committed.map(|it| it.header.id())));
        self.committed_ids = Some((epoch, ids.clone()));
        ids
    }

    pub fn on_timer(&mut self, cx: &mut Context, stamp: Stamp, timer: Timer) {
        match timer {
            Timer::Vote => drop(self.due.insert(stamp)),
            Timer::Finish => self.line_up(cx, stamp),
            Timer::Fetch => self.fetch_again(cx, stamp),
            Timer::Fallback => self.repeat_view(cx, stamp),
            Timer::NextView => self.leave_view(cx, stamp),
            Timer::Reads => unreachable!("that is for the reads"),
        }
    }

    /// Has all of these looked at again, since whatever kept us from voting on them has gone.
    pub fn reconsider(&mut self, stamps: Range<Stamp>) {
        self.due.extend(self.table.range(stamps).map(|(stamp, _)| *stamp));
    }

    /// The epochs with these stamps are being closed.
    pub fn close(&mut self, cx: &mut Context, stamps: Range<Stamp>) {
        let end = stamps.end;
        // Now the seal is waiting for them.
        for stamp in Vec::from_iter(self.unsettled.range(stamps).copied()) {
            cx.events.note(Event::UnsettledAtClose);
            self.hasten(cx, stamp, false);
        }
        // Its waiters are refused. One that has yet to vote always comes after what it waits for.
        let refused = self.waiters.extract_if(..(end, end), |(_, waiter)| *waiter < end);
        self.due.extend(refused.map(|(_, waiter)| waiter));
    }

    /// Gives a transaction its part, unless it has it.
    fn keep_part(&mut self, cx: &mut Context, header: &Header, part: Arc<Part>) {
        let transaction = self.load_or_add(cx, header);
        if transaction.part.is_none() {
            transaction.part = Some(part);
            transaction.weigh(cx);
        }
    }

    /// Logs a fact, and acts on it. Every durable change to a transaction goes through here.
    fn record(&mut self, cx: &mut Context, header: &Header, fact: Fact) {
        let transaction = self.load_or_add(cx, header);
        let part =
            transaction.part.clone().filter(|_| fact.needs_part() && !transaction.part_logged);
        transaction.part_logged |= part.is_some();
        transaction.logged_after = Some(cx.gate.hard_state().position);
        cx.ledger.note_logged(part.as_ref().map_or(0, |part| part.bytes()));
        // Every fact that it has is in the log, and the first of them with the header.
        let name = match transaction.state.is_blank() {
            true => Name::Header(header.clone()),
            false => Name::Stamp(header.stamp()),
        };
        cx.effects.log(cx.epoch_of(header.stamp()), WalRecord::Transaction { name, part, fact });
        self.absorb(cx, header, fact);
    }

    /// Acts on a record of the log. Says whether it fits with those before it.
    pub fn replay(
        &mut self,
        cx: &mut Context,
        name: Name,
        part: Option<Arc<Part>>,
        fact: Fact,
    ) -> bool {
        let header = match name {
            Name::Header(header) => Some(header),
            Name::Stamp(stamp) => self.load(cx, stamp).map(|known| known.header.clone()),
        };
        let Some(header) = header.filter(|it| cx.epoch_of(it.stamp()) > cx.ledger.applied()) else {
            return true;
        };
        if !self.load_or_add(cx, &header).state.admits(fact) {
            return false;
        }
        if let Some(part) = part {
            self.keep_part(cx, &header, part);
            self.load_or_add(cx, &header).part_logged = true;
        }
        self.absorb(cx, &header, fact);
        // No read is waiting yet.
        self.unlocked.clear();
        true
    }

    pub fn end_replay(&mut self) {
        self.due.clear();
    }

    /// Sets about settling what the log has left unsettled.
    pub fn resume(&mut self, cx: &mut Context) {
        for stamp in self.unsettled.clone() {
            if self.table[&stamp].lacks_committed_part() {
                self.fetch(cx, stamp);
            } else {
                self.watch(cx, stamp);
            }
        }
    }

    /// Acts on a fact that is new, or is being replayed from the log.
    fn absorb(&mut self, cx: &mut Context, header: &Header, fact: Fact) {
        let stamp = header.stamp();
        let transaction = self.load_or_add(cx, header);
        transaction.state.absorb(fact);
        if let Some(part) = transaction.part.as_ref().filter(|_| fact.is_commit()) {
            cx.ledger.note_commit(stamp, part);
            transaction.weigh(cx);
        }
        let lock = transaction.due_lock();
        if lock == Lock::Prepared || transaction.lacks_committed_part() {
            self.unsettled.insert(stamp);
        } else {
            self.unsettled.remove(&stamp);
        }
        if fact.is_commit() {
            self.committed_ids.take_if(|(counted, _)| *counted == cx.epoch_of(stamp));
        }
        self.set_lock(cx, stamp, lock);
    }

    /// Changes a transaction's lock on its keys, and wakes whoever that lets through.
    fn set_lock(&mut self, cx: &mut Context, stamp: Stamp, lock: Lock) {
        let transaction = self.table.get_mut(&stamp).expect("only a known one has a lock");
        let before = std::mem::replace(&mut transaction.lock, lock);
        let Some(part) = transaction.part.as_ref().filter(|_| before != lock) else { return };
        cx.ledger.locks_mut().change(stamp, part, &mut transaction.handle, before, lock);
        let epoch = cx.epoch_of(stamp);
        cx.ledger.debits_mut().note_lock((stamp.ts, epoch), part, before, lock);
        cx.gate.tenure.note_lock(stamp, part, lock);
        match (before, lock) {
            (_, Lock::Committed) => cx.policy.reservations(cx.now).release(part),
            (Lock::Prepared, Lock::None) => {
                cx.policy.reservations(cx.now).renew(transaction.header.author(), part, cx.now);
            }
            _ => {}
        }
        if matches!(lock, Lock::None | Lock::Committed) {
            self.wake_waiters(stamp);
            if matches!(before, Lock::Queued | Lock::Prepared) {
                self.unlocked.push(stamp);
            }
        }
    }

    /// Takes a transaction, and all that hangs on it, out of memory.
    pub fn evict(&mut self, cx: &mut Context, stamp: Stamp) -> Box<Transaction> {
        self.stop_chasing(cx, stamp);
        self.set_lock(cx, stamp, Lock::None);
        self.unsettled.remove(&stamp);
        self.fallbacks.remove(&stamp);
        self.appeals.end(stamp);
        let mut transaction = self.table.remove(&stamp).expect("only a known one is evicted");
        cx.policy.close_tab(&transaction.header, &mut transaction.pending.tab);
        cx.policy.reweigh(transaction.header.author(), transaction.charge, Charge::default());
        transaction
    }

    /// Drops all that is left of the epochs through `epoch`, with a last `look` at each transaction.
    pub fn drop_through(
        &mut self,
        cx: &mut Context,
        epoch: Epoch,
        look: impl Fn(&mut Context, &Transaction),
    ) {
        self.drop_spilled_through(cx, epoch);
        let end = cx.stamps(epoch, epoch).end;
        while let Some(stamp) = self.table.first().filter(|first| *first < end) {
            look(cx, &self.table[&stamp]);
            self.evict(cx, stamp);
        }
        self.fetches = self.fetches.split_off(&end);
        self.due = self.due.split_off(&end);
    }

    /// Forgets all that a stale log said.
    pub fn forget_all(&mut self, cx: &mut Context) {
        while let Some(stamp) = self.table.first() {
            self.evict(cx, stamp);
        }
        self.committed_ids = None;
        cx.ledger.clear_spill();
    }
}
