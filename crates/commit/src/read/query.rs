//! One question about committed data. Nothing is believed that fewer than 2 replicas said, or 3 if
//! it is about a seal, or 4 if it is a refusal that ends the matter.

use std::time::Duration;

use ledgerline_protocol::quorum::{FAULTS, OVERLAP, REPLICAS, RESPONSIVE, VOUCH, VOUCH_SEALED};
use ledgerline_protocol::{
    Answer, Digest, Entry, Key, KeyRange, Priority, Query, Quiet, Refusal, ReplicaId, Reply,
    Request, Seat, ShardId, Stamp, TablePage, Tag, Target, Timestamp, Use, Version,
};

use super::quiet::QuietRead;
use crate::context::{Context, NOT_READY_FOR, believed_refusals, vouched};
use crate::done::ReadError;

/// How often a whole shard may answer without agreeing before the read is given up.
const DISAGREEMENTS: u32 = 4;

/// The longest that a replica keeps a read waiting for the outcome of a write.
pub const PARKED_FOR: Duration = Duration::from_secs(1);

/// How long two answers that are arriving keep a read from asking for a third.
const TWO_AWAITED_FOR: Duration = Duration::from_secs(1);

/// How many replicas a read is put to, and so what its answer shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Breadth {
    /// Just enough to vouch for it, and more only if need be. The answer was committed, but may be old.
    Narrow,
    /// All, for the newest answer that two vouch for. A liar and a laggard cannot keep it old.
    Wide,
}

/// The exchange with one replica.
#[derive(Clone, Copy, Default)]
struct Exchange {
    asked: bool,
    /// It has not answered the latest request.
    pending: bool,
    /// It has said that it is waiting for a write to the key, and will answer then.
    parked: bool,
    /// It has said so of any request, and has not answered or refused since.
    is_at_work: bool,
    /// The latest request was for the answer itself.
    full: bool,
    /// The latest request has timed out.
    overdue: bool,
    /// It has been late, or withheld or garbled an answer.
    failed: bool,
    digest: Option<Digest>,
    /// What it said with that digest.
    quiet: Option<Quiet>,
    refusal: Option<Refusal>,
}

impl Exchange {
    fn is_fetching(&self) -> bool {
        self.pending && self.full && !self.overdue
    }
}

pub(crate) struct Read {
    tag: Tag,
    /// The call that is to have priority if writes hold this up, until it has asked for that.
    call: Option<Tag>,
    asks_for_priority_at: Timestamp,
    shard: ShardId,
    query: Query,
    breadth: Breadth,
    /// The seats, best first.
    order: [Seat; REPLICAS],
    exchanges: [Exchange; REPLICAS],
    /// The latest answer from each seat that matched its digest.
    answers: [Option<(Digest, Answer)>; REPLICAS],
    started: Timestamp,
    timeouts: u32,
    disagreements: u32,
    timeout_at: Timestamp,
}

impl Read {
    pub fn new(
        tag: Tag,
        call: Option<Tag>,
        query: Query,
        breadth: Breadth,
        order: [Seat; REPLICAS],
        shard: ShardId,
    ) -> Read {
        Read {
            tag,
            call,
            asks_for_priority_at: Timestamp::NEVER,
            shard,
            query,
            breadth,
            order,
            exchanges: Default::default(),
            answers: Default::default(),
            started: Timestamp::NEVER,
            timeouts: 0,
            disagreements: 0,
            timeout_at: Timestamp::NEVER,
        }
    }

    pub fn next_wake(&self) -> Timestamp {
        self.timeout_at.min(self.asks_for_priority_at)
    }

