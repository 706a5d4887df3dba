//! What experience says of each replica: whom to ask, whom to wait for, and for how long.
//!
//! A liar can sway all of it, so nothing here may decide what is believed. Round trips are measured
//! to a quorum's reply or to the first, so that one replica cannot stretch them.

mod round_trip;
mod sounding;

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_protocol::quorum::{OVERLAP, REPLICAS, RESPONSIVE};
use ledgerline_protocol::{
    Charter, Phase, Refusal, ReplicaId, Reply, Seat, ShardId, Subject, Tag, Timestamp,
    TransactionId,
};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use self::round_trip::RoundTrip;
pub(crate) use self::sounding::OVERDUE_AFTER;
use self::sounding::Sounding;

/// The tag of a probe of which only the fact of a reply matters. No task has it, nor one of those that
/// soundings count up from here.
const PROBE: Tag = 0;

const MILLISECOND: Duration = Duration::from_millis(1);

/// Connections lose little, so asking again early would only add to an overload.
const RETRY_LEAST: Duration = Duration::from_millis(100);
const RETRY_MOST: Duration = Duration::from_secs(1);

/// The longest wait for an ack beyond the four that make a verdict.
const PATIENCE_MOST: Duration = Duration::from_millis(100);

/// Bounds on the wait before a read is put to more replicas.
const HEDGE_LEAST: Duration = Duration::from_millis(4);
const HEDGE_MOST: Duration = Duration::from_millis(250);

/// An ack that was late, or never came, adds this much to a replica's lapses, and a good one takes
/// 1 off. So it stays at [`UNRELIABLE_FROM`] or more if it lapses more than once in 5 times. No one
/// waits for such a replica.
const LAPSE: u8 = 4;
const UNRELIABLE_FROM: u8 = 2 * LAPSE;
const LAPSES_MOST: u8 = 6 * LAPSE;

/// Acks closer together than this count as one, since one hiccup holds up all that are in flight.
const ACKS_JUDGED_APART: Duration = Duration::from_millis(50);

/// A replica that fails a read sits out this many, doubled for each earlier strike.
const BENCHED_READS: u64 = 8;
const STRIKES_MOST: u8 = 6;

const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// A replica that has ignored this many probes in a row is taken to be gone.
const PROBES_IGNORED: u8 = 5;

/// A shard is probed only for this long after someone needed it, so that idleness costs nothing.
const INTEREST: Duration = Duration::from_secs(2);

/// How soon a shard that keeps falling behind must answer a probe, beyond the network's round trip.
/// One that takes longer over a tick is close to losing its lease, and would do so under new work.
const PROMPT: Duration = Duration::from_millis(200);

/// For how long a replica's word is put last after it was shown to have made a bad MAC.
const GARBLER_SUSPECTED: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Default)]
struct Record {
    /// Its connection is down, or it says that it is not serving.
    out: bool,
    /// When its connection was made, if it is up. What was sent before then may never have reached it.
    connected_at: Timestamp,
    /// Since it let a request time out: how many probes it has been sent.
    probes: Option<u8>,
    heard_at: Timestamp,
    lapses: u8,
    judged_at: Timestamp,
    /// An ack that had not come when its transaction was decided, and the time after which it is late.
    owed: Option<(TransactionId, Timestamp)>,
    strikes: u8,
    /// The number of the shard's read from which it is asked again.
    benched_until: u64,
    accused_at: Option<Timestamp>,
    suspected_until: Timestamp,
    /// The least that it has taken to ack. It may be further away than its shard's nearest four.
    quickest_ack: Option<Duration>,
}

impl Record {
    fn is_gone(&self) -> bool {
        self.out || self.probes.is_some_and(|probes| probes >= PROBES_IGNORED)
    }

    fn is_in_doubt(&self) -> bool {
        self.out || self.probes.is_some()
    }

    fn is_unreliable(&self) -> bool {
        self.lapses >= UNRELIABLE_FROM
    }

