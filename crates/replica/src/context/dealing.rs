//! Dealing errands to the readers, so that no member and no crowd can keep another waiting for long.
//!
//! An errand's cost is known only afterwards. So each member's wait in a queue of its own, and are dealt in *shares*,
//! first to whoever has had the least. A share, and the job that it is in, ends when it has cost enough, and brings back
//! the errands that are left. That bounds the threads that a member can hold, the memory that all can fill, and how far
//! each can overdraw its budget. Errands are capped as the tick's own jobs are, and only one job at a time is not.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::time::Duration;

use ledgerline_protocol::{MemberId, Party, Refusal};

use super::Context;
use super::readers::{Asker, Errand, Length, Report, Spare, Words};
use crate::admit::{
    ERRAND_LIFE, ERRAND_WEIGHT, ERRAND_WRITTEN_BYTES, LARGE_LANE, LONG_LANE, Lane, SHARE_ERRANDS,
    SHORT_LANE, SMALL_JOB_BYTES, Work,
};
use crate::io::{Event, Plane, Store, Ticket};
use crate::state::{Bill, KEY_WORK_BYTES};

/// What a row from the disk costs at least, in bytes of reading.
const DISK_WORK_BYTES: usize = 4 << 10;

/// No more than this is held against a member, so one that has read for days does not wait for a crowd to do as much.
const MOST_HAD_BYTES: usize = 16 << 20;

fn lane_of(length: Length) -> &'static Lane {
    match length {
        Length::Short => &SHORT_LANE,
        Length::Long => &LONG_LANE,
        Length::Large => &LARGE_LANE,
    }
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<(Asker, Errand)>,
    weight: usize,
    shares_out: usize,
    /// How much more its errands have cost than those of the busy queue that has had the least. It outlasts them, or
    /// a crowd with one errand each would always be first.
    had_bytes: usize,
}

impl Queue {
    fn is_busy(&self) -> bool {
        self.shares_out > 0 || !self.waiting.is_empty()
    }

    fn push(&mut self, asker: Asker, errand: Errand) {
        self.weight += errand.weight;
        // One that was cut short in another lane may be older than some here.
        let place = self.waiting.partition_point(|(_, it)| it.sent_at <= errand.sent_at);
        self.waiting.insert(place, (asker, errand));
    }

    fn take_share(&mut self, count: usize) -> VecDeque<(Asker, Errand)> {
        let share = VecDeque::from_iter(self.waiting.drain(..count));
        self.weight -= share.iter().map(|(_, errand)| errand.weight).sum::<usize>();
        self.shares_out += 1;
        share
    }

    fn put_back(&mut self, left: VecDeque<(Asker, Errand)>) {
        self.shares_out -= 1;
        for errand in left.into_iter().rev() {
            self.weight += errand.1.weight;
            self.waiting.push_front(errand);
        }
    }

    /// Takes out the errands of those who are to be `refused`.
    fn refuse(&mut self, refused: impl Fn(Asker) -> bool) -> Vec<Asker> {
        let mut askers = Vec::new();
        self.waiting.retain(|(asker, errand)| {
            if refused(*asker) {
                self.weight -= errand.weight;
                askers.push(*asker);
            }
            !refused(*asker)
        });
        askers
    }
}

/// Takes from all of a lane's queues what each busy one has had. If none is busy, all is forgotten.
fn level(queues: &mut [(MemberId, &mut Queue)]) {
    let busy = queues.iter().filter(|(_, queue)| queue.is_busy());
    let least = busy.map(|(_, queue)| queue.had_bytes).min().unwrap_or(usize::MAX);
    queues
        .iter_mut()
        .for_each(|(_, queue)| queue.had_bytes = queue.had_bytes.saturating_sub(least));
}

struct Share {
    payer: MemberId,
    bill: Bill,
    left: VecDeque<(Asker, Errand)>,
    reports: Vec<(Asker, Report)>,
    /// Those that the cap has cut short.
    too_large: Vec<(Asker, Errand)>,
    /// What those have cost that were large, and allowed to be.
    large_bytes: usize,
}

