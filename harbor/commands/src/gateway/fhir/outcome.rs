//! Under `/fhir`, every [`Problem`] is told as an OperationOutcome, whichever part of the gateway had it.

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::http::HeaderValue;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::middleware::{Next, from_fn};
use axum::response::Response;
use ledgerline_gateway::{Problem, ProblemType};
use serde_json::{Value, json};

use super::server::MEDIA_TYPE;

pub fn with_outcomes(router: Router) -> Router {
    router.layer(from_fn(translate))
}

async fn translate(request: Request, next: Next) -> Response {
    let is_fhir = request.uri().path().split('/').nth(1) == Some("fhir");
    let response = next.run(request).await;
    let status = response.status();
    if !is_fhir || !(status.is_client_error() || status.is_server_error()) {
        return response;
    }
    let (mut parts, body) = response.into_parts();
    let body = to_bytes(body, usize::MAX).await.unwrap_or_default();
    // What axum itself refuses comes as plain text.
    let plain = |_| json!(Problem::new(ProblemType::Malformed, String::from_utf8_lossy(&body)));
    let outcome = outcome(&serde_json::from_slice(&body).unwrap_or_else(plain));
    parts.headers.remove(CONTENT_LENGTH);
    parts.headers.insert(CONTENT_TYPE, HeaderValue::from_static(MEDIA_TYPE));
    Response::from_parts(parts, Body::from(outcome.to_string()))
}

/// One that tells of no failure.
pub(super) fn information(text: &str) -> Value {
    let issue = json!({ "severity": "information", "code": "informational", "diagnostics": text });
    json!({ "resourceType": "OperationOutcome", "issue": [issue] })
}

/// Of a [`Problem`] as JSON. Its type is kept among the details, for programs to go by.
pub(super) fn outcome(problem: &Value) -> Value {
    let code = match problem["status"].as_u64() {
        Some(401) => "login",
        Some(403) => "forbidden",
        Some(404) => "not-found",
        Some(405) => "not-supported",
        Some(409 | 422) => "conflict",
        Some(413) => "too-long",
        Some(503) => "transient",
        Some(504) => "timeout",
        _ => "invalid",
    };
    let coding = json!([{ "system": "urn:ietf:rfc:3986", "code": problem["type"] }]);
    let details = json!({ "coding": coding, "text": problem["detail"] });
    let issue = json!({ "severity": "error", "code": code, "details": details, "diagnostics": problem["detail"] });
    json!({ "resourceType": "OperationOutcome", "issue": [issue] })
}
