//! A session with a clock, and the means to say things to it in any replica's name.

use std::time::Duration;

use ledgerline_commit::{Done, Goal, Session};
use ledgerline_protocol::{
    Ack, Decision, Draft, Evidence, Header, Proof, Reason, Reasons, Refusal, Relayed, ReplicaId,
    Reply, Request, Round, Seat, ShardId, Shown, Statement, Subject, Submission, Timestamp,
    Verifier, Viewpoint,
};
use ledgerline_samples::{
    INSURER, TS, charter, mac_keys, payment, receipt, replica, signed, signed_from, verdict,
    verifier, viewpoint,
};

pub const ALL: [u64; 6] = [0, 1, 2, 3, 4, 5];
pub const FOUR: [u64; 4] = [0, 1, 2, 3];
pub const FIVE: [u64; 5] = [0, 1, 2, 3, 4];
pub const TIMEOUT_MS: u64 = 5_000;

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// How an outcome was announced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Macs,
    Verdicts,
    Vouched,
    Sealed,
}

/// An ack that gives no reasons.
pub fn ack(from: ReplicaId, header: &Header, round: Round, viewpoint: Viewpoint) -> Ack {
    let signed = signed_from(viewpoint, from, Statement::Ack { stamp: header.stamp(), round });
    let macs = mac_keys(from).macs(header, round, &viewpoint);
    Ack { signed, macs, reasons: Reasons::default(), is_held: false }
}

pub struct Script {
    pub session: Session,
    pub verifier: Verifier,
    pub now: Timestamp,
    /// The transaction that acks are about. It touches shards 0 and 1.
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

    /// Acks a round from each of `seats`, after a `change`.
    pub fn acks_with(
        &mut self,
        shard: u16,
        seats: &[u64],
        round: Round,
        change: impl Fn(&mut Ack),
    ) {
        let header = self.header.clone();
        self.say(shard, seats, |from| {
            let mut ack = ack(from, &header, round, viewpoint());
            change(&mut ack);
            Reply::Ack(Box::new(ack))
        });
    }

    pub fn acks(&mut self, shard: u16, seats: &[u64], round: Round) {
        self.acks_with(shard, seats, round, |_| ());
    }

    /// Acks round 0 from another `viewpoint` than the usual.
    pub fn acks_from(&mut self, shard: u16, seats: &[u64], viewpoint: Viewpoint) {
        let header = self.header.clone();
        self.say(shard, seats, |from| Reply::Ack(Box::new(ack(from, &header, 0, viewpoint))));
    }

    /// Acks round 0 with good MACs and a bad signature.
    pub fn forge(&mut self, shard: u16, seat: u64) {
        self.acks_with(shard, &[seat], 0, |ack| ack.signed.signature.batch.ed25519[40] ^= 1);
    }

    pub fn commits(&mut self, shard: u16, seats: &[u64]) {
        self.acks(shard, seats, 0);
    }

    /// Acks round 1, each with its own reason and no other.
    pub fn aborts(&mut self, shard: u16, seats: &[u64], reason: Reason) {
        self.acks_with(shard, seats, 1, |ack| {
            ack.reasons = Reasons(vec![(ack.signed.signature.seat, reason)]);
        });
    }

    /// Acks round 1, each with what it has `heard` from the voters.
    pub fn reports(&mut self, shard: u16, seats: &[u64], heard: &[(u64, Reason)]) {
        let heard = heard.iter().map(|(voter, reason)| (Seat::wrapping(*voter), *reason));
        self.acks_with(shard, seats, 1, |ack| ack.reasons = Reasons(heard.clone().collect()));
    }

    /// Shows a verdict of `signers` acks.
    pub fn shows(&mut self, shard: u16, seats: &[u64], round: Round, signers: usize) {
        let (stamp, reasons) = (self.header.stamp(), Reasons::default);
        let verdict = verdict(&self.header, ShardId(shard), round, signers);
        self.say(shard, seats, |_| Reply::Verdict {
            stamp,
            verdict: verdict.clone(),
            reasons: reasons(),
        });
    }

    pub fn outcomes(&mut self, shard: u16, seats: &[u64], decision: Decision) {
        let outcome = Statement::Outcome { stamp: self.header.stamp(), decision };
        self.say(shard, seats, |from| Reply::Outcome(Box::new(signed(from, outcome))));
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

    /// The outcome that was announced to `shard`. It must go to every replica, and convince each that
    /// has said yes itself.
    pub fn announced(&self, shard: u16) -> Option<(Decision, Way)> {
        let sent = self.sent.iter().filter(|(to, _)| to.shard.0 == shard);
        let announcements = sent.filter_map(|(to, request)| {
            let (shown, way) = match request {
                Request::Decide { evidence, .. } => {
                    let way = match evidence {
                        Evidence::Verdicts(_) => Way::Verdicts,
                        Evidence::Vouched { .. } => Way::Vouched,
                        Evidence::Sealed(_) => Way::Sealed,
                    };
                    (evidence.verify(&self.header, &mut verifier()).unwrap(), way)
                }
                Request::DecideRelayed { verdicts, .. } => {
                    (Relayed::verify(verdicts, &self.header, mac_keys(*to)).unwrap(), Way::Macs)
                }
                _ => return None,
            };
            let decision = match shown {
                Shown::Outcome(outcome) => outcome.decision(),
                Shown::Approvals(approvals) => {
                    assert!(
                        self.header.shards().all(|it| it == to.shard || approvals.contains(it))
                    );
                    Decision::Commit
                }
            };
            Some((decision, way))
        });
        let announced = announcements.reduce(|first, next| {
            assert_eq!(first.0, next.0);
            first
        })?;
        assert_eq!(self.asked(shard, is_decide)[..6], ALL);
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

pub fn is_decide(request: &Request) -> bool {
    matches!(request, Request::Decide { .. } | Request::DecideRelayed { .. })
}
