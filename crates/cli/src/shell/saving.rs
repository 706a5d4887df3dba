//! What every command that writes does around its transaction.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use borsh::BorshSerialize;
use clap::builder::NonEmptyStringValueParser;
use ledgerline_client::{Commit, Error, Options, Proof, Submission, Transaction, Verified};
use ledgerline_gateway::json::Saved;
use ledgerline_protocol::encode;

use super::Member;
use super::output::{say, say_json};

#[derive(clap::Args)]
pub struct Saving {
    /// Of all this member's commands with the same text here, at most one is ever saved. One that
    /// asks for something else fails.
    // An empty one is what a script passes when its variable is unset.
    #[arg(long, global = true, value_name = "TEXT", value_parser = NonEmptyStringValueParser::new())]
    idempotency_key: Option<String>,

    /// Keep NAME.proof, and NAME.parts, which shows what was written. `verify` takes them. For a
    /// dispute, go on to keep its receipt: `receipt --proof NAME.proof --keep NAME`.
    /// A transaction that only reads gets a proof only with this.
    #[arg(long, global = true, value_name = "NAME")]
    keep: Option<PathBuf>,
}

impl Saving {
    /// Saves `work`, has `tell` print what it returned, and prints that it is saved. The `request`
    /// is what an idempotency key stands for.
    pub async fn save<T, Work: Future<Output = anyhow::Result<T>>>(
        &self,
        member: &Member,
        request: Vec<u8>,
        work: impl FnMut(Transaction) -> Work,
        tell: impl FnOnce(T) -> std::io::Result<()>,
    ) -> anyhow::Result<()> {
        let idempotency_key = self.idempotency_key.clone().map(String::into_bytes);
        let options = Options { idempotency_key, prove: self.keep.is_some(), ..member.options() }
            .with_request(request);
        let reported = match member.client.transact_with(options, work).await {
            Ok(saved) => {
                let Some(Commit { proof, submission, .. }) = saved.commit else {
                    return Ok(tell(saved.value)?);
                };
                // The files come first, and do not depend on anyone reading what is printed.
                let kept = self.keep("proof", &*proof);
                let kept = kept.and_then(|()| self.keep("parts", &submission));
                let parts = Some(&submission);
                let told = tell(saved.value);
                kept.and(told.and(announce(member, Some(&proof), parts)).map_err(Into::into))
            }
            Err(error) => {
                let Some(Error::AlreadySaved { proof }) = error.downcast_ref() else {
                    return Err(error);
                };
                let kept = proof.as_ref().map_or(Ok(()), |proof| self.keep("proof", &***proof));
                kept.and(announce(member, proof.as_deref(), None).map_err(Into::into))
            }
        };
        reported.context("it is saved, but then something else failed")
    }

    fn keep(&self, extension: &str, value: &impl BorshSerialize) -> anyhow::Result<()> {
        self.keep.as_ref().map_or(Ok(()), |name| keep(name, extension, value).map(drop))
    }
}

/// Only the command that saved a transaction has its `parts`.
fn announce(
    member: &Member,
    proof: Option<&Verified<Proof>>,
    parts: Option<&Submission>,
) -> std::io::Result<()> {
    if member.json {
        return say_json(&Saved::new(member.charter(), proof, parts));
    }
    let id = proof.map(|proof| format!(" as transaction {}", proof.header.id()));
    let words = if parts.is_none() { "Already saved" } else { "Saved" };
    say(format!("{words}{}.", id.unwrap_or_default()))
}

/// Writes a file that `ledgerline verify` takes.
pub fn keep(name: &Path, extension: &str, value: &impl BorshSerialize) -> anyhow::Result<PathBuf> {
    let path = name.with_added_extension(extension);
    fs::write(&path, encode(value)).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path)
}
