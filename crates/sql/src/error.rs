//! Why a mirror cannot go on.

/// These name no record, so they are safe to log. After any of them the tables are as a whole step left them.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Ledger(#[from] ledgerline_client::Error),
    #[error("{0}")]
    Database(sqlx::Error),
    #[error(
        "a database is the path of a SQLite file, or a URL that begins with postgres:// and has \
         any / ? # = or @ in its names and its password escaped"
    )]
    UnknownDatabase,
    #[error("cannot use the database's URL: {0}")]
    Setting(String),
    #[error("its encoding must be UTF8, since other members may write any character")]
    Encoding,
    #[error("it is {0}'s mirror: give each member a database of its own")]
    OtherMember(String),
    #[error("it is a mirror of another consortium: name another database, or delete this one")]
    OtherConsortium,
    #[error(
        "it is not a mirror in this version's format: name an empty database, and it is loaded anew"
    )]
    Format,
    #[error(
        "the database refuses {count} of the records of {table}, with the error code {code}, so that table is not \
         complete. Up to 100 of their keys are under `refused` in the `place` of ledgerline_tables. If you have added \
         an index that cannot hold their values, drop it, or make it a hash index"
    )]
    Refused { table: String, count: usize, code: String },
    /// One of an application's [`Contents`](crate::Contents). It will not pass.
    #[error("{0}")]
    Application(Box<dyn std::error::Error + Send + Sync>),
}

/// Its message already has its cause's, so it is not given as a source too.
impl From<sqlx::Error> for Error {
    fn from(error: sqlx::Error) -> Error {
        Error::Database(error)
    }
}
