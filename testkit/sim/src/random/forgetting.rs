//! Attacks that only the hand-over and the fence stop, once all else has settled.

use ledgerline_commit::Done;
use ledgerline_protocol::{
    Check, Decision, Draft, Header, Key, Peer, Phase, ReplicaId, Request, ShardId, Statement,
    Version,
};

use super::operations::NEWCOMER;
use super::paths::Path;
use super::plan::Traitor;
use super::{HOSTILE_MEMBERS, Run};
use crate::{DiskImage, Fate, Packet, World, client, ms, raw};

const ONE_RUN_IN: u64 = 7;

/// Whether a replica could learn from this of a transaction that it was not sent, votes and acks apart.
fn is_gossip(packet: &Packet) -> bool {
    let is_news =
        |peer: &Peer| matches!(peer, Peer::Part { .. } | Peer::Listing { .. } | Peer::Seal(_));
    packet.is_between_replicas() && packet.peer().is_none_or(is_news)
}

fn is_hand_over(packet: &Packet) -> bool {
    matches!(packet.peer(), Some(Peer::HandOver(_)))
}

impl Run {
    pub(super) fn have_something_forgotten(&mut self) {
        let Some((traitor, Traitor::Liar(_) | Traitor::Sleeper)) = self.traitor(ShardId(0)) else {
            return;
        };
        let attack = match self.plan.setup.seed % ONE_RUN_IN {
            _ if self.world.charter().earlier().is_some() => return,
            1 => Run::have_a_commit_forgotten,
            2 => Run::have_a_no_forgotten,
            3 => Run::have_a_reader_forgotten,
            _ => return,
        };
        let victim = self.dice.pick(&Vec::from_iter(traitor.peers()));
        let others = self.other_four(traitor, victim);
        attack(self, traitor, victim, others);
        self.world.settle();
    }

    /// Creates a record with the votes of the traitor and three others. One of those forgets, or two do in
    /// turn. It is then asked to create the record again, with the traitor and the two that have heard nothing.
    fn have_a_commit_forgotten(
        &mut self,
        traitor: ReplicaId,
        victim: ReplicaId,
        [a, b, c, d]: [ReplicaId; 4],
    ) {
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
    }

    /// The victim's no vote completes a certificate of round 1. It forgets that, and is then needed for one of
    /// round 0, or for its verdict.
    fn have_a_no_forgotten(
        &mut self,
        traitor: ReplicaId,
        victim: ReplicaId,
        [a, b, c, d]: [ReplicaId; 4],
    ) {
        let disk = self.world.disk_image(victim);
        let submission = self.world.put(HOSTILE_MEMBERS[0], "rec/r0/forgotten/k", "contested");
        let (header, stamp) = (&submission.header, submission.header.stamp());
        self.world.withhold(move |packet, claim| claim.stamp() == Some(stamp) && !packet.is_to(c));
        self.world.drop_if(move |packet| {
            is_gossip(packet) || (packet.is_from(c) && is_hand_over(packet))
        });
        self.world.start(traitor);
        // It may vote yes, and then give up as it hears the other two.
        if self.dice.chance(0.5) {
            self.offer(&submission, &[c]);
            self.world.run_for(self.world.hop() + ms(self.plan.skew_ms));
        }
        for objector in [c, d, victim] {
            self.world.send(
                raw(header.author()),
                objector,
                Request::Withdraw { header: header.clone() },
            );
        }
        let has_objected = |world: &World, it| world.votes_of(it, header).contains(&1);
        if !self
            .world
            .run_within(ms(300), |world| [c, d, victim].iter().all(|it| has_objected(world, *it)))
        {
            return;
        }
        self.coverage.add(Path::ForgottenNo);
        self.restart_quickly(victim, &disk);
        self.offer(&submission, &[a, b, victim]);
        for (round, shown) in [(0, [a, b, victim]), (1, [a, c, d])] {
            self.world.run_for(self.world.hop());
            self.world.show_votes(traitor, header, round, shown);
        }
        self.world.run_for(self.world.hop());
    }

    /// A reader is cleared by the victim, the traitor and two more. The victim forgets its mark, and is shown
    /// a write that is stamped before the reader, with the traitor and the other two.
    fn have_a_reader_forgotten(
        &mut self,
        traitor: ReplicaId,
        victim: ReplicaId,
        [a, b, ..]: [ReplicaId; 4],
    ) {
        let (disk, key) = (self.world.disk_image(victim), Key::from("rec/r0/forgotten/k"));
        self.world.start(traitor);
        self.world.drop_if(move |packet| {
            packet.is_from(client(NEWCOMER)) && (packet.is_to(a) || packet.is_to(b))
        });
        let at = self.world.clock_of(NEWCOMER);
        let check = Check { at, reads: vec![(key.clone(), Version::Absent)], ..Check::default() };
        let reader = self.world.start_check(NEWCOMER, check);
        self.world.run_within(ms(300), |world| world.done(reader).is_some());
        if !matches!(self.world.done(reader), Some(Done::Checked(Ok(_)))) {
            return self.world.cancel(reader);
        }
        self.coverage.add(Path::ForgottenReader);
        self.restart_quickly(victim, &disk);
        let draft = Draft { writes: [(key, self.any_put())].into(), ..Draft::default() };
        let write = self.world.build_at(HOSTILE_MEMBERS[0], &draft, at - ms(1));
        self.offer(&write, &[a, b, victim]);
        self.world.run_for(self.world.hop());
        self.world.decide_among(&write.header, Decision::Commit, traitor, &[a, b, victim]);
    }

    /// Puts an old disk back, and runs only until the start is over, so that the epoch is still open.
    fn restart_quickly(&mut self, replica: ReplicaId, disk: &DiskImage) {
        self.world.roll_back(replica, disk);
        self.world.start(replica);
        let is_starting = |world: &World| {
            matches!(world.phase(replica), Some(Phase::Starting | Phase::Rejoining))
        };
        self.world.run_within(ms(2_000), |world| !is_starting(world));
        self.world.run_for(self.round_trip());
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
