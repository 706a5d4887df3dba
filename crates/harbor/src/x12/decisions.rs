//! Finding what was paid, denied and voided in a period.
//!
//! Payments, rulings and voids are written once, and each is indexed by its two parties and its time.
//! So the work is that of the period alone, and every snapshot after it gives the same answer.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt, stream, try_join};
use ledgerline_client::{Listing, Snapshot};
use ledgerline_x12::Decision;

use crate::listing::contracts;
use crate::sealed::Renewed;
use crate::story::find;
use crate::{ClaimId, ContractId, Error, Response, Ruling, Source, Version};

const PAGE: usize = 1_000;
const LISTINGS_AT_ONCE: usize = 8;
const READS_AT_ONCE: usize = 32;

const DECISIONS: [Decision; 3] = [Decision::Processed, Decision::Denied, Decision::Reversal];

/// Makes what is to be kept of a decision, from its claim and its time.
type Keep<'a, T> = &'a (dyn Fn(&Version, Decision, SystemTime) -> T + Sync);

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
    pub async fn decisions<T>(
        &self,
        only: Option<&str>,
        keep: Keep<'_, T>,
    ) -> Result<Vec<T>, Error> {
        let mut contracts = contracts(self.sealed.snapshot().client());
        contracts.retain(|it| only.is_none_or(|only| only == it.payer || only == it.provider));
        let all = contracts.iter().flat_map(|between| DECISIONS.map(|it| (between, it)));
        let found = stream::iter(all).map(|(between, decision)| self.find(between, decision, keep));
        found.buffer_unordered(LISTINGS_AT_ONCE).try_concat().await
    }

    async fn find<T>(
        &self,
        between: &ContractId,
        decision: Decision,
        keep: Keep<'_, T>,
    ) -> Result<Vec<T>, Error> {
        let (mut found, mut listing) = (Vec::new(), self.listing(between, decision));
        loop {
            let page = self.sealed.take(&mut listing, PAGE).await?;
            let read = async |id| {
                let id = &id;
                let decided =
                    self.sealed.read(|it| async move { decided(&it, id, decision).await });
                let decided = decided.await?.filter(|(_, at)| self.times.contains(at));
                decided.iter().try_for_each(|(version, _)| version.require_remittable())?;
                Ok::<_, Error>(Vec::from_iter(decided.map(|(it, at)| keep(&it, decision, at))))
            };
            let (snapshot, mut ids) = (self.sealed.snapshot(), Vec::new());
            for listed in &page {
                ids.extend(ClaimId::from_stored(snapshot.vault(), &listed.key).await?);
            }
            found.extend(
                stream::iter(ids).map(read).buffer_unordered(READS_AT_ONCE).try_concat().await?,
            );
            if page.len() < PAGE {
                return Ok(found);
            }
        }
    }

    /// An index has whole seconds, so this may list a little more than the period.
    fn listing(&self, ContractId { payer, provider }: &ContractId, decision: Decision) -> Listing {
        let listing = match decision {
            Decision::Processed => Listing::new("payment.between", [payer, provider]),
            Decision::Denied => Listing::new("response.between", [payer, provider, "denied"]),
            Decision::Reversal => Listing::new("void.between", [payer, provider]),
        };
        let bound = |time| Some(humantime::format_rfc3339_seconds(time).to_string());
        let through = bound(self.times.end + Duration::from_secs(1));
        Listing { after: bound(self.times.start), through, ..listing }
    }
}

/// The claim and the time of the decision, unless it is the void of a claim that is in no 835.
async fn decided(
    snapshot: &Snapshot,
    id: &ClaimId,
    decision: Decision,
) -> Result<Option<(Version, SystemTime)>, Error> {
    let id = id.stored(snapshot.vault()).await?;
    // A hospital can void any number of claims, of any size. Only the insurer's records are read of those.
    if decision == Decision::Reversal {
        let (payment, response) = try_join!(
            snapshot.dated(id.payment_key()),
            find::<Response>(snapshot, id.response_key()),
        )?;
        if payment.is_none() && response.is_none_or(|it| it.record.ruling() != Ruling::Denied) {
            return Ok(None);
        }
    }
    let version = Version::read(snapshot, id.clone()).await?;
    let at = match decision {
        Decision::Processed => version.payment.as_ref().map(|it| it.at),
        Decision::Denied => version.response.as_ref().map(|it| it.at),
        Decision::Reversal => version.void.as_ref().map(|it| it.at),
    };
    Ok(at.map(|at| (version, at)))
}
