//! Limits on what one party can make a replica hold, do or wait for.

use std::time::Duration;

use foldhash::HashMap;
use ledgerline_protocol::{Charter, Header, MemberId, Part, Party, Peer, Seat, ShardId, Timestamp};

/// One member's undecided bytes that involve any one other shard.
const UNDECIDED_BYTES: usize = 24 << 20;

/// What each of a part's keys and ranges takes in memory, however short it is on the wire.
const ITEM_BYTES: usize = 256;

/// What a transaction takes in memory beyond its part.
pub(crate) const TRANSACTION_BYTES: usize = 1 << 10;

/// What its author is charged for that while it is undecided.
const UNDECIDED_TRANSACTION_BYTES: usize = 2 * TRANSACTION_BYTES;

/// The room for all the parts in memory. No member may hold more of it than it leaves free.
const HELD_BYTES: usize = 480 << 20;

/// Twenty members that each take half of what is free leave nothing. So every member may hold its
/// equal share of this much whatever the others do.
const RESERVED_BYTES: usize = 240 << 20;

/// What it costs to pass one transaction on the way to those that a peer has asked for, in bytes of
/// reading. Anyone can make up aborted ones.
pub(crate) const PASSING_WORK_BYTES: usize = 256;

/// The bytes of reading that one party may ask for in a second, and at once.
const WORK_BYTES_PER_S: u64 = 160 << 20;
const WORK_BURST: Duration = Duration::from_millis(200);

/// Checking a part has a bucket of its own, so that a member which has read all that it may
/// can still commit. This much is free: it costs no more than the rest of a vote.
const FREE_CHECKING_BYTES: usize = 32 << 10;

/// Bad signatures that a party may have us verify in a second, and at once, before it goes unheard.
const FORGERIES_PER_S: u64 = 50;
const FORGERIES_BURST: Duration = Duration::from_secs(1);

/// Good signatures that a peer's messages may have us verify in a second, and at once. An honest
/// peer makes one in a tick, and repeats whatever matters.
const PEER_SIGNATURES_PER_S: u64 = 500;
const PEER_SIGNATURES_BURST: Duration = Duration::from_secs(1);

/// Signatures that a party's requests may add to batches in a second, and at once. A batch is verified
/// before anyone knows whether its signatures are needed. Beyond this only those that are get verified.
const BATCHED_PER_S: u64 = 2_000;
const BATCHED_BURST: Duration = Duration::from_secs(1);

/// Unknown headers whose abort a party may have us vote, ack or learn in a second, and at once. Replicas
/// get more, because they finish transactions for everyone.
const MEMBER_UNKNOWNS_PER_S: u64 = 200;
const REPLICA_UNKNOWNS_PER_S: u64 = 2_000;
const UNKNOWNS_BURST: Duration = Duration::from_secs(5);

/// A member is in debt when it owes this much of other members' time.
const DEBT_TOLERATED: Duration = Duration::from_millis(250);

/// The most that one stall costs, and the most that anyone owes beyond what is tolerated. A bad
/// network looks just like stalling, so one outage must bar no one, and several not for long.
const DEBT_PER_STALL: Duration = Duration::from_millis(100);

/// What a stall's cost is divided by unless its part was withheld: a busy machine stalls the honest too.
const BENEFIT_OF_DOUBT: u32 = 4;

/// A debt decays by one part in this many of the time that passes.
const DEBT_DECAY: u32 = 100;

/// Each prompt transaction repays this much more, at most once in every interval.
const REPAYMENT: Duration = Duration::from_millis(5);
const REPAYMENT_INTERVAL: Duration = Duration::from_millis(25);

/// A rate limit, kept as the time by which all that was spent will have been earned.
#[derive(Clone, Copy, Default)]
struct TokenBucket(Timestamp);

impl TokenBucket {
    fn is_open(self, now: Timestamp, burst: Duration) -> bool {
        self.0 <= now + burst
    }

    fn spend(&mut self, now: Timestamp, amount: u64, per_s: u64) {
        self.0 = self.0.max(now) + Duration::from_micros(amount * 1_000_000 / per_s);
    }

    /// Spends only if it is open, and says whether it was.
    fn spend_one(&mut self, now: Timestamp, per_s: u64, burst: Duration) -> bool {
        let open = self.is_open(now, burst);
        if open {
            self.spend(now, 1, per_s);
        }
        open
    }
}

