//! Copying from peers the sealed epochs that we cannot apply ourselves. Section 6 of the protocol.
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
    Digest, Epoch, Key, Page, PageQuery, Peer, ReplicaId, Seat, Selection, Tag, Timestamp,
};

use crate::pages;
use crate::peers::BySeat;
use crate::rows::{self, History, Mark};
use crate::sealing::SEALS_AHEAD;
use crate::stretches::Stretches;
use crate::{Change, Event, Replica, Store};

/// How long we wait for a missing transaction or seal to turn up before we copy its epoch.
const PATIENCE: Duration = Duration::from_millis(300);

pub(crate) const PAGES_AT_ONCE: usize = 8;

/// The keys asked for in one page. They are found one by one, so more pages are quicker than longer.
const KEYS_AT_ONCE: usize = 512;

/// How long the two chosen peers get before every peer is asked, and how long they all get. A page
/// that times out gets longer next time, in case the network is just that slow.
const WIDEN_AFTER: Duration = Duration::from_millis(300);
const GIVE_UP_AFTER: Duration = Duration::from_secs(1);

/// Both waits are longer by this many times what a first answer usually takes, since asking more
/// peers whose disks are slow would only slow them further.
const USUAL_TIMES: u32 = 4;

const RETRY_AFTER: Duration = Duration::from_millis(50);

/// The delay that counts against a peer for a page that it did not supply.
const PENALTY: Duration = Duration::from_secs(2);

/// An empty store copies the data outright, unless there are only this many epochs to replay.
const WORTH_REPLAYING_EPOCHS: u64 = 4;

const DURABILITY_POLL: Duration = Duration::from_millis(20);

pub(crate) struct CatchingUp {
    replay: Option<Replay>,
    /// Since when this applied epoch has been behind the newest seal.
    stuck: Option<(Epoch, Timestamp)>,
    /// How long each peer took over its last page.
    delays: BySeat<Duration>,
    next_tag: Tag,
    /// An epoch that we copied, and that the log cannot rebuild if the store should lose it.
    not_yet_durable: Option<Epoch>,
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
    /// What is left of a full copy. The mark has only the first, so a restart copies some again.
    stretches: Stretches,
    /// Named by the history so far, and still to be asked for.
    keys: BTreeSet<Key>,
    requests: Vec<PageRequest>,
    /// How long the quicker of two peers takes over a page, which a liar cannot make longer.
    usual: Duration,
    failures: u32,
    retry_at: Timestamp,
}

struct PageRequest {
    tag: Tag,
    query: PageQuery,
    sent_at: Timestamp,
    /// Who has been asked for the page itself.
    asked_in_full: BySeat<bool>,
    widened: bool,
    /// Each answer's digest, or `None` for a peer that does not have the page.
    answers: BySeat<Option<Option<Digest>>>,
    pages: BySeat<Option<Page>>,
}

impl PageRequest {
    fn vouched_digest(&self) -> Option<Digest> {
        let digests = self.answers.present().flatten();
        digests
            .clone()
            .copied()
            .find(|it| digests.clone().filter(|other| *other == it).count() >= VOUCH)
    }
}

