//! What the key table has to do when a slice's commits go into the store: their locks go, and their writes become
//! their keys' last sealed ones. The sealer works that out, so the table need not read, hash or compare a key.

use ledgerline_protocol::{Epoch, Key, Part};

use super::families::Run;
use super::recent::LastWrite;
use crate::safety::descriptor::KeyDigest;

/// One item of one commit.
#[derive(Clone, Copy)]
pub(crate) struct Use {
    pub(super) key: KeyDigest,
    /// Where its write is in the run, if that is the slice's last to the key.
    pub(super) write: Option<u16>,
}

pub(crate) struct Release {
    pub(super) writes: Run<LastWrite>,
    /// In the order of the commits, and of their items.
    uses: Vec<Use>,
    /// Where those of each commit begin, and where the last end.
    starts: Vec<usize>,
}

impl Release {
    pub fn new<'a>(parts: impl Iterator<Item = &'a Part>) -> Release {
        let (mut uses, mut starts) = (Vec::new(), vec![0]);
        for part in parts {
            let keys = part.items.iter().map(|item| KeyDigest::of(&item.key));
            uses.extend(keys.map(|key| Use { key, write: None }));
            starts.push(uses.len());
        }
        Release { writes: Run::default(), uses, starts }
    }

    /// Notes a key's last `write`, which an `item` of a `commit` made.
    pub fn note_write(&mut self, (commit, item): (usize, usize), key: &Key, write: LastWrite) {
        self.uses[self.starts[commit] + item].write = Some(self.writes.push(key.as_str(), write));
    }

    /// Those of the commits from `first` up to `end`.
    pub fn uses(&self, first: usize, end: usize) -> &[Use] {
        &self.uses[self.starts[first]..self.starts[end]]
    }

    /// If it writes anything.
    pub(super) fn epoch(&self) -> Option<Epoch> {
        self.writes.note(0).map(LastWrite::epoch)
    }
}
