//! All that one party has in flight.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{
    AuditQuery, Charter, Check, ClockOffset, Epoch, Finding, Header, Key, KeyRange, Level, PROBE,
    Query, ReceiptsQuery, Refusal, ReplicaId, Reply, Request, ShardId, Stamp, Subject, Submission,
    Tag, Target, Timestamp, TransactionId, Use, Verifier,
};

use crate::context::Context;
use crate::done::{Done, Doubt, Idle, ReadError};
use crate::health::{HealthRecords, QueueDelay};
use crate::inquiries::Inquiries;
use crate::lookup::{Follower, Lookup, Question};
use crate::priorities::Priorities;
use crate::read::{Breadth, Checker, QuietReads, Read, Share};
use crate::roll_call::RollCall;
use crate::task::{Machine, Task};
use crate::txn::{Announcements, Coordinator, Goal};

/// The replies that one replica may have queued for one task: more than an honest one sends.
const REPLIES_PER_TASK: usize = 8;

/// The least that the first retry adds to a timestamp's lead. Each further one doubles it.
const RETRY_LEAD: Duration = Duration::from_millis(2);

/// What one call of [`Session::step`] asks of its caller.
#[derive(Debug, Default)]
pub struct Step {
    /// To be sent in this order, before `done` is acted on. Any of them may be lost.
    pub requests: Vec<(ReplicaId, Request)>,
    pub done: Vec<(Tag, Done)>,
    /// The shards in which a task is no load any more. Each may be named in many steps.
    pub idle: Vec<(Tag, ShardId, Idle)>,
}

/// All that one party has in flight: its commits, its reads, and the transactions that it finishes.
///
/// Each task is started with a deadline and known by a [`Tag`], which [`step`](Self::step) reports
/// done exactly once, unless it was cancelled. A step costs in proportion to what has happened since
/// the last, however much is in flight. The caller bounds the number of tasks.
pub struct Session {
    charter: Arc<Charter>,
    follower: Follower,
    health: HealthRecords,
    inquiries: Inquiries,
    announcements: Announcements,
    quiet_reads: QuietReads,
    priorities: Priorities,
    tasks: HashMap<Tag, Task>,
    /// More than one task may be after the same transaction.
    settling: HashMap<TransactionId, Vec<Tag>>,
    timers: BTreeSet<(Timestamp, Tag)>,
    inbox: Vec<(Tag, ReplicaId, Reply)>,
    /// How many of the inbox's replies each replica has sent.
    queued: HashMap<ReplicaId, usize>,
    /// Tasks that the next step must advance.
    stirred: Vec<Tag>,
    /// Tasks that were over before they began.
    rejected: Vec<(Tag, Done)>,
    last_tag: Tag,
    last_step: Timestamp,
    /// The time by which new reads and checks find their shards.
    present: Timestamp,
    /// Every time that a session is given is by its own clock. Only a header's is by the replicas'.
    clock_offset: ClockOffset,
}

/// The longest chain of charters that the signers of a reply say they had.
fn longest_chain(reply: &Reply) -> Option<u32> {
    let signatures = match reply {
        Reply::Ack(ack) => std::slice::from_ref(&ack.signed.signature),
        Reply::Outcome(signed) => std::slice::from_ref(&signed.signature),
        Reply::Verdict { verdict, .. } => &verdict.acks.0,
        Reply::Sealed { receipt, .. } => &receipt.seal.signatures.0,
        Reply::Checked { viewpoint, .. } => return Some(viewpoint.chain),
        _ => return None,
    };
    signatures.iter().filter_map(|it| Some(it.viewpoint()?.chain)).max()
}

impl Session {
    pub fn new(charter: Arc<Charter>, seed: u64) -> Session {
        Session {
            health: HealthRecords::new(&charter, seed),
            charter,
            follower: Follower::default(),
            inquiries: Inquiries::default(),
            announcements: Announcements::default(),
            quiet_reads: QuietReads::default(),
            priorities: Priorities::default(),
            tasks: HashMap::default(),
            settling: HashMap::default(),
            timers: BTreeSet::new(),
            inbox: Vec::new(),
            queued: HashMap::default(),
            stirred: Vec::new(),
            rejected: Vec::new(),
            // Far from an earlier session's tags, whose replies may still be on their way.
            last_tag: seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 1,
            last_step: Timestamp::default(),
            present: Timestamp::default(),
            clock_offset: ClockOffset::default(),
        }
    }

