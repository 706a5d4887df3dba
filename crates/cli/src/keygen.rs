//! `ledgerline keygen`: a secret key that stays where it is made, and its public half.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use ledgerline_protocol::{PublicKey, SecretKey};
use ledgerline_transport::write_key;

use crate::shell::output::say;

/// Without it the two halves would look alike, and a secret could end up in a charter.
const PUBLIC_PREFIX: &str = "ledgerline-public-key ";

#[derive(clap::Args)]
pub struct Arguments {
    /// The file to make, for a member or for one replica. The public half goes beside it, as .pub.
    file: PathBuf,
}

pub fn run(Arguments { file }: Arguments) -> anyhow::Result<()> {
    let public_file = file.with_extension("pub");
    ensure!(public_file != file, "a name that ends in .pub is for the public half");
    ensure!(!public_file.exists(), "{} exists already", public_file.display());
    let key = SecretKey::from_seed(rand::random());
    write_key(&file, &key)
        .and_then(|()| fs::File::open(&file)?.sync_all())
        .with_context(|| format!("cannot make {}", file.display()))?;
    let public = hex::encode(key.public().0);
    fs::write(&public_file, format!("{PUBLIC_PREFIX}{public}\n"))
        .with_context(|| format!("cannot make {}", public_file.display()))?;
    say(format!(
        "Keep {} to yourself. Share {}, which holds {public}.",
        file.display(),
        public_file.display()
    ))?;
    Ok(())
}

pub fn read_public_key(path: &Path) -> anyhow::Result<PublicKey> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let key =
        text.trim().strip_prefix(PUBLIC_PREFIX).and_then(|key| hex::FromHex::from_hex(key).ok());
    key.map(PublicKey)
        .with_context(|| format!("{} is not the public half of a key", path.display()))
}
