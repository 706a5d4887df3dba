//! Every number of the policy. `worst_case` adds them up.

use std::time::Duration;

use super::Rate;

// The quota.

/// A part counts for at least this much of a quota, since it takes time to finish however small it is. One that
/// may never be needed is kept only if it weighs no more.
pub(crate) const SMALL_PART_BYTES: usize = 16 << 10;

/// It also counts for at least this much for each key, since ten keys take about as long as all the rest of it.
pub(super) const KEY_QUOTA_BYTES: usize = SMALL_PART_BYTES / 10;

/// The undecided weight that is each member's own, that which goes by their shares of the commits in memory, and
/// that which goes to whoever comes. The three are as large as `worst_case` allows.
pub(super) const OWN_QUOTA_BYTES: usize = 256 << 10;
pub(super) const EARNED_QUOTA_BYTES: usize = 53 << 20;
pub(super) const SHARED_QUOTA_BYTES: usize = 39 << 20;

/// Of the last, a member may hold so many times what it leaves free.
pub(super) const HELD_PER_FREE: usize = 4;

/// What a member's waiting parts may weigh. Each of its commits in memory adds [`TRANSACTION_BYTES`], which comes to
/// over a second of its usual work. So junk that waits takes little of the shared room.
pub(super) const BACKLOG_BYTES: usize = 1 << 20;

/// How long a part may wait for a permit. That leaves it half of the time before its epoch can close.
pub(super) const BACKLOG_GRACES: u32 = 5;

// Lock time.

/// For how long a member's stalls may keep others waiting before it is overdrawn.
pub(super) const LOCK_TIME: Duration = Duration::from_millis(100);

/// That comes back at one part in so many of the time that passes, and by so much with each commit.
pub(super) const LOCK_TIME_REFILL: u32 = 1_000;
pub(super) const LOCK_TIME_PER_COMMIT: Duration = Duration::from_micros(100);

// Timeouts.

/// No timer that gives up on other replicas runs out sooner. It is also what an abort and a second attempt take.
pub(super) const WAIT_ROUND_TRIPS: u32 = 6;

/// How long after its `ts` a part may wait for a key. Distance can double that, since the holder's shard may have to
/// give up round 0, and be asked. But a write that waits in vain is still to be saved within the last.
pub(super) const KEY_WAIT_GRACES: u32 = 2;
pub(super) const KEY_ROUND_TRIPS: u32 = 10;
pub(super) const WRITE_GRACES: u32 = 10;

/// How long after its `ts` a write that is waiting still lets earlier parts in.
pub(super) const UNDER_WAY_ROUND_TRIPS: f64 = 1.5;

/// Readers that have stood in a record's line for so long go before its next update.
pub(super) const READERS_WAIT_GRACES: u32 = 3;

/// After how long a held part is finished if it is in no one's way. An abandoned one keeps its permit for as long again.
pub(super) const IDLE_GRACES: f64 = 2.5;

/// The same if it is in someone's way: the longer of these.
pub(super) const URGENT_ROUND_TRIPS: u32 = 2;
pub(super) const URGENT_GRACES: f64 = 0.025;

/// After how long a held part is stuck. That must outlast a wait for a key, and the finishing of a part whose round 0
/// the liar has split, which takes two waits, a round and an inquiry. A key is reserved for as long.
pub(super) const FINISHER_GRACES: u32 = 5;
pub(super) const FINISHING_ROUND_TRIPS: u32 = 16;

/// A member may leave so many reservations to lapse, one after the other, and each is forgiven in this time.
pub(super) const WASTED_LIVES: u32 = 1;
pub(super) const WASTE_FORGIVEN_IN: Duration = Duration::from_secs(120);

/// Beyond that it has no reservation for the first so many graces in every so many.
pub(super) const REST_GRACES: u32 = 6;
pub(super) const REST_EVERY_GRACES: u32 = 20;

/// The most finishers that run at once for parts that have no verdict here, or name a shard that has lost its quorum.
pub(crate) const SPECULATIVE_FINISHERS: usize = 32;

/// How far into a pause an add that is stamped before it may still get a yes vote.
pub(super) const LATE_ADD_GRACES: f64 = 0.25;

// Memory.

