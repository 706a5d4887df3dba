//! An attacker who sees every signature and MAC ever made, and holds the keys of all faulty parties.
//!
//! It assembles whatever it can for either decision, and shows it to some replicas whether or not
//! it is enough. So a quorum that is one too small is found by being offered one signature too few.

use std::cmp::Reverse;

use ledgerline_protocol::quorum::OVERLAP;
use ledgerline_protocol::{
    Address, Decision, Evidence, Header, LastViews, Mac, Message, Past, Peer, Relayed, ReplicaId,
    Request, Seal, ShardId, Signatures, Signed, Stamp, Statement, View,
};

use super::paths::Path;
use super::{HOSTILE_MEMBERS, Run};
use crate::raw;

/// The view change that does the most for `decision`.
fn view_change_for(stamp: Stamp, view: View, decision: Decision) -> Statement {
    let lately = LastViews::default().with(view.saturating_sub(1), decision);
    Statement::ViewChange { stamp, view, past: Past { acked: lately, confirmed: lately } }
}

impl Run {
    pub(super) fn scheme(&mut self, victim: Option<ReplicaId>) {
        if let Some(victim) = victim {
            return self.question(victim);
        }
        self.coverage.add(Path::Scheme);
        match self.dice.within(1..=20) {
            1..=4 => return self.split_acks(),
            5..=6 => return self.commit_in_secret(),
            _ => {}
        }
        let Some(header) = self.any_header() else { return };
        for _ in 0..self.dice.within(1..=3) {
            let shard = self.dice.pick(&header.shards().collect::<Vec<_>>());
            match self.dice.within(1..=9) {
                1 => self.replay_request(&header, shard),
                2 => self.show_justifications(&header),
                3..=4 => self.show_evidence(&header, shard),
                5..=6 => self.meddle_in_fallback(&header),
                7..=8 => self.appeal(&header, shard),
                _ => self.meddle_in_sealing(shard),
            }
        }
    }

    /// Mostly an undecided transaction, and otherwise mostly a recent one.
    fn any_header(&mut self) -> Option<Header> {
        let (auditor, charter) = (&self.world.auditor, self.world.charter());
        let heard = auditor.cases().rev().filter(|case| case.statements().next().is_some());
        let mut headers: Vec<&Header> = heard.map(|case| &case.header).collect();
        headers.retain(|header| header.check(charter).is_ok());
        if self.dice.chance(0.7) {
            headers.sort_by_key(|header| auditor.outcome(header).is_some());
        }
        headers.truncate(self.dice.pick(&[1, 3, usize::MAX]));
        (!headers.is_empty()).then(|| self.dice.pick(&headers).clone())
    }

    /// The author if that is hostile, since an author may do more than others.
    fn accomplice(&self, header: &Header) -> Address {
        let is_hostile = HOSTILE_MEMBERS.contains(&header.author());
        raw(if is_hostile { header.author() } else { HOSTILE_MEMBERS[0] })
    }

    fn tell_some(&mut self, from: Address, shard: ShardId, message: impl Into<Message>) {
        let (message, share) = (message.into(), self.dice.pick(&[0.3, 0.6, 1.0]));
        for replica in shard.replicas() {
            if self.dice.chance(share) {
                self.world.send(from, replica, message.clone());
            }
        }
    }

    /// Invites a replica to contradict what it has lately said.
    fn question(&mut self, victim: ReplicaId) {
        let said = self.world.auditor.cases().rev().filter_map(|case| {
            let own = case.statements().filter(|(by, _)| *by == victim);
            Some((case.header.clone(), own.rev().find_map(|(_, said)| said.decision())?))
        });
        for (header, decision) in said.take(4).collect::<Vec<_>>() {
            let log = self.log_request(&header, victim.shard, decision.opposite(), victim);
            let from = self.accomplice(&header);
            self.world.send(from, victim, Request::Inquire { header: header.clone() });
            self.world.send(from, victim, log);
            self.world.send(from, victim, self.world.appeal(&header, victim.shard));
        }
    }

