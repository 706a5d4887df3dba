//! Copying from peers the sealed epochs that we cannot apply ourselves.
//!
//! We copy the history since our own last epoch, and then every record that it names and we lack. Seals vouch for
//! both. A full copy begins with all the data, which only 3 peers together can vouch for.
//!
//! Pages come from a snapshot for as long as peers keep it, and then from a newer one. Once the history
//! has been replayed through the newest snapshot used, and its records copied, the store is exact. A long
//! full copy does that on the way too, before peers prune the history that it needs.
//!
//! Several pages are on their way at once, all from one snapshot, so their order does not matter. Those of history
//! [wait for their turn](super::history_ahead).

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_protocol::quorum::{REPLICAS, VOUCH, VOUCH_SEALED};
use ledgerline_protocol::{
    Digest, Epoch, Page, PageQuery, Peer, ReplicaId, Seal, Seat, Selection, Tag, Tally, Timestamp,
};

use super::Syncer;
use super::history_ahead::{HistoryAhead, Position};
use super::history_cursor::HistoryCursor;
use super::key_ranges::CopyRanges;
use super::rehearsal::Rehearsal;
use super::sources::{Delays, Flow, LONGEST_TRANSFER, longest_lately};
use super::wanted::Wanted;
use crate::admit::READING_BYTES_PER_S;
use crate::context::{Context, PAGES_AT_ONCE};
use crate::epoch::{Epochs, SEALS_AHEAD, check_chain};
use crate::io::{BySeat, Change, Event};
use crate::safety::sign_gate::TOLERATED_LAG_EPOCHS;
use crate::state::{page_format, schema};
use crate::table::Table;

/// How long we wait for a missing transaction or seal to turn up before we copy its epoch.
const PATIENCE: Duration = Duration::from_millis(300);

/// How long the chosen peers get before every peer is asked, and how long they all get. A page
/// that times out gets longer next time, in case the network is just that slow.
const WIDEN_AFTER: Duration = Duration::from_millis(300);
const GIVE_UP_AFTER: Duration = Duration::from_secs(1);

/// Both waits are longer by this many times what a first answer usually takes, since asking more
/// peers whose disks are slow would only slow them further.
const USUAL_TIMES: u32 = 4;

/// How many peers may owe us the same page. The rest are asked only for its digest, or the copies would fill the link.
const SENDERS: usize = 2;

/// How many requests that have timed out are remembered, in case their answers were only slow.
const OVERDUE: usize = 8;

/// After this many failures in a row, a full copy gives way to replaying all history, if that is kept.
const FULL_COPY_FAILURES: u32 = 3;

const RETRY_AFTER: Duration = Duration::from_millis(50);

/// No page is asked for until this long after our own store was last behind.
const BEHIND_PAUSE: Duration = Duration::from_millis(2);

/// How far our pages may get ahead of one peer's quota for reading. Were honest peers to refuse, a liar would be
/// asked in their place.
const QUOTA_AHEAD: Duration = Duration::from_millis(50);

/// An empty store copies the data outright, unless there are only this many epochs to replay.
const WORTH_REPLAYING_EPOCHS: u64 = 4;

#[derive(Default)]
pub(super) struct CatchUp {
    replay: Option<Replay>,
    /// Since when this applied epoch has been behind the newest seal.
    stuck: Option<(Epoch, Timestamp)>,
    /// We go on serving while we copy what was sealed through this epoch.
    accepted: Epoch,
    /// The last epoch of which we were not listening to all.
    missed: Epoch,
    delays: Delays,
    /// As the last replay left it.
    flow: Flow,
    /// Whether damaged files were taking up room when we started.
    has_remains: bool,
    rehearsal: Option<Rehearsal>,
}

struct Replay {
    /// The snapshot that we are reading, while it works.
    at: Option<Epoch>,
    /// Where that snapshot's history begins. Peers' later pruning does not change it.
    kept: Epoch,
    history: HistoryCursor,
    ahead: HistoryAhead,
    /// The history has been copied to its end in this snapshot.
    complete_at: Option<Epoch>,
    /// What is left of a full copy. The metadata has only the first, so a restart copies some again.
    ranges: CopyRanges,
    /// Whether it has been restarted so. Rows that are written twice take room twice, for days.
    is_resumed: bool,
    /// Whether it has stored a page since it last asked for a flush.
    is_unflushed: bool,
    wanted: Wanted,
    requests: Vec<PageRequest>,
    /// How long the quickest peer takes to answer, which a liar cannot make longer.
    usual: Duration,
    /// How long it has lately taken for a page to come and be vouched for, which a liar cannot make shorter.
    transfer: Duration,
    flow: Flow,
    overdue: VecDeque<Overdue>,
    failures: u32,
    retry_at: Timestamp,
    /// When a quota would have paid for all the pages so far.
    paid_at: Timestamp,
    /// By how many epochs we were behind when it began.
    first_lag: u64,
    /// Whether it began near the seals, and we have all that has committed since. Then we serve however long it takes.
    keeps_up: bool,
}

