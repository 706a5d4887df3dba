//! Harbor's members, and one contract between them.

use std::process::Output;

use ledgerline_client::{Client, Saved, TableTerms};
use ledgerline_cluster::Plan;
use ledgerline_harbor::{
    Accept, Adjudicate, Cents, ClaimId, ContractId, Coverage, CoverageId, Deductible, Enrol,
    FeeSchedule, Inquire, Line, Offer, Operation, Pay, Ruling, StoryForm, Submit, account_key,
    queue_key,
};
use serde_json::Value;

use crate::common::unchecked::unchecked;
pub use crate::common::unchecked::write;
use crate::common::{TestCluster, patiently};

/// The one procedure in the contract, which allows 10,000 for it.
pub const PROCEDURE: &str = "7";

/// A cluster that has Harbor's tables.
pub fn harbor_plan(shards: u16, members: u16) -> Plan {
    Plan::new(shards, members).with_application(ledgerline_harbor::tables())
}

/// The fewest tables with which a hospital can bill. They have no encryption, pseudonyms or traces.
pub fn fewest_tables() -> Vec<TableTerms> {
    [ledgerline_harbor::claims_tables(false), ledgerline_harbor::care_tables()].concat()
}

pub struct Exchange {
    pub insurer: Client,
    pub other_insurer: Client,
    pub hospital: Client,
    pub other_hospital: Client,
}

impl Exchange {
    pub async fn open(cluster: &TestCluster) -> Exchange {
        let (insurer, other_insurer) = (cluster.client(0).await, cluster.client(1).await);
        let (hospital, other_hospital) = (cluster.client(2).await, cluster.client(3).await);
        let contract =
            ContractId { payer: insurer.name().into(), provider: hospital.name().into() };
        let schedule = FeeSchedule { fees: [(PROCEDURE.into(), 10_000)].into() };
        save(&insurer, Offer { contract: contract.clone(), schedule, days: Default::default() })
            .await
            .unwrap();
        save(&hospital, Accept { contract, offer: None }).await.unwrap();
        Exchange { insurer, other_insurer, hospital, other_hospital }
    }

    pub fn claim(&self, region: &str, patient: &str, id: u64) -> ClaimId {
        let (provider, payer) = (self.hospital.name().into(), self.insurer.name().into());
        ClaimId { region: region.into(), patient: patient.into(), provider, payer, id }
    }

    /// The same with its pseudonym, for a test that reads or writes its records itself.
    pub fn stored_claim(&self, region: &str, patient: &str, id: u64) -> ClaimId {
        let key = queue_key(&self.insurer, self.claim(region, patient, id).claim_key());
        ClaimId::from_key(&key).unwrap()
    }

    /// A patient's plan with the other insurer, by reference.
    pub async fn other_plan(&self, region: &str, patient: &str) -> CoverageId {
        let [region, patient, payer] =
            [region, patient, self.other_insurer.name()].map(String::from);
        CoverageId { region, patient, payer }.stored(self.other_insurer.vault()).await.unwrap()
    }

    /// Enrols the patient with 20% coinsurance.
    pub async fn cover(&self, id: &CoverageId, active: bool, deductible: Cents) {
        let insurers = [&self.insurer, &self.other_insurer];
        let insurer = insurers.into_iter().find(|client| client.name() == id.payer).unwrap();
        let coverage = Coverage { active, details: Vec::new() };
        let deductible =
            Deductible { remaining: deductible, coinsurance_percent: 20, details: Vec::new() };
        save(
            insurer,
            Enrol { plan: id.clone(), coverage, deductible, days: Default::default(), place: None },
        )
        .await
        .unwrap();
    }

    /// The insurer's, the other insurer's and the hospital's.
    pub async fn balances(&self) -> [i128; 3] {
        let balance = async |client: &Client| {
            patiently(|| client.counter(account_key(client.name()))).await.unwrap()
        };
        let insurers = (balance(&self.insurer).await, balance(&self.other_insurer).await);
        [insurers.0, insurers.1, balance(&self.hospital).await]
    }
}

pub fn submit(claim: &ClaimId) -> Submit {
    submit_for(claim, 15_000)
}

/// Its modifier sets it apart from the patient's other claims.
pub fn submit_for(claim: &ClaimId, billed: Cents) -> Submit {
    let modifiers = vec![format!("{:x}", claim.id)];
    let lines = vec![Line { modifiers, ..Line::new(PROCEDURE, billed) }];
    Submit { document: b"the bill".into(), ..typed(claim.clone(), lines) }
}

/// A claim on an account of its own.
pub fn typed(claim: ClaimId, lines: Vec<Line>) -> Submit {
    Submit { reference: Some(account_of(&claim)), ..Submit::new(claim, lines) }
}

/// That of a claim to `m0` is its number, which an 835 would also give a claim that has none.
fn account_of(ClaimId { payer, id, .. }: &ClaimId) -> String {
    if payer == "m0" { id.to_string() } else { format!("{id}-{payer}") }
}

