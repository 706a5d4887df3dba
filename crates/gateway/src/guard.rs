//! What happens to every request, before and after its handler.

use std::sync::{Arc, Weak};
use std::time::Instant;

use axum::Extension;
use axum::body::{Bytes, HttpBody, to_bytes};
use axum::extract::{MatchedPath, Request};
use axum::http::HeaderValue;
use axum::http::header::{AUTHORIZATION, CACHE_CONTROL, X_CONTENT_TYPE_OPTIONS};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use ledgerline_client::{Error, Explanation, Outage, on_behalf_of};

use crate::access_log::{self, Event, Visit};
use crate::caller::Caller;
use crate::connections::Peer;
use crate::discretion::PARTS_KEY;
use crate::extract::BodyRoom;
use crate::pool::{Share, Subject};
use crate::shared::{Shared, State, UNIT_BYTES};
use crate::{Problem, ProblemType, Scope};

tokio::task_local! {
    /// In a detached handler: it is alive for as long as someone waits for the answer.
    static CALLER: Weak<()>;
}

/// Every answer has one, which is also in the access log. The gateway draws it, so that no caller can pass for another.
#[derive(Clone)]
pub struct RequestId(String);

const REQUEST_ID: &str = "x-request-id";

/// Runs before the body is read, so a stranger cannot make the gateway hold one.
pub async fn admit(
    axum::extract::State((shared, scope)): axum::extract::State<(Arc<Shared>, Scope)>,
    Extension(peer): Extension<Peer>,
    Extension(RequestId(id)): Extension<RequestId>,
    route: MatchedPath,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let mut visit = Visit {
        request: id,
        address: peer.address.ip(),
        method: request.method().to_string(),
        route: route.as_str().into(),
        subject: None,
        client: None,
    };
    let credentials = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let caller = authorize(&shared, credentials, scope, &mut visit).await?;
    peer.count_in(&shared.connections, &caller.subject)?;
    peer.admit(caller.expires);
    let permit = shared.requests.take(&caller.subject, 1)?;
    let room = BodyRoom::new(shared.bodies.take(&caller.subject, 0)?);
    request.extensions_mut().insert(caller.clone());
    request.extensions_mut().insert(room.clone());
    let handler = Explanation::default().watch(next.run(request));
    let handler = on_behalf_of(&caller.subject, handler).inspect(|_| drop(room));
    match scope {
        // It shows no data, and must go on when the log cannot.
        Scope::Monitor => Ok(holding(handler.await, permit).await),
        Scope::Read => {
            let handler = async {
                let response = PARTS_KEY.scope(None, handler).await;
                within_room(&shared, &caller.subject, response).await.into_response()
            };
            Ok(holding(logged(&shared, &visit, scope, handler).await, permit).await)
        }
        Scope::Bill | Scope::Pay | Scope::Write => {
            let key = caller.may(Scope::Read).is_err().then(|| shared.parts_key.clone());
            let handler = PARTS_KEY.scope(key, handler);
            detached(
                async move { holding(logged(&shared, &visit, scope, handler).await, permit).await },
            )
            .await
        }
    }
}

async fn authorize(
    shared: &Shared,
    credentials: Option<&str>,
    scope: Scope,
    visit: &mut Visit,
) -> Result<Caller, Problem> {
    let log = shared.access_log.as_ref();
    let identified = shared.access.identify(credentials).await;
    if let Err(rejection) = identified
        && let Some(omitted) = log.and_then(|log| log.rejections.take(&None, Instant::now()))
    {
        record(shared, visit, Event::Rejected { reason: rejection.to_string(), omitted }).await;
    }
    let caller = identified?;
    (visit.subject, visit.client) = (caller.subject.clone(), caller.client.clone());
    let allowed = caller.may(scope);
    if allowed.is_err()
        && let Some(omitted) =
            log.and_then(|log| log.prohibitions.take(&visit.subject, Instant::now()))
    {
        record(shared, visit, Event::Forbidden { scope: scope.name(), omitted }).await;
    }
    allowed.map(|()| caller)
}

