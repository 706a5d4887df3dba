//! Whole calls in a simulated world, steered by the client's own limit, retries and queues.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_client::control::{
    self, Caller, Demand, Feedback, Limit, Next, Permit, Queues, Retry, Setback, Trip,
};
use ledgerline_client::{Error, Options, Outage};
use ledgerline_commit::{Breadth, Done, Idle};
use ledgerline_protocol::{
    Answer, Draft, Key, MemberId, Query, Submission, Target, Timestamp, Use, Version, Write,
};
use ledgerline_sim::{Ticket, World, ms};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// It `updates` so many of its first keys, and writes the others without reading them.
struct Call {
    member: MemberId,
    keys: Vec<Key>,
    retry: Retry,
    updates: usize,
    read: Vec<Version>,
    waited_for_key: bool,
    /// In its member's queue at the first key.
    place: Option<u64>,
    stage: Stage,
}

enum Stage {
    BeginsAt(Timestamp),
    /// For its turn, or for a permit.
    Waiting,
    Sent(Ticket, Permit, Option<Submission>),
}

#[derive(Debug)]
pub struct Ended {
    pub called_at: Timestamp,
    pub took: Duration,
    pub result: Result<(), Error>,
}

pub struct Calls {
    pub world: World,
    pub random: ChaCha8Rng,
    clients: BTreeMap<MemberId, (Limit<u64>, Queues<u64, ()>)>,
    open: BTreeMap<u64, Call>,
    ended: Vec<Ended>,
}

impl Calls {
    pub fn new(world: World) -> Calls {
        let (clients, open, ended) = Default::default();
        Calls { world, random: ChaCha8Rng::seed_from_u64(0), clients, open, ended }
    }

    pub fn start(&mut self, member: u16, keys: impl IntoIterator<Item = String>) {
        self.start_updating(1, member, keys);
    }

    pub fn start_updating(
        &mut self,
        updates: usize,
        member: u16,
        keys: impl IntoIterator<Item = String>,
    ) {
        let (member, now) = (MemberId(member), self.world.now());
        let shards = self.world.charter().shards().len();
        self.clients.entry(member).or_insert_with(|| (Limit::new(shards), Queues::default()));
        let (keys, retry) = (
            keys.into_iter().map(Key::from).collect(),
            Retry::new(now, Options::default().timeout),
        );
        let call = Call {
            member,
            keys,
            retry,
            updates,
            read: Vec::new(),
            waited_for_key: false,
            place: None,
            stage: Stage::BeginsAt(now),
        };
        self.open.insert((self.open.len() + self.ended.len()) as u64, call);
    }

    /// Lets a millisecond pass.
    pub fn tick(&mut self) {
        let now = self.world.now();
        Vec::from_iter(self.open.keys().copied()).into_iter().for_each(|it| self.advance(it, now));
        for member in Vec::from_iter(self.clients.keys().copied()) {
            while let Some((number, permit)) = self.clients.get_mut(&member).unwrap().0.next(now) {
                match permit {
                    Ok(permit) => self.send(number, permit),
                    Err(_) => self.recover(number, Error::from(Outage::Overloaded).into()),
                }
            }
        }
        self.world.run_for(ms(1));
    }

    pub fn open(&self) -> usize {
        self.open.len()
    }

    pub fn finish(mut self) -> Vec<Ended> {
        while !self.open.is_empty() {
            self.tick();
        }
        self.ended
    }

    fn advance(&mut self, number: u64, now: Timestamp) {
        let call = self.open.get_mut(&number).unwrap();
        let (limit, queues) = self.clients.get_mut(&call.member).unwrap();
        let done = match &mut call.stage {
            Stage::BeginsAt(time) if *time <= now => {
                call.retry.begin(now);
                call.read.clear();
                return self.request(number, Trip::Read);
            }
            Stage::Sent(ticket, permit, _) => {
                for (shard, why) in self.world.idle(*ticket) {
                    call.waited_for_key |= why == Idle::WaitsForKey;
                    limit.release(permit, shard, now);
                }
                self.world.done(*ticket).cloned()
            }
            _ => None,
        };
        let Some(done) = done else { return };
        let Stage::Sent(_, permit, sent) = std::mem::replace(&mut call.stage, Stage::Waiting)
        else {
            unreachable!()
        };
        let reported = &|shard| self.world.queue_delay(call.member, shard);
        limit.finish(permit, Some(Feedback { done: &done, reported, lag: Duration::ZERO }), now);
        match done {
            Done::Read(Ok(Answer::Entry(entry))) => {
                call.read.push(entry.version());
                if call.read.len() < call.updates {
                    return self.request(number, Trip::Read);
                }
                let place = *call.place.get_or_insert_with(|| queues.join(&call.keys[0], number));
                match queues.waiting(&call.keys[0], place) {
                    None => self.request(number, Trip::Commit),
                    Some(_) => self.recover(number, Setback::sibling()),
                }
            }
            Done::Read(Err(error)) => self.recover(number, Error::from(error).into()),
            Done::Aborted { reason, refusal, is_contested } => {
                let setback = Setback::aborted(&sent.unwrap(), reason, refusal);
                self.recover(number, Setback { is_contested, ..setback })
            }
            Done::Committed { .. } => self.end(number, Ok(())),
            Done::Unknown { header } => {
                self.end(number, Err(Error::Unknown { header, submission: None, sent: None }))
            }
            other => panic!("{other:?}"),
        }
    }

