//! Votes and confirmations as a client relays them: under MACs, which cost a thousandth of
//! what signatures do, and convince only the replica that they were made for.

use std::io::{self, Read};
use std::sync::{Arc, OnceLock};

use aws_lc_rs::hkdf::KeyType;
use borsh::{BorshDeserialize, BorshSerialize};
use siphasher::sip128::SipHasher24;
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use crate::encoding::{at_most, count_up_to};
use crate::lists::ALL_REPLICAS;
use crate::quorum::{OVERLAP, REPLICAS};
use crate::{
    Charter, Decision, Digest, Final, Header, Justified, Poll, PublicKey, ReplicaId, Seat,
    SecretKey, ShardId, Statement, Strength, Timestamp, VoteKind, encode,
};

/// 128-bit SipHash-2-4 of a statement's digest, under a key that only two replicas have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mac(pub [u8; 16]);

type MacKey = Zeroizing<[u8; 16]>;

/// Tells HKDF how long a key to make.
struct MacKeyLength;

impl KeyType for MacKeyLength {
    fn len(&self) -> usize {
        size_of::<MacKey>()
    }
}

/// A key for each direction, so that what we say cannot be passed off as said to us.
struct Pair {
    outgoing: MacKey,
    incoming: MacKey,
}

fn mac(key: &MacKey, statement: &Digest) -> Mac {
    Mac(SipHasher24::new_with_key(key).hash(&statement.0).as_u128().to_le_bytes())
}

/// The keys that one replica shares with each other one. They come from X25519 between the
/// charter's exchange keys, so replicas that have never been connected have them too.
pub struct MacKeys {
    charter: Arc<Charter>,
    me: ReplicaId,
    public: PublicKey,
    key: SecretKey,
    /// For each version of the charter, newest first, and in it for each replica.
    pairs: Vec<Vec<OnceLock<Pair>>>,
}

fn unmade_pairs(charter: &Charter) -> Vec<Vec<OnceLock<Pair>>> {
    charter.chain().map(|version| version.replicas().map(|_| OnceLock::new()).collect()).collect()
}

impl MacKeys {
    pub fn new(charter: Arc<Charter>, me: ReplicaId, key: &SecretKey) -> MacKeys {
        let (pairs, public) = (unmade_pairs(&charter), key.public());
        MacKeys { pairs, charter, me, public, key: key.clone() }
    }

    /// The same replica's keys under a longer chain.
    pub fn following(&self, charter: Arc<Charter>) -> MacKeys {
        MacKeys::new(charter, self.me, &self.key)
    }

    /// The owner's signing key.
    pub fn public(&self) -> PublicKey {
        self.public
    }

    pub fn owner(&self) -> ReplicaId {
        self.me
    }

    /// The keys shared with whoever has the seat of `other` at the time that a statement is `about`.
    fn pair(&self, other: ReplicaId, about: Timestamp) -> &Pair {
        let charter = self.charter.at(about);
        let pairs = &self.pairs[(self.charter.version() - charter.version()) as usize];
        pairs[usize::from(other.shard.0) * REPLICAS + other.seat.index()].get_or_init(|| {
            let shared = self.key.agree(&charter.replica(other).exchange_key);
            let shared = shared.expect("a charter has no weak keys");
            let key = |from: ReplicaId, to: ReplicaId| {
                let context = encode(&(self.charter.consortium(), from, to, "mac key"));
                let mut key = MacKey::default();
                let made =
                    shared.expand(&[&context], MacKeyLength).and_then(|it| it.fill(&mut *key));
                made.expect("HKDF can make a key this short");
                key
            };
            Pair { outgoing: key(self.me, other), incoming: key(other, self.me) }
        })
    }

    /// A MAC on `statement` for each of the header's [`replicas`](Header::replicas), in order.
    /// The header must have passed [`Header::check`].
    pub fn macs(&self, header: &Header, statement: &Statement) -> Vec<Mac> {
        self.macs_on(header, &statement.digest())
    }

    /// The same, for the statement with this `digest`.
    pub fn macs_on(&self, header: &Header, digest: &Digest) -> Vec<Mac> {
        let (mut macs, ts) = (Vec::with_capacity(header.shards().len() * REPLICAS), header.ts());
        header.replicas().for_each(|to| macs.push(mac(&self.pair(to, ts).outgoing, digest)));
        macs
    }

    /// A MAC on `digest` that `other` would make alike for us.
    pub(crate) fn mutual(&self, other: ReplicaId, about: Timestamp, digest: &Digest) -> Mac {
        let Pair { outgoing, incoming } = self.pair(other, about);
        mac(if self.me < other { outgoing } else { incoming }, digest)
    }

    fn holds(&self, from: ReplicaId, about: Timestamp, statement: &Digest, claimed: Mac) -> bool {
        let expected = mac(&self.pair(from, about).incoming, statement);
        u128::from_le_bytes(expected.0).ct_eq(&u128::from_le_bytes(claimed.0)).into()
    }
}

/// One vote or confirmation, with the MACs that its signers made for the recipient.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Relayed {
    pub statement: Statement,
    /// Strictly sorted by signer.
    #[borsh(deserialize_with = "decode_macs")]
    pub macs: Vec<(ReplicaId, Mac)>,
    /// Likewise for late votes, where the statement is a vote to commit.
    #[borsh(deserialize_with = "decode_macs")]
    pub slow: Vec<(ReplicaId, Mac)>,
}

