//! A key, cut at its slashes.

use crate::{Violation, limits};

/// A key's segments, the table's name first. Beyond the end of a prefix they are empty.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Segments<'a> {
    text: &'a str,
    count: u16,
    /// Where each ends.
    ends: [u16; limits::KEY_SEGMENTS],
}

/// Eight bytes at a time, the first lowest. The last word is filled up with letters.
#[inline]
fn words(bytes: &[u8]) -> impl Iterator<Item = u64> {
    (0..bytes.len().div_ceil(8)).map(|number| {
        let rest = &bytes[8 * number..];
        match (rest.first_chunk(), bytes.last_chunk()) {
            (Some(whole), _) => u64::from_le_bytes(*whole),
            (_, Some(last)) => {
                u64::from_le_bytes(*last) >> (64 - 8 * rest.len()) | each(b'a') << (8 * rest.len())
            }
            _ => rest.iter().rfold(each(b'a'), |word, byte| word << 8 | u64::from(*byte)),
        }
    })
}

const fn each(byte: u8) -> u64 {
    u64::from_le_bytes([byte; 8])
}

/// The top bit of each byte that is 0.
const fn zeros(word: u64) -> u64 {
    !(((word & each(0x7f)) + each(0x7f)) | word | each(0x7f))
}

impl<'a> Segments<'a> {
    /// Fails on what is no key in any table.
    #[inline]
    pub fn of(text: &'a str) -> Result<Segments<'a>, Violation> {
        if text.len() > limits::KEY_BYTES {
            return Err(Violation::TooLarge);
        }
        let (mut ends, mut slashes, mut controls) = ([0; limits::KEY_SEGMENTS], 0, 0);
        for (word, start) in words(text.as_bytes()).zip((0_u16..).step_by(8)) {
            controls |= zeros(word & each(0xe0)) | zeros(word ^ each(0x7f));
            let mut found = zeros(word ^ each(b'/'));
            while found != 0 {
                *ends.get_mut(slashes).ok_or(Violation::BadKey)? =
                    start | (found.trailing_zeros() / 8) as u16;
                (slashes, found) = (slashes + 1, found & (found - 1));
            }
        }
        if controls != 0 || slashes >= limits::KEY_SEGMENTS {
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

    /// Those from `first` through `last`, each after its slash. All must exist, and the name is not among them.
    pub fn span(&self, first: usize, last: usize) -> &'a str {
        &self.text[self.ends[first - 1].into()..self.ends[last].into()]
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

    #[test]
    fn each_character_is_judged_alike_in_every_place() {
        for (character, before) in
            ('\0'..='ÿ').flat_map(|it| (1..18).map(move |before| (it, before)))
        {
            for after in 1..10 {
                let text = format!("{}{character}{}", "k".repeat(before), "k".repeat(after));
                let expected =
                    (!character.is_ascii_control()).then(|| Vec::from_iter(text.split('/')));
                let found = Segments::of(&text)
                    .ok()
                    .map(|it| (0..it.count()).map(|place| it.get(place)).collect());
                assert_eq!(found, expected);
            }
        }
    }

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
