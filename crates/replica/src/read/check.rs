//! Clearing a reader that takes no lock. The rules are in [`read_rules`].

use std::sync::Arc;

use ledgerline_commit::PINNED_AFTER;
use ledgerline_protocol::{
    Address, Check, CheckedRead, Finding, Key, Phase, Refusal, Reply, Scan, Subject, Tag, Target,
    Timestamp, Version, limits, scan_version,
};

use super::serve::{ANSWER_WORK_BYTES, check_right};
use crate::context::Context;
use crate::io::Event;
use crate::safety::read_rules::{self, Sight};
use crate::safety::vote_rules::Lock;

pub(crate) struct CheckRequest {
    pub from: Address,
    pub tag: Tag,
    pub round: u8,
    pub check: Arc<Check>,
}

impl CheckRequest {
    pub(super) fn answer(self, cx: &mut Context) {
        let CheckRequest { from, tag, round, check } = self;
        if let Err(refusal) = admit(cx, from, &check) {
            return cx.effects.reply(from, Reply::Refused { subject: Subject::Tag(tag), refusal });
        }
        let Inspection { finding, newest, .. } = Inspection::of(cx, &check);
        let work_bytes = cx.ledger.locks().take_work_bytes() + cx.ledger.take_work_bytes();
        cx.spend_work(from.party(), work_bytes);
        let reply = Reply::Checked { tag, round, finding, newest };
        if finding != Finding::Clear {
            return cx.effects.reply(from, reply);
        }
        cx.events.note(Event::ReaderCleared);
        cx.marks.forget_through(cx.closed());
        cx.marks.mark(&check, cx.charter.epoch_of(check.at));
        cx.gate.cover_mark(check.at);
        cx.effects.reply_after_sync(from, reply);
    }
}

/// A finding tells of the data, so it takes the right to read all of it.
fn admit(cx: &mut Context, from: Address, check: &Check) -> Result<(), Refusal> {
    let Address::Member { member, .. } = from else { return Err(Refusal::Invalid) };
    if cx.phase() != Phase::Serving {
        return Err(Refusal::NotReady);
    }
    if check.reads.len() > limits::PART_KEYS || check.scans.len() > limits::PART_SCANS {
        return Err(Refusal::Invalid);
    }
    cx.require_work_budget(from)?;
    cx.spend_work(from.party(), ANSWER_WORK_BYTES * (1 + check.reads.len()));
    let keys = check.reads.iter().map(|read| Target::Key(read.key.clone()));
    let ranges =
        check.scans.iter().map(|it| Target::Range { range: it.range.clone().into(), limit: 0 });
    keys.chain(ranges).try_for_each(|target| check_right(cx, member, &target))
}

struct Inspection<'a> {
    cx: &'a Context,
    at: Timestamp,
    /// Every committed write that is stamped this late is still among the locks.
    unsealed_from: Timestamp,
    finding: Finding,
    newest: Timestamp,
}

impl Inspection<'_> {
    fn of<'a>(cx: &'a Context, check: &Check) -> Inspection<'a> {
        let settled = cx.closed().max(cx.sealed()).max(cx.ledger.metadata().frontier);
        let (at, unsealed_from) = (check.at, cx.charter.end_of(settled));
        let (finding, newest) = match at {
            _ if at < unsealed_from => (Finding::Stale, cx.clock.max(unsealed_from)),
            _ if at > cx.clock => (Finding::Pending, unsealed_from),
            _ => (Finding::Clear, unsealed_from),
        };
        let mut inspection = Inspection { cx, at, unsealed_from, finding, newest };
        check.reads.iter().for_each(|read| inspection.key(read));
        check.scans.iter().for_each(|scan| inspection.range(scan));
        inspection
    }

    fn note(&mut self, finding: Finding) {
        self.finding = self.finding.max(finding);
    }

    fn weigh_writes(&mut self, key: &Key, sight: Sight) {
        for (write, lock) in self.cx.ledger.locks().changes(key) {
            self.note(read_rules::weigh(sight, self.at, write, lock));
            if lock != Lock::Queued {
                self.newest = self.newest.max(write.ts);
            }
        }
    }

    fn key(&mut self, CheckedRead { key, version, pinned }: &CheckedRead) {
        let sight = match version {
            Version::Written(stamp) => Sight::Record(*stamp),
            _ if *pinned => Sight::Pinned,
            _ => Sight::Everything,
        };
        if *pinned && self.at + PINNED_AFTER > self.cx.clock {
            self.note(Finding::Pending);
        }
        self.weigh_writes(key, sight);
        if self.finding == Finding::Clear {
            let ours = match sight {
                Sight::Pinned => self.cx.ledger.counter_at(key, self.at).version(),
                _ => self.cx.ledger.version(key),
            };
            self.note(read_rules::compare(*version, ours, self.unsealed_from));
        }
    }

    fn range(&mut self, Scan { range, version }: &Scan) {
        let ledger = &self.cx.ledger;
        ledger.locks().keys_in(range).for_each(|key| self.weigh_writes(key, Sight::Everything));
        if self.finding == Finding::Clear {
            let (rows, more) = ledger.scan(None, range, limits::SCAN_ROWS);
            if more || scan_version(&rows) != *version {
                self.note(Finding::Stale);
            }
        }
    }
}
