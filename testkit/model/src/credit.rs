//! Debits of one account that has a credit limit, among one shard's honest replicas.
//!
//! The liar votes for everything, so 2 first votes allow a late vote and 3 holders commit. Replicas
//! hear of commits in any order, or never. An author may claim to have read any round and any set of
//! debits. Aborts and credits are left out: an abort only uses budget for a while, and a credit only
//! adds to the balance.

use crate::{HONEST, Model};

const DEBITS: usize = 3;

#[derive(Clone, Copy, Debug)]
pub struct Rules {
    /// A replica's budget, in fifths of the headroom.
    pub fifths: u32,
    /// Whether the headroom is as it was when the round began, and not as each replica now sees it.
    pub has_rounds: bool,
    /// Whether a debit reads its round, so that even a late vote needs that to be current.
    pub reads_round: bool,
    pub late_votes_need_budget: bool,
}

impl Rules {
    pub const BUILT: Rules =
        Rules { fifths: 2, has_rounds: true, reads_round: true, late_votes_need_budget: false };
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
    first: Set,
    /// Prepared by a first vote or a late one, and not known to be committed.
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
    FirstVote { debit: usize, replica: usize },
    LateVote { debit: usize, replica: usize },
    Commit { debit: usize },
    Learn { debit: usize, replica: usize },
}

impl State {
    fn begins(&self, debit: usize) -> bool {
        matches!(self.forms[debit], Some(Form::Begins(_)))
    }

    fn count(&self, debit: usize, set: impl Fn(&Replica) -> Set) -> usize {
        self.replicas.iter().filter(|replica| set(replica) & (1 << debit) != 0).count()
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
    fn may_hold(&self, state: &State, replica: Replica, debit: usize, is_late: bool) -> bool {
        let begun = |set| members(set).filter(|other| state.begins(*other));
        match state.forms[debit] {
            Some(Form::Begins(read)) => replica.prepared == 0 && replica.committed == read,
            Some(Form::Joins(_)) if is_late && !self.rules.reads_round => true,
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
        self.sum((replica.prepared | replica.committed | 1 << debit) & !before) <= budget
    }

    fn may_vote_late(&self, state: &State, replica: Replica, debit: usize) -> bool {
        self.may_hold(state, replica, debit, true)
            && (!self.rules.late_votes_need_budget || self.is_covered(state, replica, debit))
    }

    /// With 3 honest first votes beside a silent liar it cannot abort, so another replica must come to
    /// vote late: once it knows every commit, and is rid of the rivals that those 3 refuse.
    fn is_stranded(&self, state: &State, debit: usize) -> bool {
        let may_come_to_vote = |replica: &Replica| {
            let is_rival = |other: &usize| state.begins(debit) || state.begins(*other);
            let rivals: Set = members(replica.prepared).filter(is_rival).map(|it| 1 << it).sum();
            let prepared = replica.prepared & !state.committed & !rivals;
            let caught_up = Replica { prepared, committed: state.committed, ..*replica };
            replica.first & (1 << debit) == 0 && self.may_vote_late(state, caught_up, debit)
        };
        let is_split =
            state.count(debit, |it| it.first) == 3 && state.count(debit, |it| it.prepared) == 3;
        is_split && !state.replicas.iter().any(may_come_to_vote)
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
            if !is_committed && state.count(debit, |it| it.prepared) >= 3 {
                step(Step::Commit { debit }, &|next| {
                    next.committed |= bit;
                    next.replicas.iter_mut().for_each(|replica| replica.first &= !bit);
                });
            }
            for (replica, it) in state.replicas.into_iter().enumerate() {
                if is_committed && it.committed & bit == 0 {
                    let learned = Replica {
                        prepared: it.prepared & !bit,
                        committed: it.committed | bit,
                        ..it
                    };
                    step(Step::Learn { debit, replica }, &|next| next.replicas[replica] = learned);
                }
                if is_committed || it.prepared & bit != 0 {
                    continue;
                }
                let late = Replica { prepared: it.prepared | bit, ..it };
                if self.may_hold(state, it, debit, false) && self.is_covered(state, it, debit) {
                    let first = Replica { first: it.first | bit, ..late };
                    step(Step::FirstVote { debit, replica }, &|next| {
                        next.replicas[replica] = first
                    });
                }
                if state.count(debit, |it| it.first) >= 2 && self.may_vote_late(state, it, debit) {
                    step(Step::LateVote { debit, replica }, &|next| next.replicas[replica] = late);
                }
            }
        }
        steps
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        if self.sum(state.committed) > self.limit {
            Some("the account is past its limit")
        } else {
            (0..DEBITS)
                .any(|debit| self.is_stranded(state, debit))
                .then_some("a debit is never decided")
        }
    }

    fn representative(&self, mut state: State) -> State {
        state.replicas.sort_unstable();
        state
    }
}
