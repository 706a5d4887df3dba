//! Reading a store again that was set aside for failed reads. The fault may pass, and may have struck every peer too.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{io, thread};

use ledgerline_protocol::{Epoch, RowKey};
use ledgerline_replica::{Flaw, StoreError};
use ledgerline_storage::RocksStore;

/// A try may read most of the store before it fails, so the pause between tries doubles.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(64);

/// Its thread only reads, and gives up once this is dropped.
pub(crate) struct Rereading {
    pub store: PathBuf,
    whole_at: Arc<OnceLock<Epoch>>,
}

impl Rereading {
    pub fn start(store: PathBuf, row_key: RowKey) -> io::Result<Rereading> {
        let rereading = Rereading { store: store.clone(), whole_at: Arc::default() };
        let whole_at = Arc::downgrade(&rereading.whole_at);
        let work = move || {
            let (mut pause, is_wanted) = (FIRST_PAUSE, || whole_at.strong_count() > 0);
            while is_wanted() {
                match RocksStore::verify_whole(&store, &row_key, is_wanted) {
                    Ok(epoch) => {
                        return whole_at.upgrade().zip(epoch).map(|(it, epoch)| it.set(epoch));
                    }
                    Err(Flaw::Store(StoreError::Unreadable(_) | StoreError::Failed(_))) => {}
                    Err(flaw) if is_wanted() => {
                        tracing::warn!(?store, %flaw, "it cannot be taken back");
                        break;
                    }
                    Err(_) => break,
                }
                thread::sleep(pause);
                pause = LONGEST_PAUSE.min(2 * pause);
            }
            None
        };
        thread::Builder::new().name("rereading".into()).spawn(work).map(|_| rereading)
    }

    /// The epoch of its last seal, once all of it has been verified.
    pub fn whole_at(&self) -> Option<Epoch> {
        self.whole_at.get().copied()
    }
}