/// Reads each entry in one piece, which is several times faster than field by field.
fn decode_macs(reader: &mut impl Read) -> io::Result<Vec<(ReplicaId, Mac)>> {
    let count = count_up_to(ALL_REPLICAS, reader)?;
    let mut macs = Vec::with_capacity(count.min(4 * REPLICAS));
    for _ in 0..count {
        let mut entry = [0; 19];
        reader.read_exact(&mut entry)?;
        let [low, high, seat, mac @ ..] = entry;
        let shard = ShardId(u16::from_le_bytes([low, high]));
        macs.push((shard.replica(Seat::decoded(seat)?), Mac(mac)));
    }
    Ok(macs)
}

/// Too few of the relayed MACs were good. These signers' were not. Each may be named for two votes.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Garbled(
    #[borsh(deserialize_with = "at_most::<{ 2 * ALL_REPLICAS }, _>")] pub Vec<ReplicaId>,
);

impl Relayed {
    /// The counterpart of [`Justification::verify`](crate::Justification::verify).
    pub fn justifies(&self, header: &Header, keys: &MacKeys) -> Result<Justified, Garbled> {
        let count = self.count(header, keys)?;
        let Some(decision) = count.votes(Strength::Justified) else { return Err(count.garbled) };
        let is_wide = |poll: Poll| {
            poll.supports(Decision::Abort, Strength::Justified) && !poll.is_narrow_abort()
        };
        let is_narrow_abort = decision == Decision::Abort && !count.polls(decision).any(is_wide);
        Ok(Justified { decision, is_narrow_abort })
    }

    /// The counterpart of [`Evidence::verify`](crate::Evidence::verify), for the fast and slow paths.
    pub fn decides(&self, header: &Header, keys: &MacKeys) -> Result<Final, Garbled> {
        let count = self.count(header, keys)?;
        let decision = match self.statement {
            Statement::Confirm { decision, .. } => {
                (count.good(&self.macs, header.log_shard()).count() >= OVERLAP).then_some(decision)
            }
            _ => count.votes(Strength::Final),
        };
        decision.map(Final).ok_or(count.garbled)
    }

    fn count<'a>(&'a self, header: &'a Header, keys: &MacKeys) -> Result<Count<'a>, Garbled> {
        let is_in_order = |macs: &[(ReplicaId, Mac)]| {
            macs.is_sorted_by(|a, b| a.0 < b.0)
                && macs.iter().all(|(signer, _)| header.touches(signer.shard))
        };
        let well_formed = header.check(&keys.charter).is_ok()
            && self.statement.stamp() == Some(header.stamp())
            && is_in_order(&self.macs)
            && is_in_order(&self.slow);
        if !well_formed {
            return Err(Garbled::default());
        }
        let mut garbled = Garbled::default();
        let slow_vote = VoteKind::Slow.statement(header.stamp());
        for (statement, macs) in [(self.statement, &self.macs), (slow_vote, &self.slow)] {
            if !macs.is_empty() {
                let digest = statement.digest();
                let bad =
                    macs.iter().filter(|(by, mac)| !keys.holds(*by, header.ts(), &digest, *mac));
                garbled.0.extend(bad.map(|(signer, _)| *signer));
            }
        }
        Ok(Count { relayed: self, header, garbled })
    }
}

struct Count<'a> {
    relayed: &'a Relayed,
    header: &'a Header,
    garbled: Garbled,
}

impl Count<'_> {
    fn good(&self, macs: &[(ReplicaId, Mac)], shard: ShardId) -> impl Iterator<Item = Seat> {
        let signers = macs.iter().map(|(signer, _)| signer);
        let good = signers.filter(move |it| it.shard == shard && !self.garbled.0.contains(it));
        good.map(|signer| signer.seat)
    }

    /// Each shard's good votes, if they are votes for `decision`.
    fn polls(&self, decision: Decision) -> impl Iterator<Item = Poll> {
        let Relayed { macs, slow, .. } = self.relayed;
        self.header.shards().map(move |shard| {
            let first = self.good(macs, shard).map(|seat| (seat, VoteKind::first(decision)));
            let slow = self.good(slow, shard).map(|seat| (seat, VoteKind::Slow));
            Poll::new(self.header, first.chain(slow))
        })
    }

    fn votes(&self, strength: Strength) -> Option<Decision> {
        let Statement::Vote { decision, .. } = self.relayed.statement else { return None };
        let supports = |poll: Poll| poll.supports(decision, strength);
        let enough = match decision {
            Decision::Commit => self.polls(decision).all(supports),
            Decision::Abort => self.polls(decision).any(supports),
        };
        enough.then_some(decision)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The reference implementation's vector for a message of 32 bytes, the length of a digest.
    #[test]
    fn a_mac_is_the_published_siphash() {
        let key = MacKey::new(std::array::from_fn(|place| place as u8));
        let message = Digest(std::array::from_fn(|place| place as u8));
        assert_eq!(hex::encode(mac(&key, &message).0), "7c3956ca5eeafc3e363e9d556546eb68");
    }
}
