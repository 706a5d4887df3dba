//! **Invariant: a change commits just if a threshold of the voters in force have signed it, and no one else has, and
//! it leaves a list that no half can use and no tenth can block. A frozen signature counts only as the last resort,
//! and a new list must be able to do without any.**

use std::collections::BTreeSet;

use ledgerline_protocol::{Charter, Party};
use ledgerline_sim::later_key;

use crate::*;

const MEMBERS: u16 = 8;

#[derive(Clone, Debug)]
struct Model {
    /// `None` while every member votes.
    named: Option<BTreeSet<u16>>,
    threshold: usize,
    frozen: BTreeSet<u16>,
}

#[derive(Debug)]
struct Change {
    /// What is true once it is in force. The keys that are no longer frozen have been replaced.
    next: Model,
    split: Option<ShardId>,
    signers: BTreeSet<u16>,
}

impl Model {
    fn voters(&self) -> BTreeSet<u16> {
        self.named.clone().unwrap_or_else(|| (0..MEMBERS).collect())
    }

    fn allows(&self, Change { next, signers, .. }: &Change) -> bool {
        let is_safe =
            |list: &BTreeSet<u16>| 2 * next.threshold > list.len() && next.threshold < list.len();
        let (sound, counted) = (signers - &self.frozen, signers - &next.frozen);
        let is_last_resort = !sound.is_empty() && sound == &self.voters() - &self.frozen;
        let can_act = (&next.voters() - &next.frozen).len() >= next.threshold;
        signers.is_subset(&self.voters())
            && (can_act || next.named == self.named)
            && next.named.as_ref().is_none_or(is_safe)
            && (sound.len() >= self.threshold || is_last_resort && counted.len() >= self.threshold)
    }
}

struct Run {
    world: World,
    dice: Dice,
    model: Model,
    /// Under a list of voters: the changes that were refused, and those that committed.
    counts: [usize; 2],
}

impl Run {
    fn new(seed: u64) -> Run {
        let (world, dice) = world_with_liars(Setup { seed, members: MEMBERS, ..setup(2) });
        let model = Model { named: None, threshold: 5, frozen: BTreeSet::new() };
        Run { world, dice, model, counts: [0, 0] }
    }

    fn some_of(&mut self, all: &BTreeSet<u16>, chance: f64) -> BTreeSet<u16> {
        all.iter().copied().filter(|_| self.dice.chance(chance)).collect()
    }

    fn amend(&mut self) {
        let (everyone, now) = ((0..MEMBERS).collect(), self.model.clone());
        let named = Some(self.some_of(&everyone, 0.55)).filter(|it| !it.is_empty());
        let named = named.filter(|_| self.dice.chance(0.85));
        let majority = named.as_ref().map_or(MEMBERS.into(), BTreeSet::len) / 2 + 1;
        let threshold = (majority + self.dice.pick(&[0, 1, 1, 1, 2]) - 1).max(1);
        let next = Model { named, threshold, frozen: self.some_of(&now.frozen, 0.5) };
        let signers = &self.some_of(&now.voters(), 0.8) | &self.some_of(&everyone, 0.05);
        let may_split = shards(&self.world).len() < 3 && self.dice.chance(0.3);
        self.submit(Change { next, split: may_split.then_some(ShardId(1)), signers });
    }

    fn submit(&mut self, change: Change) {
        let Change { next, split, signers } = &change;
        let replaced = &self.model.frozen - &next.frozen;
        let edit = |terms: &mut Terms| {
            terms.voters = next.named.iter().flatten().map(|it| format!("m{it}")).collect();
            terms.threshold = next.threshold as u16;
            for member in replaced.iter().copied() {
                let key = later_key(Party::Member(MemberId(member)), terms.version);
                terms.members[usize::from(member)].key = key.public();
            }
            // Grants have no bearing on who votes.
            terms.tables[1].read = vec![["anyone", "{group}"][terms.version as usize % 2].into()];
            split.inspect(|it| _ = World::split_in(terms, *it));
        };
        let (signers, is_allowed) = (Vec::from_iter(signers.clone()), self.model.allows(&change));
        self.counts[usize::from(is_allowed)] += usize::from(self.model.named.is_some());
        if is_allowed {
            eventually(&mut self.world, |world| amend(world, &signers, edit).is_ok());
            until_all_follow(&mut self.world);
            self.model = change.next;
        } else {
            assert!(amend(&mut self.world, &signers, edit).is_err(), "{change:?} {:?}", self.model);
        }
    }

    fn freeze(&mut self, member: u16) {
        freeze_everywhere(&mut self.world, MemberId(member));
        self.model.frozen.insert(member);
    }

    fn freeze_any(&mut self) {
        let member = self.dice.within(1..=u64::from(MEMBERS - 1));
        self.freeze(member as u16);
    }

    /// While any voter is left, all of them together can replace the frozen keys.
    fn thaw(&mut self) {
        let next = Model { frozen: BTreeSet::new(), ..self.model.clone() };
        self.submit(Change { next, split: None, signers: self.model.voters() });
    }

    fn restart(&mut self) {
        restart(&mut self.world, &mut self.dice);
    }
}

fn run(seed: u64) -> [usize; 2] {
    let mut run = Run::new(seed);
    let steps =
        [(8, Run::amend as fn(&mut Run)), (3, Run::freeze_any), (1, Run::thaw), (1, Run::restart)];
    for _ in 0..24 {
        run.dice.weighted(&steps)(&mut run);
    }
    run.world.settle();
    let chain = run.world.charter();
    assert_eq!(Charter::from_toml(&chain.to_toml()).unwrap().terms(), chain.terms());
    run.counts
}

#[test]
fn just_the_changes_that_enough_voters_have_signed_are_committed() {
    let counts = seeds().map(run).fold([0, 0], |sum, it| [sum[0] + it[0], sum[1] + it[1]]);
    assert!(counts.iter().all(|it| *it > 0), "{counts:?}");
}

#[test]
fn frozen_voters_are_replaced_while_one_is_left_and_a_thief_of_all_gains_nothing() {
    let mut run = Run::new(0);
    let next = Model { named: Some([5, 6, 7].into()), threshold: 2, frozen: BTreeSet::new() };
    run.submit(Change { next: next.clone(), split: None, signers: (0..5).collect() });
    for (frozen, signers, versions) in
        [(&[7][..], [5, 6], 3), (&[6, 7], [5, 6], 4), (&[5, 6, 7], [5, 6], 4)]
    {
        frozen.iter().for_each(|it| run.freeze(*it));
        run.submit(Change { next: next.clone(), split: None, signers: signers.into() });
        assert_eq!(run.world.charter().version(), versions);
    }
}

#[test]
fn the_charter_is_not_handed_to_voters_who_are_frozen_already() {
    let mut run = Run::new(0);
    [5, 6, 7].into_iter().for_each(|it| run.freeze(it));
    for (still_frozen, versions) in [(&[5, 6, 7][..], 1), (&[6, 7], 1), (&[7], 2)] {
        let frozen = still_frozen.iter().copied().collect();
        let next = Model { named: Some([5, 6, 7].into()), threshold: 2, frozen };
        run.submit(Change { next, split: None, signers: (0..5).collect() });
        assert_eq!(run.world.charter().version(), versions);
    }
    run.thaw();
    assert_eq!(run.world.charter().version(), 3);
}
