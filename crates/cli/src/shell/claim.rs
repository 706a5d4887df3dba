//! `ledgerline claim`: Harbor's operations, whose records are not text that one could `put`.

use std::io;

use anyhow::{Context, ensure};
use ledgerline_client::{Key, Listed, Listing, Transaction};
use ledgerline_harbor::{
    Accept, Adjudicate, Cents, Claim, ClaimId, Contract, ContractId, Coverage, CoverageId,
    Deductible, Error, FeeSchedule, HOSPITAL, Offer, OfferNumber, Operation, Pay, Payment,
    Procedure, Record, Refund, Refunded, Response, Ruling, Stage, Submit, claims_at, enrol,
};
use serde_json::json;

use super::Member;
use super::failure::{Exit, Failure};
use super::output::{abridged, printable, say, say_json, say_table};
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
    /// As an insurer: offer a hospital all the fees that you allow it.
    Contract {
        hospital: String,
        /// A billing code and its fee in dollars, such as 73721=1200.
        #[arg(value_name = "PROCEDURE=DOLLARS", required = true, value_parser = parse_fee)]
        fees: Vec<(Procedure, Cents)>,
    },
    /// As a hospital: agree to an insurer's latest offer, which prices your bills from then on.
    Accept {
        insurer: String,
        /// Refuse if the latest is not this one, which you have read with `get`.
        #[arg(long, value_name = "NUMBER")]
        offer: Option<OfferNumber>,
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
    /// As the hospital: give back some or all of a payment.
    Refund {
        #[command(flatten)]
        claim: Named,
        #[arg(value_name = "DOLLARS", value_parser = parse_dollars)]
        amount: Cents,
    },
    /// As either: see how far a claim has got.
    Show(Named),
    /// As either: list your claims at one stage, oldest first, as they were a few seconds ago.
    List(Wanted),
}

#[derive(clap::Args)]
struct Wanted {
    /// submitted, approved, denied or paid.
    #[arg(value_parser = parse_stage)]
    stage: Stage,
    /// Only those that reached it on this day or later, in UTC.
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = parse_date)]
    since: Option<String>,
    /// Only those that reached it before this day.
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = parse_date)]
    before: Option<String>,
}

fn parse_stage(text: &str) -> Result<Stage, &'static str> {
    Stage::from_word(text).ok_or("it is not submitted, approved, denied or paid")
}

