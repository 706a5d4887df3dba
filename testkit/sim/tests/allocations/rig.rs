//! Two shards and their members, which tick together. Every message is encoded, and decoded by its recipient.

use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use ledgerline_commit::Session;
use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{
    Address, Epoch, MacKeys, MemberId, Message, ReplicaId, Scheme, SignedMessage, Signer,
    Timestamp, Verifier, decode, encode,
};
use ledgerline_replica::{Log, Recovery, Replica, founding_record};
use ledgerline_sim::{FOUNDED, Setup, client, secret_key};

use crate::claims::{self, MEMBERS, Member};
use crate::meter::{MeteredStore, Stage, charge};

/// As on a machine whose processors are nearly full.
const TICKS_PER_SECOND: u32 = 100;

/// Signatures cost by the tick, and not by the part.
struct Trusting;

impl Scheme for Trusting {
    fn all_valid(&mut self, _: &[SignedMessage]) -> bool {
        true
    }

    fn fork(&self) -> Box<dyn Scheme> {
        Box::new(Trusting)
    }
}

/// No replica here restarts.
struct NoLog;

impl Log for NoLog {
    fn append(&mut self, _: Epoch, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn prune(&mut self, _: Epoch) -> io::Result<()> {
        Ok(())
    }

    fn clear(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Node {
    replica: Replica<MeteredStore>,
    signer: Signer,
    inbox: Vec<(Address, Vec<u8>)>,
}

impl Node {
    fn tick(&mut self, now: Timestamp) -> Vec<(Address, Message)> {
        charge(Stage::Decode, || {
            for (from, bytes) in &self.inbox {
                self.replica.receive(*from, decode(bytes).unwrap());
            }
        });
        self.inbox.clear();
        let effects = charge(Stage::Step, || self.replica.step(now).unwrap());
        for job in self.replica.take_jobs() {
            let done = charge(Stage::Jobs, || job.run());
            done.into_iter().for_each(|done| self.replica.receive_done(done));
        }
        let durable = charge(Stage::Log, || effects.persist(&mut NoLog).unwrap());
        charge(Stage::Sign, || durable.sign(&self.signer))
    }
}

pub struct Rig {
    now: Timestamp,
    nodes: Vec<Node>,
    members: Vec<Member>,
    verifier: Verifier,
    calls: usize,
    saved_parts: usize,
}

impl Rig {
    pub fn ready() -> Rig {
        let setup =
            Setup { shards: 2, members: MEMBERS, tables: claims::tables(), ..Setup::default() };
        let charter = Arc::new(setup.charter());
        let verifier = || Verifier::with_scheme(charter.clone(), Box::new(Trusting));
        let node = |(id, seed): (ReplicaId, u64)| {
            let mac_keys = Arc::new(MacKeys::new(charter.clone(), id, &secret_key(id)));
            let mut recovery = Recovery::new(mac_keys, verifier(), MeteredStore::default(), seed);
            recovery.replay(&founding_record().1);
            let signer = Signer::new(charter.consortium(), id, &secret_key(id));
            Node { replica: recovery.start(FOUNDED), signer, inbox: Vec::new() }
        };
        let member = |id| Member::new(MemberId(id), Session::new(charter.clone(), id.into()));
        let mut rig = Rig {
            now: FOUNDED,
            nodes: charter.replicas().zip(0..).map(node).collect(),
            members: (0..MEMBERS).map(member).collect(),
            verifier: verifier(),
            calls: 0,
            saved_parts: 0,
        };
        rig.run(0, 5);
        assert!(rig.nodes.iter().all(|node| node.replica.health().ready));
        rig
    }

    /// Offers so many transactions a second. Says how many parts were saved, counting each replica's copy.
    pub fn run(&mut self, rate: u32, seconds: u32) -> usize {
        for _ in 0..seconds * TICKS_PER_SECOND {
            self.now = self.now + Duration::from_secs(1) / TICKS_PER_SECOND;
            for _ in 0..rate / TICKS_PER_SECOND {
                self.members[self.calls % usize::from(MEMBERS)].begin_call(self.now);
                self.calls += 1;
            }
            (0..MEMBERS).for_each(|id| self.tick_member(MemberId(id)));
            let tick = |node: &mut Node| (node.signer.replica(), node.tick(self.now));
            for (from, sent) in Vec::from_iter(self.nodes.iter_mut().map(tick)) {
                sent.into_iter().for_each(|(to, message)| self.send(from.into(), to, message));
            }
        }
        mem::take(&mut self.saved_parts)
    }

    fn tick_member(&mut self, id: MemberId) {
        let member = &mut self.members[usize::from(id.0)];
        let step = member.session.step(self.now, &mut self.verifier);
        for (tag, done) in step.done {
            self.saved_parts += REPLICAS * member.on_done(tag, done, self.now);
        }
        for (to, request) in step.requests {
            self.send(client(id), to.into(), request.into());
        }
    }

    fn send(&mut self, from: Address, to: Address, message: Message) {
        match (from, to, message) {
            (_, Address::Replica(id), message) => {
                let node = &mut self.nodes[usize::from(id.shard.0) * REPLICAS + id.seat.index()];
                match from == to {
                    true => node.replica.receive(from, message),
                    false => node.inbox.push((from, encode(&message))),
                }
            }
            (Address::Replica(from), Address::Member { member, .. }, Message::Reply(reply)) => {
                self.members[usize::from(member.0)].session.receive(from, reply);
            }
            _ => unreachable!("members get only replies"),
        }
    }
}
