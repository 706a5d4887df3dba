//! Putting the routes together, and serving them.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::middleware::from_fn_with_state;
use ledgerline_client::Client;
use ledgerline_protocol::SecretKey;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::connections::{self, Limits};
use crate::shared::{CONNECTIONS, Shared, StoredKey};
use crate::{Access, AccessLog, Meter, Panel, Problem, ProblemType, Routes, Scope, Tls};
use crate::{commit, console, feed, guard, openapi, proofs, reads, status, table};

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

impl Gateway {
    /// Whoever `access` lets in acts as the member of `client`, within the token's scopes. The `key` is
    /// that member's.
    pub fn new(client: Client, key: &SecretKey, access: impl Into<Access>) -> Gateway {
        let shared = Shared::new(client, key, access.into());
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
        .routes(routes!(table::table))
        .routes(routes!(proofs::outcome))
        .routes(routes!(proofs::receipt))
        .routes(routes!(proofs::provenance))
        .routes(routes!(proofs::verify))
        .routes(routes!(feed::feed));
    let writing = OpenApiRouter::new().routes(routes!(commit::commit));
    let monitoring = OpenApiRouter::new()
        .routes(routes!(status::status))
        .routes(routes!(status::activity))
        .routes(routes!(status::metrics));
    Routes::default()
        .needing(Scope::Read, reading.with_state(shared.clone()))
        .needing(Scope::Write, writing.with_state(shared.clone()))
        .needing(Scope::Monitor, monitoring.with_state(shared.clone()))
}
