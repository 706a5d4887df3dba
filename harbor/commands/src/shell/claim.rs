//! `ledgerline claim`: Harbor's operations, whose records are not text that one could `put`.

mod disclosing;
mod running;
mod showing;
mod upgrading;

use anyhow::ensure;
use ledgerline_client::{Key, Listed, Listing};
use ledgerline_commands::failure::{Exit, Failure};
use ledgerline_commands::output::{printable, say, say_json};
use ledgerline_commands::shell::member::Member;
use ledgerline_commands::shell::saving::Saving;
use ledgerline_harbor::{
    Accept, Adjudicate, Amendment, Cents, ClaimId, Contract, ContractId, Correct, Corrected,
    Coverage, CoverageId, Day, Days, Deductible, Denial, Enrol, FeeSchedule, HOSPITAL, Line, Offer,
    OfferNumber, Operation, Pay, Procedure, Reason, Refund, Reverse, Stage, Submit, Void,
    WithDoubts, WithLaterClaims, claims_at,
};
use serde_json::json;

use super::operations::advised;
use crate::money::dollars;
use crate::telling::ruling;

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
        #[command(flatten)]
        days: InForce,
    },
    /// As a hospital: agree to an insurer's latest offer, which prices your services on its days.
    Accept {
        insurer: String,
        /// Refuse if the latest is not this one, which you have read with `get`.
        #[arg(long, value_name = "NUMBER")]
        offer: Option<OfferNumber>,
    },
    /// As an insurer: start, renew or end a patient's plan.
    #[command(alias = "enroll")]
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
        #[command(flatten)]
        days: InForce,
        /// Its place among the patient's plans: 1 for the primary. By default, each claim says.
        #[arg(long, value_name = "NUMBER")]
        place: Option<u8>,
        /// End the plan: now, or after the day in --until.
        #[arg(long, conflicts_with_all = ["deductible", "coinsurance", "from", "place"])]
        lapsed: bool,
    },
    /// As a hospital: bill an insurer.
    Submit {
        #[command(flatten)]
        claim: Named,
        #[command(flatten)]
        bill: Billing,
    },
    /// As the hospital: void a claim, and submit another in its place.
    Correct {
        #[command(flatten)]
        claim: Named,
        /// The number that you choose for the new one.
        number: u64,
        #[command(flatten)]
        bill: Billing,
    },
    /// As the hospital: withdraw a claim, and give back whatever was paid for it.
    Void(Named),
    /// As the insurer: price each line by the contract and the plan, or deny it.
    Adjudicate {
        #[command(flatten)]
        claim: Named,
        /// Deny one line, with a group and a reason code, such as 2=CO-97.
        #[arg(long, value_name = "LINE=REASON", value_parser = parse_denial)]
        deny: Vec<Denial>,
        #[command(flatten)]
        doubts: Doubts,
    },
    /// As the insurer: deny a whole claim.
    Deny {
        #[command(flatten)]
        claim: Named,
        /// A group and a reason code, such as CO-50.
        reason: Reason,
    },
    /// As the insurer: close a voided claim, and restore what it took of the deductible.
    Reverse(Named),
    /// As the insurer: pay what was approved.
    Pay(Named),
    /// As an insurer: rule on, or pay, all your waiting claims. Run it again to resume.
    Run(running::Arguments),
    /// As the hospital: give back some or all of a payment.
    Refund {
        #[command(flatten)]
        claim: Named,
        #[arg(value_name = "DOLLARS", value_parser = parse_dollars)]
        amount: Cents,
    },
    /// As either: bring your stored claims up to this release, once. Run it again to resume.
    Upgrade(upgrading::Arguments),
    /// As either: see how far a claim has got.
    Show(Named),
    /// As either: see all that has happened to a claim and its corrections.
    History(Named),
    /// As either: list your claims at one stage, oldest first, as they were a few seconds ago.
    List(Wanted),
    /// As a hospital: make the reference by which another insurer can pass a claim on to this one.
    Reference { insurer: String, patient: String },
    /// As either: print a record's stored key, and the secret that opens its body and no other.
    Disclose {
        /// Such as claim/r0/ada/m40/m0/1.
        record: String,
    },
}