    fn judge(&mut self, was_prompt: bool) {
        self.lapses = match was_prompt {
            true => self.lapses.saturating_sub(1),
            false => (self.lapses + LAPSE).min(LAPSES_MOST),
        };
    }
}

#[derive(Clone)]
struct Shard {
    seats: [Record; REPLICAS],
    verdicts: RoundTrip,
    answers: RoundTrip,
    /// The least that four have taken to ack, and two to vouch for an answer. Those may be nearer than the rest.
    quickest_verdict: Option<Duration>,
    quickest_vouching: Option<Duration>,
    reads: u64,
    shuffled: [Seat; REPLICAS],
    shuffled_for: Option<Timestamp>,
    needed_at: Timestamp,
    unreachable_at: Option<Timestamp>,
    /// When it was last taken to be behind.
    caught_up_at: Timestamp,
}

impl Shard {
    fn present(&self) -> usize {
        self.seats.iter().filter(|seat| !seat.is_gone()).count()
    }

    fn has_quorum(&self) -> bool {
        self.present() >= OVERLAP
    }

    fn is_in_doubt(&self) -> bool {
        self.seats.iter().filter(|seat| !seat.is_in_doubt()).count() < RESPONSIVE
    }
}

pub(crate) struct HealthRecords {
    shards: Vec<Shard>,
    /// When each shard that is in doubt is next probed.
    probes: BTreeMap<ShardId, Timestamp>,
    behind: BTreeMap<ShardId, Sounding>,
    last_probe: Tag,
    /// The network's own round trip: the least of the recent ones, without the queueing.
    floor: Option<Duration>,
    /// For a replica and a shard, the last of that shard's replicas to say that its MAC was bad.
    complaints: BTreeMap<(ReplicaId, ShardId), Seat>,
    random: ChaCha8Rng,
}

