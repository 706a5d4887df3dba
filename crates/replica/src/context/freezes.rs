//! **Invariant: a replica that holds a key's revocation casts no new yes vote for that key, or for a change that
//! needs its signature, and answers none of its reads. It never gives a revocation up.** The one exception
//! is a change that replaces the key, and that every voter who is not frozen has signed, of whom there must be one.
//! Nor does it vote to hand the charter to other voters, if too few of them are unfrozen to reach their threshold.
//!
//! This is the set that it holds, and all that voting and reading ask of it. `lifecycle/freezing.rs` fills it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use ledgerline_protocol::{
    Charter, Header, Level, MemberId, Party, Proposal, PublicKey, Refusal, Revocation, Terms,
    Timestamp, Violation,
};

use super::Context;
use crate::io::{Store, WalRecord};
use crate::state::{Ledger, schema};

/// At most one for each key that the chain has ever given a member. It is nearly always empty.
#[derive(Default)]
pub(crate) struct Revocations(BTreeMap<MemberId, Vec<Revocation>>);

impl Revocations {
    pub(super) fn load(ledger: &Ledger<impl Store>, charter: &Charter) -> Revocations {
        let (space, mut held) = (schema::REVOCATIONS, Revocations::default());
        if charter.level() >= Level::THIRD {
            ledger.store().scan(None, &schema::start(space), &schema::end(space), &mut |_, row| {
                if let Some((member, revocation)) = ledger.parse(row) {
                    held.0.entry(member).or_default().push(revocation);
                }
                ControlFlow::Continue(())
            });
        }
        held
    }

    pub fn has(&self, member: MemberId, key: &PublicKey) -> bool {
        self.0.get(&member).is_some_and(|held| held.iter().any(|it| it.key == *key))
    }
}

impl<S: Store + ?Sized> Context<S> {
    /// Whether the key that speaks for `member` at this `time` is frozen.
    #[inline]
    fn is_frozen(&self, member: MemberId, time: Timestamp) -> bool {
        self.revocations.0.get(&member).is_some_and(|held| {
            let key = self.charter.at(time).key_of(Party::Member(member));
            held.iter().any(|it| Some(it.key) == key)
        })
    }

    /// A connection is that of the key which the charter of this moment gives its member.
    pub fn require_unfrozen_reader(&self, member: MemberId) -> Result<(), Refusal> {
        match self.is_frozen(member, self.now) {
            true => Err(Refusal::Denied(Violation::Frozen)),
            false => Ok(()),
        }
    }

    /// For a part that has passed rule 1, so that each signature on a `change` is another voter's.
    pub fn require_unfrozen_author(
        &self,
        header: &Header,
        change: Option<&Proposal>,
    ) -> Result<(), Violation> {
        if self.is_frozen(header.author(), header.ts()) {
            return Err(Violation::Frozen);
        }
        let Some(change) = change else { return Ok(()) };
        let charter = self.charter.at(header.ts());
        self.require_unfrozen_signers(charter, change)?;
        // A change that keeps the list must pass however many are frozen, since it may replace some of their keys.
        let keeps_voters = change.terms.voters == charter.terms().voters;
        match keeps_voters || self.unfrozen_voters(&change.terms) >= change.terms.threshold.into() {
            true => Ok(()),
            false => Err(Violation::FrozenVoters),
        }
    }

    fn unfrozen_voters(&self, terms: &Terms) -> usize {
        terms
            .voting_members()
            .filter(|(member, it)| !self.revocations.has(*member, &it.key))
            .count()
    }

    fn require_unfrozen_signers(
        &self,
        charter: &Charter,
        change: &Proposal,
    ) -> Result<(), Violation> {
        let counts = |key: &PublicKey| matches!(charter.party(key), Some(Party::Member(it)) if !self.revocations.has(it, key));
        let threshold = charter.terms().threshold.into();
        let (sound, frozen): (Vec<_>, Vec<_>) =
            change.signatures.iter().map(|it| it.key).partition(counts);
        if sound.len() >= threshold {
            return Ok(());
        }
        // Without this, freezes that leave fewer voters than the threshold could never be ended. If they leave none,
        // no one can tell the keys' owners from their thief.
        let unfrozen = self.unfrozen_voters(charter.terms());
        let is_unanimous = unfrozen > 0 && sound.len() == unfrozen;
        let is_replaced = |key: &&PublicKey| change.terms.members.iter().all(|it| it.key != **key);
        match is_unanimous && sound.len() + frozen.iter().filter(is_replaced).count() >= threshold {
            true => Ok(()),
            false => Err(Violation::FrozenSigner),
        }
    }

    /// The first time that a freeze may still matter for, since we vote on none that we have closed.
    pub fn freezes_matter_from(&self) -> Timestamp {
        self.open_from().min(self.now)
    }

    /// Those of the keys that count at `time` or later.
    pub fn revocations_from(&self, time: Timestamp) -> Vec<Revocation> {
        let held = self.revocations.0.values().flatten();
        held.filter(|it| self.charter.member_from(time, &it.key).is_some()).copied().collect()
    }

    /// Holds a genuine revocation for good. The log has it until the store has made a later epoch durable, and with
    /// that its row. The row also goes into backups, and into the seed of a split.
    pub fn keep_revocation(&mut self, member: MemberId, revocation: Revocation) {
        self.effects.log(self.sealed() + 1, WalRecord::Frozen(member, revocation));
        self.effects.sync_log();
        self.replay_revocation(member, revocation);
    }

    pub fn replay_revocation(&mut self, member: MemberId, revocation: Revocation) {
        if !self.revocations.has(member, &revocation.key) {
            self.revocations.0.entry(member).or_default().push(revocation);
            let row = schema::put(schema::revocation(&revocation.key), &(member, revocation));
            self.ledger.write(vec![row]);
        }
    }
}
