//! Listing a table's records by one of its indexes.

use std::iter::repeat_with;

use futures::future::try_join_all;
use ledgerline_protocol::{Charter, Index, Key, KeyRange, ShardId, Value};

use super::transaction::Transaction;
use crate::error::Error;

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

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Listed {
    /// The rest of the index's columns, joined by `/`. A listing is in this order.
    pub place: String,
    /// Of the record.
    pub key: Key,
}

/// What has been read of one shard's rows, and not yet listed.
#[derive(Default)]
struct Unlisted {
    rows: Vec<Listed>,
    is_all: bool,
}

/// What a page has read beyond its end. Without it, each page would pass again all that lies before a shard's next row.
pub(super) struct Leftovers {
    next_page: Listing,
    shards: Vec<Unlisted>,
}

impl Listing {
    pub fn new(index: &str, leading: impl IntoIterator<Item: Into<String>>) -> Listing {
        let leading = leading.into_iter().map(Into::into).collect();
        Listing { index: index.to_owned(), leading, after: None, through: None }
    }

    fn admits(&self, place: &str) -> bool {
        self.after.as_deref().is_none_or(|after| after < place)
            && self.through.as_deref().is_none_or(|through| place <= through)
    }

    /// The bounds to send to a shard of `region`, unless it can hold none of the rows. A place ends in its record's
    /// key, which must stay in its own region, so others get wider bounds that stop short of the group.
    fn bounds_for(&self, index: &Index, region: &str) -> Option<[Option<String>; 2]> {
        let Some((region_at, group)) = index.regional_columns() else {
            return Some([self.after.clone(), self.through.clone()]);
        };
        let fixed = self.leading.len();
        let kept = group.iter().filter_map(|column| column.checked_sub(fixed)).min();
        let widened = |place: &String, end: &str| {
            let mut columns = self.leading.iter().map(String::as_str).chain(place.split('/'));
            match kept.filter(|kept| *kept < place.split('/').count()) {
                Some(kept) if columns.nth(region_at) != Some(region) => {
                    place.split_inclusive('/').take(kept).chain([end]).collect()
                }
                _ => place.clone(),
            }
        };
        let bounds = [(&self.after, ""), (&self.through, "\u{10ffff}")];
        let is_elsewhere = self.leading.get(region_at).is_some_and(|it| it != region);
        (!is_elsewhere)
            .then(|| bounds.map(|(place, end)| place.as_ref().map(|it| widened(it, end))))
    }

    /// Each shard indexes its own records, so this merges the first `limit` rows of every shard. It uses and
    /// replaces the `leftovers`, which must be of the same data.
    pub(super) async fn merge<Scan: Future<Output = Result<Vec<(Key, Value)>, Error>>>(
        &self,
        charter: &Charter,
        limit: usize,
        leftovers: &mut Option<Leftovers>,
        scan: impl Fn(KeyRange) -> Scan,
    ) -> Result<Vec<Listed>, Error> {
        let index = charter.index_named(&self.index)?;
        let typed = &self.as_in(index)?;
        let leading: Vec<&str> = typed.leading.iter().map(String::as_str).collect();
        let (leading, scan) = (&leading, &scan);
        let from_shard = |(shard, mut read): (ShardId, Unlisted)| async move {
            let Some([after, through]) = typed.bounds_for(index, &charter.shard(shard).region)
            else {
                return Ok(read);
            };
            let prefix = index.prefix(shard, leading);
            let after = read.rows.last().map(|last| last.place.clone()).or(after);
            let [mut after, through] =
                [after, through].map(|place| place.map(|it| Key::from(format!("{prefix}{it}"))));
            let stored_prefix = index.prefix(charter.ancestor_of(shard), leading);
            while !read.is_all && read.rows.len() < limit {
                let range =
                    KeyRange { prefix: prefix.as_str().into(), after, through: through.clone() };
                let page = Vec::from_iter(scan(range).await?.iter().map(|(row, _)| Listed {
                    place: row.as_str()[stored_prefix.len()..].to_owned(),
                    key: index.record(row),
                }));
                after = page.get(limit - 1).map(|last| format!("{prefix}{}", last.place).into());
                read.rows.extend(page.into_iter().filter(|it| typed.admits(&it.place)));
                read.is_all = after.is_none();
            }
            Ok::<_, Error>(read)
        };
        let earlier = leftovers.take().filter(|it| it.next_page == *self).into_iter();
        let earlier = earlier.flat_map(|it| it.shards).chain(repeat_with(Unlisted::default));
        let mut shards =
            try_join_all(charter.shards().zip(earlier).map(from_shard).collect::<Vec<_>>()).await?;
        let mut listed = Vec::from_iter(shards.iter().flat_map(|it| it.rows.clone()));
        listed.sort_unstable();
        listed.truncate(limit);
        *leftovers = listed.last().filter(|_| listed.len() == limit).map(|last| {
            for Unlisted { rows, .. } in &mut shards {
                *rows = rows.split_off(rows.partition_point(|it| it <= last));
            }
            Leftovers {
                next_page: Listing { after: Some(last.place.clone()), ..self.clone() },
                shards,
            }
        });
        Ok(listed)
    }
}

