//! Rows 7 to 10: from the shards' verdicts to the outcome.
//!
//! Usually the author brings the other shards' verdicts, which `decide` checks. If it does not,
//! `finisher` asks those shards. `fetch` asks peers for a part or an outcome that did not reach us.

mod decide;
mod fetch;
mod finisher;
mod missed;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use ledgerline_protocol::quorum::VOUCH;
use ledgerline_protocol::{
    Address, Charter, Decision, Header, Part, Reason, Refusal, Reply, Stamp,
};

use crate::admit::{Ending, ScreenedPart, Waiting};
use crate::context::Context;
use crate::io::{Event, Timer};
use crate::safety::finality::Decided;
use crate::safety::rounds::Claim;
use crate::safety::txn_state::Fact;
use crate::safety::vote_rules::Lock;
use crate::table::{Entry, Handle, Stage, Table};
use crate::vote::{self, OverQuota};
pub(crate) use decide::wants_outcome;
pub(crate) use fetch::on_fetch;
pub(crate) use finisher::stranded;

pub(crate) struct Resolver {
    fetches: BTreeMap<Stamp, fetch::Fetch>,
    finishers: finisher::Finishers,
}

pub(crate) fn on_prepare(
    cx: &mut Context,
    table: &mut Table,
    from: Address,
    header: &Header,
    part: Arc<Part>,
    screened: ScreenedPart,
) -> Result<(), Refusal> {
    let over_quota = OverQuota::Queue(from);
    if let Some(handle) = vote::on_prepare(cx, table, from, header, part, screened, over_quota)? {
        answer(cx, table, handle, from);
    }
    Ok(())
}

/// The same for a part that has stopped waiting for its permit.
pub(crate) fn on_dequeued(
    cx: &mut Context,
    table: &mut Table,
    Waiting { from, header, part, screened, .. }: Waiting,
) -> Result<(), Refusal> {
    if let Some(handle) =
        vote::on_prepare(cx, table, from, &header, part, screened, OverQuota::Refuse)?
    {
        answer(cx, table, handle, from);
    }
    Ok(())
}

/// A part that was still waiting for its permit is refused, so that its author can tell why it aborts.
pub(crate) fn on_withdraw(
    cx: &mut Context,
    table: &mut Table,
    from: Address,
    header: &Header,
) -> Result<(), Refusal> {
    let handle = vote::on_withdraw(cx, table, from, header)?;
    if let Some(waiting) = cx.policy.dequeue(header) {
        answer(cx, table, handle, waiting.from);
        if !vote::is_moot(table, header) {
            cx.events.note(Event::PartRefused);
            return Err(Refusal::Throttled);
        }
    }
    Ok(())
}

pub(crate) fn on_inquire(
    cx: &mut Context,
    table: &mut Table,
    from: Address,
    header: &Header,
) -> Result<(), Refusal> {
    // It is answered with its part. To say that we lack that would bring a copy, and start the timer that gives it up.
    if cx.policy.backlogs.get_mut(header).is_some_and(|it| it.from == from)
        && !vote::is_moot(table, header)
    {
        return Ok(());
    }
    let handle = vote::named_by(cx, table, from.party(), header)?;
    if lacks_part(&table[handle]) {
        cx.effects.reply(from, Reply::Lacks { id: header.id() });
    }
    answer(cx, table, handle, from);
    Ok(())
}

/// Sends the outcome if we know it, and has our ack or the verdict sent, now or when there is one.
fn answer(cx: &mut Context, table: &mut Table, handle: Handle, to: Address) {
    let is_new = table.ask(cx, handle, to);
    let entry = &table[handle];
    send_outcome(cx, entry, to);
    let Address::Replica(_) = to else { return };
    // A finisher always hears something at once. Or an author could fill its window on inquiries with parts that get
    // no answer, and their time would pass for that of a verdict.
    if !has_answer(entry) {
        cx.effects.reply(to, Reply::Blocked { id: entry.stamp.id });
    }
    // Who is asking may decide whether a part may go on waiting. How often does not.
    if is_new && (entry.pending.is_held_back || entry.lock == Lock::Queued) {
        table.to_vote.insert(entry.stamp);
    }
    if is_new && table[handle].is_held() {
        finisher::hasten_if_left_to_us(cx, table, handle);
    }
}

