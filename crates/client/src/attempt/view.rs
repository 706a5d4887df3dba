//! One attempt's view of the database: what it has read and written, and how it reads more.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use ledgerline_protocol::{Charter, Entry, Key, KeyRange, Target, Timestamp, Value, Violation};
use parking_lot::{Mutex, MutexGuard};

use super::idempotency::Idempotency;
use super::member::Member;
use super::read_cache::Recalled;
use super::read_write_set::ReadWriteSet;
use super::turns::Turns;
use crate::error::{Error, Outage};
use crate::link::{RangeRead, Reading};
use crate::time::{in_time, now};

/// Which of the records that the client remembers will do in place of a read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Recall {
    Nothing,
    Trusted,
    /// For a transaction that has only waited for this client's own updates. It knows the newest
    /// version before any other client can, and a read would throw that start away.
    Everything,
}

/// What a call has read [aside](crate::Transaction::get_aside).
pub(crate) type Aside = Arc<Mutex<BTreeMap<Key, Option<Value>>>>;

pub(crate) struct View {
    pub member: Arc<Member>,
    pub idempotency: Option<Arc<Idempotency>>,
    pub turns: Turns,
    pub aside: Aside,
    pub(super) reading: Reading,
    pub(super) recall: Recall,
    pub(super) recalled: Recalled,
    /// Whether it is the first attempt of a call, which can be run again if it has guessed wrong.
    pub(super) may_guess: bool,
    /// When the call began, which is its place in any line for a record.
    pub(super) called_at: Timestamp,
    pub(super) rw_set: Mutex<ReadWriteSet>,
}

impl View {
    /// One that is no part of a call, and so is never run again.
    pub fn detached(member: Arc<Member>) -> Arc<View> {
        let (reading, recall) = (Reading::outside_call(None), Recall::Nothing);
        Arc::new(View {
            member,
            idempotency: None,
            turns: Turns::WithAllReads,
            aside: Aside::default(),
            reading,
            recall,
            recalled: Recalled::default(),
            may_guess: false,
            called_at: now(),
            rw_set: Mutex::default(),
        })
    }

