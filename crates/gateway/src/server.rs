//! Putting the routes together, and serving them.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::middleware::from_fn_with_state;
use futures::future::BoxFuture;
use ledgerline_client::{Client, ClusterStatus, Error, Key};
use ledgerline_protocol::{PartsKey, SecretKey};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::connections::{self, Limits};
use crate::metrics::Metrics;
use crate::pool::Pool;
use crate::survey::Survey;
use crate::{Access, AccessLog, Meter, Panel, Problem, ProblemType, Routes, Scope, Tls};
use crate::{commit, console, feed, guard, metrics, openapi, proofs, reads, status};

/// Room for the largest part, in base64.
pub(crate) const BODY_BYTES: usize = 16 << 20;

/// For how long what was found of the cluster serves later callers too.
const FINDINGS_LAST: Duration = Duration::from_millis(500);

// What one subject may have. Each [`Pool`] is twice that.

const REQUESTS_IN_FLIGHT: usize = 1_024;
const OPEN_FEEDS: usize = 64;

/// More than its requests, so that a caller who has one too many can be told so.
const CONNECTIONS: usize = 2_048;

/// The room for the bodies of requests under way, and as much for the answers to reads that have yet
/// to be taken: 256 MiB, counted in whole units, so that a small one needs none.
pub(crate) const UNIT_BYTES: usize = 64 << 10;
const UNITS: usize = 4_096;

const STRANGERS: usize = 2_048;

/// Strangers have two rooms, and those that have been closed keep their sockets for a moment.
const LIMITS: Limits = Limits {
    connections: 2 * CONNECTIONS + 3 * STRANGERS,
    strangers: STRANGERS,
    patience: Duration::from_secs(30),
};

pub struct Gateway {
    shared: Shared,
    panels: Vec<Panel>,
    application: Option<Application>,
    tls: Option<Tls>,
}

/// Routes that know something that the database does not, such as what a claim is.
pub struct Application {
    pub routes: Routes,
    /// These need no token, so they must say nothing of the data or the member.
    pub open: Router,
    /// Goes around the whole gateway, so that it can give errors in a form of its own.
    pub wrap: fn(Router) -> Router,
    pub stored_key: StoredKey,
}

/// Turns a key or a prefix that a caller has given into the one that the ledger has.
pub type StoredKey = for<'a> fn(&'a Client, &'a str) -> BoxFuture<'a, Result<Key, Problem>>;

/// What every handler can reach.
pub(crate) struct Shared {
    pub client: Client,
    stored_key: Option<StoredKey>,
    pub parts_key: Arc<PartsKey>,
    pub access: Access,
    pub access_log: Option<AccessLog>,
    pub connections: Pool,
    pub requests: Pool,
    pub bodies: Pool,
    pub answers: Pool,
    pub feeds: Pool,
    pub status: Survey<Arc<ClusterStatus>>,
    pub readiness: Survey<Result<(), Error>>,
    pub meter: Meter,
    pub metrics: Metrics,
}

pub(crate) type State = axum::extract::State<Arc<Shared>>;

impl Shared {
    /// Puts each of a caller's keys as the ledger has it.
    pub async fn as_stored(&self, keys: Vec<&mut String>) -> Result<(), Problem> {
        let Some(stored_key) = self.stored_key else { return Ok(()) };
        for key in keys {
            *key = stored_key(&self.client, key).await?.to_string();
        }
        Ok(())
    }
}

impl Gateway {
    /// Whoever `access` lets in acts as the member of `client`, within the token's scopes. The `key` is
    /// that member's.
    pub fn new(client: Client, key: &SecretKey, access: impl Into<Access>) -> Gateway {
        let shared = Shared {
            client,
            stored_key: None,
            parts_key: Arc::new(key.parts_key()),
            access: access.into(),
            access_log: None,
            connections: Pool::allowing(CONNECTIONS),
            requests: Pool::allowing(REQUESTS_IN_FLIGHT),
            bodies: Pool::allowing(UNITS),
            answers: Pool::allowing(UNITS),
            feeds: Pool::allowing(OPEN_FEEDS),
            status: Survey::new(FINDINGS_LAST),
            readiness: Survey::new(FINDINGS_LAST),
            meter: Meter::default(),
            metrics: Metrics::new(),
        };
        Gateway { shared, panels: Vec::new(), application: None, tls: None }
    }

