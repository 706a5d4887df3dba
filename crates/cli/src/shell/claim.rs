//! `ledgerline claim`: Harbor's operations, whose records are not text that one could `put`.

use std::io;

use anyhow::{Context, ensure};
use ledgerline_client::{Key, Transaction};
use ledgerline_harbor::{
    Adjudicate, Cents, Claim, ClaimId, ContractId, Coverage, CoverageId, Deductible, Error,
    FeeSchedule, HOSPITAL, Operation, Pay, Payment, Procedure, Record, Response, Ruling, Submit,
    agree, enrol,
};
use serde_json::json;

use super::Member;
use super::failure::{Exit, Failure};
use super::output::{abridged, say, say_json, say_table};
use super::saving::Saving;
use crate::money::dollars;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,

    #[command(flatten)]
    saving: Saving,
}

#[derive(clap::Subcommand)]
enum Action {
    /// As an insurer: set all the fees that you allow a hospital.
    Contract {
        hospital: String,
        /// A billing code and its fee in dollars, such as 73721=1200.
        #[arg(value_name = "PROCEDURE=DOLLARS", required = true, value_parser = parse_fee)]
        fees: Vec<(Procedure, Cents)>,
    },
    /// As an insurer: start or renew a patient's plan.
    Enrol {
        region: String,
        patient: String,
        /// What the patient pays before the plan does.
        #[arg(long, value_name = "DOLLARS", default_value = "0", value_parser = parse_dollars)]
        deductible: Cents,
        /// The patient's share after that.
        #[arg(long, value_name = "PERCENT", default_value_t = 0)]
        #[arg(value_parser = clap::value_parser!(u8).range(..=100))]
        coinsurance: u8,
    },
    /// As a hospital: bill an insurer.
    Submit {
        #[command(flatten)]
        claim: Named,
        /// The billing code.
        #[arg(long, value_name = "CODE")]
        procedure: Procedure,
        /// What you ask for.
        #[arg(long, value_name = "DOLLARS", value_parser = parse_dollars)]
        billed: Cents,
        /// Anything that the insurer should see with it.
        #[arg(long, value_name = "TEXT")]
        document: Option<String>,
    },
    /// As the insurer: price a claim by the contract and the plan, or deny it.
    Adjudicate(Named),
    /// As the insurer: pay what was approved.
    Pay(Named),
    /// As either: see how far a claim has got.
    Show(Named),
}

#[derive(clap::Args)]
pub struct Named {
    /// claim/REGION/PATIENT/HOSPITAL/INSURER/NUMBER. The hospital chooses the number.
    #[arg(value_name = "CLAIM", value_parser = parse_claim)]
    pub id: ClaimId,
}

fn parse_claim(text: &str) -> Result<ClaimId, &'static str> {
    ClaimId::from_key(&text.into()).ok_or("it is not claim/REGION/PATIENT/HOSPITAL/INSURER/NUMBER")
}

fn parse_dollars(text: &str) -> Result<Cents, &'static str> {
    let (dollars, cents) = text.split_once('.').unwrap_or((text, "00"));
    let amount = format!("{dollars}{cents}").parse().ok();
    let is_plain = cents.len() == 2 && !dollars.is_empty();
    amount.filter(|_| is_plain).ok_or("it is not an amount such as 1850 or 1850.25")
}

fn parse_fee(text: &str) -> Result<(Procedure, Cents), &'static str> {
    let (procedure, fee) = text.split_once('=').ok_or("it is not a fee such as 73721=1200")?;
    Ok((procedure.parse().map_err(|_| "a billing code is a number")?, parse_dollars(fee)?))
}

pub async fn run(member: &Member, Arguments { action, saving }: Arguments) -> anyhow::Result<()> {
    let (clerk, payer) = (Clerk { member, saving }, member.client.name().to_owned());
    match action {
        Action::Contract { hospital: provider, fees } => {
            let hospital = member.charter().member_named(&provider);
            let is_hospital =
                hospital.is_some_and(|it| member.charter().member(it).role == HOSPITAL);
            ensure!(is_hospital, "the charter has no hospital called {provider}");
            let (id, fees) = (ContractId { payer, provider }, fees.into_iter().collect());
            let schedule = FeeSchedule { fees };
            clerk.write(id.key(), |transaction| agree(transaction, &id, &schedule)).await
        }
        Action::Enrol { region, patient, deductible: remaining, coinsurance } => {
            let id = CoverageId { region, patient, payer };
            let coverage = Coverage { active: true, details: Vec::new() };
            let plan = Deductible { remaining, coinsurance_percent: coinsurance, details: vec![] };
            let work = |transaction: &Transaction| enrol(transaction, &id, &coverage, &plan);
            clerk.write(id.coverage_key(), work).await
        }
        Action::Submit { claim: Named { id }, procedure, billed, document } => {
            let (key, document) = (id.claim_key(), document.unwrap_or_default().into_bytes());
            let submit = Submit { claim: id, procedure, billed, document, note: Vec::new() };
            let tell = |allowed| format!("Submitted. The contract allows {}.", dollars(allowed));
            clerk.operate(key, submit, tell).await
        }
        Action::Adjudicate(Named { id }) => {
            let key = id.response_key();
            let adjudicate = Adjudicate { claim: id, document: Vec::new(), note: Vec::new() };
            clerk.operate(key, adjudicate, |it| format!("Adjudicated: {}.", ruling(it))).await
        }
        Action::Pay(Named { id }) => {
            let (key, pay) = (id.payment_key(), Pay { claim: id, note: Vec::new() });
            clerk.operate(key, pay, |paid| format!("Paid {}.", dollars(paid))).await
        }
        Action::Show(Named { id }) => {
            show(member, &id).await.map_err(|error| member.explain(error, ["claim"]))
        }
    }
}

