//! Requests for priority, from a member that has lost no race and will read nothing.
//!
//! They go to three replicas of each shard. That is enough to refuse a write, and splits its votes too.

use std::collections::BTreeMap;

use ledgerline_protocol::{Key, Priority, Request, ShardId, Use};

use super::kit::Kit;
use super::{Campaign, Tactic};

pub struct Press {
    uses: Vec<(Key, Use)>,
}

impl Press {
    /// A target that ends in a slash is the prefix of a range.
    pub fn new(campaign: &Campaign) -> Press {
        let how = |key: &Key| if key.as_str().ends_with('/') { Use::Scan } else { Use::Read };
        Press { uses: campaign.targets.iter().map(|key| (key.clone(), how(key))).collect() }
    }
}

impl Tactic for Press {
    fn strike(&mut self, kit: &mut Kit) {
        let mut shards = BTreeMap::<ShardId, Priority>::new();
        for (key, how) in &self.uses {
            let shard = how.target(key).shard(&kit.charter).expect("every target has a shard");
            shards.entry(shard).or_default().0.push((key.clone(), *how));
        }
        for (shard, priority) in shards {
            let request = Request::Priority { call: 0, priority };
            kit.volley.requests.extend(shard.replicas().take(3).map(|it| (it, request.clone())));
        }
    }
}
