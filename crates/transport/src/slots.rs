//! Connections side by side in memory, each found from its id in one step.

use std::ops::Index;

use slab::Slab;

/// Never reused, so a reply cannot reach a later connection than the one that asked. Ids rise with
/// time, and none is zero.
pub(crate) type ConnectionId = u64;

/// The low bits of an id name its slot, and are far more than a process may open files for. The
/// next name its lane, and the others count the connections that the lane has had.
const SLOT_BITS: u32 = 22;
pub(crate) const MOST_LANES: usize = 8;

pub(crate) fn lane_of(id: ConnectionId) -> usize {
    (id >> SLOT_BITS) as usize % MOST_LANES
}

fn slot_of(id: ConnectionId) -> usize {
    (id % (1 << SLOT_BITS)) as usize
}

pub(crate) struct Slots<T> {
    slots: Slab<(ConnectionId, T)>,
    lane: u64,
    inserted: u64,
}

impl<T> Slots<T> {
    pub fn new(lane: usize) -> Slots<T> {
        Slots { slots: Slab::new(), lane: lane as u64, inserted: 0 }
    }

    /// The id that the next [`insert`](Self::insert) will give.
    pub fn next_id(&self) -> ConnectionId {
        ((self.inserted + 1) * MOST_LANES as u64 + self.lane) << SLOT_BITS
            | self.slots.vacant_key() as u64
    }

    pub fn insert(&mut self, value: T) {
        self.slots.insert((self.next_id(), value));
        self.inserted += 1;
    }

    pub fn get(&self, id: ConnectionId) -> Option<&T> {
        let (held, value) = self.slots.get(slot_of(id))?;
        (*held == id).then_some(value)
    }

    pub fn get_mut(&mut self, id: ConnectionId) -> Option<&mut T> {
        let (held, value) = self.slots.get_mut(slot_of(id))?;
        (*held == id).then_some(value)
    }

    pub fn remove(&mut self, id: ConnectionId) -> Option<T> {
        self.get(id)?;
        Some(self.slots.remove(slot_of(id)).1)
    }

    pub fn iter(&self) -> impl Iterator<Item = (ConnectionId, &T)> {
        self.slots.iter().map(|(_, (id, value))| (*id, value))
    }
}

impl<T> Index<ConnectionId> for Slots<T> {
    type Output = T;

    fn index(&self, id: ConnectionId) -> &T {
        self.get(id).expect("the connection is still there")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_id_does_not_reach_the_next_holder_of_its_slot() {
        let mut slots = Slots::new(3);
        let [first, second] = ["first", "second"].map(|name| {
            let id = slots.next_id();
            slots.insert(name);
            id
        });
        assert_eq!(slots.remove(first), Some("first"));
        let third = slots.next_id();
        slots.insert("third");

        assert_eq!(slot_of(third), slot_of(first));
        assert_eq!([first, second, third].map(lane_of), [3; 3]);
        assert!(0 < first && first < second && second < third);
        assert_eq!(slots.get(first), None);
        assert_eq!(slots.get_mut(first), None);
        assert_eq!(slots.remove(first), None);
        assert!(slots.iter().eq([(third, &"third"), (second, &"second")]));
    }
}
