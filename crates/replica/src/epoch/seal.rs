//! Closing epochs, reporting on them, and gathering seals. The rules are in `safety/seal_rules.rs`.

use std::collections::VecDeque;
use std::ops::Bound;
use std::time::Duration;

use ledgerline_protocol::lists::LISTED_HEADERS;
use ledgerline_protocol::quorum::RESPONSIVE;
use ledgerline_protocol::{
    Digest, Epoch, Header, Party, Peer, Proposal, ReplicaId, Report, Seal, SealedIds, Seat, Signed,
    Stamp, Statement, Tally, Timestamp, Verified, Version, limits,
};

use super::pruning::PRUNING_PACE;
use super::slices::Sliced;
use super::{Epochs, check_chain};
use crate::admit::PASSING_WORK_BYTES;
use crate::context::Context;
use crate::io::{BySeat, Event, WalRecord};
use crate::resolve::{self, Resolver};
use crate::safety::seal_rules::{self, RUN_EPOCHS};
use crate::table::Table;

/// How long a report may go without a seal before it is repeated, and compared with the others.
const REPORT_PATIENCE: Duration = Duration::from_millis(200);

/// Seals further ahead of the store than this are not kept, except for the newest.
pub(crate) const SEALS_AHEAD: u64 = 4 * RUN_EPOCHS;

/// The headers in a full listing. It must fit in a message even if each touches every shard.
fn listing_length(shards: usize) -> usize {
    LISTED_HEADERS.min(limits::FRAME_FIELDS / 4 / shards)
}

/// Of the transactions that one listing offers, how many are fetched and how many finished. The
/// peer may have made them up, and the next round takes the rest.
const FETCHED_PER_LISTING: usize = 1_024;
const FINISHED_PER_LISTING: usize = 16;

#[derive(Default)]
pub(super) struct Reports {
    /// Each replica's latest reports, our own included.
    latest: BySeat<VecDeque<(Report, Verified<Signed>)>>,
    /// The epoch that each last reported on, even if it was sealed by then, as the fifth's often is.
    reported: BySeat<Option<Epoch>>,
    /// The reports that we sent last.
    run: Vec<Report>,
    round: Option<Round>,
    /// When that began.
    began_at: Timestamp,
}

/// Our attempt to get one epoch sealed.
struct Round {
    report: Report,
    repeat_at: Timestamp,
    repeats: u32,
    /// Whom we are waiting on for a listing.
    listing: BySeat<bool>,
}

impl Reports {
    /// What each replica has last signed for an epoch.
    fn on(&self, epoch: Epoch) -> Tally<&Verified<Signed>> {
        let of = |seat| self.latest[seat].iter().find(|(report, _)| report.epoch == epoch);
        Seat::all().filter_map(|seat| Some((seat, &of(seat)?.1))).collect()
    }
}

fn close_through(cx: &mut Context, table: &mut Table, epoch: Epoch) {
    let closing = cx.stamps(cx.closed() + 1, epoch);
    resolve::close(cx, table, closing);
    cx.gate.close_through(epoch);
}

/// Closes the epochs that are ripe at a `time` of the shard's clock.
fn close_by(cx: &mut Context, table: &mut Table, time: Timestamp) {
    let ripe = cx.charter.epoch_of(time - cx.charter.timing().close_after()) - 1;
    if ripe > cx.closed() {
        close_through(cx, table, ripe);
    }
}

/// The report on `ids` as those of the epoch after the applied one.
fn next_report(cx: &Context, ids: &SealedIds) -> Report {
    match &cx.ledger.metadata().seal {
        Some(applied) => ids.report_after(&applied.report).made_by(cx.me.shard, &cx.charter),
        None => ids.report(cx.me.shard, cx.ledger.origin() + 1, Digest::default()),
    }
}

/// What we would report on the epoch after the applied one.
fn own_report(cx: &Context, sliced: &Sliced) -> Report {
    Report { history: sliced.history, ..next_report(cx, &sliced.ids) }
}

/// Whether `seal` shows that `epoch` follows the applied one, and that nothing has committed from then on.
fn is_empty_from(cx: &Context, epoch: Epoch, seal: &Seal) -> bool {
    let if_empty = Report { epoch, ..next_report(cx, &SealedIds::new([])) };
    seal_rules::is_proved_by(if_empty, seal.report)
}

