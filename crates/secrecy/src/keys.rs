//! All that one member can encrypt and open: by its key file, and by its keyring.

use std::collections::{BTreeMap, HashMap};

use aws_lc_rs::digest::{SHA256, digest};
use parking_lot::Mutex;

use crate::envelope::Salt;
use crate::secret::random;
use crate::{Binding, CipherKey, Envelope, Kept, Keyring, Level, Pair, Reach, Secret};

/// A peer may name a new key in every record, so the agreed keys that are remembered have a limit.
const PAIRS_REMEMBERED: usize = 1 << 14;

/// Whom a body is for, whom it is about, and where it is.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    /// The other member that can open it. It may be this one.
    pub peer: &'a str,
    /// A pair's records with one subject can be kept or erased together.
    pub subject: &'a str,
    pub binding: Binding<'a>,
}

/// Why a body cannot be opened or written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Locked {
    #[error("its author did not encrypt it so that it opens")]
    Garbled,
    #[error("its key has been destroyed, or given up as lost")]
    Erased,
    #[error(
        "its key is lost: get it back from the other party with `ledgerline keys recover`, or else run \
         `ledgerline keys give-up MEMBER`"
    )]
    Lost,
    #[error(
        "this client lacks one of its member's keys: give it the newest keyring, or if that is lost, run \
         `ledgerline keys rotate --lost`"
    )]
    Missing,
    #[error(
        "the member's key has been replaced, and this client has no keyring from the old one: give it that, or \
         make it with `ledgerline keys rotate --old-key FILE`"
    )]
    Replaced,
    #[error(
        "another copy of the keyring has been changed since this one: use that, or if it is lost, run \
         `ledgerline keys rotate --lost`"
    )]
    Outdated,
    #[error(
        "this client cannot read its keyring, or that is a link to a file which is not there: restore the file, or \
         if it is lost, remove what is left of it"
    )]
    Unreadable,
    #[error(
        "the key of the patients' pseudonyms is lost: get it back from the other party to a contract with \
         `ledgerline keys recover`, or from your former key file with `ledgerline keys rotate --old-key FILE`. If it \
         went with a lost shard, the insurer's next offer gives it again"
    )]
    NoPseudonymKey,
    #[error(
        "the key by which the member knows its earlier requests is lost: get it back from the first key file with \
         `ledgerline keys rotate --old-key FILE`, or if that is gone, see `ledgerline keys give-up --help`"
    )]
    NoDigestKey,
    #[error(
        "the other party's list of keys may have been set back by a reload: that member must run \
         `ledgerline keys publish`"
    )]
    Unpublished,
}

impl Locked {
    /// Whether it is this client that must be mended, whatever the record. Nothing should be concluded until it is.
    ///
    /// An author can bring about any of the others, so they must hold up no other record.
    pub fn is_ours_to_mend(self) -> bool {
        !matches!(self, Locked::Garbled | Locked::Erased | Locked::Lost | Locked::Unpublished)
    }
}

pub struct Keys {
    keyring: Keyring,
    secrets: BTreeMap<CipherKey, Secret>,
    agreed: Mutex<HashMap<Pair, Secret>>,
}

impl Keys {
    /// `identity` is the secret of the member's key file.
    pub fn new(identity: &Secret, mut keyring: Keyring) -> Keys {
        keyring.keep([]);
        let secrets = keyring.secrets.iter().chain([identity]);
        let secrets = secrets.map(|secret| (secret.public(), secret.clone())).collect();
        Keys { keyring, secrets, agreed: Mutex::default() }
    }

    pub fn keyring(&self) -> &Keyring {
        &self.keyring
    }

    pub fn holds(&self, key: &CipherKey) -> bool {
        self.secrets.contains_key(key)
    }