    fn replay_request(&mut self, header: &Header, shard: ShardId) {
        let part = self.world.auditor.case(header).and_then(|case| case.parts.get(&shard));
        let request = match part.cloned().filter(|_| self.dice.chance(0.6)) {
            Some(part) => Request::Prepare { header: header.clone(), part },
            None => Request::Inquire { header: header.clone() },
        };
        self.tell_some(self.accomplice(header), shard, request);
    }

    /// All the votes for `decision` that there are, in either form.
    pub(super) fn log_request(
        &mut self,
        header: &Header,
        shard: ShardId,
        decision: Decision,
        to: ReplicaId,
    ) -> Request {
        let (vote, header) = (Statement::Vote { stamp: header.stamp(), decision }, header.clone());
        if self.dice.chance(0.5) {
            Request::LogRelayed { votes: self.relay(&header, vote, to), header }
        } else {
            Request::Log {
                justification: self.world.justification(&header, shard, decision),
                header,
            }
        }
    }

    /// All the MACs on `statement` that there are, and now and then some that should not count.
    fn relay(&mut self, header: &Header, statement: Statement, to: ReplicaId) -> Relayed {
        let mut relayed = self.world.relayed(header, statement, to);
        match self.dice.within(0..=11) {
            0..=1 => relayed.macs = relayed.macs.iter().flat_map(|mac| [*mac; 2]).collect(),
            2 => relayed = self.world.reflected(header, statement, to),
            3 => {
                let (stamp, decision) = (header.stamp(), self.dice.pick(&Decision::BOTH));
                relayed.macs =
                    self.world.relayed(header, Statement::Vote { stamp, decision }, to).macs;
            }
            4..=5 => {
                let held = |signer| relayed.macs.iter().find(|(other, _)| *other == signer);
                let padded = |signer| held(signer).copied().unwrap_or((signer, Mac::default()));
                relayed.macs = header.replicas().map(padded).collect();
            }
            _ => {}
        }
        relayed
    }

    pub(super) fn appeal(&mut self, header: &Header, shard: ShardId) {
        self.tell_some(self.accomplice(header), shard, self.world.appeal(header, shard));
    }

    pub(super) fn show_justifications(&mut self, header: &Header) {
        let shard = self.dice.pick(&header.shards().collect::<Vec<_>>());
        for replica in header.log_shard().replicas() {
            let decision = self.dice.pick(&Decision::BOTH);
            let request = self.log_request(header, shard, decision, replica);
            self.world.send(self.accomplice(header), replica, request);
        }
    }

    /// The highest view in which anyone has said anything about a transaction.
    fn highest_view(&self, header: &Header) -> View {
        let said = self.world.auditor.case(header).into_iter().flat_map(|case| case.statements());
        let views = said.filter_map(|(_, statement)| match statement {
            Statement::Ack { view, .. } | Statement::ViewChange { view, .. } => Some(*view),
            _ => None,
        });
        views.max().unwrap_or(0)
    }

    pub(super) fn show_evidence(&mut self, header: &Header, shard: ShardId) {
        let (stamp, decision) = (header.stamp(), self.dice.pick(&Decision::BOTH));
        let view = self.dice.within(0..=self.highest_view(header).into()) as View;
        let mut outcomes = self.world.certificate(shard, Statement::Outcome { stamp, decision });
        if self.dice.chance(0.3) {
            outcomes = Signatures([outcomes.0.clone(), outcomes.0].concat());
        }
        if self.dice.chance(0.5) {
            let said =
                [Statement::Vote { stamp, decision }, Statement::Confirm { stamp, view, decision }];
            return said.into_iter().for_each(|said| self.relay_evidence(header, shard, said));
        }
        for evidence in [
            Evidence::Fast(self.world.justification(header, shard, decision)),
            self.world.confirmations(header, view, decision),
            Evidence::Vouched { shard, decision, outcomes },
        ] {
            let request = Request::Decide { header: header.clone(), evidence };
            self.tell_some(self.accomplice(header), shard, request);
        }
    }