    /// Says how far the clock that this session is given is ahead of the replicas'.
    pub fn correct_clock(&mut self, offset: ClockOffset) {
        self.clock_offset = offset;
    }

    /// Tells it the time between steps, so that after a long rest it asks no shard for keys that have left.
    pub fn note_time(&mut self, now: Timestamp) {
        self.present = now;
    }

    /// The chain of charters, which grows as replicas prove more of it.
    pub fn charter(&self) -> &Arc<Charter> {
        &self.charter
    }

    /// Goes by this chain from now on, if it is longer. So will the verifier of the next step.
    pub fn follow(&mut self, charter: &Arc<Charter>) {
        if charter.version() > self.charter.version() {
            self.charter = charter.clone();
            self.health.follow(charter);
            self.follower.reached(charter.version());
            self.stirred.extend(self.settling.values().flatten());
        }
    }

    fn hear_of_charter(&mut self, from: ReplicaId, reply: Reply) {
        match reply {
            Reply::CharterVersion(version) => {
                self.follower.hear_notice(from, version, &self.charter);
            }
            Reply::Amendment(link) => {
                if let Some(longer) = self.follower.hear_link(from, *link, &self.charter) {
                    self.follow(&Arc::new(longer));
                }
            }
            _ => {}
        }
    }

    /// Takes a transaction to its outcome as its author, and if it commits, to its proof.
    pub fn commit(&mut self, submission: Submission, deadline: Timestamp) -> Tag {
        self.settle(submission, Goal::Proof, None, deadline)
    }

    /// Takes anyone's transaction to its outcome, which may mean aborting it after its grace.
    pub fn finish(&mut self, header: Header, goal: Goal, deadline: Timestamp) -> Tag {
        self.settle(Submission { header, parts: Vec::new() }, goal, None, deadline)
    }

    /// Asks only `shard` about a transaction, until it says no or knows the outcome, and tells no one what it finds.
    pub fn await_outcome(&mut self, header: Header, shard: ShardId, deadline: Timestamp) -> Tag {
        self.settle(Submission { header, parts: Vec::new() }, Goal::Outcome, Some(shard), deadline)
    }

    fn settle(
        &mut self,
        submission: Submission,
        goal: Goal,
        only: Option<ShardId>,
        deadline: Timestamp,
    ) -> Tag {
        let Submission { header, parts } = submission;
        let tag = self.new_tag();
        if header.check_form(&self.charter).is_err() {
            return self.reject(tag, Done::Unknown { header });
        }
        self.settling.entry(header.id()).or_default().push(tag);
        let parts = parts.into_iter().map(|(_, part)| part).collect();
        let due = self.clock_offset.to_ours(header.ts());
        let coordinator =
            Coordinator::new(header, due, parts, goal, only, deadline, self.charter.timing());
        self.start(tag, Machine::Coordinator(Box::new(coordinator)), deadline)
    }

    /// Ends in [`Done::Read`].
    pub fn read(&mut self, query: Query, breadth: Breadth, deadline: Timestamp) -> Tag {
        self.read_in(None, query, breadth, deadline)
    }

    /// The same. If writes hold it up, it [asks for priority](Self::ask_for_priority) for its `call`.
    pub fn read_in(
        &mut self,
        call: Option<Tag>,
        mut query: Query,
        breadth: Breadth,
        deadline: Timestamp,
    ) -> Tag {
        let (tag, call) = (self.new_tag(), call.filter(|_| self.offers_priority()));
        let placing = query.placing(&self.charter, self.clock_offset.to_theirs(self.present));
        match query.target.shard(placing) {
            Ok(shard) => {
                if let Target::Range { range, .. } = &mut query.target {
                    **range = placing.stored_range(range, shard);
                }
                let order = match (&query.target, query.at) {
                    (Target::Table(_), Some(seal)) => {
                        self.health.listers(shard, seal, self.last_step)
                    }
                    _ => self.health.readers(shard, self.last_step),
                };
                let read = Read::new(tag, call, query, breadth, order, shard);
                self.start(tag, Machine::Read(Box::new(read)), deadline)
            }
            Err(violation) => {
                self.reject(tag, Done::Read(Err(ReadError::Refused(Refusal::Denied(violation)))))
            }
        }
    }

