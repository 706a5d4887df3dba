//! Telling the operator's log that the disk is filling, and whose writes fill it.

use std::time::{Duration, Instant};

use ledgerline_protocol::{Charter, MemberId};
use ledgerline_replica::DiskUse;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A state must have ended for so long before that is said. Near a limit, the room comes and goes with each flush.
const SETTLING: Duration = Duration::from_secs(15);

/// The disk is low once the store cannot grow by this share.
const LOW_ONE_IN: u64 = 4;

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum State {
    Ample,
    Low,
    Rationed,
    Full,
    Exhausted,
}

pub(crate) struct DiskWatch {
    looked: Instant,
    /// What was last said, and when it was last so.
    said: (State, Instant),
}

pub(crate) fn name_of(charter: &Charter, member: MemberId) -> &str {
    charter.terms().members.get(usize::from(member.0)).map_or("", |member| &member.name)
}

impl DiskWatch {
    pub fn new(now: Instant) -> DiskWatch {
        DiskWatch { looked: now, said: (State::Ample, now) }
    }

    pub fn look(&mut self, now: Instant, charter: &Charter, disk_use: impl FnOnce() -> DiskUse) {
        if now < self.looked + LOOK_EVERY {
            return;
        }
        self.looked = now;
        let DiskUse { store_bytes, room_bytes, is_rationed, is_exhausted, committed } = disk_use();
        let state = match room_bytes {
            _ if is_exhausted => State::Exhausted,
            0 => State::Full,
            _ if is_rationed => State::Rationed,
            _ if room_bytes < store_bytes / LOW_ONE_IN => State::Low,
            _ => State::Ample,
        };
        let (said, last_so) = self.said;
        if state < said && now < last_so + SETTLING {
            return;
        }
        self.said = (state, now);
        if state == said {
            return;
        }
        let describe =
            |(member, bytes)| format!("{} {} MiB", name_of(charter, member), bytes >> 20);
        let writers = Vec::from_iter(committed.into_iter().take(3).map(describe)).join(", ");
        let (store_mib, room_mib) = (store_bytes >> 20, room_bytes >> 20);
        match state {
            State::Ample => tracing::info!(store_mib, room_mib, "the disk has room again"),
            State::Low => tracing::warn!(store_mib, room_mib, writers, "the disk is nearly full"),
            State::Rationed => {
                tracing::warn!(
                    store_mib,
                    room_mib,
                    writers,
                    "the disk is full for those who write most"
                )
            }
            State::Exhausted => {
                tracing::warn!(
                    store_mib,
                    writers,
                    "the disk is full; refusing new data, and seals too"
                )
            }
            State::Full => {
                tracing::warn!(store_mib, writers, "the disk is full; refusing new data")
            }
        }
    }
}
