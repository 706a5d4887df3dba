//! Whether a claim to a later plan still rests on what the plan before has left. These functions read nothing.

use super::overlap::{Days, coincide, is_one_service};
use crate::document::Shown;
use crate::x12::Sender;
use crate::{Cents, Claim, Line, LineRuling, Story, Version};

/// A line of a claim, with its days and any ruling on it.
#[derive(Clone, Copy)]
pub(super) struct Item<'a> {
    line: &'a Line,
    days: Option<Days>,
    /// What the plan before has left of it, if there is one.
    left: Option<Cents>,
    ruling: Option<&'a LineRuling>,
}

pub(super) fn items(claim: &Claim) -> Vec<Item<'_>> {
    let Shown { days, remainder, .. } = Shown::or_bare(claim);
    let left = |at: usize| match &claim.left {
        Some(left) => left.get(at).copied(),
        None => remainder.as_ref().map(|it| it.most_of(at)),
    };
    let lines = claim.lines.iter().zip(days).enumerate();
    lines.map(|(at, (line, days))| Item { line, days, left: left(at), ruling: None }).collect()
}

pub(super) fn ruled(version: &Version) -> Vec<Item<'_>> {
    let lines = items(&version.claim.record).into_iter().zip(version.lines());
    lines.map(|(item, (_, ruling))| Item { ruling, ..item }).collect()
}

/// Those of a claim that have been paid, or still may be.
fn standing(story: &Story) -> Vec<Item<'_>> {
    let mut all = ruled(story.latest());
    all.retain(|it| story.latest().void.is_none() && !it.is_denied());
    all
}

impl Item<'_> {
    fn may_be(&self, other: &Item) -> bool {
        self.line.procedure == other.line.procedure
            && self.days.zip(other.days).is_none_or(|(own, its)| coincide(own, its))
    }

    /// Whether it may bill the `other` again, in a claim of its own.
    fn may_repeat(&self, other: &Item) -> bool {
        self.may_be(other) && is_one_service(self.line, other.line)
    }

    fn is_denied(&self) -> bool {
        self.ruling.is_some_and(|it| it.denial.is_some())
    }

    /// What it leaves to the patient, if it is approved.
    fn share(&self) -> Option<Cents> {
        self.ruling.filter(|it| it.denial.is_none()).map(|it| it.deductible + it.coinsurance)
    }

    /// What earlier plans have left of its service, by `all`.
    fn left_in(&self, all: &[Item]) -> u64 {
        sum(all.iter().filter(|it| it.may_be(self)).filter_map(|it| it.left))
    }

    /// The thousandths of a unit and the cents that `all` bill for its service.
    fn total_in<'a>(&self, all: impl IntoIterator<Item = &'a Item<'a>>) -> (u64, u64) {
        all.into_iter().filter(|it| it.may_be(self)).fold((0, 0), |sum, Item { line, .. }| {
            (sum.0 + u64::from(line.units.thousandths()), sum.1 + u64::from(line.billed))
        })
    }
}

pub(super) fn may_share_a_service(one: &[Item], other: &[Item]) -> bool {
    one.iter().any(|a| other.iter().any(|b| a.may_be(b)))
}

/// Whether two claims show that by themselves, with its charge and its days. Without days, it takes one reference.
pub(super) fn share_a_service(one: &Claim, other: &Claim) -> bool {
    let has_one_reference = one.reference.is_some() && one.reference == other.reference;
    let is_it = |a: &Item, b: &Item| {
        a.may_repeat(b)
            && a.line.billed == b.line.billed
            && (has_one_reference || a.days.and(b.days).is_some())
    };
    let its = items(other);
    let senders = || Sender::of([one]).zip(Sender::of([other]));
    items(one).iter().any(|a| its.iter().any(|b| is_it(a, b)))
        && senders().is_none_or(|(own, its)| own.is_institutional == its.is_institutional)
}

/// What a claim says that the plan before has left in all.
pub(super) fn left_in_all(later: &Claim) -> Cents {
    let stated = later.left_in_all.or(later.left.as_ref().map(|it| it.iter().sum()));
    stated.or_else(|| Some(Shown::or_bare(later).remainder?.cents())).unwrap_or(0)
}

/// What is done to the claims to one plan, on which a later one may rest.
pub(super) struct Shift<'a> {
    /// The lines that are taken back, and those that are billed in their place.
    pub withdrawn: Vec<Item<'a>>,
    pub next: Vec<Item<'a>>,
    pub is_late_charge: bool,
}

