//! A load generator: one process, with a client for each member of its slice. One thread makes all its calls.

mod hostile;
mod loading;
mod offering;
mod reading;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, process, thread};

use anyhow::{Context, Result};
use foldhash::HashSet;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_client::{Client, Error, Submission, read_charter};
use ledgerline_cluster::Cluster;
use ledgerline_protocol::{Digest, Epoch, MemberId, Stamp, Timestamp, TransactionId};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use tokio::runtime::Builder;
use tokio::sync::mpsc;
use tokio::task::LocalSet;

use crate::facts::{Call, Commit, Doubt, Facts, Reading};
use crate::job::{Job, Member};
use crate::orders::{Files, Notice, Order};
use hostile::{Gang, HostileClient};

/// How long the work before and after the timed run may go without progress.
const PATIENCE: Duration = Duration::from_secs(60);

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// More would only queue at the replicas, which bound their handshakes.
const MEMBERS_DIALLING: usize = 4;

/// The client of a member with more calls a second than this is given all the cores.
const BUSY_PER_S: u64 = 2_000;

/// About what is kept of a transaction for the audit. Finding room for that is no part of its cost.
const BYTES_FOR_AN_ARRIVAL: usize = 2 << 10;
const MOST_WARMED_BYTES: usize = 512 << 20;

/// Carries out the orders on standard input, for the job at `files` and the cluster in `cluster`.
/// The process ends when its input does, so it cannot outlive the benchmark.
pub fn generate(cluster: &Path, files: &Path) -> Result<()> {
    let (sender, mut lines) = mpsc::channel(1);
    thread::spawn(move || {
        let _ = io::stdin().lines().map_while(Result::ok).try_for_each(|l| sender.blocking_send(l));
        process::exit(0);
    });
    let files = Files(files.into());
    let job = files.read_job()?;
    let mut runtime = if has_busy_member(&job) {
        Builder::new_multi_thread()
    } else {
        Builder::new_current_thread()
    };
    let runtime = runtime.enable_all().build()?;
    LocalSet::new().block_on(&runtime, async {
        let generator = Rc::new(Generator::new(&Cluster::open(cluster)?, files, job).await?);
        while let Some(line) = lines.recv().await {
            let obeyed = generator.obey(serde_json::from_str(&line)?).await;
            tell(
                &obeyed
                    .map_or_else(|error| Notice::Failed(format!("{error:#}")), |()| Notice::Done),
            );
        }
        Ok(())
    })
}

pub(crate) fn has_busy_member(job: &Job) -> bool {
    let seconds = job.arrivals.last().map_or(0, |last| last.due_us.div_ceil(1_000_000)).max(1);
    let calls = |member| job.arrivals.iter().filter(|it| it.member == member).count() as u64;
    job.members().into_iter().any(|member| calls(member) > BUSY_PER_S * seconds)
}

fn tell(notice: &Notice) {
    // If the benchmark has gone, the end of the input is about to end this process too.
    let line = serde_json::to_string(notice).expect("a notice is plain data") + "\n";
    let _ = io::Write::write_all(&mut io::stdout(), line.as_bytes());
}

struct Generator {
    files: Files,
    job: Job,
    clients: BTreeMap<Member, Client>,
    /// A member that misbehaves has one of these beside its ordinary client.
    hostile: BTreeMap<Member, HostileClient>,
    gang: Gang,
    facts: RefCell<Facts>,
    doubts: RefCell<Vec<Doubt>>,
    /// The batches whose writes have been noted.
    batches: RefCell<HashSet<Stamp>>,
    /// How many attempts have run that might join a batch.
    turns: Cell<u64>,
    random: RefCell<Xoshiro256PlusPlus>,
}

