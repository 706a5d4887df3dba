//! Keys and ranges as the ledger has them, so that no name that the application hides reaches a replica.
//!
//! Naming a key may ask the replicas, so each of these is part of some [`Call`](crate::call::Call).

use ledgerline_client::{Key, KeyRange, Vault};

use crate::application::stored_key;
use crate::error::Failure;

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
