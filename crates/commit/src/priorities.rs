//! Telling replicas at which keys a session's calls want [priority](Priority). Nothing is answered or repeated: a call
//! that loses again asks again.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_protocol::limits::PART_KEYS;
use ledgerline_protocol::{
    Key, Priority, ReplicaId, Request, ShardId, Tag, Timestamp, Timing, Use,
};

#[derive(Default)]
struct Wanted {
    shards: BTreeMap<ShardId, BTreeMap<Key, Use>>,
    lapses_at: Timestamp,
}

#[derive(Default)]
pub(crate) struct Priorities {
    calls: BTreeMap<Tag, Wanted>,
    /// What the replicas have yet to be told.
    changed: BTreeSet<(Tag, ShardId)>,
}

impl Priorities {
    /// `key` is as `shard` stores it. A use that is known outranks a wait.
    pub fn add(&mut self, call: Tag, shard: ShardId, key: Key, how: Use) {
        let keys = self.calls.entry(call).or_default().shards.entry(shard).or_default();
        if keys.get(&key).map_or(keys.len() < PART_KEYS, |_| how != Use::Wait) {
            keys.insert(key, how);
        }
        self.changed.insert((call, shard));
    }

    pub fn has(&self, call: Tag) -> bool {
        self.calls.contains_key(&call)
    }

    pub fn end(&mut self, call: Tag) -> bool {
        let Some(Wanted { shards, .. }) = self.calls.remove(&call) else { return false };
        self.changed.extend(shards.into_keys().map(|shard| (call, shard)));
        true
    }

    pub fn have_changed(&self) -> bool {
        !self.changed.is_empty()
    }

    pub fn tell(&mut self, timing: &Timing, now: Timestamp, to: &mut Vec<(ReplicaId, Request)>) {
        while let Some((call, shard)) = self.changed.pop_first() {
            let keys = self.calls.get_mut(&call).and_then(|wanted| {
                wanted.lapses_at = Priority::lapses_at(timing, now);
                wanted.shards.get(&shard).cloned()
            });
            let priority = Priority(keys.into_iter().flatten().collect());
            let request = Request::Priority { call, priority };
            to.extend(shard.replicas().map(|replica| (replica, request.clone())));
        }
        // A caller that was cancelled in the middle of a read has ended nothing.
        while let Some(oldest) = self.calls.first_entry().filter(|it| it.get().lapses_at <= now) {
            oldest.remove();
        }
    }
}
