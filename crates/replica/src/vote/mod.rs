//! Rows 1 and 2: from a part's arrival to our vote on it.
//!
//! A part is first [admitted](admission), which can only delay it or end in a no. Then the rules of
//! `safety/vote_rules.rs` say what it gets, from what `lookup` finds after `state/survey.rs`. `fetching` has a reader look at the store for
//! that, and `waiting` queues it for a key.

mod admission;
mod fetching;
mod lookup;
mod waiting;

use std::collections::BTreeSet;
use std::iter;
use std::sync::Arc;

use ledgerline_protocol::{
    Address, Decision, Header, Part, Party, Reason, Refusal, Stamp, Timestamp,
};

use crate::admit::{
    Objection, SMALL_PART_BYTES, Scheduler, ScreenedPart, TRANSACTION_BYTES, Work, weight,
};
use crate::context::{Context, Words};
use crate::io::Event;
use crate::safety::descriptor::Descriptor;
use crate::safety::vote_rules::{self, Ballot, Lock, Ruling};
use crate::state::{Believed, Quick, Survey, Warming};
use crate::table::{Handle, Pending, Table};
use lookup::Keys;
pub(crate) use waiting::keep_place;

/// A part that is being judged.
#[derive(Clone, Copy)]
struct Case<'a> {
    handle: Handle,
    header: &'a Header,
    part: &'a Arc<Part>,
    believed: Believed<'a>,
    locks: Quick,
}

#[derive(Default)]
pub(crate) struct Voter {
    /// The parts that a long tick has left for the next.
    scheduler: Scheduler<Stamp>,
    /// Those that came while we abstained from all yes votes.
    abstained: BTreeSet<Stamp>,
}

/// What becomes of a part for which its author has no permit.
#[derive(Clone, Copy)]
pub(crate) enum OverQuota {
    /// It has just come on this connection of its author's.
    Queue(Address),
    Refuse,
}

/// Returns its entry, unless it has to wait.
pub(crate) fn on_prepare(
    cx: &mut Context,
    table: &mut Table,
    from: Address,
    header: &Header,
    part: Arc<Part>,
    screened: ScreenedPart,
    over_quota: OverQuota,
) -> Result<Option<Handle>, Refusal> {
    // The author's connection stands in for its signature.
    if from.party() != Party::Member(header.author()) || !cx.is_our_part(header, &part) {
        return Err(Refusal::Invalid);
    }
    // That connection was admitted by the charter of this moment, but `ts` says whose key counts.
    let (today, then) = (cx.charter.at(cx.now), cx.charter.at(header.ts()));
    if today.version() != then.version() && today.key_of(from.party()) != then.key_of(from.party())
    {
        return Err(Refusal::Invalid);
    }
    take_part(cx, table, header, part, screened, over_quota)
}

/// Takes the part that `header` names for our shard. Its author sent it, to us or to an honest peer.
pub(crate) fn take_part(
    cx: &mut Context,
    table: &mut Table,
    header: &Header,
    part: Arc<Part>,
    mut screened: ScreenedPart,
    over_quota: OverQuota,
) -> Result<Option<Handle>, Refusal> {
    let is_new = |table: &Table| table.get(header.stamp()).is_none_or(|it| it.part.is_none());
    if cx.is_too_large_for_disk(header, &part) && is_new(table) {
        return Err(Refusal::NotReady);
    }
    if let Some(handle) = table.load(cx, header.stamp())
        && let entry = &table[handle]
        && (entry.part.is_some() || !entry.may_vote())
    {
        let weight = weight(Some(&part));
        let is_wanted = match entry.verdict_says() {
            _ if entry.outcome().is_some() => false,
            Some(decision) => decision == Decision::Commit,
            None => weight <= SMALL_PART_BYTES && cx.policy.has_room(header.author(), weight),
        };
        table.keep_header(handle, header);
        match is_wanted {
            true => table.keep_part(cx, handle, part),
            false => table.keep_committed_part(cx, handle, part),
        }
        return Ok(Some(handle));
    }
    let Some(usage) = admission::take_in(cx, header, (&part, &mut screened), over_quota)? else {
        return Ok(None);
    };
    let handle = table.load_or_add(cx, header);
    table.keep_part(cx, handle, part.clone());
    let pending = &mut table[handle].pending;
    (pending.usage, pending.validity) = (usage, screened.validity);
    (pending.was_taken_in, pending.is_unvoted) = (true, true);
    pending.came_late = vote_rules::comes_late(&cx.charter, header, cx.now);
    (pending.fetching.words.keys, pending.descriptor) = (screened.word, screened.descriptor);
    fetching::begin_early(cx, &mut pending.fetching, header, &part);
    table.to_vote.insert(header.stamp());
    Ok(Some(handle))
}

