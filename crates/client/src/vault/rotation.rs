//! Adding a secret to a keyring, and having everyone encrypt to it.

use std::time::Duration;

use ledgerline_protocol::{SecretKey, Timestamp};
use ledgerline_secrecy::{CipherKey, Generation, Keys, Locked, Published, Secret};

use super::{Draft, FRESH_FOR, Vault, VaultError, list_of};
use crate::attempt::holding::was_loaded;
use crate::{Error, Transaction};

/// So long after a key was succeeded, no client encrypts to it any more.
pub const SETTLING: Duration = FRESH_FOR.saturating_mul(2);

impl Vault<'_> {
    /// With a new secret, and with those of any key files that the member has had before.
    ///
    /// It must be the newest copy, and then have every secret that the member has ever had, unless the rest `are_lost`.
    /// The changes since an older copy may be a thief's, if the member's key is new, or if their author lacked a secret
    /// of this copy's. They are then set aside, unless the member says whether they `are_ours`.
    pub async fn rotated(
        self,
        old_keys: &[SecretKey],
        are_lost: bool,
        are_ours: Option<bool>,
    ) -> Result<Draft, VaultError> {
        let mut draft = self.draft_of_any_copy().await?;
        let all = self.all_keys_of(self.member()).await?;
        let old =
            Vec::from_iter(old_keys.iter().map(|it| Secret::of_signing_seed(it.expose_seed())));
        for secret in &old {
            let key = secret.public();
            if !all.contains(&key) && !self.may_have_had_before_loading(key).await? {
                return Err(Error::Stranger.into());
            }
            draft.missing.remove(&key);
            if !draft.before.holds(&key) && !draft.keyring.secrets.contains(secret) {
                draft.keyring.take_in(secret);
            }
        }
        let signing = self.signing_key(self.member())?;
        let is_key_new = self.charter_keys(self.member())[0] != self.identity()
            && draft.list.current(self.member(), &signing.0).is_none();
        let edition = draft.before.keyring().edition;
        let is_by_stranger = draft
            .history
            .since(edition)
            .flat_map(|it| &it.loses)
            .any(|key| draft.before.holds(key));
        if draft.is_outdated() && !are_ours.unwrap_or(!is_key_new && !is_by_stranger) {
            draft.disowns_erasures = draft.history.since(edition).any(|it| !it.erases.is_empty());
            draft.disowns_after = Some(edition);
            draft.history.disown_after(edition);
        }
        self.restore_names(&mut draft, &old).await?;
        let is_nameless = draft.before.keyring().lasting.is_none()
            && draft.keyring.names().is_none_or(|it| it.private.is_none());
        match self.require_newest(&draft) {
            // To give up what is only out of reach would leave two keyrings, each with secrets of its own.
            Err(Locked::Unreadable) => return Err(Locked::Unreadable.into()),
            _ if are_lost => draft.keyring.note_recovery(),
            _ if is_nameless => return Err(Locked::Replaced.into()),
            newest => newest?,
        }
        draft.keyring.lose(&draft.missing);
        if are_lost && was_loaded(self.client.charter()) {
            draft.keyring.lose_unlisted();
        }
        // A former key file may bring back an erased key, and an outdated copy may still hold any.
        let copy = draft.before.keyring();
        let regained =
            old.iter().map(Secret::public).filter(|it| are_lost || copy.gone.contains(it));
        let kept = copy.kept.iter().map(|it| it.reach.pair.ours);
        let held =
            copy.secrets.iter().map(Secret::public).chain(kept).filter(|_| draft.is_outdated());
        let doubted = Vec::from_iter(
            regained.chain(held).filter(|it| self.is_from_before_loading(&draft, it)),
        );
        draft.unexplained.extend(doubted);
        for key in old_keys.iter().chain([&self.client.holding().key]) {
            draft.keyring.keep_parts_secret(&key.expose_parts_secret());
        }
        let secret = Secret::generate();
        draft.adds = Some(secret.public());
        draft.keyring.secrets.push(secret);
        Ok(draft)
    }

    /// A loaded consortium's charter has no former keys, so one that no record has is borne out only by the member's gifts, if it has any.
    async fn may_have_had_before_loading(self, key: CipherKey) -> Result<bool, Error> {
        let gifts = self.gifts_under(&[key]).await?;
        let is_borne_out =
            gifts.is_empty() || gifts.contains(&true) || self.former_keys().await?.contains(&key);
        Ok(was_loaded(self.client.charter()) && is_borne_out)
    }

    /// Has everyone encrypt to the newest secret in the keyring. It is safe to repeat.
    pub async fn publish(self, key: &SecretKey) -> Result<CipherKey, VaultError> {
        let keys = &self.reload();
        self.restore_history().await?;
        let recorded = self.history().await?.0.last().map_or(0, |it| it.edition);
        let work = |it: Transaction| async move { self.publish_in(&it, keys, key, recorded).await };
        let newest = self.client.transact(work).await?.value;
        self.client.holding().current.lock().remove(self.member());
        Ok(newest)
    }

    /// A lost shard may have set the list back, behind the last edition that is `recorded` in the history.
    async fn publish_in(
        self,
        transaction: &Transaction,
        keys: &Keys,
        key: &SecretKey,
        recorded: u64,
    ) -> Result<CipherKey, VaultError> {
        let (name, gone) = (self.member(), &keys.keyring().gone);
        let held = [&self.client.holding().identity].into_iter().chain(&keys.keyring().secrets);
        let list = transaction.get(list_of(name)).await?;
        let list = Published::decode(list.as_deref().unwrap_or_default());
        let mut all = list.generations;
        for key in gone.iter().copied().chain(held.map(Secret::public)) {
            if all.iter().all(|it| it.key != key) {
                all.push(Generation { key, since: self.client.now().0 });
            }
        }
        // A recovery may have found keys that no list had. They are older than any that is held.
        if let Some(newest) = all.iter().rposition(|it| keys.holds(&it.key))
            && newest + 1 < all.len()
        {
            let key = all.remove(newest).key;
            all.push(Generation { key, since: self.client.now().0 });
        }
        if !all.iter().all(|it| keys.holds(&it.key) || gone.contains(&it.key)) {
            return Err(self.unless_unreadable(Locked::Missing).into());
        }
        if keys.keyring().edition < list.edition.max(recorded) {
            return Err(self.unless_unreadable(Locked::Outdated).into());
        }
        let newest = all[all.len() - 1].key;
        let mut signed = Published::sign(name, all, key.expose_seed());
        signed.edition = keys.keyring().edition;
        signed.consortium = self.loaded_consortium().unwrap_or_default();
        transaction.put(list_of(name), signed.encode());
        Ok(newest)
    }

    /// Each key that this member no longer uses, oldest first, with when the next one was published.
    pub async fn retired(self) -> Result<Vec<(CipherKey, Timestamp)>, Error> {
        let all = self.published(self.client.name()).await?.generations;
        Ok(all.windows(2).map(|pair| (pair[0].key, Timestamp(pair[1].since))).collect())
    }

    /// The key that the key file gives. What is encrypted to it can be erased only once that file has been replaced.
    pub fn identity(self) -> CipherKey {
        self.client.holding().identity.public()
    }
}

impl Transaction {
    /// Whether what is encrypted for this member from now on is under a secret that it can erase, and not under its key
    /// file. A keyring that was [handed out](ledgerline_secrecy::Keyring::hand_out) is published here, if it has not been.
    pub async fn has_published_keyring(&self) -> Result<bool, VaultError> {
        let (vault, holding) = (self.vault(), self.client().holding());
        let list = self.get(list_of(vault.member())).await?;
        let list = Published::decode(list.as_deref().unwrap_or_default());
        holding.current.lock().remove(vault.member());
        let current = list.current(vault.member(), &holding.key.public().0);
        if current.is_some_and(|it| !vault.charter_keys(vault.member()).contains(&it)) {
            return Ok(true);
        }
        let keys = vault.reload();
        let is_due = keys.keyring().is_as_handed_out() && list.generations.len() <= 1;
        if is_due {
            vault.publish_in(self, &keys, &holding.key, 0).await?;
        }
        Ok(is_due)
    }
}
