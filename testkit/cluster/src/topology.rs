//! Where a cluster's replicas are, as a person writes it down.

use std::fs;
use std::path::Path;

use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{CharterError, Level, TableTerms, Timing};
use serde::Deserialize;

use crate::Plan;
use crate::error::{ClusterError, Result, at};

/// All that a development charter needs besides keys. `docs/reference/fleet.md` has an example.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    /// They are named, and given their roles, as in a [`Plan`].
    pub members: u16,
    #[serde(default)]
    pub timing: Timing,
    /// By default, the newest.
    pub level: Option<Level>,
    #[serde(skip)]
    pub loading: bool,
    pub shards: Vec<Placement>,
    /// If a file has none, whoever reads it chooses them.
    #[serde(default)]
    pub tables: Vec<TableTerms>,
    #[serde(default)]
    pub roles: Vec<String>,
}

/// One shard.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Placement {
    pub region: String,
    /// `host:port`, by seat. It is not an array, which would silently drop a seventh.
    pub replicas: Vec<String>,
}

impl Topology {
    pub fn read(path: impl AsRef<Path>) -> Result<Topology> {
        let path = path.as_ref();
        let text = fs::read_to_string(path).map_err(at(path))?;
        toml::from_str(&text).map_err(|error| {
            ClusterError::Topology(path.into(), CharterError::in_toml(&text, &error).to_string())
        })
    }

    /// `ports` are in the order of the replicas' ids.
    pub(crate) fn on_loopback(plan: &Plan, ports: &[u16]) -> Topology {
        let place = |(shard, ports): (u16, &[u16])| Placement {
            region: format!("r{}", shard % plan.regions),
            replicas: ports.iter().map(|port| format!("127.0.0.1:{port}")).collect(),
        };
        let shards = (0..).zip(ports.chunks(REPLICAS)).map(place).collect();
        Topology {
            level: plan.level,
            loading: plan.loading,
            members: plan.members,
            timing: plan.timing,
            shards,
            tables: plan.tables.clone(),
            roles: plan.roles.clone(),
        }
    }
}
