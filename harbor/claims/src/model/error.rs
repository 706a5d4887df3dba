//! Why an operation was not saved.

use ledgerline_client::VaultError;
use ledgerline_client::secrecy::Locked;
use ledgerline_x12::PLACES;

use crate::{Cents, Day, LINES, OfferNumber, Procedure, REVISIONS, Stage};

/// These name no patient, so they are safe to log. Only [`Error::Ledger`] can leave the outcome
/// open; after any other, nothing was written.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Ledger(#[from] ledgerline_client::Error),
    #[error("a record is locked, since {0}")]
    Locked(Locked),
    #[error(
        "one insurer cannot name another's patient: give the reference that a hospital has made with \
         `ledgerline claim reference`"
    )]
    NoReference,
    #[error(
        "each insurer has its own pseudonym for a patient, so a prefix that names one must go on to the insurer"
    )]
    NoInsurer,
    #[error("there is no such {0}")]
    Missing(&'static str),
    #[error("whoever wrote the {0} did not follow its format")]
    Malformed(&'static str),
    #[error(
        "the plan differs under two keys of pseudonyms, and a reload has lost their order: enrol the patient again"
    )]
    TwoPlans,
    #[error("not priced, since its document did not follow its format: {0}")]
    Document(String),
    #[error(
        "not saved, since the ruling is in doubt: {}. If that is accepted, insurer owes {}, patient {}",
        .doubts.join("; "), dollars(*.insurer), dollars(*.patient)
    )]
    InDoubt { insurer: Cents, patient: Cents, doubts: Vec<String> },
    #[error("a claim needs a `reference`: the hospital's account number for this care")]
    NoAccount,
    #[error("the patient's coverage has lapsed")]
    NotCovered,
    #[error("the offer in force on the claim's days has no fee for procedure {0}")]
    NoFee(Procedure),
    #[error("the contract has no offer in force on {0}")]
    NoOffer(Day),
    #[error(
        "another offer is in force from {0}, so bill the days from then on as a claim of their own"
    )]
    TwoOffers(Day),
    #[error("it would start on {first}, which is after its last day, {last}")]
    Days { first: Day, last: Day },
    #[error("the end of a plan may state its last day, but no first day and no place")]
    Ending,
    #[error(
        "an enrolment takes no `details`, since no one could give them back after a lost keyring"
    )]
    Details,
    #[error("a plan's place is from 1 to {PLACES}")]
    BadPlace,
    #[error("the claim is to the plan in place {stated}, but {by} place {wanted}")]
    Place { stated: u8, wanted: u8, by: &'static str },
    #[error(
        "the plan is in place {0}, so the claim must say what the plan before has left of each line"
    )]
    NoLeft(u8),
    #[error(
        "only a claim to a later plan says what is left: one amount for each line, and no more than its \
         charge, or than its document leaves"
    )]
    BadLeft,
    #[error(
        "a claim to a later plan must say what it comes after: the key of the claim to the last earlier plan that is \
         a member's, or `outside` if none is"
    )]
    NoEarlierClaim,
    #[error("not saved: the claim to {payer} that it follows {why}")]
    Unfounded { payer: String, why: &'static str },
    #[error(
        "not saved: claim {claim} was denied one of these services, and {to} has been billed for it. Correct claim \
         {claim} instead, or first void the claim to {to}. A true repeat takes the modifier 76 or 91"
    )]
    DenialPassedOn { claim: u64, to: String },
    #[error("the charter must be amended to Harbor's latest tables before it can hold {0}")]
    OldCharter(&'static str),
    #[error(
        "{0} has published no keyring, without which its claims could not be erased: run `ledgerline keys rotate` first"
    )]
    NoKeyring(String),
    #[error(
        "this member has claims from an earlier release, a reload or a lost key, so it must first run `ledgerline claim upgrade`"
    )]
    NotUpgraded,
    #[error("{0} has been expelled")]
    Expelled(String),
    #[error("{0} is running off, and has no new claims")]
    RunningOff(String),
    #[error("the claim is {found:?}, and must be {needed:?} for this")]
    WrongStage { found: Stage, needed: Stage },
    #[error("the latest offer is number {0}")]
    OtherOffer(OfferNumber),
    #[error("a refund must be above 0, and at most the {0} cents that are left of the payment")]
    Refundable(Cents),
    #[error("the claim was denied")]
    ClaimDenied,
    #[error("a claim's secondary insurer must differ from its primary one")]
    SameInsurer,
    #[error("a claim needs 1 to {LINES} lines, for at most $42,949,672.95 in all")]
    Lines,
    #[error("line {line} needs {needs}")]
    BadLine { line: usize, needs: &'static str },
    #[error("line {line} is for care on {day}, which is in the future")]
    InTheFuture { line: usize, day: Day },
    #[error("a procedure is 1 to 16 letters, digits, dots and dashes")]
    BadProcedure,
    #[error("the claim has no line {0}")]
    NoLine(u16),
    #[error("{} is denied twice", .0.map_or("the claim".into(), |line| format!("line {line}")))]
    DeniedTwice(Option<u16>),
    #[error("a coinsurance is at most 100 percent")]
    Coinsurance,
    #[error("the claim has been voided or corrected")]
    Voided,
    #[error("a claim can be corrected at most {REVISIONS} times")]
    Revisions,
    #[error("this patient has no such claim to this insurer, so there is none to correct or void")]
    NoOriginal,
    #[error("not saved: a different claim with this identifier has been submitted")]
    IdentifierReused,
    #[error("not saved: {0}")]
    Refused(String),
    /// A fault of what was sent, which was found without reading any record.
    #[error("not saved: {0}")]
    Flawed(String),
    #[error("not saved: it could mean more than one claim")]
    Ambiguous,
    #[error(
        "not saved: the claim that it names has another billing provider, kind of 837 or place (SBR01)"
    )]
    OtherSender,
    #[error(
        "not saved: claim {0} of this account bills some of the same care, so void or replace that one first"
    )]
    BilledTwice(u64),
    #[error(
        "not saved: {0} is billed for this care as the plan in the same place, so void that claim first, or \
         bill this plan after it"
    )]
    PlaceTaken(String),
    #[error(
        "not saved: it cancels a version that has been replaced, and only the latest can void the claim"
    )]
    Replaced,
    #[error("not saved: a later original, correction or void of this claim has superseded it")]
    Superseded,
    #[error(
        "not saved: its time does not show it to be newer than the correction {0}. If it is, have it name that \
         claim. Or give a Claim a later `created`, or for an 837 give the directory a `time_zone`"
    )]
    Unordered(u64),
    #[error(
        "not saved: it says just what an earlier correction did, which has been replaced since"
    )]
    Reverted,
    #[error("not saved: it says just what a claim did that has been voided since")]
    Revived,
    #[error(
        "it has been saved before, but for another patient or insurer than the directory now gives"
    )]
    Remapped,
    #[error("no 835 was written: the period {0}")]
    Period(String),
    #[error("one of the posted 835s is not between you and one other member")]
    OthersRemittance,
    #[error(
        "the posted 835 with trace number {0} fits several members, so give the directory that it was written with"
    )]
    UnclearRemittance(String),
}

fn dollars(cents: Cents) -> String {
    format!("${}.{:02}", cents / 100, cents % 100)
}

impl From<VaultError> for Error {
    fn from(error: VaultError) -> Error {
        match error {
            VaultError::Ledger(error) => Error::Ledger(error),
            VaultError::Locked(why) => Error::Locked(why),
        }
    }
}

/// Why a claim is refused that does not name its claim to this `payer`.
pub(crate) fn unnamed(payer: &str) -> String {
    format!(
        "it follows a claim to the member {payer}, so it must name that claim: in an 837 by REF*F8 in loop 2330B, with \
         a payer id that the directory lists, in a Claim by the `identifier` of that plan's ClaimResponse, and \
         otherwise by `after`"
    )
}
