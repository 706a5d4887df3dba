//! The table `passed`, which has what a hospital keeps beside a patient's claims to one plan. Where there are pseudonyms,
//! each record is encrypted for the hospital alone.

use std::fmt::Display;

use borsh::BorshDeserialize;
use ledgerline_client::{Client, Key, Transaction};

use crate::{ClaimId, Error};

pub(crate) fn are_kept(client: &Client) -> bool {
    let mut patterns =
        client.charter().at(client.now()).terms().tables.iter().map(|it| &it.pattern);
    patterns
        .any(|it| it.replace('~', "") == "passed/{region}/{patient}/{provider}/{payer}/{version}")
}

/// That of the record with this `name`, between the parties of the stored `id`.
pub(crate) fn key(id: &ClaimId, name: impl Display) -> Key {
    format!("{}{name}", id.prefix("passed")).into()
}

/// It needs a keyring only if there is such a record. One whose key the hospital has given up says nothing.
pub(crate) async fn read<T: BorshDeserialize + Default>(
    transaction: &Transaction,
    key: &Key,
) -> Result<T, Error> {
    let value = if are_kept(transaction.client()) { transaction.get(key).await? } else { None };
    let Some(value) = value else { return Ok(T::default()) };
    let bytes = match &transaction.vault().digest_keys().await?[..] {
        [] => Some(value.to_vec()),
        all => all.iter().find_map(|it| it.open(key.as_str(), &value)),
    };
    bytes.map_or(Ok(T::default()), |it| borsh::from_slice(&it).or(Err(Error::Malformed("note"))))
}

pub(crate) fn write(transaction: &Transaction, key: Key, bytes: Vec<u8>) -> Result<(), Error> {
    match transaction.vault().private_key().map_err(Error::Locked)? {
        Some(private) => transaction.put(&key, private.encrypt(key.as_str(), bytes)),
        None => transaction.put(key, bytes),
    }
    Ok(())
}
