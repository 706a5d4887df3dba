//! Clearing a reader that takes no lock. The rules are in [`read_rules`].

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashSet;
use ledgerline_protocol::{
    Address, Check, Finding, Key, MemberId, Pause, Phase, Query, Refusal, Reply, Scan, Stamp,
    Subject, Tag, Target, Timestamp, Version,
};

use super::serve::{ANSWER_WORK_BYTES, Disclosure, Disclosures, check_right, refuse_scan};
use crate::admit::{SHIFTS_WAITED, Scheduler, Taken};
use crate::context::Context;
use crate::io::Event;
use crate::safety::read_rules::{self, Sight};
use crate::safety::vote_rules::Lock;
use crate::state::{CutShort, Found, Reach};
use crate::table::{Entry, Table};

pub(crate) struct CheckRequest {
    pub from: Address,
    pub tag: Tag,
    pub round: u8,
    pub check: Arc<Check>,
}

/// A check for which the adds to its counters are paused, or are going to be.
struct Waiting {
    request: CheckRequest,
    _items: Taken,
    /// It has been cleared, and the pause goes on until its next round.
    is_cleared: bool,
    /// Or until then, unless its reader asks again.
    until: Timestamp,
    is_scheduled: bool,
}

type Name = (Pause, Address, Tag);

enum Job {
    New(CheckRequest),
    /// One that is waiting for adds is examined in every tick.
    Again(Name),
    /// Its pause ended at this time.
    Last(CheckRequest, Timestamp),
}

#[derive(Default)]
pub(super) struct Checks {
    arrived: Vec<CheckRequest>,
    scheduler: Scheduler<Job>,
    waiting: BTreeMap<Name, Waiting>,
}

impl Checks {
    pub fn push(&mut self, request: CheckRequest) {
        self.arrived.push(request);
    }

    pub fn answer(&mut self, cx: &mut Context, table: &mut Table, told: &mut Disclosures) {
        self.scheduler.retain(SHIFTS_WAITED, |_| true);
        let mut jobs =
            Vec::from_iter(self.arrived.drain(..).map(|it| (it.from.party(), Job::New(it))));
        let over = self.waiting.iter().filter(|(_, waiting)| waiting.until <= cx.clock);
        for name in Vec::from_iter(over.map(|(name, _)| *name)) {
            let pending = self.take(cx, name).filter(|it| !it.is_cleared);
            jobs.extend(
                pending.map(|it| (it.request.from.party(), Job::Last(it.request, it.until))),
            );
        }
        for (name @ (pause, from, _), waiting) in &mut self.waiting {
            if pause.begins <= cx.clock
                && !waiting.is_cleared
                && !std::mem::replace(&mut waiting.is_scheduled, true)
            {
                jobs.push((from.party(), Job::Again(*name)));
            }
        }
        let mut jobs = jobs.into_iter();
        while let Some(job) = cx.next_job(&mut self.scheduler, &mut jobs) {
            match job {
                Job::New(request) => self.examine(cx, table, told, request, None),
                Job::Last(request, until) => self.examine(cx, table, told, request, Some(until)),
                Job::Again(name) if self.waiting.get(&name).is_some_and(|it| it.is_scheduled) => {
                    let Waiting { request, until, .. } =
                        self.take(cx, name).expect("it is waiting");
                    self.examine(cx, table, told, request, Some(until));
                }
                Job::Again(_) => {}
            }
        }
        let changes = self.waiting.iter().map(|((pause, ..), waiting)| {
            if cx.clock < pause.begins { pause.begins } else { waiting.until }
        });
        if let Some(next) = changes.min() {
            cx.wake_by(cx.now + next.since(cx.clock));
        }
    }

    fn take(&mut self, cx: &mut Context, name: Name) -> Option<Waiting> {
        let waiting = self.waiting.remove(&name)?;
        cx.policy.resume(name.0, &waiting.request.check);
        Some(waiting)
    }

