//! Saving a group of a run's claims, in one transaction if nothing is in the way.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use futures::FutureExt;
use futures::future::{BoxFuture, join_all, try_join_all};
use ledgerline_client::Error::{Conflict, Denied, Unavailable, Unknown};
use ledgerline_client::{
    Client, Header, Options, Outage, Outcome, Pace, Transaction, Turn, Violation, in_parallel,
};
use parking_lot::Mutex;

use super::forms::{Handled, Task, Verdict};
use crate::bulk::filing::{TOGETHER, pace};
use crate::store::source::require;
use crate::{Adjudicate, ClaimId, Error, Obstacles, Operation, Pay, Status, WithDoubts};

pub(super) const OVER_LIMIT: &str = "it would take the account past its credit limit";

/// How often a transaction is tried through an outage, each time for a whole timeout, before the run stops.
const TRIES: usize = 3;

/// The most bytes of claims that are ruled on in one transaction, unless they are one claim's. Documents take time to
/// read, and the transaction has only its timeout.
const TOGETHER_BYTES: usize = 1 << 20;
const FETCHED: usize = 32;

pub(super) struct Settler {
    client: Client,
    options: Options,
    task: Task,
    pace: Pace,
    is_stopped: AtomicBool,
    /// How many transactions it has saved.
    saved: AtomicU64,
}

/// What has become of a group. After a `failure`, some of its claims are missing.
#[derive(Default)]
pub(super) struct Settled {
    pub claims: Vec<Handled>,
    pub saved: Vec<Header>,
    pub unknown: Vec<Header>,
    pub failure: Option<Error>,
}

/// Why claims were not saved together.
enum Apart {
    /// Those at these places cannot be.
    Refused(Vec<(usize, String)>),
    /// They are too large. So many of them at a time are not.
    Large(usize),
    Ledger(ledgerline_client::Error),
}

impl From<ledgerline_client::Error> for Apart {
    fn from(error: ledgerline_client::Error) -> Apart {
        Apart::Ledger(error)
    }
}

impl Settler {
    pub fn new(client: &Client, options: Options, task: Task) -> Settler {
        Settler {
            client: client.clone(),
            options,
            task,
            pace: pace(),
            is_stopped: false.into(),
            saved: 0.into(),
        }
    }

    /// No transaction is begun after this.
    pub fn stop(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }

    pub async fn skip(&self, ids: Vec<ClaimId>, reason: &str) -> Settled {
        let mut settled = Settled::default();
        for id in ids {
            self.note(&mut settled, id, Verdict::Skipped { reason: reason.into() }).await;
        }
        settled
    }

    async fn note(&self, settled: &mut Settled, id: ClaimId, verdict: Verdict) {
        // What is saved must be told, and every command takes either form.
        let id = id.clone().revealed(self.client.vault()).await.unwrap_or(id);
        settled.claims.push(Handled { claim: id.claim_key().to_string(), verdict });
    }

