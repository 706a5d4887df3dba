//! What experience says of each replica: whom to ask, whom to wait for, and for how long.
//!
//! A liar can sway all of it, so nothing here may decide what is believed. Round trips are measured
//! to a quorum's reply or to the first, so that one replica cannot stretch them.

mod round_trip;

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_protocol::quorum::{OVERLAP, REPLICAS, RESPONSIVE};
use ledgerline_protocol::{
    Charter, Epoch, Phase, Refusal, ReplicaId, Reply, Seat, ShardId, Timestamp,
};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use self::round_trip::RoundTrip;

const MILLISECOND: Duration = Duration::from_millis(1);

/// Connections lose little, so asking again early would only add to an overload.
const RETRY_LEAST: Duration = Duration::from_millis(100);
const RETRY_MOST: Duration = Duration::from_secs(1);

/// The longest wait for an ack beyond the four that make a verdict.
const PATIENCE_MOST: Duration = Duration::from_millis(100);

/// Bounds on the wait before a read is put to more replicas.
const HEDGE_LEAST: Duration = Duration::from_millis(4);
const HEDGE_MOST: Duration = Duration::from_millis(250);

/// A message is still arriving if more of it has come within this time, in which TCP can make up for a loss.
const ARRIVING_FOR: Duration = Duration::from_millis(750);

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

/// The delay within which a quorum gets to our requests. A liar can move either bound only from one honest replica's
/// report to the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct QueueDelay {
    /// The third-worst report, which is the delay if the four quickest replicas all vote.
    pub least: Duration,
    /// The second worst, which is the delay if one of those four does not.
    pub most: Duration,
}

/// All that is known of one replica.
#[derive(Clone, Copy, Default)]
struct Record {
    /// Its connection is down, or it says that it is not serving.
    out: bool,
    /// Since it let a request time out: how many probes it has been sent.
    probes: Option<u8>,
    heard_at: Timestamp,
    /// Until when a message of which only some has come counts as on its way.
    arriving_until: Timestamp,
    /// The deadline of a question about its health, if it has said nothing since. A new client knows nothing else of it.
    greeted_until: Timestamp,
    /// When a transaction was first decided without its ack, if it has said nothing since.
    missed_at: Option<Timestamp>,
    /// That has happened again, when the first ack was long due.
    is_silent: bool,
    strikes: u8,
    /// The number of the shard's read from which it is asked again.
    benched_until: u64,
    accused_at: Option<Timestamp>,
    suspected_until: Timestamp,
    /// What it last reported, and until when that holds.
    queue_delay: (Duration, Timestamp),
}

impl Record {
    fn is_gone(&self) -> bool {
        self.out || self.probes.is_some_and(|probes| probes >= PROBES_IGNORED)
    }

    fn is_in_doubt(&self) -> bool {
        self.out || self.probes.is_some()
    }
}

#[derive(Clone)]
struct Shard {
    seats: [Record; REPLICAS],
    verdicts: RoundTrip,
    answers: RoundTrip,
    reads: u64,
    shuffled: [Seat; REPLICAS],
    shuffled_for: Option<Timestamp>,
    needed_at: Timestamp,
    /// When it was last heard from while it seemed to lack its quorum.
    short_at: Option<Timestamp>,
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
    /// The network's own round trip: the least of the recent ones, without the queueing.
    floor: Option<Duration>,
    /// For a replica and a shard, the last of that shard's replicas to say that its MAC was bad.
    complaints: BTreeMap<(ReplicaId, ShardId), Seat>,
    random: ChaCha8Rng,
}

impl HealthRecords {
    pub fn new(charter: &Charter, seed: u64) -> HealthRecords {
        let (shards, probes, floor, complaints) = Default::default();
        let random = ChaCha8Rng::seed_from_u64(seed);
        let mut records = HealthRecords { shards, probes, floor, complaints, random };
        records.follow(charter);
        records
    }

