//! Serving the pages of whole tables, and holding the snapshots that they are cut from.
//!
//! A member's records may lie among millions of others'. The search for a page then goes on here, for as long as its
//! member keeps asking, and the member hears only that it is under way. A member's searches take turns, and at most half
//! of its budget for reading, so that its other reads go on.
//!
//! **Invariant: when a page comes, and what it costs, depend on others' records only through the size of their table.**
//! A search reads only what its member may: a range that is all its own, or the keys that a
//! [pass](super::table_pass) over the whole table has found. No query says where to look among others' records.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{
    Address, Answer, Digest, Entry, Epoch, Key, Level, MemberId, Party, Phase, Refusal, Reply,
    Subject, TablePage, TableQuery, Timestamp,
};

use super::serve::{ANSWER_WORK_BYTES, Disclosures, Read, check_right};
use super::table_keys::KeyLists;
use super::table_pass::{STRIDE_TIME, Turn};
use super::table_scan::{Listing, Progress, STRIDE_BYTES, Scan};
use crate::admit::{Bucket, READING_BYTES_PER_S, Rate};
use crate::context::Context;
use crate::io::{Plane, Snapshot, Ticket};

const SHARE: Rate = Rate { per_s: READING_BYTES_PER_S / 2, burst: 8 << 20 };

const _: () = assert!(
    STRIDE_BYTES as u128 * 1_000 == SHARE.per_s as u128 * STRIDE_TIME.as_millis(),
    "a pass goes at the speed of the share"
);

/// What one member may have at once. Its next hold ends the one that it renewed longest ago.
const HOLDS: usize = 32;
pub(super) const SEARCHES: usize = 4;

/// The questions that one search will answer. An earlier one has to be asked again.
const ASKERS: usize = 4;

/// A search, or its page, is dropped when no one has asked for it for this long.
const WANTED_FOR: Duration = Duration::from_secs(20);

const DAMAGE: &str = "a row of a table is missing or does not decode";

#[derive(Default)]
pub(super) struct TablePages {
    holds: Holds,
    readers: BTreeMap<MemberId, Reader>,
    /// They outlast their searches, for as long as their seals are kept.
    keys: KeyLists,
}

#[derive(Default)]
struct Holds {
    /// Each member's seals and until when it has them, the soonest to end first.
    until: BTreeMap<MemberId, VecDeque<(Epoch, Timestamp)>>,
    snapshots: BTreeMap<Epoch, Arc<dyn Snapshot>>,
    /// The epoch that was applied when they were last gone through.
    reviewed_at: Option<Epoch>,
}

#[derive(Default)]
struct Reader {
    /// In the order of their next turns.
    searches: VecDeque<Search>,
    share: Bucket,
}

struct Search {
    seal: Epoch,
    query: TableQuery,
    askers: VecDeque<Read>,
    began_at: Timestamp,
    asked_at: Timestamp,
    /// It takes no turn before this.
    due_at: Timestamp,
    state: State,
}

enum State {
    Waiting(Box<Scan>),
    Striding(Ticket<(Progress, usize)>),
    /// Replicas find it at different times, so it is kept until the slowest may have.
    Found(Arc<TablePage>, Digest),
}

impl Holds {
    /// The seal need not have been applied yet.
    fn renew(&mut self, cx: &Context, member: MemberId, seal: Epoch) {
        let held = self.until.entry(member).or_default();
        held.retain(|(epoch, _)| *epoch != seal);
        held.push_back((seal, cx.now + TableQuery::HELD_FOR));
        held.drain(..held.len().saturating_sub(HOLDS));
    }

    /// Takes and lets go of snapshots. They keep replaced rows on the disk, so none is held once members are rationed.
    /// Says whether any seal may have gone.
    fn review(&mut self, cx: &Context) -> bool {
        let needs_disk = cx.ledger.room.is_rationed() || cx.ledger.metadata().copying.is_some();
        let applied = Some(cx.ledger.applied());
        if !needs_disk && std::mem::replace(&mut self.reviewed_at, applied) == applied {
            return false;
        }
        let oldest = cx.charter.epoch_of(cx.now - TableQuery::OLDEST_HELD);
        self.until.retain(|_, held| {
            held.retain(|(seal, until)| !needs_disk && *seal >= oldest && *until > cx.now);
            !held.is_empty()
        });
        let seals = self.until.values().flatten().map(|(seal, _)| *seal);
        self.snapshots = seals.filter_map(|it| Some((it, self.snapshot(cx, it)?))).collect();
        true
    }

    fn has(&self, cx: &Context, seal: Epoch) -> bool {
        cx.ledger.has_snapshot(seal) || self.snapshots.contains_key(&seal)
    }

    /// The store's own comes first, since that has let go of the batches which a new snapshot keeps in memory.
    fn snapshot(&self, cx: &Context, seal: Epoch) -> Option<Arc<dyn Snapshot>> {
        match cx.ledger.has_snapshot(seal) {
            true => Some(cx.ledger.store().snapshot(Some(seal))),
            false => self.snapshots.get(&seal).cloned(),
        }
    }
}

