//! Scripting how a transaction is decided: who hears which votes and acks, and what the liar adds.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{
    Address, Batch, Decision, Header, Message, Peer, Position, ReplicaId, Request, Round, Said,
    Show, Signer, Stamp, Statement, Step, Submission,
};

use crate::setup::key_seated;
use crate::{Fate, Packet, Rule, World, client, ms, raw};

impl World {
    /// Keeps the [claims](Packet::claims) that `matches` from their recipients. A batch arrives without
    /// them, as if they had been in one of their own that was lost. So leases and round trips go on.
    pub fn withhold(&mut self, matches: impl FnMut(&Packet, Statement) -> bool + 'static) -> Rule {
        let judge = self.withholder(matches);
        self.rule(judge)
    }

    /// Of the packets that `matches`, only beacons, echoes and emptied batches arrive.
    pub fn only_heartbeats(&mut self, mut matches: impl FnMut(&Packet) -> bool + 'static) -> Rule {
        let mut empty = self.withholder(|_, _| true);
        self.rule(move |packet| match matches(packet) && !packet.is_heartbeat() {
            true if packet.batch().is_some() => empty(packet),
            true => Fate::Drop,
            false => Fate::Pass,
        })
    }

    fn withholder<M: FnMut(&Packet, Statement) -> bool>(
        &self,
        mut matches: M,
    ) -> impl FnMut(&mut Packet) -> Fate + use<M> {
        let consortium = self.charter.consortium();
        move |packet| {
            let lost =
                Vec::from_iter(packet.claims().into_iter().filter(|it| matches(packet, *it)));
            let (Address::Replica(sender), Some(batch), false) =
                (packet.from, packet.batch(), lost.is_empty())
            else {
                return if lost.is_empty() { Fate::Pass } else { Fate::Drop };
            };
            let mut batch = batch.clone();
            batch.said.retain(|said| !lost.contains(&said.statement()));
            let key = key_seated(sender, batch.viewpoint.start_of(sender.seat));
            let signed = Signer::new(consortium, sender, &key).sign_batch(batch);
            packet.message = Peer::Batch(Arc::clone(signed.batch())).into();
            Fate::Pass
        }
    }

    /// No replica hears another on any transaction, until an honest client takes that one up.
    pub fn leave_undecided(&mut self) -> Rule {
        self.withhold_until_taken_up(|_| true)
    }

    /// [Prepares](Self::prepare) a transaction, and leaves just that one undecided.
    pub fn stall(
        &mut self,
        submission: &Submission,
        replicas: impl IntoIterator<Item = ReplicaId>,
    ) -> Rule {
        let stamp = submission.header.stamp();
        let rule = self.withhold_until_taken_up(move |other| other == stamp);
        self.prepare(submission, replicas);
        rule
    }

    fn withhold_until_taken_up(&mut self, applies: impl Fn(Stamp) -> bool + 'static) -> Rule {
        let taken = Rc::new(RefCell::new(self.stamps_under_way()));
        let is_stalled = Rc::new({
            let taken = taken.clone();
            move |stamp| applies(stamp) && !taken.borrow().contains(&stamp)
        });
        let is_withheld = is_stalled.clone();
        let mut judge = self.withholder(move |_, claim| claim.stamp().is_some_and(&*is_withheld));
        self.rule(move |packet| {
            let asked_about = packet.request().and_then(Request::header).map(Header::stamp);
            if matches!(packet.from, Address::Member { member, .. } if packet.from == client(member)) {
                taken.borrow_mut().extend(asked_about);
            }
            match packet.is_between_replicas() {
                true if asked_about.is_some_and(&*is_stalled) => Fate::Drop,
                true => judge(packet),
                false => Fate::Pass,
            }
        })
    }

