//! Changes to the charter in the middle of a storm.

use ledgerline_adversary::Misbehaviour;
use ledgerline_protocol::{
    Draft, Kind, Level, Levels, MemberId, MemberTerms, Party, ReplicaId, ShardId, TableTerms,
    Terms, Timestamp, Write,
};

use super::paths::Path;
use super::plan::Traitor;
use super::{Action, HONEST_MEMBERS, HOSTILE_MEMBERS, Run};
use crate::dice::Dice;
use crate::{World, later_key, ms, replica};

/// Runs no replica, and so can be expelled. It writes just before and just after each change.
const LODGER: MemberId = MemberId(7);

/// One run in so many has replicas of two builds, and proposals to raise the level.
const MIXED_ONE_IN: u64 = 9;

/// One in so many has changes to the retention period.
const RETAINING_ONE_IN: u64 = 13;

pub(super) fn may_mix_builds(seed: u64) -> bool {
    seed % MIXED_ONE_IN == 4
}

impl Run {
    /// Two replicas that stop as too old are more faults than a fair run has.
    pub(super) fn has_mixed_builds(&self) -> bool {
        may_mix_builds(self.plan.setup.seed) && !self.plan.is_fair && self.plan.out.is_empty()
    }

    fn changes_retention(&self) -> bool {
        self.plan.setup.seed % RETAINING_ONE_IN == 6
    }

    pub(super) fn mix_builds(&mut self) {
        for replica in self.world.charter().clone().replicas() {
            self.draw_build(replica);
        }
    }

    /// Any start may be of either build, even when it is too late to go back.
    pub(super) fn draw_build(&mut self, replica: ReplicaId) {
        if self.has_mixed_builds() {
            let levels = self.dice.weighted(&[(1, Levels::BUILT), (4, Levels::WITH_TRIAL)]);
            self.world.install_for_next_start(replica, levels);
            self.world.upgrades_late = true;
        }
    }

    /// They have dice of their own, so that a run without any is the same as if there were none.
    pub(super) fn schedule_changes(&mut self) {
        let mut dice = Dice::new(!self.plan.setup.seed);
        let least = if self.has_mixed_builds() || self.changes_retention() { 3 } else { 0 };
        for _ in 0..dice.weighted(&[(80, 0), (12, 1), (8, 3)]).max(least) {
            self.schedule(dice.up_to(self.plan.storm), Action::Amend);
        }
    }

    /// One proposal, or two rivals, from honest members or from ones that stall and equivocate.
    pub(super) fn amend(&mut self) {
        let soon = self.world.now() + self.plan.setup.timing.horizon();
        let seats: Vec<ReplicaId> = (0..self.plan.traitors.len() as u16)
            .filter_map(|shard| self.seat_to_replace(shard))
            .collect();
        for _ in 0..self.dice.weighted(&[(7, 1), (3, 2)]) {
            let mut terms = self.world.next_terms(soon);
            if self.has_mixed_builds() && terms.level < Level::TRIAL && self.dice.chance(0.8) {
                terms.level = Level::TRIAL;
            } else {
                seats.iter().for_each(|seat| World::replace_in(&mut terms, *seat));
                self.edit(&mut terms);
            }
            let until_then = terms.begins().since(self.world.now());
            for _ in 0..4 {
                let delay = until_then - ms(20) + self.dice.up_to(ms(150));
                self.schedule(delay, Action::Lodge);
                self.schedule(delay, Action::Burst);
            }
            self.submit_change(terms);
        }
    }

    /// A traitor's seat, or a healthy one beside it. A shard's changes are all of the same seat.
    fn seat_to_replace(&mut self, shard: u16) -> Option<ReplicaId> {
        let seat = match self.traitor(ShardId(shard)) {
            Some((_, Traitor::Twins | Traitor::WildClock)) => return None,
            // A fair run keeps every quorum, and replacing a healthy seat suspends one.
            Some((traitor, _)) if self.plan.is_fair || self.plan.setup.seed.is_multiple_of(2) => {
                traitor
            }
            _ => replica(shard, self.plan.setup.seed / 2),
        };
        (self.plan.out.is_empty() && self.dice.chance(0.6)).then_some(seat)
    }

