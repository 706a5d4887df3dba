//! The keys that a pass has found, in chunks of one size, so that a list can be cut short without copying it.

use std::sync::Arc;

const CHUNK_BYTES: usize = 16 << 10;

/// It follows each key, and is no part of any UTF-8.
const END: u8 = 0xff;

/// The first keys of a listing that follow some key, in order.
///
/// **Invariant: it ends up with the same keys whenever its room was cut.** So its room never grows. Otherwise its end
/// would show how far its pass had come at that time.
#[derive(Clone)]
pub(super) struct KeyList {
    after: String,
    chunks: Vec<Arc<Vec<u8>>>,
    most_chunks: usize,
    /// Whether the listing has keys for which there was no room.
    is_cut_short: bool,
}

fn keys_in(chunk: &[u8]) -> impl DoubleEndedIterator<Item = &str> {
    let keys = chunk[..chunk.len() - 1].split(|byte| *byte == END);
    keys.map(|key| str::from_utf8(key).expect("it was text"))
}

fn ends_after(chunk: &[u8], key: &str) -> bool {
    keys_in(chunk).next_back() > Some(key)
}

impl KeyList {
    pub fn new(after: &str) -> KeyList {
        let (chunks, most_chunks) = (Vec::new(), usize::MAX);
        KeyList { after: after.into(), chunks, most_chunks, is_cut_short: false }
    }

    pub fn offer(&mut self, key: &str) {
        if key <= self.after.as_str() || self.is_cut_short {
            return;
        }
        if self.chunks.last().is_none_or(|last| last.len() + key.len() >= CHUNK_BYTES) {
            if self.chunks.len() == self.most_chunks {
                self.is_cut_short = true;
                return;
            }
            self.chunks.push(Arc::new(Vec::with_capacity(CHUNK_BYTES)));
        }
        let last = Arc::make_mut(self.chunks.last_mut().expect("there is one"));
        last.extend_from_slice(key.as_bytes());
        last.push(END);
    }

    /// Leaves it at most so much room, though always one chunk. Gives what it has cut off, to be freed.
    pub fn cut_to(&mut self, room_bytes: usize) -> Option<impl Send + use<>> {
        self.most_chunks = self.most_chunks.min(room_bytes / CHUNK_BYTES).max(1);
        let is_too_long = self.chunks.len() > self.most_chunks;
        self.is_cut_short |= is_too_long;
        is_too_long.then(|| self.chunks.split_off(self.most_chunks))
    }

    /// Whether [`cut_to`](Self::cut_to) would take any key from it.
    pub fn exceeds(&self, room_bytes: usize) -> bool {
        self.chunks.len() > (room_bytes / CHUNK_BYTES).max(1)
    }

    pub fn keys_after(&self, after: &str) -> impl Iterator<Item = &str> {
        let first = self.chunks.partition_point(|chunk| !ends_after(chunk, after));
        self.chunks[first..].iter().flat_map(|it| keys_in(it)).skip_while(move |key| *key <= after)
    }

    fn has_key_after(&self, key: &str) -> bool {
        self.chunks.last().is_some_and(|last| ends_after(last, key))
    }

    /// Whether it has the listing's next key after this one, or shows that there is none.
    pub fn covers(&self, after: &str) -> bool {
        self.after.as_str() <= after && (!self.is_cut_short || self.has_key_after(after))
    }

    pub fn ends_listing_at(&self, key: &str) -> bool {
        !self.is_cut_short && !self.has_key_after(key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With its end, each takes a sixty-fourth of a chunk.
    fn keys() -> Vec<String> {
        (0..640).map(|id| format!("é{id:0253}")).collect()
    }

    #[test]
    fn a_list_ends_up_the_same_whenever_it_is_cut() {
        let keys = keys();
        for cut_at in 0..keys.len() {
            let mut list = KeyList::new("");
            for (place, key) in keys.iter().enumerate() {
                list.cut_to(if place == cut_at { 3 * CHUNK_BYTES } else { usize::MAX });
                list.offer(key);
            }
            assert!(list.keys_after("").eq(&keys[..192]));
            assert_eq!(list.chunks.iter().map(|it| it.capacity()).sum::<usize>(), 3 * CHUNK_BYTES);
            assert!(list.covers(&keys[190]) && !list.covers(&keys[191]));
            assert!(!list.ends_listing_at(&keys[191]));
        }
    }

    #[test]
    fn a_list_goes_on_from_any_key_and_keeps_some_without_any_room() {
        let (keys, mut list) = (keys(), KeyList::new(""));
        keys.iter().for_each(|key| list.offer(key));
        for (place, key) in keys.iter().enumerate() {
            assert!(list.covers(key) && list.keys_after(key).eq(&keys[place + 1..]));
            assert_eq!(list.ends_listing_at(key), place == 639);
        }
        list.cut_to(0);
        assert!(list.keys_after("").eq(&keys[..64]));
    }
}