#[derive(clap::Args)]
pub struct Doubts {
    /// Save the ruling although it is in doubt. Run it without this first, to see why.
    #[arg(long)]
    pub accept_doubts: bool,
}

#[derive(clap::Args)]
struct InForce {
    /// Its first day of service. By default the first has no start, and a later one starts today, in UTC.
    #[arg(long, value_name = "YYYY-MM-DD")]
    from: Option<Day>,
    /// Its last day of service. By default it has no end.
    #[arg(long, value_name = "YYYY-MM-DD")]
    until: Option<Day>,
}

#[derive(clap::Args)]
struct Billing {
    /// A service and its charge, such as 73721:26:LT=1850 or J1100=80,4,2030-01-31. Repeat it for each.
    #[arg(long, value_name = "CODE[:MODIFIER]=DOLLARS[,UNITS[,DATE]]", value_parser = parse_line)]
    #[arg(required_unless_present = "procedure", conflicts_with = "procedure")]
    line: Vec<Line>,
    /// The billing code, for a claim of one line.
    #[arg(long, value_name = "CODE", requires = "billed")]
    procedure: Option<Procedure>,
    /// What you ask for it.
    #[arg(long, value_name = "DOLLARS", requires = "procedure", value_parser = parse_dollars)]
    billed: Option<Cents>,
    /// The plan's place among the patient's: 2 for a secondary.
    #[arg(long, value_name = "NUMBER")]
    place: Option<u8>,
    /// What the plan before has left to the patient. Repeat it for each line.
    #[arg(long, value_name = "DOLLARS", value_parser = parse_dollars)]
    left: Option<Vec<Cents>>,
    /// The claim to the last earlier plan that is a member's, or `outside` if none is.
    #[arg(long, value_name = "CLAIM|outside")]
    after: Option<ledgerline_harbor::After>,
    /// Your account number for this care, the same for every plan. Required, unless a correction keeps its claim's.
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    /// Anything that the insurer should see with it.
    #[arg(long, value_name = "TEXT")]
    document: Option<String>,
}

impl Billing {
    fn submit(self, claim: ClaimId) -> Submit {
        let Billing { line: mut lines, procedure, billed, place, left, after, reference, document } =
            self;
        lines.extend(procedure.zip(billed).map(|(procedure, billed)| Line::new(procedure, billed)));
        let document = document.unwrap_or_default().into_bytes();
        Submit {
            place,
            left,
            after: after.map(|it| it.0),
            reference,
            document,
            ..Submit::new(claim, lines)
        }
    }
}

fn parse_line(text: &str) -> Result<Line, &'static str> {
    let (service, rest) = text.split_once('=').ok_or("it is not a line such as 73721:LT=1850")?;
    if could_be_one_amount(rest) {
        return Err(
            "that comma may be part of the amount: write 1850.00 for one unit, or 1.00,850 for 850 units at $1",
        );
    }
    let (mut codes, mut rest) = (service.split(':').map(str::to_owned), rest.splitn(3, ','));
    let procedure = codes.next().unwrap_or_default();
    let billed = parse_dollars(rest.next().unwrap_or_default())?;
    let is_plain = |units: &&str| units.bytes().all(|it| it.is_ascii_digit() || it == b'.');
    let units = Some(rest.next().unwrap_or("1")).filter(is_plain).and_then(|it| it.parse().ok());
    let units: f64 = units.ok_or("units are a number such as 4 or 1.5")?;
    let (units, date) = (units.try_into()?, rest.next().map(str::parse::<Day>).transpose()?);
    Ok(Line { procedure, modifiers: codes.collect(), units, billed, date: date.map(String::from) })
}

