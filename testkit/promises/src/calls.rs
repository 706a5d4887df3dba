//! Carries out a plan through the client library, and writes down all that it sent and got back.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use ledgerline_client::{
    Charter, Client, Commit, Error, Header, Key, KeyRange, Listing, Options, Outcome, Proof,
    Timestamp, Transaction, Value, limits,
};
use tokio::time::{sleep, timeout};

use crate::record::{
    Answer, Attempt, Batch, Call, Held, Purpose, Ruling, Signed, Span, Stamp, Write, now,
};
use crate::workload::{OCCUPIED, Plan, SLOTS, Step};

/// How long a client under load is told to try.
pub const TIMEOUT: Duration = Duration::from_secs(3);
/// How long anything is waited for.
pub const PATIENCE: Duration = Duration::from_secs(30);

/// A call, with what is needed to ask about it later.
pub struct Made {
    pub call: Call,
    pub header: Option<Header>,
    pub proof: Option<Proof>,
}

/// Why a function did not return.
enum Halt {
    Own,
    Library(Error),
}

impl From<Error> for Halt {
    fn from(error: Error) -> Halt {
        Halt::Library(error)
    }
}

impl Made {
    pub fn begin(charter: &Charter, plan: &Plan) -> Made {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        let shard = |key: String| {
            let key = Key::from(key);
            charter.locate(&key).expect("plans use the charter's tables").shard.0
        };
        let request: Vec<_> = plan.steps.iter().filter(|it| !matches!(it, Step::Fail)).collect();
        let call = Call {
            id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
            member: plan.member,
            purpose: plan.purpose,
            shards: plan.steps.iter().filter_map(Step::key).map(shard).collect(),
            idempotency_key: plan.idempotency_key,
            request: plan.idempotency_key.map(|_| format!("{request:?}")),
            batch: plan.batch_on.as_ref().map(|_| Batch::default()),
            lawful_under: plan.lawful_under.clone(),
            span: Span::since(now()),
            ..Call::default()
        };
        Made { call, header: None, proof: None }
    }

    pub fn sent(&mut self, header: Header) {
        self.call.answer = Answer::Unknown;
        self.call.stamp = Some(stamp(&header));
        self.header = Some(header);
    }

    fn saved(&mut self, commit: Commit) {
        if let Some(batch) = &mut self.call.batch {
            batch.calls = Some(commit.calls);
        }
        self.proved(commit.proof.into_inner());
    }

    pub fn proved(&mut self, proof: Proof) {
        self.sent(proof.header.clone());
        self.call.answer = Answer::Saved;
        self.call.proof = signers(&proof);
        self.proof = Some(proof);
    }

    fn failed(&mut self, halt: impl Into<Halt>) {
        let Halt::Library(error) = halt.into() else { return self.call.answer = Answer::Failed };
        self.call.answer = match error {
            Error::Unknown { header, sent: Some(_), .. } => return self.sent(header),
            Error::Conflict => Answer::Conflict,
            Error::Denied(_) | Error::BrokenRule { .. } => Answer::Denied,
            Error::AlreadyExists { key } => Answer::Taken(key.to_string()),
            Error::AlreadySaved { proof } => {
                self.call.repeats = proof.map(|proof| stamp(&proof.header));
                Answer::AlreadySaved
            }
            Error::KeyReused { proof } => {
                self.call.repeats = proof.map(|proof| stamp(&proof.header));
                Answer::KeyReused
            }
            other => Answer::Refused(format!("{other:?}")),
        };
    }

    fn end(mut self, attempts: Mutex<Vec<Attempt>>) -> Made {
        self.call.span.end = now();
        self.call.attempts = attempts.into_inner().unwrap();
        self
    }
}

pub fn stamp(header: &Header) -> Stamp {
    Stamp { ts: header.ts().0, id: header.id().0.0 }
}

/// The client library does not export the type of a shard's share, so this reads how it prints.
fn signers(proof: &Proof) -> Vec<(u16, Signed)> {
    let seats = |printed: &str| {
        let seats = printed.split("Signature { seat: ").skip(1).map(|it| it.split(',').next());
        Signed::Replicas(seats.collect::<BTreeSet<_>>().len() as u32)
    };
    let shares = proof.header.shards().zip(&proof.shards).map(|(shard, share)| {
        let signed = match format!("{share:?}") {
            share if share.starts_with("Receipt") => Signed::Seal,
            share => seats(&share),
        };
        (shard.0, signed)
    });
    shares.collect()
}

