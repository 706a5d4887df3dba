//! Members' clients. Each member has an honest one, which is a real [`Session`], and a hostile one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_adversary::{Hostile, Misbehaviour};
use ledgerline_commit::{Breadth, Cleared, Done, Doubt, Goal, Idle, QueueDelay, Session};
use ledgerline_protocol::{
    Address, Answer, Charter, Check, Decision, Draft, Entry, Header, Key, Level, MemberId, Message,
    Priority, Query, ReplicaId, Reply, Request, ShardId, Stamp, Submission, Tag, Target, Timestamp,
    Use, Verifier, Violation, Write,
};

use crate::node::{Clock, TICK};
use crate::{Packet, World, client, hostile, ms, raw, ward};

/// How long an honest client gives a task, unless it is told otherwise.
const DEADLINE: Duration = Duration::from_secs(30);

/// Names something that an honest client was asked to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    member: MemberId,
    tag: Tag,
}

enum Asked {
    Settle(Header),
    Read(Query),
    /// With the time at which the transaction began, if that has to be earlier than the check.
    /// With the time at which its reader began.
    Check(Check, Timestamp),
}

struct Task {
    asked: Asked,
    done: Option<Done>,
    idle: BTreeMap<ShardId, Idle>,
}

pub(super) struct Client {
    member: MemberId,
    session: Session,
    hostile: Hostile,
    verifier: Verifier,
    clock: Clock,
    deadline: Duration,
    tasks: BTreeMap<Tag, Task>,
    pub wake: Timestamp,
}

/// When a reader began.
#[derive(Clone, Copy, Debug, Default)]
pub struct Beginning {
    time: Timestamp,
    tag: Tag,
}

impl World {
    /// Starts the member's clients if this is their first use.
    fn client_mut(&mut self, member: MemberId) -> &mut Client {
        let place = self.clients.iter().position(|client| client.member == member);
        let place = place.unwrap_or_else(|| {
            let client = Client {
                member,
                session: Session::new(self.charter.clone(), self.dice.seed()),
                hostile: Hostile::new(self.charter.clone(), self.dice.seed()),
                verifier: self.verifier(),
                clock: Clock::default(),
                deadline: DEADLINE,
                tasks: BTreeMap::new(),
                wake: Timestamp::NEVER,
            };
            self.clients.push(client);
            self.clients.len() - 1
        });
        &mut self.clients[place]
    }

    /// The chain of charters as far as the member's honest client has followed it.
    pub fn chain_of(&mut self, member: MemberId) -> Arc<Charter> {
        self.client_mut(member).session.charter().clone()
    }

    /// Gives the member's clients the longest chain.
    pub fn inform(&mut self, member: MemberId) {
        let (chain, now) = (self.charter.clone(), self.now);
        let client = self.client_mut(member);
        client.session.follow(&chain);
        client.wake = now;
    }

    pub fn set_member_clock(&mut self, member: MemberId, offset_ms: i64) {
        self.client_mut(member).clock.offset_us = offset_ms * 1_000;
    }

    pub fn clock_of(&mut self, member: MemberId) -> Timestamp {
        let now = self.now;
        self.client_mut(member).clock.read(now)
    }

    /// Sets how long the member's honest client gives each task from now on.
    pub fn set_deadline(&mut self, member: MemberId, deadline: Duration) {
        self.client_mut(member).deadline = deadline;
    }

    /// The timestamp that the member's honest client would give a transaction now.
    pub fn aim(&mut self, member: MemberId, attempt: u32) -> Timestamp {
        let now = self.now;
        let client = self.client_mut(member);
        client.session.aim(client.clock.read(now), attempt)
    }

    /// The early timestamp that its session would choose now, having begun to read at `read_at`.
    pub fn aim_back(&mut self, member: MemberId, read_at: Timestamp) -> Timestamp {
        let now = self.now;
        let client = self.client_mut(member);
        client.session.aim_back(client.clock.read(now), client.clock.read(read_at))
    }

    /// Builds a transaction for 2 ms from now.
    #[track_caller]
    pub fn build(&mut self, author: MemberId, draft: &Draft) -> Submission {
        self.build_at(author, draft, self.now + ms(2))
    }

