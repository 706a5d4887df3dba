//! Listing a table's records by one of its indexes.

use std::cmp::Ordering;
use std::collections::{BTreeSet, VecDeque};

use futures::future::try_join_all;
use ledgerline_protocol::{
    Charter, ColumnType, Epoch, Index, Key, KeyRange, ShardId, Value, limits,
};
use parking_lot::Mutex;

use super::places::{Columns, Stretch, by_value};
use crate::error::Error;

/// So many listings of snapshots can be paged through at once, with each row read only once.
const KEPT_LEFTOVERS: usize = 16;

/// A range of one index, across all shards.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    /// Such as `status.by_provider`.
    pub index: String,
    /// What the index's first columns must hold. They must give the right to read all that follows.
    pub leading: Vec<String>,
    /// Bounds on the [`place`](Listed::place). For the next page, give the last place as `after`.
    ///
    /// A bound may be only the first columns of a place, each of which is read by its type. A time or a word stands
    /// before the places that begin with it, and a number after them.
    pub after: Option<String>,
    pub through: Option<String>,
}

/// They are in the order of their places, column by column.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// The rest of the index's columns, joined by `/`.
    pub place: String,
    /// Of the record.
    pub key: Key,
}

impl Ord for Listed {
    fn cmp(&self, other: &Listed) -> Ordering {
        by_value(&self.place, &other.place).then_with(|| self.key.cmp(&other.key))
    }
}

impl PartialOrd for Listed {
    fn partial_cmp(&self, other: &Listed) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// What a page has read beyond its end, and what it has left unread.
pub(crate) struct Leftovers {
    next_page: Listing,
    rows: BTreeSet<Listed>,
    unread: Vec<(ShardId, Stretch)>,
}

/// Those of a client's latest pages, by their snapshots. Without them, each page would pass again all that lies before
/// a shard's next row.
#[derive(Default)]
pub(crate) struct KeptLeftovers(Mutex<VecDeque<(Epoch, Leftovers)>>);

impl KeptLeftovers {
    pub(crate) fn take(&self, snapshot: Epoch, page: &Listing) -> Option<Leftovers> {
        let mut kept = self.0.lock();
        let found = kept.iter().position(|(of, it)| *of == snapshot && it.next_page == *page)?;
        kept.remove(found).map(|(_, leftovers)| leftovers)
    }

    pub(crate) fn keep(&self, snapshot: Epoch, leftovers: Leftovers) {
        let mut kept = self.0.lock();
        kept.truncate(KEPT_LEFTOVERS - 1);
        kept.push_front((snapshot, leftovers));
    }
}

impl Listing {
    pub fn new(index: &str, leading: impl IntoIterator<Item: Into<String>>) -> Listing {
        let leading = leading.into_iter().map(Into::into).collect();
        Listing { index: index.to_owned(), leading, after: None, through: None }
    }

    fn is_past(&self, place: &str) -> bool {
        self.after.as_deref().is_some_and(|after| by_value(place, after).is_le())
    }

    fn is_beyond(&self, place: &str) -> bool {
        self.through.as_deref().is_some_and(|through| by_value(place, through).is_gt())
    }

    /// The bounds to send to a shard of `region`, unless it can hold none of the rows.
    ///
    /// A bound that names another region is the place of a record there, so all that leaves it is a time. One that names
    /// no region is the caller's own question, and stops short of the group.
    fn bounds_for(&self, index: &Index, region: &str) -> Option<[Option<String>; 2]> {
        let Some((region_at, group)) = index.regional_columns() else {
            return Some([self.after.clone(), self.through.clone()]);
        };
        let fixed = self.leading.len();
        let times =
            index.column_types().skip(fixed).take_while(|of| *of == ColumnType::Time).count();
        let before_group = group.iter().filter_map(|column| column.checked_sub(fixed)).min();
        let widened = |place: &String, end: char| {
            let mut columns = self.leading.iter().map(String::as_str).chain(place.split('/'));
            let kept = match columns.nth(region_at) {
                Some(named) => (named != region).then_some(times),
                None => before_group,
            };
            let Some(kept) = kept.filter(|kept| *kept < place.split('/').count()) else {
                return Some(place.clone());
            };
            let (cut, _) = place.match_indices('/').nth(kept.checked_sub(1)?)?;
            Some(format!("{}{end}", &place[..cut]))
        };
        // A `0` sorts just after a `/`.
        let bounds = [(&self.after, '/'), (&self.through, '0')];
        let is_elsewhere = self.leading.get(region_at).is_some_and(|it| it != region);
        (!is_elsewhere).then(|| bounds.map(|(place, end)| widened(place.as_ref()?, end)))
    }

