//! Remittances are made from the ledger's records, so either party can make them, and gets the same.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::SystemTime;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_client::{Listing, Snapshot};
use ledgerline_x12::{
    Address, Adjustment, Advice, Claim, Decision, Paid, Party, Remittance, Service,
};
use sha2::{Digest, Sha256};

use crate::{ClaimId, ContractId, Error, Line, LineRuling, Reason, Stage, Version, claims_at};

const PAGE: usize = 1_000;
const READ_AT_ONCE: usize = 16;

/// An 835, and what it comes to.
#[derive(Clone, Debug)]
pub struct Remitted {
    pub between: ContractId,
    pub advices: usize,
    pub cents: i64,
    pub text: String,
}

/// An 835 for each insurer and payee, of what was paid, denied or voided in `period`, which must be
/// over in `snapshot`. With `only`, it is of the claims to which that member is a party as well.
pub async fn remittances(
    snapshot: &Snapshot,
    period: Range<SystemTime>,
    only: Option<&str>,
) -> Result<Vec<Remitted>, Error> {
    let mut versions = Vec::new();
    // Whatever happened to a claim in the period, its stage has changed since the period began.
    for stage in [Stage::Denied, Stage::Paid, Stage::Voided, Stage::Reversed] {
        let since = humantime::format_rfc3339_seconds(period.start).to_string();
        let mut listing = Listing { after: Some(since), ..claims_at(snapshot.client(), stage) };
        loop {
            let page = snapshot.list(&listing, PAGE).await?;
            let ids = page.iter().filter_map(|listed| ClaimId::from_key(&listed.key));
            let ids = ids.filter(|id| only.is_none_or(|it| it == id.payer || it == id.provider));
            let read = stream::iter(ids).map(|id| Version::read(snapshot, id));
            versions.extend(read.buffered(READ_AT_ONCE).try_collect::<Vec<_>>().await?);
            let Some(last) = page.get(PAGE - 1) else { break };
            listing.after = Some(last.place.clone());
        }
    }
    Ok(write_all(&versions, period))
}

/// When an 835 has something to say of it. A claim that is approved has to wait until it is paid.
fn decisions(version: &Version) -> Vec<(SystemTime, Decision)> {
    let decided = match (&version.payment, &version.response) {
        (Some(payment), _) => (payment.at, Decision::Processed),
        (_, Some(it)) if it.record.ruling() == crate::Ruling::Denied => (it.at, Decision::Denied),
        _ => return Vec::new(),
    };
    [decided]
        .into_iter()
        .chain(version.void.as_ref().map(|it| (it.at, Decision::Reversal)))
        .collect()
}

fn write_all(versions: &[Version], period: Range<SystemTime>) -> Vec<Remitted> {
    let events =
        versions.iter().flat_map(|it| decisions(it).into_iter().map(move |event| (event, it)));
    let mut events = Vec::from_iter(events.filter(|((at, _), _)| period.contains(at)));
    events.sort_by_cached_key(|((at, _), version)| (*at, version.id.claim_key()));

    let mut all = BTreeMap::<[String; 3], Remittance>::new();
    for ((_, decision), version) in events {
        let (id, sent) = (&version.id, sent(version));
        let (payer, payee) = match &sent {
            Some(claim) => (claim.payer.clone(), claim.provider.clone()),
            None => (named(&id.payer), named(&id.provider)),
        };
        let key = [id.payer.clone(), id.provider.clone(), payee.id.clone()];
        let new = || Remittance { payer, payee, trace: String::new(), advices: Vec::new() };
        all.entry(key).or_insert_with(new).advices.push(advice(version, sent, decision));
    }
    let write = |([payer, provider, payee], mut remittance): ([String; 3], Remittance)| {
        let [start, end] = [period.start, period.end].map(humantime::format_rfc3339);
        let digest = Sha256::digest(format!("{payer}/{provider}/{payee}/{start}/{end}"));
        remittance.trace = hex::encode_upper(&digest[..10]);
        let (from, to) = (Address::agreed(&payer), Address::agreed(&provider));
        let text =
            remittance.write(&from, &to, period.end, u32::from_be_bytes(digest.as_chunks().0[0]));
        let (advices, cents) = (remittance.advices.len(), remittance.total());
        Remitted { between: ContractId { payer, provider }, advices, cents, text }
    };
    all.into_iter().map(write).collect()
}

/// The 837 claim that the hospital sent, if it did and that shows what the claim bills.
fn sent(version: &Version) -> Option<Claim> {
    let record = &version.claim.record;
    let claim = Claim::from_text(str::from_utf8(&record.document).ok()?)?;
    let billed = record.lines.iter().map(|line| (line.billed, line.units.thousandths()));
    claim.services.iter().map(|it| (it.cents, it.thousandths)).eq(billed).then_some(claim)
}

fn named(name: &str) -> Party {
    Party { name: name.into(), id: name.into(), ..Party::default() }
}

fn advice(version: &Version, sent: Option<Claim>, decision: Decision) -> Advice {
    let (id, record) = (&version.id, &version.claim.record);
    let is_secondary = sent.as_ref().is_some_and(|claim| claim.paid_by_others > 0);
    let paid = |(place, (line, ruling)): (usize, (&Line, Option<&LineRuling>))| {
        let service = sent.as_ref().map_or_else(|| service(line), |it| it.services[place].clone());
        let reductions = ruling.into_iter().flat_map(|ruling| ruling.reductions(line.billed));
        let adjustment = |(reason, cents): (Reason, _)| match (reason.group().code(), reason.code())
        {
            // A billing system would write this off, though another plan has paid it.
            ("PI", "45") if is_secondary => Adjustment { group: "OA", reason: "23".into(), cents },
            (group, code) => Adjustment { group, reason: code.into(), cents },
        };
        Paid { service, adjustments: reductions.map(adjustment).collect() }
    };
    let services = version.lines().enumerate().map(paid).collect();
    let Claim { facility, responsibility, filing_indicator, subscriber, dependant, .. } =
        sent.unwrap_or_else(|| Claim { subscriber: named(&id.patient), ..Claim::default() });
    Advice {
        decision,
        account: account(record).unwrap_or(id.id.to_string()),
        control_number: id.id.to_string(),
        facility,
        responsibility,
        filing_indicator,
        subscriber,
        dependant,
        received: version.claim.at,
        services,
    }
}

/// What the billing system calls a claim, if `CLP01` has room for it. Cut short, it could be another's.
fn account(claim: &crate::Claim) -> Option<String> {
    let reference = claim.reference.as_deref()?;
    let account = match crate::fhir::without_system(reference, &claim.document) {
        Some(value) => Some(value).filter(|value| ledgerline_x12::is_plain(value))?,
        None => reference,
    };
    (account.chars().count() <= ledgerline_x12::ACCOUNT_CHARACTERS).then(|| account.into())
}

fn service(line: &Line) -> Service {
    let Line { procedure, modifiers, units, billed: cents, date } = line.clone();
    let (thousandths, date) = (units.thousandths(), date.filter(|date| crate::is_date(date)));
    Service { procedure, modifiers, cents, thousandths, date, ..Service::default() }
}
