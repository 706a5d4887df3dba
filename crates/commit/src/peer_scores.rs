//! What experience says of each replica: whom to ask, whom to wait for, and for how long.
//!
//! A liar can sway all of it, so nothing here may decide what is believed. Round trips are measured
//! to a quorum's reply or to the first, so that one replica cannot stretch them.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_protocol::quorum::{OVERLAP, REPLICAS, RESPONSIVE};
use ledgerline_protocol::{Charter, Phase, Refusal, ReplicaId, Reply, Seat, ShardId, Timestamp};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

const MILLISECOND: Duration = Duration::from_millis(1);

/// Connections lose little, so asking again early would only add to an overload.
const RETRY_LEAST: Duration = Duration::from_millis(100);
const RETRY_MOST: Duration = Duration::from_secs(1);

/// The longest wait for a vote that could only improve on what is already justified. Much less, and
/// busy replicas would be given a second round to do just because they are busy.
const PATIENCE_MOST: Duration = Duration::from_millis(100);

/// Bounds on the wait before a read is put to more replicas.
const HEDGE_LEAST: Duration = Duration::from_millis(4);
const HEDGE_MOST: Duration = Duration::from_millis(250);

/// A vote that never came, or was no use, adds this much to a replica's lapses, and a good one takes
/// 1 off. So it stays at [`UNRELIABLE_FROM`] or more if it lapses more than once in 5 times. No one
/// waits for such a replica.
const LAPSE: u8 = 4;
const UNRELIABLE_FROM: u8 = 2 * LAPSE;
const LAPSES_MOST: u8 = 6 * LAPSE;

/// Votes closer together than this count as one, since one hiccup holds up all that are in flight.
const VOTES_JUDGED_APART: Duration = Duration::from_millis(50);

/// A replica that fails a read sits out this many, doubled for each earlier strike.
const BENCHED_READS: u64 = 8;
const STRIKES_MOST: u8 = 6;

const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// A replica that has ignored this many probes in a row is taken to be gone.
const PROBES_IGNORED: u8 = 5;

/// A shard is probed only for this long after someone needed it, so that idleness costs nothing.
const INTEREST: Duration = Duration::from_secs(2);

/// For how long a replica's word is put last after it was shown to have made a bad MAC.
const GARBLER_SUSPECTED: Duration = Duration::from_secs(60);

/// A smoothed round trip and its deviation, as in TCP (RFC 6298).
#[derive(Clone, Copy, Default)]
struct RoundTrip(Option<(Duration, Duration)>);

impl RoundTrip {
    /// What is assumed before the first sample, which has to allow for dialling.
    const GUESS: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(10));

    fn sample(&mut self, took: Duration) {
        let took = took.min(RETRY_MOST);
        self.0 = Some(match self.0 {
            None => (took, took / 2),
            Some((mean, spread)) => ((7 * mean + took) / 8, (3 * spread + mean.abs_diff(took)) / 4),
        });
    }

    fn mean(self) -> Duration {
        self.0.unwrap_or(Self::GUESS).0
    }

    /// A time that few round trips exceed.
    fn overdue(self) -> Duration {
        let (mean, spread) = self.0.unwrap_or(Self::GUESS);
        2 * mean + 4 * spread
    }
}

#[derive(Clone, Copy, Default)]
struct Score {
    /// Its connection is down, or it says that it is not serving.
    out: bool,
    /// Since it let a request time out: how many probes it has been sent.
    probes: Option<u8>,
    heard_at: Timestamp,
    lapses: u8,
    judged_at: Timestamp,
    strikes: u8,
    /// The number of the shard's read from which it is asked again.
    benched_until: u64,
    accused_at: Option<Timestamp>,
    suspected_until: Timestamp,
}

impl Score {
    fn is_gone(&self) -> bool {
        self.out || self.probes.is_some_and(|probes| probes >= PROBES_IGNORED)
    }

    fn is_in_doubt(&self) -> bool {
        self.out || self.probes.is_some()
    }

    fn is_unreliable(&self) -> bool {
        self.lapses >= UNRELIABLE_FROM
    }
}

#[derive(Clone)]
struct Shard {
    seats: [Score; REPLICAS],
    votes: RoundTrip,
    answers: RoundTrip,
    reads: u64,
    shuffled: [Seat; REPLICAS],
    shuffled_for: Option<Timestamp>,
    needed_at: Timestamp,
    unreachable_at: Option<Timestamp>,
}

impl Shard {
    fn is_in_doubt(&self) -> bool {
        self.seats.iter().filter(|seat| !seat.is_in_doubt()).count() < RESPONSIVE
    }
}

