//! What kind of cluster to make, and the charter that follows from that.

use std::time::SystemTime;

use ledgerline_client::secrecy_tables;
use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{
    ConsortiumId, Kind, Level, Levels, MemberTerms, ReplicaId, ReplicaTerms, Seat, SecretKey,
    ShardId, ShardTerms, TableTerms, Terms, Timing,
};

use crate::Topology;

/// The default roles, and the size of the consortium that a cluster is a scale model of.
const INSURER: &str = "insurer";
const HOSPITAL: &str = "hospital";
const MODEL_INSURERS: usize = 40;
const MODEL_MEMBERS: usize = 340;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    pub shards: u16,
    /// Named `m0`, `m1` and so on. The first [`insurers`](Self::insurers) are insurers.
    pub members: u16,
    /// Named `r0`, `r1` and so on. Shard `s` is in region `s % regions`, so there are never more
    /// regions than shards.
    pub regions: u16,
    pub timing: Timing,
    /// By default, the newest.
    pub level: Option<Level>,
    pub loading: bool,
    pub liars: Vec<LiarSeat>,
    /// At first, those for encryption and [`trace_tables`].
    pub tables: Vec<TableTerms>,
    /// If there are any, the members have these in turn, and none is an insurer.
    pub roles: Vec<String>,
}

/// A replica that is run as `ledgerline liar --kind KIND`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LiarSeat {
    pub replica: ReplicaId,
    pub kind: String,
}

/// The smallest cluster that has both roles to spare.
impl Default for Plan {
    fn default() -> Plan {
        Plan::new(1, 8)
    }
}

impl Plan {
    pub fn new(shards: u16, members: u16) -> Plan {
        Plan {
            shards,
            members,
            regions: 4,
            timing: Timing::default(),
            level: None,
            loading: false,
            liars: Vec::new(),
            tables: [secrecy_tables(true), trace_tables()].concat(),
            roles: Vec::new(),
        }
    }

    /// Puts a liar in every shard, each in the seat after the last one's.
    pub fn with_liars(self, mut kind: impl FnMut(ShardId) -> String) -> Plan {
        let liar = |shard: ShardId| LiarSeat {
            replica: shard.replica(Seat::wrapping(shard.0.into())),
            kind: kind(shard),
        };
        Plan { liars: (0..self.shards).map(ShardId).map(liar).collect(), ..self }
    }

    /// Puts an application's tables before the others that it has.
    pub fn with_application(mut self, tables: Vec<TableTerms>) -> Plan {
        self.tables.retain(|own| tables.iter().all(|table| table.name() != own.name()));
        Plan { tables: [tables, self.tables].concat(), ..self }
    }

    pub fn has_member(&self, name: &str) -> bool {
        (0..self.members.into()).any(|number| member_name(number) == name)
    }

    pub fn insurers(&self) -> usize {
        insurers_among(self.members.into())
    }

    pub(crate) fn replicas(&self) -> usize {
        usize::from(self.shards) * REPLICAS
    }
}

fn member_name(number: usize) -> String {
    format!("m{number}")
}

fn insurers_among(members: usize) -> usize {
    (members * MODEL_INSURERS / MODEL_MEMBERS).max(2)
}

impl Topology {
    /// Founds a consortium now. The replicas' keys are in the order of their ids.
    pub(crate) fn terms(&self, members: &[SecretKey], replicas: &[SecretKey]) -> Terms {
        let insurers = insurers_among(members.len());
        let member = |(number, key): (usize, &SecretKey)| MemberTerms {
            name: member_name(number),
            role: match self.roles.len() {
                0 => if number < insurers { INSURER } else { HOSPITAL }.to_owned(),
                roles => self.roles[number % roles].clone(),
            },
            key: key.public(),
        };
        let replica = |number: usize| ReplicaTerms {
            operator: member_name(number % members.len()),
            key: replicas[number].public(),
            exchange_key: replicas[number].exchange_key(),
            address: self.shards[number / REPLICAS].replicas[number % REPLICAS].clone(),
        };
        let shard = |shard: usize| ShardTerms {
            region: self.shards[shard].region.clone(),
            replicas: std::array::from_fn(|seat| replica(shard * REPLICAS + seat)),
        };
        let shards = (0..self.shards.len()).map(shard).collect();
        let members = members.iter().enumerate().map(member).collect();
        Terms {
            founded: SystemTime::now().into(),
            level: self.level.unwrap_or(Levels::BUILT.newest),
            loading: self.loading,
            timing: self.timing,
            tables: self.tables.clone(),
            ..Terms::founding(ConsortiumId(rand::random()), shards, members)
        }
    }
}

/// Whether these are a development cluster's. One folder then holds every key, so it keeps nothing from any member.
pub fn is_trial(terms: &Terms) -> bool {
    terms.members.first().is_some_and(|it| it.name == "m0")
        && trace_tables().iter().all(|table| terms.tables.contains(table))
}

/// The tables that replayed traces use, which every development cluster has.
pub fn trace_tables() -> Vec<TableTerms> {
    let open = |pattern, kind| {
        let table = TableTerms::new(pattern, kind, &["group"]).in_region("region");
        table.read_by(&["anyone"]).written_by(&["anyone"])
    };
    vec![
        open("rec/{region}/{group}/{id}", Kind::Record),
        open("once/{region}/{group}/{id}", Kind::WriteOnce),
        TableTerms::new("acct/{member}/{name}", Kind::ZeroSum, &["member", "name"])
            .read_by(&["anyone"])
            .written_by(&["{member}"]),
    ]
}
