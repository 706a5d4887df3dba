//! Running a closure as a transaction, again and again until it is saved or certainly cannot be.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::future::join_all;
use ledgerline_commit::{Breadth, Done, Session};
use ledgerline_protocol::{
    Draft, Entry, Hasher, IDEMPOTENCY_TABLE, Key, Proof, Reason, Submission, Timestamp, Verified,
    Version, Violation, Write, limits,
};

use crate::admission::Pass;
use crate::client::TIMEOUT;
use crate::driver::{Lane, now};
use crate::queues::Place;
use crate::setback::{Setback, Source};
use crate::transaction::{Footprint, Reading, Recall};
use crate::{Client, Error, Outage, Transaction};

/// In shares of the timeout: until when attempts are sent, and until when the last one's outcome is
/// waited for. What is left lets the caller hear of it in time, even if its thread is busy redialling.
const SENDING_SHARE: f64 = 0.85;
const WAITING_SHARE: f64 = 0.95;

/// Until when one that the replicas have aborted is retried. A contested attempt can wait long.
const CONTESTING_SHARE: f64 = 0.6;

/// A larger part may not fit in a frame, and then no replica would get the chance to deny it.
const SENDABLE_BYTES: usize = limits::PART_BYTES.midpoint(limits::FRAME_BYTES);

/// The pause before a retry is random, up to a bound that doubles from the first to the last.
const BACK_OFF_FIRST: Duration = Duration::from_millis(2);
const BACK_OFF_LAST: Duration = Duration::from_millis(500);

/// An outage does not end as soon as a conflict does.
const OUTAGE_PAUSE: Duration = Duration::from_millis(50);

/// How to run one transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Options {
    /// Of all of a member's transactions with the same key, at most one is ever saved, whichever
    /// clients run them and however they crash. The others end in [`Error::AlreadySaved`].
    pub idempotency_key: Option<Vec<u8>>,
    /// By when it ends. So that the outcome is seldom unknown, nothing is sent in the last 15%,
    /// or after a conflict in the last 40%.
    pub timeout: Duration,
    /// Sends even a transaction that breaks the rules, to show that the replicas enforce them.
    pub skip_local_checks: bool,
}

impl Default for Options {
    fn default() -> Options {
        Options { idempotency_key: None, timeout: TIMEOUT, skip_local_checks: false }
    }
}

impl Options {
    pub fn idempotent(key: impl Into<Vec<u8>>) -> Options {
        Options { idempotency_key: Some(key.into()), ..Options::default() }
    }
}

/// A transaction that is committed for good.
#[derive(Clone, Debug)]
pub struct Saved<T> {
    /// What the closure returned.
    pub value: T,
    pub proof: Verified<Proof>,
    /// The header and the parts, which show beside the proof what was written.
    pub submission: Submission,
    /// How many times the closure ran.
    pub attempts: u32,
    /// Whether the votes alone decided it, in one round trip.
    pub fast: bool,
}

impl Client {
    /// Runs `work` as a strictly serializable transaction, and returns once it is saved.
    ///
    /// After a conflict or a passing outage, `work` is run again, so it should have no effects but
    /// through its [`Transaction`]. It is never run again while an earlier attempt might commit.
    ///
    /// If `work` fails or breaks a rule, nothing is written. The error is returned once the replicas
    /// have confirmed what it read, so that no error rests on a state that never was.
    ///
    /// While the replicas are overloaded it may have to wait its turn, and ends in
    /// [`Outage::Overloaded`] if that does not come soon.
    ///
    /// Dropping the future abandons the transaction, unless it has been sent: then it is taken to
    /// its outcome in the background.
    pub async fn transact<T, E, Work>(
        &self,
        work: impl FnMut(Transaction) -> Work,
    ) -> Result<Saved<T>, E>
    where
        Work: Future<Output = Result<T, E>>,
        E: From<Error>,
    {
        self.transact_with(Options::default(), work).await
    }

