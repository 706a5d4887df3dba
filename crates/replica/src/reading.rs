//! Reading: section 2 of the protocol.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_commit::PARKED_FOR;
use ledgerline_protocol::{
    Access, Address, Answer, Key, MemberId, Phase, Query, Refusal, Reply, Stamp, Subject, Tag,
    Target, Timestamp, Violation,
};

use crate::alarms::Alarm;
use crate::claims::Hold;
use crate::{Event, Replica, Store};

/// How long a read waits for the outcome of a write: so many of the usual times, or at least this.
const PARK_PACES: u32 = 8;
const PARK_LEAST: Duration = Duration::from_millis(40);

const PARKED_READS: usize = 16_384;

/// What it costs to answer at all, in bytes of reading.
const ANSWER_WORK_BYTES: usize = 256;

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

/// Reads of a value that is about to change. Answering at once would only earn their readers an abort.
#[derive(Default)]
pub(crate) struct ParkedReads {
    by_writer: BTreeMap<Stamp, Vec<Parked>>,
    released: Vec<Parked>,
    count: usize,
}

impl<S: Store> Replica<S> {
    /// The reads that were answered since the last call. None are kept until the first, so a driver
    /// that wants them calls this before its first step, and after each.
    pub fn take_disclosures(&mut self) -> Vec<Disclosure> {
        self.disclosures.replace(Vec::new()).unwrap_or_default()
    }

    fn disclose(&mut self, read: &Read, answer: &Answer) {
        let (Some(disclosures), Address::Member { member, .. }) =
            (&mut self.disclosures, read.from)
        else {
            return;
        };
        let keys = match answer {
            Answer::Entry(_) => Vec::new(),
            Answer::Rows { rows, .. } => rows.iter().map(|row| row.key.clone()).collect(),
            Answer::Changes(page) => page.changes.iter().map(|it| it.key.clone()).collect(),
        };
        disclosures.push(Disclosure { member, query: read.query.clone(), full: read.full, keys });
    }

    pub(crate) fn on_read(
        &mut self,
        from: Address,
        tag: Tag,
        query: Query,
        full: bool,
    ) -> Result<(), Refusal> {
        let Address::Member { member, .. } = from else { return Err(Refusal::Invalid) };
        self.check_right(member, &query)?;
        let read = Read { from, tag, query, full };
        if let Query { target: Target::Key(key), at: None } = &read.query
            && let Some(writer) = self.ledger.claims.last_writer(key)
            && self.parked.count < PARKED_READS
            && self.phase() == Phase::Serving
        {
            self.events.note(Event::ReadParked);
            self.effects.reply(from, Reply::Parked { tag });
            let (key, until, follows) = (key.clone(), self.now + PARKED_FOR, self.last_write(key));
            self.park(Parked { read, member, key, until, follows }, writer);
            return Ok(());
        }
        self.answer(&read)
    }

    /// Whether the charter of this moment lets us tell `member` the answer.
    fn check_right(&self, member: MemberId, query: &Query) -> Result<(), Refusal> {
        if self.amending.is_in_doubt(self.now) || self.is_retired() {
            return Err(Refusal::NotReady);
        }
        let charter = self.charter.at(self.now);
        let asker =
            charter.in_good_standing(member).ok_or(Refusal::Denied(Violation::NotAMember))?;
        let (shard, may_read) =
            query.target.locate(charter, Some(asker)).map_err(Refusal::Denied)?;
        if shard != self.me.shard {
            return Err(Refusal::Invalid);
        }
        if !may_read {
            return Err(Refusal::Denied(Violation::MayNotRead));
        }
        Ok(())
    }

    fn last_write(&self, key: &Key) -> Option<Stamp> {
        self.ledger.claims.writes(key).next().map(|(stamp, _)| *stamp)
    }

    fn park(&mut self, parked: Parked, writer: Stamp) {
        if let Some(holder) = self.ledger.claims.prepared(&parked.key, Access::Write) {
            self.hasten(holder, Some(parked.member));
        }
        // Readers with early timestamps may go on passing a waiting write for half of the grace.
        let is_waiting = self.transactions[&writer].hold == Hold::Queued;
        let least = if is_waiting { self.charter.timing().grace() } else { PARK_LEAST };
        let patience = (self.finishing.usual() * PARK_PACES).max(least);
        self.alarms.set(writer, Alarm::Reads, parked.until.min(self.now + patience));
        self.parked.count += 1;
        self.parked.by_writer.entry(writer).or_default().push(parked);
    }

    pub(crate) fn release_reads(&mut self, writer: Stamp) {
        if let Some(reads) = self.parked.by_writer.remove(&writer) {
            self.alarms.cancel(writer, Alarm::Reads);
            self.parked.released.extend(reads);
        }
    }

    /// Runs last in the tick, when the writers that the reads waited for are fully applied.
    pub(crate) fn answer_released_reads(&mut self) {
        for parked in std::mem::take(&mut self.parked.released) {
            self.parked.count -= 1;
            let Read { from, tag, .. } = parked.read;
            if let Some(writer) = self.next_in_run(&parked) {
                self.budgets.spend_work(from.party(), self.now, ANSWER_WORK_BYTES);
                self.park(Parked { follows: self.last_write(&parked.key), ..parked }, writer);
                continue;
            }
            // The charter may have changed while it waited.
            let allowed = self.check_right(parked.member, &parked.read.query);
            if let Err(refusal) = allowed.and_then(|()| self.answer(&parked.read)) {
                self.effects.reply(from, Reply::Refused { subject: Subject::Tag(tag), refusal });
            }
        }
    }

    /// Another writer to wait for. A client sends its next update with the outcome of its last, and
    /// answers in between would only bring losers to hold it up. A write must have committed
    /// meanwhile, or a row of aborts could keep readers from a value that is not going to change.
    fn next_in_run(&self, Parked { read, key, until, follows, .. }: &Parked) -> Option<Stamp> {
        self.ledger.claims.last_writer(key).filter(|_| {
            self.last_write(key) > *follows
                && self.now < *until
                && self.budgets.may_ask_for_work(read.from.party(), self.now)
        })
    }

    fn answer(&mut self, read: &Read) -> Result<(), Refusal> {
        let Query { ref target, at } = read.query;
        if self.phase() != Phase::Serving {
            return Err(Refusal::NotReady);
        }
        if let Some(epoch) = at.filter(|epoch| !self.ledger.has_snapshot(*epoch)) {
            return Err(if epoch > self.ledger.applied() {
                Refusal::NotReady
            } else {
                Refusal::NotKept
            });
        }
        self.require_work_budget(read.from)?;
        let (answer, contended) = match target {
            Target::Key(key) => {
                let changes = |access| self.ledger.claims.prepared(key, access).is_some();
                let contended = at.is_none() && (changes(Access::Write) || changes(Access::Add));
                (Answer::Entry(self.ledger.entry(at, key)), contended)
            }
            Target::Range { range, limit } => {
                let (rows, more) = self.ledger.scan(at, range, *limit as usize);
                // Only a vote can confirm a range.
                (Answer::Rows { rows, more }, at.is_none())
            }
            Target::Changes(query) => {
                (Answer::Changes(Box::new(self.feed_page(read.from, query)?)), false)
            }
        };
        let work_bytes = ANSWER_WORK_BYTES + self.ledger.take_work_bytes();
        self.budgets.spend_work(read.from.party(), self.now, work_bytes);
        self.disclose(read, &answer);
        let (tag, digest) = (read.tag, answer.digest());
        let answer = read.full.then_some(answer);
        self.effects.reply(read.from, Reply::Answer { tag, digest, answer, contended });
        Ok(())
    }
}
