//! What a replica holds about one transaction.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::quorum::VOUCH;
use ledgerline_protocol::{
    Address, Decision, Header, Justification, Justified, Listed, Part, Poll, Position, ReplicaId,
    ShardId, Stamp, Statement, Stranded, Strength, Timestamp, VoteKind,
};
use smallvec::SmallVec;

use crate::admit::{Charge, Tab, weight};
use crate::context::Context;
use crate::io::BySeat;
use crate::safety::txn_state::TxnState;
use crate::safety::vote_rules::{Lock, Verdict};
use crate::state::Handle;

/// The most connections of its author's that wait for one answer, and the most of all other members'. Anyone
/// beyond them asks again. Replicas are few, and no one can crowd them out.
const ASKERS: usize = 8;

/// Nearly always just the author.
pub(crate) type Askers = SmallVec<[Address; 1]>;

/// The encoded fields are those that the log can rebuild, which is all that spilling has to keep.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Transaction {
    pub(crate) header: Header,
    pub(crate) part: Option<Arc<Part>>,
    pub(crate) part_logged: bool,
    /// Our position when its last fact was logged, unless that has been read back from a disk.
    #[borsh(skip)]
    pub(crate) logged_after: Option<Position>,
    pub(crate) state: TxnState,
    /// What it takes of its author's room. Nothing, if anyone could have made it up.
    #[borsh(skip)]
    pub(crate) charge: Charge,
    /// The peers that have told us the outcome, and so need no help in reaching it.
    #[borsh(skip)]
    pub(crate) known_to: BySeat<bool>,
    #[borsh(skip)]
    pub(crate) lock: Lock,
    #[borsh(skip)]
    pub(crate) handle: Handle,
    #[borsh(skip)]
    pub(crate) pending: Pending,
}

/// What matters only until the transaction is decided.
#[derive(Default)]
pub(crate) struct Pending {
    /// Who is waiting for our vote, and for our confirmations.
    pub vote_askers: Askers,
    pub confirmation_askers: Askers,
    /// The first justified decision that we were shown, and its votes if they were signed.
    pub justified: Option<Justified>,
    pub justification: Option<Box<Justification>>,
    /// If that is a narrow abort: until when we put off our ack, and look for commit votes.
    pub looks_until: Option<Timestamp>,
    /// Whether a replica has paid for us to finish it, although we do not hold it.
    pub is_looked_into: bool,
    pub tab: Tab,
    /// Kept, since a part that has to wait is judged again and again.
    pub verdict: Option<Verdict>,
    /// Whether the policy has put off its vote.
    pub is_held_back: bool,
    /// Whether it has ever done so because the author is overdrawn.
    pub was_deferred: bool,
    /// Whether its author has asked for an abort vote.
    pub is_withdrawn: bool,
    /// The last writer of a version that it read for which we have asked our peers.
    pub awaited_writer: Option<Stamp>,
    /// The votes that our finishers have heard, unverified. They serve only to tell operators.
    pub votes_heard: BTreeSet<(ReplicaId, VoteKind)>,
}

pub(crate) fn add_asker(askers: &mut Askers, asker: Address, header: &Header) {
    let rivals = |it: &Address| match it {
        Address::Member { member, .. } => Some(*member == header.author()),
        Address::Replica(_) => None,
    };
    let is_full = || askers.iter().filter(|it| rivals(it) == rivals(&asker)).count() >= ASKERS;
    if !askers.contains(&asker) && (rivals(&asker).is_none() || !is_full()) {
        askers.push(asker);
    }
}

/// Whether they include an honest replica.
pub(crate) fn has_honest_replica(askers: &Askers) -> bool {
    let shards = askers.iter().filter_map(|asker| match asker {
        Address::Replica(replica) => Some(replica.shard),
        Address::Member { .. } => None,
    });
    shards.clone().any(|shard| shards.clone().filter(|other| *other == shard).count() >= VOUCH)
}

impl Transaction {
    pub(crate) fn new(header: Header) -> Transaction {
        Transaction {
            header,
            part: None,
            part_logged: false,
            logged_after: None,
            state: TxnState::default(),
            charge: Charge::default(),
            known_to: BySeat::default(),
            lock: Lock::None,
            handle: Handle::default(),
            pending: Pending::default(),
        }
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    pub fn lock(&self) -> Lock {
        self.lock
    }

    pub fn logged_after(&self) -> Option<Position> {
        self.logged_after
    }

    pub fn is_committed(&self) -> bool {
        self.state.outcome() == Some(Decision::Commit)
    }

    pub fn committed_part(&self) -> Option<&Part> {
        self.part.as_deref().filter(|_| self.is_committed())
    }

    pub fn lacks_committed_part(&self) -> bool {
        self.is_committed() && self.part.is_none()
    }

    /// Whether it holds its keys, and cannot be finished for now.
    pub fn is_stuck(&self) -> bool {
        self.pending.tab.is_stuck()
    }

    pub(crate) fn as_stranded(&self) -> Stranded {
        let heard = &self.pending.votes_heard;
        let falls_short = |shard: &ShardId| {
            let votes = heard.iter().filter(|(voter, _)| voter.shard == *shard);
            let poll = Poll::new(&self.header, votes.map(|(voter, kind)| (voter.seat, *kind)));
            self.is_stuck() && !poll.supports(Decision::Commit, Strength::Justified)
        };
        let voters = self.header.shards().filter(falls_short).flat_map(ShardId::replicas);
        let awaited = voters.filter(|it| heard.iter().all(|(voter, _)| voter != it)).collect();
        Stranded { header: self.header.clone(), awaited }
    }

    /// Charges its author for what it now takes in memory.
    pub(crate) fn weigh(&mut self, cx: &mut Context) {
        let charge =
            Charge { bytes: weight(self.part.as_deref()), is_committed: self.is_committed() };
        cx.policy.reweigh(
            self.header.author(),
            std::mem::replace(&mut self.charge, charge),
            charge,
        );
    }

    /// Frees the room of a part that holds no key. Should it commit after all, peers have it.
    pub(crate) fn drop_part(&mut self, cx: &mut Context) {
        assert_eq!(self.lock, Lock::None, "its locks are found by its part");
        if self.part.take().is_some() {
            self.weigh(cx);
        }
    }

    /// Whoever is still waiting for our vote or our confirmation.
    pub fn askers(&self) -> impl Iterator<Item = Address> {
        self.pending.vote_askers.iter().chain(&self.pending.confirmation_askers).copied()
    }

    /// What a hand-over says of it, if anything.
    pub fn listed(&self) -> Option<Listed> {
        let lock =
            Some(self.due_lock()).filter(|it| matches!(it, Lock::Prepared | Lock::Committed))?;
        let (header, part) = (self.header.clone(), self.part.clone()?);
        Some(Listed { header, part, committed: lock == Lock::Committed })
    }

    /// The lock on its keys that follows from what is known of it.
    pub(crate) fn due_lock(&self) -> Lock {
        if self.part.is_none() { Lock::None } else { self.state.lock().unwrap_or(self.lock) }
    }

    pub(crate) fn outcome_statement(&self) -> Option<Statement> {
        let stamp = self.header.stamp();
        self.state.outcome().map(|decision| Statement::Outcome { stamp, decision })
    }
}