    /// Answers a check, unless it is still pending and has been told so before: it then `waits_until` a time.
    fn examine(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        told: &mut Disclosures,
        request: CheckRequest,
        waits_until: Option<Timestamp>,
    ) {
        let CheckRequest { from, tag, round, ref check } = request;
        let pause = Pause::next(cx.charter.timing(), check.at);
        self.take(cx, (pause, from, tag));
        let inspected = admit(cx, from, check).and_then(|member| match Inspection::of(cx, check) {
            Ok(Inspection { finding, newest, awaited, .. }) => {
                Ok((member, finding, newest, awaited))
            }
            Err(CutShort) => Err(refuse_scan(cx, from)),
        });
        let (member, mut finding, newest, mut awaited) = match inspected {
            Ok(inspected) => inspected,
            Err(refusal) => {
                let subject = Subject::Tag(tag);
                return cx.effects.reply(from, Reply::Refused { subject, refusal });
            }
        };
        // Its pause would refuse such an add as surely as its marks.
        let has_begun = !check.counters.is_empty() && check.at <= cx.clock;
        if finding == Finding::Clear && !check.is_sealed && is_reserved(cx, member, check) {
            finding = Finding::Pending;
        }
        if (finding == Finding::Clear || has_begun) && cx.policy.would_pass_an_add(check, cx.clock)
            || awaited.iter().any(|add| table.get(*add).is_some_and(Entry::is_stuck))
        {
            finding = Finding::Stale;
        }
        let mut counters = Vec::new();
        if finding == Finding::Clear {
            clear(cx, check);
            counters.extend(check.counters.iter().map(|key| cx.ledger.counter_at(key, check.at)));
            check.counters.iter().for_each(|key| told.note(|| disclosure(member, key)));
        }
        let work_bytes = cx.ledger.locks().take_work_bytes() + cx.ledger.take_work_bytes();
        cx.spend_work(from.party(), work_bytes);

        let (is_cleared, leaves_marks) = (finding == Finding::Clear, !check.is_sealed);
        if !check.counters.is_empty() && (finding == Finding::Pending || is_cleared && round > 0) {
            let until = waits_until.unwrap_or(cx.policy.keeps_open(pause, cx.clock));
            if let Some(_items) = cx.policy.pause(member, pause, until, check, cx.clock) {
                awaited.sort_unstable();
                awaited.dedup();
                awaited.into_iter().for_each(|add| table.hasten(cx, add, true));
                let waiting = Waiting { request, _items, is_cleared, until, is_scheduled: false };
                self.waiting.insert((pause, from, tag), waiting);
            } else if !is_cleared {
                finding = Finding::Stale;
            }
        }
        let viewpoint = cx.viewpoint();
        let reply = Reply::Checked { tag, round, finding, newest, counters, viewpoint };
        match finding {
            Finding::Clear if leaves_marks => cx.effects.reply_after_sync(from, reply),
            Finding::Pending if waits_until.is_some() => {}
            _ => cx.effects.reply(from, reply),
        }
    }
}

fn clear(cx: &mut Context, check: &Check) {
    cx.events.note(Event::ReaderCleared);
    if check.is_sealed {
        return;
    }
    cx.marks.forget_through(cx.closed());
    cx.marks.mark(check, cx.charter.epoch_of(check.at));
    cx.gate.cover_mark(check.at);
}

fn disclosure(member: MemberId, key: &Key) -> Disclosure {
    let query = Query { target: Target::Key(key.clone()), at: None };
    Disclosure { member, query, full: true, keys: Vec::new() }
}

/// Whether its marks would turn away, once more, another member's write that is about to come again.
fn is_reserved(cx: &mut Context, reader: MemberId, check: &Check) -> bool {
    let reservations = cx.policy.reservations(cx.now);
    let keys = check.reads.iter().filter_map(|(key, _)| reservations.owner(key));
    let ranges = check.scans.iter().filter_map(|scan| reservations.owner_in(&scan.range));
    keys.chain(ranges).any(|owner| owner != reader)
}

/// A finding tells of the data, so it takes the right to read all of it.
fn admit(cx: &mut Context, from: Address, check: &Check) -> Result<MemberId, Refusal> {
    let Address::Member { member, .. } = from else { return Err(Refusal::Invalid) };
    if cx.phase() != Phase::Serving {
        return Err(Refusal::NotReady);
    }
    // A busy key that was named a thousand times would have all its locks gone through as often.
    if !check.is_small() || HashSet::from_iter(check.keys()).len() < check.key_count() {
        return Err(Refusal::Invalid);
    }
    cx.require_work_budget(from)?;
    cx.spend_work(from.party(), ANSWER_WORK_BYTES * (1 + check.key_count()));
    let is_counter = |key| cx.charter.locate(key).is_ok_and(|it| it.kind().is_counter());
    if !check.counters.iter().all(|key| !check.is_sealed && is_counter(key)) {
        return Err(Refusal::Invalid);
    }
    let keys = check.reads.iter().map(|(key, _)| Target::Key(key.clone()));
    let counters =
        check.counters.iter().map(|it| Target::Counter { key: it.clone(), at: check.at });
    let ranges =
        check.scans.iter().map(|it| Target::Range { range: it.range.clone().into(), limit: 0 });
    keys.chain(counters)
        .chain(ranges)
        .try_for_each(|target| check_right(cx, member, &Query { target, at: None }))?;
    Ok(member)
}

