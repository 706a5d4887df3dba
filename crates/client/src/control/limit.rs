//! The concurrency limit, which is the client's whole answer to overload.
//!
//! Each read, check and commit of a transaction needs a permit from the [`Gate`] of each of its shards. One
//! that finds a gate full waits in line, and is shed if it waits too long. So only what was never sent is
//! shed, and what is sent meets queues that are short enough for it to finish.
//!
//! Time for which the client itself [stood still](Limit::note_absence) is never held against a shard.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use ledgerline_commit::{Done, QueueDelay};
use ledgerline_protocol::{Reason, ShardId, Timestamp};
use smallvec::SmallVec;

use super::absence::Absence;
use super::gate::{Gate, RECENT, Trip};

/// A request weighs 1, and 1 more for every so many bytes.
const BYTES_PER_WEIGHT: usize = 16 << 10;

/// A race can split the votes so that no two give one reason. An abort that takes longer than this was a timer's.
const RACE_ENDS_IN: Duration = Duration::from_millis(300);

/// For whom work is being done. Unless the program says otherwise, there is only one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Caller(pub u64);

/// How far a request's call has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    New,
    /// It has had a permit. It goes first, so that little work is wasted.
    Begun,
    /// It is past its first attempt. Rivals for a key use up whatever they are given, so these only take turns
    /// with new calls.
    Retrying,
}

/// What one request needs.
#[derive(Clone, Debug)]
pub struct Demand {
    pub caller: Caller,
    /// The number of its call. Later calls have higher ones.
    pub call: u64,
    pub stage: Stage,
    pub trip: Trip,
    pub shards: SmallVec<[ShardId; 8]>,
    pub bytes: usize,
    pub send_by: Timestamp,
    /// When its outcome would be called unknown. Only a commit has such a time.
    pub decide_by: Timestamp,
}

/// Leave for one request to be in flight. It must be handed back to [`Limit::finish`].
#[derive(Debug)]
pub struct Permit {
    trip: Trip,
    sent_at: Timestamp,
    absence: Absence,
    weights: SmallVec<[(ShardId, u32); 3]>,
}

impl Permit {
    pub fn sent_at(&self) -> Timestamp {
        self.sent_at
    }

    /// Those in which it still counts.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.weights.iter().map(|(shard, _)| *shard)
    }
}

/// What is known of the queues when a request has ended.
pub struct Feedback<'a> {
    pub done: &'a Done,
    /// See [`Session::queue_delay`](ledgerline_commit::Session::queue_delay).
    pub reported: &'a dyn Fn(ShardId) -> Option<QueueDelay>,
    /// How late callers are in taking their results. Their threads can be overloaded too.
    pub lag: Duration,
}

/// A request is not to be sent, because of this shard.
#[derive(Debug, PartialEq, Eq)]
pub struct Shed(pub ShardId);

/// The number of a request's call, and its own.
type Id = (u64, u64);

const LAST: Id = (u64::MAX, u64::MAX);

/// Requests that wait at one gate. Their callers are served in turn.
#[derive(Clone, Default)]
struct Line {
    ids: BTreeSet<(Caller, Id)>,
    served: Caller,
    /// Whether a request has been shed since it was last empty.
    has_overflowed: bool,
}

impl Line {
    /// A burst or a hiccup is worked off in order. But once the line is so long that requests are shed, it
    /// would make them all late, so the newest go first until it is empty.
    fn next(&mut self) -> Option<Id> {
        let later = self.ids.range((Excluded((self.served, LAST)), Unbounded)).next();
        let oldest = later.or(self.ids.first())?;
        self.served = oldest.0;
        let newest = self.ids.range(..=(self.served, LAST)).next_back()?;
        Some(if self.has_overflowed { newest.1 } else { oldest.1 })
    }

    fn remove(&mut self, caller: Caller, id: Id) {
        self.ids.remove(&(caller, id));
        self.has_overflowed &= !self.ids.is_empty();
    }

    fn note_shed(&mut self) {
        self.has_overflowed = !self.ids.is_empty();
    }
}

#[derive(Clone, Default)]
struct Shard {
    gate: Gate,
    /// By [`Stage`].
    lines: [Line; 3],
    is_turn_of_retries: bool,
    /// When a call last ran out of time in line, other than in a stall.
    shed_at: Timestamp,
}

impl Shard {
    /// Whether calls are being shed although it answers. A stall may be just about to end.
    fn is_overloaded(&self, now: Timestamp) -> bool {
        self.lines[Stage::New as usize].has_overflowed && !self.gate.is_stalled(now)
    }

