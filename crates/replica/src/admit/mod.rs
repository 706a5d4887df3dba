//! What holds a hostile party back. It can refuse a request, delay a vote or have us vote no, and
//! nothing else, so only promise 4 rests on it. See `docs/internals/stalls.md`.
//!
//! `limits` has every number, `timeouts` every wait, and `worst_case` adds them up.
//!
//! | | limits, for each party |
//! |---|---|
//! | `quota` | the weight of its parts that are undecided |
//! | `backlog` | its parts that wait for that quota |
//! | `allowance` | its waiting reads, paused and reserved keys, and the locks that its waiting parts have met |
//! | `lock_time` | the time for which its stalls keep others waiting |
//! | `reservations` | its readers, while a write that they turned away tries again |
//! | `priorities` | the keys at which its calls that keep losing go before new writes |
//! | `pauses` | the time for which its readers of a counter keep adds waiting |
//! | `room` | the memory that its transactions take |
//! | `rates` | the reading and verifying that it asks for |
//! | `scheduler`, `meter` | its share of a tick's time, and the cost of any one of its jobs |
//!
//! `delays` limits nothing. It tells each member how long these limits keep it waiting.

mod allowance;
mod backlog;
mod by_member;
mod delays;
mod limits;
mod lock_time;
mod meter;
mod pauses;
mod priorities;
mod quota;
mod rates;
mod reservations;
mod room;
mod scheduler;
mod timeouts;
mod worst_case;

use std::time::Duration;

use ledgerline_protocol::quorum::{OVERLAP, REPLICAS};
use ledgerline_protocol::{
    Access, Address, Charter, Check, Decision, Endorsement, Header, Item, Key, MemberId, Part,
    Party, Pause, Reason, ReplicaId, ShardId, Stamp, Terms, Timestamp, Timing, Value, encode,
};

use crate::safety::vote_rules::Validity;
pub(crate) use allowance::{Allowance, Taken};
pub(crate) use backlog::{ScreenedPart, Waiting};
pub use limits::READER_JOBS;
use limits::{
    BACKLOG_BYTES, CHANGE_WORK_BYTES, FEW_LOCKS, KEY_QUOTA_BYTES, LATE_ADD_GRACES,
    LEAST_KEY_LISTS_BYTES, LOCKS_MET, MEMORY_PER_KEY_LISTS, NEW_TERMS_BYTES,
};
pub(crate) use limits::{
    ERRAND_LIFE, ERRAND_WEIGHT, ERRAND_WRITTEN_BYTES, LARGE_LANE, LONG_LANE, Lane, PARKED_READS,
    PASSING_WORK_BYTES, READING_BYTES_PER_S, SHARE_ERRANDS, SHIFTS_WAITED, SHORT_LANE,
    SHOWN_WRITERS, SMALL_JOB_BYTES, SMALL_PART_BYTES, SPECULATIVE_FINISHERS, STEP_WORK_BYTES,
    TRANSACTION_BYTES,
};
pub(crate) use meter::Meter;
pub use meter::Stopwatch;
pub(crate) use rates::{Bucket, Rate, Work};
pub(crate) use room::weight;
pub(crate) use scheduler::Scheduler;
pub use worst_case::most_undecided;
pub(crate) use worst_case::{UNDECIDED_AT_A_REPLICA, whole_room_bytes};

/// What rule 1 has cost, in bytes of reading.
pub(crate) fn validity_work_bytes(validity: &Validity, part: &Part) -> usize {
    part.charter_record().map_or(validity.steps() * STEP_WORK_BYTES, |_| CHANGE_WORK_BYTES)
}

/// Whether a change to the charter holds only the present `terms`, a signature of each member, and some new clauses.
/// Such a change is checked even under the cap, or a crowd could prevent its own expulsion.
pub(crate) fn is_usual_change(record: &Value, terms: &Terms) -> bool {
    let signatures = terms.members.len() * size_of::<Endorsement>();
    record.len() <= encode(terms).len() + signatures + NEW_TERMS_BYTES
}

/// What a part of this `weight` asks of its author's quota.
fn quota_bytes(weight: usize, part: &Part) -> usize {
    weight.max(part.items.len() * KEY_QUOTA_BYTES)
}