struct Inspection<'a> {
    cx: &'a Context,
    at: Timestamp,
    /// Every committed write that is stamped this late is still among the locks.
    unsealed_from: Timestamp,
    finding: Finding,
    newest: Timestamp,
    /// The undecided adds that keep it pending.
    awaited: Vec<Stamp>,
}

impl<'a> Inspection<'a> {
    fn of(cx: &'a Context, check: &'a Check) -> Result<Inspection<'a>, CutShort> {
        let reach = cx.reach(check.scans.len());
        if cx.ledger.locks().crowd(&check.scans, reach) {
            return Err(CutShort);
        }
        let settled = cx.closed().max(cx.sealed()).max(cx.ledger.metadata().frontier);
        let (at, unsealed_from) = (check.at, cx.charter.end_of(settled));
        let (finding, newest) = match at {
            _ if check.is_sealed => (Finding::Clear, unsealed_from),
            _ if at < unsealed_from => (Finding::Stale, cx.clock.max(unsealed_from)),
            _ if at > cx.clock => (Finding::Pending, unsealed_from),
            _ => (Finding::Clear, unsealed_from),
        };
        let mut inspection =
            Inspection { cx, at, unsealed_from, finding, newest, awaited: Vec::new() };
        let reads = check.reads.iter().map(|(key, version)| (key, Some(*version)));
        let keys = reads.chain(check.counters.iter().map(|key| (key, None)));
        cx.ledger.look_at_each(keys, reach, |key, seen| match seen {
            Some(version) => inspection.key(key, version),
            None => inspection.weigh_writes(key, Sight::Open),
        })?;
        let mut ranges = Vec::new();
        for scan in &check.scans {
            ranges.extend(inspection.range(scan, reach)?);
        }
        // We may be the only honest one of its 4 that voted for a write, and have lost that row.
        if inspection.finding == Finding::Clear
            && !cx.may_vouch(
                (!check.is_sealed).then_some(check.at),
                check.keys(),
                &ranges,
                reach,
            )?
        {
            inspection.note(Finding::Stale);
        }
        Ok(inspection)
    }

    fn note(&mut self, finding: Finding) {
        self.finding = self.finding.max(finding);
    }

    fn weigh_writes(&mut self, key: &Key, sight: Sight) {
        for (write, lock) in self.cx.ledger.locks().changes(key) {
            let finding = read_rules::weigh(sight, self.at, write, lock);
            self.note(finding);
            self.awaited.extend((finding == Finding::Pending).then_some(write));
            if lock != Lock::Queued {
                self.newest = self.newest.max(write.ts);
            }
        }
    }

    fn key(&mut self, key: &Key, version: Version) {
        let sight = match version {
            Version::Written(stamp) => Sight::Record(stamp),
            _ => Sight::Everything,
        };
        self.weigh_writes(key, sight);
        if self.finding == Finding::Clear {
            self.note(read_rules::compare(
                version,
                self.cx.ledger.version(key),
                self.unsealed_from,
            ));
        }
    }

    fn range(&mut self, scan: &'a Scan, reach: Reach) -> Result<Option<Found<'a>>, CutShort> {
        let ledger = &self.cx.ledger;
        let written = ledger.locks().written_in(&scan.range);
        written.for_each(|key| self.weigh_writes(key, Sight::Everything));
        if self.finding != Finding::Clear {
            return Ok(None);
        }
        // A reader whose time is before a split has not asked the child.
        let owned = self.cx.owned(Some(self.cx.charter.epoch_of(self.at)));
        let found = ledger.confirm(scan, owned, reach)?;
        if found.is_none() {
            self.note(Finding::Stale);
        }
        Ok(found)
    }
}
