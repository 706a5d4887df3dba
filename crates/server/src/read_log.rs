//! The log of who read what, written by a thread of its own.
//!
//! The replica never waits for it. If its disk is too slow or fails, reads are left out and counted,
//! and the log says how many: a replica that stopped for it would be its shard's one fault.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

use ledgerline_protocol::{Charter, Key, Target, Timestamp};
use ledgerline_replica::Disclosure;
use parking_lot::{Mutex, MutexGuard};
use prometheus_client::metrics::counter::Counter;
use serde_json::{Value, json};

const WRITE_EVERY: Duration = Duration::from_millis(200);

/// The most that waits for the disk. A read counts as one, and one more for each key it returned.
const WAITING: usize = 1 << 17;

#[derive(Default)]
struct Queue {
    reads: Vec<(Timestamp, Disclosure)>,
    weight: usize,
    /// Left out since the last line that said so.
    lost: u64,
}

#[derive(Clone)]
pub(crate) struct ReadLog {
    path: PathBuf,
    charter: Arc<Mutex<Arc<Charter>>>,
    queue: Arc<Mutex<Queue>>,
    lost: Counter,
}

/// The log's thread. Dropping this waits until all that has been noted is written.
pub(crate) struct Writer(Option<(Sender<()>, JoinHandle<()>)>);

impl Drop for Writer {
    fn drop(&mut self) {
        if let Some((alive, thread)) = self.0.take() {
            drop(alive);
            let _ = thread.join();
        }
    }
}

impl ReadLog {
    pub fn start(
        path: &Path,
        charter: Arc<Charter>,
        lost: Counter,
    ) -> io::Result<(ReadLog, Writer)> {
        open(path)?;
        let charter = Arc::new(Mutex::new(charter));
        let log = ReadLog { path: path.to_owned(), charter, queue: Arc::default(), lost };
        let (writer, (alive, ended)) = (log.clone(), mpsc::channel());
        let thread = thread::Builder::new().name("read-log".into());
        Ok((log, Writer(Some((alive, thread.spawn(move || writer.keep_writing(&ended))?)))))
    }

    pub fn note(&self, now: Timestamp, reads: Vec<Disclosure>) {
        let mut queue = self.queue();
        for read in reads {
            if queue.weight < WAITING {
                queue.weight += 1 + read.keys.len();
                queue.reads.push((now, read));
            } else {
                queue.lost += 1;
                self.lost.inc();
            }
        }
    }

    /// Takes the names of members from this chain from now on.
    pub fn follow(&self, charter: &Arc<Charter>) {
        *self.charter() = charter.clone();
    }

    fn charter(&self) -> MutexGuard<'_, Arc<Charter>> {
        self.charter.lock()
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock()
    }

    fn keep_writing(&self, ended: &Receiver<()>) {
        let (mut is_failing, mut is_last) = (false, false);
        while !is_last {
            is_last = ended.recv_timeout(WRITE_EVERY) != Err(RecvTimeoutError::Timeout);
            let result = self.write();
            if let (Err(error), false) = (&result, is_failing) {
                tracing::warn!(%error, "cannot write the read log; reads are going unrecorded");
            }
            is_failing = result.is_err();
        }
    }

    /// Writes all that is waiting, or none of it.
    fn write(&self) -> io::Result<()> {
        let Queue { reads, lost, .. } = std::mem::take(&mut *self.queue());
        let gap =
            (lost > 0).then(|| json!({ "time": time(SystemTime::now().into()), "lost": lost }));
        let lines = reads.iter().map(|(now, read)| self.line(*now, read)).chain(gap);
        let text: String = lines.map(|line| line.to_string() + "\n").collect();
        if text.is_empty() {
            return Ok(());
        }
        append(&self.path, &text).inspect_err(|_| {
            self.queue().lost += lost + reads.len() as u64;
            self.lost.inc_by(reads.len() as u64);
        })
    }

    fn line(&self, now: Timestamp, read: &Disclosure) -> Value {
        let keys: Vec<&str> = read.keys.iter().map(Key::as_str).collect();
        let mut line = match &read.query.target {
            Target::Key(key) | Target::Counter { key, .. } | Target::Turn { key, .. } => {
                json!({ "key": key.as_str() })
            }
            Target::Range { range, .. } => json!({ "scan": range.prefix.as_str(), "keys": keys }),
            Target::Changes(query) => json!({ "feed": query.prefix.as_str(), "keys": keys }),
            Target::Table(query) => json!({ "table": query.prefix.as_str(), "keys": keys }),
        };
        line["time"] = time(now).into();
        line["member"] = self.charter().member(read.member).name.as_str().into();
        line["sent"] = if read.full { "answer" } else { "digest" }.into();
        if let Some(epoch) = read.query.at {
            line["snapshot"] = epoch.0.into();
        }
        line
    }
}