impl Transaction {
    /// The first `limit` records of a listing, as they were before this transaction's own writes.
    ///
    /// It scans every shard, and conflicts if anyone changes what was scanned. A report should use a
    /// [`Snapshot`](crate::Snapshot), which holds up no one.
    pub async fn list(&self, listing: &Listing, limit: usize) -> Result<Vec<Listed>, Error> {
        let charter = self.client().link().placing();
        self.view.rw_set().listed_across.insert(charter.shards().len());
        listing.merge(charter, limit, &mut None, |range| self.scan(range, limit)).await
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use ledgerline_protocol::{Kind, TableTerms, Terms};

    use super::*;

    #[tokio::test]
    async fn a_bound_is_read_by_the_type_of_its_column() {
        let toml = r#"[[tables]]
            pattern = "t/{id}"
            kind = "record"
            group = ["id"]
            read = ["anyone"]
            write = ["anyone"]
            fields = { n = "number" }
            indexes = { n = "{n}/{time}", time = "{time}", last = "{id}/{n}" }"#;
        let tables = TableTerms::from_toml(toml).unwrap();
        let charter = &Charter::new(Terms { tables, ..ledgerline_samples::terms() }).unwrap();
        // Each was written so many minutes into 2030.
        let rows = [9, 10, 11, 100, 101].into_iter().flat_map(|n: u64| {
            let written = ledgerline_protocol::Timestamp((1_893_456_000 + 60 * n) * 1_000_000);
            charter
                .index_rows(&format!("t/{n}").into(), written, format!("n={n}").as_bytes())
                .unwrap()
        });
        let rows = &std::collections::BTreeSet::from_iter(rows);
        let scan = |range: KeyRange| async move {
            let found = rows.iter().filter(|row| range.contains(row.as_str()));
            Ok(found.map(|row| (row.clone(), Value::from(""))).collect())
        };
        let listed = async |index, leading: &[&str], bounds: [&str; 2]| {
            let [after, through] = bounds.map(|it| (!it.is_empty()).then(|| it.to_owned()));
            let listing = Listing { after, through, ..Listing::new(index, leading.to_vec()) };
            let page = listing.merge(charter, 9, &mut None, scan).await?;
            Ok::<_, Error>(Vec::from_iter(page.iter().map(|it| &it.key.as_str()[2..])).join(" "))
        };
        for (index, leading, bounds, expected) in [
            ("t.n", &[][..], ["10", "100"], "11 100"),
            ("t.n", &[], ["100", ""], "101"),
            (
                "t.n",
                &[],
                ["C10/2030-01-01T00:10:00Z/10", "D100/2030-01-01T01:40:00Z/100"],
                "11 100",
            ),
            ("t.n", &[], ["10/2030-01-01T01:10:00+01:00", "011"], "10 11"),
            ("t.n", &["010"], ["2030", "2030-02"], "10"),
            ("t.last", &["10"], ["9", "10"], "10"),
            ("t.last", &["10"], ["10", ""], ""),
            ("t.time", &[], ["2030-01-01T09:10:00+09:00", "2029-12-31T20:40:00.5-05:00"], "10 11"),
            ("t.time", &[], ["2030-01-01T01:40Z", ""], "100 101"),
            ("t.time", &[], ["", "20300101"], ""),
            ("t.time", &[], ["2030-01-01T01:41Z", "9999-12-31"], "101"),
            ("t.time", &[], ["9999-12-31T23:59:59-05:00", ""], ""),
            ("t.time", &["2030-01-01T01:09:00+01:00"], ["", ""], "9"),
        ] {
            assert_eq!(listed(index, leading, bounds).await.unwrap(), expected, "{bounds:?}");
        }
        for (index, leading, bound) in [
            ("t.n", &[][..], "-1"),
            ("t.n", &[], "1.5"),
            ("t.n", &[], "B10"),
            ("t.n", &["ten"], ""),
            ("t.last", &["10", "10"], ""),
            ("t.time", &[], "31/12/2020"),
            ("t.time", &[], "2020/12/31"),
            ("t.time", &[], "2030-01-01T09:00:00"),
            ("t.time", &[], "1893456000"),
            ("t.time", &["2030-01-01"], ""),
        ] {
            let refused = listed(index, leading, ["", bound]).await;
            assert!(matches!(refused, Err(Error::BadBound(_))), "{leading:?} {bound}");
        }
    }

    #[tokio::test]
    async fn pages_miss_nothing_and_tell_no_shard_of_another_regions_group() {
        let mut table = TableTerms::new("t/{region}/{group}/{id}", Kind::Record, &["group"]);
        table.indexes = [("a".into(), "{id}".into()), ("b".into(), "{group}".into())].into();
        let tables = vec![table.in_region("region")];
        let charter = &Charter::new(Terms { tables, ..ledgerline_samples::terms() }).unwrap();
        let keys =
            (0..12).map(|it| Key::from(format!("t/r{0}/{1}of{0}/{2}", it % 2, it / 4, it / 2 % 2)));
        let rows = keys.flat_map(|key| charter.index_rows(&key, Default::default(), b"").unwrap());
        let rows = &std::collections::BTreeSet::from_iter(rows);
        let scan = |limit| {
            move |range: KeyRange| async move {
                let own = format!("of{}", charter.locate_range(&range).unwrap().shard.0);
                let mut bounds = range.after.iter().chain(&range.through).map(Key::as_str);
                assert!(bounds.all(|it| it.contains(&own) || !it.contains("of")));
                let found = rows.iter().filter(|row| range.contains(row.as_str())).take(limit);
                Ok(found.map(|row| (row.clone(), Value::from(""))).collect())
            }
        };
        for index in ["t.a", "t.b"] {
            let whole = Listing::new(index, [""; 0]);
            let all = whole.merge(charter, 99, &mut None, scan(99)).await.unwrap();
            for limits in [[1, 1], [2, 5], [3, 1], [6, 6]] {
                let (mut listed, mut leftovers, read) = (Vec::<Listed>::new(), None, Cell::new(0));
                for limit in limits.into_iter().cycle() {
                    let counted = async |range| {
                        scan(limit)(range)
                            .await
                            .inspect(|it: &Vec<_>| read.update(|sum| sum + it.len()))
                    };
                    let next = Listing {
                        after: listed.last().map(|it| it.place.clone()),
                        ..whole.clone()
                    };
                    let page = next.merge(charter, limit, &mut leftovers, counted).await.unwrap();
                    listed.extend_from_slice(&page);
                    if page.len() < limit {
                        break;
                    }
                }
                assert_eq!((&listed, read.get()), (&all, all.len()), "each row is read once");
            }
            for (first, last) in
                (0..12).flat_map(|first| (first..12).map(move |last| (first, last)))
            {
                let [after, through] = [first, last].map(|it| Some(all[it].place.clone()));
                let page = Listing { after, through, ..whole.clone() }
                    .merge(charter, 2, &mut None, scan(2))
                    .await;
                assert_eq!(page.unwrap(), all[first + 1..=last.min(first + 2)]);
            }
        }
    }
}
