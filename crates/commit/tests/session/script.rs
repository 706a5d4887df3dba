//! A session with a clock, and the means to say things to it in any replica's name.

use std::time::Duration;

use ledgerline_commit::{Done, Goal, Session};
use ledgerline_protocol::{
    Decision, Draft, Evidence, Header, Proof, Reason, Refusal, ReplicaId, Reply, Request, ShardId,
    Statement, Subject, Submission, Timestamp, Verifier, View,
};
use ledgerline_samples::{
    INSURER, TS, charter, mac_keys, payment, receipt, replica, reply, verifier,
};

pub const ALL: [u64; 6] = [0, 1, 2, 3, 4, 5];
pub const FOUR: [u64; 4] = [0, 1, 2, 3];
pub const FIVE: [u64; 5] = [0, 1, 2, 3, 4];
pub const TIMEOUT_MS: u64 = 5_000;

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// What made a decision final, whether it was shown in signatures or in MACs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    Fast,
    Slow,
    Vouched,
    Sealed,
}

impl Path {
    fn of(evidence: &Evidence) -> Path {
        match evidence {
            Evidence::Fast(_) => Path::Fast,
            Evidence::Slow { .. } => Path::Slow,
            Evidence::Vouched { .. } => Path::Vouched,
            Evidence::Sealed(_) => Path::Sealed,
        }
    }
}

pub struct Script {
    pub session: Session,
    pub verifier: Verifier,
    pub now: Timestamp,
    /// The transaction that votes are about. It touches shards 0 and 1.
    pub header: Header,
    /// Since the last [`clear`](Self::clear).
    pub sent: Vec<(ReplicaId, Request)>,
    pub done: Vec<Done>,
}

impl Script {
    pub fn idle() -> Script {
        let (session, header) = (Session::new(charter().clone(), 7), payment().header);
        Script { session, verifier: verifier(), now: TS, header, sent: vec![], done: vec![] }
    }

    /// Has just sent the parts of a payment.
    pub fn author() -> Script {
        let mut script = Script::idle();
        script.commit(payment());
        script
    }

    /// Has just asked about someone else's payment.
    pub fn finisher(goal: Goal) -> Script {
        let mut script = Script::idle();
        script.session.finish(script.header.clone(), goal, script.deadline());
        script.step();
        script
    }

    pub fn deadline(&self) -> Timestamp {
        self.now + ms(TIMEOUT_MS)
    }

    pub fn commit(&mut self, submission: Submission) {
        self.header = submission.header.clone();
        self.session.commit(submission, self.deadline());
        self.step();
    }

    /// Starts another transaction on the same shards, a little later.
    pub fn commit_another(&mut self) {
        self.run(1);
        self.clear();
        let parts = payment().parts;
        let writes = parts.iter().flat_map(|(_, part)| part.writes());
        let writes = writes.map(|(key, write)| (key.clone(), write.clone())).collect();
        let draft = Draft { writes, ..Draft::default() };
        self.commit(draft.build(charter(), INSURER, self.now, [3; 32]).unwrap());
    }

    pub fn step(&mut self) {
        let step = self.session.step(self.now, &mut self.verifier);
        self.sent.extend(step.requests);
        self.done.extend(step.done.into_iter().map(|(_, done)| done));
        assert!(self.session.next_wake() > self.now, "a step leaves nothing that is due");
    }

    /// Lets time pass, stepping only when the session asks for it.
    pub fn run(&mut self, duration_ms: u64) {
        let end = self.now + ms(duration_ms);
        while self.session.next_wake() <= end {
            self.now = self.now.max(self.session.next_wake());
            self.step();
        }
        self.now = end;
    }

    pub fn clear(&mut self) {
        self.sent.clear();
        self.done.clear();
    }

    /// Queues a reply from each of `seats`. The next step or run delivers them.
    pub fn say(&mut self, shard: u16, seats: &[u64], reply: impl Fn(ReplicaId) -> Reply) {
        for from in seats.iter().map(|seat| replica(shard, *seat)) {
            self.session.receive(from, reply(from));
        }
    }

    pub fn sign(&mut self, shard: u16, seats: &[u64], statement: Statement) {
        let header = self.header.clone();
        self.say(shard, seats, |from| reply(from, &header, statement, None));
    }

    /// Says it with good MACs and a bad signature.
    pub fn forge(&mut self, shard: u16, seat: u64, statement: Statement) {
        let from = replica(shard, seat);
        let mut forged = reply(from, &self.header, statement, None);
        if let Reply::Signed { signed, .. } = &mut forged {
            signed.signature.batch.ed25519[40] ^= 1;
        }
        self.session.receive(from, forged);
    }

    pub fn vote(&self, decision: Decision) -> Statement {
        Statement::Vote { stamp: self.header.stamp(), decision }
    }