#[derive(Default)]
struct Debt {
    owed: Duration,
    as_of: Timestamp,
    /// Stalls that overlap are charged once, so that one crash costs a member little.
    charged_through: Timestamp,
    repaid_at: Timestamp,
}

impl Debt {
    fn owed(&self, now: Timestamp) -> Duration {
        self.owed.saturating_sub(now.since(self.as_of) / DEBT_DECAY)
    }
}

/// What a peer's signed message is about. Each has its own bucket, so that a peer which is busy
/// with transactions is still heard on what keeps its lease and the seals going.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Topic {
    Position,
    Sealing,
    Transaction,
}

impl Topic {
    /// `None` for a message that holds no signature, or that is ignored unless we asked for it.
    pub fn of(message: &Peer) -> Option<Topic> {
        match message {
            Peer::Position(_) => Some(Topic::Position),
            Peer::Report(_) | Peer::Seal(_) => Some(Topic::Sealing),
            Peer::Outcome { .. } | Peer::Fallback { .. } | Peer::Propose { .. } => {
                Some(Topic::Transaction)
            }
            _ => None,
        }
    }
}

#[derive(Default)]
pub(crate) struct Quota {
    /// The weight of every part in memory, in all and by author.
    held_bytes: usize,
    held_by: HashMap<MemberId, usize>,
    undecided_bytes: HashMap<(MemberId, ShardId), usize>,
    work: HashMap<Party, TokenBucket>,
    checking: HashMap<MemberId, TokenBucket>,
    forgeries: HashMap<Party, TokenBucket>,
    signatures: HashMap<(Seat, Topic), TokenBucket>,
    batched: HashMap<Party, TokenBucket>,
    unknowns: HashMap<Party, TokenBucket>,
    debts: HashMap<MemberId, Debt>,
}

/// The shards whose health decides how long a transaction stays undecided here.
fn accounts(header: &Header, here: ShardId) -> impl Iterator<Item = (MemberId, ShardId)> + Clone {
    let alone = header.shards().len() == 1;
    let shards = header.shards().filter(move |shard| alone || *shard != here);
    shards.map(|shard| (header.author(), shard))
}

/// What a part counts for, in bytes. Even an empty one keeps a transaction in memory.
pub(crate) fn weight(part: &Part) -> usize {
    TRANSACTION_BYTES.max(part.bytes() + (part.items.len() + part.scans.len()) * ITEM_BYTES)
}

impl Quota {
    /// Charges an author for a part of this [`weight`], if there is room for it.
    pub fn charge(
        &mut self,
        charter: &Charter,
        header: &Header,
        here: ShardId,
        bytes: usize,
    ) -> bool {
        let own = self.held_by.get(&header.author()).unwrap_or(&0) + bytes;
        let free = HELD_BYTES.saturating_sub(self.held_bytes + bytes);
        let share = RESERVED_BYTES / charter.terms().members.len();
        let is_full = |account| self.undecided_bytes.get(&account) >= Some(&UNDECIDED_BYTES);
        if own > free.max(share) || accounts(header, here).any(is_full) {
            return false;
        }
        for account in accounts(header, here) {
            *self.undecided_bytes.entry(account).or_default() +=
                bytes + UNDECIDED_TRANSACTION_BYTES;
        }
        true
    }

    pub fn refund(&mut self, header: &Header, here: ShardId, bytes: usize) {
        for account in accounts(header, here) {
            *self.undecided_bytes.get_mut(&account).expect("it was charged") -=
                bytes + UNDECIDED_TRANSACTION_BYTES;
        }
    }

