//! The workload: small transactions that fight over a few keys, and reads of every kind.

use std::time::Duration;

use ledgerline_adversary::Misbehaviour;
use ledgerline_commit::{Breadth, Done, Doubt, Goal};
use ledgerline_protocol::{
    Answer, Check, Draft, Entry, Epoch, FeedQuery, Header, Key, KeyRange, Level, MemberId, Place,
    Query, Reason, Refusal, Scan, ShardId, Submission, Tag, Target, Timestamp, Use, Value, Version,
    Violation, Write, scan_version,
};

use super::paths::Path;
use super::plan::Cargo;
use super::trade::{Bill, trades};
use super::{Action, HONEST_MEMBERS, HOSTILE_MEMBERS, Run};
use crate::Beginning;
use crate::auditor::covered;
use crate::{Ticket, ms, ward};

/// "Within a few seconds", while each shard keeps a connected quorum.
const PROMISED: Duration = Duration::from_secs(5);

/// Takes no part in the storm.
pub(super) const NEWCOMER: MemberId = MemberId(6);

/// Longer than abandoned parts keep their permits.
const QUOTA_RETURNS: Duration = Duration::from_secs(2);

const ATTEMPTS: u32 = 3;

/// Two of either fill a page or a slice of the replica's.
const LARGE_VALUE_BYTES: usize = 600 << 10;
const MANY_KEYS: u64 = 900;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Honest,
    Hostile(Misbehaviour),
    /// It writes nothing, and has its reads checked.
    Reader,
    SnapshotRead,
    FeedRead,
}

/// What one member sets out to do.
pub struct Operation {
    member: MemberId,
    kind: Kind,
    to_read: Vec<Target>,
    draft: Draft,
    reading: Vec<(Ticket, Target)>,
    attempt: u32,
    /// Its latest transaction, if the outcome of that is not known.
    unknown: Option<Header>,
    beginning: Beginning,
    /// A reader's time.
    at: Timestamp,
    /// Whether it leaves its counters to its check.
    pauses: bool,
    /// If it pays one, that makes its draft.
    bill: Option<Bill>,
    /// Whether it also lists the beds.
    lists: bool,
    /// The epoch of a snapshot that is listed.
    listed_at: Option<Epoch>,
}

impl Operation {
    fn new(member: MemberId, kind: Kind) -> Operation {
        let (to_read, draft, reading, attempt, unknown) = Default::default();
        let (beginning, at, pauses, bill, lists, listed_at) = Default::default();
        Operation {
            member,
            kind,
            to_read,
            draft,
            reading,
            attempt,
            unknown,
            beginning,
            at,
            pauses,
            bill,
            lists,
            listed_at,
        }
    }

    fn read(&mut self, key: &Key) {
        self.to_read.push(Target::Key(key.clone()));
    }

    /// What it asks for priority at, once it has lost.
    fn uses(&self) -> Vec<(Key, Use)> {
        let use_of = |target: &Target| match target {
            Target::Key(key) if self.draft.writes.contains_key(key) => {
                Some((key.clone(), Use::Update))
            }
            Target::Key(key) => Some((key.clone(), Use::Read)),
            Target::Range { range, .. } => Some((range.prefix.clone(), Use::Scan)),
            _ => None,
        };
        self.to_read.iter().filter_map(use_of).collect()
    }

    fn add(&mut self, key: Key, amount: i64) {
        if let Write::Add(sum) = self.draft.writes.entry(key).or_insert(Write::Add(0)) {
            *sum += amount;
        }
    }

