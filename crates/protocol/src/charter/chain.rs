//! The chain of charters: which one governs when, what may follow what, and the file that holds it.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Charter, CharterError, Levels, ReplicaTerms, Seated, Succession, Terms, Timing};
use crate::quorum::REPLICAS;
use crate::{
    Amendment, ConsortiumId, Epoch, Party, Proposal, PublicKey, ReplicaId, ShardId, Stamp,
    Timestamp, Value, Verifier, decode, encode, limits,
};

/// What a file holds after the founding terms.
#[derive(Serialize, Deserialize)]
struct Sequel {
    amendments: Vec<Written>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    #[serde(with = "hex")]
    proof: Vec<u8>,
    proposal: Proposal,
}

impl Written {
    fn into_amendment(self) -> Result<Amendment, CharterError> {
        Ok(Amendment { proposal: self.proposal, proof: decode(&self.proof).map_err(syntax)? })
    }
}

fn syntax(error: impl ToString) -> CharterError {
    CharterError::Syntax(super::checking::without_value(&error.to_string()))
}

pub(super) fn require(holds: bool, rule: &'static str) -> Result<(), CharterError> {
    holds.then_some(()).ok_or(CharterError::Succession(rule))
}

impl Charter {
    /// Reads the founding terms and any amendments after them, and verifies every link.
    pub fn from_toml(text: &str) -> Result<Charter, CharterError> {
        let in_text = |error| CharterError::in_toml(text, &error);
        let mut file: toml::Table = toml::from_str(text).map_err(in_text)?;
        let Some(amendments) = file.remove("amendments") else {
            // From the text, so that an error can name its line.
            return Charter::new(toml::from_str(text).map_err(in_text)?);
        };
        let mut charter = Charter::new(file.try_into().map_err(syntax)?)?;
        for link in amendments.try_into::<Vec<toml::Value>>().map_err(syntax)? {
            // What follows a level that we do not speak may be sound, and yet not pass here.
            let unknown = Levels::BUILT.require(charter.level()).err();
            let link = link.try_into().map_err(syntax).and_then(Written::into_amendment);
            let longer = link.and_then(|link| Arc::new(charter).amended(link));
            charter = longer.map_err(|error| unknown.map_or(error, CharterError::Level))?;
        }
        Ok(charter)
    }

    /// The chain with the one more link that [`last_link_to_toml`](Self::last_link_to_toml) wrote.
    pub fn with_link_from_toml(self: &Arc<Self>, text: &str) -> Result<Charter, CharterError> {
        let Sequel { amendments } =
            toml::from_str(text).map_err(|error| CharterError::in_toml(text, &error))?;
        let [written] = amendments.try_into().map_err(|_| syntax("it must hold one link"))?;
        self.amended(Written::into_amendment(written)?)
    }

    /// The whole chain. Each version's text begins with the text of the one before.
    pub fn to_toml(&self) -> String {
        let versions = Vec::from_iter(self.chain());
        versions.into_iter().rev().map(Charter::last_link_to_toml).collect()
    }

    /// What this version adds to the text of the one before.
    pub fn last_link_to_toml(&self) -> String {
        let Some(Amendment { proposal, proof }) = self.amendment() else {
            return toml::to_string(&self.terms).expect("terms are plain data");
        };
        let amendments = vec![Written { proof: encode(proof), proposal: proposal.clone() }];
        format!("\n{}", toml::to_string(&Sequel { amendments }).expect("terms are plain data"))
    }

    /// The chain with one more link. Members' signatures alone are not enough: they may have signed
    /// rivals, or a proposal that was never submitted, and only the proof says which one committed.
    pub fn amended(self: &Arc<Self>, amendment: Amendment) -> Result<Charter, CharterError> {
        let Amendment { proposal, proof } = &amendment;
        let header = &proof.header;
        self.require_notice(&proposal.terms, header.ts())?;
        // A verifier's seed only matters to batches, and none is made here.
        let mut verifier = Verifier::new(self.clone(), [0; 32]);
        let committed = proposal.submission(header.author(), header.ts()).header == *header
            && header.ts() >= self.begins
            && proof.clone().verify(&mut verifier).is_ok();
        if !committed {
            return Err(CharterError::Uncommitted);
        }
        let next = proposal.endorsed_successor_of(self)?;
        Ok(self.followed_by(next, Some(amendment)))
    }

    /// The chain with the change whose `record` a store holds under this `stamp`. The voters' signatures are verified,
    /// but only that store says that it committed. So this is for reading that store, and cannot be passed on.
    pub fn with_record(
        self: &Arc<Self>,
        record: &Value,
        stamp: Stamp,
    ) -> Result<Charter, CharterError> {
        let (author, proposal) = Proposal::from_record(record).ok_or(CharterError::Uncommitted)?;
        let next = proposal.endorsed_successor_of(self)?;
        self.require_notice(&proposal.terms, stamp.ts)?;
        if proposal.submission(author, stamp.ts).header.stamp() != stamp || stamp.ts < self.begins {
            return Err(CharterError::Uncommitted);
        }
        Ok(self.followed_by(next, None))
    }

