//! The concurrency limit: how many of a client's attempts may be at work in each shard, and in all.
//!
//! It is the client's whole answer to overload. An attempt takes a slot in a shard before it first
//! reads from it or sends to it, and keeps its slots until it is decided. One that finds a shard full
//! waits in line, and is shed if it waits too long. So only what was never sent is shed, and what is
//! sent meets queues that are short enough for it to finish. One that replicas keep waiting for a key
//! is no load on them, so it gives up its slots.
//!
//! Slots lapse, so they alone would let work into a shard that answers none of it. Nothing is admitted to
//! a shard that is [behind](ledgerline_commit::Session::behind), and its limit then begins again at 1.
//!
//! A limit follows its round trips. Each that is quicker than the target adds up to one slot,
//! and each that is slower takes up to half of one, so the limit can double or halve in a round trip.
//!
//! A few attempts of many bytes can fill the way to a shard for seconds. So these are also counted by their
//! bytes, under a limit of their own that small ones do not wait for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use ledgerline_protocol::ShardId;
use tokio::sync::oneshot;

use crate::Outage;
use crate::callers::{Caller, Line};

/// How long a round trip may spend in queues. It is more than nearly all do at the peak rate, where
/// holding back would only add to the tail.
const QUEUEING: Duration = Duration::from_millis(100);

/// A shard's distance is its quickest round trip. It is forgotten by one part in so many of the time
/// that passes, since routes change, but only up to a bound, since an overload may last.
const DISTANCE_DRIFT: u32 = 200;
const FARTHEST: Duration = Duration::from_millis(300);

/// No kind of [`Trip`] is longer than another by more than this, so one that is first made in an overload
/// is not taken for distance.
const LONGER_AT_MOST: u32 = 4;

/// A limit starts here, and grows to this much more than twice what is in use.
const HEADROOM: f64 = 8.0;

/// The lowest that the limit on all attempts goes in an overload. A shard's goes down to 1.
const WHOLE_FLOOR: f64 = 3.0;

/// An attempt that is longer than this is **bulky**, and takes a slot of [`Scope::Bulk`] for every so many bytes.
const BULK_SLOT_BYTES: usize = 64 << 10;

/// More than a hiccup leaves in the line of a client that asks for little.
const LONG_LINE: usize = 16;

/// A burst or a hiccup is waited out, for this long. Once something has had to be shed, a long line would
/// make everything late, so the newest go first until the shedding stops. None is shed any sooner for
/// that: if the cause was an outage, it may be just about to end.
const LONG_WAIT: Duration = Duration::from_secs(2);

/// An attempt that is this old gives up its slots. It may be stuck in one shard, or in its closure,
/// and must not close the others.
const SLOT_LASTS: Duration = Duration::from_secs(1);

/// An attempt is sent only with time for so many round trips, or whole attempts, as slow as the slowest
/// of late. But no more is asked for than half of a call's usual time, and that fades by so much in
/// each second.
const RESERVED_ROUND_TRIPS: u32 = 8;
const RESERVED_OUTCOMES: u32 = 2;
const LONGEST_RESERVE: Duration = Duration::from_millis(2_500);
const RESERVE_FADES_BY: u32 = 4;

#[derive(Clone)]
pub(crate) struct ConcurrencyLimit(Arc<Mutex<State>>);

/// One attempt's slots, which are given up by dropping this.
pub(crate) struct Slots {
    limit: ConcurrencyLimit,
    /// Locked while the attempt waits, so that its concurrent reads take one place in one line.
    priority: tokio::sync::Mutex<Priority>,
    has_waited_for_key: AtomicBool,
}

#[derive(Clone, Copy)]
struct Priority {
    rank: Rank,
    ticket: Option<Ticket>,
}

/// Work that has begun goes before new work, so that little of it is wasted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Rank {
    Begun,
    New,
}

/// What a limit is on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Scope {
    /// All attempts. It binds when the client's own thread is behind, or every shard is.
    Whole,
    /// It binds when that shard is behind, and leaves the others their traffic.
    Shard(ShardId),
    /// The bulky attempts in that shard, of which this one takes so many slots.
    Bulk(ShardId, usize),
}

impl Scope {
    /// For an attempt of so many `bytes` in all, if it is bulky.
    fn bulk(shard: ShardId, bytes: usize) -> Option<Scope> {
        (bytes > BULK_SLOT_BYTES).then(|| Scope::Bulk(shard, bytes.div_ceil(BULK_SLOT_BYTES)))
    }

    fn slots(self) -> usize {
        if let Scope::Bulk(_, slots) = self { slots } else { 1 }
    }

    fn place(self) -> usize {
        match self {
            Scope::Whole => 0,
            Scope::Shard(shard) => 2 * usize::from(shard.0) + 1,
            Scope::Bulk(shard, _) => 2 * usize::from(shard.0) + 2,
        }
    }
}

/// What was waited for. Each kind takes its own number of hops among the replicas, and so has its own distance.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Trip {
    Check,
    Votes,
}