    /// Like [`transact`](Self::transact), with an idempotency key or another timeout.
    pub async fn transact_with<T, E, Work>(
        &self,
        options: Options,
        mut work: impl FnMut(Transaction) -> Work,
    ) -> Result<Saved<T>, E>
    where
        Work: Future<Output = Result<T, E>>,
        E: From<Error>,
    {
        let mut run = Run::new(self, &options);
        loop {
            let pass = run.enter().await?;
            let transaction = run.begin();
            let result = work(transaction.clone()).await;
            let footprint = std::mem::take(&mut *transaction.footprint());
            let setback = match (result, footprint.failed_write.clone()) {
                (Ok(value), None) => match run.save(&footprint).await {
                    Ok(saved) => return Ok(saved.with(value, run.attempts)),
                    Err(denial @ Setback { error: Error::Denied(_), .. }) => {
                        run.confirm(&footprint).await.err().unwrap_or(denial)
                    }
                    Err(setback) => setback,
                },
                (result, failed_write) => match run.confirm(&footprint).await {
                    Ok(()) => {
                        let error = failed_write.map(E::from).or(result.err());
                        return Err(error.expect("the closure or a write has failed"));
                    }
                    Err(setback) => setback,
                },
            };
            drop(pass);
            run.recover(setback, &footprint).await?;
        }
    }

    /// Runs `work` once, and builds the transaction without checking or sending it. Its timestamp
    /// is the present, so it must be [submitted](Self::submit) within a couple of seconds.
    pub async fn draft<T, E, Work>(
        &self,
        work: impl FnOnce(Transaction) -> Work,
    ) -> Result<(T, Submission), E>
    where
        Work: Future<Output = Result<T, E>>,
        E: From<Error>,
    {
        let transaction = Transaction::new(self.clone(), Reading::within(TIMEOUT, Breadth::Narrow));
        let value = work(transaction.clone()).await?;
        let footprint = std::mem::take(&mut *transaction.footprint());
        if let Some(error) = footprint.failed_write {
            return Err(error.into());
        }
        let (client, draft) = (self.clone(), footprint.draft());
        let build = move |session: &Session, now| client.build(&draft, session.aim(now, 0));
        Ok((value, self.driver().inspect(build).await??))
    }

    /// Sends a [drafted](Self::draft) transaction, with no retry.
    pub async fn submit(&self, submission: Submission) -> Result<Saved<()>, Error> {
        let sent = self.send(Lane::Ordinary, now() + TIMEOUT, |_, _| Ok(submission)).await;
        sent.map(|(saved, _)| saved).map_err(|setback| setback.error)
    }

    fn build(&self, draft: &Draft, aim: Timestamp) -> Result<Submission, Error> {
        // A writer's clock may be ahead of ours, and a transaction must come after what it read.
        let just_after = |version: &Version| match version {
            Version::Written(stamp) => Some(stamp.ts + Duration::from_micros(1)),
            Version::Absent | Version::Adds(_) => None,
        };
        let ts = draft.reads.values().filter_map(just_after).fold(aim, Timestamp::max);
        Ok(draft.build(self.charter(), self.member(), ts, rand::random())?)
    }

    /// Has the driver `build` a transaction at the last moment, so that its timestamp is fresh.
    /// Says also how long it took, unless something other than the load held it up.
    async fn send(
        &self,
        lane: Lane,
        deadline: Timestamp,
        build: impl FnOnce(&Session, Timestamp) -> Result<Submission, Error> + Send + 'static,
    ) -> Result<(Saved<()>, Option<Duration>), Setback> {
        let sent_at = Instant::now();
        let start = move |session: &mut Session, now| {
            let submission = build(session, now)?;
            let lost = submission.header.shards().find(|shard| !session.reachable(*shard, now));
            match lost {
                Some(shard) => Err(Outage::NoQuorum(shard).into()),
                None => Ok((session.commit(submission.clone(), deadline), submission)),
            }
        };
        let (done, submission) = self.driver_for(lane).await.run(start).await?;
        match done {
            Ok(Done::Committed { proof: Some(proof), fast, held_up }) => {
                let saved = Saved { value: (), proof, submission, attempts: 1, fast };
                Ok((saved, (!held_up).then(|| sent_at.elapsed())))
            }
            Ok(Done::Aborted { reason, refusal }) => Err(Setback::aborted(reason, refusal)),
            _ => {
                let header = submission.header.clone();
                Err(Error::Unknown { header, submission: Some(submission) }.into())
            }
        }
    }
}

