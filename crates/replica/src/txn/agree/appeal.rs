//! Appeals: breaking a split of 3 commit votes against 1 abort, by a late vote.
//!
//! If the missing votes never come, the three are honest, so nothing that invalidates the transaction
//! can commit. Whatever holds its keys at the other replicas gets their three abort votes, and goes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::lists::WRITERS;
use ledgerline_protocol::quorum::VOUCH;
use ledgerline_protocol::{
    Access, Address, Appeal, Appealed, Header, Part, Party, Peer, Refusal, ReplicaId, Scan, Stamp,
    Timestamp,
};

use crate::context::Context;
use crate::io::{BySeat, Event, Timer};
use crate::safety::txn_state::Fact;
use crate::safety::vote_rules::{self, LateRuling, Lock, Obstacle};
use crate::state::{Handle, Locks, Reach};
use crate::txn::Transactions;
use crate::txn::resolve::reject_evidence;
use crate::txn::table::entry::{Askers, add_asker};
use crate::txn::vote::freshness;

/// How long they are given to arrive, and how often they are asked for.
const WRITERS_AWAITED_FOR: Duration = Duration::from_millis(20);
const WRITERS_ASKED_EVERY: Duration = Duration::from_millis(200);

/// How soon a scan that was cut short is made again, with twice the reach.
const SCANNED_EVERY: Duration = Duration::from_millis(200);

/// How often a dear late vote looks whether such votes may have more of the time.
const RATION_TRIED_EVERY: Duration = Duration::from_millis(50);

/// The appeals of undecided transactions. None is durable, since whoever needs one repeats it.
#[derive(Default)]
pub(crate) struct Appeals {
    open: BTreeMap<Stamp, Case>,
    /// Their keys, whether or not we have voted commit. Nothing that conflicts gets a commit vote.
    keys: Locks,
}

struct Case {
    voters: Appealed,
    askers: Askers,
    /// When we act on it, which is settled once we have its part.
    heeded_at: Option<Timestamp>,
    /// Its entry in `keys`, once we have its part.
    entry: Option<(Arc<Part>, Handle)>,
    /// The peers that we have asked for the writers of what it read, and from where on.
    asked_before: BySeat<Option<Stamp>>,
    ask_at: Timestamp,
    /// Those in each peer's last answer that were news to us.
    named_by: BySeat<BTreeSet<Stamp>>,
    /// How far our next scans for it may go, and when.
    reach: Reach,
    scan_at: Timestamp,
    /// It has been found to read more than is left to a late vote while dear ones have had their share.
    is_dear: bool,
    /// A commit has overtaken it, so it will never get our late vote.
    is_hopeless: bool,
}

impl Appeals {
    pub fn has(&self, stamp: Stamp) -> bool {
        self.open.contains_key(&stamp)
    }

    /// An appealed transaction that this one conflicts with.
    pub fn rival_of(&self, stamp: Stamp, part: &Part) -> Option<Stamp> {
        let obstacle = (!self.open.is_empty()).then(|| self.keys.obstacle(stamp, part))??;
        let (Obstacle::Earlier(rival) | Obstacle::Later(rival)) = obstacle;
        Some(rival)
    }

    /// Whether all the appeals in this one's way are of readers that come before it.
    pub fn are_of_earlier_readers(&self, stamp: Stamp, part: &Part) -> bool {
        let mut are_all = true;
        self.keys.conflicts(part, |rival, access, _| {
            are_all &= rival < stamp && access == Access::Read;
        });
        are_all
    }

    pub fn count_locks(&self, part: &Part) -> usize {
        self.keys.count(part)
    }

    /// See [`Locks::crowd`].
    pub fn crowd(&self, scans: &[Scan], reach: Reach) -> bool {
        !self.open.is_empty() && self.keys.crowd(scans, reach)
    }

    pub fn end(&mut self, stamp: Stamp) {
        if let Some(Case { entry: Some((part, mut handle)), .. }) = self.open.remove(&stamp) {
            self.keys.change(stamp, &part, &mut handle, Lock::Prepared, Lock::None);
            self.keys.rest();
        }
    }
}

/// An old appeal may be one of a stock, of readers that have long been aborted. Each would keep a write out
/// until we had asked our peers. So where a key is reserved against it, we ask first.
fn time_to_heed(cx: &mut Context, header: &Header, part: &Part) -> Timestamp {
    let is_old = cx.clock >= cx.policy.waits_until(header);
    if is_old && cx.policy.reservations(cx.now).bar(part) {
        cx.now + cx.policy.look()
    } else {
        cx.now
    }
}