    fn learn(&mut self, target: Target, answer: Answer) {
        match (target, answer) {
            (
                Target::Key(key) | Target::Counter { key, .. } | Target::Turn { key, .. },
                Answer::Entry(entry),
            ) => {
                let is_taken = key.as_str().starts_with("once/") && entry != Entry::Absent;
                if is_taken && self.kind == Kind::Honest {
                    self.draft.writes.remove(&key);
                }
                self.draft.reads.insert(key.clone(), entry.version());
                if key.as_str().starts_with("bed/") {
                    self.draft.read(key.clone(), &entry);
                }
                self.bill.as_mut().map(|bill| bill.seen.insert(key, entry));
            }
            (Target::Range { range, .. }, Answer::Rows { rows, more }) => {
                let (range, version) = (covered(&range, &rows, more), scan_version(&rows));
                self.draft.scans.push(Scan { range, version });
            }
            (Target::Changes(_), Answer::Changes(_)) => {}
            _ => unreachable!("the auditor has checked the answer's shape"),
        }
    }
}

fn unless_unopened(built: Result<Submission, Violation>) -> Option<Submission> {
    (built != Err(Violation::UnknownRegion)).then(|| built.expect("every key has a shard"))
}

impl Run {
    pub(super) fn burst(&mut self) {
        let spread = ms(self.dice.pick(&[0, 3, 20, 100]));
        for _ in 0..self.dice.within(1..=5) {
            let (delay, operation) = (self.dice.up_to(spread), self.draw_operation());
            self.schedule(delay, Action::Begin(Box::new(operation)));
        }
        if trades(self.plan.setup.seed) {
            self.pay_bills(spread);
        }
        if self.splits() {
            self.do_ward_round(spread);
        }
    }

    /// Beds are filled and emptied, and then listed by a writer, a reader or a snapshot.
    fn do_ward_round(&mut self, spread: Duration) {
        let lister =
            self.dice.pick(&[Kind::Honest, Kind::Reader, Kind::Reader, Kind::SnapshotRead]);
        let listed_within = ms(self.dice.pick(&[0, 100, 400]));
        for (kind, lists) in [(Kind::Honest, false), (lister, true)] {
            let mut operation = Operation::new(self.dice.pick(&HONEST_MEMBERS), kind);
            operation.lists = lists;
            for _ in 0..if kind == Kind::Honest { self.dice.within(1..=3) } else { 0 } {
                let (bed, put) = (self.any_key_so_far("bed"), self.any_put());
                operation.read(&bed);
                let write = self.dice.weighted(&[(3, put), (1, Write::Delete)]);
                operation.draft.writes.insert(bed, write);
            }
            let delay = self.dice.up_to(if lists { listed_within } else { spread });
            self.schedule(delay, Action::Begin(Box::new(operation)));
        }
    }

    /// What an operation scans for its listing, as a client chooses it.
    fn listing_of(&mut self, index: usize) -> Vec<Target> {
        let operation = &mut self.operations[index];
        if !operation.lists {
            return Vec::new();
        }
        let mut time = self.world.clock_of(operation.member);
        if operation.kind == Kind::SnapshotRead {
            self.world.inform(operation.member);
            let (charter, auditor) = (self.world.charter(), &self.world.auditor);
            let epoch = charter.shards().map(|it| auditor.sealed(it)).min().unwrap_or_default();
            (operation.listed_at, time) = (Some(epoch), charter.end_of(epoch - 1));
        }
        let chain = self.world.chain_of(operation.member);
        let whole = |range: KeyRange| Target::Range { range: range.into(), limit: 100 };
        ward::listing(chain.placing_at(time)).map(whole).collect()
    }

    /// Several at once, all from one purse.
    fn pay_bills(&mut self, spread: Duration) {
        let is_hostile = self.dice.chance(0.5);
        let payer = if is_hostile { HOSTILE_MEMBERS[0] } else { HONEST_MEMBERS[0] };
        for _ in 0..self.dice.within(2..=4) {
            let misbehaviour = self.dice.pick(&Misbehaviour::ALL);
            let mut operation = Operation::new(
                payer,
                if is_hostile { Kind::Hostile(misbehaviour) } else { Kind::Honest },
            );
            let key = format!("bill/r{}/g/k{}", self.any_shard().0, self.dice.within(1..=6)).into();
            let bill = Bill::draw(&mut self.dice, key, payer, is_hostile);
            bill.keys().iter().for_each(|key| operation.read(key));
            operation.bill = Some(bill);
            let delay = self.dice.up_to(spread);
            self.schedule(delay, Action::Begin(Box::new(operation)));
        }
    }