    pub fn encrypt(
        &self,
        [ours, theirs]: [CipherKey; 2],
        context: Context,
        text: &[u8],
    ) -> Result<Vec<u8>, Locked> {
        let (pair, salt) = (Pair { peer: context.peer.into(), ours, theirs }, random());
        let record = of_record(&of_subject(&self.agree(&pair)?, context), &salt, context);
        let keys = self.in_order(context.peer, [ours, theirs]);
        Ok(Envelope::write(keys, &salt, &record, context.binding, text))
    }

    /// [`Locked::Missing`] says only that the body names a key that is not here. Its author may have made that up.
    pub fn open(&self, context: Context, body: &[u8]) -> Result<Vec<u8>, Locked> {
        let envelope = Envelope::parse(body).ok_or(Locked::Garbled)?;
        let keys = self.descend(&self.pair_of(context.peer, &envelope)?, context, &envelope)?;
        keys.last().and_then(|(_, key)| envelope.open(key, context.binding)).ok_or(Locked::Garbled)
    }

    /// The keys that a body is encrypted between, if it names `ours` as this member's.
    pub fn pair_with(&self, ours: CipherKey, peer: &str, envelope: &Envelope) -> Option<Pair> {
        let theirs = envelope.beside(ours, self.in_order(peer, [true, false])[0])?;
        Some(Pair { peer: peer.into(), ours, theirs })
    }

    /// The keys that a body is encrypted between.
    ///
    /// A thief may have published a key that begins as another does. So of those that are gone, one that has left something wins.
    pub fn pair_of(&self, peer: &str, envelope: &Envelope) -> Result<Pair, Locked> {
        let Keyring { kept, gone, .. } = &self.keyring;
        let named = |ours: &CipherKey| self.pair_with(*ours, peer, envelope);
        let is_kept = |pair: &Pair| kept.binary_search_by(|it| it.reach.pair.cmp(pair)).is_ok();
        let held = self.secrets.keys().find_map(named);
        held.or_else(|| gone.iter().filter_map(named).max_by_key(is_kept)).ok_or(Locked::Missing)
    }

    /// The keys that are left of those which open a body, widest first. The last is the record's.
    pub fn keys_of(&self, context: Context, body: &[u8]) -> Result<Vec<Kept>, Locked> {
        let envelope = Envelope::parse(body).ok_or(Locked::Garbled)?;
        let pair = self.pair_of(context.peer, &envelope)?;
        let kept =
            |(level, secret)| Kept { reach: reach(&pair, level, context, &envelope), secret };
        Ok(self.descend(&pair, context, &envelope)?.into_iter().map(kept).collect())
    }

    /// The key at `level` that opens a body, or the widest below it that is left.
    pub fn key_of(&self, context: Context, body: &[u8], level: Level) -> Result<Kept, Locked> {
        let found = self.keys_of(context, body)?.into_iter().find(|it| it.reach.level >= level);
        Ok(found.expect("no level is below a record's"))
    }

    /// Every key that is left of those that this member has in common with `peer`, whose keys are `theirs`.
    pub fn in_common_with(&self, peer: &str, theirs: &[CipherKey]) -> Vec<Kept> {
        let pairs = self.secrets.keys().flat_map(|ours| {
            theirs.iter().map(|theirs| Pair { peer: peer.into(), ours: *ours, theirs: *theirs })
        });
        let agreed = pairs.filter_map(|pair| {
            let secret = self.agree(&pair).ok()?;
            Some(Kept { reach: Reach { pair, level: Level::Pair, of: String::new() }, secret })
        });
        agreed
            .chain(self.keyring.kept.iter().filter(|it| it.reach.pair.peer == peer).cloned())
            .collect()
    }

    /// The same, as `peer` would [keep](Keyring::recover) them. They open nothing of a third member's, even if `peer`
    /// has passed off that one's key as its own, since a pair's key depends on both names.
    pub fn shared_with(&self, peer: &str, theirs: &[CipherKey]) -> Vec<Kept> {
        let turned = |mut kept: Kept| {
            let Pair { ours: theirs, theirs: ours, .. } = kept.reach.pair;
            kept.reach.pair = Pair { peer: self.keyring.member.clone(), ours, theirs };
            kept
        };
        self.in_common_with(peer, theirs).into_iter().map(turned).collect()
    }

