//! Clearing a reader that takes no lock. The rules are in [`read_rules`].

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashSet;
use ledgerline_protocol::{
    Address, Check, Epoch, Finding, Key, MemberId, Owned, Party, Pause, Phase, Query, Refusal,
    Reply, Scan, Stamp, Subject, Tag, Target, Timestamp, Version,
};
use slab::Slab;

use super::serve::{ANSWER_WORK_BYTES, Disclosure, Disclosures, check_right, refuse_scan};
use crate::admit::{SHIFTS_WAITED, Scheduler, Taken};
use crate::context::{Asker, Context, Errand, MOST_ERRANDS, Report, Words};
use crate::io::Event;
use crate::safety::read_rules::{self, Sight};
use crate::safety::vote_rules::Lock;
use crate::state::{Believed, Claim, Claims, CutShort, Found, Reach};
use crate::table::{Entry, Table};

pub(crate) struct CheckRequest {
    pub from: Address,
    pub tag: Tag,
    pub round: u8,
    pub check: Arc<Check>,
}

impl CheckRequest {
    fn refuse(&self, cx: &mut Context, refusal: Refusal) {
        cx.effects.reply(self.from, Reply::Refused { subject: Subject::Tag(self.tag), refusal });
    }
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
    /// With what readers have said of it, and how often they were sent.
    New(CheckRequest, Words, u8),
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
    /// Those that are waiting for a reader, each with the number of its errand.
    fetching: Slab<(CheckRequest, u8)>,
}

impl Checks {
    pub fn push(&mut self, request: CheckRequest) {
        self.arrived.push(request);
    }