/// Given out in order of admission.
type Ticket = u64;

struct State {
    /// By [`Scope::place`].
    gates: Vec<Gate>,
    admitted: BTreeMap<Ticket, (Instant, BTreeSet<Scope>)>,
    last_ticket: Ticket,
    /// The time that an attempt needs after it is sent, and when that was so.
    reserve: (Duration, Instant),
}

/// The limit of one scope, and those who wait for it.
struct Gate {
    floor: f64,
    limit: f64,
    in_use: usize,
    /// Since when its shard has been behind. It admits no one meanwhile.
    shut_at: Option<Instant>,
    /// One for each rank.
    lines: [Line<Waiter>; 2],
    shed_at: Option<Instant>,
    /// When new work last had a turn.
    served_at: Option<Instant>,
    /// When a round trip last missed the target.
    slow_at: Option<Instant>,
    distances: BTreeMap<Trip, (Duration, Instant)>,
}

struct Waiter {
    caller: Caller,
    since: Instant,
    scopes: BTreeSet<Scope>,
    /// Dropped unused if it is shed.
    admit: oneshot::Sender<Ticket>,
}

impl ConcurrencyLimit {
    pub fn new(shards: usize) -> ConcurrencyLimit {
        ConcurrencyLimit(Arc::new(Mutex::new(State::new(shards))))
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// For a new attempt, which holds none yet.
    pub fn slots(&self, rank: Rank) -> Arc<Slots> {
        Arc::new(Slots {
            limit: self.clone(),
            priority: Priority { rank, ticket: None }.into(),
            has_waited_for_key: false.into(),
        })
    }

    /// Admits nothing to a shard for as long as it `is_behind`, and then begins again with one slot.
    pub fn note_behind(&self, shard: ShardId, is_behind: bool) {
        for scope in [Scope::Shard(shard), Scope::Bulk(shard, 0)] {
            self.lock().note_behind(scope, is_behind, Instant::now());
        }
    }

    /// Notes a round trip that no other transaction held up.
    pub fn observe(&self, scope: Scope, trip: Trip, took: Duration) {
        self.lock().observe(scope, trip, took, Instant::now());
    }

    /// Notes how long an attempt of so many `bytes` waited for its votes, if it is bulky. No other trip
    /// carries them. It counts once for each slot.
    pub fn observe_bulk(&self, shard: ShardId, bytes: usize, took: Duration) {
        if let Some(scope) = Scope::bulk(shard, bytes) {
            let (mut state, now) = (self.lock(), Instant::now());
            (0..scope.slots()).for_each(|_| state.observe(scope, Trip::Votes, took, now));
        }
    }

    /// Notes how long an attempt was under way, however it ended. Even one that waited for a key, and so
    /// says nothing of the load, shows how long the next may need.
    pub fn observe_outcome(&self, took: Duration) {
        self.lock().raise_reserve(took * RESERVED_OUTCOMES, Instant::now());
    }

    /// Whether round trips are slow now, and did not merely use to be.
    pub fn is_slow(&self) -> bool {
        self.lock().gate(Scope::Whole).slow_at.is_some_and(|at| at.elapsed() < SLOT_LASTS)
    }

    /// How long an attempt that is sent now may take to be decided, for all that others have shown.
    pub fn reserve(&self) -> Duration {
        self.lock().reserve(Instant::now())
    }

    /// Lets quick reads raise the limits, or attempts that are slow in their closures would fill them
    /// before any had committed. A slow read may only have waited for a write, and says nothing.
    pub fn observe_read(&self, shard: ShardId, took: Duration) {
        let (mut state, now) = (self.lock(), Instant::now());
        for scope in [Scope::Whole, Scope::Shard(shard)] {
            if took < QUEUEING && !is_recent(state.gate(scope).slow_at, now) {
                state.gate(scope).raise(1.0 - took.div_duration_f64(QUEUEING));
                state.move_lines(scope, now);
            }
        }
    }
}

impl Slots {
    /// Adds a slot in each of `shards` where it has none, waiting for no longer than `patience`.
    pub async fn cover(&self, shards: &[ShardId], patience: Duration) -> Result<(), Outage> {
        self.cover_sending(shards, 0, patience).await
    }

    /// The same, for an attempt that is about to send so many `bytes`.
    pub async fn cover_sending(
        &self,
        shards: &[ShardId],
        bytes: usize,
        patience: Duration,
    ) -> Result<(), Outage> {
        let give_up = tokio::time::Instant::now() + patience;
        let mut priority = self.priority.lock().await;
        let scopes = Vec::from_iter(shards.iter().copied().map(Scope::Shard).chain([Scope::Whole]));
        let bulk = Vec::from_iter(shards.iter().filter_map(|shard| Scope::bulk(*shard, bytes)));
        loop {
            let mut ticket = self.stand_in_line(*priority, &scopes, give_up).await;
            // A turn in one line admits it to all that it asks for, so it asks for its bytes apart, and last.
            if ticket.is_some() && !bulk.is_empty() {
                priority.ticket = ticket;
                ticket =
                    self.stand_in_line(*priority, &[&scopes[..], &bulk].concat(), give_up).await;
            }
            if ticket.is_some() {
                *priority = Priority { rank: Rank::Begun, ticket };
                return Ok(());
            }
            // A call that was given much time is not refused with most of it unused.
            if tokio::time::Instant::now() + patience / 2 >= give_up {
                return Err(Outage::Overloaded);
            }
        }
    }

