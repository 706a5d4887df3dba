//! An offer or an enrolment that states no first day starts today. If it stands for one that was lost with a shard, that
//! is the wrong day, and only its insurer knows the right one.

use std::time::SystemTime;

use ledgerline_client::Transaction;

use crate::Error;
use crate::plans::counting::DEDUCTIBLES;
use crate::store::origin;

/// Refuses to start something today while it may be a lost one: from a reload until the insurer's upgrade, which is
/// the last step of that, and for as long as the record that it `follows` is the loaded one.
pub(super) async fn require_not_redone(
    transaction: &Transaction,
    what: &str,
    follows: Option<SystemTime>,
) -> Result<(), Error> {
    let Some(reload) = origin::reloaded_at(transaction.client().charter()) else { return Ok(()) };
    if follows.is_none_or(|at| at >= reload) {
        match DEDUCTIBLES.require(transaction).await {
            Err(Error::NotUpgraded) => {}
            other => return other,
        }
    }
    Err(Error::Flawed(format!(
        "this {what} may stand for one that was lost before the reload, so it must state its first day (`from`): \
         the day on which the lost one was made, or else today"
    )))
}
