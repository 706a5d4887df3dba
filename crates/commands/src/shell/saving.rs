//! What every command that writes does around its transaction.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use borsh::BorshSerialize;
use ledgerline_client::{Commit, Disclosure, Error, Options, Proof, Transaction, Verified};
use ledgerline_gateway::json::Saved;
use ledgerline_protocol::{ProofKind, Verifier, encode};

use super::member::Member;
use crate::failure::{Exit, Failure};
use crate::output::{say, say_json, write_private_file};
use crate::verify;

#[derive(clap::Args)]
pub struct Saving {
    /// Of all this member's commands with the same text here, at most one is ever saved. One that
    /// asks for something else fails.
    #[arg(long, global = true, value_name = "TEXT", value_parser = parse_key)]
    idempotency_key: Option<String>,

    /// Keep NAME.proof, and NAME.parts, which shows what was written. `verify` takes them. For a
    /// dispute, go on to keep its receipt: `receipt --proof NAME.proof --keep NAME`.
    /// A transaction that only reads gets a proof only with this.
    #[arg(long, global = true, value_name = "NAME")]
    keep: Option<PathBuf>,
}

fn parse_key(text: &str) -> Result<String, &'static str> {
    Options::key_of_text(text).map(|_| text.into())
}

impl Saving {
    /// For a command that can honour neither flag.
    pub fn refuse(&self, why: &str) -> Result<(), Failure> {
        let is_asked = self.idempotency_key.is_some() || self.keep.is_some();
        let detail = format!("leave out --idempotency-key and --keep: {why}");
        if is_asked { Err(Failure::new(Exit::Usage, detail)) } else { Ok(()) }
    }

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
        let (header, reported) = match member.client.transact_with(options, work).await {
            Ok(saved) => {
                let Some(Commit { proof, submission, .. }) = saved.commit else {
                    return Ok(tell(saved.value)?);
                };
                // The files come first, and do not depend on anyone reading what is printed.
                let kept = self.keep_proof(member, &proof);
                let kept = kept.and_then(|()| self.keep_parts(&submission));
                let parts = Some(&submission);
                let told = tell(saved.value);
                let told = told.and(announce(member, Some(&proof), parts));
                (Some(proof.header.clone()), kept.and(told.map_err(Into::into)))
            }
            Err(error) => {
                let Some(Error::AlreadySaved { proof }) = error.downcast_ref() else {
                    return Err(error);
                };
                let kept = proof.as_ref().map_or(Ok(()), |proof| self.keep_proof(member, proof));
                let told = announce(member, proof.as_deref(), None);
                (proof.as_ref().map(|it| it.header.clone()), kept.and(told.map_err(Into::into)))
            }
        };
        reported.map_err(|error| Failure::after_saving(&error, header.as_ref()).into())
    }

    fn keep_proof(&self, member: &Member, proof: &Verified<Proof>) -> anyhow::Result<()> {
        self.keep.as_ref().map_or(Ok(()), |name| keep_proof(member, name, proof))
    }

    fn keep_parts(&self, parts: &Disclosure) -> anyhow::Result<()> {
        self.keep.as_ref().map_or(Ok(()), |name| keep(name, "parts", parts).map(drop))
    }
}

/// Only the command that saved a transaction has its `parts`.
fn announce(
    member: &Member,
    proof: Option<&Verified<Proof>>,
    parts: Option<&Disclosure>,
) -> std::io::Result<()> {
    if member.json {
        return say_json(&Saved::new(member.charter(), proof, parts));
    }
    let id = proof.map(|proof| format!(" as transaction {}", proof.header.id()));
    let words = if parts.is_none() { "Already saved" } else { "Saved" };
    say(format!("{words}{}.", id.unwrap_or_default()))
}

/// Leaves a valid receipt of the same transaction in place: no other proof is worth more in a
/// dispute, and after the retention period it cannot be had again. Nor can any proof of another consortium.
pub fn keep_proof(member: &Member, name: &Path, proof: &Verified<Proof>) -> anyhow::Result<()> {
    set_aside_if_foreign(member, name)?;
    let mut verifier = Verifier::new(member.client.charter().clone(), rand::random());
    let kept =
        verify::read::<Proof>(&name.with_added_extension("proof"), "proof", verifier.charter());
    let kept = kept.ok().and_then(|kept| kept.verify(&mut verifier).ok());
    if kept.is_some_and(|kept| kept.header == proof.header && kept.kind() == ProofKind::Receipt) {
        return Ok(());
    }
    keep(name, "proof", &**proof).map(drop)
}

/// Adds the transaction's id to the names of its files. The proof goes last, so that a repeat finishes the job.
fn set_aside_if_foreign(member: &Member, name: &Path) -> anyhow::Result<()> {
    let kept =
        verify::read::<Proof>(&name.with_added_extension("proof"), "proof", member.charter()).ok();
    let Some(kept) = kept.filter(|it| it.header.consortium() != member.charter().consortium())
    else {
        return Ok(());
    };
    let aside = name.with_added_extension(kept.header.id().to_string());
    for extension in ["parts", "proof"] {
        let [from, to] = [name, &aside].map(|it| it.with_added_extension(extension));
        if from.exists() {
            fs::rename(&from, &to).with_context(|| format!("cannot write {}", to.display()))?;
            tracing::warn!(
                "{} was another consortium's, and is now {}",
                from.display(),
                to.display()
            );
        }
    }
    Ok(())
}

/// Writes a file that `ledgerline verify` takes.
pub fn keep(name: &Path, extension: &str, value: &impl BorshSerialize) -> anyhow::Result<PathBuf> {
    let path = name.with_added_extension(extension);
    write_private_file(&path, encode(value))?;
    Ok(path)
}