impl Shift<'_> {
    /// Whether that plan may now leave less of a `later` claim's services: it is billed for one that it had denied or not
    /// seen, or for less of one than it had allowed, or is not the first plan. That one's share of a line is capped, so
    /// any change may lower the whole. Its other claims stay `beside` these lines.
    pub fn undermines(&self, later: &Story, beside: &[Story]) -> bool {
        // A late charge rests on a late charge, if it can, and a bill on a bill.
        let is_of_its_kind = |it: &Story| it.first().is_late_charge() == self.is_late_charge;
        let beside = beside.iter().filter(|it| !is_of_its_kind(later) || is_of_its_kind(it));
        let kept = beside.map(Story::latest).filter(|it| it.void.is_none()).flat_map(ruled);
        let (denied, kept): (Vec<_>, Vec<_>) = kept.partition(Item::is_denied);
        let [before, after] = [&self.withdrawn, &self.next].map(|it| [&it[..], &kept].concat());
        let own = items(&later.latest().claim.record);
        own.iter().filter(|it| it.left != Some(0)).any(|service| {
            let its = || before.iter().filter(|it| it.may_be(service));
            let approved = || its().filter(|it| !it.is_denied());
            let ((own_units, own_cents), (next_units, next_cents)) =
                (service.total_in(&own), service.total_in(&after));
            let [(seen, _), (approved_units, _)] =
                [service.total_in(its()), service.total_in(approved())];
            let allowed =
                sum(its().map(|it| it.ruling.map_or(it.line.billed, LineRuling::eligible)));
            let rests_on_a_denial =
                its().chain(&denied).any(|it| it.is_denied() && it.may_be(service))
                    && service.left_in(&own)
                        > sum(approved().map(|it| it.share().unwrap_or(it.line.billed)));
            (next_units > approved_units && (own_units > approved_units || rests_on_a_denial))
                || next_units < seen.min(own_units)
                || next_cents < allowed.min(own_cents)
                || self.withdrawn.iter().any(|it| it.left.is_some() && it.may_be(service))
        })
    }

    /// That of an `original`. A sum is taken for other charges than a `later` claim's, unless it has most of theirs.
    pub fn of_original<'a>(original: &'a Claim, later: &Claim) -> Shift<'a> {
        let (theirs, sums) = (items(later), Shown::or_bare(original).sums);
        let lines = items(original).into_iter().zip(sums);
        let next = lines.filter(|(it, is_a_sum)| {
            theirs.iter().any(|other| it.may_repeat(other))
                && (!is_a_sum || 2 * u64::from(it.line.billed) > it.total_in(&theirs).1)
        });
        let next = next.map(|it| it.0).collect();
        Shift { withdrawn: Vec::new(), next, is_late_charge: original.is_late_charge() }
    }
}

fn sum(all: impl Iterator<Item = Cents>) -> u64 {
    all.map(u64::from).sum()
}

/// Whether a `later` claim has been overtaken: a ruling on its care has been withdrawn, or a denied service billed anew,
/// and the claims that the plan `before` now has leave less than it says. One that waits leaves what it last did.
pub(super) fn is_outdated(later: &Claim, before: &[&Story]) -> bool {
    let own = items(later);
    let is_billed_anew = |item: &Item, version: &Version| {
        let ruled_at = version.response.as_ref().map(|it| it.at);
        let mut since = before.iter().filter(|it| Some(it.versions[0].claim.at) > ruled_at);
        let is_it = |it: &Item| it.may_repeat(item) && it.line.billed > item.line.billed / 2;
        item.is_denied() && since.any(|it| standing(it).iter().any(is_it))
    };
    let (mut gone, mut now) = (Vec::new(), Vec::new());
    for version in before.iter().flat_map(|it| &it.versions) {
        for item in ruled(version).into_iter().filter(|it| own.iter().any(|own| own.may_be(it))) {
            match version.void.is_some() || is_billed_anew(&item, version) {
                true => gone.extend(item.ruling.map(|_| item)),
                false => now.push(item),
            }
        }
    }
    let last = |it: &Item| gone.iter().rfind(|then| then.may_be(it)).and_then(Item::share);
    let left = |it: &Item| match it.is_denied() {
        true => it.line.billed,
        false => it.share().or_else(|| last(it)).unwrap_or(0),
    };
    let unbilled = own.iter().filter(|it| it.total_in(&now).0 < it.total_in(&own).0);
    let leaves = sum(now.iter().map(left).chain(unbilled.map(|it| it.line.billed)));
    !gone.is_empty() && leaves < left_in_all(later).into()
}
