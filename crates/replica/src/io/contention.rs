//! Where parts and reads have waited or lost, for the replica's operator.

use std::collections::BTreeMap;

use ledgerline_protocol::{Key, MemberId};

/// With the longest keys they take about 100 KB.
const KEYS: usize = 256;

/// The keys are a Misra-Gries summary. No count is too high, and none is too low by more than a 257th of all that
/// was noted. So any key with a larger share is there, however many others come.
#[derive(Clone, Debug, Default)]
pub struct Contention {
    pub keys: BTreeMap<Box<str>, u64>,
    /// How often it was each member that waited or lost.
    pub members: BTreeMap<MemberId, u64>,
}

impl Contention {
    pub(crate) fn note(&mut self, member: MemberId, key: Option<&Key>) {
        *self.members.entry(member).or_default() += 1;
        let Some(key) = key.map(Key::as_str) else { return };
        if let Some(count) = self.keys.get_mut(key) {
            *count += 1;
        } else if self.keys.len() < KEYS {
            self.keys.insert(key.into(), 1);
        } else {
            // Each of these steps undoes an earlier one, so on average they cost no more than those did.
            self.keys.retain(|_, count| {
                *count -= 1;
                *count > 0
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_other_keys_takes_bounded_room_and_does_not_hide_a_busy_one() {
        let mut contention = Contention::default();
        for number in 0..100_000 {
            let key = if number % 50 == 49 { "hot".into() } else { format!("cold/{number}") };
            contention.note(MemberId(number as u16 % 2), Some(&key.into()));
            assert!(contention.keys.len() <= KEYS);
        }
        assert!((2_000 - 100_000 / 257..=2_000).contains(&contention.keys["hot"]));
        assert_eq!(contention.members[&MemberId(1)], 50_000);
    }
}
