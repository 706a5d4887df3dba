//! The fast path of a vote: one look at each of a part's keys.
//!
//! **Invariant: a survey says yes only where the exact rules would, and otherwise says nothing.** They are then asked
//! about all of the part's locks, or about those of its claims that are left. So a survey can cost time, but never
//! a vote. The simulator [holds each yes against them](Ledger::cross_check). See `journal/compact-keys.md`.

use ledgerline_protocol::{Access, Key, Part, Stamp, Version, Write};

use super::holders::OnKey;
use super::key_table::Known;
use super::ledger::{KEY_WORK_BYTES, Ledger};
use super::ranges::Reach;
use super::schema::Need;
use super::slots::Digested;
use super::words::{Believed, Claim, Claims, Places, Word};
use crate::io::Store;
use crate::safety::descriptor::Descriptor;
use crate::safety::vote_rules::{Lock, obstacle};

/// Whether a part's keys are free of locks that stand in its way. The greatest among its keys counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Quick {
    /// Nothing conflicts with it, unless it `follows_commits` that come before it.
    Yes { follows_commits: bool },
    #[default]
    AskExactly,
}

impl Quick {
    const UNUSED: Quick = Quick::Yes { follows_commits: false };

    /// It visits no more than three locks.
    fn of(on: OnKey, mine: Stamp, access: Access) -> Quick {
        if on.count(access) > 0 {
            return Quick::AskExactly;
        }
        let mut worst = Quick::UNUSED;
        on.conflicts(access, &mut |other, _, lock| {
            let is_past = lock == Lock::Committed && other < mine;
            let found =
                if is_past { Quick::Yes { follows_commits: true } } else { Quick::AskExactly };
            worst = worst.max(found);
        });
        worst
    }
}

/// What the exact rules need not be asked. It lasts only until the ledger changes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Survey<'a> {
    pub locks: Quick,
    pub believed: Believed<'a>,
}

impl<S: Store + ?Sized> Ledger<S> {
    /// Has every yes of a survey held against the exact rules, and every key found by so few bits if it `collides`.
    pub fn doubt_surveys(&mut self, collides: bool) {
        self.doubts_surveys = true;
        if collides {
            self.keys.narrow();
        }
    }

    /// The part is stamped `mine`, and memory has all the sealed writes [after its watermark](Self::has_writes_after).
    pub fn survey(
        &self,
        (mine, part, descriptor): (Stamp, &Part, &Descriptor),
        word: Option<Word>,
    ) -> Survey<'static> {
        let agreed = word.map(|word| self.agreed(word)).unwrap_or_default();
        let (mut locks, mut current, mut places) = (Quick::UNUSED, Places::ALL, 0..);
        for (item, used) in part.items.iter().zip(descriptor.uses()) {
            let known = self.keys.known(Digested(item.key.as_str(), used.key));
            locks = known.on.map_or(locks, |on| locks.max(Quick::of(on, mine, used.access)));
            if let Some((claim, place)) = Claim::by(item).and_then(|it| Some((it, places.next()?)))
            {
                current.remove_unless(place, self.is_current(claim, known, agreed.has(place)));
            }
        }
        let survey = Survey { locks, believed: Believed::in_keys(current) };
        if self.doubts_surveys {
            self.cross_check(mine, part, survey.locks, current);
        }
        survey
    }

    /// Whether a claim is surely true, and its key shows its last sealed write.
    fn is_current(&self, claim: Claim, known: Known, store_agrees: bool) -> bool {
        let Some(read) = claim.read else { return self.counter_shows(claim.key, known) };
        store_agrees && self.is_still(claim.key, read, known)
            || self.is_unsealed(claim, read, known)
    }

    /// Whether a claim has `read` the newest write in memory, and no later one can be anywhere else.
    fn is_unsealed(&self, claim: Claim, read: Version, known: Known) -> bool {
        let Some((stamp, write)) = known.newest_write() else { return false };
        self.note_work(KEY_WORK_BYTES);
        let has_read_it = match write {
            Write::Put(value) => read == Version::Written(stamp) && !claim.misquotes(value),
            Write::Delete => read == Version::Absent,
            Write::Add(_) => false,
        };
        has_read_it
            && known.last.is_none_or(|last| last.is_replaced_by(stamp, write))
            && self.is_behind_memory()
            && !self.may_have_spilled(claim.key)
    }

    /// An add reads nothing. But its row must be at hand, and have the last add that was sealed.
    fn counter_shows(&self, key: &Key, known: Known) -> bool {
        let row = self.sealed_rows().peek(key, Need::Outline, |row| self.stamp_of(row?));
        row.is_some_and(|row| known.last.is_none_or(|last| last.is_shown_by(row)))
    }

    /// Asks the exact rules about all that a survey has said yes to, at no one's cost.
    fn cross_check(&self, mine: Stamp, part: &Part, locks: Quick, current: Places) {
        let work_bytes = self.work_bytes.get();
        if let Quick::Yes { follows_commits } = locks {
            let mut has_rivals = false;
            self.keys.conflicts_on_keys(part, |other, _, lock| {
                assert!(lock == Lock::Committed && obstacle(mine, other, lock).is_none());
                has_rivals = true;
            });
            assert_eq!((self.keys.count(part), has_rivals), (0, follows_commits));
        }
        let watermark = self.in_memory_after();
        for (_, claim) in part.claims().enumerate().filter(|(place, _)| current.has(*place)) {
            let is_true = claim.read.is_none_or(|read| self.version_for(claim) == (read, false));
            let shows =
                self.shows_writes_after(watermark, [claim.key].into_iter(), &[], Reach::USUAL);
            let is_current = is_true && matches!(shows, Ok(true));
            assert!(is_current || self.check().is_err(), "a survey is wrong about {}", claim.key);
        }
        self.work_bytes.set(work_bytes);
    }
}

#[cfg(test)]
mod tests;
