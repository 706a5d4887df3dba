//! Members that earn as much room as good behaviour can, and then all spend it at once.
//!
//! Half of a member's transactions are committed promptly. They go in bunches, since a limit may grow
//! only while it is in use. The other half are saved up for the flood.

use std::time::Duration;

use ledgerline_protocol::{Timestamp, Version};

use super::flood::desert_at_a_gate;
use super::kit::Kit;
use super::{Campaign, STRIKES_PER_STEP, Tactic};

const BUNCH_EVERY: Duration = Duration::from_millis(250);
const DEFECT_EVERY: Duration = Duration::from_secs(5);

pub struct Defect {
    burst: u64,
    to_commit: u64,
    saved_up: u64,
    to_desert: u64,
    bunch_at: Timestamp,
    defect_at: Timestamp,
    is_cover: bool,
}

impl Defect {
    pub fn new(campaign: &Campaign) -> Defect {
        // A short campaign still ends in one defection.
        let first = DEFECT_EVERY.min(campaign.until.since(campaign.from) / 2);
        Defect {
            burst: campaign.burst,
            to_commit: 0,
            saved_up: 0,
            to_desert: 0,
            bunch_at: campaign.from,
            defect_at: campaign.from + first,
            is_cover: false,
        }
    }
}

impl Tactic for Defect {
    fn strike(&mut self, _kit: &mut Kit) {
        self.is_cover = !self.is_cover;
        *if self.is_cover { &mut self.to_commit } else { &mut self.saved_up } += 1;
    }

    fn follow_up(&mut self, kit: &mut Kit) {
        if kit.now >= self.defect_at && self.saved_up > 0 {
            self.to_desert += std::mem::take(&mut self.saved_up) + self.burst;
            self.defect_at = self.defect_at + DEFECT_EVERY;
        }
        let deserted = self.to_desert.min(STRIKES_PER_STEP);
        (0..deserted).for_each(|_| desert_at_a_gate(kit, None));
        self.to_desert -= deserted;
        if kit.now >= self.bunch_at {
            for _ in 0..std::mem::take(&mut self.to_commit) {
                kit.commit_read(kit.decoy(kit.besieged), Version::Absent, kit.now);
            }
            self.bunch_at = kit.now + BUNCH_EVERY;
        }
    }
}
