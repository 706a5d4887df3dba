//! A claim's story in words, for the shell and the console.

use ledgerline_client::Key;
use ledgerline_harbor::{Cents, Group, Line, LineRuling, Owed, Reason, Stage, Story, Version};
use serde::Serialize;

use crate::money::dollars;

/// One of a claim's records.
#[derive(Serialize)]
pub struct Step {
    /// None, if it was loaded from another consortium.
    pub at: Option<String>,
    pub title: &'static str,
    pub detail: String,
    pub key: String,
}

/// Version by version, in the order in which each one's records were written.
pub fn steps(story: &Story) -> Vec<Step> {
    story.versions.iter().flat_map(|version| steps_of(story, version)).collect()
}

pub fn steps_of(story: &Story, version: &Version) -> Vec<Step> {
    let Version { id, claim, status, response, payment, refund, void, .. } = version;
    let (payer, provider, mut steps) = (&id.payer, &id.provider, Vec::new());
    let mut add =
        |at, title, key: Key, detail| steps.push(Step { at, title, detail, key: key.to_string() });
    let title = if claim.record.replaces.is_some() { "Corrected" } else { "Submitted" };
    let detail = format!("{} billed for {}", dollars(claim.record.billed()), services(version));
    add(story.time(claim), title, id.claim_key(), detail);
    if let Some((response, owed)) = response.as_ref().zip(version.owed()) {
        let lines = response.record.lines.iter().zip(1..);
        let denials = lines.filter_map(|(line, at)| {
            Some(format!("; line {at} denied as {}", line.denial.as_ref()?))
        });
        let detail = ruling(&owed) + &denials.collect::<String>();
        add(story.time(response), "Adjudicated", id.response_key(), detail);
    }
    if let Some(payment) = payment {
        let detail = format!("{} from {payer} to {provider}", dollars(payment.record.amount));
        add(story.time(payment), "Paid", id.payment_key(), detail);
    }
    if let Some(refund) = refund {
        let detail = format!("{} in all from {provider} to {payer}", dollars(refund.record.total));
        add(story.time(refund), "Refunded", id.refund_key(), detail);
    }
    if let Some(void) = void {
        let detail = format!("{} back from {provider} to {payer}", dollars(void.record.returned));
        add(story.time(void), "Voided", id.void_key(), detail);
    }
    if version.stage() == Stage::Reversed {
        add(story.time(status), "Reversed", id.status_key(), format!("closed by {payer}"));
    }
    steps
}

pub fn services(version: &Version) -> String {
    match &version.claim.record.lines[..] {
        [line] => format!("procedure {}", service(line)),
        lines => format!("{} lines", lines.len()),
    }
}

fn service(line: &Line) -> String {
    let units = (line.units != Default::default()).then(|| format!(" x{}", line.units));
    let date = line.date.as_ref().map(|date| format!(" on {date}"));
    [Some(line.service()), units, date].into_iter().flatten().collect()
}

pub fn line(line: &Line, ruling: Option<&LineRuling>, reductions: &[(Reason, Cents)]) -> String {
    let billed = format!("{} for {}", dollars(line.billed), service(line));
    let Some(ruling) = ruling else { return billed };
    if let Some(reason) = &ruling.denial {
        let owed = reductions.iter().find(|(reason, _)| reason.group() == Group::Patient);
        let owed = owed.map(|(_, cents)| format!(", patient owes {}", dollars(*cents)));
        return format!("{billed}: denied as {reason}{}", owed.unwrap_or_default());
    }
    let reductions =
        reductions.iter().map(|(reason, cents)| format!(", {reason} {}", dollars(*cents)));
    format!("{billed}: insurer owes {}{}", dollars(ruling.benefit), reductions.collect::<String>())
}

pub fn ruling(owed: &Owed) -> String {
    let [insurer, patient, below] = [owed.insurer, owed.patient(), owed.adjustment].map(dollars);
    let patient = if owed.knows_patients_share { patient } else { "an unknown amount".into() };
    match (owed.is_approved, owed.patient(), owed.adjustment) {
        (false, 0, _) if owed.knows_patients_share => "denied".into(),
        (false, ..) => format!("denied, patient owes {patient}"),
        (true, _, 0) => format!("insurer owes {insurer}, patient {patient}"),
        _ => format!(
            "insurer owes {insurer}, patient {patient}, which is {below} below the contract"
        ),
    }
}
