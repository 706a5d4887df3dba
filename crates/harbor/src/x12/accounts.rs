//! The number under which an 835 reports a claim, and by which its hospital posts the money.
//!
//! Two billing systems may have one number for two claims, which may be paid in different periods. So whose a number is
//! gets settled when a claim comes: the first keeps it, and any other goes by the ledger's number for good.

use ledgerline_client::Transaction;
use ledgerline_x12::written_account;

use crate::notes::{Name, Note};
use crate::{Claim, Error};

/// What the billing system calls a claim, if `CLP01` has room for it. Cut short, it could be another's.
pub(super) fn account(claim: &Claim) -> Option<String> {
    let reference = claim.reference.as_deref().filter(|_| !claim.is_namesake)?;
    let account = match crate::fhir::without_system(reference, &claim.document) {
        Some(value) => Some(value).filter(|value| ledgerline_x12::is_plain(value))?,
        None => reference,
    };
    (account.chars().count() <= ledgerline_x12::ACCOUNT_CHARACTERS).then(|| account.into())
}

/// Whether a `claim` that has come in a file has the number of another reference's. If not, the number is now its own.
pub(crate) async fn is_namesake(
    transaction: &Transaction,
    claim: &Claim,
    payer: &str,
) -> Result<bool, Error> {
    let Some(account) = claim.mark.as_ref().and_then(|_| account(claim)) else { return Ok(false) };
    let note = Note::Posting(Name::of_all(&(payer, written_account(&account))));
    let own = Name::of_all(&claim.reference);
    match note.read::<Name>(transaction).await? {
        Some(first) => Ok(first != own),
        None => note.write(transaction, &own).map(|()| false),
    }
}
