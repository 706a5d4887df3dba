//! Answering a read, at once or when the write that it would miss has been decided.

use std::collections::BTreeMap;

use ledgerline_commit::PARKED_FOR;
use ledgerline_protocol::{
    Access, Address, Answer, Key, MemberId, Phase, Query, Refusal, Reply, Stamp, Subject, Tag,
    Target, Timestamp, Violation,
};

use super::check::{CheckRequest, Checks};
use super::feed::feed_page;
use crate::context::Context;
use crate::io::{Event, Timer};
use crate::safety::vote_rules::Lock;
use crate::txn::Transactions;

const PARKED_READS: usize = 16_384;

/// What it costs to answer at all, in bytes of reading.
pub(super) const ANSWER_WORK_BYTES: usize = 256;

struct Read {
    from: Address,
    tag: Tag,
    query: Query,
    full: bool,
}

struct Parked {
    read: Read,
    member: MemberId,
    key: Key,
    /// When it is answered at the latest.
    until: Timestamp,
    /// The key's last committed write when it began to wait for this writer.
    follows: Option<Stamp>,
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
    pub fn note(&mut self, disclosure: impl FnOnce() -> Disclosure) {
        if let Some(kept) = &mut self.0 {
            kept.push(disclosure());
        }
    }
}

#[derive(Default)]
pub(crate) struct Reads {
    /// Reads of a value that is about to change, by its writer. Answering at once would only earn
    /// their readers an abort.
    parked: BTreeMap<Stamp, Vec<Parked>>,
    released: Vec<Parked>,
    /// Of both together.
    count: usize,
    checks: Checks,
    disclosures: Disclosures,
}

/// Whether the charter of this moment lets us tell `member` the answer.
pub(super) fn check_right(cx: &Context, member: MemberId, target: &Target) -> Result<(), Refusal> {
    if cx.gate.tenure.is_in_doubt(cx.now) || cx.is_retired() {
        return Err(Refusal::NotReady);
    }
    let charter = cx.charter.at(cx.now);
    let asker = charter.in_good_standing(member).ok_or(Refusal::Denied(Violation::NotAMember))?;
    let (shard, may_read) = target.locate(charter, Some(asker)).map_err(Refusal::Denied)?;
    if shard != cx.me.shard {
        return Err(Refusal::Invalid);
    }
    if !may_read {
        return Err(Refusal::Denied(Violation::MayNotRead));
    }
    Ok(())
}

fn last_write(cx: &Context, key: &Key) -> Option<Stamp> {
    cx.ledger.locks().writes(key).next().map(|(stamp, _)| stamp)
}

/// The key, and the last of the undecided transactions that could change the answer about it.
fn awaited<'a>(cx: &Context, query: &'a Query) -> Option<(&'a Key, Stamp)> {
    match (&query.target, query.at) {
        (Target::Key(key), None) => Some((key, cx.ledger.locks().last_writer(key)?)),
        (Target::Counter { key, at }, None) => {
            let adds = cx.ledger.locks().changes(key);
            let undecided = adds.filter(|(add, lock)| *lock != Lock::Committed && add.ts <= *at);
            Some((key, undecided.map(|(add, _)| add).max()?))
        }
        _ => None,
    }
}

/// Another writer to wait for. A client sends its next update with the outcome of its last, and
/// answers in between would only bring losers to hold it up. A write must have committed
/// meanwhile, or a row of aborts could keep readers from a value that is not going to change.
fn next_in_run(cx: &Context, Parked { read, key, until, follows, .. }: &Parked) -> Option<Stamp> {
    // A counter as of a time has only so many adds to wait for.
    let is_finite = matches!(read.query.target, Target::Counter { .. });
    awaited(cx, &read.query).map(|(_, writer)| writer).filter(|_| {
        (is_finite || last_write(cx, key) > *follows)
            && cx.now < *until
            && cx.may_ask_for_work(read.from.party())
    })
}

impl Reads {
    pub fn take_disclosures(&mut self) -> Vec<Disclosure> {
        self.disclosures.0.replace(Vec::new()).unwrap_or_default()
    }

    fn disclose(&mut self, read: &Read, answer: &Answer) {
        let Address::Member { member, .. } = read.from else { return };
        let keys = || match answer {
            Answer::Entry(_) => Vec::new(),
            Answer::Rows { rows, .. } => rows.iter().map(|row| row.key.clone()).collect(),
            Answer::Changes(page) => page.changes.iter().map(|it| it.key.clone()).collect(),
        };
        let Read { query, full, .. } = read;
        self.disclosures.note(|| Disclosure {
            member,
            query: query.clone(),
            full: *full,
            keys: keys(),
        });
    }

