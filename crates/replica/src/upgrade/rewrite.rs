//! Putting the new log in the old one's place, so that a power cut at any moment loses nothing.
//!
//! The log may be a volume of its own, so it cannot be renamed. The new records are first staged beside it.
//! While it is rewritten the folder claims both formats, and every build refuses to run on it.

use std::io;

use ledgerline_protocol::{Epoch, decode_stored, encode};

use crate::io::Log;

/// A folder of the old format. Each change is durable when it returns.
pub trait OldFolder {
    /// Keeps these bytes beside the log, whole or not at all.
    fn stage(&mut self, bytes: &[u8]) -> io::Result<()>;

    fn staged(&self) -> io::Result<Option<Vec<u8>>>;

    fn unstage(&mut self) -> io::Result<()>;

    fn claim_new_format(&mut self) -> io::Result<()>;

    fn disclaim_old_format(&mut self) -> io::Result<()>;

    fn open_log(&mut self) -> io::Result<impl Log>;
}

/// The new log's records, each with the epoch through which it is needed.
pub struct NewLog(pub(super) Vec<(Epoch, Vec<u8>)>);

impl NewLog {
    pub fn write(self, folder: &mut impl OldFolder) -> io::Result<()> {
        folder.stage(&encode(&self.0))?;
        folder.claim_new_format()?;
        NewLog::finish(folder)
    }

    /// Does what is left in a folder that claims both formats.
    pub fn finish(folder: &mut impl OldFolder) -> io::Result<()> {
        if let Some(staged) = folder.staged()? {
            let records: Vec<(Epoch, Vec<u8>)> =
                decode_stored(&staged).map_err(io::Error::other)?;
            let mut log = folder.open_log()?;
            log.clear()?;
            records.iter().try_for_each(|(epoch, record)| log.append(*epoch, record))?;
            log.sync()?;
            drop(log);
            folder.unstage()?;
        }
        folder.disclaim_old_format()
    }
}
