//! The lines of a claim, and what an insurer rules on each.

use std::fmt;
use std::str::FromStr;

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Day;

pub type Cents = u32;

/// A billing code, such as `99213`, `J1100` or the revenue code `0450`. It is compared as text.
pub type Procedure = String;

/// The most lines in a claim. It is Medicare's limit too, and a ruling on so many fits in its fields.
pub const LINES: usize = 450;

const CODE_BYTES: usize = 16;
pub(crate) const MODIFIERS: usize = 4;

/// Whether it can be a procedure or a modifier.
pub fn is_code(text: &str) -> bool {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
    (1..=CODE_BYTES).contains(&text.len()) && text.bytes().all(is_plain)
}

/// Whether it is a day that exists, written as `2030-01-31`.
pub fn is_date(text: &str) -> bool {
    text.parse::<Day>().is_ok()
}

/// One service on a bill.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Line {
    #[schema(value_type = String)]
    pub procedure: Procedure,
    /// Up to four. They do not change the fee.
    #[serde(default)]
    pub modifiers: Vec<String>,
    #[serde(default)]
    pub units: Units,
    /// For all its units.
    #[serde(rename = "billed_cents")]
    #[schema(value_type = u32)]
    pub billed: Cents,
    /// The day of the service, as `2026-01-31`. Without it, a new claim's line is dated today, in UTC.
    #[serde(default)]
    pub date: Option<String>,
}

impl Line {
    /// One unit.
    pub fn new(procedure: impl Into<Procedure>, billed: Cents) -> Line {
        let (procedure, units) = (procedure.into(), Units::default());
        Line { procedure, modifiers: Vec::new(), units, billed, date: None }
    }

    /// The procedure and its modifiers, as `73721:26:LT`.
    pub fn service(&self) -> String {
        self.modifiers.iter().fold(self.procedure.clone(), |text, next| text + ":" + next)
    }

    pub(crate) fn procedures(lines: &[Line]) -> impl Iterator<Item = &str> {
        lines.iter().map(|line| line.procedure.as_str())
    }

    pub(crate) fn flaw(&self) -> Option<&'static str> {
        if !is_code(&self.procedure) {
            Some("a procedure of 1 to 16 letters, digits, dots and dashes")
        } else if self.modifiers.len() > MODIFIERS || !self.modifiers.iter().all(|it| is_code(it)) {
            Some("at most 4 modifiers, of letters and digits")
        } else if !self.date.as_deref().is_none_or(is_date) {
            Some("a date such as 2030-01-31")
        } else {
            None
        }
    }
}

/// How much of a service was given: above 0, to three decimal places.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "f64", into = "f64")]
#[schema(value_type = f64)]
pub struct Units(u32);

impl Units {
    pub fn from_thousandths(thousandths: u32) -> Option<Units> {
        (thousandths > 0).then_some(Units(thousandths))
    }

    pub fn thousandths(self) -> u32 {
        self.0
    }
}

impl Default for Units {
    fn default() -> Units {
        Units(1_000)
    }
}

/// `None` unless it is a whole number but for the error of a few operations on doubles: nothing is
/// rounded on someone's behalf.
pub(crate) fn whole(number: f64) -> Option<u32> {
    let nearest = number.round();
    ((number - nearest).abs() < 1e-4 && (0.0..=u32::MAX.into()).contains(&nearest))
        .then_some(nearest as u32)
}

impl TryFrom<f64> for Units {
    type Error = &'static str;

    fn try_from(units: f64) -> Result<Units, &'static str> {
        let units = whole(units * 1e3).and_then(Units::from_thousandths);
        units.ok_or("units must be from 0.001 to 4294967, with at most three decimal places")
    }
}

impl From<Units> for f64 {
    fn from(units: Units) -> f64 {
        f64::from(units.0) / 1e3
    }
}

impl fmt::Display for Units {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        f64::from(*self).fmt(formatter)
    }
}

/// X12's claim adjustment group: who bears an amount that the insurer does not pay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub enum Group {
    /// The hospital, by its contract.
    Contractual,
    Other,
    /// The hospital, by the insurer's own decision.
    PayerInitiated,
    Patient,
}

