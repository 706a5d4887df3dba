//! What the commands that open records have in common.

use std::path::{Path, PathBuf};

use ledgerline_client::Client;
use ledgerline_client::secrecy::{Keyring, KeyringError, Secret};

#[derive(clap::Args)]
pub struct KeyringFile {
    /// The member's keyring, if it has one [default: beside the key, as .keyring]
    #[arg(long, global = true, value_name = "FILE", env = "LEDGERLINE_KEYRING")]
    keyring: Option<PathBuf>,
}

impl KeyringFile {
    pub fn path(&self, key_file: &Path) -> PathBuf {
        self.keyring.clone().unwrap_or_else(|| Keyring::beside(key_file))
    }

    /// Has `client` use it, and says where it is.
    pub fn give(&self, client: &Client, key_file: &Path) -> Result<PathBuf, KeyringError> {
        let path = self.path(key_file);
        client.vault().use_keyring(&path).map(|()| path)
    }
}

pub fn parse_secret(text: &str) -> Result<Secret, &'static str> {
    let secret = hex::decode(text.trim()).ok().and_then(|bytes| Secret::from_bytes(&bytes));
    secret.ok_or("it is not the 64 digits that `claim disclose` prints")
}
