//! A key, cut at its slashes.

use crate::{Violation, limits};

/// A key's segments, the table's name first. Beyond the end of a prefix they are empty.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Segments<'a> {
    text: &'a str,
    count: u16,
    /// Where each ends. The last place takes whatever does not fit.
    ends: [u16; limits::KEY_SEGMENTS + 1],
}

impl<'a> Segments<'a> {
    /// Fails on what is no key in any table.
    pub fn of(text: &'a str) -> Result<Segments<'a>, Violation> {
        if text.len() > limits::KEY_BYTES {
            return Err(Violation::TooLarge);
        }
        // Neither pass branches on the bytes, since no processor could predict that.
        let (mut ends, mut slashes) = ([0; limits::KEY_SEGMENTS + 1], 0_usize);
        for (byte, place) in text.bytes().zip(0..u16::MAX) {
            ends[slashes.min(limits::KEY_SEGMENTS)] = place;
            slashes = slashes.wrapping_add((byte == b'/').into());
        }
        let has_control = text.bytes().fold(false, |found, byte| found | byte.is_ascii_control());
        if has_control || slashes >= limits::KEY_SEGMENTS {
            return Err(Violation::BadKey);
        }
        ends[slashes] = text.len() as u16;
        let has_empty = ends[0] == 0 || ends[..=slashes].windows(2).any(|it| it[0] + 1 == it[1]);
        let segments = Segments { text, count: slashes as u16 + 1, ends };
        if has_empty { Err(Violation::BadKey) } else { Ok(segments) }
    }

    pub fn count(&self) -> usize {
        self.count.into()
    }

    #[inline]
    pub fn get(&self, place: usize) -> &'a str {
        match place {
            0 => &self.text[..self.ends[0].into()],
            _ if place >= self.count() => "",
            _ => &self.text[usize::from(self.ends[place - 1]) + 1..self.ends[place].into()],
        }
    }

    /// All that follows the table's name, from the slash on.
    pub fn rest(&self) -> &'a str {
        &self.text[self.ends[0].into()..]
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn they_are_what_splitting_gives(text in "([aé]{0,2}/|b/|c/|\t?d/){0,14}[aé]{0,2}") {
            let split = Vec::from_iter(text.split('/'));
            let is_key =
                split.len() <= limits::KEY_SEGMENTS && !split.contains(&"") && !text.contains('\t');
            let segments = Segments::of(&text);
            prop_assert_eq!(segments.is_ok(), is_key);
            for (segments, place) in segments.iter().cycle().zip(0..=limits::KEY_SEGMENTS) {
                prop_assert_eq!(segments.get(place), split.get(place).copied().unwrap_or(""));
            }
        }
    }
}
