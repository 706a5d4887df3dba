//! How the log shard decides one transaction: acks, confirmations and view changes.
//!
//! The liar has signed everything and leads every view, so each replica may be shown any proposal
//! that some set of view changes allows. Nothing in one view depends on a later one, so any run can
//! be sorted by view, and here all replicas leave a view together. Timers are not modelled.

use ledgerline_protocol::Decision;
use ledgerline_protocol::quorum::{FAULTS, OVERLAP, VOUCH};

use crate::{DECISIONS, HONEST, Model, opposite};

#[derive(Clone, Copy, Debug)]
pub struct Rules {
    /// Matching acks of its view on which a replica confirms.
    pub acks: usize,
    /// Matching confirmations of one view that decide.
    pub confirmations: usize,
    /// A leader may propose a decision if, from some view on, so many have acked it...
    pub backers: usize,
    /// ...and so many have not confirmed its opposite.
    pub unopposed: usize,
    /// A mistake: acks from before that view count as backing.
    pub old_acks_back: bool,
    /// A mistake: so many matching acks decide by themselves.
    pub acks_that_decide: Option<usize>,
    /// A mistake: a justified commit is confirmed with no round of acks.
    pub commits_skip_acks: bool,
    /// A mistake: a replica that has lost its disk speaks behind its fence, as a second liar might.
    pub ignores_fence: bool,
}

impl Rules {
    pub const BUILT: Rules = Rules {
        acks: OVERLAP,
        confirmations: OVERLAP,
        backers: VOUCH,
        unopposed: OVERLAP,
        old_acks_back: false,
        acks_that_decide: None,
        commits_skip_acks: false,
        ignores_fence: false,
    };
}

#[derive(Clone, Copy, Debug)]
pub struct Deciding {
    pub rules: Rules,
    /// The views that are run. What the leader of the next could propose is checked too.
    pub views: u8,
    /// The decisions that the votes justify.
    pub justified: &'static [Decision],
}

/// For each decision, the last view in which something was said of it. `None` is before every view.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct LastViews([Option<u8>; 2]);

impl LastViews {
    fn since(self, view: u8, decision: Decision) -> bool {
        self.0[decision as usize] >= Some(view)
    }

    fn any_since(self, view: u8) -> bool {
        DECISIONS.into_iter().any(|decision| self.since(view, decision))
    }
}

/// All that a replica's view change says.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    acked: LastViews,
    confirmed: LastViews,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    view: u8,
    replicas: [Replica; HONEST],
    /// By decision: whether a replica may be brought to ack it in this view.
    on_offer: [bool; 2],
    /// By decision: whether anyone could ever have proved it.
    decided: [bool; 2],
}

#[derive(Debug)]
pub enum Step {
    Ack { replica: usize, decision: Decision },
    Confirm { replica: usize, decision: Decision },
    NextView,
}

/// Some honest replicas, and how many others say whatever is wanted.
#[derive(Clone, Copy)]
struct Speakers<'a> {
    honest: &'a [Replica],
    liars: usize,
}

impl Speakers<'_> {
    fn count(self, says: impl Fn(&Replica) -> bool) -> usize {
        self.honest.iter().filter(|replica| says(replica)).count() + self.liars
    }
}

impl Deciding {
    fn everyone<'a>(&self, state: &'a State) -> Speakers<'a> {
        let forgetful = usize::from(self.rules.ignores_fence);
        Speakers { honest: &state.replicas[forgetful..], liars: FAULTS + forgetful }
    }

    /// Whether the view changes that `speakers` send on leaving `view` allow a proposal.
    fn may_propose(&self, speakers: Speakers, view: u8, decision: Decision) -> bool {
        (0..=view).any(|from| {
            let backing_from = if self.rules.old_acks_back { 0 } else { from };
            let backers = speakers.count(|it| it.acked.since(backing_from, decision));
            let unopposed = speakers.count(|it| !it.confirmed.since(from, opposite(decision)));
            backers >= self.rules.backers && unopposed >= self.rules.unopposed
        })
    }

    fn acks(&self, state: &State, decision: Decision) -> usize {
        self.everyone(state).count(|it| it.acked.since(state.view, decision))
    }

    fn may_confirm(&self, state: &State, decision: Decision) -> bool {
        if self.rules.commits_skip_acks && state.view == 0 {
            return decision == Decision::Commit;
        }
        self.acks(state, decision) >= self.rules.acks
    }

    fn after(&self, state: &State, step: &Step) -> State {
        let (mut next, view) = (state.clone(), state.view);
        match *step {
            Step::Ack { replica, decision } => {
                next.replicas[replica].acked.0[decision as usize] = Some(view);
            }
            Step::Confirm { replica, decision } => {
                next.replicas[replica].confirmed.0[decision as usize] = Some(view);
            }
            Step::NextView => {
                next.view += 1;
                next.on_offer =
                    DECISIONS.map(|it| self.may_propose(self.everyone(state), view, it));
            }
        }
        for decision in DECISIONS {
            let confirmations = self.everyone(&next).count(|it| it.confirmed.since(view, decision));
            let acks = self.acks(&next, decision);
            next.decided[decision as usize] |= confirmations >= self.rules.confirmations
                || self.rules.acks_that_decide.is_some_and(|enough| acks >= enough);
        }
        next
    }

    /// Whether four honest replicas that have all acked could meet in the next view, with the
    /// other two silent, and find nothing to propose.
    fn can_stall(&self, state: &State) -> bool {
        (0..HONEST).any(|absent| {
            let mut replicas = state.replicas;
            replicas.swap(0, absent);
            let four = Speakers { honest: &replicas[1..], liars: 0 };
            four.honest.iter().all(|it| it.acked.any_since(0))
                && !DECISIONS.into_iter().any(|it| self.may_propose(four, state.view, it))
        })
    }
}

impl Model for Deciding {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State { on_offer: DECISIONS.map(|it| self.justified.contains(&it)), ..State::default() }
    }

    fn steps(&self, state: &State) -> Vec<(Step, State)> {
        let mut steps = Vec::from_iter((state.view + 1 < self.views).then_some(Step::NextView));
        for (replica, it) in state.replicas.iter().enumerate() {
            for decision in DECISIONS {
                if state.on_offer[decision as usize] && !it.acked.any_since(state.view) {
                    steps.push(Step::Ack { replica, decision });
                }
                if self.may_confirm(state, decision) && !it.confirmed.any_since(state.view) {
                    steps.push(Step::Confirm { replica, decision });
                }
            }
        }
        let take = |step| {
            let next = self.after(state, &step);
            (step, next)
        };
        steps.into_iter().map(take).collect()
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        for decision in DECISIONS {
            let is_possible = state.decided[decision as usize]
                || self.may_propose(self.everyone(state), state.view, decision);
            if is_possible && state.decided[opposite(decision) as usize] {
                return Some("a decision can be reversed");
            }
            if is_possible && !self.justified.contains(&decision) {
                return Some("a decision needs no votes");
            }
        }
        self.can_stall(state).then_some("four replicas cannot decide")
    }

    fn representative(&self, mut state: State) -> State {
        state.replicas[usize::from(self.rules.ignores_fence)..].sort_unstable();
        state
    }
}
