//! The memory that transactions take, from their arrival until their epoch is applied.

use ledgerline_protocol::{MemberId, Part, Shared, lists};

use super::by_member::ByMember;
use super::limits::{
    ITEM_BYTES, LEAST_SHARED_ROOM_BYTES, LEAST_UNSPILLED_BYTES, MEMORY_PER_SHARED_ROOM,
    MEMORY_PER_UNSPILLED, MOST_SHARED_ROOM_BYTES, OWN_ROOM_BYTES, TRANSACTION_BYTES,
};
use crate::state::page_format::PAGE_BYTES;

// A page of a hand-over is cut by weight, and must not be too long a list.
const _: () = assert!(PAGE_BYTES / TRANSACTION_BYTES <= lists::PAGE_ROWS);

/// What a transaction takes in memory, with its part if we hold that.
pub(crate) fn weight(part: Option<&Part>) -> usize {
    let in_memory = |part: &Part| {
        let Shared { transfers, quotes, copies, .. } = &part.shared;
        let facts = transfers.len() + quotes.len() + copies.len();
        part.bytes() + (part.items.len() + part.scans.len() + facts) * ITEM_BYTES
    };
    TRANSACTION_BYTES + part.map_or(0, in_memory)
}

/// Each member has some room of its own, which no one can take from it. Beyond that it may hold as
/// much of the shared room as it leaves free.
#[derive(Default)]
pub(super) struct Room {
    by_member: ByMember<usize>,
    total: usize,
    shared: usize,
    /// The machine's, if the driver has said.
    pub memory_bytes: usize,
}

impl Room {
    fn shared_bytes(&self) -> usize {
        (self.memory_bytes / MEMORY_PER_SHARED_ROOM)
            .clamp(LEAST_SHARED_ROOM_BYTES, MOST_SHARED_ROOM_BYTES)
    }

    fn beyond_own(bytes: usize) -> usize {
        bytes.saturating_sub(OWN_ROOM_BYTES)
    }

    pub fn fits(&self, member: MemberId, bytes: usize) -> bool {
        let held = self.by_member.get(member);
        let (before, after) = (Self::beyond_own(held), Self::beyond_own(held + bytes));
        after <= self.shared_bytes().saturating_sub(self.shared - before + after)
    }

    /// One of the member's transactions has changed its weight.
    pub fn reweigh(&mut self, member: MemberId, from: usize, to: usize) {
        let held = self.by_member.get_mut(member);
        self.shared = self.shared - Self::beyond_own(*held) + Self::beyond_own(*held - from + to);
        *held = *held - from + to;
        self.total = self.total - from + to;
    }

    pub fn total(&self) -> usize {
        self.total
    }

    /// Whether to spill, with so many `transactions` in memory: they take too much of the machine, or a member has used
    /// half of what it may. Those that anyone could have made up are in no one's room.
    pub fn is_short(&self, transactions: usize) -> bool {
        let most = (self.memory_bytes / MEMORY_PER_UNSPILLED)
            .clamp(LEAST_UNSPILLED_BYTES, MOST_SHARED_ROOM_BYTES);
        let fullest = self.by_member.values().max().map_or(0, Self::beyond_own);
        self.total.max(transactions * TRANSACTION_BYTES) >= most
            || 2 * fullest >= self.shared_bytes().saturating_sub(self.shared)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::limits::{PART_KEYS, VALUE_BYTES};
    use ledgerline_protocol::{Contents, Key};

    use super::*;

    /// Takes all that it can, and says how much that was.
    fn grab(room: &mut Room, member: MemberId) -> usize {
        for bytes in (10..30).rev().map(|power| 1 << power) {
            while room.fits(member, bytes) {
                room.reweigh(member, 0, bytes);
            }
        }
        room.by_member.get(member)
    }

    #[test]
    fn shared_facts_weigh_no_less_than_they_take_in_memory() {
        let copies = vec![(Key::from(""), None); PART_KEYS];
        let in_memory = size_of_val(&copies[..]);
        let shared = Shared { copies, ..Shared::default() };
        assert!(weight(Some(&Part::new(Contents { shared, ..Contents::default() }))) >= in_memory);
    }

    #[test]
    fn the_shared_room_grows_with_the_machine_and_is_the_same_from_4_gb_on() {
        let grabbed_mib = [0, 1 << 30, 3 << 30, 3_900_000_000, 1 << 40].map(|memory_bytes| {
            (grab(&mut Room { memory_bytes, ..Room::default() }, MemberId(0)) - OWN_ROOM_BYTES)
                >> 20
        });
        assert_eq!(grabbed_mib, [240, 240, 512, 600, 600]);
    }

    #[test]
    fn a_large_machine_spills_later_but_before_any_member_is_out_of_room() {
        let spills_at_mib = |(memory_bytes, members)| {
            let mut room = Room { memory_bytes, ..Room::default() };
            for member in (0..members).map(MemberId).cycle() {
                assert!(room.fits(member, 64 << 20));
                if room.is_short(0) {
                    break;
                }
                room.reweigh(member, 0, 1 << 20);
            }
            room.total >> 20
        };
        let settings = [(0, 1), (0, 40), (4 << 30, 40), (32 << 30, 1), (32 << 30, 40)];
        assert_eq!(settings.map(spills_at_mib), [160, 160, 512, 404, 1_200]);
        assert_eq!([80_000, 82_000].map(|it| Room::default().is_short(it)), [false, true]);
    }

    #[test]
    fn members_that_take_all_they_can_leave_room_for_the_largest_value() {
        let mut room = Room::default();
        assert_eq!(grab(&mut room, MemberId(0)), OWN_ROOM_BYTES + LEAST_SHARED_ROOM_BYTES / 2);
        (1..100).for_each(|member| _ = grab(&mut room, MemberId(member)));
        assert!(room.total() <= LEAST_SHARED_ROOM_BYTES + 100 * OWN_ROOM_BYTES);
        assert!(room.fits(MemberId(100), 2 * VALUE_BYTES));
    }
}
