//! Whether our store may be believed about a read. The rules are in `safety/watermark.rs`.

use std::time::Duration;

use ledgerline_protocol::quorum::VOUCH;
use ledgerline_protocol::{Check, Epoch, Key, Timestamp};

use super::Context;
use crate::io::Store;
use crate::state::{CutShort, Found, Reach, Watermarks};

/// What was sealed before that goes to scratch rows, if it is still needed.
const IN_MEMORY_FOR: Duration = Duration::from_secs(10);

/// Only seals that are held up leave the watermark further behind than this.
const USUAL_LAG: Duration = Duration::from_secs(30);

impl<S: Store + ?Sized> Context<S> {
    /// No honest clock is past this. The shard's alone would not do, since late beacons hold it back.
    fn latest_clock(&self) -> Timestamp {
        self.now.max(self.clock) + self.charter.timing().skew() * 2
    }

    /// From when on something may still be voted on or checked, and from when on memory is to have what that needs.
    /// A replica that is starting cannot trust its clock, and goes by how far two peers have come.
    fn needed_from(&self) -> [Timestamp; 2] {
        if self.is_starting() {
            let passed = self.peers.watermarks().by(|[_, in_memory]| Some(in_memory.time));
            return [passed.reached_by(VOUCH).unwrap_or_default(); 2];
        }
        let open_from = self.charter.end_of(self.closed()).min(self.clock - Check::SEALED_SPAN);
        [open_from, (self.clock - IN_MEMORY_FOR).min(open_from)]
    }

    pub fn advance_watermarks(&mut self) {
        if !self.is_starting() {
            self.timeline.note_seal(self.sealed(), self.latest_clock(), self.charter.timing());
        }
        self.timeline.hear(&self.peers.watermarks());
        let [open_from, recent_from] = self.needed_from();
        let unsealed_from = self.charter.end_of(self.sealed()).min(open_from);
        let in_memory_from = recent_from.max(unsealed_from);
        let in_memory_from = in_memory_from.max(self.ledger.metadata().watermarks.in_memory.time);
        let [oldest, in_memory] = [unsealed_from, in_memory_from].map(|it| self.timeline.at(it));
        let next = self.timeline.after(in_memory);
        self.ledger.advance_watermarks(Watermarks { oldest, in_memory, next });
        self.timeline.forget_before(unsealed_from);
    }

    /// How much of the history that has `expired` may go. A restart needs all that is after the watermark, and a
    /// hold-up can outlast the retention period.
    pub fn prunable(&self, expired: Epoch) -> Epoch {
        let watermark = self.ledger.metadata().watermarks.oldest.epoch;
        let is_held_up = self.charter.end_of(watermark) + USUAL_LAG < self.clock;
        if is_held_up { expired.min(watermark) } else { expired }
    }

    /// What is found current at a `time` is held against the sealed writes after this epoch.
    pub(super) fn watermark_for(&self, time: Option<Timestamp>) -> Epoch {
        // The shard's clock can go back a little.
        let in_memory_from = self.ledger.metadata().watermarks.in_memory.time;
        self.timeline
            .at(time.unwrap_or((self.clock - Check::SEALED_SPAN).max(in_memory_from)))
            .epoch
    }

    /// Whether we have all that is sealed of some keys and ranges, or else the other replicas that find them
    /// current are sure to have it. A sealed check has no `time`, and they answer it at about this moment.
    pub fn may_vouch<'a>(
        &self,
        time: Option<Timestamp>,
        keys: impl Iterator<Item = &'a Key> + Clone,
        ranges: &[Found],
        reach: Reach,
    ) -> Result<bool, CutShort> {
        let (latest, watermark) = (time.unwrap_or(self.latest_clock()), self.watermark_for(time));
        let applied = self.ledger.applied_or_applying();
        Ok(self.standing.is_abreast(applied, latest, self.charter.timing())
            && self.ledger.shows_writes_after(watermark, keys, ranges, reach)?)
    }
}
