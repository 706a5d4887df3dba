//! Writing the notes that a hospital's stored claims lack, so that the checks of a new claim find them.
//!
//! A build from before level 2 wrote fewer kinds of note, and the loss of a shard can take any. So the hospital goes
//! through its claims once, and again through those that have changed while such a build may still have been running.

use std::time::SystemTime;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_client::{Charter, Client, Key, Listing, Options, Transaction};

use crate::account::Account;
use crate::notes::{Note, keys_noted_since};
use crate::plan::micros;
use crate::sealed::Renewed;
use crate::story::{first_id, opened_lineage};
use crate::{ClaimId, Error, Obstacles, Stage, claims_at, origin, snapshot_after, x12};

const PAGE: usize = 1_000;
const AT_ONCE: usize = 32;

/// The time before which a claim may have been stored without its notes, if there has been one.
pub(crate) fn unnoted_before(charter: &Charter) -> Option<SystemTime> {
    let founded = charter.chain().last()?.begins().date();
    Some(x12::second_level(charter).max(begins_anew(charter))).filter(|it| *it > founded)
}

/// When the consortium was loaded, or got the table for its claims' keys. What a survey did before then is not enough.
fn begins_anew(charter: &Charter) -> SystemTime {
    keys_noted_since(charter).into_iter().fold(origin::loaded_before(charter), Ord::max)
}

/// What [`Note::Survey`] holds.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Progress {
    /// The second that the listing of each stage has reached.
    reached: [Option<String>; Stage::ALL.len()],
    /// Every claim from before this many microseconds since 1970 has its notes.
    through: u64,
}

struct Survey<'a> {
    client: &'a Client,
    options: Options,
    /// When it [began anew](begins_anew), in microseconds, and the [time](unnoted_before) that it must reach.
    start: u64,
    end: SystemTime,
    progress: Progress,
    /// How many notes of progress there are.
    count: u32,
}

/// Writes the notes that the hospital's stored claims lack. It resumes where it was stopped.
pub async fn survey(client: &Client, options: Options) -> Result<(), Error> {
    let charter = client.governing_charter().await?;
    let start = micros(begins_anew(charter));
    let end = unnoted_before(charter).filter(|_| client.role() == Some(crate::HOSPITAL));
    let Some(end) = end else { return Ok(()) };
    let read =
        |transaction| async move { Note::last(&transaction, |it| Note::Survey(start, it)).await };
    let (progress, count) = client.transact_with(options.clone(), read).await?.value;
    let mut survey =
        Survey { client, options, start, end, progress: progress.unwrap_or_default(), count };
    let through = survey.progress.through;
    if through >= micros(end) {
        return Ok(());
    }
    match survey.go_on().await {
        // All that it misses is from an older build that still runs, and makes no such checks itself.
        Err(error) if through > 0 && Obstacles::is_outage(&error) => Ok(()),
        result => result,
    }
}

impl Survey<'_> {
    /// A claim only moves on to later stages, so none is missed if a newer snapshot takes over.
    async fn go_on(&mut self) -> Result<(), Error> {
        let began = self.client.now().date().min(self.end);
        let sealed = Renewed::new(snapshot_after(self.client, began).await?);
        let mut is_whole = true;
        for (number, stage) in Stage::ALL.into_iter().enumerate() {
            let after = self.progress.reached[number].clone();
            let mut listing = Listing { after, ..claims_at(self.client, stage) };
            loop {
                let page = sealed.take(&mut listing, PAGE).await?;
                let keys = Vec::from_iter(page.iter().map(|it| it.key.clone()));
                let each = stream::iter(keys).map(|key| self.visit(&sealed, key));
                let noted: Vec<bool> = each.buffer_unordered(AT_ONCE).try_collect().await?;
                is_whole &= !noted.contains(&false);
                if let Some(last) = page.last() {
                    self.progress.reached[number] = last.place.split('/').next().map(String::from);
                }
                if page.len() < PAGE {
                    break;
                } else if is_whole {
                    self.save().await?;
                }
            }
        }
        self.progress.through = micros(began);
        if is_whole { self.save().await } else { Ok(()) }
    }

    async fn save(&mut self) -> Result<(), Error> {
        let (note, progress) = (Note::Survey(self.start, self.count), &self.progress);
        let work = |transaction| async move { note.keep(&transaction, progress).await };
        self.client.transact_with(self.options.clone(), work).await?;
        self.count += 1;
        Ok(())
    }

    /// False if the claim is locked for now, and must be visited again.
    async fn visit(&self, sealed: &Renewed, key: Key) -> Result<bool, Error> {
        let Some(id) = ClaimId::from_key(&key) else { return Ok(true) };
        match self.write_notes(sealed, &id).await {
            Ok(()) | Err(Error::Malformed(_)) => Ok(true),
            Err(Error::Locked(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    async fn write_notes(&self, sealed: &Renewed, id: &ClaimId) -> Result<(), Error> {
        let lineage = &sealed.read(|it| async move { opened_lineage(&it, id).await }).await?;
        let versions = &Vec::from_iter(lineage.iter().rev().map(|it| &it.record));
        if lineage[0].at >= self.end {
            return Ok(());
        }
        versions.iter().try_for_each(|it| it.require_not_lost())?;
        if versions.iter().all(|it| it.reference.is_none()) {
            return Ok(());
        }
        let first = &first_id(id, lineage).revealed(self.client.vault()).await?;
        let first = &lineage[lineage.len() - 1].with(first);
        let work = |transaction: Transaction| async move {
            // It would be refused if it were empty.
            transaction.get(id.claim_key()).await?;
            x12::is_namesake(&transaction, &lineage[0].record, &lineage[1..], &id.payer).await?;
            Account::join(&transaction, first.clone(), versions).await
        };
        self.client.transact_with(self.options.clone(), work).await.map(drop)
    }
}