    /// Adds to the keys at which a `call` has priority, and renews the rest in their shards. The caller numbers its
    /// calls, and must [end](Self::end_priority) this. Below level 3 it does nothing.
    pub fn ask_for_priority(&mut self, call: Tag, uses: impl IntoIterator<Item = (Key, Use)>) {
        if !self.offers_priority() {
            return;
        }
        let placing = self.charter.placing_at(self.clock_offset.to_theirs(self.present));
        for (key, how) in uses {
            let Ok(shard) = how.target(&key).shard(placing) else { continue };
            let key = match how {
                Use::Scan => placing.stored_range(&KeyRange::prefix(key), shard).prefix,
                Use::Read | Use::Update | Use::Wait => key,
            };
            self.priorities.add(call, shard, key, how);
        }
    }

    /// Says whether the call had any.
    pub fn end_priority(&mut self, call: Tag) -> bool {
        self.priorities.end(call)
    }

    fn offers_priority(&self) -> bool {
        self.charter.level_at(self.clock_offset.to_theirs(self.present)) >= Level::THIRD
    }

    /// The newest tag that has been given out. They only grow.
    pub fn last_tag(&self) -> Tag {
        self.last_tag
    }

    /// Confirms reads that are all complete. Ends in [`Done::Checked`].
    ///
    /// Nothing with a tag `after` this one may have been sent when the reader began.
    pub fn check(&mut self, mut check: Check, after: Tag, deadline: Timestamp) -> Tag {
        let tag = self.new_tag();
        let placing =
            self.charter.placing_at(self.clock_offset.to_theirs(self.present).max(check.at));
        let sealed_time = self.quiet_reads.sealed_time(&check, after, placing);
        (check.at, check.is_sealed) = (sealed_time.unwrap_or(check.at), sealed_time.is_some());
        let Ok(shares) = check.split(placing) else {
            return self.reject(tag, Done::Checked(Err(Doubt::TooFew)));
        };
        let rounds = if check.needs_second_round(shares.len()) { 2 } else { 1 };
        let share = |(shard, check): (ShardId, Check)| {
            let cleared = self.quiet_reads.clearances(shard, &check, after);
            let since = self.quiet_reads.first_asked(&check, after);
            let order = self.health.readers(shard, self.last_step);
            Share::new(shard, Arc::new(check), order).cleared_by(&cleared, since)
        };
        let (shares, pause) =
            (shares.into_iter().map(share).collect(), check.long_pause(self.charter.timing()));
        let checker = Checker::new(tag, check.at, rounds, shares, pause);
        self.start(tag, Machine::Check(checker), deadline)
    }

    /// Finds the header of a transaction that committed in `shard`. Ends in [`Done::Header`].
    pub fn find_header(
        &mut self,
        shard: ShardId,
        key: Key,
        stamp: Stamp,
        deadline: Timestamp,
    ) -> Tag {
        self.look_up(shard, Question::Header(key, stamp), deadline)
    }

    /// Fetches `shard`'s receipts of transactions that it has sealed. Ends in [`Done::Receipts`].
    pub fn receipts(&mut self, shard: ShardId, query: ReceiptsQuery, deadline: Timestamp) -> Tag {
        self.look_up(shard, Question::Receipts(query), deadline)
    }

    /// Finds the newest seal at which `shard` can serve a snapshot. Ends in [`Done::Seal`].
    pub fn newest_seal(&mut self, shard: ShardId, deadline: Timestamp) -> Tag {
        self.look_up(shard, Question::NewestSeal, deadline)
    }

    /// Asks whether `shard` no longer keeps `epoch`. Ends in [`Done::Quorum`].
    pub fn has_pruned(&mut self, shard: ShardId, epoch: Epoch, deadline: Timestamp) -> Tag {
        self.look_up(shard, Question::Pruned(epoch), deadline)
    }

    /// Waits until `shard` is [`reachable`](Self::reachable). Ends in [`Done::Quorum`].
    pub fn await_quorum(&mut self, shard: ShardId, deadline: Timestamp) -> Tag {
        self.look_up(shard, Question::Quorum, deadline)
    }