    /// Whether a commit might be left without its outcome. In an overload the replicas' own waits are longer
    /// too, so it needs twice the time that its call has kept.
    fn is_too_slow_for(&self, demand: &Demand, absence: Duration, now: Timestamp) -> bool {
        let (left, kept) = (demand.decide_by.since(now), demand.decide_by.since(demand.send_by));
        // A short line is often empty for a moment, in the midst of an overload.
        let is_overloaded = self.is_overloaded(now) || now.since(self.shed_at) < RECENT;
        self.gate.is_slower_than(left.saturating_sub(absence), now)
            || demand.trip == Trip::Commit && is_overloaded && left / 2 < kept
    }

    fn next(&mut self) -> Option<Id> {
        let [new, begun, retrying] = &mut self.lines;
        begun.next().or_else(|| {
            let order = if self.is_turn_of_retries { [retrying, new] } else { [new, retrying] };
            let next = order.into_iter().find_map(Line::next)?;
            self.is_turn_of_retries ^= true;
            Some(next)
        })
    }
}

struct Waiter<T> {
    request: T,
    demand: Demand,
    shard: ShardId,
    until: Timestamp,
}

/// Holds requests of any type `T`, and gives each back exactly once, from [`next`](Self::next).
pub struct Limit<T> {
    shards: Vec<Shard>,
    waiters: BTreeMap<Id, Waiter<T>>,
    expiries: BTreeSet<(Timestamp, Id)>,
    ready: VecDeque<(T, Result<Permit, Shed>)>,
    requests: u64,
    /// The call that last got a permit.
    admitted: Option<u64>,
    absence: Absence,
}

impl<T> Limit<T> {
    pub fn new(shards: usize) -> Limit<T> {
        let (waiters, expiries, ready, requests, admitted, absence) = Default::default();
        let shards = vec![Shard::default(); shards];
        Limit { shards, waiters, expiries, ready, requests, admitted, absence }
    }

    fn shard(&mut self, shard: ShardId) -> &mut Shard {
        let place = usize::from(shard.0);
        // The charter may have added it.
        if place >= self.shards.len() {
            self.shards.resize(place + 1, Shard::default());
        }
        &mut self.shards[place]
    }

    fn line(&mut self, shard: ShardId, demand: &Demand) -> &mut Line {
        &mut self.shard(shard).lines[demand.stage as usize]
    }

    pub fn request(&mut self, request: T, mut demand: Demand, now: Timestamp) {
        if demand.stage == Stage::New && self.admitted == Some(demand.call) {
            demand.stage = Stage::Begun;
        }
        let until = match demand.stage {
            // Whatever is in line at the end of an overload prolongs it.
            Stage::New if demand.shards.iter().any(|it| self.shard(*it).is_overloaded(now)) => {
                now + demand.send_by.since(now) / 3
            }
            // It keeps a third of its time, for the requests that follow its first.
            Stage::New => demand.send_by - demand.send_by.since(now) / 3,
            Stage::Begun | Stage::Retrying => demand.send_by,
        };
        self.enter(request, demand, until, 1.0, now);
    }

    /// Admits a request if none of its gates has `too_much` load, and else puts it in line at the fullest.
    /// It holds nothing while it waits, or one slow shard would fill the others.
    fn enter(
        &mut self,
        request: T,
        demand: Demand,
        until: Timestamp,
        too_much: f64,
        now: Timestamp,
    ) {
        let loads = demand.shards.iter().map(|it| (self.shard(*it).gate.load(now), *it));
        let fullest = loads.max_by(|a, b| a.0.total_cmp(&b.0));
        let Some((_, shard)) = fullest.filter(|(load, _)| *load >= too_much) else {
            return self.admit(request, demand, now);
        };
        self.requests += 1;
        let id = (demand.call, self.requests);
        self.line(shard, &demand).ids.insert((demand.caller, id));
        self.expiries.insert((until, id));
        self.waiters.insert(id, Waiter { request, demand, shard, until });
    }

    fn admit(&mut self, request: T, demand: Demand, now: Timestamp) {
        let (shards, absence) = (demand.shards.iter().copied(), self.absence.expected());
        let is_too_slow = |it: &ShardId| self.shard(*it).is_too_slow_for(&demand, absence, now);
        if let Some(slow) = shards.clone().find(is_too_slow) {
            return self.ready.push_back((request, Err(Shed(slow))));
        }
        let weight = 1 + (demand.bytes / BYTES_PER_WEIGHT) as u32;
        let weights = shards.map(|it| (it, self.shard(it).gate.take(weight, now))).collect();
        let permit = Permit { trip: demand.trip, sent_at: now, absence: self.absence, weights };
        self.ready.push_back((request, Ok(permit)));
        if demand.stage != Stage::New {
            return;
        }
        // A call may have made several reads at once.
        self.admitted = Some(demand.call);
        let others = self.waiters.range((demand.call, 0)..=(demand.call, u64::MAX));
        for id in Vec::from_iter(others.map(|(id, _)| *id)) {
            let Waiter { request, demand, .. } = self.remove(id);
            let until = demand.send_by;
            self.enter(request, Demand { stage: Stage::Begun, ..demand }, until, 1.0, now);
        }
    }

