//! How the cluster and the gateway are doing.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use futures::TryFutureExt;
use ledgerline_client::{Charter, Client, ClusterStatus, Error, ReplicaStatus, ShardStatus};
use ledgerline_protocol::{Contradiction, Phase};
use serde::Serialize;
use utoipa::ToSchema;

use crate::forms::Base64;
use crate::meter::Second;
use crate::metrics::MEDIA_TYPE;
use crate::shared::{Shared, State};
use crate::{Problem, ProblemType};

const PATIENCE: Duration = Duration::from_millis(1_500);

impl Shared {
    pub async fn cluster_status(&self) -> Arc<ClusterStatus> {
        let client = self.client.clone();
        self.status.latest(async move { Arc::new(client.status(PATIENCE).await) }).await
    }
}

#[derive(Serialize, ToSchema)]
pub struct Status {
    /// The member that this gateway acts as.
    member: String,
    role: String,
    /// How far this machine's clock is ahead of the replicas'. The client corrects for it.
    clock_ahead_ms: i64,
    /// The newest level in the chain of charters.
    level: u16,
    /// A change of the charter that is yet to take effect. No other can be submitted until then.
    #[serde(skip_serializing_if = "Option::is_none")]
    pending_change: Option<PendingChange>,
    shards: Vec<Shard>,
    /// The members whose keys are frozen.
    frozen: Vec<Frozen>,
}

#[derive(Serialize, ToSchema)]
struct Frozen {
    member: String,
    /// Those in which a quorum says that it has stopped the key.
    shards: Vec<u16>,
}

#[derive(Serialize, ToSchema)]
struct PendingChange {
    version: u32,
    #[schema(format = DateTime)]
    takes_effect: String,
}

#[derive(Serialize, ToSchema)]
struct Shard {
    shard: u16,
    region: String,
    has_quorum: bool,
    /// How many more replicas may fail or lie. Null if it has more faults than it tolerates.
    spare_faults: Option<usize>,
    /// The age of the newest seal that 2 replicas vouch for.
    seal_lag_ms: Option<u64>,
    /// If so, its snapshots, receipts and feeds wait.
    seals_stopped: bool,
    /// The oldest few transactions that hold them up.
    stranded: Vec<Stranded>,
    /// The transactions that have lately reached it. This and the next two are the median of what its replicas say.
    transactions_per_s: Option<u64>,
    /// For how much of the time their voting threads were at work.
    busy_percent: Option<u64>,
    /// What is left of their disks for new data.
    room_bytes: Option<u64>,
    replicas: Vec<Replica>,
}

#[derive(Serialize, ToSchema)]
struct Stranded {
    transaction: String,
    /// The replicas whose votes it lacks.
    waits_for: Vec<String>,
}

/// All but the name, the operator and the evidence is the replica's own word.
#[derive(Serialize, ToSchema)]
struct Replica {
    name: String,
    operator: String,
    state: Condition,
    /// Its votes to commit since it started.
    commit_votes: Option<u64>,
    /// Its clock when it answered, in milliseconds since 1970.
    clock_ms: Option<u64>,
    /// The oldest and the newest level that its build speaks.
    levels: Option<[u16; 2]>,
    evidence: Option<Lie>,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
enum Condition {
    Serving,
    Starting,
    Rejoining,
    CatchingUp,
    Isolated,
    /// It did not answer.
    Down,
}

/// Two statements that no honest replica would both sign. The gateway has checked the signatures.
#[derive(Serialize, ToSchema)]
pub struct Lie {
    statements: Vec<String>,
    /// What `ledgerline verify --contradiction` takes.
    contradiction: Base64,
}

/// See every replica's health, and any evidence of lying
#[utoipa::path(get, path = "/v1/status", tag = "Operations",
    responses((status = OK, description = "Every shard, in order", body = Status)))]
pub async fn status(shared: State) -> Result<Json<Status>, Problem> {
    let status = shared.cluster_status().await;
    shared.client.check_welcome().await?;
    Ok(Json(Status::new(&shared.client, &status)))
}

impl Status {
    pub fn new(client: &Client, status: &ClusterStatus) -> Status {
        let charter = client.charter();
        let frozen = status.frozen.iter().map(|it| Frozen {
            member: charter.member(it.member).name.clone(),
            shards: it.shards.iter().map(|shard| shard.0).collect(),
        });
        Status {
            frozen: frozen.collect(),
            member: client.name().to_owned(),
            role: client.role().unwrap_or_default().into(),
            clock_ahead_ms: client.clock_offset().0 / 1_000,
            level: charter.level().0,
            pending_change: (client.now() < charter.begins()).then(|| PendingChange {
                version: charter.version(),
                takes_effect: crate::forms::date(charter.begins()),
            }),
            shards: status.shards.iter().map(|status| shard(charter, status)).collect(),
        }
    }
}

