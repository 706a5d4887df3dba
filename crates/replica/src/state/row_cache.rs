//! The rows of the store's data that were last written or loaded. Any thread may use it.
//!
//! **Invariant: between two writes, whatever it has of a key is what the store has.** So a row that was loaded is kept
//! only if no write of its key came while it was on its way.
//!
//! Most records are read soon after they are written, or all the time. Six replicas vote on a read, and only two
//! answer it. So one [ring](Ring) has only the outline of a document, and the whole lies in another.

use std::hash::BuildHasher;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use parking_lot::{Mutex, MutexGuard, RwLock};

use super::ring::{Growth, Ring};
use super::schema::{self, Need};
use super::slots::Position;
use super::warm::{Warming, touch, warm};
use crate::io::{Change, RowChange};

/// Keys are dealt to so many pieces, so that threads seldom meet, and no table takes long to rebuild.
const PIECES: usize = 32;

/// It may grow to this share of the machine's memory, between these bounds. A sixth of that is for documents.
const MEMORY_ONE_IN: usize = 64;
const LEAST_BYTES: usize = 120 << 20;
const MOST_BYTES: usize = 2 << 30;
const DOCUMENTS_ONE_IN: usize = 6;

/// A longer document is kept only once someone reads it. It costs more to copy at six replicas than to find at two.
const UNASKED_BYTES: usize = 4 << 10;

/// Each is three lengths, the position of its document, its key and its outline.
type Outlines = Ring<{ 128 << 10 }, 8>;
type Documents = Ring<{ 4 << 20 }, 5>;

/// A row in the cache.
struct Cached<'a> {
    key: &'a [u8],
    /// Empty for a key that is absent.
    outline: &'a [u8],
    whole_bytes: usize,
    document: Position,
}

impl Cached<'_> {
    #[inline]
    fn at(outlines: &Outlines, position: Position) -> Option<Cached<'_>> {
        let (numbers, rest) = outlines.from(position)?.split_first_chunk::<20>()?;
        let number = |place: usize| u32::from_le_bytes(numbers.as_chunks().0[place]);
        let (key, rest) = rest.split_at(number(0) as usize);
        let (outline, whole_bytes) = (&rest[..number(1) as usize], number(2) as usize);
        let document = Position { buffer: number(3), offset: number(4) };
        Some(Cached { key, outline, whole_bytes, document })
    }
}

#[derive(Default)]
struct Piece {
    /// By their keys' hashes. Rows expire unknown to it, and are taken out when it is full.
    index: HashTable<(u64, Position)>,
    outlines: Outlines,
    /// The hashes of the keys that are being loaded, each with the number of that load. A write takes its key out.
    loading: Vec<(u64, u64)>,
    loads: u64,
}

impl Piece {
    /// The one row that it has for a hash. That may be another key's.
    fn guess(&self, hash: u64) -> Option<Position> {
        self.index.find(hash, |(other, _)| *other == hash).map(|(_, position)| *position)
    }

    fn get(&self, hash: u64, key: &[u8]) -> Option<Cached<'_>> {
        Cached::at(&self.outlines, self.guess(hash)?).filter(|cached| cached.key == key)
    }

    fn point(&mut self, hash: u64, position: Position) {
        let Piece { index, outlines, .. } = self;
        if index.len() == index.capacity() {
            index.retain(|(_, position)| outlines.holds(*position));
            let roomy = HashTable::with_capacity(index.len() * 3 / 2 + 1);
            for kept in std::mem::replace(index, roomy) {
                index.insert_unique(kept.0, kept, |(hash, _)| *hash);
            }
        }
        index.entry(hash, |(other, _)| *other == hash, |(hash, _)| *hash).insert((hash, position));
    }

    fn forget(&mut self, hash: u64) {
        if let Ok(entry) = self.index.find_entry(hash, |(other, _)| *other == hash) {
            entry.remove();
        }
    }
}

#[derive(Default)]
pub(crate) struct RowCache {
    pieces: [Mutex<Piece>; PIECES],
    /// It is locked after a piece, and never before one.
    documents: RwLock<Documents>,
    hasher: FixedState,
    /// Whether it has a write that the store may still lack.
    is_ahead: AtomicBool,
    age_epochs: AtomicU64,
    allowed_bytes: AtomicUsize,
}

