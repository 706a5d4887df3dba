//! Closing epochs, reporting on them, and gathering seals. Section 6 of the protocol.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::quorum::{OVERLAP, RESPONSIVE};
use ledgerline_protocol::{
    Decision, Digest, Epoch, Header, Party, Peer, ReplicaId, Report, Seal, SealedIds, Seat, Signed,
    Stamp, Statement, Timestamp, Verified, limits,
};

use crate::budgets::PASSING_WORK_BYTES;
use crate::peers::BySeat;
use crate::record::{Record, Standing};
use crate::replica::Stage;
use crate::transaction::Transaction;
use crate::{Event, Replica, Store};

/// How long a report may go without a seal before it is repeated, and compared with the others.
const REPORT_PATIENCE: Duration = Duration::from_millis(200);

/// The most empty epochs that are reported on at once.
pub(crate) const RUN_EPOCHS: u64 = 64;

/// Seals further ahead of the store than this are not kept, except for the newest.
pub(crate) const SEALS_AHEAD: u64 = 4 * RUN_EPOCHS;

/// The headers in a full listing. It must fit in a message even if each touches every shard.
fn listing_length(shards: usize) -> usize {
    4_096.min(limits::FRAME_FIELDS / 4 / shards)
}

/// Of the transactions that one listing offers, how many are fetched and how many finished. The
/// peer may have made them up, and the next round takes the rest.
const FETCHED_PER_LISTING: usize = 1_024;
const FINISHED_PER_LISTING: usize = 16;

#[derive(Default)]
pub(crate) struct Sealing {
    /// Seals of epochs that are not applied yet.
    pub seals: BTreeMap<Epoch, Seal>,
    /// The ids that we know to have committed in the next epoch to apply.
    committed_ids: Option<(Epoch, Arc<SealedIds>)>,
    /// Each replica's latest reports, our own included.
    reports: BySeat<VecDeque<(Report, Verified<Signed>)>>,
    /// The epoch that each last reported on, even if it was sealed by then, as the fifth's often is.
    reported: BySeat<Option<Epoch>>,
    /// The reports that we sent last.
    run: Vec<Report>,
    round: Option<Round>,
}

/// Our attempt to get one epoch sealed.
struct Round {
    report: Report,
    repeat_at: Timestamp,
    repeats: u32,
    /// Whom we are waiting on for a listing.
    listing: BySeat<bool>,
}

impl Sealing {
    /// Another transaction has committed in `epoch`.
    pub fn recount(&mut self, epoch: Epoch) {
        self.committed_ids.take_if(|(counted, _)| *counted == epoch);
    }

    /// These were verified under what has turned out not to be their charter.
    pub fn forget_reports_from(&mut self, epoch: Epoch) {
        self.reports.0.iter_mut().for_each(|it| it.retain(|(report, _)| report.epoch < epoch));
    }

    fn report_of(&self, seat: Seat, epoch: Epoch) -> Option<&(Report, Verified<Signed>)> {
        self.reports[seat].iter().find(|(report, _)| report.epoch == epoch)
    }
}

/// `first`, and then the reports that would follow it if nothing ever committed again.
fn empty_after(first: Report) -> impl Iterator<Item = Report> {
    let next = |last: &Report| SealedIds::new([]).report(last.shard, last.epoch + 1, last.digest());
    std::iter::successors(Some(first), move |last| Some(next(last))).take(RUN_EPOCHS as usize)
}

impl<S: Store> Replica<S> {
    pub(crate) fn close_epochs(&mut self) {
        let close_after = self.charter.timing().close_after();
        let ripe = self.charter.epoch_of(self.clock - close_after) - 1;
        if ripe > self.standing().closed {
            self.close_through(ripe);
        }
        let next = self.charter.end_of(self.standing().closed + 1) + close_after;
        self.wake_by(self.now + next.since(self.clock));
    }

    fn close_through(&mut self, epoch: Epoch) {
        // Now the seal is waiting for them, and under load their turns would be seconds away.
        let closing = self.stamps(self.standing().closed + 1, epoch);
        for stamp in Vec::from_iter(self.unsettled.range(closing).copied()) {
            self.hasten(stamp, None);
        }
        self.standing_mut().closed = epoch;
        self.ledger.claims.rest();
        // Its waiters are refused. A waiter always comes after what it waits for.
        let end = self.stamps(epoch, epoch).end;
        let refused = self.waiters.extract_if(..(end, end), |(_, waiter)| *waiter < end);
        self.due.extend(refused.map(|(_, waiter)| waiter));
    }

