//! Putting the routes together, and serving them.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::middleware::from_fn_with_state;
use ledgerline_client::{Client, ClusterStatus, Error};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::connections::{self, Limits};
use crate::metrics::Metrics;
use crate::survey::Survey;
use crate::{Meter, Panel, Problem, ProblemType, Token};
use crate::{commit, console, feed, guard, metrics, openapi, proofs, reads, status};

/// Room for the largest part, in base64.
const BODY_BYTES: usize = 16 << 20;
const REQUESTS_IN_FLIGHT: usize = 1_024;
const OPEN_FEEDS: usize = 64;

/// More connections than requests, so that a caller who is one too many can be told so.
const LIMITS: Limits = Limits { connections: 4_096, patience: Duration::from_secs(30) };

pub struct Gateway {
    shared: Arc<Shared>,
    panels: Vec<Panel>,
    application: Option<Application>,
}

/// Routes that know something that the database does not, such as what a claim is.
pub struct Application {
    /// These need the token, as the API does.
    pub routes: Router,
    /// These do not, so they must say nothing of the data or the member.
    pub open: Router,
    /// Goes around the whole gateway, so that it can give errors in a form of its own.
    pub wrap: fn(Router) -> Router,
}

/// What every handler can reach.
pub(crate) struct Shared {
    pub client: Client,
    pub token: Token,
    pub requests: Semaphore,
    pub feeds: Arc<Semaphore>,
    pub status: Survey<Arc<ClusterStatus>>,
    pub readiness: Survey<Result<(), Error>>,
    pub meter: Meter,
    pub metrics: Metrics,
}

pub(crate) type State = axum::extract::State<Arc<Shared>>;

impl Gateway {
    /// Whoever shows `token` acts as the member of `client`.
    pub fn new(client: Client, token: Token) -> Gateway {
        let shared = Shared {
            client,
            token,
            requests: Semaphore::new(REQUESTS_IN_FLIGHT),
            feeds: Arc::new(Semaphore::new(OPEN_FEEDS)),
            status: Survey::new(),
            readiness: Survey::new(),
            meter: Meter::default(),
            metrics: Metrics::new(),
        };
        Gateway { shared: Arc::new(shared), panels: Vec::new(), application: None }
    }

    pub fn with_application(self, application: Application) -> Gateway {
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
        connections::serve(listener, self.router(), LIMITS, stop).await;
    }

    fn router(self) -> Router {
        let Gateway { shared, panels, application } = self;
        let admit = from_fn_with_state(shared.clone(), guard::admit);
        let (routes, document) = OpenApiRouter::new()
            .routes(routes!(reads::get))
            .routes(routes!(reads::get_many))
            .routes(routes!(reads::scan))
            .routes(routes!(reads::list))
            .routes(routes!(reads::snapshot))
            .routes(routes!(commit::commit))
            .routes(routes!(proofs::outcome))
            .routes(routes!(proofs::receipt))
            .routes(routes!(proofs::provenance))
            .routes(routes!(proofs::verify))
            .routes(routes!(feed::feed))
            .routes(routes!(status::status))
            .routes(routes!(status::activity))
            .routes(routes!(metrics::metrics))
            .route_layer(admit.clone())
            // Only what says nothing of the data or the member may follow.
            .routes(routes!(status::healthz))
            .routes(routes!(status::readyz))
            .split_for_parts();
        let mut router = routes.with_state(shared.clone());
        router = router.merge(openapi::routes(document)).merge(console::routes(&panels));
        for panel in panels {
            router = router.merge(panel.routes.route_layer(admit.clone()));
        }
        let mut wrap: fn(Router) -> Router = |router| router;
        if let Some(application) = application {
            router = router.merge(application.routes.route_layer(admit)).merge(application.open);
            wrap = application.wrap;
        }
        let router = router
            .fallback(async || {
                Problem::new(ProblemType::NotFound, "see /openapi.json for the routes")
            })
            .method_not_allowed_fallback(async || {
                Problem::new(ProblemType::MethodNotAllowed, "see the Allow header")
            })
            .layer(DefaultBodyLimit::max(BODY_BYTES))
            .layer(from_fn_with_state(shared, guard::observe));
        wrap(router)
    }
}