    /// Feeds are read on top of the other operations, so that they take the place of none.
    pub(super) fn read_feed(&mut self) {
        let mut operation = Operation::new(self.dice.pick(&HONEST_MEMBERS), Kind::FeedRead);
        let (shard, key) = (self.any_shard_so_far(), self.any_key("rec"));
        let through = self.world.auditor.sealed(shard);
        let first = self.world.charter().first_epoch(shard);
        if through >= first {
            let first = self.world.charter().first_epoch(self.world.charter().ancestor_of(shard));
            let epoch = Epoch(self.dice.within(first.0..=through.0));
            let from = Place { epoch, after: self.dice.chance(0.3).then_some(key) };
            let prefix = self.dice.pick(&["rec", "rec", "once", "acct", "acct/m0/"]);
            let scope = self.world.charter().scope(prefix).expect("it is valid");
            let prefix = if scope.shards.contains(&shard) { prefix } else { "rec" }.into();
            let query = FeedQuery { shard, prefix, from, through };
            operation.to_read.push(Target::Changes(Box::new(query)));
            self.begin_operation(operation);
        }
    }

    fn any_shard(&mut self) -> ShardId {
        ShardId(self.dice.index(self.plan.setup.shards.into()) as u16)
    }

    pub(super) fn any_key(&mut self, table: &str) -> Key {
        let shard = self.any_shard().0;
        format!("{table}/r{shard}/g/k{}", self.dice.within(1..=self.plan.keys)).into()
    }

    /// With those that have been added, though a client may not have heard of one, nor its time have come.
    fn any_shard_so_far(&mut self) -> ShardId {
        ShardId(self.dice.index(self.plan.traitors.len()) as u16)
    }

    fn any_group_so_far(&mut self, table: &str) -> String {
        let shard = self.any_shard_so_far();
        let group = if self.splits() { self.dice.pick(&["g", "h", "i", "j"]) } else { "g" };
        format!("{table}/{}/{group}/", self.world.charter().shard(shard).region)
    }

    fn any_key_so_far(&mut self, table: &str) -> Key {
        format!("{}k{}", self.any_group_so_far(table), self.dice.within(1..=self.plan.keys)).into()
    }

    fn any_account(&mut self, owner: MemberId) -> Key {
        if self.splits() {
            return format!("acct/m{}/a{}", owner.0, self.dice.index(4)).into();
        }
        let shard = self.any_shard();
        self.world.account(owner, shard)
    }

    fn any_range(&mut self) -> Target {
        let prefix = self.any_group_so_far("rec");
        let mut bound = |name| self.dice.chance(0.25).then(|| format!("{prefix}{name}").into());
        let range = KeyRange { after: bound("k1"), through: bound("k2"), prefix: prefix.into() };
        Target::Range { range: range.into(), limit: self.dice.pick(&[1, 100, 100]) }
    }

    pub(super) fn any_put(&mut self) -> Write {
        Write::Put(Value::from(self.dice.seed().to_be_bytes()))
    }

    fn draw_operation(&mut self) -> Operation {
        let mut operation = if self.dice.chance(self.plan.hostility) {
            let misbehaviour = self.dice.pick(&Misbehaviour::ALL);
            Operation::new(self.dice.pick(&HOSTILE_MEMBERS), Kind::Hostile(misbehaviour))
        } else {
            let kinds = [(8, Kind::Honest), (4, Kind::Reader), (1, Kind::SnapshotRead)];
            Operation::new(self.dice.pick(&HONEST_MEMBERS), self.dice.weighted(&kinds))
        };
        let account = self.any_account(HONEST_MEMBERS[0]);
        match operation.kind {
            Kind::Reader => {
                (0..self.dice.within(1..=3)).for_each(|_| self.add_read(&mut operation))
            }
            Kind::SnapshotRead => operation.to_read = vec![Target::Key(account), self.any_range()],
            _ => (0..self.dice.within(1..=3)).for_each(|_| self.add_operation(&mut operation)),
        }
        if !operation.draft.writes.is_empty() && self.dice.chance(0.4) {
            self.load(&mut operation);
        }
        if matches!(operation.kind, Kind::Hostile(_)) && self.dice.chance(0.3) {
            self.cheat(&mut operation);
        }
        operation
    }

