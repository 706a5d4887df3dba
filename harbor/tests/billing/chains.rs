//! Random bills go through three plans, each of which is sent what the plans before it have really answered. They
//! are corrected and voided along the way. Every amount must be what a plain calculation gives.

use std::collections::BTreeMap;

use ledgerline_client::Client;
use ledgerline_harbor::fhir::{self, ClaimResponse};
use ledgerline_harbor::{
    Accept, Adjudicate, ClaimId, ContractId, Coverage, CoverageId, Days, Deductible, Denial,
    Directory, Enrol, FeeSchedule, Inquire, Offer, Pay, Reverse, Version, Void, account_key, x12,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use super::desk::file;
use crate::common::{TestCluster, patiently};
use crate::exchange::harbor_plan;
use crate::exchange::save;

const SEEDS: u64 = 8;
const STEPS: usize = 10;
const CODES: [&str; 4] = ["99213", "73721", "36415", "99285"];
const ORDER: [&str; 3] = ["P", "S", "T"];

#[derive(Clone, Copy, Debug)]
struct Service {
    code: &'static str,
    charge: u32,
    year: usize,
}

/// What one plan does with one line, in cents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Outcome {
    paid: u32,
    patient: u32,
    written_off: u32,
    earlier: u32,
}

struct Policy {
    fees: BTreeMap<&'static str, u32>,
    /// What is still to be met in each year.
    deductibles: [u32; 2],
    percent: u32,
}

impl Policy {
    /// The outcome of a line of which so much is `left`, and what it counts towards the deductible.
    fn rule(&mut self, service: Service, left: u32, denial: Option<&str>) -> (Outcome, u32) {
        let outcome = Outcome { earlier: service.charge - left, ..Outcome::default() };
        let fee = match (denial, self.fees.get(service.code)) {
            (Some("PR-204"), _) => return (Outcome { patient: left, ..outcome }, 0),
            (Some(_), _) | (_, None) => return (Outcome { written_off: left, ..outcome }, 0),
            (None, Some(fee)) => service.charge.min(*fee),
        };
        let met = fee.min(self.deductibles[service.year]);
        self.deductibles[service.year] -= met;
        let paid = left.min(fee - met - (fee - met) * self.percent / 100);
        let patient = left.min(fee) - paid;
        (Outcome { paid, patient, written_off: left - paid - patient, ..outcome }, met)
    }
}

/// A claim that stands with one plan.
struct Standing {
    version: Version,
    outcomes: Vec<Outcome>,
    met: [u32; 2],
}

struct Account {
    name: String,
    step: usize,
    is_x12: bool,
    services: Vec<Service>,
    plans: Vec<Standing>,
}

struct Office<'a> {
    insurers: &'a [Client],
    hospital: &'a Client,
    patient: String,
    policies: Vec<Policy>,
    dice: StdRng,
    sent: usize,
}

fn dollars(cents: u32) -> String {
    format!("{}.{:02}", cents / 100, cents % 100)
}

impl Account {
    /// Each has two days of its own, between which the patient's deductibles renew.
    fn day(&self, year: usize) -> String {
        match year {
            0 => format!("2025-12-{}", 31 - self.step),
            _ => format!("2026-01-{:02}", 1 + self.step),
        }
    }

