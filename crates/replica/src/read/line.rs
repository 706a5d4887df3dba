//! The line of reads at a key that is about to change. Answering them at once would only earn their readers an abort.
//!
//! Of all the updates that read one version, at most one can commit. So reads that mean to update a
//! busy record are answered one at a time, each when the write before it has been decided. A turn holds
//! no lock and changes no vote: replicas that disagree about whose it is only cause a race.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};
use std::time::Duration;

use foldhash::HashMap;
use ledgerline_commit::PARKED_FOR;
use ledgerline_protocol::{
    Access, Address, Key, MemberId, Part, Phase, Priority, Stamp, Tag, Target, Timestamp,
};

use super::serve::Read;
use crate::admit::{Allowance, PARKED_READS, Taken};
use crate::context::Context;
use crate::io::Event;
use crate::safety::vote_rules::Lock;
use crate::table::Table;

/// A line is looked at only when a lock on its key changes, or at a time that it has set.
#[derive(Default)]
pub(super) struct Lines {
    lines: HashMap<Key, Line>,
    due: BTreeSet<(Timestamp, Key)>,
    allowance: Allowance<PARKED_READS>,
    /// The reads that are to be answered.
    called: Vec<Read>,
}

struct Parked {
    read: Read,
    /// When it is answered at the latest.
    until: Timestamp,
    _taken: Taken,
}

type Place = (Timestamp, Address, Tag);
type Queue = BTreeMap<Place, Box<Parked>>;

#[derive(Default)]
struct Line {
    /// The oldest call is first. Its client says when it began, so that all replicas agree on the order.
    updaters: Queue,
    /// They go when no one has a turn or a reservation, since what they read would be stale by then.
    readers: Queue,
    /// Readers of a counter, by the time through which they count its adds.
    counters: Queue,
    turn: Option<Turn>,
    /// The write that the readers are waiting for.
    awaited: Option<Stamp>,
    /// The key's last committed write, and the time that unused turns have taken since.
    follows: Option<Stamp>,
    wasted: Duration,
    /// No one's time is up before this.
    expires_at: Timestamp,
    due_at: Timestamp,
}

struct Turn {
    /// `None` once its holder's part has come.
    holder: Option<Place>,
    /// Both by the shard's clock.
    began_at: Timestamp,
    ends_at: Timestamp,
}

fn last_write(cx: &Context, key: &Key) -> Option<Stamp> {
    cx.ledger.locks().writes(key).next().map(|(stamp, _)| stamp)
}

fn first_undecided(cx: &Context, key: &Key) -> Option<Stamp> {
    let changes = cx.ledger.locks().changes(key);
    changes.filter(|(_, lock)| *lock != Lock::Committed).map(|(stamp, _)| stamp).min()
}

fn is_stuck(table: &Table, stamp: Stamp) -> bool {
    table.get(stamp).is_some_and(|it| it.is_stuck())
}

pub(super) fn may_update(cx: &Context, member: MemberId, key: &Key) -> bool {
    let charter = cx.charter.at(cx.now);
    let both = charter.locate(key).ok().zip(charter.in_good_standing(member));
    both.is_some_and(|(location, member)| location.may_write(member))
}

/// Until when no turn is given, because its write would be refused for a reader's priority. That goes by the write's
/// stamp, so the last turn before a slot is lost. No update of a reserved key is refused.
fn suspended_until(cx: &mut Context, key: &Key) -> Option<Timestamp> {
    let (timing, policy) = (cx.charter.timing(), &mut cx.policy);
    let slot = policy.timeouts.slot(timing, cx.clock);
    let is_suspended = !policy.priorities.is_empty()
        && slot.contains(&cx.clock)
        && policy.reservations(cx.now).owner(key).is_none()
        && policy
            .priorities
            .at(timing, cx.clock)
            .closes(key, false, |it| cx.ledger.locks().is_busy(it));
    is_suspended.then(|| cx.now + slot.end.since(cx.clock))
}