    fn is_beside_a_traitor(&self, seat: ReplicaId) -> bool {
        self.traitor(seat.shard).is_some_and(|(traitor, _)| traitor != seat)
    }

    /// Has hostile members leave transactions undecided on both sides of a healthy replica's
    /// replacement. The traitor beside it falls silent for good, and progress is owed all the same.
    pub(super) fn straddle_replacement(&mut self) {
        let charter = self.world.charter().clone();
        let (Some(before), begins) = (charter.earlier(), charter.begins()) else { return };
        let is_replaced = |seat: &ReplicaId| before.replica(*seat) != charter.replica(*seat);
        let mut seats = Vec::from_iter(before.replicas().filter(is_replaced));
        seats.retain(|seat| self.is_beside_a_traitor(*seat));
        if seats.is_empty() || begins < self.world.now() {
            return;
        }
        self.coverage.add(Path::ReplacedBesideTraitor);
        self.world.run_for(begins.since(self.world.now() + ms(50)));
        for (traitor, _) in Vec::from_iter(seats.iter().filter_map(|it| self.traitor(it.shard))) {
            self.world.crash(traitor);
        }
        for _ in 0..8 {
            let (author, key) = (self.dice.pick(&HOSTILE_MEMBERS), self.any_key("rec"));
            let draft = Draft { writes: [(key, Write::Delete)].into(), ..Draft::default() };
            let ts = self.world.now() - self.dice.pick(&[ms(0), ms(0), ms(200)]);
            let submission = self.world.build_at(author, &draft, ts);
            self.world.misbehave(&submission, self.dice.pick(&Misbehaviour::ALL));
            self.world.run_for(self.dice.up_to(ms(40)));
        }
    }

    fn edit(&mut self, terms: &mut Terms) {
        if self.changes_retention() {
            terms.timing.retention_epochs = self.dice.pick(&[2, 6, 10_000]);
        }
        let newcomer = MemberId(terms.members.len() as u16);
        let key = |member| later_key(Party::Member(member), terms.version).public();
        match self.dice.within(1..=5) {
            1 | 2 => terms.expelled = vec![format!("m{}", LODGER.0)],
            3 => terms.members[usize::from(LODGER.0)].key = key(LODGER),
            4 => {
                let (name, role) = (format!("m{}", newcomer.0), "member".into());
                terms.members.push(MemberTerms { name, role, key: key(newcomer) });
            }
            _ => {
                let pattern = format!("table{}/{{id}}", terms.version);
                terms.tables.push(TableTerms::new(&pattern, Kind::Record, &["id"]));
            }
        }
    }

    pub(super) fn submit_change(&mut self, terms: Terms) {
        self.coverage.add(Path::CharterProposed);
        let mut proposal = self.world.propose(terms);
        if self.dice.chance(0.7) {
            let author = self.dice.pick(&HONEST_MEMBERS);
            let ts = self.world.aim(author, 0);
            self.world.start_commit(&proposal.submission(author, ts));
            return;
        }
        let (author, mut ts) = (self.dice.pick(&HOSTILE_MEMBERS), self.world.now() + ms(2));
        match self.dice.within(1..=6) {
            1 => drop(proposal.signatures.pop()),
            2 => ts = Timestamp::max(ts, proposal.terms.begins() - ms(1)),
            _ => {}
        }
        self.world.misbehave(&proposal.submission(author, ts), self.dice.pick(&Misbehaviour::ALL));
    }

    pub(super) fn lodge(&mut self) {
        let key = self.any_key("rec");
        let submission = self.world.put(LODGER, key.as_str(), "lodger");
        self.world.set_deadline(LODGER, ms(2_000));
        self.world.start_commit(&submission);
    }
}
