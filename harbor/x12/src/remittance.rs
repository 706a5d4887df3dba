//! The 835: what an insurer has paid a hospital, and why it is not what was billed.
//!
//! Callers give only charges and adjustments. Every other amount is worked out here, so each line,
//! each claim and the whole always balance.

use std::collections::BTreeMap;
use std::time::SystemTime;

use crate::values::{day_and_time, decimal, dollars};
use crate::writer::{Body, Envelope, clean, fitted};
use crate::{Address, Party, Postal, Service};

/// The claim filing indicators that an 835 allows, of those that an 837 does.
const FILING_INDICATORS: [&str; 19] = [
    "12", "13", "14", "15", "16", "17", "AM", "CH", "DS", "HM", "LM", "MA", "MB", "MC", "OF", "TV",
    "VA", "WC", "ZZ",
];

/// The code lists that an 835 allows for a procedure.
const QUALIFIERS: [&str; 10] = ["AD", "ER", "HC", "HP", "IV", "N4", "N6", "NU", "UI", "WK"];

/// The reasons for a denial that say that the payer does not know the patient.
const NOT_RECOGNIZED: [&str; 3] = ["31", "32", "33"];

/// Reasons that must come with a remark, each with its remark. That of the first points to the plan's documents, and
/// that of the second says that the claim has been processed again.
const NOT_COVERED: (&str, &str) = ("96", "N130");
const REFUNDED: (&str, &str) = ("129", "N377");

/// Stands for a tax number that is not known. No one is given it.
const NO_TAX_ID: &str = "000000000";

/// All that one insurer has to tell one hospital.
#[derive(Clone, Debug)]
pub struct Remittance<A = Advice> {
    pub payer: Party,
    pub payee: Party,
    /// Names the payment. The same remittance must always have the same one.
    pub trace: String,
    pub advices: Vec<A>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    Processed,
    Denied,
    /// Takes back an earlier advice, whose money the hospital has already returned.
    Reversal,
    /// Follows a reversal, with what the hospital has kept after a refund.
    Corrected,
}

/// About one claim.
#[derive(Clone, Debug)]
pub struct Advice {
    pub decision: Decision,
    /// The hospital's number for it, and the insurer's.
    pub account: String,
    pub control_number: String,
    /// The place of the plan among the patient's. The first is 1.
    pub place: u8,
    /// As in [`Claim`](crate::Claim).
    pub facility: (String, String),
    pub filing_indicator: String,
    pub subscriber: Party,
    pub dependant: Option<Party>,
    /// The id under which the insurer has enrolled the patient.
    pub member: String,
    pub received: SystemTime,
    pub services: Vec<Paid>,
    /// What the hospital has given back of their payments. It does not say for which line.
    pub refunded: u32,
}

/// An [`Advice`] as an 835 has it, which takes far less memory.
#[derive(Clone, Debug)]
pub struct Advised {
    decision: Decision,
    paid: i64,
    segments: Body,
}

impl From<Advice> for Advised {
    fn from(advice: Advice) -> Advised {
        let mut segments = Body::default();
        advise(&advice, &mut segments);
        segments.shrink();
        Advised { decision: advice.decision, paid: advice.paid(), segments }
    }
}

#[derive(Clone, Debug)]
pub struct Paid {
    pub service: Service,
    /// As the hospital gave it, if that was with another code.
    pub submitted: Option<Service>,
    /// What is left of the charge after these is paid.
    pub adjustments: Vec<Adjustment>,
}

#[derive(Clone, Debug)]
pub struct Adjustment {
    /// `CO`, `OA`, `PI` or `PR`.
    pub group: &'static str,
    pub reason: String,
    pub cents: u32,
}

impl Paid {
    fn adjusted(&self, group: Option<&str>) -> i64 {
        let counted =
            self.adjustments.iter().filter(|it| group.is_none_or(|group| group == it.group));
        counted.map(|adjustment| i64::from(adjustment.cents)).sum()
    }

    fn paid(&self) -> i64 {
        i64::from(self.service.cents) - self.adjusted(None)
    }
}

/// An account as `CLP01` has it, with only the characters that X12 allows.
pub fn written_account(account: &str) -> String {
    fitted(account, 1, crate::ACCOUNT_CHARACTERS, "0")
}

impl Advice {
    /// Its claim, as an 835 names that, and what was billed and paid. Its reversal has the same.
    pub fn subject(&self) -> impl Ord + Clone + use<> {
        let billed = self.sum(|paid| paid.service.cents.into());
        (self.control_number.clone(), written_id(&self.member), billed, self.paid())
    }

    pub(crate) fn paid(&self) -> i64 {
        self.sum(Paid::paid) - i64::from(self.refunded)
    }

    fn sum(&self, amount: impl Fn(&Paid) -> i64) -> i64 {
        self.services.iter().map(amount).sum()
    }