/// Whether `seal` shows that every change to the charter which we hold has aborted. Its signers vouch for the epochs
/// of those changes, and there is no doubt who may do that.
fn rules_out_changes(cx: &Context, seal: &Seal) -> bool {
    let successor = Proposal::key(cx.charter.version().saturating_add(1));
    is_empty_from(cx, cx.ledger.applied() + 1, seal)
        && cx.ledger.version(&successor) == Version::Absent
}

/// Whether the disk has room to seal all the epochs that have closed as fast as we can.
pub(super) fn may_hurry(cx: &Context) -> bool {
    let applied = cx.ledger.applied().0;
    let kept = applied.saturating_sub(cx.ledger.metadata().oldest.0);
    cx.ledger.room.takes_seals(kept, cx.closed().0.saturating_sub(applied))
}

pub(crate) fn on_list(
    cx: &mut Context,
    table: &Table,
    peer: ReplicaId,
    epoch: Epoch,
    after: Option<Stamp>,
) {
    let party = Party::Replica(peer);
    if epoch != cx.ledger.applied() + 1 || !cx.may_ask_for_work(party) {
        return;
    }
    let mut passed = 0;
    let stamps = cx.stamps(epoch, epoch);
    let after = after.filter(|it| stamps.contains(it));
    let start = after.map_or(Bound::Included(stamps.start), Bound::Excluded);
    let held = table.range((start, Bound::Excluded(stamps.end))).inspect(|_| passed += 1);
    let headers = held.filter(|it| it.is_committed()).map(|it| it.header().clone());
    let length = listing_length(cx.charter.shards().len());
    let committed: Vec<Header> = headers.take(length).collect();
    cx.spend_work(party, passed * PASSING_WORK_BYTES);
    let more = committed.len() == length;
    cx.effects.tell(peer, Peer::Listing { epoch, committed, more });
}

impl Epochs {
    /// These were verified under what has turned out not to be their charter.
    pub fn forget_reports_from(&mut self, epoch: Epoch) {
        for seat in Seat::all() {
            self.reports.latest[seat].retain(|(report, _)| report.epoch < epoch);
        }
    }

    /// A replica that is starting cannot trust its clock, but must close what it is to spill. So it goes by the quorums
    /// that it has seen.
    pub fn close_due(&mut self, cx: &mut Context, table: &mut Table) {
        if cx.is_starting() {
            return close_by(cx, table, table.latest_agreed());
        }
        if !cx.has_lease() {
            return;
        }
        let (clock, close_after) = (cx.clock, cx.charter.timing().close_after());
        close_by(cx, table, clock);
        let next = cx.charter.end_of(cx.closed() + 1) + close_after;
        cx.wake_by(cx.now + next.since(cx.clock));
    }

    /// Reports on the next epoch once we can vouch for all of it, and keeps at it until it is sealed.
    pub fn report(&mut self, cx: &mut Context, table: &mut Table) {
        let epoch = cx.ledger.applied() + 1;
        let is_ours = epoch >= cx.charter.first_epoch(cx.me.shard);
        // The seed comes first, since the epoch may hold a transaction that waits for the child.
        if !(is_ours && cx.poll_seeds_before(epoch) && self.may_report(cx, table, epoch)) {
            return self.cut_ahead(cx, table);
        }
        let Some(sliced) = self.cutter.slices(cx, table) else { return };
        let report = own_report(cx, &sliced);
        let repeat_at = cx.now + REPORT_PATIENCE;
        match &mut self.reports.round {
            Some(round) if round.report == report && cx.now < round.repeat_at => {
                let repeat_at = round.repeat_at;
                return cx.wake_by(repeat_at);
            }
            Some(round) if round.report == report => {
                (round.repeat_at, round.repeats) = (repeat_at, round.repeats + 1);
                self.ask_for_listings(cx);
            }
            Some(round) if round.report.epoch == epoch => {
                cx.events.note(Event::ReportedAgain);
                round.report = report;
            }
            round => {
                // Without room, missed time is sealed only as fast as history is pruned.
                let due = self.reports.began_at + cx.charter.timing().epoch() / PRUNING_PACE;
                if report.count == 0 && epoch > cx.sealed() && cx.now < due && !may_hurry(cx) {
                    return cx.wake_by(due);
                }
                self.reports.began_at = cx.now;
                *round = Some(Round { report, repeat_at, repeats: 0, listing: BySeat::default() });
                if self.reports.run.contains(&report) {
                    return cx.wake_by(repeat_at);
                }
            }
        }
        self.reports.run = self.run_from(cx, table, report);
        for statement in self.reports.run.iter().copied().map(Statement::Report) {
            cx.effects.tell_signed(cx.me.shard.replicas(), statement, Peer::Report);
        }
        cx.wake_by(repeat_at);
    }