impl Lie {
    pub fn new(contradiction: &Contradiction) -> Lie {
        let signed = [&contradiction.first, &contradiction.second];
        let statements = signed.map(|signed| signed.statement.to_string()).into();
        Lie { statements, contradiction: Base64::of(contradiction) }
    }
}

fn shard(charter: &Charter, status: &ShardStatus) -> Shard {
    let stranded = status.stranded.iter().map(|it| Stranded {
        transaction: it.header.id().to_string(),
        waits_for: it.awaited.iter().map(ToString::to_string).collect(),
    });
    let load = status.load();
    Shard {
        shard: status.shard.0,
        region: charter.shard(status.shard).region.clone(),
        has_quorum: status.has_quorum(),
        spare_faults: status.spare_faults(),
        seal_lag_ms: status.seal_lag.map(|lag| lag.as_millis() as u64),
        seals_stopped: status.stoppage.is_some(),
        stranded: stranded.collect(),
        transactions_per_s: load.map(|it| it.parts_per_s),
        busy_percent: load.map(|it| it.busy_percent),
        room_bytes: load.map(|it| it.room_bytes),
        replicas: status.replicas.iter().map(|status| replica(charter, status)).collect(),
    }
}

fn replica(charter: &Charter, status: &ReplicaStatus) -> Replica {
    let health = status.health.as_ref();
    let mut events = health.iter().flat_map(|health| &health.events);
    Replica {
        name: status.replica.to_string(),
        operator: charter.replica(status.replica).operator.clone(),
        state: health.map_or(Condition::Down, |health| match health.phase {
            Phase::Serving if health.ready => Condition::Serving,
            Phase::Starting => Condition::Starting,
            Phase::Rejoining => Condition::Rejoining,
            Phase::CatchingUp | Phase::Serving => Condition::CatchingUp,
            Phase::Isolated => Condition::Isolated,
        }),
        commit_votes: events.find(|(name, _)| name == "voted_commit").map(|(_, count)| *count),
        clock_ms: health.map(|health| health.clock.0 / 1_000),
        levels: health.map(|health| [health.levels.oldest.0, health.levels.newest.0]),
        evidence: status.evidence.as_ref().map(Lie::new),
    }
}

#[derive(Serialize, ToSchema)]
pub struct Activity {
    /// The last 90 or fewer, oldest first.
    seconds: Vec<Second>,
}

/// See the throughput and latency of this gateway's transactions
#[utoipa::path(get, path = "/v1/activity", tag = "Operations",
    responses((status = OK, description = "Second by second", body = Activity)))]
pub async fn activity(shared: State) -> Json<Activity> {
    Json(Activity { seconds: shared.meter.seconds() })
}

/// Check that the gateway is alive
#[utoipa::path(get, path = "/healthz", tag = "Operations", security(()),
    responses((status = OK, description = "It is", body = String)))]
pub async fn healthz() -> &'static str {
    "alive\n"
}

/// Check that the gateway reaches a quorum of every shard
#[utoipa::path(get, path = "/readyz", tag = "Operations", security(()),
    responses((status = OK, description = "It does", body = String)))]
pub async fn readyz(shared: State) -> Result<&'static str, Problem> {
    let client = shared.client.clone();
    let check = async move { tokio::try_join!(client.check_ready(), client.require_unfrozen()) };
    match shared.readiness.latest(check.map_ok(drop)).await {
        Ok(()) => Ok("ready\n"),
        // A probe has no token that could be at fault.
        Err(frozen @ Error::Denied(_)) => {
            Err(Problem::new(ProblemType::Unavailable, frozen.to_string()))
        }
        Err(error) => Err(error.into()),
    }
}

/// Metrics for Prometheus
#[utoipa::path(get, path = "/metrics", tag = "Operations", responses((status = OK,
    description = "The metrics", content_type = "application/openmetrics-text")))]
pub async fn metrics(shared: State) -> impl IntoResponse {
    let status = shared.cluster_status().await;
    if let Some(issuer) = &shared.access.issuer {
        shared.metrics.keys_age.set(issuer.age_of_keys().as_secs_f64());
    }
    ([(CONTENT_TYPE, MEDIA_TYPE)], shared.metrics.render(&status))
}
