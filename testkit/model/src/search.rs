//! Breadth-first search of every state that a model can reach.

use std::collections::VecDeque;
use std::fmt::{self, Debug};
use std::hash::{BuildHasher, Hash};

use foldhash::quality::FixedState;
use indexmap::IndexMap;
use indexmap::map::Entry;

pub trait Model {
    type State: Clone + Eq + Hash;
    type Step: Debug;

    fn start(&self) -> Self::State;

    /// Everything that can happen next, each with the state that it leads to.
    fn steps(&self, state: &Self::State) -> Vec<(Self::Step, Self::State)>;

    /// The promise that a state breaks, if any.
    fn broken(&self, state: &Self::State) -> Option<&'static str>;

    /// One state to stand for all that differ only in ways that cannot matter, such as which
    /// replica is which.
    fn representative(&self, state: Self::State) -> Self::State {
        state
    }
}

/// A shortest run that breaks a promise.
pub struct Counterexample {
    pub broken: &'static str,
    pub steps: Vec<String>,
}

impl fmt::Display for Counterexample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}, after:", self.broken)?;
        self.steps.iter().try_for_each(|step| writeln!(formatter, "    {step}"))
    }
}

/// The fingerprint of each state that was found, in order, with the index of the one that led to it. Among
/// ten million states, two share a fingerprint in one search of 300,000.
type Found = IndexMap<u64, usize, FixedState>;

fn fingerprint(state: &impl Hash) -> u64 {
    FixedState::default().hash_one(state)
}

/// Returns how many states there are, if none of them breaks a promise.
pub fn search<M: Model>(model: &M) -> Result<usize, Counterexample> {
    let start = model.representative(model.start());
    let mut found = Found::from_iter([(fingerprint(&start), 0)]);
    let mut queue = VecDeque::from([start]);
    let mut index = 0;
    while let Some(state) = queue.pop_front() {
        if let Some(broken) = model.broken(&state) {
            return Err(Counterexample { broken, steps: retrace(model, &found, index) });
        }
        for next in model.steps(&state).into_iter().map(|(_, next)| model.representative(next)) {
            if let Entry::Vacant(vacant) = found.entry(fingerprint(&next)) {
                vacant.insert(index);
                queue.push_back(next);
            }
        }
        index += 1;
    }
    Ok(found.len())
}

/// Follows real states and not their representatives, so that a replica keeps its number.
fn retrace<M: Model>(model: &M, found: &Found, last: usize) -> Vec<String> {
    let back = std::iter::successors(Some(last), |index| Some(found[*index]));
    let path: Vec<usize> = back.take_while(|index| *index > 0).collect();
    let mut state = model.start();
    let follow = |index: usize| {
        let leads_there = |(_, next): &(M::Step, M::State)| {
            found.get_index_of(&fingerprint(&model.representative(next.clone()))) == Some(index)
        };
        let (step, next) =
            model.steps(&state).into_iter().find(leads_there).expect("the search took this step");
        state = next;
        format!("{step:?}")
    };
    path.into_iter().rev().map(follow).collect()
}