    /// An empty epoch changes no state, so the empty ones after it need not wait for its seal.
    fn run_from(&self, cx: &Context, table: &Table, first: Report) -> Vec<Report> {
        let last = seal_rules::run_limit(&cx.gate, &cx.charter, first.epoch);
        if first.count > 0 || last <= first.epoch || !may_hurry(cx) || !self.peers_keep_up(cx) {
            return vec![first];
        }
        let later = cx.stamps(first.epoch + 1, last);
        let mut in_memory = table.range(later.clone());
        let obstacles = [
            table.unsettled().range(later.clone()).next().copied(),
            in_memory.find(|it| it.is_committed()).map(|it| it.stamp),
            table.spilled_commits(cx, later).first().map(|it| it.stamp),
        ];
        let end = obstacles.into_iter().flatten().min().map_or(last + 1, |it| cx.epoch_of(it));
        seal_rules::empty_after(first).take_while(|report| report.epoch < end).collect()
    }

    /// Four can seal with the liar among them, and must not run away from the honest one that they
    /// would need if it fell silent.
    fn peers_keep_up(&self, cx: &Context) -> bool {
        let is_near = |peer: &ReplicaId| {
            let reported = self.reports.reported[peer.seat];
            let applied = cx.peers.applied(peer.seat);
            reported.max(applied) >= Some(cx.ledger.applied() - RUN_EPOCHS)
        };
        1 + cx.me.peers().filter(is_near).count() >= RESPONSIVE
    }

    /// Whether a later seal shows `epoch` to be empty. A run can be sealed out of order, and then it
    /// may be that no one has the seals in between, which still have to be made.
    pub fn is_in_a_gap(&self, cx: &Context, epoch: Epoch) -> bool {
        epoch < cx.sealed()
            && !self.seals.contains_key(&epoch)
            && self.newest_seal(cx).is_some_and(|seal| is_empty_from(cx, epoch, seal))
    }

    fn may_report(&mut self, cx: &mut Context, table: &Table, epoch: Epoch) -> bool {
        if cx.ledger.room.is_exhausted() && epoch > cx.sealed() {
            return false;
        }
        let first_unsettled = table.unsettled().first().map(|first| cx.epoch_of(*first));
        let is_ripe = seal_rules::may_report(&cx.gate, epoch, first_unsettled);
        // Until a copy is durable, a power loss could leave a seal that no two replicas can serve.
        !cx.is_starting() && (is_ripe || self.is_in_a_gap(cx, epoch)) && cx.poll_durable()
    }

    pub fn on_report(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        peer: ReplicaId,
        signed: Signed,
    ) {
        let Statement::Report(report) = signed.statement else { return };
        self.reports.reported[peer.seat] = Some(report.epoch);
        let has_seal =
            report.epoch <= cx.ledger.applied() || self.seals.contains_key(&report.epoch);
        if report.shard != cx.me.shard || has_seal {
            return;
        }
        let Ok(signed) = cx.verifier.verify(peer, signed) else { return };
        let theirs = &mut self.reports.latest[peer.seat];
        theirs.retain(|(old, _)| old.epoch != report.epoch && old.epoch > cx.ledger.applied());
        theirs.truncate(SEALS_AHEAD as usize - 1);
        theirs.push_front((report, signed));
        if let Some(seal) = seal_rules::seal(report, &self.reports.on(report.epoch)) {
            self.offer_seal(cx, table, seal);
        }
    }

