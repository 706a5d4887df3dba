//! Incompressible bytes that cost next to nothing to make, and to check.

use ledgerline_protocol::{Hasher, Key};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};

const ID_BYTES: usize = size_of::<u64>();

pub(crate) fn filler(random: &mut impl Rng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    random.fill_bytes(&mut bytes);
    bytes
}

/// What a trace's transaction `writer` puts under `key`: its id, then filler up to `size`.
///
/// The filler depends on all three, so a value that was cut short, relabelled or moved to another
/// key no longer matches, and any reader can tell without knowing the trace.
pub(crate) fn labelled(writer: u64, key: &Key, size: usize) -> Vec<u8> {
    let size = size.max(ID_BYTES);
    let seed = Hasher::new("filler").with(&(writer, key, size as u64)).finish();
    let mut value = filler(&mut Xoshiro256PlusPlus::from_seed(seed.0), size);
    value[..ID_BYTES].copy_from_slice(&writer.to_be_bytes());
    value
}

/// Who wrote a [`labelled`] value. `None` if no one can have.
pub(crate) fn writer_of(key: &Key, value: &[u8]) -> Option<u64> {
    let writer = u64::from_be_bytes(*value.first_chunk()?);
    (labelled(writer, key, value.len()) == value).then_some(writer)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_its_writers_id_and_then_filler() {
        let key = Key::from("rec/r0/g/a");
        for (size, length) in [(0, 8), (8, 8), (9, 9), (1 << 20, 1 << 20)] {
            let value = labelled(258, &key, size);
            assert_eq!((value.len(), &value[..8]), (length, &[0, 0, 0, 0, 0, 0, 1, 2][..]));
            assert_eq!(writer_of(&key, &value), Some(258));
        }
    }

    #[test]
    fn a_changed_cut_or_moved_value_has_no_writer() {
        let key = Key::from("rec/r0/g/a");
        let value = labelled(7, &key, 100);
        for place in 0..value.len() {
            let mut changed = value.clone();
            changed[place] ^= 1;
            assert_eq!(writer_of(&key, &changed), None);
        }
        assert_eq!(writer_of(&key, &value[..99]), None);
        assert_eq!(writer_of(&key, &value[..7]), None);
        assert_eq!(writer_of(&"rec/r0/g/b".into(), &value), None);
    }
}
