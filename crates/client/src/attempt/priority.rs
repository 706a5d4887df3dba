//! What a call that keeps losing does about it: it asks for [priority](ledgerline_protocol::Priority) at what it used,
//! and reads all of that at once, so that an attempt of many steps fits in a slot.

use futures::future::join_all;
use ledgerline_protocol::{Key, Use};

use super::read_write_set::ReadWriteSet;
use super::run::Run;
use super::view::View;
use crate::control::{Setback, Source};

impl Run<'_> {
    /// The records and ranges that an attempt has read. Counters have their pauses.
    fn uses(&self, rw_set: &ReadWriteSet) -> Vec<(Key, Use)> {
        let records = rw_set.seen.keys().filter(|key| self.link.expect_counter(key, false).is_ok());
        let how = |key| if rw_set.writes.contains_key(key) { Use::Update } else { Use::Read };
        let scans = rw_set.scans.iter().map(|scan| (scan.range.prefix.clone(), Use::Scan));
        records.map(|key| (key.clone(), how(key))).chain(scans).collect()
    }

    /// An attempt has lost to another client.
    pub fn note_loss(&mut self, setback: &Setback, rw_set: &ReadWriteSet) {
        // It does not show what the call writes, and the read that failed has asked for itself.
        if rw_set.failed_read.is_some() {
            return;
        }
        self.losses.note(rw_set);
        if self.retry.needs_priority(self.link.charter().timing()) && self.link.offers_priority() {
            self.losses.uses = self.uses(rw_set);
            self.call.ask_for_priority(self.losses.uses.clone());
            self.checks.is_timed |= setback.source == Source::Check && self.losses.needs_slot();
        }
    }

    /// Reads the records of the last attempt, for the next to take if it wants them again.
    pub async fn prefetch(&self, view: &View) {
        let is_unknown = |key: &&Key| !view.rw_set().known.contains_key(*key);
        let records = self.losses.uses.iter().filter(|(_, how)| *how != Use::Scan);
        let unknown = records.map(|(key, _)| key).filter(is_unknown);
        join_all(unknown.map(|key| view.prefetch(key))).await;
    }
}