    #[track_caller]
    pub fn build_at(&mut self, author: MemberId, draft: &Draft, ts: Timestamp) -> Submission {
        self.try_build_at(author, draft, ts).expect("every key has a shard")
    }

    pub fn try_build_at(
        &mut self,
        author: MemberId,
        draft: &Draft,
        ts: Timestamp,
    ) -> Result<Submission, Violation> {
        let (charter, entropy): (_, [u8; 32]) = (&self.charter, self.dice.bytes());
        if self.itemises && entropy[0] % 2 == 0 && charter.level_at(ts) >= Level::THIRD {
            return Draft { is_itemised: true, ..draft.clone() }
                .build(charter, author, ts, entropy);
        }
        draft.build(charter, author, ts, entropy)
    }

    /// Builds a transaction that writes one record without reading it.
    #[track_caller]
    pub fn put(&mut self, author: MemberId, key: &str, value: &str) -> Submission {
        let writes = [(Key::from(key), Write::Put(value.into()))].into();
        self.build(author, &Draft { writes, ..Draft::default() })
    }

    fn begin(
        &mut self,
        member: MemberId,
        asked: Asked,
        start: impl FnOnce(&mut Session, Timestamp) -> Tag,
    ) -> Ticket {
        let now = self.now;
        let client = self.client_mut(member);
        client.session.note_time(client.clock.read(now));
        let tag = start(&mut client.session, client.clock.read(now) + client.deadline);
        client.tasks.insert(tag, Task { asked, done: None, idle: BTreeMap::new() });
        client.wake = now;
        Ticket { member, tag }
    }

    /// Hands a transaction to its author's honest client.
    pub fn start_commit(&mut self, submission: &Submission) -> Ticket {
        let header = &submission.header;
        self.begin(header.author(), Asked::Settle(header.clone()), |session, deadline| {
            session.commit(submission.clone(), deadline)
        })
    }

    pub fn start_finish(&mut self, member: MemberId, header: &Header, goal: Goal) -> Ticket {
        self.begin(member, Asked::Settle(header.clone()), |session, deadline| {
            session.finish(header.clone(), goal, deadline)
        })
    }

    pub fn start_read(&mut self, member: MemberId, query: Query, breadth: Breadth) -> Ticket {
        self.begin(member, Asked::Read(query.clone()), |session, deadline| {
            session.read(query, breadth, deadline)
        })
    }

    /// The same for one of its calls, which may then get priority.
    pub fn start_read_in(
        &mut self,
        member: MemberId,
        call: Tag,
        query: Query,
        breadth: Breadth,
    ) -> Ticket {
        self.begin(member, Asked::Read(query.clone()), |session, deadline| {
            session.read_in(Some(call), query, breadth, deadline)
        })
    }

    /// Has a member's session ask for priority for one of its calls.
    pub fn ask_for_priority(&mut self, member: MemberId, call: Tag, uses: Vec<(Key, Use)>) {
        let now = self.now;
        let client = self.client_mut(member);
        client.session.note_time(client.clock.read(now));
        client.session.ask_for_priority(call, uses);
        client.wake = now;
    }

    /// Has a hostile member ask these replicas for priority, whatever the level.
    pub fn press(
        &mut self,
        (member, call): (MemberId, Tag),
        uses: &[(&str, Use)],
        replicas: impl IntoIterator<Item = ReplicaId>,
    ) {
        let priority = Priority(uses.iter().map(|(key, how)| ((*key).into(), *how)).collect());
        let request = Request::Priority { call, priority };
        replicas.into_iter().for_each(|to| self.send(crate::raw(member), to, request.clone()));
    }

    pub fn end_priority(&mut self, member: MemberId, call: Tag) {
        let now = self.now;
        let client = self.client_mut(member);
        if client.session.end_priority(call) {
            client.wake = now;
        }
    }

    /// The present, as the beginning of one of a member's readers.
    pub fn beginning(&mut self, member: MemberId) -> Beginning {
        Beginning { time: self.now, tag: self.client_mut(member).session.last_tag() }
    }

    pub fn start_check(&mut self, member: MemberId, check: Check) -> Ticket {
        let beginning = self.beginning(member);
        self.start_check_from(member, check, beginning)
    }

