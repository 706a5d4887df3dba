//! Saving a file's bills as fast as the ledger takes them, with the results that they would have one by one.
//!
//! Originals do not bear on each other unless they share a name, so those to one insurer share a transaction. Any
//! other bill has one of its own, and waits for those before it that have its patient or one of its names.
//! An original is also in order with those whose care is on one of its sheets, unless they share a transaction.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use futures::channel::oneshot;
use futures::future::{Shared, join_all};
use futures::{FutureExt, Stream, StreamExt, stream};
use ledgerline_client::{Client, Options, Pace, Transaction, in_parallel};
use parking_lot::{Mutex, MutexGuard};

use crate::accounts::care::{self, Tag};
use crate::accounts::delivery::Purpose;
use crate::accounts::records::Sheet;
use crate::accounts::stored::CHECKS;
use crate::documents::fhir;
use crate::documents::shown::Shown;
use crate::store::notes::Name;
use crate::{Bill, Billed, Bills, Error, Obstacles, Operation};

/// The most originals in one transaction, and the most bytes of their documents.
pub(crate) const TOGETHER: usize = 64;
const TOGETHER_BYTES: usize = 256 << 10;

/// How many steps may be begun, of which most wait for an earlier one.
const STEPS_AHEAD: usize = 1_024;

/// A transaction of one bill reads more than an original does, and counts as so many of those.
const ALONE: usize = 8;

/// How often a bill is tried that conflicts while others of its file are saved.
const CALLS: usize = 4;

/// For transactions that weigh as much as they have claims.
pub(crate) fn pace() -> Pace {
    Pace::new(8 * TOGETHER as u32)
}

type Outcome = Result<Vec<Billed>, Error>;

/// The outcomes that wait for an earlier one, by their places in the file.
type Untold = BTreeMap<usize, Outcome>;

/// What is tried as one transaction.
#[derive(Default)]
struct Step {
    /// Its places in the file.
    places: Vec<usize>,
    bytes: usize,
    /// The earlier steps that must be over first.
    after: Vec<usize>,
}

/// The steps that have had a patient's bills.
#[derive(Default)]
struct History {
    last_change: Option<usize>,
    originals_since: Vec<usize>,
}

impl Bill {
    /// Every name under which it may leave a note or make a claim.
    fn names(&self) -> impl Iterator<Item = Name> {
        [self.name, self.entry.known.name]
            .into_iter()
            .chain(self.shares)
            .chain(fhir::Part::of(&self.submit.document).into_iter().flat_map(|it| {
                [it.ids(), it.names.iter().map(|it| Name::of(it)).collect()].concat()
            }))
            .chain(self.submit.reference.as_deref().map(Name::of))
            .chain(self.aliases.iter().copied())
    }

    /// What its patient goes by, with the claims that it follows, and the sheets that its own names have for its days.
    fn care(&self) -> (BTreeSet<Tag>, Vec<Sheet>) {
        let draft = self.submit.draft();
        let mut names = care::names(self.id(), &draft);
        let sheets = Sheet::all(&names, Shown::or_bare(&draft).days.into_iter().flatten());
        names.extend(self.submit.after().iter().chain([self.id()]).map(Tag::of_member));
        (names, sheets)
    }
}

fn steps(all: &[Bills]) -> Vec<Step> {
    let (mut steps, mut open) = (Vec::<Step>::new(), HashMap::<&str, usize>::new());
    let (mut named, mut patients) =
        (BTreeMap::<Name, usize>::new(), BTreeMap::<Tag, History>::new());
    let mut entered = BTreeMap::<Sheet, usize>::new();
    for (place, Bills(bills)) in all.iter().enumerate() {
        let original = match &bills[..] {
            // An interim bill reads its account's claims.
            [bill] if bill.copy_of.is_some() || bill.shares.is_some() => None,
            [bill] if bill.purpose == Purpose::Original => Some(bill),
            _ => None,
        };
        let mut after = Vec::from_iter(
            bills.iter().flat_map(Bill::names).filter_map(|it| named.get(&it).copied()),
        );
        let (names, sheets): (Vec<_>, Vec<_>) = bills.iter().map(Bill::care).unzip();
        let (names, sheets) = (BTreeSet::from_iter(names.into_iter().flatten()), sheets.concat());
        let beside = Vec::from_iter(sheets.iter().filter_map(|it| entered.get(it).copied()));
        for history in names.iter().filter_map(|name| patients.get(name)) {
            after.extend(history.last_change);
            after.extend(history.originals_since.iter().filter(|_| original.is_none()));
        }
        // A step waits only for earlier ones, so an original joins none that began before what it waits for.
        let (payer, bytes) =
            (original.map(|it| &*it.id().payer), original.map_or(0, |it| it.submit.document.len()));
        let joined = payer.and_then(|payer| open.get(payer).copied()).filter(|number| {
            let step = &steps[*number];
            step.places.len() < TOGETHER
                && step.bytes + bytes <= TOGETHER_BYTES
                && after.iter().all(|it| it < number)
                && beside.iter().all(|it| it <= number)
        });
        let number = joined.unwrap_or(steps.len());
        steps.resize_with(steps.len().max(number + 1), Step::default);
        steps[number].places.push(place);
        steps[number].bytes += bytes;
        steps[number].after.extend(after.into_iter().chain(beside).filter(|it| *it != number));

        open.extend(payer.map(|payer| (payer, number)));
        named.extend(bills.iter().flat_map(Bill::names).map(|name| (name, number)));
        entered.extend(sheets.into_iter().map(|sheet| (sheet, number)));
        for name in names {
            let history = patients.entry(name).or_default();
            match original {
                Some(_) => history.originals_since.push(number),
                None => {
                    *history = History { last_change: Some(number), originals_since: Vec::new() }
                }
            }
        }
    }
    steps
}