    fn remove(&mut self, id: Id) -> Waiter<T> {
        let waiter = self.waiters.remove(&id).expect("it is in line");
        self.line(waiter.shard, &waiter.demand).remove(waiter.demand.caller, id);
        self.expiries.remove(&(waiter.until, id));
        waiter
    }

    /// The next request that is to be sent, or is shed. Call it until there is none, after any other method.
    pub fn next(&mut self, now: Timestamp) -> Option<(T, Result<Permit, Shed>)> {
        while self.ready.is_empty() {
            let (until, id) = *self.expiries.first()?;
            if until <= now {
                let Waiter { request, demand, shard, .. } = self.remove(id);
                self.line(shard, &demand).note_shed();
                if !self.is_stalled(shard, now) {
                    self.shard(shard).shed_at = now;
                }
                return Some((request, Err(Shed(shard))));
            }
            let mut open = self.shards.iter_mut().filter(|it| it.gate.load(now) < 1.0);
            let id = open.find_map(Shard::next)?;
            // Its turn takes it past other gates that are merely full, for two may never be open at once.
            let Waiter { request, demand, until, .. } = self.remove(id);
            self.enter(request, demand, until, 2.0, now);
        }
        self.ready.pop_front()
    }

    /// When to call [`next`](Self::next) even if nothing else happens.
    pub fn next_wake(&self) -> Timestamp {
        self.expiries.first().map_or(Timestamp::NEVER, |(until, _)| *until)
    }

    /// Whether any request counts against a window.
    pub fn is_in_use(&self) -> bool {
        self.shards.iter().any(|it| it.gate.is_in_use())
    }

    /// The client has not run for the last `length` of time, so it could neither send nor hear. A request whose wait
    /// has run out meanwhile may wait on, for as long as its call can still send it.
    pub fn note_absence(&mut self, length: Duration, now: Timestamp) {
        self.absence.add(length);
        self.shards.iter_mut().for_each(|it| it.gate.excuse_silence(length, now));
        let expired = Vec::from_iter(self.expiries.extract_if(..=(now, LAST), |_| true));
        for (_, id) in expired {
            let waiter = self.waiters.get_mut(&id).expect("it is in line");
            waiter.until = waiter.demand.send_by;
            self.expiries.insert((waiter.until, id));
        }
    }

    pub fn is_stalled(&mut self, shard: ShardId, now: Timestamp) -> bool {
        self.shard(shard).gate.is_stalled(now)
    }

    /// Stops counting a request in a shard that has no work to do for it.
    pub fn release(&mut self, permit: &mut Permit, shard: ShardId, now: Timestamp) {
        if let Some(place) = permit.weights.iter().position(|(it, _)| *it == shard) {
            self.shard(shard).gate.give_back(permit.weights.swap_remove(place).1, now);
        }
    }

    /// Takes back a permit. If its request was sent, the windows of its shards follow the `feedback`.
    pub fn finish(&mut self, permit: Permit, feedback: Option<Feedback>, now: Timestamp) {
        let absent = feedback.as_ref().map(|_| self.absence.end_trip(permit.absence));
        // The work on large requests keeps a driver from its beat too, and that is a queue of its own making.
        let is_small = permit.weights.iter().all(|(_, weight)| *weight == 1);
        let absent = absent.filter(|_| is_small).unwrap_or_default();
        let took = now.since(permit.sent_at).saturating_sub(absent);
        for (shard, weight) in permit.weights {
            let gate = &mut self.shard(shard).gate;
            if let Some(Feedback { done, reported, lag }) = feedback {
                let reported = reported(shard);
                // A liar can bring about later rounds, so their time says nothing.
                if !matches!(done, Done::Committed { fast: false, .. }) {
                    gate.time(permit.trip, took, reported.is_some(), now);
                }
                let growth = match is_lost(done, took, absent) {
                    true => gate.lose(now),
                    false => gate.growth(reported, lag, now),
                };
                gate.adjust(f64::from(weight) * growth, now);
            }
            gate.give_back(weight, now);
        }
    }
}

/// Whether a transaction came to nothing for load or for lateness. A conflict says nothing of those, and nor does
/// lateness that the client's own absence explains.
fn is_lost(done: &Done, took: Duration, absent: Duration) -> bool {
    use Reason::{Abandoned, Closed, Throttled};
    match done {
        Done::Aborted { reason: Some(Throttled), .. } => true,
        _ if absent > took => false,
        Done::Aborted { reason: Some(reason), .. } => matches!(reason, Closed | Abandoned),
        Done::Aborted { reason: None, .. } | Done::Unknown { .. } => took > RACE_ENDS_IN,
        _ => false,
    }
}

#[cfg(test)]
mod crowds;
#[cfg(test)]
mod tests;
