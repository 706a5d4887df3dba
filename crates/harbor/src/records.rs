//! What Harbor's records hold.
//!
//! Documents, details and notes are the members' own formats, and pass through untouched. Another
//! member wrote most of what a member reads, so decoding may fail and never panics.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_client::Value;

use crate::tables::SUBMITTED;

pub type Cents = u32;

/// A billing code.
pub type Procedure = u32;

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

/// The most that a contract allows for each procedure that it covers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeeSchedule {
    pub fees: BTreeMap<Procedure, Cents>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    pub procedure: Procedure,
    pub billed: Cents,
    pub document: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ruling {
    Approved { insurer_owes: Cents, patient_owes: Cents },
    Denied,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Response {
    pub ruling: Ruling,
    pub document: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payment {
    pub amount: Cents,
    pub note: Vec<u8>,
}

/// A secondary claim: what the patient still owes, and what the secondary insurer got for taking
/// it on. It stays in the claim's region, so it repeats nothing from the other region's records.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    pub balance: Cents,
    pub fee: Cents,
    pub note: Vec<u8>,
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

borsh_records!(
    Coverage: "coverage",
    Deductible: "deductible",
    FeeSchedule: "fee schedule",
    Claim: "claim",
    Response: "response",
    Payment: "payment",
    Link: "link"
);

/// A claim moves from `Submitted` to `Approved` and then `Paid`, or to `Denied`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Submitted,
    Approved,
    Denied,
    Paid,
}

impl Stage {
    const ALL: [Stage; 4] = [Stage::Submitted, Stage::Approved, Stage::Denied, Stage::Paid];

    fn prefix(self) -> &'static str {
        match self {
            Stage::Submitted => SUBMITTED,
            Stage::Approved => "approved:",
            Stage::Denied => "denied:",
            Stage::Paid => "paid:",
        }
    }
}

/// Stored as the stage's word and then the note, so that the charter can say in plain text which
/// stage a hospital may create.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    pub stage: Stage,
    pub note: Vec<u8>,
}

impl Record for Status {
    const NAME: &str = "status";

    fn to_value(&self) -> Value {
        [self.stage.prefix().as_bytes(), &self.note].concat().into()
    }

    fn from_value(bytes: &[u8]) -> Option<Self> {
        Stage::ALL.into_iter().find_map(|stage| {
            Some(Status { stage, note: bytes.strip_prefix(stage.prefix().as_bytes())?.to_vec() })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_note_can_change_a_status_stage() {
        for stage in Stage::ALL {
            for other in Stage::ALL {
                let status = Status { stage, note: other.prefix().into() };
                assert_eq!(Status::from_value(&status.to_value()), Some(status));
            }
        }
    }

    #[test]
    fn a_cut_or_padded_record_does_not_decode() {
        let claim = Claim { procedure: 7, billed: 100, document: vec![1; 20] };
        let value = claim.to_value();
        assert_eq!(Claim::from_value(&value), Some(claim));
        assert!((0..value.len()).all(|length| Claim::from_value(&value[..length]).is_none()));
        assert_eq!(Claim::from_value(&[&value[..], &[0]].concat()), None);
    }
}
