//! A new charter on its way into force: proposed, signed by members, and committed on every shard.

use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::at_most;
use crate::lists::CHARTER_ENTRIES;
use crate::{
    Charter, CharterError, Contents, Digest, Ed25519, Hasher, Header, Item, Key, MemberId, Part,
    Party, Proof, PublicKey, Scheme, SecretKey, ShardId, SignedMessage, Submission, Terms,
    Timestamp, Value, Version, Violation, Write, decode, encode, limits,
};

/// Every shard keeps its own record of each change under this prefix, which no table can have.
const RECORD_PREFIX: &str = "@charter/";

/// A member's signature on a charter's terms.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endorsement {
    pub key: PublicKey,
    #[serde(with = "hex")]
    pub signature: [u8; 64],
}

/// Terms, and the signatures that they have gathered. Until it has committed it changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub terms: Terms,
    #[serde(default)]
    #[borsh(deserialize_with = "at_most::<CHARTER_ENTRIES, _>")]
    pub signatures: Vec<Endorsement>,
}

/// One link of the chain of charters: a proposal, and the proof that it committed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Amendment {
    pub proposal: Proposal,
    pub proof: Proof,
}

impl Proposal {
    /// Of every [`key`](Self::key).
    pub const KEY_PREFIX: &str = RECORD_PREFIX;

    pub fn new(terms: Terms) -> Proposal {
        Proposal { terms, signatures: Vec::new() }
    }

    pub fn from_toml(text: &str) -> Result<Proposal, CharterError> {
        toml::from_str(text).map_err(|error| CharterError::in_toml(text, &error))
    }

    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("terms are plain data")
    }

    fn message(&self) -> Digest {
        Hasher::new("ledgerline endorsement").with(&self.terms.digest()).finish()
    }

    /// Adds the signature of `key`, in place of any that it made before.
    pub fn sign(&mut self, key: &SecretKey) {
        let endorsement = Endorsement { key: key.public(), signature: key.sign(self.message()) };
        self.signatures.retain(|other| other.key != endorsement.key);
        self.signatures.push(endorsement);
    }

    /// Who has signed. It fails at the first signature that is bad, repeated, or not a member's. All members
    /// sign the founding terms, and only voters a change.
    pub fn signers(&self, charter: &Charter) -> Result<Vec<MemberId>, CharterError> {
        // Signatures are verified one at a time, which needs no secret.
        let (message, mut scheme) = (self.message(), Ed25519::new([0; 32]));
        let mut signers = Vec::new();
        for &Endorsement { key, signature } in &self.signatures {
            match charter.party(&key) {
                Some(Party::Member(member))
                    if self.terms.succeeds.is_some() && !charter.is_voter(member) =>
                {
                    return Err(CharterError::NotAVoter(charter.member(member).name.clone()));
                }
                Some(Party::Member(member))
                    if !signers.contains(&member)
                        && scheme.all_valid(&[SignedMessage { key, message, signature }]) =>
                {
                    signers.push(member);
                }
                _ => return Err(CharterError::Endorsement(hex::encode(key.0))),
            }
        }
        Ok(signers)
    }

    /// Checks that it may succeed `charter`, and that enough of that charter's voters say so.
    pub fn check(&self, charter: &Charter) -> Result<(), CharterError> {
        self.endorsed_successor_of(charter).map(drop)
    }

    /// The dearest check comes last, where only the threshold of members can cause it.
    pub(crate) fn endorsed_successor_of(&self, charter: &Charter) -> Result<Charter, CharterError> {
        charter.require_named_by(&self.terms)?;
        let (signed, needed) = (self.signers(charter)?.len(), charter.terms().threshold.into());
        if signed < needed {
            return Err(CharterError::TooFewSignatures { signed, needed });
        }
        charter.checked_successor(&self.terms)
    }

    /// The transaction that commits it: the creation of one record in every shard but those that it adds.
    /// It has no salt, so each shard can see that all the others were sent the same.
    pub fn submission(&self, author: MemberId, ts: Timestamp) -> Submission {
        let write = Some(Write::Put(encode(&(author, self)).into()));
        let items =
            vec![Item::new(Proposal::key(self.terms.version), Some(Version::Absent), write)];
        let part = Arc::new(Part::new(Contents { items, ..Contents::default() }));
        let existing = self.terms.shards.len().saturating_sub(self.terms.newborn().count());
        let shards = (0..=u16::MAX).take(existing).map(ShardId);
        let digest = part.digest();
        let digests = shards.clone().map(|shard| (shard, digest)).collect();
        let predecessor = (self.terms.consortium, self.terms.version.saturating_sub(1));
        let header = Header::new(predecessor, author, ts, digests, part.shared_digest());
        Submission { header, parts: shards.map(|shard| (shard, part.clone())).collect() }
    }

    /// The record that the change to `version` creates. Rival proposals conflict on it.
    pub fn key(version: u32) -> Key {
        format!("{RECORD_PREFIX}{version}").into()
    }

    /// Reads such a record: who submitted the proposal, and the proposal.
    pub fn from_record(record: &Value) -> Option<(MemberId, Proposal)> {
        decode(record).ok()
    }
}

