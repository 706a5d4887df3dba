//! Each hostile client misbehaves as it is named for, against stand-ins for the replicas.

mod common;

use std::collections::BTreeSet;
use std::sync::LazyLock;

use common::*;
use ledgerline_adversary::{Hostile, Misbehaviour};
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::*;

/// What the last replica of each shard does. The others are honest, and see no conflicts.
#[derive(Clone, Copy, PartialEq)]
enum Last {
    Honest,
    /// And so is the one before it.
    Silent,
    Equivocates,
}

struct Run {
    header: Header,
    sent: Vec<(Timestamp, ReplicaId, Request)>,
}

/// Runs one transaction until its client has vanished.
fn run(misbehaviour: Misbehaviour, shards: u16, last: Last, seed: u8) -> Run {
    let (mut hostile, mut verifier) = (Hostile::new(charter(), seed.into()), verifier());
    let submission = transaction(shards, seed);
    let mut run = Run { header: submission.header.clone(), sent: Vec::new() };
    hostile.submit(submission, misbehaviour, NOW);
    while hostile.next_wake() != Timestamp::NEVER {
        let now = hostile.next_wake();
        for (to, request) in hostile.step(now, &mut verifier) {
            let first_faulty = if last == Last::Silent { 4 } else { 5 };
            let kind = if to.seat.index() >= first_faulty { last } else { Last::Honest };
            if let Some(statement) = run.answer(now, to, kind, &request) {
                let (signed, macs) =
                    (sign(to, statement), mac_keys(to).macs(&run.header, &statement));
                hostile.receive(to, Reply::Signed { signed, reason: None, macs });
            }
            run.sent.push((now, to, request));
        }
    }
    run
}

impl Run {
    fn answer(
        &self,
        now: Timestamp,
        to: ReplicaId,
        kind: Last,
        request: &Request,
    ) -> Option<Statement> {
        let stamp = self.header.stamp();
        let flips = kind == Last::Equivocates && self.prepared_by(now).contains(&to);
        let decision = match request {
            _ if kind == Last::Silent => return None,
            Request::Prepare { .. } if flips => Abort,
            Request::Prepare { .. } => Commit,
            Request::Inquire { .. } if now >= grace_ends() => Abort,
            Request::Appeal { .. } if !self.prepared_by(now).contains(&to) => {
                return Some(Statement::SlowVote { stamp });
            }
            _ => {
                return Some(Statement::Confirm {
                    stamp,
                    view: 0,
                    decision: justified(to, request)?,
                });
            }
        };
        Some(Statement::Vote { stamp, decision })
    }

    fn prepared_by(&self, time: Timestamp) -> BTreeSet<ReplicaId> {
        let sent = self.sent.iter().filter(|(when, ..)| *when <= time);
        sent.filter(|(.., request)| matches!(request, Request::Prepare { .. }))
            .map(|(_, to, _)| *to)
            .collect()
    }

    /// When a valid justification of `decision` was shown to a replica, each time that it was.
    fn logged(&self, decision: Decision) -> Vec<Timestamp> {
        let valid = |(when, to, request): &(Timestamp, ReplicaId, Request)| {
            (justified(*to, request)? == decision).then_some(*when)
        };
        self.sent.iter().filter_map(valid).collect()
    }

    /// When a replica was sent valid evidence, each time that one was.
    fn decided(&self) -> Vec<Timestamp> {
        let valid = |(when, to, request): &(Timestamp, ReplicaId, Request)| {
            match request {
                Request::Decide { header, evidence } => {
                    evidence.verify(header, &mut verifier()).unwrap()
                }
                Request::DecideRelayed { header, evidence } => {
                    evidence.decides(header, mac_keys(*to)).unwrap()
                }
                _ => return None,
            };
            Some(*when)
        };
        self.sent.iter().filter_map(valid).collect()
    }
}

fn mac_keys(owner: ReplicaId) -> &'static MacKeys {
    static KEYS: LazyLock<Vec<MacKeys>> = LazyLock::new(|| {
        charter().replicas().map(|owner| MacKeys::new(charter(), owner, &key(owner))).collect()
    });
    KEYS.iter().find(|keys| keys.owner() == owner).unwrap()
}

