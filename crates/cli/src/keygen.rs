//! `ledgerline keygen`: a secret key that stays where it is made, and its public half.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use ledgerline_protocol::{ExchangeKey, PublicKey, SecretKey};
use ledgerline_transport::{read_key, write_key};

use crate::output::{say, sync_file};

/// Without it the two halves would look alike, and a secret could end up in a charter.
const PUBLIC_PREFIX: &str = "ledgerline-public-key ";

#[derive(clap::Args)]
pub struct Arguments {
    /// The file to make, for a member or for one replica. The public half goes beside it, as .pub.
    file: PathBuf,
    /// For a replica of a split shard's child: the secret key of the same seat of the parent, whose store it is to read.
    #[arg(long, value_name = "FILE")]
    child_of: Option<PathBuf>,
}

pub fn run(Arguments { file, child_of }: Arguments) -> anyhow::Result<()> {
    let public_file = file.with_extension("pub");
    ensure!(public_file != file, "a name that ends in .pub is for the public half");
    ensure!(!public_file.exists(), "{} exists already", public_file.display());
    let mut key = SecretKey::generate(rand::fill);
    if let Some(parent) = child_of {
        key = key.child_of(&read_key(parent)?);
    }
    write_key(&file, &key)
        .and_then(|()| sync_file(&file))
        .with_context(|| format!("cannot make {}", file.display()))?;
    let [signing, exchange] = [key.public().0, key.exchange_key().0].map(hex::encode);
    fs::write(&public_file, format!("{PUBLIC_PREFIX}{signing} {exchange}\n"))
        .inspect_err(|_| _ = [&file, &public_file].map(fs::remove_file))
        .with_context(|| format!("cannot make {}", public_file.display()))?;
    say(format!(
        "Keep {} to yourself. Share {}, which holds key {signing} and exchange key {exchange}.",
        file.display(),
        public_file.display()
    ))?;
    Ok(())
}

/// Only a replica's exchange key goes into the charter. A member has no use for its own.
pub fn read_public_keys(path: &Path) -> anyhow::Result<(PublicKey, ExchangeKey)> {
    let text = ledgerline_input::read_text(path)
        .with_context(|| format!("cannot read {}", path.display()))?;
    let parse = || {
        let (signing, exchange) = text.trim().strip_prefix(PUBLIC_PREFIX)?.split_once(' ')?;
        let [signing, exchange] = [signing, exchange].map(hex::FromHex::from_hex);
        Some((PublicKey(signing.ok()?), ExchangeKey(exchange.ok()?)))
    };
    parse().with_context(|| format!("{} is not the public half of a key", path.display()))
}
