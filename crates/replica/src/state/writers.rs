//! Which transaction last put each record, in each of some slices of the history.

use std::collections::BTreeSet;

use ledgerline_protocol::{Digest, Hasher, Header, Key, decode_stored};

use super::schema::{History, Written};

/// It holds hashes, so that a long key takes no more room than a short one.
#[derive(Default)]
pub(crate) struct Writers(BTreeSet<Digest>);

fn hash(key: &Key, writer: &Header) -> Digest {
    Hasher::new("writer").with(&(key, writer.id())).finish()
}

impl Writers {
    /// Takes in an encoded slice, and returns how many keys it has.
    pub fn add_slice(&mut self, row: &[u8]) -> usize {
        let Ok(History::Slice { keys, headers, written, .. }) = decode_stored(row) else {
            return 0;
        };
        self.0.extend(keys.iter().zip(written).filter_map(|(key, written)| match written {
            Written::Put { by, .. } => Some(hash(key, headers.get(usize::from(by))?)),
            Written::Deleted | Written::DeletedBy(_) | Written::Added(_) => None,
        }));
        keys.len()
    }

    pub fn has(&self, key: &Key, writer: &Header) -> bool {
        self.0.contains(&hash(key, writer))
    }
}
