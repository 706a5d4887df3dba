//! Tasks beside a liar that never stops talking: it says anything that it can, again and again, asked or not.

use std::ops::Range;

use ledgerline_commit::{Breadth, Done};
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::Finding::{Clear, Pending, Stale};
use ledgerline_protocol::{
    Answer, Check, Digest, Entry, Epoch, Garbled, Key, Query, Reason, Reasons, Refusal, ReplicaId,
    Reply, Request, ShardId, Stamp, Statement, Subject, Target, Timestamp, Viewpoint, Violation,
};
use ledgerline_samples::{
    TS, charter, receipt, replica, signed, verdict, viewpoint, viewpoint_after_restart,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::script::*;

const SEEDS: Range<u64> = 0..300;

struct Dice(ChaCha8Rng);

impl Dice {
    fn below(&mut self, bound: u64) -> u64 {
        self.0.random_range(0..bound)
    }

    fn pick<T: Clone>(&mut self, all: &[T]) -> T {
        all[self.below(all.len() as u64) as usize].clone()
    }

    fn viewpoint(&mut self) -> Viewpoint {
        let restarted = viewpoint_after_restart(self.below(6) as usize);
        self.pick(&[viewpoint(), restarted])
    }

    fn refusal(&mut self, subject: Subject) -> Reply {
        use Refusal::*;
        let all = [Denied(Violation::MayNotRead), Invalid, NotReady, Throttled, NotKept];
        Reply::Refused { subject, refusal: self.pick(&all) }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Sound,
    /// It is honest, and has one fault of the test's choosing.
    Odd,
}

/// Plays two shards until the task ends. Honest replicas keep their order, and each has a delay of its own.
fn play(
    script: &mut Script,
    seed: u64,
    mut answer: impl FnMut(ReplicaId, Role, &Request) -> Vec<Reply>,
    lie: impl Fn(&mut Dice, ReplicaId, &Request) -> Reply,
) {
    let dice = &mut Dice(ChaCha8Rng::seed_from_u64(seed));
    let (liar, eagerness) = (dice.below(6), 1 + dice.below(8));
    let odd = (liar + 1 + dice.below(5)) % 6;
    let delays = [(); 2].map(|()| ALL.map(|_| ms(1 + dice.below(12))));
    let (mut under_way, mut overheard) = (Vec::new(), Vec::new());
    script.step();
    while script.done.is_empty() {
        for (to, request) in script.sent.drain(..) {
            let (seat, shard) = (to.seat.index(), usize::from(to.shard.0));
            let role = if seat as u64 == odd { Role::Odd } else { Role::Sound };
            if seat as u64 != liar {
                let at = script.now + delays[shard][seat];
                under_way.extend(answer(to, role, &request).into_iter().map(|it| (at, to, it)));
            }
            if !matches!(request, Request::Health { .. }) {
                overheard.push((replica(to.shard.0, liar), request));
            }
        }
        script.now = script.now + ms(1);
        for (_, from, reply) in under_way.extract_if(.., |(at, ..)| *at <= script.now) {
            script.session.receive(from, reply);
        }
        while dice.below(10) < eagerness {
            let (from, request) = dice.pick(&overheard);
            script.session.receive(from, lie(dice, from, &request));
        }
        script.step();
    }
}

#[test]
fn a_check_ends_with_every_total_that_the_honest_replicas_hold() {
    let keys = ["cash/r0/m0", "cash/r1/m0"].map(Key::from);
    let total = |total| Entry::Counter { total, adds: Digest::default() };
    let truth = |shard: ShardId| total(7 + i128::from(shard.0));
    for seed in SEEDS {
        let mut script = Script::idle();
        // Some of these pauses are long, and some short.
        let check = Check::new(TS + ms(seed * 50), [].into(), vec![]);
        let check = check.reading(keys.to_vec(), charter().timing());
        script.session.check(check, script.session.last_tag(), script.deadline());
        let answer = |from: ReplicaId, _, request: &Request| {
            let Request::Check { tag, round, .. } = *request else { return vec![] };
            let counters = vec![truth(from.shard)];
            vec![Reply::Checked {
                tag,
                round,
                finding: Clear,
                newest: TS,
                counters,
                viewpoint: viewpoint(),
            }]
        };
        play(&mut script, seed, answer, |dice, from, request| {
            let Request::Check { tag, round, .. } = *request else { unreachable!() };
            let totals = [vec![truth(from.shard)], vec![total(666)], vec![], vec![total(7); 2]];
            let (finding, counters) =
                (dice.pick(&[Clear, Clear, Clear, Pending, Stale]), dice.pick(&totals));
            let viewpoint = dice.viewpoint();
            let checked = Reply::Checked {
                tag,
                round,
                finding,
                newest: Timestamp::NEVER,
                counters,
                viewpoint,
            };
            if dice.below(8) == 0 { dice.refusal(Subject::Tag(tag)) } else { checked }
        });
        let [Done::Checked(Ok(cleared))] = &script.done[..] else {
            panic!("seed {seed}: {:?}", script.done)
        };
        let expected = keys.clone().into_iter().zip([0, 1].map(ShardId).map(truth)).collect();
        assert_eq!(cleared.counters, expected, "seed {seed}");
    }
}

/// The odd replica holds an older version. Only a narrow read, which a vote or a check follows, may take that.
#[test]
fn a_read_ends_with_a_version_that_was_committed() {
    let version = |number: u64| {
        let stamp = Stamp { ts: Timestamp(number), ..Stamp::default() };
        Answer::Entry(Entry::Record { stamp, value: number.to_string().into() })
    };
    let ways = [
        (Breadth::Narrow, None, 1),
        (Breadth::Wide, None, 2),
        (Breadth::Narrow, Some(Epoch(1)), 2),
    ];
    for (seed, (breadth, at, oldest)) in SEEDS.flat_map(|seed| ways.map(|way| (seed, way))) {
        let mut script = Script::idle();
        let query = Query { target: Target::Key("note/r0/m0/1".into()), at };
        script.session.read(query, breadth, script.deadline());
        let answer = |_, role, request: &Request| {
            let Request::Read { tag, full, .. } = *request else { return vec![] };
            let held = version(if role == Role::Odd { 1 } else { 2 });
            vec![Reply::Answer {
                tag,
                digest: held.digest(),
                answer: full.then_some(held),
                quiet: None,
            }]
        };
        play(&mut script, seed, answer, |dice, _, request| {
            let Request::Read { tag, .. } = *request else { unreachable!() };
            let said = [1, 2, 666].map(version);
            let answer = Some(dice.pick(&said)).filter(|_| dice.below(4) > 0);
            match dice.below(8) {
                0 => dice.refusal(Subject::Tag(tag)),
                1 => Reply::Parked { tag },
                _ => Reply::Answer { tag, digest: dice.pick(&said).digest(), answer, quiet: None },
            }
        });
        let is_good = |number| script.done == [Done::Read(Ok(version(number)))];
        assert!((oldest..=2).any(is_good), "seed {seed}, {breadth:?}: {:?}", script.done);
        assert!(script.now < TS + ms(500), "seed {seed}: {:?}", script.now.since(TS));
    }
}

/// On every other seed the odd replica is down.
#[test]
fn what_the_honest_replicas_vote_for_is_saved() {
    for seed in SEEDS {
        let mut script = Script::author();
        let header = script.header.clone();
        let (id, stamp) = (header.id(), header.stamp());
        let answer = |from, role, request: &Request| {
            let is_down = role == Role::Odd && seed % 2 == 0;
            let is_asked = is_prepare(request) || is_inquire(request);
            let ack = Reply::Ack(Box::new(ack(from, &header, 0, viewpoint())));
            Vec::from_iter((is_asked && !is_down).then_some(ack))
        };
        play(&mut script, seed, answer, |dice, from, _| {
            let (decision, round) = (dice.pick(&[Commit, Commit, Abort]), dice.pick(&[0, 0, 1, 2]));
            let mut said = ack(from, &header, round, dice.viewpoint());
            said.reasons = Reasons(from.peers().map(|it| (it.seat, Reason::StaleRead)).collect());
            match dice.below(16) {
                0 => return dice.refusal(Subject::Transaction(id)),
                1 => return Reply::Blocked { id },
                2 => return Reply::Garbled { id, signers: Garbled(from.peers().collect()) },
                3 => {
                    let mut receipt = receipt(&header, from.shard, decision);
                    receipt.seal.report.previous = Digest([6; 32]);
                    return Reply::Sealed { id, receipt };
                }
                4 => {
                    let mut verdict = verdict(&header, from.shard, 0, 4);
                    verdict.round = round;
                    return Reply::Verdict { stamp, verdict, reasons: said.reasons };
                }
                5 => {
                    return Reply::Outcome(
                        signed(from, Statement::Outcome { stamp, decision }).into(),
                    );
                }
                6 => return Reply::Lacks { id },
                7 | 8 => said.signed.signature.batch.ed25519[40] ^= 1,
                9 | 10 => said.macs.0.reverse(),
                11 => said.macs.0.truncate(3),
                _ => {}
            }
            Reply::Ack(Box::new(said))
        });
        assert!(
            matches!(script.done[..], [Done::Committed { .. }]),
            "seed {seed}: {:?}",
            script.done
        );
        script.saved();
        assert!(script.now < TS + ms(1_000), "seed {seed}: {:?}", script.now.since(TS));
    }
}
