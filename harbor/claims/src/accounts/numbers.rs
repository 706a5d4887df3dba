//! The number under which an 835 reports a claim, and by which its hospital posts the money.
//!
//! Two billing systems may have one number for two claims, which may be paid in different periods. So whose a number is
//! gets settled when a claim comes: the first keeps it, and any other goes by the ledger's number for good.

use ledgerline_client::Transaction;
use ledgerline_x12::written_account;

use crate::documents::fhir;
use crate::store::notes::{Name, Note};
use crate::{Claim, Dated, Error};

/// What the billing system calls a claim, if `CLP01` has room for it. Cut short, it could be another's.
pub(crate) fn account(claim: &Claim) -> Option<String> {
    number(claim).filter(|_| !claim.is_namesake)
}

/// The same, whether or not another claim has had it first.
fn number(claim: &Claim) -> Option<String> {
    let reference = claim.reference.as_deref()?;
    let account = match fhir::without_system(reference, &claim.document) {
        Some(value) => Some(value).filter(|value| ledgerline_x12::is_plain(value))?,
        None => reference,
    };
    (account.chars().count() <= ledgerline_x12::ACCOUNT_CHARACTERS).then(|| account.into())
}

/// The number by which a claim is known among its hospital's claims to one insurer.
///
/// To spare it a key, a typed claim takes no part unless the number differs from its reference, or has a space, as one
/// that differs does.
pub(crate) fn posted_number(claim: &Claim) -> Option<String> {
    let account = written_account(&account(claim)?);
    let is_plain = claim.reference.as_ref() == Some(&account) && !account.contains(' ');
    (claim.mark.is_some() || !is_plain).then_some(account)
}

/// Whether a `claim` has the number of a reference that none of its `earlier` versions had. If no one has that number,
/// it is now its own.
pub(crate) async fn is_namesake(
    transaction: &Transaction,
    claim: &Claim,
    earlier: &[Dated<Claim>],
    payer: &str,
) -> Result<bool, Error> {
    let Some(account) = posted_number(claim) else { return Ok(false) };
    let note = Note::Posting(Name::of_all(&(payer, account)));
    let name = |it: &Claim| Name::of_all(&it.reference);
    match note.read::<Name>(transaction).await? {
        Some(first) => {
            Ok(first != name(claim) && earlier.iter().all(|it| first != name(&it.record)))
        }
        None => note.write(transaction, &name(claim)).map(|()| false),
    }
}