    fn x12(&self, place: usize, is_correction: bool, sent: usize) -> String {
        let total = dollars(self.services.iter().map(|it| it.charge).sum());
        let frequency = if is_correction { 7 } else { 1 };
        let mut claim =
            format!("CLM*{}*{total}***11:B:{frequency}*Y*A*Y*Y~NTE*ADD*{sent}", self.name);
        // A correction reports the later plans too, where its lines are still those that they have ruled on.
        let has_lines = |it: &Standing| it.outcomes.len() == self.services.len();
        let others = self.plans.iter().enumerate().filter(|(at, it)| *at != place && has_lines(it));
        for (at, plan) in others.clone() {
            let paid =
                dollars(plan.version.response.as_ref().unwrap().record.ruling().amounts()[0]);
            claim += &format!("~SBR*{}*18~AMT*D*{paid}~NM1*PR*2*PLAN*****PI*PAY{at}", ORDER[at]);
            claim += &format!("~REF*F8*{}", plan.version.id.id);
        }
        for (line, Service { code, charge, year }) in self.services.iter().enumerate() {
            let (charge, day) = (dollars(*charge), self.day(*year).replace('-', ""));
            claim += &format!("~LX*{}~SV1*HC:{code}*{charge}*UN*1***1~DTP*472*D8*{day}", line + 1);
            for (at, Standing { version, .. }) in others.clone() {
                let paid = version.response.as_ref().unwrap().record.lines[line].benefit;
                claim += &format!("~SVD*PAY{at}*{}*HC:{code}**1", dollars(paid));
                for (reason, cents) in &version.reductions()[line] {
                    claim += &format!(
                        "~CAS*{}*{}",
                        reason.to_string().replace('-', "*"),
                        dollars(*cents)
                    );
                }
            }
        }
        let text = file(&format!("{}-{sent}", self.name), &[&claim]);
        text.replace("SBR*P*18*G", &format!("SBR*{}*18*G", ORDER[place]))
            .replace("60054", &format!("PAY{place}"))
    }

    fn fhir(&self, patient: &str, place: usize, is_correction: bool, sent: usize) -> Value {
        let named =
            |system, value: String| json!({ "identifier": { "system": system, "value": value } });
        let item = |(Service { code, charge, year }, sequence): (&Service, u8)| {
            json!({
                "sequence": sequence, "net": { "value": f64::from(*charge) / 100.0 }, "servicedDate": self.day(*year),
                "productOrService": { "coding": [{ "system": "http://www.ama-assn.org/go/cpt", "code": code }] },
            })
        };
        let others = || self.plans.iter().enumerate().filter(|(at, _)| *at != place);
        let plan = |(at, it): (usize, &Standing)| {
            let reference = format!("#{}", fhir::resource_id(&it.version.id));
            json!({ "sequence": at + 1, "focal": false, "claimResponse": { "reference": reference } })
        };
        let own = named("urn:claims", format!("{}-{place}", self.name));
        let related = json!({ "claim": own, "relationship": { "coding": [{ "code": "prior" }] } });
        json!({
            "resourceType": "Claim", "status": "active", "use": "claim", "type": {},
            "created": format!("2026-02-01T09:{:02}:{:02}Z", sent / 60, sent % 60),
            "identifier": [own["identifier"]], "related": Value::from_iter(is_correction.then_some(related)),
            "patient": named("urn:ledgerline:patient", format!("r0/{patient}")),
            "provider": named("urn:ledgerline:member", "m59".into()),
            "insurer": named("urn:ledgerline:member", format!("m{place}")),
            "insurance": Value::from_iter(others().map(plan).chain([json!({ "sequence": place + 1, "focal": true })])),
            "contained": Value::from_iter(others().map(|(_, it)| ClaimResponse::new(&it.version).0)),
            "item": Value::from_iter(self.services.iter().zip(1..).map(item)),
        })
    }
}

/// What a version's 835 and ClaimResponse are made from.
fn outcomes(version: &Version) -> Vec<Outcome> {
    let outcome =
        |(reductions, (_, ruling)): (Vec<_>, (_, Option<&ledgerline_harbor::LineRuling>))| {
            let sum = |start: &str| {
                let all = reductions
                    .iter()
                    .map(|it: &(ledgerline_harbor::Reason, u32)| (it.0.to_string(), it.1));
                all.filter(|(reason, _)| reason.starts_with(start)).map(|(_, cents)| cents).sum()
            };
            Outcome {
                paid: ruling.unwrap().benefit,
                patient: sum("PR"),
                written_off: sum("CO"),
                earlier: sum("OA-23"),
            }
        };
    version.reductions().into_iter().zip(version.lines()).map(outcome).collect()
}

