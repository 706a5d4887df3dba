//! `ledgerline keygen`: a secret key that stays where it is made, its public half, and its revocation file.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use ledgerline_files::sync_file;
use ledgerline_protocol::{ExchangeKey, PublicKey, Revocation, SecretKey};
use ledgerline_transport::{read_key, write_key, write_revocation};

use crate::output::say;

/// Without it the two halves would look alike, and a secret could end up in a charter.
const PUBLIC_PREFIX: &str = "ledgerline-public-key ";

#[derive(clap::Args)]
pub struct Arguments {
    /// The file to make, for a member or for one replica. Beside it go the public half, as .pub, and the file that
    /// can freeze a member's key, as .revocation.
    file: PathBuf,
    /// For a replica of a split shard's child: the secret key of the same seat of the parent, whose store it is to read.
    #[arg(long, value_name = "FILE")]
    child_of: Option<PathBuf>,
    /// Make no key: write only the revocation file of this secret key, which exists already.
    #[arg(long, value_name = "KEY", conflicts_with = "child_of")]
    revocation_of: Option<PathBuf>,
}

pub fn run(Arguments { file, child_of, revocation_of }: Arguments) -> anyhow::Result<()> {
    if let Some(key_file) = revocation_of {
        make_revocation(&file, &read_key(key_file)?)?;
        return Ok(say(for_the_safe(&file))?);
    }
    let [public_file, revocation_file] = ["pub", "revocation"].map(|it| file.with_extension(it));
    ensure!(public_file != file, "a name that ends in .pub is for the public half");
    ensure!(
        revocation_file != file,
        "a name that ends in .revocation is for a key's revocation file, which --revocation-of writes"
    );
    for beside in [&public_file, &revocation_file] {
        ensure!(!beside.exists(), "{} exists already", beside.display());
    }
    let mut key = SecretKey::generate(rand::fill);
    if let Some(parent) = &child_of {
        key = key.child_of(&read_key(parent)?);
    }
    write_key(&file, &key).and_then(|()| sync_file(&file)).with_context(|| cannot_make(&file))?;
    let [signing, exchange] = [key.public().0, key.exchange_key().0].map(hex::encode);
    let may_be_a_members = child_of.is_none();
    fs::write(&public_file, public_text(key.public(), Some(key.exchange_key())) + "\n")
        .with_context(|| cannot_make(&public_file))
        .and_then(
            |()| if may_be_a_members { make_revocation(&revocation_file, &key) } else { Ok(()) },
        )
        .inspect_err(|_| _ = [&file, &public_file, &revocation_file].map(fs::remove_file))?;
    say(format!(
        "Keep {} to yourself. Share {}, which holds key {signing} and exchange key {exchange}.",
        file.display(),
        public_file.display()
    ))?;
    if may_be_a_members {
        say(for_the_safe(&revocation_file))?;
    }
    Ok(())
}

fn make_revocation(file: &Path, key: &SecretKey) -> anyhow::Result<()> {
    let written = write_revocation(file, &Revocation::of(key));
    written.and_then(|()| sync_file(file)).with_context(|| cannot_make(file))
}

fn cannot_make(file: &Path) -> String {
    format!("cannot make {}", file.display())
}

fn for_the_safe(file: &Path) -> String {
    format!(
        "If it is a member's key, move {} to a safe: whoever has it can freeze the key.",
        file.display()
    )
}

/// Only a replica's exchange key goes into the charter. A member has no use for its own.
pub fn read_public_keys(path: &Path) -> anyhow::Result<(PublicKey, ExchangeKey)> {
    let text = ledgerline_input::read_text(path)
        .with_context(|| format!("cannot read {}", path.display()))?;
    let keys = parse_public_keys(&text).and_then(|(key, exchange)| Some((key, exchange?)));
    keys.with_context(|| format!("{} is not the public half of a key", path.display()))
}

/// The text of a key's public half.
pub(crate) fn public_text(key: PublicKey, exchange: Option<ExchangeKey>) -> String {
    let exchange = exchange.map(|it| format!(" {}", hex::encode(it.0))).unwrap_or_default();
    format!("{PUBLIC_PREFIX}{}{exchange}", hex::encode(key.0))
}

pub(crate) fn is_public_text(text: &str) -> bool {
    text.starts_with(PUBLIC_PREFIX)
}

pub(crate) fn parse_public_keys(text: &str) -> Option<(PublicKey, Option<ExchangeKey>)> {
    let mut words = text.trim().strip_prefix(PUBLIC_PREFIX)?.splitn(2, ' ');
    let key = hex::FromHex::from_hex(words.next()?).ok()?;
    let exchange = words.next().map(hex::FromHex::from_hex).transpose().ok()?;
    Some((PublicKey(key), exchange.map(ExchangeKey)))
}