/// Runs a handler between its two lines in the access log.
async fn logged(
    shared: &Shared,
    visit: &Visit,
    scope: Scope,
    handler: impl Future<Output = Response>,
) -> Response {
    if !record(shared, visit, Event::Began { scope: scope.name() }).await {
        let detail = "the access log cannot be written";
        return Problem::new(ProblemType::Unavailable, detail).into_response();
    }
    let began = Instant::now();
    let (response, transactions) = access_log::noting(handler).await;
    let (status, ms) = (response.status().as_u16(), began.elapsed().as_millis() as u64);
    let result = result(&response);
    record(shared, visit, Event::Ended { status, result, ms, transactions }).await;
    response
}

/// In a task of its own. A handler is otherwise dropped when its caller hangs up, while the client
/// goes on to save its transaction, which would then be in no log.
async fn detached(
    serving: impl Future<Output = Response> + Send + 'static,
) -> Result<Response, Problem> {
    let waiting = Arc::new(());
    let served = tokio::spawn(CALLER.scope(Arc::downgrade(&waiting), serving)).await;
    served.map_err(|_| Problem::new(ProblemType::Unknown, "the request's handler has failed"))
}

/// Fails once the caller has hung up, or a gateway that is stopping has hung up on it. A handler
/// that saves one transaction after another must ask before each, since nothing else ends it.
pub fn expect_caller() -> Result<(), Error> {
    if CALLER.try_with(|caller| caller.strong_count() == 0).unwrap_or(false) {
        return Err(Outage::Stopped.into());
    }
    Ok(())
}

/// Refuses a large answer while too many others are waiting to be taken. Only a read's can be
/// refused: that of a write says what was saved, and has the only copy of its parts.
async fn within_room(
    shared: &Shared,
    subject: &Subject,
    response: Response,
) -> Result<Response, Problem> {
    let bytes = response.body().size_hint().exact().unwrap_or_default();
    let room = shared.answers.take(subject, bytes as usize / UNIT_BYTES)?;
    Ok(holding(response, room).await)
}

/// Has the response keep the permit until its last byte has been sent. A feed has one of its own.
async fn holding(response: Response, permit: Share) -> Response {
    struct Held(Bytes, #[expect(dead_code, reason = "it is only dropped")] Share);

    impl AsRef<[u8]> for Held {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    if response.body().size_hint().exact().is_none() {
        return response;
    }
    let (head, body) = response.into_parts();
    let bytes = to_bytes(body, usize::MAX).await.expect("a body of known length is in memory");
    Response::from_parts(head, Bytes::from_owner(Held(bytes, permit)).into())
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
pub async fn observe(
    shared: State,
    Extension(peer): Extension<Peer>,
    mut request: Request,
    next: Next,
) -> Response {
    let id = hex::encode(rand::random::<[u8; 8]>());
    request.extensions_mut().insert(RequestId(id.clone()));
    let matched = request.extensions().get::<MatchedPath>().cloned();
    let route = matched.as_ref().map_or("none", MatchedPath::as_str);
    let began = Instant::now();
    let mut response = next.run(request).await;

    let (status, took) = (response.status(), began.elapsed());
    let result = result(&response);
    shared.metrics.count(route, result, took);
    let (code, ms) = (status.as_u16(), took.as_millis() as u64);
    // Strangers must not be able to fill this log either.
    if status.is_server_error() && peer.is_admitted() {
        tracing::warn!(request = id, route, status = code, result, ms, "request failed");
    } else {
        tracing::debug!(request = id, route, status = code, result, ms, "request");
    }

    let headers = response.headers_mut();
    headers.insert(REQUEST_ID, id.try_into().expect("it is hexadecimal"));
    headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn a_detached_handler_outlives_its_caller_and_can_tell() {
        let (tell, told) = oneshot::channel();
        let handler = async move {
            tell.send(expect_caller().is_ok()).unwrap();
            Response::default()
        };
        assert!(detached(handler).now_or_never().is_none());
        assert_eq!(told.await, Ok(false));

        let handler = async { expect_caller().map_err(Problem::from).into_response() };
        let awaited = detached(handler).await;
        assert!(awaited.unwrap().status().is_success());
    }
}