    fn add_read(&mut self, operation: &mut Operation) {
        let popular = self.dice.pick(&HONEST_MEMBERS[..2]);
        let target = match self.dice.within(1..=8) {
            1..=4 => Target::Key(self.any_key_so_far("rec")),
            5..=7 => Target::Counter { key: self.any_account(popular), at: Timestamp::default() },
            _ => self.any_range(),
        };
        if !operation.to_read.contains(&target) {
            operation.to_read.push(target);
        }
    }

    fn add_operation(&mut self, operation: &mut Operation) {
        let (record, put) = (self.any_key_so_far("rec"), self.any_put());
        let popular = self.dice.pick(&HONEST_MEMBERS[..2]);
        let (reads, write) = match self.dice.within(1..=16) {
            1..=2 => (true, None),
            3..=6 => (true, Some(put)),
            7..=8 => (false, Some(put)),
            9 => (self.dice.chance(0.5), Some(Write::Delete)),
            10 => {
                let key = self.any_key_so_far("once");
                operation.read(&key);
                return drop(operation.draft.writes.insert(key, put));
            }
            11..=13 => {
                let amount = self.dice.pick(&[5, 5, 70]);
                operation.add(self.any_account(operation.member), -amount);
                return operation.add(self.any_account(popular), amount);
            }
            14 => return operation.read(&self.any_account(popular)),
            _ => return operation.to_read.push(self.any_range()),
        };
        if reads {
            operation.read(&record);
        }
        operation.draft.writes.extend(write.map(|write| (record, write)));
    }

    /// Adds the plan's cargo, in a group of its own.
    fn load(&mut self, operation: &mut Operation) {
        let (keys, value) = match self.plan.cargo {
            Cargo::Light => return,
            Cargo::LargeValues => (1, self.dice.bytes().repeat(LARGE_VALUE_BYTES / 32)),
            Cargo::ManyKeys => (MANY_KEYS, self.dice.bytes().to_vec()),
        };
        let write = self.dice.weighted(&[(5, Write::Put(value.into())), (1, Write::Delete)]);
        let first = self.dice.within(0..=4 * keys);
        let key = |number| Key::from(format!("rec/r0/cargo/k{number:04}"));
        operation
            .draft
            .writes
            .extend((first..first + keys).map(|number| (key(number), write.clone())));
        if self.dice.chance(0.2) {
            let range =
                KeyRange { after: Some(key(first / 2)), ..KeyRange::prefix("rec/r0/cargo/") };
            operation.to_read.push(Target::Range { range: range.into(), limit: 300 });
        }
    }

    /// Adds something that the replicas must not let commit.
    fn cheat(&mut self, operation: &mut Operation) {
        self.coverage.add(Path::Cheat);
        let (own, once, put) =
            (self.any_account(operation.member), self.any_key("once"), self.any_put());
        match self.dice.within(1..=4) {
            1 => operation.add(own, 100),
            2 => {
                operation.add(self.any_account(HONEST_MEMBERS[0]), -1_000);
                operation.add(own, 1_000);
            }
            3 => drop(operation.draft.writes.insert(once, self.dice.pick(&[put, Write::Delete]))),
            _ => {
                operation.to_read.retain(|target| *target != Target::Key(once.clone()));
                operation.draft.reads.insert(once.clone(), Version::Absent);
                operation.draft.writes.insert(once, put);
            }
        }
    }