struct PageRequest {
    tag: Tag,
    query: PageQuery,
    /// Whether the page is only for the [`Rehearsal`].
    is_rehearsed: bool,
    /// Where it asks for history from, if that was ahead of the cursor.
    guess: Option<Position>,
    /// How many peers are asked at first, and must agree.
    sources: usize,
    /// The peers of which one fewer suffices, during a revival.
    trusted: BySeat<bool>,
    sent_at: Timestamp,
    asked_first: BySeat<bool>,
    /// Who has been asked for the page itself, and when.
    asked_in_full: BySeat<Option<Timestamp>>,
    /// Whose page was not as sealed.
    refuted: BySeat<bool>,
    widened: bool,
    /// Only its very first answer is timed, or a liar could have it widened and so seem slow.
    is_timed: bool,
    /// Each answer's digest, or `None` for a peer that does not have the page.
    answers: Tally<Option<Digest>>,
    pages: BySeat<Option<Page>>,
}

/// A request that we have given up, and who has given its page since.
struct Overdue {
    tag: Tag,
    waited: Duration,
    answers: Tally<()>,
}

/// Where there are seals to hold a page against, the second source keeps a liar from wasting our time,
/// and retired keys from forging the past.
fn sources_of(query: &PageQuery) -> usize {
    match query.selection {
        Selection::Data { .. } => VOUCH_SEALED,
        _ => VOUCH,
    }
}

fn position_of(selection: &Selection) -> Option<Position> {
    if let Selection::History { epoch, row } = selection { Some((*epoch, *row)) } else { None }
}

impl PageRequest {
    /// Whether enough peers have given the same digest as `seat`.
    fn is_seconded(&self, seat: Seat) -> bool {
        let Some(digest @ Some(_)) = self.answers.get(seat) else { return false };
        let is_trusted = |it: &Seat| self.trusted[*it] && self.answers.get(*it) == Some(digest);
        self.answers.count(|other| other == digest) >= self.sources
            || self.sources - 1 <= Seat::all().filter(is_trusted).count()
    }

    /// Whether `seat` was asked for the page, and may yet send it.
    fn is_sending(&self, seat: Seat) -> bool {
        self.asked_in_full[seat].is_some()
            && self.pages[seat].is_none()
            && !self.refuted[seat]
            && self.answers.get(seat) != Some(&None)
    }

    fn senders(&self) -> usize {
        Seat::all().filter(|seat| self.is_sending(*seat)).count()
    }

    fn has_digest_of(&self, seat: Seat) -> bool {
        matches!(self.answers.get(seat), Some(Some(_)))
    }

    /// Whether `seat` was chosen, and has not given what it was asked for.
    fn is_owed_by(&self, seat: Seat) -> bool {
        self.is_sending(seat) || (self.asked_first[seat] && !self.has_digest_of(seat))
    }

    fn ask(&mut self, cx: &mut Context, peer: ReplicaId, full: bool) {
        if full {
            self.asked_in_full[peer.seat] = Some(cx.now);
        }
        cx.effects.tell(peer, Peer::WantPage { tag: self.tag, query: self.query.clone(), full });
    }

    fn is_open_to(&self, seat: Seat) -> bool {
        (self.asked_first[seat] || self.widened) && self.pages[seat].is_none()
    }

    /// Whether every peer has answered, and no page is still to come.
    fn is_exhausted(&self) -> bool {
        self.answers.len() == REPLICAS - 1 && self.senders() == 0
    }
}

impl Replay {
    /// When a request is next to be widened, or given up.
    fn deadline(&self, request: &PageRequest) -> Timestamp {
        if !request.widened {
            return self.due_at(request);
        }
        let transfer = self.transfer.max(self.flow.delay);
        let patience = GIVE_UP_AFTER * (1 + self.failures.min(4)) + 2 * transfer;
        request.sent_at + patience + self.usual * USUAL_TIMES
    }

    fn due_at(&self, request: &PageRequest) -> Timestamp {
        request.sent_at + WIDEN_AFTER + 2 * self.flow.delay + self.usual * USUAL_TIMES
    }

    fn pay_for(&mut self, page: &Page, now: Timestamp) {
        let seconds = page_format::work_bytes(page) as f64 / READING_BYTES_PER_S as f64;
        self.paid_at = self.paid_at.max(now) + Duration::from_secs_f64(seconds);
        self.retry_at = self.retry_at.max(self.paid_at - QUOTA_AHEAD);
    }

