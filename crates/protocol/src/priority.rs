//! What a call that keeps losing asks of the replicas, from level 3, and the times at which that binds them.

use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::limits::PART_KEYS;
use crate::{Key, KeyRange, Target, Timestamp, Timing};

/// A slot is at most the first so many graces in every so many. It must hold a read and a check, after the writes that are
/// under way have been decided. A call must also meet two slots or more before its time is up.
const SLOT_GRACES: u32 = 2;
const SLOT_EVERY_GRACES: u32 = 5;

/// The keys of one shard at which a call is to go before the writes that keep beating it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Priority(#[borsh(deserialize_with = "at_most::<PART_KEYS, _>")] pub Vec<(Key, Use)>);

/// What a call does with a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Use {
    /// It only reads the record, and goes before every write of it.
    Read,
    /// It reads the record and writes it, and goes before the writes that have not read it. Those that have
    /// [take turns](Target::Turn).
    Update,
    /// The key is the prefix of a range that it scans. It goes before the writes of busy records under that prefix.
    Scan,
    /// Its read of the record is held up, and it may yet turn out to update it. So it takes no one's turn, and goes
    /// only before the writes that have not read the record.
    Wait,
}

impl Use {
    /// The read that shows which shard to ask, and whether a member has the right.
    pub fn target(self, key: &Key) -> Target {
        match self {
            Use::Read | Use::Update | Use::Wait => Target::Key(key.clone()),
            Use::Scan => Target::Range { range: KeyRange::prefix(key.clone()).into(), limit: 0 },
        }
    }
}

impl Priority {
    /// The **slot** that `time` is in, or else the next. Priority binds only the writes that are stamped in one.
    ///
    /// Slots come at fixed times, so replicas need not agree on anything to refuse the same writes, and any number
    /// of callers cost a key's writers no more than one does.
    pub fn slot(timing: &Timing, time: Timestamp) -> Range<Timestamp> {
        let (length, every) = (timing.grace() * SLOT_GRACES, timing.grace() * SLOT_EVERY_GRACES);
        let last = Timestamp(time.0 - time.0 % (every.as_micros() as u64).max(1));
        let start = if time < last + length { last } else { last + every };
        start..start + length
    }

    /// When the slot that `time` is in may next end. Replicas that are close to each other end it after one grace.
    pub fn may_end_at(timing: &Timing, time: Timestamp) -> Timestamp {
        let Range { start, end } = Priority::slot(timing, time);
        Some(start + timing.grace()).filter(|soonest| time < *soonest).unwrap_or(end)
    }

    /// For how long rivals may keep a call before it asks. Another's slot alone does not keep it for longer.
    pub fn due_after(timing: &Timing) -> Duration {
        timing.grace() * SLOT_GRACES
    }

    /// When one that is asked for `now` lapses, unless it is asked for again. That leaves it a whole slot.
    pub fn lapses_at(timing: &Timing, now: Timestamp) -> Timestamp {
        now + timing.grace() * (SLOT_EVERY_GRACES + SLOT_GRACES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_take_the_first_400_ms_of_each_second() {
        let slot = |ms: u64| {
            let slot = Priority::slot(&Timing::default(), Timestamp(ms * 1_000));
            slot.start.0 / 1_000..slot.end.0 / 1_000
        };
        let expected = [7_000..7_400, 7_000..7_400, 8_000..8_400, 8_000..8_400];
        assert_eq!([7_000, 7_399, 7_400, 7_999].map(slot), expected);
    }
}
