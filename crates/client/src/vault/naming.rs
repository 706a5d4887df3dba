//! Keeping names out of records' keys. A client has its member's true keys for that, or refuses what needs them.

use std::time::SystemTime;

use ledgerline_protocol::{Key, Timestamp};
use ledgerline_secrecy::{
    Binding, CipherKey, Context, Locked, Names, PrivateKey, Pseudonyms, Published, Secret,
};

use super::{NAME_KEYS, Vault, VaultError, list_of};
use crate::attempt::holding::was_loaded;
use crate::attempt::idempotency_record;
use crate::{Error, Options, Transaction};

pub(super) fn gift_of(owner: &str, holder: &str) -> Key {
    format!("{NAME_KEYS}/{owner}/{holder}").into()
}

pub(super) fn context<'a>(peer: &'a str, gift: &'a Key) -> Context<'a> {
    Context { peer, subject: NAME_KEYS, binding: Binding { key: gift.as_str(), clear: &[] } }
}

/// A gift may be two bodies of this size, under different keys of its holder's.
pub(super) const GIFT_BYTES: usize = 172;

impl<'a> Vault<'a> {
    /// See [`hides_names`](crate::hides_names).
    pub fn hides_names(self) -> bool {
        self.client.holding().hides_names
    }

    /// `None` unless that is the member's first key file.
    pub(super) async fn names_of_key_file(self) -> Result<Option<&'a Names>, Error> {
        let holding = self.client.holding();
        if holding.names.get().is_none() {
            let names = Names::of(&holding.identity);
            let is_first = Box::pin(self.had_before_loading(&names)).await?;
            holding.names.get_or_init(|| is_first.then_some(names));
        }
        Ok(holding.names.get().and_then(Option::as_ref))
    }

    /// Whether the member went by these `names` in the consortium that this one was loaded from.
    async fn had_before_loading(self, names: &Names) -> Result<bool, Error> {
        if let Some(last) = self.history().await?.0.last_with_digest_keys() {
            return Ok(
                last.digest_keys == Vec::from_iter(names.digest_keys().map(|it| it.fingerprint()))
            );
        }
        if let Some(first) = self.first_key().await? {
            return Ok(first == self.identity());
        }
        // With neither, an earlier file shows as a third key in the list, or as a gift under a key that is in none.
        let list = self.read_apart(&[list_of(self.member())]).await?;
        let listed = Published::decode(list[0].as_deref().unwrap_or_default()).generations;
        let mut keys = vec![self.identity()];
        keys.extend(listed.iter().map(|it| it.key));
        keys.dedup();
        Ok(keys.len() <= 2 && !self.gifts_under(&keys).await?.contains(&false))
    }

    /// Finds out whether the key file gives the member's names, if there is no keyring to give them.
    async fn learn_names(self) -> Result<(), Error> {
        if self.client.holding().names.get().is_none() && self.keys().keyring().lasting.is_none() {
            self.names_of_key_file().await?;
        }
        Ok(())
    }

    fn of_names<T>(self, take: impl FnOnce(&Names) -> Result<T, Locked>) -> Result<T, Locked> {
        let (keys, of_file) = (self.keys(), self.client.holding().names.get());
        let names = keys.keyring().names().or(of_file.and_then(Option::as_ref));
        take(names.ok_or_else(|| self.unless_unreadable(Locked::Replaced))?)
    }

    /// The key that names what the member notes from now on, and then any other under which it may have noted
    /// something. There are none unless the consortium [hides names](Self::hides_names).
    pub async fn digest_keys(self) -> Result<Vec<PrivateKey>, VaultError> {
        if !self.hides_names() {
            return Ok(Vec::new());
        }
        self.learn_names().await?;
        if self.may_lack_digest_keys() {
            Box::pin(self.require_all_digest_keys()).await?;
        }
        Ok(self.of_names(|names| match names.private {
            Some(_) => Ok(names.digest_keys().cloned().collect()),
            None => Err(Locked::NoDigestKey),
        })?)
    }

    /// A member with its first key file has only the one that it gives.
    fn may_lack_digest_keys(self) -> bool {
        let (holding, keys) = (self.client.holding(), self.keys());
        holding.names.get().is_none_or(Option::is_none)
            && *holding.confirmed_edition.lock() != Some(keys.keyring().edition)
    }

    /// An earlier release keeps only one when it changes a keyring, and makes one up when it has none.
    async fn require_all_digest_keys(self) -> Result<(), VaultError> {
        let keys = self.keys();
        let Some(names) = keys.keyring().names() else { return Ok(()) };
        let is_made_up = self.may_have_made_up_digest_key(keys.keyring()).await?;
        if is_made_up || !names.lists_all {
            let (history, _) = self.history().await?;
            let (noted, here) = (
                history.last_with_digest_keys(),
                Vec::from_iter(names.digest_keys().map(PrivateKey::fingerprint)),
            );
            let has_dropped =
                noted.iter().flat_map(|it| &it.digest_keys).any(|it| !here.contains(it));
            if has_dropped || is_made_up && noted.is_none_or(|it| it.remembers_since == 0) {
                return Err(Locked::NoDigestKey.into());
            }
        }
        *self.client.holding().confirmed_edition.lock() = Some(keys.keyring().edition);
        Ok(())
    }

    /// The first of the [`digest_keys`](Self::digest_keys), for a caller that has asked for those before.
    pub fn private_key(self) -> Result<Option<PrivateKey>, Locked> {
        let key = || self.of_names(|names| names.private.clone().ok_or(Locked::NoDigestKey));
        self.hides_names().then(key).transpose()
    }

    /// When the member gave up a digest key. What it noted before then cannot be found.
    pub fn remembers_since(self) -> SystemTime {
        Timestamp(self.keys().keyring().names().map_or(0, |it| it.remembers_since)).date()
    }

    /// An idempotency key is often a claim's or an invoice's number, which its plain digest would give away.
    pub(crate) async fn hide_key(self, options: &mut Options) -> Result<(), Error> {
        let Some(key) = &mut options.idempotency_key else { return Ok(()) };
        let all = self.digest_keys().await.map_err(|error| match error {
            VaultError::Ledger(error) => error,
            VaultError::Locked(why) => Error::Setup(why.to_string()),
        })?;
        let mut digests = all.iter().map(|it| it.digest(key));
        let Some(mut chosen) = digests.next() else { return Ok(()) };
        for other in digests {
            if self.read_apart(&[idempotency_record(self.member(), &other)]).await?[0].is_some() {
                chosen = other;
            }
        }
        *key = chosen.into();
        Ok(())
    }

    pub fn own_pseudonyms(self) -> Result<Pseudonyms, Locked> {
        self.of_names(|names| names.pseudonyms.clone().ok_or(Locked::NoPseudonymKey))
    }

    /// See [`Names::second_pseudonyms`]. A member has one only if an earlier release has made one up.
    pub fn second_pseudonyms(self) -> Vec<Pseudonyms> {
        self.keys()
            .keyring()
            .names()
            .into_iter()
            .flat_map(Names::second_pseudonyms)
            .cloned()
            .collect()
    }

    /// The key of `owner`'s pseudonyms, if that is this member or has [given](Transaction::give_pseudonyms) it.
    pub async fn pseudonyms(self, owner: &str) -> Result<Option<Pseudonyms>, VaultError> {
        if owner == self.client.name() {
            self.learn_names().await?;
            return Ok(Some(self.own_pseudonyms()?));
        }
        let given = || self.client.holding().given.lock();
        let known = self.keys().keyring().given_by(owner).cloned();
        let known = known.or_else(|| given().get(owner).cloned());
        let is_stranger = || self.client.charter().member_named(owner).is_none();
        if is_stranger() {
            Box::pin(self.client.learn_charter(Options::default().timeout)).await?;
        }
        if known.is_some() || is_stranger() {
            return Ok(known);
        }
        let found = Box::pin(self.open_gift(owner, gift_of(owner, self.client.name()))).await?;
        given().extend(found.clone().map(|key| (owner.into(), key)));
        Ok(found)
    }

    async fn open_gift(self, peer: &str, gift: Key) -> Result<Option<Pseudonyms>, VaultError> {
        // It never changes, so only its absence need be checked.
        let body = match (self.peek(gift.clone()).await?, self.transaction) {
            (None, Some(transaction)) => transaction.get(&gift).await?,
            (body, _) => body,
        };
        let body = match body {
            Some(body) => body,
            None if was_loaded(self.client.charter()) => return Ok(self.kept_gift(peer).await?),
            None => return Ok(None),
        };
        let mut why = Locked::Garbled;
        for copy in body.chunks(GIFT_BYTES).take(2) {
            match self.open(context(peer, &gift), copy).await {
                Ok(text) => {
                    return Ok(Some(Pseudonyms(Secret::from_bytes(&text).ok_or(Locked::Garbled)?)));
                }
                Err(VaultError::Locked(Locked::Lost | Locked::Erased)) => {
                    why = Locked::NoPseudonymKey
                }
                Err(VaultError::Locked(other)) => why = other,
                Err(error) => return Err(error),
            }
        }
        Ok(Some(self.kept_gift(peer).await?.ok_or(why)?))
    }
}