/// Whether an inquiry gets the outcome, the verdict, our ack, or word that we lack the part.
fn has_answer(entry: &Entry) -> bool {
    entry.outcome().is_some()
        || entry.verdict_says().is_some()
        || matches!(entry.talk.said(), Some(Claim::Ack(_)))
        || lacks_part(entry)
}

fn send_outcome(cx: &mut Context, entry: &Entry, to: Address) {
    if let Some(outcome) = entry.outcome_statement() {
        cx.effects.reply_outcome(to, outcome);
    }
}

/// The epochs with these stamps are being closed.
pub(crate) fn close(cx: &mut Context, table: &mut Table, stamps: Range<Stamp>) {
    // Now the seal is waiting for them.
    for stamp in Vec::from_iter(table.unsettled().range(stamps.clone()).copied()) {
        cx.events.note(Event::UnsettledAtClose);
        table.hasten(cx, stamp, false);
    }
    table.wake_waiters_before(stamps.end);
}

/// Sets about settling what the log has left without an outcome, or without its part.
pub(crate) fn resume(table: &mut Table) {
    let is_open = |it: &&Entry| match it.outcome() {
        Some(_) => it.lacks_committed_part(),
        None => it.is_held() || it.verdict_says().is_some(),
    };
    let open = table.range(..).filter(is_open).filter_map(|it| table.find(it.stamp));
    Vec::from_iter(open).into_iter().for_each(|handle| table.wake(Stage::Resolve, handle));
}

impl Resolver {
    pub fn new(charter: Arc<Charter>, seed: u64) -> Resolver {
        Resolver { fetches: BTreeMap::new(), finishers: finisher::Finishers::new(charter, seed) }
    }

    pub fn on_timer(&mut self, cx: &mut Context, table: &mut Table, stamp: Stamp, timer: Timer) {
        match timer {
            Timer::Vote => drop(table.to_vote.insert(stamp)),
            Timer::Finish => self.finish_if_open(cx, table, stamp),
            Timer::Fetch => self.ask_peers(cx, table, stamp),
        }
    }

    /// Acts on all that voting and agreeing have brought about.
    pub fn step(&mut self, cx: &mut Context, table: &mut Table) {
        while let Some(handle) = table.next_for(Stage::Resolve) {
            self.advance(cx, table, handle);
        }
        for (writer, author) in std::mem::take(&mut table.cited) {
            self.fetch_cited(cx, table, writer, author);
        }
        self.finishers.set_idle_timers(cx, table);
    }

    /// Rows 7 to 9.
    fn advance(&mut self, cx: &mut Context, table: &mut Table, handle: Handle) {
        let entry = &table[handle];
        if entry.outcome().is_none() && entry.header.as_ref().is_some_and(|it| cx.may_learn_of(it))
        {
            let (verdict, others) = (entry.verdict_says(), &entry.pending.approvals);
            if let Some(outcome) =
                Decided::by_verdicts(entry.header(), cx.me.shard, verdict, others)
            {
                return self.conclude(cx, table, handle, outcome);
            }
            if verdict == Some(Decision::Commit) && entry.part.is_some() {
                table.hold(cx, handle);
            }
            if table[handle].is_held() {
                self.finishers.watch(cx, table, handle);
            }
        }
        self.fetch_part_if_needed(cx, &table[handle]);
    }

    /// Takes in an outcome that replicas have brought about, and not its author.
    pub fn learn(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        header: &Header,
        outcome: Decided,
    ) {
        self.learn_as(cx, table, header, outcome, Ending::ByFinisher);
    }