    /// The ids that we know to have committed in the epoch after the applied one.
    pub(crate) fn committed_ids(&mut self) -> Arc<SealedIds> {
        let epoch = self.ledger.applied() + 1;
        if let Some((_, ids)) =
            self.sealing.committed_ids.as_ref().filter(|(counted, _)| *counted == epoch)
        {
            return ids.clone();
        }
        self.restore_commits(epoch);
        let committed = self.held_in(epoch, None).filter(|it| it.is_committed());
        let ids = Arc::new(SealedIds::new(committed.map(|it| it.header.id())));
        self.sealing.committed_ids = Some((epoch, ids.clone()));
        ids
    }

    fn held_in(&self, epoch: Epoch, after: Option<Stamp>) -> impl Iterator<Item = &Transaction> {
        let stamps = self.stamps(epoch, epoch);
        let start = after
            .filter(|it| stamps.contains(it))
            .map_or(Bound::Included(stamps.start), Bound::Excluded);
        self.transactions.range((start, Bound::Excluded(stamps.end))).map(|(_, it)| it)
    }

    /// Reports on the next epoch once we can vouch for all of it, and keeps at it until it is sealed.
    pub(crate) fn report(&mut self) {
        let epoch = self.ledger.applied() + 1;
        if !self.may_report(epoch) {
            return;
        }
        let report = self.committed_ids().report(self.me.shard, epoch, self.applied_digest());
        let repeat_at = self.now + REPORT_PATIENCE;
        match &mut self.sealing.round {
            Some(round) if round.report == report && self.now < round.repeat_at => {
                let repeat_at = round.repeat_at;
                return self.wake_by(repeat_at);
            }
            Some(round) if round.report == report => {
                (round.repeat_at, round.repeats) = (repeat_at, round.repeats + 1);
                self.ask_for_listings();
            }
            Some(round) if round.report.epoch == epoch => {
                self.events.note(Event::ReportedAgain);
                round.report = report;
            }
            round => {
                *round = Some(Round { report, repeat_at, repeats: 0, listing: BySeat::default() });
                if self.sealing.run.contains(&report) {
                    return self.wake_by(repeat_at);
                }
            }
        }
        self.sealing.run = self.run_from(report);
        for statement in self.sealing.run.iter().copied().map(Statement::Report) {
            self.effects.tell_signed(self.me.shard.replicas(), statement, Peer::Report);
        }
        self.wake_by(repeat_at);
    }

    fn applied_digest(&self) -> Digest {
        self.ledger.mark.seal.as_ref().map(|seal| seal.report.digest()).unwrap_or_default()
    }

    /// An empty epoch changes no state, so the empty ones after it need not wait for its seal.
    fn run_from(&self, first: Report) -> Vec<Report> {
        let Standing { closed, sealed, .. } = *self.standing();
        // From a gap behind our fence, a longer run would vouch by its chain for fenced epochs.
        let is_fenced = self.is_fenced(self.charter.end_of(first.epoch - 1));
        let last = if is_fenced { sealed } else { closed }.min(first.epoch + (RUN_EPOCHS - 1));
        if first.count > 0 || last <= first.epoch || !self.peers_keep_up() {
            return vec![first];
        }
        let later = self.stamps(first.epoch + 1, last);
        let mut in_memory = self.transactions.range(later.clone());
        let obstacles = [
            self.unsettled.range(later.clone()).next().copied(),
            in_memory.find(|(_, it)| it.outcome == Some(Decision::Commit)).map(|(stamp, _)| *stamp),
            self.spilled_commits(later).first().map(|it| it.header.stamp()),
        ];
        let end = obstacles.into_iter().flatten().min().map_or(last + 1, |it| self.epoch_of(it));
        empty_after(first).take_while(|report| report.epoch < end).collect()
    }

