//! Keeping a patient's claims to later plans in step with the rulings that they rest on.
//!
//! Only the hospital can give a later plan's money back, and it has no part in the earlier plan's next ruling. So:
//!
//! - If that ruling may leave less, the later claim is *reopened* at once: a copy takes its place, on which a ruling is
//!   in doubt.
//! - Otherwise the correction says how much has been [passed on](Claim::passed_on), and a ruling that does leave less
//!   is in doubt.
//! - A later claim that arrives after all that is saved as [outdated](Claim::is_outdated), and is in doubt too.

use ledgerline_client::Transaction;

use super::Account;
use super::care::distinct;
use super::ground::{self, Shift, items, left_in_all, may_share_a_service, ruled};
use super::overlap::{is_of_the_patient, stands};
use crate::amending::replace;
use crate::notes::Name;
use crate::operations::{find, keep};
use crate::plan::micros;
use crate::story::opened_claim;
use crate::x12::Sender;
use crate::{
    Cents, Claim, ClaimId, Error, Group, LineRuling, Ruling, Story, Submit, Version, Voided,
};

/// What an entry means for the claims to later plans.
#[derive(Default)]
pub(crate) struct Aftermath {
    /// What the hospital is to be told.
    pub doubts: Vec<String>,
    pub passed_on: Option<Cents>,
}

fn place_of(story: &Story) -> u8 {
    story.latest().claim.record.place_in_order()
}

impl Account {
    /// Reopens the claims that rest on the `earlier` one, and on the late charges that are `restated` with it, now that
    /// it is void or has a `next` version.
    pub async fn reopen_after(
        mut self,
        transaction: &Transaction,
        earlier: &Story,
        restated: &[Version],
        next: Option<&Claim>,
    ) -> Result<Aftermath, Error> {
        let (last, versions) = (earlier.latest(), Vec::from_iter(earlier.claims().chain(next)));
        if !self.is_listed {
            self.add_unlisted(transaction, &versions).await?;
        }
        let withdrawn = Vec::from_iter(restated.iter().chain([last]));
        let shift = Shift {
            withdrawn: withdrawn.iter().flat_map(|it| ruled(it)).collect(),
            next: next.map_or(Vec::new(), items),
            is_late_charge: earlier.first().is_late_charge(),
        };
        // It has gone to the wrong insurer, for one. The later claim then rests on another's ruling.
        let is_turned_away =
            |it: &LineRuling| it.denial.as_ref().is_some_and(|it| it.group() != Group::Patient);
        let is_a_stray =
            next.is_none() && last.ruling().is_some_and(|it| it.lines.iter().all(is_turned_away));
        let (mut doubts, mut passed_on) = (Vec::new(), 0u32);
        let mut beside = self.in_place(place_of(earlier), &versions);
        beside.retain(|it| !withdrawn.iter().any(|version| it.has(&version.id)));
        for story in self.after(place_of(earlier), &versions) {
            let later = story.latest();
            let rests_on_it = left_in_all(&later.claim.record) > 0
                && may_share_a_service(&ruled(later), &shift.next);
            let is_shaken = !is_a_stray && shift.undermines(story, &beside);
            let is_reopened = later.is_held_as_reopened()
                || (is_shaken && Box::pin(reopen(transaction, later)).await?);
            if rests_on_it && !is_reopened && place_of(story) == place_of(earlier) + 1 {
                let others = beside.iter().map(Story::latest).filter(|it| it.void.is_none());
                let theirs = others.filter_map(|it| Some(it.owed()?.patient()));
                let own = theirs.fold(left_in_all(&later.claim.record), Cents::saturating_sub);
                passed_on = passed_on.saturating_add(own);
            }
            doubts.push(advice(later, is_reopened));
        }
        let had_left = last.owed().map(|it| it.patient()).or(last.claim.record.passed_on);
        Ok(Aftermath { doubts, passed_on: had_left.min(Some(passed_on)).filter(|it| *it > 0) })
    }

    /// Reopens the claims that rest on the denial or the void of a service, which an `original` now bills again.
    pub async fn reopen_before(
        &self,
        transaction: &Transaction,
        original: &Claim,
    ) -> Result<Vec<String>, Error> {
        let mut doubts = Vec::new();
        if self.plans.is_empty() {
            return Ok(doubts);
        }
        let place = original.place_in_order();
        let beside = self.in_place(place, &[original]);
        for story in self.after(place, &[original]) {
            let later = story.latest();
            let shift = Shift::of_original(original, &later.claim.record);
            if !beside.is_empty()
                && !later.is_held_as_reopened()
                && shift.undermines(story, &beside)
            {
                doubts.push(advice(later, Box::pin(reopen(transaction, later)).await?));
            }
        }
        Ok(doubts)
    }

    /// Its claims that stand after this `place`, for the care of a claim with these `versions`.
    fn after(&self, place: u8, versions: &[&Claim]) -> Vec<&Story> {
        let all = self.plans_for(&self.id, versions).into_iter();
        distinct(all.filter(|it| place_of(it) > place && stands(it)))
    }

    /// Its claims for the care of the claim `id`, which has these `versions`. A stay's physicians may share its `CLM01`,
    /// and so may a family.
    fn plans_for(&self, id: &ClaimId, versions: &[&Claim]) -> Vec<&Story> {
        let versions = || versions.iter().copied();
        let is_for_it = |story: &&Story| {
            Sender::of(story.claims()).zip(Sender::of(versions())).is_none_or(|(own, its)| {
                own.is_institutional == its.is_institutional
                    && is_of_the_patient(story, id, versions())
            })
        };
        self.plans.iter().filter(is_for_it).collect()
    }

    fn in_place(&self, place: u8, versions: &[&Claim]) -> Vec<Story> {
        let all = self.plans_for(&self.id, versions).into_iter();
        distinct(all.filter(|it| place_of(it) == place).cloned())
    }

    /// Whether an `entry` to a later plan rests on a ruling that no longer holds.
    pub fn has_overtaken(&self, entry: &Claim) -> bool {
        !self.plans.is_empty()
            && (1..entry.place_in_order()).any(|place| {
                ground::is_outdated(entry, &Vec::from_iter(&self.in_place(place, &[entry])))
            })
    }
}

fn advice(later: &Version, is_reopened: bool) -> String {
    let advice = match is_reopened {
        true => "it has given back any payment, and waits for its own correction or void",
        false => "correct or void it too",
    };
    let ClaimId { id, payer, .. } = &later.id;
    format!("claim {id} to {payer} rests on what this plan had left: {advice}")
}

impl Version {
    pub(crate) fn is_held_as_reopened(&self) -> bool {
        (self.claim.record.is_reopened || self.claim.record.is_outdated)
            && self.payment.is_none()
            && self.ruling().is_none_or(|it| it.ruling() == Ruling::Denied)
    }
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
        Ok(_) => keep(nested).map(|()| true),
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
