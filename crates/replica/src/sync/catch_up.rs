//! Copying from peers the sealed epochs that we cannot apply ourselves.
//!
//! We copy the history since our own last epoch, and the value of every key that it names. Pages
//! come from a snapshot for as long as peers keep it, and then from a newer one. A key is therefore
//! never older than the last change that we have replayed, and once the history has been replayed
//! through the newest snapshot used, the store is exact.
//!
//! Several pages are on their way at once, all from one snapshot, so their order does not matter.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_protocol::quorum::{REPLICAS, VOUCH};
use ledgerline_protocol::{
    Digest, Epoch, Key, Page, PageQuery, Peer, ReplicaId, Seal, Seat, Selection, Tag, Tally,
    Timestamp,
};

use super::Syncer;
use super::key_ranges::CopyRanges;
use crate::context::{Context, PAGES_AT_ONCE};
use crate::epoch::{Epochs, SEALS_AHEAD, check_chain};
use crate::io::{BySeat, Change, Event};
use crate::safety::sign_gate::TOLERATED_LAG_EPOCHS;
use crate::state::page_format;
use crate::state::schema::{self, History};
use crate::txn::Transactions;

/// How long we wait for a missing transaction or seal to turn up before we copy its epoch.
const PATIENCE: Duration = Duration::from_millis(300);

/// The keys asked for in one page. They are found one by one, so more pages are quicker than longer.
const KEYS_AT_ONCE: usize = ledgerline_protocol::lists::PAGE_KEYS;

/// How long the chosen peers get before every peer is asked, and how long they all get. A page
/// that times out gets longer next time, in case the network is just that slow.
const WIDEN_AFTER: Duration = Duration::from_millis(300);
const GIVE_UP_AFTER: Duration = Duration::from_secs(1);

/// Both waits are longer by this many times what a first answer usually takes, since asking more
/// peers whose disks are slow would only slow them further.
const USUAL_TIMES: u32 = 4;

/// The most that is allowed for a page's own way over a narrow link.
const LONGEST_TRANSFER: Duration = Duration::from_secs(30);

/// The peers that are asked about a page at first. Two could be a liar and a disk with an altered row.
const SOURCES: usize = VOUCH + 1;

const RETRY_AFTER: Duration = Duration::from_millis(50);

/// No page is asked for until this long after our own store was last behind.
const BEHIND_PAUSE: Duration = Duration::from_millis(2);

/// The delay that counts against a peer for a page that it did not supply.
const PENALTY: Duration = Duration::from_secs(2);

/// An empty store copies the data outright, unless there are only this many epochs to replay.
const WORTH_REPLAYING_EPOCHS: u64 = 4;

#[derive(Default)]
pub(super) struct CatchUp {
    replay: Option<Replay>,
    /// Since when this applied epoch has been behind the newest seal.
    stuck: Option<(Epoch, Timestamp)>,
    /// We go on serving while we copy what was sealed through this epoch.
    accepted: Epoch,
    /// How long each peer took over its last page.
    delays: BySeat<Duration>,
}

struct Replay {
    /// The snapshot that we are reading, while it works.
    at: Option<Epoch>,
    /// Where that snapshot's history begins. Peers' later pruning does not change it.
    kept: Epoch,
    /// The next row of history.
    epoch: Epoch,
    row: u32,
    /// The history has been copied to its end in this snapshot.
    complete_at: Option<Epoch>,
    /// What is left of a full copy. The metadata has only the first, so a restart copies some again.
    ranges: CopyRanges,
    /// Named by the history so far, and still to be asked for.
    keys: BTreeSet<Key>,
    requests: Vec<PageRequest>,
    /// How long the quickest peer takes to answer, which a liar cannot make longer.
    usual: Duration,
    /// How long it has lately taken for the page itself to come.
    transfer: Duration,
    failures: u32,
    retry_at: Timestamp,
    /// By how many epochs we were behind when it began.
    first_lag: u64,
    /// Then we hear all that commits meanwhile, and lack no more however long it takes.
    began_near: bool,
}