/// The decision that a request asks `to` to ack. It must convince it.
fn justified(to: ReplicaId, request: &Request) -> Option<Decision> {
    let justified = match request {
        Request::Log { header, justification } => {
            justification.verify(header, &mut verifier()).unwrap()
        }
        Request::LogRelayed { header, votes } => votes.justifies(header, mac_keys(to)).unwrap(),
        _ => return None,
    };
    Some(justified.decision())
}

fn grace_ends() -> Timestamp {
    NOW + Timing::default().grace()
}

#[test]
fn names_are_those_of_traces() {
    let names = ["stall-early", "stall-late", "partial", "equivocate", "inside-grace"];
    assert_eq!(names.map(|name| name.parse::<Misbehaviour>().unwrap()), Misbehaviour::ALL);
}

#[test]
fn stall_early_asks_everyone_for_a_vote_and_does_nothing_more() {
    let run = run(Misbehaviour::StallEarly, 2, Last::Honest, 0);
    assert_eq!((run.prepared_by(NOW).len(), run.sent.len()), (12, 12));
}

#[test]
fn stall_late_makes_the_outcome_final_and_tells_no_one() {
    let fast = run(Misbehaviour::StallLate, 2, Last::Honest, 0);
    assert_eq!((fast.prepared_by(NOW).len(), fast.sent.len()), (12, 12));
    let slow = run(Misbehaviour::StallLate, 2, Last::Silent, 0);
    assert_eq!((slow.logged(Commit).len(), slow.decided().len()), (6, 0));
}

#[test]
fn partial_reaches_some_replicas_and_sometimes_misses_a_shard() {
    let mut shards_reached = BTreeSet::new();
    for seed in 0..32 {
        let reached =
            run(Misbehaviour::Partial, 2, Last::Honest, seed).prepared_by(Timestamp::NEVER);
        assert!((1..12).contains(&reached.len()));
        shards_reached
            .insert(BTreeSet::from_iter(reached.iter().map(|replica| replica.shard)).len());
    }
    assert_eq!(shards_reached, [1, 2].into());
}

/// How many of 32 transactions had 3 replicas shown commit and 3 shown abort.
fn splits(last: Last) -> usize {
    let runs = (0..32).map(|seed| run(Misbehaviour::Equivocate, 2, last, seed));
    let runs = runs.inspect(|run| assert_eq!(run.decided(), []));
    runs.filter(|run| (run.logged(Commit).len(), run.logged(Abort).len()) == (3, 3)).count()
}

#[test]
fn equivocate_splits_the_acks_alone_and_more_often_with_a_liars_help() {
    let (alone, helped) = (splits(Last::Honest), splits(Last::Equivocates));
    assert!(0 < alone && alone < helped, "{alone} alone, {helped} helped");
}

#[test]
fn inside_grace_holds_three_replicas_of_each_shard_and_finishes_just_in_time() {
    for last in [Last::Honest, Last::Silent] {
        let run = run(Misbehaviour::InsideGrace, 2, last, 0);
        let nearly = grace_ends() - ms(30);
        assert_eq!(run.prepared_by(nearly).len(), 6);
        assert_eq!(run.decided().len(), 12);
        assert!(run.decided().iter().all(|when| (nearly..grace_ends()).contains(when)));
    }
}

#[test]
fn votes_and_outcomes_are_shown_now_in_signatures_and_now_under_macs() {
    let runs = (0..8).map(|seed| run(Misbehaviour::InsideGrace, 2, Last::Silent, seed));
    let sent = Vec::from_iter(runs.flat_map(|run| run.sent).map(|(.., request)| request));
    assert!(sent.iter().any(|request| matches!(request, Request::Log { .. })));
    assert!(sent.iter().any(|request| matches!(request, Request::LogRelayed { .. })));
    assert!(sent.iter().any(|request| matches!(request, Request::Decide { .. })));
    assert!(sent.iter().any(|request| matches!(request, Request::DecideRelayed { .. })));
}