/// All that the policy can do to a vote. There is no way to ask for a yes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Objection {
    Abort(Reason),
    /// Ask again at this time by the shard's clock, or when woken. It holds no key meanwhile.
    HoldBack(Timestamp),
    /// The same, but for so short a time that even finishers are to wait.
    Defer(Timestamp),
}

/// How a transaction came to its outcome, from best to worst for its author.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Ending {
    /// It needed no finisher.
    #[default]
    ByItself,
    ByFinisher,
    /// It aborted because replicas had never been sent their parts.
    Abandoned,
}

/// What a transaction takes of its author's room, and whether it adds to its author's quota.
#[derive(Clone, Copy, Default)]
pub(crate) struct Charge {
    pub bytes: usize,
    pub earns: bool,
}

/// What the policy keeps about one transaction until it is decided.
#[derive(Default)]
pub(crate) struct Usage {
    permit: quota::Permit,
    queued_at: Option<Timestamp>,
    /// While it waits for a key. It will meet them again whenever it is judged.
    locks_met: Option<Taken>,
    prepared_at: Option<Timestamp>,
    /// Whether anyone has had to wait for it.
    is_in_the_way: bool,
    /// The replicas that still lacked its part when it had held its keys for a stall.
    lacked_by: Vec<ReplicaId>,
    is_stuck: bool,
}

impl Usage {
    pub fn prepared(&mut self, now: Timestamp) {
        self.prepared_at = Some(now);
    }

    pub fn prepared_at(&self) -> Option<Timestamp> {
        self.prepared_at
    }

    /// Whether finishing it has failed, which takes a shard with too few working replicas.
    pub fn is_stuck(&self) -> bool {
        self.is_stuck
    }

    pub fn is_in_the_way(&self) -> bool {
        self.is_in_the_way
    }

    fn holds_keys_since(&self) -> Option<Timestamp> {
        self.queued_at.or(self.prepared_at)
    }

    /// Whether so many replicas of a shard lacked its part that no one could commit it. Fewer prove
    /// nothing: one may be lying, and an honest author may be cut off from another.
    fn was_withheld(&self) -> bool {
        let lacking = |shard| self.lacked_by.iter().filter(|it| it.shard == shard).count();
        self.lacked_by.iter().any(|it| REPLICAS - lacking(it.shard) < OVERLAP)
    }
}

pub(crate) struct Policy {
    pub timeouts: timeouts::Timeouts,
    quota: quota::Quota,
    pub backlogs: backlog::Backlogs,
    pub delays: delays::Delays,
    locks_met: Allowance<LOCKS_MET>,
    lock_time: lock_time::LockTime,
    reservations: reservations::Reservations,
    pub priorities: priorities::Priorities,
    pauses: pauses::Pauses,
    room: room::Room,
    rates: rates::Rates,
}

impl Policy {
    pub fn new(home: ShardId, charter: &Charter) -> Policy {
        let (lock_time, reservations, room) = Default::default();
        let shards = charter.terms().shards.len();
        Policy {
            timeouts: timeouts::Timeouts::new(charter.timing().grace()),
            quota: quota::Quota::new(home, shards),
            backlogs: backlog::Backlogs::default(),
            delays: delays::Delays::default(),
            locks_met: Allowance::default(),
            lock_time,
            reservations,
            priorities: priorities::Priorities::default(),
            pauses: pauses::Pauses::default(),
            room,
            rates: rates::Rates::new(shards),
        }
    }

    /// Makes room for any shards that a longer chain has added.
    pub fn follow(&mut self, charter: &Charter) {
        self.quota.grow_to(charter.shards().len());
        self.rates.grow_to(charter.shards().len());
    }

    // Waiting for a permit.

    /// Whether a part that comes from its author must let others of that author's go first.
    pub fn is_behind_backlog(&self, header: &Header) -> bool {
        !self.backlogs.is_empty() && self.backlogs.line_ahead_of(header).is_some()
    }

    /// Has a part wait in its author's backlog, and says whether there was room. A copy keeps the first one's place.
    pub fn enqueue(&mut self, waiting: Waiting, now: Timestamp) -> bool {
        let (header, author, weight) = (&waiting.header, waiting.header.author(), waiting.weight());
        if let Some(first) = self.backlogs.get_mut(header) {
            first.from = waiting.from;
            return true;
        }
        let full_pool = self.quota.full_pool(header, waiting.quota_bytes(), now);
        let Some(line) = full_pool.or_else(|| self.backlogs.line_ahead_of(header)) else {
            return false;
        };
        let most = BACKLOG_BYTES + self.quota.commits(author) * TRANSACTION_BYTES;
        let fits = self.backlogs.bytes(author) + weight <= most && self.has_room(author, weight);
        if fits {
            self.room.reweigh(author, 0, weight);
            self.backlogs.insert(line, waiting);
        }
        fits
    }