impl TablePages {
    /// For a `read` that has passed [`check_right`].
    pub fn on_read(
        &mut self,
        cx: &mut Context,
        disclosures: &mut Disclosures,
        read: Read,
        query: TableQuery,
    ) -> Result<(), Refusal> {
        let (Address::Member { member, .. }, Some(seal)) = (read.from, read.query.at) else {
            return Err(Refusal::Invalid);
        };
        if cx.charter.level() < Level::THIRD {
            return Err(Refusal::Invalid);
        }
        cx.require_work_budget(read.from)?;
        cx.spend_work(read.from.party(), ANSWER_WORK_BYTES);
        if query.is_hold() {
            self.holds.renew(cx, member, seal);
        }
        let lack = if seal > cx.ledger.applied() { Refusal::NotReady } else { Refusal::NotKept };
        let snapshot = self.holds.snapshot(cx, seal).ok_or(lack)?;
        if query.is_hold() {
            self.holds.snapshots.insert(seal, snapshot.clone());
        }
        require_sight(cx, member, seal, &query)?;
        if query.is_hold() {
            let page = TablePage::NOTHING_YET;
            send(cx, disclosures, &read, &Arc::new(page.clone()), page.digest());
            return Ok(());
        }
        let (charter, shard, prefix) = (cx.charter.clone(), query.shard, query.prefix.clone());
        let listing = Listing { snapshot, charter, member, seal, shard, prefix };
        let scan = |query: &TableQuery| Scan::new(listing, query);
        let search = self.readers.entry(member).or_default().search(cx, seal, query, scan)?;
        if !search.is_found() {
            cx.effects.reply(read.from, Reply::Parked { tag: read.tag });
        }
        search.askers.retain(|it| (it.from, it.tag) != (read.from, read.tag));
        search.askers.push_back(read);
        search.askers.drain(..search.askers.len().saturating_sub(ASKERS));
        search.asked_at = cx.now;
        Ok(())
    }

    /// Takes in the strides that have ended, sends the pages that are ready, and begins the next strides.
    pub fn step(&mut self, cx: &mut Context, disclosures: &mut Disclosures) {
        if self.holds.review(cx) {
            self.keys.keep_seals(cx, |cx, seal| self.holds.has(cx, seal));
        }
        self.readers.retain(|member, reader| {
            reader.end_stride(cx, *member);
            reader.searches.retain_mut(|search| search.answer(cx, disclosures, *member));
            while let Some(search) = reader.next_in_turn(cx, *member) {
                reader.take_turn(cx, *member, search, &mut self.keys);
            }
            !reader.searches.is_empty() || !reader.share.is_open(SHARE, cx.now)
        });
    }
}

/// A replica that is not serving may have yet to hear of a freeze, or of a change to the grants.
fn require_sight(
    cx: &Context,
    member: MemberId,
    seal: Epoch,
    query: &TableQuery,
) -> Result<(), Refusal> {
    if cx.phase() != Phase::Serving {
        return Err(Refusal::NotReady);
    }
    cx.charter.require_sight(member, query.prefix.as_str(), seal, cx.now).map_err(Refusal::Denied)
}

impl Reader {
    /// The search for a page, which is begun if need be. To make room, the page that has been asked for over the shortest
    /// time is dropped. The member can tell which has gone, so only its own asking decides that.
    fn search(
        &mut self,
        cx: &mut Context,
        seal: Epoch,
        query: TableQuery,
        scan: impl FnOnce(&TableQuery) -> Box<Scan>,
    ) -> Result<&mut Search, Refusal> {
        let searches = &mut self.searches;
        if let Some(place) = searches.iter().position(|it| it.seal == seal && it.query == query) {
            return Ok(&mut searches[place]);
        }
        if let Some(place) = searches.iter().position(|it| it.is_followed_by(seal, &query)) {
            cx.jobs.free(searches.remove(place));
        }
        if searches.len() == SEARCHES {
            let spare = searches.iter().enumerate().filter(|(_, it)| it.is_found());
            let least = spare.min_by_key(|(_, it)| (it.asked_at.since(it.began_at), it.began_at));
            let (place, _) = least.ok_or(Refusal::Throttled)?;
            cx.jobs.free(searches.remove(place));
        }
        let (state, askers) = (State::Waiting(scan(&query)), VecDeque::new());
        let [began_at, asked_at, due_at] = [cx.now; 3];
        searches.push_back(Search { seal, query, askers, began_at, asked_at, due_at, state });
        Ok(searches.back_mut().expect("it has just been added"))
    }

    fn end_stride(&mut self, cx: &mut Context, member: MemberId) {
        let ended = self.searches.iter_mut().enumerate().find_map(|(place, search)| {
            let State::Striding(ticket) = &mut search.state else { return None };
            Some((place, ticket.take()?))
        });
        let Some((place, (progress, work_bytes))) = ended else { return };
        self.charge(cx, member, work_bytes);
        let search = self.searches.remove(place).expect("it has just been found");
        let state = match progress {
            Progress::Unfinished(scan) => State::Waiting(scan),
            Progress::Page(page, digest) => State::Found(page, digest),
            Progress::Damaged => return cx.ledger.condemn(DAMAGE),
        };
        self.searches.push_back(Search { state, ..search });
    }

