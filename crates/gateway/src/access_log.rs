//! Who did what. Keys name patients, so no line holds a path, a query or a body: only the route's
//! pattern, and the ids of transactions, which mean something only to those who may read them.

use std::cell::RefCell;
use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::net::IpAddr;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use ledgerline_protocol::Header;
use parking_lot::Mutex;
use serde::Serialize;

/// Callers who are refused get one line each in this long, and only so many of them do, so that
/// they cannot fill the disk and so stop the gateway. Those with no valid token count as one.
const TURN: Duration = Duration::from_secs(1);
const SUBJECTS_PER_TURN: usize = 8;

tokio::task_local! {
    static TRANSACTIONS: RefCell<Vec<String>>;
}

/// A file of JSON lines. It is opened for each one, so it can be rotated by renaming it.
pub struct AccessLog {
    path: Arc<Path>,
    pub(crate) rejections: Ration,
    pub(crate) prohibitions: Ration,
}

/// The lines for one kind of refusal.
#[derive(Default)]
pub(crate) struct Ration(Mutex<Turn>);

#[derive(Default)]
struct Turn {
    ends: Option<Instant>,
    served: HashSet<Option<String>>,
    omitted: u64,
}

impl Ration {
    /// If this subject may have a line now, how many have been left out since the last.
    pub fn take(&self, subject: &Option<String>, now: Instant) -> Option<u64> {
        let mut turn = self.0.lock();
        if turn.ends.is_none_or(|ends| ends <= now) {
            turn.ends = Some(now + TURN);
            turn.served.clear();
        }
        if turn.served.len() < SUBJECTS_PER_TURN && turn.served.insert(subject.clone()) {
            return Some(std::mem::take(&mut turn.omitted));
        }
        turn.omitted += 1;
        None
    }
}

#[derive(Debug, thiserror::Error)]
#[error("cannot write the access log, {}", .0.display())]
pub struct AccessLogError(PathBuf, #[source] io::Error);

/// What every line about one request says.
#[derive(Serialize)]
pub(crate) struct Visit {
    /// It pairs a request's lines, and is the answer's `X-Request-Id`.
    pub request: String,
    pub address: IpAddr,
    pub method: String,
    pub route: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub subject: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub client: Option<String>,
}

#[derive(Serialize)]
#[serde(tag = "event", rename_all = "lowercase")]
pub(crate) enum Event {
    /// Its token was not believed. So many others were left out since the last such line.
    Rejected {
        reason: String,
        omitted: u64,
    },
    /// Its token lacks this scope.
    Forbidden {
        scope: &'static str,
        omitted: u64,
    },
    /// Written before anything is done, since the gateway may crash.
    Began {
        scope: &'static str,
    },
    Ended {
        status: u16,
        result: &'static str,
        ms: u64,
        transactions: Vec<String>,
    },
}

#[derive(Serialize)]
struct Line<'a> {
    time: String,
    #[serde(flatten)]
    event: Event,
    #[serde(flatten)]
    visit: &'a Visit,
}

impl AccessLog {
    /// Makes the file, for its owner's eyes, if there is none.
    pub fn open(path: &Path) -> Result<AccessLog, AccessLogError> {
        append(path, b"")?;
        let (rejections, prohibitions) = Default::default();
        Ok(AccessLog { path: path.into(), rejections, prohibitions })
    }

    pub(crate) async fn write(&self, visit: &Visit, event: Event) -> Result<(), AccessLogError> {
        let time = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
        let mut line = serde_json::to_vec(&Line { time, event, visit }).expect("it is plain data");
        line.push(b'\n');
        let path = self.path.clone();
        let written = tokio::task::spawn_blocking(move || append(&path, &line)).await;
        written.map_err(|ended| AccessLogError(self.path.to_path_buf(), ended.into()))?
    }
}

/// Whether its last line is unfinished: after a crash, or in a file that can only be appended to.
fn ends_in_half_a_line(path: &Path) -> io::Result<bool> {
    let Some(last) = fs::metadata(path)?.len().checked_sub(1) else { return Ok(false) };
    let mut byte = [0];
    File::open(path)?.read_exact_at(&mut byte, last)?;
    Ok(byte != *b"\n")
}

/// The line is on the disk when this returns. Requests wait for that side by side, and so share its flushes.
fn append(path: &Path, bytes: &[u8]) -> Result<(), AccessLogError> {
    static APPENDING: Mutex<()> = Mutex::new(());
    let write = |mut file: File| {
        let alone = APPENDING.lock();
        let metadata = file.metadata()?;
        // A pipe or a terminal has no disk.
        let (length, has_disk) = (metadata.len(), metadata.is_file());
        if has_disk && length == 0 {
            ledgerline_files::sync_name(&fs::canonicalize(path)?)?;
        }
        // Half a line would spoil the one after it.
        if ends_in_half_a_line(path).unwrap_or(false) {
            file.write_all(b"\n")?;
        }
        file.write_all(bytes).inspect_err(|_| drop(file.set_len(length)))?;
        drop(alone);
        if has_disk { file.sync_data() } else { Ok(()) }
    };
    let file = File::options().append(true).create(true).mode(0o600).open(path);
    file.and_then(write).map_err(|error| AccessLogError(path.into(), error))
}

/// Has the access log tie this transaction to the request that is being served.
pub fn note_transaction(header: &Header) {
    let id = header.id().to_string();
    let _ = TRANSACTIONS.try_with(|noted| noted.borrow_mut().push(id));
}

/// Runs a handler, and returns the transactions that it noted too.
pub(crate) async fn noting<T>(handler: impl Future<Output = T>) -> (T, Vec<String>) {
    let run = async { (handler.await, TRANSACTIONS.with(RefCell::take)) };
    TRANSACTIONS.scope(RefCell::default(), run).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn half_a_line_that_a_crash_has_left_does_not_spoil_the_next() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "{\"time").unwrap();
        AccessLog::open(file.path()).unwrap();
        AccessLog::open(file.path()).unwrap();
        append(file.path(), b"{}\n").unwrap();
        assert_eq!(fs::read_to_string(&file).unwrap(), "{\"time\n{}\n");
    }

    #[test]
    fn nor_does_one_that_could_not_be_cut_off() {
        let file = tempfile::NamedTempFile::new().unwrap();
        AccessLog::open(file.path()).unwrap();
        fs::write(&file, "{\"time").unwrap();
        append(file.path(), b"{}\n").unwrap();
        assert_eq!(fs::read_to_string(&file).unwrap(), "{\"time\n{}\n");
    }

    #[test]
    fn one_subject_cannot_crowd_out_another_and_many_cannot_fill_the_log() {
        let (ration, now) = (Ration::default(), Instant::now());
        let take = |subject: usize, now| ration.take(&Some(subject.to_string()), now);
        assert_eq!((0..100).filter_map(|_| take(0, now)).count(), 1);
        assert_eq!(take(1, now), Some(99));
        assert_eq!((2..100).filter_map(|it| take(it, now)).count(), SUBJECTS_PER_TURN - 2);
        assert!(take(0, now + TURN).is_some());
    }
}
