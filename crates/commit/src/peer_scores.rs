//! What experience says of each replica: whom to ask, whom to wait for, and for how long.
//!
//! A liar can sway all of it, so nothing here may decide what is believed. Round trips are measured
//! to a quorum's reply or to the first, so that one replica cannot stretch them.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_protocol::quorum::{REPLICAS, RESPONSIVE};
use ledgerline_protocol::{Charter, Phase, Refusal, ReplicaId, Reply, Seat, ShardId, Timestamp};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

const MILLISECOND: Duration = Duration::from_millis(1);

/// Connections lose little, so asking again early would only add to an overload.
const RETRY_LEAST: Duration = Duration::from_millis(100);
const RETRY_MOST: Duration = Duration::from_secs(1);

/// The longest wait for a vote that could only improve on what is already justified.
const PATIENCE_MOST: Duration = Duration::from_millis(25);

/// Bounds on the wait before a read is put to more replicas.
const HEDGE_LEAST: Duration = Duration::from_millis(4);
const HEDGE_MOST: Duration = Duration::from_millis(250);

/// A late vote adds this much to a replica's lateness and a timely one takes 1 off. No one waits for
/// a replica that is later than this, so it can waste a wait at most once in 5 transactions.
const LATE_VOTE: u8 = 4;

/// A vote that never came, or was no use, adds this much to a replica's lapses, and a good one takes
/// 1 off. So it stays at [`PASSED_OVER_FROM`] or more if it lapses more than once in 5 times.
const LAPSE: u8 = 4;
const PASSED_OVER_FROM: u8 = 2 * LAPSE;
const LAPSES_MOST: u8 = 6 * LAPSE;

/// Votes closer together than this count as one, since one hiccup holds up all that are in flight.
const VOTES_JUDGED_APART: Duration = Duration::from_millis(50);

/// A replica that is passed over is still asked once in so many transactions, so that it can mend.
const TRIAL_EVERY: u32 = 16;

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
struct Standing {
    /// Its connection is down, or it says that it is not serving.
    out: bool,
    /// Since it let a request time out: how many probes it has been sent.
    probes: Option<u8>,
    lateness: u8,
    lapses: u8,
    judged_at: Timestamp,
    strikes: u8,
    /// The number of the shard's read from which it is asked again.
    benched_until: u64,
    accused_at: Option<Timestamp>,
    suspected_until: Timestamp,
}

impl Standing {
    fn is_gone(&self) -> bool {
        self.out || self.probes.is_some_and(|probes| probes >= PROBES_IGNORED)
    }

    fn is_in_doubt(&self) -> bool {
        self.out || self.probes.is_some()
    }
}

