//! Following the changes that a member may read.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, try_join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use ledgerline_protocol::{
    Answer, Change, Epoch, FeedPage, FeedQuery, Hasher, Key, Place, Refusal, Scope, ShardId,
    Target, Timestamp,
};

use super::client::Client;
use super::cursor::{Cursor, Narrowed};
use super::feed_rights::FeedRights;
use super::moment::Moment;
use super::snapshot::Snapshot;
use crate::error::{Error, Outage};
use crate::link::Reading;
use crate::time::TIMEOUT;

/// A seal that is overdue is asked for this many times an epoch.
const POLLS_PER_EPOCH: u32 = 4;

/// [`Start::Kept`] leaves out this fraction of the retention period, lest it expire at once.
const RETENTION_MARGIN: u64 = 16;

/// How soon a waiting feed first says that a shard's seals have stopped, and how often after that.
/// In between it gives the other shards' changes, also to a caller that starts anew on each error.
const FIRST_WARNING_AFTER: Duration = Duration::from_secs(2);
const WARN_EVERY: Duration = Duration::from_secs(10);

/// In a [part of a feed](Snapshot::first_changes_after), what counts as one change more: so many bytes of a value,
/// and a share of the wait for a page.
const BYTES_PER_CHANGE: usize = 4 << 10;
const CHANGES_PER_WAIT: usize = 64;

/// There, a shard that is so many epochs ahead of another waits for it, since only what all have passed is of use.
const LEAD_EPOCHS: u64 = 16;

/// Where a feed begins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Start {
    /// With every transaction that begins from now on, and perhaps the six seconds or so before.
    /// To add a feed to what a snapshot shows, start it [since](Self::Since) [`Snapshot::as_of`].
    Now,
    /// As [`Now`](Self::Now) would have, at an earlier moment.
    AsAt(Moment),
    /// With the first change ever. Once any have expired, that ends in [`Error::CursorExpired`].
    Oldest,
    /// As far back as replicas are sure to keep: nearly the retention period. It leaves out the rest.
    Kept,
    /// With the epoch that this time falls in.
    Since(Timestamp),
    /// Exactly where an earlier feed of this member and prefix left off.
    After(Cursor),
}

/// Each change to a key that the member may read under a prefix, exactly once, a few seconds after
/// it was saved. Two replicas have vouched for each, and for there being no others.
///
/// One shard's changes come in order of epoch and then of key, so each key's are in order. Shards
/// go at their own pace, and one that is down holds up no other. A feed holds at most a page for
/// each shard, and asks for nothing while no one is waiting on it.
pub struct Feed {
    client: Client,
    prefix: Key,
    cursor: Cursor,
    narrowed: Narrowed,
    /// Until the first page, the epochs at which it was resumed from a cursor with no note.
    resumed_at: Vec<Epoch>,
    /// Every shard is in exactly one of these three.
    idle: Vec<ShardId>,
    asking: FuturesUnordered<BoxFuture<'static, (ShardId, Fetched)>>,
    draining: Option<Draining>,
    warn_at: Instant,
    /// Every shard is known to have sealed this, whatever a later search for its seal finds.
    sealed: Epoch,
    /// See [`stop_after`](Self::stop_after).
    last: Option<Epoch>,
    /// The version of the charter whose shards the cursor has, once the client has one that fits it.
    followed: Option<u32>,
}

type Fetched = Result<News, Error>;

enum News {
    Page { page: FeedPage, through: Epoch, came: Timestamp },
    Nothing(Lull),
}

/// A shard has sealed nothing new for the feed.
struct Lull {
    sealed: Epoch,
    stoppage: Option<Outage>,
}

struct Draining {
    shard: ShardId,
    changes: VecDeque<Change>,
    next: Place,
}