impl Group {
    const ALL: [Group; 4] =
        [Group::Contractual, Group::Other, Group::PayerInitiated, Group::Patient];

    pub fn code(self) -> &'static str {
        match self {
            Group::Contractual => "CO",
            Group::Other => "OA",
            Group::PayerInitiated => "PI",
            Group::Patient => "PR",
        }
    }

    pub(crate) fn from_code(code: &str) -> Option<Group> {
        Group::ALL.into_iter().find(|group| group.code().eq_ignore_ascii_case(code))
    }
}

/// A group and a claim adjustment reason code (CARC), written as `CO-50`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Reason {
    pub(crate) group: Group,
    pub(crate) code: String,
}

impl Reason {
    pub(crate) fn new(group: Group, code: &str) -> Reason {
        Reason { group, code: code.to_owned() }
    }

    pub fn group(&self) -> Group {
        self.group
    }

    pub fn code(&self) -> &str {
        &self.code
    }
}

impl FromStr for Reason {
    type Err = &'static str;

    /// X12 adds codes several times a year, so this checks only their form: `50`, `A1`, `B13`.
    fn from_str(text: &str) -> Result<Reason, &'static str> {
        let (group, code) = text.split_once('-').unwrap_or_default();
        let digits = code.strip_prefix(|first: char| first.is_ascii_uppercase()).unwrap_or(code);
        let is_carc =
            (1..=3).contains(&digits.len()) && digits.bytes().all(|it| it.is_ascii_digit());
        let reason = Group::from_code(group).filter(|_| is_carc).map(|it| Reason::new(it, code));
        reason.ok_or("a reason is a group (CO, OA, PI or PR) and a reason code, such as CO-50")
    }
}

impl TryFrom<String> for Reason {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Reason, &'static str> {
        text.parse()
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.group.code(), self.code)
    }
}

impl From<Reason> for String {
    fn from(reason: Reason) -> String {
        reason.to_string()
    }
}

/// An insurer's refusal to pay.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Denial {
    /// Counted from 1. Without it, every line that has no denial of its own.
    #[serde(default)]
    pub line: Option<u16>,
    #[schema(value_type = String, example = "CO-50")]
    pub reason: Reason,
}

/// Unless the line is denied, the four amounts add up to what the contract allows for it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LineRuling {
    /// What the insurer owes.
    pub benefit: Cents,
    pub deductible: Cents,
    pub coinsurance: Cents,
    /// What the insurer has taken off, and no one is to pay.
    pub adjustment: Cents,
    pub denial: Option<Reason>,
}

impl LineRuling {
    pub fn denied(reason: Reason) -> LineRuling {
        LineRuling { denial: Some(reason), ..LineRuling::default() }
    }

    /// What the insurer and the patient owe together.
    pub fn eligible(&self) -> Cents {
        self.benefit + self.deductible + self.coinsurance
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Error;

    #[test]
    fn a_reason_has_a_standard_group_and_the_form_of_a_standard_code() {
        for text in ["CO-50", "PR-204", "OA-B13", "PI-A1"] {
            assert_eq!(text.parse::<Reason>().unwrap().to_string(), text);
        }
        for text in ["", "CO", "CO-", "XX-50", "CO-B", "CO-5000", "CO-5 0", "CO--1"] {
            assert!(text.parse::<Reason>().is_err(), "{text}");
        }
    }

    #[test]
    fn units_are_never_rounded() {
        let read = |units: f64| Units::try_from(units).map(|units| units.to_string()).ok();
        assert_eq!([1.0, 2.5, 0.001].map(read), ["1", "2.5", "0.001"].map(|it| Some(it.into())));
        assert_eq!([0.0, -1.0, 0.0015, 5e6, f64::NAN].map(read), [const { None }; 5]);
    }

    #[test]
    fn no_text_in_a_line_can_add_an_entry_or_a_field() {
        for procedure in ["", "1,2", "1 offer=2", "1\n", "é"] {
            let checked = Line::check_all(&[Line::new("1", 1), Line::new(procedure, 1)]);
            assert!(matches!(checked, Err(Error::BadLine { line: 2, .. })), "{procedure}");
        }
    }
}
