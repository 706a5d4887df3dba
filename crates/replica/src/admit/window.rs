//! How many transactions each member may have holding keys here, undecided.
//!
//! A member has a window for each shard, and a transaction takes one slot in the window of every shard
//! that its header names. So one that waits for a dead shard fills only that shard's window, and what
//! all other shards can ask of one shard is bounded too.
//!
//! A window is a floor, plus what its member has committed in about the last second. Nothing has to
//! catch a member that stalls: it commits nothing, and so has only the floor.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use ledgerline_protocol::{Header, MemberId, ShardId, Stamp, Timestamp};
use smallvec::SmallVec;

use super::limits::{BACKLOG_PER_SLOT, CREDIT_LIFE, FOREIGN_FLOOR, HOME_FLOOR};

/// Credit is counted in fractions of a slot.
const SLOT: i64 = 1 << 16;

type Shards = SmallVec<[ShardId; 4]>;

struct Window {
    floor: i64,
    /// What its member has earned, or if negative lost, by `as_of`. Either fades.
    credit: i64,
    as_of: Timestamp,
    taken: i64,
    /// What its member's parts that have no vote yet count for.
    backlog: i64,
}

impl Window {
    fn credit(&self, now: Timestamp) -> i64 {
        let left = CREDIT_LIFE.saturating_sub(now.since(self.as_of));
        self.credit * left.as_micros() as i64 / CREDIT_LIFE.as_micros() as i64
    }

    fn size(&self, now: Timestamp) -> i64 {
        (self.floor * SLOT + self.credit(now)) / SLOT
    }

    fn free(&self, now: Timestamp) -> i64 {
        self.size(now) - self.taken
    }

    /// However much is lost, a window is open again within [`CREDIT_LIFE`].
    fn add(&mut self, credit: i64, now: Timestamp) {
        (self.credit, self.as_of) = ((self.credit(now) + credit).max(-4 * self.floor * SLOT), now);
    }
}

/// What one transaction has taken of its author's windows.
#[derive(Default)]
pub(super) struct Slots {
    shards: Shards,
    backlog: i64,
    /// The window that it is waiting for.
    wants: Option<ShardId>,
}

impl Slots {
    pub fn are_taken(&self) -> bool {
        !self.shards.is_empty()
    }
}

pub(super) struct Windows {
    home: ShardId,
    windows: HashMap<(MemberId, ShardId), Window>,
    /// The parts that are waiting for each full window.
    queues: BTreeMap<(MemberId, ShardId), BTreeSet<Stamp>>,
}

impl Windows {
    pub fn new(home: ShardId) -> Windows {
        Windows { home, windows: HashMap::default(), queues: BTreeMap::new() }
    }

    fn of(&mut self, member: MemberId, shard: ShardId) -> &mut Window {
        let floor = if shard == self.home { HOME_FLOOR } else { FOREIGN_FLOOR };
        let (credit, as_of, taken, backlog) = Default::default();
        self.windows.entry((member, shard)).or_insert(Window {
            floor,
            credit,
            as_of,
            taken,
            backlog,
        })
    }

    /// The windows whose backlog a part is in. Ours is left to those that need no other shard, so that
    /// it does not fill with parts that are waiting for a dead one.
    fn backlogs(&self, header: &Header) -> impl Iterator<Item = ShardId> + use<> {
        let home = Some(self.home).filter(|_| header.shards().len() > 1);
        header.shards().filter(|shard| Some(*shard) != home).collect::<Shards>().into_iter()
    }

    /// Adds a part that counts for `size` to its author's backlog, unless that is full.
    pub fn enter(&mut self, header: &Header, size: i64, now: Timestamp) -> Option<Slots> {
        let is_full = |window: &Window| window.backlog >= window.size(now) * BACKLOG_PER_SLOT;
        if header.shards().any(|shard| is_full(self.of(header.author(), shard))) {
            return None;
        }
        self.backlogs(header).for_each(|shard| self.of(header.author(), shard).backlog += size);
        Some(Slots { backlog: size, ..Slots::default() })
    }

    /// Takes a transaction's slots, unless it has them. If a window is full, it joins that queue.
    pub fn take(&mut self, header: &Header, slots: &mut Slots, now: Timestamp) -> bool {
        if slots.are_taken() {
            return true;
        }
        let author = header.author();
        self.leave_queue(header, slots);
        slots.wants = header.shards().find(|shard| self.of(author, *shard).free(now) <= 0);
        if let Some(full) = slots.wants {
            self.queues.entry((author, full)).or_default().insert(header.stamp());
            return false;
        }
        slots.shards.extend(header.shards());
        slots.shards.iter().for_each(|shard| self.of(author, *shard).taken += 1);
        true
    }