    pub(super) fn begin_operation(&mut self, operation: Operation) {
        self.operations.push(operation);
        self.attempt(self.operations.len() - 1);
    }

    fn attempt(&mut self, index: usize) {
        let listing = self.listing_of(index);
        let operation = &mut self.operations[index];
        let hasty = ms(self.dice.pick(&[30, 500, 2_000]));
        self.world.set_deadline(operation.member, if self.plan.is_fair { PROMISED } else { hasty });
        operation.draft.scans.clear();
        operation.beginning = self.world.beginning(operation.member);
        operation.at = operation.at.max(self.world.clock_of(operation.member));
        if operation.attempt > 0 && self.world.charter().level() >= Level::THIRD {
            self.world.ask_for_priority(operation.member, index as Tag, operation.uses());
        }
        for mut target in [operation.to_read.clone(), listing].concat() {
            if let Target::Counter { at, .. } = &mut target {
                *at = operation.at;
            }
            let shard = target.shard(self.world.charter()).expect("it is valid");
            let sealed = self.world.auditor.sealed(shard) - self.dice.within(0..=1);
            let (at, breadth) = match operation.kind {
                Kind::SnapshotRead => (operation.listed_at.or(Some(sealed)), Breadth::Narrow),
                _ => (None, if operation.attempt == 0 { Breadth::Narrow } else { Breadth::Wide }),
            };
            // As a client does, once it has lost a race.
            if let (Target::Key(key), 1..) = (&target, operation.attempt)
                && operation.draft.writes.contains_key(key)
            {
                target = Target::Turn { key: key.clone(), since: operation.at };
            }
            let query = Query { target: target.clone(), at };
            let ticket = self.world.start_read_in(operation.member, index as Tag, query, breadth);
            operation.reading.push((ticket, target));
            self.tickets.insert(ticket, index);
        }
        if operation.reading.is_empty() {
            self.submit(index);
        }
    }

    fn submit(&mut self, index: usize) {
        let operation = &mut self.operations[index];
        if let Some(bill) = &operation.bill {
            operation.draft = bill.draft(operation.attempt);
        }
        let mut ts = self.world.aim(operation.member, operation.attempt);
        if operation.lists && !self.world.charter().placing_at(ts).terms().splits.is_empty() {
            self.coverage.add(Path::ListedAfterASplit);
        }
        if let Some(epoch) = operation.listed_at {
            self.world.auditor.listed(epoch, &operation.draft.scans);
        }
        match operation.kind {
            Kind::Reader => {
                let Draft { reads, scans, .. } = operation.draft.clone();
                let is_busy = |key: &&Key| operation.pauses && key.as_str().starts_with("acct/");
                let busy = Vec::from_iter(reads.keys().filter(is_busy).cloned());
                let mut check = Check::new(operation.at, reads, scans);
                if !busy.is_empty() {
                    check = check.reading(busy, &self.plan.setup.timing);
                }
                let ticket =
                    self.world.start_check_from(operation.member, check, operation.beginning);
                self.tickets.insert(ticket, index);
            }
            Kind::SnapshotRead => self.coverage.add(Path::SnapshotRead),
            Kind::FeedRead => self.coverage.add(Path::FeedRead),
            Kind::Honest => {
                let chain = self.world.chain_of(operation.member);
                if ward::is_partial(&operation.draft.scans, &chain, ts) {
                    return;
                }
                let submission =
                    operation.draft.build(&chain, operation.member, ts, self.dice.bytes());
                let Some(submission) = unless_unopened(submission) else { return };
                self.tickets.insert(self.world.start_commit(&submission), index);
            }
            Kind::Hostile(misbehaviour) => {
                let timing = self.plan.setup.timing;
                ts = match self.dice.within(1..=10) {
                    1 => ts - self.dice.up_to(2 * timing.close_after()),
                    2 => ts + self.dice.up_to(2 * timing.horizon()),
                    3 => Timestamp(ts.0.next_multiple_of(50_000)),
                    _ => ts,
                };
                let built = self.world.try_build_at(operation.member, &operation.draft, ts);
                let Some(submission) = unless_unopened(built) else { return };
                self.world.misbehave(&submission, misbehaviour);
                self.coverage.add(Path::HostileTransaction);
            }
        }
    }