impl HealthRecords {
    pub fn new(charter: &Charter, seed: u64) -> HealthRecords {
        let seats = [Record::default(); REPLICAS];
        let (verdicts, answers, reads, shuffled_for, needed_at, unreachable_at) =
            Default::default();
        let shuffled = std::array::from_fn(|seat| Seat::wrapping(seat as u64));
        HealthRecords {
            shards: vec![
                Shard {
                    seats,
                    verdicts,
                    answers,
                    quickest_verdict: None,
                    quickest_vouching: None,
                    reads,
                    shuffled,
                    shuffled_for,
                    needed_at,
                    unreachable_at,
                    caught_up_at: Timestamp::default(),
                };
                charter.shards().len()
            ],
            probes: BTreeMap::new(),
            behind: BTreeMap::new(),
            last_probe: PROBE,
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

    fn record(&mut self, replica: ReplicaId) -> &mut Record {
        &mut self.shard_mut(replica.shard).seats[replica.seat.index()]
    }

    pub fn connected(&mut self, replica: ReplicaId, up: bool, now: Timestamp) {
        let record = self.record(replica);
        (record.out, record.connected_at) = (!up, if up { now } else { Timestamp::NEVER });
    }

    pub fn heard(&mut self, replica: ReplicaId, reply: &Reply, now: Timestamp) {
        if let Some(sounding) = self.behind.get_mut(&replica.shard)
            && let Some(Subject::Tag(tag)) = reply.subject()
        {
            sounding.heard(replica.seat, tag);
        }
        let record = self.record(replica);
        (record.probes, record.heard_at) = (None, now);
        let is_owed = |(id, due): &mut (TransactionId, Timestamp)| {
            now <= *due && reply.subject() == Some(Subject::Transaction(*id))
        };
        if record.owed.take_if(is_owed).is_some() {
            record.judge(true);
        }
        record.out = match reply {
            Reply::Refused { refusal, .. } => *refusal == Refusal::NotReady,
            Reply::Health { health, .. } => health.phase != Phase::Serving,
            _ => false,
        };
    }

    /// Notes that a request to `replica` has timed out. One that has answered others meanwhile is only
    /// busy, and to take it for absent would have its shard probed, and taken for short of replicas.
    pub fn missed(&mut self, replica: ReplicaId, now: Timestamp) {
        if now.since(self.record(replica).heard_at) >= self.retry_after(replica.shard, 0) {
            self.record(replica).probes.get_or_insert(0);
        }
        self.need(replica.shard, now);
    }

    /// Notes the replicas, in order, that are `silent` about a request which is overdue. A shard is
    /// behind if the rest of it are no quorum, which one liar cannot bring about.
    pub fn ignored(&mut self, mut silent: Vec<ReplicaId>, asked_at: Timestamp, now: Timestamp) {
        silent.retain(|replica| self.record(*replica).connected_at < asked_at);
        let shards = silent.chunk_by(|one, other| one.shard == other.shard);
        for silent in shards.filter(|silent| REPLICAS - silent.len() < OVERLAP) {
            // The first time, it may only have been an outage, after which nothing should be held up.
            let Shard { seats, caught_up_at, quickest_verdict, quickest_vouching, .. } =
                *self.shard(silent[0].shard);
            let is_relapse = now.since(caught_up_at) < sounding::LONGEST;
            let distance = quickest_verdict.or(quickest_vouching).max(self.floor);
            let prompt = seats.map(|seat| {
                let prompt = PROMPT + distance.max(seat.quickest_ack).unwrap_or_default();
                if is_relapse { prompt.min(OVERDUE_AFTER) } else { OVERDUE_AFTER }
            });
            self.behind
                .entry(silent[0].shard)
                .or_insert_with(|| Sounding::new(silent, prompt, now));
        }
    }

    /// But for those that seem to have lost their quorum, which is an outage and no overload.
    pub fn behind(&self) -> impl Iterator<Item = ShardId> {
        self.behind.keys().copied().filter(|shard| self.shard(*shard).has_quorum())
    }

    /// Whether what we have asked of `replica` may still be waiting there, in a shard that is behind.
    pub fn is_behind(&self, replica: ReplicaId) -> bool {
        self.behind.get(&replica.shard).is_some_and(|sounding| sounding.awaits(replica.seat))
    }

    /// Whether `shard` seems to have the quorum that progress needs.
    pub fn reachable(&mut self, shard: ShardId, now: Timestamp) -> bool {
        self.need(shard, now);
        let shard = self.shard_mut(shard);
        let reachable = shard.has_quorum();
        if !reachable {
            shard.unreachable_at = Some(now);
        }
        reachable
    }

    pub fn has_spare(&self, shard: ShardId) -> bool {
        self.shard(shard).present() > OVERLAP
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
        let soundings = self.behind.values().map(Sounding::next_probe_at);
        self.probes.values().copied().chain(soundings).min().unwrap_or(Timestamp::NEVER)
    }

    fn sound(&mut self, now: Timestamp) -> Vec<(ReplicaId, Tag)> {
        let mut probed = Vec::new();
        for (shard, _) in self.behind.extract_if(.., |_, sounding| sounding.is_over(now)) {
            self.shards[usize::from(shard.0)].caught_up_at = now;
        }
        for (shard, sounding) in self.behind.iter_mut().filter(|it| now >= it.1.next_probe_at()) {
            self.last_probe += 1;
            sounding.probed(self.last_probe, now);
            probed.extend(shard.replicas().map(|replica| (replica, self.last_probe)));
        }
        probed
    }

    /// The replicas to ask for a sign of life now, each with the tag to use.
    pub fn probe(&mut self, now: Timestamp) -> Vec<(ReplicaId, Tag)> {
        let mut probed = self.sound(now);
        self.probes.retain(|id, due| {
            let shard = &mut self.shards[usize::from(id.0)];
            if now < *due {
                return true;
            }
            if !shard.is_in_doubt() || now.since(shard.needed_at) > INTEREST {
                return false;
            }
            for (replica, record) in id.replicas().zip(&mut shard.seats) {
                if record.is_in_doubt() {
                    record.probes = Some(record.probes.unwrap_or(0).saturating_add(1));
                    // The probe of a sounding stands for all of these.
                    probed.extend((!self.behind.contains_key(id)).then_some((replica, PROBE)));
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
        let accused_at = &mut self.record(replica).accused_at;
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
            self.record(signer).suspected_until = now + GARBLER_SUSPECTED;
        }
    }

    pub fn garbles(&self, replica: ReplicaId, now: Timestamp) -> bool {
        now < self.shard(replica.shard).seats[replica.seat.index()].suspected_until
    }

    pub fn is_prompt(&self, replica: ReplicaId) -> bool {
        let record = &self.shard(replica.shard).seats[replica.seat.index()];
        !record.is_gone() && !record.is_unreliable()
    }

    /// Notes whether `replica` had acked a transaction by the time that it was decided. Two never have
    /// to, so one that had not is judged by whether its ack follows soon.
    pub fn served(
        &mut self,
        replica: ReplicaId,
        id: TransactionId,
        has_acked: bool,
        now: Timestamp,
    ) {
        let due = now + self.patience(replica.shard).max(ACKS_JUDGED_APART);
        let record = self.record(replica);
        if record.owed.take_if(|(_, due)| now > *due).is_some() {
            record.judge(false);
        }
        if record.owed.is_none() && now.since(record.judged_at) >= ACKS_JUDGED_APART {
            record.judged_at = now;
            match has_acked {
                true => record.judge(true),
                false => record.owed = Some((id, due)),
            }
        }
    }

    pub fn ack_took(&mut self, replica: ReplicaId, took: Duration) {
        let least = &mut self.record(replica).quickest_ack;
        *least = Some(least.map_or(took, |least| least.min(took)));
    }

    pub fn verdict_took(&mut self, shard: ShardId, took: Duration) {
        let Shard { verdicts, quickest_verdict: least, .. } = self.shard_mut(shard);
        verdicts.sample(took);
        *least = Some(least.map_or(took, |least| least.min(took)));
    }

    pub fn vouching_took(&mut self, shard: ShardId, took: Duration) {
        let least = &mut self.shard_mut(shard).quickest_vouching;
        *least = Some(least.map_or(took, |least| least.min(took)));
    }

    /// How long a fifth ack from `shard` is worth waiting for.
    pub fn patience(&self, shard: ShardId) -> Duration {
        (2 * self.shard(shard).verdicts.mean()).clamp(MILLISECOND, PATIENCE_MOST)
    }

    /// How long to wait for `shard` after it has been asked again `retries` times.
    pub fn retry_after(&self, shard: ShardId, retries: u32) -> Duration {
        let Shard { verdicts, answers, .. } = self.shard(shard);
        let first = verdicts.overdue().max(answers.overdue()).max(RETRY_LEAST);
        (first * (1 << retries.min(4))).min(RETRY_MOST)
    }

    pub fn hedge_after(&self, shard: ShardId) -> Duration {
        self.shard(shard).answers.overdue().clamp(HEDGE_LEAST, HEDGE_MOST)
    }

    pub fn answer_took(&mut self, shard: ShardId, took: Duration) {
        self.shard_mut(shard).answers.sample(took);
        self.floor = Some(self.floor.map_or(took, |floor| took.min(floor + took / 64)));
    }

    /// How long verdicts have lately taken in the slowest shard that has given any, queues included.
    pub fn slowest_verdicts(&self) -> Duration {
        self.shards.iter().filter_map(|shard| shard.verdicts.measured()).max().unwrap_or_default()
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
            let record = &shard.seats[seat.index()];
            let benched = record.benched_until.saturating_sub(shard.reads);
            (record.is_gone(), record.is_unreliable(), benched)
        });
        seats
    }

    /// Notes whether `replica` gave the accepted answer to a read, and in time.
    pub fn answered(&mut self, replica: ReplicaId, well: bool) {
        let reads = self.shard(replica.shard).reads;
        let record = self.record(replica);
        if well {
            record.strikes = record.strikes.saturating_sub(1);
        } else {
            record.benched_until = reads + (BENCHED_READS << record.strikes);
            record.strikes = (record.strikes + 2).min(STRIKES_MOST);
        }
    }
}
