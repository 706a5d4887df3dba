//! Between patients' ids and their pseudonyms, so that no id that a program gives reaches a replica.
//!
//! These ask no one, but for a hospital's first use of an insurer's. So they hold up an event loop as opening a feed may.

use ledgerline_client::{Key, KeyRange, Vault};
use pyo3::prelude::*;

use crate::client::Client;
use crate::error::Failure;
use crate::harbor::ClaimId;
use crate::runtime::Runtime;

impl Runtime {
    pub fn key(self, vault: Vault, key: &str) -> Result<Key, Failure> {
        Ok(self.tokio()?.block_on(ledgerline_harbor::stored_key(vault, key))?)
    }

    pub fn keys(self, vault: Vault, keys: &[String]) -> Result<Vec<Key>, Failure> {
        keys.iter().map(|key| self.key(vault, key)).collect()
    }

    pub fn range(
        self,
        vault: Vault,
        prefix: &str,
        after: Option<String>,
    ) -> Result<KeyRange, Failure> {
        let after = after.map(|key| self.key(vault, &key)).transpose()?;
        Ok(KeyRange { after, ..KeyRange::prefix(self.key(vault, prefix)?) })
    }
}

#[pyfunction]
pub fn reference(client: &Client, payer: &str, patient: &str) -> Result<String, Failure> {
    let made = ledgerline_harbor::reference(client.client.vault(), payer, patient);
    Ok(client.runtime.tokio()?.block_on(made)?)
}

#[pyfunction]
pub fn revealed(client: &Client, claim: &ClaimId) -> Result<ClaimId, Failure> {
    Ok(ClaimId(client.runtime.tokio()?.block_on(claim.0.clone().revealed(client.client.vault()))?))
}