    pub fn receive(&mut self, from: ReplicaId, reply: Reply, context: &mut Context) {
        let is_first = self.replies() == 0 && !self.is_long();
        let (was_held, is_of_table) = (self.is_held(), self.is_of_table());
        let exchange = &mut self.exchanges[from.seat.index()];
        if from.shard != self.shard || !exchange.asked {
            return;
        }
        let is_notice = matches!(reply, Reply::Parked { .. });
        match reply {
            Reply::Answer { digest, answer, quiet, .. } => {
                let answer = answer.filter(|answer| answer.digest() == digest);
                // A search that has ended before the read was not slow, however long its table.
                exchange.failed &= !(is_of_table && exchange.is_at_work);
                exchange.failed |= exchange.full && answer.is_none();
                (exchange.digest, exchange.quiet, exchange.refusal) = (Some(digest), quiet, None);
                if let Some(answer) = answer {
                    self.answers[from.seat.index()] = Some((digest, answer));
                }
                if is_first && !exchange.parked {
                    context.health.answer_took(self.shard, context.now.since(self.started));
                }
            }
            Reply::Refused { refusal, .. } => exchange.refusal = Some(refusal),
            Reply::Parked { .. } => exchange.parked = true,
            _ => return,
        }
        exchange.pending &= is_notice;
        exchange.is_at_work = is_notice;
        // Each replica keeps a line of its own, and any two that call it must mean that it is first.
        if is_notice && matches!(self.query.target, Target::Turn { .. }) {
            let exchanges = self.exchanges;
            let fresh = Seat::all().filter(|seat| !exchanges[seat.index()].asked);
            fresh.for_each(|seat| self.ask(seat, true, context));
        }
        if self.is_held() != was_held {
            let held_for = if was_held { Duration::ZERO } else { PARKED_FOR };
            self.timeout_at = context.now + held_for + self.patience(context);
        }
    }

    pub fn held_in(&self) -> Option<ShardId> {
        self.is_held().then_some(self.shard)
    }

    /// Whether an honest replica is waiting for a write. Then the others would too, if asked.
    fn is_held(&self) -> bool {
        let is_parked = |exchange: &&Exchange| exchange.pending && exchange.parked;
        self.exchanges.iter().filter(is_parked).count() >= VOUCH
    }

    pub fn advance(&mut self, context: &mut Context) -> Option<Result<Answer, ReadError>> {
        if self.started == Timestamp::NEVER {
            self.start(context);
            return None;
        }
        let timed_out = context.now >= self.timeout_at && self.note_overdue(context);
        let chosen = self.choose();
        if let Some((digest, answer)) =
            chosen.and_then(|digest| Some((digest, self.answer(digest)?)))
        {
            self.judge(digest, context);
            return Some(Ok(answer.clone()));
        }
        if chosen.is_none()
            && let Some(through) = self.advised_end(context)
        {
            return Some(Ok(Answer::Unfinished { through }));
        }
        if let Some(error) = self.failure(chosen.is_some()) {
            return Some(Err(error));
        }
        if let Some(digest) = chosen {
            self.fetch(digest, context);
        }
        let all_answered = self.exchanges.iter().all(|exchange| !exchange.pending);
        if timed_out {
            self.time_out(context);
        } else if all_answered {
            self.widen(context);
        }
        if self.is_out_of_service() {
            self.timeout_at = self.timeout_at.min(context.now + NOT_READY_FOR);
        }
        self.ask_for_priority(context);
        None
    }

    /// Beside writes that never stop, one read can take all of a call's time, so the call cannot wait until it has lost.
    fn ask_for_priority(&mut self, context: &mut Context) {
        self.asks_for_priority_at = Timestamp::NEVER;
        let is_beaten =
            |_: &Tag| (self.is_held() || self.disagreements > 0) && !self.is_of_a_seal();
        let Some(call) = self.call.filter(is_beaten) else { return };
        let (key, how) = match &self.query.target {
            Target::Key(key) => (key, Use::Wait),
            Target::Turn { key, .. } => (key, Use::Update),
            Target::Range { range, .. } => (&range.prefix, Use::Scan),
            Target::Counter { .. } | Target::Changes(_) | Target::Table(_) => return,
        };
        let due_at = self.started + Priority::due_after(context.verifier.charter().timing());
        if context.now < due_at && !context.priorities.has(call) {
            self.asks_for_priority_at = due_at;
        } else {
            context.priorities.add(call, self.shard, key.clone(), how);
            self.call = None;
        }
    }

