//! More locks than a replica will go through. It takes seconds to simulate, so few runs have it.

use std::ops::Range;

use ledgerline_protocol::{Draft, KeyRange, MemberId, Peer, Scan, Write, scan_version};

use super::{HONEST_MEMBERS, HOSTILE_MEMBERS, Run};

const PREFIX: &str = "rec/r0/crowded/";

/// So many parts of 1,000 keys lock more than a scan may pass.
const FILLERS: usize = 36;

/// So many on the same keys meet more locks between them than one member's may.
const RIVALS: usize = 8;

impl Run {
    pub(super) fn crowd_the_locks(&mut self) {
        let [rival, scanner] = HOSTILE_MEMBERS;
        (0..RIVALS).for_each(|_| self.start_deleting(rival, 0..1_000));
        let seals = self.world.drop_if(|packet| matches!(packet.peer(), Some(Peer::Report(_))));
        for (part, member) in (1..=FILLERS).zip(HONEST_MEMBERS.into_iter().cycle()) {
            self.start_deleting(member, part * 1_000..(part + 1) * 1_000);
            self.world.run_for(self.round_trip());
        }
        let scans = vec![Scan { range: KeyRange::prefix(PREFIX), version: scan_version(&[]) }];
        let scan = self.world.build(scanner, &Draft { scans, ..Draft::default() });
        self.world.commit(&scan);
        self.world.lift(seals);
        self.world.settle();
    }

    fn start_deleting(&mut self, member: MemberId, keys: Range<usize>) {
        let writes = keys.map(|key| (format!("{PREFIX}k{key}").into(), Write::Delete)).collect();
        let submission = self.world.build(member, &Draft { writes, ..Draft::default() });
        self.world.start_commit(&submission);
    }
}