fn time(now: Timestamp) -> String {
    let time = SystemTime::UNIX_EPOCH + Duration::from_micros(now.0);
    humantime::format_rfc3339_micros(time).to_string()
}

/// It is opened anew for each write, so that renaming it is all that rotation takes.
fn append(path: &Path, text: &str) -> io::Result<()> {
    let mut file = open(path)?;
    let length = file.metadata()?.len();
    let ending = if ends_in_half_a_line(path).unwrap_or(false) { "\n" } else { "" };
    let written =
        file.write_all([ending, text].concat().as_bytes()).and_then(|()| file.sync_data());
    // Half a line would spoil the one after it.
    written.inspect_err(|_| drop(file.set_len(length)))
}

/// Whether a crash has left its last line unfinished.
fn ends_in_half_a_line(path: &Path) -> io::Result<bool> {
    let Some(last) = fs::metadata(path)?.len().checked_sub(1) else { return Ok(false) };
    let mut byte = [0];
    File::open(path)?.read_exact_at(&mut byte, last)?;
    Ok(byte != *b"\n")
}

fn open(path: &Path) -> io::Result<File> {
    let file = OpenOptions::new().append(true).create(true).mode(0o600).open(path)?;
    if file.metadata()?.permissions().mode() & 0o077 != 0 {
        return Err(io::Error::other("it names patients, and others may open it: chmod 600 it"));
    }
    Ok(file)
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{MemberId, Query};

    use super::*;

    /// With no thread, so that it is as slow as the test likes.
    fn log_at(path: PathBuf) -> ReadLog {
        let charter = Arc::new(Mutex::new(ledgerline_samples::charter().clone()));
        ReadLog { path, charter, queue: Arc::default(), lost: Counter::default() }
    }

    fn reads(count: usize) -> Vec<Disclosure> {
        let query = Query { target: Target::Key("note/r0/m0/1".into()), at: None };
        vec![Disclosure { member: MemberId(0), query, full: true, keys: Vec::new() }; count]
    }

    fn lines(path: &Path) -> Vec<Value> {
        let text = fs::read_to_string(path).unwrap();
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    #[test]
    fn a_replica_that_stops_first_writes_every_read_that_it_has_answered() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let charter = ledgerline_samples::charter().clone();
        let (log, writer) = ReadLog::start(file.path(), charter, Counter::default()).unwrap();
        log.note(Timestamp(1), reads(3));
        drop(writer);
        assert_eq!(lines(file.path()).len(), 3);
    }

    #[test]
    fn a_slow_disk_costs_bounded_memory_and_the_log_owns_up_to_the_gap() {
        let folder = tempfile::tempdir().unwrap();
        let log = log_at(folder.path().join("reads"));
        log.note(Timestamp(1), reads(WAITING + 5));
        log.write().unwrap();
        let lines = lines(&log.path);
        assert_eq!((lines.len(), &lines[WAITING]["lost"]), (WAITING + 1, &json!(5)));
        assert_eq!(log.lost.get(), 5);
    }

    #[test]
    fn reads_that_could_not_be_written_are_counted_once_the_disk_is_back() {
        let folder = tempfile::tempdir().unwrap();
        let log = log_at(folder.path().join("gone/reads"));
        for count in [2, 3] {
            log.note(Timestamp(1), reads(count));
            log.write().unwrap_err();
        }
        fs::create_dir(folder.path().join("gone")).unwrap();
        log.write().unwrap();
        assert_eq!((&lines(&log.path)[0]["lost"], log.lost.get()), (&json!(5), 5));
    }

    #[test]
    fn half_a_line_that_a_crash_has_left_does_not_spoil_the_next() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "{\"key").unwrap();
        for _ in 0..2 {
            let charter = ledgerline_samples::charter().clone();
            ReadLog::start(file.path(), charter, Counter::default()).unwrap();
        }
        append(file.path(), "{}\n").unwrap();
        assert_eq!(fs::read_to_string(&file).unwrap(), "{\"key\n{}\n");

        // The disk may have been full when it started.
        fs::write(&file, "{\"key").unwrap();
        let log = log_at(file.path().into());
        for _ in 0..2 {
            log.note(Timestamp(1), reads(1));
            log.write().unwrap();
        }
        let text = fs::read_to_string(&file).unwrap();
        let is_whole = |line| serde_json::from_str::<Value>(line).is_ok();
        assert_eq!(Vec::from_iter(text.lines().map(is_whole)), [false, true, true]);
    }

    #[test]
    fn a_file_that_others_may_read_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        open(file.path()).unwrap();
        fs::set_permissions(&file, fs::Permissions::from_mode(0o640)).unwrap();
        open(file.path()).unwrap_err();
    }
}
