//! The committed writes to one key that are not in the store yet.

use std::collections::VecDeque;

use ledgerline_protocol::{Stamp, Write};

/// In serial order. Nearly every key has just one, which then needs no memory of its own.
#[derive(Default)]
pub(crate) struct Unsealed {
    newest: Option<(Stamp, Write)>,
    earlier: Option<Box<Earlier>>,
}

#[derive(Default)]
struct Earlier(VecDeque<(Stamp, Write)>);

impl Unsealed {
    pub fn insert(&mut self, stamp: Stamp, write: Write) {
        let mut entry = (stamp, write);
        let Some(newest) = &mut self.newest else { return self.newest = Some(entry) };
        if newest.0 < stamp {
            std::mem::swap(newest, &mut entry);
        }
        let Earlier(earlier) = &mut **self.earlier.get_or_insert_default();
        // Outcomes come nearly in order, so the place is near the end.
        let later = earlier.iter().rev().take_while(|(other, _)| *other > entry.0).count();
        earlier.insert(earlier.len() - later, entry);
    }

    pub fn remove(&mut self, stamp: Stamp) {
        let earlier = self.earlier.as_mut().map(|earlier| &mut earlier.0);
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

    pub fn newest_first(&self) -> impl Iterator<Item = &(Stamp, Write)> {
        self.newest.iter().chain(self.earlier.iter().flat_map(|earlier| earlier.0.iter().rev()))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use ledgerline_protocol::Timestamp;

    use super::*;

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
