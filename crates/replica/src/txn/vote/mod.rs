//! Voting. The rules are in `safety/vote_rules.rs`, and here is all that leads up to a vote.

pub(super) mod waiting;

use std::iter;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{
    Access, Address, Decision, Header, Item, Kind, Part, Party, Phase, Proposal, Reason, Refusal,
    ReplicaId, Stamp, Version,
};

use crate::admit::{
    FEW_STEPS, Objection, SPARE_PART_BYTES, STEP_WORK_BYTES, TRANSACTION_BYTES, Work,
    verdict_work_bytes, weight,
};
use crate::context::Context;
use crate::io::{Event, Timer};
use crate::safety::finality::Decided;
use crate::safety::txn_state::Fact;
use crate::safety::vote_rules::{self, Ballot, Freshness, Lock, Obstacle, Ruling, Verdict, Vote};
use crate::state::{CutShort, Reach};
use crate::txn::Transactions;
use crate::txn::table::entry::add_asker;
use crate::txn::vote::waiting::{Rivals, keep_place};

/// How long a replica that is behind waits for its peers to supply a version.
const VERSION_PATIENCE: Duration = Duration::from_millis(100);

/// The worst among all of a part's reads.
pub(crate) fn freshness(cx: &Context, stamp: Stamp, part: &Part, reach: Reach) -> Freshness {
    let mut worst = Freshness::Current;
    let reads = part.items.iter().filter_map(|item| Some((&item.key, (item, item.read?))));
    let looked = cx.ledger.look_at_each(reads, reach, |_, (item, read)| {
        let found = match cx.ledger.version_for(item) {
            (ours, true) if read == ours => Freshness::Stale,
            (ours, _) => vote_rules::freshness(read, ours),
        };
        worst = worst.max(found);
    });
    if let Err(CutShort) = looked {
        return worst.max(Freshness::Unknown);
    }
    let mut ranges = Vec::new();
    for scan in &part.scans {
        match cx.ledger.confirm(scan, reach) {
            Ok(Some(found)) => ranges.push(found),
            Ok(None) => worst = worst.max(Freshness::Different),
            Err(CutShort) => return worst.max(Freshness::Unknown),
        }
    }
    let has_read = !part.scans.is_empty() || part.items.iter().any(|item| item.read.is_some());
    if worst != Freshness::Current || !has_read {
        return worst;
    }
    // A debit is held against the counters that it adds to, so those count as well.
    let counts = |item: &&Item| item.read.is_some() || item.access() == Access::Add;
    let keys = part.items.iter().filter(counts).map(|item| &item.key);
    match cx.may_vouch(Some(stamp.ts), keys, &ranges, reach) {
        Ok(true) => Freshness::Current,
        Ok(false) => Freshness::Doubtful,
        Err(CutShort) => Freshness::Unknown,
    }
}

/// Which record that a part creates is there already, of those that its author may not read.
fn taken(cx: &Context, header: &Header, part: &Part) -> Option<Reason> {
    let charter = cx.charter.at(header.ts());
    let author = charter.in_good_standing(header.author())?;
    let creates = |item: &Item| item.read == Some(Version::Absent) && item.write.is_some();
    part.items.iter().zip(0..).filter(|(item, _)| creates(item)).find_map(|(item, place)| {
        let location = charter.locate(&item.key).ok()?;
        let is_hidden = !location.is_derived() && !location.may_look_up(author);
        let is_write_once = location.kind() == Kind::WriteOnce;
        (is_hidden && matches!(cx.ledger.version_for(item).0, Version::Written(_)))
            .then_some(Reason::Taken { shard: cx.me.shard, item: place, is_write_once })
    })
}

/// Whether to ask for a version that we lack, having last `awaited` another writer's. An abort vote
/// that comes only from our being behind would, with the liar's, justify an abort.
fn may_await(cx: &Context, header: &Header, writer: Stamp, awaited: Option<Stamp>) -> bool {
    writer < header.stamp()
        && cx.epoch_of(writer) > cx.ledger.applied_or_applying()
        && awaited.is_none_or(|last| last != writer && !cx.is_past_grace(header))
}

/// Rule 6, for first votes only: each debit is within its account's credit limit.
fn is_covered(cx: &Context, header: &Header, part: &Part) -> bool {
    part.covers(&cx.charter, header).all(|cover| cx.ledger.covers(header.stamp(), &cover))
}

