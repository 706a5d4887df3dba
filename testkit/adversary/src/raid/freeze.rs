//! Valid reads that are stamped before any waiting write, each sent before the last one is over.
//!
//! Every one of them commits and is announced, so its author never stalls.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_protocol::{ReplicaId, Request, Timestamp};
use rand::RngExt;

use super::kit::Kit;
use super::{Campaign, Tactic};

/// The time that a part is given to arrive before the oldest open epoch closes.
const IN_TRANSIT: Duration = Duration::from_millis(50);

/// An announcement waits until so many more readers of its key have been sent, but not so long that
/// it would look like a stall.
const OVERLAPPING: f64 = 2.0;
const LONGEST_LINGER_S: f64 = 0.05;

pub struct Freeze {
    turn: Option<usize>,
    linger: Duration,
    /// Announcements, each with the time to send it.
    withheld: VecDeque<(Timestamp, (ReplicaId, Request))>,
}

impl Freeze {
    pub fn new(campaign: &Campaign) -> Freeze {
        let linger_s = OVERLAPPING * campaign.targets.len() as f64 / campaign.per_s;
        let linger = Duration::from_secs_f64(linger_s.min(LONGEST_LINGER_S));
        Freeze { turn: None, linger, withheld: VecDeque::new() }
    }
}

impl Tactic for Freeze {
    fn strike(&mut self, kit: &mut Kit) {
        let turn = self.turn.get_or_insert_with(|| kit.dice.random::<u8>().into());
        *turn += 1;
        let target = kit.target(*turn);
        let charter = &kit.charter;
        let closing = kit.now - (charter.timing().close_after() - IN_TRANSIT);
        let oldest_open = charter.end_of(charter.epoch_of(closing) - 1);
        let id = kit.commit_read(target.key, target.version, oldest_open.max(target.since));
        kit.volley.attacks.push(id);
    }

    fn follow_up(&mut self, kit: &mut Kit) {
        let announcements = kit.volley.requests.extract_if(.., |(_, request)| {
            matches!(request, Request::Decide { .. } | Request::DecideRelayed { .. })
        });
        self.withheld.extend(announcements.map(|it| (kit.now + self.linger, it)));
        while let Some((_, due)) = self.withheld.pop_front_if(|(at, _)| *at <= kit.now) {
            kit.volley.requests.push(due);
        }
    }
}
