//! The empty records that refunds and links leave for mirrors and 835s. `traces.toml` has their tables.

use std::time::Duration;

use ledgerline_client::{
    Charter, Client, Key, KeyRange, Listing, Snapshot, Stamp, Transaction, limits,
};

use crate::{Cents, ClaimId, Error, HOSPITAL, Refunded};

pub use crate::model::tables::{require_of_refunds, trace_tables as tables};

/// Whether this version of the charter has their tables.
fn are_kept(charter: &Charter) -> bool {
    let tables = || charter.terms().tables.iter();
    [("refunded", "refund"), ("linked", "link")]
        .iter()
        .all(|(name, of)| tables().any(|it| it.name() == *name && it.consults.contains_key(*of)))
}

/// Whether their tables had come by the last moment that `snapshot` shows.
pub fn are_in(snapshot: &Snapshot) -> bool {
    are_kept(snapshot.client().charter().at(snapshot.as_of() - Duration::from_micros(1)))
}

pub(crate) fn leave(transaction: &Transaction, key: String) {
    let client = transaction.client();
    if are_kept(client.charter().at(client.now())) {
        transaction.create(key, "");
    }
}

/// The prefix of those of a claim's refunds.
pub(crate) fn of_refunds(claim: &ClaimId) -> String {
    claim.refund_key().as_str().replacen("refund", "refunded", 1) + "/"
}

/// Those that the refunds of a stored `claim` have left, with their writers.
pub async fn read_refunds(
    snapshot: &Snapshot,
    claim: &ClaimId,
) -> Result<Vec<(Key, Stamp)>, Error> {
    let (mut found, mut more) = (Vec::new(), are_in(snapshot));
    let mut range = KeyRange::prefix(of_refunds(claim));
    while more {
        let page = snapshot.read_range(range.clone(), limits::SCAN_ROWS).await?;
        found.extend(page.rows.into_iter().map(|row| (row.key, row.stamp)));
        (range.after, more) = (page.range.through, page.more);
    }
    Ok(found)
}

/// The total that a refund has made, by its trace.
pub(crate) fn total_of(trace: &Key) -> Option<Cents> {
    trace.as_str().rsplit('/').next()?.parse().ok()
}

/// Whether each of a claim's refunds has left one of those that are `found`. If one has not, it may have replaced any
/// number of others.
pub fn tell_of_all(found: &[(Key, Stamp)], refunded: &Refunded) -> bool {
    let mut totals = refunded.earlier.iter().map(|it| it.1).chain([refunded.total]);
    totals.all(|total| found.iter().any(|(key, _)| total_of(key) == Some(total)))
}

pub(crate) fn of_link(link: &Key) -> String {
    link.as_str().replacen("link", "linked", 1)
}

/// The link that has left this one, if a link has.
pub fn link_of(trace: &Key) -> Option<Key> {
    trace.as_str().strip_prefix("linked/").map(|rest| format!("link/{rest}").into())
}

/// Asks for those of the links on a hospital's claims, by their time.
pub fn of_links(client: &Client) -> Option<Listing> {
    (client.role() == Some(HOSPITAL)).then(|| Listing::new("linked.by_provider", [client.name()]))
}
