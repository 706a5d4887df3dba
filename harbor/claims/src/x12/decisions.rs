//! Finding what was paid, denied, refunded and voided in a period.
//!
//! Payments, rulings and voids are written once, and each is indexed by its two parties and its time.
//! So the work is that of the period alone, and every snapshot after it gives the same answer. A claim's refunds
//! are one record, which is indexed by the time of the last. So all those since the period began are read.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt, stream, try_join};
use ledgerline_client::{Listing, Snapshot};
use ledgerline_x12::Decision;

use crate::history::refunds::second_level;
use crate::model::days::to_the_second;
use crate::store::listing::contracts;
use crate::store::sealed::Renewed;
use crate::store::source::{find_dated, opened_lineage};
use crate::{
    Cents, Claim, ClaimId, ContractId, Dated, Error, Response, Ruling, Source, Version, refunds,
};

const PAGE: usize = 1_000;
const LISTINGS_AT_ONCE: usize = 8;
const READS_AT_ONCE: usize = 32;

/// The most refunds of one claim that an 835 tells apart. Each repeats the whole claim twice, and costs its hospital a cent.
const REFUNDS: usize = 16;

const DECISIONS: [Decision; 3] = [Decision::Processed, Decision::Denied, Decision::Reversal];

/// One advice that an 835 is to give of a claim.
#[derive(Clone, Copy)]
pub(super) struct Step {
    pub at: SystemTime,
    pub decision: Decision,
    /// What had been refunded in the state that it reports, or takes back.
    pub refunded: Cents,
}

/// Takes a step, once, with its claim and those that this has replaced, newest first.
type Keep<'a> = &'a (dyn Fn(&Version, &[Dated<Claim>], Step) + Sync);

pub(super) struct Period {
    times: Range<SystemTime>,
    sealed: Renewed,
}

impl Period {
    /// It must be over in `snapshot`.
    pub fn new(snapshot: &Snapshot, times: Range<SystemTime>) -> Period {
        Period { times, sealed: Renewed::new(snapshot.clone()) }
    }

    /// In no order. A claim that is approved has to wait until it is paid.
    pub async fn decisions(&self, only: Option<&str>, keep: Keep<'_>) -> Result<(), Error> {
        let client = self.sealed.snapshot().client().clone();
        let mut contracts = contracts(&client);
        contracts.retain(|it| is_party(only, it));
        let all = contracts
            .iter()
            .flat_map(|between| DECISIONS.map(|it| (self.listing(between, it), it)));
        let since = second_level(client.charter());
        let after = Some(to_the_second(self.times.start)).filter(|_| since < self.times.start);
        let refunds = (Listing { after, ..refunds(&client) }, Decision::Corrected);
        let all = all.chain((since < self.times.end).then_some(refunds));
        let found =
            stream::iter(all).map(|(listing, decision)| self.find(listing, decision, only, keep));
        found.buffer_unordered(LISTINGS_AT_ONCE).try_collect().await
    }

    async fn find(
        &self,
        mut listing: Listing,
        decision: Decision,
        only: Option<&str>,
        keep: Keep<'_>,
    ) -> Result<(), Error> {
        let mut seen = BTreeSet::new();
        loop {
            let page = self.sealed.take(&mut listing, PAGE).await?;
            let read = async |id| {
                let id = &id;
                self.sealed.read(|it| async move { self.keep(&it, id, decision, keep).await }).await
            };
            let (snapshot, mut ids) = (self.sealed.snapshot(), Vec::new());
            for listed in &page {
                ids.extend(ClaimId::from_stored(snapshot.vault(), &listed.key).await?);
            }
            // A newer snapshot lists a refund again if it has grown.
            ids.retain(|id| {
                decision != Decision::Corrected
                    || (is_party(only, &id.contract()) && seen.insert(id.claim_key()))
            });
            stream::iter(ids).map(read).buffer_unordered(READS_AT_ONCE).try_collect::<()>().await?;
            if page.len() < PAGE {
                return Ok(());
            }
        }
    }

