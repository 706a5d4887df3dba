//! Answering a read, at once or when the write that it would miss has been decided.

use ledgerline_protocol::{
    Address, Answer, Key, MemberId, Part, Phase, Query, Quiet, Refusal, Reply, Subject, Tag,
    Target, Timestamp, Violation,
};

use super::check::{CheckRequest, Checks};
use super::feed::feed_page;
use super::line::Lines;
use super::table_pages::TablePages;
use crate::admit::{SHIFTS_WAITED, Scheduler};
use crate::context::Context;
use crate::io::Event;
use crate::safety::vote_rules::Lock;
use crate::state::CutShort;
use crate::table::Table;

/// What it costs to answer at all, in bytes of reading.
pub(super) const ANSWER_WORK_BYTES: usize = 256;

#[derive(Clone)]
pub(super) struct Read {
    pub from: Address,
    pub tag: Tag,
    pub query: Query,
    full: bool,
}

impl Read {
    /// Whether its answer is sent, and not only the digest. Advice need not match another replica's.
    pub fn is_sent(&self, answer: &Answer) -> bool {
        self.full || matches!(answer, Answer::Unfinished { .. })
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
        let keys = || match answer {
            Answer::Entry(_) => Vec::new(),
            Answer::Rows { rows, .. } => rows.iter().map(|row| row.key.clone()).collect(),
            Answer::Changes(page) => page.changes.iter().map(|it| it.key.clone()).collect(),
            Answer::Table(page) => page.rows.iter().map(|row| row.key.clone()).collect(),
            Answer::Unfinished { through } => vec![through.clone()],
        };
        self.note(|| Disclosure {
            member,
            query: read.query.clone(),
            full: read.is_sent(answer),
            keys: keys(),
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
    checks: Checks,
    table_pages: TablePages,
    disclosures: Disclosures,
}

/// Whether the charter of this moment lets us tell `member` the answer.
pub(super) fn check_right(cx: &Context, member: MemberId, query: &Query) -> Result<(), Refusal> {
    if cx.gate.tenure.is_in_doubt(cx.now) || cx.is_retired() {
        return Err(Refusal::NotReady);
    }
    // For a read or a check that has waited.
    cx.require_unfrozen_reader(member)?;
    let charter = cx.charter.at(cx.now);
    let asker = charter.in_good_standing(member).ok_or(Refusal::Denied(Violation::NotAMember))?;
    let (shard, may_read) = query.target.locate(charter, Some(asker)).map_err(Refusal::Denied)?;
    let placing = query.placing(&cx.charter, cx.present());
    let is_placed_alike = placing.shards().len() == charter.shards().len();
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
fn is_quiet(cx: &Context, query: &Query) -> bool {
    let (Target::Key(key), None) = (&query.target, query.at) else { return false };
    cx.ledger.locks().changes(key).all(|(_, lock)| lock != Lock::Prepared)
        && cx.may_vouch(None, [key].into_iter(), &[], cx.reach(0)).unwrap_or(false)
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
        tag: Tag,
        query: Query,
        full: bool,
    ) -> Result<(), Refusal> {
        let Address::Member { member, .. } = from else { return Err(Refusal::Invalid) };
        let is_scan = matches!(query.target, Target::Range { .. });
        cx.events.note(if is_scan { Event::ScanAsked } else { Event::ReadAsked });
        check_right(cx, member, &query)?;
        let read = Read { from, tag, query, full };
        if let Target::Table(query) = &read.query.target {
            let query = (**query).clone();
            return self.table_pages.on_read(cx, &mut self.disclosures, read, query);
        }
        let waits = self.lines.join(cx, table, member, &read);
        cx.spend_work(from.party(), cx.ledger.locks().take_work_bytes());
        if !waits {
            return self.answer(cx, &read);
        }
        cx.events.note(Event::ReadParked);
        cx.effects.reply(from, Reply::Parked { tag });
        Ok(())
    }

    pub fn note_part(&mut self, from: Address, ts: Timestamp, part: &Part) {
        self.lines.note_part(from, ts, part);
    }

    pub fn on_check(&mut self, request: CheckRequest) {
        self.checks.push(request);
    }

    pub fn answer_checks(&mut self, cx: &mut Context, table: &mut Table) {
        self.checks.answer(cx, table, &mut self.disclosures);
    }

    pub fn answer_released(&mut self, cx: &mut Context, table: &mut Table) {
        self.scheduler.retain(SHIFTS_WAITED, |_| true);
        let mut due = self.lines.advance(cx, table).into_iter().map(|it| (it.from.party(), it));
        while let Some(read) = cx.next_job(&mut self.scheduler, &mut due) {
            self.answer_late(cx, &read);
        }
        self.table_pages.step(cx, &mut self.disclosures);
    }

    fn answer_late(&mut self, cx: &mut Context, read: &Read) {
        let Read { from: from @ Address::Member { member, .. }, tag, .. } = *read else { return };
        // The charter may have changed while it waited.
        let allowed = check_right(cx, member, &read.query);
        if let Err(refusal) = allowed.and_then(|()| self.answer(cx, read)) {
            cx.effects.reply(from, Reply::Refused { subject: Subject::Tag(tag), refusal });
        }
    }

    fn answer(&mut self, cx: &mut Context, read: &Read) -> Result<(), Refusal> {
        let Query { ref target, at } = read.query;
        if cx.phase() != Phase::Serving {
            return Err(Refusal::NotReady);
        }
        let inherited = at.and_then(|epoch| cx.ledger.inherited(epoch, cx.charter.end_of(epoch)));
        if let Some(epoch) = at.filter(|it| !cx.ledger.has_snapshot(*it) && inherited.is_none()) {
            return Err(if epoch > cx.ledger.applied() {
                Refusal::NotReady
            } else {
                Refusal::NotKept
            });
        }
        cx.require_work_budget(read.from)?;
        let unsealed = match target {
            Target::Counter { key, at: time } => Some((key, *time)),
            Target::Key(key) | Target::Turn { key, .. } => Some((key, Timestamp::NEVER)),
            Target::Range { .. } | Target::Changes(_) | Target::Table(_) => None,
        };
        if let Some((key, time)) = unsealed.filter(|_| at.is_none()) {
            cx.ledger
                .add_up(key, time, cx.reach(0))
                .map_err(|CutShort| refuse_scan(cx, read.from))?;
        }
        let answer = match target {
            Target::Counter { key, at: time } if at.is_none() => {
                Answer::Entry(cx.ledger.counter_at(key, *time))
            }
            Target::Key(key) | Target::Counter { key, .. } | Target::Turn { key, .. } => {
                Answer::Entry(match inherited {
                    Some(snapshot) => cx.ledger.inherited_entry(snapshot, key),
                    None => cx.ledger.entry(at, key),
                })
            }
            Target::Range { range, limit } => {
                let (limit, reach) = (*limit as usize, cx.reach(1));
                let range = (&**range, cx.owned(at));
                let scanned = match inherited {
                    Some(snapshot) => cx.ledger.scan_inherited(snapshot, range, limit, reach),
                    None => cx.ledger.scan(at, range, limit, reach),
                };
                scanned.map_err(|CutShort| refuse_scan(cx, read.from))?
            }
            Target::Changes(query) => Answer::Changes(Box::new(feed_page(cx, read.from, query)?)),
            Target::Table(_) => unreachable!("a page of a table is searched for in the background"),
        };
        let quiet = is_quiet(cx, &read.query)
            .then(|| Quiet { sealed: cx.ledger.applied(), viewpoint: cx.viewpoint() });
        let work_bytes =
            ANSWER_WORK_BYTES + cx.ledger.take_work_bytes() + cx.ledger.locks().take_work_bytes();
        cx.spend_work(read.from.party(), work_bytes);
        self.disclosures.note_answer(read, &answer);
        let (tag, digest) = (read.tag, answer.digest());
        let answer = read.is_sent(&answer).then_some(answer);
        cx.effects.reply(read.from, Reply::Answer { tag, digest, answer, quiet });
        Ok(())
    }
}