fn parse_date(text: &str) -> Result<String, &'static str> {
    let midnight = humantime::parse_rfc3339(&format!("{text}T00:00:00Z"));
    midnight.map(|_| text.to_owned()).map_err(|_| "it is not a date such as 2030-01-31")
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
    let (clerk, me) = (Clerk { member, saving }, member.client.name().to_owned());
    match action {
        Action::Contract { hospital: provider, fees } => {
            let hospital = member.charter().member_named(&provider);
            let is_hospital =
                hospital.is_some_and(|it| member.charter().member(it).role == HOSPITAL);
            ensure!(is_hospital, "the charter has no hospital called {provider}");
            let tell = |number| {
                format!(
                    "Made offer {number}. It prices bills once {provider} runs `claim accept {me}`."
                )
            };
            let contract = ContractId { payer: me.clone(), provider: provider.clone() };
            let schedule = FeeSchedule { fees: fees.into_iter().collect() };
            clerk.operate(contract.key(), Offer { contract, schedule }, tell).await
        }
        Action::Accept { insurer: payer, offer } => {
            let tell = |Contract { agreed, schedule, .. }| {
                let fees =
                    schedule.fees.iter().map(|(code, fee)| format!("{code} at {}", dollars(*fee)));
                format!("Accepted offer {agreed}: {}.", Vec::from_iter(fees).join(", "))
            };
            let contract = ContractId { payer, provider: me };
            clerk.operate(contract.key(), Accept { contract, offer }, tell).await
        }
        Action::Enrol { region, patient, deductible: remaining, coinsurance } => {
            let id = CoverageId { region, patient, payer: me };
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
        Action::Refund { claim: Named { id }, amount } => {
            let (key, refund) = (id.refund_key(), Refund { claim: id, amount, note: Vec::new() });
            clerk.operate(key, refund, |total| format!("Refunded {} in all.", dollars(total))).await
        }
        Action::List(wanted) => list(member, wanted).await,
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
        Error::OtherOffer(_) => {
            (Exit::Conflict, "Read it with `ledgerline get offer/INSURER/HOSPITAL/NUMBER`.")
        }
        Error::Missing(Contract::NAME) | Error::NoFee(_) => (
            Exit::NotFound,
            "The insurer must first run `ledgerline claim contract`, and the hospital `claim accept`.",
        ),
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

async fn list(member: &Member, Wanted { stage, since, before }: Wanted) -> anyhow::Result<()> {
    let listing = Listing { after: since, through: before, ..claims_at(&member.client, stage) };
    let tell = |Listed { place, key }: &Listed| {
        let since = place.split('/').next().unwrap_or_default();
        let claim = key.as_str().replacen("status", "claim", 1);
        match member.json {
            true => say_json(&json!({ "claim": claim, "since": since })),
            false => say(format!("{since}  {}", printable(&claim))),
        }
    };
    super::list::each(member, listing, tell).await
}

async fn show(member: &Member, id: &ClaimId) -> anyhow::Result<()> {
    let keys = &[id.claim_key(), id.response_key(), id.payment_key(), id.refund_key()];
    let read = |transaction: Transaction| async move { transaction.get_many(keys).await };
    let values = member.client.transact_with(member.options(), read).await?.value;
    let claim = decoded::<Claim>(values[0].as_deref())?;
    let claim = claim.ok_or(Failure::new(Exit::NotFound, "there is no such claim"))?;
    let progress = Progress {
        offer: id.contract().offer_key(claim.offer),
        ruled: decoded::<Response>(values[1].as_deref())?.map(|it| it.ruling),
        paid: decoded::<Payment>(values[2].as_deref())?.map(|it| it.amount),
        refunded: decoded::<Refunded>(values[3].as_deref())?.map(|it| it.total),
    };
    Ok(describe(member, &claim, progress)?)
}

fn decoded<R: Record>(value: Option<&[u8]>) -> anyhow::Result<Option<R>> {
    value.map(|value| R::from_value(value).context(Error::Malformed(R::NAME))).transpose()
}

struct Progress {
    offer: Key,
    ruled: Option<Ruling>,
    paid: Option<Cents>,
    refunded: Option<Cents>,
}

fn describe(member: &Member, claim: &Claim, progress: Progress) -> io::Result<()> {
    let Progress { offer, ruled, paid, refunded } = progress;
    if member.json {
        let ruling = ruled.map(|ruling| match ruling {
            Ruling::Approved { insurer_owes, patient_owes, adjustment } => json!({
                "insurer_owes_cents": insurer_owes,
                "patient_owes_cents": patient_owes,
                "adjustment_cents": adjustment,
            }),
            Ruling::Denied => json!("denied"),
        });
        return say_json(&json!({
            "procedure": claim.procedure, "billed_cents": claim.billed, "priced_by": offer.as_str(),
            "ruling": ruling, "paid_cents": paid, "refunded_cents": refunded,
        }));
    }
    let billed = format!("{} for procedure {}", dollars(claim.billed), claim.procedure);
    let mut rows = vec![
        ["billed".into(), billed],
        ["document".into(), abridged(&claim.document)],
        ["contract".into(), offer.to_string()],
        ["ruling".into(), ruled.map_or("not yet".into(), ruling)],
        ["paid".into(), paid.map_or("no".into(), dollars)],
    ];
    rows.extend(refunded.map(|total| ["refunded".into(), dollars(total)]));
    say_table(&rows)
}

pub fn ruling(ruling: Ruling) -> String {
    let Ruling::Approved { insurer_owes, patient_owes, adjustment } = ruling else {
        return "denied".into();
    };
    let owed = format!("insurer owes {}, patient {}", dollars(insurer_owes), dollars(patient_owes));
    match adjustment {
        0 => owed,
        _ => format!("{owed}, which is {} below the contract", dollars(adjustment)),
    }
}