    async fn stand_in_line(
        &self,
        priority: Priority,
        scopes: &[Scope],
        give_up: tokio::time::Instant,
    ) -> Option<Ticket> {
        let mut turn = match self.limit.lock().join(priority, scopes, Instant::now()) {
            Ok(ticket) => return Some(ticket),
            Err(turn) => turn,
        };
        loop {
            // If all that holds a slot is stuck, no one else will move the line.
            let look_again = give_up.min(tokio::time::Instant::now() + SLOT_LASTS);
            match tokio::time::timeout_at(look_again, &mut turn).await {
                Ok(ticket) => return ticket.ok(),
                Err(_) if look_again < give_up => self.limit.lock().lapse(Instant::now()),
                Err(_) => return None,
            }
        }
    }

    /// Gives its slots to others, since it has to wait for a key. It asks again for any that it goes
    /// on to need.
    pub fn make_way(&self) {
        self.has_waited_for_key.store(true, Ordering::Relaxed);
        // If that is locked it is waiting in line, and so has none.
        if let Some(ticket) = self.priority.try_lock().ok().and_then(|it| it.ticket) {
            self.limit.lock().release(ticket, Instant::now());
        }
    }

    pub fn has_waited_for_key(&self) -> bool {
        self.has_waited_for_key.load(Ordering::Relaxed)
    }
}

impl Drop for Slots {
    fn drop(&mut self) {
        if let Some(ticket) = self.priority.get_mut().ticket {
            self.limit.lock().release(ticket, Instant::now());
        }
    }
}

impl State {
    fn new(shards: usize) -> State {
        let whole = Gate { floor: WHOLE_FLOOR, ..Gate::default() };
        let gates = [whole].into_iter().chain((0..2 * shards).map(|_| Gate::default())).collect();
        let reserve = (Duration::ZERO, Instant::now());
        State { gates, admitted: BTreeMap::new(), last_ticket: 0, reserve }
    }

    fn reserve(&self, now: Instant) -> Duration {
        let (reserve, as_of) = self.reserve;
        reserve.saturating_sub((now - as_of) / RESERVE_FADES_BY)
    }

    fn observe(&mut self, scope: Scope, trip: Trip, took: Duration, now: Instant) {
        let queued = self.gate(scope).observe(trip, took, now);
        if scope == Scope::Whole {
            self.raise_reserve(queued * RESERVED_ROUND_TRIPS, now);
        }
    }

    fn note_behind(&mut self, scope: Scope, is_behind: bool, now: Instant) {
        let gate = self.gate(scope);
        // If the first probe was answered at once, it was not the load that had kept the replicas silent.
        let shut_at = std::mem::replace(&mut gate.shut_at, is_behind.then_some(now));
        let distance = gate.distances.values().map(|(distance, _)| *distance).min();
        if shut_at.is_some_and(|at| now - at > distance.unwrap_or(FARTHEST) + QUEUEING) {
            gate.limit = gate.floor;
        }
        self.move_lines(scope, now);
    }

    fn raise_reserve(&mut self, needed: Duration, now: Instant) {
        self.reserve = (self.reserve(now).max(needed.min(LONGEST_RESERVE)), now);
    }

    fn gate(&mut self, scope: Scope) -> &mut Gate {
        &mut self.gates[scope.place()]
    }

    /// Admits an attempt to more scopes, or puts it in line at the fullest of them.
    ///
    /// It holds no slot while it waits, or one slow shard would fill the others. Its turn then admits
    /// it to all of its scopes, full or not. Only for bytes that are twice over their limit does it wait again.
    fn join(
        &mut self,
        Priority { rank, ticket }: Priority,
        wanted: &[Scope],
        now: Instant,
    ) -> Result<Ticket, oneshot::Receiver<Ticket>> {
        self.lapse(now);
        let ticket = ticket.filter(|ticket| self.admitted.contains_key(ticket));
        let lacks = |scope: &&Scope| ticket.is_none_or(|it| !self.admitted[&it].1.contains(scope));
        let load = |scope: &Scope| (self.gates[scope.place()].load(rank), *scope);
        let fullest = wanted.iter().filter(lacks).map(load).max_by(|a, b| a.0.total_cmp(&b.0));
        let Some((1.0.., full)) = fullest else {
            return Ok(self.admit(ticket, wanted.iter().copied(), now));
        };
        let mut scopes = ticket.map(|ticket| self.release(ticket, now)).unwrap_or_default();
        scopes.extend(wanted);
        let (admit, turn) = oneshot::channel();
        let caller = Caller::current();
        self.gate(full).lines[rank as usize]
            .push(caller, Waiter { caller, since: now, scopes, admit });
        self.move_lines(full, now);
        Err(turn)
    }

