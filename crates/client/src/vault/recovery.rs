//! Getting back what was lost: from key files, and from other members.
//!
//! A member's [`Names`] come from its first key file. Those of a later file are *stand-ins*. A keyring has one if its
//! member has given the first file up, or if an earlier release made one unasked.

use std::collections::BTreeSet;

use ledgerline_secrecy::{
    Binding, CipherKey, Context, Envelope, Keyring, Locked, Names, PrivateKey, Pseudonyms,
    Returned, Secret,
};

use super::{Draft, Vault, VaultError};
use crate::Error;
use crate::attempt::holding::was_loaded;

/// The most that one peer's file can add to a member's list. A reload takes off only those since a backup.
const UNLISTED_KEYS: usize = 16;

/// Of the keys that one member hands back to another.
fn returned(peer: &str) -> Context<'_> {
    Context { peer, subject: "returned keys", binding: Binding { key: "", clear: &[] } }
}

impl<'a> Vault<'a> {
    fn secrets_at_hand<'b>(self, draft: &'b Draft) -> impl Iterator<Item = &'b Secret>
    where
        'a: 'b,
    {
        draft.keyring.secrets.iter().chain([&self.client.holding().identity])
    }

    fn stand_ins(self, draft: &Draft) -> Vec<Names> {
        let later = self.charter_keys(self.member()).split_off(1);
        self.secrets_at_hand(draft)
            .filter(|it| later.contains(&it.public()))
            .map(Names::of)
            .collect()
    }

    fn is_stand_in(self, draft: &Draft, key: &Pseudonyms) -> bool {
        self.stand_ins(draft).iter().any(|it| it.pseudonyms.as_ref() == Some(key))
    }

    /// Whether all its digest keys may be stand-ins, although its member has not given up the true one. A key that no
    /// secret at hand gives is the true one only if every later key file's secret is at hand, to show that.
    pub(super) async fn may_have_made_up_digest_key(
        self,
        keyring: &Keyring,
    ) -> Result<bool, Error> {
        let is_open =
            |it: &&Names| it.private.is_some() && it.remembers_since == 0 && !it.has_first;
        let Some(names) = keyring.names().filter(is_open) else { return Ok(false) };
        let secrets = || keyring.secrets.iter().chain([&self.client.holding().identity]);
        let mut files = self.former_keys().await?;
        files.push(self.identity());
        // A reload may have left no record of earlier key files, but a member's list of keys begins with a file's.
        if was_loaded(self.client.charter())
            && let Some(oldest) = self.published(self.member()).await?.generations.first()
            && !files.contains(&oldest.key)
        {
            files.insert(0, oldest.key);
        }
        let file_of = |key: &PrivateKey| {
            let secret = secrets().find(|it| Names::of(it).private.as_ref() == Some(key))?;
            Some(secret.public()).filter(|it| files.contains(it))
        };
        let sources = Vec::from_iter(names.digest_keys().map(file_of));
        let lacks_a_later_file =
            files[1..].iter().any(|key| secrets().all(|it| it.public() != *key));
        Ok(!sources.contains(&Some(files[0])) && (lacks_a_later_file || !sources.contains(&None)))
    }

    /// Gives `draft` the digest keys that the ledger knows of, or else leaves it without one in use.
    pub(super) fn restore_digest_keys(self, draft: &mut Draft, old: &[Secret]) {
        let at_hand = digest_keys(self.secrets_at_hand(draft).chain(old).map(Names::of).collect());
        let names = &mut draft.keyring.lasting_mut().names;
        names.lists_all = true;
        if let Some(noted) = draft.history.last_with_digest_keys() {
            names.restore_digest_keys(&noted.digest_keys, at_hand);
            names.remembers_since = noted.remembers_since;
        }
    }

    /// Gives `draft` the keys that name things, as far as its own secrets and these `old` key files have them.
    pub(super) async fn restore_names(
        self,
        draft: &mut Draft,
        old: &[Secret],
    ) -> Result<(), Error> {
        let secrets = Vec::from_iter(self.secrets_at_hand(draft).chain(old).cloned());
        let noted = draft.history.last_with_digest_keys().cloned();
        let may_be_made_up = self.may_have_made_up_digest_key(draft.before.keyring()).await?;
        let first = match self.first_key().await? {
            Some(first) => secrets.iter().find(|it| it.public() == first),
            None if noted.is_some() && !may_be_made_up => None,
            // Nothing on the ledger says which file was the first, so the member does.
            None => {
                if draft.before.keyring().lasting.is_none() && !old.is_empty() {
                    draft.keyring.lasting_mut().names = Names::default();
                }
                let (listed, files) = (&draft.list.generations, self.charter_keys(self.member()));
                let rank = |key| (key == files[0], listed.iter().position(|it| it.key == key));
                let candidates = old.iter().filter(|it| !files[1..].contains(&it.public()));
                candidates.min_by_key(|it| rank(it.public()))
            }
        };
        let first = first.map(Names::of).unwrap_or_default();
        let at_hand = Vec::from_iter(secrets.iter().map(Names::of));
        let (stand_ins, pseudonyms) = (self.stand_ins(draft), draft.history.pseudonyms());

        // An earlier release notes nothing, and may have made a stand-in in any edition that is not at hand.
        let copy = draft.before.keyring();
        let known = copy.names().and_then(|it| it.private.as_ref()).map(|_| copy.edition);
        let has_gap =
            draft.list.edition > known.max(noted.as_ref().map(|it| it.edition)).unwrap_or(0);
        self.restore_digest_keys(draft, old);
        let names = &mut draft.keyring.lasting_mut().names;
        if noted.is_none() && names.private.is_none() {
            names.private.clone_from(&first.private);
        }
        names.also_look_under(digest_keys(stand_ins).filter(|_| has_gap));
        names.has_first |= first.private.is_some();
        names.also_look_under(first.private);
        if names.pseudonyms.is_none() {
            let mut all = at_hand.into_iter().filter_map(|it| it.pseudonyms);
            names.pseudonyms = all.find(|it| Some(it.fingerprint()) == pseudonyms);
        }
        if let Some(key) = first.pseudonyms {
            self.adopt(draft, key).await?;
        }
        // Patients may be stored under any of these, whatever a lost keyring said.
        for key in self.stand_ins(draft).into_iter().filter_map(|it| it.pseudonyms) {
            let names = &mut draft.keyring.lasting_mut().names;
            if names.pseudonyms.iter().chain(&names.other_pseudonyms).all(|it| *it != key) {
                names.other_pseudonyms.push(key);
            }
        }
        self.find_used_pseudonyms(draft).await
    }

    async fn find_used_pseudonyms(self, draft: &mut Draft) -> Result<(), Error> {
        let keys = self.keys_with(draft.keyring.clone());
        let names = &mut draft.keyring.lasting_mut().names;
        if !names.other_pseudonyms.is_empty() {
            names.used.extend(draft.history.revisions().iter().flat_map(|it| &it.used));
            names.used.extend(
                self.gifts(true).await?.iter().filter_map(|it| Some(it.open(&keys)?.fingerprint())),
            );
        }
        Ok(())
    }

    /// Makes `key` that of the member's pseudonyms, if it has none, or only a stand-in that it has not always used.
    async fn adopt(self, draft: &mut Draft, key: Pseudonyms) -> Result<(), Error> {
        if let Some(present) = draft.keyring.names().and_then(|it| it.pseudonyms.as_ref()) {
            let keys = self.keys_with(draft.keyring.clone());
            let was_set_aside =
                draft.keyring.names().is_some_and(|it| it.other_pseudonyms.contains(&key));
            if was_set_aside
                || !self.is_stand_in(draft, present)
                || self.is_stand_in(draft, &key)
                || self.gifts(true).await?.iter().all(|it| it.open(&keys).as_ref() == Some(present))
            {
                return Ok(());
            }
        }
        draft.keyring.lasting_mut().names.use_pseudonyms(key);
        Ok(())
    }

    /// With new keys in place of those that only a lost key file had, or `None` if it needs none.
    ///
    /// No earlier request is then known by its idempotency key. A pseudonym key that another member has is not replaced.
    pub async fn without_first_key(self) -> Result<Option<Draft>, VaultError> {
        let (mut draft, gifts) = (self.draft().await?, self.gifts(true).await?);
        let (is_made_up, first) =
            (self.may_have_made_up_digest_key(&draft.keyring).await?, self.first_key().await?);
        let first =
            self.secrets_at_hand(&draft).find(|it| Some(it.public()) == first).map(Names::of);
        let (new, names) =
            (Names::of(&self.client.holding().identity), &mut draft.keyring.lasting_mut().names);
        let needs_pseudonyms = names.pseudonyms.is_none() && gifts.is_empty();
        if needs_pseudonyms {
            names.pseudonyms = new.pseudonyms;
        }
        match first.filter(|_| is_made_up) {
            Some(first) => names.also_look_under(first.private),
            None if is_made_up => names.remembers_since = self.client.now().0,
            None => {}
        }
        if names.private.is_some() {
            return Ok((needs_pseudonyms || is_made_up).then_some(draft));
        }
        let others = std::mem::take(&mut names.others);
        (names.private, names.remembers_since) = (new.private, self.client.now().0);
        names.also_look_under(others);
        Ok(Some(draft))
    }

    /// All the keys that this member has in common with `peer`, encrypted to that one's [current](Self::current) key.
    pub async fn give_back(self, peer: &str) -> Result<Vec<u8>, VaultError> {
        self.give_back_with(peer, BTreeSet::new()).await
    }

    /// The same, with further keys of the peer's that records are `under`. A reload can take those off its list.
    pub async fn give_back_with(
        self,
        peer: &str,
        mut under: BTreeSet<CipherKey>,
    ) -> Result<Vec<u8>, VaultError> {
        // An older copy may have keys that have been erased since.
        let (keys, name) = (self.draft().await?.before, self.member());
        let gifts = [self.gift(name, peer).await?, self.gift(peer, name).await?];
        under.extend(gifts.iter().flatten().flat_map(|it| it.peers_keys(&keys)));
        under.extend(self.all_keys_of(peer).await?);
        let [ours, theirs] = gifts;
        let theirs = theirs.and_then(|it| it.open(&keys));
        let all = Returned {
            shared: keys.shared_with(peer, &Vec::from_iter(under)),
            givers_pseudonyms: ours.and(self.own_pseudonyms().ok()),
            takers_pseudonyms: keys.keyring().given_by(peer).cloned().or(theirs),
        };
        self.encrypt(returned(peer), &all.encode()).await
    }

    /// With what `peer` has [given back](Self::give_back), and how many keys that adds.
    pub async fn recovered(self, peer: &str, file: &[u8]) -> Result<(Draft, usize), VaultError> {
        let given =
            Returned::decode(&self.open(returned(peer), file).await?).ok_or(Locked::Garbled)?;
        let (mut draft, name) = (self.draft().await?, self.member());
        if was_loaded(self.client.charter()) {
            let listed = self.all_keys_of(name).await?;
            let named = BTreeSet::from_iter(given.shared.iter().map(|it| it.reach.pair.ours));
            let is_known = |key: &_| {
                listed.contains(key) || draft.before.holds(key) || draft.keyring.gone.contains(key)
            };
            let unlisted =
                named.iter().copied().filter(|key| !is_known(key)).take(UNLISTED_KEYS).collect();
            draft.keyring.lose(&unlisted);
            let gone = named.intersection(&draft.keyring.gone).copied();
            let doubted = Vec::from_iter(gone.filter(|it| self.is_from_before_loading(&draft, it)));
            draft.unexplained.extend(doubted);
        }
        let count = draft.keyring.recover(peer, given.shared);
        // A file has nothing of the keys that came after the one which it is encrypted to.
        let to =
            Envelope::parse(file).and_then(|it| Some(draft.before.pair_of(peer, &it).ok()?.ours));
        let later = draft.list.generations.iter().map(|it| it.key).skip_while(|it| Some(*it) != to);
        draft.keyring.stop_awaiting(peer, &Vec::from_iter(later));
        let keys = self.keys_with(draft.keyring.clone());
        if let Some((gift, key)) = self.gift(peer, name).await?.zip(given.givers_pseudonyms)
            && draft.keyring.given_by(peer).or(gift.open(&keys).as_ref()) != Some(&key)
        {
            draft.keyring.lasting_mut().given.insert(peer.into(), key);
        }

        // The peer cannot forge the key of this member's own pseudonyms: a record of the member's must bear it out.
        let (gifts, noted) = (self.gifts(true).await?, draft.history.pseudonyms());
        let in_gift = gifts.iter().find(|it| it.peer == peer).and_then(|it| it.open(&keys));
        let in_first_gift = gifts.iter().min_by_key(|it| it.at).and_then(|it| it.open(&keys));
        let is_noted = |key: &Pseudonyms| Some(key.fingerprint()) == noted;
        let has_one = draft.keyring.names().is_some_and(|it| it.pseudonyms.is_some());
        let is_likely = |key: &_| (noted.is_none() || has_one) && !self.is_stand_in(&draft, key);
        let in_gift = in_gift.filter(|key| is_noted(key) || is_likely(key));
        if let Some(key) = in_gift.or(given.takers_pseudonyms.filter(is_noted)).or(in_first_gift) {
            self.adopt(&mut draft, key).await?;
        }
        self.find_used_pseudonyms(&mut draft).await?;
        Ok((draft, count))
    }
}

fn digest_keys(all: Vec<Names>) -> impl Iterator<Item = PrivateKey> {
    all.into_iter().filter_map(|it| it.private)
}