impl Saved<()> {
    fn with<T>(self, value: T, attempts: u32) -> Saved<T> {
        Saved { value, attempts, proof: self.proof, submission: self.submission, fast: self.fast }
    }
}

/// What the attempts at one transaction have in common.
struct Run<'a> {
    client: &'a Client,
    /// For reading and sending, and for the outcome of what was sent.
    deadline: Timestamp,
    last_deadline: Timestamp,
    /// What `deadline` is at first and after an outage, and what it is after a conflict.
    sending_deadline: Timestamp,
    contested_deadline: Timestamp,
    checks: bool,
    /// The record whose creation makes the transaction idempotent.
    request: Option<Key>,
    attempts: u32,
    /// When the latest attempt began.
    began: Timestamp,
    conflicts: u32,
    /// Whether what it read has been found wanting, so that it must now ask every replica.
    reads_widely: bool,
    /// Since its last conflict. It then recalls nothing, since a stale record may be what leads it
    /// to a shard that is down, and only a vote would show that.
    met_outage: bool,
    /// Conflicts that an earlier arrival might have avoided.
    overtaken: u32,
    /// Aborts in a row that were put down to a stale read.
    stale: u32,
    taken: BTreeMap<Key, Entry>,
    /// Why it has run out of time, if it does so before its next attempt is sent.
    delayed_by: Outage,
    /// Since a conflict, it is first among this client's transactions that update these keys.
    places: Vec<Place<'a>>,
}

impl<'a> Run<'a> {
    fn new(client: &'a Client, options: &Options) -> Run<'a> {
        let request = options.idempotency_key.as_ref().map(|key| {
            let hash = Hasher::new("idempotency key").with(key).finish();
            Key::from(format!("{IDEMPOTENCY_TABLE}/{}/{hash}", client.name()))
        });
        let sending_deadline = now() + options.timeout.mul_f64(SENDING_SHARE);
        Run {
            client,
            deadline: sending_deadline,
            sending_deadline,
            contested_deadline: now() + options.timeout.mul_f64(CONTESTING_SHARE),
            last_deadline: now() + options.timeout.mul_f64(WAITING_SHARE),
            checks: !options.skip_local_checks,
            request,
            attempts: 0,
            began: now(),
            conflicts: 0,
            reads_widely: false,
            met_outage: false,
            overtaken: 0,
            stale: 0,
            taken: BTreeMap::new(),
            delayed_by: Outage::TimedOut,
            places: Vec::new(),
        }
    }

    fn reading(&self) -> Reading {
        let breadth = if self.reads_widely { Breadth::Wide } else { Breadth::Narrow };
        let recall = match &self.places[..] {
            _ if self.reads_widely || self.met_outage => Recall::Nothing,
            [] => Recall::Trusted,
            places if places.iter().any(Place::is_beaten) => Recall::Nothing,
            _ => Recall::Everything,
        };
        Reading { breadth, at: None, deadline: self.deadline, recall }
    }

    async fn enter(&self) -> Result<Pass<'a>, Error> {
        let entered = self.client.admission().enter(self.deadline.since(now())).await;
        // It was not shed, if conflicts had left it too little time to wait its turn.
        let conflicted = self.conflicts > 0 && now() >= self.deadline;
        entered.map_err(|outage| if conflicted { Error::Conflict } else { outage.into() })
    }

    fn begin(&mut self) -> Transaction {
        (self.attempts, self.began) = (self.attempts + 1, now());
        let transaction = Transaction::new(self.client.clone(), self.reading());
        transaction.footprint().taken = std::mem::take(&mut self.taken);
        if let Some(request) = &self.request {
            transaction.create(request, []);
        }
        transaction
    }