    /// A reversal repeats every amount with the other sign.
    fn signed(&self, cents: i64) -> String {
        dollars(if self.decision == Decision::Reversal { -cents } else { cents })
    }
}

impl Remittance {
    pub fn advised(self) -> Remittance<Advised> {
        let Remittance { payer, payee, trace, advices } = self;
        Remittance {
            payer,
            payee,
            trace,
            advices: advices.into_iter().map(Advised::from).collect(),
        }
    }
}

impl Remittance<Advised> {
    /// What the insurer has paid, in cents. What the hospital has returned is not taken off.
    pub fn total(&self) -> i64 {
        self.sum(Decision::Processed)
    }

    fn sum(&self, decision: Decision) -> i64 {
        self.advices.iter().filter(|it| it.decision == decision).map(|it| it.paid).sum()
    }

    /// An interchange of its own.
    pub fn write(
        &self,
        from: &Address,
        to: &Address,
        at: SystemTime,
        control_number: u32,
    ) -> String {
        let (day, mut body) = (day_and_time(at).0, Body::default());
        let handling = if self.total() > 0 { "I" } else { "H" };
        // The money has moved on the ledger, and not by cheque or through a bank.
        let payment = ["BPR", handling, &dollars(self.total()), "C", "NON"];
        body.add(&[&payment[..], &[""; 11], &[&day]].concat());
        body.add(&[
            "TRN",
            "1",
            &clean(&self.trace, 50),
            &format!("1{:0>9}", tax_id(&self.payer).unwrap_or(clean(&self.payer.id, 9))),
        ]);
        body.add(&["DTM", "405", &day]);
        self.name_parties(&mut body);
        refer("PQ", &to.id, &mut body);
        body.add(&["LX", "1"]);
        self.advices.iter().for_each(|advice| body.append(&advice.segments));

        // An "authorized return" offsets the reversals, so that they are not taken from this payment too.
        let returned = self.sum(Decision::Reversal) - self.sum(Decision::Corrected);
        if returned != 0 {
            let ((_, payee), year_end) = (self.payee_id(), format!("{}1231", &day[..4]));
            let reason = format!("72:{}", clean(&self.trace, 50));
            body.add(&["PLB", &payee, &year_end, &reason, &dollars(-returned)]);
        }
        let contents = ["HP", "835", "005010X221A1"];
        Envelope { from, to, at, control_number, is_test: false, contents }.around(vec![body])
    }

    /// Its NPI, or else its tax number, with the qualifier.
    fn payee_id(&self) -> (&'static str, String) {
        match clean(&self.payee.id, 50) {
            id if self.payee.qualifier == "XX" && id.len() >= 2 => ("XX", id),
            _ => ("FI", tax_id(&self.payee).unwrap_or(NO_TAX_ID.into())),
        }
    }

    fn name_parties(&self, body: &mut Body) {
        let Remittance { payer, payee, .. } = self;
        body.add(&["N1", "PR", &fitted(&payer.name, 1, 60, "UNKNOWN")]);
        locate(&payer.address, body);
        body.add(&["REF", "2U", &fitted(&payer.id, 1, 50, "UNKNOWN")]);
        body.add(&["PER", "BL", &fitted(&payer.name, 1, 60, "UNKNOWN")]);
        let (qualifier, id) = self.payee_id();
        body.add(&["N1", "PE", &fitted(&payee.name, 1, 60, "UNKNOWN"), qualifier, &id]);
        if payee.address != Postal::default() {
            locate(&payee.address, body);
        }
        tax_id(payee).filter(|_| qualifier == "XX").inspect(|id| body.add(&["REF", "TJ", id]));
    }
}

fn tax_id(party: &Party) -> Option<String> {
    let digits = party.tax_id.replace('-', "");
    (digits.len() == 9 && digits.bytes().all(|it| it.is_ascii_digit())).then_some(digits)
}

/// The guide demands a street and a city, and then a state and a postal code, or else a country.
fn locate(Postal { street, city, state, postal_code, country }: &Postal, body: &mut Body) {
    let code = |text: &str| {
        let is_code = text.len() == 2 && text.bytes().all(|it| it.is_ascii_alphabetic());
        if is_code { text.to_ascii_uppercase() } else { String::new() }
    };
    let postal_code = fitted(&postal_code.replace(['-', ' '], ""), 3, 15, "");
    let (state, mut country) = (code(state), code(country));
    if country.is_empty() && (state.is_empty() || postal_code.is_empty()) {
        country = "US".into();
    }
    body.add(&["N3", &fitted(street, 1, 55, "UNKNOWN")]);
    body.add(&["N4", &fitted(city, 2, 30, "UNKNOWN"), &state, &postal_code, &country]);
}