/// The keys of a write, by their hashes and piece by piece. Each has where its row has been copied, unless it is
/// deleted. That may have expired by the time of the write, and the key is then not cached.
pub(crate) struct Staged(Vec<(u64, Option<Position>)>);

/// A piece itself draws on both ends of a hash.
fn piece_of(hash: u64) -> usize {
    (hash >> u32::BITS) as usize % PIECES
}

impl RowCache {
    /// The `seed` decides which keys share a piece, and so which rows expire when.
    pub fn new(seed: u64) -> RowCache {
        RowCache { hasher: FixedState::with_seed(seed), ..RowCache::default() }
    }

    fn piece(&self, key: &[u8]) -> (u64, MutexGuard<'_, Piece>) {
        let hash = self.hasher.hash_one(key);
        (hash, self.pieces[piece_of(hash)].lock())
    }

    pub fn size_for(&self, memory_bytes: usize) {
        self.allowed_bytes.store(memory_bytes / MEMORY_ONE_IN, Relaxed);
    }

    pub fn end_epoch(&self) {
        self.age_epochs.fetch_add(1, Relaxed);
    }

    /// Has a `look` at as much of a key's row as there is a `need` for, if that is cached, or at its absence.
    pub fn peek<T>(
        &self,
        key: &[u8],
        need: Need,
        look: impl FnOnce(Option<&[u8]>) -> T,
    ) -> Option<T> {
        let (hash, piece) = self.piece(key);
        let Cached { outline, whole_bytes, document, .. } = piece.get(hash, key)?;
        if need == Need::Outline || outline.len() == whole_bytes {
            return Some(look(Some(outline).filter(|row| !row.is_empty())));
        }
        drop(piece);
        Some(look(Some(&self.documents.read().from(document)?[..whole_bytes])))
    }

    /// Has the store `get` a key's whole row, and keeps what there is a `need` for, or may soon be.
    pub fn load(
        &self,
        key: &[u8],
        need: Need,
        get: impl FnOnce() -> Option<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        let (hash, mut piece) = self.piece(key);
        piece.loads += 1;
        let load = (hash, piece.loads);
        piece.loading.extend((!self.is_ahead.load(SeqCst)).then_some(load));
        drop(piece);
        let row = get();
        let (_, mut piece) = self.piece(key);
        if let Some(place) = piece.loading.iter().position(|other| *other == load) {
            piece.loading.swap_remove(place);
            self.keep(&mut piece, (hash, key), row.as_deref().unwrap_or_default(), need);
        }
        row
    }

    /// Takes in a batch, and then has the store `write` it. Only one thread may do that at a time.
    pub fn write_through(&self, batch: Vec<Change>, write: impl FnOnce(Vec<Change>)) {
        self.is_ahead.store(true, SeqCst);
        for change in &batch {
            if schema::clears_data(change) {
                self.clear();
            }
            self.publish(&self.stage(change.rows()));
        }
        write(batch);
        self.is_ahead.store(false, SeqCst);
    }

    /// The same for a batch that has been staged, and clears nothing.
    pub fn write_staged(&self, staged: &Staged, write: impl FnOnce()) {
        self.is_ahead.store(true, SeqCst);
        self.publish(staged);
        write();
        self.is_ahead.store(false, SeqCst);
    }