struct PageRequest {
    tag: Tag,
    query: PageQuery,
    sent_at: Timestamp,
    /// How many peers were asked at first.
    asked: usize,
    /// Who has been asked for the page itself.
    asked_in_full: BySeat<bool>,
    widened: bool,
    /// Only its very first answer is timed, or a liar could have it widened and so seem slow.
    is_timed: bool,
    /// Whether 2 peers have shown that they have the page, and how long the first copy took to come.
    is_under_way: bool,
    page_took: Option<Duration>,
    /// Each answer's digest, or `None` for a peer that does not have the page.
    answers: Tally<Option<Digest>>,
    pages: BySeat<Option<Page>>,
}

impl PageRequest {
    /// The digest that 3 peers give. It may be that only 2 have the page, so those will do once a third
    /// has said that it lacks it and there is no one left to wait for, unless 2 others differ.
    fn vouched_digest(&self, cx: &Context, is_late: bool) -> Option<Digest> {
        let digests = self.answers.by(|answer| *answer);
        let is_awaited = |peer: ReplicaId| {
            cx.peers.applied(peer.seat) >= Some(self.query.at)
                && self.answers.get(peer.seat).is_none()
        };
        let is_unopposed = digests.agreed_by(digests.len()).is_some();
        let is_over = (is_unopposed && !cx.me.peers().any(is_awaited)) || self.is_over(is_late);
        let is_scarce = self.answers.count(Option::is_none) > 0;
        let needed = if is_over && is_scarce { VOUCH } else { SOURCES };
        let digest = *digests.agreed_by(SOURCES).or(digests.agreed_by(needed))?;
        let others = digests.by(|other| (*other != digest).then_some(*other));
        let is_contested = others.agreed_by(digests.count(|it| *it == digest)).is_some();
        (!is_contested).then_some(digest)
    }

    /// Whether every peer has been asked, and has had its chance.
    fn is_over(&self, is_late: bool) -> bool {
        self.widened && (self.answers.len() == REPLICAS - 1 || is_late)
    }
}

impl Replay {
    /// When a request is next to be widened, or given up.
    fn deadline(&self, request: &PageRequest) -> Timestamp {
        let give_up_after = GIVE_UP_AFTER * (1 + self.failures.min(4)) + 2 * self.transfer;
        let patience = if request.widened { give_up_after } else { WIDEN_AFTER };
        request.sent_at + patience + self.usual * USUAL_TIMES
    }

    /// Pages differ in size, so a long time is forgotten only slowly.
    fn note_transfer(&mut self, took: Duration) {
        self.transfer = took.max(self.transfer * 7 / 8).min(LONGEST_TRANSFER);
    }

    fn awaits(&self, is_it: impl Fn(&Selection) -> bool) -> bool {
        self.requests.iter().any(|request| is_it(&request.query.selection))
    }

    /// Gives up on the snapshot, and on all that was asked of it.
    fn fail(&mut self, now: Timestamp) {
        for request in self.requests.drain(..) {
            if let Selection::Keys(keys) = request.query.selection {
                self.keys.extend(keys);
            }
        }
        (self.at, self.failures) = (None, self.failures.saturating_add(1));
        self.retry_at = now + RETRY_AFTER;
    }
}

fn end_replay(cx: &mut Context, txns: &mut Transactions, epochs: &mut Epochs, epoch: Epoch) {
    let Some(seal) = cx.ledger.seal_of(epoch) else {
        return cx.ledger.condemn("the history that was copied has no last seal");
    };
    cx.events.note(Event::CaughtUp);
    epochs.reach(cx, txns, seal);
    cx.ledger.rely_on_store();
    cx.wake_by(cx.now);
}

/// An epoch that enough peers say they have reached. They may not all have kept its snapshot, so
/// each failure moves on to another.
fn choose_snapshot(cx: &Context, epochs: &Epochs, failures: u32) -> Option<Epoch> {
    let least = cx.ledger.metadata().frontier.max(cx.ledger.applied() + 1);
    // A copy cannot be abandoned, and one of two sources may be a liar that will not finish it.
    // In a gap there is another way on, and it may be that no honest replica but one is past it.
    // That way is gone once an honest peer has pruned its seals, which it does only when 3 others are past.
    let next = cx.ledger.applied() + 1;
    let can_follow = epochs.is_in_a_gap(cx, next) && cx.peers.oldest_kept(next + 1) <= next;
    let sources = if can_follow { VOUCH + 1 } else { VOUCH };
    let reached = (sources..REPLICAS).filter_map(|count| cx.peers.applied_by(count));
    let usable: Vec<Epoch> = reached.filter(|epoch| *epoch >= least).collect();
    usable.get((1 + failures as usize) % usable.len().max(1)).copied()
}

