//! What an error means for the store. [`damage`](crate::damage) has the rule.

use std::io;

use ledgerline_replica::StoreError;
use rocksdb::ErrorKind;
use rustix::io::Errno;

use crate::damage::{self, MISRECORDED};

/// These say nothing about a file, although RocksDB may call them corruption if they come while it opens the store.
const NO_FAULT_OF_A_FILE: [Errno; 11] = [
    Errno::ACCESS,
    Errno::PERM,
    Errno::MFILE,
    Errno::NFILE,
    Errno::NOMEM,
    Errno::AGAIN,
    Errno::STALE,
    Errno::TIMEDOUT,
    Errno::NOTCONN,
    Errno::NXIO,
    Errno::NODEV,
];

/// RocksDB says why a call has failed only in its message, in words or by number.
fn names(text: &str, errno: Errno) -> bool {
    let why = io::Error::from(errno).to_string();
    why.split(" (").next().is_some_and(|why| text.contains(why))
        || text.contains(&format!("error({})", errno.raw_os_error()))
}

pub fn classify(error: rocksdb::Error) -> StoreError {
    let is_corrupt = error.kind() == ErrorKind::Corruption;
    classify_text(error.into_string(), is_corrupt)
}

fn classify_text(text: String, is_corrupt: bool) -> StoreError {
    // RocksDB calls a file that it has lost or cannot read an I/O error, but the rest of the disk may be working.
    let doing = text.split(": ").find(|it| it.to_lowercase().starts_with("while ")).unwrap_or("");
    let is_read =
        doing.contains("read") || doing.contains("stat ") || text.contains("accessing file");
    let is_among = |errnos: &[Errno]| errnos.iter().any(|it| names(&text, *it));
    let verdict = match () {
        () if is_among(&[Errno::NOSPC, Errno::DQUOT]) => StoreError::NoRoom,
        () if is_among(&NO_FAULT_OF_A_FILE) => StoreError::Failed,
        () if is_among(&[Errno::IO]) && (is_read || is_corrupt) => StoreError::Unreadable,
        () if is_among(&[Errno::NOENT, Errno::UCLEAN, Errno::BADMSG]) => StoreError::Damaged,
        () if is_corrupt || is_read && is_among(&MISRECORDED) => StoreError::Damaged,
        () => StoreError::Failed,
    };
    verdict(text)
}

/// RocksDB resumes by itself after a full disk. After the end of a quota it must be opened again.
pub fn resumes_after(error: &rocksdb::Error) -> bool {
    names(error.as_ref(), Errno::NOSPC)
}

/// For a write of our own.
pub fn failed(error: io::Error) -> StoreError {
    match damage::is_full(&error) {
        true => StoreError::NoRoom(error.to_string()),
        false => StoreError::Failed(error.to_string()),
    }
}

/// For a read of our own, of the file at `path`.
pub fn unread(path: &std::path::Path, error: io::Error) -> StoreError {
    let verdict = match () {
        () if damage::may_pass(&error) => StoreError::Unreadable,
        () if damage::is_damage(&error) => StoreError::Damaged,
        () => StoreError::Failed,
    };
    verdict(format!("{}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_error_about_the_file_itself_is_damage_whatever_rocksdb_was_doing() {
        let damage = [Errno::NOENT, Errno::UCLEAN, Errno::BADMSG, Errno::ISDIR];
        for errno in (1..=133).map(Errno::from_raw_os_error) {
            for doing in
                ["While pread offset 0 len 9", "While fdatasync", "While appending to file"]
            {
                let why = io::Error::from(errno).to_string();
                let text = format!("IO error: {doing}: store/000007.blob: {why}");
                match classify_text(text.clone(), false) {
                    StoreError::Damaged(_) => assert!(damage.contains(&errno), "{text}"),
                    StoreError::Unreadable(_) => {
                        assert!(errno == Errno::IO && doing.contains("pread"))
                    }
                    StoreError::NoRoom(_) => assert!([Errno::NOSPC, Errno::DQUOT].contains(&errno)),
                    _ => assert!(![Errno::NOSPC, Errno::DQUOT].contains(&errno), "{text}"),
                }
                if errno == Errno::IO || NO_FAULT_OF_A_FILE.contains(&errno) {
                    assert!(!matches!(classify_text(text, true), StoreError::Damaged(_)));
                }
            }
        }
    }
}