    /// Takes in a seal of this shard if it is news, and says whether its epoch is now known sealed.
    pub fn offer_seal(&mut self, cx: &mut Context, table: &mut Table, seal: Seal) -> bool {
        let (epoch, applied) = (seal.report.epoch, cx.ledger.applied());
        // Once peers have pruned a change that aborted, only a copy of their data can end the doubt.
        let must_copy = cx.peers.oldest_kept(applied + 2) > applied + 1;
        let is_in_doubt = cx.gate.tenure.is_in_doubt(cx.charter.end_of(epoch - 1)) && !must_copy;
        if !cx.is_of_our_line(&seal) || (is_in_doubt && !rules_out_changes(cx, &seal)) {
            return false;
        }
        let is_near = epoch > applied && epoch <= applied + SEALS_AHEAD;
        let is_newest = self.newest_seal(cx).is_none_or(|newest| epoch > newest.report.epoch);
        // It knows that it is far behind, and could not prune any more seals from its log.
        let has_enough = cx.ledger.room.is_exhausted() && cx.sealed() > applied + RUN_EPOCHS;
        if (is_near || is_newest)
            && !has_enough
            && !self.seals.contains_key(&epoch)
            && let Ok(seal) = seal.verify(&mut cx.verifier)
            && check_chain(cx, &seal)
        {
            cx.effects.log(epoch, WalRecord::Sealed(seal.clone().into_inner()));
            self.keep_seal(cx, table, seal.into_inner());
        }
        epoch <= cx.sealed()
    }

    /// Keeps a seal that is verified, or is being replayed from our own log.
    pub fn keep_seal(&mut self, cx: &mut Context, table: &mut Table, seal: Seal) {
        let (epoch, applied) = (seal.report.epoch, cx.ledger.applied());
        self.seals.insert(epoch, seal);
        cx.gate.note_sealed(epoch);
        if epoch > cx.closed() {
            close_through(cx, table, epoch);
        }
        let newest = self.seals.keys().copied().next_back();
        let is_wanted =
            |it: Epoch| it > applied && (it <= applied + SEALS_AHEAD || Some(it) == newest);
        self.seals.retain(|kept, _| is_wanted(*kept));
    }

    fn ask_for_listings(&mut self, cx: &mut Context) {
        let Some(mut round) = self.reports.round.take() else { return };
        let (reports, ours) =
            (self.reports.on(round.report.epoch), Statement::Report(round.report));
        for peer in cx.me.peers() {
            round.listing[peer.seat] =
                reports.get(peer.seat).is_some_and(|it| it.statement != ours);
            if round.listing[peer.seat] {
                cx.events.note(Event::ReportMismatch);
                cx.effects.tell(peer, Peer::List { epoch: round.report.epoch, after: None });
            }
        }
        self.reports.round = Some(round);
    }

    pub fn on_listing(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        resolver: &mut Resolver,
        peer: ReplicaId,
        (epoch, more): (Epoch, bool),
        committed: Vec<Header>,
    ) {
        let Some(round) = self.reports.round.as_mut().filter(|it| it.report.epoch == epoch) else {
            return;
        };
        if !std::mem::take(&mut round.listing[peer.seat]) {
            return;
        }
        // Fetching is cheaper, and is enough wherever two peers know the outcome.
        let to_finish = if round.repeats > 1 { FINISHED_PER_LISTING } else { 0 };
        let after = committed.last().map(Header::stamp);
        // Or a liar could keep us asking for ever with a few bytes.
        let more = more && committed.len() == listing_length(cx.charter.shards().len());
        let is_news = |header: &Header| {
            cx.epoch_of(header.stamp()) == epoch && resolve::wants_outcome(cx, table, header)
        };
        let news: Vec<Header> =
            committed.into_iter().filter(is_news).take(FETCHED_PER_LISTING).collect();
        if let (true, true, Some(round)) = (more, news.is_empty(), &mut self.reports.round) {
            round.listing[peer.seat] = true;
            cx.effects.tell(peer, Peer::List { epoch, after });
        }
        for (number, header) in news.into_iter().enumerate() {
            resolver.fetch(cx, table, header.stamp());
            if number < to_finish {
                resolver.finish(cx, &header);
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
