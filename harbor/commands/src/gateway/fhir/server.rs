//! What the handlers under `/fhir` have in common.

use std::sync::Arc;

use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::{CONTENT_TYPE, HOST};
use axum::response::{IntoResponse, Response};
use ledgerline_client::Client;
use ledgerline_gateway::{Problem, ProblemType};
use ledgerline_harbor::fhir::{ClaimResponse, claim_resource, claim_summary};
use ledgerline_harbor::{Directory, Version};
use serde_json::Value;

pub const MEDIA_TYPE: &str = "application/fhir+json";

pub struct Server {
    pub client: Client,
    pub directory: Directory,
}

pub type Shared = State<Arc<Server>>;

pub fn malformed(detail: impl ToString) -> Problem {
    Problem::new(ProblemType::Malformed, detail.to_string())
}

/// A resource, as a response.
pub struct Fhir(pub Value);

impl IntoResponse for Fhir {
    fn into_response(self) -> Response {
        ([(CONTENT_TYPE, MEDIA_TYPE)], self.0.to_string()).into_response()
    }
}

/// The two ways of showing a claim.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Claim,
    ClaimResponse,
}

impl Kind {
    pub fn name(self) -> &'static str {
        if self == Kind::Claim { "Claim" } else { "ClaimResponse" }
    }

    pub fn show(self, version: &Version) -> Value {
        if self == Kind::Claim { claim_resource(version) } else { ClaimResponse::new(version).0 }
    }

    pub fn show_among_others(self, version: &Version) -> Value {
        if self == Kind::Claim { claim_summary(version) } else { self.show(version) }
    }
}

/// Where the caller has found us, since FHIR's links are absolute.
pub fn base(headers: &HeaderMap) -> String {
    let text = |name: &str| headers.get(name).and_then(|value| value.to_str().ok());
    let scheme = if text("x-forwarded-proto") == Some("https") { "https" } else { "http" };
    format!("{scheme}://{}/fhir", text(HOST.as_str()).unwrap_or("localhost"))
}
