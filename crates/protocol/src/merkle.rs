//! Merkle trees, for batches of statements and for an epoch's committed ids.
//!
//! A node without a sibling moves up unchanged. The number of leaves is always signed beside the
//! root, so an index and a count determine the shape of a path, and no path has two readings.

use std::ops::Range;

use arrayvec::ArrayVec;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::lists::PATH_SIBLINGS;
use crate::{Digest, Hasher};

/// The most children that a node has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arity {
    /// For an epoch's ids, and for the statements of [`format6`](crate::format6).
    Two = 2,
    /// For statements. SHA-256 takes no longer over three children than over two, and there are half as many nodes.
    Three = 3,
}

impl Arity {
    /// Where each level below the root lies among the nodes of a tree of `count` leaves.
    fn levels(self, count: usize) -> impl Iterator<Item = Range<usize>> + Clone {
        let above = move |level: &Range<usize>| {
            Some(level.end..level.end + level.len().div_ceil(self as usize))
        };
        std::iter::successors(Some(0..count), above).take_while(|level| level.len() > 1)
    }

    /// Leaves that come with room for so many digests are not copied.
    pub(crate) fn nodes_for(self, leaves: usize) -> usize {
        self.levels(leaves).last().map_or(leaves, |level| level.end + 1)
    }

    /// Each node on the way up from a leaf, with all the children of its parent.
    fn way_up(
        self,
        mut index: usize,
        count: usize,
    ) -> impl Iterator<Item = (usize, Range<usize>)> + Clone {
        self.levels(count).map(move |level| {
            let node = level.start + index;
            index /= self as usize;
            let first = level.start + index * self as usize;
            (node, first..level.end.min(first + self as usize))
        })
    }
}

#[derive(Clone)]
pub struct Tree {
    /// The leaves, then each level above them, up to the root.
    nodes: Vec<Digest>,
    count: usize,
    arity: Arity,
}

/// The way from one leaf to the root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Path {
    pub index: u32,
    #[borsh(deserialize_with = "at_most::<PATH_SIBLINGS, _>")]
    pub siblings: Vec<Digest>,
}

fn parent(children: &[Digest]) -> Digest {
    let node = || Hasher::new("node");
    match children {
        [only] => *only,
        [left, right] => node().with(left).with(right).finish(),
        [left, middle, right] => node().with(left).with(middle).with(right).finish(),
        _ => unreachable!("a node has one to three children"),
    }
}

impl Tree {
    pub fn new(arity: Arity, leaves: Vec<Digest>) -> Tree {
        let (count, mut nodes) = (leaves.len(), leaves);
        nodes.reserve_exact(arity.nodes_for(count) - count);
        for level in arity.levels(count) {
            for first in level.clone().step_by(arity as usize) {
                nodes.push(parent(&nodes[first..level.end.min(first + arity as usize)]));
            }
        }
        Tree { nodes, count, arity }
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
        let way = self.arity.way_up(index, self.count);
        let mut siblings =
            Vec::with_capacity(way.clone().map(|(_, children)| children.len() - 1).sum());
        for (node, children) in way {
            siblings.extend(children.filter(|it| *it != node).map(|it| self.nodes[it]));
        }
        Path { index: index as u32, siblings }
    }
}

impl Path {
    /// Whether this path leads from `leaf` to the `root` of a tree of `count` leaves.
    pub fn leads(&self, arity: Arity, leaf: Digest, root: Digest, count: u32) -> bool {
        let mut siblings = self.siblings.iter().copied();
        let climb = |digest, (node, places): (usize, Range<usize>)| {
            let mut children = ArrayVec::<_, { Arity::Three as usize }>::new();
            for place in places {
                children.push(if place == node { digest } else { siblings.next()? });
            }
            Some(parent(&children))
        };
        self.index < count
            && arity.way_up(self.index as usize, count as usize).try_fold(leaf, climb) == Some(root)
            && siblings.next().is_none()
    }
}
