//! What one shard sees of a transaction.

use std::io::{self, Read};
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::{Digest, Hasher, Item, Key, Scan, Shared, Write, limits};

/// Keeps a hash from confirming a guess at what it covers.
pub type Salt = [u8; 16];

/// A part that is still being put together.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Contents {
    pub salt: Salt,
    /// Strictly sorted by key.
    #[borsh(deserialize_with = "at_most::<{ limits::PART_ITEMS }, _>")]
    pub items: Vec<Item>,
    #[borsh(deserialize_with = "at_most::<{ limits::PART_SCANS }, _>")]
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
        let Contents { salt, items, scans, shared } = &contents;
        let mut hasher = Hasher::new("part");
        hasher.with(salt).with(&(items.len() as u64));
        for item in items {
            hasher.add(&(&item.key, &item.read, &item.quote));
            match &item.write {
                None => hasher.add(&0u8),
                Some(Write::Put(value)) if value.is_empty() => hasher.add(&4u8),
                Some(Write::Put(value)) => hasher.add(&(1u8, value.digest())),
                Some(Write::Delete) => hasher.add(&2u8),
                Some(Write::Add(amount)) => hasher.add(&(3u8, amount)),
            }
        }
        let shared_digest = shared.digest();
        let digest = hasher.with(scans).with(&shared_digest).finish();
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

    pub fn writes(&self) -> impl Iterator<Item = (&Key, &Write)> + Clone {
        self.items.iter().filter_map(|item| Some((&item.key, item.write.as_ref()?)))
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
