//! Why a command failed: an exit code for scripts, and for people what to do next.

use std::io::{self, Write};
use std::process::ExitCode;

use ledgerline_client::{Error, Expiry, Explanation, Header, Key, Outage, Refusal, Violation};
use ledgerline_gateway::json::{Base64, Blame};
use ledgerline_transport::without_keys;
use serde::Serialize;

use crate::output::{ascii_json, printable};

pub const EXIT_CODES: &str = "\
Exit codes:
  0  done                  4  conflict: not saved, because of what others saved
  1  any other error       5  denied: it breaks a limit or a table's rules
  2  a wrong command line  6  unavailable: nothing was done, so try again
  3  not found             7  unknown: it may have been saved, so ask `outcome`";

pub const SEALS_STOPPED: &str = "\
Snapshots, receipts and feeds wait for seals, and lose nothing meanwhile. If this lasts, tell the
shard's operators: see \"Seals that have stopped\" in docs/operate/runbooks.md.";

pub const REPLACING: &str = "See \"A leaked key\" in docs/operate/runbooks.md.";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Exit {
    Other = 1,
    Usage = 2,
    NotFound = 3,
    Conflict = 4,
    Denied = 5,
    Unavailable = 6,
    Unknown = 7,
}

#[derive(Clone, Debug, Serialize, thiserror::Error)]
#[error("{detail}")]
pub struct Failure {
    error: Exit,
    detail: String,
    #[serde(skip_serializing_if = "String::is_empty")]
    advice: String,
    /// With an unknown outcome: what `ledgerline outcome` takes.
    #[serde(skip_serializing_if = "Option::is_none")]
    header: Option<Base64>,
    #[serde(flatten)]
    blame: Box<Blame>,
}

impl Failure {
    pub fn new(error: Exit, detail: impl Into<String>) -> Failure {
        Failure {
            error,
            detail: detail.into(),
            advice: String::new(),
            header: None,
            blame: Box::default(),
        }
    }

    pub fn other(detail: impl Into<String>) -> Failure {
        Failure::new(Exit::Other, detail)
    }

    /// Any other exit code would tell a script that it is safe to make the change again.
    pub fn after_saving(error: &anyhow::Error, header: Option<&Header>) -> Failure {
        let detail = format!("it is saved, but then something else failed: {error:#}");
        let header = header.map(Base64::of);
        let proof = header.as_ref().map(|it| format!(" For its proof:\n  ledgerline outcome {it}"));
        let advice = format!("Do not make the change again.{}", proof.unwrap_or_default());
        Failure { advice, header, ..Failure::new(Exit::Unknown, detail) }
    }

    /// The same, for a command that may have saved any part of its file.
    pub fn while_saving(error: io::Error) -> Failure {
        let detail = format!("some or all of it may be saved, but it cannot be printed: {error}");
        Failure::new(Exit::Unknown, detail)
            .advise("Run the same command again: it resumes, and saves nothing twice.")
    }

    pub fn about(self, key: &Key) -> Failure {
        Failure { blame: Blame::at(key).into(), ..self }
    }

    pub fn is_unknown(&self) -> bool {
        self.error == Exit::Unknown
    }

    pub fn exit_code(&self) -> ExitCode {
        ExitCode::from(self.error as u8)
    }

    /// Drops the advice so far, for a command that knows better.
    pub fn unadvised(self) -> Failure {
        Failure { advice: String::new(), header: None, ..self }
    }

    pub fn advise(self, advice: impl Into<String>) -> Failure {
        let advice = [self.advice, advice.into()].join("\n");
        Failure { advice: advice.trim_start().into(), ..self }
    }

    /// Keeps all of the error's context, and takes the exit code and the advice from its cause.
    pub fn of(error: &anyhow::Error) -> Failure {
        let detail = without_keys(&format!("{error:#}"));
        match (error.downcast_ref::<Failure>(), error.downcast_ref::<Error>()) {
            (Some(cause), _) => Failure { detail, ..cause.clone() },
            (None, Some(cause)) => {
                let culprit = Explanation::current().and_then(|it| it.culprit(cause));
                let place = culprit.as_ref().map(|it| format!(" ({it})")).unwrap_or_default();
                // What was typed for a key may be a secret one.
                let shown = without_keys(&place);
                let blame = Blame::new(cause, culprit.as_ref().filter(|_| shown == place)).into();
                Failure { detail: detail + &shown, blame, ..Failure::of_ledger(cause) }
            }
            (None, None) => Failure::other(detail),
        }
    }

