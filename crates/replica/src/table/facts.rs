//! Every durable change to an entry: how it is logged, replayed, and acted on.

use std::sync::Arc;

use ledgerline_protocol::Part;

use super::{Handle, Proofs, Stage, Table};
use crate::context::Context;
use crate::io::{Cited, Name, WalRecord};
use crate::safety::txn_state::Fact;
use crate::safety::vote_rules::Lock;

impl Table {
    /// Logs a fact, and acts on it.
    pub fn record(&mut self, cx: &mut Context, handle: Handle, fact: Fact) {
        self.record_with(cx, handle, fact, None);
    }

    /// Locks the keys of an entry's part until the outcome, with no vote. It has its part, and no outcome.
    pub fn hold(&mut self, cx: &mut Context, handle: Handle) {
        assert!(self[handle].part.is_some(), "only a part that is here can be held");
        if !self[handle].is_held() {
            self.record(cx, handle, Fact::HELD);
        }
    }

    /// The same, for a fact that may bring the `proofs` of a certificate or of the verdict.
    pub(super) fn record_with(
        &mut self,
        cx: &mut Context,
        handle: Handle,
        fact: Fact,
        proofs: Option<Proofs>,
    ) {
        let cited = proofs.as_ref().map(|proofs| self.logged.cite(cx, proofs));
        let entry = &mut self[handle];
        assert!(entry.header.is_some() || !fact.needs_header(), "{fact:?} takes the header");
        let part = entry.part.as_ref().filter(|_| fact.needs_part() && !entry.part_logged).cloned();
        entry.part_logged |= part.is_some();
        if let Some(part) = &part {
            let epoch = cx.epoch_of(entry.stamp);
            cx.ledger.room.note_logged(epoch, entry.header().author(), part);
        }
        let header = entry.header.as_ref().filter(|_| !entry.header_logged).cloned();
        entry.header_logged |= header.is_some();
        let name = header.map_or(Name::Stamp(entry.stamp), Name::Header);
        let record = WalRecord::Transaction { name, part, fact, cited };
        cx.effects.log(cx.epoch_of(entry.stamp), record);
        self.absorb(cx, handle, fact, proofs);
    }

    /// Acts on a record of the log. Says whether it fits with those before it.
    pub fn replay(
        &mut self,
        cx: &mut Context,
        name: Name,
        part: Option<Arc<Part>>,
        fact: Fact,
        cited: Option<Cited>,
    ) -> bool {
        let handle = match &name {
            _ if cx.epoch_of(name.stamp()) <= cx.ledger.applied_or_applying() => return true,
            Name::Header(header) => self.load_or_add(cx, header),
            Name::Stamp(stamp) => self.add(cx, *stamp),
        };
        let proofs = cited.map(|cited| self.logged.look_up(cited));
        let entry = &mut self[handle];
        entry.header_logged = entry.header.is_some();
        let lacks_header = entry.header.is_none() && (fact.needs_header() || part.is_some());
        if !entry.state.admits(fact) {
            return false;
        }
        if lacks_header || matches!(proofs, Some(None)) {
            self.cut_short = self.cut_short.max(Some(cx.epoch_of(name.stamp())));
            return true;
        }
        if let Some(part) = part {
            entry.part_logged = true;
            let epoch = cx.epoch_of(entry.stamp);
            cx.ledger.room.note_logged(epoch, entry.header().author(), &part);
            self.keep_part(cx, handle, part);
        }
        self.absorb(cx, handle, fact, proofs.flatten());
        // No read is waiting yet, and the end of the start wakes all that is undecided.
        self.relocked.clear();
        self.to_vote.clear();
        while self.next_for(Stage::Agree).or_else(|| self.next_for(Stage::Resolve)).is_some() {}
        true
    }

    /// Says whether the log was whole. Pruning takes its oldest records, so later ones of an epoch that is
    /// sealed may have lost their header or a batch. That shows if the store has lost that epoch too.
    pub fn end_replay(&mut self, cx: &Context) -> bool {
        self.logged.end_replay();
        self.cut_short.take().is_none_or(|epoch| epoch <= cx.sealed())
    }

    /// Acts on a fact that is new, or is being replayed from the log.
    fn absorb(&mut self, cx: &mut Context, handle: Handle, fact: Fact, proofs: Option<Proofs>) {
        if proofs.is_some() || fact.is_commit() {
            self.latest_agreed = self.latest_agreed.max(self[handle].stamp.ts);
        }
        if cx.is_starting() {
            self.spill.sweep_again(cx.epoch_of(self[handle].stamp));
        }
        let entry = &mut self[handle];
        let (stamp, could_vote) = (entry.stamp, entry.may_vote());
        entry.state.absorb(fact);
        if proofs.is_some() {
            entry.proofs = proofs;
        }
        if let Some(part) = entry.part.as_ref().filter(|_| fact.is_commit()) {
            cx.ledger.note_commit(stamp, part);
            entry.header.iter().for_each(|it| cx.ledger.room.note_commit(it.author(), part));
            entry.weigh(cx);
        }
        let (lock, was_waiting) = (entry.due_lock(), could_vote && entry.part.is_some());
        let is_unsettled = entry.is_held() || entry.lacks_committed_part();
        match (std::mem::replace(&mut entry.is_unsettled, is_unsettled), is_unsettled) {
            (false, true) => _ = self.unsettled.insert(stamp),
            (true, false) => _ = self.unsettled.remove(&stamp),
            _ => {}
        }
        if fact.is_commit() {
            self.listed.note_commit(cx.epoch_of(stamp));
            self.newest.note_commit(self.entries[handle].header());
        }
        if was_waiting && self[handle].talk.said.is_none() {
            self.to_vote.insert(stamp);
        }
        if lock == Lock::Prepared && self[handle].lock != lock {
            self.wake(Stage::Agree, handle);
            self.wake(Stage::Resolve, handle);
        }
        self.set_lock(cx, handle, lock);
    }

    /// Changes a transaction's lock on its keys, and wakes whoever that lets through.
    pub fn set_lock(&mut self, cx: &mut Context, handle: Handle, lock: Lock) {
        let entry = &mut self[handle];
        let (stamp, before) = (entry.stamp, std::mem::replace(&mut entry.lock, lock));
        let Some(part) = entry.part.as_ref().filter(|_| before != lock) else { return };
        let described = (part, entry.pending.descriptor.as_deref());
        cx.ledger.locks_mut().change(stamp, described, &mut entry.locks, before, lock);
        let epoch = cx.epoch_of(stamp);
        cx.ledger.debits_mut().note_lock((stamp.ts, epoch), part, before, lock);
        cx.gate.tenure.note_lock(stamp, part, lock);
        match (before, lock) {
            (_, Lock::Committed) => cx.policy.reservations(cx.now).release(part),
            (Lock::Prepared, Lock::None) => {
                cx.policy.reservations(cx.now).renew(entry.header().author(), part, cx.now);
            }
            _ => {}
        }
        if before != Lock::Committed {
            let part = part.clone();
            self.relocked.push(part);
        }
        if matches!(lock, Lock::None | Lock::Committed) {
            self.wake_waiters(stamp);
        }
    }
}
