//! The order of a claim's originals, corrections and voids, which must hold however their files are
//! rejected, interrupted and sent again.
//!
//! Before any of a file is saved, the hospital notes that it has arrived. Each entry that is saved
//! then leaves a [`Mark`] on its claim. An entry that is still missing is compared with those marks.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::try_join_all;
use ledgerline_client::{Client, Commit, Options, Transaction};

use crate::model::days::{Micros, micros};
use crate::model::made::Made;
use crate::store::notes::{Name, Note, last_of};
use crate::{Claim, Error, Story, Version, Zone};

/// How many arrivals are noted in one transaction.
const AT_ONCE: usize = 128;

/// What came together, in one file or one request. Nothing in it depends on the directory.
#[derive(Debug, Default)]
pub struct Delivery {
    /// Where each entry first comes, and when it says there that it was made.
    places: BTreeMap<Name, (usize, Made)>,
    /// The `CLM01` or identifier of each entry in turn, and the turn of the last void of each.
    accounts: Vec<Name>,
    voids: BTreeMap<Name, usize>,
    /// The Claims in it that say that they replace the claim of each name.
    corrections: BTreeMap<Name, Vec<Name>>,
    /// The names of the cancelled Claims in it that say the same.
    successors: BTreeMap<Name, Vec<Name>>,
    /// The sets of an 837, or FHIR's Claims, in order.
    parts: Vec<Name>,
    arrivals: OnceLock<BTreeMap<Name, Micros>>,
}

impl Delivery {
    pub(crate) fn add_entry(&mut self, known: Known, made: Made, account: &str, is_void: bool) {
        if is_void {
            self.voids.insert(Name::of(account), self.accounts.len());
        }
        self.accounts.push(Name::of(account));
        let place = self.places.len();
        for name in [known.name, known.seat] {
            self.places.entry(name).or_insert((place, made));
        }
    }

    pub(crate) fn add_correction(&mut self, known: Known, of: Name) {
        self.corrections.entry(of).or_default().push(known.name);
    }

    pub(crate) fn add_successor(&mut self, name: Name, of: Name) {
        self.successors.entry(of).or_default().push(name);
    }

    /// Its corrections of the claim that has these `names`, or of a cancelled version that leads back to that.
    fn corrections_of(&self, names: &[Name]) -> impl Iterator<Item = &Name> {
        let (mut all, mut new) = (BTreeSet::new(), names.to_vec());
        while let Some(name) = new.pop() {
            if all.insert(name) {
                new.extend(self.successors.get(&name).into_iter().flatten());
            }
        }
        all.into_iter().filter_map(|name| self.corrections.get(&name)).flatten()
    }

    fn place_of(&self, entry: &Known) -> Option<(usize, Made)> {
        self.places.get(&entry.seat).or(self.places.get(&entry.name)).copied()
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
        let present = client.present_within(options.timeout).await?;
        let (mut arrivals, now) = (BTreeMap::new(), micros(present.time().date()));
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
        if before.is_none() && !arrivals.contains_key(&name) {
            Note::Arrival(name).write(transaction, &now)?;
        }
        arrivals.entry(name).or_insert(before.unwrap_or(now));
    }
    Ok(arrivals)
}

/// What an entry is known by when it is sent again, whatever the directory then says.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Known {
    /// What it says, and how often that has come before it. So a claim can be changed back.
    pub name: Name,
    /// What it says, and its `rank`. This stays the same if an earlier entry is mended to say so too.
    seat: Name,
    /// How many entries before it have the same `CLM01` or identifier.
    rank: u32,
}

/// Counts the entries of an 837's set, or of a FHIR file.
#[derive(Default)]
pub(crate) struct Tally(BTreeMap<Name, u32>);

impl Tally {
    pub fn next(&mut self, content: Name, account: &str, is_original: bool) -> Known {
        let mut count = |name| *self.0.entry(name).and_modify(|count| *count += 1).or_default();
        let rank = count(Name::of_all(&account));
        if is_original {
            return Known { name: content, seat: content, rank };
        }
        let name = match count(content) {
            0 => content,
            before => Name::of_all(&("name", content, before)),
        };
        Known { name, seat: Name::of_all(&("seat", content, rank)), rank }
    }
}