impl Generator {
    async fn new(cluster: &Cluster, files: Files, job: Job) -> Result<Generator> {
        let key = |member| cluster.member_key(MemberId(member));
        // Each member reads the charter for itself, so that they share nothing that hangs on it.
        let charter = || read_charter(cluster.charter_path()).map(Arc::new);
        let replicas = cluster.charter().replicas();
        let gang = Gang::new(replicas.filter(|it| job.liars.contains(&it.to_string())).collect())?;
        let (mut clients, mut hostile) = (BTreeMap::new(), BTreeMap::new());
        for member in job.members() {
            let client = Client::connect(charter()?, key(member)).await?;
            client.vault().use_keyring(cluster.keyring_path(MemberId(member)))?;
            clients.insert(member, client);
        }
        for member in job.hostile() {
            let seed = job.seed ^ u64::from(member);
            hostile.insert(member, gang.enlist(charter()?, (MemberId(member), key(member)), seed)?);
        }
        Ok(Generator {
            random: Xoshiro256PlusPlus::seed_from_u64(job.seed).into(),
            files,
            job,
            clients,
            hostile,
            gang,
            facts: RefCell::default(),
            doubts: RefCell::default(),
            batches: RefCell::default(),
            turns: Cell::default(),
        })
    }

    async fn obey(self: &Rc<Self>, order: Order) -> Result<()> {
        match order {
            Order::Connect => self.connect().await,
            Order::Load { round } => {
                if round == 0 {
                    let bytes = self.job.arrivals.len() * BYTES_FOR_AN_ARRIVAL;
                    ledgerline_server::warm_heap(bytes.min(MOST_WARMED_BYTES));
                }
                self.load(round).await
            }
            Order::Run(clock) => self.offer(clock).await,
            Order::Cheat => self.cheat().await,
            Order::ReadBack { epoch } => {
                self.resolve_doubts().await?;
                self.read_back(Epoch(epoch)).await
            }
            Order::Testify => {
                self.facts.borrow_mut().attacks = self.gang.attacks();
                self.files.write_facts(&self.facts.borrow())
            }
        }
    }

    async fn connect(&self) -> Result<()> {
        let dialling = stream::iter(self.clients.values()).map(Ok);
        let warm_up = |client| persist(move || Client::warm_up(client));
        dialling
            .try_for_each_concurrent(MEMBERS_DIALLING, warm_up)
            .await
            .context("cannot connect")?;
        self.read_inherited().await
    }

    fn client(&self, member: Member) -> &Client {
        &self.clients[&member]
    }

    /// A generator of its own for one transaction, which can be held across an `await`.
    fn fork_random(&self) -> Xoshiro256PlusPlus {
        Xoshiro256PlusPlus::from_rng(&mut *self.random.borrow_mut())
    }

    fn commit(&self, submission: &Submission, reads: Vec<Reading>) -> Commit {
        Commit::new(self.client(submission.header.author().0).charter(), submission, reads)
    }

    fn note_commit(&self, submission: &Submission, reads: Vec<Reading>) {
        self.facts.borrow_mut().commits.push(self.commit(submission, reads));
    }

    /// Notes a call that may share its `submission`, and takes the writes out of that if another call
    /// has brought them already.
    fn note_call(&self, call: Call, submission: &mut Submission) {
        let stamp = submission.header.stamp();
        self.facts.borrow_mut().calls.push(Call { stamp, ..call });
        if !self.batches.borrow_mut().insert(stamp) {
            submission.parts.clear();
        }
    }

    /// A transaction that only read comes after every write that is stamped up to its time.
    fn note_check(&self, author: Member, at: Timestamp, reads: Vec<Reading>) {
        let stamp = Stamp { ts: at, id: TransactionId(Digest([u8::MAX; 32])) };
        self.facts.borrow_mut().commits.push(Commit { author, stamp, reads, writes: Vec::new() });
    }

    fn note_doubt(&self, submission: &Submission, reads: Vec<Reading>) {
        let (header, commit) = (submission.header.clone(), self.commit(submission, reads));
        self.doubts.borrow_mut().push(Doubt { header, commit });
    }
}

/// Repeats a call that changes nothing, for as long as it fails in a way that may pass.
async fn persist<T, Call>(call: impl Fn() -> Call) -> Result<T, Error>
where
    Call: Future<Output = Result<T, Error>>,
{
    let start = Instant::now();
    loop {
        match call().await {
            Err(Error::Conflict | Error::Unavailable(_) | Error::Unknown { .. })
                if start.elapsed() < PATIENCE => {}
            result => return result,
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
