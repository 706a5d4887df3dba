//! Replacing a keyring, atomically across crashes and machines.
//!
//! The new file is first written as a draft. One transaction then raises the ledger's edition, if that is still the one
//! which the draft began from, and names the draft in a write-once record. That decides the change, and the draft then
//! takes the keyring's place.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_secrecy::{
    CipherKey, History, Keyring, KeyringError, KeyringPlace, Keys, Locked, Published, Revision,
};

use super::history::revision_of;
use super::{Vault, VaultError, list_of};
use crate::attempt::holding::was_loaded;
use crate::{Error, Options, Transaction};

/// The next edition of a keyring. Nothing has changed until it is [saved](Vault::save).
pub struct Draft {
    pub keyring: Keyring,
    /// What the ledger is to remember of this change, in the application's own terms. It is encrypted.
    pub note: Option<Vec<u8>>,
    /// The keys under which it erases what the note says.
    pub erases: BTreeSet<CipherKey>,
    /// The copy that it began from.
    pub before: Arc<Keys>,
    pub(super) history: History,
    pub(super) list: Published,
    pub(super) disowns_after: Option<u64>,
    pub(super) disowns_erasures: bool,
    /// The member's keys that the copy neither has nor knows to be gone.
    pub(super) missing: BTreeSet<CipherKey>,
    /// Those under which something may have been erased since the ledger's last record.
    pub(super) unexplained: BTreeSet<CipherKey>,
    /// The key whose secret it generates.
    pub(super) adds: Option<CipherKey>,
    /// Of its record in the history.
    number: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum NotSaved {
    #[error(transparent)]
    Ledger(#[from] Error),
    #[error(transparent)]
    File(#[from] KeyringError),
    #[error("{}", Locked::Outdated)]
    Outdated,
    /// [`Vault::finish_saving`] settles it.
    #[error("the change may have been decided, but the keyring is yet to be replaced: {0}")]
    Unfinished(Box<NotSaved>),
}

impl Draft {
    /// The notes of earlier changes, oldest first.
    pub fn earlier_notes(&self) -> Vec<(&Revision, Vec<u8>)> {
        self.keyring.names().map_or(Vec::new(), |names| self.history.notes(names))
    }

    /// Whether the ledger has yet to hear of the copy, so that older ones still pass for the newest.
    pub fn is_ahead(&self) -> bool {
        self.before.keyring().edition > self.list.edition
    }

    /// Whether it sets aside the changes since the copy, because a thief may have made them.
    pub fn disowns_changes(&self) -> bool {
        self.disowns_after.is_some()
    }

    /// Whether an erasure is among those.
    pub fn disowns_erasures(&self) -> bool {
        self.disowns_erasures
    }

    /// The keys that the copy lacks, and under which something may have been erased, though no
    /// [note](Self::earlier_notes) says what.
    pub fn unexplained(&self) -> BTreeSet<CipherKey> {
        let names = self.keyring.names().cloned().unwrap_or_default();
        let all = self.history.unexplained(&names).chain(&self.unexplained);
        all.filter(|key| !self.before.holds(key)).copied().collect()
    }

    /// Those under which the copy itself may open more than it should, since it is older than such an erasure.
    pub fn unexplained_since_copy(&self) -> BTreeSet<CipherKey> {
        let noted =
            self.history.since(self.before.keyring().edition).flat_map(|it| &it.unexplained);
        let all = noted.chain(&self.unexplained).copied();
        all.filter(|_| self.is_outdated() && !self.disowns_changes()).collect()
    }

    /// Whether the ledger knows of a later edition than the copy.
    pub fn is_outdated(&self) -> bool {
        self.before.keyring().edition < newest_edition(&self.list, &self.history)
    }
}

/// The two differ if a lost shard has set one of them back.
fn newest_edition(list: &Published, history: &History) -> u64 {
    list.edition.max(history.last().map_or(0, |it| it.edition))
}

impl Vault<'_> {
    /// As yet unchanged. It will replace every other copy, so this one must be the newest.
    pub async fn draft(self) -> Result<Draft, VaultError> {
        let mut draft = self.draft_of_any_copy().await?;
        self.require_newest(&draft)?;
        self.restore_digest_keys(&mut draft, &[]);
        Ok(draft)
    }

    pub(super) fn require_newest(self, draft: &Draft) -> Result<(), Locked> {
        match draft.is_outdated() {
            _ if !draft.missing.is_empty() => Err(self.unless_unreadable(Locked::Missing)),
            true => Err(self.unless_unreadable(Locked::Outdated)),
            false => Ok(()),
        }
    }

    pub(super) async fn draft_of_any_copy(self) -> Result<Draft, Error> {
        let (before, name) = (self.reload(), self.client.name());
        self.restore_history().await?;
        // In this order, a change that comes between the two makes the draft outdated.
        let list = self.published(name).await?;
        let (mut history, number) = self.history().await?;
        self.complete_notes(&mut history).await?;
        let mut keyring = before.keyring().clone();
        if keyring.lasting.is_none()
            && let Some(names) = self.names_of_key_file().await?
        {
            keyring.lasting_mut().names = names.clone();
        }
        if keyring.names().is_some_and(|it| it.private.is_some() && it.remembers_since == 0) {
            keyring.lasting_mut().names.has_first =
                !self.may_have_made_up_digest_key(&keyring).await?;
        }
        let earlier = self.former_keys().await?.into_iter();
        let all = earlier.chain(list.generations.iter().map(|it| it.key));
        let missing = all.filter(|key| !before.holds(key) && !keyring.gone.contains(key)).collect();
        let newest = keyring.edition.max(newest_edition(&list, &history));
        keyring.edition = newest.saturating_add(1);
        // An earlier release records no change. Any of its editions that added no secret may have been an erasure.
        let (edition, secrets) = history.last().map_or((0, 0), |it| (it.edition, it.secrets));
        let rotations = self.secrets_generated(&keyring, &list).saturating_sub(secrets);
        // After a reload, former key files would pass for secrets.
        let has_gap =
            newest - edition > if was_loaded(self.client.charter()) { 0 } else { rotations };
        // Nor does it tell a loss from an erasure. If there has been no erasure, all that is gone was lost.
        if history.last().is_none() && !has_gap && !keyring.gone.is_empty() {
            keyring.lose(&keyring.gone.clone());
        }
        let mut unexplained = keyring.gone.clone();
        if before.keyring().edition < newest {
            unexplained.extend(list.generations.iter().rev().skip(1).map(|it| it.key));
        }
        unexplained.retain(|key| has_gap && *key != self.identity());
        Ok(Draft {
            keyring,
            note: None,
            erases: BTreeSet::new(),
            before,
            history,
            list,
            disowns_after: None,
            disowns_erasures: false,
            missing,
            unexplained,
            adds: None,
            number,
        })
    }

    /// Whether something may have been erased under `key` before this consortium was loaded. The lost shard may have
    /// had the only record of that, and no copy of the keyring can show that it had none.
    pub(super) fn is_from_before_loading(self, draft: &Draft, key: &CipherKey) -> bool {
        let charter = self.client.charter();
        let adds_it =
            |it: &Revision| it.adds == Some(*key) && it.consortium == charter.consortium().0;
        was_loaded(charter)
            && !self.charter_keys(self.member()).contains(key)
            && !draft.history.revisions().iter().any(adds_it)
    }

    fn secrets_generated(self, keyring: &Keyring, list: &Published) -> u64 {
        let (held, listed) = (
            keyring.secrets.iter().map(|it| it.public()),
            list.generations.iter().map(|it| it.key),
        );
        let all = BTreeSet::from_iter(held.chain(listed).chain(keyring.gone.iter().copied()));
        all.difference(&BTreeSet::from_iter(self.charter_keys(self.member()))).count() as u64
    }

    /// Of all the drafts that began from one edition, at most one is ever saved.
    pub async fn save(
        self,
        draft: &Draft,
        place: &KeyringPlace,
        options: Options,
    ) -> Result<(), NotSaved> {
        let (name, mut keyring) = (self.client.name(), draft.keyring.clone());
        let mut revision = Revision::of(&keyring, draft.number, draft.note.clone());
        (revision.disowns_after, revision.loses) = (draft.disowns_after, draft.missing.clone());
        revision.adds = draft.adds;
        if was_loaded(self.client.charter()) {
            revision.consortium = self.client.charter().consortium().0.into();
        }
        revision.secrets = self.secrets_generated(&keyring, &draft.list);
        (revision.erases, revision.unexplained) = (draft.erases.clone(), draft.unexplained.clone());
        keyring.lasting_mut().history =
            [draft.history.revisions(), std::slice::from_ref(&revision)].concat();
        self.save_pieces(&mut revision).await?;
        revision.draft = place.write_draft(&keyring)?;
        let (record, revision, file) =
            (&revision_of(name, draft.number), &revision, &revision.draft);
        let work = |transaction: Transaction| async move {
            let found = transaction.get_many([&list_of(name), record]).await?;
            let mut list = Published::decode(found[0].as_deref().unwrap_or_default());
            if list.edition != draft.list.edition || found[1].is_some() {
                return Err(NotSaved::Outdated);
            }
            list.edition = revision.edition;
            transaction.put(list_of(name), list.encode());
            transaction.create(record, revision.encode());
            Ok(())
        };
        let unfinished = |why: NotSaved| NotSaved::Unfinished(why.into());
        match self.client.transact_with(options, work).await {
            Ok(_) => place.install(file).map_err(|error| unfinished(error.into()))?,
            Err(why @ NotSaved::Ledger(Error::Unknown { .. })) => return Err(unfinished(why)),
            Err(why) => return Err(place.discard(file).map_or_else(NotSaved::File, |()| why)),
        }
        self.reload();
        Ok(())
    }

    /// Finishes a change that was decided and then interrupted, and says whether there was one.
    ///
    /// Any other draft stays until the next change, since its transaction may still be saved.
    pub async fn finish_saving(self, place: &KeyringPlace) -> Result<bool, NotSaved> {
        let (drafts, edition) = (place.drafts()?, self.reload().keyring().edition);
        if drafts.is_empty() {
            return Ok(false);
        }
        let (history, _) = self.history().await?;
        let decided =
            history.last().filter(|it| it.edition > edition && drafts.contains(&it.draft));
        decided.iter().try_for_each(|it| place.install(&it.draft))?;
        self.reload();
        Ok(decided.is_some())
    }
}
