//! Checks each page of a change feed that a client believes against what really committed.

use std::collections::BTreeMap;

use ledgerline_protocol::{
    Authorship, Change, FeedPage, FeedQuery, Kind, Level, MemberId, Op, Place, Write,
};

use super::Auditor;

/// Where a place falls among changes.
fn order(place: &Place) -> (u64, &str) {
    (place.epoch.0, place.after.as_ref().map_or("", |key| key.as_str()))
}

impl Auditor {
    /// The page must move on, stay within what was asked, and hold exactly the changes up to where
    /// it ends. Pages that follow each other then miss nothing and repeat nothing.
    pub fn paged(&self, asker: MemberId, query: &FeedQuery, page: &FeedPage) {
        let (from, next) = (order(&query.from), order(&page.next));
        let end = query.through.min(self.sealed(query.shard)).0 + 1;
        assert!(from < next && next <= (end, ""), "{query:?} was told to go on at {next:?}");

        let mut due = self.changes(asker, query);
        due.retain(|change| {
            let place = (change.epoch.0, change.key.as_str());
            from < place && place <= next
        });
        assert_eq!(page.changes, due, "a page for {query:?} is not what committed");
    }

    /// All that the asker may ever learn of the query's shard and prefix.
    fn changes(&self, asker: MemberId, query: &FeedQuery) -> Vec<Change> {
        let prefix = format!("{}/", query.prefix.as_str().trim_end_matches('/'));
        let mut changes = BTreeMap::new();
        let mut committed = Vec::from_iter(self.cases().filter(|case| case.is_committed()));
        committed.sort_by_key(|case| case.header.stamp());
        for case in committed {
            let by = Authorship { stamp: case.header.stamp(), author: case.header.author() };
            let epoch = self.charter.epoch_of(case.header.ts());
            let parts = case.parts.values().filter(|part| part.charter_record().is_none());
            for (key, write) in
                parts.flat_map(|part| part.writes()).filter(|_| epoch <= query.through)
            {
                let location =
                    self.charter.placing_in(query.through).locate(key).expect("it committed");
                let record = match (location.kind(), write) {
                    (Kind::WriteOnce, Write::Put(value)) => {
                        Some((case.header.stamp(), value.clone()))
                    }
                    _ => None,
                };
                let op = match write {
                    _ if self.charter.level_at(case.header.ts()) < Level::THIRD => None,
                    Write::Put(_) => Some(Op::Put(by)),
                    Write::Delete => Some(Op::Delete(by)),
                    Write::Add(_) => Some(Op::Add),
                };
                if format!("{key}/").starts_with(&prefix)
                    && location.is_in(query.shard)
                    && location.may_read(self.charter.member(asker))
                {
                    changes.insert((epoch, key), Change { key: key.clone(), epoch, record, op });
                }
            }
        }
        changes.into_values().collect()
    }
}