impl Lines {
    /// Puts a read in its key's line, unless it is to be answered now.
    pub fn join(&mut self, cx: &mut Context, table: &Table, member: MemberId, read: &Read) -> bool {
        let target = &read.query.target;
        let (key, awaited) = match target {
            _ if read.query.at.is_some() => return false,
            Target::Key(key) | Target::Turn { key, .. } => {
                (key, cx.ledger.locks().last_writer(key))
            }
            Target::Counter { key, at } => {
                (key, first_undecided(cx, key).filter(|it| it.ts <= *at))
            }
            Target::Range { .. } | Target::Changes(_) | Target::Table(_) => return false,
        };
        let is_changing = match (awaited, cx.policy.reservations(cx.now).owner(key)) {
            (Some(writer), _) => !is_stuck(table, writer),
            // Two updates of a busy record would otherwise race whenever they found it free.
            _ if matches!(target, Target::Turn { .. }) && last_write(cx, key).is_some() => true,
            (_, Some(owner)) => owner != member,
            _ => self.lines.contains_key(key),
        };
        let may_wait = is_changing && cx.phase() == Phase::Serving;
        let Some(_taken) = may_wait.then(|| self.allowance.take(member, 1)).flatten() else {
            return false;
        };
        let (line, until) = (self.lines.entry(key.clone()).or_default(), cx.now + PARKED_FOR);
        let (queue, time) = match target {
            Target::Turn { since, .. } if may_update(cx, member, key) => {
                (&mut line.updaters, *since)
            }
            Target::Counter { at, .. } => (&mut line.counters, *at),
            _ => (&mut line.readers, cx.now),
        };
        let place = (time, read.from, read.tag);
        // If it has asked again, it has missed our answer. Its turn gets no longer for that.
        if line.turn.as_ref().is_some_and(|turn| turn.holder == Some(place)) {
            self.called.push(read.clone());
        }
        queue.insert(place, Box::new(Parked { read: read.clone(), until, _taken }));
        line.expires_at = line.expires_at.min(until);
        self.wake(key, Timestamp::default());
        true
    }

    /// A client has sent a part, stamped `ts`, and so needs its places at the keys that it writes no longer.
    pub fn note_part(&mut self, from: Address, ts: Timestamp, part: &Part) {
        // Its form has yet to be checked, and each repeat of a key would be a pass over that key's line.
        if self.lines.is_empty() || !part.items.is_sorted_by(|a, b| a.key < b.key) {
            return;
        }
        for (key, _) in part.writes() {
            if let Some(line) = self.lines.get_mut(key) {
                self.called.extend(line.note_write(from, ts));
                self.wake(key, Timestamp::default());
            }
        }
    }

    /// A call's priority has begun or ended.
    pub fn review(&mut self, priority: &Priority) {
        priority.0.iter().for_each(|(key, _)| self.wake(key, Timestamp::default()));
    }

    fn wake(&mut self, key: &Key, at: Timestamp) {
        if let Some(line) = self.lines.get_mut(key) {
            self.due.remove(&(replace(&mut line.due_at, at), key.clone()));
            self.due.insert((at, key.clone()));
        }
    }

    /// Returns the reads that are to be answered. The tick's votes have been cast.
    pub fn advance(&mut self, cx: &mut Context, table: &mut Table) -> Vec<Read> {
        for part in table.relocked.drain(..) {
            if !self.lines.is_empty() {
                part.writes().for_each(|(key, _)| self.wake(key, Timestamp::default()));
            }
        }
        while self.due.first().is_some_and(|(at, _)| *at <= cx.now) {
            let (_, key) = self.due.pop_first().expect("it is due");
            let line = self.lines.get_mut(&key).expect("only a line is due");
            match line.advance(cx, table, &key, &mut self.called) {
                Some(at) => self.wake(&key, at.max(cx.now + Duration::from_micros(1))),
                None => {
                    self.lines.remove(&key);
                    cx.policy.priorities.note_caught_up(&key);
                }
            }
        }
        cx.charge_for_checking();
        cx.wake_by(self.due.first().map_or(Timestamp::NEVER, |(at, _)| *at));
        take(&mut self.called)
    }
}

impl Line {
    /// Returns the client's read if that is unanswered. Other replicas may have given it its turn before we could.
    fn note_write(&mut self, from: Address, ts: Timestamp) -> Option<Read> {
        if let Some(turn) = &mut self.turn
            && let Some(place) = turn.holder.take_if(|(_, holder, _)| *holder == from)
        {
            turn.ends_at = turn.ends_at.min(ts);
            self.updaters.remove(&place);
            return None;
        }
        let mut own = self.updaters.extract_if(.., |(_, client, _), _| *client == from);
        own.next().map(|(_, parked)| parked.read)
    }