    fn note_timeout(&mut self, tag: Tag, waited: Duration) {
        self.flow.note_timeout();
        self.overdue.push_front(Overdue { tag, waited, answers: Tally::default() });
        self.overdue.truncate(OVERDUE);
    }

    /// If an honest peer's page comes too late, we did not wait long enough. When it comes does not count,
    /// since a partition may have held it.
    fn note_late_answer(&mut self, tag: Tag, seat: Seat) {
        let Some(overdue) = self.overdue.iter_mut().find(|it| it.tag == tag) else { return };
        overdue.answers.insert(seat, ());
        if overdue.answers.len() >= VOUCH {
            self.transfer = self.transfer.max(overdue.waited.min(LONGEST_TRANSFER));
        }
    }

    fn awaits(&self, is_it: impl Fn(&Selection) -> bool) -> bool {
        self.requests.iter().any(|request| is_it(&request.query.selection))
    }

    fn awaits_history(&self) -> bool {
        self.awaits(|asked| matches!(asked, Selection::History { .. }))
    }

    /// Whether a page that is on its way, or kept, may have the next row of history.
    fn expects_next_row(&self) -> bool {
        let cursor = self.history.position();
        self.ahead.may_have(cursor)
            || self.awaits(|asked| position_of(asked).is_some_and(|from| from <= cursor))
    }

    fn guess_history(&mut self, at: Epoch) -> Option<Selection> {
        let unanswered = self.requests.iter().filter(|it| it.guess.is_some()).count();
        let (epoch, row) = self.ahead.guess(self.history.position(), at, unanswered)?;
        Some(Selection::History { epoch, row })
    }

    fn next_data(&self, ranges: &CopyRanges) -> Option<Selection> {
        let mut pages = ranges.cursors().cloned().map(|after| Selection::Data { after });
        pages.find(|page| !self.awaits(|asked| asked == page))
    }

    /// The store has been emptied.
    fn start_over(&mut self, cx: &Context, ranges: CopyRanges) {
        (self.history, self.complete_at) = (HistoryCursor::start_of(cx.ledger.origin() + 1), None);
        (self.ranges, self.wanted, self.ahead) = (ranges, Wanted::default(), Default::default());
        self.requests.clear();
    }

    /// Gives up on the snapshot, and on all that was asked of it.
    fn fail(&mut self, now: Timestamp) {
        for request in self.requests.drain(..) {
            if let Selection::Keys(keys) = request.query.selection {
                self.wanted.receive(&keys, 0);
            }
        }
        (self.at, self.failures) = (None, self.failures.saturating_add(1));
        (self.retry_at, self.ahead) = (now + RETRY_AFTER, HistoryAhead::default());
    }
}

fn end_replay(cx: &mut Context, table: &mut Table, epochs: &mut Epochs, epoch: Epoch) {
    let Some(seal) = cx.ledger.seal_of(epoch) else {
        return cx.ledger.condemn("the history that was copied has no last seal");
    };
    cx.events.note(Event::CaughtUp);
    cx.ledger.write(vec![schema::clear(schema::WANTED)]);
    epochs.reach(cx, table, seal);
    cx.ledger.rely_on_store();
    cx.wake_by(cx.now);
}

/// An epoch that enough peers say they have reached. They may not all have kept its snapshot, so
/// each failure moves on to another.
fn choose_snapshot(cx: &Context, epochs: &Epochs, least: Epoch, failures: u32) -> Option<Epoch> {
    let least = least.max(cx.ledger.metadata().frontier).max(cx.ledger.applied() + 1);
    // A copy cannot be abandoned, and one of two sources may be a liar that will not finish it.
    // In a gap there is another way on, and it may be that no honest replica but one is past it.
    // That way is gone once an honest peer has pruned its seals, which it does only when 3 others are past.
    let next = cx.ledger.applied() + 1;
    let can_follow = epochs.is_in_a_gap(cx, next) && cx.peers.oldest_kept(next + 1) <= next;
    let sources = if can_follow { VOUCH + 1 } else { VOUCH };
    let reached = (sources..REPLICAS).filter_map(|count| cx.peers.applied_by(count));
    let by_witnesses = cx.me.peers().filter(|it| cx.gate.trusts(it.seat));
    let reached = reached.chain(by_witnesses.filter_map(|it| cx.peers.applied(it.seat)));
    let is_usable = |epoch: &Epoch| *epoch >= least && is_not_only_in_backups(cx, *epoch);
    let usable: Vec<Epoch> = reached.filter(is_usable).collect();
    usable.get((1 + failures as usize) % usable.len().max(1)).copied()
}

