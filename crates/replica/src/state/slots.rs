//! The hash table of the [`KeyTable`](super::KeyTable). It holds no key, since whatever a slot points to does.
//!
//! It probes linearly, so a digest alone says which cache line will be needed, and a batch can [warm](super::warm) all
//! of its own at once. A library's table has two misses in a row, and hides both. See `journal/compact-keys.md`.

use super::holders::{Holders, Place};
use super::last_writes::LastWrites;
use super::recent::LastWrite;
use crate::safety::descriptor::KeyDigest;

/// The table is in so many pieces, and one is rebuilt at a time, so that no tick is long.
const PIECES: usize = 32;

/// The hash of a slot that has never been used. A search ends there.
const UNUSED: u32 = 0;

/// A place in a queue of buffers, which are numbered from 1. It is void once its buffer has left the queue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Position {
    pub buffer: u32,
    pub offset: u32,
}

/// Where to find all that memory has about one key.
#[derive(Clone, Copy, Default)]
pub(super) struct Slot {
    hash: u32,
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

impl<'a> Targets<'a> {
    fn is_live(self, slot: &Slot) -> bool {
        let Targets(_, last_writes) = self;
        slot.locks.is_some() || last_writes.write_at(slot.last_write).is_some()
    }

    /// A slot that is void has none.
    pub fn key_of(self, slot: &Slot) -> Option<&'a str> {
        let Targets(holders, last_writes) = self;
        let locked = slot.locks.map(|place| holders.key_at(place).as_str());
        locked.or_else(|| last_writes.key_at(slot.last_write))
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

/// It is rebuilt a third full, and is never more than two thirds. No slot is taken out in between.
#[derive(Default)]
struct Piece {
    slots: Vec<Slot>,
    used: usize,
}

impl Piece {
    /// It rises with the hash, so rebuilding reads and writes in order.
    fn home(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.slots.len() as u64) >> u32::BITS) as usize
    }

    /// The place of the first slot with this `hash` that `is_it`, or else of the unused one that ends the search.
    fn search(&self, hash: u32, mut is_it: impl FnMut(&Slot) -> bool) -> Result<usize, usize> {
        let mut place = self.home(hash);
        while let Some(slot) = self.slots.get(place).filter(|slot| slot.hash != UNUSED) {
            if slot.hash == hash && is_it(slot) {
                return Ok(place);
            }
            place = if place + 1 == self.slots.len() { 0 } else { place + 1 };
        }
        Err(place)
    }

    /// Puts a slot over one with its hash that `is_void`, or in an unused place.
    fn add(&mut self, slot: Slot, is_void: impl FnMut(&Slot) -> bool) -> usize {
        let (Ok(place) | Err(place)) =
            self.search(slot.hash, is_void).inspect_err(|_| self.used += 1);
        self.slots[place] = slot;
        place
    }

    fn make_room(&mut self, targets: Targets) {
        if 3 * (self.used + 1) > 2 * self.slots.len() {
            let mut live = std::mem::take(&mut self.slots);
            live.retain(|slot| targets.is_live(slot));
            *self = Piece { slots: vec![Slot::default(); 3 * (live.len() + 2)], used: 0 };
            live.into_iter().for_each(|slot| _ = self.add(slot, |_| false));
        }
    }
}

/// Locks leave, and last writes expire, unknown to it. The slots that are left void go when their piece is full.
#[derive(Default)]
pub(super) struct Slots {
    pieces: [Piece; PIECES],
    /// The bits of each digest that it ignores.
    ignored: u64,
}

impl Slots {
    /// A digest's piece, and its hash there.
    fn locate(&self, digest: KeyDigest) -> (usize, u32) {
        let bits = digest.bits() & !self.ignored;
        (bits as usize % PIECES, ((bits >> u32::BITS) as u32).max(UNUSED + 1))
    }