    /// Waits for the group's turn, and starts it.
    pub async fn begin(self: Arc<Self>, ids: Vec<ClaimId>) -> BoxFuture<'static, Settled> {
        let turn = self.pace.turn(ids.len().min(TOGETHER)).await;
        in_parallel(async move { self.settle(&ids, Some(turn)).await }).boxed()
    }

    /// The ledger does not say which claim a transaction has failed for. So each is then tried by itself.
    async fn settle(&self, ids: &[ClaimId], mut first: Option<Turn>) -> Settled {
        let mut all = Settled::default();
        for some in ids.chunks(TOGETHER) {
            let turn = match first.take() {
                Some(turn) => turn,
                None => self.pace.turn(some.len()).await,
            };
            let left = self.together(some.to_vec(), &mut all).await;
            let linked = Vec::from_iter(left.chunk_by(|a, b| self.task.links(a, b)));
            for settled in join_all(linked.into_iter().map(|ids| self.one_by_one(ids))).await {
                all.claims.extend(settled.claims);
                all.saved.extend(settled.saved);
                all.failure = all.failure.or(settled.failure);
                all.unknown.extend(settled.unknown);
            }
            drop(turn);
        }
        let unknown = all.unknown.first().cloned();
        let unknown = unknown.map(|header| Unknown { header, submission: None, sent: None }.into());
        Settled { failure: unknown.or(all.failure), ..all }
    }

    async fn one_by_one(&self, ids: &[ClaimId]) -> Settled {
        let mut settled = Settled::default();
        for id in ids {
            self.together(vec![id.clone()], &mut settled).await;
        }
        settled
    }

    /// Returns those that are to be tried by themselves.
    async fn together(&self, mut ids: Vec<ClaimId>, settled: &mut Settled) -> Vec<ClaimId> {
        let (mut tries, mut most) = (0, ids.len());
        while !ids.is_empty() && !self.is_stopped.load(Ordering::Relaxed) {
            let saved = self.saved.load(Ordering::Relaxed);
            let count = most.min(ids.len());
            let refused = match self.save(&ids[..count]).await {
                Ok((verdicts, header)) => {
                    self.saved.fetch_add(1, Ordering::Relaxed);
                    settled.saved.extend(header);
                    for (id, verdict) in ids.drain(..count).zip(verdicts) {
                        self.note(settled, id, verdict).await;
                    }
                    tries = 0;
                    continue;
                }
                Err(Apart::Large(fewer)) => {
                    most = fewer;
                    continue;
                }
                Err(Apart::Refused(refused)) => refused,
                Err(Apart::Ledger(error)) if Obstacles::is_outage(&error.clone().into()) => {
                    tries += 1;
                    match &error {
                        Unavailable(_) if tries < TRIES => continue,
                        Unknown { header, .. } => settled.unknown.push(header.clone()),
                        _ => {}
                    }
                    settled.failure = Some(error.into());
                    self.stop();
                    break;
                }
                // Near the credit limit, payments take turns at the account, and it has waited behind the run's own.
                Err(Apart::Ledger(Conflict))
                    if self.task == Task::Pay && self.saved.load(Ordering::Relaxed) > saved =>
                {
                    continue;
                }
                Err(_) if count > 1 => return ids,
                Err(Apart::Ledger(Denied(Violation::CreditLimit))) => vec![(0, OVER_LIMIT.into())],
                Err(Apart::Ledger(error)) => vec![(0, error.to_string())],
            };
            for (removed, (place, reason)) in refused.into_iter().enumerate() {
                self.note(settled, ids.remove(place - removed), Verdict::Skipped { reason }).await;
            }
        }
        Vec::new()
    }

    /// One transaction. If its outcome is unknown, that is asked for, so that the run's own count is right.
    async fn save(&self, ids: &[ClaimId]) -> Result<(Vec<Verdict>, Option<Header>), Apart> {
        let latest = Mutex::new(Vec::new());
        let verdicts = || latest.lock();
        let work = |transaction: Transaction| async move {
            self.attempt(&transaction, ids).await.map(|all| *verdicts() = all)
        };
        let header = match self.client.transact_with(self.options.clone(), work).await {
            Ok(saved) => saved.commit.map(|commit| commit.proof.header.clone()),
            Err(Apart::Ledger(Unknown { header, .. })) => {
                match self.client.outcome(&header).await {
                    Ok(Outcome::Committed(_)) => Some(header),
                    Ok(Outcome::Aborted) => return Err(Unavailable(Outage::TimedOut).into()),
                    Err(_) => return Err(Unknown { header, submission: None, sent: None }.into()),
                }
            }
            Err(apart) => return Err(apart),
        };
        Ok((std::mem::take(&mut verdicts()), header))
    }

    /// A claim that is skipped may have written something, so the attempt then fails.
    async fn attempt(
        &self,
        transaction: &Transaction,
        ids: &[ClaimId],
    ) -> Result<Vec<Verdict>, Apart> {
        if self.task == Task::Adjudicate && ids.len() > 1 {
            check_size(transaction, ids).await?;
        }
        let linked = Vec::from_iter(ids.chunk_by(|a, b| self.task.links(a, b)));
        let each = linked.into_iter().map(|ids| self.in_order(transaction, ids));
        let verdicts = try_join_all(each).await?.concat();
        let refused = verdicts.iter().enumerate().filter_map(|(place, verdict)| match verdict {
            Verdict::Skipped { reason } => Some((place, reason.clone())),
            _ => None,
        });
        let refused = Vec::from_iter(refused);
        if refused.is_empty() { Ok(verdicts) } else { Err(Apart::Refused(refused)) }
    }

    async fn in_order(
        &self,
        transaction: &Transaction,
        ids: &[ClaimId],
    ) -> Result<Vec<Verdict>, Apart> {
        if ids.len() > 1 {
            // One round trip for all, in place of one for each.
            let keys = Vec::from_iter(ids.iter().flat_map(|id| [id.claim_key(), id.status_key()]));
            transaction.get_many(keys).await?;
        }
        let mut verdicts = Vec::new();
        for id in ids {
            verdicts.push(match self.decide(transaction, id.clone()).await {
                Ok(verdict) => verdict,
                Err(Error::Ledger(error @ (Conflict | Unavailable(_)))) => return Err(error.into()),
                Err(error) => match require::<Status>(transaction, id.status_key()).await {
                    Ok(status) if status.stage != self.task.stage() => Verdict::Gone,
                    _ => Verdict::Skipped { reason: error.to_string() },
                },
            });
        }
        Ok(verdicts)
    }

    async fn decide(&self, transaction: &Transaction, claim: ClaimId) -> Result<Verdict, Error> {
        if self.task == Task::Pay {
            let cents = Pay { claim, note: Vec::new() }.perform(transaction).await?;
            return Ok(Verdict::Paid { cents });
        }
        Ok(match WithDoubts(Adjudicate::new(claim)).perform(transaction).await? {
            // An insurer cannot take a ruling back.
            (_, doubts) if !doubts.is_empty() => {
                Verdict::Skipped { reason: format!("in doubt: {}", doubts.join("; ")) }
            }
            (owed, _) if owed.is_approved => Verdict::Approved { cents: owed.insurer },
            _ => Verdict::Denied,
        })
    }
}

/// It fetches a few claims at a time, so that it gives up before it holds many that are large.
async fn check_size(transaction: &Transaction, ids: &[ClaimId]) -> Result<(), Apart> {
    let (mut all, mut largest) = (0, 0);
    for some in ids.chunks(FETCHED) {
        let keys = Vec::from_iter(some.iter().map(ClaimId::claim_key));
        for claim in transaction.get_many(keys).await?.into_iter().flatten() {
            (all, largest) = (all + claim.len(), largest.max(claim.len()));
        }
        if all > TOGETHER_BYTES {
            return Err(Apart::Large((TOGETHER_BYTES / largest).max(1)));
        }
    }
    Ok(())
}