fn held(value: Option<Value>) -> Held {
    value.map_or(Held::Nothing, |value| Held::Text(value.escape_ascii().to_string()))
}

/// A scan of a list reads every slot, whether or not it found a row there.
pub fn with_empty_slots(list: &str, mut reads: Vec<(String, Held)>) -> Vec<(String, Held)> {
    for slot in (0..SLOTS).map(|slot| format!("{list}{slot}")) {
        if reads.iter().all(|(key, _)| *key != slot) {
            reads.push((slot, Held::Nothing));
        }
    }
    reads
}

fn scanned(list: &str, rows: Vec<(Key, Value)>) -> Vec<(String, Held)> {
    let rows = rows.into_iter().map(|(key, value)| (key.to_string(), held(Some(value))));
    with_empty_slots(list, rows.collect())
}

pub async fn make(client: &Client, plan: &Plan) -> Made {
    let mut made = Made::begin(client.charter(), plan);
    let attempts = Mutex::default();
    let ask = async {
        match plan.purpose {
            Purpose::LoneRead => read_alone(client, plan, &mut made, &attempts).await,
            Purpose::Snapshot(_) | Purpose::Revisit(_) => {
                read_snapshot(client, plan, &mut made, &attempts).await
            }
            _ => transact(client, plan, &mut made, &attempts).await,
        }
    };
    if let Ok(Err(error)) = timeout(2 * PATIENCE, ask).await {
        made.failed(error);
    }
    made.end(attempts)
}

/// Sends a transaction, and returns after `lifetime` however far it has got.
pub async fn abandon(client: &Client, plan: &Plan, lifetime: Duration) -> Made {
    send_after(client, plan, async { Ok(()) }, lifetime).await
}

/// The same, but something else is done between stamping the transaction and sending it.
pub async fn send_after(
    client: &Client,
    plan: &Plan,
    meanwhile: impl Future<Output = Result<(), Error>>,
    lifetime: Duration,
) -> Made {
    let mut made = Made::begin(client.charter(), plan);
    let attempts = Mutex::default();
    let draft = async {
        let work = |transaction| attempt(transaction, plan, made.call.id, &attempts);
        let ((), submission) = client.draft(work).await?;
        meanwhile.await?;
        Ok::<_, Halt>(submission)
    };
    match draft.await {
        Ok(submission) => {
            made.sent(submission.header.clone());
            if let Ok(Ok(saved)) = timeout(lifetime, client.submit(submission)).await {
                made.saved(saved);
            }
        }
        Err(error) => made.failed(error),
    }
    made.end(attempts)
}

/// Asks what became of a transaction, until there is an answer or patience runs out.
pub async fn ruling<Asked>(ask: impl Fn() -> Asked) -> Ruling
where
    Asked: Future<Output = Result<Outcome, Error>>,
{
    let insist = async {
        loop {
            match ask().await {
                Ok(Outcome::Committed(_)) => return Ruling::Committed,
                Ok(Outcome::Aborted) => return Ruling::Aborted,
                Err(_) => sleep(Duration::from_millis(200)).await,
            }
        }
    };
    timeout(PATIENCE, insist).await.unwrap_or(Ruling::Withheld)
}

async fn transact(
    client: &Client,
    plan: &Plan,
    made: &mut Made,
    attempts: &Mutex<Vec<Attempt>>,
) -> Result<(), Halt> {
    static NEXT_TURN: AtomicU64 = AtomicU64::new(1);
    let id = made.call.id;
    // Some of those that only read still ask for a proof, so that both ways are checked.
    let prove = match plan.purpose {
        Purpose::Contended => id.is_multiple_of(4),
        Purpose::Tally | Purpose::Recall => false,
        _ => true,
    };
    let skip_local_checks = match plan.purpose {
        Purpose::Forbidden | Purpose::Probe | Purpose::Unbacked => true,
        Purpose::Debit => id.is_multiple_of(3),
        _ => false,
    };
    let options = Options {
        batch_on: plan.batch_on.as_deref().map(Key::from),
        idempotency_key: plan.idempotency_key.map(|key| key.to_string().into()),
        prove,
        request: None,
        timeout: if plan.purpose == Purpose::ReadBack { PATIENCE } else { TIMEOUT },
        skip_local_checks,
    };
    let turn = AtomicU64::default();
    let work = |transaction| {
        turn.store(NEXT_TURN.fetch_add(1, Ordering::Relaxed), Ordering::Relaxed);
        attempt(transaction, plan, id, attempts)
    };
    let ended = client.transact_with(options, work).await;
    if let Some(batch) = &mut made.call.batch {
        batch.turn = turn.into_inner();
    }
    let saved = ended?;
    match saved.commit {
        Some(commit) => made.saved(commit),
        None if prove => made.call.answer = Answer::Garbled("no proof, though asked".into()),
        None => (made.call.answer, made.call.checked_at) = (Answer::Read, Some(saved.at.0)),
    }
    Ok(())
}

