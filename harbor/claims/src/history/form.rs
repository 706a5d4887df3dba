//! A story as the shell, the gateway and Python show it.

use serde::Serialize;
use utoipa::ToSchema;

use crate::{ClaimId, Dated, Line, LineRuling, Owed, Reason, Response, Story, Version};

/// A story as the shell, the gateway and Python show it. Amounts are in cents, and times in UTC.
/// A record that was loaded from another consortium has no time.
#[derive(Debug, Serialize, ToSchema)]
pub struct StoryForm {
    /// Oldest first. All but the last are void.
    versions: Vec<VersionForm>,
}

#[derive(Debug, Serialize, ToSchema)]
struct VersionForm {
    claim: String,
    /// submitted, approved, denied, paid, voided or reversed.
    stage: &'static str,
    /// The hospital's own name for the claim.
    reference: Option<String>,
    /// Why its reference, document, modifiers and dates are not known, if they are not.
    #[serde(skip_serializing_if = "Option::is_none")]
    unopened: Option<String>,
    /// The key of the offer whose fees price it.
    priced_by: String,
    /// Its plan's place among the patient's. The first is 1.
    place: u8,
    /// What the plan before has left in all, if the lines' `left_cents` share an amount.
    left_in_all_cents: Option<u32>,
    /// What the earlier plans' figures leave in doubt. None of it is counted as left.
    doubts: Vec<String>,
    submitted_at: Option<String>,
    billed_cents: u32,
    lines: Vec<LineForm>,
    ruling: Option<RulingForm>,
    payment: Option<Movement>,
    /// All that was refunded, and when the last of it was.
    refund: Option<Movement>,
    /// What the void gave back.
    void: Option<Movement>,
    replaces: Option<String>,
    replaced_by: Option<String>,
}

#[derive(Debug, Serialize, ToSchema)]
struct LineForm {
    #[serde(flatten)]
    line: Line,
    /// What the plan before has left to the patient, if the claim states that.
    left_cents: Option<u32>,
    #[schema(value_type = Option<String>)]
    denial: Option<Reason>,
    /// Once there is a ruling, this and the reductions add up to what was billed, unless a body does not open.
    insurer_owes_cents: Option<u32>,
    /// Its `PR` reductions: what is left of it to the next plan.
    patient_owes_cents: Option<u32>,
    reductions: Vec<Reduction>,
}

#[derive(Debug, Serialize, ToSchema)]
struct Reduction {
    #[schema(value_type = String, example = "CO-45")]
    reason: Reason,
    cents: u32,
}

#[derive(Debug, Serialize, ToSchema)]
struct RulingForm {
    at: Option<String>,
    approved: bool,
    insurer_owes_cents: u32,
    /// The deductible, the coinsurance, and the lines that are denied as `PR`. It is null if only a body that does
    /// not open could tell.
    patient_owes_cents: Option<u32>,
    /// As much of that as is for denied lines, if any is.
    #[serde(skip_serializing_if = "Option::is_none")]
    patient_denied_cents: Option<u32>,
    /// How far it is below the contract.
    adjustment_cents: u32,
}

#[derive(Debug, Serialize, ToSchema)]
struct Movement {
    at: Option<String>,
    cents: u32,
}

impl From<&Story> for StoryForm {
    fn from(story: &Story) -> StoryForm {
        StoryForm { versions: story.versions.iter().map(|it| version_form(story, it)).collect() }
    }
}

fn version_form(story: &Story, version: &Version) -> VersionForm {
    let (key, claim) = (|id: ClaimId| id.claim_key().to_string(), &version.claim.record);
    let movement = |at, cents| Movement { at, cents };
    VersionForm {
        claim: key(version.id.clone()),
        stage: version.stage().word(),
        reference: claim.reference.clone(),
        unopened: claim.unopened.map(|why| why.to_string()),
        priced_by: version.id.contract().offer_key(claim.offer).to_string(),
        place: claim.place_in_order(),
        left_in_all_cents: claim.left_in_all,
        doubts: version.doubts(),
        submitted_at: story.time(&version.claim),
        billed_cents: claim.billed(),
        lines: line_forms(version),
        ruling: version.response.as_ref().zip(version.owed()).map(|it| ruling_form(story, it)),
        payment: version.payment.as_ref().map(|it| movement(story.time(it), it.record.amount)),
        refund: version.refund.as_ref().map(|it| movement(story.time(it), it.record.total)),
        void: version.void.as_ref().map(|it| movement(story.time(it), it.record.returned)),
        replaces: version.replaces().map(key),
        replaced_by: version.replaced_by().map(key),
    }
}

fn line_forms(version: &Version) -> Vec<LineForm> {
    let mut left = version.claim.record.left.iter().flatten().copied();
    let mut shares = version.patients_shares().into_iter();
    let form = |((line, ruling), reductions): ((&Line, Option<&LineRuling>), Vec<_>)| LineForm {
        line: line.clone(),
        left_cents: left.next(),
        denial: ruling.and_then(|ruling| ruling.denial.clone()),
        insurer_owes_cents: ruling.map(|ruling| ruling.benefit),
        patient_owes_cents: shares.next().flatten(),
        reductions: reductions
            .into_iter()
            .map(|(reason, cents)| Reduction { reason, cents })
            .collect(),
    };
    version.lines().zip(version.reductions()).map(form).collect()
}

fn ruling_form(story: &Story, (response, owed): (&Dated<Response>, Owed)) -> RulingForm {
    RulingForm {
        at: story.time(response),
        approved: owed.is_approved,
        insurer_owes_cents: owed.insurer,
        patient_owes_cents: owed.knows_patients_share.then(|| owed.patient()),
        patient_denied_cents: Some(owed.patient_denied)
            .filter(|it| *it > 0 && owed.knows_patients_share),
        adjustment_cents: owed.adjustment,
    }
}
