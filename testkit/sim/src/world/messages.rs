//! Scripting the network, and speaking in a member's or a faulty replica's name.

use std::time::Duration;

use ledgerline_protocol::{
    Address, Draft, MemberId, Message, Party, Peer, ReplicaId, Reply, Request, SecretKey, ShardId,
    Signed, Signer, StartNumber, Statement, Submission, Timestamp, Version, Viewpoint,
};

use crate::setup::key_in;
use crate::{Fate, Packet, Rule, Weather, World, ms, raw};

impl World {
    pub fn set_weather(&mut self, weather: Weather) {
        self.network.weather = weather;
    }

    /// Has `judge` see every packet as it is sent. It may rewrite it.
    pub fn rule(&mut self, judge: impl FnMut(&mut Packet) -> Fate + 'static) -> Rule {
        self.network.add_rule(Box::new(judge))
    }

    pub fn drop_if(&mut self, mut matches: impl FnMut(&Packet) -> bool + 'static) -> Rule {
        self.rule(move |packet| if matches(packet) { Fate::Drop } else { Fate::Pass })
    }

    pub fn hold_if(&mut self, mut matches: impl FnMut(&Packet) -> bool + 'static) -> Rule {
        self.rule(move |packet| if matches(packet) { Fate::Hold } else { Fate::Pass })
    }

    /// Drops everything to and from `replica`.
    pub fn isolate(&mut self, replica: ReplicaId) -> Rule {
        self.drop_if(move |packet| packet.involves(replica))
    }

    pub fn held(&self, rule: Rule) -> &[Packet] {
        self.network.held(rule)
    }

    /// Ends a rule, and delivers what it held.
    pub fn lift(&mut self, rule: Rule) {
        self.network.lift(rule, self.now);
    }

    /// Sends a message as a member or as a faulty replica. No rule applies to it.
    #[track_caller]
    pub fn send(
        &mut self,
        from: impl Into<Address>,
        to: impl Into<Address>,
        message: impl Into<Message>,
    ) {
        let packet = Packet { from: from.into(), to: to.into(), message: message.into() };
        if let Address::Replica(sender) = packet.from {
            assert!(self.auditor.is_faulty(sender), "only a faulty replica can be spoken for");
        }
        self.network.schedule(packet, self.now + self.network.weather.latency);
    }

    /// Lets a packet go on that a rule has taken out of the network, after a `delay`.
    pub fn pass_on(&mut self, packet: Packet, delay: Duration) {
        self.network.schedule(packet, self.now + delay + self.network.weather.latency);
    }

    /// All that a bare connection, or a faulty replica, has received.
    pub fn inbox(&self, address: impl Into<Address>) -> &[Packet] {
        self.inboxes.get(&address.into()).map_or(&[], Vec::as_slice)
    }

    /// Sends a request, runs for 20 ms, and returns what `to` has replied meanwhile.
    #[track_caller]
    pub fn ask(&mut self, from: impl Into<Address>, to: ReplicaId, request: Request) -> Vec<Reply> {
        let from = from.into();
        let seen = self.inbox(from).len();
        self.send(from, to, request);
        self.run_for(ms(20));
        let fresh = self.inbox(from)[seen..].iter().filter(|packet| packet.is_from(to));
        fresh.filter_map(Packet::reply).cloned().collect()
    }

    /// Takes all of a new member's quota in the first shard, with parts that keep it `until` their time comes.
    pub fn fill_quota(&mut self, member: MemberId, until: Timestamp) {
        self.fill_quota_at(&Vec::from_iter(ShardId(0).replicas()), member, until);
    }

    /// The same, at only some of its `replicas`.
    pub fn fill_quota_at(&mut self, replicas: &[ReplicaId], member: MemberId, until: Timestamp) {
        for (number, keys) in [1_000; 19].into_iter().chain([1; 120]).enumerate() {
            let read = |it| (format!("rec/r0/filling-{number}/{it}").into(), Version::Absent);
            let draft = Draft { reads: (0..keys).map(read).collect(), ..Draft::default() };
            let Submission { header, parts } = self.build_at(member, &draft, until);
            let prepare = Request::Prepare { header, part: parts[0].1.clone() };
            replicas.iter().for_each(|to| self.send(raw(member), *to, prepare.clone()));
        }
        self.run_for(ms(5));
    }

    /// Sends each of `replicas` its part from the author's bare connection, and runs until 20 ms
    /// after that or after `ts`, whichever is later.
    pub fn prepare(
        &mut self,
        submission: &Submission,
        replicas: impl IntoIterator<Item = ReplicaId>,
    ) {
        let header = &submission.header;
        for replica in replicas {
            for (_, part) in submission.parts.iter().filter(|(shard, _)| *shard == replica.shard) {
                let request = Request::Prepare { header: header.clone(), part: part.clone() };
                self.send(raw(header.author()), replica, request);
            }
        }
        self.run_for(header.ts().since(self.now) + ms(20));
    }

    #[track_caller]
    pub fn secret_key(&self, replica: ReplicaId) -> SecretKey {
        self.secret_key_at(replica, self.now)
    }

    #[track_caller]
    fn secret_key_at(&self, replica: ReplicaId, time: Timestamp) -> SecretKey {
        assert!(self.auditor.is_faulty(replica), "only a faulty replica gives its key away");
        key_in(self.charter.seating(replica.shard, time), Party::Replica(replica))
    }

    /// What a faulty replica signs under for a `time`. It owns up to no start but its own newest, and so
    /// is in step with anyone.
    pub fn viewpoint_of(&self, liar: ReplicaId, time: Timestamp) -> Viewpoint {
        let (newest, seated) = (
            self.auditor.newest_start(liar),
            self.charter.seating(liar.shard, time).seated(liar).version,
        );
        let mut viewpoint = Viewpoint { chain: seated, ..Viewpoint::default() };
        viewpoint.starts[liar.seat.index()] =
            if newest.seated() == seated { newest } else { StartNumber::new(seated, self.now, 0) };
        viewpoint
    }

    #[track_caller]
    pub fn signer(&self, liar: ReplicaId, time: Timestamp) -> Signer {
        Signer::new(self.charter.consortium(), liar, &self.secret_key_at(liar, time))
    }

    #[track_caller]
    pub fn sign(&self, liar: ReplicaId, statement: Statement) -> Signed {
        let time = statement.time(&self.charter);
        self.signer(liar, time).sign_one(self.viewpoint_of(liar, time), statement)
    }

    /// Shows the auditor every header and part that a replica could come to sign for.
    pub(super) fn overhear(&mut self, to: ReplicaId, message: &Message) {
        let (auditor, now) = (&mut self.auditor, self.now);
        match message {
            Message::Request(Request::Prepare { header, part }) => {
                auditor.learn_part(header, to.shard, part, now);
            }
            Message::Request(request) => {
                request.header().into_iter().for_each(|header| auditor.learn_header(header, now));
            }
            Message::Peer(peer) => match &**peer {
                Peer::Part { header, part } => auditor.learn_part(header, to.shard, part, now),
                Peer::Entries(entries) => {
                    for (header, part) in entries.handed.iter().filter_map(|it| it.part.as_ref()) {
                        auditor.learn_part(header, to.shard, part, now);
                    }
                }
                Peer::Outcome { header, .. } => auditor.learn_header(header, now),
                _ => {}
            },
            _ => {}
        }
    }
}
