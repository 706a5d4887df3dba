//! An attack that only the hand-over stops, once all else has settled.

use ledgerline_protocol::{
    Decision, Draft, Header, Key, Peer, ReplicaId, ShardId, Statement, Version,
};

use super::paths::Path;
use super::plan::Traitor;
use super::{HOSTILE_MEMBERS, Run};
use crate::{DiskImage, Fate, Packet, ms};

const ONE_RUN_IN: u64 = 7;

/// Whether a replica could learn from this of a transaction that it was not sent, votes and acks apart.
fn is_gossip(packet: &Packet) -> bool {
    let is_news =
        |peer: &Peer| matches!(peer, Peer::Part { .. } | Peer::Listing { .. } | Peer::Seal(_));
    packet.is_between_replicas() && packet.peer().is_none_or(is_news)
}

impl Run {
    /// Creates a record with the votes of the traitor and three others. One of those forgets, or two do in
    /// turn. It is then asked to create the record again, with the traitor and the two that have heard nothing.
    pub(super) fn have_a_commit_forgotten(&mut self) {
        let Some((traitor, Traitor::Liar(_) | Traitor::Sleeper)) = self.traitor(ShardId(0)) else {
            return;
        };
        if self.world.charter().earlier().is_some() || self.plan.setup.seed % ONE_RUN_IN != 1 {
            return;
        }
        let victim = self.dice.pick(&Vec::from_iter(traitor.peers()));
        let [a, b, c, d] = self.other_four(traitor, victim);
        let forgetful = [b, victim].map(|it| (it, self.old_disk(it)));
        let is_for_outsider =
            move |packet: &Packet| [c, d, traitor].iter().any(|it| packet.is_to(*it));
        self.world.drop_if(move |packet| is_gossip(packet) && is_for_outsider(packet));
        let first = self.create_among(traitor, [a, b, victim]);

        // With the traitor's empty hand-over, the outsiders' are one too few.
        self.world.start(traitor);
        self.world.rule(move |packet| match packet.peer() {
            Some(Peer::HandOver(_))
                if !packet.is_from(c) && !packet.is_from(d) && !packet.is_from(traitor) =>
            {
                Fate::Delay(ms(50))
            }
            _ => Fate::Pass,
        });
        let skipped = self.dice.index(2);
        let are_back = forgetful.into_iter().skip(skipped).all(|(it, disk)| self.forget(it, &disk));
        if are_back && self.world.outcome(&first) == Some(Decision::Commit) {
            self.coverage.add(Path::ForgottenCommit);
            self.world.run_for(self.world.health(victim).fence.since(self.world.now()) + ms(1));
            self.create_among(traitor, [victim, c, d]);
        }
        self.world.settle();
    }

    fn old_disk(&mut self, replica: ReplicaId) -> DiskImage {
        match self.dice.within(1..=3) {
            1 => self.world.empty_disk(),
            2 => self.world.disk_image(replica),
            _ => self.any_backup(replica),
        }
    }

    /// Starts `replica` on an old disk, at times while its first process runs on. Says whether it serves.
    fn forget(&mut self, replica: ReplicaId, disk: &DiskImage) -> bool {
        if self.dice.chance(0.3) {
            let hidden = self.world.hide_later_starts(replica);
            self.world.start_copy(replica, disk);
            self.world.run_for(self.dice.up_to(ms(500)));
            self.world.keep_copy(replica);
            self.world.lift(hidden);
        } else {
            self.world.roll_back(replica, disk);
            self.world.start(replica);
        }
        let end = self.world.now() + ms(10_000);
        while self.world.now() < end && !self.has_recovered(replica) {
            self.world.run_for(ms(5));
        }
        self.has_recovered(replica)
    }

    /// No one else hears of their votes and acks.
    fn create_among(&mut self, traitor: ReplicaId, voters: [ReplicaId; 3]) -> Header {
        let key = Key::from("once/r0/forgotten/k");
        let (reads, writes) = ([(key.clone(), Version::Absent)], [(key, self.any_put())]);
        let draft = Draft { reads: reads.into(), writes: writes.into(), ..Draft::default() };
        let submission = self.world.build_at(HOSTILE_MEMBERS[0], &draft, self.world.now());
        let stamp = submission.header.stamp();
        // Half of the time not even they know the verdict.
        let acks_are_lost = self.dice.chance(0.5);
        self.world.withhold(move |packet, claim| {
            let is_lost =
                acks_are_lost && matches!(claim, Statement::Ack { .. }) && packet.batch().is_some();
            claim.stamp() == Some(stamp) && (is_lost || !voters.iter().any(|it| packet.is_to(*it)))
        });
        self.offer(&submission, &voters);
        self.world.run_for(self.world.hop());
        self.world.decide_among(&submission.header, Decision::Commit, traitor, &voters);
        submission.header
    }
}
