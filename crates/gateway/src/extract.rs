//! Reading a request, so that whatever is wrong with it is reported as a [`Problem`].

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequest, FromRequestParts, Query, Request};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Uri};
use futures::TryStreamExt;
use ledgerline_input::{json, weight, without_mark};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use crate::caller::Rejection;
use crate::connections::Peer;
use crate::pool::Share;
use crate::shared::{UNIT_BYTES, UNITS};
use crate::{Problem, ProblemType};

/// Room for the largest part, in base64.
const BODY_BYTES: usize = 16 << 20;

const BODY_PATIENCE: Duration = Duration::from_secs(60);

/// A JSON object, whatever the content type says. It is the token that keeps other sites out.
pub struct Body<T>(pub T);

/// The query string.
pub struct Parameters<T>(pub T);

pub(crate) fn malformed(detail: impl ToString) -> Problem {
    Problem::new(ProblemType::Malformed, detail.to_string())
}

/// The room that a request's body takes as it comes. It is kept until the handler has ended.
#[derive(Clone)]
pub(crate) struct BodyRoom(Arc<Mutex<Share>>);

impl BodyRoom {
    pub fn new(share: Share) -> BodyRoom {
        BodyRoom(Arc::new(share.into()))
    }

    fn fit(&self, bytes: usize) -> Result<(), Problem> {
        if bytes > BODY_BYTES {
            let detail = format!("a body may have at most {BODY_BYTES} bytes");
            return Err(Problem::new(ProblemType::TooLarge, detail));
        }
        self.0.lock().grow_to(bytes / UNIT_BYTES)
    }

    /// Makes room for all that a `text` will take once it is parsed.
    fn fit_parsed(&self, text: &[u8]) -> Result<(), Problem> {
        let units = weight::of_text(text) / UNIT_BYTES;
        if units > UNITS {
            let detail = "the body has so many objects that it would take more than a caller's memory: split it";
            return Err(Problem::new(ProblemType::TooLarge, detail));
        }
        self.0.lock().grow_to(units)
    }

    fn of(request: &Request) -> BodyRoom {
        request.extensions().get::<BodyRoom>().cloned().expect("it has been let in")
    }
}

async fn read_body(request: Request, patience: Duration) -> Result<Vec<u8>, Problem> {
    let room = BodyRoom::of(&request);
    let read = async {
        let (mut chunks, mut bytes) = (request.into_body().into_data_stream(), Vec::new());
        while let Some(chunk) = chunks.try_next().await.map_err(malformed)? {
            room.fit(bytes.len() + chunk.len())?;
            bytes.extend_from_slice(&chunk);
        }
        Ok(bytes)
    };
    let read = tokio::time::timeout(patience, read).await;
    read.map_err(|_| malformed(format!("the body took over {patience:?} to come")))?
}

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<Self, Problem> {
        // A token is checked before the body is read. A caller must not be able to open requests
        // while it is good, and to hold them, or say what they are for, once it is not.
        let peer = request.extensions().get::<Peer>().cloned().expect("each request has its peer");
        let room = BodyRoom::of(&request);
        let bytes = tokio::select! {
            biased;
            bytes = read_body(request, BODY_PATIENCE) => bytes?,
            () = peer.expiry() => return Err(Rejection::Expired.into()),
        };
        // Serde would take an array as the fields in their order.
        if !without_mark(&bytes).trim_ascii_start().starts_with(b"{") {
            return Err(malformed("the body must be a JSON object, in UTF-8"));
        }
        room.fit_parsed(without_mark(&bytes))?;
        let text = json::checked(&bytes);
        let text =
            text.map_err(|error| malformed(format!("the body is not sound JSON: {error}")))?;
        let parsed = axum::Json::from_bytes(text.as_bytes());
        parsed.map(|json| Body(json.0)).map_err(|rejection| malformed(rejection.body_text()))
    }
}

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Parameters<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        Parameters::of(&parts.uri)
    }
}

impl<T: DeserializeOwned> Parameters<T> {
    pub fn of(uri: &Uri) -> Result<Self, Problem> {
        // The parser would put U+FFFD in the place of such bytes, and so name another key.
        let text = percent_encoding::percent_decode_str(uri.query().unwrap_or_default());
        text.decode_utf8().map_err(|_| malformed("the query is not UTF-8"))?;
        let parsed = Query::try_from_uri(uri);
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

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};

    use super::*;
    use crate::pool::Pool;

    #[tokio::test]
    async fn a_body_that_keeps_trickling_in_is_given_up() {
        let pause = Duration::from_millis(1);
        let trickle = stream::repeat(" ").then(move |space| async move {
            tokio::time::sleep(pause).await;
            Ok::<_, axum::Error>(space)
        });
        let mut request = Request::new(axum::body::Body::from_stream(trickle));
        request.extensions_mut().insert(BodyRoom::new(Pool::allowing(1).take(&None, 0).unwrap()));
        let problem = read_body(request, 50 * pause).await.unwrap_err();
        assert!(format!("{problem:?}").contains("to come"));
    }
}
