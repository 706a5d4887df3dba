//! Checking what the members saw against what they were promised.
//!
//! Stamp order is a valid serial order, so each key can be checked by itself: replay its committed
//! writes in that order, and compare with every read of it and with what it holds in the end.

mod batches;
mod books;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::thread;

use foldhash::HashSet;
use foldhash::fast::FixedState;
use ledgerline_protocol::{Charter, Key, Kind, Stamp};

use self::batches::check_batches;
use crate::facts::{Change, Facts, Fingerprint, Held, Reading};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Breach {
    #[error("the balances in `{table}` add up to {total}, not 0")]
    Money { table: String, total: i128 },
    #[error("{key} holds {found}, but what was saved adds up to {expected}")]
    Balance { key: Key, expected: i128, found: i128 },
    #[error("{0} was created twice (if it is a payment, the claim was paid twice)")]
    CreatedTwice(Key),
    #[error("{0} does not hold the last write that was saved")]
    Lost(Key),
    #[error("{0} was read with a value that no committed transaction wrote")]
    Uncommitted(Key),
    #[error("a committed transaction read {0} as other than it was at that point in the order")]
    OutOfOrder(Key),
    #[error("{0} was written, and was not read back")]
    Unread(Key),
    #[error("a call read {0} as other than the calls before it in its batch had left it")]
    OutOfTurn(Key),
    #[error("a batch did not commit what its calls had left in {0}")]
    LeftOut(Key),
    #[error("{key} fell to {balance}, which is past its credit limit")]
    Overdrawn { key: Key, balance: i128 },
    #[error("an index does not list {0} exactly once, at its stage")]
    Index(Key),
    #[error("{key} moved by {moved}, but the records of payments come to {recorded}")]
    Unrecorded { key: Key, moved: i128, recorded: i128 },
}

/// Sorting the events takes more memory than the facts do, so it is done for a share of the keys at a time.
const ROUNDS: u64 = 16;