    pub fn dequeue(&mut self, header: &Header) -> Option<Waiting> {
        let waiting = self.backlogs.remove(header)?;
        self.room.reweigh(header.author(), waiting.weight(), 0);
        Some(waiting)
    }

    /// The next part to stop waiting: it can have its permit, has waited in vain, or `is_moot`. Call it until there
    /// is none.
    pub fn next_waiting(
        &mut self,
        now: Timestamp,
        clock: Timestamp,
        is_moot: impl Fn(&Header) -> bool,
    ) -> Option<Waiting> {
        let Policy { backlogs, quota, timeouts, .. } = self;
        let next = backlogs.next(|it| {
            quota.full_pool(&it.header, it.quota_bytes(), now).is_none()
                || clock >= timeouts.backlog_ends(it.since())
                || is_moot(&it.header)
        });
        quota.has_grown = false;
        self.dequeue(&next?)
    }

    /// When a part may next stop waiting, if nothing arrives.
    pub fn backlogs_wake(&self, now: Timestamp, clock: Timestamp) -> Timestamp {
        let Some(oldest) = self.backlogs.firsts().map(Waiting::since).min() else {
            return Timestamp::NEVER;
        };
        let ends = now + self.timeouts.backlog_ends(oldest).since(clock);
        if self.quota.has_grown { now } else { ends.min(self.quota.next_release()) }
    }

    /// Ends a tick whose step `took` so long, and has the driver `tell` members their queue delays.
    pub fn report_delays(
        &mut self,
        took: Duration,
        (now, clock): (Timestamp, Timestamp),
        tell: impl FnMut(Address, Duration),
    ) {
        self.delays.note_tick(took, now);
        self.delays.report(&self.backlogs, (now, clock), tell);
    }

    // A transaction, from its arrival to its outcome.

    /// Admits a part, if its author has the quota and the room.
    pub fn take_in(&mut self, header: &Header, part: &Part, now: Timestamp) -> Option<Usage> {
        let weight = weight(Some(part));
        let bytes = quota_bytes(weight, part);
        let has_room = self.has_room(header.author(), weight);
        let permit = has_room.then(|| self.quota.acquire(header, bytes, now))??;
        Some(Usage { permit, ..Usage::default() })
    }

    /// Whether a part, which meets so many `locks` in place of any that it had met, is to be turned away.
    pub fn is_swamped(&self, author: MemberId, usage: &mut Usage, locks: usize) -> bool {
        usage.locks_met = None;
        locks > FEW_LOCKS && !self.locks_met.fits(author, locks)
    }

    /// A part waits for a key, and has met so many `locks`.
    pub fn queue(&mut self, author: MemberId, usage: &mut Usage, locks: usize, now: Timestamp) {
        usage.queued_at.get_or_insert(now);
        usage.locks_met = self.locks_met.take(author, locks);
    }

    /// A member that is overdrawn may not queue for a key.
    pub fn may_queue(&self, author: MemberId, now: Timestamp) -> bool {
        !self.lock_time.is_overdrawn(author, now)
    }

    /// And it gets one that others use only once so little of its grace is left that anyone may stall for as long.
    pub fn share_key(
        &self,
        header: &Header,
        now: Timestamp,
        clock: Timestamp,
    ) -> Result<(), Objection> {
        let until = header.ts() + self.timeouts.stall();
        match clock < until && self.lock_time.is_overdrawn(header.author(), now) {
            true => Err(Objection::Defer(until)),
            false => Ok(()),
        }
    }

    /// A reservation's age is judged by the present round trip. By that of its own time, one that was
    /// made just after an outage would keep readers out for seconds after its author had gone.
    pub fn reservations(&mut self, now: Timestamp) -> &mut reservations::Reservations {
        self.reservations.advance(now, self.timeouts.finisher_life(), self.timeouts.grace);
        &mut self.reservations
    }