    /// Waits until all that has been sent to `shards` has reached a quorum of each. Ends in [`Done::Quorum`].
    pub fn call_roll(&mut self, shards: impl Iterator<Item = ShardId>, deadline: Timestamp) -> Tag {
        let tag = self.new_tag();
        self.start(tag, Machine::RollCall(RollCall::new(tag, shards)), deadline)
    }

    /// Asks for one replica's word on itself. Ends in [`Done::Health`].
    pub fn health(&mut self, replica: ReplicaId, deadline: Timestamp) -> Tag {
        if self.charter.has_shard(replica.shard) {
            self.health.greeted(replica, deadline);
        }
        self.look_up(replica.shard, Question::Health(replica.seat), deadline)
    }

    /// Asks one replica which keys are frozen, from level 3. Ends in [`Done::Freezes`].
    pub fn freezes(&mut self, replica: ReplicaId, deadline: Timestamp) -> Tag {
        self.look_up(replica.shard, Question::Freezes(replica.seat), deadline)
    }

    /// Puts an auditor's question to one replica. Ends in [`Done::Audit`].
    pub fn audit(&mut self, replica: ReplicaId, query: AuditQuery, deadline: Timestamp) -> Tag {
        self.look_up(replica.shard, Question::Audit(replica.seat, query), deadline)
    }

    fn look_up(&mut self, shard: ShardId, question: Question, deadline: Timestamp) -> Tag {
        let tag = self.new_tag();
        if !self.charter.has_shard(shard) {
            return self.reject(tag, question.failed(ReadError::Refused(Refusal::Invalid)));
        }
        self.start(
            tag,
            Machine::Lookup(Box::new(Lookup::new(tag, shard, question, deadline))),
            deadline,
        )
    }

    fn new_tag(&mut self) -> Tag {
        self.last_tag += 1;
        self.last_tag
    }

    fn start(&mut self, tag: Tag, machine: Machine, deadline: Timestamp) -> Tag {
        self.tasks.insert(tag, Task::new(machine, deadline));
        self.stirred.push(tag);
        tag
    }

    fn reject(&mut self, tag: Tag, done: Done) -> Tag {
        self.rejected.push((tag, done));
        tag
    }

    /// Forgets a task. A transaction that was under way is left for others to finish.
    pub fn cancel(&mut self, tag: Tag) {
        self.rejected.retain(|(rejected, _)| *rejected != tag);
        self.remove(tag);
    }

    fn remove(&mut self, tag: Tag) {
        let Some(task) = self.tasks.remove(&tag) else { return };
        self.timers.remove(&(task.wake, tag));
        if let Machine::Read(read) = &task.machine
            && let Some(quiet) = read.quiet()
        {
            self.quiet_reads.note(quiet, self.last_tag);
        }
        if let Machine::Coordinator(coordinator) = task.machine
            && let Some(tags) = self.settling.get_mut(&coordinator.header().id())
        {
            tags.retain(|other| *other != tag);
            if tags.is_empty() {
                self.settling.remove(&coordinator.header().id());
            }
        }
    }

    /// How long verdicts have lately taken to come from the slowest shard.
    pub fn slowest_verdicts(&self) -> Duration {
        self.health.slowest_verdicts()
    }

    pub fn in_flight(&self) -> usize {
        self.tasks.len()
    }

