//! The hash table of the [`KeyTable`](super::KeyTable). It holds no key, since whatever a slot points to does.

use hashbrown::HashTable;

use super::holders::{Holders, Place};
use super::last_writes::LastWrites;
use super::recent::LastWrite;
use crate::safety::descriptor::KeyDigest;

/// The table is in so many pieces, and one is rebuilt at a time, so that no tick is long.
const PIECES: usize = 32;

/// A place in a queue of buffers, which are numbered from 1. It is void once its buffer has left the queue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Position {
    pub buffer: u32,
    pub offset: u32,
}

/// Where to find all that memory has about one key.
#[derive(Clone, Copy, Default)]
pub(super) struct Slot {
    hash: u64,
    pub locks: Option<Place>,
    pub last_write: Position,
}

impl Slot {
    /// Points to the write at a `position`, unless it has a later one.
    pub fn follow(&mut self, position: Position, writes: &LastWrites) {
        let is_later =
            |kept: &LastWrite| writes.write_at(position).is_some_and(|it| kept.is_before(it));
        if writes.write_at(self.last_write).is_none_or(is_later) {
            self.last_write = position;
        }
    }
}

/// What slots point into.
#[derive(Clone, Copy)]
pub(super) struct Targets<'a>(pub &'a Holders, pub &'a LastWrites);

impl Targets<'_> {
    fn is_live(self, slot: &Slot) -> bool {
        let Targets(_, last_writes) = self;
        slot.locks.is_some() || last_writes.write_at(slot.last_write).is_some()
    }

    fn is_for(self, slot: &Slot, key: &str) -> bool {
        let Targets(holders, last_writes) = self;
        let locked = slot.locks.map(|place| holders.key_at(place).as_str());
        let written = || last_writes.key_at(slot.last_write);
        locked.or_else(written) == Some(key)
    }
}

/// A key with its digest.
#[derive(Clone, Copy)]
pub(super) struct Digested<'a>(pub &'a str, pub KeyDigest);

impl Digested<'_> {
    pub fn of(key: &str) -> Digested<'_> {
        Digested(key, KeyDigest::of_text(key))
    }
}

/// Last writes expire unknown to their slots. Those that are left void go when their piece is full.
#[derive(Default)]
pub(super) struct Slots {
    pieces: [HashTable<Slot>; PIECES],
    /// Whether it goes by only 8 bits of each digest.
    is_narrow: bool,
}

/// A piece itself draws on both ends of a hash.
fn piece_of(hash: u64) -> usize {
    (hash >> u32::BITS) as usize % PIECES
}

fn narrowed(hash: u64) -> u64 {
    u64::from_le_bytes([hash as u8; 8])
}

impl Slots {
    fn hash(&self, digest: KeyDigest) -> u64 {
        if self.is_narrow { narrowed(digest.bits()) } else { digest.bits() }
    }

    pub fn narrow(&mut self) {
        self.is_narrow = true;
        for slot in std::mem::take(&mut self.pieces).into_iter().flatten() {
            let hash = narrowed(slot.hash);
            self.pieces[piece_of(hash)].insert_unique(hash, Slot { hash, ..slot }, |it| it.hash);
        }
    }

    /// Nearly always the slot of the key that has this `digest`.
    pub fn guess(&self, digest: KeyDigest) -> Option<Slot> {
        let hash = self.hash(digest);
        self.pieces[piece_of(hash)].find(hash, |slot| slot.hash == hash).copied()
    }

    /// A key that is not here has a slot that points nowhere.
    pub fn get(&self, Digested(key, digest): Digested, targets: Targets) -> Slot {
        let hash = self.hash(digest);
        let is_it = |slot: &Slot| slot.hash == hash && targets.is_for(slot, key);
        self.pieces[piece_of(hash)].find(hash, is_it).copied().unwrap_or_default()
    }

    /// A new slot is void until it points to something that has its key.
    pub fn entry(&mut self, Digested(key, digest): Digested, targets: Targets) -> &mut Slot {
        let hash = self.hash(digest);
        let piece = &mut self.pieces[piece_of(hash)];
        if piece.len() == piece.capacity() {
            piece.retain(|slot| targets.is_live(slot));
            let roomy = HashTable::with_capacity(piece.len() * 3 / 2 + 1);
            for slot in std::mem::replace(piece, roomy) {
                piece.insert_unique(slot.hash, slot, |slot| slot.hash);
            }
        }
        let is_it = |slot: &Slot| slot.hash == hash && targets.is_for(slot, key);
        let entry = piece.entry(hash, is_it, |slot| slot.hash);
        entry.or_insert(Slot { hash, ..Slot::default() }).into_mut()
    }

    /// Makes a `change` to the slot whose locks are at `place`, and whose key has this `digest`.
    pub fn change(
        &mut self,
        digest: KeyDigest,
        place: Place,
        targets: Targets,
        change: impl FnOnce(&mut Slot),
    ) {
        let hash = self.hash(digest);
        let found = self.pieces[piece_of(hash)].find_entry(hash, |slot| slot.locks == Some(place));
        let Ok(mut entry) = found else { return };
        change(entry.get_mut());
        if !targets.is_live(entry.get()) {
            entry.remove();
        }
    }

    #[cfg(test)]
    pub fn capacity(&self) -> usize {
        self.pieces.iter().map(HashTable::capacity).sum()
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Epoch, Stamp, Write};

    use super::*;

    #[test]
    fn keys_with_one_hash_are_kept_apart() {
        let (mut slots, mut writes) = (Slots::default(), LastWrites::default());
        let write = LastWrite::of(Epoch(1), &[Stamp::default()], 0, &Write::Delete);
        let [a, b] = ["a", "b"].map(|key| writes.push(key, write));
        let targets = Targets(&Holders::default(), &writes);
        let key = Digested::of("b");
        // No such pair can be found, so the slot of one key is given the hash of the other.
        let rival = Slot { hash: slots.hash(key.1), last_write: a, ..Slot::default() };
        slots.pieces[piece_of(rival.hash)].insert_unique(rival.hash, rival, |slot| slot.hash);

        assert_eq!(slots.get(key, targets).last_write, Position::default());
        assert_eq!(
            std::mem::replace(&mut slots.entry(key, targets).last_write, b),
            Position::default()
        );
        assert_eq!(slots.get(key, targets).last_write, b);
    }
}