#[derive(Clone)]
struct Shard {
    seats: [Standing; REPLICAS],
    votes: RoundTrip,
    answers: RoundTrip,
    reads: u64,
    passed_over: u32,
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
        let seats = [Standing { lateness: LATE_VOTE, ..Standing::default() }; REPLICAS];
        let (votes, answers, reads, passed_over, shuffled_for, needed_at, unreachable_at) =
            Default::default();
        let shuffled = std::array::from_fn(|seat| Seat::wrapping(seat as u64));
        PeerScores {
            shards: vec![
                Shard {
                    seats,
                    votes,
                    answers,
                    reads,
                    passed_over,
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

    fn standing(&mut self, replica: ReplicaId) -> &mut Standing {
        &mut self.shard_mut(replica.shard).seats[replica.seat.index()]
    }

    pub fn connected(&mut self, replica: ReplicaId, up: bool) {
        self.standing(replica).out = !up;
    }

    pub fn heard(&mut self, replica: ReplicaId, reply: &Reply) {
        let standing = self.standing(replica);
        standing.probes = None;
        standing.out = match reply {
            Reply::Refused { refusal, .. } => *refusal == Refusal::NotReady,
            Reply::Health { health, .. } => health.phase != Phase::Serving,
            _ => false,
        };
    }

    /// Notes that a request to `replica` has timed out.
    pub fn missed(&mut self, replica: ReplicaId, now: Timestamp) {
        self.standing(replica).probes.get_or_insert(0);
        self.need(replica.shard, now);
    }

    /// Whether `shard` seems to have the quorum that progress needs.
    pub fn reachable(&mut self, shard: ShardId, now: Timestamp) -> bool {
        self.need(shard, now);
        let shard = self.shard_mut(shard);
        let reachable = shard.seats.iter().filter(|seat| !seat.is_gone()).count() >= RESPONSIVE;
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
            for (replica, standing) in id.replicas().zip(&mut shard.seats) {
                if standing.is_in_doubt() {
                    standing.probes = Some(standing.probes.unwrap_or(0).saturating_add(1));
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
        let accused_at = &mut self.standing(replica).accused_at;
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
            self.standing(signer).suspected_until = now + GARBLER_SUSPECTED;
        }
    }

    pub fn garbles(&self, replica: ReplicaId, now: Timestamp) -> bool {
        now < self.shard(replica.shard).seats[replica.seat.index()].suspected_until
    }

    pub fn is_prompt(&self, replica: ReplicaId) -> bool {
        let standing = &self.shard(replica.shard).seats[replica.seat.index()];
        !standing.is_gone() && standing.lateness <= LATE_VOTE
    }

    /// Notes whether waiting for `replica`'s vote paid, or would have.
    pub fn voted(&mut self, replica: ReplicaId, in_time: bool) {
        let lateness = &mut self.standing(replica).lateness;
        *lateness = if in_time {
            lateness.saturating_sub(1)
        } else {
            (*lateness + LATE_VOTE).min(2 * LATE_VOTE)
        };
    }

    /// Notes whether `replica` had given a good vote by the time that a transaction was saved.
    pub fn served(&mut self, replica: ReplicaId, well: bool, now: Timestamp) {
        let standing = self.standing(replica);
        if now.since(standing.judged_at) >= VOTES_JUDGED_APART {
            standing.judged_at = now;
            standing.lapses = match well {
                true => standing.lapses.saturating_sub(1),
                false => (standing.lapses + LAPSE).min(LAPSES_MOST),
            };
        }
    }

    /// The seat that a new transaction need not ask at first: the only one that keeps lapsing, if
    /// the other five seem sound.
    pub fn pass_over(&mut self, shard: ShardId) -> Option<Seat> {
        let shard = self.shard_mut(shard);
        let lapses = |seat: &Seat| shard.seats[seat.index()].lapses >= PASSED_OVER_FROM;
        let worst = Seat::all().find(lapses)?;
        let is_sound = |seat: Seat| !lapses(&seat) && !shard.seats[seat.index()].is_in_doubt();
        let can_be_spared = Seat::all().all(|seat| seat == worst || is_sound(seat));
        shard.passed_over = (shard.passed_over + 1) % TRIAL_EVERY;
        (can_be_spared && shard.passed_over != 0).then_some(worst)
    }

    pub fn votes_took(&mut self, shard: ShardId, took: Duration) {
        self.shard_mut(shard).votes.sample(took);
    }

    /// How long the fast path is worth waiting for: what the slow path through `log_shard` costs.
    pub fn patience(&self, log_shard: ShardId) -> Duration {
        self.shard(log_shard).votes.mean().clamp(MILLISECOND, PATIENCE_MOST)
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
            let standing = &shard.seats[seat.index()];
            let benched = standing.benched_until.saturating_sub(shard.reads);
            let is_passed_over = standing.lapses >= PASSED_OVER_FROM;
            (standing.is_gone(), is_passed_over, benched, standing.lateness == 2 * LATE_VOTE)
        });
        seats
    }

    /// Notes whether `replica` gave the accepted answer to a read, and in time.
    pub fn answered(&mut self, replica: ReplicaId, well: bool) {
        let reads = self.shard(replica.shard).reads;
        let standing = self.standing(replica);
        if well {
            standing.strikes = standing.strikes.saturating_sub(1);
        } else {
            standing.benched_until = reads + (BENCHED_READS << standing.strikes);
            standing.strikes = (standing.strikes + 2).min(STRIKES_MOST);
        }
    }
}