    pub fn with_tls(self, tls: Option<Tls>) -> Gateway {
        Gateway { tls, ..self }
    }

    pub fn with_access_log(mut self, log: Option<AccessLog>) -> Gateway {
        self.shared.access_log = log;
        self
    }

    pub fn with_application(mut self, application: Application) -> Gateway {
        self.shared.stored_key = Some(application.stored_key);
        Gateway { application: Some(application), ..self }
    }

    pub fn with_panel(mut self, panel: Panel) -> Gateway {
        self.panels.push(panel);
        self
    }

    /// What the console's throughput and latency come from. Every commit is timed by it, and the
    /// rest of the process may time its own transactions with it too.
    pub fn meter(&self) -> Meter {
        self.shared.meter.clone()
    }

    /// Serves until `stop`, and then for as long as requests under way need.
    pub async fn serve(
        self,
        listener: TcpListener,
        stop: impl Future<Output = ()> + Send + 'static,
    ) {
        let mut refreshing = JoinSet::new();
        if let Some(issuer) = self.shared.access.issuer.clone() {
            refreshing.spawn(issuer.keep_fresh());
        }
        let requests = self.shared.requests.clone();
        connections::serve(listener, self.tls.clone(), self.router(), LIMITS, stop).await;
        // A write outlives its connection, until its transaction is in the access log.
        requests.unused().await;
    }

    fn router(self) -> Router {
        let Gateway { shared, panels, application, .. } = self;
        let shared = Arc::new(shared);
        // They say nothing of the data or the member.
        let (open, document) = OpenApiRouter::new()
            .routes(routes!(status::healthz))
            .routes(routes!(status::readyz))
            .with_state(shared.clone())
            .split_for_parts();
        let mut guarded = api(&shared);
        let mut router =
            open.merge(openapi::routes(&guarded, document)).merge(console::routes(&panels));
        guarded = panels.into_iter().map(|panel| panel.routes).fold(guarded, Routes::merge);
        let mut wrap: fn(Router) -> Router = |router| router;
        if let Some(application) = application {
            guarded = guarded.merge(application.routes);
            router = router.merge(application.open);
            wrap = application.wrap;
        }
        for (scope, routes) in guarded.groups {
            let admit = from_fn_with_state((shared.clone(), scope), guard::admit);
            router = router.merge(routes.route_layer(admit));
        }
        let router = router
            .fallback(async || {
                Problem::new(ProblemType::NotFound, "see /openapi.json for the routes")
            })
            .method_not_allowed_fallback(async || {
                Problem::new(ProblemType::MethodNotAllowed, "see the Allow header")
            })
            .layer(from_fn_with_state(shared, guard::observe));
        wrap(router)
    }
}

fn api(shared: &Arc<Shared>) -> Routes {
    let reading = OpenApiRouter::new()
        .routes(routes!(reads::get))
        .routes(routes!(reads::get_many))
        .routes(routes!(reads::scan))
        .routes(routes!(reads::list))
        .routes(routes!(reads::snapshot))
        .routes(routes!(proofs::outcome))
        .routes(routes!(proofs::receipt))
        .routes(routes!(proofs::provenance))
        .routes(routes!(proofs::verify))
        .routes(routes!(feed::feed));
    let writing = OpenApiRouter::new().routes(routes!(commit::commit));
    let monitoring = OpenApiRouter::new()
        .routes(routes!(status::status))
        .routes(routes!(status::activity))
        .routes(routes!(metrics::metrics));
    Routes::default()
        .needing(Scope::Read, reading.with_state(shared.clone()))
        .needing(Scope::Write, writing.with_state(shared.clone()))
        .needing(Scope::Monitor, monitoring.with_state(shared.clone()))
}