    /// From the widest key here that fits the body, down to the record's.
    fn descend(
        &self,
        pair: &Pair,
        context: Context,
        envelope: &Envelope,
    ) -> Result<Vec<(Level, Secret)>, Locked> {
        let below = |(level, secret): &(Level, Secret)| match level {
            Level::Pair => Some((Level::Subject, of_subject(secret, context))),
            Level::Subject => Some((Level::Record, of_record(secret, envelope.salt, context))),
            Level::Record => None,
        };
        let if_it_fits = |widest| {
            let keys = Vec::from_iter(std::iter::successors(Some(widest), below));
            envelope.admits(&keys.last()?.1).then_some(keys)
        };
        let widest = match self.agree(pair) {
            Err(Locked::Missing) => self.kept(pair, context, envelope),
            agreed => vec![(Level::Pair, agreed?)],
        };
        let why = match widest.is_empty() {
            true if self.keyring.awaits(pair) => Locked::Lost,
            true => Locked::Erased,
            false => Locked::Garbled,
        };
        widest.into_iter().find_map(if_it_fits).ok_or(why)
    }

    /// All the kept keys that are said to open a body, widest first.
    fn kept(&self, pair: &Pair, context: Context, envelope: &Envelope) -> Vec<(Level, Secret)> {
        let kept = &self.keyring.kept;
        let at = |level| {
            let reach = reach(pair, level, context, envelope);
            let rest = &kept[kept.partition_point(|it| it.reach < reach)..];
            rest.iter().take_while(move |it| it.reach == reach)
        };
        Level::ALL.into_iter().flat_map(at).map(|it| (it.reach.level, it.secret.clone())).collect()
    }

    fn agree(&self, pair: &Pair) -> Result<Secret, Locked> {
        let agreed = || self.agreed.lock();
        if let Some(secret) = agreed().get(pair) {
            return Ok(secret.clone());
        }
        let party = |(name, key): (&String, CipherKey)| {
            [&key.0[..], &(name.len() as u64).to_le_bytes(), name.as_bytes()].concat()
        };
        let parties = [(&self.keyring.member, pair.ours), (&pair.peer, pair.theirs)].map(party);
        let ours = self.secrets.get(&pair.ours).ok_or(Locked::Missing)?;
        let secret = ours.agree(&pair.theirs, &self.in_order(&pair.peer, parties).concat());
        let (secret, mut agreed) = (secret.ok_or(Locked::Garbled)?, agreed());
        if agreed.len() >= PAIRS_REMEMBERED {
            agreed.clear();
        }
        agreed.insert(pair.clone(), secret.clone());
        Ok(secret)
    }

    /// From ours and theirs to the order of the two names, or back.
    fn in_order<T>(&self, peer: &str, [one, other]: [T; 2]) -> [T; 2] {
        if *self.keyring.member <= *peer { [one, other] } else { [other, one] }
    }
}

fn of_subject(pair: &Secret, context: Context) -> Secret {
    pair.derive("subject", [&[], context.subject.as_bytes()])
}

fn of_record(subject: &Secret, salt: &Salt, context: Context) -> Secret {
    subject.derive("record", [salt, context.binding.key.as_bytes()])
}

fn reach(pair: &Pair, level: Level, context: Context, envelope: &Envelope) -> Reach {
    let of = match level {
        Level::Pair => String::new(),
        Level::Subject => context.subject.into(),
        // Not its commitment, which an author could copy into another record to have the wrong key kept.
        Level::Record => {
            hex::encode(digest(&SHA256, &[envelope.salt, context.binding.key.as_bytes()].concat()))
        }
    };
    Reach { pair: pair.clone(), level, of }
}
