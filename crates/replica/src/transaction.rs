//! What a replica holds about one transaction, from first hearing of it until its epoch is applied.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::{
    Address, Decision, Epoch, Header, Justification, Justified, Part, Reason, ReplicaId, Stamp,
    Statement, Timestamp, View,
};
use smallvec::SmallVec;

use crate::blaming::Testimony;
use crate::claims::{Handles, Hold};
use crate::peers::BySeat;
use crate::record::{Fact, Name, Record};
use crate::{Replica, Store, budgets};

/// The most connections that wait for one answer. Anyone beyond them asks again.
const ASKERS: usize = 8;

/// Nearly always just the author.
type Askers = SmallVec<[Address; 1]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Vote {
    Commit,
    Abort(Reason),
}

impl Vote {
    pub fn into_parts(self) -> (Decision, Option<Reason>) {
        match self {
            Vote::Commit => (Decision::Commit, None),
            Vote::Abort(reason) => (Decision::Abort, Some(reason)),
        }
    }
}

/// Where a replica of the log shard stands.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Stance {
    pub view: View,
    /// The decision that it held on entering the view.
    pub entered_with: Decision,
    pub acked: Option<Decision>,
}

impl Stance {
    pub fn decision(self) -> Decision {
        self.acked.unwrap_or(self.entered_with)
    }

    pub fn ack(self, stamp: Stamp) -> Option<Statement> {
        self.acked.map(|decision| Statement::Ack { stamp, view: self.view, decision })
    }

    pub fn view_change(self, stamp: Stamp) -> Option<Statement> {
        let Stance { view, entered_with: decision, .. } = self;
        (view > 0).then_some(Statement::ViewChange { stamp, view, decision })
    }
}

/// The encoded fields are those that the log can rebuild, which is all that spilling has to keep.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Transaction {
    pub header: Header,
    pub part: Option<Arc<Part>>,
    pub part_logged: bool,
    pub vote: Option<Vote>,
    /// A peer listed it in a hand-over, so it is held in place of a vote that we may have lost.
    pub handed_over: bool,
    pub stance: Option<Stance>,
    pub outcome: Option<Decision>,
    /// Its part's [`budgets::weight`].
    #[borsh(skip)]
    pub weight: usize,
    /// Whether its author has told us the outcome.
    #[borsh(skip)]
    pub announced: bool,
    /// The peers that have told us the outcome, and so need no help in reaching it.
    #[borsh(skip)]
    pub known_to: BySeat<bool>,
    #[borsh(skip)]
    pub hold: Hold,
    #[borsh(skip)]
    pub handles: Handles,
    #[borsh(skip)]
    pub pending: Pending,
}

/// What matters only until the transaction is decided.
#[derive(Default)]
pub(crate) struct Pending {
    /// Who is waiting for our vote, and for our ack.
    pub vote_askers: Askers,
    pub ack_askers: Askers,
    /// The first justified decision that we were shown, and its votes if they were signed.
    pub justified: Option<Justified>,
    pub justification: Option<Box<Justification>>,
    /// Whether its author's budget is paying for it.
    pub charged: bool,
    /// Whether it is to get an abort vote: its author has withdrawn it, or was not trusted with a key.
    pub is_dismissed: bool,
    /// Whether we have asked our peers for a version that it read.
    pub waited_for_version: bool,
    /// The transaction that it is queued behind.
    pub waits_for: Option<Stamp>,
    pub prepared_at: Option<Timestamp>,
    /// When we first set about finishing it.
    pub chased_at: Option<Timestamp>,
    /// What replicas have told our finisher of why they have not voted.
    pub testimonies: Vec<(ReplicaId, Testimony)>,
    /// Since when it has been in the way of another member.
    pub blocking_since: Option<Timestamp>,
}

pub(crate) fn add_asker(askers: &mut Askers, asker: Address) {
    if askers.len() < ASKERS && !askers.contains(&asker) {
        askers.push(asker);
    }
}

impl Transaction {
    fn new(header: Header) -> Transaction {
        Transaction {
            header,
            part: None,
            part_logged: false,
            vote: None,
            handed_over: false,
            stance: None,
            outcome: None,
            weight: 0,
            announced: false,
            known_to: BySeat::default(),
            hold: Hold::None,
            handles: Handles::default(),
            pending: Pending::default(),
        }
    }

    /// The hold on its keys that follows from what is known of it.
    pub fn due_hold(&self) -> Hold {
        match (self.outcome, self.vote) {
            _ if self.part.is_none() => Hold::None,
            (Some(Decision::Commit), _) => Hold::Committed,
            (Some(Decision::Abort), _) => Hold::None,
            (None, _) if self.handed_over => Hold::Prepared,
            (None, Some(Vote::Commit)) => Hold::Prepared,
            (None, Some(Vote::Abort(_))) => Hold::None,
            (None, None) => self.hold,
        }
    }

    /// Every fact that it has is in the log, and the first of them with the header.
    fn name_in_log(&self) -> Name {
        let Transaction { vote, handed_over, stance, outcome, .. } = self;
        if vote.is_some() || *handed_over || stance.is_some() || outcome.is_some() {
            Name::Stamp(self.header.stamp())
        } else {
            Name::Header(self.header.clone())
        }
    }