/// Why originals were not saved together.
enum Apart {
    /// Those at these places are refused, as far as one attempt can tell.
    Refused(Vec<usize>),
    Ledger(ledgerline_client::Error),
}

impl From<ledgerline_client::Error> for Apart {
    fn from(error: ledgerline_client::Error) -> Apart {
        Apart::Ledger(error)
    }
}

fn is_outage(error: &ledgerline_client::Error) -> bool {
    Obstacles::is_outage(&error.clone().into())
}

/// The bills of one file, on their way to the ledger.
pub struct Filing {
    client: Client,
    options: Options,
    all: Arc<[Bills]>,
    obstacles: Mutex<Obstacles>,
    pace: Pace,
    /// Until one of its originals turns out to be there.
    seems_new: AtomicBool,
    saved_alone: AtomicUsize,
}

impl Filing {
    /// Each of `all` is saved whole or not at all.
    pub fn new(client: &Client, options: Options, all: Arc<[Bills]>) -> Filing {
        let (client, pace) = (client.clone(), pace());
        let (obstacles, saved_alone) = Default::default();
        Filing { client, options, all, obstacles, pace, seems_new: true.into(), saved_alone }
    }

    /// Refuses a whole file, where each of its bills would be refused until the [upgrade](crate::upgrade) has run.
    pub async fn require_upgraded(client: &Client, options: Options) -> Result<(), Error> {
        CHECKS.require_ahead(client, options).await
    }

    /// Saves them, and gives the outcome of each, in their order. One that fails stops no other.
    #[expect(clippy::async_yields_async, reason = "steps begin in turn, and end in any order")]
    pub fn outcomes(self) -> impl Stream<Item = Outcome> {
        let (steps, filing) = (steps(&self.all), Arc::new(self));
        let last = filing.clone();
        let mut ends = Vec::<Shared<oneshot::Receiver<()>>>::new();
        let begin = move |Step { places, after, .. }: Step| {
            let mut earlier = Vec::from_iter(after.into_iter().map(|number| ends[number].clone()));
            earlier.retain(|end| end.clone().now_or_never().is_none());
            let (under_way, end) = oneshot::channel();
            ends.push(end.shared());
            let filing = filing.clone();
            async move {
                // Tasks start in any order, so it takes its turn here, unless it would hold that idle.
                let weight = places.len().max(ALONE);
                let turn =
                    if earlier.is_empty() { Some(filing.pace.turn(weight).await) } else { None };
                in_parallel(async move {
                    join_all(earlier).await;
                    let _turn = match turn {
                        Some(turn) => turn,
                        None => filing.pace.turn(weight).await,
                    };
                    let outcomes = filing.save(places).await;
                    drop(under_way);
                    outcomes
                })
            }
        };
        let ended = stream::iter(steps).then(begin).buffer_unordered(STEPS_AHEAD).boxed();
        stream::unfold(Some((ended, Untold::new(), 0)), move |state| {
            let filing = last.clone();
            async move {
                let (mut ended, mut untold, mut next) = state?;
                let Some(outcomes) = ended.next().await else {
                    filing.save_put_off(&mut untold).await;
                    return Some((Vec::from_iter(untold.into_values()), None));
                };
                untold.extend(outcomes);
                let mut due = Vec::new();
                while untold.get(&next).is_some_and(|it| !filing.is_put_off(next, it)) {
                    due.extend(untold.remove(&next));
                    next += 1;
                }
                Some((due, Some((ended, untold, next))))
            }
        })
        .flat_map(stream::iter)
    }

    /// Whether it is a replacement that clashes with another bill, which the rest of the file may yet change.
    fn is_put_off(&self, place: usize, outcome: &Outcome) -> bool {
        matches!(outcome, Err(Error::BilledTwice(_)))
            && matches!(self.all[place].0[..], [Bill { purpose: Purpose::Replace(_), .. }])
    }