    pub fn start_check_from(&mut self, member: MemberId, check: Check, from: Beginning) -> Ticket {
        self.begin(member, Asked::Check(check.clone(), from.time), |session, deadline| {
            session.check(check, from.tag, deadline)
        })
    }

    /// Has the reads of `draft` confirmed without a vote, at the time on the member's clock.
    #[track_caller]
    pub fn check(&mut self, member: MemberId, draft: &Draft) -> Result<(), Doubt> {
        let Draft { reads, scans, .. } = draft.clone();
        let check = Check::new(self.clock_of(member), reads, scans);
        let ticket = self.start_check(member, check);
        match self.wait(ticket) {
            Done::Checked(result) => result.map(drop),
            other => panic!("a check ended in {other:?}"),
        }
    }

    /// Hands a transaction to its author's hostile client.
    pub fn misbehave(&mut self, submission: &Submission, misbehaviour: Misbehaviour) {
        let now = self.now;
        let client = self.client_mut(submission.header.author());
        client.hostile.submit(submission.clone(), misbehaviour, client.clock.read(now));
        client.wake = now;
    }

    fn task(&self, ticket: Ticket) -> Option<&Task> {
        self.clients.iter().find(|client| client.member == ticket.member)?.tasks.get(&ticket.tag)
    }

    pub fn done(&self, ticket: Ticket) -> Option<&Done> {
        self.task(ticket)?.done.as_ref()
    }

    /// The shards that its session has said have no work to do for a task, each with the first reason.
    pub fn idle(&self, ticket: Ticket) -> impl Iterator<Item = (ShardId, Idle)> {
        self.task(ticket).into_iter().flat_map(|task| &task.idle).map(|(shard, why)| (*shard, *why))
    }

    /// See [`Session::queue_delay`].
    pub fn queue_delay(&self, member: MemberId, shard: ShardId) -> Option<QueueDelay> {
        let client = self.clients.iter().find(|client| client.member == member)?;
        client.session.queue_delay(shard, client.clock.read(self.now))
    }

    #[track_caller]
    pub fn wait(&mut self, ticket: Ticket) -> Done {
        self.run_until(|world| world.done(ticket).is_some());
        self.done(ticket).expect("it was waited for").clone()
    }

    pub fn cancel(&mut self, ticket: Ticket) {
        self.client_mut(ticket.member).session.cancel(ticket.tag);
    }

    #[track_caller]
    pub fn commit(&mut self, submission: &Submission) -> Done {
        let ticket = self.start_commit(submission);
        self.wait(ticket)
    }

    #[track_caller]
    pub fn finish(&mut self, member: MemberId, header: &Header, goal: Goal) -> Done {
        let ticket = self.start_finish(member, header, goal);
        self.wait(ticket)
    }

    #[track_caller]
    pub fn read(&mut self, member: MemberId, query: Query, breadth: Breadth) -> Done {
        let ticket = self.start_read(member, query, breadth);
        self.wait(ticket)
    }

    /// Reads one key from every replica. Panics if that fails.
    #[track_caller]
    pub fn get(&mut self, member: MemberId, key: impl Into<Key>) -> Entry {
        let query = Query { target: Target::Key(key.into()), at: None };
        match self.read(member, query, Breadth::Wide) {
            Done::Read(Ok(Answer::Entry(entry))) => entry,
            other => panic!("a read ended in {other:?}"),
        }
    }

    /// The transactions that honest clients are committing or finishing.
    pub(super) fn stamps_under_way(&self) -> BTreeSet<Stamp> {
        let tasks = self.clients.iter().flat_map(|client| client.tasks.values());
        let stamp = |task: &Task| match (&task.asked, &task.done) {
            (Asked::Settle(header), None) => Some(header.stamp()),
            _ => None,
        };
        tasks.filter_map(stamp).collect()
    }

    pub(crate) fn has_finished_tasks(&self) -> bool {
        !self.finished.is_empty()
    }

    /// The tasks that have ended since the last call.
    pub(crate) fn take_finished(&mut self) -> Vec<Ticket> {
        std::mem::take(&mut self.finished)
    }

    pub(super) fn hint(&mut self, replica: ReplicaId, up: bool) {
        if self.hints {
            self.clients.iter_mut().for_each(|client| client.session.connected(replica, up));
        }
    }