    fn admit(
        &mut self,
        ticket: Option<Ticket>,
        scopes: impl IntoIterator<Item = Scope>,
        now: Instant,
    ) -> Ticket {
        self.last_ticket += 1;
        let ticket = ticket.unwrap_or(self.last_ticket);
        let (_, held) = self.admitted.entry(ticket).or_insert((now, BTreeSet::new()));
        for scope in scopes.into_iter().filter(|scope| held.insert(*scope)) {
            self.gates[scope.place()].in_use += scope.slots();
        }
        ticket
    }

    /// Gives a ticket's slots to those in line, and says where they were.
    fn release(&mut self, ticket: Ticket, now: Instant) -> BTreeSet<Scope> {
        let scopes = self.revoke(ticket);
        scopes.iter().for_each(|scope| self.move_lines(*scope, now));
        scopes
    }

    fn revoke(&mut self, ticket: Ticket) -> BTreeSet<Scope> {
        let scopes = self.admitted.remove(&ticket).map(|(_, scopes)| scopes).unwrap_or_default();
        scopes.iter().for_each(|scope| self.gate(*scope).in_use -= scope.slots());
        scopes
    }

    fn lapse(&mut self, now: Instant) {
        while let Some((ticket, (admitted_at, scopes))) = self.admitted.first_key_value()
            && now - *admitted_at >= SLOT_LASTS
        {
            // Its bytes may still be on their way, and as many again would only wait behind them.
            for scope in scopes.iter().filter(|it| matches!(it, Scope::Bulk(..))) {
                let gate = &mut self.gates[scope.place()];
                gate.limit = gate.floor;
            }
            self.release(*ticket, now);
        }
    }

    fn move_lines(&mut self, scope: Scope, now: Instant) {
        while let Some(waiter) = self.gate(scope).next_in_line(now) {
            let is_overfull = |it: &&Scope| {
                matches!(it, Scope::Bulk(..)) && !self.gates[it.place()].has_room(Rank::Begun)
            };
            if let Some(&other) = waiter.scopes.iter().find(is_overfull) {
                self.gate(other).lines[Rank::Begun as usize].push(waiter.caller, waiter);
            } else if let Err(unwanted) = waiter.admit.send(self.admit(None, waiter.scopes, now)) {
                self.revoke(unwanted);
            }
        }
    }
}

fn is_recent(time: Option<Instant>, now: Instant) -> bool {
    time.is_some_and(|time| now - time < LONG_WAIT)
}

impl Default for Gate {
    fn default() -> Gate {
        let (in_use, lines, shed_at, served_at, slow_at, distances) = Default::default();
        Gate {
            floor: 1.0,
            limit: HEADROOM,
            shut_at: None,
            in_use,
            lines,
            shed_at,
            served_at,
            slow_at,
            distances,
        }
    }
}

impl Gate {
    /// Work that has begun may go over the limit, by as much again.
    fn room(&self, rank: Rank) -> f64 {
        match rank {
            _ if self.shut_at.is_some() => 0.0,
            Rank::Begun => 2.0 * self.limit,
            Rank::New => self.limit,
        }
    }

    fn has_room(&self, rank: Rank) -> bool {
        (self.in_use as f64) < self.room(rank)
    }

    /// From 1 on, an attempt of this rank must wait.
    fn load(&self, rank: Rank) -> f64 {
        let wanted = (self.in_use + self.lines[rank as usize].len()) as f64;
        if self.shut_at.is_some() { f64::INFINITY } else { wanted / self.room(rank) }
    }

    /// Sheds the new work that has waited too long, and takes the next attempt that there is room for.
    fn next_in_line(&mut self, now: Instant) -> Option<Waiter> {
        if self.lines[Rank::New as usize].shed(|waiter| now - waiter.since >= LONG_WAIT) {
            self.shed_at = Some(now);
        }
        let is_starved = self.is_starved(now);
        if !self.has_room(Rank::Begun) {
            None
        } else if !is_starved && !self.lines[Rank::Begun as usize].is_empty() {
            self.lines[Rank::Begun as usize].next(VecDeque::pop_front)
        } else if is_starved || self.has_room(Rank::New) {
            let pop =
                if is_recent(self.shed_at, now) { VecDeque::pop_back } else { VecDeque::pop_front };
            self.lines[Rank::New as usize].next(pop).inspect(|_| self.served_at = Some(now))
        } else {
            None
        }
    }

