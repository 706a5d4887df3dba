//! What every raid has to work with: an honest session, its targets' versions, and raw messages.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_commit::{Breadth, Done, Session};
use ledgerline_protocol::{
    Answer, Charter, Contents, Digest, Draft, Header, Item, Key, MemberId, Part, Query, ReplicaId,
    Reply, Request, ShardId, Tag, Target, Timestamp, TransactionId, Verifier, Version,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Volley;

/// How long the session pursues a read or a commit.
pub const PATIENCE: Duration = Duration::from_secs(3);

/// A target's version is read again once it is this old, or a transaction has aborted.
const VERSION_LASTS: Duration = Duration::from_millis(500);

/// A key of `shard` in the development table `rec/`, which anyone may read and write.
pub fn open_key(charter: &Charter, shard: ShardId, name: &str) -> Key {
    let region = &charter.shard(shard).region;
    let mut keys = (0u32..).map(|group| Key::from(format!("rec/{region}/{name}-{group}/0")));
    let key = keys.find(|key| charter.locate(key).ok().is_none_or(|at| at.shard == shard));
    key.expect("some group is in the shard")
}

fn decoys(charter: &Charter, member: MemberId) -> Vec<Key> {
    charter.shards().map(|shard| open_key(charter, shard, &format!("decoy{}", member.0))).collect()
}

/// What is known of a target.
#[derive(Clone)]
pub struct Sighting {
    pub key: Key,
    pub version: Version,
    /// A reader of this version must be stamped no earlier.
    pub since: Timestamp,
    read_at: Timestamp,
    reading: Option<Tag>,
}

pub struct Kit {
    pub charter: Arc<Charter>,
    pub besieged: ShardId,
    pub dice: ChaCha8Rng,
    pub now: Timestamp,
    pub volley: Volley,
    member: MemberId,
    session: Session,
    targets: Vec<Sighting>,
    /// For each shard, a key that no one else uses.
    decoys: Vec<Key>,
}

impl Kit {
    pub fn new(charter: Arc<Charter>, member: MemberId, targets: &[Key], seed: u64) -> Kit {
        let unread = |key: &Key| Sighting {
            key: key.clone(),
            version: Version::Absent,
            since: Timestamp::default(),
            read_at: Timestamp::default(),
            reading: None,
        };
        Kit {
            besieged: charter.locate(&targets[0]).expect("the victim has a shard").shard,
            dice: ChaCha8Rng::seed_from_u64(seed),
            now: Timestamp::default(),
            volley: Volley::default(),
            session: Session::new(charter.clone(), seed),
            targets: targets.iter().map(unread).collect(),
            decoys: decoys(&charter, member),
            member,
            charter,
        }
    }

    pub fn decoy(&self, shard: ShardId) -> Key {
        self.decoys[usize::from(shard.0)].clone()
    }

    /// The targets take turns. Asking for one has its version kept fresh.
    pub fn target(&mut self, turn: usize) -> Sighting {
        let place = turn % self.targets.len();
        let target = &mut self.targets[place];
        if target.reading.is_none() && self.now.since(target.read_at) >= VERSION_LASTS {
            let query = Query { target: Target::Key(target.key.clone()), at: None };
            target.reading = Some(self.session.read(query, Breadth::Narrow, self.now + PATIENCE));
        }
        target.clone()
    }

    /// Takes a transaction that only reads `key` to its outcome, as an honest client would.
    pub fn commit_read(&mut self, key: Key, version: Version, ts: Timestamp) -> TransactionId {
        let draft = Draft { reads: [(key, version)].into(), ..Draft::default() };
        let built = draft.build(&self.charter, self.member, ts, self.dice.random());
        let submission = built.expect("every target has a shard");
        let id = submission.header.id();
        self.session.commit(submission, self.now + PATIENCE);
        id
    }

    pub fn part(&mut self, items: Vec<Item>) -> Arc<Part> {
        Arc::new(Part::new(Contents { salt: self.dice.random(), items, ..Contents::default() }))
    }

    /// Sends `part` to these replicas of one shard. The header may also name a part for another
    /// shard, which does not exist.
    pub fn attack(
        &mut self,
        replicas: &[ReplicaId],
        part: &Arc<Part>,
        also_named: Option<ShardId>,
        ts: Timestamp,
    ) -> Header {
        let mut parts = vec![(replicas[0].shard, part.digest())];
        parts.extend(also_named.map(|shard| (shard, Digest(self.dice.random()))));
        parts.sort_unstable();
        let name = self.charter.name_at(ts);
        let header = Header::new(name, self.member, ts, parts, part.shared.digest());
        let prepare = || Request::Prepare { header: header.clone(), part: part.clone() };
        self.volley.requests.extend(replicas.iter().map(|replica| (*replica, prepare())));
        self.volley.attacks.push(header.id());
        header
    }

    /// Three of the besieged shard's replicas. No transaction commits without one of them.
    pub fn gates(&self) -> Vec<ReplicaId> {
        self.besieged.replicas().take(3).collect()
    }

    pub fn receive(&mut self, from: ReplicaId, reply: Reply) {
        self.session.receive(from, reply);
    }

    pub fn next_wake(&self) -> Timestamp {
        self.session.next_wake()
    }

    pub fn step(&mut self, verifier: &mut Verifier) {
        let step = self.session.step(self.now, verifier);
        self.charter = self.session.charter().clone();
        if self.decoys.len() < self.charter.shards().len() {
            self.decoys = decoys(&self.charter, self.member);
        }
        self.volley.requests.extend(step.requests);
        for (tag, done) in step.done {
            match self.targets.iter_mut().find(|target| target.reading == Some(tag)) {
                Some(target) => target.update(&done, self.now),
                None if matches!(done, Done::Aborted { .. }) => {
                    self.targets.iter_mut().for_each(|it| it.read_at = Timestamp::default());
                }
                None => {}
            }
        }
    }
}

impl Sighting {
    fn update(&mut self, done: &Done, now: Timestamp) {
        (self.reading, self.read_at) = (None, now);
        if let Done::Read(Ok(Answer::Entry(entry))) = done
            && entry.version() != self.version
        {
            self.version = entry.version();
            self.since = match self.version {
                Version::Written(stamp) => stamp.ts + Duration::from_micros(1),
                Version::Absent | Version::Adds(_) => now,
            };
        }
    }
}