    /// Sends a faulty replica's batch with these votes and acks, which must be of one key's time.
    #[track_caller]
    pub fn speak(
        &mut self,
        liar: ReplicaId,
        to: impl IntoIterator<Item = ReplicaId>,
        statements: impl IntoIterator<Item = Statement>,
    ) {
        let said = Vec::from_iter(statements.into_iter().map(|statement| {
            let (stamp, round, step) = match statement {
                Statement::Vote { stamp, round } => (stamp, round, Step::Vote),
                Statement::Ack { stamp, round } => (stamp, round, Step::Ack),
                other => panic!("no batch has {other:?}"),
            };
            Said { stamp, round, step, reason: None, is_held: true, is_repeat: false }
        }));
        let batch = self.batch_of(liar, said);
        to.into_iter().for_each(|peer| self.send(liar, peer, batch.clone()));
    }

    /// A faulty replica's batch, signed.
    #[track_caller]
    pub fn batch_of(&self, liar: ReplicaId, said: Vec<Said>) -> Message {
        let time = said.first().map_or(self.now, |it| it.stamp.ts);
        let viewpoint = self.viewpoint_of(liar, time);
        let position = Position { start: viewpoint.start_of(liar.seat), sequence: 0 };
        let signed =
            self.signer(liar, time).sign_batch(Batch { said, ..Batch::new(viewpoint, position) });
        Peer::Batch(signed.batch().clone()).into()
    }

    /// Sends a faulty replica's vote and ack in `round`.
    #[track_caller]
    pub fn back(
        &mut self,
        liar: ReplicaId,
        header: &Header,
        round: Round,
        to: impl IntoIterator<Item = ReplicaId>,
    ) {
        let stamp = header.stamp();
        self.speak(liar, to, [Statement::Vote { stamp, round }, Statement::Ack { stamp, round }]);
    }

    /// Has a faulty replica show all the votes of `round` that there are, with its own, enough or not.
    #[track_caller]
    pub fn show_votes(
        &mut self,
        liar: ReplicaId,
        header: &Header,
        round: Round,
        to: impl IntoIterator<Item = ReplicaId>,
    ) {
        let quorum = Show::Certificate(self.votes_in(header, liar.shard, round));
        let show = Peer::Show { stamp: header.stamp(), quorum };
        to.into_iter().for_each(|peer| self.send(liar, peer, show.clone()));
    }

    /// Has the `deciders` ack the first round for `decision`, with the liar's vote and ack. No other replica
    /// hears anything of the transaction from a replica until the rule is lifted.
    #[track_caller]
    pub fn decide_among(
        &mut self,
        header: &Header,
        decision: Decision,
        liar: ReplicaId,
        deciders: &[ReplicaId],
    ) -> Rule {
        let (stamp, hearers) = (header.stamp(), deciders.to_vec());
        let secrecy = self.withhold(move |packet, claim| {
            claim.stamp() == Some(stamp)
                && packet.is_between_replicas()
                && !hearers.iter().any(|it| packet.is_to(*it))
        });
        let round = Round::from(decision == Decision::Abort);
        self.back(liar, header, round, deciders.iter().copied());
        self.show_votes(liar, header, round, deciders.iter().copied());
        self.run_for(2 * self.hop());
        secrecy
    }

    /// The author shows `replicas` the verdicts that decide its transaction, and lets them take that in.
    #[track_caller]
    pub fn announce(
        &mut self,
        header: &Header,
        decision: Decision,
        replicas: impl IntoIterator<Item = ReplicaId>,
    ) {
        let evidence = self.evidence(header, decision);
        let shown = evidence.verify(header, &mut self.verifier()).expect("the verdicts are there");
        assert_eq!(shown.outcome().map(|it| it.decision()), Some(decision));
        let decide = Request::Decide { header: header.clone(), evidence };
        replicas.into_iter().for_each(|it| self.send(raw(header.author()), it, decide.clone()));
        self.run_for(self.hop());
    }

    /// The longest that it takes a message to arrive, and its answer to be synced and to leave in a batch.
    pub fn hop(&self) -> Duration {
        self.network.weather.latency + self.network.weather.jitter + self.hardware.sync + ms(4)
    }
}
