//! A member's connection to the consortium: who it is, and what it knows of the charter and the time.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use ledgerline_protocol::quorum::OVERLAP;
use ledgerline_protocol::{
    Charter, ClockOffset, Header, Health, Levels, MemberId, Phase, ReplicaId, SecretKey, ShardId,
    Timestamp,
};
use ledgerline_transport::Rejection;

use crate::attempt::Member;
use crate::attempt::holding::Holding;
use crate::error::{Error, Outage};
use crate::link::{Link, Meter, Present, ReplyTime};
use crate::time::{TIMEOUT, now};

/// One member's client. Clones share its connections and caches, and may be used concurrently.
///
/// Its first call dials the replicas, to learn the newest charter. It costs nothing while it is idle.
#[derive(Clone)]
pub struct Client(pub(super) Arc<Member>);

impl Client {
    /// Starts a client for the member that holds `key`, on the current Tokio runtime. A busy client spreads
    /// its work over up to 8 of the runtime's threads, and has a connection to each replica for each.
    ///
    /// If the charter and the key are in files, use [`open`](Self::open).
    pub async fn connect(charter: Arc<Charter>, key: &SecretKey) -> Result<Client, Error> {
        Client::connect_speaking(Levels::BUILT, charter, key).await
    }

    /// For tests, in which it plays a build that speaks other levels.
    #[doc(hidden)]
    pub async fn connect_speaking(
        levels: Levels,
        charter: Arc<Charter>,
        key: &SecretKey,
    ) -> Result<Client, Error> {
        Member::new(levels, &charter, key).map(Client)
    }

    /// The newest chain of charters, for a `key` that may be only in a later version than `charter` has.
    #[doc(hidden)]
    pub async fn fetch_charter(
        levels: Levels,
        charter: Arc<Charter>,
        key: &SecretKey,
    ) -> Result<Arc<Charter>, Error> {
        Link::fetch_chain(levels, charter, key).await
    }

    /// Has it add each newer charter that it verifies to the file that its own came from. It warns if it cannot.
    pub fn keep_charter_in(&self, path: impl AsRef<Path>) {
        let path = path.as_ref();
        self.link().chain.keep_in(std::path::absolute(path).unwrap_or_else(|_| path.into()));
    }

    /// Fails, as every call then does, if the chain that it has is at a level that this build does not speak.
    pub fn check_level(&self) -> Result<(), Error> {
        self.link().check_level()
    }

    pub(crate) fn holding(&self) -> &Holding {
        &self.0.holding
    }

    pub(super) fn link(&self) -> &Arc<Link> {
        &self.0.link
    }

    pub fn member(&self) -> MemberId {
        self.link().member
    }

    /// The member's name in the charter, as keys spell it.
    pub fn name(&self) -> &str {
        self.link().name()
    }

    /// The version of the charter that governs at present. Whatever depends on roles, grants, rules or
    /// shards should go by this. It asks the replicas, as [`present`](Self::present) does.
    pub async fn governing_charter(&self) -> Result<&Charter, Error> {
        let now = self.learn_time().await?;
        Ok(self.charter().at(now))
    }

    /// The member's role in the [governing charter](Self::governing_charter), once any call has learnt that.
    /// Until it has been admitted, it has none.
    pub fn role(&self) -> Option<&str> {
        let members = &self.charter().at(self.now()).terms().members;
        members.get(usize::from(self.member().0)).map(|it| it.role.as_str())
    }

    /// The chain of charters as far as this client has it, whose newest version may not govern yet. Until its first
    /// call, or [`learn_charter`](Self::learn_charter), that is what it was given. Then it follows the replicas'.
    pub fn charter(&self) -> &Arc<Charter> {
        self.link().charter()
    }

    /// Makes sure that [`charter`](Self::charter) is the newest, and not merely what the file held.
    ///
    /// Every call does this before it believes or denies anything, so it is needed only by a caller
    /// that consults the charter itself. It asks the replicas only the first time, and after the
    /// client has been idle for minutes.
    pub async fn learn_charter(&self, timeout: Duration) -> Result<(), Error> {
        self.link().learn_charter_by(now() + timeout).await
    }

    /// The chain of charters, once four replicas of some shard say that theirs is no longer.
    /// It holds every change that [`amend`](Self::amend) had returned to anyone before this call.
    pub async fn newest_charter(&self) -> Result<Arc<Charter>, Error> {
        self.link().newest_charter().await
    }

    /// The chain of charters by which to judge `header`, brought up to date if need be.
    ///
    /// The shard that answers first may lack a link under which another has committed. So a version
    /// that cannot be had yet makes the outcome [unknown](Error::Unknown), and not the header bad.
    pub async fn charter_for(&self, header: &Header) -> Result<Arc<Charter>, Error> {
        let charter = match self.charter() {
            charter if header.is_ahead_of(charter) => self.newest_charter().await.ok(),
            charter => Some(charter.clone()),
        };
        let unknown = || Error::Unknown { header: header.clone(), submission: None, sent: None };
        charter.filter(|charter| !header.is_ahead_of(charter)).ok_or_else(unknown)
    }

