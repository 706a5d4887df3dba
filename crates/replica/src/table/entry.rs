//! What a replica holds about one transaction.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::{
    Certificate, Decision, Header, Part, Stamp, Statement, Timestamp, Verdict,
};

use super::entries::VACANT;
use super::{Askers, PendingBox, Proofs, Talk};
use crate::admit::{Charge, TRANSACTION_BYTES, weight};
use crate::context::Context;
use crate::safety::rounds::Rounds;
use crate::safety::txn_state::TxnState;
use crate::safety::vote_rules::Lock;
use crate::state;

/// The encoded fields are those that spilling keeps.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    pub stamp: Stamp,
    #[borsh(skip)]
    pub(super) serial: u32,
    /// Votes and acks name bare stamps. A header is kept only if it names this shard.
    pub header: Option<Header>,
    /// It is spilled beside these, so that its documents can lie apart.
    #[borsh(skip)]
    pub part: Option<Arc<Part>>,
    pub(super) header_logged: bool,
    pub(super) part_logged: bool,
    pub(super) state: TxnState,
    /// The acks of its verdict, or until then the votes of its certificate.
    pub(super) proofs: Option<Proofs>,
    pub talk: Talk,
    pub askers: Askers,
    /// Whether peers have voted yes a wait ago, so that a part which has not come is to be fetched.
    pub wants_part: bool,
    /// What it takes of its author's room. Nothing, if anyone could have made it up.
    #[borsh(skip)]
    pub charge: Charge,
    #[borsh(skip)]
    pub lock: Lock,
    #[borsh(skip)]
    pub(super) locks: state::Handle,
    #[borsh(skip)]
    pub pending: PendingBox,
    /// Whether the table lists it as unsettled.
    #[borsh(skip)]
    pub(super) is_unsettled: bool,
    /// Whether it is in the queue of each stage.
    #[borsh(skip)]
    pub(super) is_queued: [bool; 2],
}

const _: () = assert!(size_of::<Entry>() <= TRANSACTION_BYTES / 2);

impl Entry {
    pub(super) fn vacant() -> Entry {
        Entry::new(Stamp::default(), 0)
    }

    /// In the process's `start` of this number.
    pub(super) fn new(stamp: Stamp, start: u32) -> Entry {
        Entry {
            stamp,
            serial: VACANT,
            header: None,
            part: None,
            header_logged: false,
            part_logged: false,
            state: TxnState::default(),
            proofs: None,
            talk: Talk { start, ..Talk::default() },
            askers: Askers::default(),
            wants_part: false,
            charge: Charge::default(),
            lock: Lock::None,
            locks: state::Handle::default(),
            pending: PendingBox::default(),
            is_unsettled: false,
            is_queued: [false; 2],
        }
    }

    /// Of an entry that has a part or an outcome, or that someone has asked about.
    pub fn header(&self) -> &Header {
        self.header.as_ref().expect("the header comes with the part, the outcome or the question")
    }

    pub fn state(&self) -> &TxnState {
        &self.state
    }

    pub fn rounds(&self) -> Rounds {
        self.state.rounds()
    }

    /// Whether we have neither voted nor held the part, and have no certificate, verdict or outcome.
    pub fn may_vote(&self) -> bool {
        self.state.is_blank()
    }

    /// Whether the part locks its keys, and has no outcome.
    pub fn is_held(&self) -> bool {
        self.state.is_held()
    }

    /// The newest certificate. It is not kept beside a verdict.
    pub fn certificate(&self) -> Option<Certificate> {
        let round = self.rounds().cert().filter(|_| self.state.verdict().is_none())?;
        Some(Certificate { round, votes: self.proofs.as_ref()?.signatures() })
    }

    pub fn verdict(&self) -> Option<Verdict> {
        let round = self.state.verdict()?;
        Some(Verdict { round, acks: self.proofs.as_ref()?.signatures() })
    }

    /// When agreeing is to look at it again.
    pub fn alarm(&self) -> Option<Timestamp> {
        self.talk.wakes_at.filter(|_| self.state.verdict().is_none())
    }

    /// What the shard's verdict is for.
    pub fn verdict_says(&self) -> Option<Decision> {
        self.state.verdict().map(Decision::of_round)
    }

    pub fn outcome(&self) -> Option<Decision> {
        self.state.outcome()
    }

    pub fn outcome_statement(&self) -> Option<Statement> {
        self.outcome().map(|decision| Statement::Outcome { stamp: self.stamp, decision })
    }

    pub fn is_committed(&self) -> bool {
        self.outcome() == Some(Decision::Commit)
    }

    pub fn committed_part(&self) -> Option<&Part> {
        self.part.as_deref().filter(|_| self.is_committed())
    }

    pub fn lacks_committed_part(&self) -> bool {
        self.is_committed() && self.part.is_none()
    }

    /// Whether it holds its keys, and cannot be finished for now.
    pub fn is_stuck(&self) -> bool {
        self.pending.usage.is_stuck()
    }

    /// Charges its author for what it now takes in memory.
    pub fn weigh(&mut self, cx: &mut Context) {
        self.recharge(cx, Charge { bytes: weight(self.part.as_deref()), ..self.charge });
    }

    /// Adds to its author's quota, until it leaves memory.
    pub fn earn(&mut self, cx: &mut Context) {
        self.recharge(cx, Charge { earns: true, ..self.charge });
    }

    fn recharge(&mut self, cx: &mut Context, charge: Charge) {
        let before = std::mem::replace(&mut self.charge, charge);
        cx.policy.reweigh(self.header(), before, charge);
    }

    /// Frees the room of a part that holds no key. Should it commit after all, peers have it.
    pub fn drop_part(&mut self, cx: &mut Context) {
        assert_eq!(self.lock, Lock::None, "its locks are found by its part");
        self.pending.descriptor = None;
        if self.part.take().is_some() {
            self.weigh(cx);
        }
    }

    /// The lock on its keys that follows from what is known of it.
    pub(super) fn due_lock(&self) -> Lock {
        if self.part.is_none() { Lock::None } else { self.state.lock().unwrap_or(self.lock) }
    }
}
