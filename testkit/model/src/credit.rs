//! Debits of one account that has a credit limit, among one shard's honest replicas.
//!
//! The liar votes for everything, so 3 honest yes votes commit. Replicas hear of commits in any order, or
//! never, and lose their disks in turn. An author may claim to have read any round and any set of debits.
//! Aborts and credits are left out: an abort only uses budget for a while, and a credit only adds to the balance.

use ledgerline_protocol::quorum::{FAULTS, OVERLAP, REPLICAS};

use crate::Model;

const HONEST: usize = REPLICAS - FAULTS;
const DEBITS: usize = 3;

#[derive(Clone, Copy, Debug)]
pub struct Rules {
    /// A replica's budget, in fifths of the headroom.
    pub fifths: u32,
    /// Whether the headroom is as it was when the round began, and not as each replica now sees it.
    pub has_rounds: bool,
    /// Whether a debit reads its round, so that a vote needs that to be current.
    pub reads_round: bool,
    /// Whether a replica that has lost its disk counts the debits that it was handed.
    pub counts_handed_over: bool,
}

impl Rules {
    pub const BUILT: Rules =
        Rules { fifths: 2, has_rounds: true, reads_round: true, counts_handed_over: true };
}

#[derive(Clone, Copy, Debug)]
pub struct Credit {
    pub rules: Rules,
    pub limit: u32,
    /// In the order of their stamps.
    pub amounts: [u32; DEBITS],
}

/// A set of debits.
type Set = u8;

fn members(set: Set) -> impl DoubleEndedIterator<Item = usize> {
    (0..DEBITS).filter(move |debit| set & (1 << debit) != 0)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Form {
    /// It joins the round that this debit began, or the first.
    Joins(Option<usize>),
    /// It begins a round, having read these debits.
    Begins(Set),
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    /// Held, and not known to be committed.
    prepared: Set,
    committed: Set,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    forms: [Option<Form>; DEBITS],
    committed: Set,
    replicas: [Replica; HONEST],
}

#[derive(Debug)]
pub enum Step {
    Send { debit: usize, form: Form },
    Vote { debit: usize, replica: usize },
    Commit { debit: usize },
    Learn { debit: usize, replica: usize },
    LoseDisk { replica: usize },
}

impl State {
    fn begins(&self, debit: usize) -> bool {
        matches!(self.forms[debit], Some(Form::Begins(_)))
    }

    fn has_quorum(&self, debit: usize) -> bool {
        let holders = self.replicas.iter().filter(|replica| replica.prepared & (1 << debit) != 0);
        holders.count() + FAULTS >= OVERLAP
    }
}

impl Credit {
    fn sum(&self, set: Set) -> u32 {
        members(set).map(|debit| self.amounts[debit]).sum()
    }

    /// Rule 1 has an author that begins a round show that its headroom is not below 0.
    fn forms(&self, state: &State, debit: usize) -> Vec<Form> {
        let earlier = state.committed & ((1 << debit) - 1);
        let rounds = members(earlier).filter(|other| state.begins(*other)).map(Some).chain([None]);
        let reads = (0..=earlier).filter(|read| read & !earlier == 0 && self.rules.has_rounds);
        let affordable = reads.filter(|read| self.sum(read | 1 << debit) <= self.limit);
        rounds.map(Form::Joins).chain(affordable.map(Form::Begins)).collect()
    }

    /// Voting rules 3 to 5.
    fn may_hold(&self, state: &State, replica: Replica, debit: usize) -> bool {
        let begun = |set| members(set).filter(|other| state.begins(*other));
        match state.forms[debit] {
            Some(Form::Begins(read)) => replica.prepared == 0 && replica.committed == read,
            Some(Form::Joins(_)) if !self.rules.reads_round => true,
            Some(Form::Joins(round)) => {
                begun(replica.prepared).next().is_none()
                    && begun(replica.committed).next_back() == round
            }
            None => false,
        }
    }

    fn is_covered(&self, state: &State, replica: Replica, debit: usize) -> bool {
        let Some(Form::Joins(round)) = state.forms[debit] else { return true };
        let before = match round.map(|round| (round, state.forms[round])) {
            Some((round, Some(Form::Begins(read)))) => read | 1 << round,
            _ if self.rules.has_rounds => 0,
            _ => replica.committed,
        };
        let budget = self.limit.saturating_sub(self.sum(before)) * self.rules.fifths / 5;
        let known = members((replica.prepared | replica.committed | 1 << debit) & !before);
        let in_round = known.filter(|other| state.forms[*other] == state.forms[debit]);
        in_round.map(|other| self.amounts[other]).sum::<u32>() <= budget
    }

    /// The least that a start leaves it with. Its hand-overs list whatever has a quorum, and its other
    /// votes are out of step from now on.
    fn restarted(&self, state: &State, replica: Replica) -> Replica {
        let is_listed = |it: &usize| state.committed & (1 << it) != 0 || state.has_quorum(*it);
        let prepared = members(replica.prepared).filter(is_listed).map(|it| 1 << it).sum();
        if self.rules.counts_handed_over {
            Replica { prepared, ..replica }
        } else {
            Replica::default()
        }
    }
}

impl Model for Credit {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State) -> Vec<(Step, State)> {
        let mut steps = Vec::new();
        let mut step = |step, change: &dyn Fn(&mut State)| {
            let mut next = state.clone();
            change(&mut next);
            steps.push((step, next));
        };
        for (debit, bit) in (0..DEBITS).map(|debit| (debit, 1 << debit)) {
            for form in
                self.forms(state, debit).into_iter().filter(|_| state.forms[debit].is_none())
            {
                step(Step::Send { debit, form }, &|next| next.forms[debit] = Some(form));
            }
            let is_committed = state.committed & bit != 0;
            if !is_committed && state.has_quorum(debit) {
                step(Step::Commit { debit }, &|next| next.committed |= bit);
            }
            for (replica, it) in state.replicas.into_iter().enumerate() {
                if is_committed && it.committed & bit == 0 {
                    let learned =
                        Replica { prepared: it.prepared & !bit, committed: it.committed | bit };
                    step(Step::Learn { debit, replica }, &|next| next.replicas[replica] = learned);
                }
                if is_committed || it.prepared & bit != 0 {
                    continue;
                }
                if self.may_hold(state, it, debit) && self.is_covered(state, it, debit) {
                    step(Step::Vote { debit, replica }, &|next| {
                        next.replicas[replica].prepared |= bit
                    });
                }
            }
        }
        for (replica, it) in state.replicas.into_iter().enumerate() {
            let restarted = self.restarted(state, it);
            step(Step::LoseDisk { replica }, &|next| next.replicas[replica] = restarted);
        }
        steps
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        (self.sum(state.committed) > self.limit).then_some("the account is past its limit")
    }

    fn representative(&self, mut state: State) -> State {
        state.replicas.sort_unstable();
        state
    }
}
