//! Freezes, faults and amendments in a drawn order, beside a liar in each shard, against a model that is a set of keys.
//!
//! `LEDGERLINE_DRAWS` runs more seeds, and `LEDGERLINE_SEED` names the first.

use std::collections::BTreeMap;

use ledgerline_adversary::Misbehaviour;
use ledgerline_protocol::{Decision, Draft, Kind, Party, TableTerms, Write};
use ledgerline_sim::{Dice, DiskImage, later_key};

use crate::*;

/// With all three frozen, the other five can just amend.
const VICTIMS: [MemberId; 3] = [MemberId(5), MemberId(6), MemberId(7)];
const LIARS: [&str; 6] = ["stale", "forge", "equivocate", "abort", "silent", "restless"];
const STEPS: usize = 8;

struct Run {
    world: World,
    dice: Dice,
    /// All that an honest replica has taken, of keys that are in force or not.
    revoked: Vec<(MemberId, Revocation)>,
    /// What frozen keys have sent since, of which nothing may ever commit.
    forbidden: Vec<Header>,
    /// From before any freeze.
    old_disks: BTreeMap<ReplicaId, DiskImage>,
}

impl Run {
    fn new(seed: u64) -> Run {
        let (mut world, mut dice) = (World::new(Setup { seed, ..setup(2) }), Dice::new(!seed));
        for shard in [0, 1] {
            world.lie(
                ledgerline_sim::replica(shard, dice.within(0..=5)),
                dice.pick(&LIARS).parse().unwrap(),
            );
        }
        let old_disks = world.charter().replicas().map(|it| (it, world.disk_image(it))).collect();
        Run { world, dice, revoked: Vec::new(), forbidden: Vec::new(), old_disks }
    }

    fn is_frozen(&self, member: MemberId) -> bool {
        self.revoked.iter().any(|(_, it)| it.key == self.world.member_key(member).public())
    }

    fn shards(&self) -> Vec<ShardId> {
        self.world.charter().placing_at(self.world.now()).shards().collect()
    }

    fn any_shard(&mut self) -> ShardId {
        self.dice.pick(&self.shards())
    }

    /// In a drawn order.
    fn honest(&mut self, shard: ShardId) -> Vec<ReplicaId> {
        let mut honest = Vec::from_iter(shard.replicas().filter(|it| !self.world.is_faulty(*it)));
        honest.sort_by_cached_key(|_| self.dice.seed());
        honest
    }

    /// Gives a victim's revocation to so many honest replicas of a shard, while the thief has writes under way.
    fn revoke(&mut self, shard: ShardId, holders: usize) -> (MemberId, Vec<ReplicaId>) {
        let victim = self.dice.pick(&VICTIMS);
        for number in 0..3 {
            let key = key_in(&self.world, shard, &format!("stolen{number}"));
            let submission = self.world.put(victim, &key, "in flight");
            self.world.misbehave(&submission, self.dice.pick(&Misbehaviour::ALL));
        }
        self.world.run_for(self.dice.up_to(ms(5)));
        let (revocation, holders) =
            (revocation_of(&self.world, victim), self.honest(shard)[..holders].to_vec());
        let answers = courier(&mut self.world, victim, revocation, holders.clone());
        assert!(
            answers.len() == holders.len() && answers.iter().all(|(_, it)| it.has(&revocation.key))
        );
        self.revoked.push((victim, revocation));
        (victim, holders)
    }

    fn steal(&mut self, victim: MemberId, shard: ShardId) {
        let key = key_in(&self.world, shard, "stolen");
        let submission = self.world.put(victim, &key, "too late");
        self.world.prepare(&submission, shard.replicas());
        self.forbidden.push(submission.header);
    }