    /// Says whether it has timed out, and is not merely waiting for a long answer.
    fn note_overdue(&mut self, context: &Context) -> bool {
        for exchange in self.exchanges.iter_mut().filter(|exchange| exchange.pending) {
            (exchange.overdue, exchange.failed) = (true, true);
        }
        let is_arriving = self.is_arriving(context);
        match is_arriving {
            true => self.timeout_at = context.now + context.health.hedge_after(self.shard),
            false => self.timeouts += 1,
        }
        !is_arriving
    }

    /// Whether an answer has begun to come, and a second has too, or has only just been asked for. One of
    /// those is honest, and further copies would only slow it. But two replicas may be slow, so in time it takes three.
    fn is_arriving(&self, context: &Context) -> bool {
        let awaited = || self.shard.replicas().zip(self.exchanges).filter(|(_, it)| it.pending);
        let has_begun = |replica| context.health.is_arriving(replica, context.now);
        let coming = awaited().filter(|(replica, it)| has_begun(*replica) || it.is_fetching());
        let wanted = VOUCH + usize::from(context.now > self.started + TWO_AWAITED_FOR);
        awaited().any(|(replica, _)| has_begun(replica)) && coming.count() >= wanted
    }

    /// Whether an honest replica has answered the latest request by saying that it is not serving.
    fn is_out_of_service(&self) -> bool {
        let says_so = |it: &&Exchange| !it.pending && it.refusal == Some(Refusal::NotReady);
        !self.is_of_a_seal() && self.exchanges.iter().filter(says_so).count() >= VOUCH
    }

    /// Who found the key quiet, if it has ended with a record.
    pub fn quiet(&self) -> Option<QuietRead> {
        let Query { target: Target::Key(key), at: None } = &self.query else { return None };
        let accepted = self.choose()?;
        let version = Version::Written(self.stamp(accepted)?);
        let agree = Seat::all().zip(self.exchanges).filter(|(_, it)| it.digest == Some(accepted));
        let answers = agree.filter_map(|(seat, exchange)| Some((seat, exchange.quiet?))).collect();
        let (tag, asked_at, shard) = (self.tag, self.started, self.shard);
        Some(QuietRead { tag, asked_at, shard, key: key.clone(), version, answers })
    }

    /// How it ends when the time is up.
    pub fn expire(&self) -> Result<Answer, ReadError> {
        if self.is_being_searched_for() {
            return Ok(Answer::Table(TablePage::NOTHING_YET.into()));
        }
        Err(match self.refusals().next() {
            Some(refusal) => ReadError::Refused(refusal),
            None if self.disagreements > 0 => self.disagreement(),
            None => ReadError::Unavailable,
        })
    }

    /// Whether an honest replica is still searching for a page of a table, and enough may yet vouch for it.
    fn is_being_searched_for(&self) -> bool {
        let at_work = self.exchanges.iter().filter(|it| it.is_at_work).count();
        let answered = self.exchanges.iter().filter(|it| !it.is_at_work && it.digest.is_some());
        self.is_of_table() && at_work >= VOUCH && at_work + answered.count() >= VOUCH_SEALED
    }

    fn start(&mut self, context: &mut Context) {
        let (asked, full) = match (self.breadth, &self.query.target) {
            (Breadth::Narrow, _) if self.is_of_a_seal() => (VOUCH_SEALED, 1),
            (Breadth::Narrow, _) => (VOUCH, 1),
            // Only the answers themselves show which of them is the newest.
            (Breadth::Wide, Target::Key(_) | Target::Turn { .. }) => (REPLICAS, REPLICAS),
            _ => (REPLICAS, 1),
        };
        for (place, seat) in self.order.into_iter().enumerate().take(asked) {
            self.ask(seat, place < full, context);
        }
        self.started = context.now;
        self.timeout_at = context.now + self.patience(context);
    }

    /// How long the first replicas have, before others are asked too.
    fn patience(&self, context: &Context) -> Duration {
        match self.is_long() {
            true => context.health.retry_after(self.shard, 0),
            false => context.health.hedge_after(self.shard),
        }
    }

