use std::io;
use std::path::{Path, PathBuf};

use ledgerline_protocol::{CharterError, ReplicaId};
use ledgerline_transport::{FileError, TransportError};

#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    #[error(transparent)]
    Folder(#[from] ledgerline_storage::FolderError),
    #[error("a cluster needs at least 1 shard, 1 region and 6 members")]
    TooSmall,
    #[error("a shard has 6 replicas, and shard {0} is given {1}")]
    Seats(usize, usize),
    #[error("{0} is not a topology: {1}")]
    Topology(PathBuf, String),
    #[error("there are not enough free ports on this machine")]
    NoPorts,
    #[error("{0} already holds a cluster")]
    Exists(PathBuf),
    #[error("the cluster in {0} is already running")]
    AlreadyRunning(PathBuf),
    #[error("the cluster in {0} is not running: start it with `ledgerline dev`")]
    Stopped(PathBuf),
    #[error("replica {0} is not running")]
    NotRunning(ReplicaId),
    #[error("replica {replica} has stopped; its last words were: {last_line}")]
    Died { replica: ReplicaId, last_line: String },
    #[error("gave up waiting for {0}")]
    Impatient(String),
    #[error("{0}: {1}")]
    Path(PathBuf, io::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Charter(#[from] CharterError),
    #[error(transparent)]
    Transport(#[from] TransportError),
}

pub(crate) type Result<T> = std::result::Result<T, ClusterError>;

/// Names the file that an error is about.
pub(crate) fn at(path: &Path) -> impl FnOnce(io::Error) -> ClusterError {
    move |error| ClusterError::Path(path.to_owned(), error)
}
