//! Reading Harbor's records from a snapshot, and noting which transactions wrote them.

use ledgerline_client::{Charter, Entry, Key, Snapshot, Stamp, Value, Vault};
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

    pub fn note(&self, found: Vec<(Key, Stamp)>) {
        self.stamps.lock().extend(found);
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