    /// Starts a shard's replicas, and has the thief try `holders` all the while, until they serve.
    fn recover(&mut self, shard: ShardId, victims: &[MemberId], holders: &[ReplicaId]) {
        shard.replicas().for_each(|it| self.world.start(it));
        let (honest, deadline) = (self.honest(shard), self.world.now() + ms(60_000));
        while !honest.iter().all(|it| self.world.phase(*it) == Some(Phase::Serving)) {
            assert!(self.world.now() < deadline, "shard {} does not recover", shard.0);
            for victim in victims {
                for holder in holders {
                    assert_ne!(
                        read_at(&mut self.world, *victim, *holder),
                        Read::Answered,
                        "{holder}"
                    );
                }
                self.steal(*victim, shard);
            }
            self.world.run_for(ms(100));
        }
        self.world.run_for(ms(300));
    }

    fn break_something(&mut self, replica: ReplicaId) {
        match self.dice.within(1..=6) {
            1 => replica.shard.replicas().for_each(|it| self.world.crash_untidily(it)),
            2 => self.world.damage_log(replica),
            3 => self.world.damage_store(replica),
            4 if self.old_disks.contains_key(&replica) => {
                self.world.roll_back(replica, &self.old_disks[&replica])
            }
            _ => self.world.wipe(replica),
        }
    }

    /// The least that confirms a freeze is three honest replicas and the liar. They must do with no one's help.
    fn freeze_barely(&mut self) {
        let (shard, deafness) = (self.any_shard(), deafen(&mut self.world));
        let (victim, holders) = self.revoke(shard, 3);
        self.steal(victim, shard);
        self.break_something(holders[0]);
        self.recover(shard, &[victim], &holders);
        self.steal(victim, shard);
        self.world.lift(deafness);
    }

    fn frozen(&self) -> Vec<MemberId> {
        VICTIMS.into_iter().filter(|it| self.is_frozen(*it)).collect()
    }

    fn freeze_during_an_outage(&mut self) {
        let (down, up) = self.dice.pick(&[(ShardId(0), ShardId(1)), (ShardId(1), ShardId(0))]);
        down.replicas().for_each(|it| self.world.crash(it));
        self.revoke(up, 1);
        self.world.run_for(self.dice.up_to(ms(2_000)));
        let honest = self.honest(down);
        self.recover(down, &self.frozen(), &honest);
    }

    fn fail(&mut self) {
        let shard = self.any_shard();
        let honest = self.honest(shard);
        self.break_something(honest[0]);
        self.recover(shard, &self.frozen(), &honest);
    }

    /// The revocations of retired keys come again, and a liar pins the signature of its own key on a member's.
    fn replay(&mut self) {
        let replicas = Vec::from_iter(self.world.charter().replicas());
        for (member, revocation) in self.revoked.clone() {
            if revocation != revocation_of(&self.world, member) {
                courier(&mut self.world, member, revocation, replicas.clone());
            }
        }
        let liar = *replicas.iter().find(|it| self.world.is_faulty(**it)).unwrap();
        let key = self.world.member_key(self.dice.pick(&[VICTIMS[0], BYSTANDER])).public();
        let revocations = vec![Revocation { key, ..Revocation::of(&self.world.secret_key(liar)) }];
        let viewpoint = self.world.viewpoint_of(liar, self.world.now());
        let freezes = Box::new(Freezes { revocations, viewpoint });
        for to in replicas {
            self.world.send(liar, to, Reply::Freezes { tag: 0, freezes: freezes.clone() });
        }
    }

