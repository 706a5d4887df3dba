//! An entry's way through the rounds. `safety/rounds.rs` says what is allowed, and the stages say when.

use ledgerline_protocol::{Certificate, Reason, Round, Said, Step, Verdict, Verified};

use super::{Handle, Proofs, Stage, Table};
use crate::context::Context;
use crate::io::Event;
use crate::safety::rounds::{Claim, Rounds};
use crate::safety::txn_state::Fact;
use crate::safety::vote_rules::Ballot;

impl Table {
    /// Casts our vote of round 0, or gives that round up. The entry [may vote](super::Entry::may_vote).
    pub fn cast(&mut self, cx: &mut Context, handle: Handle, vote: Result<Ballot, Reason>) {
        assert!(self[handle].may_vote(), "it is too late for a first vote");
        match vote {
            Ok(_) => {
                cx.events.note(Event::VotedCommit);
                let talk = &mut self[handle].talk;
                (talk.said, talk.voted_yes_at) = (Some(Claim::Vote(0)), Some(cx.now));
                self.hold(cx, handle);
                self.say(cx, handle, Claim::Vote(0));
            }
            Err(reason) => self.give_up(cx, handle, Some(reason)),
        }
        self.wake(Stage::Agree, handle);
    }

    /// Gives up the round after the entry's certificate, unless we have left that.
    pub fn give_up(&mut self, cx: &mut Context, handle: Handle, reason: Option<Reason>) {
        let mut rounds = self[handle].rounds();
        let Some(claim) = rounds.give_up() else { return };
        cx.events.note(match claim {
            Claim::Vote(1) if self[handle].talk.said.is_none() => Event::VotedAbort,
            Claim::Vote(1) => Event::GaveUpAfterYes,
            _ => Event::GaveUpLaterRound,
        });
        if let Some(reason) = reason {
            self[handle].talk.note_reason(cx.me.seat, reason);
        }
        self.record(cx, handle, Fact::rounds(rounds));
        self.say(cx, handle, claim);
    }

    /// Acks the round of the entry's certificate, unless we have left that. Says which round it was.
    pub fn ack(&mut self, cx: &mut Context, handle: Handle) -> Option<Round> {
        let mut rounds = self[handle].rounds();
        let claim = rounds.ack()?;
        self.record(cx, handle, Fact::rounds(rounds));
        self.say(cx, handle, claim);
        rounds.cert()
    }

    fn say(&mut self, cx: &Context, handle: Handle, claim: Claim) {
        let talk = &mut self[handle].talk;
        (talk.said, talk.repeated_at) = (Some(claim), cx.now);
        self.send_said(cx, handle, false);
    }

    /// Puts our last statement of this start, if we have made one, in the next batch.
    pub fn send_said(&mut self, cx: &Context, handle: Handle, is_repeat: bool) {
        let entry = &mut self[handle];
        let (step, round) = match entry.talk.said {
            None => return,
            Some(Claim::Vote(round)) => (Step::Vote, round),
            Some(Claim::Ack(round)) => (Step::Ack, round),
        };
        entry.talk.sent_at = cx.now;
        let (stamp, reason) = (entry.stamp, entry.talk.reason_of(cx.me.seat));
        let is_held = entry.is_held();
        self.unsent.push(Said { stamp, round, step, reason, is_held, is_repeat });
    }

    /// Stores a newer certificate, if the votes that were heard make one. Says whether they do.
    pub fn count_votes(&mut self, cx: &mut Context, handle: Handle) -> bool {
        let entry = &self[handle];
        let found = entry.talk.votes.quorum(entry.rounds().cert());
        found.is_some_and(|(round, proofs)| self.certify(cx, handle, round, proofs))
    }

    /// Stores the verdict, if the acks that were heard make one. Says whether they do.
    pub fn count_acks(&mut self, cx: &mut Context, handle: Handle) -> bool {
        let found = self[handle].talk.acks.quorum(None);
        found.is_some_and(|(round, proofs)| self.conclude(cx, handle, round, proofs))
    }

    /// Stores a certificate that was verified for this entry, and says whether it is news.
    pub fn keep_certificate(
        &mut self,
        cx: &mut Context,
        handle: Handle,
        certificate: &Verified<Certificate>,
    ) -> bool {
        self.certify(cx, handle, certificate.round, Proofs::among(&certificate.votes))
    }

    /// Stores a verdict that was verified for this entry, and says whether it is news.
    pub fn keep_verdict(
        &mut self,
        cx: &mut Context,
        handle: Handle,
        verdict: &Verified<Verdict>,
    ) -> bool {
        self.wake(Stage::Agree, handle);
        self.conclude(cx, handle, verdict.round, Proofs::among(&verdict.acks))
    }

    fn certify(&mut self, cx: &mut Context, handle: Handle, round: Round, votes: Proofs) -> bool {
        let mut rounds = self[handle].rounds();
        let is_news = self[handle].state.verdict().is_none() && rounds.certify(round);
        if is_news {
            self[handle].talk.certified_at = cx.now;
            self.record_with(cx, handle, Fact::rounds(rounds), Some(votes));
        }
        is_news
    }

    fn conclude(&mut self, cx: &mut Context, handle: Handle, round: Round, acks: Proofs) -> bool {
        let is_news = self[handle].state.verdict().is_none();
        if is_news {
            if round > 1 {
                cx.events.note(Event::LateVerdict);
            }
            self.record_with(cx, handle, Fact::verdict(round), Some(acks));
            let talk = &mut self[handle].talk;
            talk.forget_words();
            talk.owes_verdict = true;
            self.wake(Stage::Resolve, handle);
        }
        is_news
    }

    fn change_rounds(
        &mut self,
        cx: &mut Context,
        handle: Handle,
        change: impl FnOnce(&mut Rounds),
    ) {
        let mut rounds = self[handle].rounds();
        change(&mut rounds);
        if rounds != self[handle].rounds() && self[handle].state.verdict().is_none() {
            self.record(cx, handle, Fact::rounds(rounds));
        }
    }

    /// Ends a start: nothing that an earlier one said is ever repeated, and each entry gives up the round
    /// after its certificate. One that is spilled does so when it comes back, before anything else.
    pub fn resume(&mut self, cx: &mut Context) {
        self.starts += 1;
        self.unsent.clear();
        for handle in self.entries.list(..) {
            self.resume_entry(cx, handle);
        }
    }

    pub(super) fn resume_entry(&mut self, cx: &mut Context, handle: Handle) {
        let start = self.starts;
        let entry = &mut self[handle];
        if entry.talk.start == start {
            return;
        }
        (entry.talk.start, entry.talk.said, entry.talk.voted_yes_at) = (start, None, None);
        if entry.state.verdict().is_none() && entry.state.has_taken_part() {
            let mut said = None;
            self.change_rounds(cx, handle, |rounds| said = Some(rounds.resume()));
            self[handle].talk.said = said;
        }
        self.wake(Stage::Agree, handle);
        self.wake(Stage::Resolve, handle);
    }
}
