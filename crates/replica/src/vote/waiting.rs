//! Parts that cannot be voted on yet: held back by the policy, or queued for a key. Every such wait
//! has an end, and whoever is waited for gets finished.

use std::mem::replace;

use ledgerline_protocol::{Access, Address, Header, Key, Part, Reason, Reply, Stamp, Timestamp};

use super::Case;
use super::lookup::{Rivals, freshness};
use crate::admit::Objection;
use crate::context::Context;
use crate::io::{Event, Timer};
use crate::safety::vote_rules::{Freshness, Lock, Ruling};
use crate::state::Believed;
use crate::table::{Entry, Handle, Table};

/// Keeps new readers from what a part writes until its author tries again, if it could have committed.
pub(crate) fn keep_place(cx: &mut Context, header: &Header, part: &Part, believed: Believed) {
    if freshness(cx, header.stamp(), part, believed) == Freshness::Current {
        // A later write of a key may be this one's next attempt.
        let locks = cx.ledger.locks();
        let is_last = |key: &Key| locks.writes(key).next().is_none_or(|it| it.0 < header.stamp());
        cx.policy.reservations(cx.now).reserve(header.author(), part, is_last, cx.now);
    }
}

/// Whether a part may have the lock, or the place in the queue, that the voting rules would give it.
/// A write that a reader has turned away keeps its place.
pub(super) fn review(
    cx: &mut Context,
    table: &mut Table,
    case: Case,
    rivals: &Rivals,
    ruling: &Ruling,
) -> Result<(), Objection> {
    let Case { handle, header, part, believed, .. } = case;
    let is_behind_reader = *ruling == Ruling::BehindReader;
    if is_behind_reader || matches!(ruling, Ruling::Overtaken(_)) && rivals.has_later_reader {
        keep_place(cx, header, part, believed);
    }
    let awaited = match ruling {
        Ruling::WaitFor(earlier) => table.get(*earlier),
        Ruling::Yes(_) => None,
        _ => return Ok(()),
    };
    // Whatever its timestamp, or a stream of backdated readers could starve the write.
    let is_shut_out =
        rivals.waiting_write.is_some_and(|it| cx.policy.timeouts.shuts_at(it) <= cx.clock);
    // A reservation bars a reader that has queued too, or those behind one attempt would hold up the next.
    let would_pass =
        table[handle].lock == Lock::None && is_shut_out || cx.policy.reservations(cx.now).bar(part);
    if would_pass || awaited.is_some_and(|it| it.is_stuck()) {
        return Err(Objection::Abort(Reason::Overtaken));
    }
    let until = match awaited {
        Some(_) => deadline(cx, &table[handle], awaited),
        None if rivals.exist => return cx.policy.share_key(header, cx.now, cx.clock),
        None => return Ok(()),
    };
    let may_wait = cx.clock < until && cx.policy.may_queue(header.author(), cx.now);
    if !may_wait
        || cx.clock >= reserves_at(cx, header)
            && !replace(&mut table[handle].pending.has_reserved, true)
    {
        keep_place(cx, header, part, believed);
        wake_queued_readers(cx, table, part);
    }
    if !may_wait {
        return Err(Objection::Abort(Reason::Overtaken));
    }
    require_unswamped(cx, table, case, rivals.undecided)?;
    cx.policy.queue(header.author(), &mut table[handle].pending.usage, rivals.undecided, cx.now);
    Ok(())
}

/// When a write that is still waiting has its keys reserved. The readers that this turns away then have the rest of
/// its wait in which to be decided.
fn reserves_at(cx: &Context, header: &Header) -> Timestamp {
    header.ts() + cx.charter.timing().grace()
}

/// When a part stops waiting for the `awaited` one. If finishers are asking for it, it holds keys that others want,
/// and its author must not prolong that by queueing behind itself.
fn deadline(cx: &Context, waiter: &Entry, awaited: Option<&Entry>) -> Timestamp {
    let is_behind_its_own =
        awaited.is_some_and(|it| it.header().author() == waiter.header().author());
    match is_behind_its_own && waiter.askers.has_honest_replica() {
        true => waiter.stamp.ts + cx.policy.timeouts.stall(),
        false => cx.policy.timeouts.waits_until(waiter.stamp.ts),
    }
}