/// Whether a part would need no permit any more: it has come from a peer, or round 0 has ended without it.
pub(crate) fn is_moot(table: &Table, header: &Header) -> bool {
    table.get(header.stamp()).is_some_and(|it| it.part.is_some() || !it.may_vote())
}

/// The entry of a transaction that `party` has named. Headers are unsigned, so the party pays for one
/// that is new. An author can also pay with its room, so that it can end whatever we have refused.
pub(crate) fn named_by(
    cx: &mut Context,
    table: &mut Table,
    party: Party,
    header: &Header,
) -> Result<Handle, Refusal> {
    if table.load(cx, header.stamp()).is_some() || cx.policy.spend_one(party, Work::Unknown, cx.now)
    {
        return Ok(table.load_or_add(cx, header));
    }
    if party != Party::Member(header.author())
        || !cx.policy.has_room(header.author(), TRANSACTION_BYTES)
    {
        return Err(Refusal::Throttled);
    }
    let handle = table.load_or_add(cx, header);
    table[handle].weigh(cx);
    Ok(handle)
}

/// An author whose time is running out would rather have an abort than no answer.
pub(crate) fn on_withdraw(
    cx: &mut Context,
    table: &mut Table,
    from: Address,
    header: &Header,
) -> Result<Handle, Refusal> {
    if from.party() != Party::Member(header.author()) {
        return Err(Refusal::Invalid);
    }
    let handle = named_by(cx, table, from.party(), header)?;
    if table[handle].may_vote() {
        cx.events.note(Event::Withdrawn);
        table[handle].pending.is_withdrawn = true;
        table.to_vote.insert(header.stamp());
    }
    Ok(handle)
}

/// Queues the adds whose pause has ended, and says whether there are any.
pub(crate) fn resume_adds(cx: &mut Context, table: &mut Table) -> bool {
    let resumed = cx.policy.take_resumed();
    table.to_vote.extend(&resumed);
    !resumed.is_empty()
}

impl Voter {
    /// Votes on all that the clock has reached, in serial order.
    pub fn step(&mut self, cx: &mut Context, table: &mut Table) {
        fetching::take_reports(cx, table);
        while self.abstained.first().is_some_and(|it| cx.epoch_of(*it) <= cx.sealed()) {
            self.abstained.pop_first();
        }
        while self.abstained.last().is_some_and(|it| !cx.abstains(it.ts)) {
            table.to_vote.extend(self.abstained.pop_last());
        }
        table.warm_votes(cx);
        let clock = cx.clock;
        while let Some(stamp) =
            cx.next_job(&mut self.scheduler, iter::from_fn(|| next_due(clock, table)))
        {
            self.consider(cx, table, stamp);
        }
        if let Some(stamp) = table.to_vote.first() {
            cx.wake_by(cx.now + stamp.ts.since(cx.clock));
        }
    }