    pub fn reserved_until(&mut self, key: &Key, now: Timestamp) -> Option<Timestamp> {
        let (life, grace) = (self.timeouts.finisher_life(), self.timeouts.grace);
        self.reservations(now).ends_at(key, now, life, grace)
    }

    /// Objects to a write that is to make way for a call with priority. One that has a place in a queue or a
    /// reservation has been waiting already, and a change to the charter may be the end of those who are in its way.
    pub fn yield_to_priority(
        &mut self,
        (header, part): (&Header, &Part),
        usage: &Usage,
        is_busy: impl Fn(&Key) -> bool,
        (timing, now, clock): (&Timing, Timestamp, Timestamp),
    ) -> Result<(), Objection> {
        let (author, ts) = (header.author(), header.ts());
        if self.priorities.is_empty()
            || !self.timeouts.slot(timing, ts).contains(&ts)
            || usage.queued_at.is_some()
        {
            return Ok(());
        }
        // No one can read a reserved record until a write of it commits, so its turns go on.
        let reservations = self.reservations(now);
        let is_awaited = |write: &Item| {
            reservations.owner(&write.key).is_some_and(|it| it == author || write.read.is_some())
        };
        let is_exempt = part.charter_record().is_some()
            || part.items.iter().filter(|item| item.access() == Access::Write).any(is_awaited);
        let yields = !is_exempt && self.priorities.at(timing, clock).bars(author, part, is_busy);
        if yields { Err(Objection::Abort(Reason::Priority)) } else { Ok(()) }
    }

    /// We have voted, no if there is a `reason`. Only a yes keeps the permit.
    pub fn voted(&mut self, header: &Header, usage: &mut Usage, reason: Option<Reason>) {
        match reason {
            None => usage.locks_met = None,
            Some(_) => self.release(header, usage),
        }
    }

    /// Someone `is_waiting` for a prepared transaction, or else a seal is. Says when the replica that
    /// has this `turn` is to finish it.
    pub fn hasten(
        &self,
        usage: &mut Usage,
        is_waiting: bool,
        turn: u32,
        now: Timestamp,
    ) -> Option<Timestamp> {
        let prepared_at = usage.prepared_at.filter(|_| !usage.is_stuck)?;
        usage.is_in_the_way |= is_waiting;
        let urgent = self.timeouts.urgent();
        // Its time in the queue counts, or a row of stalls would each be waited for in turn.
        let first = prepared_at.max(usage.queued_at.unwrap_or(prepared_at) + urgent);
        // An epoch closes at all replicas together, so their turns must count from then.
        let first = if is_waiting { first } else { first.max(now) };
        Some(first + self.timeouts.stagger(turn))
    }

    /// When a held part will be stuck. If it is so already, when a further attempt will have failed.
    pub fn stuck_at(&self, usage: &Usage, now: Timestamp) -> Timestamp {
        usage.prepared_at.filter(|_| !usage.is_stuck).unwrap_or(now) + self.timeouts.finisher_life()
    }

    /// When a finisher that begins now gives up. One that left before its answers came would only be begun again.
    pub fn finisher_deadline(
        &self,
        usage: &Usage,
        verdicts_take: Duration,
        now: Timestamp,
    ) -> Timestamp {
        let life = self.timeouts.paced(self.timeouts.grace).max(3 * verdicts_take);
        self.stuck_at(usage, now).max(now + life)
    }

    /// Finishing has failed. If other shards are `short` of replicas, the part now counts only in their pools.
    /// If none is, it goes on counting in all, or a shard that is behind would take in ever more.
    pub fn give_up(&mut self, header: &Header, usage: &mut Usage, short: &[ShardId]) {
        usage.is_stuck = true;
        if !short.is_empty() {
            self.quota.release(header.author(), &mut usage.permit, |it| !short.contains(&it));
        }
    }

