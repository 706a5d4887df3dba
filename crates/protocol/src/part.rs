//! What one shard sees of a transaction.

use std::io::{self, Read};
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{at_most, list_of, within};
use crate::{Charter, Digest, Hasher, Item, Key, Level, Scan, Shared, Timestamp, Write, limits};

/// Keeps a hash from confirming a guess at what it covers.
pub type Salt = [u8; 16];

/// A part that is still being put together.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Contents {
    pub salt: Salt,
    /// Whether each item is salted and hashed by itself, so that an [`Excerpt`](crate::Excerpt) can show some of them.
    /// It takes level 3.
    pub is_itemised: bool,
    /// Strictly sorted by key.
    pub items: Vec<Item>,
    pub scans: Vec<Scan>,
    pub shared: Shared,
}

impl Contents {
    /// Whether each of its lists is within its limit. If not, no replica would decode it.
    pub fn has_short_lists(&self) -> bool {
        self.items.len() <= limits::PART_ITEMS
            && self.scans.len() <= limits::PART_SCANS
            && self.shared.is_small()
    }

    pub fn writes(&self) -> impl Iterator<Item = (&Key, &Write)> + Clone {
        self.items.iter().filter_map(|item| Some((&item.key, item.write.as_ref()?)))
    }

    /// It depends on the item's place, so that the leaves fix the order of the items without showing it.
    pub(crate) fn salt_of(&self, place: usize) -> Digest {
        Hasher::new("item salt").with(&(self.salt, place as u64)).finish()
    }

    /// One for each item and one for all the rest. They are sorted, or an item's place would tell of the keys around it.
    fn leaves_with(&self, shared_digest: Digest) -> Vec<Digest> {
        let rest = Hasher::new("rest").with(&(self.salt, &self.scans, shared_digest)).finish();
        let items = self.items.iter().enumerate().map(|(at, item)| leaf(&self.salt_of(at), item));
        let mut leaves = Vec::from_iter(items.chain([rest]));
        leaves.sort_unstable();
        leaves
    }

    fn digest_with(&self, shared_digest: Digest) -> Digest {
        if self.is_itemised {
            return digest_of_leaves(&self.leaves_with(shared_digest));
        }
        let mut hasher = Hasher::new("part");
        hasher.with(&self.salt).with(&(self.items.len() as u64));
        self.items.iter().for_each(|item| add_item(&mut hasher, item));
        hasher.with(&self.scans).with(&shared_digest).finish()
    }
}

#[inline]
fn add_item(hasher: &mut Hasher, item: &Item) {
    hasher.add(&(&item.key, &item.read, &item.quote));
    match &item.write {
        None => hasher.add(&0u8),
        Some(Write::Put(value)) if value.is_empty() => hasher.add(&4u8),
        Some(Write::Put(value)) => hasher.add(&(1u8, value.digest())),
        Some(Write::Delete) => hasher.add(&2u8),
        Some(Write::Add(amount)) => hasher.add(&(3u8, amount)),
    }
}

pub(crate) fn leaf(salt: &Digest, item: &Item) -> Digest {
    let mut hasher = Hasher::new("item");
    add_item(hasher.with(salt), item);
    hasher.finish()
}

pub(crate) fn digest_of_leaves(leaves: &[Digest]) -> Digest {
    Hasher::new("itemised part").with(leaves).finish()
}

/// It stands before an itemised part's count of items. It is a count that no part may have, so any other part is
/// encoded as at level 2.
const ITEMISED: u32 = u32::from_le_bytes(*b"each");

impl BorshSerialize for Contents {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.salt.serialize(writer)?;
        if self.is_itemised {
            ITEMISED.serialize(writer)?;
        }
        (&self.items, &self.scans, &self.shared).serialize(writer)
    }
}

impl BorshDeserialize for Contents {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (salt, first) = <(Salt, u32)>::deserialize_reader(reader)?;
        let is_itemised = first == ITEMISED;
        let count = if is_itemised { u32::deserialize_reader(reader)? } else { first };
        Ok(Contents {
            salt,
            is_itemised,
            items: list_of(within(limits::PART_ITEMS, count)?, reader)?,
            scans: at_most::<{ limits::PART_SCANS }, _>(reader)?,
            shared: Shared::deserialize_reader(reader)?,
        })
    }
}

/// [`Contents`] that can no longer change. They are hashed and measured once, as they are decoded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    contents: Contents,
    digest: Digest,
    shared_digest: Digest,
    bytes: usize,
}

impl Part {
    /// Values and the shared facts enter its digest by theirs, so no byte is hashed twice.
    pub fn new(contents: Contents) -> Part {
        let shared_digest = contents.shared.digest();
        let digest = contents.digest_with(shared_digest);
        let bytes = borsh::object_length(&contents).expect("counting cannot fail");
        Part { contents, digest, shared_digest, bytes }
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn shared_digest(&self) -> Digest {
        self.shared_digest
    }

    /// Its size on the wire.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Only for a part whose items are in order.
    pub fn item(&self, key: &Key) -> Option<&Item> {
        self.place_of(key.as_str()).map(|place| &self.items[place])
    }

    /// Among a few, their lengths rule out nearly all.
    pub(crate) fn place_of(&self, key: &str) -> Option<usize> {
        match self.items.len() {
            ..=16 => self.items.iter().position(|item| item.key.as_str() == key),
            _ => self.items.binary_search_by(|item| item.key.as_str().cmp(key)).ok(),
        }
    }

    /// What an itemised part's digest is made of.
    pub(crate) fn leaves(&self) -> Vec<Digest> {
        self.leaves_with(self.shared_digest)
    }

    /// Whether the level at `ts` has parts of its form. If not, some replicas could not even decode it.
    pub fn may_exist(&self, charter: &Charter, ts: Timestamp) -> bool {
        !self.is_itemised || charter.level_at(ts) >= Level::THIRD
    }
}

impl Deref for Part {
    type Target = Contents;

    fn deref(&self) -> &Contents {
        &self.contents
    }
}

impl BorshSerialize for Part {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.contents.serialize(writer)
    }
}

impl BorshDeserialize for Part {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Contents::deserialize_reader(reader).map(Part::new)
    }
}
