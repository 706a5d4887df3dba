//! What Harbor's records hold.
//!
//! A record that rules apply to is a line of [`Fields`] and then its document or its note. Those, and
//! details, are the members' own formats, and pass through untouched. Another member wrote most of what a member reads, so decoding may fail and never panics.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_client::secrecy::{Envelope, Locked};
use ledgerline_client::{Fields, Value, limits};
use serde::{Deserialize, Serialize};

use super::fields::{entries, id_in, id_word, list, number, split_json, value};
use crate::{Calendar, Cents, Day, Group, Line, LineRuling, Procedure, Reason, Units};

/// The most corrections of one claim. It bounds the work of reading a story, and of reversing.
pub const REVISIONS: u8 = 20;

/// An insurer's offers to one hospital are numbered from 1.
pub type OfferNumber = u64;

pub trait Record: Sized {
    /// What to call it in an error.
    const NAME: &str;

    fn to_value(&self) -> Value;

    fn from_value(bytes: &[u8]) -> Option<Self>;
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Coverage {
    /// It is false once the insurer has ended the plan, even if that is from a later day.
    pub active: bool,
    pub details: Vec<u8>,
}

/// What a patient still has to pay before the plan does, and the patient's share after that.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Deductible {
    pub remaining: Cents,
    pub coinsurance_percent: u8,
    pub details: Vec<u8>,
}

impl Record for Coverage {
    const NAME: &str = "coverage";

    fn to_value(&self) -> Value {
        borsh::to_vec(self).expect("encoding into memory cannot fail").into()
    }

    fn from_value(bytes: &[u8]) -> Option<Self> {
        Some(Cover::from_value(bytes)?.coverage)
    }
}

/// The record of a coverage, which is all that other members see of a plan.
pub(crate) struct Cover {
    pub coverage: Coverage,
    /// Each span has the plan's place, or 0. It is empty unless the insurer has stated a day or a place.
    pub calendar: Calendar,
}

impl Record for Cover {
    const NAME: &str = Coverage::NAME;

    /// The calendar is its line of fields. Without one it has no such line.
    fn to_value(&self) -> Value {
        let fields = self.calendar.fields("places").map_or(String::new(), |it| it + "\n");
        [fields.as_bytes(), &self.coverage.to_value()].concat().into()
    }

    fn from_value(bytes: &[u8]) -> Option<Cover> {
        let (calendar, body) = match bytes.first()? {
            0 | 1 => (Calendar::default(), bytes),
            _ => Fields::split(bytes).and_then(|(fields, body)| {
                Some((Calendar::from_fields(fields, "places")?, body))
            })?,
        };
        Some(Cover { coverage: borsh::from_slice(body).ok()?, calendar })
    }
}

impl Cover {
    /// One that ends today is not.
    pub fn is_in_force(&self, today: Day) -> bool {
        let has = |day| self.calendar.at(day).is_some();
        match self.coverage.active {
            true => self.calendar.0.is_empty() || has(today),
            false => has(today) && has(today.next()),
        }
    }

    /// Each place that the insurer has given the plan on any of these days.
    pub fn places(&self, days: (Day, Day)) -> impl Iterator<Item = u64> {
        self.calendar.during(days).map(|span| span.value).filter(|place| *place > 0)
    }
}

impl Record for Deductible {
    const NAME: &str = "deductible";

    fn to_value(&self) -> Value {
        borsh::to_vec(self).expect("encoding into memory cannot fail").into()
    }

    /// That of the latest enrolment. Those of earlier ones follow it.
    fn from_value(mut bytes: &[u8]) -> Option<Self> {
        BorshDeserialize::deserialize(&mut bytes).ok()
    }
}

/// The most that a contract allows for one unit of each procedure that it covers.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct FeeSchedule {
    pub fees: BTreeMap<Procedure, Cents>,
}

impl FeeSchedule {
    pub(crate) fn field(&self) -> String {
        let fees: Vec<_> = self.fees.iter().map(|(code, fee)| format!("{code}:{fee}")).collect();
        format!("fees={}", fees.join(","))
    }
}

impl Record for FeeSchedule {
    const NAME: &str = "offer";

    fn to_value(&self) -> Value {
        self.field().into()
    }