    pub fn answer(&mut self, cx: &mut Context, table: &mut Table, told: &mut Disclosures) {
        self.scheduler.retain(SHIFTS_WAITED, |_| true);
        let mut jobs = self.take_reports(cx);
        jobs.extend(
            self.arrived.drain(..).map(|it| (it.from.party(), Job::New(it, Words::default(), 0))),
        );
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
        let (mut jobs, unaided) = (jobs.into_iter(), (&Words::default(), MOST_ERRANDS));
        while let Some(job) = cx.next_job(&mut self.scheduler, &mut jobs) {
            match job {
                Job::New(request, words, errands) => {
                    self.examine(cx, table, told, request, (&words, errands), None)
                }
                Job::Last(request, until) => {
                    self.examine(cx, table, told, request, unaided, Some(until))
                }
                Job::Again(name) if self.waiting.get(&name).is_some_and(|it| it.is_scheduled) => {
                    let Waiting { request, until, .. } =
                        self.take(cx, name).expect("it is waiting");
                    self.examine(cx, table, told, request, unaided, Some(until));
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

    fn take_reports(&mut self, cx: &mut Context) -> Vec<(Party, Job)> {
        let checks = |asker| if let Asker::Check(number) = asker { Some(number) } else { None };
        let mut jobs = Vec::new();
        for (number, report) in cx.readers.take_reports(checks) {
            let (request, errands) = self.fetching.remove(number);
            let refusal = match report {
                Report::Words(words) => {
                    jobs.push((request.from.party(), Job::New(request, words, errands)));
                    continue;
                }
                Report::Refused(refusal) => refusal,
                _ => refuse_scan(cx, request.from),
            };
            request.refuse(cx, refusal);
        }
        jobs
    }

    /// Has a check wait for its `errand`, which is its first or a later one.
    fn fetch(
        &mut self,
        cx: &mut Context,
        member: MemberId,
        request: CheckRequest,
        (mut errand, number): (Errand, u8),
    ) {
        errand.weight += request.check.key_count();
        cx.spend_work(
            request.from.party(),
            cx.ledger.locks().take_work_bytes() + cx.ledger.take_work_bytes(),
        );
        match cx.send_errand(member, Asker::Check(self.fetching.vacant_key()), errand) {
            Ok(()) => _ = self.fetching.insert((request, number)),
            Err(refusal) => request.refuse(cx, refusal),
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
        (words, errands): (&Words, u8),
        waits_until: Option<Timestamp>,
    ) {
        let CheckRequest { from, tag, round, ref check } = request;
        let pause = Pause::next(cx.charter.timing(), check.at);
        self.take(cx, (pause, from, tag));
        // What a reader has found for it is paid for, and is not thrown away for want of budget.
        let member = match admit(cx, from, check, words.keys.is_none()) {
            Ok(member) => member,
            Err(refusal) => return request.refuse(cx, refusal),
        };
        // A reader whose time is before a split has not asked the child.
        let epoch = cx.charter.epoch_of(check.at);
        if cx.ledger.locks().crowd(&check.scans, cx.reach(check.scans.len())) {
            let refusal = refuse_scan(cx, from);
            return request.refuse(cx, refusal);
        }
        let believed = cx.believe(words, (time_of(check), epoch), &**check);
        // A pause is short, and counters that need one are in the cache.
        if errands < MOST_ERRANDS
            && check.counters.is_empty()
            && let Some(errand) = cx.errand_for(check, epoch, believed)
        {
            return self.fetch(cx, member, request, (errand, errands + 1));
        }
        let Ok(Inspection { mut finding, newest, mut awaited, .. }) =
            Inspection::of(cx, check, epoch, believed)
        else {
            let refusal = refuse_scan(cx, from);
            return request.refuse(cx, refusal);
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

/// A sealed check is about this moment.
fn time_of(check: &Check) -> Option<Timestamp> {
    (!check.is_sealed).then_some(check.at)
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
fn admit(
    cx: &mut Context,
    from: Address,
    check: &Check,
    needs_budget: bool,
) -> Result<MemberId, Refusal> {
    let Address::Member { member, .. } = from else { return Err(Refusal::Invalid) };
    if cx.phase() != Phase::Serving {
        return Err(Refusal::NotReady);
    }
    // A busy key that was named a thousand times would have all its locks gone through as often.
    if !check.is_small() || HashSet::from_iter(check.keys()).len() < check.key_count() {
        return Err(Refusal::Invalid);
    }
    if needs_budget {
        cx.require_work_budget(from)?;
    }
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

fn sight_of(read: Version) -> Sight {
    if let Version::Written(stamp) = read { Sight::Record(stamp) } else { Sight::Everything }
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
    fn of(
        cx: &'a Context,
        check: &'a Check,
        epoch: Epoch,
        believed: Believed<'a>,
    ) -> Result<Inspection<'a>, CutShort> {
        let reach = cx.reach(check.scans.len());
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
        check.reads.iter().for_each(|(key, read)| inspection.weigh_writes(key, sight_of(*read)));
        let claims = believed.rest(check.claims());
        cx.ledger.look_at_each(claims.clone().map(|it| (it.key, it)), reach, |_, claim| {
            inspection.key(claim)
        })?;
        check.counters.iter().for_each(|key| inspection.weigh_writes(key, Sight::Open));
        let mut ranges = Vec::new();
        for scan in check.scans.iter().enumerate() {
            ranges.extend(inspection.range(believed, scan, cx.owned(Some(epoch)), reach)?);
        }
        // We may be the only honest one of its 4 that voted for a write, and have lost that row.
        if inspection.finding == Finding::Clear
            && !cx.may_vouch(time_of(check), claims.map(|claim| claim.key), &ranges, reach)?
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

    fn key(&mut self, claim: Claim) {
        if let (Some(read), Finding::Clear) = (claim.read, self.finding) {
            let ours = self.cx.ledger.version(claim.key);
            self.note(read_rules::compare(read, ours, self.unsealed_from));
        }
    }

    fn range(
        &mut self,
        believed: Believed<'a>,
        (place, scan): (usize, &'a Scan),
        owned: Owned<'a>,
        reach: Reach,
    ) -> Result<Option<Found<'a>>, CutShort> {
        let ledger = &self.cx.ledger;
        let written = ledger.locks().written_in(&scan.range);
        written.for_each(|key| self.weigh_writes(key, Sight::Everything));
        if self.finding != Finding::Clear {
            return Ok(None);
        }
        let found = ledger.confirm(believed, (place, scan), owned, reach)?;
        if found.is_none() {
            self.note(Finding::Stale);
        }
        Ok(found)
    }
}