    /// A part has come into memory.
    pub fn hold(&mut self, header: &Header, bytes: usize) {
        self.held_bytes += bytes;
        *self.held_by.entry(header.author()).or_default() += bytes;
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub fn release(&mut self, header: &Header, bytes: usize) {
        self.held_bytes -= bytes;
        *self.held_by.get_mut(&header.author()).expect("it was held") -= bytes;
    }

    pub fn may_be_checked(&self, author: MemberId, now: Timestamp) -> bool {
        self.checking.get(&author).is_none_or(|bucket| bucket.is_open(now, WORK_BURST))
    }

    pub fn charge_checking(&mut self, author: MemberId, now: Timestamp, bytes: usize) {
        if bytes > FREE_CHECKING_BYTES {
            self.checking.entry(author).or_default().spend(now, bytes as u64, WORK_BYTES_PER_S);
        }
    }

    pub fn is_forging(&self, party: Party, now: Timestamp) -> bool {
        self.forgeries.get(&party).is_some_and(|bucket| !bucket.is_open(now, FORGERIES_BURST))
    }

    /// Whether a party has yet to make up for a forgery.
    pub fn has_forged(&self, party: Party, now: Timestamp) -> bool {
        self.forgeries.get(&party).is_some_and(|bucket| !bucket.is_open(now, Duration::ZERO))
    }

    pub fn charge_forgeries(&mut self, party: Party, now: Timestamp, forgeries: u64) {
        if forgeries > 0 {
            self.forgeries.entry(party).or_default().spend(now, forgeries, FORGERIES_PER_S);
        }
    }

    pub fn may_be_verified(&self, peer: Seat, topic: Topic, now: Timestamp) -> bool {
        self.signatures.get(&(peer, topic)).is_none_or(|it| it.is_open(now, PEER_SIGNATURES_BURST))
    }

    pub fn charge_signatures(&mut self, peer: Seat, topic: Topic, now: Timestamp, count: u64) {
        self.signatures.entry((peer, topic)).or_default().spend(now, count, PEER_SIGNATURES_PER_S);
    }

    /// Charges a party for a place in a batch of signatures, if it can pay.
    pub fn charge_batching(&mut self, party: Party, now: Timestamp) -> bool {
        self.batched.entry(party).or_default().spend_one(now, BATCHED_PER_S, BATCHED_BURST)
    }

    pub fn may_ask_for_work(&self, party: Party, now: Timestamp) -> bool {
        self.work.get(&party).is_none_or(|bucket| bucket.is_open(now, WORK_BURST))
    }

    pub fn spend_work(&mut self, party: Party, now: Timestamp, bytes: usize) {
        self.work.entry(party).or_default().spend(now, bytes as u64, WORK_BYTES_PER_S);
    }

    /// Charges a header that we have never seen to whoever asks about it, if it can pay.
    pub fn charge_unknown(&mut self, party: Party, now: Timestamp) -> bool {
        let per_s = match party {
            Party::Member(_) => MEMBER_UNKNOWNS_PER_S,
            Party::Replica(_) => REPLICA_UNKNOWNS_PER_S,
        };
        self.unknowns.entry(party).or_default().spend_one(now, per_s, UNKNOWNS_BURST)
    }

    pub fn is_in_debt(&self, member: MemberId, now: Timestamp) -> bool {
        self.debts.get(&member).is_some_and(|debt| debt.owed(now) > DEBT_TOLERATED)
    }

    /// Blames a member for a slow transaction that has been in others' way `since` some time.
    pub fn blame(&mut self, member: MemberId, since: Timestamp, withheld: bool, now: Timestamp) {
        let debt = self.debts.entry(member).or_default();
        let stalled = now.since(since.max(debt.charged_through)).min(DEBT_PER_STALL);
        let stalled = if withheld { stalled } else { stalled / BENEFIT_OF_DOUBT };
        let owed = (debt.owed(now) + stalled).min(DEBT_TOLERATED + DEBT_PER_STALL);
        (debt.owed, debt.as_of, debt.charged_through) = (owed, now, now);
    }

    /// Credits a member for a transaction that was decided promptly.
    pub fn repay(&mut self, member: MemberId, now: Timestamp) {
        let Some(debt) = self.debts.get_mut(&member) else { return };
        if now.since(debt.repaid_at) >= REPAYMENT_INTERVAL {
            debt.owed = debt.owed.saturating_sub(REPAYMENT);
            debt.repaid_at = now;
        }
    }

    pub fn forget_the_past(&mut self, now: Timestamp) {
        self.debts.retain(|_, debt| !debt.owed(now).is_zero());
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_samples::{charter, payment};

    use super::*;

    #[test]
    fn a_member_cannot_fill_memory_with_transactions_whose_parts_are_empty() {
        let (header, (shard, part)) = (payment().header, payment().parts.remove(0));
        let bytes = weight(&Part { items: Vec::new(), ..Part::clone(&part) });
        let (mut budgets, mut held) = (Quota::default(), 0);
        while budgets.charge(charter(), &header, shard, bytes) {
            budgets.hold(&header, bytes);
            budgets.refund(&header, shard, bytes);
            held += 1;
        }
        assert!(held * TRANSACTION_BYTES <= HELD_BYTES / 2, "{held}");
    }
}
