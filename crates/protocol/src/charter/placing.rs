//! Which table and shard hold a key, a range, or what a feed follows.

use super::Charter;
use crate::table::{Location, Origin, Segments};
use crate::{Hasher, Key, KeyRange, Scope, ShardId, TableId, Violation, limits};

impl Charter {
    pub fn locate<'a>(&'a self, key: &'a Key) -> Result<Location<'a>, Violation> {
        self.locate_text(key.as_str())
    }

    pub(crate) fn locate_text<'a>(&'a self, key: &'a str) -> Result<Location<'a>, Violation> {
        self.locate_near(key, None)
    }

    /// Saves a hash if `key` is in the same group as its `neighbour`, as most keys of a part are.
    pub(crate) fn locate_near<'a>(
        &'a self,
        key: &'a str,
        neighbour: Option<&Location>,
    ) -> Result<Location<'a>, Violation> {
        let (location, segments) = self.locate_segments(key, neighbour)?;
        (segments == location.table.segments()).then_some(location).ok_or(Violation::BadKey)
    }

    pub fn locate_range<'a>(&'a self, range: &'a KeyRange) -> Result<Location<'a>, Violation> {
        let prefix = range.prefix.as_str().strip_suffix('/').ok_or(Violation::BadRange)?;
        let (location, segments) = self.locate_segments(prefix, None).map_err(|violation| {
            if violation == Violation::BadKey { Violation::BadRange } else { violation }
        })?;
        let mut bounds = range.after.iter().chain(&range.through);
        let valid = segments < location.table.segments()
            && !location.kind().is_counter()
            && bounds.all(|bound| bound.as_str().len() <= limits::KEY_BYTES);
        valid.then_some(location).ok_or(Violation::BadRange)
    }

    /// What a feed follows: a table's name, and then any number of its segments, with or without a
    /// slash at the end. Unlike a range, it may span shards.
    pub fn scope<'a>(&'a self, prefix: &'a str) -> Result<Scope<'a>, Violation> {
        let prefix = prefix.strip_suffix('/').unwrap_or(prefix);
        let (number, segments, count) = self.split(prefix)?;
        let table = &self.tables[number];
        if count > table.segments() {
            return Err(Violation::BadKey);
        }
        let shards = match (self.locate_segments(prefix, None), table.region) {
            (Ok((location, _)), _) => vec![location.shard],
            (_, Some(place)) if place < count => self.shards_in(segments[place])?.to_vec(),
            // Each shard has all of it, and would tell the same changes again.
            _ if table.everywhere => vec![ShardId(0)],
            _ => self.shards.clone(),
        };
        Ok(Scope { prefix, shards, table })
    }

    fn shards_in(&self, region: &str) -> Result<&[ShardId], Violation> {
        let found = self.regions.iter().find(|(name, _)| name == region);
        Ok(&found.ok_or(Violation::UnknownRegion)?.1)
    }

    /// The number of the table that `text` begins with, its segments, and how many there are.
    fn split<'a>(&self, text: &'a str) -> Result<(usize, Segments<'a>, usize), Violation> {
        if text.len() > limits::KEY_BYTES {
            return Err(Violation::TooLarge);
        }
        let mut segments = [""; limits::KEY_SEGMENTS];
        let (mut count, mut start) = (0, 0);
        for end in memchr::memchr_iter(b'/', text.as_bytes()).chain([text.len()]) {
            let room = segments.get_mut(count).filter(|_| start < end);
            *room.ok_or(Violation::BadKey)? = &text[start..end];
            (count, start) = (count + 1, end + 1);
        }
        // Unlike `any`, this looks at many bytes at once.
        if text.bytes().fold(false, |found, byte| found | byte.is_ascii_control()) {
            return Err(Violation::BadKey);
        }
        let number = self.tables.iter().position(|table| table.name == segments[0]);
        Ok((number.ok_or(Violation::UnknownTable)?, segments, count))
    }

    /// Places the leading segments of a key, and counts them.
    fn locate_segments<'a>(
        &'a self,
        text: &'a str,
        neighbour: Option<&Location>,
    ) -> Result<(Location<'a>, usize), Violation> {
        let (number, segments, count) = self.split(text)?;
        let table = &self.tables[number];
        if table.group.iter().chain(&table.region).any(|place| *place >= count) {
            return Err(Violation::BadKey);
        }

        let shard = if table.origin == Origin::Index {
            let named = segments[1].parse().ok().map(ShardId).filter(|it| self.has_shard(*it));
            named.ok_or(Violation::BadKey)?
        } else if let Some(neighbour) = neighbour.filter(|it| it.is_in_group(table, &segments)) {
            neighbour.shard
        } else {
            let candidates = match table.region {
                None => &self.shards[..],
                Some(place) => self.shards_in(segments[place])?,
            };
            let mut group = Hasher::new("group");
            table.group.iter().for_each(|place| group.add(segments[*place]));
            let draw = u64::from_le_bytes(group.finish().0.as_chunks().0[0]);
            candidates[(draw % candidates.len() as u64) as usize]
        };
        Ok((Location { shard, table_id: TableId(number as u16), table, segments }, count))
    }
}