/// An epoch that only restored backups have shows that some log which passes for sound is old. If we copied it, a
/// revival could no longer tell. So only a stale replica takes one that no peer has which has started, or is trusted.
fn is_not_only_in_backups(cx: &Context, epoch: Epoch) -> bool {
    let counts = |it: &ReplicaId| cx.peers.has_started(it.seat) || cx.gate.trusts(it.seat);
    cx.gate.hard_state().stale
        || cx.me.peers().filter(counts).any(|it| cx.peers.applied(it.seat) >= Some(epoch))
}

fn next_selection(cx: &mut Context, replay: &mut Replay, at: Epoch) -> Option<Selection> {
    let (kept, store, origin) = (replay.kept, cx.ledger.metadata(), cx.ledger.origin());
    // A replica that has lost its disk applies the seals of a shard's first, unused epochs while it starts.
    let is_unused = store.seal.as_ref().is_some_and(|seal| {
        seal.report.first_used == Epoch(0) && store.frontier == seal.report.epoch
    });
    let is_empty = store.frontier == origin || is_unused && cx.gate.hard_state().stale;
    let history_is_gone = replay.history.epoch < kept && store.base + 1 < kept;
    if history_is_gone || (is_empty && at > origin + WORTH_REPLAYING_EPOCHS) {
        begin_full_copy(cx, replay, at);
    }
    // If nothing has been pruned, it may be that only 2 peers that work have any data.
    let is_hopeless = replay.failures >= FULL_COPY_FAILURES && kept == origin + 1;
    if is_hopeless && !cx.peers.have_pruned() && cx.ledger.metadata().copying.is_some() {
        cx.ledger.abandon_full_copy();
        replay.start_over(cx, CopyRanges::default());
    }
    if cx.ledger.store().is_behind() {
        return None;
    }
    if cx.ledger.metadata().copying.is_some() && !is_history_due(cx, at) {
        return replay.next_data(&replay.ranges);
    }
    if replay.complete_at >= Some(at) {
        return replay.wanted.ask(cx, at).map(Selection::Keys);
    }
    if replay.expects_next_row() {
        return replay.guess_history(at);
    }
    // After a full copy, the history from before it is only wanted as far as it is still kept.
    let needed_from = cx.ledger.metadata().base + 1;
    let kept = if replay.failures > 0 {
        kept.max(dispensable_before(cx, at).min(needed_from))
    } else {
        kept
    };
    if replay.history.epoch < kept && kept <= needed_from {
        cx.ledger.drop_history_before(kept);
        replay.history = HistoryCursor::start_of(kept);
    }
    Some(replay.history.selection())
}

fn next_to_rehearse(
    cx: &Context,
    rehearsal: &mut Rehearsal,
    replay: &Replay,
    at: Epoch,
) -> Option<Selection> {
    let kept = replay.kept.max(dispensable_before(cx, at));
    let history = if replay.awaits_history() { None } else { rehearsal.next_history(kept) };
    history.or_else(|| replay.next_data(&rehearsal.ranges))
}

/// Whether a full copy must bring what it has up to the snapshot `at`, before it takes more data.
fn is_history_due(cx: &Context, at: Epoch) -> bool {
    cx.ledger.metadata().base + 1 < cx.charter.kept_from(at, 2)
}

/// The history before this may be left out if it cannot be had. Peers prune at their own pace, so of
/// two honest sources one may lack it. That takes one peer's word, so it goes only for what we could prune.
fn dispensable_before(cx: &Context, at: Epoch) -> Epoch {
    let expired = cx.charter.expired_through(at);
    cx.peers.oldest_kept_by_all(at).min(cx.prunable(expired) + 1)
}

fn begin_full_copy(cx: &mut Context, replay: &mut Replay, at: Epoch) {
    cx.events.note(Event::FullCopy);
    cx.gate.resume_at_newest_seal();
    cx.ledger.empty_for_copy(at);
    replay.start_over(cx, CopyRanges::all_after(None));
}

fn seals_in(page: &Page) -> impl Iterator<Item = Seal> {
    page.rows.iter().filter_map(|(key, value)| page_format::seal_in(key, value.as_deref()?))
}

/// A digest does not cover the signatures on seals. They are verified only once the rest is
/// vouched for, or a liar could fill a page with all the seals that there have ever been.
fn seals_hold(cx: &mut Context, page: &Page) -> bool {
    seals_in(page).all(|seal| seal.verify(&mut cx.verifier).is_ok())
}

fn continues_our_chain(cx: &mut Context, page: &Page) -> bool {
    seals_in(page).all(|seal| check_chain(cx, &seal))
}

fn widen(cx: &mut Context, request: &mut PageRequest) {
    for peer in cx.me.peers() {
        if request.answers.get(peer.seat) == Some(&None) {
            request.asked_in_full[peer.seat] = None;
            request.answers.remove(peer.seat);
        }
        if !request.has_digest_of(peer.seat) {
            request.ask(cx, peer, false);
        }
    }
    request.widened = true;
}