    fn from_value(bytes: &[u8]) -> Option<Self> {
        let fee = |(code, fee): (&str, i128)| Some((code.to_owned(), fee.try_into().ok()?));
        let fees = Fields::of(bytes)?.prices("fees")?.map(|entry| fee(entry?));
        Some(FeeSchedule { fees: fees.collect::<Option<_>>()? })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Contract {
    /// The insurer's latest offer.
    pub offered: OfferNumber,
    /// The offer that the hospital last accepted, or 0 while it has accepted none.
    pub agreed: OfferNumber,
    /// The fees of that one.
    pub schedule: FeeSchedule,
    /// The offer of each day. It is empty if the one that was last accepted has them all.
    pub calendar: Calendar,
}

impl Record for Contract {
    const NAME: &str = "contract";

    fn to_value(&self) -> Value {
        let Contract { offered, agreed, schedule, calendar } = self;
        let calendar = calendar.fields("offers").map_or(String::new(), |it| it + " ");
        format!("offered={offered} agreed={agreed} {calendar}{}", schedule.field()).into()
    }

    fn from_value(bytes: &[u8]) -> Option<Self> {
        let fields = Fields::of(bytes)?;
        let (offered, agreed) = (fields.number("offered")?, fields.number("agreed")?);
        let calendar = Calendar::from_fields(fields, "offers")?;
        Some(Contract { offered, agreed, schedule: FeeSchedule::from_value(bytes)?, calendar })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Claim {
    pub lines: Vec<Line>,
    /// The one that prices it.
    pub offer: OfferNumber,
    /// The later offer that is in force on its last day, if it is a correction that keeps its claim's.
    pub in_force: Option<OfferNumber>,
    /// Its first and its last day of service. They are stated if its offer or its place depends on them.
    pub days: Option<(Day, Day)>,
    /// Its plan's place among the patient's. The first is 1.
    pub place: Option<u8>,
    /// What the plan before has left to the patient, of each line. No ruling can share out more.
    pub left: Option<Vec<Cents>>,
    /// What it has left in all, if the lines share an amount. Each one's `left` then has as much of that as it can hold.
    pub left_in_all: Option<Cents>,
    /// The id of the claim that it corrects.
    pub replaces: Option<u64>,
    /// How many corrections have led to it.
    pub revision: u8,
    /// The hospital's account number, such as X12's patient control number, or a FHIR Claim's identifier.
    pub reference: Option<String>,
    /// Places it among the entries of the hospital's files, if it came in one. The insurer reads only that file's day.
    pub mark: Option<String>,
    /// When it was made, in microseconds since 1970, if it is a correction that came in no file. It only orders versions.
    pub typed_at: Option<u64>,
    pub document: Vec<u8>,
    /// Whether an 835 would write its reference as it does another claim's, which came first.
    pub is_namesake: bool,
    /// Whether its hospital has billed another insurer, in the same place, for what may be the same care.
    pub has_rival: bool,
    /// Whether it only stands for the version before it, because the claim to an earlier plan has been taken back.
    /// It is stored without that version's body, so that it outlasts no erasure of it.
    pub is_reopened: bool,
    /// Whether an earlier release found it to rest on a ruling that had been overtaken.
    pub is_outdated: bool,
    /// What an earlier release found the next plan to have been billed for, of what the version before it had left.
    pub passed_on: Option<Cents>,
    /// Why its body is not known, if it is not. It then has no reference, document, modifiers or dates of lines.
    pub unopened: Option<Locked>,
}

/// What no rule needs of a claim. It is the first line of the body, as JSON, or is left empty.
#[derive(Default, Serialize, Deserialize)]
struct Details {
    reference: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_namesake: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_rival: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_reopened: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_outdated: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    passed_on: Option<Cents>,
    /// The modifiers and the date of each line.
    lines: Vec<(Vec<String>, Option<String>)>,
    #[serde(skip_serializing_if = "Option::is_none")]
    mark: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    typed_at: Option<u64>,
}

impl Claim {
    pub fn billed(&self) -> Cents {
        self.lines.iter().map(|line| line.billed).sum()
    }

    fn optional_fields(&self) -> String {
        let all = [
            self.days.map(|(first, last)| format!(" first_day={} last_day={}", first.0, last.0)),
            self.in_force.map(|offer| format!(" in_force={offer}")),
            self.place.map(|place| format!(" place={place}")),
            self.left.as_ref().map(|left| format!(" left={}", list(left.iter()))),
            self.left_in_all.map(|cents| format!(" left_in_all={cents}")),
        ];
        all.into_iter().flatten().collect()
    }

    fn details(&self) -> String {
        if self.is_reopened {
            let Claim { is_namesake, is_reopened, typed_at, .. } = *self;
            return Details { is_namesake, is_reopened, typed_at, ..Details::default() }.to_json();
        }
        let is_bare = |line: &Line| line.modifiers.is_empty() && line.date.is_none();
        let (reference, mark, typed_at) =
            (self.reference.clone(), self.mark.clone(), self.typed_at);
        let is_unmarked = reference.is_none() && mark.is_none() && typed_at.is_none();
        if is_unmarked && self.lines.iter().all(is_bare) {
            return String::new();
        }
        let lines = self.lines.iter().map(|it| (it.modifiers.clone(), it.date.clone())).collect();
        let Claim { is_namesake, has_rival, is_reopened, is_outdated, passed_on, .. } = *self;
        let details = Details {
            is_namesake,
            has_rival,
            is_reopened,
            is_outdated,
            passed_on,
            reference,
            lines,
            mark,
            typed_at,
        };
        details.to_json()
    }
}

impl Details {
    fn to_json(&self) -> String {
        serde_json::to_string(self).expect("it has no maps")
    }
}

impl Record for Claim {
    const NAME: &str = "claim";

    fn to_value(&self) -> Value {
        let Claim { lines, offer, replaces, revision, document, .. } = self;
        let head = format!(
            "procedures={} units={} charges={} offer={offer} replaces={} revision={revision}{}\n{}",
            list(lines.iter().map(|line| &line.procedure)),
            list(lines.iter().map(|line| line.units.thousandths())),
            list(lines.iter().map(|line| line.billed)),
            id_word(*replaces),
            self.optional_fields(),
            self.details(),
        );
        value(head, if self.is_reopened { &[] } else { document })
    }

    /// No rule checks the details, so a claim is still a claim without them.
    fn from_value(bytes: &[u8]) -> Option<Self> {
        let (fields, body) = Fields::split(bytes)?;
        let unopened = Envelope::is_marked(body).then_some(Locked::Garbled);
        let body = if unopened.is_some() { &[] } else { body };
        let mut parts = body.splitn(2, |byte| *byte == b'\n');
        let (details, document) = match (parts.next()?, parts.next()) {
            ([], Some(document)) => (Details::default(), document),
            (first, rest) => {
                serde_json::from_slice(first).ok().zip(rest).unwrap_or((Details::default(), body))
            }
        };
        let mut extras = details.lines.into_iter();
        let (mut units, mut charges) = (entries(fields, "units")?, entries(fields, "charges")?);
        let line = |procedure: &str| {
            let (modifiers, date) = extras.next().unwrap_or_default();
            let (units, billed) =
                (Units::from_thousandths(number(&mut units)?)?, number(&mut charges)?);
            Some(Line { procedure: procedure.to_owned(), modifiers, units, billed, date })
        };
        let lines: Vec<Line> = entries(fields, "procedures")?.map(line).collect::<Option<_>>()?;
        let left = match entries(fields, "left") {
            Some(mut left) => Some(lines.iter().map(|_| number(&mut left)).collect::<Option<_>>()?),
            None => None,
        };
        Some(Claim {
            lines,
            days: fields.number("first_day").map(Day).zip(fields.number("last_day").map(Day)),
            in_force: fields.number("in_force"),
            place: fields.number("place"),
            left,
            left_in_all: fields.number("left_in_all"),
            offer: fields.number("offer")?,
            replaces: id_in(fields, "replaces")?,
            revision: fields.number("revision")?,
            reference: details.reference,
            mark: details.mark,
            typed_at: details.typed_at,
            unopened,
            is_namesake: details.is_namesake,
            has_rival: details.has_rival,
            is_reopened: details.is_reopened,
            is_outdated: details.is_outdated,
            passed_on: details.passed_on,
            document: document.to_vec(),
        })
    }
}

/// The totals of a response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ruling {
    /// The three add up to what the contract allows for the lines that are not denied.
    Approved {
        insurer_owes: Cents,
        /// The deductible and the coinsurance. [`Claim::owed`] adds the lines that are denied as the patient's.
        patient_owes: Cents,
        /// What the insurer has taken off, and no one is to pay.
        adjustment: Cents,
    },
    /// Every line is.
    Denied,
}

impl Ruling {
    /// What the insurer owes, what the patient owes, and the adjustment.
    pub fn amounts(self) -> [Cents; 3] {
        match self {
            Ruling::Approved { insurer_owes, patient_owes, adjustment } => {
                [insurer_owes, patient_owes, adjustment]
            }
            Ruling::Denied => [0; 3],
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Response {
    /// One for each line of the claim.
    pub lines: Vec<LineRuling>,
    /// What the insurer has found to be left of each line, if the claim is to a later plan and does not state that.
    /// No rule checks it. It is the first line of the body, as JSON.
    pub left: Option<Vec<Cents>>,
    /// One for each line, if only a body that can be erased would tell. No rule checks it.
    pub basis: Vec<Basis>,
    /// Whether its claim is a correction with no reference, and is remitted under that of an earlier version. It is in
    /// that line of JSON too.
    pub keeps_account: bool,
    pub document: Vec<u8>,
}

/// What a line's reductions follow from, besides its charge and its ruling.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Basis {
    /// What the earlier plans have left of it, or else its charge.
    pub left: Cents,
    /// What the contract allows for it, without what the hospital says is `not_covered`.
    pub covered: Cents,
    pub not_covered: Cents,
}

impl Basis {
    pub(crate) fn fields(all: &[Basis]) -> String {
        let amounts = |amount: fn(&Basis) -> Cents| list(all.iter().map(amount));
        let (left, covered) = (amounts(|it| it.left), amounts(|it| it.covered));
        format!(" left={left} covered={covered} not_covered={}", amounts(|it| it.not_covered))
    }

    pub(crate) fn of_lines(fields: Fields, count: usize) -> Option<Vec<Basis>> {
        let (mut left, mut covered) = (entries(fields, "left")?, entries(fields, "covered")?);
        let mut not_covered = entries(fields, "not_covered")?;
        let next = |_| {
            let (left, covered) = (number(&mut left)?, number(&mut covered)?);
            Some(Basis { left, covered, not_covered: number(&mut not_covered)? })
        };
        (0..count).map(next).collect()
    }
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Found {
    #[serde(skip_serializing_if = "Option::is_none")]
    left_cents: Option<Vec<Cents>>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    keeps_account: bool,
}

impl Response {
    pub fn ruling(&self) -> Ruling {
        if self.lines.iter().all(|line| line.denial.is_some()) {
            return Ruling::Denied;
        }
        let sum = |amount: fn(&LineRuling) -> Cents| self.lines.iter().map(amount).sum();
        Ruling::Approved {
            insurer_owes: sum(|line| line.benefit),
            patient_owes: sum(|line| line.deductible + line.coinsurance),
            adjustment: sum(|line| line.adjustment),
        }
    }
}

impl Record for Response {
    const NAME: &str = "response";

    fn to_value(&self) -> Value {
        let ruling = self.ruling();
        let word = if ruling == Ruling::Denied { "denied" } else { "approved" };
        let [insurer_owes, patient_owes, _] = ruling.amounts();
        let amounts = |amount: fn(&LineRuling) -> Cents| list(self.lines.iter().map(amount));
        let denials = || self.lines.iter().map(|line| line.denial.as_ref());
        let mut fields = format!(
            "ruling={word} insurer_owes={insurer_owes} patient_owes={patient_owes} benefits={} \
             deductibles={} coinsurances={} adjustments={} groups={} reasons={}",
            amounts(|line| line.benefit),
            amounts(|line| line.deductible),
            amounts(|line| line.coinsurance),
            amounts(|line| line.adjustment),
            list(denials().map(|it| it.map_or("ok", |it| it.group.code()))).to_ascii_lowercase(),
            list(denials().map(|it| it.map_or("-", |it| &it.code))),
        );
        let basis = Basis::fields(&self.basis);
        if !self.basis.is_empty() && fields.len() + basis.len() < limits::FIELD_BYTES {
            fields += &basis;
        }
        let found = Found { left_cents: self.left.clone(), keeps_account: self.keeps_account };
        let found = (found != Found::default()).then(|| format!("\n{}", serde_json::json!(found)));
        value(fields + &found.unwrap_or_default(), &self.document)
    }

    fn from_value(bytes: &[u8]) -> Option<Self> {
        let (fields, body) = Fields::split(bytes)?;
        let (found, document) = match split_json::<Found>(body) {
            (Some(found), rest) if found != Found::default() => (found, rest),
            _ => (Found::default(), body),
        };
        let names = ["benefits", "deductibles", "coinsurances", "adjustments", "reasons"];
        let [mut benefits, mut deductibles, mut coinsurances, mut adjustments, mut reasons] =
            names.map(|name| fields.text(name).unwrap_or_default().split(','));
        let line = |group| {
            let code = reasons.next()?;
            Some(LineRuling {
                benefit: number(&mut benefits)?,
                deductible: number(&mut deductibles)?,
                coinsurance: number(&mut coinsurances)?,
                adjustment: number(&mut adjustments)?,
                denial: Group::from_code(group).map(|group| Reason::new(group, code)),
            })
        };
        let lines: Vec<_> = entries(fields, "groups")?.map(line).collect::<Option<_>>()?;
        let basis = Basis::of_lines(fields, lines.len()).unwrap_or_default();
        Some(Response {
            lines,
            left: found.left_cents,
            keeps_account: found.keeps_account,
            basis,
            document: document.to_vec(),
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    pub amount: Cents,
    pub note: Vec<u8>,
}

/// A secondary claim: what the patient still owes, and what the secondary insurer got for taking
/// it on. It stays in the claim's region, so it repeats nothing from the other region's records.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Link {
    /// The deductible and the coinsurance, which the replicas check. See [`patient_owes`](Self::patient_owes).
    pub balance: Cents,
    pub fee: Cents,
    /// No rule checks this, so other software may leave it out.
    pub referral: Option<Referral>,
    pub note: Vec<u8>,
}

/// Whom and what a link is for. Its key has only the primary insurer's id for the patient, which at the
/// secondary one may be someone else's. This is the first line of the link's body, as JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Referral {
    /// The [digest](crate::CoverageId::digest) of the patient's plan with the secondary insurer. Where there are
    /// pseudonyms it is that plan's stored key, until it is [revealed](Self::revealed).
    pub plan: String,
    /// The id of the claim's first version. Of the links that share it, only the last stands.
    pub first: u64,
    /// What the patient owes for lines that are denied, if anything.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub denied_cents: Option<Cents>,
}

impl Link {
    /// All that the patient owes, as the claim's own parties are told it.
    pub fn patient_owes(&self) -> Cents {
        self.balance
            .saturating_add(self.referral.as_ref().and_then(|it| it.denied_cents).unwrap_or(0))
    }
}

impl Referral {
    /// It and the note, from the body of a link.
    pub fn split(body: &[u8]) -> (Option<Referral>, &[u8]) {
        split_json(body)
    }
}

impl Record for Link {
    const NAME: &str = "link";

    fn to_value(&self) -> Value {
        let Link { balance, fee, referral, note } = self;
        let referral = referral.as_ref().map(|it| format!("\n{}", serde_json::json!(it)));
        value(format!("balance={balance} fee={fee}{}", referral.unwrap_or_default()), note)
    }

    fn from_value(bytes: &[u8]) -> Option<Self> {
        let (fields, body) = Fields::split(bytes)?;
        let (balance, fee) = (fields.number("balance")?, fields.number("fee")?);
        let (referral, note) = Referral::split(body);
        Some(Link { balance, fee, referral, note: note.to_vec() })
    }
}

impl Record for Payment {
    const NAME: &str = "payment";

    fn to_value(&self) -> Value {
        value(format!("amount={}", self.amount), &self.note)
    }

    fn from_value(bytes: &[u8]) -> Option<Self> {
        let (fields, note) = Fields::split(bytes)?;
        Some(Payment { amount: fields.number("amount")?, note: note.to_vec() })
    }
}

/// A hospital has withdrawn a claim.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Voided {
    /// What it still held of the payment, and gave back.
    pub returned: Cents,
    /// The id of the correction, if this was one.
    pub replaced_by: Option<u64>,
    pub note: Vec<u8>,
}

impl Record for Voided {
    const NAME: &str = "void";

    fn to_value(&self) -> Value {
        let replaced_by = id_word(self.replaced_by);
        value(format!("returned={} replaced_by={replaced_by}", self.returned), &self.note)
    }

    fn from_value(bytes: &[u8]) -> Option<Self> {
        let (fields, note) = Fields::split(bytes)?;
        let (returned, replaced_by) = (fields.number("returned")?, id_in(fields, "replaced_by")?);
        Some(Voided { returned, replaced_by, note: note.to_vec() })
    }
}

/// A claim moves from `Submitted` to `Approved` and then `Paid`, or to `Denied`. From any of those its
/// hospital can make it `Voided`, and its insurer then makes it `Reversed`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Submitted,
    Approved,
    Denied,
    Paid,
    Voided,
    Reversed,
}

impl Stage {
    /// Those of a status at this stage.
    pub(crate) fn fields(self) -> String {
        format!("stage={}", self.word())
    }

    pub const ALL: [Stage; 6] = [
        Stage::Submitted,
        Stage::Approved,
        Stage::Denied,
        Stage::Paid,
        Stage::Voided,
        Stage::Reversed,
    ];

    pub fn is_void(self) -> bool {
        matches!(self, Stage::Voided | Stage::Reversed)
    }

    pub fn word(self) -> &'static str {
        match self {
            Stage::Submitted => "submitted",
            Stage::Approved => "approved",
            Stage::Denied => "denied",
            Stage::Paid => "paid",
            Stage::Voided => "voided",
            Stage::Reversed => "reversed",
        }
    }

    pub fn from_word(word: &str) -> Option<Stage> {
        Stage::ALL.into_iter().find(|stage| stage.word() == word)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    pub stage: Stage,
    pub note: Vec<u8>,
}

impl Record for Status {
    const NAME: &str = "status";

    fn to_value(&self) -> Value {
        value(self.stage.fields(), &self.note)
    }

    fn from_value(bytes: &[u8]) -> Option<Self> {
        let (fields, note) = Fields::split(bytes)?;
        Some(Status { stage: Stage::from_word(fields.text("stage")?)?, note: note.to_vec() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_note_can_change_a_status_stage() {
        for stage in Stage::ALL {
            for other in Stage::ALL {
                let status = Status { stage, note: format!(" stage={}", other.word()).into() };
                assert_eq!(Status::from_value(&status.to_value()), Some(status));
            }
        }
    }

    #[test]
    fn a_claim_keeps_its_details_and_any_document() {
        let plain = Claim { lines: vec![Line::new("0450", 100)], offer: 1, ..Claim::default() };
        let (modifiers, date) = (vec!["26".into(), "LT".into()], Some("2030-01-31".into()));
        let lines = vec![Line::new("7", 1), Line { modifiers, date, ..Line::new("J1100", 2) }];
        let reference = Some("two\nlines".into());
        let (days, place, left) =
            (Some((Day(20_300_131), Day(20_300_201))), Some(2), Some(vec![0, 2]));
        let full = Claim {
            lines,
            days,
            place,
            left,
            left_in_all: Some(2),
            reference,
            replaces: Some(0),
            revision: 1,
            ..plain.clone()
        };
        for claim in [plain, full] {
            for document in [&b""[..], b"\n\xff", br#"{"reference":"x","lines":[]}"#] {
                let claim = Claim { document: document.into(), ..claim.clone() };
                assert_eq!(Claim::from_value(&claim.to_value()), Some(claim));
            }
        }
    }

    #[test]
    fn a_body_that_is_not_ours_is_all_document() {
        let value = b"procedures=7 units=1000 charges=1 offer=1 replaces=none revision=0\nmy\nbill";
        assert_eq!(Claim::from_value(value).unwrap().document, b"my\nbill");
    }
}
