//! The step that each member runs once, over the claims that an earlier release or a reload has left it.
//!
//! It is a list of [`PASSES`], each of which visits every claim of the member's. Code that relies on a pass calls
//! [`Pass::require`], so it needs no second way to deal with older records.

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_client::{Charter, Client, Level, Listing, Options, Outage, Transaction};
use serde::Serialize;

use crate::accounts::{records, stored, survey};
use crate::operations::duplicates;
use crate::plans::counting;
use crate::store::notes::{create_missing, last_of};
use crate::store::pass::{Pass, Visit};
use crate::store::sealed::Renewed;
use crate::{ClaimId, Error, HOSPITAL, Stage, claims_at};

/// In the order in which they run.
const PASSES: &[Pass] = &[
    survey::NOTES,
    survey::SHARED_NUMBERS,
    counting::DEDUCTIBLES,
    duplicates::SERVICES,
    stored::ENTRIES,
    stored::LINKS,
    stored::CHECKS,
];

const PAGE: usize = 1_000;
const AT_ONCE: usize = 32;

/// What a person should know of a stored claim.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Finding {
    pub claim: String,
    pub finding: String,
}

/// How far the upgrade has come.
#[derive(Clone, Debug)]
pub struct Progress {
    pub pass: &'static str,
    /// How many claims that pass has visited in this run.
    pub claims: u64,
    /// Those since the last report.
    pub findings: Vec<Finding>,
}

/// The second that the listing of each stage has reached.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Reached([Option<String>; Stage::ALL.len()]);

/// Brings a member's stored claims up to this release. It resumes where it was stopped, and is safe to repeat.
#[derive(Clone, Copy, Debug, Default)]
pub struct Upgrade {
    /// Whether to visit again what an earlier run has, so as to see all findings.
    pub from_the_start: bool,
    /// Whether to go on past claims that the keyring does not open. A new claim is then not checked against them.
    pub skip_locked: bool,
}

impl Upgrade {
    pub async fn save(
        self,
        client: &Client,
        options: Options,
        mut tell: impl FnMut(Progress),
    ) -> Result<(), Error> {
        // It does not count for an amendment that takes effect meanwhile.
        let charter = client.governing_charter().await?;
        if charter.level() < Level::SECOND {
            return Err(Error::Ledger(Outage::FirstLevel.into()));
        }
        if client.role() == Some(HOSPITAL) {
            records::require_kept(client)?;
        }
        let sealed = Renewed::new(client.snapshot_of_all().await?);
        for pass in PASSES.iter().filter(|it| client.role() == Some(it.role)) {
            let walk =
                Walk { client, charter, options: &options, sealed: &sealed, pass, upgrade: self };
            walk.run(&mut tell).await?;
        }
        Ok(())
    }
}

struct Walk<'a> {
    client: &'a Client,
    charter: &'a Charter,
    options: &'a Options,
    sealed: &'a Renewed,
    pass: &'static Pass,
    upgrade: Upgrade,
}

impl Walk<'_> {
    /// A claim only moves on to later stages, so none is missed if a newer snapshot takes over.
    async fn run(&self, mut tell: impl FnMut(Progress)) -> Result<(), Error> {
        let (last, mut saved) = self.read_progress().await?;
        let mut reached = last.filter(|_| !self.upgrade.from_the_start).unwrap_or_default();
        let mut claims = 0;
        for (number, stage) in Stage::ALL.into_iter().enumerate() {
            let after = reached.0[number].clone();
            let mut listing = Listing { after, ..claims_at(self.client, stage) };
            loop {
                let page = self.sealed.take(&mut listing, PAGE).await?;
                let ids = Vec::from_iter(page.iter().filter_map(|it| ClaimId::from_key(&it.key)));
                let each = stream::iter(ids).map(|id| self.visit(id, stage));
                let found: Vec<_> = each.buffer_unordered(AT_ONCE).try_collect().await?;
                claims += page.len() as u64;
                let findings = found.into_iter().flatten().collect();
                tell(Progress { pass: self.pass.name, claims, findings });
                if let Some(last) = page.last() {
                    reached.0[number] = last.place.split('/').next().map(String::from);
                    self.keep(saved, borsh::to_vec(&reached).expect("it fits in memory")).await?;
                    saved += 1;
                }
                if page.len() < PAGE {
                    break;
                }
            }
        }
        if self.pass.is_whole {
            self.keep(saved, borsh::to_vec(&Reached::default()).expect("it fits in memory"))
                .await?;
        }
        self.keep("done", Vec::new()).await
    }

    /// A claim that can never be read must not stop its member's billing for good, so that is only a finding.
    async fn visit(&self, id: ClaimId, stage: Stage) -> Result<Option<Finding>, Error> {
        let Walk { client, options, sealed, pass, upgrade, .. } = *self;
        let visit = Visit { client, options, sealed, id, stage };
        let finding = match (pass.visit)(&visit).await {
            Err(error @ Error::Locked(_)) if !upgrade.skip_locked => return Err(error),
            Err(error @ (Error::Locked(_) | Error::Malformed(_) | Error::TwoPlans)) => {
                Some(format!("passed over: {error}"))
            }
            found => found?,
        };
        let Some(finding) = finding else { return Ok(None) };
        let shown = visit.id.clone().revealed(client.vault()).await.unwrap_or(visit.id);
        Ok(Some(Finding { claim: shown.claim_key().to_string(), finding }))
    }

    /// The last record of progress, and how many there are.
    async fn read_progress(&self) -> Result<(Option<Reached>, u32), Error> {
        let work = |transaction: Transaction| async move {
            last_of(|number| transaction.get(self.pass.key(self.client, self.charter, number)))
                .await
        };
        let (last, count) = self.client.transact_with(self.options.clone(), work).await?.value;
        Ok((last.and_then(|it| borsh::from_slice(&it).ok()), count))
    }

    async fn keep(&self, record: impl std::fmt::Display, value: Vec<u8>) -> Result<(), Error> {
        let record = (self.pass.key(self.client, self.charter, record), value.into());
        create_missing(self.client, self.options.clone(), &[record]).await
    }
}
