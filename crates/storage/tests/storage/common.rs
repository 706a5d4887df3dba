//! Taking a directory apart and putting it back together, as a disk might.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use ledgerline_protocol::Level;
use tempfile::TempDir;

/// A directory for a log or a store, within a data folder.
pub struct Scratch {
    data: TempDir,
    path: PathBuf,
}

impl Scratch {
    pub fn at(level: Level) -> Scratch {
        let data = TempDir::new().unwrap();
        let scratch = Scratch { path: data.path().join("part"), data };
        fs::create_dir(&scratch).unwrap();
        scratch.raise_to(level);
        scratch
    }

    pub fn raise_to(&self, level: Level) {
        fs::write(self.data.path().join(format!("level-{}", level.0)), "").unwrap();
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl AsRef<Path> for Scratch {
    fn as_ref(&self) -> &Path {
        &self.path
    }
}

/// The files of one directory, by name.
#[derive(Clone, PartialEq)]
pub struct Image(pub BTreeMap<String, Vec<u8>>);

impl Image {
    /// Leaves out a file that a background thread renames or removes meanwhile.
    pub fn take(directory: &Path) -> Image {
        let files = fs::read_dir(directory).unwrap().filter_map(|entry| {
            let entry = entry.unwrap();
            Some((entry.file_name().into_string().unwrap(), fs::read(entry.path()).ok()?))
        });
        Image(files.collect())
    }

    pub fn restore(&self) -> TempDir {
        self.write_into(TempDir::new().unwrap())
    }

    pub fn restore_at(&self, level: Level) -> Scratch {
        self.write_into(Scratch::at(level))
    }

    fn write_into<D: AsRef<Path>>(&self, directory: D) -> D {
        for (name, bytes) in &self.0 {
            fs::write(directory.as_ref().join(name), bytes).unwrap();
        }
        directory
    }

    pub fn names(&self, suffix: &str) -> Vec<String> {
        self.0.keys().filter(|name| name.ends_with(suffix)).cloned().collect()
    }

    pub fn file(&mut self, name: &str) -> &mut Vec<u8> {
        self.0.get_mut(name).unwrap()
    }
}

#[track_caller]
pub fn eventually(mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !holds() {
        assert!(Instant::now() < deadline, "it never happened");
        std::thread::sleep(Duration::from_millis(2));
    }
}