    fn followed_by(self: &Arc<Self>, next: Charter, amendment: Option<Amendment>) -> Charter {
        let rekeyed_at =
            self.rekeyed_by(&next.terms).next().map_or(self.rekeyed_at, |_| next.begins);
        let seated = Vec::from_iter(next.replicas().map(|seat| {
            let is_kept = self.key_of(Party::Replica(seat)) == Some(next.replica(seat).key);
            if is_kept { self.seated(seat) } else { next.seated(seat) }
        }));
        let origin = Some(Box::new((self.clone(), amendment)));
        Charter { rekeyed_at, seated, origin, ..next }
    }

    pub fn version(&self) -> u32 {
        self.terms.version
    }

    /// The first timestamp that it governs. The founding charter has always governed.
    pub fn begins(&self) -> Timestamp {
        self.begins
    }

    /// Since when every seat has had the key that this version gives it.
    pub fn rekeyed_at(&self) -> Timestamp {
        self.rekeyed_at
    }

    /// When `replica` was given the key that it has in this version. Panics unless its shard exists.
    pub fn seated(&self, replica: ReplicaId) -> Seated {
        self.seated[usize::from(replica.shard.0) * REPLICAS + replica.seat.index()]
    }

    /// The versions that have `shard`, newest first.
    pub fn chain_of(&self, shard: ShardId) -> impl Iterator<Item = &Charter> {
        self.chain().take_while(move |version| version.has_shard(shard))
    }

    /// What each version that has its shard says of `replica`, newest first.
    pub fn terms_of(&self, replica: ReplicaId) -> impl Iterator<Item = &ReplicaTerms> {
        self.chain_of(replica.shard).map(move |version| version.replica(replica))
    }

    /// The first timestamp that `version` governs. A version that this chain lacks is taken for the nearest.
    pub fn beginning_of(&self, version: u32) -> Timestamp {
        let found = self.chain().find(|charter| charter.version() <= version);
        found.map_or(Timestamp::default(), Charter::begins)
    }

    /// The seats to which `terms`, of any version of this chain, give other keys.
    pub fn rekeyed_by(&self, terms: &Terms) -> impl Iterator<Item = ReplicaId> {
        let theirs = terms.shards.iter().flat_map(|shard| &shard.replicas);
        let seats = self.replicas().zip(theirs);
        seats.filter(|(seat, theirs)| self.replica(*seat).key != theirs.key).map(|(seat, _)| seat)
    }

    pub fn earlier(&self) -> Option<&Arc<Charter>> {
        self.origin.as_deref().map(|(earlier, _)| earlier)
    }

    /// What made this version, unless it is the founding one.
    pub fn amendment(&self) -> Option<&Amendment> {
        self.origin.as_deref().and_then(|(_, amendment)| amendment.as_ref())
    }

    /// This version and all before it, newest first.
    pub fn chain(&self) -> impl Iterator<Item = &Charter> {
        std::iter::successors(Some(self), |charter| charter.earlier().map(Arc::as_ref))
    }

    /// Whether `other` is this chain, or a beginning of it.
    pub fn extends(&self, other: &Charter) -> bool {
        self.chain().any(|charter| charter.terms == other.terms)
    }

    /// The version that governs `ts`.
    #[inline]
    pub fn at(&self, ts: Timestamp) -> &Charter {
        self.chain().find(|charter| charter.begins <= ts).expect("the first has always governed")
    }

    /// How a header names the version that governs `ts`.
    pub fn name_at(&self, ts: Timestamp) -> (ConsortiumId, u32) {
        (self.consortium(), self.at(ts).version())
    }

    /// Like [`at`](Self::at), for a caller that wants to keep it.
    pub fn shared_at(self: &Arc<Self>, ts: Timestamp) -> &Arc<Charter> {
        let mut chain = std::iter::successors(Some(self), |charter| charter.earlier());
        chain.find(|charter| charter.begins <= ts).expect("the first has always governed")
    }

    /// A time that has come, whatever a clock says: the stamp of the newest link, which its voters waited for.
    /// Every version but the newest had begun by then.
    pub fn proven_time(&self) -> Timestamp {
        self.amendment().map_or(Timestamp::default(), |it| it.proof.header.ts())
    }

    /// The version to connect by. However slow the `clock` is, at most one of its keys in each shard has been retired.
    pub fn seats_by(self: &Arc<Self>, clock: Timestamp) -> &Arc<Charter> {
        self.shared_at(clock.max(self.proven_time()))
    }

    /// Whose key this is in any version. No key is ever two parties'.
    pub fn holder(&self, key: &PublicKey) -> Option<Party> {
        self.chain().find_map(|charter| charter.party(key))
    }

