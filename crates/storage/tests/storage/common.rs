//! Taking a directory apart and putting it back together, as a disk might.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use tempfile::TempDir;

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
        let directory = TempDir::new().unwrap();
        for (name, bytes) in &self.0 {
            fs::write(directory.path().join(name), bytes).unwrap();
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