/// Whether whole dollars and then units also read as thousands, as in `1,850.00`, or as cents, as in `185,05`.
fn could_be_one_amount(text: &str) -> bool {
    let Some((dollars, rest)) = text.split_once(',') else { return false };
    let digits = rest.bytes().take_while(u8::is_ascii_digit).count();
    !dollars.contains('.')
        && (dollars.len() <= 3 && digits == 3 || digits == 2 || digits > 1 && rest.starts_with('0'))
}

fn parse_denial(text: &str) -> Result<Denial, &'static str> {
    let parts = text.split_once('=').and_then(|(line, reason)| Some((line.parse().ok()?, reason)));
    let (line, reason) = parts.ok_or("it is not a line's number and a reason, such as 2=CO-97")?;
    Ok(Denial { line: Some(line), reason: reason.parse()? })
}

#[derive(clap::Args)]
struct Wanted {
    /// submitted, approved, denied, paid, voided or reversed.
    #[arg(value_parser = parse_stage)]
    stage: Stage,
    /// Only those that reached it at this time or later: 2030-01-31, in UTC, or 2030-01-31T09:30:00-05:00.
    #[arg(long, value_name = "TIME")]
    since: Option<String>,
    /// Only those that reached it before this time.
    #[arg(long, value_name = "TIME")]
    before: Option<String>,
}

fn parse_stage(text: &str) -> Result<Stage, &'static str> {
    Stage::from_word(text).ok_or("it is not submitted, approved, denied, paid, voided or reversed")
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
    let is_plain = cents.len() == 2 && dollars.starts_with(|it: char| it.is_ascii_digit());
    amount.filter(|_| is_plain).ok_or("it is not an amount such as 1850 or 1850.25")
}

fn parse_fee(text: &str) -> Result<(Procedure, Cents), &'static str> {
    // `$(cat FILE)` leaves a byte order mark, and the carriage returns of Windows.
    let text = text.trim_start_matches('\u{feff}').trim();
    let (procedure, fee) = text.split_once('=').ok_or("it is not a fee such as 73721=1200")?;
    if !ledgerline_harbor::is_code(procedure) {
        return Err("a procedure is 1 to 16 letters, digits, dots and dashes, and has no modifier");
    }
    Ok((procedure.to_owned(), parse_dollars(fee)?))
}

