//! An attack that only the hand-over stops, once all else has settled.

use ledgerline_protocol::{
    Address, Decision, Draft, Key, Peer, Phase, ReplicaId, ShardId, Version,
};

use super::paths::Path;
use super::plan::Traitor;
use super::{HOSTILE_MEMBERS, Run};
use crate::{Packet, World, ms};

const ONE_RUN_IN: u64 = 14;

/// Whether a replica could learn from this of a transaction that it was not sent.
fn is_gossip(packet: &Packet) -> bool {
    let is_upkeep = |peer: &Peer| {
        matches!(
            peer,
            Peer::Hello { .. }
                | Peer::Welcome(_)
                | Peer::Seal(_)
                | Peer::WantPage { .. }
                | Peer::Page { .. }
                | Peer::NoPage { .. }
                | Peer::WantHandOver { .. }
                | Peer::HandOver(_)
        )
    };
    matches!((packet.from, packet.to), (Address::Replica(_), Address::Replica(_)))
        && !packet.is_heartbeat()
        && !packet.peer().is_some_and(is_upkeep)
}

impl Run {
    /// Creates a record with the votes of the traitor and three others. One of those loses its disk, and
    /// is then asked to create the record again, with the traitor and the two that have heard nothing.
    pub(super) fn have_a_commit_forgotten(&mut self) {
        let Some((traitor, Traitor::Liar(_) | Traitor::Sleeper)) = self.traitor(ShardId(0)) else {
            return;
        };
        if self.world.charter().earlier().is_some() || self.plan.setup.seed % ONE_RUN_IN != 1 {
            return;
        }
        let victim = self.dice.pick(&Vec::from_iter(traitor.peers()));
        let [a, b, c, d] = self.other_four(traitor, victim);
        self.world.crash(traitor);
        let all_but_acks = self.world.drop_if(|packet| {
            is_gossip(packet) && !matches!(packet.peer(), Some(Peer::Ack { .. }))
        });
        let is_saved = self.create_among(traitor, [a, b, victim]);
        let secrecy = self
            .world
            .drop_if(move |packet| is_gossip(packet) && (packet.is_from(a) || packet.is_from(b)));
        self.world.wipe(victim);
        self.world.start(victim);
        let serves = |world: &World| world.phase(victim) == Some(Phase::Serving);
        if self.world.run_within(ms(10_000), serves) && is_saved {
            self.coverage.add(Path::ForgottenCommit);
            self.create_among(traitor, [victim, c, d]);
        }
        [all_but_acks, secrecy].into_iter().for_each(|rule| self.world.lift(rule));
        self.world.settle();
    }

    /// Says whether it commits.
    fn create_among(&mut self, traitor: ReplicaId, voters: [ReplicaId; 3]) -> bool {
        let key = Key::from("once/r0/forgotten/k");
        let (reads, writes) = ([(key.clone(), Version::Absent)], [(key, self.any_put())]);
        let draft = Draft { reads: reads.into(), writes: writes.into(), ..Draft::default() };
        let submission = self.world.build_at(HOSTILE_MEMBERS[0], &draft, self.world.now());
        self.offer(&submission, &voters);
        self.world.run_for(2 * self.round_trip());
        self.decide_among(&submission.header, Decision::Commit, traitor, &voters);
        self.world.outcome(&submission.header) == Some(Decision::Commit)
    }
}
