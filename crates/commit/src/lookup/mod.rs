//! Questions that are not about data: a transaction's header, receipts, a shard's seal or quorum, a replica's
//! health or freezes, and an auditor's.

mod follower;

use std::cmp::Reverse;
use std::time::Duration;

use ledgerline_protocol::quorum::{BLOCKING, FAULTS, OVERLAP, REPLICAS, RESPONSIVE, VOUCH};
use ledgerline_protocol::{
    AuditQuery, Epoch, Key, Receipts, ReceiptsQuery, Refusal, ReplicaId, Reply, Request, Seal,
    Seat, ShardId, Stamp, Tag, Timestamp,
};

pub(crate) use self::follower::Follower;
use crate::context::{Context, believed_refusals};
use crate::done::{Done, ReadError};

/// How often the health records are asked about a missing quorum. They do the probing.
const QUORUM_LOOKED_FOR_EVERY: Duration = Duration::from_millis(25);

/// A replica that is further behind an honest one is not working, so those that have yet to answer are awaited.
const USUAL_LAG_EPOCHS: u64 = 2;

pub(crate) enum Question {
    /// The answer proves itself, so replicas are asked one at a time.
    Receipts(ReceiptsQuery),
    Header(Key, Stamp),
    NewestSeal,
    Quorum,
    /// It is put as a question about the epoch's report, which a replica keeps for as long as its outcomes.
    Pruned(Epoch),
    Health(Seat),
    Freezes(Seat),
    Audit(Seat, AuditQuery),
}

impl Question {
    pub fn failed(&self, error: ReadError) -> Done {
        match self {
            Question::Receipts(_) => Done::Receipts(Err(error)),
            Question::Header(..) => Done::Header(Err(error)),
            Question::NewestSeal => Done::Seal(Err(error)),
            Question::Quorum | Question::Pruned(_) => Done::Quorum(false),
            Question::Audit(..) => Done::Audit(Err(error)),
            Question::Health(_) => Done::Health(Err(error)),
            Question::Freezes(_) => Done::Freezes(Err(error)),
        }
    }
}

pub(crate) struct Lookup {
    tag: Tag,
    shard: ShardId,
    question: Question,
    refusals: [Option<Refusal>; REPLICAS],
    /// Unverified, and at most one from each seat.
    seals: Vec<(Seat, Option<Box<Seal>>)>,
    /// Likewise.
    receipts: [Option<Box<Receipts>>; REPLICAS],
    was_checked: [bool; REPLICAS],
    /// Who has said that it has not pruned the epoch.
    keeps: [bool; REPLICAS],
    found: Option<Done>,
    rounds: u32,
    ask_at: Timestamp,
    deadline: Timestamp,
}

impl Lookup {
    pub fn new(tag: Tag, shard: ShardId, question: Question, deadline: Timestamp) -> Lookup {
        let (refusals, seals, receipts, was_checked, keeps, found, rounds, ask_at) =
            Default::default();
        Lookup {
            tag,
            shard,
            question,
            refusals,
            seals,
            receipts,
            was_checked,
            keeps,
            found,
            rounds,
            ask_at,
            deadline,
        }
    }

    pub fn next_wake(&self) -> Timestamp {
        self.ask_at
    }

    pub fn receive(&mut self, from: ReplicaId, reply: Reply) {
        match (&self.question, reply) {
            _ if from.shard != self.shard => {}
            (_, Reply::Refused { refusal, .. }) => self.refusals[from.seat.index()] = Some(refusal),
            // The stamp holds the header's hash, so one replica's word is enough.
            (&Question::Header(_, stamp), Reply::Header { header, .. })
                if header.stamp() == stamp =>
            {
                self.found = Some(Done::Header(Ok(header)));
            }
            (&Question::Health(seat), Reply::Health { health, .. }) if seat == from.seat => {
                self.found = Some(Done::Health(Ok(health)));
            }
            (&Question::Freezes(seat), Reply::Freezes { freezes, .. }) if seat == from.seat => {
                self.found = Some(Done::Freezes(Ok(freezes)));
            }
            (&Question::Audit(seat, _), Reply::Audit { answer, .. }) if seat == from.seat => {
                self.found = Some(Done::Audit(Ok(answer)));
            }
            (Question::Pruned(_), Reply::Audit { .. }) => self.keeps[from.seat.index()] = true,
            (Question::Receipts(_), Reply::Receipts { receipts, .. }) => {
                self.receipts[from.seat.index()] = Some(receipts);
            }
            (Question::NewestSeal, Reply::NewestSeal { seal, .. })
                if seal.as_ref().is_none_or(|seal| seal.report.shard == self.shard) =>
            {
                self.seals.retain(|(seat, _)| *seat != from.seat);
                self.seals.push((from.seat, seal));
            }
            _ => {}
        }
    }

