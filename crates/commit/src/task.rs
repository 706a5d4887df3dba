//! One piece of a session's work: a state machine of any kind, with its deadline and its timer.

use std::collections::BTreeSet;

use ledgerline_protocol::{ReplicaId, Reply, ShardId, Tag, Timestamp};

use crate::context::Context;
use crate::done::{Done, Doubt, Idle};
use crate::lookup::Lookup;
use crate::read::{Checker, Read};
use crate::roll_call::RollCall;
use crate::txn::{Announcements, Coordinator};

pub(crate) enum Machine {
    Coordinator(Box<Coordinator>),
    Read(Box<Read>),
    Check(Checker),
    Lookup(Box<Lookup>),
    RollCall(RollCall),
}

impl Machine {
    pub fn receive(&mut self, from: ReplicaId, reply: Reply, context: &mut Context) {
        match self {
            Machine::Coordinator(coordinator) => coordinator.receive(from, reply, context),
            Machine::Read(read) => read.receive(from, reply, context),
            Machine::Check(checker) => checker.receive(from, reply),
            Machine::Lookup(lookup) => lookup.receive(from, reply),
            Machine::RollCall(call) => call.receive(from),
        }
    }

    fn advance(
        &mut self,
        announcements: &mut Announcements,
        context: &mut Context,
    ) -> Option<Done> {
        match self {
            Machine::Coordinator(coordinator) => coordinator.advance(announcements, context),
            Machine::Read(read) => read.advance(context).map(Done::Read),
            Machine::Check(checker) => checker.advance(context).map(Done::Checked),
            Machine::Lookup(lookup) => lookup.advance(context),
            Machine::RollCall(call) => call.advance(context).then_some(Done::Quorum(true)),
        }
    }

    /// Names each shard that has no work to do for it.
    pub fn idle(&self, mut name: impl FnMut(ShardId, Idle)) {
        let waits = |shard| name(shard, Idle::WaitsForKey);
        match self {
            Machine::Read(read) => read.held_in().into_iter().for_each(waits),
            Machine::Check(checker) => checker.held_in().for_each(waits),
            Machine::Coordinator(it) => it.idle().for_each(|(shard, why)| name(shard, why)),
            Machine::Lookup(_) | Machine::RollCall(_) => {}
        }
    }

    fn expire(&self) -> Done {
        match self {
            Machine::Coordinator(coordinator) => {
                Done::Unknown { header: coordinator.header().clone() }
            }
            Machine::Read(read) => Done::Read(read.expire()),
            Machine::Check(_) => Done::Checked(Err(Doubt::TooFew)),
            Machine::Lookup(lookup) => lookup.expire(),
            Machine::RollCall(_) => Done::Quorum(false),
        }
    }

    fn next_wake(&self) -> Timestamp {
        match self {
            Machine::Coordinator(coordinator) => coordinator.next_wake(),
            Machine::Read(read) => read.next_wake(),
            Machine::Check(checker) => checker.next_wake(),
            Machine::Lookup(lookup) => lookup.next_wake(),
            Machine::RollCall(call) => call.next_wake(),
        }
    }
}

pub(crate) struct Task {
    pub machine: Machine,
    deadline: Timestamp,
    /// Its entry in the session's timers.
    pub wake: Timestamp,
}

impl Task {
    pub fn new(machine: Machine, deadline: Timestamp) -> Task {
        Task { machine, deadline, wake: Timestamp::NEVER }
    }

    /// A transaction's replies name its id, and any that bear its task's tag are not about it.
    pub fn goes_by_tag(&self) -> bool {
        !matches!(self.machine, Machine::Coordinator(_))
    }

    pub fn advance(
        &mut self,
        tag: Tag,
        timers: &mut BTreeSet<(Timestamp, Tag)>,
        announcements: &mut Announcements,
        context: &mut Context,
    ) -> Option<Done> {
        let done = self.machine.advance(announcements, context);
        if done.is_some() || context.now >= self.deadline {
            return done.or_else(|| Some(self.machine.expire()));
        }
        let wake = self.machine.next_wake().min(self.deadline);
        if wake != self.wake {
            timers.remove(&(self.wake, tag));
            timers.insert((wake, tag));
            self.wake = wake;
        }
        None
    }
}