    /// Tries those again once the rest is over. A later entry for the same claim supersedes one if it has been saved.
    /// One that has failed might have, so nothing of its patient's before it is tried.
    async fn save_put_off(&self, untold: &mut Untold) {
        let (mut failed, mut places) = (HashSet::new(), Vec::new());
        for (place, outcome) in untold.iter().rev().filter(|(_, it)| it.is_err()) {
            let mut patients = self.all[*place].0.iter().map(|it| &it.id().patient);
            if !self.is_put_off(*place, outcome) {
                failed.extend(patients);
            } else if !patients.any(|it| failed.contains(it)) {
                places.insert(0, *place);
            }
        }
        while !places.is_empty() {
            let count = places.len();
            for place in &places {
                untold.insert(*place, self.save_alone(*place).await);
            }
            places.retain(|place| self.is_put_off(*place, &untold[place]));
            if places.len() == count {
                break;
            }
        }
    }

    fn obstacles(&self) -> MutexGuard<'_, Obstacles> {
        self.obstacles.lock()
    }

    /// Whatever cannot be saved together is tried by itself, which tells why.
    async fn save(&self, mut places: Vec<usize>) -> Vec<(usize, Outcome)> {
        let (mut alone, mut outcomes) = (Vec::new(), Vec::new());
        alone.extend(
            places.extract_if(.., |it| self.obstacles().check(self.all[*it].0[0].id()).is_err()),
        );
        while places.len() > 1 {
            let as_new = self.seems_new.load(Ordering::Relaxed);
            match self.save_together(&places, as_new).await {
                Ok(all) => {
                    outcomes.extend(places.drain(..).zip(all.into_iter().map(|it| Ok(vec![it]))))
                }
                Err(Apart::Refused(some)) => {
                    alone.extend(places.extract_if(.., |it| some.contains(it)))
                }
                Err(Apart::Ledger(error)) if is_outage(&error) => {
                    self.obstacles().learn(self.all[places[0]].0[0].id(), &error.clone().into());
                    outcomes
                        .extend(places.drain(..).map(|place| (place, Err(error.clone().into()))));
                }
                Err(Apart::Ledger(ledgerline_client::Error::AlreadyExists { .. })) if as_new => {
                    self.seems_new.store(false, Ordering::Relaxed)
                }
                Err(Apart::Ledger(_)) => break,
            }
        }
        let alone = alone
            .into_iter()
            .chain(places)
            .map(async |place| (place, self.save_alone(place).await));
        outcomes.extend(join_all(alone).await);
        outcomes
    }

    async fn save_together(&self, places: &[usize], as_new: bool) -> Result<Vec<Billed>, Apart> {
        let work = |transaction: Transaction| async move {
            let run = async |bill: &Bill| {
                if as_new {
                    bill.run_as_new(&transaction).await
                } else {
                    bill.run(&transaction).await
                }
            };
            let runs = places.iter().map(|place| run(&self.all[*place].0[0]));
            let (mut all, mut refused) = (Vec::new(), Vec::new());
            for (outcome, place) in join_all(runs).await.into_iter().zip(places) {
                match outcome {
                    Ok(billed) => all.push(billed),
                    Err(Error::Ledger(error)) if is_outage(&error) => {
                        return Err(Apart::Ledger(error));
                    }
                    Err(_) => refused.push(*place),
                }
            }
            if refused.is_empty() { Ok(all) } else { Err(Apart::Refused(refused)) }
        };
        Ok(self.client.transact_with(self.options.clone(), work).await?.value)
    }

    /// Unless it would only wait for what an earlier one has waited for in vain.
    async fn save_alone(&self, place: usize) -> Outcome {
        let bills = &self.all[place];
        let ids = Vec::from_iter(bills.0.iter().map(Bill::id));
        ids.iter().try_for_each(|id| self.obstacles().check(id))?;
        let work = |transaction: Transaction| async move { bills.run(&transaction).await };
        let mut calls = 1;
        loop {
            let before = self.saved_alone.load(Ordering::Relaxed);
            match self.client.transact_with(self.options.clone(), work).await {
                Ok(saved) => {
                    self.saved_alone.fetch_add(1, Ordering::Relaxed);
                    return Ok(saved.value);
                }
                // Its own file's corrections take turns at the hospital's account, and may have used up its time.
                Err(Error::Ledger(ledgerline_client::Error::Conflict))
                    if calls < CALLS && self.saved_alone.load(Ordering::Relaxed) > before =>
                {
                    calls += 1
                }
                Err(error) => {
                    self.obstacles().learn_of_all(&ids, &error);
                    return Err(error);
                }
            }
        }
    }
}