/// Whether a page is what the seals say, as far as they cover it.
fn is_as_sealed(
    cx: &Context,
    replay: &Replay,
    history: HistoryCursor,
    query: &PageQuery,
    page: &Page,
) -> bool {
    match &query.selection {
        Selection::Data { .. } => true,
        Selection::Keys(keys) => replay.wanted.is_met_by(keys, page),
        Selection::History { .. } => history.after(page, cx, query.at).is_some(),
    }
}

fn note_history(cx: &mut Context, page: &Page, is_due: impl Fn(Epoch) -> bool) {
    for (place, row) in &page.rows {
        if let Some(((epoch, 1..), row)) = schema::history_place(place).zip(row.as_ref())
            && is_due(epoch)
        {
            cx.ledger.note_history(epoch, row);
        }
    }
}

/// Stores one page of history that came before its turn, so that no tick is long. If it is not as sealed, its rows
/// are asked for again.
fn store_page_kept(cx: &mut Context, table: &Table, replay: &mut Replay) {
    let may_store = !cx.ledger.store().is_behind() && !cx.ledger.room.is_exhausted();
    let Some(at) = replay.at.filter(|_| may_store) else { return };
    let Some(page) = replay.ahead.take(replay.history.position()) else { return };
    cx.wake_by(cx.now);
    if replay.history.after(&page, cx, at).is_some() && continues_our_chain(cx, &page) {
        store_page(
            cx,
            table,
            replay,
            PageQuery { at, selection: replay.history.selection() },
            page,
        );
    }
}

fn store_page(
    cx: &mut Context,
    table: &Table,
    replay: &mut Replay,
    query: PageQuery,
    mut page: Page,
) {
    let mut changes = Vec::new();
    match query.selection {
        Selection::Data { after } => {
            if replay.ranges.advance(&after, page_format::ends(&page), PAGES_AT_ONCE) {
                cx.events.note(Event::CopySplit);
            }
            let first = replay.ranges.cursors().next().cloned();
            cx.ledger.set_copying(first.map(|after| Selection::Data { after }));
            if replay.is_resumed {
                page.rows.retain(|(key, value)| cx.ledger.store().get(None, key) != *value);
            }
        }
        Selection::Keys(keys) => replay.wanted.receive(&keys, page.rows.len()),
        Selection::History { .. } => {
            let after = replay.history.after(&page, cx, query.at);
            replay.history = after.expect("the page is as sealed");
            replay.complete_at = (replay.history.epoch > query.at).then_some(query.at);
            // A full copy's data already has the epochs through its base, and must show them before an add.
            let base = cx.ledger.metadata().base;
            note_history(cx, &page, |epoch| epoch <= base);
            changes = replay.wanted.replay(cx, table, query.at, &page, &replay.ranges);
            note_history(cx, &page, |epoch| epoch > base);
        }
    }
    if page.more {
        cx.events.note(Event::FullPageCopied);
    }
    let change = |(key, value)| match value {
        Some(value) => Change::Put { key, value },
        None => Change::Delete { key },
    };
    changes.extend(page.rows.into_iter().map(change));
    store_copied(cx, replay, query.at, changes);
}

fn store_copied(cx: &mut Context, replay: &mut Replay, at: Epoch, changes: Vec<Change>) {
    let before = cx.ledger.metadata().frontier;
    if cx.ledger.applied() < before && before < at {
        cx.events.note(Event::SnapshotChanged);
    }
    replay.is_unflushed = true;
    cx.ledger.write_copied(&cx.charter, at, changes);
}

impl CatchUp {
    /// The rehearsal, if it must take the copy's place for now. A store that is being refilled pauses as soon as the
    /// disk is full, and so leaves the room to merge its tables.
    fn due_rehearsal(&mut self, cx: &Context) -> Option<&mut Rehearsal> {
        let (room, is_refilling) = (&cx.ledger.room, cx.ledger.metadata().seal.is_none());
        let is_due = self.has_remains && (room.is_exhausted() || is_refilling && room.is_full());
        let rehearsal = is_due.then(|| self.rehearsal.get_or_insert_with(|| Rehearsal::new(cx)));
        rehearsal.filter(|it| !it.is_over())
    }
}

impl Syncer {
    pub fn note_remains(&mut self) {
        self.catch_up.has_remains = true;
    }

    pub fn has_rehearsed(&self) -> bool {
        self.catch_up.rehearsal.as_ref().is_some_and(Rehearsal::is_over)
    }

    pub fn cancel_catch_up(&mut self, cx: &mut Context) {
        if self.catch_up.replay.take().is_some() {
            cx.ledger.write(vec![schema::clear(schema::WANTED)]);
        }
        cx.gate.set_catching_up(false);
    }

