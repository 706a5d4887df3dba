//! Parcels: messages of one connection that travel by way of a third party, the courier.
//!
//! A write costs far more than the bytes in it, and a small member seldom has two messages for one
//! replica. So it can hand one replica its messages for all six in a single write, and they go on
//! over the links between peers, which are written to in every tick anyway. A parcel is authenticated
//! under keys from the TLS session that it belongs to. The courier can therefore lose it or delay it,
//! as any network can, but cannot change it, repeat it, or pass it off as another's.

use std::hash::Hasher;

use borsh::{BorshDeserialize, BorshSerialize};
use siphasher::sip128::{Hasher128, SipHasher24};

use crate::bounds::PARCELS_REMEMBERED;

const REMEMBERED: u64 = PARCELS_REMEMBERED as u64;

/// Names a connection to both of its ends.
pub type Ticket = u128;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Parcel {
    pub ticket: Ticket,
    pub number: u64,
    pub mac: u128,
    /// An encoded message.
    pub contents: Vec<u8>,
}

/// Seals and opens the parcels of one end of one connection.
pub(crate) struct Wrapper {
    pub ticket: Ticket,
    sealing_key: [u8; 16],
    opening_key: [u8; 16],
    sealed: u64,
    /// The highest number opened, and a ring of bits for it and those just below it that have been.
    highest: u64,
    opened: [u64; PARCELS_REMEMBERED / 64],
    /// Parcels up to this number are too old to say which way replies go.
    superseded: u64,
}

/// The word and the bit for a number in the ring.
fn place(number: u64) -> (usize, u64) {
    ((number % REMEMBERED / 64) as usize, 1 << (number % 64))
}

fn mac(key: &[u8; 16], number: u64, contents: &[u8]) -> u128 {
    let mut hasher = SipHasher24::new_with_key(key);
    hasher.write(&number.to_le_bytes());
    hasher.write(contents);
    hasher.finish128().as_u128()
}

impl Wrapper {
    /// Takes a secret that only the two ends have. Exactly one of them has `dialled`.
    pub fn new(secret: [u8; 48], dialled: bool) -> Wrapper {
        let &[ticket, out, back] = secret.as_chunks().0 else { unreachable!("3 times 16 is 48") };
        let (sealing_key, opening_key) = if dialled { (out, back) } else { (back, out) };
        Wrapper {
            ticket: u128::from_le_bytes(ticket),
            sealing_key,
            opening_key,
            sealed: 0,
            highest: 0,
            opened: [0; _],
            superseded: 0,
        }
    }

    pub fn seal(&mut self, contents: Vec<u8>) -> Parcel {
        self.sealed += 1;
        let mac = mac(&self.sealing_key, self.sealed, &contents);
        Parcel { ticket: self.ticket, number: self.sealed, mac, contents }
    }

    /// Whether the other end sealed this, and it has not been opened before. Parcels may overtake
    /// each other, but one that is very late is taken for a repeat.
    pub fn opens(&mut self, parcel: &Parcel) -> bool {
        if mac(&self.opening_key, parcel.number, &parcel.contents) ^ parcel.mac != 0 {
            return false;
        }
        if self.highest.saturating_sub(parcel.number) >= REMEMBERED {
            return false;
        }
        for behind in 0..parcel.number.saturating_sub(self.highest).min(REMEMBERED) {
            let (word, bit) = place(parcel.number - behind);
            self.opened[word] &= !bit;
        }
        self.highest = self.highest.max(parcel.number);
        let (word, bit) = place(parcel.number);
        let is_fresh = self.opened[word] & bit == 0;
        self.opened[word] |= bit;
        is_fresh
    }

    /// Notes that nothing up to `number` may set the way back any more, and says if that is news.
    pub fn supersede(&mut self, number: u64) -> bool {
        let is_news = number > self.superseded;
        self.superseded = self.superseded.max(number);
        is_news
    }

    /// The number of our last parcel, unless that has been recalled already.
    pub fn recall(&mut self) -> Option<u64> {
        self.supersede(self.sealed).then_some(self.sealed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ends() -> (Wrapper, Wrapper) {
        let secret = std::array::from_fn(|index| index as u8);
        (Wrapper::new(secret, true), Wrapper::new(secret, false))
    }

    #[test]
    fn a_courier_cannot_change_a_parcel_or_send_it_back() {
        let (mut member, mut replica) = ends();
        let parcel = member.seal(b"prepare".to_vec());
        assert!(!replica.opens(&Parcel { contents: b"prepari".to_vec(), ..parcel.clone() }));
        assert!(!replica.opens(&Parcel { number: 2, ..parcel.clone() }));
        assert!(!member.opens(&parcel));
        assert!(replica.opens(&parcel));
    }

    #[test]
    fn each_parcel_opens_once_in_whatever_order() {
        let (mut member, mut replica) = ends();
        let parcels: Vec<Parcel> = (0..9_000).map(|_| member.seal(Vec::new())).collect();
        let opened = [5, 2, 5, 2, 0, 4_100, 5, 4, 6, 8_999, 4_100, 8_196]
            .map(|it| replica.opens(&parcels[it]));
        let fresh = [true, true, false, false, true, true, false, false, true, true, false, true];
        assert_eq!(opened, fresh);
    }
}
