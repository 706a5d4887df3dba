//! What happens to every request, before and after its handler.

use std::sync::Arc;
use std::time::Instant;

use axum::Extension;
use axum::extract::{MatchedPath, Request};
use axum::http::HeaderValue;
use axum::http::header::{AUTHORIZATION, CACHE_CONTROL, X_CONTENT_TYPE_OPTIONS};
use axum::middleware::Next;
use axum::response::Response;
use ledgerline_client::{Error, Outage};

use crate::access::Caller;
use crate::access_log::{self, AccessLog, Event, Visit};
use crate::connections::Peer;
use crate::server::{Shared, State};
use crate::{Problem, ProblemType, Scope};

/// Runs before the body is read, so a stranger cannot make the gateway hold one.
pub async fn admit(
    axum::extract::State((shared, scope)): axum::extract::State<(Arc<Shared>, Scope)>,
    Extension(peer): Extension<Peer>,
    route: MatchedPath,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let mut visit = Visit {
        request: hex::encode(rand::random::<[u8; 8]>()),
        address: peer.address.ip(),
        method: request.method().to_string(),
        route: route.as_str().into(),
        subject: None,
        client: None,
    };
    let credentials = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let caller = identify(&shared, credentials, &visit).await?;
    peer.has_shown_token();
    (visit.subject, visit.client) = (caller.subject.clone(), caller.client.clone());
    if let Err(problem) = caller.may(scope) {
        record(&shared, &visit, Event::Forbidden { scope: scope.name() }).await;
        return Err(problem);
    }
    let _permit = shared.requests.try_acquire().map_err(|_| Error::from(Outage::Overloaded))?;
    request.extensions_mut().insert(caller);
    // It shows no data, and must go on when the log cannot.
    if scope == Scope::Monitor {
        return Ok(next.run(request).await);
    }

    if !record(&shared, &visit, Event::Began { scope: scope.name() }).await {
        return Err(Problem::new(ProblemType::Unavailable, "the access log cannot be written"));
    }
    let began = Instant::now();
    let (response, transactions) = access_log::noting(next.run(request)).await;
    let (status, ms) = (response.status().as_u16(), began.elapsed().as_millis() as u64);
    let result = result(&response);
    record(&shared, &visit, Event::Ended { status, result, ms, transactions }).await;
    Ok(response)
}

async fn identify(
    shared: &Shared,
    credentials: Option<&str>,
    visit: &Visit,
) -> Result<Caller, Problem> {
    let identified = shared.access.identify(credentials).await;
    if let Err(rejection) = identified
        && let Some(omitted) = shared.access_log.as_ref().and_then(AccessLog::strangers_turn)
    {
        record(shared, visit, Event::Rejected { reason: rejection.to_string(), omitted }).await;
    }
    Ok(identified?)
}

/// Returns false if there is an access log, and the event is not in it.
async fn record(shared: &Shared, visit: &Visit, event: Event) -> bool {
    let Some(log) = &shared.access_log else { return true };
    let Err(error) = log.write(visit, event).await else { return true };
    shared.metrics.unlogged.inc();
    tracing::error!(error = &error as &dyn std::error::Error, "a line is missing");
    false
}

fn result(response: &Response) -> &'static str {
    response.extensions().get::<ProblemType>().map_or("ok", |kind| kind.name())
}

/// Keys name patients, so only the route's own pattern is recorded: nothing that a caller chose.
pub async fn observe(shared: State, request: Request, next: Next) -> Response {
    let matched = request.extensions().get::<MatchedPath>().cloned();
    let route = matched.as_ref().map_or("none", MatchedPath::as_str);
    let began = Instant::now();
    let mut response = next.run(request).await;

    let (status, took) = (response.status(), began.elapsed());
    let result = result(&response);
    shared.metrics.count(route, result, took);
    let (code, ms) = (status.as_u16(), took.as_millis() as u64);
    if status.is_server_error() {
        tracing::warn!(route, status = code, result, ms, "request failed");
    } else {
        tracing::debug!(route, status = code, result, ms, "request");
    }

    let headers = response.headers_mut();
    headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}