    pub fn catch_up(&mut self, cx: &mut Context, table: &mut Table, epochs: &mut Epochs) {
        if !cx.is_listening() {
            self.catch_up.missed = cx.charter.epoch_of(cx.clock);
        }
        let Some(mut replay) =
            self.catch_up.replay.take().or_else(|| self.begin_replay(cx, epochs))
        else {
            return;
        };
        self.await_pages(cx, table, &mut replay);
        store_page_kept(cx, table, &mut replay);
        if replay.complete_at.is_some() && replay.complete_at >= replay.at {
            replay.requests.retain(|it| it.guess.is_none());
            replay.ahead = HistoryAhead::default();
        }
        let done = replay.wanted.is_empty()
            && replay.requests.is_empty()
            && replay.complete_at >= Some(cx.ledger.metadata().frontier);
        if done && cx.ledger.metadata().copying.is_some() {
            cx.ledger.rebase_full_copy();
        } else if let (true, Some(epoch)) = (done, replay.complete_at) {
            self.end_round(cx, &replay, epoch);
            self.catch_up.flow = replay.flow;
            return end_replay(cx, table, epochs, epoch);
        }
        self.request_pages(cx, epochs, &mut replay);
        let deadlines = replay.requests.iter().map(|request| replay.deadline(request));
        cx.wake_by(deadlines.min().unwrap_or(replay.retry_at));
        replay.keeps_up &= !self.is_falling_behind(cx, table);
        cx.gate.set_catching_up(!replay.keeps_up);
        self.catch_up.replay = Some(replay);
    }

    /// Whether we have yet to settle an epoch that was sealed a while ago, and well after those that we copy.
    /// To go on taking parts would then only add to what we lack.
    fn is_falling_behind(&self, cx: &Context, table: &Table) -> bool {
        let epoch = cx.sealed() - 1;
        epoch > cx.ledger.applied().max(self.catch_up.accepted) + TOLERATED_LAG_EPOCHS
            && table.unsettled().range(cx.stamps(epoch, epoch)).next().is_some()
    }

    /// One that is still far behind stays out, or it would serve and stop again in a moment. But if its
    /// rounds gain nothing, it can get near the seals only by hearing what commits meanwhile. It then has until it has
    /// copied all that it missed. If it needs a copy even after that, listening has only taken its time.
    fn end_round(&mut self, cx: &mut Context, replay: &Replay, reached: Epoch) {
        let lag = cx.sealed().0.saturating_sub(reached.0);
        if !cx.is_listening() && (TOLERATED_LAG_EPOCHS..replay.first_lag).contains(&lag) {
            cx.gate.resume_at_newest_seal();
        } else if reached < self.catch_up.missed {
            self.catch_up.accepted = cx.sealed();
        }
        // Nothing will turn up of an epoch that was sealed while we were not listening.
        if lag > 0 && reached + 1 < self.catch_up.missed {
            self.catch_up.stuck = Some((reached, cx.now - PATIENCE));
        }
        cx.gate.set_catching_up(false);
    }

    fn begin_replay(&mut self, cx: &mut Context, epochs: &Epochs) -> Option<Replay> {
        let applied = cx.ledger.applied();
        if epochs.is_applying() || cx.sealed() <= applied || cx.poll_store_is_behind() {
            return None;
        }
        // A start ends only at a moment when all that was copied is durable, and another copy would put that off.
        let awaits_flush = !cx.is_starting() && !cx.is_running() && applied >= cx.gate.resume_at();
        if awaits_flush && !cx.poll_durable() {
            return None;
        }
        let stuck = &mut self.catch_up.stuck;
        let (_, since) =
            *stuck.insert(stuck.filter(|it| it.0 == applied).unwrap_or((applied, cx.now)));
        let may_turn_up = applied >= cx.gate.resume_at() || epochs.has_seal(applied + 1);
        // Peers pass on a seal with each beacon, which is too slow a way through very many.
        let is_near = cx.sealed() <= applied + SEALS_AHEAD;
        if may_turn_up && is_near && cx.now < since + PATIENCE {
            cx.wake_by(since + PATIENCE);
            return None;
        }
        let ranges = match cx.ledger.metadata().copying.clone() {
            Some(Selection::Data { after }) => CopyRanges::all_after(after),
            _ => CopyRanges::default(),
        };
        Some(Replay {
            at: None,
            kept: cx.ledger.origin() + 1,
            history: HistoryCursor::start_of((applied + 1).max(cx.ledger.metadata().oldest)),
            ahead: HistoryAhead::default(),
            complete_at: None,
            is_resumed: cx.ledger.metadata().copying.is_some(),
            is_unflushed: false,
            ranges,
            wanted: Wanted::default(),
            requests: Vec::new(),
            usual: Duration::ZERO,
            transfer: Duration::ZERO,
            flow: std::mem::take(&mut self.catch_up.flow).unless_outdated(cx.now),
            overdue: VecDeque::new(),
            failures: 0,
            retry_at: cx.now,
            paid_at: cx.now,
            first_lag: cx.sealed().0 - applied.0,
            keeps_up: cx.sealed() <= applied.max(self.catch_up.accepted) + TOLERATED_LAG_EPOCHS,
        })
    }

