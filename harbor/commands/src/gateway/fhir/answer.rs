//! What a caller is told of a Claim that it has sent.

use axum::http::StatusCode;
use ledgerline_gateway::caller_may_read;
use ledgerline_harbor::fhir::resource_id;
use ledgerline_harbor::{Effect, Version};
use serde_json::{Value, json};

use super::outcome::information;
use super::server::Kind;
use crate::gateway::harbor::TO_KNOW_MORE;

const OBSERVATION_VALUE: &str = "http://terminology.hl7.org/CodeSystem/v3-ObservationValue";

/// A Claim that is saved. What is stored of it leaves only through [`show`](Self::show).
pub struct Done {
    effect: Effect,
    version: Version,
}

impl Done {
    pub fn new(effect: Effect, version: Version) -> Done {
        Done { effect, version }
    }

    pub fn status(&self) -> StatusCode {
        let is_new = matches!(self.effect, Effect::Submitted | Effect::Corrected);
        if is_new { StatusCode::CREATED } else { StatusCode::OK }
    }

    pub fn id(&self) -> String {
        resource_id(&self.version.id)
    }

    pub fn outcome(&self) -> Value {
        information(&format!("It is {}.", self.effect.word()))
    }

    /// A new claim holds only what was `sent`. Of any other, a caller that may not read gets just that back.
    pub fn show(&self, kind: Kind, sent: &Value) -> Value {
        if self.effect == Effect::Submitted || caller_may_read() {
            return kind.show(&self.version);
        }
        let mut shown = if kind == Kind::Claim { sent.clone() } else { self.acknowledge(sent) };
        shown["id"] = self.id().into();
        shown["meta"] = json!({ "tag": [{ "system": OBSERVATION_VALUE, "code": "SUBSETTED" }] });
        shown
    }

    fn acknowledge(&self, sent: &Value) -> Value {
        let outcome = match self.effect {
            Effect::Submitted | Effect::Corrected => "queued",
            Effect::Voided => "complete",
            Effect::Repeated => "partial",
        };
        json!({
            "resourceType": "ClaimResponse",
            "status": if self.effect == Effect::Voided { "cancelled" } else { "active" },
            "type": sent.get("type").unwrap_or(&json!({ "text": "unknown" })),
            "use": "claim",
            "patient": sent["patient"],
            "created": humantime::format_rfc3339_seconds(std::time::SystemTime::now()).to_string(),
            "insurer": sent.get("insurer").unwrap_or(&json!({ "display": self.version.id.payer })),
            "request": { "reference": format!("Claim/{}", self.id()) },
            "outcome": outcome,
            "disposition": format!("It is {}. {TO_KNOW_MORE}.", self.effect.word()),
        })
    }
}
