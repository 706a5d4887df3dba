//! Where transactions that only read fall among the writers, on two keys in two shards.
//!
//! A shard is one table of locks here. [`verdicts`](crate::verdicts) shows that its replicas act as
//! one: 4 yes votes share an honest replica with any other 4, and with any 4 clearances, and that one
//! put the two in order. An abort changes nothing that anyone sees, so a transaction that is refused
//! just never ends.

mod history;

use crate::Model;

const KEYS: usize = 2;
const MOST_WRITERS: usize = 3;
const MOST_READERS: usize = 2;

#[derive(Clone, Copy, Debug)]
pub struct Rules {
    /// A check refuses writes that come later, but are stamped before its time.
    pub checks_leave_marks: bool,
    pub checks_heed_locks: bool,
    /// A reader that found one of several keys absent checks them all a second time.
    pub absences_are_checked_twice: bool,
    /// A check may read a counter itself, at a moment when no add to it is undecided. The pause that
    /// brings that moment about only delays votes, which any run here may do.
    pub checks_read_counters: bool,
    /// If it involves both shards, it then has to pass a second time.
    pub such_checks_are_repeated: bool,
    /// A reader may take sealed records as it finds them, with no mark, only if they were sealed
    /// before it began.
    pub seals_precede_the_reader: bool,
    /// A mistake: a counter may be read as of a time, whatever adds are stamped after it. That time
    /// is after every add that the shard had voted for when the reader asked.
    pub counters_are_read_at_a_time: bool,
    /// A mistake: records may be read as of a time too.
    pub records_are_read_at_a_time: bool,
    /// A remedy that fails: an add is refused once a later one has been voted for.
    pub adds_are_voted_in_order: bool,
    /// Basil's rule: a transaction that votes leaves only a mark on what it reads, and no lock.
    pub voted_reads_only_mark: bool,
}

impl Rules {
    pub const BUILT: Rules = Rules {
        checks_leave_marks: true,
        checks_heed_locks: true,
        absences_are_checked_twice: true,
        checks_read_counters: true,
        such_checks_are_repeated: true,
        seals_precede_the_reader: true,
        counters_are_read_at_a_time: false,
        records_are_read_at_a_time: false,
        adds_are_voted_in_order: false,
        voted_reads_only_mark: false,
    };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    Skip,
    Read,
    Put,
    Delete,
    Add,
}

#[derive(Clone, Debug)]
pub struct Ordering {
    pub rules: Rules,
    /// What each transaction that votes does to each key, in the order of their stamps.
    pub writers: Vec<[Op; KEYS]>,
    /// Which keys each reader reads.
    pub readers: Vec<[bool; KEYS]>,
    /// Whether no one picks a time before the stamp of a transaction that has already ended.
    pub clocks_agree: bool,
    /// Whether times are sealed, so that readers can make use of that.
    pub seals: bool,
}

/// Some of the transactions, a bit for each: the writers, and then the readers.
type Set = u8;

/// What a key holds: a record's writer, or a counter's adds. Empty if it is absent.
type Value = Set;

fn only(transaction: usize) -> Set {
    1 << transaction
}

