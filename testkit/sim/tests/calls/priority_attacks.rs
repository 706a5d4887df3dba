//! Thirty-four members ask for priority at one record, beside a liar, while others update it.

use ledgerline_adversary::{LiarKind, Misbehaviour};
use ledgerline_commit::{Breadth, Done};
use ledgerline_protocol::{
    Answer, Draft, Level, MemberId, Query, ShardId, Target, Timestamp, Use, Write,
};
use ledgerline_sim::{Setup, Ticket, World, ms, replica};
use rand::{RngExt, SeedableRng};

use crate::calling::Ended;
use crate::{calls_in, errors};

const KEY: &str = "rec/r0/busy/x";
const HONEST: u16 = 8;
const HOSTILE: u16 = 34;

/// What each hostile member does besides asking.
#[derive(Clone, Copy, Debug)]
enum Then {
    Nothing,
    /// It reads the record, and deserts a transaction that rests on that.
    Deserts,
    /// It takes a turn, and lets that lapse or writes. A false age is older than any honest call's.
    TakesTurn {
        writes: bool,
        has_true_age: bool,
    },
}

#[derive(Clone, Copy, Debug)]
struct Attack {
    how: Use,
    /// How many replicas it asks. Two and the liar split a write's votes.
    replicas: usize,
    then: Then,
}

impl Attack {
    fn ask(&self, world: &mut World, member: MemberId) {
        let key = if self.how == Use::Scan { "rec/r0/busy/" } else { KEY };
        world.press((member, 0), &[(key, self.how)], ShardId(0).replicas().take(self.replicas));
    }

    fn read(&self, world: &mut World, member: MemberId) -> Option<Ticket> {
        let target = match self.then {
            Then::Nothing => return None,
            Then::Deserts => Target::Key(KEY.into()),
            Then::TakesTurn { has_true_age, .. } => {
                let since = if has_true_age { world.now() } else { Timestamp(0) };
                Target::Turn { key: KEY.into(), since }
            }
        };
        Some(world.start_read(member, Query { target, at: None }, Breadth::Wide))
    }

    fn act(&self, world: &mut World, member: MemberId, read: Done) {
        let Done::Read(Ok(Answer::Entry(entry))) = read else { return };
        let mut draft = Draft { reads: [(KEY.into(), entry.version())].into(), ..Draft::default() };
        let ts = world.aim(member, 0);
        match self.then {
            Then::Deserts => {
                let submission = world.build_at(member, &draft, ts);
                let ways = Misbehaviour::ALL;
                world.misbehave(&submission, ways[usize::from(member.0) % ways.len()]);
            }
            Then::TakesTurn { writes: true, .. } => {
                draft.writes.insert(KEY.into(), Write::Put("hostile".into()));
                let submission = world.build_at(member, &draft, ts);
                world.start_commit(&submission);
            }
            _ => {}
        }
    }

    /// The honest updates, of which one begins every so many round trips.
    fn run(
        &self,
        level: Level,
        liar: LiarKind,
        (round_trip_ms, every): (u64, u32),
        seed: u64,
    ) -> Vec<Ended> {
        let setup = Setup { seed, members: HONEST + HOSTILE, level, ..Setup::default() };
        let mut calls = calls_in(setup, round_trip_ms);
        calls.random = SeedableRng::seed_from_u64(seed);
        calls.world.lie(replica(0, 5), liar);
        let mut reads = Vec::<(MemberId, Ticket)>::new();
        for time in 0..12_000 {
            // Each begins again once a second.
            if let Some(member) = (0..HOSTILE).find(|it| time % 1_000 == 29 * it) {
                let member = MemberId(HONEST + member);
                self.ask(&mut calls.world, member);
                reads.extend(self.read(&mut calls.world, member).map(|ticket| (member, ticket)));
            }
            reads.retain(|(member, ticket)| {
                let read = calls.world.done(*ticket).cloned();
                read.map(|read| self.act(&mut calls.world, *member, read)).is_none()
            });
            if calls.random.random_ratio(1, every * round_trip_ms as u32) {
                let member = calls.random.random_range(0..HONEST);
                calls.start(member, [KEY.into()]);
            }
            calls.tick();
        }
        calls.finish()
    }