    /// Four replicas can seal, but it takes five to commit, so the four must not run away.
    fn peers_keep_up(&self) -> bool {
        let is_near = |peer: &ReplicaId| {
            let reported = self.sealing.reported[peer.seat];
            let applied = self.peers.beacons[peer.seat].map(|beacon| beacon.applied);
            reported.max(applied) >= Some(self.ledger.applied() - RUN_EPOCHS)
        };
        1 + self.me.peers().filter(is_near).count() >= RESPONSIVE
    }

    /// Whether a later seal shows `epoch` to be empty. A run can be sealed out of order, and then it
    /// may be that no one has the seals in between, which still have to be made.
    pub(crate) fn is_in_a_gap(&self, epoch: Epoch) -> bool {
        let if_empty = || SealedIds::new([]).report(self.me.shard, epoch, self.applied_digest());
        epoch < self.standing().sealed
            && !self.sealing.seals.contains_key(&epoch)
            && self.is_proved_by_a_seal(if_empty())
    }

    /// Whether a chain of empty reports leads from `report` to our newest seal.
    pub(crate) fn is_proved_by_a_seal(&self, report: Report) -> bool {
        let Some(later) = self.newest_seal().map(|seal| seal.report) else { return false };
        (report.epoch + 1..report.epoch + RUN_EPOCHS).contains(&later.epoch)
            && empty_after(report).any(|next| next == later)
    }

    fn may_report(&mut self, epoch: Epoch) -> bool {
        let settled = self.unsettled.first().is_none_or(|first| self.epoch_of(*first) > epoch);
        let is_ripe = epoch > self.standing().sealed
            && epoch <= self.standing().closed
            && !self.is_fenced(self.charter.end_of(epoch - 1))
            && settled;
        matches!(self.stage, Stage::Running)
            && (is_ripe || self.is_in_a_gap(epoch))
            && self.catch_up_is_durable()
    }

    pub(crate) fn on_report(&mut self, peer: ReplicaId, signed: Signed) {
        let Statement::Report(report) = signed.statement else { return };
        self.sealing.reported[peer.seat] = Some(report.epoch);
        let has_seal =
            report.epoch <= self.ledger.applied() || self.sealing.seals.contains_key(&report.epoch);
        if report.shard != self.me.shard || has_seal {
            return;
        }
        let Ok(signed) = self.verifier.verify(peer, signed) else { return };
        let theirs = &mut self.sealing.reports[peer.seat];
        theirs.retain(|(old, _)| old.epoch != report.epoch && old.epoch > self.ledger.applied());
        theirs.truncate(SEALS_AHEAD as usize - 1);
        theirs.push_front((report, signed));
        let reports = Seat::all().filter_map(|seat| self.sealing.report_of(seat, report.epoch));
        let matching = reports.filter(|(other, _)| *other == report);
        if matching.clone().count() >= OVERLAP {
            let signatures = matching.take(OVERLAP).map(|(_, it)| it.signature.clone()).collect();
            self.offer_seal(Seal { report, signatures });
        }
    }

    /// Takes in a seal of this shard if it is news, and says whether its epoch is now known sealed.
    pub(crate) fn offer_seal(&mut self, seal: Seal) -> bool {
        let (epoch, applied) = (seal.report.epoch, self.ledger.applied());
        // Once peers have pruned a change that aborted, only a copy of their data can end the doubt.
        let must_copy = self.peers.oldest_kept(applied + 2) > applied + 1;
        let is_in_doubt = self.amending.is_in_doubt(self.charter.end_of(epoch - 1)) && !must_copy;
        if seal.report.shard != self.me.shard || is_in_doubt {
            return false;
        }
        let is_near = epoch > applied && epoch <= applied + SEALS_AHEAD;
        let is_newest = self.newest_seal().is_none_or(|newest| epoch > newest.report.epoch);
        if (is_near || is_newest)
            && !self.sealing.seals.contains_key(&epoch)
            && let Ok(seal) = seal.verify(&mut self.verifier)
        {
            self.effects.log(epoch, &Record::Sealed(seal.clone().into_inner()));
            self.keep_seal(seal.into_inner());
        }
        epoch <= self.standing().sealed
    }

