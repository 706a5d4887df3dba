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
    components(schemas(Problem, Changed, Position))
)]
struct Common;

pub fn routes(guarded: &Routes, open: utoipa::openapi::OpenApi) -> Router {
    let document = complete(guarded.describe(Common::openapi().merge_from(open)));
    let document = axum::body::Bytes::from(format!("{document:#}"));
    let serve = async move || ([(CONTENT_TYPE, "application/json")], document);
    Router::new().route("/openapi.json", get(serve))
}

fn complete(mut document: Value) -> Value {
    let components = &mut document["components"];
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

    // The derive leaves `deny_unknown_fields` out of an enum's variants.
    for name in ["Contents", "Write"] {
        let variants = components["schemas"][name]["oneOf"].as_array_mut().into_iter().flatten();
        variants.for_each(|variant| variant["additionalProperties"] = json!(false));
    }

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
