//! Answering a read, at once or when the write that it would miss has been decided.

use std::sync::Arc;

use ledgerline_protocol::{
    Address, Answer, Epoch, Key, MemberId, Part, Phase, Priority, Query, Quiet, Refusal, Reply,
    Subject, Tag, Target, Timestamp, Violation,
};
use slab::Slab;

use super::check::{CheckRequest, Checks};
use super::errands::{errand_for, look_up};
use super::feed_cache::FeedCache;
use super::line::Lines;
use super::priority;
use super::table_pages::TablePages;
use crate::admit::{SHIFTS_WAITED, Scheduler};
use crate::context::{ArrivedRead, Asker, Built, Context, FoundRow, MOST_ERRANDS, Report};
use crate::io::Event;
use crate::safety::vote_rules::Lock;
use crate::state::{Believed, Claim};
use crate::table::Table;

/// What it costs to answer at all, in bytes of reading.
pub(super) const ANSWER_WORK_BYTES: usize = 256;

#[derive(Clone)]
pub(super) struct Read {
    pub from: Address,
    pub tag: Tag,
    pub query: Query,
    pub full: bool,
    /// See [`ArrivedRead::allowed_under`].
    allowed_under: Option<u32>,
    /// Whether its row was not in memory when it came, and no reader has been sent for it since.
    pub has_missed: bool,
    /// How often a reader has been sent for it.
    errands: u8,
}

/// What is wanted of an answer.
#[derive(Clone, Copy)]
pub(super) struct Wanted {
    full: bool,
    is_logged: bool,
}

/// Advice need not match another replica's, so it is sent to one who wants only a digest too.
fn is_sent(full: bool, answer: &Answer) -> bool {
    full || matches!(answer, Answer::Unfinished { .. })
}

fn keys_in(answer: &Answer) -> Vec<Key> {
    match answer {
        Answer::Entry(_) => Vec::new(),
        Answer::Rows { rows, .. } => rows.iter().map(|row| row.key.clone()).collect(),
        Answer::Changes(page) => page.changes.iter().map(|it| it.key.clone()).collect(),
        Answer::Table(page) => page.rows.iter().map(|row| row.key.clone()).collect(),
        Answer::Unfinished { through } => vec![through.clone()],
    }
}

impl Read {
    /// Whether its answer is sent, and not only the digest.
    pub fn is_sent(&self, answer: &Answer) -> bool {
        is_sent(self.full, answer)
    }
}

impl Wanted {
    pub fn build(self, answer: Answer) -> Built {
        let keys = if self.is_logged { keys_in(&answer) } else { Vec::new() };
        Built {
            digest: answer.digest(),
            answer: is_sent(self.full, &answer).then_some(answer),
            keys,
        }
    }
}

/// A read that was answered.
#[derive(Clone, Debug)]
pub struct Disclosure {
    pub member: MemberId,
    pub query: Query,
    /// Whether the answer itself was sent, and not only its digest.
    pub full: bool,
    /// Those in the answer to a scan, or in a page of a feed.
    pub keys: Vec<Key>,
}

/// None are kept until the driver has first asked for them.
#[derive(Default)]
pub(super) struct Disclosures(Option<Vec<Disclosure>>);

impl Disclosures {
    pub fn note_answer(&mut self, read: &Read, answer: &Answer) {
        let Address::Member { member, .. } = read.from else { return };
        self.note(|| Disclosure {
            member,
            query: read.query.clone(),
            full: read.is_sent(answer),
            keys: keys_in(answer),
        });
    }

    pub fn note(&mut self, disclosure: impl FnOnce() -> Disclosure) {
        if let Some(kept) = &mut self.0 {
            kept.push(disclosure());
        }
    }
}

#[derive(Default)]
pub(crate) struct Reads {
    lines: Lines,
    /// One outcome can release any number of reads.
    scheduler: Scheduler<Read>,
    /// Those that are waiting for a reader.
    fetching: Slab<Read>,
    checks: Checks,
    feeds: Arc<FeedCache>,
    table_pages: TablePages,
    disclosures: Disclosures,
}

/// Whether the charter of this moment lets us tell `member` the answer.
pub(super) fn check_right(cx: &Context, member: MemberId, query: &Query) -> Result<(), Refusal> {
    check_right_given(cx, member, query, None)
}

