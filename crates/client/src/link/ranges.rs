//! Reading one page of a range, in as many pieces as it takes.

use std::sync::Arc;

use ledgerline_protocol::{Answer, KeyRange, Refusal, Row, Scan, Target, limits, scan_version};

use super::reading::Reading;
use super::shared::Link;
use crate::error::Error;

/// The start of a scanned range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RangeRead {
    /// The range of which `rows` are all the records.
    pub range: KeyRange,
    pub rows: Vec<Row>,
    /// Whether the range that was asked for goes on past this one.
    pub more: bool,
}

impl RangeRead {
    /// Whether it takes another page to get the first `limit` records.
    pub fn is_short_of(&self, limit: usize) -> bool {
        self.more && self.rows.len() < limit
    }

    /// What is still to be read of the range that was `asked` for.
    pub(crate) fn rest_of(&self, asked: KeyRange) -> Option<KeyRange> {
        self.more.then(|| KeyRange { after: self.range.through.clone(), ..asked })
    }

    /// Ends at the row that fills a page which began with `earlier` rows, as a replica would. Says whether one does.
    fn end_where_full(&mut self, earlier: &[Row], limit: usize) -> bool {
        let mut bytes: usize = earlier.iter().map(|row| row.value.len()).sum();
        let fills = |(row, count): (&Row, usize)| {
            bytes += row.value.len();
            count == limit || bytes > limits::SCAN_BYTES
        };
        let Some(last) = self.rows.iter().zip(earlier.len() + 1..).position(fills) else {
            return false;
        };
        self.more |= last + 1 < self.rows.len();
        if self.more {
            self.rows.truncate(last + 1);
            self.range.through = Some(self.rows[last].key.clone());
        }
        true
    }
}

impl Link {
    /// The first page of a range, and its pieces, each of which a replica can confirm in one go. There are several
    /// only if very many keys without a record lie in the way.
    pub async fn fetch_range(
        self: &Arc<Self>,
        range: KeyRange,
        limit: usize,
        reading: &Reading,
    ) -> Result<(RangeRead, Vec<Scan>), Error> {
        // A real name sorts elsewhere than its pseudonym, so it is no bound, although it would not be sent.
        self.learn_charter_by(reading.deadline).await?;
        let mut bounds = range.after.iter().chain(&range.through);
        bounds.try_for_each(|bound| self.placing().require_pseudonyms_in(bound.as_str()))?;
        // The index rows of a split's child name its ancestor, so the last of a page lies outside the prefix.
        let is_of_index = self.charter().is_index_row(&range.prefix);
        let asked = if is_of_index { range } else { range.within_prefix() };
        let ask = |range: KeyRange, limit: usize| async move {
            // A snapshot holds up no one, so it goes on for as long as it gets further.
            let renewed = reading.at.map(|at| Reading::outside_call(Some(at)));
            let target = Target::Range { range: range.into(), limit: limit as u32 };
            self.read(target, renewed.as_ref().unwrap_or(reading)).await
        };
        read_page(asked, limit.clamp(1, limits::SCAN_ROWS), ask).await
    }
}

async fn read_page<Asking: Future<Output = Result<Answer, Error>>>(
    asked: KeyRange,
    limit: usize,
    ask: impl Fn(KeyRange, usize) -> Asking,
) -> Result<(RangeRead, Vec<Scan>), Error> {
    let (mut range, mut page, mut pieces) = (asked.clone(), Vec::new(), Vec::new());
    loop {
        let (rows, more) = match ask(range.clone(), limit - page.len()).await? {
            Answer::Rows { rows, more } => (rows, more),
            Answer::Unfinished { through } => {
                range.through = Some(through);
                continue;
            }
            _ => return Err(Refusal::Invalid.into()),
        };
        let stopped_at = rows.last().filter(|_| more).map(|last| last.key.clone());
        range.through = stopped_at.or(range.through);
        let mut piece = RangeRead { more: range.through != asked.through, range, rows };
        let is_full = piece.end_where_full(&page, limit);
        let RangeRead { range: covered, rows, more } = piece;
        let through = covered.through.clone();
        pieces.push(Scan { range: covered, version: scan_version(&rows) });
        page.extend(rows);
        if is_full || !more {
            return Ok((
                RangeRead { range: KeyRange { through, ..asked }, rows: page, more },
                pieces,
            ));
        }
        range = KeyRange { after: through, ..asked.clone() };
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use ledgerline_protocol::{Key, Stamp, Value};

    use super::*;

    /// Keys in order, of which only some have a record.
    struct Shard(Vec<(Key, Option<Value>)>);

    impl Shard {
        /// As a replica that can pass so many `keys` would.
        fn answer(&self, range: &KeyRange, limit: usize, keys: usize) -> Answer {
            let inside = Vec::from_iter(self.0.iter().filter(|it| range.contains(it.0.as_str())));
            let (mut rows, mut bytes) = (Vec::new(), 0);
            for (passed, (key, value)) in inside.iter().enumerate() {
                if passed == keys {
                    return Answer::Unfinished { through: inside[keys / 2].0.clone() };
                }
                let Some(value) = value.clone() else { continue };
                if rows.len() == limit || bytes > limits::SCAN_BYTES {
                    return Answer::Rows { rows, more: true };
                }
                bytes += value.len();
                rows.push(Row { key: key.clone(), stamp: Stamp::default(), value });
            }
            Answer::Rows { rows, more: false }
        }

        fn page(&self, range: &KeyRange, limit: usize) -> (Vec<Row>, bool) {
            let Answer::Rows { rows, more } = self.answer(range, limit, usize::MAX) else {
                unreachable!("it passes every key")
            };
            (rows, more)
        }
    }

    #[tokio::test]
    async fn pieces_make_up_the_page_that_one_answer_would_give_and_leave_no_gap() {
        let asked = KeyRange::prefix("t/");
        for bytes in [1, limits::SCAN_BYTES / 3] {
            let value = Value::from(vec![0; bytes]);
            for (records, keys, limit) in (0..256).flat_map(|records| {
                [(1, 1), (2, 3), (3, 9), (5, 2), (5, 9)].map(|(keys, limit)| (records, keys, limit))
            }) {
                let key = |it| {
                    (format!("t/{it}").into(), (records >> it & 1 == 1).then(|| value.clone()))
                };
                let shard = Shard((0..8).map(key).collect());
                let ask = |range, limit| ready(Ok(shard.answer(&range, limit, keys)));
                let (page, pieces) = read_page(asked.clone(), limit, ask).await.unwrap();
                let (rows, more) = shard.page(&asked, limit);
                assert_eq!(scan_version(&page.rows), scan_version(&rows));
                assert!(page.more >= more && page.more == page.range.through.is_some());
                assert!(!page.more || page.range.through.as_ref() == rows.last().map(|it| &it.key));
                let mut end = None;
                for Scan { range, version } in pieces {
                    let (rows, more) = shard.page(&range, limits::SCAN_ROWS);
                    assert_eq!((&range.after, version, false), (&end, scan_version(&rows), more));
                    end = range.through;
                }
                assert_eq!(end, page.range.through);
            }
        }
    }
}