impl Client {
    /// Follows a table (`claim`), the keys that begin with some whole segments (`claim/r0/`), or
    /// one key. It yields only what this member may read, however much else is there.
    pub async fn feed(&self, prefix: &str, start: Start) -> Result<Feed, Error> {
        let stem = Scope::stem(prefix);
        let feed = (self.charter().consortium(), self.name(), stem);
        let feed = Hasher::new("feed").with(&feed).finish();
        // No change to the charter moves a table. So a feed that needs no clock can be opened in an
        // outage, and leaves the charter to its first page.
        let start = match start {
            // Its shards and its prefix may be newer than this client's charter.
            Start::After(cursor) if cursor.is_of(feed) => {
                let resumed_at = cursor.epochs().filter(|_| cursor.note.is_none()).collect();
                return Ok(Feed { resumed_at, ..Feed::new(self, stem, cursor) });
            }
            start => start,
        };
        if self.charter().scope(prefix).is_err() {
            self.present().await?;
            self.charter().scope(prefix)?;
        }
        let first = self.first_epoch_of(start).await?;
        let charter = self.charter();
        let scope = charter.scope(prefix)?;
        let from = |epoch: Epoch| {
            let place = |shard| Place::start_of(epoch.max(charter.first_epoch(shard)));
            let has_parted = |it: &&ShardId| {
                charter.ancestor_of(**it) == **it || charter.first_epoch(**it) <= epoch
            };
            Cursor::new(
                feed,
                scope
                    .shards
                    .iter()
                    .filter(has_parted)
                    .map(|shard| (*shard, place(*shard)))
                    .collect(),
            )
        };
        let mut feed = Feed::new(self, stem, from(first));
        feed.note_rights();
        Ok(feed)
    }

    async fn first_epoch_of(&self, start: Start) -> Result<Epoch, Error> {
        // A transaction may be stamped with any time whose epoch still takes parts.
        let open_at = |it| self.charter().epoch_of(it - self.charter().timing().open_at_most());
        Ok(match start {
            Start::Now => open_at(self.present().await?.earliest()),
            Start::AsAt(moment) => {
                self.learn_charter(TIMEOUT).await?;
                open_at(moment.earliest().await?)
            }
            Start::Oldest => Epoch(1),
            Start::Kept => {
                let (present, charter) = (self.present().await?, self.charter());
                charter.kept_from(charter.epoch_of(present.time()), RETENTION_MARGIN)
            }
            Start::Since(time) => self.charter().epoch_of(time),
            Start::After(_) => return Err(Error::BadCursor),
        })
    }

    /// The next page from a place, if there is a seal as late as `floor`. It goes at least as far as the `query` asks.
    /// If its caller `ends_at_lull`, it makes sure that such a lull is not one of stopped seals.
    async fn feed_page(&self, query: FeedQuery, floor: Epoch, ends_at_lull: bool) -> Fetched {
        let FeedQuery { shard, through: sealed, .. } = query;
        let mut through = self.newest_epoch(shard).await?.max(sealed);
        let mut stoppage = None;
        if through < floor
            && (ends_at_lull || self.stoppage_at(shard, through, self.now()).is_some())
        {
            let newest;
            (newest, stoppage) = self.stoppage(shard, through, self.present().await?).await?;
            through = through.max(newest);
        }
        // Its table may have come with a shard that has no seal yet.
        if through < floor
            || self.link().placing_in(through, shard).await?.scope(query.prefix.as_str()).is_err()
        {
            return Ok(News::Nothing(Lull { sealed: through, stoppage }));
        }
        let (page, came) = self.read_changes(FeedQuery { through, ..query }).await?;
        Ok(News::Page { page, through, came })
    }

    /// A page, and a time whose rights it was cut by.
    async fn read_changes(&self, query: FeedQuery) -> Result<(FeedPage, Timestamp), Error> {
        let (prefix, sealed) = (&query.prefix, self.charter().end_of(query.through - 1));
        let mut may_ask_again = true;
        loop {
            let asked = self.link().past().max(sealed);
            let page = self.read_page(query.clone()).await?;
            // The chain now has every version that can have cut it. The time matters only if they differ.
            let came = match self.feed_rights(prefix).are_settled(asked) {
                true => asked,
                false => self.present().await?.time(),
            };
            match self.feed_rights(prefix).check_page(asked, came) {
                // It now knows better when it asks.
                Err(Error::Unavailable(_)) if std::mem::take(&mut may_ask_again) => {}
                checked => return checked.map(|()| (page, came)),
            }
        }
    }

