//! Reading Harbor's records from a snapshot, and noting which transactions wrote them.

use ledgerline_client::{Charter, Entry, Key, KeyRange, Snapshot, Stamp, Value, Vault, limits};
use ledgerline_harbor::{Dated, Error, Source};
use parking_lot::Mutex;

pub(crate) struct Stamped<'a> {
    snapshot: &'a Snapshot,
    stamps: Mutex<Vec<(Key, Stamp)>>,
}

impl Stamped<'_> {
    pub fn new(snapshot: &Snapshot) -> Stamped<'_> {
        Stamped { snapshot, stamps: Mutex::default() }
    }

    /// Notes every record under `prefix`.
    pub async fn note_all(&self, prefix: String) -> Result<(), Error> {
        let mut range = KeyRange::prefix(prefix);
        loop {
            let page = self.snapshot.read_range(range.clone(), limits::SCAN_ROWS).await?;
            self.stamps.lock().extend(page.rows.into_iter().map(|row| (row.key, row.stamp)));
            if !page.more {
                return Ok(());
            }
            range.after = page.range.through;
        }
    }

    /// Each record that was found.
    pub fn into_stamps(self) -> Vec<(Key, Stamp)> {
        self.stamps.into_inner()
    }
}

impl Source for Stamped<'_> {
    fn charter(&self) -> &Charter {
        self.snapshot.charter()
    }

    fn vault(&self) -> Vault<'_> {
        self.snapshot.vault()
    }

    async fn dated(&self, key: Key) -> Result<Option<Dated<Value>>, Error> {
        let Entry::Record { stamp, value } = self.snapshot.entry(&key).await? else {
            return Ok(None);
        };
        self.stamps.lock().push((key, stamp));
        Ok(Some(Dated { at: stamp.ts.date(), record: value }))
    }
}