/// A member's reads that may wait for a write. Any more are answered at once.
pub(crate) const PARKED_READS: usize = 1_024;

/// The keys and ranges in all of a member's checks that are waiting for a pause.
pub(super) const PAUSED_ITEMS: usize = 2_048;

/// The keys and prefixes at which all of a member's calls may have priority.
pub(super) const PRIORITY_KEYS: usize = 2_048;

/// The records that priority may close in one slot, half of them for any one member. A range can hold all of a shard's
/// traffic, and one reader could otherwise waste two fifths of its time.
pub(super) const CLOSED_RECORDS: usize = 64;

/// The round trips for which a slot closes a record, though never for less than a grace, which a distant reader needs.
/// The writes that are under way take up to six, and a read, a check and the end of its priority take three more.
pub(super) const SLOT_ROUND_TRIPS: u32 = 12;

/// The age of a call at which its update waits for readers' priority no longer. It has then sat through a whole slot
/// and as long again. It must be short of the second after which a line lets its reads go, to race.
pub(super) const OVERDUE_GRACES: u32 = 4;

/// The reservations that one member may have made, or renewed, within the life of one.
pub(super) const RESERVED_KEYS: usize = 4_096;

/// What a transaction takes in memory beyond its part: its entry, and its share of the batches of its verdict.
pub(crate) const TRANSACTION_BYTES: usize = 2 << 10;

/// What each of a part's keys and ranges takes, with its lock, however short it is on the wire.
pub(super) const ITEM_BYTES: usize = 400;

/// The room that is each member's own.
pub(super) const OWN_ROOM_BYTES: usize = 4 << 20;

/// The room that all share is a third of the machine's memory, between these bounds. A replica must hold whatever its
/// peers commit, so the most is what the smallest machine in `docs/operate/sizing.md` gets. All that follow that guide
/// then admit the same parts, and none can overrun another.
pub(super) const MEMORY_PER_SHARED_ROOM: usize = 3;
pub(super) const LEAST_SHARED_ROOM_BYTES: usize = 480 << 20;
pub(super) const MOST_SHARED_ROOM_BYTES: usize = 1_200 << 20;

/// While seals are held up, transactions are spilled once they take this share of the machine's memory, between the
/// least and the most of the shared room. A spilled part costs the voter three times as much, so a replica that begins to
/// spill at full load falls further behind.
pub(super) const MEMORY_PER_UNSPILLED: usize = 8;
pub(super) const LEAST_UNSPILLED_BYTES: usize = LEAST_SHARED_ROOM_BYTES / 3;

/// The keys that passes over tables have found take this share of the machine's memory, or the least if that is more.
pub(super) const MEMORY_PER_KEY_LISTS: usize = 16;
pub(super) const LEAST_KEY_LISTS_BYTES: usize = 64 << 20;

// The scheduler.

/// The longest that a tick goes on with one kind of job. For the first half of that it takes them as they came.
/// Jobs must be put off before ticks are as long as clients allow, or a flood would shrink every member's window.
pub(super) const SHIFT: Duration = Duration::from_millis(25);

/// What a slow driver can stretch the shift for messages to, which is a heartbeat. No one is charged more for one job.
pub(super) const LONGEST_SHIFT: Duration = Duration::from_millis(200);

/// A party that has had nothing waiting goes before all others for so long.
pub(super) const HEAD_START: Duration = Duration::from_millis(5);

/// A request that has been put off in so many ticks is dropped, as the network might have done.
pub(crate) const SHIFTS_WAITED: u64 = 20;

/// While jobs are this quick, so many share one reading of the stopwatch.
pub(super) const QUICK_JOB: Duration = Duration::from_micros(50);
pub(super) const JOBS_PER_READING: u32 = 16;

/// A job that reads more than this is large. Large jobs may take half of the time, and one member's a quarter,
/// in microseconds. Beyond that, a job is cut short where it would become large.
pub(crate) const SMALL_JOB_BYTES: usize = 2 << 20;
pub(super) const ALL_LARGE_JOBS: Rate = Rate { per_s: 500_000, burst: 64_000 };
pub(super) const OWN_LARGE_JOBS: Rate = Rate { per_s: 250_000, burst: 32_000 };