    pub fn is_of_a_seal(&self) -> bool {
        self.query.at.is_some() || self.is_of_feed()
    }

    /// A page of a feed or of a table takes longer than other reads, costs more to ask for twice, and is in no hurry.
    fn is_long(&self) -> bool {
        self.is_of_feed() || self.is_of_table()
    }

    fn is_of_table(&self) -> bool {
        matches!(self.query.target, Target::Table(_))
    }

    pub fn is_of_feed(&self) -> bool {
        matches!(self.query.target, Target::Changes(_))
    }

    fn ask(&mut self, seat: Seat, full: bool, context: &mut Context) {
        let exchange = &mut self.exchanges[seat.index()];
        *exchange = Exchange {
            asked: true,
            pending: true,
            parked: false,
            overdue: false,
            full,
            ..*exchange
        };
        let request = Request::Read { tag: self.tag, query: self.query.clone(), full };
        context.send(self.shard.replica(seat), request);
    }

    /// Puts the question to two more replicas, if there are any.
    fn widen(&mut self, context: &mut Context) {
        let exchanges = self.exchanges;
        let fresh = self.order.into_iter().filter(|seat| !exchanges[seat.index()].asked);
        for (place, seat) in fresh.take(VOUCH).enumerate() {
            self.ask(seat, place == 0, context);
        }
    }

    /// Asks for the answer behind `digest` from one that vouched for it, unless it is on its way.
    fn fetch(&mut self, digest: Digest, context: &mut Context) {
        let exchange = |seat: &Seat| self.exchanges[seat.index()];
        let holders = self.order.into_iter().filter(|seat| exchange(seat).digest == Some(digest));
        let untried = holders.clone().filter(|seat| !exchange(seat).full);
        if !holders.clone().any(|seat| exchange(&seat).is_fetching())
            && !self.is_arriving(context)
            && let Some(seat) = untried.min_by_key(|seat| exchange(seat).failed)
        {
            self.ask(seat, true, context);
        }
    }

    fn time_out(&mut self, context: &mut Context) {
        let answers = self.exchanges.iter().filter(|exchange| exchange.digest.is_some()).count();
        // After the hedge, four may be all that there are.
        let all_heard = self.replies() >= if self.timeouts == 1 { RESPONSIVE } else { OVERLAP };
        let mut wait = context.health.retry_after(self.shard, self.timeouts - 1);
        if all_heard && answers >= OVERLAP {
            // If all but a liar give one digest, it is only the answer behind it that is slow.
            let mut digests = self.exchanges.iter().filter_map(|exchange| exchange.digest);
            self.disagreements += u32::from(digests.all(|it| self.support(it) + FAULTS < answers));
            wait = context.health.hedge_after(self.shard);
        }
        self.timeout_at = context.now + wait;

        // The first timeout is only a hedge, too early to take anything for lost.
        let is_hedge = self.timeouts == 1;
        if is_hedge && !all_heard {
            return self.widen(context);
        }
        // Until two agree on an answer, it may be our own link that holds them up.
        let full = all_heard || self.breadth == Breadth::Wide || self.choose().is_some();
        for seat in self.order {
            let exchange @ Exchange { pending, .. } = self.exchanges[seat.index()];
            let has_begun = context.health.is_arriving(self.shard.replica(seat), context.now);
            if pending && has_begun || exchange.is_fetching() {
                continue;
            }
            if pending && !is_hedge && !(exchange.parked && self.is_of_table()) {
                context.health.missed(self.shard.replica(seat), context.now);
            }
            if all_heard || pending || self.answers[seat.index()].is_none() {
                self.ask(seat, full && !self.is_arriving(context), context);
            }
        }
    }

    fn replies(&self) -> usize {
        let replied =
            |exchange: &&Exchange| exchange.digest.is_some() || exchange.refusal.is_some();
        self.exchanges.iter().filter(replied).count()
    }

