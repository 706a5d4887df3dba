//! What the signatures so far add up to, and what each replica may do next.

use ledgerline_protocol::Decision;
use ledgerline_protocol::quorum::{FAULTS, VOUCH};

use super::{Conflict, Entry, FRAIL, Outage, Rules, State, Step, Voting};
use crate::{DECISIONS, HONEST};

/// Whose signatures count.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Speakers {
    /// Everyone's, with the liar's. Safety must hold against this.
    Anyone,
    /// Only those of honest replicas that are up, and still have them. Progress must do with this.
    Dependable,
}

#[derive(Clone, Copy)]
pub(super) struct Shard<'a> {
    pub model: &'a Voting,
    pub state: &'a State,
    pub speakers: Speakers,
}

impl Entry {
    fn voted(&self, vote: Decision) -> bool {
        self.first == Some(vote)
    }

    fn voted_commit(&self) -> bool {
        self.voted(Decision::Commit) || self.late
    }

    /// Whether it has closed the epoch with no lock for the transaction.
    fn can_leave_out(&self) -> bool {
        self.voted(Decision::Abort) && !self.late && self.outcome.is_none()
    }
}

impl Shard<'_> {
    fn rules(&self) -> &Rules {
        &self.model.rules
    }

    pub fn entry(&self, replica: usize, tx: usize) -> &Entry {
        &self.state.replicas[replica].entries[tx]
    }

    fn is_behind_fence(&self, replica: usize, tx: usize) -> Option<bool> {
        match self.model.outage {
            Outage::Wipe { fenced } if replica == FRAIL => Some(tx < fenced),
            _ => None,
        }
    }

    pub fn is_fenced(&self, replica: usize, tx: usize) -> bool {
        self.state.wiped && self.is_behind_fence(replica, tx) == Some(true)
    }

    /// Whether a replica can be expected to act at all.
    pub fn is_up(&self, replica: usize) -> bool {
        match self.model.outage {
            Outage::Sudden => replica != FRAIL || self.speakers == Speakers::Anyone,
            Outage::None | Outage::Wipe { .. } => true,
        }
    }

    /// A fence is after all that its replica signed, so what is beyond it waits for the wipe.
    fn has_reached(&self, replica: usize, tx: usize) -> bool {
        self.state.wiped || self.is_behind_fence(replica, tx) != Some(false)
    }

    pub fn count(&self, tx: usize, signed: impl Fn(&Entry) -> bool) -> usize {
        let signers = (0..HONEST).filter(|replica| signed(self.entry(*replica, tx)));
        match self.speakers {
            Speakers::Anyone => signers.count() + FAULTS,
            Speakers::Dependable => {
                signers.filter(|it| self.is_up(*it) && !self.is_fenced(*it, tx)).count()
            }
        }
    }

    fn aborts(&self, tx: usize) -> usize {
        self.count(tx, |it| it.voted(Decision::Abort))
    }

    pub fn is_justified(&self, tx: usize, decision: Decision) -> bool {
        match decision {
            Decision::Commit => self.count(tx, Entry::voted_commit) >= self.rules().justify_commit,
            Decision::Abort => self.aborts(tx) >= self.rules().justify_abort,
        }
    }

    /// Whether anyone can prove the outcome without the log shard.
    fn is_proved(&self, tx: usize, decision: Decision) -> bool {
        let rules = self.rules();
        let is_fast = |it: &Entry| {
            it.voted(Decision::Commit) || rules.all_votes_are_fast && it.voted_commit()
        };
        self.count(tx, |it| it.outcome == Some(decision)) >= VOUCH
            || match decision {
                Decision::Commit => self.count(tx, is_fast) >= rules.final_commit,
                Decision::Abort => {
                    self.aborts(tx) >= rules.final_abort
                        || self.count(tx, |it| it.reported_without) >= rules.seal
                }
            }
    }

    pub fn is_forgotten(&self, tx: usize) -> bool {
        self.model.forgets_votes && self.state.logged[tx].is_some()
    }

    pub fn is_final(&self, tx: usize, decision: Decision) -> bool {
        self.state.logged[tx] == Some(decision) && self.can_read_log(tx)
            || !self.is_forgotten(tx) && self.is_proved(tx, decision)
    }

    /// The liar's may be one of the four confirmations, so honest replicas have to agree again.
    fn can_read_log(&self, tx: usize) -> bool {
        self.speakers == Speakers::Anyone
            || self.rules().inquiries_start_the_talk
            || DECISIONS.into_iter().any(|decision| self.is_justified(tx, decision))
    }

    /// Whether a replica holds the locks of an undecided transaction.
    pub fn holds(&self, replica: usize, tx: usize) -> bool {
        let (entry, rules) = (self.entry(replica, tx), self.rules());
        if entry.outcome.is_some() {
            false
        } else if self.is_fenced(replica, tx) && !self.is_forgotten(tx) {
            let anyone = Shard { speakers: Speakers::Anyone, ..*self };
            let omissions = anyone.count(tx, |it| it.handed_over_without);
            rules.rejoiner_takes_locks && omissions < rules.hand_over
        } else {
            entry.voted(Decision::Commit) || entry.late && rules.late_votes_take_locks
        }
    }

    fn rivals(&self, tx: usize) -> impl Iterator<Item = usize> {
        (0..self.model.transactions).filter(move |other| *other != tx)
    }

    /// What it read is the newest here, and nothing later has committed.
    fn is_current(&self, replica: usize, tx: usize) -> bool {
        self.rivals(tx).all(|rival| {
            let has_committed = self.entry(replica, rival).outcome == Some(Decision::Commit);
            match self.model.conflict {
                Conflict::Supplies if rival < tx => has_committed,
                Conflict::Precedes if rival < tx => true,
                _ => !has_committed,
            }
        })
    }

    fn is_unlocked(&self, replica: usize, tx: usize) -> bool {
        !self.rivals(tx).any(|rival| self.holds(replica, rival))
    }

    /// Whether this replica can be shown an appeal that it accepts.
    fn is_appealed(&self, replica: usize, tx: usize) -> bool {
        let rules = self.rules();
        let is_struck = rules.hand_over_strikes_votes
            && self.entry(replica, tx).handed_over_without
            && self.speakers == Speakers::Anyone
            && self.entry(FRAIL, tx).voted_commit();
        self.count(tx, Entry::voted_commit) - usize::from(is_struck) >= rules.appeal
            && self.aborts(tx) > 0
    }

    /// Whether a first vote is put off until an earlier rival is decided.
    fn waits(&self, replica: usize, tx: usize) -> bool {
        let held = || self.rivals(tx).filter(|rival| self.holds(replica, *rival));
        let is_turned_away = self.rules().appeals_end_waits
            && held().any(|rival| !self.is_forgotten(rival) && self.is_appealed(replica, rival));
        !is_turned_away && held().any(|rival| rival < tx)
    }

    fn is_marked(&self, replica: usize, tx: usize) -> bool {
        tx == 0 && self.state.replicas[replica].marked
    }

    fn first_votes(&self, replica: usize, tx: usize) -> impl Iterator<Item = Decision> {
        let is_due = self.entry(replica, tx).first.is_none()
            && (self.speakers == Speakers::Anyone || !self.waits(replica, tx));
        let may_commit = is_due
            && self.is_current(replica, tx)
            && self.is_unlocked(replica, tx)
            && !self.is_marked(replica, tx);
        let votes = [(Decision::Commit, may_commit), (Decision::Abort, is_due)];
        votes.into_iter().filter_map(|(vote, is_allowed)| is_allowed.then_some(vote))
    }

    fn may_vote_late(&self, replica: usize, tx: usize) -> bool {
        let (entry, rules) = (self.entry(replica, tx), self.rules());
        let has_standing = match self.is_fenced(replica, tx) {
            true => rules.late_votes_ignore_fence,
            false => entry.voted(Decision::Abort),
        };
        if entry.late || !has_standing {
            return false;
        }
        if let Some(outcome) = entry.outcome {
            return outcome == Decision::Commit;
        }
        self.is_appealed(replica, tx)
            && !(entry.reported_without
                && rules.reports_end_late_votes
                && !self.is_fenced(replica, tx))
            && !(self.is_marked(replica, tx) && rules.marks_bar_late_votes)
            && (self.is_current(replica, tx) || !rules.late_votes_check_versions)
            && (self.is_unlocked(replica, tx) || !rules.late_votes_wait_for_locks)
    }

    /// The replicas that can act on a transaction.
    fn actors(&self, tx: usize) -> impl Iterator<Item = usize> {
        (0..HONEST).filter(move |replica| self.is_up(*replica) && self.has_reached(*replica, tx))
    }

    /// Voting, deciding and learning: what honest replicas have to do sooner or later.
    pub fn duties(&self) -> Vec<Step> {
        let mut steps = Vec::new();
        for tx in 0..self.model.transactions {
            for decision in DECISIONS {
                self.decide(tx, decision, &mut steps);
            }
            for replica in self.actors(tx).filter(|_| !self.is_forgotten(tx)) {
                if !self.is_fenced(replica, tx) {
                    let votes = self.first_votes(replica, tx);
                    steps.extend(votes.map(|vote| Step::Vote { replica, tx, vote }));
                }
                if self.may_vote_late(replica, tx) {
                    steps.push(Step::LateVote { replica, tx });
                }
            }
        }
        steps
    }

    fn decide(&self, tx: usize, decision: Decision, steps: &mut Vec<Step>) {
        let (is_logged, is_final) = (self.state.logged[tx].is_some(), self.is_final(tx, decision));
        // Where votes are forgotten, the register stands in for every kind of proof.
        let needs_logging = is_final && self.model.forgets_votes && !is_logged;
        if needs_logging || !is_logged && self.is_justified(tx, decision) {
            steps.push(Step::Log { tx, decision });
        }
        if is_final && !needs_logging {
            let unaware = self.actors(tx).filter(|it| self.entry(*it, tx).outcome.is_none());
            steps.extend(unaware.map(|replica| Step::Learn { replica, tx, decision }));
        }
    }

    /// Reports and hand-overs that leave a transaction out. One that includes it bars nothing.
    fn omit(&self, tx: usize, steps: &mut Vec<Step>) {
        let has_settled = |it: &Entry| it.voted(Decision::Abort) || it.outcome.is_some();
        let may_report =
            self.model.seals && self.count(tx, has_settled) >= self.rules().settled_before_report;
        for replica in self.actors(tx).filter(|it| !self.is_fenced(*it, tx)) {
            let entry = self.entry(replica, tx);
            if entry.can_leave_out() && may_report && !entry.reported_without {
                steps.push(Step::ReportWithout { replica, tx });
            }
            if entry.can_leave_out() && self.is_fenced(FRAIL, tx) && !entry.handed_over_without {
                steps.push(Step::HandOverWithout { replica, tx });
            }
        }
    }

    fn serve_reader(&self, steps: &mut Vec<Step>) {
        for replica in self.actors(0) {
            let it = &self.state.replicas[replica];
            let has_committed = it.entries[0].outcome == Some(Decision::Commit);
            if !it.cleared && !has_committed && !self.holds(replica, 0) {
                steps.push(Step::ClearReader { replica });
            }
            if it.marked && !self.rules().marks_survive_restarts {
                steps.push(Step::Restart { replica });
            }
        }
    }

    pub fn steps(&self) -> Vec<Step> {
        let mut steps = self.duties();
        for tx in (0..self.model.transactions).filter(|tx| !self.is_forgotten(*tx)) {
            self.omit(tx, &mut steps);
        }
        if self.model.reader {
            self.serve_reader(&mut steps);
        }
        if matches!(self.model.outage, Outage::Wipe { .. }) && !self.state.wiped {
            steps.push(Step::Wipe);
        }
        steps
    }
}