    pub fn rw_set(&self) -> MutexGuard<'_, ReadWriteSet> {
        self.rw_set.lock()
    }

    /// Takes all that the attempt has done.
    pub fn end(&self) -> ReadWriteSet {
        std::mem::take(&mut *self.rw_set())
    }

    /// Has `key` read in its turn at the replicas. This client's own calls take turns here, and only the
    /// first of them there.
    pub fn expect_update(&self, key: &Key) {
        if !self.member.queues.is_busy(key) {
            self.rw_set().turns.push(key.clone());
        }
    }

    /// Has `key` pass for absent, unless this client knows better.
    pub fn expect_absent(&self, key: &Key) {
        let mut rw_set = self.rw_set();
        rw_set.expected_absent.push(key.clone());
        if self.may_guess && !rw_set.known.contains_key(key) && !self.member.cache.may_exist(key) {
            rw_set.known.insert(key.clone(), Entry::Absent);
            rw_set.guessed_absent.push(key.clone());
        }
    }

    /// Has `key` pass for the version in `entry`, unless this client knows anything of it. Says whether it does.
    pub fn presume(&self, key: Key, entry: Entry) -> bool {
        let mut rw_set = self.rw_set();
        let needs_body = |it: &Charter| it.locate(&key).is_ok_and(|it| it.compares_bodies());
        let link = &self.member.link;
        let is_unknown = self.may_guess
            && !needs_body(link.charter())
            && !needs_body(link.charter().at(link.now()))
            && self.member.cache.stamp(&key).is_none()
            && !rw_set.seen.contains_key(&key)
            && !rw_set.presumed.contains_key(&key);
        is_unknown && rw_set.presumed.insert(key, entry).is_none()
    }

    pub async fn read_range(&self, range: KeyRange, limit: usize) -> Result<RangeRead, Error> {
        self.check_time()?;
        let (found, mut pieces) =
            self.note(self.member.link.fetch_range(range, limit, &self.reading).await)?;
        let mut rw_set = self.rw_set();
        pieces.retain(|piece| !rw_set.scans.contains(piece));
        rw_set.scans.extend(pieces);
        Ok(rw_set.inherit(found, limit.max(1)))
    }

    /// What `key` held before this transaction, with its version.
    pub async fn entry(&self, key: Key) -> Result<Entry, Error> {
        if let Some(entry) = self.rw_set().find(&key) {
            return Ok(entry);
        }
        let link = &self.member.link;
        let is_admitted = self.rw_set().asked.admit(&key, link.placing());
        self.note(is_admitted.map_err(Error::from))?;
        let cache = &self.member.cache;
        let recalled = match self.recall {
            Recall::Nothing => None,
            Recall::Trusted => cache.recall(&key),
            Recall::Everything => cache.last_seen(&key),
        };
        let entry = match recalled {
            Some(entry) => {
                self.rw_set().recalled.push(key.clone());
                self.recalled.lock().push(key.clone());
                entry
            }
            None => {
                let known = cache.stamp(&key);
                self.check_time()?;
                let entry = self.note(link.read_key(self.target(&key), &self.reading).await)?;
                // An answer that our own write has overtaken does not show the cache to be stale.
                if cache.stamp(&key) == known {
                    cache.confirm(&key, &entry);
                }
                entry
            }
        };
        Ok(self.rw_set().see(key, entry))
    }

    /// Reads a record that the attempt may want. If that fails, so will the attempt's own read.
    pub(super) async fn prefetch(&self, key: &Key) {
        if let Ok(entry) = self.member.link.read_key(self.target(key), &self.reading).await {
            self.rw_set().known.insert(key.clone(), entry);
        }
    }

    /// Reads a committed version of a record, which does not become part of the transaction.
    pub async fn peek(&self, key: Key) -> Result<Entry, Error> {
        self.note(self.member.link.read_entry(key, &self.reading).await)
    }

    /// The same from all replicas, so that two which are behind cannot hide a newer version.
    pub async fn peek_widely(&self, key: Key) -> Result<Entry, Error> {
        self.note(self.member.link.read_entry(key, &self.widely()).await)
    }

    /// The same of a page of a range.
    pub async fn peek_range(&self, range: KeyRange) -> Result<RangeRead, Error> {
        Ok(self.note(self.member.link.fetch_range(range, usize::MAX, &self.widely()).await)?.0)
    }

    fn widely(&self) -> Reading {
        Reading { breadth: ledgerline_commit::Breadth::Wide, ..self.reading.clone() }
    }

    fn target(&self, key: &Key) -> Target {
        let link = &self.member.link;
        if self.rw_set().turns.contains(key) && link.expect_counter(key, false).is_ok() {
            Target::Turn { key: key.clone(), since: link.clock.offset().to_theirs(self.called_at) }
        } else {
            link.target(key.clone(), &self.reading)
        }
    }

    /// Waits for no longer than a read may take.
    pub async fn in_time<T>(&self, wait: impl Future<Output = T>) -> Result<T, Error> {
        let waited = tokio::time::timeout(self.reading.deadline.since(now()), wait).await;
        self.note(waited.or(Err(Outage::Late.into())))
    }

    fn check_time(&self) -> Result<(), Error> {
        self.note(in_time(self.reading.deadline).or(Err(Outage::Late.into())))
    }

    /// Adds to an attempt that has ended whatever else the tables' rules need it to have read.
    pub async fn consult(&self, rw_set: &mut ReadWriteSet) {
        let (link, mut asked) = (&self.member.link, BTreeSet::new());
        while rw_set.failed_write.is_none() {
            let mut unread =
                rw_set.as_it_ran(link.now()).unread(link.charter(), link.member, link.now());
            // An account's round is chosen last, in `credit.rs`.
            let is_listed = |key: &Key| link.charter().locate(key).is_ok_and(|it| !it.is_derived());
            unread.retain(|key| is_listed(key) && asked.insert(key.clone()));
            if unread.is_empty() {
                return;
            }
            std::mem::swap(rw_set, &mut self.rw_set());
            let read = async |key| match self.entry(key).await {
                // If it may not read that, it most likely may not write this: the better error. The rest are still
                // read, since one that could have been read, and was not, has the call run again.
                Err(Error::Denied(Violation::MayNotRead)) => Ok(()),
                read => read.map(drop),
            };
            let read = try_join_all(unread.into_iter().map(read)).await;
            std::mem::swap(rw_set, &mut self.rw_set());
            rw_set.failed_write = rw_set.failed_write.take().or(read.err());
        }
    }

    fn note<T>(&self, read: Result<T, Error>) -> Result<T, Error> {
        read.inspect_err(|error| {
            self.note_denial(error);
            self.rw_set().failed_read = Some(error.clone());
        })
    }

    /// The closure may wrap the `error` of a read in one of its own.
    pub fn note_denial(&self, error: &Error) {
        self.rw_set().was_denied |= error.may_be_amended();
    }

    /// Comes before a read that the caller has asked for.
    pub fn require_kind(&self, key: &Key, counter: bool) -> Result<(), Error> {
        let fits = self.member.link.require_kind(key, counter);
        fits.inspect_err(|error| self.note_denial(error))
    }
}
