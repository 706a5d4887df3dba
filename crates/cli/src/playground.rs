//! The console of a development cluster, from which replicas can be killed or told to lie.
//!
//! Only `ledgerline dev` and `ledgerline demo` have it. They own the replicas' processes, so the
//! page's orders come to them to be carried out.

mod settings;
mod traffic;

use std::net::SocketAddr;
use std::sync::Arc;

use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use ledgerline_adversary::LiarKind;
use ledgerline_cluster::Cluster;
use ledgerline_commands::gateway::{bind, gateway};
use ledgerline_gateway::{Body, Panel, Problem, ProblemType, Routes, Scope, Token};
use ledgerline_harbor_commands::exchange::Exchange;
use ledgerline_harbor_commands::gateway::Billing;
use ledgerline_protocol::{Charter, ReplicaId};
use serde::Deserialize;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tracing::subscriber::{NoSubscriber, with_default};

use self::settings::Settings;

const WAITING_ORDERS: usize = 16;

/// Logs nothing, since a replica that is still starting refuses connections, and that is no fault.
pub fn wait_ready(cluster: &Cluster) -> anyhow::Result<()> {
    Ok(with_default(NoSubscriber::new(), || cluster.wait_ready())?)
}

/// It stops serving, and settling claims, when it is dropped.
pub struct Playground {
    /// With the token in it.
    pub address: String,
    orders: mpsc::Receiver<Order>,
    settings: watch::Sender<Settings>,
    _tasks: JoinSet<()>,
}

struct Order {
    replica: ReplicaId,
    action: Action,
    done: oneshot::Sender<anyhow::Result<()>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Action {
    Kill,
    /// As an honest replica.
    Restart,
    Lie(String),
}

#[derive(Clone)]
struct Controls {
    charter: Arc<Charter>,
    orders: mpsc::Sender<Order>,
    settings: watch::Sender<Settings>,
}

/// Orders block the thread that carries them out, so the claims and the page have two others.
pub fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()
}

impl Playground {
    /// Serves the gateway of the exchange's insurer.
    pub async fn open(
        cluster: &Cluster,
        exchange: &Exchange,
        listen: SocketAddr,
        token: Token,
    ) -> anyhow::Result<Playground> {
        let listener = bind(listen)?;
        let address = format!("http://{}/#token={}", listener.local_addr()?, token.reveal());
        let liar = |replica: ReplicaId| Some((replica.to_string(), cluster.liar(replica)?.into()));
        let settings = watch::Sender::new(Settings {
            traffic: false,
            claims_per_second: traffic::CLAIMS_PER_SECOND,
            liars: cluster.replicas().into_iter().filter_map(liar).collect(),
            kinds: LiarKind::ALL.iter().map(LiarKind::to_string).collect(),
        });
        let (sender, orders) = mpsc::channel(WAITING_ORDERS);
        let charter = cluster.charter().clone();
        let controls = Controls { charter, orders: sender, settings: settings.clone() };
        let key = cluster.member_key(exchange.insurer.member());
        let gateway = gateway(exchange.insurer.clone(), key, token.into(), Billing::default())
            .with_panel(panel(controls));

        let mut tasks = JoinSet::new();
        let exchange = Exchange { meter: gateway.meter(), ..exchange.clone() };
        tasks.spawn(traffic::settle_claims(exchange, settings.subscribe()));
        tasks.spawn(gateway.serve(listener, std::future::pending()));
        Ok(Playground { address, orders, settings, _tasks: tasks })
    }

    pub fn start_traffic(&self) {
        self.settings.send_modify(|settings| settings.traffic = true);
    }

    /// Carries out the page's orders until it is cancelled, which is safe at any time.
    pub async fn obey(&mut self, cluster: &mut Cluster) {
        while let Some(Order { replica, action, done }) = self.orders.recv().await {
            // The page may have been closed meanwhile.
            let _ = done.send(self.carry_out(cluster, replica, action));
        }
        std::future::pending().await
    }

    fn carry_out(
        &self,
        cluster: &mut Cluster,
        replica: ReplicaId,
        action: Action,
    ) -> anyhow::Result<()> {
        let lie = match action {
            Action::Kill => {
                cluster.kill(replica)?;
                None
            }
            Action::Restart => {
                cluster.set_subcommand(replica, vec!["replica".into()]);
                cluster.restart(replica)?;
                None
            }
            Action::Lie(kind) => {
                cluster.set_subcommand(replica, vec!["liar".into(), "--kind".into(), kind.clone()]);
                cluster.restart(replica)?;
                Some(kind)
            }
        };
        self.settings.send_modify(|settings| {
            settings.liars.remove(&replica.to_string());
            settings.liars.extend(lie.map(|kind| (replica.to_string(), kind)));
        });
        Ok(())
    }
}

fn panel(controls: Controls) -> Panel {
    let routes = Router::new()
        .route("/playground", get(settings))
        .route("/playground/traffic", post(switch_traffic))
        .route("/playground/replica", post(give_order))
        .with_state(controls);
    let routes = Routes::default().needing(Scope::Write, routes);
    Panel { name: "playground", script: include_str!("playground/controls.js"), routes }
}

async fn settings(controls: State<Controls>) -> Json<Settings> {
    Json(controls.settings.borrow().clone())
}

#[derive(Deserialize)]
struct Switch {
    on: bool,
}

async fn switch_traffic(controls: State<Controls>, Body(switch): Body<Switch>) -> Json<Settings> {
    controls.settings.send_modify(|settings| settings.traffic = switch.on);
    settings(controls).await
}

#[derive(Deserialize)]
struct Request {
    replica: String,
    action: Action,
}

async fn give_order(
    controls: State<Controls>,
    Body(Request { replica, action }): Body<Request>,
) -> Result<Json<Settings>, Problem> {
    let replica = controls.charter.replicas().find(|known| known.to_string() == replica);
    let replica = replica.ok_or_else(|| Problem::new(ProblemType::NotFound, "no such replica"))?;
    if matches!(&action, Action::Lie(kind) if kind.parse::<LiarKind>().is_err()) {
        return Err(Problem::new(ProblemType::NotFound, "no such kind of liar"));
    }
    let failed = |detail: String| Problem::new(ProblemType::Unavailable, detail);
    let (done, result) = oneshot::channel();
    controls
        .orders
        .try_send(Order { replica, action, done })
        .map_err(|it| failed(it.to_string()))?;
    let result = result.await.map_err(|_| failed("the cluster is stopping".into()))?;
    result.map_err(|error| failed(format!("{error:#}")))?;
    Ok(settings(controls).await)
}
