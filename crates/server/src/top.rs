//! The monitor's `/top`: the most contended keys and the busiest members of about the last minute.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_protocol::{Charter, MemberId};
use ledgerline_replica::Contention;
use serde_json::{Value, json};

use crate::disk_watch::name_of;

/// It keeps so many periods, and each is at least this long.
const PERIODS: usize = 30;
const PERIOD: Duration = Duration::from_secs(2);

const LISTED: usize = 10;

/// A copy is cheap, so that the tick thread never waits while a page is made.
#[derive(Clone, Debug, Default)]
pub(crate) struct Top(VecDeque<Arc<Period>>);

#[derive(Debug)]
struct Period {
    ended: Instant,
    contention: Contention,
    /// The bytes that each member had committed by its end, since the start.
    committed: Vec<(MemberId, u64)>,
}

impl Top {
    pub fn is_due(&self, now: Instant) -> bool {
        self.0.back().is_none_or(|last| now >= last.ended + PERIOD)
    }

    pub fn push(
        &mut self,
        ended: Instant,
        contention: Contention,
        committed: Vec<(MemberId, u64)>,
    ) {
        // One more is kept, for the totals at which the oldest began.
        if self.0.len() > PERIODS {
            self.0.pop_front();
        }
        self.0.push_back(Arc::new(Period { ended, contention, committed }));
    }

    pub fn to_json(&self, charter: &Charter) -> Value {
        let (mut keys, mut members) = (BTreeMap::<_, u64>::new(), BTreeMap::<_, (u64, u64)>::new());
        for Contention { keys: at, members: by } in self.0.iter().skip(1).map(|it| &it.contention) {
            at.iter().for_each(|(key, count)| *keys.entry(&**key).or_default() += count);
            by.iter().for_each(|(member, count)| members.entry(*member).or_default().1 += count);
        }
        let mut seconds = 0;
        if let Some((first, last)) = self.0.front().zip(self.0.back()) {
            seconds = (last.ended - first.ended).as_secs();
            let before = BTreeMap::from_iter(first.committed.iter().copied());
            for (member, bytes) in &last.committed {
                members.entry(*member).or_default().0 =
                    bytes.saturating_sub(*before.get(member).unwrap_or(&0));
            }
        }
        let keys = highest(keys).map(|(key, count)| json!({"key": key, "conflicts": count}));
        let members = highest(members).map(|(member, (bytes, conflicts))| {
            json!({"member": name_of(charter, member), "committed_bytes": bytes, "conflicts": conflicts})
        });
        json!({"seconds": seconds, "keys": Value::from_iter(keys), "members": Value::from_iter(members)})
    }
}

fn highest<K, N: Ord + Copy + Default>(counts: BTreeMap<K, N>) -> impl Iterator<Item = (K, N)> {
    let mut counts = Vec::from_iter(counts.into_iter().filter(|(_, count)| *count > N::default()));
    counts.sort_by_key(|(_, count)| Reverse(*count));
    counts.into_iter().take(LISTED)
}

#[cfg(test)]
mod tests {
    use ledgerline_samples::charter;

    use super::*;

    #[test]
    fn it_lists_only_the_last_minute() {
        let (mut top, began) = (Top::default(), Instant::now());
        for period in 0..100 {
            let (key, member) =
                if period < 70 { ("old", MemberId(0)) } else { ("new", MemberId(1)) };
            let contention =
                Contention { keys: [(key.into(), 2)].into(), members: [(member, 2)].into() };
            let committed = vec![(MemberId(0), 1 << 30), (MemberId(1), u64::from(period))];
            top.push(began + PERIOD * period, contention, committed);
        }
        let members = json!([{"member": "m1", "committed_bytes": 30, "conflicts": 60}]);
        let keys = json!([{"key": "new", "conflicts": 60}]);
        assert_eq!(
            top.to_json(charter()),
            json!({"seconds": 60, "keys": keys, "members": members})
        );
    }
}
