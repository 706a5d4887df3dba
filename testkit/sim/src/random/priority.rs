//! Hostile requests for priority: at any key or prefix, for any use, and of only some replicas.

use ledgerline_protocol::{Level, Use};

use super::{Action, HOSTILE_MEMBERS, Run};

impl Run {
    /// A run of mixed builds has them both before its level is raised and after.
    pub(super) fn schedule_pressing(&mut self) {
        if self.plan.setup.level >= Level::THIRD || self.has_mixed_builds() {
            for _ in 0..self.dice.pick(&[0, 5, 40]) {
                let delay = self.dice.up_to(self.plan.storm);
                self.schedule(delay, Action::Press);
            }
        }
    }

    /// With no keys, it ends what its call had.
    pub(super) fn press(&mut self) {
        let names = Vec::from_iter((0..self.dice.within(0..=4)).map(|_| self.any_name()));
        let ways = [Use::Read, Use::Update, Use::Scan, Use::Wait];
        let uses = Vec::from_iter(names.iter().map(|name| (name.as_str(), self.dice.pick(&ways))));
        let (call, shard) =
            ((self.dice.pick(&HOSTILE_MEMBERS), self.dice.within(0..=2)), self.any_replica().shard);
        let replicas = self.some_of(shard);
        self.world.press(call, &uses, replicas);
    }

    /// A key or its prefix. Some are of tables that the run lacks, or that no one has priority in.
    fn any_name(&mut self) -> String {
        let table = self.dice.pick(&["rec", "rec", "rec", "once", "bill", "acct"]);
        let key = self.any_key(table);
        match self.dice.within(1..=8) {
            1..=4 => key.as_str().into(),
            5..=7 => key.prefixes().last().expect("it has segments").into(),
            _ => self.dice.pick(&["", "rec/", "purse.round/m4", "purse/m0"]).into(),
        }
    }
}