    /// An estimate of the time by the replicas' clocks. It rests on the machine's, which may have stood still or leapt.
    /// Voters check a transaction's timestamp. Outside one, use [`present`](Self::present).
    pub fn now(&self) -> Timestamp {
        self.link().now()
    }

    /// Asks the replicas for the time, and makes sure that [`charter`](Self::charter) is the newest. It takes one round
    /// trip, which calls that come at about the same time share.
    pub async fn present(&self) -> Result<Present, Error> {
        self.link().present().await
    }

    /// The same, with another `timeout`.
    pub async fn present_within(&self, timeout: Duration) -> Result<Present, Error> {
        self.link().present_by(now() + timeout).await
    }

    /// A time that has come, by what replicas have told this client or have proved. It may be long ago.
    pub fn past(&self) -> Timestamp {
        self.link().past()
    }

    /// The [time](Present::time) of the [present](Self::present).
    pub async fn learn_time(&self) -> Result<Timestamp, Error> {
        self.present().await.map(Present::time)
    }

    /// How far the member's clock was ahead of the replicas' when this client last looked. It
    /// corrects for that by itself.
    pub fn clock_offset(&self) -> ClockOffset {
        self.link().clock.shown()
    }

    /// Makes [`now`](Self::now) good, by asking `shard` if that is due. It waits only the first time
    /// and after the member's clock has jumped, and then for a second at most.
    pub async fn check_clock(&self, shard: ShardId) {
        self.link().check_clock(shard).await;
    }

    /// How many signatures this client has verified.
    pub fn verifications(&self) -> u64 {
        self.link().lanes.all().iter().map(|driver| driver.verifications()).sum()
    }

    /// Times the replicas' answers from now on, for [`slowest_replica`](Self::slowest_replica).
    pub fn time_replies(&self) {
        self.link().lanes.all().iter().for_each(|driver| driver.time_replies());
    }

    /// The replica that has taken the longest over any one request, since [`time_replies`](Self::time_replies).
    pub fn slowest_replica(&self) -> Option<ReplyTime> {
        let drivers = self.link().lanes.all().iter();
        drivers.filter_map(|driver| driver.slowest_replica()).max_by_key(|it| it.took)
    }

    /// Counts this client's reads from now on, which slows them.
    #[doc(hidden)]
    pub fn meter(&self) -> &Meter {
        self.link().meter.get_or_init(Default::default)
    }

    /// One replica's word on itself, unchecked.
    pub async fn health(&self, replica: ReplicaId) -> Result<Health, Error> {
        self.link().driver().health(replica).await
    }

    /// Dials every replica now, and returns once a quorum of every shard has answered.
    pub async fn warm_up(&self) -> Result<(), Error> {
        self.hear_quorums(|_| true).await?;
        self.learn_charter(TIMEOUT).await?;
        self.check_clock(ShardId(0)).await;
        Ok(())
    }

    /// Returns once a quorum of every shard has said that it is serving. Unlike
    /// [`status`](Self::status), it never waits for a replica that it can do without.
    pub async fn check_ready(&self) -> Result<(), Error> {
        self.hear_quorums(|health| health.phase == Phase::Serving).await
    }

    async fn hear_quorums(&self, counts: fn(&Health) -> bool) -> Result<(), Error> {
        let greet = |shard: ShardId| async move {
            let greetings: FuturesUnordered<_> =
                shard.replicas().map(|replica| self.health(replica)).collect();
            let answers =
                greetings.filter(|health| std::future::ready(health.as_ref().is_ok_and(counts)));
            let quorum = answers.take(OVERLAP).count().await == OVERLAP;
            quorum.then_some(()).ok_or(Outage::NoQuorum(shard))
        };
        match try_join_all(self.charter().placing_at(self.now()).shards().map(greet)).await {
            Ok(_) => Ok(()),
            Err(outage) => self.check_welcome().await.and(Err(outage.into())),
        }
    }

    /// Fails if this client's key has been retired, by a link that it has verified or on the word of four replicas of
    /// one shard. The replicas' silence is then no outage. It asks them nothing, so it comes after a call that has.
    pub async fn check_welcome(&self) -> Result<(), Error> {
        match self.charter().member_from(self.link().past(), &self.link().key) {
            Some(_) => self.link().driver().check_welcome_of(OVERLAP).await,
            None => Err(Outage::Rejected(Rejection::UnknownKey).into()),
        }
    }

    /// Sends the outcomes that were waiting to share a packet. A process that exits without either
    /// this or dropping its runtime loses nothing, but leaves replicas to finish its last commits.
    pub async fn flush(&self) {
        join_all(self.link().lanes.all().iter().map(|driver| driver.flush())).await;
    }
}