    /// The earliest of the waiting parts, as many as each window now has room for.
    pub fn take_turns(&mut self, now: Timestamp) -> Vec<Stamp> {
        let mut turns = Vec::new();
        self.queues.retain(|window, queue| {
            turns.extend((0..self.windows[window].free(now)).map_while(|_| queue.pop_first()));
            !queue.is_empty()
        });
        turns
    }

    fn leave_queue(&mut self, header: &Header, slots: &mut Slots) {
        let full = slots.wants.take();
        if let Some(queue) = full.and_then(|full| self.queues.get_mut(&(header.author(), full))) {
            queue.remove(&header.stamp());
        }
    }

    /// A part needs no vote any more.
    pub fn leave_backlog(&mut self, header: &Header, slots: &mut Slots) {
        self.leave_queue(header, slots);
        let size = std::mem::take(&mut slots.backlog);
        if size > 0 {
            self.backlogs(header).for_each(|shard| self.of(header.author(), shard).backlog -= size);
        }
    }

    /// Gives back the slots that a transaction has in the windows of `these` shards.
    pub fn give_back(
        &mut self,
        header: &Header,
        slots: &mut Slots,
        mut these: impl FnMut(ShardId) -> bool,
    ) {
        self.leave_queue(header, slots);
        slots.shards.retain(|shard| {
            let goes_back = these(*shard);
            self.of(header.author(), *shard).taken -= i64::from(goes_back);
            !goes_back
        });
    }

    /// A commit earns one slot, which is shared among the shards that it names. So all the windows
    /// for one shard, in all shards together, have earned just what that shard has committed.
    pub fn reward(&mut self, header: &Header, now: Timestamp) {
        let share = SLOT / header.shards().len() as i64;
        header.shards().for_each(|shard| self.of(header.author(), shard).add(share, now));
    }

    /// A transaction that its author abandoned costs half of the floor in each window that it held.
    pub fn penalize(&mut self, author: MemberId, slots: &Slots, now: Timestamp) {
        for shard in &slots.shards {
            let window = self.of(author, *shard);
            window.add(-window.floor * SLOT / 2, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ledgerline_protocol::Digest;
    use ledgerline_samples::{INSURER, TS, charter};

    use super::*;

    const HOME: ShardId = ShardId(0);

    fn naming(shards: &[u16], number: u64) -> Header {
        let parts = shards.iter().map(|shard| (ShardId(*shard), Digest::default())).collect();
        let ts = TS + Duration::from_micros(number);
        Header::new(charter().name_at(TS), INSURER, ts, parts, Digest::default())
    }

    /// Takes slots until a window is full.
    fn fill(windows: &mut Windows, shards: &[u16], now: Timestamp) -> Vec<Slots> {
        let take = |number| {
            let mut slots = Slots::default();
            windows.take(&naming(shards, number), &mut slots, now).then_some(slots)
        };
        (0..).map_while(take).collect()
    }

    #[test]
    fn a_full_window_for_one_shard_leaves_the_others_open() {
        let mut windows = Windows::new(HOME);
        assert_eq!(fill(&mut windows, &[0, 1], TS).len() as i64, FOREIGN_FLOOR);
        assert_eq!(fill(&mut windows, &[0, 2], TS).len() as i64, HOME_FLOOR - FOREIGN_FLOOR);
    }

    #[test]
    fn a_window_never_exceeds_the_floor_and_a_second_of_commits() {
        for (shards, earned) in [(&[0][..], 1_000), (&[0, 1], 500), (&[0, 1, 2, 3], 250)] {
            let (mut windows, mut now) = (Windows::new(HOME), TS);
            for _ in 0..10_000 {
                now = now + Duration::from_millis(1);
                windows.reward(&naming(shards, 0), now);
            }
            let size = windows.of(INSURER, HOME).size(now) - HOME_FLOOR;
            assert!((earned - 2..=earned).contains(&size), "{size}");
            assert_eq!(windows.of(INSURER, HOME).size(now + CREDIT_LIFE), HOME_FLOOR);
        }
    }

    #[test]
    fn desertions_shut_a_window_but_not_for_long() {
        let mut windows = Windows::new(HOME);
        for mut slots in fill(&mut windows, &[0], TS) {
            windows.penalize(INSURER, &slots, TS);
            windows.give_back(&naming(&[0], 0), &mut slots, |_| true);
        }
        assert!(windows.enter(&naming(&[0], 0), 1, TS + CREDIT_LIFE / 2).is_none());
        assert_eq!(windows.take_turns(TS + CREDIT_LIFE / 2), []);
        assert_eq!(windows.take_turns(TS + CREDIT_LIFE), [naming(&[0], HOME_FLOOR as u64).stamp()]);
    }
}