    pub(super) fn deliver_to_member(&mut self, member: MemberId, packet: Packet) {
        if packet.to == raw(member) {
            if self.keeps_inboxes {
                self.inboxes.entry(packet.to).or_default().push(packet);
            }
            return;
        }
        let (Address::Replica(from), Message::Reply(reply)) = (packet.from, packet.message) else {
            return;
        };
        let Some(addressee) = self.clients.iter_mut().find(|client| client.member == member) else {
            return;
        };
        if packet.to == client(member) {
            // As the transport does, once for each connection.
            let version =
                self.nodes.iter().find(|node| node.id == from).map(|node| node.charter.version());
            if let Some(version) = version.filter(|it| *it > addressee.session.charter().version())
            {
                addressee.session.receive(from, Reply::CharterVersion(version));
            }
            addressee.session.receive(from, reply);
        } else {
            addressee.hostile.receive(from, reply);
        }
        addressee.wake = addressee.wake.min(self.now + TICK);
    }

    pub(super) fn tick_client(&mut self, place: usize) {
        let Client { member, session, hostile: attacker, verifier, clock, wake, .. } =
            &mut self.clients[place];
        let (member, now) = (*member, clock.read(self.now));
        let step = session.step(now, verifier);
        if !session.charter().terms().births.is_empty() {
            attacker.follow(session.charter());
        }
        let schemes = attacker.step(now, verifier);
        *wake = clock.when(session.next_wake().min(attacker.next_wake())).max(self.now + TICK);
        let chain = session.charter().clone();
        self.see_chain(&chain);
        for (from, requests) in [(client(member), step.requests), (hostile(member), schemes)] {
            for (to, request) in requests {
                let packet = Packet { from, to: to.into(), message: request.into() };
                self.transmit(packet, from == client(member));
            }
        }
        for (tag, shard, why) in step.idle {
            let task = self.clients[place].tasks.get_mut(&tag).expect("it was begun");
            task.idle.entry(shard).or_insert(why);
        }
        for (tag, done) in step.done {
            self.end_task(place, tag, done);
            self.finished.push(Ticket { member, tag });
        }
    }

    /// Checks that what the client has concluded is true.
    fn end_task(&mut self, place: usize, tag: Tag, done: Done) {
        let member = self.clients[place].member;
        self.note(|| format!("m{} concludes {}", member.0, crate::trace::in_detail(&done)));
        let chain = self.clients[place].session.charter().clone();
        let mut stranger = self.verdicts.verifier(&chain);
        let task = self.clients[place].tasks.get_mut(&tag).expect("it was begun");
        match (&task.asked, &done) {
            (Asked::Settle(header), Done::Committed { proof, .. }) => {
                let outcome = self.auditor.outcome(header);
                assert_eq!(outcome, Some(Decision::Commit), "{header:?} was reported as saved");
                for proof in proof.iter().map(|proof| proof.clone().into_inner()) {
                    assert_eq!(proof.header, *header, "a proof is of something else");
                    proof.verify(&mut stranger).expect("a proof convinces anyone");
                }
            }
            (Asked::Settle(header), Done::Aborted { .. }) => {
                let outcome = self.auditor.outcome(header);
                assert_eq!(outcome, Some(Decision::Abort), "{header:?} was reported as aborted");
            }
            (
                Asked::Read(Query { target: Target::Changes(query), .. }),
                Done::Read(Ok(Answer::Changes(page))),
            ) => self.auditor.paged(member, query, page),
            // `tests/tables` has the model of these.
            (Asked::Read(Query { target: Target::Table(_), .. }), _) => {}
            (Asked::Read(query), Done::Read(Ok(answer))) => self.auditor.answered(query, answer),
            (Asked::Check(check, _), Done::Checked(Ok(cleared)))
                if ward::is_partial(&check.scans, &chain, cleared.at) => {}
            (Asked::Check(check, began), Done::Checked(Ok(Cleared { at, counters }))) => {
                self.auditor.cleared(
                    Check { at: *at, ..check.clone() },
                    counters,
                    *began,
                    self.now,
                );
            }
            _ => {}
        }
        task.done = Some(done);
    }
}