impl Transaction {
    /// Lets `holder` make and reverse this member's pseudonyms, for good.
    ///
    /// It is encrypted to the holder's newest secret, and to its key file as well. The holder
    /// can [keep](Self::keep_gift) a copy that outlasts the loss of either.
    pub async fn give_pseudonyms(&self, holder: &str) -> Result<(), VaultError> {
        let (vault, gift) = (self.vault(), gift_of(self.client().name(), holder));
        if self.get(&gift).await?.is_none() {
            vault.learn_names().await?;
            let Pseudonyms(secret) = vault.own_pseudonyms()?;
            // Once for the call. A member's first offers all publish its keyring, and so are run again in turn.
            let list = self.get_aside(list_of(holder)).await?;
            let (list, signing) = (
                Published::decode(list.as_deref().unwrap_or_default()),
                vault.signing_key(holder)?,
            );
            let mut theirs = vec![CipherKey::of_signing_key(&signing.0)];
            theirs.extend(list.current(holder, &signing.0));
            theirs.dedup();
            let copy = |key| {
                vault.keys().encrypt(
                    [vault.identity(), key],
                    context(holder, &gift),
                    secret.expose(),
                )
            };
            self.create(
                &gift,
                theirs.into_iter().map(copy).collect::<Result<Vec<_>, _>>()?.concat(),
            );
        }
        Ok(())
    }
}