    fn consider(&mut self, cx: &mut Context, table: &mut Table, stamp: Stamp) {
        let Some(handle) = table.find(stamp) else { return };
        let entry = &mut table[handle];
        if !entry.may_vote() {
            self.abstained.remove(&stamp);
            return dismiss(cx, table, handle);
        }
        if stamp.ts > cx.clock {
            // It was put off, and the shard's clock has gone back since.
            table.to_vote.insert(stamp);
            return;
        }
        let pending = &mut entry.pending;
        let has_met_rivals = pending.waits_until.is_some();
        (pending.is_held_back, pending.waits_until, pending.abstains) = (false, None, None);
        if pending.is_withdrawn && cx.may_speak_of(stamp) {
            let reason = match entry.part {
                None => Reason::Abandoned,
                Some(_) if has_met_rivals => Reason::Overtaken,
                Some(_) => Reason::Closed,
            };
            return vote(cx, table, handle, Err(reason));
        }
        let (Some(header), Some(part)) = (entry.header.clone(), entry.part.clone()) else { return };
        if cx.abstains(stamp.ts) {
            entry.pending.abstains = cx.is_short_of_disk().then_some(Reason::NoRoom);
            self.abstained.insert(stamp);
            table.set_lock(cx, handle, Lock::None);
        } else if !cx.ledger.room.takes(header.author(), &part) {
            cx.events.note(Event::NoRoom);
            entry.pending.abstains = Some(Reason::NoRoom);
            table.set_lock(cx, handle, Lock::None);
        } else if cx.may_speak_of(stamp) {
            let Survey { believed, locks } = Survey::default();
            judge(cx, table, Case { handle, header: &header, part: &part, believed, locks });
        }
    }
}

/// With its author, whose time it takes.
fn next_due(clock: Timestamp, table: &mut Table) -> Option<(Party, Stamp)> {
    let is_due = |stamp: &Stamp| stamp.ts <= clock;
    loop {
        let stamp =
            table.to_vote.first().is_some_and(is_due).then(|| table.to_vote.pop_first())??;
        if let Some(header) = table.get(stamp).and_then(|entry| entry.header.as_ref()) {
            return Some((Party::Member(header.author()), stamp));
        }
    }
}

fn judge(cx: &mut Context, table: &mut Table, case: Case) {
    let Case { handle, header, .. } = case;
    let ruling = admit_and_rule(cx, table, case);
    waiting::note_contention(cx, case, &ruling);
    cx.charge_for_checking();
    let Some(ruling) = ruling.transpose() else { return };
    match ruling {
        Ok(Ruling::Yes(ballot)) => vote(cx, table, handle, Ok(ballot)),
        Ok(Ruling::No(reason)) | Err(Objection::Abort(reason)) => {
            vote(cx, table, handle, Err(reason));
        }
        Ok(Ruling::BehindReader) => {
            cx.events.note(Event::BehindReader);
            vote(cx, table, handle, Err(Reason::Overtaken));
        }
        Ok(Ruling::Overtaken(later)) => {
            waiting::note_blocked(cx, table, handle, later);
            vote(cx, table, handle, Err(Reason::Overtaken));
        }
        Ok(Ruling::WaitFor(earlier)) => waiting::queue(cx, table, case, earlier),
        Ok(Ruling::Lacking(writer)) if may_await(cx, table, case, writer) => {
            cx.events.note(Event::Behind);
            abstain(cx, table, handle);
            table.wait_for(writer, header.stamp());
            if table[handle].pending.awaited_writer.replace(writer.into()) != Some(writer.into()) {
                table.cited.push((writer, header.author()));
            }
        }
        Ok(Ruling::Lacking(_)) => vote(cx, table, handle, Err(Reason::StaleRead)),
        Ok(Ruling::Doubtful) => {
            cx.events.note(Event::ReadDoubted);
            abstain(cx, table, handle);
        }
        Ok(Ruling::Late) => table.set_lock(cx, handle, Lock::None),
        Err(Objection::HoldBack(_)) if table[handle].askers.has_honest_replica() => {
            vote(cx, table, handle, Err(Reason::Overtaken));
        }
        Err(Objection::HoldBack(until) | Objection::Defer(until)) => {
            waiting::hold_back(cx, table, handle, until);
        }
    }
}

