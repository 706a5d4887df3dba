use std::io;
use std::path::PathBuf;

use ledgerline_protocol::{ReplicaId, UnknownLevel};
use ledgerline_replica::StoreError;
use ledgerline_storage::{FolderError, is_full};
use ledgerline_transport::{FileError, TransportError};

/// Why a replica did not start, or has stopped.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error(
        "the key is not that of any replica in the charter. If a change has added it, run `ledgerline charter fetch`"
    )]
    NotAReplica,
    #[error("this key took its seat by an amendment, and needs no founding: just start it")]
    NotAFounder,
    #[error(
        "this seat has run since its split, as its parent's folder shows, and a replica is founded only once. \
         Start it without --found, and it rejoins as after a loss"
    )]
    BegunBefore,
    #[error("the key is not that of any replica of a shard that the proposal adds")]
    NotProposed,
    #[error(
        "the proposal can never be submitted: it is for another consortium, or another change has its version"
    )]
    Superseded,
    #[error(
        "--parent is for the child of a split, which needs it: name the data folder of the same seat of the parent"
    )]
    Parent,
    #[error(
        "the proposal's time has passed, and no replica has shown that it was committed. If it was, \
         fetch the charter, and use --found without --proposal"
    )]
    NeverBorn,
    #[error(
        "{0} cannot be a witness, since {1} has no vote log. Name the three seats whose disks are sound"
    )]
    NoWitness(ReplicaId, PathBuf),
    #[error("a replica is running in {0}. Stop it, run this again, and then start it")]
    StillRunning(PathBuf),
    #[error("{0}. The shard may have been founded twice. This replica's data has been kept")]
    Forked(StoreError),
    #[error("the charter gives {0} another exchange key than the one in its key file")]
    OtherExchangeKey(ReplicaId),
    #[error("this key has been retired: version {0} of the charter gives its seat to another")]
    Retired(u32),
    #[error("the charter's level has been raised: {0}. The log and the store are left as they are")]
    Level(UnknownLevel),
    #[error("the charter that is kept in the data folder cannot be used: {0}")]
    KeptCharter(FileError),
    #[error("{0} holds a charter that neither follows nor precedes the one that was given")]
    OtherCharter(PathBuf),
    #[error(transparent)]
    Folder(#[from] FolderError),
    #[error("the disk is full or failing: the vote log has failed: {0}")]
    Log(io::Error),
    #[error("the disk is full or failing: {0}")]
    Store(StoreError),
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
    #[error("cannot listen for the signal to stop: {0}")]
    Signal(io::Error),
    #[error("cannot serve metrics on {0}: {1}")]
    Monitor(String, io::Error),
    #[error("cannot use the read log {0}: {1}")]
    ReadLog(PathBuf, io::Error),
    #[error(transparent)]
    Transport(#[from] TransportError),
}

impl ServerError {
    /// Whether a write has met a disk without a free byte, or the end of a quota.
    pub(crate) fn is_for_want_of_room(&self) -> bool {
        match self {
            ServerError::Log(error)
            | ServerError::Folder(
                FolderError::Unusable(_, error) | FolderError::Unsynced(_, error),
            ) => is_full(error),
            other => matches!(other, ServerError::Store(StoreError::NoRoom(_))),
        }
    }
}