    /// Those that fail, and all of them, over three distances. They keep the record busy for about a third of the time.
    fn run_all(&self, level: Level, seed: u64) -> (usize, usize) {
        let runs = [(LiarKind::Abort, 10), (LiarKind::Silent, 30), (LiarKind::Abort, 70)];
        let runs =
            runs.map(|(liar, round_trip_ms)| self.run(level, liar, (round_trip_ms, 9), seed));
        let runs = runs.map(|ended| (errors(&ended).len(), ended.len()));
        println!("{self:?} at {level}: {runs:?}");
        runs.into_iter().fold((0, 0), |sum, run| (sum.0 + run.0, sum.1 + run.1))
    }
}

#[test]
fn readers_that_never_give_up_their_priority_fail_no_update() {
    for (how, replicas) in [(Use::Read, 6), (Use::Scan, 6), (Use::Read, 2), (Use::Read, 3)] {
        assert_eq!(Attack { how, replicas, then: Then::Nothing }.run_all(Level::THIRD, 0).0, 0);
    }
}

#[test]
fn nor_any_at_a_record_that_has_less_time_to_spare_than_a_slot() {
    for (round_trip_ms, replicas) in [(10, 6), (30, 6), (30, 2), (70, 6), (70, 3)] {
        let attack = Attack { how: Use::Read, replicas, then: Then::Nothing };
        let ended = attack.run(Level::THIRD, LiarKind::Silent, (round_trip_ms, 4), 0);
        assert_eq!(errors(&ended), []);
    }
}

#[test]
fn between_close_replicas_they_delay_no_update_by_more_than_300_ms() {
    let attack = Attack { how: Use::Read, replicas: 6, then: Then::Nothing };
    let [control, slowest] = [Level::SECOND, Level::THIRD].map(|level| {
        let ended = attack.run(level, LiarKind::Abort, (10, 9), 0);
        ended.iter().map(|it| it.took).max().unwrap()
    });
    assert!(slowest <= control + ms(300), "{slowest:?}, against {control:?}");
}

#[test]
fn nor_do_readers_that_also_desert() {
    let attack = Attack { how: Use::Read, replicas: 6, then: Then::Deserts };
    assert_eq!(attack.run_all(Level::THIRD, 0).0, 0);
}

/// Members that may write a record can fail its updates at any level. Level 2 takes no notice of priority, and so is
/// the control. Two runs of one attack differ by up to a twentieth of their calls.
fn assert_no_worse_with_priority(writes: bool, has_true_age: bool) {
    let then = Then::TakesTurn { writes, has_true_age };
    let (control, calls) = Attack { how: Use::Read, replicas: 6, then }.run_all(Level::SECOND, 0);
    for how in [Use::Read, Use::Update] {
        let (failed, _) = Attack { how, replicas: 6, then }.run_all(Level::THIRD, 0);
        assert!(failed <= control + calls / 20, "{failed} of {calls} failed, against {control}");
    }
}

#[test]
fn writers_that_leave_their_turns_unused_gain_nothing_by_priority() {
    assert_no_worse_with_priority(false, true);
}

#[test]
fn nor_do_they_with_false_ages() {
    assert_no_worse_with_priority(false, false);
}

#[test]
fn writers_that_use_their_turns_gain_nothing_by_priority() {
    assert_no_worse_with_priority(true, true);
}

#[test]
fn nor_do_those_with_false_ages() {
    assert_no_worse_with_priority(true, false);
}

/// Bug 593. One seed would hide a difference in the twentieth that is allowed.
#[test]
fn nor_do_they_over_several_seeds() {
    let then = Then::TakesTurn { writes: true, has_true_age: false };
    let [(control, calls), (failed, _)] = [Level::SECOND, Level::THIRD].map(|level| {
        let runs =
            (4..8).map(|seed| Attack { how: Use::Read, replicas: 6, then }.run_all(level, seed));
        runs.fold((0, 0), |sum, run| (sum.0 + run.0, sum.1 + run.1))
    });
    assert!(failed <= control + calls / 40, "{failed} of {calls} failed, against {control}");
}