/// The writers before a time. A time is a number of writers.
fn before(time: u8) -> Set {
    (1 << time) - 1
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Shard {
    voted: Set,
    applied: Set,
    mark: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Transaction {
    /// Those that had ended when it began.
    follows: Option<Set>,
    seen: [Option<Value>; KEYS],
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Reader {
    time: u8,
    /// The keys on which it may ignore writes after its time.
    pinned: [bool; KEYS],
    /// The counters that it leaves to its checks to read.
    open: [bool; KEYS],
    checks: [u8; KEYS],
    /// What was sealed when it began, and whether it has relied on a seal.
    sealed: u8,
    glances: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    shards: [Shard; KEYS],
    transactions: [Transaction; MOST_WRITERS + MOST_READERS],
    readers: [Reader; MOST_READERS],
    ended: Set,
    sealed: u8,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Vote { writer: usize, key: usize },
    Commit { writer: usize },
    Apply { writer: usize, key: usize },
    Seal,
    Glance { reader: usize, key: usize },
    Begin { reader: usize, time: u8 },
    Pin { reader: usize, key: usize },
    Leave { reader: usize, key: usize },
    Fetch { reader: usize, values: [Option<Value>; KEYS] },
    Check { reader: usize, key: usize },
}

impl Ordering {
    fn those(&self, key: usize, test: impl Fn(Op) -> bool) -> Set {
        (0..self.writers.len()).filter(|it| test(self.writers[*it][key])).map(only).sum()
    }

    fn changers(&self, key: usize) -> Set {
        self.those(key, |op| !matches!(op, Op::Skip | Op::Read))
    }

    fn is_counter(&self, key: usize) -> bool {
        self.those(key, |op| op == Op::Add) != 0
    }

    /// What a key holds after some writers.
    fn value(&self, key: usize, writers: Set) -> Value {
        let changers = writers & self.changers(key);
        match changers.checked_ilog2().map(|last| last as usize) {
            Some(last) if self.writers[last][key] == Op::Put => only(last),
            _ if self.is_counter(key) => changers,
            _ => 0,
        }
    }

    fn may_vote(&self, shard: Shard, writer: usize, key: usize) -> bool {
        let op = self.writers[writer][key];
        let rivals = self.those(key, |theirs| match (op, theirs) {
            (_, Op::Skip) | (Op::Read, Op::Read) | (Op::Add, Op::Add) => false,
            (_, Op::Read) => !self.rules.voted_reads_only_mark,
            _ => true,
        });
        let later = !before(writer as u8);
        let is_unordered = self.rules.adds_are_voted_in_order && op == Op::Add;
        rivals & shard.voted & (later | !shard.applied) == 0
            && (op == Op::Read || writer as u8 >= shard.mark)
            && !(is_unordered && shard.voted & later != 0)
    }

    fn writer_steps(&self, state: &State, writer: usize, steps: &mut Vec<Step>) {
        let keys = || (0..KEYS).filter(|key| self.writers[writer][*key] != Op::Skip);
        let lacks = |set: Set| set & only(writer) == 0;
        let may_run = (state.transactions[writer].follows.is_some()
            || writer as u8 >= self.earliest_time(state))
            && writer as u8 >= state.sealed;
        for key in keys().filter(|_| may_run) {
            let shard = state.shards[key];
            if lacks(shard.voted) && self.may_vote(shard, writer, key) {
                steps.push(Step::Vote { writer, key });
            }
            if !lacks(state.ended) && lacks(shard.applied) {
                steps.push(Step::Apply { writer, key });
            }
        }
        if lacks(state.ended) && !keys().any(|key| lacks(state.shards[key].voted)) {
            steps.push(Step::Commit { writer });
        }
    }

    /// The earliest time that whoever begins now may pick.
    fn earliest_time(&self, state: &State) -> u8 {
        let last_ended = (state.ended & before(MOST_WRITERS as u8)).checked_ilog2();
        last_ended.filter(|_| self.clocks_agree).map_or(0, |last| last as u8 + 1)
    }

    fn may_pin(&self, shard: Shard, key: usize, time: u8) -> bool {
        let is_allowed = match self.is_counter(key) {
            true => self.rules.counters_are_read_at_a_time,
            false => self.rules.records_are_read_at_a_time,
        };
        let newer = shard.voted & self.changers(key) & !before(time);
        is_allowed && newer == 0
    }

    /// Two replicas may vouch for any value that was ever committed, or a cache may hold it.
    fn fetchable(&self, state: &State, reader: usize, key: usize) -> Vec<Option<Value>> {
        if !self.readers[reader][key] {
            return vec![None];
        }
        if state.readers[reader].open[key] {
            return vec![Some(0)];
        }
        let known = state.ended & before(state.readers[reader].time);
        let subsets = (0..=known).filter(|subset| subset & !known == 0);
        let mut values: Vec<_> = subsets.map(|subset| Some(self.value(key, subset))).collect();
        values.sort_unstable();
        values.dedup();
        values
    }

    fn is_clear(&self, shard: Shard, reader: Reader, key: usize, seen: Value) -> bool {
        let heeded = self.changers(key) & if reader.pinned[key] { before(reader.time) } else { !0 };
        let locks = if self.rules.checks_heed_locks { shard.voted & !shard.applied } else { 0 };
        if seen != 0 && !self.is_counter(key) {
            // A shard need not have caught up with a record, so long as it has nothing newer.
            return (locks | shard.applied) & heeded < 2 * seen;
        }
        (locks | shard.applied & !before(reader.time)) & heeded == 0
            && (reader.open[key] || self.value(key, shard.applied & heeded) == seen)
    }

    fn rounds(&self, reader: Reader, seen: [Option<Value>; KEYS]) -> u8 {
        let is_absent = |key| seen[key] == Some(0) && !self.is_counter(key);
        let is_doubtful = (0..KEYS).any(is_absent) && self.rules.absences_are_checked_twice
            || reader.open.contains(&true) && self.rules.such_checks_are_repeated;
        1 + u8::from(is_doubtful && seen.iter().flatten().count() > 1)
    }

    /// The round of checks that a reader is in. Each must be complete before the next begins.
    fn round(&self, state: &State, reader: usize) -> u8 {
        let keys = (0..KEYS).filter(|key| self.readers[reader][*key]);
        keys.map(|key| state.readers[reader].checks[key]).min().unwrap_or_default()
    }

    /// Whether a key has no write prepared, and holds a record that is sealed.
    fn may_glance(&self, state: &State, reader: Reader, key: usize) -> bool {
        let (shard, value) = (state.shards[key], self.value(key, state.shards[key].applied));
        let sealed = if self.rules.seals_precede_the_reader { reader.sealed } else { state.sealed };
        shard.voted & !shard.applied & self.changers(key) == 0
            && !self.is_counter(key)
            && value & before(sealed) != 0
    }

    fn may_seal(&self, state: &State) -> bool {
        let is_settled = |it: &Shard| it.voted & !it.applied & before(state.sealed + 1) == 0;
        self.seals
            && usize::from(state.sealed) < self.writers.len()
            && state.shards.iter().all(is_settled)
    }

    fn reader_steps(&self, state: &State, reader: usize, steps: &mut Vec<Step>) {
        let (it, Transaction { follows, seen }) =
            (state.readers[reader], state.transactions[MOST_WRITERS + reader]);
        let keys = (0..KEYS).filter(|key| self.readers[reader][*key]);
        if follows.is_none() {
            let times = self.earliest_time(state)..=self.writers.len() as u8;
            steps.extend(times.map(|time| Step::Begin { reader, time }));
            return;
        }
        if it.glances || seen == [None; KEYS] {
            let may_glance = |key: &usize| seen[*key].is_none() && self.may_glance(state, it, *key);
            steps.extend(keys.clone().filter(may_glance).map(|key| Step::Glance { reader, key }));
        }
        if seen == [None; KEYS] {
            let may_pin =
                |key: &usize| !it.pinned[*key] && self.may_pin(state.shards[*key], *key, it.time);
            steps.extend(keys.clone().filter(may_pin).map(|key| Step::Pin { reader, key }));
            let may_leave = |key: &usize| self.rules.checks_read_counters && self.is_counter(*key);
            steps.extend(keys.filter(may_leave).map(|key| Step::Leave { reader, key }));
            for x in self.fetchable(state, reader, 0) {
                let ys = self.fetchable(state, reader, 1).into_iter();
                steps.extend(ys.map(|y| Step::Fetch { reader, values: [x, y] }));
            }
        } else if !it.glances && state.ended & only(MOST_WRITERS + reader) == 0 {
            let passes = |key: &usize| {
                it.checks[*key] == self.round(state, reader)
                    && seen[*key]
                        .is_some_and(|seen| self.is_clear(state.shards[*key], it, *key, seen))
            };
            steps.extend(keys.filter(passes).map(|key| Step::Check { reader, key }));
        }
    }

    fn after(&self, state: &State, step: Step) -> State {
        let mut next = state.clone();
        match step {
            Step::Vote { writer, key } => {
                let (shard, transaction) = (&mut next.shards[key], &mut next.transactions[writer]);
                transaction.follows.get_or_insert(state.ended);
                shard.voted |= only(writer);
                if self.writers[writer][key] == Op::Read {
                    transaction.seen[key] = Some(self.value(key, shard.applied));
                    if self.rules.voted_reads_only_mark {
                        shard.mark = shard.mark.max(writer as u8);
                    }
                }
            }
            Step::Commit { writer } => next.ended |= only(writer),
            Step::Apply { writer, key } => next.shards[key].applied |= only(writer),
            Step::Begin { reader, time } => {
                next.transactions[MOST_WRITERS + reader].follows = Some(state.ended);
                (next.readers[reader].time, next.readers[reader].sealed) = (time, state.sealed);
            }
            Step::Seal => next.sealed += 1,
            Step::Glance { reader, key } => {
                next.readers[reader].glances = true;
                let seen = &mut next.transactions[MOST_WRITERS + reader].seen;
                seen[key] = Some(self.value(key, state.shards[key].applied));
                if seen.map(|it| it.is_some()) == self.readers[reader] {
                    next.ended |= only(MOST_WRITERS + reader);
                }
            }
            Step::Pin { reader, key } => next.readers[reader].pinned[key] = true,
            Step::Leave { reader, key } => next.readers[reader].open[key] = true,
            Step::Fetch { reader, values } => {
                next.transactions[MOST_WRITERS + reader].seen = values
            }
            Step::Check { reader, key } => {
                next.readers[reader].checks[key] += 1;
                if self.rules.checks_leave_marks {
                    next.shards[key].mark = state.shards[key].mark.max(state.readers[reader].time);
                }
                let seen = &mut next.transactions[MOST_WRITERS + reader].seen;
                if state.readers[reader].open[key] {
                    seen[key] = Some(self.value(key, state.shards[key].applied));
                }
                let rounds = self.rounds(state.readers[reader], *seen);
                if self.round(&next, reader) == rounds {
                    next.ended |= only(MOST_WRITERS + reader);
                }
            }
        }
        next
    }
}

impl Model for Ordering {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State) -> Vec<(Step, State)> {
        let mut steps = Vec::from_iter(self.may_seal(state).then_some(Step::Seal));
        (0..self.writers.len()).for_each(|writer| self.writer_steps(state, writer, &mut steps));
        (0..self.readers.len()).for_each(|reader| self.reader_steps(state, reader, &mut steps));
        steps.into_iter().map(|step| (step, self.after(state, step))).collect()
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        history::History { model: self, state }.anomaly()
    }
}