fn advise(advice: &Advice, body: &mut Body) {
    let mut adjustments = advice.services.iter().flat_map(|it| &it.adjustments);
    let is_unknown = adjustments.any(|it| NOT_RECOGNIZED.contains(&it.reason.as_str()));
    let status = match (advice.decision, advice.place) {
        (Decision::Reversal, _) => "22",
        (Decision::Denied, _) if is_unknown => "4",
        (_, 2) => "2",
        (_, 3..) => "3",
        _ => "1",
    };
    let patient = advice.sum(|paid| paid.adjusted(Some("PR")));
    let is_owed = patient > 0 && advice.decision != Decision::Reversal;
    let filing = FILING_INDICATORS.into_iter().find(|code| *code == advice.filing_indicator);
    body.add(&[
        "CLP",
        &written_account(&advice.account),
        status,
        &advice.signed(advice.sum(|paid| paid.service.cents.into())),
        &advice.signed(advice.paid()),
        &if is_owed { dollars(patient) } else { String::new() },
        filing.unwrap_or("ZZ"),
        &clean(&advice.control_number, 50),
        &clean(&advice.facility.0, 2),
        &clean(&advice.facility.1, 1),
    ]);
    if advice.refunded > 0 {
        body.add(&["CAS", "OA", REFUNDED.0, &advice.signed(advice.refunded.into())]);
    }
    match &advice.dependant {
        None => name_person("QC", &advice.subscriber, body),
        Some(dependant) => {
            name_person("QC", dependant, body);
            name_person("IL", &advice.subscriber, body);
        }
    }
    if advice.refunded > 0 {
        body.add(&["MOA", "", "", REFUNDED.1]);
    }
    refer("1W", &advice.member, body);
    body.add(&["DTM", "050", &day_and_time(advice.received).0]);
    advice.services.iter().for_each(|paid| explain(advice, paid, body));
}

/// An id that had to be cut might be another's, so it is left out.
fn written_id(id: &str) -> Option<String> {
    Some(clean(id, 51)).filter(|id| (1..=50).contains(&id.len()))
}

fn refer(qualifier: &str, id: &str, body: &mut Body) {
    written_id(id).inspect(|id| body.add(&["REF", qualifier, id]));
}

fn name_person(role: &str, person: &Party, body: &mut Body) {
    let (name, first, id) =
        (clean(&person.name, 60), clean(&person.first_name, 35), fitted(&person.id, 2, 80, ""));
    body.add(&[
        "NM1",
        role,
        "1",
        &name,
        &first,
        &clean(&person.middle_name, 25),
        "",
        &clean(&person.suffix, 10),
        if id.is_empty() { "" } else { "MI" },
        &id,
    ]);
}

fn procedure(service: &Service) -> String {
    let qualifier = QUALIFIERS.into_iter().find(|code| *code == service.qualifier);
    // Only revenue codes have four digits.
    let is_revenue =
        service.procedure.len() == 4 && service.procedure.bytes().all(|it| it.is_ascii_digit());
    let usual = if is_revenue { "NU" } else { "HC" };
    let code = [qualifier.unwrap_or(usual).into(), fitted(&service.procedure, 1, 48, "UNKNOWN")];
    let modifiers = service.modifiers.iter().map(|it| clean(it, 3)).filter(|it| it.len() == 2);
    Vec::from_iter(code.into_iter().chain(modifiers.take(4))).join(":")
}

fn explain(advice: &Advice, paid: &Paid, body: &mut Body) {
    let service = &paid.service;
    let code = procedure(service);
    let revenue_code = service.revenue_code.as_deref().filter(|_| !code.starts_with("NU"));
    body.add(&[
        "SVC",
        &code,
        &advice.signed(service.cents.into()),
        &advice.signed(paid.paid()),
        &clean(revenue_code.unwrap_or_default(), 48),
        &decimal(service.thousandths.into(), 3),
        &paid.submitted.as_ref().map(procedure).unwrap_or_default(),
    ]);
    let days = match (&service.date, &service.last_date) {
        (Some(first), Some(last)) if first < last => vec![("150", first), ("151", last)],
        (day, _) => Vec::from_iter(day.iter().map(|day| ("472", day))),
    };
    for (qualifier, day) in days {
        body.add(&["DTM", qualifier, &clean(&day.replace('-', ""), 8)]);
    }
    let mut groups = BTreeMap::<&str, Vec<String>>::new();
    for Adjustment { group, reason, cents } in paid.adjustments.iter().filter(|it| it.cents > 0) {
        let entry = format!("{}*{}*", fitted(reason, 1, 5, "A1"), advice.signed((*cents).into()));
        groups.entry(group).or_default().push(entry);
    }
    for (group, entries) in groups {
        entries.chunks(6).for_each(|six| body.add(&["CAS", group, &six.join("*")]));
    }
    if let Some(number) =
        service.control_number.as_ref().map(|it| clean(it, 50)).filter(|it| !it.is_empty())
    {
        body.add(&["REF", "6R", &number]);
    }
    if paid.adjustments.iter().any(|it| it.reason == NOT_COVERED.0 && it.cents > 0) {
        body.add(&["LQ", "HE", NOT_COVERED.1]);
    }
}