impl Transactions {
    pub fn on_appeal(
        &mut self,
        cx: &mut Context,
        from: Address,
        header: &Header,
        appeal: &Appeal,
    ) -> Result<(), Refusal> {
        // Or a liar's abort vote would let anyone abort whatever waits for a prompt transaction.
        if from.party() != Party::Member(header.author()) && !cx.is_past_grace(header) {
            return Err(Refusal::WithinGrace);
        }
        let stamp = header.stamp();
        let known = self.load(cx, stamp);
        if known.is_some_and(|it| it.state.outcome().is_some() || it.state.has_late_vote()) {
            self.answer_with_vote(cx, from, header);
            return Ok(());
        }
        let voters = match self.appeals.open.get(&stamp).filter(|it| it.voters.covers(appeal)) {
            Some(case) => Ok(case.voters.clone()),
            None => appeal.verify(header, cx.me.shard, &mut cx.verifier),
        };
        let voters = voters.map_err(|_| reject_evidence(cx, from))?;
        self.load_or_add(cx, header);
        let case = self.appeals.open.entry(stamp).or_insert_with(|| {
            cx.events.note(Event::Appealed);
            let (askers, entry, asked_before, ask_at, scan_at, is_hopeless) = Default::default();
            let (voters, reach) = (voters.clone(), Reach::USUAL);
            let (heeded_at, named_by, is_dear) = Default::default();
            Case {
                voters,
                askers,
                heeded_at,
                entry,
                asked_before,
                ask_at,
                named_by,
                reach,
                scan_at,
                is_dear,
                is_hopeless,
            }
        });
        case.voters.join(&voters);
        add_asker(&mut case.askers, from, header);
        self.due.insert(stamp);
        Ok(())
    }

    /// A peer cannot vote late without the commits that a transaction has read, and we hold it.
    pub fn on_want_writers(&self, cx: &mut Context, peer: ReplicaId, stamp: Stamp, before: Stamp) {
        let held = self.table.get(&stamp).filter(|it| it.lock == Lock::Prepared);
        if let Some(part) = held.and_then(|it| it.part.as_ref())
            && cx.may_ask_for_work(Party::Replica(peer))
        {
            let writers =
                cx.ledger.writers(part).range(..before).rev().take(WRITERS).copied().collect();
            cx.spend_work(Party::Replica(peer), cx.ledger.take_work_bytes());
            cx.effects.tell(peer, Peer::Writers { stamp, writers });
        }
    }

    /// The peer may have made them up, and a fetch is dozens of messages. So it takes the word of two, except
    /// for the latest, without which a lone witness might never be asked for more.
    pub fn on_writers(
        &mut self,
        cx: &mut Context,
        peer: ReplicaId,
        stamp: Stamp,
        writers: Vec<Stamp>,
    ) {
        let case = self.appeals.open.get_mut(&stamp);
        let Some(before) = case.and_then(|case| case.asked_before[peer.seat].take()) else {
            return;
        };
        let is_known = |writer: &Stamp| self.table.get(writer).is_some_and(|it| it.is_committed());
        let (known, news): (BTreeSet<Stamp>, BTreeSet<Stamp>) = (writers.into_iter().take(WRITERS))
            .filter(|writer| *writer < before && cx.epoch_of(*writer) > cx.sealed())
            .partition(|writer| is_known(writer) || self.is_spilled_commit(cx, *writer));
        if let Some(earliest) = known.first().filter(|_| known.len() == WRITERS) {
            self.ask_for_writers(cx, peer, stamp, *earliest);
        }
        let named_by = &mut self.appeals.open.get_mut(&stamp).expect("just read").named_by;
        named_by[peer.seat] = news;
        let (news, peers) = (&named_by[peer.seat], Vec::from_iter(cx.me.peers()));
        let is_vouched =
            |it: &&Stamp| peers.iter().filter(|by| named_by[by.seat].contains(it)).count() >= VOUCH;
        let wanted = Vec::from_iter(news.iter().filter(is_vouched).chain(news.last()).copied());
        wanted.into_iter().for_each(|writer| self.fetch(cx, writer));
        cx.timers.set(stamp, Timer::Vote, cx.now + WRITERS_AWAITED_FOR);
    }

    fn ask_for_writers(&mut self, cx: &mut Context, peer: ReplicaId, stamp: Stamp, before: Stamp) {
        let case = self.appeals.open.get_mut(&stamp).expect("it has been appealed");
        case.asked_before[peer.seat] = Some(before);
        cx.effects.tell(peer, Peer::WantWriters { stamp, before });
    }

    /// Whether we take this part from a peer. The appeal shows that it is its author's.
    pub(crate) fn wants_appealed_part(&self, stamp: Stamp) -> bool {
        self.appeals.has(stamp) && self.table[&stamp].state.has_voted_abort()
    }