async fn attempt(
    transaction: Transaction,
    plan: &Plan,
    id: u64,
    attempts: &Mutex<Vec<Attempt>>,
) -> Result<(), Halt> {
    let number = {
        let mut attempts = attempts.lock().unwrap();
        attempts.push(Attempt::default());
        attempts.len() - 1
    };
    let text = format!("call {id} attempt {number}");
    for step in &plan.steps {
        if matches!(step, Step::Fail) {
            return Err(Halt::Own);
        }
        let reads = read(&transaction, step).await?;
        let attempt = &mut attempts.lock().unwrap()[number];
        attempt.reads.extend(reads);
        attempt.writes.extend(write(&transaction, step, &text));
    }
    Ok(())
}

async fn read(transaction: &Transaction, step: &Step) -> Result<Vec<(String, Held)>, Error> {
    Ok(match step {
        Step::Get(key) => vec![(key.clone(), held(transaction.get(key.as_str()).await?))],
        Step::GetForUpdate(key) => {
            vec![(key.clone(), held(transaction.get_for_update(key.as_str()).await?))]
        }
        Step::Counter(key) => {
            vec![(key.clone(), Held::total(transaction.counter(key.as_str()).await?))]
        }
        Step::Scan(list) => {
            scanned(list, transaction.scan(KeyRange::prefix(list.as_str()), 100).await?)
        }
        Step::List(ward) => {
            let listing = Listing::new("bed.by_ward", ward.split('/').nth(1));
            let beds = transaction.list(&listing, 100).await?;
            scanned(ward, beds.into_iter().map(|bed| (bed.key, OCCUPIED.into())).collect())
        }
        _ => Vec::new(),
    })
}

fn write(transaction: &Transaction, step: &Step, text: &str) -> Option<(String, Write)> {
    let (key, write) = step.write(text)?;
    match &write {
        _ if matches!(step, Step::PutOversized(_)) => {
            transaction.put(key.as_str(), vec![b'x'; limits::VALUE_BYTES + 1]);
        }
        Write::Put(text) => transaction.put(key.as_str(), text.as_str()),
        Write::Create(text) => transaction.create(key.as_str(), text.as_str()),
        Write::Delete => transaction.delete(key.as_str()),
        Write::Add(amount) => transaction.add(key.as_str(), *amount),
    }
    Some((key, write))
}

async fn read_alone(
    client: &Client,
    plan: &Plan,
    made: &mut Made,
    attempts: &Mutex<Vec<Attempt>>,
) -> Result<(), Halt> {
    let key = plan.steps[0].key().unwrap_or_default();
    let reads = vec![(key.clone(), held(client.get(key).await?))];
    attempts.lock().unwrap().push(Attempt { reads, writes: Vec::new() });
    made.call.answer = Answer::Read;
    Ok(())
}

async fn read_snapshot(
    client: &Client,
    plan: &Plan,
    made: &mut Made,
    attempts: &Mutex<Vec<Attempt>>,
) -> Result<(), Halt> {
    let snapshot = match plan.purpose {
        Purpose::Revisit(ts) => client.snapshot_at(client.charter().epoch_of(Timestamp(ts - 1))),
        _ => client.snapshot().await?,
    };
    let mut reads = Vec::new();
    for step in &plan.steps {
        let key = step.key().unwrap_or_default();
        reads.extend(match step {
            Step::Counter(_) => vec![(key.clone(), Held::total(snapshot.counter(key).await?))],
            Step::Scan(list) => {
                scanned(list, snapshot.scan(KeyRange::prefix(list.as_str()), 100).await?)
            }
            _ => vec![(key.clone(), held(snapshot.get(key).await?))],
        });
    }
    attempts.lock().unwrap().push(Attempt { reads, writes: Vec::new() });
    if let Purpose::Snapshot(ts) = &mut made.call.purpose {
        *ts = snapshot.as_of().0;
    }
    made.call.answer = Answer::Read;
    Ok(())
}
