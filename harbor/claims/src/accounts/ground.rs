//! Whether a claim to a later plan says what an earlier plan has ruled. These functions read nothing.

use ledgerline_x12::{Figures, Kind, Stated};

use super::care::{codes_of, modifiers_of};
use super::overlap::{coincide, is_a_reading};
use crate::documents::shown::Shown;
use crate::{Claim, Version};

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

/// What its plan has ruled on each line of a `version`.
fn figures_of(version: &Version) -> Vec<Figures> {
    let figures = version.lines().zip(version.reductions()).map(|((_, ruling), reductions)| {
        let all =
            reductions.iter().map(|(it, cents)| (it.group().code(), it.code(), (*cents).into()));
        let mut figures = Figures::of_adjustments(all);
        figures[Kind::Paid] = ruling.map_or(0, |it| it.benefit.into());
        figures
    });
    figures.collect()
}

/// The most that a later plan can be asked for.
fn most(it: &Figures) -> i64 {
    it.share() + it[Kind::Declined] + it[Kind::Unbound]
}

/// Which line of an `earlier` version each of a `later` claim's is, if it has them all.
///
/// Each plan may have its own code for a service, or its own charge.
pub(super) fn lines_followed(later: &Claim, earlier: &Version) -> Option<Vec<usize>> {
    let (its, figures) = (&earlier.claim.record.lines, figures_of(earlier));
    let (own_shown, its_shown) = (Shown::or_bare(later), Shown::or_bare(&earlier.claim.record));
    let its_codes =
        Vec::from_iter((0..its.len()).map(|at| codes_of(&earlier.claim.record, &its_shown, at)));
    let its_modifiers = Vec::from_iter(its.iter().map(modifiers_of));
    let mut places = Vec::new();
    for (turn, line) in later.lines.iter().enumerate() {
        let (codes, modifiers) = (codes_of(later, &own_shown, turn), modifiers_of(line));
        let likeness =
            |at: &usize| (!its_codes[*at].is_disjoint(&codes), its[*at].billed == line.billed);
        let free = (0..its.len()).filter(|at| {
            let days = own_shown.days[turn].zip(its_shown.days[*at]);
            !places.contains(at)
                && likeness(at) != (false, false)
                && days.is_none_or(|(own, its)| coincide(own, its))
        });
        places.push(free.max_by_key(|at| {
            let is_in_turn = *at == turn && later.lines.len() == its.len();
            let ((has_code, has_charge), others) = (likeness(at), &its_modifiers[*at]);
            let shared = others.intersection(&modifiers).count();
            let is_alike = (others.is_subset(&modifiers) || modifiers.is_subset(others))
                && is_a_reading(&its[*at]) == is_a_reading(line);
            let details = (its[*at] == *line, *others == modifiers, is_alike);
            (has_code, shared, has_charge, details, is_in_turn, most(&figures[*at]))
        })?);
    }
    Some(places)
}

/// Says how a `later` claim differs from the ruling on an `earlier` version, if it does.
pub(super) fn require_its_figures(later: &Claim, earlier: &Version) -> Result<(), &'static str> {
    let places = lines_followed(later, earlier);
    let places = places.ok_or("does not have each of this claim's services and days")?;
    let figures = figures_of(earlier);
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
    Ok(())
}