    /// Clears the way for an appealed transaction, and casts our late vote if we can.
    pub(crate) fn pursue_appeal(&mut self, cx: &mut Context, header: &Header) {
        let stamp = header.stamp();
        let Some(case) = self.appeals.open.get_mut(&stamp) else { return };
        let transaction = &self.table[&stamp];
        let owes_vote = transaction.state.has_voted_abort() && !transaction.state.has_late_vote();
        let Some(part) = transaction.part.clone() else {
            return if owes_vote {
                self.fetch(cx, stamp)
            };
        };
        let heeded_at = *case.heeded_at.get_or_insert_with(|| time_to_heed(cx, header, &part));
        if cx.now < heeded_at {
            cx.timers.set(stamp, Timer::Vote, heeded_at);
            return self.ask_if_decided(cx, stamp);
        }
        let may_vote = owes_vote && !case.is_hopeless;
        let is_new = case.entry.is_none();
        if is_new {
            let (_, handle) = case.entry.insert((part.clone(), Handle::default()));
            self.appeals.keys.change(stamp, &part, handle, Lock::None, Lock::Prepared);
            self.wake_waiters(stamp);
        }
        if may_vote {
            self.vote_late(cx, header, &part);
        }
        if is_new {
            self.ask_if_decided(cx, stamp);
        }
    }

    /// An appeal can be shown long after its transaction was decided. Unless we hold that one, no
    /// finisher of ours would find out, and it would keep its rivals from their keys until the seal.
    pub(crate) fn ask_if_decided(&mut self, cx: &mut Context, appealed: Stamp) {
        if self.table[&appealed].lock != Lock::Prepared {
            self.fetch(cx, appealed);
        }
    }

    fn vote_late(&mut self, cx: &mut Context, header: &Header, part: &Arc<Part>) {
        let (stamp, verdict) = (header.stamp(), self.verdict(cx, header, part));
        let (hard, case) = (cx.gate.hard_state(), &self.appeals.open[&stamp]);
        let admitted =
            vote_rules::admit_late(&cx.charter, cx.me.shard, hard, (header, verdict), &case.voters);
        let Some(admitted) = admitted else { return };
        if cx.now < case.scan_at {
            return cx.timers.set(stamp, Timer::Vote, case.scan_at);
        }
        let ration = cx.policy.late_ration_bytes(cx.now);
        if ration.is_some() && case.is_dear {
            return cx.timers.set(stamp, Timer::Vote, cx.now + RATION_TRIED_EVERY);
        }
        let reach = ration.map_or(case.reach, |bytes| Reach::within(bytes, part.scans.len()));
        let stale = cx.gate.lease.stale_peers(cx.now);
        let passed = vote_rules::passes_rivals_from(&cx.charter, header, &case.voters, &stale);
        let ruling = match cx.ledger.locks().crowd(&part.scans, reach) {
            true => LateRuling::Unknown,
            false => vote_rules::rule_late(
                admitted,
                cx.ledger.locks().obstacle_before(passed, stamp, part),
                || freshness(cx, stamp, part, reach),
                || cx.ledger.is_overtaken_by_spilled(stamp, part, reach).ok(),
            ),
        };
        let work_bytes = cx.ledger.locks().take_work_bytes() + cx.ledger.take_work_bytes();
        let rest = cx.policy.spend_on_late_vote(header.author(), work_bytes, cx.now);
        let case = self.appeals.open.get_mut(&stamp).expect("just read");
        // Anyone can show the appeal again, and the author would pay each time.
        case.scan_at = cx.now + rest.min(SCANNED_EVERY);
        match ruling {
            LateRuling::Cast(ballot) => {
                cx.events.note(Event::VotedLate);
                let askers = std::mem::take(&mut case.askers);
                self.record(cx, header, Fact::late_vote(ballot));
                askers.into_iter().for_each(|asker| cx.send_late_vote(asker, header));
                self.watch(cx, stamp);
            }
            LateRuling::WaitFor(rival) => {
                self.waiters.insert((rival, stamp));
                // One that is only queued here is about to get our abort vote.
                if self.table.get(&rival).is_some_and(|it| it.lock == Lock::Queued) {
                    self.due.insert(rival);
                }
                self.hasten(cx, rival, true);
            }
            LateRuling::Behind if cx.now < case.ask_at => {}
            LateRuling::Behind => {
                cx.events.note(Event::WritersAsked);
                case.ask_at = cx.now + WRITERS_ASKED_EVERY;
                cx.me.peers().for_each(|peer| self.ask_for_writers(cx, peer, stamp, stamp));
            }
            // A seal may be waiting for this vote, so it cannot be given up.
            LateRuling::Unknown if ration.is_some() => {
                case.is_dear = true;
                cx.timers.set(stamp, Timer::Vote, cx.now + RATION_TRIED_EVERY);
            }
            LateRuling::Unknown => {
                cx.events.note(Event::ScanCutShort);
                (case.reach, case.scan_at) = (case.reach.doubled(), cx.now + SCANNED_EVERY);
                cx.timers.set(stamp, Timer::Vote, case.scan_at);
            }
            LateRuling::Never => case.is_hopeless = true,
        }
    }
}