impl Replay {
    /// When a request is next to be widened, or given up.
    fn deadline(&self, request: &PageRequest) -> Timestamp {
        let give_up_after = GIVE_UP_AFTER * (1 + self.failures.min(4));
        let patience = if request.widened { give_up_after } else { WIDEN_AFTER };
        request.sent_at + patience + self.usual * USUAL_TIMES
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

impl CatchingUp {
    pub fn new(seed: u64) -> CatchingUp {
        let (replay, stuck, delays, not_yet_durable) = Default::default();
        CatchingUp { replay, stuck, delays, next_tag: seed, not_yet_durable }
    }

    pub fn is_active(&self) -> bool {
        self.replay.is_some()
    }

    pub fn cancel(&mut self) {
        self.replay = None;
    }

    /// A tag for a page. They start at random, so that an answer to an earlier start is not mistaken.
    pub fn fresh_tag(&mut self) -> Tag {
        self.next_tag = self.next_tag.wrapping_add(1);
        self.next_tag
    }
}

impl<S: Store> Replica<S> {
    /// Whether this replica could rebuild all that it has applied from its own disk. Until then it
    /// must not report, or after a power loss there might be a seal that no two replicas can serve.
    pub(crate) fn catch_up_is_durable(&mut self) -> bool {
        let durable = self.ledger.store.durable();
        self.catching_up.not_yet_durable.take_if(|copied| durable >= Some(*copied));
        if self.catching_up.not_yet_durable.is_some() {
            self.wake_by(self.now + DURABILITY_POLL);
        }
        self.catching_up.not_yet_durable.is_none()
    }

    pub(crate) fn catch_up(&mut self) {
        let Some(mut replay) = self.catching_up.replay.take().or_else(|| self.begin_replay())
        else {
            return;
        };
        self.await_pages(&mut replay);
        let done = replay.keys.is_empty()
            && replay.requests.is_empty()
            && replay.complete_at >= Some(self.ledger.mark.frontier);
        if let (true, Some(epoch)) = (done, replay.complete_at) {
            return self.end_replay(epoch);
        }
        self.request_pages(&mut replay);
        let deadlines = replay.requests.iter().map(|request| replay.deadline(request));
        self.wake_by(deadlines.min().unwrap_or(replay.retry_at));
        self.catching_up.replay = Some(replay);
    }

    fn begin_replay(&mut self) -> Option<Replay> {
        let applied = self.ledger.applied();
        if self.applying.is_some() || self.standing().sealed <= applied {
            return None;
        }
        let stuck = &mut self.catching_up.stuck;
        let (_, since) =
            *stuck.insert(stuck.filter(|it| it.0 == applied).unwrap_or((applied, self.now)));
        let may_turn_up =
            applied >= self.resume_at || self.sealing.seals.contains_key(&(applied + 1));
        // Peers pass on a seal with each beacon, which is too slow a way through very many.
        let is_near = self.standing().sealed <= applied + SEALS_AHEAD;
        if may_turn_up && is_near && self.now < since + PATIENCE {
            self.wake_by(since + PATIENCE);
            return None;
        }
        let stretches = match self.ledger.mark.copying.clone() {
            Some(Selection::Data { after }) => Stretches::all_after(after),
            _ => Stretches::default(),
        };
        Some(Replay {
            at: None,
            kept: Epoch(1),
            epoch: (applied + 1).max(self.ledger.mark.oldest),
            row: 0,
            complete_at: None,
            stretches,
            keys: BTreeSet::new(),
            requests: Vec::new(),
            usual: Duration::ZERO,
            failures: 0,
            retry_at: self.now,
        })
    }

    fn end_replay(&mut self, epoch: Epoch) {
        let Some(seal) = self.sealed_with(epoch) else {
            return self.ledger.condemn("the history that was copied has no last seal");
        };
        self.events.note(Event::CaughtUp);
        self.reach(seal);
        self.rely_on_store();
        self.wake_by(self.now);
    }

    /// The log cannot rebuild what has been applied, so the store has to make it durable.
    pub(crate) fn rely_on_store(&mut self) {
        self.catching_up.not_yet_durable = Some(self.ledger.applied());
        self.ledger.store.flush();
    }

    fn request_pages(&mut self, replay: &mut Replay) {
        if self.now < replay.retry_at {
            return;
        }
        if replay.at.is_none() {
            replay.at = self.choose_snapshot(replay.failures);
            replay.kept = self.peers.oldest_kept(replay.at.unwrap_or_default());
        }
        let Some(at) = replay.at else {
            replay.retry_at = self.now + RETRY_AFTER;
            return;
        };
        while replay.requests.len() < PAGES_AT_ONCE
            && let Some(selection) = self.next_selection(replay, at)
        {
            replay.requests.push(self.request_page(PageQuery { at, selection }));
        }
    }

    /// Being asked counts against a peer until it answers, which spreads the pages over them all.
    fn request_page(&mut self, query: PageQuery) -> PageRequest {
        let at = query.at;
        let tag = self.catching_up.fresh_tag();
        let mut asked_in_full = BySeat::<bool>::default();
        let has_it =
            |peer: &ReplicaId| self.peers.beacons[peer.seat].is_some_and(|it| it.applied >= at);
        let mut peers: Vec<ReplicaId> = self.me.peers().filter(has_it).collect();
        peers.sort_by_key(|peer| self.catching_up.delays[peer.seat]);
        for (number, peer) in peers.into_iter().take(VOUCH).enumerate() {
            asked_in_full[peer.seat] = number == 0;
            self.catching_up.delays[peer.seat] += PENALTY;
            self.effects
                .tell(peer, Peer::WantPage { tag, query: query.clone(), full: number == 0 });
        }
        let (widened, answers, pages) = Default::default();
        PageRequest { tag, query, sent_at: self.now, asked_in_full, widened, answers, pages }
    }

    /// An epoch that enough peers say they have reached. They may not all have kept its snapshot, so
    /// each failure moves on to another.
    fn choose_snapshot(&self, failures: u32) -> Option<Epoch> {
        let least = self.ledger.mark.frontier.max(self.ledger.applied() + 1);
        // A copy cannot be abandoned, and one of two sources may be a liar that will not finish it.
        // In a gap there is another way on, and it may be that no honest replica but one is past it.
        let sources = if self.is_in_a_gap(self.ledger.applied() + 1) { VOUCH + 1 } else { VOUCH };
        let reached = (sources..REPLICAS).filter_map(|count| self.peers.applied_by(count));
        let usable: Vec<Epoch> = reached.filter(|epoch| *epoch >= least).collect();
        usable.get((1 + failures as usize) % usable.len().max(1)).copied()
    }

    fn next_selection(&mut self, replay: &mut Replay, at: Epoch) -> Option<Selection> {
        let (kept, mark) = (replay.kept, &self.ledger.mark);
        let is_empty = mark.frontier == Epoch(0);
        let history_is_gone = replay.epoch < kept && mark.base + 1 < kept;
        if history_is_gone || (is_empty && at > Epoch(WORTH_REPLAYING_EPOCHS)) {
            self.begin_full_copy(replay, at);
        }
        if self.ledger.mark.copying.is_some() {
            let cursors = replay.stretches.cursors().cloned();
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
        if replay.epoch < kept && kept <= self.ledger.mark.base + 1 {
            self.drop_history_before(kept);
            (replay.epoch, replay.row) = (kept, 0);
        }
        Some(Selection::History { epoch: replay.epoch, row: replay.row })
    }

    fn begin_full_copy(&mut self, replay: &mut Replay, at: Epoch) {
        self.events.note(Event::FullCopy);
        self.resume_at = self.resume_at.max(self.standing().sealed);
        let copying = Some(Selection::Data { after: None });
        self.ledger.empty(Mark { base: at, frontier: at, copying, ..Mark::default() });
        (replay.epoch, replay.row, replay.complete_at) = (Epoch(1), 0, None);
        replay.stretches = Stretches::all_after(None);
        replay.keys.clear();
        replay.requests.clear();
    }

    pub(crate) fn on_page(
        &mut self,
        peer: ReplicaId,
        tag: Tag,
        digest: Option<Digest>,
        page: Option<Page>,
    ) {
        let Some(Replay { requests, usual, .. }) = &mut self.catching_up.replay else { return };
        let is_awaited = |it: &&mut PageRequest| it.tag == tag && it.pages[peer.seat].is_none();
        let Some(request) = requests.iter_mut().find(is_awaited) else { return };
        if digest.is_some() && !request.widened && request.answers.present().next().is_none() {
            *usual = (*usual * 3 + self.now.since(request.sent_at)) / 4;
        }
        let page = page
            .filter(|page| request.asked_in_full[peer.seat] && Some(pages::digest(page)) == digest);
        // A peer that was asked for the page and sent only its digest has not really answered.
        if digest.is_some() && (page.is_some() || !request.asked_in_full[peer.seat]) {
            self.catching_up.delays[peer.seat] = self.now.since(request.sent_at);
        }
        request.answers[peer.seat] = Some(digest);
        request.pages[peer.seat] = page;
    }

    /// Stores the pages that are in and vouched for. For the rest, asks more widely, waits, or gives up.
    fn await_pages(&mut self, replay: &mut Replay) {
        let mut has_failed = false;
        for mut request in std::mem::take(&mut replay.requests) {
            if let Some(page) = self.take_vouched_page(&mut request) {
                replay.failures = 0;
                self.store_page(replay, request.query, page);
                continue;
            }
            let answers = request.answers.present().count();
            let is_late = self.now >= replay.deadline(&request);
            if request.widened {
                has_failed |= answers == REPLICAS - 1 || is_late;
            } else if answers >= VOUCH || is_late {
                self.widen(&mut request);
            }
            replay.requests.push(request);
        }
        if has_failed {
            replay.fail(self.now);
        }
    }

    fn take_vouched_page(&mut self, request: &mut PageRequest) -> Option<Page> {
        let vouched = request.vouched_digest()?;
        let agrees = |seat: &Seat| request.answers[*seat] == Some(Some(vouched));
        let mut offers = Seat::all().filter(agrees);
        let page = offers.find_map(|seat| {
            let page = request.pages[seat].take()?;
            let holds = self.seals_hold(&page);
            if !holds {
                self.catching_up.delays[seat] += PENALTY;
            }
            holds.then_some(page)
        })?;
        let has_answered = |seat: &Seat| matches!(request.answers[*seat], Some(Some(_)));
        for seat in Seat::all().filter(|seat| has_answered(seat) && !agrees(seat)) {
            self.events.note(Event::PageDisputed);
            self.catching_up.delays[seat] += PENALTY;
        }
        Some(page)
    }

    /// A digest does not cover the signatures on seals. They are verified only once the rest is
    /// vouched for, or a liar could fill a page with all the seals that there have ever been.
    fn seals_hold(&mut self, page: &Page) -> bool {
        let mut seals =
            page.rows.iter().filter_map(|(key, value)| pages::seal_in(key, value.as_deref()?));
        seals.all(|seal| seal.verify(&mut self.verifier).is_ok())
    }

    fn widen(&mut self, request: &mut PageRequest) {
        for peer in self.me.peers().filter(|peer| request.pages[peer.seat].is_none()) {
            (request.asked_in_full[peer.seat], request.answers[peer.seat]) = (true, None);
            let query = request.query.clone();
            self.effects.tell(peer, Peer::WantPage { tag: request.tag, query, full: true });
        }
        request.widened = true;
    }

    fn store_page(&mut self, replay: &mut Replay, query: PageQuery, page: Page) {
        match query.selection {
            Selection::Data { after } => {
                if replay.stretches.advance(&after, pages::ends(&page), PAGES_AT_ONCE) {
                    self.events.note(Event::CopySplit);
                }
                let first = replay.stretches.cursors().next().cloned();
                self.ledger.mark.copying = first.map(|after| Selection::Data { after });
            }
            Selection::Keys(keys) => replay.keys.extend(keys.into_iter().skip(page.rows.len())),
            Selection::History { .. } => {
                if let Some(Selection::History { epoch, row }) = pages::continuation(&page) {
                    (replay.epoch, replay.row) = (epoch, row);
                }
                replay.complete_at = (!page.more).then_some(query.at);
                replay.keys.extend(self.keys_changed_in(&page));
            }
        }
        if page.more {
            self.events.note(Event::FullPageCopied);
        }
        let before = std::mem::replace(&mut self.ledger.mark.frontier, query.at);
        if self.ledger.applied() < before && before < query.at {
            self.events.note(Event::SnapshotChanged);
        }
        let change = |(key, value)| match value {
            Some(value) => Change::Put { key, value },
            None => Change::Delete { key },
        };
        self.ledger.write(page.rows.into_iter().map(change).collect());
    }

    /// The keys that a page of history changed after the epoch that all our data has reached.
    fn keys_changed_in(&self, page: &Page) -> Vec<Key> {
        let mut changed = Vec::new();
        for (row, value) in &page.rows {
            if rows::history_place(row).is_some_and(|(epoch, _)| epoch > self.ledger.mark.base)
                && let Some(History::Slice { keys, .. }) =
                    value.as_ref().and_then(|it| self.ledger.parse(it))
            {
                changed.extend(keys);
            }
        }
        changed
    }
}