/// A command's words. A `claim submit` that names no account gets one of its own.
pub fn with_account(words: &str) -> Vec<String> {
    let mut all = Vec::from_iter(words.split(' ').map(String::from));
    if words.starts_with("claim submit ")
        && !words.contains("--reference")
        && let Some(claim) = ClaimId::from_key(&all[2].as_str().into())
    {
        all.splice(3..3, ["--reference".into(), account_of(&claim)]);
    }
    all
}

/// The line and the other claim's number in each of a ruling's doubts, if all are of duplicates.
fn duplicates<'a>(doubts: impl Iterator<Item = &'a str>) -> Option<Vec<(usize, u64)>> {
    let parse = |doubt: &str| {
        let words = doubt.strip_prefix("line ")?;
        let (line, number) = words.split_once(" may be a duplicate of one in claim ")?;
        Some((line.parse().ok()?, number.parse().ok()?))
    };
    doubts.map(parse).collect()
}

/// Checks a hold as a person would, by the histories of the two claims, so that consent hides no wrong one.
fn check_hold(held: &Value, line: usize, other: &Value) {
    let [held, other] = [held, other].map(|it| it["versions"].as_array().unwrap().last().unwrap());
    let own = &held["lines"][line - 1];
    let is_alike = |its: &Value| {
        let is_a_room = own["procedure"].as_str().is_some_and(|it| it.starts_with("01"));
        let has_its_day = is_a_room
            || own["date"] == its["date"]
            || own["date"].is_null()
            || its["date"].is_null();
        its["denial"].is_null()
            && own["procedure"] == its["procedure"]
            && (other["unopened"].is_string()
                || (has_its_day && own["modifiers"] == its["modifiers"]))
    };
    assert!(
        held["claim"] != other["claim"]
            && other["void"].is_null()
            && other["ruling"]["approved"] == true
            && other["lines"].as_array().unwrap().iter().any(is_alike),
        "line {line} of {held} is wrongly held as a duplicate of {other}"
    );
}

/// Runs a command. Many tests price one scan again and again, so if a ruling is held only for truly repeating a service,
/// a person consents to it.
pub fn consenting(words: &str, run: impl Fn(&str) -> Output) -> Output {
    let output = run(words);
    let said = String::from_utf8_lossy(&output.stderr);
    let doubts = said.split_once("in doubt: ").and_then(|it| it.1.split(". If that").next());
    let Some(all) = doubts.and_then(|it| duplicates(it.split("; "))) else { return output };
    let claim = words.split(' ').find_map(|it| ClaimId::from_key(&it.into())).unwrap();
    let history = |id| {
        let (key, payer) = (ClaimId { id, ..claim.clone() }.claim_key(), &claim.payer);
        let output = run(&format!("claim history {key} --json --as {payer}"));
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"))
    };
    let held = history(claim.id);
    all.into_iter().for_each(|(line, other)| check_hold(&held, line, &history(other)));
    run(&format!("{words} --accept-doubts"))
}

/// Saves a ruling, with a person's consent if it is held only for truly repeating a service.
pub async fn rule(
    insurer: &Client,
    ruling: Adjudicate,
) -> Result<Saved<Ruling>, ledgerline_harbor::Error> {
    let saved = save(insurer, ruling.clone()).await;
    let Err(ledgerline_harbor::Error::InDoubt { doubts, .. }) = &saved else { return saved };
    let Some(all) = duplicates(doubts.iter().map(|it| &**it)) else { return saved };
    let history = async |id| {
        let claim = ClaimId { id, ..ruling.claim.clone() };
        let story = save(insurer, Inquire { claim }).await.unwrap().value;
        serde_json::to_value(StoryForm::from(&story)).unwrap()
    };
    let held = history(ruling.claim.id).await;
    for (line, other) in all {
        check_hold(&held, line, &history(other).await);
    }
    save(insurer, Adjudicate { accept_doubts: true, ..ruling }).await
}

pub fn adjudicate(claim: &ClaimId) -> Adjudicate {
    Adjudicate { document: b"the reasons".into(), ..Adjudicate::new(claim.clone()) }
}

pub fn pay(claim: &ClaimId) -> Pay {
    Pay { claim: claim.clone(), note: Vec::new() }
}

pub async fn save<O: Operation>(
    client: &Client,
    operation: O,
) -> Result<Saved<O::Output>, ledgerline_harbor::Error> {
    let operation = &operation;
    client
        .transact_with(unchecked(), |transaction| async move { operation.run(&transaction).await })
        .await
}

/// With the tables of a charter from before a refund had to come with its row in `refunded`.
pub fn with_bare_refunds(mut plan: Plan) -> Plan {
    for table in plan.tables.iter_mut().filter(|it| it.name() == "refund") {
        table.consults.remove("trace");
        table.rules.retain(|_, rule| rule != "exists trace");
    }
    plan
}