    async fn read_page(&self, query: FeedQuery) -> Result<FeedPage, Error> {
        let may_be_pruned = self.may_have_pruned(query.from.epoch, query.through);
        let target = Target::Changes(Box::new(query));
        match self.link().read(target, &Reading::outside_call(None)).await {
            Ok(Answer::Changes(page)) => {
                // Callers look its authors up in the charter.
                let mut authors = page.changes.iter().filter_map(|it| it.op?.authorship());
                if authors.any(|it| !self.charter().has_member(it.author)) {
                    self.newest_charter().await?;
                    return Err(Refusal::NotReady.into());
                }
                Ok(*page)
            }
            Ok(_) => Err(Refusal::Invalid.into()),
            Err(Error::Unavailable(Outage::Refused(Refusal::NotKept))) if may_be_pruned => {
                Err(Error::CursorExpired)
            }
            Err(error) => Err(error),
        }
    }

    /// The changes of one page that follows the snapshot at `epoch`. The `query` is then for the next.
    async fn turn_page(&self, query: &mut FeedQuery, epoch: Epoch) -> Result<Vec<Change>, Error> {
        let (FeedPage { changes, next }, came) = self.read_changes(query.clone()).await?;
        self.feed_rights(&query.prefix).require_kept(self.charter().end_of(epoch), came)?;
        query.from = next;
        Ok(changes)
    }

    fn feed_rights<'a>(&'a self, prefix: &'a Key) -> FeedRights<'a> {
        FeedRights { chain: self.charter(), member: self.member(), prefix: prefix.as_str() }
    }

    /// How long until `epoch` could be sealed, or if it has not begun, until it is worth a look.
    fn until_closed(&self, epoch: Epoch) -> Duration {
        let timing = self.charter().timing();
        let closed = self.charter().end_of(epoch) + timing.close_after();
        closed.since(self.now()).min(timing.epoch() + timing.close_after())
    }
}

impl Snapshot {
    /// The part of a [feed](Client::feed) that leads from the snapshot at `epoch` to this one, or `None` if
    /// that is over `limit` changes. It suits a copy that must always be of one moment. It fails with
    /// [`Expiry::Grants`](crate::Expiry::Grants) if the member may now read less of `prefix` than at any time since `epoch`.
    pub async fn changes_after(
        &self,
        prefix: &str,
        epoch: Epoch,
        limit: usize,
    ) -> Result<Option<Vec<Change>>, Error> {
        let of_shard = |mut query: FeedQuery| async move {
            let mut changes = Vec::new();
            while query.from.epoch <= query.through && changes.len() <= limit {
                changes.extend(self.client().turn_page(&mut query, epoch).await?);
            }
            Ok::<_, Error>(changes)
        };
        let queries = self.queries_after(prefix, epoch).await?;
        let changes = try_join_all(queries.into_iter().map(of_shard)).await?.concat();
        Ok((changes.len() <= limit).then_some(changes))
    }

    /// The same for as many whole epochs as have about `limit` changes, and at least one. It also returns the last of
    /// those epochs. Each key's changes are in order.
    pub async fn first_changes_after(
        &self,
        prefix: &str,
        epoch: Epoch,
        limit: usize,
    ) -> Result<(Vec<Change>, Epoch), Error> {
        let mut queries = self.queries_after(prefix, epoch).await?;
        let (mut changes, mut weight) = (Vec::<Change>::new(), 0);
        loop {
            let next = queries.iter().map(|it| it.from.epoch).fold(self.epoch() + 1, Epoch::min);
            if next > self.epoch() || weight >= limit && next > epoch + 1 {
                changes.retain(|it| it.epoch < next);
                return Ok((changes, next - 1));
            }
            let last = if weight >= limit { next } else { self.epoch().min(next + LEAD_EPOCHS) };
            let due = queries.iter_mut().filter(|it| it.from.epoch <= last);
            let pages = try_join_all(due.map(|it| self.client().turn_page(it, epoch))).await?;
            for change in pages.into_iter().flatten() {
                weight +=
                    1 + change.record.as_ref().map_or(0, |(_, it)| it.len() / BYTES_PER_CHANGE);
                changes.push(change);
            }
            weight += CHANGES_PER_WAIT;
        }
    }