fn next_selection(cx: &mut Context, replay: &mut Replay, at: Epoch) -> Option<Selection> {
    let (kept, store) = (replay.kept, cx.ledger.metadata());
    let is_empty = store.frontier == Epoch(0);
    let history_is_gone = replay.epoch < kept && store.base + 1 < kept;
    if history_is_gone || (is_empty && at > Epoch(WORTH_REPLAYING_EPOCHS)) {
        begin_full_copy(cx, replay, at);
    }
    if cx.ledger.metadata().copying.is_some() {
        let cursors = replay.ranges.cursors().cloned();
        let mut pages = cursors.map(|after| Selection::Data { after });
        return pages.find(|page| !replay.awaits(|asked| asked == page));
    }
    if !replay.keys.is_empty() {
        let keys = std::iter::from_fn(|| replay.keys.pop_first());
        return Some(Selection::Keys(keys.take(KEYS_AT_ONCE).collect()));
    }
    if replay.complete_at >= Some(at)
        || replay.awaits(|asked| matches!(asked, Selection::History { .. }))
    {
        return None;
    }
    // After a full copy, the history from before it is only wanted as far as it is still kept.
    let needed_from = cx.ledger.metadata().base + 1;
    let kept = if replay.failures > 0 {
        kept.max(dispensable_before(cx, at).min(needed_from))
    } else {
        kept
    };
    if replay.epoch < kept && kept <= needed_from {
        cx.ledger.drop_history_before(kept);
        (replay.epoch, replay.row) = (kept, 0);
    }
    Some(Selection::History { epoch: replay.epoch, row: replay.row })
}

/// The history before this may be left out if it cannot be had. Peers prune at their own pace, so of
/// two honest sources one may lack it. That takes one peer's word, so it goes only for what has expired.
fn dispensable_before(cx: &Context, at: Epoch) -> Epoch {
    let expired = at - u64::from(cx.charter.timing().retention_epochs);
    cx.peers.oldest_kept_by_all(at).min(expired + 1)
}

fn begin_full_copy(cx: &mut Context, replay: &mut Replay, at: Epoch) {
    cx.events.note(Event::FullCopy);
    cx.gate.resume_at_newest_seal();
    cx.ledger.empty_for_copy(at);
    (replay.epoch, replay.row, replay.complete_at) = (Epoch(1), 0, None);
    replay.ranges = CopyRanges::all_after(None);
    replay.keys.clear();
    replay.requests.clear();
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
    for peer in cx.me.peers().filter(|peer| request.pages[peer.seat].is_none()) {
        request.asked_in_full[peer.seat] = true;
        request.answers.remove(peer.seat);
        let query = request.query.clone();
        cx.effects.tell(peer, Peer::WantPage { tag: request.tag, query, full: true });
    }
    request.widened = true;
}

fn store_page(cx: &mut Context, replay: &mut Replay, query: PageQuery, page: Page) {
    match query.selection {
        Selection::Data { after } => {
            if replay.ranges.advance(&after, page_format::ends(&page), PAGES_AT_ONCE) {
                cx.events.note(Event::CopySplit);
            }
            let first = replay.ranges.cursors().next().cloned();
            cx.ledger.set_copying(first.map(|after| Selection::Data { after }));
        }
        Selection::Keys(keys) => replay.keys.extend(keys.into_iter().skip(page.rows.len())),
        Selection::History { .. } => {
            if let Some(Selection::History { epoch, row }) = page_format::continuation(&page) {
                (replay.epoch, replay.row) = (epoch, row);
            }
            replay.complete_at = (!page.more).then_some(query.at);
            replay.keys.extend(keys_changed_in(cx, &page));
        }
    }
    if page.more {
        cx.events.note(Event::FullPageCopied);
    }
    let before = cx.ledger.metadata().frontier;
    if cx.ledger.applied() < before && before < query.at {
        cx.events.note(Event::SnapshotChanged);
    }
    let change = |(key, value)| match value {
        Some(value) => Change::Put { key, value },
        None => Change::Delete { key },
    };
    cx.ledger.write_copied(query.at, page.rows.into_iter().map(change).collect());
}