    /// Opens a record for each shard that has none.
    pub fn follow(&mut self, charter: &Charter) {
        let seats = [Record::default(); REPLICAS];
        let (verdicts, answers, reads, shuffled_for, needed_at, short_at) = Default::default();
        let shuffled = std::array::from_fn(|seat| Seat::wrapping(seat as u64));
        let unknown =
            Shard { seats, verdicts, answers, reads, shuffled, shuffled_for, needed_at, short_at };
        self.shards.resize(charter.shards().len(), unknown);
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

    pub fn connected(&mut self, replica: ReplicaId, up: bool) {
        self.record(replica).out = !up;
    }

    pub fn greeted(&mut self, replica: ReplicaId, deadline: Timestamp) {
        self.record(replica).greeted_until = deadline;
    }

    pub fn heard(&mut self, replica: ReplicaId, reply: &Reply, now: Timestamp) {
        let shard = self.shard_mut(replica.shard);
        if !shard.has_quorum() {
            shard.short_at = Some(now);
        }
        let record = self.record(replica);
        (record.probes, record.missed_at, record.is_silent, record.heard_at) =
            (None, None, false, now);
        (record.arriving_until, record.greeted_until) = Default::default();
        record.out = match reply {
            Reply::Refused { refusal, .. } => *refusal == Refusal::NotReady,
            Reply::Health { health, .. } => health.phase != Phase::Serving,
            _ => false,
        };
    }

    pub fn note_queue_delay(&mut self, replica: ReplicaId, delay: Duration, now: Timestamp) {
        self.record(replica).queue_delay = (delay, now + Reply::DELAY_HOLDS_FOR);
    }

    pub fn queue_delay(&self, shard: ShardId, now: Timestamp) -> QueueDelay {
        let mut delays =
            self.shard(shard).seats.each_ref().map(|record| match record.queue_delay {
                (delay, until) if now < until => delay,
                _ => Duration::ZERO,
            });
        delays.sort_unstable();
        QueueDelay { least: delays[OVERLAP - 1], most: delays[RESPONSIVE - 1] }
    }

    pub fn arriving(&mut self, replica: ReplicaId, now: Timestamp) {
        self.record(replica).arriving_until = now + ARRIVING_FOR;
    }

    /// Whether a long message from `replica` is on its way. Any other is behind that.
    pub fn is_arriving(&self, replica: ReplicaId, now: Timestamp) -> bool {
        now < self.shard(replica.shard).seats[replica.seat.index()].arriving_until
    }

    /// Whether `replica` has answered other requests while one timed out.
    pub fn is_busy(&mut self, replica: ReplicaId, now: Timestamp) -> bool {
        now.since(self.record(replica).heard_at) < self.retry_after(replica.shard, 0)
    }

    /// Notes that a request to `replica` has timed out. To take a busy one for absent would have its shard
    /// probed, and taken for short of replicas.
    pub fn missed(&mut self, replica: ReplicaId, now: Timestamp) {
        if !self.is_busy(replica, now) {
            self.record(replica).probes.get_or_insert(0);
        }
        self.need(replica.shard, now);
    }

    /// Whether `shard` seems to have the quorum that progress needs.
    pub fn reachable(&mut self, shard: ShardId, now: Timestamp) -> bool {
        self.need(shard, now);
        self.shard(shard).has_quorum()
    }

    pub fn has_lacked_quorum(&self, shard: ShardId, since: Timestamp) -> bool {
        let shard = self.shard(shard);
        !shard.has_quorum() || shard.short_at >= Some(since)
    }

    pub fn has_spare(&self, shard: ShardId) -> bool {
        self.shard(shard).present() > OVERLAP
    }

    /// Whether five replicas of `shard` seem to be answering. If not, they are probed.
    pub fn has_five(&mut self, shard: ShardId, now: Timestamp) -> bool {
        self.need(shard, now);
        !self.shard(shard).is_in_doubt()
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
            for (replica, record) in id.replicas().zip(&mut shard.seats) {
                if record.is_in_doubt() {
                    record.probes = Some(record.probes.unwrap_or(0).saturating_add(1));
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
        !record.is_gone() && !record.is_silent
    }

    /// Notes that a transaction was decided without the ack of `replica`. Two are never needed, so that is
    /// held against it only if it goes on to say nothing.
    pub fn did_without(&mut self, replica: ReplicaId, now: Timestamp) {
        let (patience, record) = (self.patience(replica.shard), self.record(replica));
        record.is_silent = now.since(*record.missed_at.get_or_insert(now)) > patience;
    }

    pub fn verdict_took(&mut self, shard: ShardId, took: Duration) {
        self.shard_mut(shard).verdicts.sample(took);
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
        let seats = shard.shuffled;
        self.rank_readers(id, seats, step)
    }

    /// The same for a page of a table. A replica may have passed over the whole table for the last page, and any other
    /// would have to do that too. So equals keep one order for each seal, in all of a member's clients.
    pub fn listers(&mut self, id: ShardId, seal: Epoch, step: Timestamp) -> [Seat; REPLICAS] {
        let mut seats = self.shard(id).shuffled;
        seats.sort();
        seats.rotate_left((seal.0 % REPLICAS as u64) as usize);
        self.rank_readers(id, seats, step)
    }

    fn rank_readers(
        &mut self,
        id: ShardId,
        mut seats: [Seat; REPLICAS],
        step: Timestamp,
    ) -> [Seat; REPLICAS] {
        let shard = &mut self.shards[usize::from(id.0)];
        shard.reads += 1;
        seats.sort_by_key(|seat| {
            let record = &shard.seats[seat.index()];
            let benched = record.benched_until.saturating_sub(shard.reads);
            (record.is_gone(), record.is_silent, benched, step < record.greeted_until)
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