    fn learn_as(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        header: &Header,
        outcome: Decided,
        ending: Ending,
    ) {
        if cx.may_learn_of(header) {
            let handle = table.load_or_add(cx, header);
            if table[handle].outcome().is_none() {
                table[handle].pending.note_ending(ending);
                self.conclude(cx, table, handle, outcome);
            }
        }
    }

    /// Records the outcome of an entry that has its header and no outcome.
    fn conclude(&mut self, cx: &mut Context, table: &mut Table, handle: Handle, outcome: Decided) {
        if table[handle].verdict_says() == Some(Decision::Abort) {
            missed::show_writers(cx, table, &table[handle]);
        }
        let entry = &mut table[handle];
        let (stamp, decision) = (entry.stamp, outcome.decision());
        assert_eq!(outcome.stamp(), stamp, "the outcome is another transaction's");
        if decision == Decision::Abort {
            keep_place_if_cut_short(cx, entry);
            let lackers = entry.talk.reasons.iter().filter(|(_, why)| *why == Reason::Abandoned);
            if lackers.count() >= VOUCH {
                entry.pending.note_ending(Ending::Abandoned);
            }
        }
        let mut pending = entry.pending.take().unwrap_or_default();
        let (usage, ending) = (&mut pending.usage, pending.ending);
        if cx.policy.decided(entry.header(), usage, decision, ending, cx.now) {
            cx.events.note(Event::Stalled);
        }
        if (ending, decision) == (Ending::ByItself, Decision::Commit) {
            entry.earn(cx);
        }
        self.finishers.stop(cx, stamp);
        if let Some(part) = self.fetches.remove(&stamp).and_then(|fetch| fetch.part) {
            table.keep_part(cx, handle, part);
        }
        table.record(cx, handle, Fact::outcome(outcome));
        // Those that read its writes may be waiting for it, although it had no lock here.
        table.wake_waiters(stamp);

        let entry = &mut table[handle];
        if decision == Decision::Abort {
            entry.drop_part(cx);
        }
        // Whoever has our shard's verdict gathers the rest itself, or asks again.
        if entry.verdict_says().is_none() {
            entry.askers.iter().for_each(|to| send_outcome(cx, entry, to));
        }
        self.fetch_part_if_needed(cx, entry);
    }
}

/// Holds a part that a peer has listed in a hand-over, in place of a yes vote that we may have forgotten.
/// Says whether that is new, or `None` if we know the outcome.
pub(crate) fn take_over(
    cx: &mut Context,
    table: &mut Table,
    header: &Header,
    part: Arc<Part>,
) -> Option<bool> {
    let handle = table.load_or_add(cx, header);
    if table[handle].outcome().is_some() {
        table.keep_committed_part(cx, handle, part);
        return None;
    }
    let is_new = !table[handle].is_held();
    if is_new {
        cx.events.note(Event::HandedOver);
        table.keep_part(cx, handle, part);
        table.hold(cx, handle);
    }
    Some(is_new)
}

/// Whether its part has never come, and still matters. One that got our no vote may have been dropped.
fn lacks_part(entry: &Entry) -> bool {
    entry.part.is_none()
        && !entry.pending.was_taken_in
        && entry.outcome().is_none()
        && entry.verdict_says().is_none()
}

/// Keeps the place of a write that aborts although it was held or waiting here.
///
/// If our shard said no, readers have overtaken it at other replicas. If another shard did, it may be a denial,
/// which must not shut readers out. So that counts only once the write has waited out its grace.
fn keep_place_if_cut_short(cx: &mut Context, entry: &Entry) {
    let (Entry { pending, part: Some(part), .. }, header) = (entry, entry.header()) else { return };
    let had_place = matches!(entry.lock, Lock::Queued | Lock::Prepared) || pending.was_dequeued;
    let has_waited = cx.policy.may_have_waited(&pending.usage, cx.now) && cx.is_past_grace(header);
    let was_outvoted = entry.verdict_says() == Some(Decision::Abort);
    if had_place && (was_outvoted || has_waited) {
        vote::keep_place(cx, header, part, Default::default());
        cx.charge_for_checking();
    }
}