    /// A transaction has been decided. Says whether it had stalled others.
    pub fn decided(
        &mut self,
        header: &Header,
        usage: &mut Usage,
        decision: Decision,
        ending: Ending,
        now: Timestamp,
    ) -> bool {
        let author = header.author();
        // Headers are unsigned, so only a part that came from its author is certainly its doing.
        let is_at_fault = usage.was_withheld() || ending == Ending::Abandoned;
        let has_stalled =
            usage.permit.is_held() && usage.is_in_the_way && is_at_fault && !usage.is_stuck;
        let stalled_since = usage.holds_keys_since().filter(|_| has_stalled);
        if let Some(since) = stalled_since {
            self.lock_time.charge(author, since, self.timeouts.grace, now);
        }
        if ending == Ending::Abandoned && !usage.is_stuck {
            // Every peer has to vote on what was shown to one replica, so this must not recur at once.
            self.quota.release_at(author, &mut usage.permit, now + self.timeouts.idle(0));
        } else if (ending, decision) == (Ending::ByItself, Decision::Commit) {
            self.lock_time.reward(author);
        }
        self.release(header, usage);
        stalled_since.is_some()
    }

    /// A replica has told our finisher that it lacks a part. Any part may be a little late, so that
    /// counts only once the transaction has held its keys for a stall.
    pub fn note_lack(&self, usage: &mut Usage, witness: ReplicaId, now: Timestamp) {
        let is_overdue =
            usage.holds_keys_since().is_some_and(|it| now.since(it) > self.timeouts.stall());
        if is_overdue && !usage.lacked_by.contains(&witness) {
            usage.lacked_by.push(witness);
        }
    }

    /// Whether it has queued here, or been prepared for so long that it may be queued elsewhere.
    pub fn may_have_waited(&self, usage: &Usage, now: Timestamp) -> bool {
        usage.queued_at.is_some()
            || usage.prepared_at.is_some_and(|it| now.since(it) > self.timeouts.stall())
    }

    /// Gives back all that a transaction has taken, but for its room.
    pub fn release(&mut self, header: &Header, usage: &mut Usage) {
        usage.locks_met = None;
        self.quota.release(header.author(), &mut usage.permit, |_| true);
    }

    // Readers of busy counters.

    /// Until when a `pause` goes on for a reader that asks now, and never again.
    pub fn keeps_open(&self, pause: Pause, clock: Timestamp) -> Timestamp {
        let stalled = pause.cycle + self.timeouts.longest_stall();
        (clock + self.timeouts.grace)
            .clamp(pause.ends, stalled.clamp(pause.usual_limit, pause.limit))
    }

    /// Has the adds to a check's counters wait at `pause`, if it may, `until` then or until they
    /// [`resume`](Self::resume).
    pub fn pause(
        &mut self,
        reader: MemberId,
        pause: Pause,
        until: Timestamp,
        check: &Check,
        clock: Timestamp,
    ) -> Option<Taken> {
        let is_timely = clock < until && pause.begins <= clock + self.timeouts.finisher_life();
        (is_timely && check.at == pause.begins)
            .then(|| self.pauses.enter(reader, pause, until, check))?
    }

    pub fn resume(&mut self, pause: Pause, check: &Check) {
        self.pauses.leave(pause, check);
    }

    /// Objects if a part adds to a counter that is paused. The reader waits for those that are stamped
    /// before the pause, so there has to be a last one.
    pub fn let_add(
        &mut self,
        stamp: Stamp,
        part: &Part,
        clock: Timestamp,
    ) -> Result<(), Objection> {
        if self.pauses.is_backdated(
            stamp.ts,
            part,
            clock - self.timeouts.grace.mul_f64(LATE_ADD_GRACES),
            clock,
        ) {
            return Err(Objection::Abort(Reason::Overtaken));
        }
        self.pauses.hold(stamp, part, clock).map_or(Ok(()), |until| Err(Objection::HoldBack(until)))
    }

    /// Whether the marks of `check` would refuse an add that came in time, and waits for a pause to end.
    pub fn would_pass_an_add(&self, check: &Check, clock: Timestamp) -> bool {
        self.pauses.is_passed_by(check, clock)
    }

    pub fn take_resumed(&mut self) -> Vec<Stamp> {
        self.pauses.take_resumed()
    }

    // Memory.

    pub fn size_for(&mut self, memory_bytes: usize) {
        self.room.memory_bytes = memory_bytes;
    }

    /// The room for the keys of all members' listings.
    pub fn key_lists_bytes(&self) -> usize {
        (self.room.memory_bytes / MEMORY_PER_KEY_LISTS).max(LEAST_KEY_LISTS_BYTES)
    }

    pub fn has_room(&self, member: MemberId, weight: usize) -> bool {
        self.room.fits(member, weight)
    }

