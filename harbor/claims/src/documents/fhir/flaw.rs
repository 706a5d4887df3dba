//! Why a resource cannot be billed.

use ledgerline_x12::PLACES;

use crate::LINES;

/// The most entries in a Bundle.
pub(crate) const ENTRIES: usize = 2_000;

/// What is wrong with a resource. Only [`Flaw::Json`] can quote a patient's data.
#[derive(Debug, thiserror::Error)]
pub enum Flaw {
    #[error("not a FHIR Claim: {0}")]
    Json(#[from] serde_json::Error),
    #[error("it is a {0}, not a Claim or a Bundle with Claims")]
    OtherResource(String),
    #[error("there is none: the file is empty")]
    Empty,
    #[error("not a FHIR Claim: it is not UTF-8 text: save it in that encoding")]
    Encoding,
    #[error("only a Claim whose use is `claim`, and whose status is `active`, asks for payment")]
    NotPayable,
    #[error("it has a modifierExtension, which may change what it means")]
    Modified,
    #[error("it needs 1 to {LINES} items, each with a sequence of its own")]
    Items,
    #[error("item {0} needs a net or a unitPrice that comes to whole cents, from 0 to 42949672.95")]
    Amount(u16),
    #[error("its total is not the sum of its items")]
    Total,
    #[error("it has an amount in {0}, which is not the directory's currency")]
    Currency(String),
    #[error("it needs an identifier or an id, so that it cannot be billed twice")]
    Nameless,
    #[error("its {0} is not in the directory")]
    Unlisted(&'static str),
    #[error("its {0} has identifiers that stand for more than one in the directory")]
    Ambiguous(&'static str),
    #[error("its {0} must refer to exactly one contained resource, which has an identifier")]
    Contained(&'static str),
    #[error("the productOrService of item {0} is not in the directory")]
    UnlistedCode(u16),
    #[error(
        "the revenue code of item {0} is not of the NUBC's system, and is not in the directory"
    )]
    UnlistedRevenue(u16),
    #[error("item {0} has codes for two procedures, unless the directory lists both as one")]
    TwoCodes(u16),
    #[error("item {0} needs a quantity above 0, with at most three decimal places")]
    Quantity(u16),
    #[error("item {0} must be counted exactly, and in units or days, since a fee is for a unit")]
    Measure(u16),
    #[error("item {0} has a modifier without a code")]
    Modifier(u16),
    #[error(
        "each `related` needs a relationship, and only one may be `prior`, which must name a claim"
    )]
    Related,
    #[error("entry {0} of the Bundle must be a Claim by itself, or else hold no Claim")]
    Misplaced(usize),
    #[error(
        "its request must be a POST or a PUT of its resource, with no query for a Claim, and no operation but $submit"
    )]
    Request,
    #[error("{0} is not supported")]
    Unsupported(String),
    #[error(
        "its `insurance` must have at most {PLACES} plans, of which exactly one is `focal`, and that one has no `claimResponse`"
    )]
    Focal,
    #[error(
        "it is to a secondary plan, so each earlier `insurance` needs a `claimResponse`, contained or in \
         its Bundle, that is complete, says what was paid, and has no item that the Claim lacks"
    )]
    Secondary,
    #[error("item {0} needs dates such as 2030-01-31, of which the first is not after the last")]
    Date(u16),
    #[error(
        "an earlier plan's response is for another patient, unless the directory lists both as one"
    )]
    OtherPatient,
    #[error("an earlier plan's response {0}, so what it has left is in doubt")]
    InDoubt(&'static str),
    #[error("its `payee` is not its provider, and no one else can be paid")]
    Payee,
    #[error("a Bundle may have at most {ENTRIES} entries")]
    Entries,
    #[error(
        "a `transaction` holds 50 Claims, or 45 with `id`s, and fewer with more identifiers: split it, or send it as \
         a `batch`"
    )]
    Transaction,
    #[error(
        "it is too large: a Claim may have about 70,000 JSON objects, with those that it takes from its Bundle"
    )]
    TooLarge,
    #[error("entry {0} of the Bundle: {1}")]
    Entry(usize, Box<Flaw>),
}