    pub fn commits(&mut self, shard: u16, seats: &[u64]) {
        self.sign(shard, seats, self.vote(Decision::Commit));
    }

    pub fn commits_late(&mut self, shard: u16, seats: &[u64]) {
        self.sign(shard, seats, Statement::SlowVote { stamp: self.header.stamp() });
    }

    pub fn aborts(&mut self, shard: u16, seats: &[u64], reason: Reason) {
        let (header, vote) = (self.header.clone(), self.vote(Decision::Abort));
        self.say(shard, seats, |from| reply(from, &header, vote, Some(reason)));
    }

    pub fn log_shard(&self) -> u16 {
        self.header.log_shard().0
    }

    pub fn confirms(&mut self, seats: &[u64], view: View, decision: Decision) {
        let said = Statement::Confirm { stamp: self.header.stamp(), view, decision };
        self.sign(self.log_shard(), seats, said);
    }

    pub fn outcomes(&mut self, shard: u16, seats: &[u64], decision: Decision) {
        self.sign(shard, seats, Statement::Outcome { stamp: self.header.stamp(), decision });
    }

    pub fn receipt(&mut self, shard: u16, seat: u64, decision: Decision) {
        let (id, receipt) = (self.header.id(), receipt(&self.header, ShardId(shard), decision));
        self.say(shard, &[seat], |_| Reply::Sealed { id, receipt: receipt.clone() });
    }

    pub fn refuse(&mut self, shard: u16, seats: &[u64], refusal: Refusal) {
        let subject = Subject::Transaction(self.header.id());
        self.say(shard, seats, |_| Reply::Refused { subject, refusal });
    }

    /// The seats of `shard` that were sent a request of this kind, in order.
    pub fn asked(&self, shard: u16, kind: impl Fn(&Request) -> bool) -> Vec<u64> {
        let sent = self.sent.iter().filter(|(to, request)| to.shard.0 == shard && kind(request));
        sent.map(|(to, _)| to.seat.index() as u64).collect()
    }

    /// What the log shard was shown. All of it must convince its recipient.
    pub fn logged(&self) -> Option<Decision> {
        let decisions = self.sent.iter().filter_map(|(to, request)| {
            let justified = match request {
                Request::Log { header, justification } => {
                    justification.verify(header, &mut verifier()).unwrap()
                }
                Request::LogRelayed { header, votes } => {
                    votes.justifies(header, mac_keys(*to)).unwrap()
                }
                _ => return None,
            };
            assert_eq!(to.shard, request.header()?.log_shard());
            Some(justified.decision())
        });
        decisions.reduce(|first, next| {
            assert_eq!(first, next, "showing both decisions would split the acks");
            first
        })
    }

    /// The outcome that was announced. It must go to every replica, and convince each.
    pub fn announced(&self) -> Option<(Decision, Path)> {
        let announcements = self.sent.iter().filter_map(|(to, request)| {
            let (outcome, path) = match request {
                Request::Decide { evidence, .. } => {
                    (evidence.verify(&self.header, &mut verifier()).unwrap(), Path::of(evidence))
                }
                Request::DecideRelayed { evidence, .. } => {
                    let is_vote = matches!(evidence.statement, Statement::Vote { .. });
                    let path = if is_vote { Path::Fast } else { Path::Slow };
                    (evidence.decides(&self.header, mac_keys(*to)).unwrap(), path)
                }
                _ => return None,
            };
            Some((outcome.decision(), path))
        });
        let announced = announcements.reduce(|first, next| {
            assert_eq!(first, next);
            first
        })?;
        for shard in [0, 1] {
            assert_eq!(self.asked(shard, is_decide)[..6], ALL);
        }
        Some(announced)
    }

    /// The proof that was reported, which must verify for a stranger, and whether it came fast.
    pub fn saved(&self) -> (Proof, bool) {
        let [Done::Committed { proof: Some(proof), fast, .. }] = &self.done[..] else {
            panic!("not saved: {:?}", self.done)
        };
        (Proof::clone(proof).verify(&mut verifier()).unwrap().into_inner(), *fast)
    }
}

pub fn is_prepare(request: &Request) -> bool {
    matches!(request, Request::Prepare { .. })
}

pub fn is_inquire(request: &Request) -> bool {
    matches!(request, Request::Inquire { .. })
}

pub fn is_appeal(request: &Request) -> bool {
    matches!(request, Request::Appeal { .. })
}

pub fn is_log(request: &Request) -> bool {
    matches!(request, Request::Log { .. } | Request::LogRelayed { .. })
}

pub fn is_decide(request: &Request) -> bool {
    matches!(request, Request::Decide { .. } | Request::DecideRelayed { .. })
}
