//! The committed writes to one key that are not in the store yet.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_protocol::{Stamp, Timestamp, Write};

use super::schema::Stored;

/// A subtotal is kept this far behind the time that was asked for, where few adds are undecided.
const SUBTOTAL_LAG: Duration = Duration::from_millis(250);

/// In serial order. Most keys have just one, which then needs no memory of its own.
#[derive(Default)]
pub(crate) struct Unsealed {
    newest: Option<(Stamp, Write)>,
    earlier: Option<Box<Earlier>>,
}

#[derive(Default)]
struct Earlier {
    writes: VecDeque<(Stamp, Write)>,
    subtotal: RefCell<Subtotal>,
}

/// A busy counter has thousands of unsealed adds, and its version is a hash over each in turn. This
/// is the counter as of one of them. Sealing moves the same adds to the store, and leaves it true.
#[derive(Default)]
struct Subtotal {
    counter: Option<Stored>,
    /// It is void once the store has taken rows from peers, which may hold adds that we never had.
    copies: u64,
}

impl Subtotal {
    fn stamp(&self) -> Option<Stamp> {
        self.counter.as_ref().map(Stored::stamp)
    }
}

impl Earlier {
    fn replay(
        &self,
        base: Option<Stored>,
        copies: u64,
        time: Timestamp,
    ) -> (Option<Stored>, usize) {
        let mut kept = self.subtotal.borrow_mut();
        let is_of_use = kept.copies == copies
            && kept.stamp() >= base.as_ref().map(Stored::stamp)
            && kept.stamp().is_none_or(|stamp| stamp.ts <= time);
        if !is_of_use {
            *kept = Subtotal { counter: base, copies };
        }
        let from = self.writes.partition_point(|(stamp, _)| Some(*stamp) <= kept.stamp());
        let place_at = |time| self.writes.partition_point(|(it, _)| it.ts <= time).max(from);
        let (until, end) = (place_at(time - SUBTOTAL_LAG), place_at(time));
        kept.counter = Stored::after_all(kept.counter.take(), self.writes.range(from..until));
        (Stored::after_all(kept.counter.clone(), self.writes.range(until..end)), end - from)
    }
}

impl Unsealed {
    pub fn insert(&mut self, stamp: Stamp, write: Write) {
        let mut entry = (stamp, write);
        let Some(newest) = &mut self.newest else {
            return *self = Unsealed { newest: Some(entry), earlier: None };
        };
        if newest.0 < stamp {
            std::mem::swap(newest, &mut entry);
        }
        let Earlier { writes: earlier, subtotal } = &mut **self.earlier.get_or_insert_default();
        subtotal.get_mut().counter.take_if(|counter| entry.0 <= counter.stamp());
        // Outcomes come nearly in order, so the place is near the end.
        let later = earlier.iter().rev().take_while(|(other, _)| *other > entry.0).count();
        earlier.insert(earlier.len() - later, entry);
    }

    pub fn remove(&mut self, stamp: Stamp) {
        let earlier = self.earlier.as_mut().map(|earlier| &mut earlier.writes);
        if self.newest.take_if(|(newest, _)| *newest == stamp).is_some() {
            self.newest = earlier.and_then(VecDeque::pop_back);
        } else if let Some(earlier) = earlier
            // Applying takes them from the front.
            && earlier.pop_front_if(|(first, _)| *first == stamp).is_none()
            && let Ok(place) = earlier.binary_search_by_key(&stamp, |(other, _)| *other)
        {
            earlier.remove(place);
        }
    }

    /// What `stored` becomes with the writes up to `time`, and how many had to be looked at. The
    /// store has so far taken rows from peers `copies` times.
    pub fn replay(
        &self,
        stored: Option<Stored>,
        copies: u64,
        time: Timestamp,
    ) -> (Option<Stored>, usize) {
        let (stored, looked_at) = match self.earlier.as_ref().zip(self.newest.as_ref()) {
            Some((earlier, (newest, _))) => earlier.replay(stored, copies, time.min(newest.ts)),
            None => (stored, 0),
        };
        let last = self.newest.iter().filter(|(stamp, _)| stamp.ts <= time);
        (Stored::after_all(stored, last), looked_at + 1)
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &(Stamp, Write)> {
        self.newest
            .iter()
            .chain(self.earlier.iter().flat_map(|earlier| earlier.writes.iter().rev()))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Adds commit out of order, and the oldest are sealed, between reads at any time.
    #[test]
    fn a_subtotal_never_changes_an_answer_and_saves_most_of_the_work() {
        let (mut unsealed, mut all, mut stored) = (Unsealed::default(), BTreeSet::new(), None);
        let add = |stamp: &Stamp| (*stamp, Write::Add(stamp.ts.0 as i64));
        let (mut looked_at, mut unsealed_in_all) = (0, 0);
        for step in 0..3_000_u64 {
            let lateness =
                if step % 200 == 0 { 700_001 } else { step * 7 % 20 * 1_000 + step % 999 };
            let now = Timestamp(1_000_000 + step * 1_000);
            let stamp = Stamp { ts: Timestamp(now.0 - lateness), ..Stamp::default() };
            if all.insert(stamp) {
                unsealed.insert(stamp, add(&stamp).1);
            }
            if step > 2_000 && step % 100 == 1 {
                let oldest = unsealed.newest_first().last().unwrap().clone();
                stored = Stored::after_all(stored, [&oldest]);
                unsealed.remove(oldest.0);
            }
            let time = Timestamp(now.0 - if step % 300 == 0 { 600_000 } else { step % 5 * 1_000 });
            let due = Vec::from_iter(all.iter().filter(|it| it.ts <= time).map(add));
            let (counter, work) = unsealed.replay(stored.clone(), 0, time);
            assert!(counter == Stored::after_all(None, &due), "at step {step}");
            (looked_at, unsealed_in_all) = (looked_at + work, unsealed_in_all + due.len());
        }
        assert!(looked_at < unsealed_in_all / 4);
    }

    #[test]
    fn a_subtotal_does_not_hide_an_add_that_was_copied_from_a_peer() {
        let add =
            |s: u64| (Stamp { ts: Timestamp(s * 1_000_000), ..Stamp::default() }, Write::Add(1));
        let (all, mut unsealed) = ([1, 2, 3, 4].map(add), Unsealed::default());
        all[1..].iter().for_each(|(stamp, write)| unsealed.insert(*stamp, write.clone()));
        unsealed.replay(None, 0, Timestamp::NEVER);
        let (counter, _) = unsealed.replay(Stored::after_all(None, &all[..1]), 1, Timestamp::NEVER);
        assert!(counter == Stored::after_all(None, &all));
    }

    /// Every sequence of six changes to four stamps, each of which adds its stamp or removes it.
    #[test]
    fn it_is_a_sorted_set_whatever_the_order_of_changes() {
        for sequence in 0..4_u64.pow(6) {
            let (mut unsealed, mut model) = (Unsealed::default(), BTreeSet::new());
            for ts in (0..6).map(|step| Timestamp(sequence >> (2 * step) & 3)) {
                let stamp = Stamp { ts, ..Stamp::default() };
                if model.insert(stamp) {
                    unsealed.insert(stamp, Write::Delete);
                } else {
                    model.remove(&stamp);
                    unsealed.remove(stamp);
                }
                assert!(unsealed.newest_first().map(|(stamp, _)| stamp).eq(model.iter().rev()));
            }
        }
    }
}