    /// Queues a reply for the next step. The transport must have authenticated its sender.
    pub fn receive(&mut self, from: ReplicaId, mut reply: Reply) {
        if !self.charter.has_shard(from.shard) {
            return;
        }
        if matches!(reply, Reply::CharterVersion(_) | Reply::Amendment(_)) {
            return self.hear_of_charter(from, reply);
        }
        if let Reply::QueueDelay { ms } = reply {
            let delay = Duration::from_millis(ms.into());
            return self.health.note_queue_delay(from, delay, self.present);
        }
        // A replica refuses roots of a longer chain than its own, and so must fetch that first.
        if let Some(version) = longest_chain(&reply).filter(|it| *it > self.charter.version()) {
            self.follower.hear_version(from, version, &self.charter);
            // That chain may have a shard which the reader ought to have asked.
            if let Reply::Checked { finding, .. } = &mut reply {
                *finding = Finding::Pending.max(*finding);
            }
        }
        // A page of a feed is cut by the grants of the moment, so it can be judged only by a chain that is no shorter
        // than its sender's. A replica announces that on the connection before it answers by it.
        if let Some(version) = self.follower.announced_by(from)
            && let Reply::Answer { tag, .. } = reply
            && self.is_feed_read(tag)
        {
            self.follower.hear_version(from, version, &self.charter);
            reply = Reply::Refused { subject: Subject::Tag(tag), refusal: Refusal::NotReady };
        }
        if !self.may_only_lag(&reply) {
            self.health.heard(from, &reply, self.last_step);
        }
        // A complaint about an outcome's MACs comes when its task is over.
        if let Reply::Garbled { id, signers } = &reply {
            self.announcements.complained(from, *id);
            let named = signers.0.iter().take(self.charter.shards().len() * REPLICAS);
            for signer in named.filter(|signer| self.charter.has_shard(signer.shard)) {
                self.health.complained(from, *signer, self.last_step);
            }
        }
        let tags = match &reply.subject() {
            Some(Subject::Tag(tag)) if self.tasks.get(tag).is_some_and(Task::goes_by_tag) => {
                &[*tag][..]
            }
            Some(Subject::Transaction(id)) => {
                self.inquiries.answered(from);
                self.settling.get(id).map_or(&[][..], Vec::as_slice)
            }
            _ => return,
        };
        let Some((last, others)) = tags.split_last() else { return };
        let queued = self.queued.entry(from).or_default();
        if *queued < REPLIES_PER_TASK * self.tasks.len() {
            *queued += tags.len();
            self.inbox.extend(others.iter().map(|tag| (*tag, from, reply.clone())));
            self.inbox.push((*last, from, reply));
        }
    }

    fn is_feed_read(&self, tag: Tag) -> bool {
        let machine = self.tasks.get(&tag).map(|task| &task.machine);
        matches!(machine, Some(Machine::Read(read)) if read.is_of_feed())
    }

    /// A replica in full service is also "not ready" for a snapshot, a feed or an audit that it has yet
    /// to reach. Once a task is over, there is no telling whether it was one of those.
    fn may_only_lag(&self, reply: &Reply) -> bool {
        let Reply::Refused { subject: Subject::Tag(tag), refusal: Refusal::NotReady } = reply
        else {
            return false;
        };
        self.tasks.get(tag).is_none_or(|task| match &task.machine {
            Machine::Read(read) => read.is_of_a_seal(),
            Machine::Lookup(_) => true,
            Machine::Coordinator(_) | Machine::Check(_) | Machine::RollCall(_) => false,
        })
    }

    /// A hint from the transport, which saves waiting to find out.
    pub fn connected(&mut self, replica: ReplicaId, up: bool) {
        if self.charter.has_shard(replica.shard) {
            self.health.connected(replica, up);
        }
    }

    /// Another: some more of a message from `replica` has just come, and the rest has not.
    pub fn arriving(&mut self, replica: ReplicaId, now: Timestamp) {
        if self.charter.has_shard(replica.shard) {
            self.health.arriving(replica, now);
        }
    }

    /// Whether `shard` seems to have the 4 replicas that progress needs. A transaction sent to one
    /// that has not would hold its keys in the other shards, undecided, until the quorum is back.
    ///
    /// Asking has the doubtful replicas probed for a while, so it can change [`Self::next_wake`].
    pub fn reachable(&mut self, shard: ShardId, now: Timestamp) -> bool {
        self.charter.has_shard(shard) && self.health.reachable(shard, now)
    }

    /// Whether `shard` seems to have a replica beyond those 4, and so a quorum without its liar.
    pub fn has_spare(&self, shard: ShardId) -> bool {
        self.charter.has_shard(shard) && self.health.has_spare(shard)
    }

    /// Whether `shard` has seemed to lack its quorum at any time `since` then.
    pub fn has_lacked_quorum(&self, shard: ShardId, since: Timestamp) -> bool {
        self.charter.has_shard(shard) && self.health.has_lacked_quorum(shard, since)
    }

