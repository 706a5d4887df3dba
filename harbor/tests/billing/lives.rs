//! Random steps in the lives of claims, between members whose credit is tight. Each step's result, and
//! each period's 835s, lists, mirrors and balances, must be those of a plain model of `harbor/docs/billing.md`.

use std::collections::BTreeMap;
use std::fs;
use std::process::{Child, Command};

use ledgerline_client::{Client, Transaction};
use ledgerline_harbor::{
    Accept, Adjudicate, CROSSOVER_FEE, Cents, ClaimId, ContractId, Coordinate, Correct, Coverage,
    CoverageId, Days, Deductible, Denial, Enrol, Error, FeeSchedule, Line, Obstacles, Offer,
    Refund, Reverse, Stage, Submit, Units, Void, account_key,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::Value;

use super::desk::Desk;
use super::remittances::checked_total;
use crate::common::tools::succeed;
use crate::exchange::typed;
use crate::exchange::{harbor_plan, rule};
use crate::exchange::{pay, save, write};

const PERIODS: usize = 3;
const STEPS: usize = 250;

const MEMBERS: [&str; 4] = ["m0", "m1", "m2", "m3"];
const INSURERS_CREDIT: i64 = 80_000;

/// The last has no fee.
const CODES: [&str; 3] = ["99213", "0450", "J1100"];

/// Every line is of this day. Every offer starts on it, and every enrolment on it or its eve. So the latest of each
/// counts, and a plan has two deductibles.
const DAY: &str = "2020-01-31";
const EVE: &str = "2020-01-30";

type Fees = BTreeMap<String, Cents>;

#[derive(Default)]
struct Contract {
    offers: Vec<Fees>,
    agreed: Option<usize>,
}

#[derive(Clone, Copy)]
struct Terms {
    from: &'static str,
    deductible: Cents,
    percent: Cents,
}

#[derive(Default)]
struct Enrolments {
    latest: Option<Terms>,
    /// `None` until the insurer has written anything.
    is_active: Option<bool>,
}

/// Its number is its place among them all.
#[derive(Clone)]
struct Claim {
    id: ClaimId,
    lines: Vec<Line>,
    offer: usize,
    /// The first day of the one by which it was ruled on.
    enrolment: &'static str,
    replaces: Option<usize>,
    stage: Stage,
    deducted: Cents,
    /// What the insurer and the patient owe, if it has been approved.
    owed: Option<[Cents; 2]>,
    /// The charges that are denied as the patient's.
    denied: Cents,
    /// What the hospital still holds of its payment.
    held: Cents,
    is_linked: bool,
}

#[derive(Default)]
struct Model {
    contracts: BTreeMap<String, Contract>,
    plans: BTreeMap<String, Enrolments>,
    claims: Vec<Claim>,
    balances: BTreeMap<String, i64>,
    /// What has moved with no claim behind it.
    unexplained: BTreeMap<String, i64>,
    /// This period's: the claim, and `CLP02` and `CLP04`.
    advices: Vec<(ClaimId, u8, i64)>,
    /// This period's, which `BPR02` adds up.
    payments: Vec<(ContractId, i64)>,
}

fn fee(fees: &Fees, line: &Line) -> Option<Cents> {
    let cents = u64::from(*fees.get(&line.procedure)?) * u64::from(line.units.thousandths());
    Some((cents / 1_000) as Cents)
}

fn allowed(fees: &Fees, line: &Line) -> Option<Cents> {
    Some(fee(fees, line)?.min(line.billed))
}

fn allowed_in_all(fees: &Fees, lines: &[Line]) -> Option<Cents> {
    lines.iter().filter_map(|line| allowed(fees, line)).reduce(|sum, next| sum + next)
}

/// Each gives what its operation does, or `None` if that is refused.
impl Model {
    fn contract(&mut self, id: &ClaimId) -> &mut Contract {
        self.contracts.entry(id.contract().key().to_string()).or_default()
    }

    fn plan(&mut self, id: &CoverageId) -> &mut Enrolments {
        self.plans.entry(id.coverage_key().to_string()).or_default()
    }

    fn send(&mut self, from: &str, to: &str, cents: Cents) -> Option<Cents> {
        let floor = if MEMBERS[..2].contains(&from) { -INSURERS_CREDIT } else { 0 };
        let balance = self.balances.entry(from.into()).or_default();
        *balance = Some(*balance - i64::from(cents)).filter(|it| *it >= floor)?;
        *self.balances.entry(to.into()).or_default() += i64::from(cents);
        Some(cents)
    }

    fn submit(&mut self, id: &ClaimId, lines: &[Line]) -> Option<Cents> {
        self.plan(&id.coverage()).is_active?;
        let offer = self.contract(id).agreed?;
        let allowed = allowed_in_all(&self.contract(id).offers[offer], lines)?;
        self.file(id, lines, offer, None);
        Some(allowed)
    }

    fn file(&mut self, id: &ClaimId, lines: &[Line], offer: usize, replaces: Option<usize>) {
        let (id, lines) = (id.clone(), lines.to_vec());
        let (stage, (deducted, owed, denied, held, is_linked)) =
            (Stage::Submitted, Default::default());
        self.claims.push(Claim {
            id,
            lines,
            offer,
            enrolment: DAY,
            replaces,
            stage,
            deducted,
            owed,
            denied,
            held,
            is_linked,
        });
    }

    fn at(&self, number: usize, stage: Stage) -> Option<Claim> {
        Some(self.claims[number].clone()).filter(|claim| claim.stage == stage)
    }

    fn adjudicate(&mut self, number: usize, denied: &[bool]) -> Option<Cents> {
        let claim = self.at(number, Stage::Submitted)?;
        claim.replaces.and_then(|earlier| self.reverse(earlier));
        let fees = self.contract(&claim.id).offers[claim.offer].clone();
        let latest = self.plan(&claim.id.coverage()).latest;
        let (is_enrolled, terms) =
            (latest.is_some(), latest.unwrap_or(Terms { from: DAY, deductible: 0, percent: 0 }));
        let mut met = 0;
        for other in self
            .claims
            .iter_mut()
            .filter(|it| it.id.coverage() == claim.id.coverage() && it.enrolment == terms.from)
        {
            if other.stage.is_void() && denied.contains(&false) {
                other.deducted = 0;
            }
            met += other.deducted;
        }
        let before = terms.deductible.saturating_sub(met);
        let (mut remaining, mut owed) = (before, None);
        let lines =
            claim.lines.iter().zip(denied).filter(|(_, is_denied)| is_enrolled && !**is_denied);
        for allowed in lines.filter_map(|(line, _)| allowed(&fees, line)) {
            let deducted = allowed.min(remaining);
            let share = deducted + (allowed - deducted) * terms.percent / 100;
            let [insurer, patient] = owed.unwrap_or([0, 0]);
            owed = Some([insurer + allowed - share, patient + share]);
            remaining -= deducted;
        }
        let stage = if owed.is_some() { Stage::Approved } else { Stage::Denied };
        let deducted = before - remaining;
        let status = if !is_enrolled && denied.contains(&false) { 4 } else { 1 };
        self.advices.extend(owed.is_none().then(|| (claim.id.clone(), status, 0)));
        let denied = claim.lines.iter().zip(denied).filter(|it| *it.1).map(|it| it.0.billed).sum();
        self.claims[number] =
            Claim { stage, owed, denied, deducted, enrolment: terms.from, ..claim };
        Some(owed.map_or(0, |it| it[0]))
    }

    fn pay(&mut self, number: usize) -> Option<Cents> {
        let claim = self.at(number, Stage::Approved)?;
        let held = self.send(&claim.id.payer, &claim.id.provider, claim.owed?[0])?;
        self.advices.push((claim.id.clone(), 1, held.into()));
        self.payments.push((claim.id.contract(), held.into()));
        self.claims[number] = Claim { stage: Stage::Paid, held, ..claim };
        Some(held)
    }

    fn refund(&mut self, number: usize, cents: Cents) -> Option<Cents> {
        let claim = self.at(number, Stage::Paid).filter(|it| (1..=it.held).contains(&cents))?;
        self.claims[number].held -= self.send(&claim.id.provider, &claim.id.payer, cents)?;
        self.advices.push((claim.id.clone(), 22, -i64::from(claim.held)));
        self.advices.push((claim.id.clone(), 1, self.claims[number].held.into()));
        Some(claim.owed?[0] - self.claims[number].held)
    }

    fn void(&mut self, number: usize) -> Option<Cents> {
        let claim = Some(self.claims[number].clone()).filter(|it| !it.stage.is_void())?;
        let returned = self.send(&claim.id.provider, &claim.id.payer, claim.held)?;
        if [Stage::Paid, Stage::Denied].contains(&claim.stage) {
            self.advices.push((claim.id.clone(), 22, -i64::from(claim.held)));
        }
        self.claims[number] = Claim { stage: Stage::Voided, held: 0, ..claim };
        Some(returned)
    }

    fn correct(&mut self, number: usize, id: &ClaimId, lines: &[Line]) -> Option<Cents> {
        let offer = self.contract(id).agreed?;
        allowed_in_all(&self.contract(id).offers[offer], lines)?;
        let returned = self.void(number)?;
        self.file(id, lines, offer, Some(number));
        Some(returned)
    }

    fn reverse(&mut self, number: usize) -> Option<Cents> {
        let claim = self.at(number, Stage::Voided)?;
        self.claims[number].stage = Stage::Reversed;
        self.claims[number].deducted = 0;
        Some(claim.deducted + claim.replaces.and_then(|it| self.reverse(it)).unwrap_or(0))
    }

    fn coordinate(&mut self, number: usize, secondary: &CoverageId) -> Option<Cents> {
        let claim = self.claims[number].clone();
        let is_open = !claim.stage.is_void()
            && !claim.is_linked
            && self.plan(secondary).is_active == Some(true);
        let [_, balance] = claim.owed.filter(|_| is_open)?;
        self.send(&claim.id.payer, &secondary.payer, CROSSOVER_FEE)?;
        self.claims[number].is_linked = true;
        Some(balance)
    }
}

struct Trial {
    desk: Desk,
    clients: BTreeMap<String, Client>,
    model: Model,
    dice: StdRng,
}

/// What is done, what the model says of it, and what the ledger does.
type Step = (&'static str, Option<Cents>, Result<Cents, Error>);

impl Trial {
    fn lines(&mut self) -> Vec<Line> {
        let (dice, date) = (&mut self.dice, Some(DAY.to_owned()));
        let count = dice.random_range(1..=3);
        let line = |_| Line {
            units: Units::from_thousandths([1_000, 2_000, 333][dice.random_range(0..3)]).unwrap(),
            date: date.clone(),
            ..Line::new(CODES[dice.random_range(0..3)], dice.random_range(0..30_000))
        };
        (0..count).map(line).collect()
    }

    /// One that makes terms, a claim or a bare transfer.
    async fn begin(&mut self) -> Step {
        let (lines, Trial { desk, clients, model, dice }) = (self.lines(), self);
        let [patient, payer, provider] = [0..3, 0..2, 2..4].map(|it| dice.random_range(it));
        let (region, patient) = (format!("r{}", patient % 2), format!("p{patient}"));
        let (payer, provider) = (MEMBERS[payer].to_owned(), MEMBERS[provider].to_owned());
        let id = ClaimId { region, patient, provider, payer, id: model.claims.len() as u64 };
        let (insurer, hospital) = (&clients[&id.payer], &clients[&id.provider]);
        let days = Days { from: DAY.parse().ok(), until: None };
        match dice.random_range(0..12) {
            0 => {
                let fees =
                    CODES[..2].iter().map(|it| (it.to_string(), dice.random_range(1..20_000)));
                let (contract, schedule) = (id.contract(), FeeSchedule { fees: fees.collect() });
                model.contract(&id).offers.push(schedule.fees.clone());
                let saved = save(insurer, Offer { contract, schedule, days }).await;
                (
                    "offer",
                    Some(model.contract(&id).offers.len() as Cents),
                    saved.map(|it| it.value as Cents),
                )
            }
            1 | 2 => {
                let known = model.contract(&id);
                known.agreed = known.offers.len().checked_sub(1);
                let saved = save(hospital, Accept { contract: id.contract(), offer: None }).await;
                (
                    "accept",
                    known.agreed.map(|it| it as Cents + 1),
                    saved.map(|it| it.value.agreed as Cents),
                )
            }
            3 | 4 => {
                let [remaining, percent] = [15_000, 50].map(|it| dice.random_range(0..it));
                let (plan, active) = (model.plan(&id.coverage()), dice.random_bool(0.8));
                if plan.is_active.replace(active).is_none() && !active {
                    desk.end_unknown_plan(id.coverage().coverage_key().as_str(), &id.payer);
                }
                let from = [DAY, EVE][remaining as usize % 2];
                let days = Days { from: from.parse().ok(), ..days };
                plan.latest = active
                    .then_some(Terms { from, deductible: remaining, percent })
                    .or(plan.latest);
                let coverage = Coverage { active, details: vec![] };
                let deductible =
                    Deductible { remaining, coinsurance_percent: percent as u8, details: vec![] };
                let enrol = Enrol {
                    plan: id.coverage(),
                    coverage,
                    deductible,
                    days: if active { days } else { Days::default() },
                    place: None,
                };
                ("enrol", Some(0), save(insurer, enrol).await.map(|_| 0))
            }
            5 => {
                let cents = dice.random_range(1..15_000);
                let (expected, change) =
                    (model.send(&id.provider, &id.payer, cents), i64::from(cents));
                let sides = [(&id.provider, -change), (&id.payer, change)];
                for (member, change) in sides.into_iter().filter(|_| expected.is_some()) {
                    *model.unexplained.entry(member.clone()).or_default() += change;
                }
                let adds = |it: &Transaction| {
                    sides.iter().for_each(|(to, by)| it.add(account_key(to), *by))
                };
                (
                    "transfer",
                    expected,
                    write(hospital, adds).await.map(|()| cents).map_err(Error::from),
                )
            }
            _ => {
                let expected = model.submit(&id, &lines);
                ("submit", expected, save(hospital, typed(id, lines)).await.map(|it| it.value))
            }
        }
    }

    /// One in the life of a claim, which is mostly at the stage for it.
    async fn go_on(&mut self) -> Step {
        let (lines, Trial { clients, model, dice, .. }) = (self.lines(), self);
        let (count, step) = (model.claims.len(), dice.random_range(0..16));
        let stage = match step {
            0..5 => Stage::Submitted,
            5..9 => Stage::Approved,
            14 => Stage::Voided,
            _ => Stage::Paid,
        };
        let mut choice = Vec::from_iter((0..count).filter(|it| model.claims[*it].stage == stage));
        if choice.is_empty() || dice.random_bool(0.3) {
            choice = (0..count).collect();
        }
        let number = choice[dice.random_range(0..choice.len())];
        let (claim, note) = (model.claims[number].id.clone(), Vec::new());
        let (insurer, hospital) = (&clients[&claim.payer], &clients[&claim.provider]);
        match step {
            0..5 => {
                let denied = Vec::from_iter(
                    model.claims[number].lines.iter().map(|_| dice.random_bool(0.15)),
                );
                let denial =
                    |(_, line)| Denial { line: Some(line), reason: "PR-96".parse().unwrap() };
                let denials = denied.iter().zip(1..).filter(|it| *it.0).map(denial).collect();
                let saved = rule(insurer, Adjudicate { denials, ..Adjudicate::new(claim) }).await;
                (
                    "adjudicate",
                    model.adjudicate(number, &denied),
                    saved.map(|it| it.value.amounts()[0]),
                )
            }
            5..9 => ("pay", model.pay(number), save(insurer, pay(&claim)).await.map(|it| it.value)),
            9 | 10 => {
                let amount = dice.random_range(0..5_000);
                let saved = save(hospital, Refund { claim, amount, note }).await;
                ("refund", model.refund(number, amount), saved.map(|it| it.value))
            }
            11 => (
                "void",
                model.void(number),
                save(hospital, Void { claim, note }).await.map(|it| it.value),
            ),
            12 | 13 => {
                let with = Submit::new(claim.numbered(count as u64), lines);
                let expected = model.correct(number, &with.claim, &with.lines);
                let saved = save(hospital, Correct { replaces: claim.id, with }).await;
                ("correct", expected, saved.map(|it| it.value.returned))
            }
            14 => (
                "reverse",
                model.reverse(number),
                save(insurer, Reverse { claim }).await.map(|it| it.value),
            ),
            _ => {
                let payer = MEMBERS[usize::from(claim.payer == MEMBERS[0])].into();
                let secondary = CoverageId { payer, ..claim.coverage() };
                let expected = model.coordinate(number, &secondary);
                let secondary = secondary.stored(clients[&secondary.payer].vault()).await.unwrap();
                let saved = save(insurer, Coordinate { claim, secondary, note }).await;
                ("coordinate", expected, saved.map(|it| it.value.balance))
            }
        }
    }

    /// Gives the period's end.
    fn check_remittances(&mut self, since: &str) -> String {
        let said = self.desk.said(&format!("x12 remit out --since {since} --json"));
        let end = said.parse::<Value>().unwrap()["next_since"].as_str().unwrap().to_owned();
        let remit = |member: &str, other: &str| {
            self.desk.said(&format!(
                "x12 remit out --since {since} --before {end} --as {member} --with {other}"
            ));
            fs::read_to_string(self.desk.folder.path().join("out")).unwrap()
        };
        for [payer, provider] in [[0, 2], [0, 3], [1, 2], [1, 3]].map(|it| it.map(|it| MEMBERS[it]))
        {
            let text = remit(payer, provider);
            assert_eq!(text, remit(provider, payer));
            let between = ContractId { payer: payer.into(), provider: provider.into() };
            let due =
                Vec::from_iter(self.model.advices.iter().filter(|it| it.0.contract() == between));
            let segments =
                text.lines().map(|line| Vec::from_iter(line.trim_end_matches('~').split('*')));
            let advice = |it: Vec<&str>| {
                let cents = (it[4].parse::<f64>().unwrap() * 100.0).round() as i64;
                (it[7].parse().unwrap(), it[2].parse().unwrap(), cents)
            };
            let told = Vec::from_iter(segments.filter(|it| it[0] == "CLP").map(advice));
            assert_eq!(
                told,
                Vec::from_iter(due.iter().map(|(id, status, cents)| (id.id, *status, *cents)))
            );
            let paid: i64 =
                self.model.payments.iter().filter(|it| it.0 == between).map(|it| it.1).sum();
            assert_eq!(if text.is_empty() { 0 } else { checked_total(&self.desk) }, paid);
        }
        self.model.advices.clear();
        self.model.payments.clear();
        end
    }

    fn check_reports(&self, member: &str) {
        let (desk, model) = (&self.desk, &self.model);
        desk.said(&format!("mirror {member}.db --once --batch 7 --as {member}"));
        let file = desk.folder.path().join(format!("{member}.db"));
        let ask = |sql| {
            succeed(Command::new("sqlite3").args(["-cmd", ".timeout 60000"]).arg(&file).arg(sql))
        };
        let own =
            || model.claims.iter().filter(|it| it.id.payer == member || it.id.provider == member);
        let row = |it: &Claim| {
            let [insurer, patient] = it.owed.unwrap_or_default();
            let patient = patient + it.denied;
            format!("{}|{}|{insurer}|{patient}|{}\n", it.id.claim_key(), it.stage.word(), it.held)
        };
        let claims = "SELECT claim, stage, COALESCE(insurer_owes_cents, 0), COALESCE(patient_owes_cents, 0),
                (SELECT ABS(COALESCE(SUM(change_cents), 0)) FROM payments WHERE claim = claims.claim AND kind != 'link')
            FROM claims LEFT JOIN rulings USING (claim) ORDER BY CAST(number AS INTEGER)";
        assert_eq!(ask(claims), String::from_iter(own().map(row)), "{member}");
        let [balance, unexplained] =
            [&model.balances, &model.unexplained].map(|it| it.get(member).unwrap_or(&0));
        let money = "SELECT balance_cents, balance_cents - (SELECT COALESCE(SUM(change_cents), 0) FROM payments)
            FROM mirror WHERE complete";
        assert_eq!(ask(money), format!("{balance}|{unexplained}\n"), "{member}");
        for stage in Stage::ALL {
            let listed = desk.said(&format!("claim list {} --as {member}", stage.word()));
            let keys =
                Vec::from_iter(own().filter(|it| it.stage == stage).map(|it| it.id.claim_key()));
            assert!(
                keys.iter().all(|key| listed.split_whitespace().any(|it| it == key.as_str())),
                "{listed}"
            );
            assert_eq!(listed.matches("claim/").count(), keys.len(), "{listed}");
        }
    }
}

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

async fn try_seed(seed: u64) {
    let mut plan = harbor_plan(2, 8).with_liars(|_| "equivocate".into());
    let accounts = plan.tables.iter_mut().find(|table| table.name() == "account").unwrap();
    accounts.credit.insert("insurer".into(), INSURERS_CREDIT as u64);
    let (desk, mut clients) = (Desk::open_under(&plan), BTreeMap::new());
    for (member, number) in MEMBERS.into_iter().zip(0..) {
        clients.insert(member.into(), desk.cluster.client(number).await);
    }
    let mut trial =
        Trial { desk, clients, model: Model::default(), dice: StdRng::seed_from_u64(seed) };
    let mut since = "2020-01-01".to_owned();
    // These two follow the feed, and take turns with the mirrors that catch up at each period's end.
    let follow =
        |member| trial.desk.command(&format!("mirror {member}.db --batch 30 --as {member}"));
    let _following = ["m0", "m2"].map(|member| Running(follow(member).spawn().unwrap()));
    for _ in 0..PERIODS {
        for _ in 0..STEPS {
            let is_new = trial.model.claims.is_empty() || trial.dice.random_bool(0.4);
            let (name, expected, result) =
                if is_new { trial.begin().await } else { trial.go_on().await };
            let is_right = result.as_ref().ok() == expected.as_ref();
            assert!(is_right, "seed {seed}: {name} gave {result:?}, and not {expected:?}");
            assert!(!result.as_ref().is_err_and(Obstacles::is_outage), "{name}: {result:?}");
        }
        trial.desk.cluster.wait_until_sealed();
        since = trial.check_remittances(&since);
        std::thread::scope(|scope| {
            for member in MEMBERS {
                scope.spawn(|| trial.check_reports(member));
            }
        });
    }
}

/// `LEDGERLINE_DRAWS` asks for more than one seed.
#[tokio::test(flavor = "multi_thread")]
async fn random_lives_of_claims_move_and_report_the_money_that_the_model_does() {
    for seed in 0..std::env::var("LEDGERLINE_DRAWS").map_or(1, |it| it.parse().unwrap()) {
        try_seed(seed).await;
    }
}
