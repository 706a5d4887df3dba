//! Merkle trees, for batches of statements and for an epoch's committed ids.
//!
//! A node without a sibling moves up unchanged. The number of leaves is always signed beside the
//! root, so an index and a count determine the shape of a path, and no path has two readings.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::lists::PATH_SIBLINGS;
use crate::{Digest, Hasher};

pub struct Tree {
    /// The leaves, then each level above them, up to the root.
    levels: Vec<Vec<Digest>>,
}

/// The way from one leaf to the root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Path {
    pub index: u32,
    #[borsh(deserialize_with = "at_most::<PATH_SIBLINGS, _>")]
    pub siblings: Vec<Digest>,
}

fn parent(left: &Digest, right: &Digest) -> Digest {
    Hasher::new("node").with(left).with(right).finish()
}

impl Tree {
    pub fn new(leaves: Vec<Digest>) -> Tree {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let above = level.chunks(2).map(|pair| match pair {
                [left, right] => parent(left, right),
                _ => pair[0],
            });
            levels.push(above.collect());
        }
        Tree { levels }
    }

    pub fn leaves(&self) -> &[Digest] {
        &self.levels[0]
    }

    pub fn count(&self) -> u32 {
        self.leaves().len() as u32
    }

    /// All zeros if there are no leaves.
    pub fn root(&self) -> Digest {
        self.levels.last().and_then(|top| top.first()).copied().unwrap_or_default()
    }

    pub fn path(&self, index: usize) -> Path {
        let levels = self.levels.iter().enumerate();
        let mut siblings = Vec::with_capacity(self.levels.len() - 1);
        siblings.extend(levels.filter_map(|(height, level)| level.get((index >> height) ^ 1)));
        Path { index: index as u32, siblings }
    }
}

impl Path {
    /// Whether this path leads from `leaf` to the `root` of a tree of `count` leaves.
    pub fn leads(&self, leaf: Digest, root: Digest, count: u32) -> bool {
        if self.index >= count {
            return false;
        }
        let (mut node, mut index, mut width) = (leaf, self.index, count);
        let mut siblings = self.siblings.iter();
        while width > 1 {
            if index ^ 1 < width {
                let Some(sibling) = siblings.next() else { return false };
                node = if index % 2 == 0 { parent(&node, sibling) } else { parent(sibling, &node) };
            }
            (index, width) = (index / 2, width.div_ceil(2));
        }
        siblings.next().is_none() && node == root
    }
}