/// Whether a change would replace a replica before the last replacement is complete. That takes the seal of
/// the old keys' time. In one shard it takes the successor's position too, unless that is the one to be
/// replaced: two that have yet to rejoin and a lost disk would each wait for the others' hand-overs.
fn is_premature(cx: &Context, header: &Header, part: &Part) -> bool {
    let Some((_, change)) = part.charter_record().and_then(Proposal::from_record) else {
        return false;
    };
    let charter = cx.charter.at(header.ts());
    let is_awaited = |peer: ReplicaId| {
        let position = cx.gate.hard_state().witnessed.get(peer.seat);
        let started = position.map(|signed| signed.statement.time(charter)).unwrap_or_default();
        peer != cx.me && Some(started) < charter.admitted(&charter.replica(peer).key)
    };
    let is_unsealed = charter.end_of(cx.sealed()) < charter.rekeyed_at();
    let mut seats = charter.rekeyed_by(&change.terms);
    seats.any(|seat| is_unsealed || (seat.shard == cx.me.shard && seat.peers().any(is_awaited)))
}

impl Transactions {
    pub fn on_prepare(
        &mut self,
        cx: &mut Context,
        from: Address,
        header: &Header,
        part: Arc<Part>,
    ) -> Result<(), Refusal> {
        let is_named = header.names(cx.me.shard, &part);
        // The author's connection stands in for its signature.
        if from.party() != Party::Member(header.author()) || !is_named {
            return Err(Refusal::Invalid);
        }
        // That connection was admitted by the charter of this moment, but `ts` says whose key counts.
        let (today, then) = (cx.charter.at(cx.now), cx.charter.at(header.ts()));
        if today.version() != then.version()
            && today.key_of(from.party()) != then.key_of(from.party())
        {
            return Err(Refusal::Invalid);
        }
        match self.load(cx, header.stamp()) {
            Some(known) if known.lacks_committed_part() => {
                self.take_committed_part(cx, header, part)
            }
            Some(known)
                if known.part.is_some()
                    || known.state.vote().is_some()
                    || known.state.outcome().is_some() => {}
            _ => {
                let tab = cx.policy.take_in(header, weight(Some(&part)), cx.now);
                let tab = tab
                    .ok_or(Refusal::Throttled)
                    .inspect_err(|_| cx.events.note(Event::PartRefused))?;
                self.keep_part(cx, header, part);
                let pending = &mut self.load_or_add(cx, header).pending;
                (pending.tab, pending.verdict) = (tab, cx.screened.verdict(header));
                self.due.insert(header.stamp());
            }
        }
        self.answer_with_vote(cx, from, header);
        Ok(())
    }

    /// An author whose time is running out would rather have an abort than no answer.
    pub fn on_withdraw(&mut self, cx: &mut Context, from: Address, header: &Header) {
        if from.party() == Party::Member(header.author())
            && let Some(known) = self.table.get_mut(&header.stamp())
            && (known.lock == Lock::Queued || known.pending.is_held_back)
        {
            cx.events.note(Event::Withdrawn);
            known.pending.is_withdrawn = true;
            self.due.insert(header.stamp());
        }
    }

    pub fn on_inquire(
        &mut self,
        cx: &mut Context,
        from: Address,
        header: &Header,
    ) -> Result<(), Refusal> {
        if !cx.may_speak_on(header) {
            return Err(Refusal::NotReady);
        }
        let grace_is_over = cx.is_past_grace(header);
        let known = self.load(cx, header.stamp());
        let confirmation =
            known.as_ref().and_then(|known| known.state.view()?.confirmation(header.stamp()));
        let abandoned = grace_is_over
            && known.as_ref().is_none_or(|it| {
                it.part.is_none() && it.state.vote().is_none() && it.state.outcome().is_none()
            });
        if known.is_none() && !abandoned {
            // A finisher holds a missing part against its author.
            return if let Address::Replica(_) = from { Err(Refusal::NotKept) } else { Ok(()) };
        }
        if known.is_none() && !self.pay_for_unknown(cx, from.party(), header) {
            return Err(Refusal::Throttled);
        }
        if abandoned {
            cx.events.note(Event::Abandoned);
            self.cast(cx, header, Ballot::abort(Reason::Abandoned));
        }
        self.answer_with_vote(cx, from, header);
        cx.send_statement(from, header, confirmation);
        self.revive_agreement(cx, from, header);
        self.finish_for_old_key(cx, from, header);
        Ok(())
    }