/// There is no ruling while it waits for a reader.
fn admit_and_rule(
    cx: &mut Context,
    table: &mut Table,
    case: Case,
) -> Result<Option<Ruling>, Objection> {
    let Case { handle, header, part, .. } = case;
    let validity = admission::validity(cx, &mut table[handle].pending, header, part)?;
    let eligible = vote_rules::eligible(&cx.charter, cx.me.shard, cx.closed(), header, validity)
        .map_err(Objection::Abort)?;
    admission::admit(cx, case)?;

    // No quota counts what a reader has listed, so that is used only once.
    let Pending { fetching, descriptor, .. } = &mut *table[handle].pending;
    let words = Words { keys: fetching.words.keys, ranges: fetching.words.ranges.take() };
    let descriptor = descriptor.get_or_insert_with(|| describe(cx, part));
    let Survey { believed, locks } = cx.survey(&words, (header.stamp(), part, descriptor));
    let case = Case { believed, locks, ..case };
    admission::admit_to_keys(cx, table, case)?;

    let fetching = &mut table[handle].pending.fetching;
    if fetching::must_wait(cx, fetching, (header, part), case.believed)? {
        return Ok(None);
    }
    fetching.errands = 0;

    let mut keys = Keys::new(cx, case, table[handle].lock);
    let ruling = match vote_rules::rule(eligible, &mut keys) {
        Ruling::No(Reason::StaleRead) => Ruling::No(keys.taken().unwrap_or(Reason::StaleRead)),
        ruling => ruling,
    };
    let (rivals, entry) = (keys.rivals, &table[handle]);
    let is_vouched = entry.talk.vouched_at.is_some();
    let ruling = vote_rules::unless_backdated(ruling, entry.pending.came_late, is_vouched);
    if matches!(ruling, Ruling::Yes(_) | Ruling::WaitFor(_)) {
        admission::yield_to_priority(cx, table, case)?;
    }
    waiting::review(cx, table, case, &rivals, &ruling)?;
    Ok(Some(ruling))
}

/// For a part that was not screened, and so may not have been warmed either.
fn describe(cx: &Context, part: &Part) -> Box<Descriptor> {
    let descriptor = Box::new(Descriptor::of(part));
    cx.ledger.locks().warm_digests(&Warming::from_iter(descriptor.keys()));
    descriptor
}

/// Whether the version that `writer` wrote may yet reach us. If not, it is old or made up.
fn may_await(cx: &Context, table: &Table, case: Case, writer: Stamp) -> bool {
    let is_settled =
        table.get(writer).is_some_and(|it| it.outcome().is_some() && !it.lacks_committed_part());
    writer < case.header.stamp()
        && cx.epoch_of(writer) > cx.ledger.applied_or_applying()
        && !is_settled
}

/// A no that comes only from our being behind would count beside the liar's. The version may be made
/// up, so no one is kept queueing behind the part meanwhile.
fn abstain(cx: &mut Context, table: &mut Table, handle: Handle) {
    table[handle].pending.abstains = Some(Reason::StaleRead);
    table.set_lock(cx, handle, Lock::None);
}

fn vote(cx: &mut Context, table: &mut Table, handle: Handle, vote: Result<Ballot, Reason>) {
    let reason = vote.as_ref().err().copied();
    let entry = &mut table[handle];
    entry.pending.is_unvoted = false;
    let header = entry.header.as_ref().expect("it was judged by its header");
    cx.policy.voted(header, &mut entry.pending.usage, reason);
    table.cast(cx, handle, vote);
    let Some(reason) = reason else { return };
    table.set_lock(cx, handle, Lock::None);
    match reason {
        Reason::Throttled => cx.events.note(Event::Throttled),
        Reason::Priority => cx.events.note(Event::YieldedToPriority),
        _ => {}
    }
    // One that has only lost a race here often commits all the same.
    let lost_race = matches!(
        reason,
        Reason::Overtaken | Reason::StaleRead | Reason::Priority | Reason::Taken { .. }
    );
    if !lost_race || table[handle].charge.bytes > SMALL_PART_BYTES {
        table[handle].drop_part(cx);
    }
}

/// Takes a part out of every queue, because round 0 has ended here without our vote.
fn dismiss(cx: &mut Context, table: &mut Table, handle: Handle) {
    let entry = &mut table[handle];
    let pending = &mut entry.pending;
    let (true, Some(header)) = (std::mem::take(&mut pending.is_unvoted), &entry.header) else {
        return;
    };
    (pending.is_held_back, pending.waits_until) = (false, None);
    cx.policy.release(header, &mut pending.usage);
    if entry.lock == Lock::Queued {
        pending.was_dequeued = true;
        table.set_lock(cx, handle, Lock::None);
    }
}