pub async fn run(member: &Member, Arguments { action, saving }: Arguments) -> anyhow::Result<()> {
    let (clerk, me) = (Clerk { member, saving }, member.client.name().to_owned());
    match action {
        Action::Contract { hospital: provider, fees, days: InForce { from, until } } => {
            let charter = member.client.governing_charter().await?;
            let hospital = charter.member_named(&provider);
            let is_hospital = hospital.is_some_and(|it| charter.member(it).role == HOSPITAL);
            ensure!(is_hospital, "the charter has no hospital called {provider}");
            let tell = |number| {
                format!(
                    "Made offer {number}. It prices bills once {provider} runs `claim accept {me}`."
                )
            };
            let contract = ContractId { payer: me.clone(), provider: provider.clone() };
            let mut schedule = FeeSchedule::default();
            for (code, fee) in fees {
                if schedule.fees.insert(code.clone(), fee).is_some() {
                    let why = format!("the fee of {} is given twice", printable(code));
                    return Err(Failure::new(Exit::Usage, why).into());
                }
            }
            let (key, days) = (contract.key(), Days { from, until });
            clerk.operate(key, Offer { contract, schedule, days }, tell).await
        }
        Action::Accept { insurer: payer, offer } => {
            let tell = |contract: Contract| {
                let days = contract.days_of_agreed().map_or(String::new(), |it| format!(", {it}"));
                let Contract { agreed, schedule, .. } = contract;
                let fees =
                    schedule.fees.iter().map(|(code, fee)| format!("{code} at {}", dollars(*fee)));
                format!(
                    "Accepted offer {agreed}{days}: {}.",
                    printable(Vec::from_iter(fees).join(", "))
                )
            };
            let contract = ContractId { payer, provider: me };
            clerk.operate(contract.key(), Accept { contract, offer }, tell).await
        }
        Action::Enrol {
            region,
            patient,
            deductible: remaining,
            coinsurance,
            days,
            place,
            lapsed,
        } => {
            let plan = CoverageId { region, patient, payer: me };
            let coverage = Coverage { active: !lapsed, details: Vec::new() };
            let deductible =
                Deductible { remaining, coinsurance_percent: coinsurance, details: vec![] };
            let (key, days) = (plan.coverage_key(), Days { from: days.from, until: days.until });
            let enrol = Enrol { plan, coverage, deductible, days, place };
            clerk.operate(key, enrol, |()| String::new()).await
        }
        Action::Submit { claim: Named { id }, bill } => {
            let (key, submit) = (id.claim_key(), bill.submit(id));
            let today =
                if submit.is_of_today() { " Lines with no day are dated today." } else { "" };
            let tell = |it| format!("Submitted. The contract allows {}.{today}", dollars(it));
            clerk.operate(key, submit, tell).await
        }
        Action::Correct { claim: Named { id }, number, bill } => {
            let correct = Correct { replaces: id.id, with: bill.submit(id.numbered(number)) };
            let tell = |Corrected { returned, allowed }| {
                let (returned, allowed) = (dollars(returned), dollars(allowed));
                format!("Corrected, and returned {returned}. The contract allows {allowed}.")
            };
            clerk.amend(id.void_key(), ledgerline_harbor::WithChosenNumber(correct), tell).await
        }
        Action::Void(Named { id }) => {
            let (key, void) = (id.void_key(), Void { claim: id, note: Vec::new() });
            clerk.amend(key, void, |back| format!("Voided, and returned {}.", dollars(back))).await
        }
        Action::Adjudicate {
            claim: Named { id },
            deny: denials,
            doubts: Doubts { accept_doubts },
        } => clerk.adjudicate(Adjudicate { denials, accept_doubts, ..Adjudicate::new(id) }).await,
        Action::Deny { claim: Named { id }, reason } => {
            let denials = vec![Denial { line: None, reason }];
            clerk.adjudicate(Adjudicate { denials, ..Adjudicate::new(id) }).await
        }
        Action::Reverse(Named { id }) => {
            let tell = |it| format!("Reversed, and restored {} of the deductible.", dollars(it));
            clerk.operate(id.status_key(), Reverse { claim: id }, tell).await
        }
        Action::Pay(Named { id }) => {
            let (key, pay) = (id.payment_key(), Pay { claim: id, note: Vec::new() });
            clerk.operate(key, pay, |paid| format!("Paid {}.", dollars(paid))).await
        }
        Action::Run(arguments) => {
            clerk.saving.refuse("a run has many transactions, and is safe to repeat")?;
            running::run(member, arguments).await
        }
        Action::Upgrade(arguments) => {
            clerk.saving.refuse("an upgrade has many transactions, and is safe to repeat")?;
            upgrading::run(member, arguments).await
        }
        Action::Refund { claim: Named { id }, amount } => {
            let (key, refund) = (id.refund_key(), Refund { claim: id, amount, note: Vec::new() });
            clerk.operate(key, refund, |total| format!("Refunded {} in all.", dollars(total))).await
        }
        Action::Reference { insurer, patient } => {
            disclosing::reference(member, &insurer, &patient).await
        }
        Action::Disclose { record } => disclosing::disclose(member, &record).await,
        Action::List(wanted) => list(member, wanted).await,
        Action::Show(Named { id }) => showing::show(member, &id).await,
        Action::History(Named { id }) => showing::history(member, &id).await,
    }
}

struct Clerk<'a> {
    member: &'a Member,
    saving: Saving,
}