    fn request(&mut self, number: u64, trip: Trip) {
        let (call, now) = (self.open.get_mut(&number).unwrap(), self.world.now());
        let (deadlines, is_commit) = (call.retry.deadlines, trip == Trip::Commit);
        if now >= deadlines.sending {
            return self.recover(number, Error::from(Outage::Late).into());
        }
        let keys = if is_commit { &call.keys } else { &call.keys[call.read.len()..][..1] };
        let demand = Demand {
            caller: Caller::default(),
            call: number,
            stage: match call.retry.attempts {
                2.. => control::Stage::Retrying,
                _ if is_commit => control::Stage::Begun,
                _ => control::Stage::New,
            },
            trip,
            shards: keys
                .iter()
                .map(|key| self.world.charter().locate(key).unwrap().shard)
                .collect(),
            bytes: 0,
            send_by: deadlines.sending,
            decide_by: if is_commit { deadlines.outcome } else { Timestamp::NEVER },
        };
        call.stage = Stage::Waiting;
        self.clients.get_mut(&call.member).unwrap().0.request(number, demand, now);
    }

    fn send(&mut self, number: u64, permit: Permit) {
        let Call { member, keys, retry, updates, read, stage, .. } =
            self.open.get_mut(&number).unwrap();
        let has_read = read.len() == *updates;
        let deadline = if has_read { retry.deadlines.outcome } else { retry.deadlines.sending };
        self.world.set_deadline(*member, deadline.since(self.world.now()));
        *stage = if has_read {
            let reads = keys.iter().cloned().zip(read.iter().copied()).collect();
            let writes = keys.iter().map(|key| (key.clone(), Write::Put("new".into()))).collect();
            let draft = Draft { reads, writes, ..Draft::default() };
            let ts = self.world.aim(*member, retry.overtaken);
            let submission = self.world.build_at(*member, &draft, ts);
            Stage::Sent(self.world.start_commit(&submission), permit, Some(submission))
        } else {
            let key = keys[read.len()].clone();
            let target = match retry.breadth {
                Breadth::Narrow => Target::Key(key),
                Breadth::Wide => Target::Turn { key, since: retry.called_at },
            };
            let query = Query { target, at: None };
            Stage::Sent(
                self.world.start_read_in(*member, number, query, retry.breadth),
                permit,
                None,
            )
        };
    }

    fn recover(&mut self, number: u64, setback: Setback) {
        let (call, now) = (self.open.get_mut(&number).unwrap(), self.world.now());
        let next = call.retry.after(&setback, std::mem::take(&mut call.waited_for_key), now);
        let timing = *self.world.charter().timing();
        if matches!(next, Next::Contest { .. }) && call.retry.needs_priority(&timing) {
            let uses = call.keys[..call.updates].iter().map(|key| (key.clone(), Use::Update));
            self.world.ask_for_priority(call.member, number, uses.collect());
        }
        let pause = match next {
            Next::Fail(error) => return self.end(number, Err(error)),
            Next::Queue => return,
            Next::Contest { yields: false } if setback.is_race() => Duration::ZERO,
            _ => call.retry.pause(self.random.random()),
        };
        let begins_at = now + call.retry.fit_to_slot(pause, None, (&timing, now));
        call.stage = Stage::BeginsAt(begins_at);
        if begins_at >= call.retry.deadlines.sending {
            let cause = call.retry.cause();
            self.end(number, Err(cause));
        }
    }

    fn end(&mut self, number: u64, result: Result<(), Error>) {
        let (call, now) = (self.open.remove(&number).unwrap(), self.world.now());
        let (_, queues) = self.clients.get_mut(&call.member).unwrap();
        if let Some(next) = call.place.and_then(|place| queues.leave(&call.keys[0], place)) {
            self.open.get_mut(next).unwrap().stage = Stage::BeginsAt(now);
        }
        self.world.end_priority(call.member, number);
        let called_at = call.retry.called_at;
        self.ended.push(Ended { called_at, took: now.since(called_at), result });
    }
}