    /// The key that speaks for `party` in this version, if any does.
    pub fn key_of(&self, party: Party) -> Option<PublicKey> {
        let key = match party {
            Party::Member(member) => self.terms.members.get(usize::from(member.0))?.key,
            Party::Replica(ReplicaId { shard, seat }) => {
                self.terms.shards.get(usize::from(shard.0))?.replicas[seat.index()].key
            }
        };
        self.parties.contains_key(&key).then_some(key)
    }

    /// The first timestamp for which `key` counts, if it ever does.
    pub fn admitted(&self, key: &PublicKey) -> Option<Timestamp> {
        self.chain().filter(|charter| charter.party(key).is_some()).map(Charter::begins).last()
    }

    /// The fewest epochs from that of a change's `ts` to the first that it governs. A replica has
    /// closed the one before it takes any request in the other, so it cannot be surprised afterwards.
    pub fn notice_epochs(&self) -> u64 {
        let timing = self.timing();
        let lead_ms = (timing.close_after() + timing.horizon()).as_millis() as u64;
        lead_ms.div_ceil(timing.epoch_ms.into()) + 1
    }

    /// These terms as the next version, governing `from` that epoch: the start of a proposal.
    pub fn successor(&self, from: Epoch) -> Terms {
        let succeeds = Some(Succession { digest: self.terms.digest(), from });
        Terms { version: self.version().saturating_add(1), succeeds, ..self.terms.clone() }
    }

    /// Checks that `terms` may be the next version, whoever signs them and whenever.
    pub fn admits(&self, terms: &Terms) -> Result<(), CharterError> {
        self.require_named_by(terms)?;
        self.checked_successor(terms).map(drop)
    }

    pub(crate) fn require_named_by(&self, terms: &Terms) -> Result<(), CharterError> {
        let named = terms.succeeds.is_some_and(|it| it.digest == self.terms.digest())
            && self.version().checked_add(1) == Some(terms.version);
        named.then_some(()).ok_or(CharterError::Superseded)
    }

    pub(crate) fn require_notice(&self, terms: &Terms, ts: Timestamp) -> Result<(), CharterError> {
        let from = terms.succeeds.ok_or(CharterError::Superseded)?.from;
        let in_time = self.epoch_of(ts) + self.notice_epochs() <= from
            && terms.begins() <= ts + Duration::from_secs(limits::CHARTER_NOTICE_DAYS * 24 * 3_600);
        in_time.then_some(()).ok_or(CharterError::Notice)
    }

    pub(crate) fn checked_successor(&self, terms: &Terms) -> Result<Charter, CharterError> {
        let (old, new) = (&self.terms, terms);
        require(new.level >= old.level, "not lower the level")?;
        // So a build that lacks the new level can still verify the link that tells it so.
        let Terms { version, succeeds, level, .. } = *old;
        require(
            new.level == level || *old == Terms { version, succeeds, level, ..new.clone() },
            "change nothing else when it raises the level",
        )?;
        require(old.loading || !new.loading, "not begin loading")?;
        let timing = Timing { retention_epochs: old.timing.retention_epochs, ..new.timing };
        require(
            (old.consortium, old.founded, old.timing) == (new.consortium, new.founded, timing),
            "keep the consortium, its founding time and its timing, but for the retention period",
        )?;
        let names = |terms: &Terms| Vec::from_iter(terms.members.iter().map(|it| it.name.clone()));
        require(names(new).starts_with(&names(old)), "list every earlier member, in order")?;
        self.require_tables_kept_by(&new.tables)?;
        let regions =
            |terms: &Terms| Vec::from_iter(terms.shards.iter().map(|it| it.region.clone()));
        require(regions(new).starts_with(&regions(old)), "keep the shards and their regions")?;
        self.check_births(new)?;
        for (old, new) in old.shards.iter().zip(&new.shards) {
            let mut seats = old.replicas.iter().zip(&new.replicas);
            let changed = seats.clone().filter(|(old, new)| old != new).count();
            require(changed <= 1, "change at most one seat of each shard")?;
            require(
                seats.all(|(old, new)| old.operator == new.operator || old.key != new.key),
                "give a seat a new key when it gives it a new operator",
            )?;
        }
        let next = Charter::index_after(Some(self), terms.clone())?;
        let is_kept_or_new = |(key, party): (&PublicKey, &Party)| {
            self.party(key) == Some(*party) || self.holder(key).is_none()
        };
        require(next.parties.iter().all(is_kept_or_new), "use no key that was retired or moved")?;
        require(
            next.replicas().all(|seat| self.allows_exchange_key(seat, next.replica(seat))),
            "give a seat a new exchange key when it gives it a new key, and only then",
        )?;
        Ok(next)
    }

    /// A replica has one exchange secret for its whole tenure, and it is retired with its key.
    fn allows_exchange_key(&self, seat: ReplicaId, new: &ReplicaTerms) -> bool {
        if self.key_of(Party::Replica(seat)) == Some(new.key) {
            return self.replica(seat).exchange_key == new.exchange_key;
        }
        let shards = self.chain().flat_map(|charter| &charter.terms.shards);
        shards.flat_map(|shard| &shard.replicas).all(|it| it.exchange_key != new.exchange_key)
    }
}
