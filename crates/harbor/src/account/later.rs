//! What a correction or a void does to its account's claims to later plans, which rest on the ruling that it withdraws.
//!
//! Only the hospital can give their money back, and it has no part in the next ruling. So if that may leave less, such
//! a claim is *reopened* at once: a copy takes its place, on which a ruling is in doubt.

use ledgerline_client::Transaction;

use super::Account;
use super::overlap::stands;
use crate::amending::replace;
use crate::notes::Name;
use crate::operations::find;
use crate::plan::micros;
use crate::story::opened_claim;
use crate::x12::{self, Sender};
use crate::{Claim, ClaimId, Error, Line, LineRuling, Ruling, Story, Submit, Version, Voided};

impl Account {
    /// Reopens the claims that rest on the `earlier` one, and on the late charges that are `restated` with it, now that
    /// these lines come `next`. Gives what the hospital is to be told.
    pub async fn reopen_after(
        &self,
        transaction: &Transaction,
        earlier: &Story,
        restated: &[Version],
        next: &[Line],
    ) -> Result<Vec<String>, Error> {
        let withdrawn = restated.iter().chain([earlier.latest()]);
        let kept = self.lines_beside(earlier, restated);
        let ruled = Vec::from_iter(withdrawn.flat_map(Version::lines).chain(kept.iter().copied()));
        let next = &Vec::from_iter(next.iter().chain(kept.iter().map(|it| it.0)).cloned());
        let place = |story: &Story| story.latest().claim.record.place_in_order();
        let mut later = Vec::from_iter(self.plans.iter().filter(|it| place(it) > place(earlier)));
        later.sort_by_key(|it| it.latest().id.claim_key());
        later.dedup();
        let mut doubts = Vec::new();
        for story in later.into_iter().filter(|it| stands(it)) {
            let version = story.latest();
            let is_reopened = version.is_held_as_reopened()
                || (is_for_the_care_of(story, earlier)
                    && loses_its_ground(&version.claim.record, &ruled, next)
                    && Box::pin(reopen(transaction, version)).await?);
            let advice = match is_reopened {
                true => "it has given back any payment, and waits for its own correction or void",
                false => "correct or void it too",
            };
            let ClaimId { id, payer, .. } = &version.id;
            doubts
                .push(format!("claim {id} to {payer} rests on what this plan had left: {advice}"));
        }
        Ok(doubts)
    }

    /// The lines that still stand in the account's other bills to the plan of the `earlier` one.
    fn lines_beside(
        &self,
        earlier: &Story,
        restated: &[Version],
    ) -> Vec<(&Line, Option<&LineRuling>)> {
        let own = &earlier.latest().id;
        let others = self.plans.iter().filter(|it| !it.has(own) && is_for_the_care_of(it, earlier));
        let mut others = Vec::from_iter(others.map(Story::latest));
        others.retain(|it| {
            it.id.coverage() == own.coverage() && it.void.is_none() && !restated.contains(it)
        });
        others.sort_by_key(|it| it.id.id);
        others.dedup();
        let lines = others.into_iter().flat_map(Version::lines);
        lines.filter(|(_, ruling)| ruling.is_none_or(|it| it.denial.is_none())).collect()
    }
}

impl Version {
    pub(crate) fn is_held_as_reopened(&self) -> bool {
        self.claim.record.is_reopened
            && self.payment.is_none()
            && self.ruling().is_none_or(|it| it.ruling() == Ruling::Denied)
    }
}

/// A stay's physicians may share its `CLM01`, and so may a family.
fn is_for_the_care_of(one: &Story, other: &Story) -> bool {
    Sender::of(one.claims()).zip(Sender::of(other.claims())).is_none_or(|(own, its)| {
        own.is(&its) && x12::name_one_patient(one.claims(), other.claims())
    })
}

/// Whether the plan before may leave less of a `later` claim's services, once the `next` lines replace those that it
/// has `ruled` on: it is billed for one that it had denied or not seen, or for less of one than it had allowed.
fn loses_its_ground(later: &Claim, ruled: &[(&Line, Option<&LineRuling>)], next: &[Line]) -> bool {
    let is_left = |at: &usize| later.left.as_ref().is_none_or(|left| left[*at] > 0);
    (0..later.lines.len()).filter(is_left).map(|at| &later.lines[at]).any(|service| {
        let is_it = |line: &Line| {
            line.procedure == service.procedure
                && line.date.as_ref().zip(service.date.as_ref()).is_none_or(|(a, b)| a == b)
        };
        let units = |line: &Line| u64::from(line.units.thousandths());
        let total = |lines: &[Line]| {
            let alike = lines.iter().filter(|it| is_it(it));
            alike.fold((0, 0), |sum, it| (sum.0 + units(it), sum.1 + u64::from(it.billed)))
        };
        let ((own_units, own_cents), (next_units, next_cents)) = (total(&later.lines), total(next));
        let (mut seen, mut approved, mut allowed) = (0, 0, 0);
        for (line, ruling) in ruled.iter().filter(|it| is_it(it.0)) {
            seen += units(line);
            approved += units(line) * u64::from(ruling.is_none_or(|it| it.denial.is_none()));
            allowed += u64::from(ruling.map_or(line.billed, LineRuling::eligible));
        }
        next_units.min(own_units) > approved
            || next_units < seen.min(own_units)
            || next_cents < allowed.min(own_cents)
    })
}

/// False if it cannot be corrected, as when its insurer has been expelled. That must not stop the earlier claim.
async fn reopen(transaction: &Transaction, version: &Version) -> Result<bool, Error> {
    let Claim { lines, place, left, left_in_all, reference, mark, typed_at, document, .. } =
        version.claim.record.clone();
    // It keeps its place among the hospital's entries.
    let typed_at = mark.is_none().then(|| typed_at.unwrap_or(micros(version.claim.at)));
    let claim = version.id.numbered(Name::of_all(&("reopened", version.id.id)).id());
    let left = left.filter(|_| left_in_all.is_none());
    let with = Submit { claim, lines, place, left, reference, mark, document, note: Vec::new() };
    let copy = Claim { is_reopened: true, typed_at, ..with.draft() };
    let nested = transaction.nest().await?;
    match replace(nested.transaction(), &version.id, &with, copy).await {
        Ok(_) if nested.keep() => Ok(true),
        Ok(_) => Err(Error::Ledger(ledgerline_client::Outage::Late.into())),
        Err(error @ Error::Ledger(_)) => Err(error),
        Err(_) => Ok(false),
    }
}

/// The copy that stands for the stored claim `id`, if that has been reopened. Its hospital did not choose that number.
pub(crate) async fn as_reopened(
    transaction: &Transaction,
    mut id: ClaimId,
) -> Result<ClaimId, Error> {
    while let Some(next) =
        find::<Voided>(transaction, id.void_key()).await?.and_then(|it| it.replaced_by)
    {
        match opened_claim(transaction, &id.numbered(next)).await {
            Ok(copy) if copy.record.is_reopened => id.id = next,
            Err(error @ Error::Ledger(_)) => return Err(error),
            _ => break,
        }
    }
    Ok(id)
}
