//! All that passes between the benchmark and a generator: a line of JSON for each order and each
//! notice, a file with the job, and a file with the facts. Nothing is sent for each transaction.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::facts::Facts;
use crate::job::Job;

/// In the order in which they are given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Order {
    /// Connect each member to every replica, and read what the run inherits.
    Connect,
    Load {
        round: u8,
    },
    /// Offer the arrivals, and wait until each has ended.
    Run(Clock),
    /// Try to pay some paid claims again.
    Cheat,
    /// Learn the outcomes that are in doubt, and read everything back from a snapshot no older than
    /// this epoch, by which all is decided.
    ReadBack {
        epoch: u64,
    },
    /// Write down the facts so far.
    Testify,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Notice {
    /// This many more loads or arrivals have ended.
    Progress(u64),
    Done,
    Failed(String),
}

/// One generator's files.
#[derive(Clone, Debug)]
pub(crate) struct Files(pub PathBuf);

fn about(path: &Path) -> impl FnOnce() -> String {
    move || format!("cannot use {}", path.display())
}

impl Files {
    pub fn write_job(&self, job: &Job) -> Result<()> {
        let path = self.0.with_extension("job");
        let mut file = BufWriter::new(File::create(&path).with_context(about(&path))?);
        serde_json::to_writer(&mut file, job).with_context(about(&path))?;
        file.flush().with_context(about(&path))
    }

    pub fn read_job(&self) -> Result<Job> {
        let path = self.0.with_extension("job");
        let bytes = std::fs::read(&path).with_context(about(&path))?;
        serde_json::from_slice(&bytes).with_context(about(&path))
    }

    pub fn write_facts(&self, facts: &Facts) -> Result<()> {
        let path = self.0.with_extension("facts");
        let mut file = BufWriter::new(File::create(&path).with_context(about(&path))?);
        borsh::to_writer(&mut file, facts).with_context(about(&path))?;
        file.flush().with_context(about(&path))
    }

    pub fn read_facts(&self) -> Result<Facts> {
        let path = self.0.with_extension("facts");
        // Not the protocol's `decode`, which takes no more than one message may hold.
        borsh::from_slice(&std::fs::read(&path).with_context(about(&path))?)
            .with_context(about(&path))
    }
}
