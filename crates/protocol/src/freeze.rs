//! Freezing a member's key, from level 3. `docs/internals/freezing.md` has the argument.
//!
//! Rule 1, proofs and links know nothing of this, so they stay checkable offline.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::lists::CHARTER_ENTRIES;
use crate::{
    Charter, Digest, Ed25519, Hasher, MemberId, Party, PublicKey, Scheme, SecretKey, SignedMessage,
    Tally, Timestamp, Viewpoint, decode, encode,
};

/// Tells its file from that of a key.
const FILE_PREFIX: &str = "ledgerline-revocation ";

/// A key's signed word that it is to be stopped for good. Whoever has it can freeze that key, and do nothing else.
///
/// It names no consortium, since a key is made before any charter lists it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Revocation {
    pub key: PublicKey,
    pub signature: [u8; 64],
}

fn message(key: &PublicKey) -> Digest {
    Hasher::new("ledgerline revocation").with(key).finish()
}

impl Revocation {
    pub fn of(secret: &SecretKey) -> Revocation {
        let key = secret.public();
        Revocation { key, signature: secret.sign(message(&key)) }
    }

    /// Whether the key that it names has signed it.
    pub fn is_genuine(&self) -> bool {
        let Revocation { key, signature } = *self;
        // One signature is verified alone, which needs no secret.
        Ed25519::new([0; 32]).all_valid(&[SignedMessage { key, message: message(&key), signature }])
    }

    /// The one line of a revocation file.
    pub fn to_text(&self) -> String {
        format!("{FILE_PREFIX}{}", hex::encode(encode(self)))
    }

    /// `None` unless it is such a line, and genuine.
    pub fn from_text(text: &str) -> Option<Revocation> {
        let digits = text.trim_start_matches('\u{feff}').trim().strip_prefix(FILE_PREFIX)?;
        decode(&hex::decode(digits).ok()?).ok().filter(Revocation::is_genuine)
    }

    /// Whether so many of a shard's replicas say that they hold it that its key can commit nothing new there. They
    /// must be in step, or one may have lost its disk and started again before the others had it to hand over.
    pub fn is_held_by(&self, answers: &Tally<Freezes>) -> bool {
        let holders = answers.by(|answer| answer.has(&self.key).then_some(answer.viewpoint));
        holders.quorum(Some).is_some()
    }
}

/// A replica's word that these revocations are on its disk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Freezes {
    #[borsh(deserialize_with = "at_most::<CHARTER_ENTRIES, _>")]
    pub revocations: Vec<Revocation>,
    pub viewpoint: Viewpoint,
}

impl Freezes {
    pub fn has(&self, key: &PublicKey) -> bool {
        self.revocations.iter().any(|it| it.key == *key)
    }
}

impl Charter {
    /// The member whose key this is at `time`, or will be under a later version of this chain.
    pub fn member_from(&self, time: Timestamp, key: &PublicKey) -> Option<MemberId> {
        let first = self.at(time).version();
        let mut versions = self.chain().take_while(|it| it.version() >= first);
        match versions.find_map(|version| version.party(key))? {
            Party::Member(member) => Some(member),
            Party::Replica(_) => None,
        }
    }
}