    fn relay_evidence(&mut self, header: &Header, shard: ShardId, statement: Statement) {
        let share = self.dice.pick(&[0.3, 0.6, 1.0]);
        for replica in shard.replicas() {
            if self.dice.chance(share) {
                let evidence = self.relay(header, statement, replica);
                let request = Request::DecideRelayed { header: header.clone(), evidence };
                self.world.send(self.accomplice(header), replica, request);
            }
        }
    }

    fn faulty_replica(&self, shard: ShardId) -> Option<ReplicaId> {
        shard.replicas().find(|replica| self.world.is_faulty(*replica))
    }

    /// Acks, confirms and changes view both ways, and if it leads a view, proposes both decisions.
    pub(super) fn meddle_in_fallback(&mut self, header: &Header) {
        let (shard, stamp, header) = (header.log_shard(), header.stamp(), header.clone());
        let Some(liar) = self.faulty_replica(shard) else { return };
        let highest = self.highest_view(&header);
        for decision in Decision::BOTH {
            let view = highest + self.dice.pick(&[0, 0, 1, 1_000]);
            let statements = [
                Statement::Ack { stamp, view, decision },
                Statement::Confirm { stamp, view, decision },
                view_change_for(stamp, view, decision),
            ];
            let signed = self.world.sign(liar, self.dice.pick(&statements));
            self.tell_some(liar.into(), shard, Peer::Fallback { header: header.clone(), signed });

            let Some(view) = (1..=highest).rfind(|view| stamp.id.leader(*view) == liar.seat) else {
                continue;
            };
            let view_changes = self.view_changes_favouring(&header, liar, view, decision);
            self.tell_some(
                liar.into(),
                shard,
                Peer::Propose { header: header.clone(), view, decision, view_changes },
            );
        }
    }

    /// The liar's own, and those that stand least in the way.
    fn view_changes_favouring(
        &mut self,
        header: &Header,
        liar: ReplicaId,
        view: View,
        decision: Decision,
    ) -> Vec<Signed> {
        let resistance = |signed: &Signed| match signed.statement {
            Statement::ViewChange { stamp, view: of, past }
                if (stamp, of) == (header.stamp(), view) =>
            {
                Some((past.confirmed.of(decision.opposite()), Reverse(past.acked.of(decision))))
            }
            _ => None,
        };
        let said = liar.peers().flat_map(|peer| self.world.statements(peer));
        let mut chosen = Vec::from_iter(said.filter(|it| resistance(it).is_some()).cloned());
        chosen.sort_by_key(resistance);
        chosen.insert(0, self.world.sign(liar, view_change_for(header.stamp(), view, decision)));
        chosen.truncate(OVERLAP + 1 - self.dice.pick(&[0, 1, 1, 2, 3]));
        chosen.sort_by_key(|signed| signed.signature.seat);
        chosen
    }

    /// Backs some replica's latest report, and passes it off as a seal.
    fn meddle_in_sealing(&mut self, shard: ShardId) {
        let Some(liar) = self.faulty_replica(shard) else { return };
        let reporter = self.dice.pick(&shard.replicas().collect::<Vec<_>>());
        let mut said = self.world.statements(reporter).iter().rev().map(|signed| signed.statement);
        let Some(statement @ Statement::Report(report)) =
            said.find(|statement| matches!(statement, Statement::Report(_)))
        else {
            return;
        };
        let seal = Seal { report, signatures: self.world.certificate(shard, statement) };
        self.tell_some(liar.into(), shard, Peer::Report(self.world.sign(liar, statement)));
        self.tell_some(liar.into(), shard, Peer::Seal(seal));
    }
}
