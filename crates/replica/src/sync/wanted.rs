//! **Invariant: a record is copied by its key only if it is what the sealed history last wrote there.**
//!
//! The history has an add's amount, so counters are not copied but worked out. Of a record it has the writer and a
//! digest. That is all that there is to one that is empty or deleted, and the value of another may be in a part that we
//! hold. Those are stored with their history, as if it were being applied. Hours of it name more of the rest than
//! memory holds, so they wait in the store.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use ledgerline_protocol::{
    Digest, Epoch, Header, Key, Page, Stamp, Value, Write, decode_stored, lists,
};

use super::key_ranges::CopyRanges;
use crate::context::{Context, PAGES_AT_ONCE};
use crate::io::{Change, Rows};
use crate::state::page_format::PAGE_BYTES;
use crate::state::schema::{self, History, Stored, WANTED, Written};
use crate::table::Table;

/// The most keys that are asked for in one page. They are found one by one, so more pages are quicker than longer.
const KEYS_AT_ONCE: usize = lists::PAGE_KEYS;

/// A record's writer, and the digest of its value.
type Expected = (Stamp, Digest);

/// The records that the copied history has changed, and that have yet to be copied themselves.
pub(super) struct Wanted {
    /// The rows of [`WANTED`] before this have been taken, or are an earlier copy's.
    next_row: Vec<u8>,
    /// Those that have been taken and have not come, and whether each is being asked for.
    taken: BTreeMap<Key, (Expected, bool)>,
    /// How many to ask for at once. Documents fill a page sooner, and the rest of its keys would lose a round trip.
    keys_in_a_page: usize,
}

impl Default for Wanted {
    fn default() -> Wanted {
        Wanted {
            next_row: schema::end(WANTED),
            taken: BTreeMap::new(),
            keys_in_a_page: KEYS_AT_ONCE,
        }
    }
}

/// What a page of history has to say about the data, in the form of rows.
#[derive(Default)]
struct Replayed {
    rows: Rows,
    counters: BTreeMap<Key, Option<Stored>>,
    /// Whether any rows of [`WANTED`] are waiting, this page's included.
    wants_any: bool,
    /// How much more may be taken from our own parts.
    room_bytes: usize,
}

/// The value with this `digest` that a part in memory puts.
fn value_held(table: &Table, key: &Key, (writer, digest): Expected) -> Option<Value> {
    match &table.get(writer)?.part.as_ref()?.item(key)?.write {
        Some(Write::Put(value)) if value.digest() == digest => Some(value.clone()),
        _ => None,
    }
}

impl Replayed {
    fn add(&mut self, cx: &Context, table: &Table, key: Key, written: Written, headers: &[Header]) {
        let stamp = |by: u16| headers[usize::from(by)].stamp();
        match written {
            Written::Put { by, digest: Some(digest) } => {
                let expected = (stamp(by), digest);
                match value_held(table, &key, expected).filter(|it| it.len() <= self.room_bytes) {
                    Some(value) => {
                        self.room_bytes -= value.len();
                        self.store(cx, &key, Some(Stored::Record { stamp: stamp(by), value }));
                    }
                    None => self.want(&key, Some(expected)),
                }
            }
            Written::Put { by, digest: None } => {
                self.store(
                    cx,
                    &key,
                    Some(Stored::Record { stamp: stamp(by), value: Value::empty() }),
                );
            }
            Written::Deleted | Written::DeletedBy(_) => self.store(cx, &key, None),
            Written::Added(adds) => {
                let counter = self
                    .counters
                    .entry(key)
                    .or_insert_with_key(|it| cx.ledger.counter_to_add_to(it));
                for (by, amount) in adds {
                    *counter = Stored::after(counter.take(), stamp(by), &Write::Add(amount));
                }
            }
        }
    }

    /// An earlier write may still be wanted, unless it is of an index, whose rows are all empty.
    fn store(&mut self, cx: &Context, key: &Key, record: Option<Stored>) {
        schema::push_data(&mut self.rows, key, record.as_ref());
        if self.wants_any && !cx.charter.is_index_row(key) {
            self.want(key, None);
        }
    }

    fn want(&mut self, key: &Key, expected: Option<Expected>) {
        self.wants_any = true;
        self.rows.encode(&[&[WANTED], key.as_str().as_bytes()], expected.as_ref());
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
    let record = row.and_then(|row| decode_stored(row).ok());
    matches!(record, Some(Stored::Record { stamp, value }) if expected == (stamp, value.digest()))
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
        table: &Table,
        at: Epoch,
        page: &Page,
        left: &CopyRanges,
    ) -> Vec<Change> {
        let (wants_any, mut changes) = (self.next_row != schema::end(WANTED), Vec::new());
        let room_bytes = PAGES_AT_ONCE.min(cx.ledger.room.pages() - 1) * PAGE_BYTES;
        let mut replayed = Replayed { wants_any, room_bytes, ..Replayed::default() };
        for slice in new_slices(cx, page) {
            let History::Slice { keys, headers, written, .. } = slice else { continue };
            let owned = cx.owned(Some(at));
            for (key, written) in
                keys.into_iter().zip(written).filter(|it| owned.has(it.0.as_str()))
            {
                self.taken.remove(&key);
                if !(matches!(written, Written::Added(_)) && left.contains(&key)) {
                    replayed.add(cx, table, key, written, &headers);
                }
            }
        }
        let Replayed { mut rows, counters, wants_any, .. } = replayed;
        if wants_any && self.next_row != schema::start(WANTED) {
            let before = std::mem::replace(&mut self.next_row, schema::start(WANTED));
            changes.push(Change::DeleteRange { from: schema::start(WANTED), before });
        }
        for (key, counter) in &counters {
            schema::push_data(&mut rows, key, counter.as_ref());
        }
        changes.push(Change::Rows(rows));
        changes
    }

    /// The keys to ask for next. The history must have been replayed through the snapshot `at`.
    pub fn ask(&mut self, cx: &mut Context, at: Epoch) -> Option<Vec<Key>> {
        if self.taken.values().all(|(_, is_asked)| *is_asked) && self.take_more(cx) {
            // They may all be another shard's by now, and then no answer will cause a tick.
            cx.wake_by(cx.now);
        }
        // The copy may have begun on a snapshot from before a split.
        let owned = cx.owned(Some(at));
        self.taken.retain(|key, _| owned.has(key.as_str()));
        let unasked = self.taken.iter_mut().filter(|(_, (_, is_asked))| !is_asked);
        let keys = Vec::from_iter(unasked.take(self.keys_in_a_page).map(|(key, (_, is_asked))| {
            *is_asked = true;
            key.clone()
        }));
        (!keys.is_empty()).then_some(keys)
    }

    /// Says whether any may have been left.
    fn take_more(&mut self, cx: &Context) -> bool {
        let end = schema::end(WANTED);
        let (from, mut room) = (std::mem::replace(&mut self.next_row, end.clone()), KEYS_AT_ONCE);
        if from == end {
            return false;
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
        true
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
        if count == keys.len() {
            self.keys_in_a_page = self.keys_in_a_page.max(2 * count).min(KEYS_AT_ONCE);
        } else if count > 0 {
            self.keys_in_a_page = count;
        }
        for key in &keys[..count] {
            self.taken.remove(key);
        }
        for key in &keys[count..] {
            self.taken.entry(key.clone()).and_modify(|(_, is_asked)| *is_asked = false);
        }
    }
}
