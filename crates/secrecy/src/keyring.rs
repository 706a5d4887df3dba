//! Every secret of a member's that its key file does not give.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{CipherKey, Names, Pseudonyms, Revision, Secret};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Keyring {
    pub member: String,
    /// How often it has been changed. The ledger has the highest, by which an older copy is known.
    pub edition: u64,
    pub lasting: Option<Lasting>,
    /// Oldest first.
    pub secrets: Vec<Secret>,
    /// The member's keys whose secrets have been destroyed, or given up as lost.
    pub gone: BTreeSet<CipherKey>,
    /// What it still has of those.
    pub kept: Vec<Kept>,
    /// What must not be erased, in the application's own terms.
    pub holds: BTreeSet<String>,
}

/// How the name of a [parts secret](Keyring::parts_secrets) begins in [`Lasting::given`]. No member's name has a space.
const PARTS: &str = "parts ";

/// What no rotation or erasure takes away.
///
/// A release drops the fields here that it does not know, and a member may go back to the last one. So a new field must
/// hold nothing that cannot be had again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Lasting {
    #[serde(flatten)]
    pub names: Names,
    /// Other members' pseudonym keys, where they have given back one that the ledger does not give. The
    /// [parts secrets](Keyring::parts_secrets) are here too, since the last release keeps whatever this holds.
    pub given: BTreeMap<String, Pseudonyms>,
    /// A copy of the ledger's, since a lost shard can take some of that.
    pub history: Vec<Revision>,
    /// The last edition that may have brought back keys which were gone.
    pub recovered_in: u64,
    /// The keys that are gone by a loss, each with the peers from whom nothing more is awaited.
    lost: BTreeMap<CipherKey, BTreeSet<String>>,
    /// The keys that are gone by an erasure, whose secrets are never taken in again.
    erased: BTreeSet<CipherKey>,
}

/// One key of ours, and one of a peer's.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Pair {
    pub peer: String,
    pub ours: CipherKey,
    pub theirs: CipherKey,
}

/// How much a derived key opens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Level {
    Pair,
    Subject,
    Record,
}

impl Level {
    /// Widest first.
    pub const ALL: [Level; 3] = [Level::Pair, Level::Subject, Level::Record];
}

/// What a derived key opens.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reach {
    pub pair: Pair,
    pub level: Level,
    /// The subject, or a digest of the record's key and salt.
    pub of: String,
}

/// A derived key that is held in place of a secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Kept {
    pub reach: Reach,
    pub(crate) secret: Secret,
}

impl Kept {
    pub fn secret(&self) -> &Secret {
        &self.secret
    }
}

impl Keyring {
    pub fn new(member: &str) -> Keyring {
        Keyring { member: member.into(), ..Keyring::default() }
    }

    /// `None` leaves them to the key file.
    pub fn names(&self) -> Option<&Names> {
        self.lasting.as_ref().map(|it| &it.names)
    }

    pub fn given_by(&self, owner: &str) -> Option<&Pseudonyms> {
        self.lasting.as_ref()?.given.get(owner)
    }

    /// The secrets with which its gateways encrypt a transaction's parts, of each key file that it has seen.
    pub fn parts_secrets(&self) -> impl Iterator<Item = &[u8; 32]> {
        let given = self.lasting.iter().flat_map(|it| &it.given);
        given.filter(|(name, _)| name.starts_with(PARTS)).map(|(_, it)| it.0.expose())
    }

    pub fn keep_parts_secret(&mut self, secret: &[u8; 32]) {
        if self.parts_secrets().all(|it| it != secret) {
            let name = format!("{PARTS}{}", self.parts_secrets().count());
            self.lasting_mut()
                .given
                .extend(Secret::from_bytes(secret).map(|it| (name, Pseudonyms(it))));
        }
    }

    pub fn lasting_mut(&mut self) -> &mut Lasting {
        self.lasting.get_or_insert_default()
    }

    /// Destroys the secrets of `keys`, and all that came from them but for `kept`.
    pub fn forget(&mut self, keys: &BTreeSet<CipherKey>, kept: impl IntoIterator<Item = Kept>) {
        let destroyed = self.secrets.extract_if(.., |secret| keys.contains(&secret.public()));
        let destroyed = Vec::from_iter(destroyed.map(|secret| secret.public()));
        self.lasting_mut().erased.extend(destroyed);
        self.kept.retain(|it| !keys.contains(&it.reach.pair.ours));
        self.gone.extend(keys);
        self.keep(kept.into_iter().filter(|it| keys.contains(&it.reach.pair.ours)));
    }

    /// Notes that the secrets of `keys` are lost. Other members may give back what they opened.
    pub fn lose(&mut self, keys: &BTreeSet<CipherKey>) {
        let ourselves = BTreeSet::from([self.member.clone()]);
        self.gone.extend(keys);
        self.lasting_mut().lost.extend(keys.iter().map(|key| (*key, ourselves.clone())));
    }

    /// Notes that a secret may be lost of which not even the key is known. A key of zeros stands for it.
    pub fn lose_unlisted(&mut self) {
        let ourselves = BTreeSet::from([self.member.clone()]);
        self.lasting_mut().lost.insert(CipherKey([0; 32]), ourselves);
    }

    /// Adds the secret of a former key file, unless that has been erased.
    pub fn take_in(&mut self, secret: &Secret) {
        let (key, lasting) = (secret.public(), self.lasting_mut());
        if !lasting.erased.contains(&key) {
            lasting.lost.remove(&key);
            if self.gone.remove(&key) {
                self.note_recovery();
            }
            self.secrets.push(secret.clone());
        }
    }

    /// Takes in what `peer` has [shared](crate::Keys::shared_with). That can replace no key, nor add one for another
    /// peer. The application must then repeat its erasures.
    pub fn recover(&mut self, peer: &str, mut shared: Vec<Kept>) -> usize {
        let before = self.kept.len();
        shared.retain(|Kept { reach: Reach { pair, .. }, .. }| {
            pair.peer == peer && self.gone.contains(&pair.ours)
        });
        self.keep(shared);
        self.note_recovery();
        self.kept.len() - before
    }

    pub fn note_recovery(&mut self) {
        self.lasting_mut().recovered_in = self.edition;
    }

    /// Has what is still lost of the dealings with `peer` count as erased, under any key `but` these.
    pub fn stop_awaiting(&mut self, peer: &str, but: &[CipherKey]) {
        let lost = self.lasting.iter_mut().flat_map(|it| &mut it.lost);
        for (_, settled) in lost.filter(|(key, _)| !but.contains(key)) {
            settled.insert(peer.into());
        }
    }

    /// Whether any key is lost that `peer` has yet to give back.
    pub fn awaits_any_from(&self, peer: &str) -> bool {
        self.lasting.iter().flat_map(|it| it.lost.values()).any(|settled| !settled.contains(peer))
    }

    /// Whether its key is lost, and the peer has yet to give it back.
    pub(crate) fn awaits(&self, pair: &Pair) -> bool {
        let settled = self.lasting.as_ref().and_then(|it| it.lost.get(&pair.ours));
        settled.is_some_and(|peers| !peers.contains(&pair.peer))
    }

    /// Two keys with one reach both stay, since a peer may have given back a false one.
    pub fn keep(&mut self, more: impl IntoIterator<Item = Kept>) {
        fn order(it: &Kept) -> (&Reach, &[u8; 32]) {
            (&it.reach, it.secret.expose())
        }
        self.kept.extend(more);
        self.kept.sort_by(|one, other| order(one).cmp(&order(other)));
        self.kept.dedup();
    }
}