    /// Charges a header that we have never seen to the party that has us abort it, if it can pay.
    /// An author can also pay with its room, so that it can end whatever we have refused.
    fn pay_for_unknown(&mut self, cx: &mut Context, party: Party, header: &Header) -> bool {
        if cx.policy.spend_one(party, Work::Unknown, cx.now) {
            return true;
        }
        let author = header.author();
        let has_room =
            party == Party::Member(author) && cx.policy.has_room(author, TRANSACTION_BYTES);
        if has_room {
            self.load_or_add(cx, header).weigh(cx);
        }
        has_room
    }

    /// Sends our vote now, or when there is one, and the outcome if we know it.
    pub(crate) fn answer_with_vote(&mut self, cx: &mut Context, to: Address, header: &Header) {
        let transaction = self.load_or_add(cx, header);
        let (vote, outcome) = (transaction.state.vote(), transaction.outcome_statement());
        let askers = transaction.pending.vote_askers.len();
        match vote {
            Some(vote) => cx.send_vote(to, header, vote),
            None => add_asker(&mut transaction.pending.vote_askers, to, header),
        }
        // Who is asking may decide whether a part may go on waiting. How often does not.
        let is_waiting = transaction.pending.is_held_back || transaction.lock == Lock::Queued;
        let is_new = transaction.pending.vote_askers.len() > askers;
        let is_urged = is_waiting && is_new && matches!(to, Address::Replica(_));
        let is_owed = outcome.is_some() || transaction.state.is_handed_over() || is_urged;
        if transaction.state.has_late_vote() {
            cx.send_late_vote(to, header);
        }
        if vote.is_none() && is_owed {
            self.due.insert(header.stamp());
        }
        cx.send_statement(to, header, outcome);
    }

    /// Votes on, and acks, all that the clock has reached, in serial order.
    pub fn settle_due(&mut self, cx: &mut Context) {
        if cx.phase() != Phase::Serving {
            return;
        }
        self.due.extend(cx.policy.take_turns(cx.now));
        let mut rota = std::mem::take(&mut self.rota);
        while let Some(stamp) = rota.next(cx.lap(), iter::from_fn(|| self.next_due(cx))) {
            self.settle(cx, stamp);
        }
        cx.end_shift(&rota);
        self.rota = rota;
        if let Some(stamp) = self.due.first() {
            cx.wake_by(cx.now + stamp.ts.since(cx.clock));
        }
    }

    fn settle(&mut self, cx: &mut Context, stamp: Stamp) {
        let header = self.table.get(&stamp).map(|known| known.header.clone());
        if stamp.ts > cx.clock {
            // It was put off, and the shard's clock has gone back since.
            self.due.insert(stamp);
        } else if let Some(header) = header.filter(|header| cx.may_speak_on(header)) {
            self.vote_if_possible(cx, &header);
            self.pursue_appeal(cx, &header);
            self.ack_if_justified(cx, &header);
        }
    }

    /// Makes due the adds whose pause has ended, and says whether there are any.
    pub fn resume_adds(&mut self, cx: &mut Context) -> bool {
        let resumed = cx.policy.take_resumed();
        self.due.extend(&resumed);
        !resumed.is_empty()
    }

    /// With its author, whose time it takes.
    fn next_due(&mut self, cx: &mut Context) -> Option<(Party, Stamp)> {
        let is_due = |stamp: &Stamp| stamp.ts <= cx.clock;
        loop {
            if !self.due.first().is_some_and(is_due) {
                // Abort votes have given slots back.
                self.due.extend(cx.policy.take_turns(cx.now));
            }
            let stamp = self.due.first().is_some_and(is_due).then(|| self.due.pop_first())??;
            if let Some(known) = self.table.get(&stamp) {
                return Some((Party::Member(known.header.author()), stamp));
            }
        }
    }

