//! **Invariant: a record is copied by its key only if it is what the sealed history last wrote there.**
//!
//! The history has an add's amount, so counters are not copied but worked out. Of a record it has the
//! writer and a digest, which is all that there is to one that is empty or deleted. Hours of it name more records than memory holds, so they wait in the store.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use ledgerline_protocol::{
    Digest, Epoch, Header, Key, Page, Stamp, Value, Write, decode_stored, lists,
};

use super::key_ranges::CopyRanges;
use crate::context::Context;
use crate::io::{Change, Rows};
use crate::state::schema::{self, History, Stored, WANTED, Written};

/// The keys asked for in one page. They are found one by one, so more pages are quicker than longer.
const KEYS_AT_ONCE: usize = lists::PAGE_KEYS;

/// A record's writer and the digest of its value, unless it has been deleted.
type Expected = Option<(Stamp, Digest)>;

/// The records that the copied history has changed, and that have yet to be copied themselves.
pub(super) struct Wanted {
    /// The rows of [`WANTED`] before this have been taken, or are an earlier copy's.
    next_row: Vec<u8>,
    /// Those that have been taken and have not come, and whether each is being asked for.
    taken: BTreeMap<Key, (Expected, bool)>,
}

impl Default for Wanted {
    fn default() -> Wanted {
        Wanted { next_row: schema::end(WANTED), taken: BTreeMap::new() }
    }
}

/// What a page of history has to say about the data, in the form of rows.
#[derive(Default)]
struct Replayed {
    wanted: Rows,
    counters: BTreeMap<Key, Option<Stored>>,
}

impl Replayed {
    fn add(&mut self, cx: &Context, key: Key, written: Written, headers: &[Header]) {
        let stamp = |by: u16| headers[usize::from(by)].stamp();
        let expected: Expected = match written {
            Written::Put { by, digest } => {
                Some((stamp(by), digest.unwrap_or_else(|| Value::empty().digest())))
            }
            Written::Deleted | Written::DeletedBy(_) => None,
            Written::Added(adds) => {
                let counter = self
                    .counters
                    .entry(key)
                    .or_insert_with_key(|it| cx.ledger.counter_to_add_to(it));
                for (by, amount) in adds {
                    *counter = Stored::after(counter.take(), stamp(by), &Write::Add(amount));
                }
                return;
            }
        };
        self.wanted.encode(&[&[WANTED], key.as_str().as_bytes()], Some(&expected));
    }
}

/// The slices of a page that are after the epoch that all our data has reached.
fn new_slices<'a>(cx: &'a Context, page: &'a Page) -> impl Iterator<Item = History> + 'a {
    let is_new = |(epoch, row): (Epoch, u32)| row > 0 && epoch > cx.ledger.metadata().base;
    let rows =
        page.rows.iter().filter(move |(key, _)| schema::history_place(key).is_some_and(is_new));
    rows.filter_map(|(_, value)| cx.ledger.parse(value.as_ref()?))
}

fn is_as_expected(row: Option<&[u8]>, expected: Expected) -> bool {
    match row.map(decode_stored) {
        Some(Ok(Stored::Record { stamp, value })) => expected == Some((stamp, value.digest())),
        Some(_) => false,
        None => expected.is_none(),
    }
}

impl Wanted {
    pub fn is_empty(&self) -> bool {
        self.taken.is_empty() && self.next_row == schema::end(WANTED)
    }

    /// Takes in a page of history that its seals vouch for, and returns what to store with it. A counter
    /// that is `left` to copy will come with its adds.
    pub fn replay(
        &mut self,
        cx: &Context,
        at: Epoch,
        page: &Page,
        left: &CopyRanges,
    ) -> Vec<Change> {
        let (mut replayed, mut changes) = (Replayed::default(), Vec::new());
        for slice in new_slices(cx, page) {
            let History::Slice { keys, headers, written, .. } = slice else { continue };
            let owned = cx.owned(Some(at));
            for (key, written) in
                keys.into_iter().zip(written).filter(|it| owned.has(it.0.as_str()))
            {
                self.taken.remove(&key);
                if !(matches!(written, Written::Added(_)) && left.contains(&key)) {
                    replayed.add(cx, key, written, &headers);
                }
            }
        }
        let Replayed { wanted: mut rows, counters } = replayed;
        if rows.iter().len() > 0 && self.next_row != schema::start(WANTED) {
            let before = std::mem::replace(&mut self.next_row, schema::start(WANTED));
            changes.push(Change::DeleteRange { from: schema::start(WANTED), before });
        }
        for (key, counter) in &counters {
            schema::push_data(&mut rows, key, counter.as_ref());
        }
        changes.push(Change::Rows(rows));
        changes
    }

    /// Goes on to the next keys, if all so far have been asked for, and returns the rows that need no asking. Those of
    /// indexes are most of all, and each would cost two peers a read of their disks. The history must have been
    /// replayed through the snapshot `at`.
    pub fn take_known(&mut self, cx: &Context, at: Epoch) -> Rows {
        if self.taken.values().all(|(_, is_asked)| *is_asked) {
            self.take_more(cx);
        }
        // The copy may have begun on a snapshot from before a split.
        let owned = cx.owned(Some(at));
        self.taken.retain(|key, _| owned.has(key.as_str()));
        let is_known =
            |expected: &Expected| expected.is_none_or(|it| it.1 == Value::empty().digest());
        let mut rows = Rows::default();
        for (key, (expected, _)) in self.taken.extract_if(.., |_, (it, _)| is_known(it)) {
            let stored = expected.map(|(stamp, _)| Stored::Record { stamp, value: Value::empty() });
            schema::push_data(&mut rows, &key, stored.as_ref());
        }
        rows
    }

    /// The keys to ask for next, of those that [`take_known`](Self::take_known) has left.
    pub fn ask(&mut self) -> Option<Vec<Key>> {
        let unasked = self.taken.iter_mut().filter(|(_, (_, is_asked))| !is_asked);
        let keys = Vec::from_iter(unasked.take(KEYS_AT_ONCE).map(|(key, (_, is_asked))| {
            *is_asked = true;
            key.clone()
        }));
        (!keys.is_empty()).then_some(keys)
    }

    fn take_more(&mut self, cx: &Context) {
        let end = schema::end(WANTED);
        let (from, mut room) = (std::mem::replace(&mut self.next_row, end.clone()), KEYS_AT_ONCE);
        if from == end {
            return;
        }
        cx.ledger.store().scan(None, &from, &end, &mut |row, expected| {
            if room == 0 {
                self.next_row = row.to_vec();
                return ControlFlow::Break(());
            }
            room -= 1;
            self.taken
                .extend(schema::key_of(row).zip(cx.ledger.parse(expected).map(|it| (it, false))));
            ControlFlow::Continue(())
        });
    }

    /// Whether a page has the first of the `keys`, or more, each as the history has it. The caller must
    /// have held its documents against their digests.
    pub fn is_met_by(&self, keys: &[Key], page: &Page) -> bool {
        (1..=keys.len()).contains(&page.rows.len())
            && keys.iter().zip(&page.rows).all(|(key, (row, value))| {
                *row == schema::keyed(schema::DATA, key.as_str())
                    && self.taken.get(key).is_some_and(|it| is_as_expected(value.as_deref(), it.0))
            })
    }

    /// Of these keys, the first so many have come. The rest are to be asked for again.
    pub fn receive(&mut self, keys: &[Key], count: usize) {
        for key in &keys[..count] {
            self.taken.remove(key);
        }
        for key in &keys[count..] {
            self.taken.entry(key.clone()).and_modify(|(_, is_asked)| *is_asked = false);
        }
    }
}
