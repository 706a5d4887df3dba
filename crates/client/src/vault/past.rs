//! Members' former key files and roles. A loaded consortium's charter begins with the present ones, so records of each
//! member's must tell of the rest.

use std::collections::BTreeMap;

use ledgerline_protocol::{Charter, IDEMPOTENCY_TABLE, Key, PublicKey, Timestamp, Value};
use ledgerline_secrecy::CipherKey;

use super::{Vault, key_files_of};
use crate::Error;
use crate::attempt::holding::was_loaded;

/// Has 32 bytes for each key file, oldest first. Earlier releases left out the one that was in use at the export.
const KEYS: &str = "first-key";

/// Has a line `MEMBER ROLE UNTIL` for each [`FormerRole`].
const ROLES: &str = "former-roles";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FormerRole {
    pub member: String,
    pub role: String,
    pub until: Timestamp,
}

fn record_of(member: &str, name: &str) -> Key {
    format!("{IDEMPOTENCY_TABLE}/{member}/{name}").into()
}

fn former_roles(charter: &Charter) -> impl Iterator<Item = FormerRole> {
    charter.chain().zip(charter.chain().skip(1)).flat_map(|(later, earlier)| {
        let members = earlier.terms().members.iter().zip(&later.terms().members);
        members.filter(|(before, after)| before.role != after.role).map(|(it, _)| FormerRole {
            member: it.name.clone(),
            role: it.role.clone(),
            until: later.begins(),
        })
    })
}

/// The records that an export adds, for each member whose key or role has changed. So has one whose key is
/// `frozen`, since the loading is to give it a new one. If an earlier loading has left such a record, the new value
/// goes after that one's.
pub fn past_records(charter: &Charter, frozen: &[PublicKey]) -> BTreeMap<Key, Value> {
    let (mut records, roles) = (BTreeMap::new(), Vec::from_iter(former_roles(charter)));
    let lines = roles.iter().map(|it| format!("{} {} {}\n", it.member, it.role, it.until.0));
    let lines = String::from_iter(lines);
    for member in &charter.terms().members {
        let files = key_files_of(charter, &member.name);
        if files.len() > 1 || frozen.contains(&member.key) {
            let value = Vec::from_iter(files.iter().flat_map(|it| it.0));
            records.insert(record_of(&member.name, KEYS), value.into());
        }
        if roles.iter().any(|it| it.member == member.name) {
            records.insert(record_of(&member.name, ROLES), lines.as_str().into());
        }
    }
    records
}

impl Vault<'_> {
    /// That of the member's first key file, unless the consortium was loaded with no record of it.
    pub async fn first_key(self) -> Result<Option<CipherKey>, Error> {
        if !was_loaded(self.client.charter()) {
            return Ok(Some(self.charter_keys(self.member())[0]));
        }
        Ok(self.keys_before_loading().await?.first().copied())
    }

    /// Those of the member's key files before this one, oldest first. The charter may have one that is yet to take over.
    pub async fn former_keys(self) -> Result<Vec<CipherKey>, Error> {
        let since = self.charter_keys(self.member()).into_iter();
        let since = since.take_while(|it| *it != self.identity());
        Ok(self.keys_before_loading().await?.into_iter().chain(since).collect())
    }

    /// Of all members. Those from before a loading are known only to a member that had one itself.
    pub async fn former_roles(self) -> Result<Vec<FormerRole>, Error> {
        let parse = |line: &str| {
            let (member, (role, until)) = line
                .split_once(' ')
                .and_then(|(member, rest)| Some((member, rest.split_once(' ')?)))?;
            let until = Timestamp(until.parse().ok()?);
            Some(FormerRole { member: member.into(), role: role.into(), until })
        };
        let record = self.past_record(ROLES).await?;
        let loaded = str::from_utf8(&record).unwrap_or_default().lines().filter_map(parse);
        Ok(loaded.chain(former_roles(self.client.charter().at(self.client.now()))).collect())
    }

    /// Without the one that this consortium was founded with.
    async fn keys_before_loading(self) -> Result<Vec<CipherKey>, Error> {
        let record = self.past_record(KEYS).await?;
        let mut keys = Vec::from_iter(record.as_chunks().0.iter().copied().map(CipherKey));
        keys.dedup();
        keys.pop_if(|last| *last == self.charter_keys(self.member())[0]);
        Ok(keys)
    }

    async fn past_record(self, name: &str) -> Result<Value, Error> {
        let found = match was_loaded(self.client.charter()) {
            true => self.read_apart(&[record_of(self.member(), name)]).await?.remove(0),
            false => None,
        };
        Ok(found.unwrap_or_else(Value::empty))
    }
}
