//! The files that a replay needs.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use anyhow::{Context, Result};
use ledgerline_protocol::{Levels, Timestamp};
use ledgerline_server::Config;
use ledgerline_storage::DEFAULT_CACHE_BYTES;
use ledgerline_transport::{read_charter, read_key, write_key};

const CHARTER: &str = "charter.toml";
const KEY: &str = "replica.key";
const DATA: &str = "data";
const WINDOW: &str = "window.json";

/// A tape, with the replica's charter, key and data as they were when it began.
pub struct Folder(pub PathBuf);

impl Folder {
    pub(crate) fn tape(&self) -> PathBuf {
        self.0.join("tape")
    }

    pub(crate) fn keep_start(&self, config: &Config) -> Result<()> {
        copy(&config.data_dir, &self.0.join(DATA))?;
        fs::write(self.0.join(CHARTER), config.charter.to_toml())?;
        Ok(write_key(self.0.join(KEY), &config.key)?)
    }

    /// The replica as it began, with a copy of its data in `data_dir`.
    pub(crate) fn restore_start(&self, data_dir: PathBuf) -> Result<Config> {
        let charter = Arc::new(read_charter(self.0.join(CHARTER))?);
        copy(&self.0.join(DATA), &data_dir).context("cannot copy the replica's data")?;
        Ok(Config {
            charter,
            key: read_key(self.0.join(KEY))?,
            data_dir,
            listen: None,
            monitor: None,
            read_log: None,
            cache_bytes: DEFAULT_CACHE_BYTES,
            memory_bytes: None,
            levels: Levels::BUILT,
        })
    }

    /// Says when the load was offered. A replay measures nothing else.
    pub fn keep_window(&self, window: Range<Timestamp>) -> Result<()> {
        let text = serde_json::to_string(&(window.start.0..window.end.0))?;
        Ok(fs::write(self.0.join(WINDOW), text)?)
    }

    pub(crate) fn window(&self) -> Result<Range<Timestamp>> {
        let text = fs::read_to_string(self.0.join(WINDOW))
            .with_context(|| format!("{} holds no tape of a load", self.0.display()))?;
        let window: Range<u64> = serde_json::from_str(&text)?;
        Ok(Timestamp(window.start)..Timestamp(window.end))
    }
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    if !from.is_dir() {
        return fs::copy(from, to).map(drop);
    }
    fs::create_dir_all(to)?;
    fs::read_dir(from)?.try_for_each(|entry| {
        let name = entry?.file_name();
        copy(&from.join(&name), &to.join(&name))
    })
}