    pub fn on_read(
        &mut self,
        cx: &mut Context,
        txns: &mut Transactions,
        from: Address,
        tag: Tag,
        query: Query,
        full: bool,
    ) -> Result<(), Refusal> {
        let Address::Member { member, .. } = from else { return Err(Refusal::Invalid) };
        check_right(cx, member, &query.target)?;
        let read = Read { from, tag, query, full };
        let awaited = awaited(cx, &read.query);
        cx.spend_work(from.party(), cx.ledger.locks().take_work_bytes());
        if let Some((key, writer)) = awaited
            && !txns.get(writer).is_some_and(|it| it.is_stuck())
            && self.count < PARKED_READS
            && cx.phase() == Phase::Serving
        {
            cx.events.note(Event::ReadParked);
            cx.effects.reply(from, Reply::Parked { tag });
            let (key, until, follows) = (key.clone(), cx.now + PARKED_FOR, last_write(cx, key));
            self.park(cx, txns, Parked { read, member, key, until, follows }, writer);
            return Ok(());
        }
        self.answer(cx, &read)
    }

    pub fn on_check(&mut self, request: CheckRequest) {
        self.checks.push(request);
    }

    pub fn answer_checks(&mut self, cx: &mut Context, txns: &mut Transactions) {
        self.checks.answer(cx, txns, &mut self.disclosures);
    }

    fn park(&mut self, cx: &mut Context, txns: &mut Transactions, parked: Parked, writer: Stamp) {
        let holder = cx.ledger.locks().prepared(&parked.key, Access::Write).unwrap_or(writer);
        txns.hasten(cx, holder, true);
        cx.timers.set(writer, Timer::Reads, parked.until.min(cx.now + cx.charter.timing().grace()));
        self.count += 1;
        self.parked.entry(writer).or_default().push(parked);
    }

    fn release(&mut self, cx: &mut Context, writer: Stamp) {
        if let Some(reads) = self.parked.remove(&writer) {
            cx.timers.cancel(writer, Timer::Reads);
            self.released.extend(reads);
        }
    }

    fn release_unlocked(&mut self, cx: &mut Context, txns: &mut Transactions) {
        txns.drain_unlocked().for_each(|writer| self.release(cx, writer));
    }

    /// The reads that wait for this writer have waited long enough.
    pub fn stop_waiting_for(&mut self, cx: &mut Context, txns: &mut Transactions, writer: Stamp) {
        self.release_unlocked(cx, txns);
        self.release(cx, writer);
    }

    pub fn answer_released(&mut self, cx: &mut Context, txns: &mut Transactions) {
        self.release_unlocked(cx, txns);
        for parked in std::mem::take(&mut self.released) {
            self.count -= 1;
            let Read { from, tag, .. } = parked.read;
            let next = next_in_run(cx, &parked);
            cx.spend_work(from.party(), cx.ledger.locks().take_work_bytes());
            if let Some(writer) = next {
                cx.spend_work(from.party(), ANSWER_WORK_BYTES);
                let follows = last_write(cx, &parked.key);
                self.park(cx, txns, Parked { follows, ..parked }, writer);
                continue;
            }
            // The charter may have changed while it waited.
            let allowed = check_right(cx, parked.member, &parked.read.query.target);
            if let Err(refusal) = allowed.and_then(|()| self.answer(cx, &parked.read)) {
                cx.effects.reply(from, Reply::Refused { subject: Subject::Tag(tag), refusal });
            }
        }
    }

    fn answer(&mut self, cx: &mut Context, read: &Read) -> Result<(), Refusal> {
        let Query { ref target, at } = read.query;
        if cx.phase() != Phase::Serving {
            return Err(Refusal::NotReady);
        }
        if let Some(epoch) = at.filter(|epoch| !cx.ledger.has_snapshot(*epoch)) {
            return Err(if epoch > cx.ledger.applied() {
                Refusal::NotReady
            } else {
                Refusal::NotKept
            });
        }
        cx.require_work_budget(read.from)?;
        let answer = match target {
            Target::Counter { key, at: time } if at.is_none() => {
                Answer::Entry(cx.ledger.counter_at(key, *time))
            }
            Target::Key(key) | Target::Counter { key, .. } => {
                Answer::Entry(cx.ledger.entry(at, key))
            }
            Target::Range { range, limit } => {
                let (rows, more) = cx.ledger.scan(at, range, *limit as usize);
                Answer::Rows { rows, more }
            }
            Target::Changes(query) => Answer::Changes(Box::new(feed_page(cx, read.from, query)?)),
        };
        let work_bytes = ANSWER_WORK_BYTES + cx.ledger.take_work_bytes();
        cx.spend_work(read.from.party(), work_bytes);
        self.disclose(read, &answer);
        let (tag, digest) = (read.tag, answer.digest());
        let answer = read.full.then_some(answer);
        cx.effects.reply(read.from, Reply::Answer { tag, digest, answer });
        Ok(())
    }
}
