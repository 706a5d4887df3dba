//! Working out whose fault it is that a transaction was slow. Section 5 of the protocol.

use std::time::Duration;

use ledgerline_protocol::quorum::{OVERLAP, REPLICAS, VOUCH};
use ledgerline_protocol::{
    Address, Header, Party, Refusal, ReplicaId, Reply, Stamp, Subject, TransactionId,
};

use crate::conduct::Offence;
use crate::transaction::Pending;
use crate::{Event, Replica, Store};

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
pub(crate) enum Testimony {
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

impl<S: Store> Replica<S> {
    pub(crate) fn hear_testimony(&mut self, from: ReplicaId, reply: &Reply) {
        let Some((id, said)) = Testimony::in_reply(reply) else { return };
        if let Some(known) =
            self.finishing.stamp_of(id).and_then(|it| self.transactions.get_mut(&it))
            && known.header.touches(from.shard)
            && !known.pending.testimonies.contains(&(from, said))
        {
            known.pending.testimonies.push((from, said));
        }
    }

    /// Notes an author's word on its own transaction, whether or not the evidence is any good: it
    /// may be a liar that spoiled it.
    pub(crate) fn hear_announcement(&mut self, from: Address, header: &Header) {
        let (author, stamp) = (header.author(), header.stamp());
        if from.party() != Party::Member(author) {
            return;
        }
        match self.transactions.get_mut(&stamp) {
            Some(known) if known.announced => {}
            Some(known) => {
                known.announced = true;
                self.sore_keys.announced(author, known.part.is_some());
                self.conduct.announced(author, stamp, self.now);
            }
            None => {
                self.sore_keys.announced(author, false);
                self.conduct.announced_unknown(author, stamp, self.now);
            }
        }
    }

    /// Blames or credits the author of a transaction whose outcome we have just learned.
    pub(crate) fn account_for_delay(&mut self, stamp: Stamp) {
        let transaction = &self.transactions[&stamp];
        let pending = &transaction.pending;
        // Only a part that came from the author is certainly the author's doing.
        let (Some(prepared_at), Some(part), true) =
            (pending.prepared_at, &transaction.part, pending.charged)
        else {
            return;
        };
        let (author, took) = (transaction.header.author(), self.now.since(prepared_at));
        if took > BEYOND_BLAME {
            return;
        }
        let lacking = pending.witnesses(Testimony::NoPart);
        let half_grace = self.charter.timing().grace() / 2;
        let withheld = lacking >= INDISPENSABLE && took > half_grace;
        if withheld {
            self.conduct.strike(author, stamp, Offence::Withheld, prepared_at, self.now);
        } else if !transaction.announced {
            self.conduct.strike(author, stamp, Offence::Deserted, prepared_at, self.now);
        }
        if pending.blocking_since.is_some() && !transaction.announced {
            self.sore_keys.deserted(part, self.now);
        }

        let usual = self.finishing.usual();
        // Someone else may be holding it up in another shard, so that shard is heard first.
        let has_asked = pending.chased_at.is_some_and(|at| self.now.since(at) >= usual);
        let excused = pending.witnesses(Testimony::Blocked) >= VOUCH;
        if took <= usual * BLAME_AFTER && !withheld {
            // A part that was kept from us until the last moment is quickly done with, too. But an
            // honest one may be stamped half of the grace early, and still has to get here.
            if prepared_at <= stamp.ts + half_grace * 3 / 2 {
                self.budgets.repay(author, self.now);
            }
        } else if let Some(since) =
            pending.blocking_since.filter(|_| withheld || has_asked && !excused)
        {
            self.events.note(Event::Blamed);
            self.budgets.blame(author, since, lacking >= INDISPENSABLE, self.now);
            self.sore_keys.held(part, self.now);
        }
    }
}
