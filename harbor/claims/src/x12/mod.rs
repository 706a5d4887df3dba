//! X12 837 claims in, and 835 remittances out.
//!
//! Each service becomes a line, and the claim's own segments become its document.

mod decisions;
mod parties;
mod patients;
mod periods;
mod remit;
mod remitting;
mod unmapped;
mod unposted;

use std::sync::Arc;

use ledgerline_x12::{Claim, Findings, Found, Frequency, Interchange, Party, Service, Set};

use self::patients::patient;
use self::unmapped::unlisted;
use crate::accounts::delivery::{Arrival, Earlier, Entry, Known, Purpose, Tally};
use crate::documents::x12::{is_institutional, name};
use crate::model::error::unnamed;
use crate::model::made::Made;
use crate::store::notes::Name;
use crate::{Bill, ClaimId, Delivery, Directory, Line, Patient, Submit, Units};

pub use remit::{Remit, Written};
pub use remitting::{Remitted, remittances};
pub use unmapped::Unmapped;

/// The claims of an 837 file, in their order.
pub struct File<'a> {
    delivery: Arc<Delivery>,
    claims: Vec<(&'a Set, &'a Found, Known)>,
}

impl<'a> File<'a> {
    pub fn new(interchanges: &'a [Interchange]) -> File<'a> {
        let (mut delivery, mut claims) = (Delivery::default(), Vec::new());
        for set in interchanges.iter().flat_map(Interchange::sets) {
            delivery.add_part(Name::of(&set.batch));
            let mut tally = Tally::default();
            for found in &set.claims {
                let claim = found.claim.as_ref().ok();
                let is = |frequency| claim.is_some_and(|it| it.frequency == frequency);
                let is_original = is(Frequency::Original);
                // An original is the same in whatever file, but a new export of a correction is not.
                let batch = (!is_original).then_some(&set.batch);
                let content = Name::of_all(&(claim.map(|claim| &claim.text), batch));
                let known = tally.next(content, &found.account, is_original);
                delivery.add_entry(known, made(set), &found.account, is(Frequency::Void));
                claims.push((set, found, known));
            }
        }
        File { delivery: delivery.into(), claims }
    }

    pub fn delivery(&self) -> &Delivery {
        &self.delivery
    }

    pub fn bills(
        &self,
        directory: &Directory,
    ) -> impl ExactSizeIterator<Item = (&'a Found, Result<Bill, Unmapped>)> {
        self.claims.iter().enumerate().map(move |(turn, &(set, found, known))| {
            let arrival = Arrival::InSet(Name::of(&set.batch));
            let delivery = self.delivery.clone();
            let entry = Entry {
                known,
                made: made(set),
                arrival,
                zone: directory.time_zone.clone(),
                is_reissue: set.is_reissue,
                turn,
                delivery,
            };
            let claim = found.claim.as_ref().map_err(|fault| Unmapped::Malformed(fault.clone()));
            (found, claim.and_then(|claim| bill(claim, entry, directory)))
        })
    }
}

fn made(set: &Set) -> Made {
    Made { set: set.made, ..Made::default() }
}

fn bill(claim: &Claim, entry: Entry, directory: &Directory) -> Result<Bill, Unmapped> {
    if let Some(other) = claim.currency.as_ref().filter(|found| **found != directory.currency) {
        return Err(Unmapped::Currency(other.clone()));
    }
    if let Some(place) = claim.services.iter().position(|service| !service.is_in_units())
        && claim.frequency != Frequency::Void
    {
        return Err(Unmapped::Measure(place + 1));
    }
    let member = |party: &Party| {
        directory.members.get(&party.id).cloned().ok_or(unlisted(party, "members", &party.id))
    };
    let (provider, payer) = (member(&claim.provider)?, member(&claim.payer)?);
    let Patient { region, id: patient } =
        patient(&claim.subscriber, claim.dependant.as_ref(), [&provider, &payer], directory)?;
    let lines = Vec::from_iter(claim.services.iter().map(|service| line(service, directory)));

    // A patient control number is reused for a patient's other plan, and for each interim bill.
    let name = |parts: &[&str]| name(&payer, parts);
    let (account, code) = (claim.account.as_str(), claim.facility.1.as_str());
    // That plan may be with this insurer too, under another policy. Its place then tells the claims apart.
    let placed = |parts: &[&str]| name(&[parts, &["", &claim.responsibility]].concat());
    let mut payers = claim.earlier.iter().flat_map(|earlier| &earlier.plans);
    let is_second_policy = payers.any(|it| directory.members.get(&it.payer) == Some(&payer));
    let own = |parts: &[&str]| if is_second_policy { placed(parts) } else { name(parts) };
    let earlier = || {
        let called = claim.original.as_deref();
        let number = called.and_then(|text| text.parse().ok()).map(Earlier::Numbered);
        // An account may have interim bills and late charges, even such as were never saved.
        if is_institutional(&claim.services) {
            return Vec::from_iter(number);
        }
        let parts = [called.unwrap_or(account)];
        let later = (claim.responsibility != "P").then(|| Earlier::Named(placed(&parts)));
        number.into_iter().chain(later).chain([Earlier::Named(name(&parts))]).collect()
    };
    let day = lines.iter().filter_map(|line| line.date.as_deref()).min().unwrap_or_default();
    let (purpose, parts, shares) = match claim.frequency {
        Frequency::Original if code == "1" => (Purpose::Original, vec![account], None),
        Frequency::Original => {
            (Purpose::Original, vec![account, code, day], Some(name(&[account])))
        }
        Frequency::Replacement => (Purpose::Replace(earlier()), vec![account], None),
        Frequency::Void => (Purpose::Void(earlier()), vec![account], None),
    };
    let (aliases, name) = (Vec::from_iter(is_second_policy.then(|| name(&parts))), own(&parts));
    let id = ClaimId { region, patient, provider, payer, id: name.id() };
    let (reference, document) = (Some(account.to_owned()), claim.text.clone().into_bytes());
    let (after, unnamed) = match after(claim, &id, directory) {
        Ok(all) => (Some(all).filter(|it| !it.is_empty()), None),
        Err(why) => (None, Some(why)),
    };
    let submit = Submit { after, reference, document, ..Submit::new(id, lines) };
    let edition = entry.edition(&entry.arrival, &purpose);
    let Findings { doubts, refusal, .. } = claim.findings(Line::procedures(&submit.lines));
    let refusal = refusal.or_else(|| objection(claim, &submit.claim, directory)).or(unnamed);
    Ok(Bill {
        submit,
        purpose,
        entry,
        name,
        shares,
        aliases,
        edition,
        refusal,
        doubts,
        copy_of: None,
    })
}

/// The claims to members that the claim `id` follows, or why they cannot be told.
fn after(claim: &Claim, id: &ClaimId, directory: &Directory) -> Result<Vec<ClaimId>, String> {
    let mut all = Vec::new();
    for plan in claim.earlier.iter().flat_map(|it| &it.plans) {
        let Some(payer) = directory.members.get(&plan.payer) else { continue };
        let number = plan.claim.as_ref().and_then(|it| it.parse().ok());
        let number = number.ok_or_else(|| unnamed(payer))?;
        let parties = [&id.provider, payer];
        let Patient { region, id: patient } =
            patient(&plan.subscriber, plan.dependant.as_ref(), parties, directory)
                .map_err(|unmapped| unmapped.to_string())?;
        all.push(ClaimId { region, patient, payer: payer.clone(), ..id.numbered(number) });
    }
    Ok(all)
}

/// What else a claim names as its payee, its patient or its plan, that the `directory` does not take for those of `id`.
fn objection(claim: &Claim, id: &ClaimId, directory: &Directory) -> Option<String> {
    let is = |key: &String, member: &String| directory.members.get(key) == Some(member);
    if let Some(other) = claim.payees.iter().find(|it| !is(it, &id.provider)) {
        let why = "only the billing provider can be paid, and the directory's members";
        return Some(format!("NM1*87: {why} do not list `{other}` as that"));
    }
    if claim.earlier.iter().flat_map(|it| &it.namesakes).any(|it| is(it, &id.payer)) {
        return Some("an earlier plan has the billed one's insurer, member id and group".into());
    }
    let own = &claim.dependant.as_ref()?.id;
    let is_patient = match directory.patient_at(&id.payer, own).or(directory.patients.get(own)) {
        _ if own.is_empty() || *own == claim.subscriber.id => true,
        Some(listed) => (&listed.region, &listed.id) == (&id.region, &id.patient),
        None => *own == id.patient,
    };
    let why = "the patient has a member id, so the directory's patients must list";
    (!is_patient).then(|| format!("NM1*QC: {why} `{}|{own}`", id.payer))
}

fn line(service: &Service, directory: &Directory) -> Line {
    let Service { procedure, modifiers, cents: billed, thousandths, date, .. } = service.clone();
    let procedure = directory.procedures.get(&procedure).cloned().unwrap_or(procedure);
    let units = Units::from_thousandths(thousandths).unwrap_or_default();
    Line { procedure, modifiers, units, billed, date }
}
