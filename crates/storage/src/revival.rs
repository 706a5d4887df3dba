//! The mark that `--revive-from` leaves in a data folder, and the list of what that revival found missing.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use ledgerline_protocol::Timestamp;
use ledgerline_replica::RevivalMark;

use crate::{DataFolder, FolderError, directory};

const MARK_FILE: &str = "revival";
const FINDINGS_FILE: &str = "revival-findings.txt";

fn to_text(RevivalMark { witnesses, made_at, is_forced }: RevivalMark) -> String {
    format!("witnesses {witnesses}\nmade_at_us {}\nforce {is_forced}\n", made_at.0)
}

fn from_text(text: &str) -> Option<RevivalMark> {
    let field = |name| text.lines().find_map(|line| line.strip_prefix(name));
    let mark = RevivalMark {
        witnesses: field("witnesses ")?.parse().ok()?,
        made_at: Timestamp(field("made_at_us ")?.parse().ok()?),
        is_forced: field("force ")?.parse().ok()?,
    };
    (to_text(mark) == text).then_some(mark)
}

impl DataFolder {
    /// It takes the place of any earlier one.
    pub fn keep_revival_mark(&self, mark: RevivalMark) -> Result<(), FolderError> {
        directory::replace_file(self.path(), MARK_FILE, to_text(mark).as_bytes())
            .map_err(self.unusable())
    }

    pub fn revival_mark(&self) -> io::Result<Option<RevivalMark>> {
        match fs::read_to_string(self.path().join(MARK_FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            text => from_text(&text?).map(Some).ok_or_else(|| ErrorKind::InvalidData.into()),
        }
    }

    pub fn remove_revival_mark(&self) -> Result<(), FolderError> {
        match fs::remove_file(self.path().join(MARK_FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| directory::sync(self.path())).map_err(self.unusable()),
        }
    }

    /// Says where they are.
    pub fn keep_revival_findings(&self, text: &str) -> Result<PathBuf, FolderError> {
        directory::replace_file(self.path(), FINDINGS_FILE, text.as_bytes())
            .map_err(self.unusable())?;
        Ok(self.path().join(FINDINGS_FILE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_reads_back_whole_or_not_at_all() {
        let witnesses = "1,3,4".parse().unwrap();
        let mark = RevivalMark { witnesses, made_at: Timestamp(1_234_567), is_forced: false };
        let text = to_text(mark);
        assert_eq!(from_text(&text), Some(mark));
        assert!((0..text.len()).all(|end| from_text(&text[..end]).is_none()));
        assert_eq!(from_text(&format!("{text}force true\n")), None);
    }
}