    /// Deleted rows can make a stride of any length. Searches then wait for it to be paid, and other reads do not.
    fn charge(&mut self, cx: &mut Context, member: MemberId, work_bytes: usize) {
        cx.spend_work(Party::Member(member), work_bytes.min(SHARE.burst as usize));
        self.share.charge(SHARE, work_bytes as u64, cx.now);
    }

    /// Takes out the search that may go on now, or sees to it that we wake when one may.
    fn next_in_turn(&mut self, cx: &mut Context, member: MemberId) -> Option<Search> {
        const LEAST_PAUSE: Duration = Duration::from_millis(2);
        let mut due_at = self.searches.iter().filter_map(Search::next_turn).min()?;
        if self.searches.iter().any(Search::is_striding) {
            return None;
        }
        if !self.share.is_open(SHARE, cx.now) || !cx.may_ask_for_work(Party::Member(member)) {
            due_at = due_at.max(self.share.opens_at(SHARE)).max(cx.now + LEAST_PAUSE);
        }
        if due_at > cx.now {
            cx.wake_by(due_at);
            return None;
        }
        let is_due = |it: &Search| it.next_turn().is_some_and(|at| at <= cx.now);
        self.searches.remove(self.searches.iter().position(is_due)?)
    }

    /// Begins a stride of the search, or moves on the pass that it is waiting for.
    fn take_turn(
        &mut self,
        cx: &mut Context,
        member: MemberId,
        mut search: Search,
        keys: &mut KeyLists,
    ) {
        let State::Waiting(scan) = search.state else { unreachable!("only those take turns") };
        let is_in_use = |seal, prefix: &Key| {
            let mut unfinished = self.searches.iter().filter(|it| !it.is_found());
            unfinished.any(|it| (it.seal, &it.query.prefix) == (seal, prefix))
        };
        search.state = match scan.listing().sight().own_range() {
            Some(range) => State::stride(cx, move || scan.read_range(range)),
            None => match keys.turn(cx, &scan, is_in_use) {
                Turn::Listed(list) => State::stride(cx, move || scan.read_keys(&list)),
                Turn::Passing { work_bytes, next_at } => {
                    self.charge(cx, member, work_bytes);
                    search.due_at = next_at;
                    State::Waiting(scan)
                }
                Turn::Damaged => return cx.ledger.condemn(DAMAGE),
            },
        };
        self.searches.push_back(search);
    }
}

impl State {
    fn stride(cx: &mut Context, job: impl FnOnce() -> (Progress, usize) + Send + 'static) -> State {
        State::Striding(cx.jobs.start(Plane::Archive, job))
    }
}

impl Search {
    fn next_turn(&self) -> Option<Timestamp> {
        matches!(self.state, State::Waiting(_)).then_some(self.due_at)
    }

    fn is_found(&self) -> bool {
        matches!(self.state, State::Found(..))
    }

    /// Whether a query is for the page after this one, which the member then has no more need of.
    fn is_followed_by(&self, seal: Epoch, next: &TableQuery) -> bool {
        let State::Found(page, _) = &self.state else { return false };
        (self.seal, &self.query.prefix) == (seal, &next.prefix)
            && page.rows.last().is_some_and(|last| next.after.as_ref() == Some(&last.key))
    }

    fn is_striding(&self) -> bool {
        matches!(self.state, State::Striding(_))
    }

    /// Answers its askers if it can, and says whether it is to be kept. A stride is kept until it has been paid for.
    fn answer(
        &mut self,
        cx: &mut Context,
        disclosures: &mut Disclosures,
        member: MemberId,
    ) -> bool {
        if let State::Found(page, digest) = &self.state {
            for read in self.askers.drain(..) {
                // The key may have been frozen, or the grants changed, during the search.
                let allowed = check_right(cx, member, &read.query)
                    .and_then(|()| require_sight(cx, member, self.seal, &self.query));
                match allowed {
                    Ok(()) => send(cx, disclosures, &read, page, *digest),
                    Err(refusal) => {
                        let subject = Subject::Tag(read.tag);
                        cx.effects.reply(read.from, Reply::Refused { subject, refusal });
                    }
                }
            }
        }
        self.is_striding() || cx.now < self.asked_at + WANTED_FOR
    }
}

/// A page that is kept can be asked for again and again, so sending it has its own cost.
fn send(
    cx: &mut Context,
    disclosures: &mut Disclosures,
    read: &Read,
    page: &Arc<TablePage>,
    digest: Digest,
) {
    let answer = Answer::Table(page.clone());
    disclosures.note_answer(read, &answer);
    let answer = read.is_sent(&answer).then_some(answer);
    if answer.is_some() {
        let sizes = page.rows.iter().map(|row| match &row.entry {
            Entry::Record { value, .. } => size_of_val(row) + value.len(),
            _ => size_of_val(row),
        });
        cx.spend_work(read.from.party(), sizes.sum());
    }
    cx.effects.reply(read.from, Reply::Answer { tag: read.tag, digest, answer, quiet: None });
}