impl Share {
    fn run(&mut self, most_bytes: usize) {
        while let before = self.bill.total()
            && before < most_bytes
            && let Some((asker, errand)) = self.left.pop_front()
        {
            match (errand.work)(&self.bill) {
                Report::CutShort if self.bill.is_capped() => self.too_large.push((asker, errand)),
                report => self.reports.push((asker, report)),
            }
            let cost = self.bill.total() - before;
            self.large_bytes +=
                if cost > SMALL_JOB_BYTES && !self.bill.is_capped() { cost } else { 0 };
        }
    }
}

/// A job that has been started.
struct Out {
    length: Length,
    is_capped: bool,
    ticket: Ticket<Vec<Share>>,
}

#[derive(Default)]
pub(crate) struct Readers {
    pub spare: Spare,
    queues: BTreeMap<(Length, MemberId), Queue>,
    out: Vec<Out>,
    reports: Vec<(Asker, Report)>,
}

impl Readers {
    /// Takes the reports for those that it `asks` for.
    pub fn take_reports<T>(&mut self, asks: impl Fn(Asker) -> Option<T>) -> Vec<(T, Report)> {
        let reports = self.reports.extract_if(.., |(asker, _)| asks(*asker).is_some());
        reports.filter_map(|(asker, report)| Some((asks(asker)?, report))).collect()
    }

    pub fn has_reports(&self) -> bool {
        !self.reports.is_empty()
    }
}

impl<S: Store + ?Sized> Context<S> {
    pub fn send_errand(
        &mut self,
        payer: MemberId,
        asker: Asker,
        errand: Errand,
    ) -> Result<(), Refusal> {
        let (sent_at, written_bytes) = (self.now, self.ledger.written_bytes());
        self.queue_errand(payer, asker, Errand { sent_at, written_bytes, ..errand })
    }

    fn queue_errand(
        &mut self,
        payer: MemberId,
        asker: Asker,
        errand: Errand,
    ) -> Result<(), Refusal> {
        let queue = self.readers.queues.entry((errand.length, payer)).or_default();
        if queue.weight >= ERRAND_WEIGHT {
            return Err(Refusal::Throttled);
        }
        queue.push(asker, errand);
        Ok(())
    }

    /// Takes back the shares that have ended, and has each paid for.
    pub fn collect_errands(&mut self) {
        let mut ended = Vec::new();
        self.readers
            .out
            .retain_mut(|job| job.ticket.take().map(|it| ended.push((job.length, it))).is_none());
        if ended.iter().flat_map(|(_, shares)| shares).any(|share| !share.left.is_empty()) {
            self.events.note(Event::PutOff);
        }
        for (length, shares) in ended {
            shares.into_iter().for_each(|share| self.collect_share(length, share));
        }
    }

    fn collect_share(&mut self, length: Length, share: Share) {
        let Share { payer, bill, left, reports, too_large, large_bytes } = share;
        self.ledger.take_in(&bill);
        let paid_bytes = if length == Length::Large { SMALL_JOB_BYTES } else { 0 };
        let due_bytes = bill.total().saturating_sub(paid_bytes);
        self.policy.spend(Party::Member(payer), Work::Reading, due_bytes, self.now);
        if large_bytes > 0 {
            self.meter.charge_large(payer, Duration::from_nanos(large_bytes as u64), self.now);
        }
        let queue =
            self.readers.queues.get_mut(&(length, payer)).expect("it stays while a share is out");
        queue.had_bytes = MOST_HAD_BYTES.min(queue.had_bytes + bill.total());
        queue.put_back(left);
        self.readers.reports.extend(reports);
        for (asker, errand) in too_large {
            if self.queue_errand(payer, asker, Errand { length: Length::Large, ..errand }).is_err()
            {
                self.readers.reports.push((asker, Report::CutShort));
            }
        }
    }

