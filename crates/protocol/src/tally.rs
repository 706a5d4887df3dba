//! Counting quorums.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Seat;
use crate::quorum::REPLICAS;

/// What the replicas of one shard have said on one question. Each seat has one word, so however
/// often a liar speaks, it counts once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tally<T>([Option<T>; REPLICAS]);

impl<T> Default for Tally<T> {
    fn default() -> Self {
        Tally(Default::default())
    }
}

/// A seat's later word replaces its earlier one.
impl<T> FromIterator<(Seat, T)> for Tally<T> {
    fn from_iter<I: IntoIterator<Item = (Seat, T)>>(words: I) -> Self {
        let mut tally = Tally::default();
        words.into_iter().for_each(|(seat, word)| drop(tally.insert(seat, word)));
        tally
    }
}

impl<T> Tally<T> {
    /// Returns the word that it replaces.
    pub fn insert(&mut self, seat: Seat, word: T) -> Option<T> {
        self.0[seat.index()].replace(word)
    }

    pub fn remove(&mut self, seat: Seat) -> Option<T> {
        self.0[seat.index()].take()
    }

    pub fn get(&self, seat: Seat) -> Option<&T> {
        self.0[seat.index()].as_ref()
    }

    /// In the order of the seats.
    pub fn iter(&self) -> impl Iterator<Item = (Seat, &T)> + Clone {
        Seat::all().filter_map(|seat| Some((seat, self.get(seat)?)))
    }

    pub fn words(&self) -> impl Iterator<Item = &T> + Clone {
        self.0.iter().flatten()
    }

    /// How many have spoken.
    pub fn len(&self) -> usize {
        self.words().count()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// How many have said something that `counts`.
    pub fn count(&self, counts: impl Fn(&T) -> bool) -> usize {
        self.words().filter(|word| counts(word)).count()
    }

    /// The tally of one aspect of the words. A word that lacks it is left out.
    pub fn by<'a, U>(&'a self, aspect: impl Fn(&'a T) -> Option<U>) -> Tally<U> {
        Tally(self.0.each_ref().map(|word| word.as_ref().and_then(&aspect)))
    }

    /// A word that `quorum` replicas have said. If there are several, that of the first seat.
    pub fn agreed_by(&self, quorum: usize) -> Option<&T>
    where
        T: PartialEq,
    {
        self.words().find(|word| self.count(|other| other == *word) >= quorum)
    }

    /// The greatest word that `quorum` replicas have said or exceeded.
    pub fn reached_by(&self, quorum: usize) -> Option<T>
    where
        T: Ord + Copy,
    {
        let mut words = self.0;
        words.sort_unstable();
        words[REPLICAS.checked_sub(quorum)?]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tally(words: &[(u64, u8)]) -> Tally<u8> {
        words.iter().map(|(seat, word)| (Seat::wrapping(*seat), *word)).collect()
    }

    #[test]
    fn a_seat_counts_once_however_often_it_speaks() {
        let tally = tally(&[(0, 7), (0, 7), (1, 7), (1, 8)]);
        assert_eq!((tally.len(), tally.agreed_by(2)), (2, None));
    }

    #[test]
    fn a_quorum_agrees_on_one_word_and_reaches_the_least_of_its_words() {
        let tally = tally(&[(0, 9), (2, 5), (3, 5), (5, 1)]);
        let agreed = [1, 2, 3].map(|quorum| tally.agreed_by(quorum).copied());
        assert_eq!(agreed, [Some(9), Some(5), None]);
        let reached = [1, 2, 3, 4, 5, 7].map(|quorum| tally.reached_by(quorum));
        assert_eq!(reached, [Some(9), Some(5), Some(5), Some(1), None, None]);
    }
}