/// The keys that a page of history changed after the epoch that all our data has reached.
fn keys_changed_in(cx: &Context, page: &Page) -> Vec<Key> {
    let mut changed = Vec::new();
    for (row, value) in &page.rows {
        if schema::history_place(row).is_some_and(|(epoch, _)| epoch > cx.ledger.metadata().base)
            && let Some(History::Slice { keys, .. }) =
                value.as_ref().and_then(|it| cx.ledger.parse(it))
        {
            changed.extend(keys);
        }
    }
    changed
}

impl Syncer {
    pub fn cancel_catch_up(&mut self, cx: &mut Context) {
        self.catch_up.replay = None;
        cx.gate.set_catching_up(false);
    }

    pub fn catch_up(&mut self, cx: &mut Context, txns: &mut Transactions, epochs: &mut Epochs) {
        let Some(mut replay) =
            self.catch_up.replay.take().or_else(|| self.begin_replay(cx, epochs))
        else {
            return;
        };
        self.await_pages(cx, &mut replay);
        let done = replay.keys.is_empty()
            && replay.requests.is_empty()
            && replay.complete_at >= Some(cx.ledger.metadata().frontier);
        if let (true, Some(epoch)) = (done, replay.complete_at) {
            self.end_round(cx, &replay, epoch);
            return end_replay(cx, txns, epochs, epoch);
        }
        self.request_pages(cx, epochs, &mut replay);
        let deadlines = replay.requests.iter().map(|request| replay.deadline(request));
        cx.wake_by(deadlines.min().unwrap_or(replay.retry_at));
        cx.gate.set_catching_up(!replay.began_near);
        self.catch_up.replay = Some(replay);
    }

    /// One that is still far behind stays out, or it would serve and stop again in a moment. But if its
    /// rounds gain nothing, it can get near the seals only by hearing what commits meanwhile.
    fn end_round(&mut self, cx: &mut Context, replay: &Replay, reached: Epoch) {
        let lag = cx.sealed().0.saturating_sub(reached.0);
        if !cx.is_listening() && (TOLERATED_LAG_EPOCHS..replay.first_lag).contains(&lag) {
            cx.gate.resume_at_newest_seal();
        } else {
            self.catch_up.accepted = cx.sealed();
        }
        cx.gate.set_catching_up(false);
    }

