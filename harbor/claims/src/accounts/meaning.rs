//! Which claim a correction or a void means, and which version a cancelled Claim is of.

use super::account::Account;
use super::delivery::Mark;
use super::overlap::{is_a_reading, meet};
use crate::documents::fhir;
use crate::documents::shown::Shown;
use crate::documents::x12::Sender;
use crate::{Claim, Error, Line, Story, Version};

/// A claim that one of an entry's names leads to.
pub(crate) struct Candidate {
    pub story: Story,
    /// Whether that name is a `CLM01`, which several claims may have had.
    pub is_by_account: bool,
}

/// The one claim that an `entry` replaces or voids.
pub(crate) fn claim_meant(
    entry: &Claim,
    mut candidates: Vec<Candidate>,
    account: &Account,
) -> Result<Story, Error> {
    if candidates.is_empty() {
        return Err(Error::NoOriginal);
    }
    let sender = Sender::of([entry]);
    candidates.retain(|it| match sender.as_ref().zip(Sender::of(it.story.claims())) {
        Some((own, its)) if it.is_by_account => own.agrees_with(&its),
        Some((own, its)) => own.has_the_place_of(&its),
        None => true,
    });
    let is_by_account = candidates.iter().all(|it| it.is_by_account);
    let story = candidates.pop().ok_or(Error::OtherSender)?.story;
    let id = &story.latest().id;
    let may_be_a_part =
        is_by_account && account.parts_beside(sender.as_slice()).any(|it| !it.has(id));
    if may_be_a_part || candidates.iter().any(|it| !it.story.has(id)) {
        return Err(Error::Ambiguous);
    }
    Ok(story)
}

/// Whether an original `entry` may be a changed copy of a claim that has its name.
///
/// Mending a line changes one of its code, its day and its charge. A bill that is made again as the other kind of 837
/// may keep only its codes or its charges. But a physician's part of a service has the hospital's code, with the
/// modifier 26.
pub(crate) fn may_be_a_copy(entry: &Claim, of: &Story) -> bool {
    let senders = Sender::of([entry]).zip(Sender::of(of.claims()));
    let is_other_kind =
        senders.is_some_and(|(own, its)| own.is_institutional != its.is_institutional);

    let are_alike = |one: &Line, other: &Line, day: bool| {
        let code = one.procedure == other.procedure;
        let charge = one.billed == other.billed && one.billed > 0;
        match is_other_kind {
            true => charge || (code && is_a_reading(one) == is_a_reading(other)),
            false => (code && charge) || (day && (code || charge)),
        }
    };
    let own_days = Shown::or_bare(entry).days;
    let has_a_line_of = |claim: &Claim| {
        claim.lines.iter().zip(Shown::or_bare(claim).days).any(|(one, days)| {
            entry.lines.iter().zip(&own_days).any(|(other, own)| {
                are_alike(one, other, days.zip(*own).is_none_or(|(days, own)| meet(days, own)))
            })
        })
    };
    of.claims()
        .any(|it| it.unopened.is_some() || Mark::is_in_the_place_of(entry, it) || has_a_line_of(it))
}

/// Whether a claim has another billing provider than an `entry`, or is of the other kind of 837.
pub(crate) fn is_of_another_sender(entry: &Claim, story: &Story) -> bool {
    Sender::of([entry]).zip(Sender::of(story.claims())).is_some_and(|(own, its)| !own.is(&its))
}

/// The replaced version of which a cancelled Claim is a copy, unless it may as well be of the latest.
///
/// A FHIR server cancels a Claim when another replaces it, which says nothing of that other one.
pub(crate) fn replaced_version<'a>(entry: &Claim, story: &'a Story) -> Option<&'a Version> {
    if !fhir::passes_for_claim(&entry.document) {
        return None;
    }
    let id = fhir::id_of(&entry.document);
    let charges = |it: &Claim| Vec::from_iter(it.lines.iter().map(|line| line.billed));
    let likeness = |version: &&Version| {
        let it = &version.claim.record;
        let is_named = it.reference == entry.reference && fhir::passes_for_claim(&it.document);
        let has_id = id.is_some() && fhir::id_of(&it.document) == id;
        let has_charges = entry.lines.is_empty() || charges(it) == charges(entry);
        [has_id, has_charges, it.lines == entry.lines].map(|has| has && is_named)
    };
    let filed = || story.versions.iter().filter(|it| it.claim.record.mark.is_some());
    // A billing system has no Claim for a correction by hand. Of equals, this takes the last.
    filed()
        .max_by_key(likeness)
        .filter(|it| filed().next_back().is_some_and(|last| last.id != it.id))
}