    /// Keeps a seal that is verified, or is being replayed from our own log.
    pub(crate) fn keep_seal(&mut self, seal: Seal) {
        let (epoch, applied) = (seal.report.epoch, self.ledger.applied());
        self.sealing.seals.insert(epoch, seal);
        if epoch > self.standing().sealed {
            self.standing_mut().sealed = epoch;
        }
        if epoch > self.standing().closed {
            self.close_through(epoch);
        }
        let newest = self.sealing.seals.keys().copied().next_back();
        let is_wanted =
            |it: Epoch| it > applied && (it <= applied + SEALS_AHEAD || Some(it) == newest);
        self.sealing.seals.retain(|kept, _| is_wanted(*kept));
    }

    pub(crate) fn newest_seal(&self) -> Option<&Seal> {
        self.sealing.seals.values().next_back().or(self.ledger.mark.seal.as_ref())
    }

    fn ask_for_listings(&mut self) {
        let Some(mut round) = self.sealing.round.take() else { return };
        for peer in self.me.peers() {
            let theirs = self.sealing.report_of(peer.seat, round.report.epoch);
            round.listing[peer.seat] = theirs.is_some_and(|(theirs, _)| *theirs != round.report);
            if round.listing[peer.seat] {
                self.events.note(Event::ReportMismatch);
                self.effects.tell(peer, Peer::List { epoch: round.report.epoch, after: None });
            }
        }
        self.sealing.round = Some(round);
    }

    pub(crate) fn on_list(&mut self, peer: ReplicaId, epoch: Epoch, after: Option<Stamp>) {
        let party = Party::Replica(peer);
        if epoch != self.ledger.applied() + 1 || !self.budgets.may_ask_for_work(party, self.now) {
            return;
        }
        let mut passed = 0;
        let held = self.held_in(epoch, after).inspect(|_| passed += 1);
        let headers = held.filter(|it| it.is_committed()).map(|it| it.header.clone());
        let length = listing_length(self.charter.shards().len());
        let committed: Vec<Header> = headers.take(length).collect();
        self.budgets.spend_work(party, self.now, passed * PASSING_WORK_BYTES);
        let more = committed.len() == length;
        self.effects.tell(peer, Peer::Listing { epoch, committed, more });
    }

    pub(crate) fn on_listing(
        &mut self,
        peer: ReplicaId,
        epoch: Epoch,
        committed: Vec<Header>,
        more: bool,
    ) {
        let Some(round) = self.sealing.round.as_mut().filter(|it| it.report.epoch == epoch) else {
            return;
        };
        if !std::mem::take(&mut round.listing[peer.seat]) {
            return;
        }
        // Fetching is cheaper, and is enough wherever two peers know the outcome.
        let to_finish = if round.repeats > 1 { FINISHED_PER_LISTING } else { 0 };
        let after = committed.last().map(Header::stamp);
        // Or a liar could keep us asking for ever with a few bytes.
        let more = more && committed.len() == listing_length(self.charter.shards().len());
        let is_news =
            |header: &Header| self.epoch_of(header.stamp()) == epoch && self.wants_outcome(header);
        let news: Vec<Header> =
            committed.into_iter().filter(is_news).take(FETCHED_PER_LISTING).collect();
        if let (true, true, Some(round)) = (more, news.is_empty(), &mut self.sealing.round) {
            round.listing[peer.seat] = true;
            self.effects.tell(peer, Peer::List { epoch, after });
        }
        for (number, header) in news.into_iter().enumerate() {
            self.fetch(header.stamp());
            if number < to_finish {
                self.finish(header);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Message, ShardId, decode, encode};
    use ledgerline_samples::{INSURER, TS, charter};

    use super::*;

    #[test]
    fn a_full_listing_fits_in_a_message_however_many_shards_there_are() {
        for shards in [1, 32, 64, limits::SHARDS] {
            let parts = (0..).map(|it| (ShardId(it), Digest::default())).take(shards).collect();
            let header = Header::new(charter().name_at(TS), INSURER, TS, parts, Digest::default());
            let committed = vec![header; listing_length(shards)];
            let listing = Peer::Listing { epoch: Epoch(1), committed, more: true };
            let bytes = encode(&Message::from(listing));
            assert!(bytes.len() <= limits::FRAME_BYTES && decode::<Message>(&bytes).is_ok());
        }
    }
}
