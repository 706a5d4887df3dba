//! The cast, and the few phrases that the scripts share.

use ledgerline_commit::{Done, Goal};
use ledgerline_protocol::{
    Decision, Draft, Entry, Header, MemberId, Reason, Refusal, ReplicaId, Reply, Request, ShardId,
    Submission, Version, Write,
};
use ledgerline_sim::{Rule, Setup, World, ms};

pub const HONEST: MemberId = MemberId(0);
pub const RIVAL: MemberId = MemberId(1);
pub const ATTACKER: MemberId = MemberId(7);

pub const X: &str = "rec/r0/g/x";
pub const Y: &str = "rec/r0/g/y";

/// A world of one shard, and its replicas. The last is the one that scripts corrupt.
pub fn one_shard() -> (World, [ReplicaId; 6]) {
    (World::new(Setup::default()), seats(0))
}

pub fn seats(shard: u16) -> [ReplicaId; 6] {
    Vec::from_iter(ShardId(shard).replicas()).try_into().unwrap()
}

pub fn put(value: &str) -> Write {
    Write::Put(value.into())
}

pub fn draft<const R: usize, const W: usize>(
    reads: [(&str, Version); R],
    writes: [(&str, Write); W],
) -> Draft {
    Draft {
        reads: reads.map(|(key, version)| (key.into(), version)).into(),
        writes: writes.map(|(key, write)| (key.into(), write)).into(),
        ..Draft::default()
    }
}

/// Asks for a vote on a transaction of one shard.
pub fn prepare(submission: &Submission) -> Request {
    Request::Prepare { header: submission.header.clone(), part: submission.parts[0].1.clone() }
}

pub fn inquire(header: &Header) -> Request {
    Request::Inquire { header: header.clone() }
}

pub fn refusal(replies: &[Reply]) -> Option<Refusal> {
    match replies {
        [Reply::Refused { refusal, .. }] => Some(*refusal),
        _ => None,
    }
}

pub trait Script {
    /// Commits, and lets the replicas hear of it.
    fn save(&mut self, submission: &Submission);
    /// Builds and saves.
    fn run(&mut self, member: MemberId, draft: Draft) -> Submission;
    /// Tries to commit, and returns why the replicas would not.
    fn abort_reason(&mut self, submission: &Submission) -> Reason;
    fn decide(&mut self, header: &Header) -> Decision;
    fn text(&mut self, key: &str) -> Option<String>;
    /// How each replica of shard 0 has voted.
    fn votes(&self, header: &Header) -> [Option<Decision>; 6];
}

impl Script for World {
    #[track_caller]
    fn save(&mut self, submission: &Submission) {
        let done = self.commit(submission);
        assert!(matches!(done, Done::Committed { .. }), "{done:?}");
        self.run_for(ms(10));
    }

    #[track_caller]
    fn run(&mut self, member: MemberId, draft: Draft) -> Submission {
        let submission = self.build(member, &draft);
        self.save(&submission);
        submission
    }

    #[track_caller]
    fn abort_reason(&mut self, submission: &Submission) -> Reason {
        match self.commit(submission) {
            Done::Aborted { reason: Some(reason), .. } => reason,
            other => panic!("{other:?}"),
        }
    }

    #[track_caller]
    fn decide(&mut self, header: &Header) -> Decision {
        let done = self.finish(RIVAL, header, Goal::Outcome);
        self.run_for(ms(10));
        match done {
            Done::Committed { .. } => Decision::Commit,
            Done::Aborted { .. } => Decision::Abort,
            other => panic!("{other:?}"),
        }
    }

    fn text(&mut self, key: &str) -> Option<String> {
        match self.get(HONEST, key) {
            Entry::Record { value, .. } => Some(String::from_utf8_lossy(&value).into()),
            _ => None,
        }
    }

    fn votes(&self, header: &Header) -> [Option<Decision>; 6] {
        seats(0).map(|replica| self.vote(replica, header))
    }
}

/// Keeps replicas from deciding or finishing what no honest client takes up, which they would before the
/// script had made its point.
pub fn hold_finishers(world: &mut World) -> Rule {
    world.leave_undecided()
}

/// The honest member commits to `X`, while the attacker waits behind it to write `value` there.
#[track_caller]
pub fn commit_ahead_of_a_waiter(world: &mut World, value: &str) {
    let genuine = world.put(HONEST, X, "genuine");
    let ticket = world.start_commit(&genuine);
    world.run_for(ms(1));
    let waiter = world.put(ATTACKER, X, value);
    world.start_commit(&waiter);
    let done = world.wait(ticket);
    assert!(matches!(done, Done::Committed { .. }), "{done:?}");
}

pub fn written_by(submission: &Submission) -> Version {
    Version::Written(submission.header.stamp())
}
