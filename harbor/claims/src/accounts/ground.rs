//! Whether a claim to a later plan says what an earlier plan has ruled. These functions read nothing.

use ledgerline_x12::{Figures, Kind, Stated};

use super::overlap::{Days, coincide, is_one_service};
use crate::documents::shown::Shown;
use crate::{Claim, Line, Version};

/// The modifiers which say that a service is not the day's first of its kind.
const REPEATS: [&str; 3] = ["76", "77", "91"];

/// A line of a claim, with its days.
#[derive(Clone, Copy)]
pub(super) struct Item<'a> {
    pub line: &'a Line,
    pub days: Option<Days>,
    pub is_a_sum: bool,
    pub is_denied: bool,
}

pub(super) fn items(claim: &Claim) -> Vec<Item<'_>> {
    let Shown { days, sums, .. } = Shown::or_bare(claim);
    let lines = claim.lines.iter().zip(days).zip(sums);
    lines.map(|((line, days), is_a_sum)| Item { line, days, is_a_sum, is_denied: false }).collect()
}

pub(super) fn ruled(version: &Version) -> Vec<Item<'_>> {
    let lines = items(&version.claim.record).into_iter().zip(version.lines());
    let is_denied =
        |ruling: Option<&crate::LineRuling>| ruling.is_some_and(|it| it.denial.is_some());
    lines.map(|(item, (_, ruling))| Item { is_denied: is_denied(ruling), ..item }).collect()
}

impl Item<'_> {
    fn has_the_days_of(&self, other: &Item) -> bool {
        self.days.zip(other.days).is_none_or(|(own, its)| coincide(own, its))
    }

    /// Whether it bills the `other` again. A sum under a revenue code is of other charges, unless it has most of those.
    pub fn bills(&self, other: &Item) -> bool {
        let is_repeat = |it: &Item| it.line.modifiers.iter().any(|it| REPEATS.contains(&&**it));
        is_one_service(self.line, other.line)
            && self.has_the_days_of(other)
            && is_repeat(self) <= is_repeat(other)
            && (!self.is_a_sum || self.line.billed > other.line.billed / 2)
    }

    /// Whether a claim has more of it `now` than it had `before`, not counting what is denied.
    pub fn is_gained(&self, before: &[Item], now: &[Item]) -> bool {
        let units = |all: &[Item]| {
            let own = all.iter().filter(|it| !it.is_denied && it.bills(self));
            own.map(|it| u64::from(it.line.units.thousandths())).sum::<u64>()
        };
        units(now) > units(before)
    }
}

/// What a `later` claim says of the plan in this `place`. A typed one says only what the last before it has left.
fn stated(later: &Claim, place: u8) -> Stated {
    let plans = Shown::or_bare(later).remainder.map(|it| it.plans).unwrap_or_default();
    plans.into_iter().nth(usize::from(place) - 1).unwrap_or_else(|| {
        let lines = Vec::from_iter(later.left.iter().flatten().copied().map(i64::from));
        let left = lines.iter().sum();
        let share = if later.place_in_order() == place + 1 { left } else { i64::MAX };
        Stated { paid: None, share, left, lines }
    })
}

/// The denied lines of an `earlier` version that a `later` claim asks payment for, or else how the two differ.
pub(super) fn denials_passed_on<'a>(
    later: &Claim,
    earlier: &'a Version,
) -> Result<Vec<Item<'a>>, &'static str> {
    let (own, its) = (items(later), ruled(earlier));
    let figures = earlier.lines().zip(earlier.reductions()).map(|((_, ruling), reductions)| {
        let all =
            reductions.iter().map(|(it, cents)| (it.group().code(), it.code(), (*cents).into()));
        let mut figures = Figures::of_adjustments(all);
        figures[Kind::Paid] = ruling.map_or(0, |it| it.benefit.into());
        figures
    });
    let figures = Vec::from_iter(figures);
    let most = |it: &Figures| it.share() + it[Kind::Declined] + it[Kind::Unbound];

    // Each plan may have its own code for a service, or its own charge.
    let mut places = Vec::new();
    for (turn, item) in own.iter().enumerate() {
        let likeness = |at: &usize| {
            let Line { procedure, billed, .. } = its[*at].line;
            (*procedure == item.line.procedure, *billed == item.line.billed)
        };
        let free = (0..its.len()).filter(|at| {
            !places.contains(at)
                && likeness(at) != (false, false)
                && item.has_the_days_of(&its[*at])
        });
        let best = free.max_by_key(|at| {
            let is_in_turn = *at == turn && own.len() == its.len();
            (likeness(at), its[*at].line == item.line, is_in_turn, most(&figures[*at]))
        });
        places.push(best.ok_or("does not have each of this claim's services and days")?);
    }

    let Stated { paid, share, left, lines } = stated(later, earlier.claim.record.place_in_order());
    let (sum, whole): (Figures, Figures) =
        (places.iter().map(|at| figures[*at]).sum(), figures.iter().copied().sum());
    // After each refund, an 835 gives the claim again with so much less paid.
    let refunds = earlier.refund.iter().map(|it| &it.record);
    let totals = refunds.flat_map(|it| it.earlier.iter().map(|it| it.1).chain([it.total]));
    let mut refunded = totals.map(i64::from).chain([0]);
    let was_paid =
        |paid| refunded.any(|it| [sum[Kind::Paid], whole[Kind::Paid]].contains(&(paid + it)));
    if !paid.is_none_or(was_paid) {
        return Err("has paid another amount than this claim says");
    }
    if left > most(&sum)
        || left.max(share) < sum.share()
        || places.iter().zip(lines).any(|(at, left)| left > most(&figures[*at]))
    {
        return Err("has left the patient another amount than this claim says");
    }
    let asked = places.iter().zip(later.left.iter().flatten()).filter(|(_, left)| **left > 0);
    let denied = asked.filter(|(at, _)| its[**at].is_denied && most(&figures[**at]) > 0);
    Ok(denied.map(|(at, _)| its[*at]).collect())
}
