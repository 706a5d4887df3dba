//! The order of a claim's originals, corrections and voids, which must hold however their files are
//! rejected, interrupted and sent again.
//!
//! Before any of a file is saved, the hospital notes that it has arrived. Each entry that is saved
//! then leaves a [`Mark`] on its claim. An entry that is still missing is compared with those marks.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::try_join_all;
use ledgerline_client::{Client, Commit, Options, Transaction};

use crate::notes::{Name, Note};
use crate::{ClaimId, Error, Story};

/// How many arrivals are noted in one transaction.
const AT_ONCE: usize = 128;

/// Microseconds since 1970.
type Micros = u64;

fn micros(time: SystemTime) -> Micros {
    let since = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    since.as_micros().try_into().unwrap_or(Micros::MAX)
}

/// What came together, in one file or one request. Nothing in it depends on the directory.
#[derive(Debug, Default)]
pub struct Delivery {
    /// Where each entry first comes.
    places: BTreeMap<Name, usize>,
    /// The sets of an 837, or FHIR's Claims, in order.
    parts: Vec<Name>,
    arrivals: OnceLock<BTreeMap<Name, Micros>>,
}

impl Delivery {
    pub(crate) fn add_entry(&mut self, name: Name) {
        let place = self.places.len();
        self.places.entry(name).or_insert(place);
    }

    pub(crate) fn add_part(&mut self, name: Name) {
        self.parts.push(name);
    }

    /// Notes that it has arrived, unless it has before. Saving any of its bills does this too, but
    /// a file of which nothing can be saved must keep its place among the others all the same.
    pub async fn note(&self, client: &Client, options: Options) -> Result<(), Error> {
        self.note_in_steps(client, options, |_| Ok(())).await
    }

    /// Like [`note`](Self::note), for a caller that must hear of each transaction, and may stop after it.
    pub async fn note_in_steps(
        &self,
        client: &Client,
        options: Options,
        after_each: impl Fn(Option<Commit>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        if self.arrivals.get().is_some() {
            return Ok(());
        }
        let (mut arrivals, now) = (BTreeMap::new(), micros(client.now().date()));
        let parts = Vec::from_iter(self.parts.iter().copied().zip(now..));
        for some in parts.chunks(AT_ONCE) {
            let work = |transaction| async move { note_arrivals(&transaction, some).await };
            let saved = client.transact_with(options.clone(), work).await?;
            after_each(saved.commit)?;
            arrivals.extend(saved.value);
        }
        self.arrivals.get_or_init(|| arrivals);
        Ok(())
    }
}

/// When each of them first arrived.
async fn note_arrivals(
    transaction: &Transaction,
    parts: &[(Name, Micros)],
) -> Result<BTreeMap<Name, Micros>, Error> {
    let noted = parts.iter().map(|(name, _)| Note::Arrival(*name).read(transaction));
    let (noted, mut arrivals) = (try_join_all(noted).await?, BTreeMap::new());
    for (&(name, now), before) in parts.iter().zip(noted) {
        arrivals.entry(name).or_insert_with(|| {
            before.unwrap_or_else(|| {
                Note::Arrival(name).write(transaction, &now);
                now
            })
        });
    }
    Ok(arrivals)
}

/// When a billing system says that it made an entry. Only times of one kind are compared.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Made {
    /// An 837's set, as `YYYYMMDDHHMM`.
    Set(u64),
    /// A Claim's `meta.lastUpdated` or `created`, in milliseconds since 1970.
    Updated(u64),
    Created(u64),
    /// A `created` that has no time, as `YYYYMMDD`.
    Day(u64),
}

impl Made {
    fn compare(this: Option<Made>, other: Option<Made>) -> Ordering {
        use Made::{Created, Day, Set, Updated};
        match this.zip(other) {
            Some(
                (Set(a), Set(b))
                | (Updated(a), Updated(b))
                | (Created(a), Created(b))
                | (Day(a), Day(b)),
            ) => a.cmp(&b),
            _ => Ordering::Equal,
        }
    }
}

