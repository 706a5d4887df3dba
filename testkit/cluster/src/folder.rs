//! Where things are in a cluster's folder.

use std::fmt::Display;
use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use ledgerline_protocol::{ReplicaId, SecretKey};

use crate::error::{Result, at};
use crate::process::Process;

pub(crate) struct Folder(pub PathBuf);

impl Folder {
    pub fn new(dir: &Path) -> Result<Folder> {
        Ok(Folder(std::path::absolute(dir).map_err(at(dir))?))
    }

    pub fn create(&self) -> Result<()> {
        fs::create_dir_all(&self.0).map_err(at(&self.0))?;
        for path in ["keys", "data", "logs", "run"].map(|name| self.0.join(name)) {
            DirBuilder::new().recursive(true).mode(0o700).create(&path).map_err(at(&path))?;
        }
        Ok(())
    }

    pub fn charter(&self) -> PathBuf {
        self.0.join("charter.toml")
    }

    /// A member's, by its name, or a replica's.
    pub fn key(&self, holder: impl Display) -> PathBuf {
        self.0.join(format!("keys/{holder}.key"))
    }

    pub fn data(&self, replica: ReplicaId) -> PathBuf {
        self.0.join(format!("data/{replica}"))
    }

    pub fn log(&self, replica: ReplicaId) -> PathBuf {
        self.0.join(format!("logs/{replica}.log"))
    }

    pub fn pid(&self, replica: ReplicaId) -> PathBuf {
        self.0.join(format!("run/{replica}.pid"))
    }

    pub fn liar(&self, replica: ReplicaId) -> PathBuf {
        self.0.join(format!("run/{replica}.liar"))
    }

    pub fn write_key(&self, holder: impl Display, key: &SecretKey) -> Result<()> {
        let path = self.key(holder);
        // A creation that was interrupted may have left one. If it stays, the writing says so.
        let _ = fs::remove_file(&path);
        ledgerline_transport::write_key(&path, key).map_err(at(&path))
    }

    /// The process that is meant to be running as `replica`. It may have died.
    pub fn process(&self, replica: ReplicaId) -> Option<Process> {
        Process::parse(&fs::read_to_string(self.pid(replica)).ok()?)
    }
}

pub(crate) fn write(path: &Path, text: impl Display) -> Result<()> {
    fs::write(path, text.to_string()).map_err(at(path))
}