    pub(super) fn continue_operation(&mut self, ticket: Ticket) {
        let Some(index) = self.tickets.remove(&ticket) else { return };
        let operation = &mut self.operations[index];
        let done = self.world.done(ticket).expect("it has finished").clone();
        // One that gives up leaves its priority to lapse.
        if matches!(done, Done::Committed { .. } | Done::Checked(Ok(_))) {
            self.world.end_priority(operation.member, index as Tag);
        }
        match done {
            Done::Read(answer) => {
                let Some(place) = operation.reading.iter().position(|(own, _)| *own == ticket)
                else {
                    return;
                };
                let (_, target) = operation.reading.swap_remove(place);
                let Ok(answer) = answer else { return operation.reading.clear() };
                operation.learn(target, answer);
                if operation.reading.is_empty() {
                    self.submit(index);
                }
            }
            Done::Checked(Ok(_)) if operation.pauses => self.coverage.add(Path::PausedCheckPassed),
            Done::Checked(Ok(cleared)) if cleared.at < operation.at => {
                self.coverage.add(Path::SealedCheckPassed)
            }
            Done::Checked(Ok(_)) => self.coverage.add(Path::CheckPassed),
            Done::Checked(Err(Doubt::Stale { newest })) => {
                self.coverage.add(Path::CheckStale);
                let has_counter =
                    operation.to_read.iter().any(|it| matches!(it, Target::Counter { .. }));
                operation.at = operation.at.max(newest.unwrap_or_default());
                operation.pauses = has_counter;
                operation.attempt += 1;
                if operation.attempt < ATTEMPTS {
                    self.attempt(index);
                }
            }
            Done::Checked(Err(Doubt::TooFew)) => {
                self.coverage.add(Path::CheckGaveWay);
                operation.kind = Kind::Honest;
                self.submit(index);
            }
            Done::Committed { fast: true, .. } => self.coverage.add(Path::FastCommit),
            Done::Committed { .. } => self.coverage.add(Path::SlowCommit),
            Done::Aborted { reason, refusal, .. } => {
                let framed = self.plan.is_fair
                    && (reason == Some(Reason::Throttled) || refusal == Some(Refusal::Throttled));
                assert!(!framed, "attackers have got honest {:?} throttled", operation.member);
                self.coverage.add(Path::Abort);
                operation.attempt += 1;
                if operation.attempt < ATTEMPTS {
                    self.attempt(index);
                }
            }
            Done::Unknown { header } => {
                let late = self.plan.is_fair;
                assert!(!late, "{:?} took over {PROMISED:?} with a quorum up", header.stamp());
                self.operations[index].unknown = Some(header);
            }
            other => unreachable!("no operation ends in {other:?}"),
        }
    }

    /// Whoever was told "unknown" can get the outcome later, for as long as it is retained.
    pub(super) fn resolve_unknowns(&mut self) {
        HONEST_MEMBERS.into_iter().for_each(|member| self.world.set_deadline(member, PROMISED));
        if self.world.charter().chain().any(|it| it.timing().retention_epochs < 1_000) {
            return;
        }
        for header in self.operations.iter().filter_map(|operation| operation.unknown.as_ref()) {
            let goal = self.dice.pick(&[Goal::Proof, Goal::Receipts]);
            let done = self.world.finish(header.author(), header, goal);
            let resolved =
                matches!(done, Done::Committed { proof: Some(_), .. } | Done::Aborted { .. });
            assert!(resolved, "the outcome of {:?} cannot be had", header.stamp());
            self.coverage.add(Path::UnknownResolved);
        }
    }