    fn of_ledger(error: &Error) -> Failure {
        let advised = |exit, advice: &str| Failure::new(exit, "").advise(advice);
        match error {
            Error::Conflict => advised(
                Exit::Conflict,
                "Nothing was written. Try again; read a busy key with `get --snapshot`.",
            ),
            Error::AlreadyExists { key } => {
                advised(Exit::Conflict, &format!("Nothing was written: {key} is taken."))
            }
            Error::AlreadySaved { .. } => advised(Exit::Conflict, ""),
            Error::KeyReused { .. } => {
                advised(Exit::Conflict, "Nothing was written. Give each request a key of its own.")
            }
            Error::Denied(Violation::Frozen) => advised(Exit::Denied, REPLACING),
            Error::Denied(_)
            | Error::BrokenRule { .. }
            | Error::MayBeRepeat { .. }
            | Error::RequestUnstated
            | Error::Interleaved
            | Error::EmptyIdempotencyKey => advised(Exit::Denied, ""),
            Error::Stranger => advised(Exit::Denied, "Check that --key and --charter go together."),
            Error::Unavailable(Outage::FirstLevel) => {
                advised(Exit::Other, "See docs/operate/upgrading.md.")
            }
            Error::Unavailable(Outage::NoListings) => {
                advised(Exit::Other, "Until then, name each group, as in rec/r0/ward-3.")
            }
            Error::Expired(Expiry::Listing) => advised(
                Exit::NotFound,
                "Run it again, to begin at a new seal. If it ran for 4 hours, export narrower prefixes one at a time.",
            ),
            Error::Expired(Expiry::Grants) => {
                advised(Exit::NotFound, "Run it again, to begin at a new seal.")
            }
            Error::Unavailable(Outage::TooOld(_)) => {
                advised(Exit::Unavailable, "See docs/operate/rolling-upgrades.md.")
            }
            Error::Unavailable(Outage::Rejected(_)) => advised(
                Exit::Unavailable,
                "Check that the charter is the one that they run with, and that no amendment has replaced this key.",
            ),
            Error::Expired(Expiry::Transaction) => advised(
                Exit::NotFound,
                "It may have been saved: read what it wrote. Fetch receipts in time, and keep them.",
            ),
            Error::Expired(Expiry::Snapshot)
            | Error::Unavailable(Outage::Refused(Refusal::NotKept)) => advised(Exit::NotFound, ""),
            Error::Unavailable(Outage::SealsStopped { .. }) => {
                advised(Exit::Unavailable, SEALS_STOPPED)
            }
            Error::Unavailable(_) => advised(
                Exit::Unavailable,
                "Nothing was done, so it is safe to try again. `ledgerline status` shows who is up.",
            ),
            Error::Unknown { header, .. } => {
                let header = Base64::of(header);
                let advice = format!(
                    "Replicas may be down: `ledgerline status` shows who is up.\n\
                     Repeat it only with the same --idempotency-key. Otherwise ask, later:\n  \
                     ledgerline outcome {header}"
                );
                Failure { header: Some(header), ..advised(Exit::Unknown, &advice) }
            }
            Error::CursorExpired | Error::Expired(Expiry::Rights) => advised(
                Exit::NotFound,
                "Delete any cursor, read what is there, and then watch `--from kept`.",
            ),
            Error::BadBound(_) => advised(Exit::Usage, ""),
            Error::BadCursor => advised(Exit::Other, "Keep one cursor for each member and prefix."),
            Error::Setup(_) => advised(Exit::Other, ""),
        }
    }
}

pub fn report(error: &anyhow::Error, json: bool) -> ExitCode {
    let failure = Failure::of(error);
    let text = if json {
        ascii_json(&failure)
    } else {
        let advice = failure.advice.lines().map(|line| format!("\n{}", printable(line)));
        format!("error: {}{}", printable(&failure.detail), advice.collect::<String>())
    };
    let _ = writeln!(io::stderr(), "{text}");
    failure.exit_code()
}