    /// For each shard, the first page that leads from the snapshot at `epoch` to this one.
    async fn queries_after(&self, prefix: &str, epoch: Epoch) -> Result<Vec<FeedQuery>, Error> {
        let (charter, through) = (self.placing_of(prefix).await?, self.epoch());
        let scope = charter.scope(prefix)?;
        let of_shard = |&shard| {
            let first = charter.first_epoch(charter.ancestor_of(shard)).max(epoch + 1);
            FeedQuery { shard, prefix: scope.prefix.into(), from: Place::start_of(first), through }
        };
        Ok(scope.shards.iter().map(of_shard).collect())
    }
}

impl Feed {
    fn new(client: &Client, prefix: &str, cursor: Cursor) -> Feed {
        Feed {
            client: client.clone(),
            prefix: prefix.into(),
            idle: cursor.places.keys().copied().collect(),
            narrowed: cursor.note.flatten(),
            resumed_at: Vec::new(),
            cursor,
            asking: FuturesUnordered::new(),
            draining: None,
            warn_at: Instant::now() + FIRST_WARNING_AFTER,
            sealed: Epoch(0),
            last: None,
            followed: None,
        }
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Just after the last change that was returned. It also moves on while nothing changes, so
    /// keep it now and then even if the feed is quiet, or it will expire.
    pub fn cursor(&self) -> Cursor {
        self.cursor.clone()
    }

    /// Says that its shards have sealed `epoch`, so that [`try_next`](Self::try_next) does not stop
    /// short of it. Which seal is found newest depends on who answers, and can go back.
    pub fn reach(&mut self, epoch: Epoch) {
        self.sealed = self.sealed.max(epoch);
    }

    /// Has [`try_next`](Self::try_next) wait until each shard has sealed `epoch`, and then ask it no more. So it gives
    /// all that was saved by then, and comes to an end however fast others write.
    pub fn stop_after(&mut self, epoch: Epoch) {
        self.last = Some(epoch);
    }

    /// Waits for the next change. Neither an error nor dropping the future loses any: call again.
    /// While a shard's seals are stopped, it says so every 10 seconds, with [`Outage::SealsStopped`].
    pub async fn next(&mut self) -> Result<Change, Error> {
        self.await_charter().await?;
        let poll = self.poll();
        loop {
            if let Some(change) = self.take_change() {
                return Ok(change);
            }
            for shard in std::mem::take(&mut self.idle) {
                let wait = self.client.until_closed(self.cursor.places[&shard].epoch);
                self.ask(shard, if wait.is_zero() { wait } else { wait + poll }, false);
            }
            if let Some((shard, Lull { stoppage, .. })) = self.receive().await? {
                self.ask(shard, poll, false);
                if let Some(stoppage) = stoppage.filter(|_| Instant::now() >= self.warn_at) {
                    self.warn_at = Instant::now() + WARN_EVERY;
                    return Err(stoppage.into());
                }
            }
        }
    }

    /// The next change, or `None` once every shard has said that it has sealed no more. If that is
    /// because its seals have stopped, the feed has not caught up, and this is an error.
    pub async fn try_next(&mut self) -> Result<Option<Change>, Error> {
        self.await_charter().await?;
        // What an earlier call asked may have been answered long ago.
        let (mut asked, mut exhausted, mut stopped) = (Vec::new(), Vec::new(), None);
        loop {
            if let Some(change) = self.take_change() {
                return Ok(Some(change));
            }
            let is_due = |shard: &mut ShardId| {
                let reached = self.cursor.places[shard].epoch;
                !exhausted.contains(shard) && self.last.is_none_or(|last| reached <= last)
            };
            let due: Vec<_> = self.idle.extract_if(.., is_due).collect();
            due.iter().for_each(|shard| self.ask(*shard, Duration::ZERO, true));
            asked.extend(due);
            if self.asking.is_empty() {
                return stopped.map_or(Ok(None), |outage: Outage| Err(outage.into()));
            }
            let Some((shard, Lull { sealed, stoppage })) = self.receive().await? else { continue };
            // A child needs a seal of its own before it can tell the history that it has inherited.
            let (reached, floor) =
                (self.cursor.places[&shard].epoch, self.cursor.floor(shard, self.client.charter()));
            let has_more = |last: Epoch| reached <= last && sealed < last.max(floor);
            if stoppage.is_none() && self.last.is_some_and(has_more) {
                self.ask(shard, self.poll(), true);
            } else {
                self.idle.push(shard);
                if asked.contains(&shard) {
                    exhausted.push(shard);
                    stopped = stopped.or(stoppage);
                }
            }
        }
    }

    /// The next change of a page that has already come. It suits a caller that keeps its place once for many changes.
    pub fn next_at_hand(&mut self) -> Option<Change> {
        self.draining.is_some().then(|| self.take_change())?
    }

    fn poll(&self) -> Duration {
        self.client.charter().timing().epoch() / POLLS_PER_EPOCH
    }

    fn ask(&mut self, shard: ShardId, wait: Duration, ends_at_lull: bool) {
        let (client, prefix) = (self.client.clone(), self.prefix.clone());
        let (from, through) = (self.cursor.places[&shard].clone(), self.sealed);
        let floor = self.cursor.floor(shard, client.charter());
        self.asking.push(Box::pin(async move {
            if !wait.is_zero() {
                tokio::time::sleep(wait).await;
            }
            let query = FeedQuery { shard, prefix, from, through };
            (shard, client.feed_page(query, floor, ends_at_lull).await)
        }));
    }

    /// Takes one shard's answer. If it has nothing new, it is returned for the caller to place.
    async fn receive(&mut self) -> Result<Option<(ShardId, Lull)>, Error> {
        let Some((shard, fetched)) = self.asking.next().await else { return Ok(None) };
        match fetched.inspect_err(|_| self.idle.push(shard))? {
            News::Nothing(lull) => Ok(Some((shard, lull))),
            News::Page { page: FeedPage { changes, next }, through, came } => {
                let rights = self.client.feed_rights(&self.prefix);
                self.narrowed = self.narrowed.max(rights.presume(self.resumed_at.drain(..)));
                rights.pass(came, &mut self.narrowed).inspect_err(|_| self.idle.push(shard))?;
                let charter = self.client.charter().placing_in(through);
                let scope = charter.scope(self.prefix.as_str()).expect("the page is of this scope");
                self.idle.extend(self.cursor.split(shard, &scope.shards, charter));
                self.draining = Some(Draining { shard, changes: changes.into(), next });
                self.note_rights();
                Ok(None)
            }
        }
    }

    /// Waits until the client has a charter with the prefix, and with each of the cursor's shards.
    async fn await_charter(&mut self) -> Result<(), Error> {
        let (client, prefix, cursor) = (&self.client, self.prefix.as_str(), &self.cursor);
        let fits = || client.charter().scope(prefix).is_ok_and(|it| cursor.is_within(&it.shards));
        if self.followed.is_some() || fits() {
            return Ok(());
        }
        client.learn_charter(TIMEOUT).await?;
        if !fits() {
            // The cursor may be from another client, which heard of a change first.
            client.newest_charter().await?;
        }
        fits().then_some(()).ok_or(Error::BadCursor)
    }

    /// Takes in any shards that the charter has added.
    fn follow_charter(&mut self) {
        let charter = self.client.charter();
        if self.followed.replace(charter.version()) != Some(charter.version()) {
            let scope =
                charter.scope(self.prefix.as_str()).expect("no change removes a table or a region");
            self.idle.extend(self.cursor.take_in(&scope.shards, charter));
        }
    }

    /// The only place where the cursor moves.
    fn take_change(&mut self) -> Option<Change> {
        self.follow_charter();
        let mut draining = self.draining.take()?;
        let (shard, change) = (draining.shard, draining.changes.pop_front());
        let was_in = self.cursor.places[&shard].epoch;
        match &change {
            Some(change) if !draining.changes.is_empty() => {
                self.cursor.places.insert(shard, Place::after(change));
                self.draining = Some(draining);
            }
            _ => {
                self.cursor.places.insert(shard, draining.next);
                self.idle.push(shard);
            }
        }
        if self.cursor.places[&shard].epoch != was_in {
            self.note_rights();
        }
        change
    }

    fn note_rights(&mut self) {
        let presumed =
            self.client.feed_rights(&self.prefix).presume(self.resumed_at.iter().copied());
        self.cursor.note = Some(self.narrowed.max(presumed));
    }
}
