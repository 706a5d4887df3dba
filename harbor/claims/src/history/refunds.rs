//! When each of a payment's refunds was made.
//!
//! Only the ledger's own stamps count. The rules let a trace, like the refunds' record, be written only once that much
//! has been refunded. So what had been refunded at any moment is the greatest total that had been stamped by then, and
//! nothing that is written later can change that.

use std::time::SystemTime;

use ledgerline_client::{Charter, Client, Level, Snapshot, Timestamp, Transaction};

use crate::model::days::micros;
use crate::store::notes::{Note, Pointer};
use crate::store::{origin, traces};
use crate::{Cents, ClaimId, Dated, Error, Refunded, Version};

/// From when no build runs that lacks this `level`.
pub(crate) fn level_since(charter: &Charter, level: Level) -> SystemTime {
    let first = charter.chain().take_while(|it| it.level() >= level).last();
    first.map_or(Timestamp(u64::MAX), Charter::begins).date()
}

/// From when no 835 is written, and no refund made, by a build that leaves refunds out of 835s. Those that were made
/// before count as one, of this moment.
pub(crate) fn second_level(charter: &Charter) -> SystemTime {
    level_since(charter, Level::SECOND)
}

impl Dated<Refunded> {
    /// What the next refund has as its `earlier`. If this one `is_unsaved`, it has no time yet, and the refund after the
    /// next fills that in.
    pub(crate) fn history(self, is_unsaved: bool) -> Vec<(u64, Cents)> {
        let at = if is_unsaved { u64::MAX } else { micros(self.at) };
        let all = self.record.earlier.into_iter().chain([(u64::MAX, self.record.total)]);
        all.map(|(micros, total)| (micros.min(at), total)).collect()
    }
}

/// Notes a refund that other software has left `untraced`, and that its next one would replace. A later 835 could not
/// tell then how much has been reported. Gives those that this member has noted before.
async fn note(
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
    /// The total after each of its refunds, in order. `id` is its stored one.
    pub(crate) async fn refunds(
        &self,
        snapshot: &Snapshot,
        id: &ClaimId,
    ) -> Result<Vec<Dated<Cents>>, Error> {
        let Some((last, payment)) = self.refund.as_ref().zip(self.payment.as_ref()) else {
            return Ok(Vec::new());
        };
        let (client, last) = (snapshot.client(), (micros(last.at), last.record.total));
        let traces = traces::read_refunds(snapshot, id).await?;
        let mut stamped = Vec::from_iter(
            traces.into_iter().filter_map(|(key, it)| Some((it.ts.0, traces::total_of(&key)?))),
        );
        let untraced = (!stamped.contains(&last)).then_some(last);
        let noted = Box::pin(note(client, id, untraced)).await?;
        // A note that has been loaded may be of a refund that was lost.
        stamped.extend(noted.into_iter().filter(|it| it.0 >= client.charter().terms().founded.0));
        stamped.retain(|it| it.1 <= last.1);
        stamped.push(last);

        // Records are loaded in any order.
        let loaded = origin::loaded_before(client.charter());
        let dated = stamped.into_iter().map(|(micros, total)| match Timestamp(micros).date() {
            at if at < loaded => (payment.at, total),
            at => (at, total),
        });
        Ok(rises(dated.collect(), second_level(client.charter())))
    }
}

/// Those of the `stamped` totals that exceed all before them.
fn rises(mut stamped: Vec<(SystemTime, Cents)>, second_level: SystemTime) -> Vec<Dated<Cents>> {
    let early = stamped.extract_if(.., |it| it.0 < second_level).map(|it| it.1).max();
    stamped.extend(early.map(|total| (second_level, total)));
    stamped.sort_unstable();
    let mut all = Vec::<Dated<Cents>>::new();
    for (at, total) in stamped {
        if total > all.last().map_or(0, |it| it.record) {
            all.push(Dated { at, record: total });
        }
    }
    all
}
