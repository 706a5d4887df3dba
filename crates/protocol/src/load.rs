//! How busy and how full a replica says that it is.

use crate::Health;
use crate::quorum::FAULTS;

/// It travels among the named counts of a [`Health`], so every build decodes it, and one that is older ignores it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    /// The transactions that have lately reached it.
    pub parts_per_s: u64,
    /// For how much of that time its voting thread was at work.
    pub busy_percent: u64,
    /// What is left of its disk for new data.
    pub room_bytes: u64,
}

impl Load {
    /// Unlike the other counts, these can fall.
    pub const NAMES: [&str; 3] = ["parts_per_s", "busy_percent", "room_bytes"];

    fn figures(self) -> [u64; 3] {
        [self.parts_per_s, self.busy_percent, self.room_bytes]
    }

    /// Each figure's median, which lies between two honest ones. Of six it is the third lowest, so it is also the room
    /// that a quorum has. There is none of so few that a liar could decide it.
    pub fn of_shard(reports: &[Load]) -> Option<Load> {
        let median = |figure: usize| {
            let mut said = Vec::from_iter(reports.iter().map(|it| it.figures()[figure]));
            said.sort_unstable();
            said[(said.len() - 1) / 2]
        };
        (reports.len() > 2 * FAULTS).then(|| {
            let [parts_per_s, busy_percent, room_bytes] = std::array::from_fn(median);
            Load { parts_per_s, busy_percent, room_bytes }
        })
    }
}

impl Health {
    pub fn state_load(&mut self, load: Load) {
        self.events.extend(Load::NAMES.map(String::from).into_iter().zip(load.figures()));
    }

    /// A replica of an older build states none.
    pub fn load(&self) -> Option<Load> {
        let stated = |name| self.events.iter().find(|it| it.0 == name).map(|it| it.1);
        let [parts, busy, room] = Load::NAMES.map(stated);
        Some(Load { parts_per_s: parts?, busy_percent: busy?, room_bytes: room? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_liar_cannot_take_a_shards_figures_beyond_the_honest_ones() {
        let saying = |it| Load { parts_per_s: it, busy_percent: it, room_bytes: it };
        for lie in [0, u64::MAX] {
            let reports = [lie, 10, 12, 14, 16, 18].map(saying);
            assert_eq!(Load::of_shard(&reports[..2]), None);
            for heard in 3..=6 {
                let figures = Load::of_shard(&reports[..heard]).unwrap().figures();
                assert!(figures.iter().all(|it| (10..=18).contains(it)), "{figures:?}");
            }
        }
    }
}
