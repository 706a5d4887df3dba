//! Members that follow the feed. Their callers are killed over and over, and only a cursor is left.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ledgerline_client::{Charter, Key};
use rand::RngExt;
use rand::rngs::StdRng;
use tokio::sync::watch::Receiver;
use tokio::time::{sleep, timeout};

use crate::calls::PATIENCE;
use crate::doors::{Caller, Event};
use crate::fleet::Home;
use crate::record::{Change, Door, Feed, Span, now};
use crate::workload::visitor;

/// A hospital may read only its own claims. The last is not begun until the load has ended.
pub const FOLLOWED: [(Door, &str); 7] = [
    (Door::Rust, "rec"),
    (Door::Rust, "claim"),
    (Door::Python, "once/r0/"),
    (Door::Python, "claim"),
    (Door::Http, "acct"),
    (Door::Http, "claim"),
    (Door::Rust, "once"),
];

const PAUSE: Duration = Duration::from_millis(250);
/// For how long to listen for more, before a caller that is due to die does.
const LINGER: Duration = Duration::from_millis(1_500);

pub struct Follower {
    pub feed: Feed,
    cursor: Option<String>,
    home: Home,
    charter: Arc<Charter>,
    random: StdRng,
}

impl Follower {
    pub fn new(
        home: &Home,
        charter: &Arc<Charter>,
        (door, prefix): (Door, &str),
        random: StdRng,
    ) -> Follower {
        let (changes, errors) = (Vec::new(), Vec::new());
        let feed = Feed {
            door,
            member: visitor(door),
            prefix: prefix.into(),
            live: Span::default(),
            changes,
            errors,
        };
        Follower { feed, cursor: None, home: home.clone(), charter: charter.clone(), random }
    }

    pub fn after(self, cursor: String) -> Follower {
        Follower { cursor: Some(cursor), ..self }
    }

    /// After some seconds each caller dies, a few changes later and so in mid-page, or else idle.
    pub async fn follow(mut self, mut stop: Receiver<bool>) -> Result<Follower> {
        let start = now();
        while !*stop.borrow() {
            let prime = Duration::from_millis(self.random.random_range(1_000..7_000));
            let (doomed, mut left) = (now() + prime, self.random.random_range(1..8));
            let until = async {
                let _either = timeout(prime + LINGER, stop.wait_for(|&stop| stop)).await;
            };
            let is_last = |_: &Change| {
                left -= u8::from(now() > doomed);
                left == 0
            };
            self.live(until, is_last).await?;
            sleep(PAUSE).await;
        }
        self.feed.live = Span::since(start);
        Ok(self)
    }

    /// Goes on until it has these keys and epochs, or no more come. Its first caller takes only one,
    /// so that a cursor is resumed in any run.
    pub async fn catch_up(mut self, mut owed: BTreeSet<(String, u64)>) -> Result<Feed> {
        for change in &self.feed.changes {
            owed.remove(&(change.key.clone(), change.epoch));
        }
        let (mut is_first, mut deadline) = (true, now() + 2 * PATIENCE);
        while !owed.is_empty() && now() < deadline {
            self.live(sleep(PATIENCE), |change| {
                if owed.remove(&(change.key.clone(), change.epoch)) {
                    deadline = now() + 2 * PATIENCE;
                }
                std::mem::take(&mut is_first) || owed.is_empty()
            })
            .await?;
            sleep(PAUSE).await;
        }
        self.live(sleep(LINGER), |_| false).await?;
        Ok(self.feed)
    }

    async fn live(
        &mut self,
        until: impl Future<Output = ()>,
        mut is_last: impl FnMut(&Change) -> bool + Send,
    ) -> Result<()> {
        let caller = Caller::start(&self.home, self.feed.door, self.feed.member).await?;
        let (prefix, from) = (self.feed.prefix.clone(), self.cursor.clone());
        let mut resumed = from.is_some();
        let mut handle = |Event { change, cursor }| {
            self.cursor = Some(cursor);
            let Some(change) = change else { return ControlFlow::Continue(()) };
            let key = Key::from(change.key.as_str());
            let shard = self.charter.locate(&key).map_or(u16::MAX, |place| place.shard.0);
            let is_last = is_last(&change);
            let resumed = std::mem::take(&mut resumed);
            self.feed.changes.push(Change { shard, arrived: now(), resumed, ..change });
            if is_last { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        let ended = tokio::select! {
            ended = caller.follow(&prefix, from.as_deref(), &mut handle) => ended,
            () = until => Ok(()),
        };
        self.feed.errors.extend(ended.err().map(|error| format!("{error:#}")));
        Ok(())
    }
}
