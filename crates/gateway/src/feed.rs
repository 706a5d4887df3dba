//! The change feed, as server-sent events. An event's id is the feed's cursor just after it.

use std::time::Duration;

use axum::Extension;
use axum::http::HeaderMap;
use axum::response::sse::{Event, Sse};
use futures::Stream;
use ledgerline_client::{Change, Charter, Client, Feed, Op, Start};
use ledgerline_protocol::Version;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::caller::{Caller, Rejection};
use crate::connections::Peer;
use crate::extract::single;
use crate::forms::{self, Contents};
use crate::pool::Share;
use crate::shared::State;
use crate::{Parameters, Problem};

/// How often an idle feed says where it is. That keeps its cursor from expiring, and proxies awake.
const HEARTBEAT: Duration = Duration::from_secs(10);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Subscription {
    /// A table's name, or the leading segments of its keys.
    #[param(example = "rec/r0/ward-3/")]
    prefix: String,
    /// Where to begin if there is no `Last-Event-ID`. Once any history has expired, `oldest` fails,
    /// and `kept` leaves that out.
    #[serde(default)]
    #[param(inline)]
    start: Beginning,
    /// End the stream once it has caught up, in place of waiting for more.
    #[serde(default)]
    once: bool,
}

#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Beginning {
    #[default]
    Now,
    Oldest,
    Kept,
}

/// The data of a `change` event: a key was put, deleted or added to, once or more, in an epoch.
#[derive(Serialize, ToSchema)]
pub struct Changed {
    key: String,
    epoch: u64,
    /// The end of that epoch.
    #[schema(format = DateTime)]
    time: String,
    /// The epoch's last write to it: `put`, `delete` or `add`. Epochs before level 3 have none.
    #[serde(skip_serializing_if = "Option::is_none")]
    op: Option<&'static str>,
    /// The id of the transaction that made that put or delete.
    #[serde(skip_serializing_if = "Option::is_none")]
    transaction: Option<String>,
    /// The member who made it.
    #[serde(skip_serializing_if = "Option::is_none")]
    author: Option<String>,
    /// Only in write-once tables. Elsewhere, read the key for what it holds now.
    #[serde(skip_serializing_if = "Option::is_none")]
    version: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<Contents>,
}

impl Changed {
    pub fn new(charter: &Charter, Change { key, epoch, record, op }: Change) -> Changed {
        let by = op.and_then(Op::authorship);
        Changed {
            key: key.to_string(),
            epoch: epoch.0,
            time: forms::date(charter.end_of(epoch)),
            op: op.map(Op::word),
            transaction: by.map(|it| it.stamp.id.to_string()),
            author: by.map(|it| charter.member(it.author).name.clone()),
            version: record.as_ref().map(|(stamp, _)| forms::version(Version::Written(*stamp))),
            value: record.as_ref().map(|(_, value)| value.into()),
        }
    }
}

/// The data of a `position` event.
#[derive(Serialize, ToSchema)]
pub struct Position {
    caught_up: bool,
}

/// Follow the changes under a prefix
///
/// The events are `change` (a `Changed`), `position` (a `Position`: at the start, on catching up,
/// and every 10 idle seconds) and `problem` (a `Problem`, which ends the stream). Resuming from the
/// id of the last event handled misses nothing and repeats nothing. It ends when the token expires.
#[utoipa::path(get, path = "/v1/feed", tag = "Feed",
    params(Subscription, ("Last-Event-ID" = Option<String>, Header, nullable = false,
        description = "Resume just after the event with this id")),
    responses((status = OK, description = "Server-sent events", content_type = "text/event-stream")))]
pub async fn feed(
    shared: State,
    Extension(peer): Extension<Peer>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    Parameters(mut subscription): Parameters<Subscription>,
) -> Result<Sse<impl Stream<Item = Result<Event, axum::Error>>>, Problem> {
    let _permit = shared.feeds.take(&caller.subject, 1)?;
    let start = match (single(&headers, "Last-Event-ID")?, subscription.start) {
        (Some(id), _) => Start::After(String::from_utf8_lossy(id).parse()?),
        (None, Beginning::Now) => Start::Now,
        (None, Beginning::Oldest) => Start::Oldest,
        (None, Beginning::Kept) => Start::Kept,
    };
    shared.as_stored(vec![&mut subscription.prefix]).await?;
    let mut feed = shared.client.feed(&subscription.prefix, start).await?;
    if subscription.once {
        let present = shared.client.present().await?;
        feed.stop_after(shared.client.charter().epoch_of(present.latest()));
    }
    let subscriber = Subscriber {
        feed,
        client: shared.client.clone(),
        peer,
        once: subscription.once,
        stage: Stage::Opening,
        _permit,
    };
    Ok(Sse::new(futures::stream::unfold(subscriber, |mut subscriber| async move {
        subscriber.next_event().await.map(|event| (event, subscriber))
    })))
}

/// It reads on only as fast as the caller does, so there is no queue.
struct Subscriber {
    feed: Feed,
    client: Client,
    peer: Peer,
    once: bool,
    stage: Stage,
    _permit: Share,
}

enum Stage {
    Opening,
    CatchingUp,
    Waiting,
    Ended,
}

impl Subscriber {
    async fn next_event(&mut self) -> Option<Result<Event, axum::Error>> {
        let peer = self.peer.clone();
        tokio::select! {
            biased;
            () = peer.expiry(), if !matches!(self.stage, Stage::Ended) => {}
            event = self.advance() => return event,
        }
        self.stage = Stage::Ended;
        Some(self.event("problem", Problem::from(Rejection::Expired)))
    }

    async fn advance(&mut self) -> Option<Result<Event, axum::Error>> {
        let next = match self.stage {
            Stage::Ended => return None,
            Stage::Opening => {
                self.stage = Stage::CatchingUp;
                return Some(self.event("position", Position { caught_up: false }));
            }
            Stage::CatchingUp => self.feed.try_next().await,
            Stage::Waiting => match tokio::time::timeout(HEARTBEAT, self.feed.next()).await {
                Ok(next) => next.map(Some),
                Err(_) => self.feed.try_next().await,
            },
        };
        Some(match next {
            Ok(Some(change)) => self.event("change", Changed::new(self.client.charter(), change)),
            Ok(None) => {
                self.stage = if self.once { Stage::Ended } else { Stage::Waiting };
                self.event("position", Position { caught_up: true })
            }
            Err(error) => {
                self.stage = Stage::Ended;
                self.event("problem", Problem::from(error))
            }
        })
    }

    fn event(&self, name: &str, data: impl Serialize) -> Result<Event, axum::Error> {
        Event::default().event(name).id(self.feed.cursor().to_string()).json_data(data)
    }
}