impl Part {
    /// The record that it would create, if it claims to change the charter.
    pub fn charter_record(&self) -> Option<&Value> {
        match &self.items[..] {
            [Item { key, write: Some(Write::Put(record)), .. }]
                if key.as_str().starts_with(RECORD_PREFIX) =>
            {
                Some(record)
            }
            _ => None,
        }
    }
}

/// Sees that signatures which will not do are found out after a few verifications. No quota refuses a
/// change, or a crowd could prevent its own expulsion. So each of the crowd could otherwise have all their
/// good signatures verified, before a forged one or the end of the list.
fn order_for_trial(signatures: &mut Vec<Endorsement>, enough: RangeInclusive<usize>, draw: Digest) {
    if !enough.contains(&signatures.len()) {
        signatures.clear();
    }
    let place = |key| Hasher::new("order of trial").with(&draw).with(&key).finish();
    signatures.sort_by_cached_key(|endorsement| place(endorsement.key));
}

/// Voting rule 1 for a change to `charter`, which governs the header's `ts`.
pub(crate) fn check_change(
    charter: &Charter,
    header: &Header,
    record: &Value,
) -> Result<(), Violation> {
    if record.len() > limits::VALUE_BYTES {
        return Err(Violation::TooLarge);
    }
    let (_, mut proposal) = Proposal::from_record(record).ok_or(Violation::Malformed)?;
    if proposal.submission(header.author(), header.ts()).header != *header {
        return Err(Violation::Malformed);
    }
    let enough = charter.terms().threshold.into()..=charter.terms().members.len();
    order_for_trial(&mut proposal.signatures, enough, header.id().0);
    let checked =
        charter.require_notice(&proposal.terms, header.ts()).and_then(|()| proposal.check(charter));
    checked.map_err(|error| match error {
        CharterError::Superseded => Violation::Superseded,
        CharterError::Notice => Violation::Notice,
        CharterError::Endorsement(_)
        | CharterError::NotAVoter(_)
        | CharterError::TooFewSignatures { .. } => Violation::TooFewSignatures,
        _ => Violation::BadCharter,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowds_good_signatures_are_not_all_tried_before_its_forged_ones() {
        let endorsement = |member| Endorsement { key: PublicKey([member; 32]), signature: [0; 64] };
        for (count, draw) in
            [102, 171].into_iter().flat_map(|count| (0..100).map(move |it| (count, it)))
        {
            let mut signatures = Vec::from_iter((0..count).map(endorsement));
            order_for_trial(&mut signatures, 171..=340, Digest([draw; 32]));
            assert!(signatures.iter().take_while(|it| it.key.0[0] < 102).count() < 20);
        }
    }
}
