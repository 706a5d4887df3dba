//! Talking to single replicas, with no client library in between to outvote or correct them.

use std::time::{Duration, Instant};

use ledgerline_cluster::Cluster;
use ledgerline_protocol::{
    Address, Answer, Contradiction, Decision, KeyRange, MemberId, Message, Query, Refusal,
    ReplicaId, Reply, Request, Row, ShardId, Subject, Submission, Tag, Target, limits,
};
use ledgerline_transport::{Endpoint, Event};

use super::PATIENCE;

const RESEND_EVERY: Duration = Duration::from_millis(500);

/// One member's bare connections.
pub struct Direct {
    endpoint: Endpoint,
    last_tag: Tag,
}

impl Direct {
    /// Returns once it is connected to every running replica.
    pub fn connect(cluster: &Cluster, member: u16) -> Direct {
        Direct::connect_to(cluster, member, |replica| cluster.pid(replica).is_some())
    }

    pub fn connect_to(cluster: &Cluster, member: u16, to: impl Fn(ReplicaId) -> bool) -> Direct {
        let key = cluster.member_key(MemberId(member));
        let endpoint = Endpoint::new(cluster.charter().clone(), key).unwrap();
        let mut direct = Direct { endpoint, last_tag: 0 };
        let replicas = cluster.charter().replicas().filter(|replica| to(*replica));
        direct.ask(replicas.map(|replica| (replica, Request::Health { tag: 0 })), Some);
        direct
    }

    /// Repeats each request until `pick` takes a reply from that replica.
    fn ask<T>(
        &mut self,
        requests: impl IntoIterator<Item = (ReplicaId, Request)>,
        pick: impl Fn(Reply) -> Option<T>,
    ) -> Vec<T> {
        let mut open: Vec<_> = requests.into_iter().collect();
        let (mut picked, mut events) = (Vec::new(), Vec::new());
        let (mut send_at, deadline) = (Instant::now(), Instant::now() + PATIENCE);
        while let Some((replica, _)) = open.first() {
            assert!(Instant::now() < deadline, "gave up waiting for an answer from {replica}");
            if Instant::now() >= send_at {
                for (replica, request) in open.clone() {
                    self.endpoint.send(Address::Replica(replica), &Message::Request(request));
                }
                send_at = Instant::now() + RESEND_EVERY;
            }
            self.endpoint.flush();
            self.endpoint.poll(Some(Duration::from_millis(20)), &mut events).unwrap();
            for event in events.drain(..) {
                if let Event::Message(Address::Replica(from), Message::Reply(reply)) = event
                    && let Some(place) = open.iter().position(|(replica, _)| *replica == from)
                    && let Some(answer) = pick(reply)
                {
                    open.swap_remove(place);
                    picked.push(answer);
                }
            }
        }
        picked
    }

    /// The replica's own answer, once it is ready to give one.
    pub fn read(&mut self, replica: ReplicaId, target: Target) -> Result<Answer, Refusal> {
        self.last_tag += 1;
        let tag = self.last_tag;
        let request = Request::Read { tag, query: Query { target, at: None }, full: true };
        let pick = |reply: Reply| match reply {
            _ if reply.subject() != Some(Subject::Tag(tag)) => None,
            Reply::Answer { answer, .. } => answer.map(Ok),
            Reply::Refused { refusal, .. } if refusal != Refusal::NotReady => Some(Err(refusal)),
            _ => None,
        };
        self.ask([(replica, request)], pick).remove(0)
    }

    /// Returns once `witness` has taken the evidence.
    pub fn accuse(&mut self, witness: ReplicaId, contradiction: &Contradiction) {
        let accusation = Request::Accuse(Box::new(contradiction.clone()));
        self.endpoint.send(Address::Replica(witness), &Message::Request(accusation));
        let has_it = |reply| match reply {
            Reply::Health { health, .. } => {
                health.contradictions.contains(contradiction).then_some(())
            }
            _ => None,
        };
        self.ask([(witness, Request::Health { tag: 0 })], has_it);
    }

    /// Everything that the replica has under `prefix`.
    pub fn scan(&mut self, replica: ReplicaId, prefix: &str) -> Vec<Row> {
        let mut all: Vec<Row> = Vec::new();
        loop {
            let after = all.last().map(|row| row.key.clone());
            let range = KeyRange { after, ..KeyRange::prefix(prefix) };
            let target = Target::Range { range: range.into(), limit: limits::SCAN_ROWS as u32 };
            let answer = self.read(replica, target);
            // A long scan outruns the quota for reading, which comes back with time.
            if matches!(answer, Err(Refusal::Throttled)) {
                std::thread::sleep(std::time::Duration::from_millis(50));
                continue;
            }
            let Ok(Answer::Rows { rows, more }) = answer else { panic!("{replica}: {answer:?}") };
            all.extend(rows);
            if !more {
                return all;
            }
        }
    }

    /// Hears from every replica of `shards` what its shard says, and then does nothing about it, like
    /// an author that has crashed.
    pub fn prepare(&mut self, submission: &Submission, shards: &[ShardId]) -> Vec<Decision> {
        self.prepare_at(submission, |replica| shards.contains(&replica.shard))
    }

    pub fn prepare_at(
        &mut self,
        submission: &Submission,
        chosen: impl Fn(ReplicaId) -> bool,
    ) -> Vec<Decision> {
        let header = &submission.header;
        let requests = submission.parts.iter().flat_map(|(shard, part)| {
            let request = Request::Prepare { header: header.clone(), part: part.clone() };
            shard.replicas().map(move |replica| (replica, request.clone()))
        });
        self.ask(requests.filter(|(replica, _)| chosen(*replica)), |reply| match reply {
            _ if reply.subject() != Some(Subject::Transaction(header.id())) => None,
            Reply::Ack(ack) => ack.signed.statement.decision(),
            Reply::Verdict { verdict, .. } => Some(verdict.decision()),
            Reply::Outcome(signed) => signed.statement.decision(),
            _ => None,
        })
    }

    /// Returns once `replica` has read a `request` that may get no answer.
    pub fn tell(&mut self, replica: ReplicaId, request: Request) {
        self.endpoint.send(Address::Replica(replica), &Message::Request(request));
        self.last_tag += 1;
        let tag = self.last_tag;
        let is_answer = |reply: Reply| (reply.subject() == Some(Subject::Tag(tag))).then_some(());
        self.ask([(replica, Request::Health { tag })], is_answer);
    }
}