    fn begin_replay(&mut self, cx: &mut Context, epochs: &Epochs) -> Option<Replay> {
        let applied = cx.ledger.applied();
        if epochs.is_applying() || cx.sealed() <= applied || cx.poll_store_is_behind() {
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
            kept: Epoch(1),
            epoch: (applied + 1).max(cx.ledger.metadata().oldest),
            row: 0,
            complete_at: None,
            ranges,
            keys: BTreeSet::new(),
            requests: Vec::new(),
            usual: Duration::ZERO,
            transfer: Duration::ZERO,
            failures: 0,
            retry_at: cx.now,
            first_lag: cx.sealed().0 - applied.0,
            began_near: cx.sealed() <= applied.max(self.catch_up.accepted) + TOLERATED_LAG_EPOCHS,
        })
    }

    fn request_pages(&mut self, cx: &mut Context, epochs: &Epochs, replay: &mut Replay) {
        if cx.ledger.store().is_behind() {
            replay.retry_at = cx.now + BEHIND_PAUSE;
        }
        if cx.now < replay.retry_at {
            return;
        }
        if replay.at.is_none() {
            replay.at = choose_snapshot(cx, epochs, replay.failures);
            replay.kept = cx.peers.oldest_kept(replay.at.unwrap_or_default());
        }
        let Some(at) = replay.at else {
            replay.retry_at = cx.now + RETRY_AFTER;
            return;
        };
        while replay.requests.len() < PAGES_AT_ONCE
            && let Some(selection) = next_selection(cx, replay, at)
        {
            replay.requests.push(self.request_page(cx, PageQuery { at, selection }));
        }
    }

    /// Being asked counts against a peer until it answers, which spreads the pages over them all.
    fn request_page(&mut self, cx: &mut Context, query: PageQuery) -> PageRequest {
        let at = query.at;
        let tag = self.fresh_tag();
        let mut asked_in_full = BySeat::<bool>::default();
        let has_it = |peer: &ReplicaId| cx.peers.applied(peer.seat) >= Some(at);
        let mut peers: Vec<ReplicaId> = cx.me.peers().filter(has_it).collect();
        peers.sort_by_key(|peer| self.catch_up.delays[peer.seat]);
        let asked = peers.len().clamp(VOUCH, SOURCES);
        for (number, peer) in peers.into_iter().take(asked).enumerate() {
            asked_in_full[peer.seat] = number == 0;
            self.catch_up.delays[peer.seat] += PENALTY;
            cx.effects.tell(peer, Peer::WantPage { tag, query: query.clone(), full: number == 0 });
        }
        PageRequest {
            tag,
            query,
            sent_at: cx.now,
            asked,
            asked_in_full,
            widened: false,
            is_timed: false,
            is_under_way: false,
            page_took: None,
            answers: Tally::default(),
            pages: BySeat::default(),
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
        let Some(Replay { requests, usual, .. }) = &mut self.catch_up.replay else { return };
        let is_awaited = |it: &&mut PageRequest| it.tag == tag && it.pages[peer.seat].is_none();
        let Some(request) = requests.iter_mut().find(is_awaited) else { return };
        if digest.is_some() && !std::mem::replace(&mut request.is_timed, true) {
            *usual = (*usual * 3 + cx.now.since(request.sent_at)) / 4;
        }
        let page = page.filter(|page| {
            request.asked_in_full[peer.seat]
                && Some(page_format::digest(page)) == digest
                && page_format::documents_hold(page)
        });
        // A peer that was asked for the page and sent only its digest has not really answered.
        if digest.is_some() && (page.is_some() || !request.asked_in_full[peer.seat]) {
            self.catch_up.delays[peer.seat] = cx.now.since(request.sent_at);
        }
        if page.is_some() {
            request.page_took.get_or_insert(cx.now.since(request.sent_at));
        }
        request.answers.insert(peer.seat, digest);
        request.pages[peer.seat] = page;
        request.is_under_way |= request.answers.by(|answer| *answer).agreed_by(VOUCH).is_some();
    }

    /// Stores the pages that are in and vouched for. For the rest, asks more widely, waits, or gives up.
    fn await_pages(&mut self, cx: &mut Context, replay: &mut Replay) {
        let mut has_failed = false;
        for mut request in std::mem::take(&mut replay.requests) {
            let is_late = cx.now >= replay.deadline(&request);
            if let Some(page) = self.take_vouched_page(cx, &mut request, is_late) {
                replay.failures = 0;
                replay.note_transfer(request.page_took.unwrap_or_default());
                if continues_our_chain(cx, &page) {
                    store_page(cx, replay, request.query, page);
                    continue;
                }
            }
            if request.is_over(is_late) {
                has_failed = true;
                if is_late && request.is_under_way && request.page_took.is_none() {
                    replay.note_transfer(cx.now.since(request.sent_at));
                }
            } else if !request.widened && (request.answers.len() >= request.asked || is_late) {
                widen(cx, &mut request);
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
        request: &mut PageRequest,
        is_late: bool,
    ) -> Option<Page> {
        let vouched = request.vouched_digest(cx, is_late)?;
        let agrees = |seat: &Seat| request.answers.get(*seat) == Some(&Some(vouched));
        let mut offers = Seat::all().filter(agrees);
        let page = offers.find_map(|seat| {
            let page = request.pages[seat].take()?;
            let holds = seals_hold(cx, &page);
            if !holds {
                self.catch_up.delays[seat] += PENALTY;
            }
            holds.then_some(page)
        })?;
        let has_answered = |seat: &Seat| matches!(request.answers.get(*seat), Some(Some(_)));
        for seat in Seat::all().filter(|seat| has_answered(seat) && !agrees(seat)) {
            cx.events.note(Event::PageDisputed);
            self.catch_up.delays[seat] += PENALTY;
        }
        Some(page)
    }
}
