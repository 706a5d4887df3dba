//! What a hospital has given back of one payment, and when.

use ledgerline_client::{Fields, Value};
use serde::{Deserialize, Serialize};

use super::fields::{split_json, value};
use crate::{Cents, Record};

/// All of a payment's refunds, with the note of the latest.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Refunded {
    pub total: Cents,
    /// The time of each earlier one, in microseconds since 1970, and the total that it made. No rule checks this, so
    /// only earlier releases' 835s go by it. It is the first line of the body, as JSON.
    pub earlier: Vec<(u64, Cents)>,
    pub note: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct History {
    earlier_refunds: Vec<(u64, Cents)>,
}

impl Refunded {
    /// The earlier refunds and the note, from a body.
    pub(crate) fn split(body: &[u8]) -> (Vec<(u64, Cents)>, &[u8]) {
        let (history, note) = split_json::<History>(body);
        (history.map_or(Vec::new(), |it| it.earlier_refunds), note)
    }
}

impl Record for Refunded {
    const NAME: &str = "refund";

    fn to_value(&self) -> Value {
        let mut head = format!("total={}", self.total);
        if !self.earlier.is_empty() {
            head += &format!(
                "\n{}",
                serde_json::json!(History { earlier_refunds: self.earlier.clone() })
            );
        }
        value(head, &self.note)
    }

    fn from_value(bytes: &[u8]) -> Option<Self> {
        let (fields, body) = Fields::split(bytes)?;
        let (earlier, note) = Refunded::split(body);
        Some(Refunded { total: fields.number("total")?, earlier, note: note.to_vec() })
    }
}