    fn refusals(&self) -> impl Iterator<Item = Refusal> {
        believed_refusals(self.exchanges.map(|exchange| exchange.refusal))
    }

    fn support(&self, digest: Digest) -> usize {
        self.exchanges.iter().filter(|exchange| exchange.digest == Some(digest)).count()
    }

    fn answer(&self, digest: Digest) -> Option<&Answer> {
        self.answers.iter().flatten().find(|(held, _)| *held == digest).map(|(_, answer)| answer)
    }

    fn stamp(&self, digest: Digest) -> Option<Stamp> {
        match self.answer(digest)? {
            Answer::Entry(Entry::Record { stamp, .. }) => Some(*stamp),
            _ => None,
        }
    }

    /// The digest of the answer to accept, once enough has been heard.
    fn choose(&self) -> Option<Digest> {
        // Two could be the liar and a store that has lost a row. A vote or a check follows any other read.
        let will_do = |it: &Digest| !self.is_of_a_seal() || self.support(*it) >= VOUCH_SEALED;
        let candidates = || vouched(self.exchanges.map(|exchange| exchange.digest)).filter(will_do);
        let best = candidates().max_by_key(|digest| self.support(*digest))?;
        let heard_enough = self.replies() >= RESPONSIVE
            || (self.timeouts >= 1 && self.replies() >= OVERLAP)
            || self.timeouts >= 2;
        match self.breadth {
            Breadth::Narrow => Some(best),
            _ if self.support(best) >= OVERLAP => Some(best),
            Breadth::Wide if heard_enough => {
                // Absences, counters and scans carry no stamp to order them by.
                let stamped = candidates().all(|digest| self.stamp(digest).is_some());
                let newest = candidates().max_by_key(|digest| self.stamp(*digest));
                newest.filter(|_| stamped).or(Some(best))
            }
            _ => None,
        }
    }

    /// Where to end a range that replicas cannot finish, if they differ on that. The second of three lies between
    /// honest ones, so the liar can make it neither too short nor too long. Two may be all that there are.
    fn advised_end(&self, context: &Context) -> Option<Key> {
        let Target::Range { range, .. } = &self.query.target else { return None };
        let shortens = |end: &Key| {
            let shorter = KeyRange { through: Some(end.clone()), ..(**range).clone() };
            range.contains(end.as_str())
                && shorter != **range
                && context.verifier.charter().locate_range(&shorter).is_ok()
        };
        let mut ends = Vec::from_iter(self.answers.iter().flatten().filter_map(|it| match &it.1 {
            Answer::Unfinished { through } if shortens(through) => Some(through),
            _ => None,
        }));
        ends.sort_unstable();
        let has_enough = ends.len() > VOUCH || self.timeouts > 2;
        ends.get(VOUCH - 1).filter(|_| has_enough).copied().cloned()
    }

    fn failure(&self, has_chosen: bool) -> Option<ReadError> {
        let is_final = |refusal: &Refusal| match refusal {
            Refusal::Denied(_) | Refusal::Invalid => true,
            // One replica may keep what another has dropped, or not yet applied.
            Refusal::NotKept => self.timeouts > DISAGREEMENTS,
            _ => false,
        };
        if let Some(refusal) = self.refusals().find(is_final) {
            return Some(ReadError::Refused(refusal));
        }
        (self.disagreements >= DISAGREEMENTS && !has_chosen).then(|| self.disagreement())
    }

    /// What is sealed does not change, so replicas that disagree on it are at fault.
    fn disagreement(&self) -> ReadError {
        if self.is_of_a_seal() { ReadError::Unavailable } else { ReadError::Contended }
    }

    /// Tells the health records who helped and who hindered.
    fn judge(&self, accepted: Digest, context: &mut Context) {
        for (replica, exchange) in self.shard.replicas().zip(&self.exchanges) {
            let differs = exchange.digest.is_some_and(|digest| digest != accepted);
            if exchange.failed || differs || exchange.refusal.is_some() {
                context.health.answered(replica, false);
            } else if exchange.digest.is_some() {
                context.health.answered(replica, true);
            }
        }
    }
}
