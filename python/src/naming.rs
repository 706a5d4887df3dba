//! Between patients' ids and their pseudonyms, so that no id that a program gives reaches a replica.
//!
//! A hospital's first use of an insurer's pseudonyms asks the replicas, so all of these are part of some [`Call`].

use ledgerline_client::{Key, KeyRange, Vault};
use ledgerline_harbor::stored_key;
use pyo3::prelude::*;

use crate::call::Call;
use crate::client::Client;
use crate::error::Failure;
use crate::harbor::ClaimId;

pub async fn stored_keys(vault: Vault<'_>, keys: &[String]) -> Result<Vec<Key>, Failure> {
    let mut stored = Vec::with_capacity(keys.len());
    for key in keys {
        stored.push(stored_key(vault, key).await?);
    }
    Ok(stored)
}

pub async fn stored_range(
    vault: Vault<'_>,
    prefix: &str,
    after: Option<String>,
) -> Result<KeyRange, Failure> {
    let after = stored_keys(vault, after.as_slice()).await?.pop();
    Ok(KeyRange { after, ..KeyRange::prefix(stored_key(vault, prefix).await?) })
}

#[pyfunction]
pub fn reference(client: &Client, payer: String, patient: String) -> Call {
    let (runtime, client) = (client.runtime, client.client.clone());
    Call::new(runtime, async move {
        Ok(ledgerline_harbor::reference(client.vault(), &payer, &patient).await?)
    })
}

#[pyfunction]
pub fn revealed(client: &Client, claim: &ClaimId) -> Call {
    let (runtime, client, claim) = (client.runtime, client.client.clone(), claim.0.clone());
    Call::new(runtime, async move { Ok(ClaimId(claim.revealed(client.vault()).await?)) })
}