    fn request_pages(&mut self, cx: &mut Context, epochs: &Epochs, replay: &mut Replay) {
        let rehearsed = self.catch_up.due_rehearsal(cx).map(|it| it.through);
        let lacks_room = rehearsed.is_some() || cx.ledger.room.is_exhausted();
        // Unflushed rows count twice against the room, and a copy pins no epoch that would have them flushed.
        if lacks_room && std::mem::take(&mut replay.is_unflushed) {
            cx.ledger.flush();
        }
        if let Some(through) = rehearsed {
            if replay.at.is_some_and(|at| at < through) {
                replay.fail(cx.now);
            }
        } else if lacks_room {
            replay.retry_at = cx.now + RETRY_AFTER;
        } else if cx.ledger.store().is_behind() {
            replay.retry_at = cx.now + BEHIND_PAUSE;
        }
        if cx.now < replay.retry_at {
            return;
        }
        if replay.at.is_none() {
            replay.at = choose_snapshot(cx, epochs, rehearsed.unwrap_or_default(), replay.failures);
            replay.kept = cx.peers.oldest_kept(replay.at.unwrap_or_default());
        }
        let Some(at) = replay.at.filter(|at| cx.poll_seeds_before(*at)) else {
            replay.retry_at = cx.now + RETRY_AFTER;
            return;
        };
        let is_rehearsed = rehearsed.is_some();
        while replay.requests.len() < replay.flow.pages_at_once().min(cx.ledger.room.pages()) {
            let next = match self.catch_up.rehearsal.as_mut().filter(|_| is_rehearsed) {
                Some(rehearsal) => next_to_rehearse(cx, rehearsal, replay, at),
                None => next_selection(cx, replay, at),
            };
            let Some(selection) = next else { break };
            let is_ahead = |from: &Position| !is_rehearsed && *from > replay.history.position();
            let guess = position_of(&selection).filter(is_ahead);
            let request = self.request_page(cx, replay, PageQuery { at, selection });
            replay.requests.push(PageRequest { is_rehearsed, guess, ..request });
        }
    }

    /// Asks the peers that are likely to answer soonest, which spreads the pages over all that are quick.
    fn request_page(&mut self, cx: &mut Context, replay: &Replay, query: PageQuery) -> PageRequest {
        let (tag, sources) = (self.fresh_tag(), sources_of(&query));
        let has_it = |peer: &ReplicaId| cx.peers.applied(peer.seat) >= Some(query.at);
        let mut peers: Vec<ReplicaId> = cx.me.peers().filter(has_it).collect();
        let owed_by = |seat| replay.requests.iter().filter(|it| it.is_owed_by(seat)).count();
        let delays = &self.catch_up.delays;
        peers.sort_by_key(|it| {
            (delays.is_shunned(it.seat, cx.now), delays.expected(it.seat, owed_by(it.seat)))
        });
        self.catch_up.delays.fade();
        let mut request = PageRequest {
            tag,
            query,
            is_rehearsed: false,
            guess: None,
            sources,
            trusted: BySeat::default(),
            sent_at: cx.now,
            asked_first: BySeat::default(),
            asked_in_full: BySeat::default(),
            refuted: BySeat::default(),
            widened: false,
            is_timed: false,
            answers: Tally::default(),
            pages: BySeat::default(),
        };
        cx.me.peers().for_each(|peer| request.trusted[peer.seat] = cx.gate.trusts(peer.seat));
        for (number, peer) in peers.into_iter().take(sources).enumerate() {
            request.asked_first[peer.seat] = true;
            request.ask(cx, peer, number == 0);
        }
        request
    }

    /// Asks for a widened page from one more peer, which has shown that it has it.
    fn add_sender(&self, cx: &mut Context, replay: &Replay, request: &mut PageRequest) {
        let due_at = replay.due_at(request);
        let most = if cx.now < due_at {
            cx.wake_by(due_at);
            1
        } else {
            SENDERS
        };
        let is_spare = |it: &ReplicaId| {
            request.asked_in_full[it.seat].is_none() && request.is_seconded(it.seat)
        };
        let spares = cx.me.peers().filter(is_spare);
        let best = spares.min_by_key(|it| self.catch_up.delays.expected(it.seat, 0));
        if let Some(peer) = best.filter(|_| request.senders() < most) {
            request.ask(cx, peer, true);
        }
    }

