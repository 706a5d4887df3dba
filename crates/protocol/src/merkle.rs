//! Merkle trees, for batches of statements and for an epoch's committed ids.
//!
//! A node without a sibling moves up unchanged. The number of leaves is always signed beside the
//! root, so an index and a count determine the shape of a path, and no path has two readings.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::lists::PATH_SIBLINGS;
use crate::{Digest, Hasher};

pub struct Tree {
    /// The leaves, then each level above them, up to the root.
    nodes: Vec<Digest>,
    count: usize,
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

/// Where each level below the root lies among the nodes of a tree of `count` leaves.
fn levels(count: usize) -> impl Iterator<Item = Range<usize>> {
    let above = |level: &Range<usize>| Some(level.end..level.end + level.len().div_ceil(2));
    std::iter::successors(Some(0..count), above).take_while(|level| level.len() > 1)
}

impl Tree {
    pub fn new(leaves: Vec<Digest>) -> Tree {
        let (count, mut nodes) = (leaves.len(), leaves);
        nodes.reserve_exact(Tree::nodes_for(count) - count);
        for level in levels(count) {
            for left in level.clone().step_by(2) {
                nodes.push(match left + 1 < level.end {
                    true => parent(&nodes[left], &nodes[left + 1]),
                    false => nodes[left],
                });
            }
        }
        Tree { nodes, count }
    }

    /// Leaves that come with room for so many digests are not copied.
    pub(crate) fn nodes_for(leaves: usize) -> usize {
        levels(leaves).last().map_or(leaves, |level| level.end + 1)
    }

    pub fn leaves(&self) -> &[Digest] {
        &self.nodes[..self.count]
    }

    pub fn count(&self) -> u32 {
        self.count as u32
    }

    /// All zeros if there are no leaves.
    pub fn root(&self) -> Digest {
        self.nodes.last().copied().unwrap_or_default()
    }

    pub fn path(&self, index: usize) -> Path {
        let mut siblings = Vec::with_capacity(self.count.next_power_of_two().ilog2() as usize);
        let sibling =
            |(height, level): (usize, Range<usize>)| self.nodes[level].get((index >> height) ^ 1);
        siblings.extend(levels(self.count).enumerate().filter_map(sibling));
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