    fn vote_if_possible(&mut self, cx: &mut Context, header: &Header) {
        let transaction = self.load_or_add(cx, header);
        let outcome = Decided::recalled(header.stamp(), &transaction.state);
        let ruling = match (transaction.state.vote(), outcome, transaction.part.clone()) {
            (Some(_), ..) | (None, None, None) => return,
            (None, Some(outcome), None) if outcome.decision() == Decision::Commit => return,
            (None, Some(outcome), _) => Ok(Ruling::Cast(Ballot::echo(outcome))),
            (None, None, Some(part)) => self.judge(cx, header, &part),
        };
        let work_bytes = cx.ledger.locks().take_work_bytes() + cx.ledger.take_work_bytes();
        let (stamp, author) = (header.stamp(), Party::Member(header.author()));
        cx.policy.spend(author, Work::Checking, work_bytes, cx.now);
        let pending = &mut self.load_or_add(cx, header).pending;
        pending.is_held_back = matches!(ruling, Err(Objection::HoldBack(_) | Objection::Defer(_)));
        pending.was_deferred |= matches!(ruling, Err(Objection::Defer(_)));
        let ruling = match ruling {
            Ok(ruling) => ruling,
            Err(Objection::Abort(reason)) => Ruling::Cast(Ballot::abort(reason)),
            Err(Objection::HoldBack(_)) if self.is_being_finished(stamp) => {
                Ruling::Cast(Ballot::abort(Reason::Overtaken))
            }
            Err(Objection::HoldBack(until) | Objection::Defer(until)) => {
                return self.hold_back(cx, stamp, until);
            }
        };
        match ruling {
            Ruling::Cast(ballot) => self.cast(cx, header, ballot),
            Ruling::Overtaken(later) => {
                self.note_blocked(cx, header, later);
                self.cast(cx, header, Ballot::abort(Reason::Overtaken));
            }
            Ruling::WaitFor(earlier) => self.queue(cx, header, earlier),
            Ruling::Behind(writer) => {
                cx.events.note(Event::Behind);
                // The version may be made up, so no one is kept queueing behind it meanwhile.
                self.set_lock(cx, stamp, Lock::None);
                self.load_or_add(cx, header).pending.awaited_writer = Some(writer);
                self.waiters.insert((writer, stamp));
                cx.timers.set(stamp, Timer::Vote, cx.now + VERSION_PATIENCE);
                let before = self.restored_bytes();
                self.fetch_cited(cx, writer);
                let restored_bytes = self.restored_bytes() - before;
                cx.policy.spend(author, Work::Checking, restored_bytes, cx.now);
            }
        }
    }

    /// Applies the voting rules, and between them the policy.
    fn judge(
        &mut self,
        cx: &mut Context,
        header: &Header,
        part: &Part,
    ) -> Result<Ruling, Objection> {
        let (stamp, author) = (header.stamp(), Party::Member(header.author()));
        let abort = |reason| Ok(Ruling::Cast(Ballot::abort(reason)));
        self.afford_verdict(cx, header, part)?;
        let verdict = self.verdict(cx, header, part);
        let admitted =
            match vote_rules::admit(&cx.charter, cx.me.shard, cx.closed(), header, verdict) {
                Ok(admitted) => admitted,
                Err(reason) => return abort(reason),
            };
        // No honest reader is cleared past a write that is queued, so a mark cannot be meant for one.
        if cx.marks.bar(part, stamp.ts) && self.table[&stamp].lock != Lock::Queued {
            cx.events.note(Event::BehindReader);
            keep_place(cx, header, part);
            return abort(Reason::Overtaken);
        }
        if self.table[&stamp].pending.is_withdrawn {
            return abort(Reason::Overtaken);
        }
        if is_premature(cx, header, part) {
            return abort(Reason::Succession);
        }
        if !super::spill::has_room(cx) {
            return abort(Reason::NoRoom);
        }
        self.require_few_locks(cx, header, part)?;
        // It might be prepared where the appealed one needs a late vote, and wait here for that one.
        let appealed = self.appeals.rival_of(stamp, part);
        if let Some(appealed) = appealed
            && !self.may_outwait_appeals(cx, stamp, part)
        {
            self.displace(cx, header, part, appealed);
            return abort(Reason::Overtaken);
        }
        let tab = &mut self.load_or_add(cx, header).pending.tab;
        cx.policy
            .let_add(stamp, part, tab, cx.clock)
            .inspect_err(|_| self.say_blocked(cx, header, None))?;
        let pending = &mut self.load_or_add(cx, header).pending;
        cx.policy.check(author, part, cx.now)?;
        let has_asked = pending.vote_askers.iter().any(|it| matches!(it, Address::Replica(_)));
        cx.policy.seat(header, &mut pending.tab, has_asked, cx.now, cx.clock)?;

        let awaited = pending.awaited_writer;
        let mut rivals = Rivals::of(cx, stamp, part);
        rivals.obstacle = rivals.obstacle.max(appealed.map(Obstacle::Earlier));
        let reach = cx.reach(part.scans.len());
        let mut reads = None;
        let look = || *reads.insert(freshness(cx, stamp, part, reach));
        let ruling = vote_rules::rule(admitted, rivals.obstacle, look);
        if reads == Some(Freshness::Doubtful) {
            cx.events.note(Event::ReadDoubted);
        }
        match ruling {
            Ruling::Behind(writer) if !may_await(cx, header, writer, awaited) => {
                abort(Reason::StaleRead)
            }
            // With no obstacle, no delete of the record is undecided here.
            Ruling::Cast(ballot)
                if ballot.vote() == Vote::Abort(Reason::StaleRead)
                    && rivals.obstacle.is_none()
                    && let Some(taken) = taken(cx, header, part) =>
            {
                abort(taken)
            }
            Ruling::Cast(ballot)
                if ballot.vote() == Vote::Commit && !is_covered(cx, header, part) =>
            {
                abort(Reason::Uncovered)
            }
            ruling => self.review(cx, header, part, &rivals, &ruling).map(|()| ruling),
        }
    }