    /// Whether new work is owed a turn. Attempts that keep losing races would otherwise take them all.
    fn is_starved(&self, now: Instant) -> bool {
        let first = self.lines[Rank::New as usize].fronts().min_by_key(|it| it.since);
        first.is_some_and(|it| now - it.since.max(self.served_at.unwrap_or(it.since)) >= QUEUEING)
    }

    /// How low a round trip that `took` so long can bring the limit. A hiccup makes slow ones too, so it
    /// goes below where it began only for an abort, or once more is asked for than can be served.
    fn least(&self, took: Duration, now: Instant) -> f64 {
        let is_overloaded = took == Duration::MAX
            || is_recent(self.shed_at, now)
            || self.lines.iter().any(|line| line.len() > LONG_LINE);
        if is_overloaded { self.floor } else { self.limit.min(HEADROOM) }
    }

    /// Says how much of the round trip was spent in queues.
    fn observe(&mut self, trip: Trip, took: Duration, now: Instant) -> Duration {
        let drifted =
            |(distance, as_of): &(Duration, Instant)| *distance + (now - *as_of) / DISTANCE_DRIFT;
        let by_any = self.distances.values().map(|it| drifted(it) * LONGER_AT_MOST);
        let bounds = by_any.chain(self.distances.get(&trip).map(drifted));
        let distance = bounds.fold(took.min(FARTHEST), Duration::min);
        self.distances.insert(trip, (distance, now));
        let slack = (1.0 - (took - distance).div_duration_f64(QUEUEING)).max(-1.0);
        if slack < 0.0 {
            // Only the part of a limit that is in use has been put to the test.
            let lowered = self.limit.min(self.in_use as f64) + slack / 2.0;
            self.limit = lowered.max(self.least(took, now));
            self.slow_at = Some(now);
        } else {
            self.raise(slack);
        }
        took - distance
    }

