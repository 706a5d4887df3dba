//! The records in which members have given each other the keys of their pseudonyms.

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_protocol::{Entry, Hasher, IDEMPOTENCY_TABLE, Key, Timestamp, Value};
use ledgerline_secrecy::{CipherKey, Envelope, Kept, Keys, Level, PrivateKey, Pseudonyms, Secret};

use super::naming::{GIFT_BYTES, context, gift_of};
use super::{Vault, VaultError};
use crate::{Error, Transaction};

const READS_AT_ONCE: usize = 32;
const PEERS_IN_A_READ: usize = 256;

pub(super) struct Gift {
    pub peer: String,
    pub at: Timestamp,
    key: Key,
    body: Value,
}

impl Gift {
    fn copies(&self) -> impl Iterator<Item = &[u8]> {
        self.body.chunks(GIFT_BYTES).take(2)
    }

    pub fn peers_keys(&self, keys: &Keys) -> impl Iterator<Item = CipherKey> {
        self.copies()
            .filter_map(|it| Some(keys.pair_of(&self.peer, &Envelope::parse(it)?).ok()?.theirs))
    }

    pub fn open(&self, keys: &Keys) -> Option<Pseudonyms> {
        let text =
            self.copies().find_map(|it| keys.open(context(&self.peer, &self.key), it).ok())?;
        Secret::from_bytes(&text).map(Pseudonyms)
    }
}

impl Vault<'_> {
    pub(super) async fn gift(self, owner: &str, holder: &str) -> Result<Option<Gift>, Error> {
        if !self.hides_names() {
            return Ok(None);
        }
        let (key, peer) =
            (gift_of(owner, holder), if owner == self.member() { holder } else { owner });
        let Entry::Record { stamp, value } = self.client.entry(&key).await? else {
            return Ok(None);
        };
        Ok(Some(Gift { peer: peer.into(), at: stamp.ts, key, body: value }))
    }

    /// Those that this member has made, or else those that it has had.
    pub(super) async fn gifts(self, are_ours: bool) -> Result<Vec<Gift>, Error> {
        let peers = self.client.charter().terms().members.iter().map(|it| &*it.name);
        let pairs =
            peers.map(|it| if are_ours { (self.member(), it) } else { (it, self.member()) });
        let reads = stream::iter(pairs).map(|(owner, holder)| self.gift(owner, holder));
        reads.buffer_unordered(READS_AT_ONCE).map_ok(Vec::from_iter).try_concat().await
    }

    /// For each gift to or from this member, whether it is under any of `keys`. It takes one read for many gifts.
    pub(super) async fn gifts_under(self, keys: &[CipherKey]) -> Result<Vec<bool>, Error> {
        let (name, holder, mut found) = (self.member(), self.keys(), Vec::new());
        let members =
            if self.hides_names() { &self.client.charter().terms().members[..] } else { &[] };
        for peers in members.chunks(PEERS_IN_A_READ) {
            let gifts =
                peers.iter().flat_map(|it| [gift_of(name, &it.name), gift_of(&it.name, name)]);
            let gifts = Vec::from_iter(gifts);
            for (peer, bodies) in peers.iter().zip(self.read_apart(&gifts).await?.chunks(2)) {
                for gift in bodies.iter().flatten().filter_map(|body| Envelope::parse(body)) {
                    found.push(
                        keys.iter().any(|it| holder.pair_with(*it, &peer.name, &gift).is_some()),
                    );
                }
            }
        }
        Ok(found)
    }

    /// What an erasure must keep of `keys`, so that every key of pseudonyms still opens.
    pub async fn keys_of_gifts(self, keys: &Keys) -> Result<Vec<Kept>, Error> {
        let all = self.gifts(true).await?.into_iter().chain(self.gifts(false).await?);
        let keys_of = |gift: Gift| {
            let key = |it| keys.key_of(context(&gift.peer, &gift.key), it, Level::Subject).ok();
            Vec::from_iter(gift.copies().filter_map(key))
        };
        Ok(all.flat_map(keys_of).collect())
    }
}

/// A holder's own copy of a gift is under its digest key, which both its first key file and its keyring have.
fn copy_of(owner: &str, holder: &str, key: &PrivateKey) -> Key {
    let name =
        Hasher::new("gift").with(&key.digest(format!("gift of {owner}").as_bytes())).finish();
    format!("{IDEMPOTENCY_TABLE}/{holder}/gift-{name}").into()
}

/// A copy is only a spare, so a member that lacks a key for it does without.
fn unless_locked<T: Default>(result: Result<T, VaultError>) -> Result<T, Error> {
    result.or_else(|error| match error {
        VaultError::Locked(_) => Ok(T::default()),
        VaultError::Ledger(error) => Err(error),
    })
}

impl Vault<'_> {
    pub(super) async fn kept_gift(self, owner: &str) -> Result<Option<Pseudonyms>, Error> {
        for key in unless_locked(self.digest_keys().await)? {
            let copy = copy_of(owner, self.member(), &key);
            if let Some(text) =
                self.client.get(&copy).await?.and_then(|it| key.open(copy.as_str(), &it))
            {
                return Ok(Secret::from_bytes(&text).map(Pseudonyms));
            }
        }
        Ok(None)
    }

    /// [Keeps](Transaction::keep_gift) each gift that this member has had, and can open.
    pub async fn keep_gifts(self) -> Result<(), Error> {
        if unless_locked(self.digest_keys().await)?.is_empty() {
            return Ok(());
        }
        for Gift { peer, .. } in &self.gifts(false).await? {
            self.client.transact(|it: Transaction| async move { it.keep_gift(peer).await }).await?;
        }
        Ok(())
    }
}

impl Transaction {
    /// Copies the key of `owner`'s pseudonyms, so that this member has it after the loss of its key file or its keyring.
    pub async fn keep_gift(&self, owner: &str) -> Result<(), Error> {
        let vault = self.vault();
        if let Some(key) = unless_locked(vault.digest_keys().await)?.first()
            && let copy = copy_of(owner, vault.member(), key)
            && self.get(&copy).await?.is_none()
            && let Some(Pseudonyms(secret)) = unless_locked(vault.pseudonyms(owner).await)?
        {
            self.create(&copy, key.encrypt(copy.as_str(), secret.expose().into()));
        }
        Ok(())
    }
}