    /// Has it go by only 8 bits of each digest from now on: 5 for the piece, and 3 within it.
    pub fn narrow(&mut self, targets: Targets) {
        let narrow = Slots { ignored: u64::MAX >> 3 & !(PIECES as u64 - 1), ..Slots::default() };
        for slot in std::mem::replace(self, narrow).pieces.into_iter().flat_map(|it| it.slots) {
            let Some(key) = targets.key_of(&slot) else { continue };
            let kept = self.entry(Digested::of(key), targets);
            *kept = Slot { hash: kept.hash, ..slot };
        }
    }

    /// A word from each line that a search for a `digest` is likely to read.
    pub fn touch(&self, digest: KeyDigest) -> usize {
        let (piece, hash) = self.locate(digest);
        let piece = &self.pieces[piece];
        let word =
            |further: usize| piece.slots.get(piece.home(hash) + further).map_or(0, |it| it.hash);
        (word(0) ^ word(3)) as usize
    }

    fn find(&self, digest: KeyDigest, is_it: impl FnMut(&Slot) -> bool) -> Option<Slot> {
        let (piece, hash) = self.locate(digest);
        let piece = &self.pieces[piece];
        piece.search(hash, is_it).ok().map(|place| piece.slots[place])
    }

    /// Nearly always the slot of the key that has this `digest`.
    pub fn guess(&self, digest: KeyDigest) -> Option<Slot> {
        self.find(digest, |_| true)
    }

    /// A key that is not here has a slot that points nowhere.
    pub fn get(&self, Digested(key, digest): Digested, targets: Targets) -> Slot {
        self.find(digest, |slot| targets.key_of(slot) == Some(key)).unwrap_or_default()
    }

    /// A new slot is void until it points to something that has its key.
    pub fn entry(&mut self, Digested(key, digest): Digested, targets: Targets) -> &mut Slot {
        let (piece, hash) = self.locate(digest);
        let piece = &mut self.pieces[piece];
        let found = piece.search(hash, |slot| targets.key_of(slot) == Some(key));
        let place = found.unwrap_or_else(|_| {
            piece.make_room(targets);
            piece.add(Slot { hash, ..Slot::default() }, |slot| !targets.is_live(slot))
        });
        &mut piece.slots[place]
    }

    /// The slot whose locks are at `place`, and whose key has this `digest`.
    pub fn with_locks_at(&mut self, digest: KeyDigest, place: Place) -> Option<&mut Slot> {
        let (piece, hash) = self.locate(digest);
        let piece = &mut self.pieces[piece];
        let found = piece.search(hash, |slot| slot.locks == Some(place)).ok()?;
        Some(&mut piece.slots[found])
    }

    #[cfg(test)]
    pub fn capacity(&self) -> usize {
        self.pieces.iter().map(|piece| 2 * piece.slots.len() / 3).sum()
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Epoch, Stamp, Write};

    use super::*;

    /// Each of the 256 hashes has several keys, and the last take over the slots of those that have expired.
    #[test]
    fn keys_with_one_hash_are_kept_apart() {
        let (mut slots, mut writes, holders) =
            (Slots::default(), LastWrites::default(), Holders::default());
        let mut positions = Vec::new();
        for number in 0..3_000 {
            match number {
                500 => slots.narrow(Targets(&holders, &writes)),
                2_000 => writes.forget(..=Epoch(1)),
                _ => {}
            }
            let write =
                LastWrite::of(Epoch(1 + number / 1_000), &[Stamp::default()], 0, &Write::Delete);
            let key = number.to_string();
            let position = writes.push(&key, write);
            let slot = slots.entry(Digested::of(&key), Targets(&holders, &writes));
            assert_eq!(std::mem::replace(&mut slot.last_write, position), Position::default());
            positions.push(position);
        }
        for (number, position) in positions.into_iter().enumerate() {
            let found = slots.get(Digested::of(&number.to_string()), Targets(&holders, &writes));
            assert_eq!(
                found.last_write,
                if number < 1_000 { Position::default() } else { position }
            );
        }
    }
}
