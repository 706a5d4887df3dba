//! The OpenAPI document. Its paths and schemas come from the handlers; this adds what they share.

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use serde_json::{Value, json};
use utoipa::OpenApi;

use crate::feed::{Changed, Position};
use crate::problem::MEDIA_TYPE;
use crate::{Problem, ProblemType, Routes};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Ledgerline gateway",
        description = "A member's own front door. Reads return versions, and a commit names the \
            versions that it read. Only the error `urn:ledgerline:unknown` leaves any doubt: after \
            every other, the request has had no effect."
    ),
    components(schemas(Changed, Position))
)]
struct Common;

#[derive(OpenApi)]
#[openapi(components(schemas(Problem)))]
struct Errors;

pub fn routes(guarded: &Routes, open: utoipa::openapi::OpenApi) -> Router {
    let mut document = guarded.describe(Common::openapi().merge_from(open));
    // The derive leaves `deny_unknown_fields` out of an enum's variants.
    for name in ["Contents", "Write"] {
        let variants = document["components"]["schemas"][name]["oneOf"].as_array_mut();
        variants.into_iter().flatten().for_each(|it| it["additionalProperties"] = json!(false));
    }
    let document = axum::body::Bytes::from(format!("{document:#}"));
    let serve = async move || ([(CONTENT_TYPE, "application/json")], document);
    Router::new().route("/openapi.json", get(serve))
}

/// Adds the token, and the errors that any route may give.
pub fn complete(document: utoipa::openapi::OpenApi) -> Value {
    let mut document = json!(document.merge_from(Errors::openapi()));
    let components = &mut document["components"];
    components["securitySchemes"] = json!({"token": {"type": "http", "scheme": "bearer"}});
    components["responses"] = json!({"Problem": {
        "description": "An error, as in RFC 9457",
        "content": {MEDIA_TYPE: {"schema": {"$ref": "#/components/schemas/Problem"}}},
    }});

    let describe = |kind: &ProblemType| {
        format!("- `{}` ({}): {}", kind.uri(), kind.status().as_u16(), kind.title())
    };
    let types = ProblemType::ALL.iter();
    components["schemas"]["Problem"]["properties"]["type"] = json!({
        "type": "string",
        "enum": types.clone().map(|kind| kind.uri()).collect::<Vec<_>>(),
        "description": types.map(describe).collect::<Vec<_>>().join("\n"),
    });

    for operation in values_in(&mut document["paths"]).flat_map(values_in) {
        for class in ["4XX", "5XX"] {
            operation["responses"][class] = json!({"$ref": "#/components/responses/Problem"});
        }
    }
    document
}

fn values_in(object: &mut Value) -> impl Iterator<Item = &mut Value> {
    object.as_object_mut().into_iter().flat_map(|object| object.values_mut())
}