/// One original, correction or void, as it was sent.
#[derive(Clone, Debug, BorshSerialize)]
pub(crate) struct Entry {
    pub known: Known,
    pub made: Made,
    pub arrival: Arrival,
    /// That of the directory.
    #[borsh(skip)]
    pub zone: Option<Zone>,
    /// Whether its set says that it has been sent before. It is then older than it seems.
    #[borsh(skip)]
    pub is_reissue: bool,
    /// How many entries come before it in its delivery.
    #[borsh(skip)]
    pub turn: usize,
    #[borsh(skip)]
    pub delivery: Arc<Delivery>,
}

/// Each lists what the earlier claim may be called, all of which must mean the same claim or none.
/// Whichever version of it is named, it is the latest that is replaced or voided.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub(crate) enum Purpose {
    Original,
    Replace(Vec<Earlier>),
    Void(Vec<Earlier>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub(crate) enum Earlier {
    Numbered(u64),
    /// The same, but only if that claim has had this bill's reference.
    Namesake(u64),
    /// By a name that the hospital has noted.
    Named(Name),
}

/// The part of a delivery whose arrival is an entry's.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub(crate) enum Arrival {
    /// An 837's set, which stays the same when a claim in it is mended.
    InSet(Name),
    /// A Claim, which is known again by its `content`, however often a file repeats that. If it is
    /// mended, it is known only by an `identifier` that no saved claim has had.
    Alone { content: Name, identifier: Name },
}

/// What a saved entry leaves in the record of the version that it made, so that no loss of a shard can
/// part the two. A later correction that says just what that version does leaves another, as a note.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Mark {
    entry: Known,
    made: Made,
    arrived: Micros,
}

impl Mark {
    /// A record has it with its entry's `edition`.
    pub fn to_text(self, edition: Name) -> String {
        hex::encode(borsh::to_vec(&(self, edition)).expect("encoding into memory cannot fail"))
    }

    fn of(version: &Version) -> Option<Mark> {
        Some(Mark::with_edition(&version.claim.record)?.0)
    }

    fn with_edition(claim: &Claim) -> Option<(Mark, Name)> {
        borsh::from_slice(&hex::decode(claim.mark.as_ref()?).ok()?).ok()
    }

    /// Whether the entry that made `one` is surely older than `other`.
    pub fn is_made_before(one: &Claim, other: &Claim) -> bool {
        let made = |claim| Mark::with_edition(claim).map(|(mark, _)| mark.made);
        match (made(one), made(other)) {
            (Some(one), Some(other)) => one.is_before(other),
            (Some(one), None) => other.typed_at.is_some_and(|at| one.is_over_by(at)),
            (None, other) => one
                .typed_at
                .zip(other.and_then(|it| it.window(None)))
                .is_some_and(|(at, it)| at < it.0),
        }
    }

    /// Whether two originals have come in one set, and had the same turn among their account's entries there.
    pub fn is_in_the_place_of(one: &Claim, other: &Claim) -> bool {
        let [one, other] =
            [one, other].map(|it| Mark::with_edition(it).map(|(_, edition)| edition));
        one.is_some() && one == other
    }
}

/// The marks on a claim.
pub(crate) struct Trail {
    /// Of the entries that made its versions. One that was made by hand has none.
    makers: Vec<Option<Mark>>,
    /// The last on its latest version, and how many of that one's are notes.
    last: Option<Mark>,
    pub count: u32,
    /// When its last correction by hand was made, or its original, if that is by hand and still stands.
    typed_at: Option<Micros>,
    is_original: bool,
    /// When the hospital gave up its earlier notes, if the claim is older than that.
    forgotten_at: Option<Micros>,
}