/// Something that happened to one key.
#[derive(Clone, Copy)]
enum Event<'a> {
    Inherited(&'a Held),
    Read(&'a Stamp, &'a Held),
    Write(&'a Stamp, &'a Change),
    StrayRead(&'a Held),
    Final(&'a Held),
}

impl<'a> Event<'a> {
    /// A transaction's read comes before its own write.
    fn order(self) -> (u8, Option<&'a Stamp>, bool) {
        match self {
            Event::Inherited(_) => (0, None, false),
            Event::Read(stamp, _) => (1, Some(stamp), false),
            Event::Write(stamp, _) => (1, Some(stamp), true),
            Event::StrayRead(_) | Event::Final(_) => (2, None, false),
        }
    }
}

fn events(facts: &Facts) -> impl Iterator<Item = (&Key, Event<'_>)> {
    fn all<'a>(
        readings: &'a [Reading],
        event: impl Fn(&'a Held) -> Event<'a>,
    ) -> impl Iterator<Item = (&'a Key, Event<'a>)> {
        readings.iter().map(move |reading| (&reading.key, event(&reading.held)))
    }
    let committed = facts.commits.iter().flat_map(|commit| {
        let stamp = &commit.stamp;
        let writes = commit.writes.iter().map(|(key, change)| (key, Event::Write(stamp, change)));
        all(&commit.reads, |held| Event::Read(stamp, held)).chain(writes)
    });
    all(&facts.inherited, Event::Inherited)
        .chain(committed)
        .chain(all(&facts.stray_reads, Event::StrayRead))
        .chain(all(&facts.finals, Event::Final))
}

/// Every breach that the generators' facts show. It takes a thread for each generator.
pub(crate) fn audit(charter: &Charter, facts: &[Facts]) -> Vec<Breach> {
    let books = in_parallel([books::check_indexes, books::check_transfers].into_iter(), |check| {
        check(facts)
    });
    check_history(charter, facts).into_iter().chain(books.into_iter().flatten()).collect()
}

fn check_history(charter: &Charter, facts: &[Facts]) -> Vec<Breach> {
    let by_key = (0..ROUNDS).flat_map(|round| check_keys(charter, facts, round));
    let by_batch = in_parallel(facts.iter(), check_batches).into_iter().flatten();
    check_money(charter, facts).chain(by_key).chain(by_batch).collect()
}

/// Checks the keys whose hashes fall in this round.
fn check_keys(charter: &Charter, facts: &[Facts], round: u64) -> Vec<Breach> {
    let piles = facts.len();
    let dealt = in_parallel(facts.iter(), |facts| {
        let mut dealt = vec![Vec::new(); piles];
        for (key, event) in events(facts) {
            let hash = FixedState::default().hash_one(key);
            if hash % ROUNDS == round {
                dealt[(hash / ROUNDS) as usize % piles].push((hash, key, event));
            }
        }
        dealt
    });
    let breaches = in_parallel(0..piles, |pile| {
        let mut events: Vec<_> = dealt.iter().flat_map(|dealt| &dealt[pile]).copied().collect();
        events.sort_unstable_by(|a, b| {
            (a.0, a.1).cmp(&(b.0, b.1)).then_with(|| a.2.order().cmp(&b.2.order()))
        });
        let keys = events.chunk_by(|a, b| a.1 == b.1);
        let check = |events: &[(u64, &Key, Event)]| {
            check_key(charter, events[0].1, events.iter().map(|(_, _, event)| *event)).err()
        };
        keys.filter_map(check).collect::<Vec<_>>()
    });
    breaches.into_iter().flatten().collect()
}

pub(crate) fn in_parallel<I: Send, O: Send>(
    inputs: impl Iterator<Item = I>,
    work: impl Fn(I) -> O + Sync,
) -> Vec<O> {
    thread::scope(|scope| {
        let threads: Vec<_> = inputs.map(|input| scope.spawn(|| work(input))).collect();
        let join = |thread: thread::ScopedJoinHandle<O>| {
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        };
        threads.into_iter().map(join).collect()
    })
}

fn kind(charter: &Charter, key: &Key) -> Option<Kind> {
    charter.locate(key).ok().map(|location| location.kind())
}

fn is_overdrawn(charter: &Charter, key: &Key, balance: i128) -> bool {
    let line = charter.locate(key).ok().and_then(|location| location.credit_line(charter));
    line.is_some_and(|line| balance < -line.limit)
}

/// Adds up the final balances alone, so that it relies on no one's account of what was saved.
fn check_money(charter: &Charter, facts: &[Facts]) -> impl Iterator<Item = Breach> {
    let mut totals = BTreeMap::<&str, i128>::new();
    let mut counted = HashSet::default();
    for Reading { key, held } in facts.iter().flat_map(|facts| &facts.finals) {
        if let Held::Counter(balance) = held
            && kind(charter, key) == Some(Kind::ZeroSum)
            && counted.insert(key)
        {
            let table = key.as_str().split('/').next().unwrap_or_default();
            *totals.entry(table).or_default() += balance;
        }
    }
    let unbalanced = totals.into_iter().filter(|(_, total)| *total != 0);
    unbalanced.map(|(table, total)| Breach::Money { table: table.into(), total })
}

/// One key's state in the replay.
#[derive(Default)]
struct Replay {
    contents: Option<Fingerprint>,
    total: i128,
    ever_held: HashSet<Fingerprint>,
}

impl Replay {
    fn apply(&mut self, change: Change) {
        match change {
            Change::Put(contents) => self.ever_held.extend(self.contents.replace(contents)),
            Change::Delete => self.ever_held.extend(self.contents.take()),
            Change::Add(amount) => self.total += i128::from(amount),
        }
    }

    fn holds(&self, held: Held) -> bool {
        match held {
            Held::Absent => self.contents.is_none() && self.total == 0,
            Held::Record { contents, .. } => self.contents == Some(contents),
            Held::Counter(total) => self.total == total,
        }
    }

    /// A counter that is read on the way to an abort may hold any subset of its adds.
    fn may_have_held(&self, held: Held) -> bool {
        let Held::Record { contents, .. } = held else { return true };
        self.holds(held) || self.ever_held.contains(&contents)
    }
}

/// Stops at a key's first breach, since later ones mostly follow from it.
fn check_key<'a>(
    charter: &Charter,
    key: &Key,
    events: impl Iterator<Item = Event<'a>>,
) -> Result<(), Breach> {
    let require = |holds: bool, breach: fn(Key) -> Breach| match holds {
        true => Ok(()),
        false => Err(breach(key.clone())),
    };
    let mut replay = Replay::default();
    let mut unread = false;
    for event in events {
        match event {
            Event::Inherited(Held::Absent) => {}
            Event::Inherited(Held::Record { contents, .. }) => replay.contents = Some(*contents),
            Event::Inherited(Held::Counter(total)) => replay.total = *total,
            Event::Write(_, change) => {
                let again =
                    replay.contents.is_some() && kind(charter, key) == Some(Kind::WriteOnce);
                require(!again, Breach::CreatedTwice)?;
                replay.apply(*change);
                if matches!(change, Change::Add(..0)) && is_overdrawn(charter, key, replay.total) {
                    return Err(Breach::Overdrawn { key: key.clone(), balance: replay.total });
                }
                unread = true;
            }
            Event::Read(_, held) => {
                require(replay.may_have_held(*held), Breach::Uncommitted)?;
                require(replay.holds(*held), Breach::OutOfOrder)?;
            }
            Event::StrayRead(held) => require(replay.may_have_held(*held), Breach::Uncommitted)?,
            Event::Final(&Held::Counter(found)) if found != replay.total => {
                return Err(Breach::Balance { key: key.clone(), expected: replay.total, found });
            }
            Event::Final(held) => {
                require(replay.may_have_held(*held), Breach::Uncommitted)?;
                require(replay.holds(*held), Breach::Lost)?;
                unread = false;
            }
        }
    }
    require(!unread, Breach::Unread)
}
