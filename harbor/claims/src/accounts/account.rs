//! An account: the claims that a hospital has billed under one patient control number, an 837's `CLM01`.

use std::collections::BTreeSet;

use ledgerline_x12::Room;

use crate::documents::x12;
use crate::documents::x12::Sender;
use crate::{Claim, ClaimId, Day, Line, Story};

/// How many of a line's first months count.
const MONTHS: usize = 12;

pub(crate) struct Account {
    /// Whether this insurer has had an interim bill or a late charge of it.
    pub is_split: bool,
    /// Then, its claims to this insurer that are near the entry's days.
    pub parts: Vec<Story>,
    /// If the entry bills a room: the claims to this insurer that do so near its days, under any of its names.
    pub stays: Vec<Story>,
    /// That of a claim between the entry's parties.
    pub(super) id: ClaimId,
}

impl Account {
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty() && self.stays.is_empty()
    }

    /// Leaves out the claim that has a version with this `id`.
    pub fn without(mut self, id: &ClaimId) -> Account {
        self.parts.retain(|story| !story.has(id));
        self.stays.retain(|story| !story.has(id));
        self
    }

    /// Its parts that have been billed as a claim from one of these `senders` is. Its physicians' bills, for one, have not.
    pub(super) fn parts_beside(&self, senders: &[Sender]) -> impl Iterator<Item = &Story> {
        self.parts.iter().filter(move |story| match &Sender::of_each(story.claims())[..] {
            [] => story.first().mark.is_some(),
            its => {
                senders.is_empty()
                    || senders.iter().any(|own| its.iter().any(|it| own.agrees_with(it)))
            }
        })
    }
}

pub(crate) fn has_nights(lines: &[Line]) -> bool {
    lines.iter().any(|line| line.date.is_some() && Room::named(&line.procedure).is_some())
}

/// The `CLM01`s among a claim's versions. The reference of a stay that is typed with its nights counts as one.
pub(super) fn numbers_of(versions: &[&Claim]) -> BTreeSet<String> {
    let sent = versions.iter().filter(|it| {
        x12::passes_for_claim(&it.document) || (it.mark.is_none() && has_nights(&it.lines))
    });
    sent.filter_map(|it| it.reference.clone()).collect()
}

/// Those of a line's days, as `2030-01`. An undated line has one with no name.
pub(crate) fn months(days: Option<(Day, Day)>) -> Vec<Option<String>> {
    let Some((first, last)) = days else { return vec![None] };
    let count = |Day(day): Day| day / 10_000 * 12 + (day / 100 % 100).saturating_sub(1);
    let name = |month| Some(format!("{:04}-{:02}", month / 12, month % 12 + 1));
    (count(first)..=count(last)).take(MONTHS).map(name).collect()
}

pub(super) fn distinct<S: std::borrow::Borrow<Story>>(all: impl IntoIterator<Item = S>) -> Vec<S> {
    let (mut all, key) = (Vec::from_iter(all), |it: &S| it.borrow().latest().id.claim_key());
    all.sort_by_cached_key(key);
    all.dedup_by_key(|it| key(it));
    all
}