impl Trail {
    pub async fn read(transaction: &Transaction, story: &Story) -> Result<Trail, Error> {
        let (makers, latest) =
            (Vec::from_iter(story.versions.iter().map(Mark::of)), story.latest());
        // Each new export of a correction adds one.
        let (noted, count) = last_of(|it| Note::Mark(&latest.id, it).read(transaction)).await?;
        let last = noted.or(Mark::of(latest));
        let is_original = story.claims().skip(1).all(|it| it.is_reopened);
        // A record that does not say is no newer than its timestamp, which can refuse an entry and lets none in.
        let time = |it: &Version| it.claim.record.typed_at.unwrap_or(micros(it.claim.at));
        let mut versions = story.versions[usize::from(!is_original)..].iter();
        let typed_at = versions.rfind(|it| Mark::of(it).is_none()).map(time);
        let began = makers[0].map_or_else(|| time(&story.versions[0]), |mark| mark.arrived);
        let forgotten_at =
            Some(micros(transaction.vault().remembers_since())).filter(|at| began < *at);
        Ok(Trail { makers, last, count, typed_at, is_original, forgotten_at })
    }

    /// A Claim that was edited in place has kept its original's `created`, which says nothing of the edit.
    fn time_of(&self, Mark { made, .. }: &Mark) -> Made {
        let is_edited = made.created.is_some()
            && self.makers[0].is_some_and(|it| it.made.created == made.created);
        if is_edited { Made { updated: made.updated, ..Made::default() } } else { *made }
    }
}

impl Entry {
    /// Its delivery must have been noted. If it `has_free_name`, no saved claim has had its identifier.
    pub fn mark(&self, has_free_name: bool) -> Mark {
        let part = match self.arrival {
            Arrival::InSet(set) => set,
            Arrival::Alone { identifier, .. } if has_free_name => identifier,
            Arrival::Alone { .. } => self.known.name,
        };
        Mark { entry: self.known, made: self.made, arrived: self.arrival_of(part) }
    }

    /// Its mark if it is a copy of an entry with the same content. That is likely and not certain, so it can refuse
    /// this entry, and is never left on the claim to let an older one in.
    pub fn earliest_mark(&self, has_free_name: bool) -> Mark {
        let mark = self.mark(has_free_name);
        let Arrival::Alone { content, .. } = self.arrival else { return mark };
        Mark { arrived: mark.arrived.min(self.arrival_of(content)), ..mark }
    }

    fn arrival_of(&self, part: Name) -> Micros {
        self.delivery.arrivals.get().expect("a bill notes its delivery first")[&part]
    }

    /// Which edition of it made `version`, if any did.
    pub fn edition_in(&self, version: &Version) -> Option<Name> {
        let (mark, edition) = Mark::with_edition(&version.claim.record)?;
        (mark.entry.name == self.known.name).then_some(edition)
    }

    /// Whether a `claim` bears the mark of another entry.
    pub fn is_other_than_maker_of(&self, claim: &Claim) -> bool {
        Mark::with_edition(claim).is_some_and(|(mark, _)| mark.entry.name != self.known.name)
    }

    /// Whether its file has the version at `place`.
    pub fn comes_with(&self, place: usize, trail: &Trail) -> bool {
        trail.makers[place].is_some_and(|mark| self.delivery.place_of(&mark.entry).is_some())
    }

    /// Whether it is a Claim whose file has a correction that is later than the version at `place`. One that
    /// is not saved yet is known by naming the claim by one of its `names`.
    pub fn comes_with_correction_of(&self, place: usize, trail: &Trail, names: &[Name]) -> bool {
        let is_here = |mark: &Mark| self.delivery.place_of(&mark.entry).is_some();
        let (earlier, later) = trail.makers.split_at(place + 1);
        let is_new = |name: &Name| earlier.iter().flatten().all(|it| it.entry.name != *name);
        matches!(self.arrival, Arrival::Alone { .. })
            && (later.iter().flatten().any(is_here)
                || self.delivery.corrections_of(names).any(is_new))
    }

    /// Whether its own file goes on to correct the claim that has these `names`, after its first copy of this Claim.
    pub fn is_corrected_later(&self, names: &[Name]) -> bool {
        let Arrival::Alone { content, .. } = &self.arrival else { return false };
        let place = |name: &Name| self.delivery.places[name].0;
        self.delivery.corrections_of(names).any(|it| place(it) > place(content))
    }

    /// What tells this `export` of it from another. An original that comes twice in one file has two.
    pub fn edition(&self, export: &impl BorshSerialize, purpose: &Purpose) -> Name {
        Name::of_all(&(export, (*purpose == Purpose::Original).then_some(self.known.rank)))
    }

