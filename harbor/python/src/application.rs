//! All that the database's calls ask of Harbor: how it names keys, and what its errors are.

use ledgerline_client::{Key, Vault};
use ledgerline_harbor::Error;
pub use ledgerline_harbor::queue_key;

use crate::error::{Cause, Failure};

pyo3::import_exception!(ledgerline.errors, HarborError);

pub async fn stored_key(vault: Vault<'_>, key: &str) -> Result<Key, Cause> {
    Ok(ledgerline_harbor::stored_key(vault, key).await?)
}

impl From<Error> for Cause {
    fn from(error: Error) -> Cause {
        match error {
            Error::Ledger(error) => Cause::Ledger(error),
            error => Cause::Application(HarborError::new_err(error.to_string())),
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        Cause::from(error).into()
    }
}