/// The same, if that has been found to be `allowed_under` some version.
fn check_right_given(
    cx: &Context,
    member: MemberId,
    query: &Query,
    allowed_under: Option<u32>,
) -> Result<(), Refusal> {
    if cx.gate.tenure.is_in_doubt(cx.now) || cx.is_retired() {
        return Err(Refusal::NotReady);
    }
    // For a read or a check that has waited.
    cx.require_unfrozen_reader(member)?;
    let charter = cx.charter.at(cx.now);
    let placing = query.placing(&cx.charter, cx.present());
    let is_placed_alike = placing.shards().len() == charter.shards().len();
    if is_placed_alike && allowed_under == Some(charter.version()) {
        return Ok(());
    }
    let asker = charter.in_good_standing(member).ok_or(Refusal::Denied(Violation::NotAMember))?;
    let (shard, may_read) = query.target.locate(charter, Some(asker)).map_err(Refusal::Denied)?;
    let shard = if is_placed_alike {
        shard
    } else {
        query.target.shard(placing).map_err(Refusal::Denied)?
    };
    let ours = match &query.target {
        Target::Range { range, .. } => placing.name_in(range, cx.me.shard),
        _ => cx.me.shard,
    };
    if shard != ours {
        let is_kin = cx.charter.ancestor_of(shard) == cx.charter.ancestor_of(cx.me.shard);
        return Err(if is_kin { Refusal::Denied(Violation::Outdated) } else { Refusal::Invalid });
    }
    if !may_read {
        return Err(Refusal::Denied(Violation::MayNotRead));
    }
    Ok(())
}

/// Charges for a scan that was cut short. The range is clear again once what is locked or deleted there
/// has been sealed, and the store has found its way past.
pub(super) fn refuse_scan(cx: &mut Context, from: Address) -> Refusal {
    cx.events.note(Event::ScanCutShort);
    cx.spend_work(from.party(), cx.ledger.take_work_bytes() + cx.ledger.locks().take_work_bytes());
    Refusal::Throttled
}

/// Whether the answer will also do as the clearance of a check whose time is sealed.
fn is_quiet(cx: &Context, query: &Query, believed: Believed) -> bool {
    let (Target::Key(key), None) = (&query.target, query.at) else { return false };
    let keys = believed.rest([Claim { key, read: None, item: None }].into_iter()).map(|it| it.key);
    cx.ledger.locks().changes(key).all(|(_, lock)| lock != Lock::Prepared)
        && cx.may_vouch(None, keys, &[], cx.reach(0)).unwrap_or(false)
}

impl Reads {
    pub fn take_disclosures(&mut self) -> Vec<Disclosure> {
        self.disclosures.0.replace(Vec::new()).unwrap_or_default()
    }

    pub fn on_read(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        from: Address,
        ArrivedRead { tag, query, full, allowed_under, glimpse }: ArrivedRead,
    ) -> Result<(), Refusal> {
        let Address::Member { member, .. } = from else { return Err(Refusal::Invalid) };
        let is_scan = matches!(query.target, Target::Range { .. });
        cx.events.note(if is_scan { Event::ScanAsked } else { Event::ReadAsked });
        check_right_given(cx, member, &query, allowed_under)?;
        let has_missed = allowed_under.is_some() && glimpse.is_none();
        let read = Read { from, tag, query, full, allowed_under, has_missed, errands: 0 };
        if let Target::Table(query) = &read.query.target {
            let query = (**query).clone();
            return self.table_pages.on_read(cx, &mut self.disclosures, read, query);
        }
        let waits = self.lines.join(cx, table, member, &read);
        cx.spend_work(from.party(), cx.ledger.locks().take_work_bytes());
        if !waits {
            let Some(row) = glimpse else { return self.answer(cx, read) };
            require_state(cx, None)?;
            cx.require_work_budget(from)?;
            cx.spend_work(from.party(), row.bytes);
            return self.answer_from_row(cx, read, row);
        }
        cx.events.note(Event::ReadParked);
        cx.contention.iter_mut().for_each(|it| it.note(member, read.query.target.key()));
        cx.effects.reply(from, Reply::Parked { tag });
        Ok(())
    }

    pub fn note_part(&mut self, from: Address, ts: Timestamp, part: &Part) {
        self.lines.note_part(from, ts, part);
    }

    pub fn on_priority(&mut self, cx: &mut Context, call: (Address, Tag), priority: Priority) {
        priority::on_priority(cx, &mut self.lines, call, priority);
    }

    pub fn on_check(&mut self, request: CheckRequest) {
        self.checks.push(request);
    }

    pub fn answer_checks(&mut self, cx: &mut Context, table: &mut Table) {
        self.checks.answer(cx, table, &mut self.disclosures);
    }

    pub fn answer_released(&mut self, cx: &mut Context, table: &mut Table) {
        let reads = |asker| if let Asker::Read(number) = asker { Some(number) } else { None };
        for (number, report) in cx.readers.take_reports(reads) {
            let read = self.fetching.remove(number);
            self.answer_late(cx, read, Some(report));
        }
        self.scheduler.retain(SHIFTS_WAITED, |_| true);
        priority::end_lapsed(cx, &mut self.lines);
        let mut due = self.lines.advance(cx, table).into_iter().map(|it| (it.from.party(), it));
        while let Some(read) = cx.next_job(&mut self.scheduler, &mut due) {
            self.answer_late(cx, read, None);
        }
        self.table_pages.step(cx, &mut self.disclosures);
    }

