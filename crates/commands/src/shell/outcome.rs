//! `ledgerline outcome` and `ledgerline receipt`.

use std::path::PathBuf;

use anyhow::Context;
use ledgerline_client::{Entry, Header, Key, Outcome, Proof};
use ledgerline_gateway::json::{self, Base64};
use ledgerline_protocol::decode;

use super::member::Member;
use super::saving::keep_proof;
use crate::failure::{Exit, Failure};
use crate::output::{say, say_json};
use crate::verify::{self, words};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    subject: Subject,

    /// Keep the proof as NAME.proof, which `verify` takes. A receipt of it there is left alone.
    #[arg(long, value_name = "NAME")]
    keep: Option<PathBuf>,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Subject {
    /// The transaction's header, as an unknown outcome or --json gave it.
    header: Option<String>,

    /// Or: the transaction that last wrote this record.
    #[arg(long, value_name = "KEY")]
    record: Option<String>,

    /// Or: the transaction in this proof.
    #[arg(long, value_name = "FILE")]
    proof: Option<PathBuf>,
}

pub async fn outcome(member: &Member, arguments: Arguments) -> anyhow::Result<()> {
    let header = arguments.subject.header(member).await?;
    let outcome = member.patiently(async || member.client.outcome(&header).await).await?;
    report(member, &arguments, outcome)
}

pub async fn receipt(member: &Member, arguments: Arguments) -> anyhow::Result<()> {
    let header = arguments.subject.header(member).await?;
    let outcome = member.patiently(async || member.client.receipt(&header).await).await?;
    report(member, &arguments, outcome)
}

fn report(member: &Member, arguments: &Arguments, outcome: Outcome) -> anyhow::Result<()> {
    let tell = || {
        if let (Some(name), Outcome::Committed(proof)) = (&arguments.keep, &outcome) {
            keep_proof(member, name, proof)?;
        }
        if member.json {
            say_json(&json::Outcome::new(member.charter(), outcome.clone()))?;
        } else if let Outcome::Committed(proof) = &outcome {
            say(words::proof(member.charter(), proof).join("\n"))?;
        }
        anyhow::Ok(())
    };
    let told = tell();
    let Outcome::Committed(proof) = outcome else {
        let aborted = Failure::new(Exit::Conflict, "it was aborted, and will never be saved");
        return Err(aborted.advise("It is safe to make the change again.").into());
    };
    told.map_err(|error| Failure::after_saving(&error, Some(&proof.header)).into())
}

impl Subject {
    async fn header(&self, member: &Member) -> anyhow::Result<Header> {
        let header = match (&self.header, &self.record, &self.proof) {
            (_, Some(key), _) => {
                let found = writer_of(member, &member.stored(key).await?).await;
                Some(found.map_err(|error| member.explain(error, [key.as_str()]))?)
            }
            (_, _, Some(path)) => {
                Some(verify::read::<Proof>(path, "proof", member.charter())?.header)
            }
            (text, ..) => {
                let bytes = text.as_deref().and_then(|text| text.parse::<Base64>().ok());
                bytes.and_then(|bytes| decode(&bytes.0).ok())
            }
        };
        let advice =
            "An id is not enough to ask by. Name a --record that it wrote, or its --proof.";
        let stranger = Failure::other("that is not the header of a transaction in this consortium");
        if let Some(header) = &header {
            member.patiently(async || member.client.charter_for(header).await).await?;
        }
        let header = header.filter(|header| header.check(member.charter()).is_ok());
        Ok(header.ok_or(stranger.advise(advice))?)
    }
}

async fn writer_of(member: &Member, key: &Key) -> anyhow::Result<Header> {
    let client = &member.client;
    let Entry::Record { stamp, .. } = member.patiently(async || client.entry(key).await).await?
    else {
        return Err(Failure::new(Exit::NotFound, format!("{key} holds no record")).into());
    };
    let proof = member.patiently(async || client.provenance(key, stamp).await).await;
    Ok(proof.context("cannot find who wrote it")?.header.clone())
}
