//! FHIR R4's RESTful API, for Claim and ClaimResponse. `harbor/docs/fhir.md` is its guide.

mod answer;
mod options;
mod outcome;
mod search;
mod server;
mod submit;

use std::sync::Arc;

use axum::Router;
use axum::extract::Path;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, Uri};
use axum::middleware::from_fn;
use axum::routing::{get, post};
use ledgerline_client::{Client, Transaction};
use ledgerline_gateway::{Problem, ProblemType, Routes, Scope};
use ledgerline_harbor::fhir::claim_named;
use ledgerline_harbor::{Directory, Version};
use ledgerline_input::spelling::Spelling;
use serde_json::{Value, json};

use self::server::{Fhir, Kind, MEDIA_TYPE, Server, Shared, base};
use super::harbor::problem;

pub use outcome::with_outcomes;

/// Those that need a token.
pub fn routes(client: Client, directory: Directory) -> Routes {
    let billing = Router::new()
        .route("/fhir", post(submit::bundle))
        .route("/fhir/", post(submit::bundle))
        .route("/fhir/Claim", post(submit::create))
        .route("/fhir/Claim/$submit", post(submit::operation))
        .route("/fhir/Claim/%24submit", post(submit::operation));
    let mut reading = Router::new();
    for kind in [Kind::Claim, Kind::ClaimResponse] {
        let search = move |server: Shared, headers: HeaderMap, uri: Uri| async move {
            search::search(&server, kind, &base(&headers), &uri).await
        };
        let read = move |server: Shared, Path(id): Path<String>| async move {
            read(&server.client, &id).await.map(|version| {
                let spelling = Spelling::of(&version.claim.record.document);
                ([(CONTENT_TYPE, MEDIA_TYPE)], spelling.write(&kind.show(&version)))
            })
        };
        let path = format!("/fhir/{}", kind.name());
        reading = reading.route(&path, get(search)).route(&format!("{path}/{{id}}"), get(read));
    }
    let server = Arc::new(Server { client, directory });
    let [billing, reading] = [billing, reading].map(|it| it.route_layer(from_fn(options::admit)));
    Routes::default()
        .needing(Scope::Bill, billing.with_state(server.clone()))
        .needing(Scope::Read, reading.with_state(server))
}

/// Clients ask what a server can do before they show a token.
pub fn open_routes() -> Router {
    let metadata = get(async || Fhir(capabilities()));
    Router::new().route("/fhir/metadata", metadata).route_layer(from_fn(options::admit))
}

async fn read(client: &Client, id: &str) -> Result<Version, Problem> {
    let found = match claim_named(id) {
        Some(claim) => Some(claim),
        None => search::find_by_id(client, id).await?,
    };
    let claim =
        &found.ok_or_else(|| Problem::new(ProblemType::NotFound, "there is no such claim"))?;
    let read =
        |transaction: Transaction| async move { Version::read(&transaction, claim.clone()).await };
    Ok(client.transact(read).await.map_err(problem)?.value)
}

fn capabilities() -> Value {
    let codes = |codes: &[&str]| Value::from_iter(codes.iter().map(|code| json!({ "code": code })));
    let parameters = |kind| {
        Value::from_iter(
            search::parameters(kind).map(|(name, of)| json!({ "name": name, "type": of })),
        )
    };
    json!({
        "resourceType": "CapabilityStatement",
        "status": "active",
        "date": "2027-01-01",
        "kind": "instance",
        "software": { "name": "Ledgerline", "version": env!("CARGO_PKG_VERSION") },
        "implementation": { "description": "A member's gateway to the claims exchange" },
        "fhirVersion": "4.0.1",
        "format": ["json", MEDIA_TYPE],
        "rest": [{
            "mode": "server",
            "security": { "description": "Every other request needs a bearer token." },
            "interaction": codes(&["batch", "transaction"]),
            "resource": [
                {
                    "type": "Claim",
                    "interaction": codes(&["read", "search-type", "create"]),
                    "searchParam": parameters(Kind::Claim),
                    "operation": [{
                        "name": "submit",
                        "definition": "http://hl7.org/fhir/OperationDefinition/Claim-submit",
                    }],
                },
                {
                    "type": "ClaimResponse",
                    "interaction": codes(&["read", "search-type"]),
                    "searchParam": parameters(Kind::ClaimResponse),
                },
            ],
        }],
    })
}