    /// Starts jobs for as many of the waiting errands as may be out.
    pub fn deal_errands(&mut self) {
        let (mut queues, jobs) = (take(&mut self.readers.queues), self.readers.out.len());
        for (name, queue) in &mut queues {
            self.expire(queue);
            self.refuse_unpaid(*name, queue);
        }
        let waits = queues.iter().filter(|((length, _), _)| *length != Length::Large);
        let waits = waits.filter_map(|((_, payer), queue)| {
            Some((Party::Member(*payer), self.now.since(queue.waiting.front()?.1.sent_at)))
        });
        self.policy.delays.note_put_off(waits.filter(|(_, waited)| !waited.is_zero()));
        for length in [Length::Large, Length::Long, Length::Short] {
            let lane = queues.range_mut((length, MemberId(0))..=(length, MemberId(u16::MAX)));
            let mut lane = Vec::from_iter(lane.map(|((_, payer), queue)| (*payer, queue)));
            level(&mut lane);
            lane.retain(|(_, queue)| !queue.waiting.is_empty());
            self.deal(length, lane);
        }
        queues.retain(|_, queue| queue.is_busy() || queue.had_bytes > 0);
        if self.readers.out.len() > jobs {
            self.events.note(Event::ReadAhead);
        }
        self.readers.queues = queues;
    }

    /// A part must have its vote all the same. It is told nothing of its rows, and so asks again.
    fn expire(&mut self, queue: &mut Queue) {
        let has_expired = |(_, errand): &mut (Asker, Errand)| {
            self.now.since(errand.sent_at) > ERRAND_LIFE
                || self.ledger.written_bytes() - errand.written_bytes > ERRAND_WRITTEN_BYTES
        };
        while let Some((asker, errand)) = queue.waiting.pop_front_if(has_expired) {
            queue.weight -= errand.weight;
            let report = match asker {
                Asker::Part(_) => Report::Words(Words::default()),
                Asker::Read(_) | Asker::Check(_) => Report::Refused(Refusal::Throttled),
            };
            self.readers.reports.push((asker, report));
        }
    }

    /// A member that is overdrawn has its reads and checks refused. Its parts must have their votes all the same.
    fn refuse_unpaid(&mut self, (length, payer): (Length, MemberId), queue: &mut Queue) {
        let reports = &mut self.readers.reports;
        if length == Length::Large && !self.meter.may_be_large(payer, self.now) {
            reports.extend(queue.refuse(|_| true).into_iter().map(|it| (it, Report::CutShort)));
        } else if !self.policy.may(Party::Member(payer), Work::Reading, self.now) {
            let refused = queue.refuse(|asker| !matches!(asker, Asker::Part(_)));
            reports.extend(refused.into_iter().map(|it| (it, Report::Refused(Refusal::Throttled))));
        }
    }

    fn deal(&mut self, length: Length, mut queues: Vec<(MemberId, &mut Queue)>) {
        let (lane, out) = (lane_of(length), &self.readers.out);
        let free_jobs = lane.jobs - out.iter().filter(|job| job.length == length).count();
        let may_lift_cap = length != Length::Short && out.iter().all(|job| job.is_capped);
        if queues.is_empty() || free_jobs == 0 || length == Length::Large && !may_lift_cap {
            return;
        }
        queues.sort_by_key(|(_, queue)| queue.had_bytes);
        queues.truncate(if length == Length::Large { 1 } else { usize::MAX });
        let (is_cold, mut shares) = (self.ledger.store().is_cold(), Vec::<Share>::new());
        let row_bytes = if is_cold { DISK_WORK_BYTES } else { KEY_WORK_BYTES };
        for (payer, queue) in queues {
            let most = if self.may_ask_for_work(Party::Member(payer)) { lane.shares } else { 1 };
            for free in (1..=most.saturating_sub(queue.shares_out)).rev().take(queue.waiting.len())
            {
                let left = queue.take_share(queue.waiting.len().div_ceil(free).min(SHARE_ERRANDS));
                // The first need not find out under the cap that it is large.
                let is_lifted =
                    may_lift_cap && shares.is_empty() && self.meter.may_be_large(payer, self.now);
                let bill = Bill::new(row_bytes, (!is_lifted).then_some(SMALL_JOB_BYTES));
                let (reports, too_large, large_bytes) = Default::default();
                shares.push(Share { payer, bill, left, reports, too_large, large_bytes });
            }
        }
        let errands = shares.iter().map(|share| share.left.len()).sum::<usize>();
        let wanted = if is_cold { errands } else { errands.div_ceil(lane.errands) };
        let mut jobs =
            Vec::from_iter((0..wanted.min(shares.len()).min(free_jobs)).map(|_| Vec::new()));
        for (share, place) in shares.into_iter().zip((0..jobs.len()).cycle()) {
            jobs[place].push(share);
        }
        jobs.into_iter().for_each(|shares| self.start_job(length, shares));
    }

