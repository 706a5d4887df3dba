//! Running Harbor's operations, and what to advise when one fails.

use ledgerline_client::Transaction;
use ledgerline_commands::failure::{Exit, Failure};
use ledgerline_commands::shell::member::Member;
use ledgerline_harbor::{Contract, Coverage, Error, INSURER, Operation, Record};

pub async fn save<O: Operation>(member: &Member, operation: &O) -> Result<O::Output, Error> {
    let work = |transaction: Transaction| async move { operation.run(&transaction).await };
    Ok(member.client.transact_with(member.options(), work).await?.value)
}

pub fn advised(error: Error) -> anyhow::Error {
    let (exit, advice) = match error {
        Error::Ledger(error) => return error.into(),
        Error::Missing(Coverage::NAME) | Error::NotCovered => {
            (Exit::NotFound, "The insurer must first run `ledgerline claim enrol`.")
        }
        Error::OtherOffer(_) => {
            (Exit::Conflict, "Read it with `ledgerline get offer/INSURER/HOSPITAL/NUMBER`.")
        }
        Error::NoAccount => (Exit::Other, "Give it with --reference."),
        Error::NoLeft(_) => (
            Exit::Other,
            "Send what that plan ruled in the 837 or the Claim, or give --left for each line.",
        ),
        Error::NoEarlierClaim => (Exit::Other, "Give --after CLAIM, or --after outside."),
        Error::Unfounded { .. } => (
            Exit::Conflict,
            "`ledgerline claim history` shows that claim's latest number and ruling.",
        ),
        Error::OldCharter(_) => {
            (Exit::Other, "Propose the same outline again: see docs/operate/amending.md.")
        }
        Error::NotUpgraded => (Exit::Other, "See docs/operate/upgrading.md."),
        Error::Expelled(_) | Error::RunningOff(_) => (Exit::Denied, ""),
        Error::Missing(Contract::NAME) | Error::NoFee(_) | Error::NoOffer(_) => (
            Exit::NotFound,
            "The insurer must first run `ledgerline claim contract`, and the hospital `claim accept`.",
        ),
        Error::Missing(INSURER | "hold") => (Exit::Other, ""),
        Error::Missing(_) => (Exit::NotFound, "A claim is submitted, adjudicated, and then paid."),
        Error::Document(_) => {
            (Exit::Other, "Have the hospital correct it, or deny it with `claim deny CLAIM CO-16`.")
        }
        Error::InDoubt { .. } => {
            (Exit::Other, "Have the hospital correct it, deny it, or give --accept-doubts.")
        }
        Error::NoOriginal => (Exit::NotFound, "Name it as it was first sent, or by its number."),
        Error::WrongStage { .. } | Error::ClaimDenied | Error::Voided => {
            (Exit::Conflict, "`ledgerline claim show` says how far it has got.")
        }
        Error::IdentifierReused => {
            (Exit::Conflict, "The first one stands. A correction must say which claim it replaces.")
        }
        Error::Period(_) => (
            Exit::Other,
            "--since gives its start. With no --since or --before it writes what is new. An earlier file's end as --before writes that one again.",
        ),
        Error::Ambiguous => (Exit::Conflict, "Name it in one way only."),
        Error::Superseded | Error::Reverted => (
            Exit::Conflict,
            "The later one stands. If this is still wanted, send it as a new Claim.",
        ),
        Error::Replaced => {
            (Exit::Conflict, "The correction stands. To void it, cancel that Claim.")
        }
        Error::Unordered(_)
        | Error::OtherSender
        | Error::DenialPassedOn { .. }
        | Error::BilledTwice(_)
        | Error::PlaceTaken(_) => (Exit::Conflict, ""),
        Error::Revived => (Exit::Conflict, "A void is final. Bill it under a new identifier."),
        Error::Remapped => (Exit::Conflict, "The first one stands. Check the directory."),
        _ => (Exit::Other, ""),
    };
    Failure::new(exit, error.to_string()).advise(advice).into()
}