    /// How long our requests wait in `shard`, by its replicas' reports. Below level 3 they make none.
    pub fn queue_delay(&self, shard: ShardId, now: Timestamp) -> Option<QueueDelay> {
        let level = self.charter.level_at(self.clock_offset.to_theirs(now));
        (level >= Level::THIRD && self.charter.has_shard(shard))
            .then(|| self.health.queue_delay(shard, now))
    }

    /// The timestamp for a new transaction, of which `attempt` earlier ones were overtaken.
    ///
    /// It aims at the moment of arrival. Any more lead is pure latency, but a transaction that is
    /// early cannot be overtaken, which lets a writer in among a stream of readers.
    pub fn aim(&self, now: Timestamp, attempt: u32) -> Timestamp {
        let first = RETRY_LEAD.max(self.health.slowest_verdicts() / 2);
        let extra = attempt.checked_sub(1).map(|doublings| first * (1 << doublings.min(16)));
        let lead = self.health.one_way_delay() + extra.unwrap_or_default();
        self.clock_offset.to_theirs(now) + lead.min(self.charter.timing().horizon() / 4)
    }

    /// The timestamp for a transaction that began to read at `read_at`, and is to come before the
    /// writes that its reads did not meet. It does not overtake such a write, and if that is already
    /// waiting it is refused at once, where it would otherwise queue only to be found stale.
    ///
    /// Half of the grace is left, for its parts to arrive before anyone else may abort it.
    pub fn aim_back(&self, now: Timestamp, read_at: Timestamp) -> Timestamp {
        self.aim(now, 0) - now.since(read_at).min(self.charter.timing().grace() / 2)
    }

    /// When to call [`step`](Self::step) even if nothing arrives. It may be in the past.
    pub fn next_wake(&self) -> Timestamp {
        let is_idle = self.inbox.is_empty() && self.stirred.is_empty() && self.rejected.is_empty();
        if !is_idle || !self.announcements.owed.is_empty() || self.priorities.have_changed() {
            return self.last_step;
        }
        let timer = self.timers.first().map_or(Timestamp::NEVER, |(wake, _)| *wake);
        let timer = timer.min(self.inquiries.next_wake().max(self.last_step));
        timer.min(self.health.next_probe()).min(self.follower.next_wake())
    }

    /// Does all that is due, verifying the signatures that it needs as one batch.
    pub fn step(&mut self, now: Timestamp, verifier: &mut Verifier) -> Step {
        (self.last_step, self.present) = (now, now);
        let requests = std::mem::take(&mut self.announcements.owed);
        let mut step = Step { requests, done: std::mem::take(&mut self.rejected), idle: vec![] };
        self.priorities.tell(self.charter.timing(), now, &mut step.requests);
        step.requests.extend(self.follower.ask(now, &self.charter));
        if verifier.charter().version() < self.charter.version() {
            verifier.follow(self.charter.clone());
        }
        let mut context = Context {
            now,
            health: &mut self.health,
            priorities: &mut self.priorities,
            verifier,
            requests: &mut step.requests,
        };

        self.queued.clear();
        for (tag, from, reply) in self.inbox.drain(..) {
            if let Some(task) = self.tasks.get_mut(&tag) {
                task.machine.receive(from, reply, &mut context);
                self.stirred.push(tag);
            }
        }
        self.stirred.extend(self.timers.range(..=(now, Tag::MAX)).map(|(_, tag)| *tag));
        self.stirred.sort_unstable();
        self.stirred.dedup();

        for tag in &self.stirred {
            if let Some(Task { machine: Machine::Coordinator(coordinator), .. }) =
                self.tasks.get_mut(tag)
            {
                coordinator.expect(&mut context);
            }
        }
        context.verifier.verify_expected();

        for tag in self.stirred.drain(..) {
            let Some(task) = self.tasks.get_mut(&tag) else { continue };
            match task.advance(tag, &mut self.timers, &mut self.announcements, &mut context) {
                Some(done) => step.done.push((tag, done)),
                None => task.machine.idle(|shard, why| step.idle.push((tag, shard, why))),
            }
        }
        for replica in context.health.probe(now) {
            context.send(replica, Request::Health { tag: PROBE });
        }
        step.done.iter().for_each(|(tag, _)| self.remove(*tag));
        self.inquiries.pace(&mut step.requests, now, |id| self.settling.contains_key(id));
        step
    }
}