    pub fn advance(&mut self, context: &mut Context) -> Option<Done> {
        if let Question::Quorum = self.question {
            self.ask_at = context.now + QUORUM_LOOKED_FOR_EVERY;
            return context.health.reachable(self.shard, context.now).then_some(Done::Quorum(true));
        }
        if let Some(done) = self.check_receipts(context) {
            return Some(done);
        }
        let is_due = context.now >= self.ask_at;
        let waited = is_due || context.now >= self.deadline;
        if let Some(done) = self.found.take().or_else(|| self.choose_seal(waited, context)) {
            return Some(done);
        }
        let lacking = self.refusals.iter().filter(|refusal| **refusal == Some(Refusal::NotKept));
        if let Question::Pruned(_) = self.question {
            let is_gone = lacking.count() >= OVERLAP;
            if is_gone || self.keeps.iter().filter(|it| **it).count() >= BLOCKING {
                return Some(Done::Quorum(is_gone));
            }
        } else if lacking.count() >= RESPONSIVE && self.laps() > 1 {
            return Some(self.question.failed(ReadError::Refused(Refusal::NotKept)));
        }
        if is_due {
            self.ask(context);
        }
        None
    }

    pub fn expire(&self) -> Done {
        let refusal = believed_refusals(self.refusals).next();
        self.question.failed(refusal.map_or(ReadError::Unavailable, ReadError::Refused))
    }

    fn ask(&mut self, context: &mut Context) {
        let tag = self.tag;
        for replica in self.shard.replicas() {
            match self.question {
                // All members begin with the same seat, so that only one replica reads the epoch.
                Question::Receipts(ref query)
                    if replica.seat
                        == Seat::wrapping(query.epoch.0.wrapping_add(self.rounds.into())) =>
                {
                    context.send(replica, Request::Receipts { tag, query: query.clone() });
                }
                Question::Pruned(through) if !self.keeps[replica.seat.index()] => {
                    let query = AuditQuery::Reports { through };
                    context.send(replica, Request::Audit { tag, query });
                }
                Question::Header(ref key, stamp) => {
                    context.send(replica, Request::FindHeader { tag, key: key.clone(), stamp })
                }
                Question::NewestSeal => context.send(replica, Request::NewestSeal { tag }),
                Question::Health(seat) if seat == replica.seat => {
                    context.send(replica, Request::Health { tag });
                }
                Question::Freezes(seat) if seat == replica.seat => {
                    context.send(replica, Request::Freezes { tag });
                }
                Question::Audit(seat, query) if seat == replica.seat => {
                    context.send(replica, Request::Audit { tag, query });
                }
                Question::Quorum
                | Question::Receipts(_)
                | Question::Pruned(_)
                | Question::Health(_)
                | Question::Freezes(_)
                | Question::Audit(..) => {}
            }
        }
        self.ask_at = context.now + context.health.retry_after(self.shard, self.laps());
        self.rounds = self.rounds.saturating_add(1);
    }

    /// How often every replica that it is for has been asked.
    fn laps(&self) -> u32 {
        match self.question {
            Question::Receipts(_) => self.rounds / REPLICAS as u32,
            _ => self.rounds,
        }
    }

    /// A replica whose answer fails is not heard again, and the next is asked at once.
    fn check_receipts(&mut self, context: &mut Context) -> Option<Done> {
        let Question::Receipts(query) = &self.question else { return None };
        self.receipts.iter_mut().zip(&mut self.was_checked).find_map(|(answer, was_checked)| {
            let answer = answer.take().filter(|_| !std::mem::replace(was_checked, true))?;
            self.ask_at = context.now;
            let receipts = answer.verify(self.shard, query, context.verifier).ok()?;
            Some(Done::Receipts(Ok(Box::new(receipts))))
        })
    }

    /// The newest seal that enough replicas have reached for two honest ones to serve a snapshot.
    fn choose_seal(&mut self, waited: bool, context: &mut Context) -> Option<Done> {
        let place = VOUCH + FAULTS - 1;
        self.seals.sort_by_key(|(_, seal)| Reverse(seal.as_ref().map(|seal| seal.report.epoch)));
        while self.seals.len() >= if waited { OVERLAP } else { RESPONSIVE } {
            let epoch =
                |place: usize| self.seals[place].1.as_ref().map_or(0, |it| it.report.epoch.0);
            let lags = epoch(VOUCH - 1) - epoch(place) > USUAL_LAG_EPOCHS;
            if lags && self.seals.len() < REPLICAS && context.now < self.deadline {
                return None;
            }
            let seal = self.seals[place].1.clone();
            match seal.map(|seal| seal.verify(context.verifier)).transpose() {
                Ok(seal) => return Some(Done::Seal(Ok(seal))),
                Err(_) => drop(self.seals.remove(place)),
            }
        }
        None
    }
}
