//! The ledger's side of a control total. It comes from other indexes and records than those that the run went by.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use futures::future::try_join_all;
use ledgerline_client::{Client, Entry, Listing, Stamp};

use super::forms::{Sum, Task, Total};
use crate::model::days::to_the_second;
use crate::store::listing::contracts;
use crate::store::sealed::Renewed;
use crate::{Cents, ContractId, Error, Payment, Record, Response, snapshot_after};

const PAGE: usize = 10_000;
const LISTINGS_AT_ONCE: usize = 32;

/// Who wrote a response, and what the insurer owes by it.
pub(super) fn ruled(entry: Entry) -> Option<(Stamp, Cents)> {
    let Entry::Record { stamp, value } = entry else { return None };
    Some((stamp, Response::from_value(&value)?.ruling().amounts()[0]))
}

fn paid(entry: Entry) -> Option<(Stamp, Cents)> {
    let Entry::Record { stamp, value } = entry else { return None };
    Some((stamp, Payment::from_value(&value)?.amount))
}

/// The `period` is of whole seconds, and holds all of the run's `stamps`.
pub(super) async fn complete(
    client: &Client,
    task: Task,
    period: Range<SystemTime>,
    stamps: &BTreeSet<Stamp>,
    mut total: Total,
) -> Result<Total, Error> {
    [total.since, total.before] = [period.start, period.end].map(to_the_second);
    let mut listings = Vec::new();
    for ContractId { payer, provider } in &contracts(client) {
        let rulings = ["approved", "denied"]
            .map(|it| Listing::new("response.between", [payer, provider, it]));
        match task {
            Task::Adjudicate => listings.extend(rulings),
            Task::Pay => listings.push(Listing::new("payment.between", [payer, provider])),
        }
    }
    for listing in &mut listings {
        (listing.after, listing.through) = (Some(total.since.clone()), Some(total.before.clone()));
    }
    let sealed = Arc::new(Renewed::new(snapshot_after(client, period.end).await?));
    let (read, mut own) = (if task == Task::Pay { paid } else { ruled }, Sum::default());
    while !listings.is_empty() {
        let mut some = listings.split_off(listings.len().saturating_sub(LISTINGS_AT_ONCE));
        let pages = try_join_all(some.iter_mut().map(|it| sealed.take(it, PAGE))).await?;
        let keys = Vec::from_iter(pages.iter().flatten().map(|row| row.key.clone()));
        for (stamp, cents) in sealed.each(keys, read).await?.into_iter().flatten() {
            total.ledger.add(cents);
            if stamps.contains(&stamp) { own.add(cents) } else { total.others.add(cents) }
        }
        let full = some.into_iter().zip(pages).filter(|(_, page)| page.len() == PAGE);
        listings.extend(full.map(|(listing, _)| listing));
    }
    Ok(Total { agrees: own == total.saved, ..total })
}
