//! The commands with which a member uses the ledger. `docs/build/transactions.md` is their guide.
//!
//! Each is a thin layer over the one client, and its JSON has the same forms as the gateway's.

mod audit;
mod cursor_file;
mod explain;
mod export;
pub mod import;
pub mod keys;
pub mod list;
pub mod member;
pub mod mirror;
mod outcome;
mod pages;
mod read;
pub mod saving;
mod status;
mod watch;
mod write;

use std::process::ExitCode;
use std::time::Instant;

use ledgerline_client::{Explanation, worker_threads};
use tokio::runtime::Builder;

use self::member::{Member, Membership};
use crate::application::Application;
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
    /// Write tables, or the records under some prefixes, as NDJSON. Run it again to resume.
    Export(Invocation<export::Arguments>),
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

pub fn run(command: Command, application: &'static dyn Application) -> ExitCode {
    match command {
        Command::Get(invocation) => invocation.run(application, read::get),
        Command::Scan(invocation) => invocation.run(application, read::scan),
        Command::List(invocation) => invocation.run(application, list::run),
        Command::Put(invocation) => invocation.run(application, write::put),
        Command::Txn(invocation) => invocation.run(application, write::transaction),
        Command::Watch(invocation) => invocation.run_at_once(application, watch::run),
        Command::Import(invocation) => invocation.run_at_once(application, import::run),
        Command::Export(invocation) => invocation.run(application, export::run),
        Command::Outcome(invocation) => invocation.run_at_once(application, outcome::outcome),
        Command::Receipt(invocation) => invocation.run_at_once(application, outcome::receipt),
        Command::Audit(invocation) => invocation.run(application, audit::run),
        Command::Status(invocation) => invocation.run_at_once(application, status::run),
    }
}

impl<A: clap::Args> Invocation<A> {
    /// Commands consult the charter before they ask anything, so it must be the newest by then.
    pub fn run(
        self,
        application: &'static dyn Application,
        command: impl AsyncFnOnce(&Member, A) -> anyhow::Result<()>,
    ) -> ExitCode {
        self.run_at_once(application, async |member, arguments| {
            member.client.learn_charter(member.timeout).await?;
            command(member, arguments).await
        })
    }

    /// For a command that has its own answer to an outage. Its first call learns the charter.
    pub fn run_at_once(
        self,
        application: &'static dyn Application,
        command: impl AsyncFnOnce(&Member, A) -> anyhow::Result<()>,
    ) -> ExitCode {
        let Invocation { arguments, membership } = self;
        let (explanation, began) = (Explanation::default(), Instant::now());
        let work = explanation.watch(async {
            let member = membership.connect(application).await?;
            let result = command(&member, arguments).await;
            if membership.explain {
                explain::report(&member, &explanation, began.elapsed());
            }
            result
        });
        // The client has threads of its own, so that a slow pipe does not starve its connections.
        let runtime =
            Builder::new_multi_thread().worker_threads(worker_threads()).enable_all().build();
        match runtime.map_err(Into::into).and_then(|runtime| runtime.block_on(work)) {
            Ok(()) => ExitCode::SUCCESS,
            Err(error) => explanation.within(|| failure::report(&error, membership.json)),
        }
    }
}