    async fn save(&mut self, footprint: &Footprint) -> Result<Saved<()>, Setback> {
        if now() >= self.deadline {
            return Err(Error::from(self.delayed_by).into());
        }
        let lost = || Setback { error: Error::Conflict, reason: None, source: Source::Sibling };
        if self.places.is_empty() {
            self.places = self.client.queues().take_front(footprint.updates()).ok_or_else(lost)?;
        }
        let memory = self.client.memory();
        if !self.reads_widely && footprint.seen.iter().any(|(key, it)| memory.outdates(key, it)) {
            return Err(lost());
        }
        let saved = self.vote(footprint.draft()).await?;
        self.places.iter_mut().for_each(Place::won);
        footprint.recalled.iter().for_each(|key| memory.confirm(key, &footprint.seen[key]));
        for (key, write) in &footprint.writes {
            match write {
                Write::Put(value) => memory.wrote(key, saved.proof.header.stamp(), Some(value)),
                Write::Delete => memory.wrote(key, saved.proof.header.stamp(), None),
                Write::Add(_) => {}
            }
        }
        Ok(saved)
    }

    /// Checks that an attempt which failed had seen a true state, and was not a repeat.
    async fn confirm(&self, footprint: &Footprint) -> Result<(), Setback> {
        if let Some(error @ (Error::Conflict | Error::Unavailable(_))) = &footprint.failed_read {
            return Err(error.clone().into());
        }
        let mut draft = footprint.reads();
        draft.reads.extend(self.request.clone().map(|request| (request, Version::Absent)));
        if draft.is_empty() { Ok(()) } else { self.vote(draft).await.map(drop) }
    }

    async fn vote(&self, draft: Draft) -> Result<Saved<()>, Setback> {
        let (client, checks, overtaken) = (self.client.clone(), self.checks, self.overtaken);
        let writes_nothing = draft.writes.is_empty();
        let build = move |session: &Session, now| {
            let submission = client.build(&draft, session.aim(now, overtaken))?;
            if checks {
                submission.check(client.charter())?;
            } else if submission.parts.iter().any(|(_, part)| part.bytes() > SENDABLE_BYTES) {
                return Err(Violation::TooLarge.into());
            }
            Ok(submission)
        };
        let is_awaited = self.places.iter().any(Place::is_awaited);
        let lane = if is_awaited { Lane::Express } else { Lane::Ordinary };
        let result = self.client.send(lane, self.last_deadline, build).await;
        // One that was overtaken is slow on purpose, and the express lane skips the queues.
        if let (Ok((saved, Some(took))), 0, Lane::Ordinary) = (&result, overtaken, lane) {
            self.client.admission().observe(&saved.proof.header, *took);
        }
        match result {
            Err(Setback { error: Error::Unknown { .. }, .. }) if writes_nothing => {
                Err(Error::from(Outage::TimedOut).into())
            }
            result => result.map(|(saved, _)| saved),
        }
    }

    /// Gets ready for another attempt, or says why there is not to be one.
    async fn recover(&mut self, setback: Setback, footprint: &Footprint) -> Result<(), Error> {
        let Setback { error, reason, source } = setback;
        let aborted = source == Source::Votes;
        self.stale = if reason == Some(Reason::StaleRead) { self.stale + 1 } else { 0 };
        self.delayed_by = if let Error::Unavailable(why) = error { why } else { Outage::TimedOut };
        let least = match error {
            Error::Conflict if source == Source::Sibling => {
                self.conflicts += 1;
                return self.queue_up(footprint).await;
            }
            Error::Conflict => {
                (self.conflicts, self.reads_widely) = (self.conflicts + 1, true);
                self.met_outage = false;
                for place in &mut self.places {
                    if let Some(read) = footprint.seen.get(place.key()) {
                        place.lost(read.version(), now().since(self.began), now());
                    }
                }
                self.overtaken += u32::from(aborted && reason != Some(Reason::StaleRead));
                if aborted && reason != Some(Reason::Overtaken) {
                    self.check_assumptions(footprint).await?;
                }
                // With a key found taken, the next attempt is no race.
                if self.taken.is_empty() {
                    self.deadline = self.contested_deadline;
                }
                self.queue_up(footprint).await?;
                Duration::ZERO
            }
            // The time ran out in the middle of an attempt, because conflicts had used it up.
            Error::Unavailable(Outage::TimedOut)
                if self.conflicts > 0 && !self.met_outage && now() >= self.deadline =>
            {
                return Err(Error::Conflict);
            }
            Error::Unavailable(Outage::Stopped | Outage::Rejected(_) | Outage::Overloaded) => {
                return Err(error);
            }
            Error::Unavailable(outage) => {
                // Or a passing outage could end it with much of its time unused.
                self.deadline = self.sending_deadline;
                self.met_outage = true;
                self.make_way(outage, footprint);
                OUTAGE_PAUSE
            }
            _ => return Err(error),
        };
        let most = (BACK_OFF_FIRST * (1 << (self.attempts - 1).min(16))).min(BACK_OFF_LAST);
        let pause = least + most.mul_f64(rand::random());
        if now() + pause >= self.deadline {
            return Err(error);
        }
        // With a key found taken, the next attempt is no race, and only settles the answer.
        if self.taken.is_empty() {
            tokio::time::sleep(pause).await;
        }
        Ok(())
    }