/// One original, correction or void, as it was sent.
#[derive(Clone, Debug, BorshSerialize)]
pub(crate) struct Entry {
    /// It is the same whenever the entry is sent again, whatever the directory then says.
    pub name: Name,
    pub made: Option<Made>,
    pub arrival: Arrival,
    #[borsh(skip)]
    pub delivery: Arc<Delivery>,
}

/// The part of a delivery whose arrival is an entry's.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub(crate) enum Arrival {
    /// An 837's set, which stays the same when a claim in it is mended. The `rank` counts the
    /// earlier entries in it that have the same `CLM01`.
    InSet { set: Name, rank: u32 },
    /// A Claim. If it is mended, it is known again only by an `identifier` that it is the first to use.
    Alone { identifier: Name },
}

/// What a saved entry leaves on the version that it made. A later correction that says just what
/// that version does leaves another.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Mark {
    entry: Name,
    made: Option<Made>,
    arrived: (Micros, u32),
}

impl Mark {
    pub fn leave(&self, transaction: &Transaction, on: &ClaimId, number: u32) {
        Note::Mark(on, number).write(transaction, self);
    }
}

/// The marks on a claim.
pub(crate) struct Trail {
    /// Of the entries that made its versions. One that was made by hand has none.
    makers: Vec<Mark>,
    /// The last on its latest version, and how many that has.
    last: Option<Mark>,
    pub count: u32,
    latest_at: Micros,
    is_original: bool,
}

impl Trail {
    pub async fn read(transaction: &Transaction, story: &Story) -> Result<Trail, Error> {
        let makers = story.versions.iter().map(|it| Note::Mark(&it.id, 0).read(transaction));
        let makers = try_join_all(makers).await?.into_iter().flatten().collect();
        // Each new export of a correction adds one, so the last is found by doubling strides.
        let (latest, mut last, mut count, mut stride) = (story.latest(), None, 0, 1);
        while stride > 0 {
            match Note::Mark(&latest.id, count + stride - 1).read(transaction).await? {
                Some(mark) => (last, count, stride) = (Some(mark), count + stride, stride * 2),
                None => stride /= 2,
            }
        }
        let is_original = story.versions.len() == 1;
        Ok(Trail { makers, last, count, latest_at: micros(latest.claim.at), is_original })
    }
}

impl Entry {
    /// Its delivery must have been noted.
    pub fn mark(&self, has_new_identifier: bool) -> Mark {
        let (part, rank) = match self.arrival {
            Arrival::InSet { set, rank } => (set, rank),
            Arrival::Alone { identifier } if has_new_identifier => (identifier, 0),
            Arrival::Alone { .. } => (self.name, 0),
        };
        let arrivals = self.delivery.arrivals.get().expect("a bill notes its delivery first");
        Mark { entry: self.name, made: self.made, arrived: (arrivals[&part], rank) }
    }

    /// Whether an entry that comes later in its own file has been saved.
    pub fn is_overtaken(&self, trail: &Trail) -> bool {
        let place = |entry| self.delivery.places.get(entry);
        trail.makers.iter().chain(&trail.last).any(|it| place(&it.entry) > place(&self.name))
    }

    /// Whether any later entry has been saved: later in the file, or else made later, or else
    /// later to arrive. A correction that has only arrived before its original has waited for it.
    pub fn is_superseded(&self, mine: &Mark, trail: &Trail, is_correction: bool) -> bool {
        if self.is_overtaken(trail) {
            return true;
        }
        let has_waited = is_correction && trail.is_original;
        let Some(last) = &trail.last else {
            return !has_waited && trail.latest_at > mine.arrived.0;
        };
        let is_in_this_file = self.delivery.places.contains_key(&last.entry);
        match (Made::compare(mine.made, last.made), self.arrival) {
            (Ordering::Less, _) => true,
            (Ordering::Greater, _) => false,
            _ if has_waited => false,
            // The Claim before it seems to have arrived later, if that one has been mended.
            (_, Arrival::Alone { .. }) if is_in_this_file => false,
            _ if is_in_this_file => last.arrived.0 > mine.arrived.0,
            _ => last.arrived > mine.arrived,
        }
    }
}