    /// Whether its file also cancels a correction of the claim that has these `names`.
    pub fn is_succeeded(&self, names: &[Name]) -> bool {
        names.iter().any(|name| self.delivery.successors.contains_key(name))
    }

    /// Whether its own file goes on to void its claim.
    pub fn is_voided_later(&self) -> bool {
        let Delivery { accounts, voids, .. } = &*self.delivery;
        voids.get(&accounts[self.turn]).is_some_and(|void| *void > self.turn)
    }

    /// Whether a later entry of its own file has been saved.
    pub fn is_overtaken(&self, trail: &Trail) -> bool {
        let (place, made) = self.delivery.places[&self.known.seat];
        let marks = trail.makers.iter().flatten().chain(&trail.last);
        let mut saved = marks.filter_map(|mark| self.delivery.place_of(&mark.entry));
        saved.any(|(other, then)| other > place && then.compare(made).is_ge())
    }

    /// Without the notes from before some time, a file may have arrived whenever it can have been made.
    fn at_its_earliest(&self, mark: Mark, trail: &Trail) -> Mark {
        let made = mark.made.window(None).map_or(0, |(first, _)| first);
        let goes_on = trail.last.is_some_and(|last| self.delivery.place_of(&last.entry).is_some());
        match trail.forgotten_at {
            Some(at) if made < at && !goes_on => Mark { arrived: mark.arrived.min(made), ..mark },
            _ => mark,
        }
    }

    /// Whether it may be older than its claim's last correction, which came by another clock, or beside which its own
    /// time says nothing.
    pub fn may_be_superseded(&self, mine: &Mark, trail: &Trail) -> bool {
        if self.is_reissue || (matches!(self.arrival, Arrival::InSet(_)) && self.made.set.is_none())
        {
            return !trail.is_original && !self.comes_with(trail.makers.len() - 1, trail);
        }
        // Whichever zone a hospital is in, two of its local times can be compared.
        let are_local = mine.made.is_local() && trail.last.is_some_and(|it| it.made.is_local());
        let zone = self.zone.clone().or(are_local.then_some(Zone::UTC));
        let zone = zone.as_ref();
        let corrected_by = match trail.last {
            _ if trail.is_original => None,
            None => trail.typed_at,
            // Two Claims of one time are in order only within a file.
            Some(last) if mine.made.is_tied_with(last.made) => {
                return self.delivery.place_of(&last.entry).is_none();
            }
            Some(last) if last.made.set.is_some() == mine.made.set.is_some() => None,
            Some(last) => last.made.window(zone).map(|(_, end)| end.min(last.arrived)),
        };
        corrected_by.is_some_and(|at| trail.time_of(mine).may_be_before(at, zone))
    }

    /// Whether any later entry has been saved: made later, or else later in the file, or else later
    /// to arrive. A correction that has only arrived before its original has waited for it.
    pub fn is_superseded(&self, mine: &Mark, trail: &Trail, is_correction: bool) -> bool {
        let mine = &self.at_its_earliest(*mine, trail);
        let has_waited = is_correction && trail.is_original;
        let mut corrections = trail.makers.iter().skip(1).flatten();
        let is_older = |at| mine.arrived < at || trail.time_of(mine).is_over_by(at);
        if self.is_overtaken(trail)
            || corrections.any(|it| mine.made.is_before(it.made))
            || (!has_waited && trail.typed_at.is_some_and(is_older))
        {
            return true;
        }
        let Some(last) = &trail.last else { return false };
        let is_in_this_file = self.delivery.place_of(&last.entry).is_some();
        match (mine.made.compare(last.made), self.arrival) {
            // Its original may have been touched or exported since.
            _ if has_waited && is_in_this_file => false,
            (Ordering::Less, _) => true,
            (Ordering::Greater, _) => false,
            _ if has_waited => false,
            // The Claim before it seems to have arrived later, if that one has been mended.
            (_, Arrival::Alone { .. }) if is_in_this_file => false,
            // What followed it in its set may have been cut out.
            (_, Arrival::InSet(_)) if !is_in_this_file && last.arrived == mine.arrived => {
                last.entry.rank > mine.entry.rank
            }
            _ => last.arrived > mine.arrived,
        }
    }
}