    fn answer_late(&mut self, cx: &mut Context, read: Read, report: Option<Report>) {
        let Read { from: from @ Address::Member { member, .. }, tag, .. } = read else { return };
        // The charter may have changed while it waited.
        let allowed = check_right_given(cx, member, &read.query, read.allowed_under);
        let answered = allowed.and_then(|()| match report {
            Some(report) => self.answer_from(cx, read, report),
            None => self.answer(cx, read),
        });
        if let Err(refusal) = answered {
            cx.effects.reply(from, Reply::Refused { subject: Subject::Tag(tag), refusal });
        }
    }

    fn wanted(&self, read: &Read) -> Wanted {
        Wanted { full: read.full, is_logged: self.disclosures.0.is_some() }
    }

    /// Answers a read, or has it wait for a reader.
    fn answer(&mut self, cx: &mut Context, mut read: Read) -> Result<(), Refusal> {
        let Address::Member { member, .. } = read.from else { return Err(Refusal::Invalid) };
        require_state(cx, read.query.at)?;
        if read.errands == 0 {
            cx.require_work_budget(read.from)?;
        }
        let wanted = self.wanted(&read);
        if read.errands < MOST_ERRANDS
            && let Some(errand) = errand_for(cx, &self.feeds, member, &read, wanted)?
        {
            charge(cx, &read, 0);
            cx.send_errand(member, Asker::Read(self.fetching.vacant_key()), errand)?;
            (read.errands, read.has_missed) = (read.errands + 1, false);
            self.fetching.insert(read);
            return Ok(());
        }
        let built = wanted.build(look_up(cx, &self.feeds, member, &read)?);
        self.send(cx, read, built, Believed::default());
        Ok(())
    }

    /// A page is as it was when the reader was sent.
    fn answer_from(&mut self, cx: &mut Context, read: Read, report: Report) -> Result<(), Refusal> {
        require_state(cx, None)?;
        match (report, &read.query.target) {
            (Report::Answer(built), target) => {
                if let Target::Changes(_) = target {
                    cx.events.note(Event::FeedPage);
                }
                self.send(cx, read, built, Believed::default());
            }
            (Report::Row(row), _) => return self.answer_from_row(cx, read, row),
            (Report::Words(_), _) => return self.answer(cx, read),
            (Report::CutShort, _) => return Err(refuse_scan(cx, read.from)),
            (Report::Refused(refusal), _) => return Err(refusal),
        }
        Ok(())
    }

    /// A row is sent only if it is still the newest.
    fn answer_from_row(
        &mut self,
        cx: &mut Context,
        read: Read,
        row: FoundRow,
    ) -> Result<(), Refusal> {
        let (Target::Key(key) | Target::Turn { key, .. }) = &read.query.target else {
            return self.answer(cx, read);
        };
        let FoundRow { version, word, digest, answer, .. } = row;
        let claim = [Claim { key, read: Some(version), item: None }].into_iter();
        let believed = cx.believe_keys(Some(word), None, claim.clone());
        if believed.rest(claim).next().is_some() {
            return self.answer(cx, read);
        }
        self.send(cx, read, Built { digest, answer, keys: Vec::new() }, believed);
        Ok(())
    }

    fn send(&mut self, cx: &mut Context, read: Read, built: Built, believed: Believed) {
        let quiet = is_quiet(cx, &read.query, believed)
            .then(|| Quiet { sealed: cx.ledger.applied(), viewpoint: cx.viewpoint() });
        charge(cx, &read, ANSWER_WORK_BYTES);
        let (Read { from, tag, query, .. }, Built { digest, answer, keys }) = (read, built);
        if let Address::Member { member, .. } = from {
            self.disclosures.note(|| Disclosure { member, query, full: answer.is_some(), keys });
        }
        cx.effects.reply(from, Reply::Answer { tag, digest, answer, quiet });
    }
}

/// For all that the ledger has read since the last charge, and so many bytes `more`.
fn charge(cx: &mut Context, read: &Read, more: usize) {
    let work_bytes = cx.ledger.take_work_bytes() + cx.ledger.locks().take_work_bytes();
    cx.spend_work(read.from.party(), work_bytes + more);
}

/// Whether we can answer for the snapshot `at` an epoch, or for the present.
fn require_state(cx: &Context, at: Option<Epoch>) -> Result<(), Refusal> {
    let is_kept = |epoch| {
        cx.ledger.has_snapshot(epoch)
            || cx.ledger.inherited(epoch, cx.charter.end_of(epoch)).is_some()
    };
    match at {
        _ if cx.phase() != Phase::Serving => Err(Refusal::NotReady),
        Some(epoch) if !is_kept(epoch) && epoch > cx.ledger.applied() => Err(Refusal::NotReady),
        Some(epoch) if !is_kept(epoch) => Err(Refusal::NotKept),
        _ => Ok(()),
    }
}