    fn draw_change(&mut self) -> Box<dyn Fn(&mut Terms)> {
        let (victim, shard) = (self.dice.pick(&VICTIMS), self.any_shard());
        let (seat, may_grow) = (self.honest(shard)[0], self.shards().len() < 3);
        match self.dice.within(1..=6) {
            1 if may_grow => Box::new(move |terms| _ = World::split_in(terms, shard)),
            2 if may_grow => Box::new(|terms| _ = World::open_in(terms)),
            3 => {
                self.old_disks.remove(&seat);
                Box::new(move |terms| World::replace_in(terms, seat))
            }
            4 => Box::new(|terms| {
                // Who may read `once` changes back and forth, and a table is added.
                let read = &mut terms.tables[1].read;
                *read = vec![if read[0] == "anyone" { "{group}" } else { "anyone" }.into()];
                let pattern = format!("table{}/{{id}}", terms.version);
                terms.tables.push(TableTerms::new(&pattern, Kind::Record, &["id"]));
            }),
            _ => Box::new(move |terms| {
                let key = later_key(Party::Member(victim), terms.version).public();
                terms.members[usize::from(victim.0)].key = key;
            }),
        }
    }

    fn amend(&mut self) {
        let (change, signer) = (self.draw_change(), self.dice.pick(&VICTIMS));
        let mut signers = vec![0, 1, 2, 3, signer.0];
        if self.is_frozen(signer) {
            assert!(
                amend(&mut self.world, &signers, &change).is_err(),
                "a frozen signature has counted"
            );
            signers.push(4);
        }
        self.eventually("an amendment", |world| amend(world, &signers, &change).is_ok());
        if self.dice.chance(0.5) {
            self.revoke(ShardId(0), 1);
        }
        until_in_force(&mut self.world);
        self.shards().into_iter().for_each(|shard| until_serving(&mut self.world, shard));
    }

    /// A liar may cost an attempt, and so may a replica that has only just begun to vote.
    fn eventually(&mut self, what: &str, mut succeeds: impl FnMut(&mut World) -> bool) {
        for _ in 0..20 {
            if succeeds(&mut self.world) {
                return;
            }
            self.world.run_for(ms(500));
        }
        panic!("{what} keeps failing");
    }

    /// Within a second, every honest replica stops just the keys that the model has.
    fn compare(&mut self) {
        self.world.run_for(ms(1_000));
        for shard in self.shards() {
            for member in VICTIMS.into_iter().chain([BYSTANDER]) {
                let is_frozen = self.is_frozen(member);
                for replica in self.honest(shard) {
                    let expected = if is_frozen { Read::Frozen } else { Read::Answered };
                    assert_eq!(
                        read_at(&mut self.world, member, replica),
                        expected,
                        "{member:?} at {replica}"
                    );
                }
                match is_frozen {
                    true => assert!(
                        write(&mut self.world, member, shard).is_err(),
                        "{member:?} has written"
                    ),
                    false => {
                        self.eventually("a sound key", |world| write(world, member, shard).is_ok())
                    }
                }
            }
        }
        for victim in self.frozen() {
            let add = |member: MemberId, amount| {
                (format!("acct/m{}/main", member.0).into(), Write::Add(amount))
            };
            let credit =
                Draft { writes: [add(BYSTANDER, -1), add(victim, 1)].into(), ..Draft::default() };
            self.eventually("a credit", |world| {
                let submission = world.build(BYSTANDER, &credit);
                matches!(world.commit(&submission), Done::Committed { .. })
            });
        }
    }
}

fn run(seed: u64) -> usize {
    println!("seed {seed}");
    let mut run = Run::new(seed);
    let steps = [
        (2, Run::freeze_barely as fn(&mut Run)),
        (1, Run::freeze_during_an_outage),
        (2, Run::fail),
        (4, Run::amend),
    ];
    for _ in 0..STEPS {
        run.dice.weighted(&steps)(&mut run);
        run.replay();
        run.compare();
    }
    run.world.settle();
    for header in &run.forbidden {
        assert_ne!(run.world.outcome(header), Some(Decision::Commit), "{header:?}");
    }
    run.forbidden.len()
}

#[test]
fn just_the_revoked_keys_are_stopped_whatever_else_happens() {
    let number = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let first = number("LEDGERLINE_SEED", 0);
    let attempts: usize = (first..first + number("LEDGERLINE_DRAWS", 4)).map(run).sum();
    assert!(attempts > 0, "no thief has tried");
}
