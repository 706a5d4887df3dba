//! X12 837 claims in, and 835 remittances out.
//!
//! Each service becomes a line, and the claim's own segments become its document.

mod remitting;

use ledgerline_x12::{Claim, Frequency, Party, Service};
use serde_json::json;
use sha2::{Digest, Sha256};

use crate::bill::{Earlier, Name, Purpose};
use crate::{Bill, Cents, ClaimId, Directory, Line, Patient, Submit, Units};

pub use remitting::{Remitted, remittances};

/// Why a well-formed claim cannot be billed. It may quote a patient's id.
#[derive(Debug, thiserror::Error)]
pub enum Unmapped {
    #[error("segment {position}, NM1: the directory's {table} do not list `{key}`")]
    Unlisted { position: usize, table: &'static str, key: String },
    #[error("it is in {0}, which is not the directory's currency")]
    Currency(String),
}

/// The `batch` is that of the claim's set.
pub fn bill(claim: &Claim, batch: &str, directory: &Directory) -> Result<Bill, Unmapped> {
    if let Some(other) = claim.currency.as_ref().filter(|found| **found != directory.currency) {
        return Err(Unmapped::Currency(other.clone()));
    }
    let member = |party: &Party| {
        directory.members.get(&party.id).cloned().ok_or(unlisted(party, "members", &party.id))
    };
    let (provider, payer) = (member(&claim.provider)?, member(&claim.payer)?);
    let Patient { region, id: patient } = patient(claim, directory)?;
    let lines = Vec::from_iter(claim.services.iter().map(|service| line(service, directory)));
    let content = json!([claim.text, region, patient, lines]).to_string();
    let content: [u8; 32] = Sha256::digest(content).into();

    // A patient control number is reused for a patient's other plan, and for each interim bill.
    let name = |parts: &[&str]| Name::of(&format!("X12*{payer}*{}", parts.join("*")));
    let earlier = || {
        let names = claim.original.iter().chain([&claim.account]).map(|it| name(&[it]));
        let number = claim.original.iter().filter_map(|number| number.parse().ok());
        number.map(Earlier::Numbered).chain(names.map(Earlier::Named)).collect()
    };
    let (account, code) = (claim.account.as_str(), claim.facility.1.as_str());
    let alias = (claim.frequency == Frequency::Replacement).then(|| name(&[account]));
    let (purpose, name) = match claim.frequency {
        Frequency::Original if code == "1" => (Purpose::Original, name(&[account])),
        Frequency::Original => {
            let day = lines.iter().filter_map(|line| line.date.as_deref()).min();
            (Purpose::Original, name(&[account, code, day.unwrap_or_default()]))
        }
        // With its batch, so that a claim can be changed back to what it once was.
        Frequency::Replacement => {
            (Purpose::Replace(earlier()), name(&[account, &hex::encode(content), batch]))
        }
        Frequency::Void => (Purpose::Void(earlier()), name(&[account])),
    };
    let id = ClaimId { region, patient, provider, payer, id: name.id() };
    let (reference, document) = (Some(account.to_owned()), claim.text.clone().into_bytes());
    let submit = Submit { reference, document, ..Submit::new(id, lines) };
    Ok(Bill { submit, name, content, purpose, alias })
}

/// What the patient's other plans have paid, if a claim's document is an 837's and says so.
pub(crate) fn paid_by_others(document: &[u8]) -> Cents {
    let text = str::from_utf8(document).ok().filter(|text| text.contains("~AMT*D*"));
    text.and_then(Claim::from_text).map_or(0, |claim| claim.paid_by_others)
}

fn unlisted(party: &Party, table: &'static str, key: &str) -> Unmapped {
    Unmapped::Unlisted { position: party.position, table, key: key.to_owned() }
}

/// A dependant has no id in an 837, and twins share a birthday, so it takes the first name too.
/// Each must be listed, so that no name becomes part of a key.
fn patient(claim: &Claim, directory: &Directory) -> Result<Patient, Unmapped> {
    let id = &claim.subscriber.id;
    let Some(dependant) = &claim.dependant else {
        let by_id = || Some(Patient { region: directory.region.clone()?, id: id.clone() });
        let listed = directory.patients.get(id).cloned();
        return listed.or_else(by_id).ok_or(unlisted(&claim.subscriber, "patients", id));
    };
    let (born, name) = (dependant.born.as_deref(), dependant.first_name.to_uppercase());
    let key = format!("{id}|{}|{name}", born.unwrap_or_default());
    directory.patients.get(&key).cloned().ok_or(unlisted(dependant, "patients", &key))
}

fn line(service: &Service, directory: &Directory) -> Line {
    let Service { procedure, modifiers, cents: billed, thousandths, date, .. } = service.clone();
    let procedure = directory.procedures.get(&procedure).cloned().unwrap_or(procedure);
    let units = Units::from_thousandths(thousandths).unwrap_or_default();
    Line { procedure, modifiers, units, billed, date }
}
