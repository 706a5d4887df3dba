//! The commands with which a member bills.

mod claim;
mod erasure;
mod fhir;
mod filing;
mod forgetting;
pub(crate) mod operations;
mod x12;

use std::process::ExitCode;

use ledgerline_commands::application::Application;
use ledgerline_commands::shell::{Invocation, keys, mirror};
use ledgerline_mirror::Claims;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Submit, adjudicate, pay, correct and void Harbor's claims.
    Claim(Invocation<claim::Arguments>),
    /// Submit FHIR Claims, and get ClaimResponses.
    Fhir(Invocation<fhir::Arguments>),
    /// Submit X12 837 claims, and get 999s and 835s.
    X12(Invocation<x12::Arguments>),
    /// Keep your claims and payments, or any table, in SQLite or PostgreSQL.
    Mirror(Invocation<mirror::Arguments>),
    /// Rotate and recover the keys that encrypt your claims, and erase claims by destroying keys.
    Keys(Invocation<keys::Arguments<erasure::Action>>),
}

pub fn run(command: Command, application: &'static dyn Application) -> ExitCode {
    match command {
        Command::Claim(invocation) => invocation.run(application, claim::run),
        Command::Fhir(invocation) => invocation.run(application, fhir::run),
        Command::X12(invocation) => invocation.run(application, x12::run),
        Command::Mirror(invocation) => invocation.run_at_once(application, mirror::run::<Claims>),
        Command::Keys(invocation) => invocation.run(application, async |member, arguments| {
            keys::run(member, arguments, erasure::run).await
        }),
    }
}
