//! What an earlier plan says of a claim, in whatever format that was reported: each cent of a charge has one [`Kind`].

use std::collections::BTreeMap;
use std::iter::Sum;
use std::ops::{Index, IndexMut};

use Kind::*;

/// As many plans as X12 has places for.
pub const PLACES: u8 = 11;

/// What a plan has done with an amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Paid,
    Deductible,
    Coinsurance,
    Copay,
    /// The patient's for another reason.
    Owed,
    /// The patient's for no stated reason.
    Unnamed,
    /// Paid of the patient's share, from their spending account.
    Prepaid,
    /// Paid to the patient.
    Sent,
    WrittenOff,
    /// Not the patient's, though no contract makes the hospital write it off.
    Unbound,
    /// Put down to earlier plans.
    Prior,
    /// Said to be for another plan to cover.
    Declined,
    /// Given to no one.
    Doubtful,
    /// Added to the charge: a higher rate, interest, or a bundled line.
    Added,
    /// Outside the plan's price, though no adjustment names it.
    Unpriced,
}

pub(crate) const SHARES: [Kind; 6] = [Deductible, Coinsurance, Copay, Owed, Unnamed, Prepaid];
pub(crate) const ADJUSTMENTS: [Kind; 6] = [Sent, WrittenOff, Unbound, Prior, Declined, Doubtful];

impl Kind {
    /// Of a net adjustment, by X12's group and its reason without leading zeros.
    pub fn of(group: &str, reason: &str, cents: i64) -> Kind {
        match (group, reason) {
            (_, "187") if cents < 0 => Prepaid,
            ("PR", "1" | "66" | "247") => Deductible,
            ("PR", "2" | "248") => Coinsurance,
            ("PR", "3" | "241") => Copay,
            ("PR", "") => Unnamed,
            ("PR", _) if !["23", "100"].contains(&reason) => Owed,
            _ if cents < 0 => Added,
            (_, "100") => Sent,
            ("CO" | "PI" | "OA", "23") => Prior,
            (_, "19" | "20" | "21" | "22" | "26" | "27" | "31" | "32" | "33" | "109") => Declined,
            // These are paid elsewhere, or withheld by law.
            ("CO", _) | ("PI" | "OA", "59" | "94" | "97" | "253") => WrittenOff,
            ("PI", _) | ("OA", "45") => Unbound,
            _ => Doubtful,
        }
    }
}

/// What a plan says of a line, or of a claim: the cents of each [`Kind`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Figures {
    cents: [i64; Unpriced as usize + 1],
    /// Whether it says what the patient owes, even if that is nothing.
    pub states_share: bool,
    /// What the hospital says that the patient owes: `AMT*EAF`.
    pub asked: Option<i64>,
    /// Whether a line is said to be included in the payment for another.
    pub is_included: bool,
}

impl Index<Kind> for Figures {
    type Output = i64;

    fn index(&self, kind: Kind) -> &i64 {
        &self.cents[kind as usize]
    }
}

impl IndexMut<Kind> for Figures {
    fn index_mut(&mut self, kind: Kind) -> &mut i64 {
        &mut self.cents[kind as usize]
    }
}

impl Figures {
    /// Of adjustments, each with X12's group and reason code. One that is reversed counts for nothing, and cancels no other.
    pub fn of_adjustments<'a>(all: impl IntoIterator<Item = (&'a str, &'a str, i64)>) -> Figures {
        let (mut net, mut figures) = (BTreeMap::new(), Figures::default());
        for (group, reason, cents) in all {
            *net.entry((group, reason.trim_start_matches('0'))).or_insert(0) += cents;
        }
        for ((group, reason), cents) in net {
            let kind = Kind::of(group, reason, cents);
            figures[kind] += if matches!(kind, Prepaid | Added) { -cents } else { cents };
            figures.states_share |= SHARES.contains(&kind);
            figures.is_included |= group != "PR" && ["59", "97"].contains(&reason);
        }
        figures
    }

    /// Combines the two amounts of each kind.
    pub fn merge(self, other: Figures, combine: fn(i64, i64) -> i64) -> Figures {
        Figures {
            cents: std::array::from_fn(|kind| combine(self.cents[kind], other.cents[kind])),
            states_share: self.states_share || other.states_share,
            asked: self.asked.into_iter().chain(other.asked).reduce(combine),
            is_included: self.is_included || other.is_included,
        }
    }

    /// What a plan asks of the patient only for what it covers.
    pub fn cost_sharing(&self) -> i64 {
        self[Deductible] + self[Coinsurance] + self[Copay]
    }

    /// The patient's share, before their spending account has paid any of it.
    pub fn gross_share(&self) -> i64 {
        self.cost_sharing() + self[Owed] + self[Unnamed]
    }

    pub fn share(&self) -> i64 {
        self.gross_share() - self[Prepaid]
    }

    pub(crate) fn stated_share(&self) -> Option<i64> {
        self.states_share.then(|| self.share())
    }

    /// Every adjustment that is not the patient's.
    pub fn adjusted(&self) -> i64 {
        ADJUSTMENTS.into_iter().map(|kind| self[kind]).sum::<i64>() - self[Added]
    }

    /// What it has neither paid nor adjusted of a `charge`. It balances if that is its share.
    pub fn rest_of(&self, charge: i64) -> i64 {
        charge - self[Paid] - self.adjusted()
    }

    pub(crate) fn is_paid_elsewhere(&self) -> bool {
        self.is_included && self[Paid] == 0
    }
}

impl Sum for Figures {
    fn sum<I: Iterator<Item = Figures>>(all: I) -> Figures {
        all.fold(Figures::default(), |sum, next| sum.merge(next, |one, other| one + other))
    }
}

/// One earlier plan's ruling.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// Its `paid` and `asked` are of the whole claim. Its other amounts are beside those of the lines.
    pub own: Figures,
    /// One for each line of the claim. That of a line on which it has not ruled is empty.
    pub lines: Vec<Figures>,
    /// The places of lines that it has priced as one.
    pub joined: Vec<(usize, usize)>,
    /// Whether it contradicts itself in a way that only its format shows.
    pub is_contradictory: bool,
}

/// The places of a claim's `lines`, each with those that it is `joined` to.
pub fn bundles(lines: usize, joined: impl IntoIterator<Item = (usize, usize)>) -> Vec<Vec<usize>> {
    let mut all = Vec::from_iter((0..lines).map(|place| vec![place]));
    let mut bundle_at = Vec::from_iter(0..lines);
    for (one, other) in joined {
        let mut pair = [bundle_at[one], bundle_at[other]];
        pair.sort_by_key(|bundle| all[*bundle].len());
        if pair[0] != pair[1] {
            let moved = std::mem::take(&mut all[pair[0]]);
            moved.iter().for_each(|place| bundle_at[*place] = pair[1]);
            all[pair[1]].extend(moved);
        }
    }
    all.retain(|places| !places.is_empty());
    all.iter_mut().for_each(|places| places.sort_unstable());
    all
}
