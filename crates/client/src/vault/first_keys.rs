//! Which key file was a member's first. A loaded consortium's charter begins with later ones, so its records must say.

use std::collections::BTreeMap;

use ledgerline_protocol::{Charter, IDEMPOTENCY_TABLE, Key, LOADER, Value};
use ledgerline_secrecy::CipherKey;

use super::Vault;
use crate::Error;
use crate::attempt::holding::was_loaded;

fn record_of(member: &str) -> Key {
    format!("{IDEMPOTENCY_TABLE}/{member}/first-key").into()
}

/// The records that an export adds: one for each member whose key has been replaced.
pub fn first_keys(charter: &Charter) -> BTreeMap<Key, Value> {
    let members = charter.terms().members.iter().enumerate().filter(|(_, it)| it.role != LOADER);
    let records = members.filter(|_| crate::hides_names(charter)).filter_map(|(number, member)| {
        let first = charter.chain().filter_map(|it| it.terms().members.get(number)).last()?.key;
        let value = CipherKey::of_signing_key(&first.0).0.to_vec().into();
        (first != member.key).then(|| (record_of(&member.name), value))
    });
    records.collect()
}

impl Vault<'_> {
    /// That of the member's first key file, unless the consortium was loaded with no record of it.
    pub async fn first_key(self) -> Result<Option<CipherKey>, Error> {
        if !was_loaded(self.client.charter()) {
            return Ok(Some(self.charter_keys(self.member())[0]));
        }
        let record = self.read_apart(&[record_of(self.member())]).await?;
        Ok(record[0].as_deref().and_then(|it| it.try_into().ok()).map(CipherKey))
    }
}