    /// Calls whoever need wait no longer. Says when to look again, unless no one is left.
    fn advance(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        key: &Key,
        called: &mut Vec<Read>,
    ) -> Option<Timestamp> {
        let committed = last_write(cx, key);
        if committed > self.follows {
            (self.follows, self.wasted, self.turn, self.awaited) =
                (committed, Duration::ZERO, None, None);
        }
        if cx.now >= self.expires_at {
            self.dismiss(cx.now, called);
        }
        if !cx.policy.priorities.is_empty() && self.overdue_at(cx) <= cx.clock {
            cx.policy.priorities.at(cx.charter.timing(), cx.clock).note_overdue(key);
        }
        if !self.counters.is_empty() {
            let first = first_undecided(cx, key).filter(|add| !is_stuck(table, *add));
            first.inspect(|add| table.hasten(cx, *add, true));
            while let Some(reader) = self.counters.first_entry()
                && first.is_none_or(|add| reader.key().0 < add.ts)
            {
                called.push(reader.remove().read);
            }
        }
        let mut again_at = None;
        match cx.ledger.locks().last_writer(key) {
            Some(writer) if is_stuck(table, writer) => self.dismiss(Timestamp::NEVER, called),
            Some(writer) => {
                self.turn = None;
                if let Some(holder) = cx.ledger.locks().prepared(key, Access::Write) {
                    table.hasten(cx, holder, true);
                }
                // Readers wait out a run of commits. A row of aborts must not keep them from a value that stays.
                let awaited = table.get(*self.awaited.get_or_insert(writer));
                if awaited.is_none_or(|it| it.lock == Lock::None) && self.updaters.is_empty() {
                    again_at = self.call_readers(cx, key, called);
                }
            }
            None => again_at = self.call_next(cx, key, called),
        }
        let is_empty = self.queues().iter().all(|it| it.is_empty()) && self.turn.is_none();
        (!is_empty).then_some(self.expires_at.min(again_at.unwrap_or(Timestamp::NEVER)))
    }

    /// When the oldest update in line is overdue, by the shard's clock. A false age only takes time from readers.
    fn overdue_at(&self, cx: &Context) -> Timestamp {
        let oldest = self.updaters.keys().next();
        oldest.map_or(Timestamp::NEVER, |(since, ..)| cx.policy.timeouts.overdue_at(*since))
    }

    fn call_next(
        &mut self,
        cx: &mut Context,
        key: &Key,
        called: &mut Vec<Read>,
    ) -> Option<Timestamp> {
        // Its holder may be in line for another key too. Only an older call cuts that short, so none wait in a circle.
        let (oldest, timeouts) = (self.updaters.keys().next().copied(), &cx.policy.timeouts);
        if let Some(turn) = self.turn.as_mut().filter(|turn| turn.holder.is_some()) {
            turn.ends_at = turn.began_at
                + if turn.holder == oldest { timeouts.turn() } else { timeouts.urgent() };
        }
        // A part that came and took no lock has not used it either.
        if let Some(unused) = self.turn.take_if(|turn| turn.ends_at <= cx.clock) {
            unused.holder.inspect(|place| _ = self.updaters.remove(place));
            self.wasted += cx.clock.since(unused.began_at);
        }
        if self.wasted >= timeouts.unused_turns() {
            self.dismiss(Timestamp::NEVER, called);
        }
        if self.turn.is_none() {
            let overdue_at = self.overdue_at(cx);
            if cx.clock < overdue_at {
                cx.policy.priorities.note_caught_up(key);
            }
            if !self.updaters.is_empty()
                && let Some(resumes_at) = suspended_until(cx, key)
            {
                let resumes_at = resumes_at.min(cx.now + overdue_at.since(cx.clock));
                return self.call_readers(cx, key, called).into_iter().chain([resumes_at]).min();
            }
            // Far from its replicas, a record can have an update waiting all the time.
            let longest = cx.policy.timeouts.readers_wait();
            if self.readers.keys().next().is_some_and(|it| it.0 + longest <= cx.now) {
                self.call_readers(cx, key, called);
            }
            let Some((place, parked)) = self.updaters.first_key_value() else {
                return self.call_readers(cx, key, called);
            };
            let ends_at = cx.clock + cx.policy.timeouts.turn();
            self.turn = Some(Turn { holder: Some(*place), began_at: cx.clock, ends_at });
            cx.events.note(Event::TurnGiven);
            called.push(parked.read.clone());
        }
        self.turn.as_ref().map(|turn| cx.now + turn.ends_at.since(cx.clock))
    }

    /// If the key is reserved, it says until when instead.
    fn call_readers(
        &mut self,
        cx: &mut Context,
        key: &Key,
        called: &mut Vec<Read>,
    ) -> Option<Timestamp> {
        let reserved_until = cx.policy.reserved_until(key, cx.now);
        if reserved_until.is_none() {
            called.extend(take(&mut self.readers).into_values().map(|parked| parked.read));
        }
        reserved_until
    }

    fn queues(&mut self) -> [&mut Queue; 3] {
        [&mut self.updaters, &mut self.readers, &mut self.counters]
    }

    /// Lets go of all whose time is up `by` then.
    fn dismiss(&mut self, by: Timestamp, called: &mut Vec<Read>) {
        for queue in self.queues() {
            called.extend(queue.extract_if(.., |_, it| it.until <= by).map(|(_, it)| it.read));
        }
        self.turn.take_if(|_| self.updaters.is_empty());
        let left = self.queues().into_iter().flat_map(|queue| queue.values());
        self.expires_at = left.map(|parked| parked.until).min().unwrap_or(Timestamp::NEVER);
    }
}