    pub fn outcome_statement(&self) -> Option<Statement> {
        self.outcome.map(|decision| Statement::Outcome { stamp: self.header.stamp(), decision })
    }

    pub fn is_committed(&self) -> bool {
        self.outcome == Some(Decision::Commit)
    }

    pub fn lacks_committed_part(&self) -> bool {
        self.is_committed() && self.part.is_none()
    }
}

impl<S: Store> Replica<S> {
    pub(crate) fn epoch_of(&self, stamp: Stamp) -> Epoch {
        self.charter.epoch_of(stamp.ts)
    }

    /// The stamps of the epochs from `first` through `last`.
    pub(crate) fn stamps(&self, first: Epoch, last: Epoch) -> Range<Stamp> {
        let after = |epoch| Stamp { ts: self.charter.end_of(epoch), id: Default::default() };
        after(first - 1)..after(last.max(first - 1))
    }

    /// What we know of a transaction, brought back into memory if it was spilled.
    pub(crate) fn find(&mut self, stamp: Stamp) -> Option<&mut Transaction> {
        self.restore(stamp);
        self.transactions.get_mut(&stamp)
    }

    pub(crate) fn find_or_add(&mut self, header: &Header) -> &mut Transaction {
        self.restore(header.stamp());
        self.transactions.get_or_add(header.stamp(), || Transaction::new(header.clone()))
    }

    /// Gives a transaction its part, unless it has it.
    pub(crate) fn keep_part(&mut self, header: &Header, part: Arc<Part>) {
        let transaction = self.find_or_add(header);
        if transaction.part.is_none() {
            let weight = budgets::weight(&part);
            (transaction.part, transaction.weight) = (Some(part), weight);
            self.budgets.hold(header, weight);
        }
    }

    /// Logs a fact, and acts on it. Every durable change to a transaction goes through here.
    pub(crate) fn record(&mut self, header: &Header, fact: Fact) {
        let needs_part = matches!(
            fact,
            Fact::Voted(Vote::Commit) | Fact::HandedOver | Fact::Outcome(Decision::Commit)
        );
        let transaction = self.find_or_add(header);
        let part = transaction.part.clone().filter(|_| needs_part && !transaction.part_logged);
        transaction.part_logged |= part.is_some();
        let record = Record::Transaction { name: transaction.name_in_log(), part, fact };
        self.effects.log(self.epoch_of(header.stamp()), &record);
        self.absorb(header, fact);
    }

    /// Acts on a fact that is new, or is being replayed from the log.
    pub(crate) fn absorb(&mut self, header: &Header, fact: Fact) {
        let stamp = header.stamp();
        let transaction = self.find_or_add(header);
        match fact {
            Fact::Voted(vote) => transaction.vote = Some(vote),
            Fact::HandedOver => transaction.handed_over = true,
            Fact::Stance(stance) => transaction.stance = Some(stance),
            Fact::Outcome(decision) => transaction.outcome = Some(decision),
        }
        let hold = transaction.due_hold();
        if hold == Hold::Prepared || transaction.lacks_committed_part() {
            self.unsettled.insert(stamp);
        } else {
            self.unsettled.remove(&stamp);
        }
        if matches!(fact, Fact::Outcome(Decision::Commit)) {
            self.sealing.recount(self.charter.epoch_of(stamp.ts));
        }
        self.set_hold(stamp, hold);
    }

    /// Changes a transaction's hold on its keys, and wakes whoever that lets through.
    pub(crate) fn set_hold(&mut self, stamp: Stamp, hold: Hold) {
        let transaction = self.transactions.get_mut(&stamp).expect("only a known one has a hold");
        let before = std::mem::replace(&mut transaction.hold, hold);
        let Some(part) = transaction.part.as_ref().filter(|_| before != hold) else { return };
        self.ledger.claims.change(stamp, part, &mut transaction.handles, before, hold);
        self.amending.note_hold(stamp, part, hold);
        if matches!(hold, Hold::None | Hold::Committed) {
            self.wake_waiters(stamp);
            self.release_reads(stamp);
        }
    }

    /// Takes a transaction, and all that hangs on it, out of memory.
    pub(crate) fn evict(&mut self, stamp: Stamp) -> Box<Transaction> {
        self.stop_chasing(stamp);
        self.refund(stamp);
        self.set_hold(stamp, Hold::None);
        self.unsettled.remove(&stamp);
        self.fallbacks.remove(&stamp);
        let transaction = self.transactions.remove(&stamp).expect("only a known one is evicted");
        if transaction.part.is_some() {
            self.budgets.release(&transaction.header, transaction.weight);
        }
        transaction
    }

    /// Gives an author back what a transaction took of its budget.
    pub(crate) fn refund(&mut self, stamp: Stamp) {
        let transaction = self.transactions.get_mut(&stamp).expect("only a known one is charged");
        if std::mem::take(&mut transaction.pending.charged) {
            self.budgets.refund(&transaction.header, self.me.shard, transaction.weight);
        }
    }
}
