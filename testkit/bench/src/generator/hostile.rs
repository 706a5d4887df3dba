//! Hostile clients on real connections, with their members' real keys.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{future, thread};

use anyhow::Result;
use foldhash::HashSet;
use ledgerline_adversary::{Campaign, Hostile, Misbehaviour, Raider};
use ledgerline_protocol::{
    Address, Charter, MemberId, Message, ReplicaId, Reply, SecretKey, Statement, Submission,
    Timestamp, TransactionId, Verifier,
};
use ledgerline_transport::{Endpoint, Event};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::clock::wall_clock;
use crate::facts::Attacks;
use crate::monitor::HOSTILE_THREAD;

const QUEUED_COMMANDS: usize = 1_024;

const LONGEST_SLEEP: Duration = Duration::from_secs(60);

/// All of a generator's hostile clients. They have a thread of their own, or a flood would hold up
/// honest members without ever reaching a replica.
pub(super) struct Gang {
    runtime: Handle,
    score: Arc<Score>,
}

struct Score {
    /// Their acks do not show that a key is held.
    liars: Vec<ReplicaId>,
    sent: AtomicU64,
    held: AtomicU64,
}

impl Gang {
    pub fn new(liars: Vec<ReplicaId>) -> Result<Gang> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let score = Arc::new(Score { liars, sent: 0.into(), held: 0.into() });
        let gang = Gang { runtime: runtime.handle().clone(), score };
        let thread = thread::Builder::new().name(HOSTILE_THREAD.into());
        thread.spawn(move || runtime.block_on(future::pending::<()>()))?;
        Ok(gang)
    }

    pub fn enlist(
        &self,
        charter: Arc<Charter>,
        (member, key): (MemberId, &SecretKey),
        seed: u64,
    ) -> Result<HostileClient> {
        let mut endpoint = Endpoint::new(charter.clone(), key)?;
        charter.replicas().for_each(|replica| endpoint.connect(replica));
        let _within = self.runtime.enter();
        #[expect(deprecated, reason = "an endpoint owns one descriptor for life")]
        let endpoint = AsyncFd::with_interest(endpoint, Interest::READABLE)?;
        let driver = Driver {
            endpoint,
            member,
            seed,
            hostile: Hostile::new(charter.clone(), seed),
            raiders: Vec::new(),
            verifier: Verifier::new(charter, rand::random()),
            score: self.score.clone(),
            not_yet_held: HashSet::default(),
        };
        let (sender, commands) = mpsc::channel(QUEUED_COMMANDS);
        self.runtime.spawn(driver.run(commands));
        Ok(HostileClient(sender))
    }

    /// Counts a transaction that got no further than its reads.
    pub fn note_misfire(&self) {
        self.score.sent.fetch_add(1, Ordering::Relaxed);
    }

    pub fn attacks(&self) -> Attacks {
        let count = |count: &AtomicU64| count.load(Ordering::Relaxed);
        Attacks { sent: count(&self.score.sent), held: count(&self.score.held) }
    }
}

pub(super) enum Command {
    /// With the chain of charters that it was drafted under.
    Mistreat(Submission, Misbehaviour, Arc<Charter>),
    Raid(Campaign),
}

pub(super) struct HostileClient(mpsc::Sender<Command>);

impl HostileClient {
    pub async fn order(&self, command: Command) {
        let is_running = self.0.send(command).await.is_ok();
        assert!(is_running, "a hostile client that had stopped would make the attack a sham");
    }
}

struct Driver {
    endpoint: AsyncFd<Endpoint>,
    member: MemberId,
    seed: u64,
    hostile: Hostile,
    raiders: Vec<Raider>,
    verifier: Verifier,
    score: Arc<Score>,
    not_yet_held: HashSet<TransactionId>,
}

impl Driver {
    async fn run(mut self, mut commands: mpsc::Receiver<Command>) -> Result<()> {
        loop {
            self.step()?;
            let wake = Instant::now() + self.next_wake().since(wall_clock()).min(LONGEST_SLEEP);
            let wake = self.endpoint.get_ref().next_wake().map_or(wake, |at| wake.min(at.into()));
            tokio::select! {
                readable = self.endpoint.readable() => readable?.clear_ready(),
                () = tokio::time::sleep_until(wake) => {}
                next = commands.recv() => match next {
                    Some(command) => self.obey(command)?,
                    None => return Ok(()),
                },
            }
        }
    }

    fn next_wake(&self) -> Timestamp {
        self.raiders.iter().map(Raider::next_wake).fold(self.hostile.next_wake(), Timestamp::min)
    }

    fn obey(&mut self, command: Command) -> Result<()> {
        match command {
            Command::Mistreat(submission, how, chain) => {
                self.follow(chain)?;
                self.note_attack(submission.header.id());
                self.hostile.submit(submission, how, wall_clock());
            }
            Command::Raid(campaign) => {
                let charter = self.verifier.charter().clone();
                let seed = self.seed.rotate_left(8) ^ self.raiders.len() as u64;
                self.raiders.push(Raider::new(charter, self.member, campaign, seed));
            }
        }
        Ok(())
    }

    fn follow(&mut self, chain: Arc<Charter>) -> Result<()> {
        let now = wall_clock();
        self.endpoint.get_mut().govern(&chain, now, chain.shared_at(now), &mut Vec::new())?;
        self.hostile.follow(&chain);
        if chain.version() > self.verifier.charter().version() {
            self.verifier.follow(chain);
        }
        Ok(())
    }

    fn step(&mut self) -> Result<()> {
        let mut events = Vec::new();
        self.endpoint.get_mut().poll(Some(Duration::ZERO), &mut events)?;
        for event in events {
            if let Event::Message(Address::Replica(from), Message::Reply(reply)) = event {
                self.note_ack(from, &reply);
                self.raiders.iter_mut().for_each(|raider| raider.receive(from, reply.clone()));
                self.hostile.receive(from, reply);
            }
        }
        let now = wall_clock();
        let mut requests = self.hostile.step(now, &mut self.verifier);
        for place in 0..self.raiders.len() {
            let volley = self.raiders[place].step(now, &mut self.verifier);
            volley.attacks.into_iter().for_each(|id| self.note_attack(id));
            requests.extend(volley.requests);
        }
        let endpoint = self.endpoint.get_mut();
        for (replica, request) in requests {
            endpoint.send(Address::Replica(replica), &Message::Request(request));
        }
        endpoint.flush();
        Ok(())
    }

    fn note_attack(&mut self, id: TransactionId) {
        self.score.sent.fetch_add(1, Ordering::Relaxed);
        self.not_yet_held.insert(id);
    }

    /// A transaction has held its keys wherever an honest replica says so, with its ack of a yes or a no.
    fn note_ack(&mut self, from: ReplicaId, reply: &Reply) {
        if let Reply::Ack(ack) = reply
            && let Statement::Ack { stamp, .. } = ack.signed.statement
            && ack.is_held
            && !self.score.liars.contains(&from)
            && self.not_yet_held.remove(&stamp.id)
        {
            self.score.held.fetch_add(1, Ordering::Relaxed);
        }
    }
}
