use std::path::PathBuf;
use std::sync::Arc;

use ledgerline_protocol::{Charter, Levels, Party, ReplicaId, ReplicaTerms, SecretKey};

pub struct Config {
    /// The data folder keeps the chain of charters as it grows, and the longer of the two is used.
    pub charter: Arc<Charter>,
    /// It alone says which of the charter's replicas this is.
    pub key: SecretKey,
    /// Holds the folders `log` and `store`, and the chain in `charter.toml`. It is created if need be,
    /// and refused if it is another replica's.
    pub data_dir: PathBuf,
    /// `host:port`, if not the address in the charter, as behind a forwarded port.
    pub listen: Option<String>,
    /// `host:port` for metrics, health and readiness.
    pub monitor: Option<String>,
    /// A file to append to who read what.
    pub read_log: Option<PathBuf>,
    /// The most that the store's cache grows to.
    pub cache_bytes: usize,
    /// The memory that it may count on, if not all of the machine's.
    pub memory_bytes: Option<usize>,
    /// [`Levels::BUILT`], unless a test has it play another build.
    pub levels: Levels,
}

impl Config {
    /// `None` if the key is not a replica's.
    pub fn replica(&self) -> Option<ReplicaId> {
        match self.charter.holder(&self.key.public())? {
            Party::Replica(replica) => Some(replica),
            Party::Member(_) => None,
        }
    }

    /// The newest terms under which the key has had the seat of [`replica`](Self::replica) `me`.
    pub(crate) fn own_terms(&self, me: ReplicaId) -> &ReplicaTerms {
        let mut seats = self.charter.terms_of(me);
        seats.find(|seat| seat.key == self.key.public()).expect("the key is this replica's")
    }
}