/// Those that wait for other keys must meet a write's reservation now, and not when their waits end.
fn wake_queued_readers(cx: &Context, table: &mut Table, write: &Part) {
    cx.ledger.locks().conflicts(write, |other, access, lock| {
        table.to_vote.extend((access == Access::Read && lock == Lock::Queued).then_some(other));
    });
}

/// Objects to a part whose `locks` are too many to go through.
pub(super) fn require_unswamped(
    cx: &mut Context,
    table: &mut Table,
    Case { handle, header, part, believed, .. }: Case,
    locks: usize,
) -> Result<(), Objection> {
    if cx.policy.is_swamped(header.author(), &mut table[handle].pending.usage, locks) {
        cx.events.note(Event::Swamped);
        keep_place(cx, header, part, believed);
        return Err(Objection::Abort(Reason::Throttled));
    }
    Ok(())
}

/// Has a part judged again by this time of the shard's clock.
fn wait_until(cx: &mut Context, entry: &mut Entry, until: Timestamp) {
    entry.pending.waits_until = Some(until);
    cx.timers.set(entry.stamp, Timer::Vote, cx.now + until.since(cx.clock));
}

pub(super) fn hold_back(cx: &mut Context, table: &mut Table, handle: Handle, until: Timestamp) {
    cx.events.note(Event::HeldBack);
    table.set_lock(cx, handle, Lock::None);
    table[handle].pending.is_held_back = true;
    wait_until(cx, &mut table[handle], until);
}

pub(super) fn queue(cx: &mut Context, table: &mut Table, case: Case, earlier: Stamp) {
    let Case { handle, header, .. } = case;
    cx.events.note(Event::Waited);
    table.set_lock(cx, handle, Lock::Queued);
    table.wait_for(earlier, header.stamp());
    let until = deadline(cx, &table[handle], table.get(earlier));
    let until =
        Some(reserves_at(cx, header)).filter(|it| cx.clock < *it).map_or(until, |it| it.min(until));
    wait_until(cx, &mut table[handle], until);
    note_blocked(cx, table, handle, earlier);
    hasten_all_before(cx, table, case);
}

/// Those before a part may be many, and must not be finished one after another. Most of them are
/// honest and about to be decided, so each is left alone until it has stalled.
fn hasten_all_before(cx: &mut Context, table: &mut Table, Case { part, .. }: Case) {
    let mut holders = Vec::new();
    cx.ledger.locks().conflicts(part, |other, _, lock| {
        holders.extend((lock == Lock::Prepared).then_some(other));
    });
    cx.charge_for_checking();
    holders.sort_unstable();
    holders.dedup();
    holders.into_iter().for_each(|holder| table.hasten_once_stalled(cx, holder));
}

/// Says that an undecided transaction is in this one's way, and sees that it gets finished.
pub(super) fn note_blocked(cx: &mut Context, table: &mut Table, handle: Handle, blocker: Stamp) {
    let is_undecided = |lock| matches!(lock, Lock::Prepared | Lock::Queued);
    if table.get(blocker).is_some_and(|it| is_undecided(it.lock)) {
        say_blocked(cx, &table[handle]);
        table.hasten(cx, blocker, true);
    }
}

/// Counts a part that has lost a race or must wait, if the operator is looking.
pub(super) fn note_contention(
    cx: &mut Context,
    case: Case,
    ruling: &Result<Option<Ruling>, Objection>,
) {
    if let Ok(Some(Ruling::WaitFor(_) | Ruling::Overtaken(_) | Ruling::No(Reason::StaleRead)))
    | Err(Objection::Abort(Reason::Overtaken)) = ruling
        && let Some(contention) = &mut cx.contention
    {
        let Case { header, part, .. } = case;
        contention.note(header.author(), cx.ledger.locks().contended(header.stamp(), part));
    }
}

/// Tells its author that we have the part, and why there is no yes vote.
pub(super) fn say_blocked(cx: &mut Context, entry: &Entry) {
    for asker in entry.askers.iter().filter(|asker| matches!(asker, Address::Member { .. })) {
        cx.effects.reply(asker, Reply::Blocked { id: entry.stamp.id });
    }
}
