//! From level 3 the rows of history are stored compressed. They are mostly keys, and a quarter of what is written.
//!
//! No other row is: documents are encrypted, and the rest are too short. A replica never sees a packed row, so what
//! peers copy and compare is as it was. `journal/fewer-bytes.md` has the measurements.

use std::borrow::Cow;

use ledgerline_replica::is_history;

/// It is followed by the row's length and one LZ4 block. No row that an earlier release wrote begins with it.
const TAG: u8 = 0xff;

/// A seal is shorter, and is nearly all signatures.
const LEAST_BYTES: usize = 2 << 10;

/// No block of LZ4 stands for more than this many times its length.
const MOST_RATIO: usize = 255;

fn looks_packed(key: &[u8], value: &[u8]) -> bool {
    is_history(key) && value.first() == Some(&TAG)
}

/// What to store for a row. One that could be mistaken for a packed row is packed at any level.
pub fn pack<'a>(key: &[u8], value: &'a [u8], is_allowed: bool) -> Cow<'a, [u8]> {
    let is_worth_it = is_allowed && is_history(key) && value.len() >= LEAST_BYTES;
    if !is_worth_it && !looks_packed(key, value) {
        return Cow::Borrowed(value);
    }
    Cow::Owned([&[TAG][..], &lz4_flex::block::compress_prepend_size(value)].concat())
}

/// The row for which this was stored, or `None` if it is malformed.
pub fn unpack<'a>(key: &[u8], stored: &'a [u8]) -> Option<Cow<'a, [u8]>> {
    if !looks_packed(key, stored) {
        return Some(Cow::Borrowed(stored));
    }
    let (length, block) = lz4_flex::block::uncompressed_size(&stored[1..]).ok()?;
    let value =
        (length <= MOST_RATIO * block.len()).then(|| lz4_flex::decompress(block, length))?;
    value.ok().filter(|it| it.len() == length).map(Cow::Owned)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_row_comes_back_as_it_was_and_only_history_is_packed() {
        let values = [vec![], vec![1; 100], vec![1; 1 << 20], vec![TAG], vec![TAG; 5_000]];
        for (value, is_allowed) in values.iter().flat_map(|it| [(it, false), (it, true)]) {
            assert_eq!(unpack(b"h1", &pack(b"h1", value, is_allowed)).unwrap(), *value);
            assert_eq!(pack(b"d1", value, is_allowed), *value);
            assert_eq!(unpack(b"d1", value).unwrap(), *value);
        }
    }

    #[test]
    fn a_packed_row_that_is_cut_short_or_claims_too_much_is_malformed() {
        let packed = pack(b"h1", &[1; 5_000], true).into_owned();
        assert!((1..packed.len()).all(|length| unpack(b"h1", &packed[..length]).is_none()));
        assert_eq!(unpack(b"h1", &[&[TAG; 5], &packed[5..]].concat()), None);
    }
}