    async fn keep(
        &self,
        snapshot: &Snapshot,
        id: &ClaimId,
        decision: Decision,
        keep: Keep<'_>,
    ) -> Result<(), Error> {
        let id = id.stored(snapshot.vault()).await?;
        if decision == Decision::Reversal && !was_advised(snapshot, &id).await? {
            return Ok(());
        }
        let version = Version::read(snapshot, id.clone()).await?;
        let steps = self.steps(snapshot, &id, &version, decision).await?;
        if steps.is_empty() {
            return Ok(());
        }
        version.require_remittable()?;
        let earlier = match version.claim.record.replaces {
            Some(_) => opened_lineage(snapshot, &id).await?.split_off(1),
            None => Vec::new(),
        };
        earlier.iter().try_for_each(|it| it.record.require_not_lost())?;
        steps.into_iter().for_each(|step| keep(&version, &earlier, step));
        Ok(())
    }

    /// Those of one kind that the stored claim `id` has in the period.
    async fn steps(
        &self,
        snapshot: &Snapshot,
        id: &ClaimId,
        version: &Version,
        decision: Decision,
    ) -> Result<Vec<Step>, Error> {
        let Version { response, payment, refund, void, .. } = version;
        let since = second_level(snapshot.client().charter());
        let refund = refund.as_ref().filter(|_| void.as_ref().is_none_or(|void| since <= void.at));
        let (at, refunded) = match (decision, refund) {
            (Decision::Processed, _) => (payment.as_ref().map(|it| it.at), 0),
            (Decision::Denied, _) => (response.as_ref().map(|it| it.at), 0),
            (Decision::Reversal, _) => {
                (void.as_ref().map(|it| it.at), refund.map_or(0, |it| it.record.total))
            }
            (Decision::Corrected, None) => (None, 0),
            (Decision::Corrected, Some(_)) => {
                return Ok(corrections(&version.refunds(snapshot, id).await?, &self.times));
            }
        };
        let at = at.filter(|at| self.times.contains(at));
        Ok(Vec::from_iter(at.map(|at| Step { at, decision, refunded })))
    }

    /// An index has whole seconds, so this may list a little more than the period.
    fn listing(&self, ContractId { payer, provider }: &ContractId, decision: Decision) -> Listing {
        let listing = match decision {
            Decision::Processed | Decision::Corrected => {
                Listing::new("payment.between", [payer, provider])
            }
            Decision::Denied => Listing::new("response.between", [payer, provider, "denied"]),
            Decision::Reversal => Listing::new("void.between", [payer, provider]),
        };
        let through = Some(to_the_second(self.times.end + Duration::from_secs(1)));
        Listing { after: Some(to_the_second(self.times.start)), through, ..listing }
    }
}

fn is_party(only: Option<&str>, between: &ContractId) -> bool {
    only.is_none_or(|only| only == between.payer || only == between.provider)
}

/// A hospital can void any number of claims, of any size. Only the insurer's records are read of those.
async fn was_advised(snapshot: &Snapshot, id: &ClaimId) -> Result<bool, Error> {
    let (payment, response) = try_join!(
        snapshot.dated(id.payment_key()),
        find_dated::<Response>(snapshot, id.response_key())
    )?;
    Ok(payment.is_some() || response.is_some_and(|it| it.record.ruling() == Ruling::Denied))
}

/// Each refund reverses the advice before it and gives a new one, so a claim's advices add up to what it has paid.
fn corrections(refunds: &[Dated<Cents>], times: &Range<SystemTime>) -> Vec<Step> {
    let by = |time| refunds.partition_point(|it| it.at < time);
    let (earlier, own) = refunds[..by(times.end)].split_at(by(times.start.min(times.end)));
    let Some((last, others)) = own.split_last() else { return Vec::new() };
    let (mut steps, mut before) = (Vec::new(), earlier.last().map_or(0, |it| it.record));
    for &Dated { at, record } in others.iter().take(REFUNDS - 1).chain([last]) {
        let both = [(Decision::Reversal, before), (Decision::Corrected, record)];
        steps.extend(both.map(|(decision, refunded)| Step { at, decision, refunded }));
        before = record;
    }
    steps
}