    /// What rule 1 costs shows only afterwards, so a replica that is pressed does only what is cheap.
    fn afford_verdict(
        &mut self,
        cx: &mut Context,
        header: &Header,
        part: &Part,
    ) -> Result<(), Objection> {
        let kept = &mut self.load_or_add(cx, header).pending.verdict;
        if kept.is_none() {
            cx.policy.check(Party::Member(header.author()), part, cx.now)?;
            if let Some(record) = part.charter_record() {
                cx.policy.check_change(record, cx.charter.terms(), cx.now)?;
                let verdict = kept.insert(Verdict::of(&cx.charter, cx.me.shard, header, part));
                // After its vote, or in a long tick the charge itself would have it throttled.
                cx.ledger.note_work(verdict_work_bytes(verdict, part));
            } else if cx.policy.is_pressed(cx.now) {
                let most = part.bytes().max(FEW_STEPS);
                let verdict = Verdict::within(most, &cx.charter, cx.me.shard, header, part);
                let steps = verdict.map_or(most, |verdict| verdict.steps());
                // Its bytes have paid for as many steps. The rest is charged after its vote.
                cx.ledger.note_work(steps.saturating_sub(part.bytes()) * STEP_WORK_BYTES);
                *kept = Some(verdict.ok_or(Objection::Abort(Reason::Throttled))?);
            }
        }
        Ok(())
    }

    /// What rule 1 says of a part. It is applied once, however often the part is judged.
    pub(crate) fn verdict(&mut self, cx: &mut Context, header: &Header, part: &Part) -> Verdict {
        let kept = &mut self.load_or_add(cx, header).pending.verdict;
        if let Some(verdict) = kept.filter(|it| it.holds_for(&cx.charter, cx.me.shard, header)) {
            return verdict;
        }
        let verdict = Verdict::of(&cx.charter, cx.me.shard, header, part);
        let work_bytes = verdict_work_bytes(&verdict, part);
        cx.policy.spend(Party::Member(header.author()), Work::Checking, work_bytes, cx.now);
        *kept.insert(verdict)
    }

    fn cast(&mut self, cx: &mut Context, header: &Header, ballot: Ballot) {
        let vote = ballot.vote();
        self.record(cx, header, Fact::vote(ballot));
        cx.events.note(match vote {
            Vote::Commit => Event::VotedCommit,
            Vote::Abort(_) => Event::VotedAbort,
        });
        if vote == Vote::Abort(Reason::Throttled) {
            cx.events.note(Event::Throttled);
        }
        let transaction = self.load_or_add(cx, header);
        for asker in std::mem::take(&mut transaction.pending.vote_askers) {
            cx.send_vote(asker, header, vote);
        }
        cx.policy.voted(header, &mut transaction.pending.tab, vote);
        // One that has only lost a race here often commits all the same.
        let lost_race = matches!(
            vote,
            Vote::Abort(Reason::Overtaken | Reason::StaleRead | Reason::Taken { .. })
        );
        match transaction.lock {
            Lock::Prepared => self.watch(cx, header.stamp()),
            Lock::None if !lost_race || transaction.charge.bytes > SPARE_PART_BYTES => {
                transaction.drop_part(cx);
            }
            _ => {}
        }
    }
}
