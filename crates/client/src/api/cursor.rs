//! Where a change feed has got to, in a form that can be kept.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use ledgerline_protocol::{
    Charter, Digest, Epoch, Hasher, Place, ShardId, Timestamp, decode, encode,
};

use crate::error::Error;

/// Enough to catch a mistake. A cursor is no credential: replicas check every page's asker.
const CHECK_BYTES: usize = 8;

type Check = [u8; CHECK_BYTES];

fn shorten(digest: Digest) -> Check {
    digest.0.as_chunks().0[0]
}

/// A place in one member's feed of one prefix. Keep it as text, and parse it to resume.
///
/// It belongs to no process, connection or replica. It can name keys that its member may read, so
/// keep it as privately as those.
#[derive(Clone, PartialEq, Eq)]
pub struct Cursor {
    /// Stands for the consortium, the member and the prefix.
    feed: Check,
    pub(crate) places: BTreeMap<ShardId, Place>,
    /// A cursor that has yet to move has none, and nor may an earlier release's.
    pub(crate) note: Option<Narrowed>,
}

/// When a feed last moved while its member could read less of the prefix than it once could, if it ever did.
pub(crate) type Narrowed = Option<Timestamp>;

impl Cursor {
    pub(crate) fn new(feed: Digest, places: BTreeMap<ShardId, Place>) -> Cursor {
        Cursor { feed: shorten(feed), places, note: None }
    }

    pub(crate) fn is_of(&self, feed: Digest) -> bool {
        self.feed == shorten(feed) && !self.places.is_empty()
    }

    pub(crate) fn epochs(&self) -> impl Iterator<Item = Epoch> {
        self.places.values().map(|place| place.epoch)
    }

    pub(crate) fn is_within(&self, shards: &[ShardId]) -> bool {
        self.places.keys().all(|it| shards.contains(it))
    }

    /// Gives a place to each of `shards` that was born empty and has none, and returns those. A feed hears of a shard before it
    /// passes that one's birth, so it can be further on only if it began there.
    pub(crate) fn take_in(&mut self, shards: &[ShardId], charter: &Charter) -> Vec<ShardId> {
        let reached = self.epochs().min().unwrap_or_default();
        let new = Vec::from_iter(
            shards
                .iter()
                .copied()
                .filter(|it| !self.places.contains_key(it) && charter.ancestor_of(*it) == *it),
        );
        let place = |shard| Place::start_of(charter.first_epoch(shard).max(reached));
        self.places.extend(new.iter().map(|shard| (*shard, place(*shard))));
        new
    }

    /// Copies the place of `shard` to its descendants in this version that have none, and returns those. A page has
    /// only the keys that are its shard's by its last epoch, so they must tell the rest, from the history that they inherit.
    pub(crate) fn split(
        &mut self,
        shard: ShardId,
        shards: &[ShardId],
        charter: &Charter,
    ) -> Vec<ShardId> {
        let mut line = vec![shard];
        for child in shards {
            let is_heir = charter.terms().parent_of(*child).is_some_and(|it| line.contains(&it));
            if is_heir && !self.places.contains_key(child) {
                self.places.insert(*child, self.places[&shard].clone());
                line.push(*child);
            }
        }
        line.split_off(1)
    }

    /// The least epoch through which `shard` may be asked. Any earlier page would have keys that another place is for.
    pub(crate) fn floor(&self, shard: ShardId, charter: &Charter) -> Epoch {
        let parted = charter.children_of(shard).filter(|it| self.places.contains_key(it));
        let births = parted.chain([shard]).map(|it| charter.first_epoch(it));
        births.fold(self.places[&shard].epoch, Epoch::max)
    }
}

/// A cursor that was damaged in storage must not pass for another place, and skip changes.
fn checksum(domain: &'static str, body: &[u8]) -> Check {
    shorten(Hasher::new(domain).with(body).finish())
}

pub(super) fn write_checked(
    formatter: &mut fmt::Formatter<'_>,
    domain: &'static str,
    body: &[u8],
) -> fmt::Result {
    write!(formatter, "{}{}", hex::encode(checksum(domain, body)), hex::encode(body))
}

pub(super) fn read_checked(domain: &'static str, text: &str) -> Result<Vec<u8>, Error> {
    let bytes = hex::decode(text).map_err(|_| Error::BadCursor)?;
    let checked = bytes.split_first_chunk().filter(|(it, body)| **it == checksum(domain, body));
    Ok(checked.ok_or(Error::BadCursor)?.1.to_vec())
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut body = encode(&(self.feed, &self.places));
        body.extend(self.note.iter().flat_map(encode));
        write_checked(formatter, "cursor", &body)
    }
}

/// Leaves out the keys, so that it is safe to log.
impl fmt::Debug for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let epochs = self.places.iter().map(|(shard, place)| (shard.0, place.epoch.0));
        formatter.debug_map().entries(epochs).finish()
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Cursor, Error> {
        let body = &read_checked("cursor", text)?;
        let noted = |(feed, places, note)| Cursor { feed, places, note: Some(note) };
        let plain = decode(body).map(|(feed, places)| Cursor { feed, places, note: None });
        plain.or_else(|_| decode(body).map(noted)).or(Err(Error::BadCursor))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_survives_as_text_and_no_damaged_one_parses() {
        let inside = Place { epoch: Epoch(7), after: Some("claim/r0/p1".into()) };
        let places = [(ShardId(0), Place::start_of(Epoch(9))), (ShardId(1), inside)];
        let cursor = Cursor::new(Digest([3; 32]), places.into());
        let text = cursor.to_string();
        for narrowed in [None, Some(Timestamp(5))] {
            let noted = Cursor { note: Some(narrowed), ..cursor.clone() };
            assert_eq!(noted.to_string().parse(), Ok(noted));
        }
        assert_eq!(text.parse(), Ok(cursor));
        for place in 0..text.len() {
            let other = if &text[place..=place] == "0" { "1" } else { "0" };
            let changed = [&text[..place], other, &text[place + 1..]].concat();
            assert_eq!(changed.parse::<Cursor>(), Err(Error::BadCursor));
            assert_eq!(text[..place].parse::<Cursor>(), Err(Error::BadCursor));
        }
    }
}