struct Clerk<'a> {
    member: &'a Member,
    saving: Saving,
}

impl Clerk<'_> {
    async fn write(&self, key: Key, writes: impl Fn(&Transaction)) -> anyhow::Result<()> {
        let work = |transaction| {
            writes(&transaction);
            std::future::ready(Ok(()))
        };
        let request = self.member.client.request_to(&writes);
        let saved = self.saving.save(self.member, request, work, Ok).await;
        saved.map_err(|error| self.member.explain(error, [key.as_str()]))
    }

    async fn operate<O: Operation>(
        &self,
        key: Key,
        operation: O,
        words: impl FnOnce(O::Output) -> String,
    ) -> anyhow::Result<()> {
        let operation = &operation;
        let work = |transaction| async move { operation.run(&transaction).await.map_err(advised) };
        let tell = |output| if self.member.json { Ok(()) } else { say(words(output)) };
        let saved = self.saving.save(self.member, operation.request(), work, tell).await;
        saved.map_err(|error| self.member.explain(error, [key.as_str()]))
    }
}

pub fn advised(error: Error) -> anyhow::Error {
    let (exit, advice) = match error {
        Error::Ledger(error) => return error.into(),
        Error::Missing(Coverage::NAME) | Error::NotCovered => {
            (Exit::NotFound, "The insurer must first run `ledgerline claim enrol`.")
        }
        Error::Missing(FeeSchedule::NAME) | Error::NoFee(_) => {
            (Exit::NotFound, "The insurer must first run `ledgerline claim contract`.")
        }
        Error::Missing(_) => (Exit::NotFound, "A claim is submitted, adjudicated, and then paid."),
        Error::WrongStage { .. } | Error::ClaimDenied => {
            (Exit::Conflict, "`ledgerline claim show` says how far it has got.")
        }
        Error::IdentifierReused => {
            (Exit::Conflict, "The first one stands. A correction needs an identifier of its own.")
        }
        _ => (Exit::Other, ""),
    };
    Failure::new(exit, error.to_string()).advise(advice).into()
}

async fn show(member: &Member, id: &ClaimId) -> anyhow::Result<()> {
    let keys = &[id.claim_key(), id.response_key(), id.payment_key()];
    let read = |transaction: Transaction| async move { transaction.get_many(keys).await };
    let values = member.client.transact_with(member.options(), read).await?.value;
    let claim = decoded::<Claim>(values[0].as_deref())?;
    let claim = claim.ok_or(Failure::new(Exit::NotFound, "there is no such claim"))?;
    let response = decoded::<Response>(values[1].as_deref())?;
    let payment = decoded::<Payment>(values[2].as_deref())?;
    Ok(describe(member, &claim, response.map(|it| it.ruling), payment.map(|it| it.amount))?)
}

fn decoded<R: Record>(value: Option<&[u8]>) -> anyhow::Result<Option<R>> {
    value.map(|value| R::from_value(value).context(Error::Malformed(R::NAME))).transpose()
}

fn describe(
    member: &Member,
    claim: &Claim,
    ruled: Option<Ruling>,
    paid: Option<Cents>,
) -> io::Result<()> {
    if member.json {
        let ruling = ruled.map(|ruling| match ruling {
            Ruling::Approved { insurer_owes, patient_owes } => {
                json!({ "insurer_owes_cents": insurer_owes, "patient_owes_cents": patient_owes })
            }
            Ruling::Denied => json!("denied"),
        });
        let Claim { procedure, billed, .. } = claim;
        return say_json(&json!({
            "procedure": procedure, "billed_cents": billed, "ruling": ruling, "paid_cents": paid,
        }));
    }
    let billed = format!("{} for procedure {}", dollars(claim.billed), claim.procedure);
    say_table(&[
        ["billed".into(), billed],
        ["document".into(), abridged(&claim.document)],
        ["ruling".into(), ruled.map_or("not yet".into(), ruling)],
        ["paid".into(), paid.map_or("no".into(), dollars)],
    ])
}

pub fn ruling(ruling: Ruling) -> String {
    match ruling {
        Ruling::Approved { insurer_owes, patient_owes } => {
            format!("insurer owes {}, patient {}", dollars(insurer_owes), dollars(patient_owes))
        }
        Ruling::Denied => "denied".into(),
    }
}