impl Clerk<'_> {
    async fn adjudicate(&self, adjudicate: Adjudicate) -> anyhow::Result<()> {
        let key = adjudicate.claim.response_key();
        let tell = |(it, doubts): (_, Vec<_>)| {
            format!("Adjudicated: {}.{}", ruling(&it), in_doubt(&doubts))
        };
        self.operate(key, WithDoubts(adjudicate), tell).await
    }

    async fn amend<A: Amendment>(
        &self,
        key: Key,
        amendment: A,
        words: impl FnOnce(A::Output) -> String,
    ) -> anyhow::Result<()> {
        let tell = |(output, doubts): (_, Vec<_>)| words(output) + &in_doubt(&doubts);
        self.operate(key, WithLaterClaims(amendment), tell).await
    }

    async fn operate<O: Operation>(
        &self,
        key: Key,
        operation: O,
        words: impl FnOnce(O::Output) -> String,
    ) -> anyhow::Result<()> {
        let operation = &operation;
        let work = |transaction| async move { operation.run(&transaction).await.map_err(advised) };
        let tell = |output| match words(output) {
            words if self.member.json || words.is_empty() => Ok(()),
            words => say(words),
        };
        let saved = self.saving.save(self.member, operation.request(), work, tell).await;
        saved.map_err(|error| self.member.explain_write(error, key.as_str()))
    }
}

/// Lines to follow a claim's result.
pub fn in_doubt(doubts: &[String]) -> String {
    doubts.iter().map(|doubt| format!("\n  in doubt: {}", printable(doubt))).collect()
}

/// The same in JSON. A claim that has none has no such field.
pub fn with_doubts(mut result: serde_json::Value, doubts: &[String]) -> serde_json::Value {
    if !doubts.is_empty() {
        result["doubts"] = json!(doubts);
    }
    result
}

async fn list(member: &Member, Wanted { stage, since, before }: Wanted) -> anyhow::Result<()> {
    let listing = Listing { after: since, through: before, ..claims_at(&member.client, stage) };
    let tell = async |Listed { place, key }: &Listed| {
        let since = place.split('/').next().unwrap_or_default();
        let id = ClaimId::listed(member.client.vault(), key).await.map_err(advised)?;
        let Some(claim) = id.map(|id| id.claim_key().to_string()) else { return Ok(()) };
        Ok(match member.json {
            true => say_json(&json!({ "claim": claim, "since": since })),
            false => say(format!("{since}  {}", printable(&claim))),
        }?)
    };
    ledgerline_commands::shell::list::each(member, listing, tell).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_comma_that_may_be_part_of_an_amount_is_not_taken_for_units() {
        let read =
            |text| parse_line(&format!("J1={text}")).map(|it| (it.billed, f64::from(it.units)));
        for text in [
            "1,850.00",
            "1,850",
            "12,000,2",
            "1,234,567",
            "185,05",
            "1850,25",
            "1,850,2030-01-31",
            "5,1e3",
        ] {
            assert!(read(text).is_err(), "{text}");
        }
        let plain = ["80,4", "1.00,850", "1850,100", "80,0.5", "80.00,12,2030-01-31"].map(read);
        assert_eq!(
            plain,
            [(8_000, 4.0), (100, 850.0), (185_000, 100.0), (8_000, 0.5), (8_000, 12.0)].map(Ok)
        );
    }

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config::with_cases(20_000))]

        #[test]
        fn no_line_or_denial_breaks_its_reader(
            text in "(1850|4294967296|2030-01-31|CO-97|1e9|NaN|é|[-+=:,.0-9]){0,8}",
        ) {
            let _ = (parse_line(&text), parse_line(&format!("73721={text}")), parse_denial(&text));
            if let Ok(cents) = parse_dollars(&text) {
                assert_eq!((text.parse::<f64>().unwrap() * 100.0).round(), f64::from(cents));
            }
        }
    }
}