    fn start_job(&mut self, length: Length, mut shares: Vec<Share>) {
        let (lane, is_capped) = (lane_of(length), shares.iter().all(|it| it.bill.is_capped()));
        let ticket = self.jobs.start(Plane::Readers, move || {
            let mut bytes_left = lane.job_bytes;
            for share in &mut shares {
                share.run(lane.share_bytes.min(bytes_left));
                bytes_left = bytes_left.saturating_sub(share.bill.total());
            }
            shares
        });
        self.readers.out.push(Out { length, is_capped, ticket });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ledgerline_samples::{TS, charter, mac_keys, replica, verifier};

    use super::*;
    use crate::io::Change;
    use crate::state::map_store::Map;

    const CROWD: usize = 102;

    fn ask(cx: &mut Context<Map>, length: Length, member: usize) {
        let errand = Errand::new(length, 1, move |bill| {
            bill.add(lane_of(length).job_bytes / 4);
            Report::Words(Words::default())
        });
        assert!(cx.send_errand(MemberId(member as u16), Asker::Read(member), errand).is_ok());
    }

    /// How often each is served by 1,000 jobs, if it asks again a tick after each answer. The first has a backlog.
    fn served(length: Length) -> [usize; CROWD] {
        let mac_keys = Arc::new(mac_keys(replica(0, 0)).following(charter().clone()));
        let mut cx = Context::new(mac_keys, verifier(), Map::default(), 1);
        let (mut served, mut jobs) = ([0; CROWD], VecDeque::new());
        (0..CROWD).chain([0; 100]).for_each(|member| ask(&mut cx, length, member));
        for tick in 0..1_000 {
            cx.now = TS + Duration::from_millis(100) * tick;
            cx.collect_errands();
            let reads = |asker| if let Asker::Read(member) = asker { Some(member) } else { None };
            let reports = cx.readers.take_reports(reads);
            cx.deal_errands();
            jobs.extend(cx.jobs.take());
            // There is none if all that were waiting have just expired.
            jobs.pop_front().into_iter().for_each(|job| job.run().unwrap().deliver());
            for (member, report) in reports {
                served[member] += usize::from(matches!(report, Report::Words(_)));
                ask(&mut cx, length, member);
            }
        }
        served
    }

    /// Whether an errand that no reader is free for has let go of what it holds, and told its asker.
    fn expires(waited: Duration, written_bytes: usize) -> bool {
        let mac_keys = Arc::new(mac_keys(replica(0, 0)).following(charter().clone()));
        let (mut cx, view) = (Context::new(mac_keys, verifier(), Map::default(), 1), Arc::new(()));
        cx.now = TS;
        ask(&mut cx, Length::Large, 0);
        cx.deal_errands();
        let held = view.clone();
        let errand = Errand::new(Length::Large, 1, move |_| unreachable!("{held:?}"));
        assert!(cx.send_errand(MemberId(1), Asker::Read(1), errand).is_ok());
        cx.now = TS + waited;
        for _ in 0..written_bytes >> 20 {
            cx.ledger.write(vec![Change::Put { key: vec![b'h'], value: vec![0; 1 << 20] }]);
        }
        cx.deal_errands();
        assert_eq!(cx.readers.has_reports(), Arc::strong_count(&view) == 1);
        cx.readers.has_reports()
    }

    #[test]
    fn a_waiting_errand_expires_with_its_caller_or_before_its_view_can_keep_much_in_memory() {
        assert!(!expires(ERRAND_LIFE, ERRAND_WRITTEN_BYTES / 2));
        assert!(expires(ERRAND_LIFE * 2, 0));
        assert!(expires(Duration::ZERO, ERRAND_WRITTEN_BYTES));
    }

    #[test]
    fn a_crowd_with_one_errand_each_keeps_no_member_waiting_for_good() {
        for served in [Length::Short, Length::Long].map(served) {
            assert!(served.iter().all(|times| *times >= 10), "{served:?}");
        }
    }
}
