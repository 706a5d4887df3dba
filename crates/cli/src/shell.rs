//! The commands with which a member uses the ledger. `docs/build/transactions.md` is their guide.
//!
//! Each is a thin layer over the one client, and its JSON has the same forms as the gateway's.

mod audit;
mod claim;
mod cursor_file;
mod export;
mod fhir;
mod filing;
pub mod import;
mod keys;
mod list;
mod member;
mod mirror;
mod operations;
mod outcome;
mod pages;
mod read;
mod saving;
mod status;
mod watch;
mod write;
mod x12;

use std::process::ExitCode;

use ledgerline_client::worker_threads;
use tokio::runtime::Builder;

use self::member::{Member, Membership};
use crate::failure;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Read records or counters, all at one moment.
    Get(Invocation<read::GetArguments>),
    /// List the records under a prefix.
    Scan(Invocation<read::ScanArguments>),
    /// List a table's records by one of its indexes.
    List(Invocation<list::Arguments>),
    /// Write one record.
    Put(Invocation<write::PutArguments>),
    /// Check, read and write several keys, all or nothing.
    #[command(after_help = write::STEPS)]
    Txn(Invocation<write::TransactionArguments>),
    /// Follow the changes under a prefix.
    Watch(Invocation<watch::Arguments>),
    /// Save the lines of an NDJSON file, each exactly once. Run it again to resume.
    #[command(after_help = import::LINES)]
    Import(Invocation<import::Arguments>),
    /// Write the records under some prefixes as NDJSON. Run it again to resume.
    Export(Invocation<export::Arguments>),
    /// Submit, adjudicate, pay, correct and void Harbor's claims.
    Claim(Invocation<claim::Arguments>),
    /// Submit FHIR Claims, and get ClaimResponses.
    Fhir(Invocation<fhir::Arguments>),
    /// Submit X12 837 claims, and get 999s and 835s.
    X12(Invocation<x12::Arguments>),
    /// Keep your claims, lines, rulings and payments in SQLite or PostgreSQL.
    Mirror(Invocation<mirror::Arguments>),
    /// Rotate and recover the keys that encrypt your claims, and erase claims by destroying keys.
    Keys(Invocation<keys::Arguments>),
    /// Learn whether a transaction was saved, and get its proof.
    Outcome(Invocation<outcome::Arguments>),
    /// Get a transaction's receipt: its place under every touched shard's seal. Keep it for disputes.
    Receipt(Invocation<outcome::Arguments>),
    /// Show who is up in each shard, what it can still survive, and any evidence of lying.
    Status(Invocation<status::Arguments>),
    /// Check the chain of seals, compare the replicas' data, and name any that was altered.
    Audit(Invocation<audit::Arguments>),
}

/// One command's own arguments, and those that they all take.
#[derive(clap::Args)]
pub struct Invocation<A: clap::Args> {
    #[command(flatten)]
    arguments: A,

    #[command(flatten)]
    membership: Membership,
}

pub fn run(command: Command) -> ExitCode {
    match command {
        Command::Get(invocation) => invocation.run(read::get),
        Command::Scan(invocation) => invocation.run(read::scan),
        Command::List(invocation) => invocation.run(list::run),
        Command::Put(invocation) => invocation.run(write::put),
        Command::Txn(invocation) => invocation.run(write::transaction),
        Command::Watch(invocation) => invocation.run_at_once(watch::run),
        Command::Import(invocation) => invocation.run_at_once(import::run),
        Command::Export(invocation) => invocation.run(export::run),
        Command::Claim(invocation) => invocation.run(claim::run),
        Command::Fhir(invocation) => invocation.run(fhir::run),
        Command::X12(invocation) => invocation.run(x12::run),
        Command::Mirror(invocation) => invocation.run_at_once(mirror::run),
        Command::Keys(invocation) => invocation.run(keys::run),
        Command::Outcome(invocation) => invocation.run_at_once(outcome::outcome),
        Command::Receipt(invocation) => invocation.run_at_once(outcome::receipt),
        Command::Audit(invocation) => invocation.run(audit::run),
        Command::Status(invocation) => invocation.run_at_once(status::run),
    }
}

impl<A: clap::Args> Invocation<A> {
    /// Commands consult the charter before they ask anything, so it must be the newest by then.
    fn run(self, command: impl AsyncFnOnce(&Member, A) -> anyhow::Result<()>) -> ExitCode {
        self.run_at_once(async |member, arguments| {
            member.client.learn_charter(member.timeout).await?;
            command(member, arguments).await
        })
    }

    /// For a command that has its own answer to an outage. Its first call learns the charter.
    fn run_at_once(self, command: impl AsyncFnOnce(&Member, A) -> anyhow::Result<()>) -> ExitCode {
        let Invocation { arguments, membership } = self;
        let work = async { command(&membership.connect().await?, arguments).await };
        // The client has threads of its own, so that a slow pipe does not starve its connections.
        let runtime =
            Builder::new_multi_thread().worker_threads(worker_threads()).enable_all().build();
        match runtime.map_err(Into::into).and_then(|runtime| runtime.block_on(work)) {
            Ok(()) => ExitCode::SUCCESS,
            Err(error) => failure::report(&error, membership.json),
        }
    }
}
