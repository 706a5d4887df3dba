//! Following the chain of charters, one link at a time, from whoever claims to have more of it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{Amendment, Charter, ReplicaId, Request, Timestamp};

/// How long one replica gets before the next is asked. It also bounds how often a liar can have a
/// false link checked.
const PATIENCE: Duration = Duration::from_millis(100);

/// How often a replica is asked for one link, unless it repeats its claim.
const ASKINGS: u32 = 4;

struct Said {
    replica: ReplicaId,
    version: u32,
    askings: u32,
    /// Whether a link from it would be looked at.
    is_awaited: bool,
}

#[derive(Default)]
pub(crate) struct Follower {
    /// At most one for each replica. They take turns, so that a liar cannot keep the others out.
    said: VecDeque<Said>,
    ask_at: Timestamp,
    /// The replicas whose latest notice was of a longer chain than ours, whether or not they have proved it.
    ahead: BTreeMap<ReplicaId, u32>,
}

impl Follower {
    /// A replica has announced the length of its chain.
    pub fn hear_notice(&mut self, replica: ReplicaId, version: u32, charter: &Charter) {
        self.ahead.insert(replica, version);
        self.ahead.retain(|_, version| *version > charter.version());
        self.hear_version(replica, version, charter);
    }

    /// The version that `replica` has announced, if we lack it.
    pub fn announced_by(&self, replica: ReplicaId) -> Option<u32> {
        self.ahead.get(&replica).copied()
    }

    pub fn hear_version(&mut self, replica: ReplicaId, version: u32, charter: &Charter) {
        match self.said.iter_mut().find(|it| it.replica == replica) {
            Some(it) => (it.version, it.askings) = (version.max(it.version), 0),
            None if version > charter.version() => {
                self.said.push_back(Said { replica, version, askings: 0, is_awaited: false });
            }
            None => {}
        }
    }

    /// The longer chain, if the link was asked for and proves itself. Its sender's word is nothing.
    pub fn hear_link(
        &mut self,
        replica: ReplicaId,
        link: Amendment,
        charter: &Arc<Charter>,
    ) -> Option<Charter> {
        let it = self.said.iter_mut().find(|it| it.replica == replica)?;
        std::mem::take(&mut it.is_awaited).then(|| charter.amended(link).ok())?
    }

    /// The chain has grown to `version`, by whatever means.
    pub fn reached(&mut self, version: u32) {
        self.said.retain(|it| it.version > version);
        self.ahead.retain(|_, announced| *announced > version);
        self.said.iter_mut().for_each(|it| it.askings = 0);
        self.ask_at = Timestamp::default();
    }

    pub fn next_wake(&self) -> Timestamp {
        if self.said.is_empty() { Timestamp::NEVER } else { self.ask_at }
    }

    pub fn ask(&mut self, now: Timestamp, charter: &Charter) -> Option<(ReplicaId, Request)> {
        if now < self.next_wake() {
            return None;
        }
        self.said.retain(|it| it.askings < ASKINGS);
        let it = self.said.pop_front()?;
        let replica = it.replica;
        self.said.push_back(Said { askings: it.askings + 1, is_awaited: true, ..it });
        self.ask_at = now + PATIENCE;
        Some((replica, Request::Amendment { version: charter.version().saturating_add(1) }))
    }
}
