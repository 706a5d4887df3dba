//! The files beside an export's output, which takes its final name only when it is complete.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use ledgerline_files::{Readers, Target};
use ledgerline_protocol::Hasher;

use crate::output::cannot_write;
use crate::shell::member::Member;

pub struct Drafts<'a> {
    path: &'a Path,
    target: Target,
    pub partial: PathBuf,
    /// Says where the partial file's records are from.
    pub note: PathBuf,
    /// The next form of one of the others.
    pub corrected: PathBuf,
}

impl<'a> Drafts<'a> {
    /// Another export to the same file has other drafts, and is never taken for this.
    pub fn of(member: &Member, prefixes: &[String], path: &'a Path) -> anyhow::Result<Self> {
        let target = Target::at(path, Readers::Owner).with_context(|| cannot_write(path))?;
        let job = (member.charter().consortium(), member.client.name(), prefixes);
        let job = Hasher::new("export").with(&job).finish();
        let [partial, note, corrected] = ["partial", "begun", "corrected"]
            .map(|it| path.with_added_extension(format!("{job:?}.{it}")));
        Ok(Drafts { path, target, partial, note, corrected })
    }

    pub fn cannot_write(&self) -> String {
        cannot_write(self.path)
    }

    pub fn open(&self, draft: &Path) -> anyhow::Result<File> {
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false).mode(self.target.draft_mode());
        let open = || {
            let file = options.open(draft)?;
            file.try_lock().context("another export is writing it").map(|()| file)
        };
        open().with_context(|| self.cannot_write())
    }

    /// After a failed sync, a draft reads as whole although the disk may lack some of it. So no run may resume it.
    pub fn sync(&self, draft: &File) -> io::Result<()> {
        draft.sync_data().inspect_err(|_| self.remove())
    }

    /// Makes the `file` that was opened as `draft` the output, and removes the other drafts.
    pub fn publish(&self, file: &File, draft: &Path) -> anyhow::Result<()> {
        let published = self.sync(file).and_then(|()| self.target.install(file, draft));
        published.with_context(|| self.cannot_write())?;
        self.remove();
        Ok(())
    }

    pub fn remove(&self) {
        [&self.note, &self.partial, &self.corrected].iter().for_each(|it| _ = fs::remove_file(it));
    }
}

pub fn cut(mut file: &File, bytes: u64) -> io::Result<()> {
    file.set_len(bytes)?;
    file.seek(SeekFrom::End(0)).map(drop)
}