    fn raise(&mut self, by: f64) {
        self.limit = (self.limit + by).min(self.limit.max(2.0 * self.in_use as f64 + HEADROOM));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use ledgerline_commit::Done;
    use ledgerline_protocol::{Contents, Item, Part, Write};
    use ledgerline_samples::{charter, key, payment};
    use oneshot::error::TryRecvError::{Closed, Empty};

    use super::*;

    const A: Scope = Scope::Shard(ShardId(0));
    const B: Scope = Scope::Shard(ShardId(1));
    const NEW: Priority = Priority { rank: Rank::New, ticket: None };

    fn ms(milliseconds: u64) -> Duration {
        Duration::from_millis(milliseconds)
    }

    fn begun(ticket: Ticket) -> Priority {
        Priority { rank: Rank::Begun, ticket: Some(ticket) }
    }

    /// Both shards have a limit of 1, and the ticket fills `A`.
    fn overloaded(now: Instant) -> (State, Ticket) {
        let mut state = State::new(2);
        for took in [ms(1), Duration::MAX] {
            state.gates.iter_mut().for_each(|shard| _ = shard.observe(Trip::Votes, took, now));
        }
        let ticket = state.join(NEW, &[A], now).unwrap();
        (state, ticket)
    }

    fn line(state: &mut State, length: usize, now: Instant) -> Vec<oneshot::Receiver<Ticket>> {
        (0..length).map(|_| state.join(NEW, &[A], now).unwrap_err()).collect()
    }

    #[test]
    fn a_slot_goes_to_the_first_in_line_who_is_still_there() {
        let now = Instant::now();
        let (mut state, first) = overloaded(now);
        let mut turns = line(&mut state, 3, now);
        turns.remove(0);
        state.release(first, now);
        assert!(turns[0].try_recv().is_ok());
        assert_eq!(turns[1].try_recv(), Err(Empty));
    }

    #[tokio::test]
    async fn a_caller_does_not_wait_behind_all_the_calls_of_another() {
        let now = Instant::now();
        let (mut state, first) = overloaded(now);
        let mut flood = crate::on_behalf_of(&"flood", async { line(&mut state, 100, now) }).await;
        let mut modest = crate::on_behalf_of(&"modest", async { line(&mut state, 1, now) }).await;
        let mut holder = first;
        for _ in 0..2 {
            state.release(holder, now);
            holder = modest.iter_mut().chain(&mut flood).find_map(|it| it.try_recv().ok()).unwrap();
        }
        assert_eq!(
            flood.iter_mut().map(|it| it.try_recv()).filter(|it| *it == Err(Empty)).count(),
            99
        );
    }

    #[test]
    fn work_that_waits_for_one_shard_leaves_the_others_free_and_goes_before_new_work() {
        let now = Instant::now();
        let (mut state, first) = overloaded(now);
        let second = state.join(NEW, &[B], now).unwrap();
        assert_eq!(state.join(begun(second), &[A], now).unwrap(), second);
        state.gate(B).limit = 2.0;
        let third = state.join(NEW, &[B], now).unwrap();

        let mut new = line(&mut state, 1, now);
        let mut third = state.join(begun(third), &[A], now).unwrap_err();
        assert_eq!(state.gate(B).in_use, 1);
        state.release(first, now);
        assert!(third.try_recv().is_ok());
        assert_eq!((new[0].try_recv(), state.gate(B).in_use), (Err(Empty), 2));
    }

    #[test]
    fn attempts_that_are_made_again_and_again_do_not_keep_a_first_one_out() {
        let start = Instant::now();
        let (mut state, first) = overloaded(start);
        let again = Priority { rank: Rank::Begun, ticket: None };
        let mut running = VecDeque::from([first, state.join(again, &[A], start).unwrap()]);
        let mut new = line(&mut state, 1, start);
        let is_admitted = (1..=20).map(|turn| start + ms(10 * turn)).any(|now| {
            let mut next = state.join(again, &[A], now).unwrap_err();
            state.release(running.pop_front().unwrap(), now);
            running.extend(next.try_recv());
            new[0].try_recv().is_ok()
        });
        assert!(is_admitted);
    }

    #[test]
    fn slow_round_trips_bring_a_limit_to_its_floor_only_beside_a_long_line() {
        for (calls, limit) in [(20, HEADROOM), (40, 1.0)] {
            let (mut state, now) = (State::new(1), Instant::now());
            let _turns = Vec::from_iter((0..calls).map(|_| state.join(NEW, &[A], now)));
            state.observe(A, Trip::Votes, ms(1), now);
            (0..20).for_each(|_| state.observe(A, Trip::Votes, ms(900), now));
            assert_eq!(state.gate(A).limit, limit);
        }
    }

    #[test]
    fn stuck_attempts_make_way_and_in_a_standing_line_the_newest_goes_first() {
        let start = Instant::now();
        let (mut state, _) = overloaded(start);
        let mut first = line(&mut state, 2, start);
        let mut later = line(&mut state, 2, start + SLOT_LASTS);
        assert!(first[0].try_recv().is_ok());
        assert_eq!(first[1].try_recv(), Err(Empty));

        state.lapse(start + LONG_WAIT);
        assert_eq!((first[1].try_recv(), later[0].try_recv()), (Err(Closed), Err(Empty)));
        assert!(later[1].try_recv().is_ok());
        state.lapse(start + SLOT_LASTS + LONG_WAIT);
        assert_eq!(later[0].try_recv(), Err(Closed));
    }

    #[test]
    fn whoever_is_in_line_when_an_outage_ends_is_served_although_others_have_been_shed() {
        let start = Instant::now();
        let (mut state, _) = overloaded(start);
        let mut shed = line(&mut state, 1, start);
        let mut ticket = state.join(NEW, &[A], start + LONG_WAIT).unwrap();
        assert_eq!(shed[0].try_recv(), Err(Closed));

        let mut waiting = line(&mut state, 3, start + LONG_WAIT);
        for turn in waiting.iter_mut().rev() {
            state.release(ticket, start + LONG_WAIT + ms(900));
            ticket = turn.try_recv().unwrap();
        }
    }

    #[test]
    fn retries_that_keep_coming_do_not_keep_a_first_attempt_in_line() {
        const RETRY: Priority = Priority { rank: Rank::Begun, ticket: None };
        let start = Instant::now();
        let (mut state, mut holder) = overloaded(start);
        let mut first_attempt = state.join(NEW, &[A], start).unwrap_err();
        for now in (1..=25).map(|tenths| start + ms(100 * tenths)) {
            let Ok(retry) = state.join(RETRY, &[A], now) else { break };
            state.release(std::mem::replace(&mut holder, retry), now);
        }
        state.release(holder, start + ms(2_500));
        assert!(first_attempt.try_recv().is_ok(), "it was shed, and 25 retries got slots");
    }

    #[test]
    fn a_shard_that_is_behind_gets_nothing_as_slots_lapse_and_then_one_at_a_time() {
        let (mut state, start) = (State::new(2), Instant::now());
        state.join(NEW, &[A], start).unwrap();
        state.note_behind(A, true, start + SLOT_LASTS);
        let mut turns = line(&mut state, 2, start + 3 * SLOT_LASTS);
        assert!(state.join(NEW, &[B], start + 3 * SLOT_LASTS).is_ok());
        state.note_behind(A, false, start + 4 * SLOT_LASTS);
        assert!(turns[0].try_recv().is_ok());
        assert_eq!(turns[1].try_recv(), Err(Empty));
    }

    #[test]
    fn a_shard_that_answers_its_first_probe_at_once_keeps_its_limit() {
        let (mut state, now) = (State::new(1), Instant::now());
        state.observe(A, Trip::Votes, ms(70), now);
        state.note_behind(A, true, now);
        state.note_behind(A, false, now + ms(80));
        assert_eq!(state.gate(A).limit, HEADROOM);
    }

    #[tokio::test]
    async fn a_call_with_much_time_left_stands_in_line_again_when_it_is_shed() {
        let limit = ConcurrencyLimit::new(1);
        limit.note_behind(ShardId(0), true);
        let slots = limit.slots(Rank::New);
        let mut covered = Box::pin(slots.cover(&[ShardId(0)], Duration::from_secs(600)));
        assert!(futures::poll!(&mut covered).is_pending());
        limit.lock().move_lines(A, Instant::now() + LONG_WAIT);
        assert!(futures::poll!(&mut covered).is_pending());
        limit.note_behind(ShardId(0), false);
        assert_eq!(covered.await, Ok(()));
    }

    async fn is_admitted(slots: &Slots, shard: u16, bytes: usize) -> bool {
        let shards = [ShardId(shard)];
        futures::poll!(Box::pin(slots.cover_sending(&shards, bytes, LONG_WAIT))).is_ready()
    }

    #[tokio::test]
    async fn bulky_attempts_wait_for_each_other_by_their_bytes_and_small_ones_do_not() {
        let limit = ConcurrencyLimit::new(2);
        let attempts = [(); 4].map(|()| limit.slots(Rank::New));
        assert!(is_admitted(&attempts[0], 0, 8 << 20).await, "however long the first is");
        assert!(!is_admitted(&attempts[1], 0, 500_000).await);
        assert!(is_admitted(&attempts[2], 0, BULK_SLOT_BYTES).await);
        assert!(is_admitted(&attempts[3], 1, 500_000).await);
    }

    #[tokio::test]
    async fn the_limit_on_bulk_doubles_with_a_quick_round_trip_and_begins_again_after_a_lapse() {
        let limit = ConcurrencyLimit::new(1);
        let attempts = [(); 3].map(|()| limit.slots(Rank::New));
        assert!(is_admitted(&attempts[0], 0, 500_000).await);
        limit.observe_bulk(ShardId(0), 500_000, ms(5));
        assert!(is_admitted(&attempts[1], 0, 500_000).await);
        assert!(!is_admitted(&attempts[2], 0, 500_000).await);

        limit.lock().lapse(Instant::now() + SLOT_LASTS);
        let attempts = [(); 2].map(|()| limit.slots(Rank::Begun));
        assert!(is_admitted(&attempts[0], 0, 100_000).await);
        assert!(!is_admitted(&attempts[1], 0, 100_000).await);
    }

    #[tokio::test]
    async fn a_bulky_attempt_that_has_its_turn_is_not_admitted_to_a_shard_that_is_behind() {
        let (limit, shards) = (ConcurrencyLimit::new(1), [ShardId(0)]);
        let [first, second] = [(); 2].map(|()| limit.slots(Rank::New));
        assert!(is_admitted(&first, 0, 500_000).await);
        let mut covered = Box::pin(second.cover_sending(&shards, 500_000, LONG_WAIT));
        assert!(futures::poll!(&mut covered).is_pending());
        limit.note_behind(ShardId(0), true);
        drop(first);
        assert!(futures::poll!(&mut covered).is_pending());
        limit.note_behind(ShardId(0), false);
        assert_eq!(covered.await, Ok(()));
    }

    /// One shard's verdict says nothing of the bytes on their way to another.
    #[tokio::test]
    async fn a_quick_verdict_on_a_slow_bulky_attempt_does_not_let_in_more() {
        let client = crate::Client::connect(charter().clone(), &key("m0")).await.unwrap();
        let (mut sent, mut large) = (payment(), Contents::default());
        large.items.push(Item::new("", None, Some(Write::Put(vec![0; 500_000].into()))));
        sent.parts[0].1 = Arc::new(Part::new(large));
        let shard = sent.parts[0].0;
        let [first, second] = [(); 2].map(|()| client.concurrency().slots(Rank::New));
        assert!(is_admitted(&first, shard.0, 500_000).await);

        let waits = vec![(shard, ms(10))];
        let done = Done::Committed { proof: None, fast: true, held_up: false, waits };
        client.adjust_limits(&sent, &Ok(done), ms(900));
        assert!(!is_admitted(&second, shard.0, 500_000).await);
    }

    #[tokio::test]
    async fn a_long_line_of_small_attempts_is_no_way_round_the_limit_on_bytes() {
        let (limit, shards) = (ConcurrencyLimit::new(1), [ShardId(0)]);
        let attempts = [(); 40].map(|()| limit.slots(Rank::New));
        let cover = |(number, slots): (usize, &Arc<Slots>)| {
            let (slots, bytes) = (slots.clone(), if number < 20 { 100 } else { 500_000 });
            Box::pin(async move {
                slots.cover_sending(&shards, bytes, LONG_WAIT).await.unwrap();
                (bytes > BULK_SLOT_BYTES).then_some(slots)
            })
        };
        let mut waiting = Vec::from_iter(attempts.iter().enumerate().map(cover));
        drop(attempts);
        // All are in line before the first small one ends. No bulky one ends.
        let (mut first, mut sent) = (Vec::new(), Vec::new());
        first.extend((0..8).map(|_| limit.lock().join(NEW, &[A], Instant::now()).unwrap()));
        for _ in 0..40 {
            waiting.retain_mut(|it| it.now_or_never().map(|held| sent.extend(held)).is_none());
            first.drain(..).for_each(|ticket| _ = limit.lock().release(ticket, Instant::now()));
        }
        assert_eq!(sent.len(), 1);
    }

    /// Shard 0 is quick, and nothing that is sent to shard 1 ends until all have had their turns.
    #[test]
    fn nor_is_a_long_line_of_bulky_ones_in_another_shard() {
        let (mut state, now) = (State::new(2), Instant::now());
        let both = [0, 1].map(|shard| Scope::Bulk(ShardId(shard), 8));
        let first = state.join(NEW, &both[..1], now).unwrap();
        let mut join = |scopes| [(); 20].map(|()| state.join(NEW, scopes, now).unwrap_err());
        let (mut quick, mut slow) = (join(&both[..1]), join(&both));
        state.release(first, now);
        for turn in &mut quick {
            (0..8).for_each(|_| state.observe(both[0], Trip::Votes, ms(5), now));
            state.release(turn.try_recv().unwrap(), now);
        }
        let mut sent = || Vec::from_iter(slow.iter_mut().filter_map(|it| it.try_recv().ok()));
        for _ in 0..10 {
            let tickets = sent();
            assert_eq!(tickets.len(), 2);
            tickets.into_iter().for_each(|ticket| _ = state.release(ticket, now));
        }
    }

    /// Each shard has a steady line of its own, and the two are never free at the same moment.
    #[test]
    #[should_panic(expected = "bug 104:")]
    fn a_bulky_attempt_in_two_busy_shards_has_its_turn() {
        let (mut state, now) = (State::new(2), Instant::now());
        let both = [0, 1].map(|shard| Scope::Bulk(ShardId(shard), 16));
        let mut sent = both.map(|scope| state.join(NEW, &[scope], now).unwrap());
        let mut in_both = state.join(NEW, &both, now).unwrap_err();
        for (shard, scope) in both.into_iter().enumerate().cycle().take(100) {
            let mut later = state.join(NEW, &[scope], now).unwrap_err();
            state.release(sent[shard], now);
            if in_both.try_recv().is_ok() {
                return;
            }
            sent[shard] = later.try_recv().unwrap();
        }
        panic!("bug 104: a hundred later attempts have gone before it");
    }

    /// The limit after many round trips, with a caller that would use every slot.
    fn settles_at(shard: &mut Gate, round_trip_ms: impl Fn(u64) -> u64) -> u64 {
        for _ in 0..10_000 {
            shard.in_use = (shard.limit as usize).min(2_000);
            shard.observe(Trip::Votes, ms(round_trip_ms(shard.in_use as u64)), Instant::now());
        }
        shard.limit as u64
    }

    #[test]
    fn it_settles_where_the_queue_is_short_however_far_the_shard_is() {
        for distance_ms in [1, 250] {
            let shard = &mut Gate::default();
            // The shard serves one a millisecond, and then as many as are sent.
            let limit = settles_at(shard, |in_use| distance_ms + in_use);
            assert!((90..120).contains(&limit), "{limit}");
            assert!(settles_at(shard, |_| distance_ms) > 2_000);
        }
    }

    /// With replicas 70 ms apart, and then with replicas that are close and overloaded.
    #[test]
    fn the_hops_of_another_kind_of_trip_are_no_queue_unless_they_are_far_too_long() {
        for (check_ms, rises) in [(35, true), (1, false)] {
            let shard = &mut Gate::default();
            shard.observe(Trip::Check, ms(check_ms), Instant::now());
            assert_eq!(settles_at(shard, |_| 140) > 2_000, rises);
        }
    }

    #[test]
    fn the_time_kept_for_an_outcome_follows_the_queues_and_not_the_distance() {
        let (mut state, now) = (State::new(1), Instant::now());
        let mut reserve_after = |took| {
            state.observe(Scope::Whole, Trip::Votes, ms(took), now);
            state.reserve(now).as_millis()
        };
        assert_eq!([250, 350, 250, 9_000].map(&mut reserve_after), [0, 800, 800, 2_500]);
        assert_eq!(state.reserve(now + ms(10_000)), Duration::ZERO);
    }

    #[test]
    #[should_panic(expected = "bug 137:")]
    fn an_attempt_is_sent_only_with_as_much_time_as_the_last_one_needed() {
        let (limit, before) = (ConcurrencyLimit::new(1), Instant::now());
        limit.observe_outcome(ms(3_000));
        let reserve = limit.lock().reserve(before);
        assert!(reserve >= ms(3_000), "bug 137: one may be sent with {reserve:?} left");
    }

    #[test]
    fn a_limit_that_is_not_used_does_not_grow() {
        let shard = &mut Gate::default();
        (0..1_000).for_each(|_| _ = shard.observe(Trip::Votes, ms(1), Instant::now()));
        assert_eq!(shard.limit, HEADROOM);
    }
}