impl Office<'_> {
    async fn enrol(&mut self) {
        for (insurer, place) in self.insurers.iter().zip(1..) {
            let dice = &mut self.dice;
            let mut fees =
                BTreeMap::from(CODES.map(|code| (code, dice.random_range(2_000..200_000))));
            fees.retain(|code, _| *code == CODES[0] || dice.random_bool(0.85));
            let contract =
                ContractId { payer: insurer.name().into(), provider: self.hospital.name().into() };
            let schedule = FeeSchedule {
                fees: fees.iter().map(|(code, fee)| (code.to_string(), *fee)).collect(),
            };
            let days = Days { from: "2025-01-01".parse().ok(), until: None };
            save(insurer, Offer { contract: contract.clone(), schedule, days }).await.unwrap();
            save(self.hospital, Accept { contract, offer: None }).await.unwrap();

            let deductibles =
                [(); 2].map(|()| dice.random_range(0..3) * dice.random_range(0..100_000));
            let percent = *[0, 10, 20, 50].choose(dice).unwrap();
            for (remaining, from) in deductibles.into_iter().zip(["2025-01-01", "2026-01-01"]) {
                let enrol = Enrol {
                    plan: CoverageId {
                        region: "r0".into(),
                        patient: self.patient.clone(),
                        payer: insurer.name().into(),
                    },
                    coverage: Coverage { active: true, details: Vec::new() },
                    deductible: Deductible {
                        remaining,
                        coinsurance_percent: percent,
                        details: Vec::new(),
                    },
                    days: Days { from: from.parse().ok(), until: None },
                    place: dice.random_bool(0.5).then_some(place),
                };
                save(insurer, enrol).await.unwrap();
            }
            self.policies.push(Policy { fees, deductibles, percent: percent.into() });
        }
    }

    fn services(&mut self) -> Vec<Service> {
        let dice = &mut self.dice;
        let service = |line| Service {
            code: if line == 0 { CODES[0] } else { CODES.choose(dice).unwrap() },
            charge: dice.random_range(1_000..250_000),
            year: dice.random_range(0..2),
        };
        Vec::from_iter((0..1 + self.sent % 3).map(service))
    }

    async fn send(&mut self, account: &Account, place: usize) -> ClaimId {
        self.sent += 1;
        let is_correction = place < account.plans.len();
        let directory = json!({
            "members": { "1234567893": "m59", "PAY0": "m0", "PAY1": "m1", "PAY2": "m2" }, "region": "r0",
        });
        let directory = Directory::from_json(&directory.to_string()).unwrap();
        let bill = if account.is_x12 {
            let text = account.x12(place, is_correction, self.sent).replace("W1001", &self.patient);
            let interchanges = ledgerline_x12::read(text.as_bytes()).unwrap();
            x12::File::new(&interchanges).bills(&directory).next().unwrap().1.unwrap()
        } else {
            let claim = account.fhir(&self.patient, place, is_correction, self.sent);
            fhir::read(&claim.to_string(), &directory).unwrap().remove(0)
        };
        assert_eq!(bill.doubts(), [""; 0]);
        save(self.hospital, bill).await.unwrap().value.claim
    }

    fn restore(&mut self, place: usize, standing: &Standing) {
        (0..2).for_each(|year| self.policies[place].deductibles[year] += standing.met[year]);
    }

    /// Bills or corrects the claim to each plan from this one on.
    async fn settle_from(&mut self, account: &mut Account, first: usize) {
        for place in first..ORDER.len() {
            let claim = self.send(account, place).await;
            account.plans.get(place).inspect(|replaced| self.restore(place, replaced));
            let (mut expected, mut met, mut denials) = (Vec::new(), [0; 2], Vec::new());
            for (line, service) in account.services.iter().enumerate() {
                let left = place
                    .checked_sub(1)
                    .map_or(service.charge, |it| account.plans[it].outcomes[line].patient);
                let denial = self
                    .dice
                    .random_bool(0.15)
                    .then(|| *["PR-204", "CO-50"].choose(&mut self.dice).unwrap());
                denials.extend(
                    denial.map(|it| Denial {
                        line: Some(line as u16 + 1),
                        reason: it.parse().unwrap(),
                    }),
                );
                let (outcome, cents) = self.policies[place].rule(*service, left, denial);
                expected.push(outcome);
                met[service.year] += cents;
            }
            let insurer = &self.insurers[place];
            let ruling =
                save(insurer, Adjudicate { denials, ..Adjudicate::new(claim.clone()) }).await;
            if ruling.unwrap().value.amounts()[0] > 0 {
                save(insurer, Pay { claim: claim.clone(), note: Vec::new() }).await.unwrap();
            }
            let version =
                save(self.hospital, Inquire { claim }).await.unwrap().value.latest().clone();
            let document = String::from_utf8_lossy(&version.claim.record.document);
            assert_eq!(outcomes(&version), expected, "{document}");
            let standing = Standing { version, outcomes: expected, met };
            account.plans.splice(place..account.plans.len().min(place + 1), [standing]);
        }
    }

    async fn void(&mut self, account: Account) {
        for (place, standing) in account.plans.iter().enumerate() {
            let claim = standing.version.id.clone();
            save(self.hospital, Void { claim: claim.clone(), note: Vec::new() }).await.unwrap();
            let story = save(self.hospital, Inquire { claim }).await.unwrap().value;
            let claim = story.latest().id.clone();
            let restored = save(&self.insurers[place], Reverse { claim }).await.unwrap().value;
            assert_eq!(restored, standing.met.iter().sum::<u32>());
            self.restore(place, standing);
        }
    }

    /// Returns what the hospital holds in the end.
    async fn run(mut self) -> u32 {
        self.enrol().await;
        let mut accounts = Vec::<Account>::new();
        for step in 0..STEPS {
            let (services, choice) = (self.services(), self.dice.random_range(0..5));
            let some = self.dice.random_range(0..accounts.len().max(1));
            match accounts.get_mut(some) {
                Some(_) if choice == 0 => self.void(accounts.remove(some)).await,
                Some(account) if choice == 1 => {
                    account.services = services;
                    self.settle_from(account, 0).await;
                }
                Some(account) if choice == 2 => {
                    let first = self.dice.random_range(0..ORDER.len());
                    self.settle_from(account, first).await;
                }
                _ => {
                    let (name, is_x12) = (format!("{}-{step}", self.patient), self.dice.random());
                    let mut account = Account { name, step, is_x12, services, plans: Vec::new() };
                    self.settle_from(&mut account, 0).await;
                    accounts.push(account);
                }
            }
        }
        let plans = accounts.iter().flat_map(|account| &account.plans);
        plans.flat_map(|plan| &plan.outcomes).map(|outcome| outcome.paid).sum()
    }
}

/// `LEDGERLINE_DRAWS` asks for more than the usual number of seeds.
#[tokio::test(flavor = "multi_thread")]
async fn random_chains_of_three_plans_agree_with_a_plain_calculation() {
    let cluster = TestCluster::start(&harbor_plan(1, 60));
    let insurers = &[cluster.client(0).await, cluster.client(1).await, cluster.client(2).await];
    let (hospital, mut held) = (&cluster.client(59).await, 0);
    for seed in 0..std::env::var("LEDGERLINE_DRAWS").map_or(SEEDS, |it| it.parse().unwrap()) {
        let (patient, dice) = (format!("P{seed}"), StdRng::seed_from_u64(seed));
        let office = Office { insurers, hospital, patient, policies: Vec::new(), dice, sent: 0 };
        held += i128::from(office.run().await);
        assert_eq!(patiently(|| hospital.counter(account_key("m59"))).await.unwrap(), held);
    }
}
