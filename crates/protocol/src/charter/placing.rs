//! Which table and shard hold a key, a range, or what a feed follows.

use super::Charter;
use crate::table::{Location, Origin, Segments, Table};
use crate::{Digest, Hasher, Key, KeyRange, Scope, ShardId, TableId, Violation, limits};

/// How much longer than a key a bound on an index may be: a listing puts a place from one shard's index behind
/// every other shard's number.
const SHARD_DIGITS: usize = u16::MAX.ilog10() as usize;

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
        let location = self.locate_prefix(key, neighbour)?;
        let is_whole = location.segments.count() == location.table.segments();
        is_whole.then_some(location).ok_or(Violation::BadKey)
    }

    pub fn locate_range<'a>(&'a self, range: &'a KeyRange) -> Result<Location<'a>, Violation> {
        let prefix = range.prefix.as_str().strip_suffix('/').ok_or(Violation::BadRange)?;
        let location = self.locate_prefix(prefix, None).map_err(|violation| {
            if violation == Violation::BadKey { Violation::BadRange } else { violation }
        })?;
        let slack = if location.table.origin == Origin::Index { SHARD_DIGITS } else { 0 };
        let mut bounds = range.after.iter().chain(&range.through);
        bounds.clone().try_for_each(|bound| self.require_pseudonyms_in(bound.as_str()))?;
        let valid = location.segments.count() < location.table.segments()
            && !location.kind().is_counter()
            && bounds.all(|bound| bound.as_str().len() <= limits::KEY_BYTES + slack);
        valid.then_some(location).ok_or(Violation::BadRange)
    }

    /// What a feed follows: a table's name, and then any number of its segments, with or without a
    /// slash at the end. Unlike a range, it may span shards.
    pub fn scope<'a>(&'a self, prefix: &'a str) -> Result<Scope<'a>, Violation> {
        let prefix = Scope::stem(prefix);
        let segments = Segments::of(prefix)?;
        let ((_, table), count) = (self.table_of(&segments)?, segments.count());
        if count > table.segments() {
            return Err(Violation::BadKey);
        }
        let ancestors = match (self.locate_prefix(prefix, None), table.region) {
            (Ok(location), _) => vec![self.ancestor_of(location.ancestor)],
            (_, Some(place)) if place < count => self.shards_in(segments.get(place))?.to_vec(),
            _ if table.everywhere => vec![ShardId(0)],
            (_, None) if table.origin != Origin::Index => self.founding_shards().to_vec(),
            _ => self.shards.clone(),
        };
        // Each shard has all of a table that is kept everywhere, and would tell the same changes again.
        let line_of = |shard| if table.everywhere { shard } else { self.ancestor_of(shard) };
        let shards = self.shards().filter(|it| ancestors.contains(&line_of(*it))).collect();
        Ok(Scope { prefix, shards, table })
    }

    fn shards_in(&self, region: &str) -> Result<&[ShardId], Violation> {
        let found = self.regions.iter().find(|(name, _)| name == region);
        Ok(&found.ok_or(Violation::UnknownRegion)?.1)
    }

    pub fn is_index_row(&self, key: &Key) -> bool {
        self.table_named_in(key.as_str()).is_some_and(|table| table.origin == Origin::Index)
    }

    /// Whether a key or a prefix is of a table that [follows from another](Location::is_derived), if it is of any.
    pub fn names_derived_table(&self, text: &str) -> Option<bool> {
        self.table_named_in(text).map(|table| table.origin != Origin::Listed)
    }

    fn table_named_in(&self, text: &str) -> Option<&Table> {
        let id = self.table_ids.get(text.split('/').next()?)?;
        Some(&self.tables[usize::from(id.0)])
    }

    /// A range's bound need not be a key, but replicas see it too.
    pub fn require_pseudonyms_in(&self, bound: &str) -> Result<(), Violation> {
        let segment = |place| bound.split('/').nth(place).unwrap_or_default();
        self.table_named_in(bound).map_or(Ok(()), |table| table.require_pseudonyms(segment))
    }

    #[inline]
    fn table_of(&self, segments: &Segments) -> Result<(TableId, &Table), Violation> {
        let id = *self.table_ids.get(segments.get(0)).ok_or(Violation::UnknownTable)?;
        let table = &self.tables[usize::from(id.0)];
        table.require_pseudonyms(|place| segments.get(place))?;
        Ok((id, table))
    }

    /// Places the leading segments of a key.
    #[inline(always)]
    fn locate_prefix<'a>(
        &'a self,
        text: &'a str,
        neighbour: Option<&Location>,
    ) -> Result<Location<'a>, Violation> {
        let segments = Segments::of(text)?;
        let (table_id, table) = self.table_of(&segments)?;
        if table.group.iter().chain(&table.region).any(|place| *place >= segments.count()) {
            return Err(Violation::BadKey);
        }

        let hash = |places: &[usize]| {
            let mut group = Hasher::new("group");
            places.iter().for_each(|place| group.add(segments.get(*place)));
            let Digest(bytes) = group.finish();
            (
                u64::from_le_bytes(bytes.as_chunks().0[0]),
                u128::from_le_bytes(bytes.as_chunks().0[1]),
            )
        };
        let (ancestor, shard) = if table.origin == Origin::Index {
            let named = segments.get(1).parse().ok().map(ShardId).filter(|it| self.has_shard(*it));
            let named = named.ok_or(Violation::BadKey)?;
            // A row is where its record is. A range is asked of the shard that it names.
            let may_have_moved =
                self.children_of(named).next().is_some() && segments.count() == table.segments();
            (
                named,
                if may_have_moved {
                    self.descend(named, hash(&table.records_group).1)
                } else {
                    named
                },
            )
        } else if let Some(neighbour) = neighbour.filter(|it| it.is_in_group(table, &segments)) {
            (neighbour.ancestor, neighbour.shard)
        } else {
            let candidates = match table.region {
                None => self.founding_shards(),
                Some(place) => self.shards_in(segments.get(place))?,
            };
            let (draw, bits) = hash(&table.group);
            let ancestor = candidates[(draw % candidates.len() as u64) as usize];
            (ancestor, self.descend(ancestor, bits))
        };
        Ok(Location { shard, ancestor, table_id, table, segments })
    }
}
