//! What an author shows of a transaction beside its proof: each part whole, or an excerpt of it.
//!
//! An excerpt is a type apart from [`Part`], so that no replica can be made to take one for the whole.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::part::{digest_of_leaves, leaf};
use crate::{Contents, Digest, Header, Item, Key, Part, Salt, Submission, Write, limits};

/// What a file of parts holds. If every part is whole, it is encoded as the [`Submission`] is.
pub type Disclosure = Submission<Disclosed>;

/// One shard's part, as far as it is shown.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Disclosed {
    Whole(Arc<Part>),
    Excerpt(Box<Excerpt>),
}

/// Some items of an [itemised](Contents::is_itemised) part.
///
/// A committed part has one item for each key, so an item is all that the transaction did with its key. Nothing can be
/// known of any other key, not even that it was left alone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Excerpt {
    /// It has only items.
    shown: Contents,
    /// One for each of those.
    salts: Vec<Digest>,
    /// Those of the whole part.
    leaves: Arc<[Digest]>,
}

impl Excerpt {
    fn new(items: Vec<(Digest, Item)>, leaves: Arc<[Digest]>) -> Box<Excerpt> {
        let (salts, items) = items.into_iter().unzip();
        Box::new(Excerpt { shown: Contents { items, ..Contents::default() }, salts, leaves })
    }

    fn salted(&self) -> impl Iterator<Item = (&Digest, &Item)> {
        self.salts.iter().zip(&self.shown.items)
    }
}

impl Disclosed {
    /// That of the part which it is true to, if any.
    fn digest(&self) -> Option<Digest> {
        let excerpt = match self {
            Disclosed::Whole(part) => return Some(part.digest()),
            Disclosed::Excerpt(excerpt) => excerpt,
        };
        let is_a_leaf = |(salt, item)| excerpt.leaves.binary_search(&leaf(salt, item)).is_ok();
        (self.items.is_sorted_by(|a, b| a.key < b.key) && excerpt.salted().all(is_a_leaf))
            .then(|| digest_of_leaves(&excerpt.leaves))
    }
}

impl Deref for Disclosed {
    type Target = Contents;

    fn deref(&self) -> &Contents {
        match self {
            Disclosed::Whole(part) => part,
            Disclosed::Excerpt(excerpt) => &excerpt.shown,
        }
    }
}

impl Disclosure {
    /// The least that can be shown of what was `sent`: nothing of an itemised part, and the whole of any other.
    pub fn least_of(sent: &Submission) -> Disclosure {
        let least = |part: &Arc<Part>| match part.is_itemised {
            true => Disclosed::Excerpt(Excerpt::new(Vec::new(), part.leaves().into())),
            false => Disclosed::Whole(part.clone()),
        };
        let parts = sent.parts.iter().map(|(shard, part)| (*shard, least(part))).collect();
        Disclosure { header: sent.header.clone(), parts }
    }

    /// Has its excerpts, which must be of what was `sent`, show these `keys` and no others.
    pub fn show(&mut self, sent: &Submission, keys: &BTreeSet<&Key>) {
        for ((_, disclosed), (_, part)) in self.parts.iter_mut().zip(&sent.parts) {
            let Disclosed::Excerpt(excerpt) = disclosed else { continue };
            let places = keys.iter().filter_map(|key| part.place_of(key.as_str()));
            let items = places.map(|place| (part.salt_of(place), part.items[place].clone()));
            *excerpt = Excerpt::new(items.collect(), excerpt.leaves.clone());
        }
    }

    /// Whether it has every part that `header` names, and shows nothing that is not in them.
    pub fn is_of(&self, header: &Header) -> bool {
        let digests = self.parts.iter().map(|(shard, part)| (*shard, part.digest()));
        self.header == *header && digests.eq(header.parts().iter().map(|it| (it.0, Some(it.1))))
    }

    /// Whether the transaction may have done more than it shows.
    pub fn is_excerpt(&self) -> bool {
        self.parts.iter().any(|(_, part)| matches!(part, Disclosed::Excerpt(_)))
    }

    pub fn writes(&self) -> impl Iterator<Item = (&Key, &Write)> {
        self.parts.iter().flat_map(|(_, part)| part.writes())
    }
}

/// An excerpt begins as no part does: with a blank salt, and more items than a part may have.
const MARK: [u8; size_of::<(Salt, u32)>()] = *b"\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\xff\xff\xff\xff";

impl BorshSerialize for Disclosed {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Disclosed::Whole(part) => part.serialize(writer),
            Disclosed::Excerpt(it) => {
                (MARK, Vec::from_iter(it.salted()), &*it.leaves).serialize(writer)
            }
        }
    }
}

impl BorshDeserialize for Disclosed {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let start = <[u8; MARK.len()]>::deserialize_reader(reader)?;
        if MARK != start {
            let contents = Contents::deserialize_reader(&mut Read::chain(&start[..], reader))?;
            return Ok(Disclosed::Whole(Arc::new(Part::new(contents))));
        }
        let items = at_most::<{ limits::PART_ITEMS }, _>(reader)?;
        let leaves = at_most::<{ limits::PART_ITEMS + 1 }, _>(reader)?;
        Ok(Disclosed::Excerpt(Excerpt::new(items, leaves.into())))
    }
}
