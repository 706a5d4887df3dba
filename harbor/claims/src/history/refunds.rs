//! When each of a payment's refunds was made.

use std::time::{Duration, SystemTime};

use ledgerline_client::{Charter, Client, Level, Snapshot, Timestamp, Transaction};

use crate::model::days::micros;
use crate::store::notes::{Note, Pointer};
use crate::store::traces;
use crate::{Cents, ClaimId, Dated, Error, Refunded, Version};

/// From when no 835 is written, and no refund made, by a build that leaves refunds out of 835s. Those that were made
/// before count as of this moment.
pub(crate) fn second_level(charter: &Charter) -> SystemTime {
    let first = charter.chain().take_while(|it| it.level() >= Level::SECOND).last();
    first.map_or(Timestamp(u64::MAX), Charter::begins).date()
}

impl Dated<Refunded> {
    /// Adds the earlier refunds of the stored claim `id` that its body leaves out. Those from before level 2 are
    /// reported at one time, so it does not tell them apart.
    pub(crate) async fn recall(&mut self, snapshot: &Snapshot, id: &ClaimId) -> Result<(), Error> {
        let traces = traces::read_refunds(snapshot, id).await?;
        let mut known = Vec::from_iter(
            traces.iter().filter_map(|(key, it)| Some((it.ts.0, traces::total_of(key)?))),
        );
        let last = (micros(self.at), self.record.total);
        let untraced = known.iter().all(|it| it.1 != last.1).then_some(last);
        known.extend(Box::pin(note(snapshot.client(), id, untraced)).await?);
        known.retain(|_| self.at >= second_level(snapshot.client().charter()));
        self.record.earlier.extend(known);
        self.record.earlier.sort_by_key(|(_, total)| *total);
        Ok(())
    }

    /// What the next refund has as its `earlier`.
    pub(crate) fn history(self) -> Vec<(u64, Cents)> {
        let at = micros(self.at);
        let all = self.record.earlier.into_iter().chain([(u64::MAX, self.record.total)]);
        // One that shared its transaction with the last could not know its time.
        all.map(|(micros, total)| (micros.min(at), total)).collect()
    }
}

/// Notes a refund that other software has left `untraced`, and that its next one would replace. A later 835 could not
/// tell then how much has been reported. Gives those that this member has noted before.
pub(crate) async fn note(
    client: &Client,
    id: &ClaimId,
    untraced: Option<(u64, Cents)>,
) -> Result<Vec<(u64, Cents)>, Error> {
    let numbered = |number: usize| Note::Refund(Pointer::to(id), number as u32);
    let work = |transaction: Transaction| async move {
        let mut noted = Vec::new();
        while let Some(next) = numbered(noted.len()).read(&transaction).await? {
            noted.push(next);
        }
        if let Some(new) = untraced.filter(|it| !noted.contains(it)) {
            numbered(noted.len()).write(&transaction, &new)?;
        }
        Ok(noted)
    };
    match client.transact(work).await {
        // A member that has been expelled, or has lost the key of its notes, is still owed its 835.
        Err(Error::Locked(_) | Error::Ledger(ledgerline_client::Error::Denied(_))) => {
            Ok(Vec::new())
        }
        saved => Ok(saved?.value),
    }
}

impl Version {
    /// The total after each of its refunds. All lie between its payment and the last, even if those have been loaded.
    pub(crate) fn refunds(&self) -> Vec<Dated<Cents>> {
        let Some((last, payment)) = self.refund.as_ref().zip(self.payment.as_ref()) else {
            return Vec::new();
        };
        let mut all = Vec::<Dated<Cents>>::new();
        for &(micros, total) in &last.record.earlier {
            let at = SystemTime::UNIX_EPOCH + Duration::from_micros(micros);
            let (since, before) = all.last().map_or((payment.at, 0), |it| (it.at, it.record));
            if before < total && total < last.record.total {
                all.push(Dated { at: at.max(since).min(last.at), record: total });
            }
        }
        all.push(Dated { at: last.at, record: last.record.total });
        all
    }
}
