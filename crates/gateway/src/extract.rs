//! Reading a request, so that whatever is wrong with it is reported as a [`Problem`].

use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, Query, Request};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode};
use serde::de::DeserializeOwned;

use crate::{Problem, ProblemType};

/// A JSON object, whatever the content type says. It is the token that keeps other sites out.
pub struct Body<T>(pub T);

/// The query string.
pub struct Parameters<T>(pub T);

pub(crate) fn malformed(detail: impl ToString) -> Problem {
    Problem::new(ProblemType::Malformed, detail.to_string())
}

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &S) -> Result<Self, Problem> {
        let bytes =
            Bytes::from_request(request, state).await.map_err(|rejection| {
                match rejection.status() {
                    StatusCode::PAYLOAD_TOO_LARGE => {
                        Problem::new(ProblemType::TooLarge, rejection.body_text())
                    }
                    _ => malformed(rejection.body_text()),
                }
            })?;
        // Serde would take an array as the fields in their order.
        if !bytes.trim_ascii_start().starts_with(b"{") {
            return Err(malformed("the body must be a JSON object"));
        }
        let parsed = axum::Json::from_bytes(&bytes);
        parsed.map(|json| Body(json.0)).map_err(|rejection| malformed(rejection.body_text()))
    }
}

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Parameters<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        let parsed = Query::try_from_uri(&parts.uri);
        parsed
            .map(|query| Parameters(query.0))
            .map_err(|rejection| malformed(rejection.body_text()))
    }
}

/// A header that may be left out, but not repeated.
pub(crate) fn single<'a>(headers: &'a HeaderMap, name: &str) -> Result<Option<&'a [u8]>, Problem> {
    let mut values = headers.get_all(name).iter().map(|value| value.as_bytes());
    match (values.next(), values.next()) {
        (first, None) => Ok(first),
        (_, Some(_)) => Err(malformed(format!("{name} is given twice"))),
    }
}

pub(crate) fn at_most<T>(most: usize, name: &str, items: &[T]) -> Result<(), Problem> {
    let too_many = || malformed(format!("\"{name}\" may have at most {most} items"));
    (items.len() <= most).then_some(()).ok_or_else(too_many)
}