    pub(super) fn on_copied_page(
        &mut self,
        cx: &mut Context,
        peer: ReplicaId,
        tag: Tag,
        digest: Option<Digest>,
        page: Option<Page>,
    ) {
        let Some(replay) = &mut self.catch_up.replay else { return };
        if digest.is_some() {
            replay.note_late_answer(tag, peer.seat);
        }
        let Replay { requests, usual, flow, .. } = replay;
        let is_awaited = |it: &&mut PageRequest| it.tag == tag && it.is_open_to(peer.seat);
        let Some(request) = requests.iter_mut().find(is_awaited) else { return };
        if digest.is_some() && !std::mem::replace(&mut request.is_timed, true) {
            *usual = (*usual * 3 + cx.now.since(request.sent_at)) / 4;
        }
        let page = page.filter(|page| {
            request.is_sending(peer.seat)
                && Some(page_format::digest(page)) == digest
                && page_format::documents_hold(page)
        });
        if let (Some(_), Some(asked_at)) = (&page, request.asked_in_full[peer.seat]) {
            flow.note_page(asked_at, cx.now);
        }
        if !request.widened {
            self.catch_up.delays.note(peer.seat, cx.now.since(request.sent_at));
        }
        request.answers.insert(peer.seat, digest);
        request.pages[peer.seat] = page;
    }

    /// Stores the pages that are in and vouched for. For the rest, asks more widely, waits, or gives up.
    fn await_pages(&mut self, cx: &mut Context, table: &Table, replay: &mut Replay) {
        let mut has_failed = false;
        for mut request in std::mem::take(&mut replay.requests) {
            let is_late = cx.now >= replay.deadline(&request);
            if let Some(page) = self.take_vouched_page(cx, replay, &mut request) {
                replay.failures = 0;
                replay.pay_for(&page, cx.now);
                replay.transfer = longest_lately(replay.transfer, cx.now.since(request.sent_at));
                if let Some(from) = request.guess {
                    replay.ahead.keep(from, page);
                    continue;
                }
                if continues_our_chain(cx, &page) {
                    if position_of(&request.query.selection).is_some() {
                        replay.ahead.measure(&page);
                    }
                    match self.catch_up.rehearsal.as_mut().filter(|_| request.is_rehearsed) {
                        Some(rehearsal) => rehearsal.pass(cx, &request.query, &page),
                        None => store_page(cx, table, replay, request.query, page),
                    }
                    continue;
                }
            }
            let have_answered = request.answers.len() >= request.sources;
            let waited = cx.now.since(request.sent_at);
            let was_widened = request.widened;
            if is_late || (have_answered && !was_widened) {
                for seat in Seat::all().filter(|seat| request.is_owed_by(*seat)) {
                    self.catch_up.delays.penalize(seat, waited);
                    if is_late {
                        self.catch_up.delays.shun(seat, cx.now);
                    }
                }
                if !was_widened {
                    widen(cx, &mut request);
                }
            }
            if is_late && was_widened {
                if !has_failed {
                    replay.note_timeout(request.tag, waited);
                }
                has_failed = true;
            } else if request.widened && !has_failed {
                self.add_sender(cx, replay, &mut request);
                has_failed = request.is_exhausted();
            }
            replay.requests.push(request);
        }
        if has_failed {
            replay.fail(cx.now);
        }
    }

    fn take_vouched_page(
        &mut self,
        cx: &mut Context,
        replay: &Replay,
        request: &mut PageRequest,
    ) -> Option<Page> {
        let rehearsal = self.catch_up.rehearsal.as_ref().filter(|_| request.is_rehearsed);
        let history = rehearsal.map_or(replay.history, |it| it.history);
        let (source, page) = Seat::all().find_map(|seat| {
            let is_seconded = request.is_seconded(seat);
            let page = request.pages[seat].take_if(|_| is_seconded)?;
            // The seals can vouch for a guess only in its turn.
            let holds = (request.guess.is_some()
                || is_as_sealed(cx, replay, history, &request.query, &page))
                && seals_hold(cx, &page);
            if !holds {
                cx.events.note(Event::PageDisputed);
                self.catch_up.delays.penalize(seat, Duration::ZERO);
                request.refuted[seat] = true;
            }
            holds.then_some((seat, page))
        })?;
        let agrees = |seat: &Seat| request.answers.get(*seat) == request.answers.get(source);
        for seat in Seat::all().filter(|seat| request.has_digest_of(*seat) && !agrees(seat)) {
            cx.events.note(Event::PageDisputed);
            self.catch_up.delays.penalize(seat, Duration::ZERO);
        }
        Some(page)
    }
}
