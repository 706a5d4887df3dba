//! What happens to every request, before and after its handler.

use std::time::Instant;

use axum::extract::{MatchedPath, Request};
use axum::http::HeaderValue;
use axum::http::header::{AUTHORIZATION, CACHE_CONTROL, X_CONTENT_TYPE_OPTIONS};
use axum::middleware::Next;
use axum::response::Response;
use ledgerline_client::{Error, Outage};

use crate::server::State;
use crate::{Problem, ProblemType};

/// Runs before the body is read, so a stranger cannot make the gateway hold one.
pub async fn admit(shared: State, request: Request, next: Next) -> Result<Response, Problem> {
    let credentials = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let admitted =
        credentials.and_then(|text| text.split_once(' ')).is_some_and(|(scheme, token)| {
            scheme.eq_ignore_ascii_case("bearer") && shared.token.matches(token.trim_start())
        });
    if !admitted {
        let detail = "send the gateway's token, as \"Authorization: Bearer TOKEN\"";
        return Err(Problem::new(ProblemType::Unauthorized, detail));
    }
    let _permit = shared.requests.try_acquire().map_err(|_| Error::from(Outage::Overloaded))?;
    Ok(next.run(request).await)
}

/// Keys name patients, so only the route's own pattern is recorded: nothing that a caller chose.
pub async fn observe(shared: State, request: Request, next: Next) -> Response {
    let matched = request.extensions().get::<MatchedPath>().cloned();
    let route = matched.as_ref().map_or("none", MatchedPath::as_str);
    let began = Instant::now();
    let mut response = next.run(request).await;

    let (status, took) = (response.status(), began.elapsed());
    let problem = response.extensions().get::<ProblemType>().map(|kind| kind.name());
    shared.metrics.count(route, problem.unwrap_or("ok"), took);
    let (code, ms) = (status.as_u16(), took.as_millis() as u64);
    if status.is_server_error() {
        tracing::warn!(route, status = code, problem, ms, "request failed");
    } else {
        tracing::debug!(route, status = code, problem, ms, "request");
    }

    let headers = response.headers_mut();
    headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}
