//! `ledgerline receipts`: takes a claim's receipts out of a mirror, offline.

use std::fs;
use std::path::PathBuf;

use anyhow::Context;
use ledgerline_commands::failure::{Exit, Failure};
use ledgerline_commands::output::{say, say_json, write_through};
use ledgerline_harbor::ClaimId;
use ledgerline_mirror::{Database, Kept, KeptReceipts};
use ledgerline_protocol::encode;
use serde_json::json;

#[derive(clap::Args)]
pub struct Arguments {
    /// The claim's key, as the mirror has it.
    claim: String,

    /// Write each receipt there as ID.proof, which `verify` takes, and the charter as mirror-charter.toml.
    #[arg(long, value_name = "FOLDER")]
    keep: Option<PathBuf>,

    /// The mirror: a SQLite file, or a postgres:// URL.
    #[arg(
        long,
        default_value = "ledgerline.db",
        env = "LEDGERLINE_DATABASE",
        hide_env_values = true
    )]
    database: String,

    /// Print a line of JSON for each record.
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let id = ClaimId::from_key(&arguments.claim.as_str().into());
    let id = id.context("a claim's key is claim/REGION/PATIENT/HOSPITAL/INSURER/NUMBER")?;
    // Not left to clap, whose error would repeat the password.
    let database: Database = arguments.database.parse()?;
    let unreadable = || format!("cannot read receipts from {database}");
    let mut mirror = KeptReceipts::open(&database).await.with_context(unreadable)?;
    let writes = mirror.of(&id).await.with_context(unreadable)?;
    if writes.is_empty() {
        return Err(Failure::new(Exit::NotFound, format!("{database} has no such claim")).into());
    }
    let keep = |name: String, bytes: &[u8]| {
        let Some(folder) = &arguments.keep else { return Ok(()) };
        fs::create_dir_all(folder)
            .with_context(|| format!("cannot write in {}", folder.display()))?;
        write_through(&folder.join(name), bytes)
    };
    if writes.iter().any(|(_, kept)| matches!(kept, Kept::Receipt(_))) {
        keep(
            "mirror-charter.toml".into(),
            mirror.charter().await.with_context(unreadable)?.as_bytes(),
        )?;
    }
    for (record, kept) in writes {
        let (state, id) = match kept {
            Kept::Receipt(proof) => {
                keep(format!("{}.proof", proof.header.id()), &encode(&proof))?;
                ("kept", Some(proof.header.id().to_string()))
            }
            Kept::Pending => ("pending", None),
            Kept::Missed => ("missed", None),
            Kept::Unknown => ("unknown", None),
        };
        if arguments.json {
            say_json(&json!({ "record": record.as_str(), "receipt": state, "id": id }))?;
        } else {
            say(format!("{}  {}", record.as_str().escape_debug(), id.as_deref().unwrap_or(state)))?;
        }
    }
    Ok(())
}
