//! What a replica has said and heard of one part in this start. It is spilled, but never logged.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::{Reason, Seat, Step, Timestamp};

use super::Words;
use crate::safety::rounds::Claim;

/// Times are by our own clock.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Talk {
    /// Which of this process's starts `said` belongs to.
    pub(super) start: u32,
    /// Our last statement.
    pub(super) said: Option<Claim>,
    /// When we last sent it, and when we last did so other than in answer to a peer.
    pub sent_at: Timestamp,
    pub repeated_at: Timestamp,
    pub voted_yes_at: Option<Timestamp>,
    /// Each replica's newest vote and ack, our own included, until there is a verdict.
    pub votes: Words,
    pub acks: Words,
    /// The version of the charter whose keys those were checked against.
    pub heard_under: u32,
    /// Why each replica that gave a reason voted no.
    pub reasons: Vec<(Seat, Reason)>,
    /// When we got the newest certificate.
    pub certified_at: Timestamp,
    /// When we first showed one to every peer that might lack it.
    pub shown_at: Option<Timestamp>,
    /// When a second peer had voted yes.
    pub vouched_at: Option<Timestamp>,
    /// When an author or an inquirer last asked.
    pub asked_at: Option<Timestamp>,
    /// When the part was first named to us: by an asker, or by a peer that holds it or repeats.
    pub named_at: Option<Timestamp>,
    /// The peer that has paid for this entry, and whether it claimed to hold the part.
    pub paid_by: Option<(Seat, bool)>,
    /// Whether the verdict has come, and those who were waiting have yet to be told.
    pub owes_verdict: bool,
    /// When its timer is set for.
    pub wakes_at: Option<Timestamp>,
}

impl Talk {
    pub fn said(&self) -> Option<Claim> {
        self.said
    }

    pub fn words(&mut self, step: Step) -> &mut Words {
        match step {
            Step::Vote => &mut self.votes,
            Step::Ack => &mut self.acks,
        }
    }

    pub fn forget_words(&mut self) {
        (self.votes, self.acks) = Default::default();
    }

    /// Whether any replica has been heard in a round after the first.
    pub fn is_split(&self) -> bool {
        self.votes.in_later_rounds() + self.acks.in_later_rounds() > 0
    }

    pub fn reason_of(&self, seat: Seat) -> Option<Reason> {
        self.reasons.iter().find(|(voter, _)| *voter == seat).map(|(_, reason)| *reason)
    }

    /// Keeps each replica's first.
    pub fn note_reason(&mut self, seat: Seat, reason: Reason) {
        if self.reason_of(seat).is_none() {
            self.reasons.push((seat, reason));
        }
    }
}
