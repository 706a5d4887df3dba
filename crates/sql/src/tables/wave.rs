//! How many records to read at once. Other members choose their sizes, and all the answers share one link.

use std::time::Duration;

use ledgerline_client::{Entry, TableRow};

const FIRST_READS: usize = 8;
const MOST_READS: usize = 256;

/// A wave that brings more than this and takes longer is at the link's limit, and well within a read's timeout.
const LARGE_BYTES: usize = 1 << 20;
const SLOW: Duration = Duration::from_secs(1);

pub(super) struct Wave(usize);

impl Default for Wave {
    fn default() -> Wave {
        Wave(FIRST_READS)
    }
}

impl Wave {
    pub fn reads(&self) -> usize {
        self.0
    }

    /// It grows only by what it has been seen to carry.
    pub fn end(&mut self, rows: &[TableRow], took: Duration, has_failed: bool) {
        let size = |it: &TableRow| {
            if let Entry::Record { value, .. } = &it.entry { value.len() } else { 0 }
        };
        let next = match rows.iter().map(size).sum::<usize>() {
            _ if has_failed => self.0 / 8,
            LARGE_BYTES.. if took > SLOW => self.0 / 2,
            _ => self.0.max(2 * rows.len()),
        };
        self.0 = next.clamp(1, MOST_READS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many waves fail before `records` of 1 MiB have crossed a link that takes so many milliseconds for each.
    fn failures(mut wave: Wave, mut records: usize, ms: u32) -> usize {
        let entry = Entry::Record { stamp: Default::default(), value: vec![0; 1 << 20].into() };
        let (row, mut failures) = (TableRow { key: "t/1".into(), entry }, 0);
        while records > 0 {
            let reads = wave.reads().min(records);
            let took = Duration::from_millis(ms.into()) * reads as u32;
            let read = if took < Duration::from_secs(5) { reads } else { 0 };
            wave.end(&vec![row.clone(); read], took, read == 0);
            (records, failures) = (records - read, failures + usize::from(read == 0));
        }
        failures
    }

    #[test]
    fn it_settles_at_what_any_link_carries() {
        for ms in [1, 20, 170, 900, 2_000] {
            assert!(failures(Wave::default(), 1_000, ms) <= 1, "at {ms} ms");
            assert!(failures(Wave(MOST_READS), 1_000, ms) <= 3, "at {ms} ms");
        }
    }
}
