//! What Harbor's records hold.
//!
//! A record that rules apply to is a line of [`Fields`] and then its document or its note. Those, and
//! details, are the members' own formats, and pass through untouched. Another member wrote most of what a member reads, so decoding may fail and never panics.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_client::{Fields, Value};

pub type Cents = u32;

/// A billing code.
pub type Procedure = u32;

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

macro_rules! borsh_records {
    ($($record:ty: $name:literal),*) => {$(
        impl Record for $record {
            const NAME: &str = $name;

            fn to_value(&self) -> Value {
                borsh::to_vec(self).expect("encoding into memory cannot fail").into()
            }

            fn from_value(bytes: &[u8]) -> Option<Self> {
                borsh::from_slice(bytes).ok()
            }
        }
    )*};
}

borsh_records!(Coverage: "coverage", Deductible: "deductible");

fn value(fields: String, body: &[u8]) -> Value {
    [fields.as_bytes(), b"\n", body].concat().into()
}

/// Rules compare codes as text, so "07" must not pass for 7.
fn procedure(code: &str) -> Option<Procedure> {
    code.parse().ok().filter(|_| code == "0" || !code.starts_with(['0', '+']))
}

/// The most that a contract allows for each procedure that it covers.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct FeeSchedule {
    pub fees: BTreeMap<Procedure, Cents>,
}

impl FeeSchedule {
    fn field(&self) -> String {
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
        let fee = |(code, fee): (&str, i128)| Some((procedure(code)?, fee.try_into().ok()?));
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
}

impl Record for Contract {
    const NAME: &str = "contract";

    fn to_value(&self) -> Value {
        let Contract { offered, agreed, schedule } = self;
        format!("offered={offered} agreed={agreed} {}", schedule.field()).into()
    }

    fn from_value(bytes: &[u8]) -> Option<Self> {
        let fields = Fields::of(bytes)?;
        let (offered, agreed) = (fields.number("offered")?, fields.number("agreed")?);
        Some(Contract { offered, agreed, schedule: FeeSchedule::from_value(bytes)? })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claim {
    pub procedure: Procedure,
    pub billed: Cents,
    /// The one in force when it was submitted, which prices it.
    pub offer: OfferNumber,
    pub document: Vec<u8>,
}

impl Record for Claim {
    const NAME: &str = "claim";

    fn to_value(&self) -> Value {
        let Claim { procedure, billed, offer, document } = self;
        value(format!("procedure={procedure} billed={billed} offer={offer}"), document)
    }

    fn from_value(bytes: &[u8]) -> Option<Self> {
        let (fields, document) = Fields::split(bytes)?;
        Some(Claim {
            procedure: procedure(fields.text("procedure")?)?,
            billed: fields.number("billed")?,
            offer: fields.number("offer")?,
            document: document.to_vec(),
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ruling {
    /// The three add up to what the contract allows for the bill.
    Approved {
        insurer_owes: Cents,
        patient_owes: Cents,
        /// What the insurer has taken off, and no one is to pay.
        adjustment: Cents,
    },
    Denied,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Response {
    pub ruling: Ruling,
    pub document: Vec<u8>,
}

impl Record for Response {
    const NAME: &str = "response";

    fn to_value(&self) -> Value {
        let (ruling, [insurer, patient, adjustment]) = match self.ruling {
            Ruling::Approved { insurer_owes, patient_owes, adjustment } => {
                ("approved", [insurer_owes, patient_owes, adjustment])
            }
            Ruling::Denied => ("denied", [0; 3]),
        };
        let amounts =
            format!("insurer_owes={insurer} patient_owes={patient} adjustment={adjustment}");
        value(format!("ruling={ruling} {amounts}"), &self.document)
    }

    fn from_value(bytes: &[u8]) -> Option<Self> {
        let (fields, document) = Fields::split(bytes)?;
        let ruling = match fields.text("ruling")? {
            "approved" => Ruling::Approved {
                insurer_owes: fields.number("insurer_owes")?,
                patient_owes: fields.number("patient_owes")?,
                adjustment: fields.number("adjustment")?,
            },
            "denied" => Ruling::Denied,
            _ => return None,
        };
        Some(Response { ruling, document: document.to_vec() })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    pub amount: Cents,
    pub note: Vec<u8>,
}

/// All that a hospital has given back of one payment, with the note of its latest refund.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refunded {
    pub total: Cents,
    pub note: Vec<u8>,
}

/// A secondary claim: what the patient still owes, and what the secondary insurer got for taking
/// it on. It stays in the claim's region, so it repeats nothing from the other region's records.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Link {
    pub balance: Cents,
    pub fee: Cents,
    pub note: Vec<u8>,
}

/// Records that are some amounts and a note.
macro_rules! amount_records {
    ($($record:ident { $($field:ident),* }: $name:literal),*) => {$(
        impl Record for $record {
            const NAME: &str = $name;

            fn to_value(&self) -> Value {
                let fields = [$(format!("{}={}", stringify!($field), self.$field)),*];
                value(fields.join(" "), &self.note)
            }

            fn from_value(bytes: &[u8]) -> Option<Self> {
                let (fields, note) = Fields::split(bytes)?;
                Some($record { $($field: fields.number(stringify!($field))?,)* note: note.to_vec() })
            }
        }
    )*};
}

amount_records!(Payment { amount }: "payment", Refunded { total }: "refund", Link { balance, fee }: "link");

/// A claim moves from `Submitted` to `Approved` and then `Paid`, or to `Denied`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Submitted,
    Approved,
    Denied,
    Paid,
}

impl Stage {
    pub const ALL: [Stage; 4] = [Stage::Submitted, Stage::Approved, Stage::Denied, Stage::Paid];

    pub fn word(self) -> &'static str {
        match self {
            Stage::Submitted => "submitted",
            Stage::Approved => "approved",
            Stage::Denied => "denied",
            Stage::Paid => "paid",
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
        value(format!("stage={}", self.stage.word()), &self.note)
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
    fn a_code_has_one_spelling_as_it_does_for_the_rules() {
        let claim = Claim { procedure: 7, billed: 100, offer: 1, document: b"\n\xff".into() };
        assert_eq!(Claim::from_value(&claim.to_value()), Some(claim));
        for code in ["07", "+7"] {
            assert_eq!(
                Claim::from_value(format!("procedure={code} billed=1 offer=1").as_bytes()),
                None
            );
            assert_eq!(FeeSchedule::from_value(format!("fees=7:1,{code}:900").as_bytes()), None);
        }
    }
}
