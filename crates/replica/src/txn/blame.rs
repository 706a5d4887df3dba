//! Working out whose fault it is that a transaction was slow.

use std::time::Duration;

use ledgerline_protocol::quorum::{OVERLAP, REPLICAS, VOUCH};
use ledgerline_protocol::{
    Address, Header, Party, Refusal, ReplicaId, Reply, Stamp, Subject, TransactionId,
};

use super::Transactions;
use super::entry::Pending;
use crate::context::Context;
use crate::io::Event;
use crate::policy::Offence;

/// In multiples of the usual time, when an author is blamed for keeping others waiting.
const BLAME_AFTER: u32 = 4;

/// A transaction that took this long was held up by a shard without its quorum, not by its author,
/// for replicas would have finished it.
const BEYOND_BLAME: Duration = Duration::from_secs(2);

/// Without the votes of so many of a shard's replicas, no one can commit a transaction. Fewer
/// that lack its part prove nothing: one may be lying, and an honest author passes one over.
const INDISPENSABLE: usize = REPLICAS - OVERLAP + 1;

/// What a replica has told our finisher about a transaction that it has not voted on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Testimony {
    /// It is waiting there for another member.
    Blocked,
    /// Its part has not come, although the grace is running.
    NoPart,
}

impl Testimony {
    fn in_reply(reply: &Reply) -> Option<(TransactionId, Testimony)> {
        match reply {
            Reply::Blocked { id, .. } => Some((*id, Testimony::Blocked)),
            Reply::Refused { subject: Subject::Transaction(id), refusal: Refusal::NotKept } => {
                Some((*id, Testimony::NoPart))
            }
            _ => None,
        }
    }
}

impl Pending {
    /// The most replicas of any one shard that have given this testimony.
    fn witnesses(&self, testimony: Testimony) -> usize {
        let witnesses = self.testimonies.iter().filter(|(_, said)| *said == testimony);
        let shards = witnesses.map(|(witness, _)| witness.shard);
        let count = |shard| shards.clone().filter(|other| *other == shard).count();
        shards.clone().map(count).max().unwrap_or(0)
    }
}

impl Transactions {
    pub(super) fn hear_testimony(&mut self, from: ReplicaId, reply: &Reply) {
        let Some((id, said)) = Testimony::in_reply(reply) else { return };
        if let Some(known) = self.finishers.stamp_of(id).and_then(|it| self.table.get_mut(&it))
            && known.header.touches(from.shard)
            && !known.pending.testimonies.contains(&(from, said))
        {
            known.pending.testimonies.push((from, said));
        }
    }

    /// Notes an author's word on its own transaction, whether or not the evidence is any good: it
    /// may be a liar that spoiled it.
    pub(super) fn hear_announcement(&mut self, cx: &mut Context, from: Address, header: &Header) {
        let (author, stamp) = (header.author(), header.stamp());
        if from.party() != Party::Member(author) {
            return;
        }
        match self.table.get_mut(&stamp) {
            Some(known) if known.announced => {}
            Some(known) => {
                known.announced = true;
                cx.policy.quarantine.announced(author, known.part.is_some());
                cx.policy.conduct.announced(author, stamp, cx.now);
            }
            None => {
                cx.policy.quarantine.announced(author, false);
                cx.policy.conduct.announced_unknown(author, stamp, cx.now);
            }
        }
    }

    /// Blames or credits the author of a transaction whose outcome we have just learned.
    pub(super) fn account_for_delay(&mut self, cx: &mut Context, stamp: Stamp) {
        let transaction = &self.table[&stamp];
        let pending = &transaction.pending;
        // Only a part that came from the author is certainly the author's doing.
        let (Some(prepared_at), Some(part), true) =
            (pending.prepared_at, &transaction.part, pending.charged)
        else {
            return;
        };
        let (author, took) = (transaction.header.author(), cx.now.since(prepared_at));
        if took > BEYOND_BLAME {
            return;
        }
        let lacking = pending.witnesses(Testimony::NoPart);
        let half_grace = cx.charter.timing().grace() / 2;
        let withheld = lacking >= INDISPENSABLE && took > half_grace;
        if withheld {
            cx.policy.conduct.strike(author, stamp, Offence::Withheld, prepared_at, cx.now);
        } else if !transaction.announced {
            cx.policy.conduct.strike(author, stamp, Offence::Deserted, prepared_at, cx.now);
        }
        if pending.blocking_since.is_some() && !transaction.announced {
            cx.policy.quarantine.deserted(part, cx.now);
        }

        let usual = cx.policy.latency.median();
        // Someone else may be holding it up in another shard, so that shard is heard first.
        let has_asked = pending.chased_at.is_some_and(|at| cx.now.since(at) >= usual);
        let excused = pending.witnesses(Testimony::Blocked) >= VOUCH;
        if took <= usual * BLAME_AFTER && !withheld {
            // A part that was kept from us until the last moment is quickly done with, too. But an
            // honest one may be stamped half of the grace early, and still has to get here.
            if prepared_at <= stamp.ts + half_grace * 3 / 2 {
                cx.policy.quota.repay(author, cx.now);
            }
        } else if let Some(since) =
            pending.blocking_since.filter(|_| withheld || has_asked && !excused)
        {
            cx.events.note(Event::Blamed);
            cx.policy.quota.blame(author, since, lacking >= INDISPENSABLE, cx.now);
            cx.policy.quarantine.held(part, cx.now);
        }
    }
}