    /// Lets those behind it go first, unless they must meet the same outage. Then each would only
    /// spend an attempt to find that out, and another to queue again, for as long as it lasted.
    fn make_way(&mut self, outage: Outage, footprint: &Footprint) {
        let shard_of = |key: &Key| self.client.charter().locate(key).ok().map(|it| it.shard);
        let is_shared = |place: &Place| match outage {
            Outage::NoQuorum(shard) => shard_of(place.key()) == Some(shard),
            _ => {
                let mut keys = footprint.seen.keys().chain(footprint.writes.keys());
                footprint.scans.is_empty() && keys.all(|key| shard_of(key) == shard_of(place.key()))
            }
        };
        if self.places.iter().all(is_shared) {
            self.places.iter().for_each(|place| place.waits_out(Some(outage)));
        } else {
            self.places.clear();
        }
    }

    async fn queue_up(&mut self, footprint: &Footprint) -> Result<(), Error> {
        if self.places.is_empty() {
            let (keys, patience) =
                (footprint.updates().cloned().collect(), self.deadline.since(now()));
            self.places = self.client.queues().reach_front(keys, patience).await?;
        }
        let rests_until = self.places.iter().map(Place::rests_until).max().unwrap_or_default();
        if rests_until >= self.deadline {
            return Err(Error::Conflict);
        }
        if rests_until > now() {
            self.reads_widely = true;
            tokio::time::sleep(rests_until.since(now())).await;
        }
        Ok(())
    }

    /// Looks whether a conflict came from creating a key that is taken.
    ///
    /// That alone does not end the transaction: the key may have been chosen from a stale read, as
    /// the next of a series is. It ends if the next attempt, with its reads confirmed, wants it too.
    async fn check_assumptions(&mut self, footprint: &Footprint) -> Result<(), Error> {
        let keys = &footprint.assumed_absent;
        let reading = self.reading();
        let reads = keys.iter().map(|key| self.client.read_entry(key.clone(), reading));
        let (mut unreadable, mut all_known) = (None, true);
        for (key, entry) in keys.iter().zip(join_all(reads).await) {
            match entry {
                Ok(Entry::Record { stamp, .. }) if self.request.as_ref() == Some(key) => {
                    let search = self.client.provenance(key, stamp);
                    let found = tokio::time::timeout(self.last_deadline.since(now()), search).await;
                    let proof = found.ok().and_then(Result::ok).map(Box::new);
                    return Err(Error::AlreadySaved { proof });
                }
                Ok(Entry::Absent) => {}
                Ok(entry) => drop(self.taken.insert(key.clone(), entry)),
                Err(Error::Denied(_)) => unreadable = unreadable.or(Some(key)),
                Err(_) => all_known = false,
            }
        }
        // A member may be allowed to create what it may not read. Then the key is taken if replicas
        // keep finding a read stale, and nothing else that was read is.
        match unreadable.filter(|_| all_known && self.stale >= 2 && self.taken.is_empty()) {
            Some(key) if self.confirm(footprint).await.is_ok() => {
                Err(Error::AlreadyExists { key: key.clone() })
            }
            _ => Ok(()),
        }
    }
}