pub(crate) struct PeerScores {
    shards: Vec<Shard>,
    /// When each shard that is in doubt is next probed.
    probes: BTreeMap<ShardId, Timestamp>,
    /// The network's own round trip: the least of the recent ones, without the queueing.
    floor: Option<Duration>,
    /// For a replica and a shard, the last of that shard's replicas to say that its MAC was bad.
    complaints: BTreeMap<(ReplicaId, ShardId), Seat>,
    random: ChaCha8Rng,
}

impl PeerScores {
    pub fn new(charter: &Charter, seed: u64) -> PeerScores {
        let seats = [Score::default(); REPLICAS];
        let (votes, answers, reads, shuffled_for, needed_at, unreachable_at) = Default::default();
        let shuffled = std::array::from_fn(|seat| Seat::wrapping(seat as u64));
        PeerScores {
            shards: vec![
                Shard {
                    seats,
                    votes,
                    answers,
                    reads,
                    shuffled,
                    shuffled_for,
                    needed_at,
                    unreachable_at
                };
                charter.shards().len()
            ],
            probes: BTreeMap::new(),
            floor: None,
            complaints: BTreeMap::new(),
            random: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    fn shard(&self, shard: ShardId) -> &Shard {
        &self.shards[usize::from(shard.0)]
    }

    fn shard_mut(&mut self, shard: ShardId) -> &mut Shard {
        &mut self.shards[usize::from(shard.0)]
    }

    fn score(&mut self, replica: ReplicaId) -> &mut Score {
        &mut self.shard_mut(replica.shard).seats[replica.seat.index()]
    }

    pub fn connected(&mut self, replica: ReplicaId, up: bool) {
        self.score(replica).out = !up;
    }

    pub fn heard(&mut self, replica: ReplicaId, reply: &Reply, now: Timestamp) {
        let score = self.score(replica);
        (score.probes, score.heard_at) = (None, now);
        score.out = match reply {
            Reply::Refused { refusal, .. } => *refusal == Refusal::NotReady,
            Reply::Health { health, .. } => health.phase != Phase::Serving,
            _ => false,
        };
    }

    /// Notes that a request to `replica` has timed out. One that has answered others meanwhile is only
    /// busy, and to take it for absent would have its shard probed, and taken for short of replicas.
    pub fn missed(&mut self, replica: ReplicaId, now: Timestamp) {
        if now.since(self.score(replica).heard_at) >= self.retry_after(replica.shard, 0) {
            self.score(replica).probes.get_or_insert(0);
        }
        self.need(replica.shard, now);
    }

    /// Whether `shard` seems to have the quorum that progress needs.
    pub fn reachable(&mut self, shard: ShardId, now: Timestamp) -> bool {
        self.need(shard, now);
        let shard = self.shard_mut(shard);
        let reachable = shard.seats.iter().filter(|seat| !seat.is_gone()).count() >= OVERLAP;
        if !reachable {
            shard.unreachable_at = Some(now);
        }
        reachable
    }

    /// Whether five replicas of `shard` seem to be answering. If not, they are probed.
    pub fn has_five(&mut self, shard: ShardId, now: Timestamp) -> bool {
        self.need(shard, now);
        !self.shard(shard).is_in_doubt()
    }

    /// When `shard` was last found to lack its quorum.
    pub fn unreachable_at(&self, shard: ShardId) -> Option<Timestamp> {
        self.shard(shard).unreachable_at
    }

    fn need(&mut self, shard: ShardId, now: Timestamp) {
        self.shard_mut(shard).needed_at = now;
        if self.shard(shard).is_in_doubt() {
            self.probes.entry(shard).or_insert(now);
        }
    }

    pub fn next_probe(&self) -> Timestamp {
        self.probes.values().copied().min().unwrap_or(Timestamp::NEVER)
    }

    /// The replicas to ask for a sign of life now.
    pub fn probe(&mut self, now: Timestamp) -> Vec<ReplicaId> {
        let mut probed = Vec::new();
        self.probes.retain(|id, due| {
            let shard = &mut self.shards[usize::from(id.0)];
            if now < *due {
                return true;
            }
            if !shard.is_in_doubt() || now.since(shard.needed_at) > INTEREST {
                return false;
            }
            for (replica, score) in id.replicas().zip(&mut shard.seats) {
                if score.is_in_doubt() {
                    score.probes = Some(score.probes.unwrap_or(0).saturating_add(1));
                    probed.push(replica);
                }
            }
            *due = now + PROBE_INTERVAL;
            true
        });
        probed
    }

    /// Whether to check a contradiction of `replica`'s. One in a while is enough, and more would let
    /// it buy verifications cheaply.
    pub fn may_accuse(&mut self, replica: ReplicaId, now: Timestamp) -> bool {
        let accused_at = &mut self.score(replica).accused_at;
        let may = accused_at.is_none_or(|at| now.since(at) > Duration::from_secs(10));
        if may {
            *accused_at = Some(now);
        }
        may
    }

    /// Notes that `from` found a bad MAC of `signer`'s. Of two in one shard that say so, one is honest.
    pub fn complained(&mut self, from: ReplicaId, signer: ReplicaId, now: Timestamp) {
        let earlier = self.complaints.insert((signer, from.shard), from.seat);
        if earlier.is_some_and(|seat| seat != from.seat) {
            self.complaints.remove(&(signer, from.shard));
            self.score(signer).suspected_until = now + GARBLER_SUSPECTED;
        }
    }

    pub fn garbles(&self, replica: ReplicaId, now: Timestamp) -> bool {
        now < self.shard(replica.shard).seats[replica.seat.index()].suspected_until
    }

    pub fn is_prompt(&self, replica: ReplicaId) -> bool {
        let score = &self.shard(replica.shard).seats[replica.seat.index()];
        !score.is_gone() && !score.is_unreliable()
    }

    /// Notes whether `replica` had voted for a transaction by the time that it was decided.
    pub fn served(&mut self, replica: ReplicaId, well: bool, now: Timestamp) {
        let score = self.score(replica);
        if now.since(score.judged_at) >= VOTES_JUDGED_APART {
            score.judged_at = now;
            score.lapses = match well {
                true => score.lapses.saturating_sub(1),
                false => (score.lapses + LAPSE).min(LAPSES_MOST),
            };
        }
    }

    pub fn votes_took(&mut self, shard: ShardId, took: Duration) {
        self.shard_mut(shard).votes.sample(took);
    }

    /// How long the fast path is worth waiting for: what the slow path through `log_shard` costs.
    pub fn patience(&self, log_shard: ShardId) -> Duration {
        (2 * self.shard(log_shard).votes.mean()).clamp(MILLISECOND, PATIENCE_MOST)
    }

    /// How long to wait for `shard` after it has been asked again `retries` times.
    pub fn retry_after(&self, shard: ShardId, retries: u32) -> Duration {
        let Shard { votes, answers, .. } = self.shard(shard);
        let first = votes.overdue().max(answers.overdue()).max(RETRY_LEAST);
        (first * (1 << retries.min(4))).min(RETRY_MOST)
    }

    pub fn hedge_after(&self, shard: ShardId) -> Duration {
        self.shard(shard).answers.overdue().clamp(HEDGE_LEAST, HEDGE_MOST)
    }

    pub fn answer_took(&mut self, shard: ShardId, took: Duration) {
        self.shard_mut(shard).answers.sample(took);
        self.floor = Some(self.floor.map_or(took, |floor| took.min(floor + took / 64)));
    }

    /// How long votes have lately taken in the slowest shard that has given any, queues included.
    pub fn slowest_votes(&self) -> Duration {
        let means = self.shards.iter().filter_map(|shard| shard.votes.0).map(|(mean, _)| mean);
        means.max().unwrap_or_default()
    }

    pub fn one_way_delay(&self) -> Duration {
        self.floor.unwrap_or_default() / 2
    }

    /// The seats in the order to put a new read to them. Equals are shuffled to spread the load, but
    /// only once for each `step`, so that reads which go out together share their writes.
    pub fn readers(&mut self, id: ShardId, step: Timestamp) -> [Seat; REPLICAS] {
        let shard = &mut self.shards[usize::from(id.0)];
        if shard.shuffled_for.replace(step) != Some(step) {
            shard.shuffled.shuffle(&mut self.random);
        }
        let mut seats = shard.shuffled;
        shard.reads += 1;
        seats.sort_by_key(|seat| {
            let score = &shard.seats[seat.index()];
            let benched = score.benched_until.saturating_sub(shard.reads);
            (score.is_gone(), score.is_unreliable(), benched)
        });
        seats
    }

    /// Notes whether `replica` gave the accepted answer to a read, and in time.
    pub fn answered(&mut self, replica: ReplicaId, well: bool) {
        let reads = self.shard(replica.shard).reads;
        let score = self.score(replica);
        if well {
            score.strikes = score.strikes.saturating_sub(1);
        } else {
            score.benched_until = reads + (BENCHED_READS << score.strikes);
            score.strikes = (score.strikes + 2).min(STRIKES_MOST);
        }
    }
}
