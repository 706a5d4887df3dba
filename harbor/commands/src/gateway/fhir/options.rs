//! The headers and the general parameters by which FHIR lets a client change what a request does. Each is honoured or
//! refused. Other headers belong to proxies and tracing, and HTTP has a server pass over them.

use axum::extract::Request;
use axum::http::{HeaderMap, Method};
use axum::middleware::Next;
use axum::response::Response;
use ledgerline_gateway::{Parameters, Problem};

use super::server::malformed;

/// What the answer to a write is to hold, by the header `Prefer`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Return {
    Representation,
    Minimal,
    Outcome,
}

impl Return {
    pub fn of(headers: &HeaderMap) -> Result<Return, Problem> {
        let mut wanted = Return::Representation;
        for preference in items(headers, "prefer") {
            match preference.as_str() {
                "return=representation" => wanted = Return::Representation,
                "return=minimal" => wanted = Return::Minimal,
                "return=operationoutcome" => wanted = Return::Outcome,
                // A search refuses what it does not know, and lenience is only a wish.
                "handling=strict" | "handling=lenient" => {}
                _ => return Err(unsupported(&format!("the header `Prefer: {preference}`"))),
            }
        }
        Ok(wanted)
    }
}

fn unsupported(what: &str) -> Problem {
    malformed(format!("{what} is not supported"))
}

/// Those of a header that is a list, in lower case, and without spaces or quotes.
fn items(headers: &HeaderMap, name: &str) -> Vec<String> {
    let values = headers.get_all(name).iter().map(|it| String::from_utf8_lossy(it.as_bytes()));
    let all = Vec::from_iter(values).join(",").to_lowercase().replace([' ', '\t', '"'], "");
    all.split(',').filter(|it| !it.is_empty()).map(String::from).collect()
}

fn is_of_r4(media_type: &str) -> bool {
    let mut versions = media_type.split(';').filter_map(|it| it.strip_prefix("fhirversion="));
    versions.all(|it| ["4.0", "4.0.0", "4.0.1"].contains(&it))
}

fn admits_json(media_type: &str) -> bool {
    let name = media_type.split(';').next().unwrap_or_default();
    let is_json = ["json", "fhir+json", "json+fhir", "*", "*/*"]
        .contains(&name.strip_prefix("application/").unwrap_or(name));
    is_json && is_of_r4(media_type)
}

/// Whether a parameter that any request may have asks only for what is done anyway.
pub fn is_usual(name: &str, value: &str) -> bool {
    match name {
        // A `+` that is not escaped arrives as a space.
        "_format" => admits_json(&value.to_lowercase().replace("; ", ";").replace(' ', "+")),
        "_pretty" | "_summary" => value == "false",
        _ => false,
    }
}

fn is_honoured(header: &str, method: &Method) -> bool {
    match header {
        // FHIR lets a server answer a conditional read in full.
        "if-none-match" | "if-modified-since" => method.is_safe(),
        "x-provenance" | "category" | "content-range" => false,
        _ => !header.starts_with("if-") && !header.contains("-method"),
    }
}

fn check(request: &Request) -> Result<(), Problem> {
    let (headers, path) = (request.headers(), request.uri().path());
    if let Some(name) = headers.keys().find(|it| !is_honoured(it.as_str(), request.method())) {
        return Err(unsupported(&format!("the header `{name}`")));
    }
    Return::of(headers)?;
    let Parameters(pairs) = Parameters::<Vec<(String, String)>>::of(request.uri())?;
    let accepted = items(headers, "accept");
    let is_stated = pairs.iter().any(|(name, _)| name == "_format") || accepted.is_empty();
    if !(is_stated || accepted.iter().any(|it| admits_json(it)))
        || !items(headers, "content-type").iter().all(|it| is_of_r4(it))
    {
        return Err(unsupported("any format but the JSON of FHIR 4.0"));
    }
    // A search checks its own parameters.
    let is_search =
        request.method().is_safe() && ["/fhir/Claim", "/fhir/ClaimResponse"].contains(&path);
    let is_known = |(name, value): &&(String, String)| {
        is_search
            || is_usual(name, value)
            || [path, name, value] == ["/fhir/metadata", "mode", "full"]
    };
    let unknown = pairs.iter().find(|it| !is_known(it));
    unknown.map_or(Ok(()), |(name, _)| {
        Err(unsupported(&format!("this use of the parameter `{name}`")))
    })
}

pub async fn admit(request: Request, next: Next) -> Result<Response, Problem> {
    check(&request)?;
    Ok(next.run(request).await)
}