    /// A transaction has changed its [`weight`], has begun to earn, or has left memory.
    pub fn reweigh(&mut self, header: &Header, from: Charge, to: Charge) {
        self.room.reweigh(header.author(), from.bytes, to.bytes);
        if from.earns != to.earns {
            self.quota.note_commit(header, to.earns);
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.room.total()
    }

    /// Whether so many `transactions` are too much to keep in memory while seals are held up.
    pub fn is_short_of_room(&self, transactions: usize) -> bool {
        self.room.is_short(transactions)
    }

    // Work.

    pub fn may(&self, party: Party, work: Work, now: Timestamp) -> bool {
        self.rates.is_open(party, work, now)
    }

    pub fn spend(&mut self, party: Party, work: Work, amount: usize, now: Timestamp) {
        self.rates.charge(party, work, amount as u64, now);
    }

    /// Spends one unit if the party may, and says whether it did.
    pub fn spend_one(&mut self, party: Party, work: Work, now: Timestamp) -> bool {
        self.may(party, work, now).then(|| self.spend(party, work, 1, now)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use ledgerline_protocol::{Contents, Digest, Item, Write};
    use ledgerline_samples::{TS, charter};

    use super::*;

    /// Forty insurers send parts of 6 keys and 1 KB, and one of them every sixth. Each is undecided for 150 ms, which is
    /// two round trips of 70, and then in memory for 3.7 s. Counts those that are refused in 5 s.
    fn refused_of_honest_work(shards: u16, per_s: usize, crowd: u16, memory_bytes: usize) -> usize {
        let mut policy = Policy::new(ShardId(0), charter());
        policy.quota = quota::Quota::new(ShardId(0), shards.into());
        policy.size_for(memory_bytes);
        let items = vec![Item::new("k", None, Some(Write::Put(vec![0; 160].into()))); 6];
        let part = Part::new(Contents { items, ..Contents::default() });
        let header = |member: usize, number: usize| {
            let other = 1 + (number % usize::from(shards - 1)) as u16;
            let parts = [0, other].map(|it| (ShardId(it), Digest::default())).into();
            Header::new(
                charter().name_at(TS),
                MemberId(member as u16),
                TS,
                parts,
                Digest::default(),
            )
        };
        for hostile in 100..100 + usize::from(crowd) {
            (0..3_000).for_each(|it| _ = policy.take_in(&header(hostile, it), &part, TS));
        }
        let held = Charge { bytes: weight(Some(&part)), earns: false };
        let earning = Charge { earns: true, ..held };
        let (mut undecided, mut unsealed, mut refused) = (VecDeque::new(), VecDeque::new(), 0);
        for number in 0..5 * per_s {
            let sent = header(if number % 6 == 0 { 0 } else { 1 + number / 6 % 39 }, number / 7);
            match policy.take_in(&sent, &part, TS) {
                Some(usage) => {
                    policy.reweigh(&sent, Charge::default(), held);
                    undecided.push_back((number, sent, usage));
                }
                // From a standing start it takes a few round trips to earn enough, as it does for a client's limit to grow.
                None => refused += usize::from(number > per_s),
            }
            while let Some((at, sent, mut usage)) =
                undecided.pop_front_if(|it| it.0 + per_s * 15 / 100 <= number)
            {
                policy.release(&sent, &mut usage);
                policy.reweigh(&sent, held, earning);
                unsealed.push_back((at, sent));
            }
            while let Some((_, sent)) = unsealed.pop_front_if(|it| it.0 + per_s * 37 / 10 <= number)
            {
                policy.reweigh(&sent, earning, Charge::default());
            }
        }
        refused
    }

    #[test]
    fn no_honest_part_is_refused_at_25000_a_second_nor_at_8000_beside_a_crowd() {
        let settings = [(8_000, 0), (25_000, 0), (8_000, 102)];
        let refused = [2, 4, 16].map(|shards| {
            settings.map(|(per_s, crowd)| refused_of_honest_work(shards, per_s, crowd, 0))
        });
        assert_eq!(refused, [[0; 3]; 3]);
    }

    #[test]
    fn nor_at_35000_on_a_machine_with_the_memory_for_that() {
        let refuses = [0, 4 << 30].map(|memory| refused_of_honest_work(16, 35_000, 0, memory) > 0);
        assert_eq!(refuses, [true, false]);
    }
}