// Queue delays.

/// A member is told its delay at most this often, and when that has changed by as much. One of under two steps
/// counts as none.
pub(super) const DELAY_STEP: Duration = Duration::from_millis(15);

/// A member whose job was put off counts as beyond its fair share for so long. If it were told of no queue whenever its
/// own had just drained, its window would grow by more than it had been cut.
pub(super) const OVER_SHARE_FOR: Duration = Duration::from_millis(500);

/// The tick of a replica that never rests is at most so many times its step. The rest is the driver's work.
pub(super) const TICK_PER_STEP: u32 = 16;

// The readers.

/// How much of one kind of errand may be out at once.
pub(crate) struct Lane {
    pub jobs: usize,
    /// One member's, among those.
    pub shares: usize,
    /// Each takes no further errand once it has cost so much, in bytes of reading.
    pub job_bytes: usize,
    pub share_bytes: usize,
    /// To wake a thread costs as much as a row from memory. So while the store is warm, a job is given this many.
    pub errands: usize,
}

pub(crate) const SHORT_LANE: Lane =
    Lane { jobs: 32, shares: 8, job_bytes: 2 << 20, share_bytes: 512 << 10, errands: 32 };
pub(crate) const LONG_LANE: Lane =
    Lane { jobs: 8, shares: 4, job_bytes: 8 << 20, share_bytes: 8 << 20, errands: 8 };
pub(crate) const LARGE_LANE: Lane =
    Lane { jobs: 1, shares: 1, job_bytes: 1, share_bytes: 1, errands: 1 };

/// The most jobs that a replica has out with its readers. From a disk they mostly wait, so each should have a thread.
pub const READER_JOBS: usize = SHORT_LANE.jobs + LONG_LANE.jobs + LARGE_LANE.jobs;

/// The most errands in a share.
pub(crate) const SHARE_ERRANDS: usize = 128;

/// The keys that a member's waiting errands of one kind may hold. Each counts for at least one.
pub(crate) const ERRAND_WEIGHT: usize = 16_384;

/// An errand waits no longer than its caller does. It may hold a view of the store, and so keep in memory what was being
/// written then. So it also expires once this much more has been written, which bounds all such views together.
pub(crate) const ERRAND_LIFE: Duration = Duration::from_secs(5);
pub(crate) const ERRAND_WRITTEN_BYTES: usize = 128 << 20;

// Rate limits, for each party.

pub(crate) const READING_BYTES_PER_S: u64 = 160 << 20;
pub(super) const READING: Rate = Rate { per_s: READING_BYTES_PER_S, burst: 32 << 20 };
pub(super) const FORGERIES: Rate = Rate { per_s: 50, burst: 50 };

/// An honest peer signs once in a tick, and repeats whatever matters.
pub(super) const PEER_SIGNATURES: Rate = Rate { per_s: 500, burst: 500 };

/// Replicas get more, because they finish transactions for everyone.
pub(super) const MEMBER_UNKNOWNS: Rate = Rate { per_s: 200, burst: 1_000 };
pub(super) const REPLICA_UNKNOWNS: Rate = Rate { per_s: 5_000, burst: 10_000 };

// Costs.

/// A part that meets so few locks costs no more than any other message.
pub(super) const FEW_LOCKS: usize = 16;

/// The undecided locks that a part may meet, together with all its author's parts that are queued.
/// Otherwise readers and writers would cost their product.
pub(super) const LOCKS_MET: usize = 16_384;

/// The commits that a peer is shown after it alone has found a part's reads stale.
pub(crate) const SHOWN_WRITERS: usize = 256;

/// What it costs to check a change to the charter, in bytes of reading.
pub(super) const CHANGE_WORK_BYTES: usize = 4 << 20;

/// The same, for one step of a table's rules. The most that a part may take is about a whole burst.
pub(crate) const STEP_WORK_BYTES: usize = 8;

/// What a change may add to the charter's terms, and still be checked under the cap.
pub(super) const NEW_TERMS_BYTES: usize = 16 << 10;

/// What it costs, in bytes of reading, to pass one transaction on the way to those that a peer has asked
/// for. Anyone can make up aborted ones.
pub(crate) const PASSING_WORK_BYTES: usize = 256;