    /// Does the copying for a write that is still to come. Any thread may, since nothing points to the copies yet.
    pub fn stage<'a>(&self, rows: impl Iterator<Item = RowChange<'a>>) -> Staged {
        let stage = |(row, value): RowChange| {
            let (hash, mut piece) = self.piece(&row[1..]);
            (hash, value.map(|value| self.copy(&mut piece, &row[1..], value, Need::Outline)))
        };
        let mut staged = Vec::from_iter(rows.filter(|(row, _)| schema::is_cached(row)).map(stage));
        staged.sort_by_key(|(hash, _)| piece_of(*hash));
        Staged(staged)
    }

    fn publish(&self, Staged(staged): &Staged) {
        for rows in staged.chunk_by(|one, next| piece_of(one.0) == piece_of(next.0)) {
            let mut piece = self.pieces[piece_of(rows[0].0)].lock();
            warm(rows.iter().filter_map(|(hash, _)| Some(piece.guess(*hash)?.offset as usize)));
            for &(hash, position) in rows {
                piece.loading.retain(|(other, _)| *other != hash);
                match position {
                    Some(position) => piece.point(hash, position),
                    None => piece.forget(hash),
                }
            }
        }
    }

    fn clear(&self) {
        for mut piece in self.pieces.iter().map(Mutex::lock) {
            piece.outlines.clear();
            piece.loading.clear();
        }
    }

    fn keep(&self, piece: &mut Piece, (hash, key): (u64, &[u8]), row: &[u8], need: Need) {
        let position = self.copy(piece, key, row, need);
        piece.point(hash, position);
    }

    fn copy(&self, piece: &mut Piece, key: &[u8], row: &[u8], need: Need) -> Position {
        let bytes = self.allowed_bytes.load(Relaxed).clamp(LEAST_BYTES, MOST_BYTES);
        let growth = |most_bytes| Growth { age_epochs: self.age_epochs.load(Relaxed), most_bytes };
        let (outline, document_bytes) = (Need::Outline.of(row), bytes / DOCUMENTS_ONE_IN);
        let is_wanted = need == Need::Whole || row.len() <= UNASKED_BYTES;
        let document = (is_wanted && outline.len() < row.len())
            .then(|| self.documents.write().push(&[row], growth(document_bytes)));
        let Position { buffer, offset } = document.unwrap_or_default();
        let numbers = [key.len() as u32, outline.len() as u32, row.len() as u32, buffer, offset];
        let numbers = numbers.map(u32::to_le_bytes);
        let pieces = [numbers.as_flattened(), key, outline];
        piece.outlines.push(&pieces, growth((bytes - document_bytes) / PIECES))
    }

    /// See [`warm`]. It leaves out the pieces that another thread has.
    pub fn warm<'a>(&self, keys: impl IntoIterator<Item = &'a [u8]>) {
        let hashes = Warming::from_iter(keys.into_iter().map(|key| self.hasher.hash_one(key)));
        let used = hashes.iter().fold(0_u64, |used, hash| used | 1 << piece_of(*hash));
        let pieces: [_; PIECES] =
            std::array::from_fn(|it| (used >> it & 1 == 1).then(|| self.pieces[it].try_lock())?);
        let found = Warming::from_iter(hashes.iter().filter_map(|hash| {
            let piece = pieces[piece_of(*hash)].as_ref()?;
            piece.outlines.from(piece.guess(*hash)?)
        }));
        warm(found.into_iter().map(touch));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use foldhash::quality::FixedState;
    use ledgerline_protocol::{Stamp, encode};

    use super::*;
    use crate::state::schema::Stored;

    fn change(key: &str, value: Option<&[u8]>) -> Vec<Change> {
        let key = schema::keyed(schema::DATA, key);
        vec![match value {
            Some(value) => Change::Put { key, value: value.into() },
            None => Change::Delete { key },
        }]
    }

    fn seen(cache: &RowCache, key: &str, need: Need) -> Option<Option<Vec<u8>>> {
        cache.peek(key.as_bytes(), need, |row| row.map(<[u8]>::to_vec))
    }

    /// The keys in use drift, and the rings turn several times.
    #[test]
    fn a_key_has_its_last_row_or_none_and_rows_that_have_expired_do_not_pile_up() {
        let (cache, mut rows, mut hits) = (RowCache::default(), HashMap::new(), 0);
        for step in 0..2_000_000_u64 {
            let draw = |what: u8, below: u64| FixedState::default().hash_one((step, what)) % below;
            let key = |what| format!("a/{}", step + draw(what, 20_000));
            let row = (draw(2, 8) > 0).then(|| step.to_le_bytes().repeat(1 + draw(1, 16) as usize));
            match draw(4, 2) {
                0 => cache.write_through(change(&key(0), row.as_deref()), drop),
                _ => _ = cache.load(key(0).as_bytes(), Need::Whole, || row.clone()),
            }
            rows.insert(key(0), row);
            let found = seen(&cache, &key(3), Need::Whole);
            hits += found.inspect(|found| assert_eq!(*found, rows[&key(3)])).iter().len();
            if step % 5_000 == 0 {
                cache.end_epoch();
            }
            if step == 802_000 {
                cache.write_through(vec![schema::clear(schema::DATA)], drop);
                rows.clear();
            }
        }
        assert!(hits > 600_000, "{hits}");
        assert!(cache.pieces.iter().map(|it| it.lock().index.capacity()).sum::<usize>() < 500_000);
    }

    #[test]
    fn a_row_that_was_on_its_way_during_a_write_is_not_kept() {
        let old = || Some(b"old".to_vec());
        let clearing = vec![schema::clear(schema::DATA)];
        for batch in [change("a/1", Some(b"new")), change("a/1", None), clearing] {
            let [load_first, write_first, two_loads] = [(); 3].map(|()| RowCache::default());
            load_first.load(b"a/1", Need::Whole, || {
                load_first.write_through(batch.clone(), drop);
                old()
            });
            write_first
                .write_through(batch.clone(), |_| _ = write_first.load(b"a/1", Need::Whole, old));
            two_loads.load(b"a/1", Need::Whole, || {
                two_loads.write_through(batch.clone(), drop);
                two_loads.load(b"a/1", Need::Whole, || None);
                old()
            });
            for cache in [load_first, write_first, two_loads] {
                assert_ne!(seen(&cache, "a/1", Need::Whole), Some(old()), "after {batch:?}");
            }
        }
    }

    #[test]
    fn a_staged_row_shows_only_once_it_is_written_and_hides_the_old_one_even_if_it_has_expired() {
        let (old, new) = (Some(b"old".to_vec()), Some(b"new".to_vec()));
        for has_expired in [false, true] {
            let (cache, batch) = (RowCache::default(), change("a/1", new.as_deref()));
            let staged = cache.stage(batch[0].rows());
            if has_expired {
                cache.clear();
            }
            assert_eq!(seen(&cache, "a/1", Need::Whole), None);
            cache.load(b"a/1", Need::Whole, || old.clone());
            assert_eq!(seen(&cache, "a/1", Need::Whole), Some(old.clone()));
            cache.write_staged(&staged, || ());
            assert_eq!(seen(&cache, "a/1", Need::Whole), (!has_expired).then(|| new.clone()));
        }
    }

    #[test]
    fn the_rows_of_a_credit_limit_are_kept_and_those_of_an_index_are_not() {
        let cache = RowCache::default();
        let kept = ["account.round/a", "account.debits/a", "status.by_time/0/a.round"].map(|key| {
            cache.write_through(change(key, Some(b"row")), drop);
            seen(&cache, key, Need::Whole).is_some()
        });
        assert_eq!(kept, [true, true, false]);
    }

    #[test]
    fn keys_with_one_hash_are_kept_apart() {
        let cache = RowCache::default();
        // No such pair can be found, so the row of one key is given the hash of the other.
        let (hash, mut piece) = cache.piece(b"a/2");
        cache.keep(&mut piece, (hash, b"a/1"), b"row", Need::Whole);
        drop(piece);
        assert_eq!(seen(&cache, "a/2", Need::Whole), None);
    }

    #[test]
    fn documents_make_way_and_their_outlines_stay() {
        let cache = RowCache::default();
        let row = encode(&Stored::Record { stamp: Stamp::default(), value: [b'\n'; 1_500].into() });
        cache.write_through(change("a/1", Some(&row)), drop);
        assert_eq!(seen(&cache, "a/1", Need::Whole), Some(Some(row.clone())));
        for number in 0..LEAST_BYTES / 4 / row.len() {
            cache.write_through(change(&format!("b/{number}"), Some(&row)), drop);
        }
        assert_eq!(seen(&cache, "a/1", Need::Whole), None);
        assert_eq!(seen(&cache, "a/1", Need::Outline), Some(Some(Need::Outline.of(&row).into())));
    }
}