    /// All that a first page may have to read. Each shard indexes its own records.
    fn stretches(
        &self,
        charter: &Charter,
        index: &Index,
        columns: &Columns,
    ) -> Vec<(ShardId, Stretch)> {
        let in_shard = |shard| {
            let [after, through] = self.bounds_for(index, &charter.shard(shard).region)?;
            Some(columns.between(after, through).into_iter().map(move |it| (shard, it)))
        };
        charter.shards().filter_map(in_shard).flatten().collect()
    }

    /// The first `limit` rows, and what the next page can start from. It reads each stretch that could hold one of
    /// them, until there is no such stretch. The `leftovers` must be of this page and of the same data.
    pub(crate) async fn merge<Scan: Future<Output = Result<Vec<(Key, Value)>, Error>>>(
        &self,
        charter: &Charter,
        limit: usize,
        leftovers: Option<Leftovers>,
        scan: impl Fn(KeyRange, usize) -> Scan,
    ) -> Result<(Vec<Listed>, Option<Leftovers>), Error> {
        let index = charter.index_named(&self.index)?;
        let typed = &self.as_in(index)?;
        let Some(last) = limit.checked_sub(1) else { return Ok((Vec::new(), None)) };
        let leading = &Vec::from_iter(typed.leading.iter().map(String::as_str));
        let (columns, scan) = (&Columns::of(index, leading.len()), &scan);
        let read = |(shard, stretch): (ShardId, Stretch), wanted| async move {
            let prefix = index.prefix(shard, leading);
            let [after, through] = [&stretch.after, &stretch.through]
                .map(|place| place.as_ref().map(|it| Key::from(format!("{prefix}{it}"))));
            let found = scan(KeyRange { prefix: prefix.into(), after, through }, wanted).await?;
            let stored_prefix = index.prefix(charter.ancestor_of(shard), leading);
            let found = Vec::from_iter(found.iter().map(|(row, _)| Listed {
                place: row.as_str()[stored_prefix.len()..].to_owned(),
                key: index.record(row),
            }));
            let rest = found.get(wanted - 1).map(|last| columns.rest_of(stretch, &last.place));
            Ok::<_, Error>((shard, found, rest.unwrap_or_default()))
        };

        let (mut rows, mut unread) = match leftovers {
            Some(Leftovers { rows, unread, .. }) => (rows, unread),
            None => (BTreeSet::new(), typed.stretches(charter, index, columns)),
        };
        // The shards whose bound had to be so wide that a whole read fell short of the page.
        let mut far_behind = BTreeSet::new();
        loop {
            unread.retain(|(_, it)| !it.after.as_ref().is_some_and(|it| typed.is_beyond(it)));
            let end = rows.iter().nth(last);
            let is_due =
                |(_, it): &mut (_, Stretch)| end.is_none_or(|end| it.may_precede(&end.place));
            let wanted = |shard| {
                if far_behind.contains(&shard) { limit.max(limits::SCAN_ROWS) } else { limit }
            };
            let due = unread.extract_if(.., is_due).map(|it| (wanted(it.0), it));
            let reads = Vec::from_iter(due.map(|(wanted, it)| read(it, wanted)));
            if reads.is_empty() {
                break;
            }
            for (shard, found, rest) in try_join_all(reads).await? {
                far_behind
                    .extend(found.last().filter(|it| typed.is_past(&it.place)).map(|_| shard));
                let is_wanted =
                    |it: &Listed| !typed.is_past(&it.place) && !typed.is_beyond(&it.place);
                rows.extend(found.into_iter().filter(is_wanted));
                unread.extend(rest.into_iter().map(|it| (shard, it)));
            }
        }
        let page = Vec::from_iter(std::iter::from_fn(|| rows.pop_first()).take(limit));
        let leftovers = page.get(last).map(|last| Leftovers {
            next_page: Listing { after: Some(last.place.clone()), ..self.clone() },
            rows,
            unread,
        });
        Ok((page, leftovers))
    }
}

#[cfg(test)]
mod tests;