    /// No key is left locked, and no honest member is left barred for longer than abandoned parts keep their permits.
    pub(super) fn commit_afresh(&mut self) {
        let ts = self.update_every_shard(NEWCOMER).expect("nothing commits after the storm");
        let first = self.dice.pick(&HONEST_MEMBERS);
        // A slower clock is overtaken until it gets there. A client pauses between attempts, and this check does not.
        let behind = ts.since(self.world.clock_of(first));
        self.world.run_for(behind);
        self.commit_as_veteran(first);
        for veteran in HONEST_MEMBERS.into_iter().filter(|veteran| *veteran != first) {
            // The last one's clock may be ahead of this one's, which is overtaken until it gets there.
            self.world.run_for(self.world.charter().timing().horizon());
            self.commit_as_veteran(veteran);
        }
    }

    /// Reads a counter at a pause, after an add that is stamped beyond it may already have been saved.
    pub(super) fn pay_ahead_of_a_pause(&mut self) {
        let [own, counter] = [NEWCOMER, HONEST_MEMBERS[0]].map(|it| self.any_account(it));
        let check = Check { at: self.world.clock_of(NEWCOMER), ..Check::default() };
        let check = check.reading(vec![counter.clone()], &self.plan.setup.timing);
        let writes = [(own, Write::Add(-5)), (counter, Write::Add(5))].into();
        let ts = check.at + ms(1) + self.dice.up_to(ms(20));
        let payment = self.world.build_at(NEWCOMER, &Draft { writes, ..Draft::default() }, ts);
        let paying = self.world.start_commit(&payment);
        self.world.run_for(self.dice.up_to(3 * self.round_trip()));
        let reading = self.world.start_check(NEWCOMER, check);
        [paying, reading].into_iter().for_each(|ticket| drop(self.world.wait(ticket)));
        self.world.settle();
    }

    fn commit_as_veteran(&mut self, veteran: MemberId) {
        let mut result = self.update_every_shard(veteran);
        // To replicas, a member on a bad network looks just like one that stalls.
        if result == Err(Some(Reason::Throttled)) {
            self.world.run_for(QUOTA_RETURNS);
            result = self.update_every_shard(veteran);
        }
        result.expect("an honest member cannot commit after the storm");
    }

    /// Reads an account, and updates the hottest record, in every shard at once. Returns the commit's timestamp.
    fn update_every_shard(&mut self, member: MemberId) -> Result<Timestamp, Option<Reason>> {
        let mut last_reason = None;
        if self.splits() {
            self.world.inform(member);
        }
        for attempt in 0..2 * ATTEMPTS {
            let mut draft = Draft::default();
            for shard in 0..self.plan.setup.shards {
                let record = Key::from(format!("rec/r{shard}/g/k1"));
                for key in [&record, &self.world.account(HONEST_MEMBERS[0], ShardId(shard))] {
                    draft.reads.insert(key.clone(), self.world.get(member, key).version());
                }
                draft.writes.insert(record, self.any_put());
            }
            let ts = self.world.aim(member, attempt);
            let charter = self.world.charter().clone();
            for region in charter.placing_at(ts).regions().skip(self.plan.setup.shards.into()) {
                self.world.inform(member);
                draft.writes.insert(format!("rec/{region}/g/k1").into(), self.any_put());
            }
            let submission = self.world.build_at(member, &draft, ts);
            match self.world.commit(&submission) {
                Done::Committed { .. } => return Ok(ts),
                // Replicas that refused a part vote that it was abandoned. A client reports the refusal.
                Done::Aborted { refusal: Some(Refusal::Throttled), .. } => {
                    last_reason = Some(Reason::Throttled);
                }
                Done::Aborted { reason, .. } => last_reason = reason.or(last_reason),
                other => panic!("after the storm, a transaction ended in {other:?}"),
            }
        }
        Err(last_reason)
    }
}
