//! What a caller that may not read is told of a refusal.

use ledgerline_harbor::Error;

/// What to say in place of an `error`, or `None` if it is known to quote no record. An error that is not listed here
/// is hidden.
pub fn without_stored_facts(error: &Error) -> Option<&'static str> {
    Some(match error {
        // These quote only the request and the charter.
        Error::Flawed(_)
        | Error::BadLine { .. }
        | Error::Days { .. }
        | Error::DeniedTwice(_)
        | Error::NoLine(_)
        | Error::OldCharter(_)
        | Error::NoKeyring(_)
        | Error::Expelled(_)
        | Error::RunningOff(_) => return None,
        // These are only the kind of refusal.
        Error::Locked(_)
        | Error::Missing(_)
        | Error::Malformed(_)
        | Error::NoReference
        | Error::NoInsurer
        | Error::TwoPlans
        | Error::NoAccount
        | Error::NotCovered
        | Error::Ending
        | Error::Details
        | Error::BadPlace
        | Error::BadLeft
        | Error::NoEarlierClaim
        | Error::NotUpgraded
        | Error::SameInsurer
        | Error::Lines
        | Error::BadProcedure
        | Error::Coinsurance
        | Error::Revisions
        | Error::NoOriginal
        | Error::IdentifierReused
        | Error::Ambiguous
        | Error::OtherSender
        | Error::Replaced
        | Error::Superseded
        | Error::Reverted
        | Error::Revived
        | Error::Remapped
        | Error::OthersRemittance => return None,
        Error::WrongStage { .. } | Error::Voided | Error::ClaimDenied => {
            "the claim is at another stage than this needs"
        }
        Error::Refundable(_) => "a refund must be above 0, and at most what is left of the payment",
        Error::InTheFuture { .. } => "a line is for care that is in the future",
        Error::OtherOffer(_) => "that is not the latest offer",
        Error::NoFee(_) | Error::NoOffer(_) | Error::TwoOffers(_) => {
            "no one offer has fees for all of the claim's procedures and days"
        }
        Error::Place { .. } | Error::NoLeft(_) => "the claim does not fit the plan's place",
        Error::Unfounded { .. } => "not saved: it does not agree with the claim that it follows",
        Error::Document(_) => "not priced, since its document did not follow its format",
        Error::InDoubt { .. } => "not saved, since the ruling is in doubt",
        Error::Unordered(_) => "not saved: its time does not show it to be the newest correction",
        Error::DenialPassedOn { .. } | Error::BilledTwice(_) | Error::PlaceTaken(_) => {
            "not saved: another claim bills some of the same care"
        }
        _ => "not saved, since it does not agree with what is stored",
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn free_text_is_shown_only_if_it_is_about_what_was_sent() {
        let text = || String::from("acme-health");
        for error in [
            Error::InTheFuture { line: 1, day: "2030-01-31".parse().unwrap() },
            Error::Refused(text()),
            Error::Period(text()),
            Error::Unordered(7),
        ] {
            assert!(without_stored_facts(&error).is_some(), "{error}");
        }
        assert_eq!(without_stored_facts(&Error::Flawed(text())), None);
    }
}
