//! What history is kept, along a chain whose versions may differ in their retention periods.

use super::Charter;
use crate::Epoch;

impl Charter {
    /// The retention period of the version that governs `epoch`, in epochs.
    pub fn retention_at(&self, epoch: Epoch) -> u64 {
        self.at(self.end_of(epoch - 1)).retention()
    }

    /// The last epoch that a shard may have pruned, if its newest seal is `newest`. It never falls as
    /// that rises: a longer period brings nothing back, and a shorter one counts only once it governs.
    pub fn expired_through(&self, newest: Epoch) -> Epoch {
        let (mut expired, mut last) = (Epoch(0), newest);
        for version in self.at(self.end_of(newest - 1)).chain() {
            expired = expired.max(last - version.retention());
            last = self.epoch_of(version.begins) - 1;
        }
        expired
    }

    /// The first epoch that will still be kept when one `parts`-th of the period has passed since `epoch`.
    pub fn kept_from(&self, epoch: Epoch, parts: u64) -> Epoch {
        let later = self.chain().take_while(|version| self.epoch_of(version.begins) > epoch);
        let shortest = later.map(Charter::retention).fold(self.retention_at(epoch), u64::min);
        self.expired_through(epoch + shortest / parts) + 1
    }

    fn retention(&self) -> u64 {
        self.timing().retention_epochs.into()
    }
}
