//! A claim that has come from a billing system, which may send it any number of times.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::iter::successors;

use borsh::BorshSerialize;
use futures::future::{BoxFuture, try_join_all};
use futures::try_join;
use ledgerline_client::{Options, Transaction};

use super::amending::{replace, withdraw};
use super::operation::keep;
use super::submitting::fetch_terms;
use crate::accounts::account::Account;
use crate::accounts::associated::note_id;
use crate::accounts::delivery::{Earlier, Entry, Mark, Purpose, Trail};
use crate::accounts::meaning::{
    Candidate, claim_meant, is_of_another_sender, may_be_a_copy, replaced_version,
};
use crate::accounts::overlap::Change;
use crate::accounts::stored::CHECKS;
use crate::accounts::{checking, numbers};
use crate::documents::{fhir, x12};
use crate::history::served::is_copy;
use crate::store::notes::{Name, Note, Pointer};
use crate::store::pseudonyms::require_hidden;
use crate::store::source::opened_claim;
use crate::{Claim, ClaimId, Dated, Error, Operation, Story, Subject, Submit, Version};

const UNNUMBERED: &str = "an 837I replacement or void needs its claim's number in REF*F8: that is the 835's CLP07, and \
    the end of the claim's key";

/// How many of a name's further ones are searched for the number of a lost claim.
const NAMESAKES: usize = 256;

/// A FHIR or X12 claim, mapped and ready to save. Saving it again does nothing.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Bill {
    pub(crate) submit: Submit,
    pub(crate) purpose: Purpose,
    pub(crate) entry: Entry,
    /// What its billing system calls the claim. No other claim may have it.
    pub(crate) name: Name,
    /// The name of the claim whose `CLM01` it shares, if it is an interim bill or a late charge.
    pub(crate) shares: Option<Name>,
    /// What else a Claim is called.
    pub(crate) aliases: Vec<Name>,
    /// The digest of what may differ when it is exported again: a Claim's `id` and `meta`, or an
    /// 837's set.
    pub(crate) edition: Name,
    /// Why it cannot be priced, if it is sound otherwise.
    pub(crate) refusal: Option<String>,
    #[borsh(skip)]
    pub(crate) doubts: Vec<String>,
    /// The claim that a gateway served, if this was made from one.
    pub(crate) copy_of: Option<ClaimId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Billed {
    /// The claim that it made, or voided.
    pub claim: ClaimId,
    pub effect: Effect,
    /// What it leaves in doubt of the account's claims to later plans.
    pub doubts: Vec<String>,
}

impl Billed {
    fn new(claim: ClaimId, effect: Effect) -> Billed {
        Billed { claim, effect, doubts: Vec::new() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    Submitted,
    Corrected,
    Voided,
    /// It had been saved before.
    Repeated,
}

impl Effect {
    pub fn word(self) -> &'static str {
        match self {
            Effect::Submitted => "submitted",
            Effect::Corrected => "corrected",
            Effect::Voided => "voided",
            Effect::Repeated => "repeated",
        }
    }
}

impl Bill {
    /// The id that it takes if it makes a claim. The same name always gives the same id.
    pub fn id(&self) -> &ClaimId {
        &self.submit.claim
    }

    /// What its document leaves in doubt. None of that is counted as left.
    pub fn doubts(&self) -> Vec<String> {
        self.doubts.clone()
    }

    fn has_named(&self, story: &Story) -> bool {
        story.versions.iter().any(|it| it.claim.record.reference == self.submit.reference)
    }

    /// Whether it is a Claim with an `id` that no version in `story` has.
    fn has_new_id(&self, story: &Story) -> bool {
        let mut taken =
            story.versions.iter().filter_map(|it| fhir::id_of(&it.claim.record.document));
        fhir::id_of(&self.submit.document).is_some_and(|id| taken.all(|it| it != id))
    }

    /// The id of the claim that was given this name, unless that claim has been lost.
    async fn named(&self, transaction: &Transaction, name: Name) -> Result<Option<u64>, Error> {
        let Some(noted) = Note::Claim(name).read::<Pointer>(transaction).await? else {
            return Ok(None);
        };
        let claim = self.id().numbered(noted.id);
        let is_lost = noted.is_to(&claim) && !exists(transaction, &claim).await?;
        Ok((!is_lost).then_some(noted.id))
    }

    async fn find(
        &self,
        transaction: &Transaction,
        by: Earlier,
    ) -> Result<Option<Candidate>, Error> {
        let id = match by {
            Earlier::Numbered(id) | Earlier::Namesake(id) => id,
            Earlier::Named(name) => self.named(transaction, name).await?.unwrap_or(name.id()),
        };
        let Some(story) = Story::find(transaction, self.id().numbered(id)).await? else {
            return Ok(None);
        };
        // Their marks tell whether this entry is older than what stands.
        story.claims().try_for_each(Claim::require_opened)?;
        let is_meant = !matches!(by, Earlier::Namesake(_)) || self.has_named(&story);
        Ok(is_meant.then_some(Candidate { story, is_by_account: matches!(by, Earlier::Named(_)) }))
    }

    /// The same, with the claims that have taken [further names](Self::further_name).
    async fn find_all(
        &self,
        transaction: &Transaction,
        mut by: Earlier,
    ) -> Result<Vec<Candidate>, Error> {
        let mut all = Vec::new();
        while let Some(candidate) = self.find(transaction, by).await? {
            all.push(candidate);
            let Earlier::Named(name) = by else { break };
            by = Earlier::Named(name.next());
        }
        Ok(all)
    }

    /// The claim that it replaces or voids.
    async fn target(&self, transaction: &Transaction, ids: &[Earlier]) -> Result<Target, Error> {
        if ids.is_empty() {
            return Err(Error::Flawed(UNNUMBERED.into()));
        }
        let entry = self.submit.draft();
        let (found, named) = try_join!(
            try_join_all(ids.iter().map(|by| self.find_all(transaction, *by))),
            self.named(transaction, self.name),
        )?;
        let candidates = Vec::from_iter(found.into_iter().flatten());
        let versions = Vec::from_iter(candidates.iter().flat_map(|it| it.story.claims()));
        let account = Account::read(transaction, self.id(), &entry, &versions).await?;
        // What has been saved needs no second look, though its account may have grown since.
        let saved = candidates.iter().find(|it| self.note_among(&it.story).is_some());
        let story = match saved {
            Some(saved) => saved.story.clone(),
            None => claim_meant(&entry, candidates, &account)?,
        };
        let has_anothers_name = named.is_some() && !self.has_named(&story);
        let account = account.without(&story.latest().id);
        Ok(Target { story, account, has_free_name: named.is_none(), has_anothers_name })
    }

    fn as_original(&self) -> Submit {
        let mark = self.entry.mark(true);
        Submit { mark: Some(mark.to_text(self.edition)), ..self.submit.clone() }
    }

    /// Saves a plain original without reading its notes or its claim. If any of them is there after all, the
    /// transaction fails as `AlreadyExists`, and only [`run`](Operation::run) can tell what is to be done.
    pub(crate) async fn run_as_new(&self, transaction: &Transaction) -> Result<Billed, Error> {
        let is_plain =
            self.purpose == Purpose::Original && self.aliases.is_empty() && self.shares.is_none();
        if !is_plain || self.refusal.is_some() || self.copy_of.is_some() {
            return self.run(transaction).await;
        }
        CHECKS.require(transaction).await?;
        self.entry.delivery.note(transaction.client(), Options::default()).await?;
        let nested = transaction.nest().await?;
        let billed = self.open(nested.transaction()).await?;
        keep(nested)?;
        Note::Claim(self.name).write(transaction, &Pointer::to(self.id()))?;
        Note::Entry(self.entry.known.name)
            .write(transaction, &(Pointer::to(self.id()), self.edition))?;
        Ok(billed)
    }

    /// If it has been saved and `lost` before, it takes that number again where it can, since 835s and corrections have it.
    async fn submit(&self, transaction: &Transaction, lost: Option<u64>) -> Result<Billed, Error> {
        let (noted, is_there) =
            try_join!(self.named(transaction, self.name), exists(transaction, self.id()))?;
        if is_there
            && let Some(noted) = self.note_in(&Version::read(transaction, self.id().clone()).await?)
        {
            return self.repeat_unnoted(transaction, noted).await;
        }
        let further = match is_there {
            true => self.further_name(transaction).await?,
            false => lost.filter(|it| self.has_further_number(*it)).map(|_| self.name.next()),
        };
        if let Some(name) = further {
            let submit = Submit { claim: self.id().numbered(name.id()), ..self.submit.clone() };
            return Bill { name, submit, ..self.clone() }.submit_again(transaction, lost).await;
        }
        if noted.is_some() || is_there || self.copy_of.is_some() {
            return Err(Error::IdentifierReused);
        }
        let (billed, ()) = try_join!(
            self.open(transaction),
            Note::Claim(self.name).keep(transaction, Pointer::to(self.id())),
        )?;
        self.note_share(transaction).await?;
        Ok(billed)
    }

    fn submit_again<'a>(
        &'a self,
        transaction: &'a Transaction,
        lost: Option<u64>,
    ) -> BoxFuture<'a, Result<Billed, Error>> {
        Box::pin(self.submit(transaction, lost))
    }

    /// Whether one of its [further names](Self::further_name) gives this `number`.
    fn has_further_number(&self, number: u64) -> bool {
        let names = successors(Some(self.name.next()), |it| Some(it.next()));
        number != self.id().id && names.take(NAMESAKES).any(|it| it.id() == number)
    }

    /// The next name to try for an 837 that is evidently not the claim which has its own: it is another sender's, or
    /// one more late charge of that day.
    async fn further_name(&self, transaction: &Transaction) -> Result<Option<Name>, Error> {
        let entry = self.as_original().draft();
        let first = Story::read(transaction, self.id().clone()).await?;
        let is_further = x12::is_late_charge(&entry) || is_of_another_sender(&entry, &first);
        Ok((is_further && !may_be_a_copy(&entry, &first)).then(|| self.name.next()))
    }

    /// Makes its claim, unless its account has billed the same care.
    async fn open(&self, transaction: &Transaction) -> Result<Billed, Error> {
        let submit = self.as_original();
        let entry = submit.draft();
        let lineage = [Dated::now(transaction, entry.clone())];
        let (mut account, (), ()) = try_join!(
            Account::read(transaction, self.id(), &entry, &[]),
            Box::pin(checking::fetch(transaction, self.id(), &lineage, false)),
            note_id(transaction, self.id(), &entry.document),
        )?;
        if self.shares.is_some() {
            account.split(transaction, &entry).await?;
        }
        if !account.is_empty() {
            account.admit(&Change::new(&entry, &[], &[]))?;
        }
        let (is_namesake, ()) = try_join!(
            numbers::is_namesake(transaction, &entry, &[], &self.id().payer),
            fetch_terms(transaction, self.id()),
        )?;
        submit.file(transaction, Claim { is_namesake, ..entry.clone() }, &[]).await?;
        Ok(Billed::new(self.id().clone(), Effect::Submitted))
    }

    async fn note_share(&self, transaction: &Transaction) -> Result<(), Error> {
        let Some(name) = self.shares else { return Ok(()) };
        Note::Shared(name).keep(transaction, true).await
    }

    async fn replace(&self, transaction: &Transaction, ids: &[Earlier]) -> Result<Billed, Error> {
        let Target { story, mut account, has_free_name, has_anothers_name } =
            self.target(transaction, ids).await?;
        if let Some(noted) = self.note_among(&story) {
            return self.repeat_unnoted(transaction, noted).await;
        }
        let trail = Trail::read(transaction, &story).await?;
        let (latest, mark) = (story.latest(), self.entry.mark(has_free_name));
        let is_superseded =
            self.entry.is_superseded(&self.entry.earliest_mark(has_free_name), &trail, true);
        // A claim that has been reopened no longer asks for what its document does.
        let confirms = latest.claim.record.is_reopened && !is_superseded && !self.entry.is_reissue;
        // A billing system may export a correction again, which then seems to be a new one.
        if latest.void.is_none() && !confirms && self.says_the_same_as(latest) {
            if !is_superseded && !self.entry.is_reissue {
                Note::Mark(&latest.id, trail.count).keep(transaction, mark).await?;
            }
            return Ok(repeat_of(latest.id.clone()));
        }
        if is_superseded {
            return Err(Error::Superseded);
        }
        let is_after_its_own = self.entry.comes_with(story.versions.len() - 1, &trail);
        if self.entry.is_reissue
            && !is_after_its_own
            && story.versions.iter().any(|it| self.says_the_same_as(it))
        {
            return Err(Error::Reverted);
        }
        self.require_newer(ids, &story, &trail, &mark)?;
        if has_anothers_name {
            return Err(Error::IdentifierReused);
        }
        let is_renamed = has_free_name && !self.has_named(&story);
        let claim =
            self.id().numbered(if is_renamed { self.name } else { self.entry.known.name }.id());
        let with = Submit {
            claim: claim.clone(),
            mark: Some(mark.to_text(self.edition)),
            ..self.submit.clone()
        };
        let entry = with.draft();
        let versions = Vec::from_iter(story.claims());
        let change = Change::new(&entry, &versions, latest.ruled());
        let restated = account.take_restated(&change);
        account.admit(&change)?;
        let mut doubts = Vec::new();
        for Version { id, .. } in &restated {
            doubts.push(format!("it restates the late charge {}, which is now void", id.id));
            doubts.extend(withdraw(transaction, id, None, &[]).await?.1);
        }
        doubts.extend(replace(transaction, &latest.id, &with, entry.clone()).await?.1);
        // It takes a new name for good, or an original could bill it again.
        if is_renamed {
            Note::Claim(self.name).keep(transaction, Pointer::to(&claim)).await?;
        }
        Ok(Billed { claim, effect: Effect::Corrected, doubts })
    }

    /// An entry that has the latest version's number was made after that, whatever the clocks say.
    fn require_newer(
        &self,
        ids: &[Earlier],
        story: &Story,
        trail: &Trail,
        mark: &Mark,
    ) -> Result<(), Error> {
        let latest = story.latest().id.id;
        let is_named = [Earlier::Numbered(latest), Earlier::Namesake(latest)]
            .iter()
            .any(|it| ids.contains(it));
        match !is_named && self.entry.may_be_superseded(mark, trail) {
            true => Err(Error::Unordered(latest)),
            false => Ok(()),
        }
    }

    fn says_the_same_as(&self, version: &Version) -> bool {
        self.bills_as(version) && self.has_the_document_of(&version.claim.record)
    }

    fn has_the_document_of(&self, claim: &Claim) -> bool {
        let (standing, own) = (&claim.document, &self.submit.document);
        standing == own || fhir::is_same([standing, own])
    }

    fn bills_as(&self, version: &Version) -> bool {
        let standing = &version.claim.record;
        standing.reference == self.submit.reference && standing.lines == self.submit.lines
    }

    /// Whether a void may only report that a version has been replaced, as a FHIR server's export does.
    fn reports_a_correction(&self, story: &Story, trail: &Trail) -> bool {
        let references =
            story.versions.iter().filter_map(|it| it.claim.record.reference.as_deref());
        let served = |it: &Version| Name::of(&format!("Claim/{}", fhir::resource_id(&it.id)));
        let names = references.map(Name::of).chain(story.versions.iter().map(served));
        let names = Vec::from_iter(names.chain(self.aliases.iter().copied()));
        let id = fhir::id_of(&self.submit.document);
        let alike = story.versions.iter().enumerate().filter(|(_, it)| self.bills_as(it));
        let meant = alike
            .max_by_key(|(_, it)| id.is_some() && fhir::id_of(&it.claim.record.document) == id);
        // A version that was made and replaced between two exports has never been saved, whatever its lines.
        let is_unseen = self.has_new_id(story) && fhir::is_correction(&self.submit.document);
        let place = if is_unseen { Some(0) } else { meant.map(|(place, _)| place) };
        place.is_some_and(|place| {
            (is_unseen
                || !self.entry.comes_with(place, trail)
                || self.entry.is_corrected_later(&names))
                && self.entry.comes_with_correction_of(place, trail, &names)
        })
    }

    /// The place of the stored claim that it voids, or else 1. Any fault is left for [`void`](Self::void) to find.
    async fn place_voided(&self, transaction: &Transaction) -> Result<u8, Error> {
        let Purpose::Void(ids) = &self.purpose else { return Ok(1) };
        match Box::pin(self.target(transaction, ids)).await {
            Ok(target) => Ok(target.story.latest().claim.record.place_in_order()),
            Err(error @ Error::Ledger(_)) => Err(error),
            Err(_) => Ok(1),
        }
    }

    async fn void(&self, transaction: &Transaction, ids: &[Earlier]) -> Result<Billed, Error> {
        let Target { story, has_anothers_name, .. } = self.target(transaction, ids).await?;
        if has_anothers_name {
            return Err(Error::Ambiguous);
        }
        let claim = story.latest().id.clone();
        if story.latest().void.is_some() {
            return Ok(repeat_of(claim));
        }
        let trail = Trail::read(transaction, &story).await?;
        if self.entry.is_superseded(&self.entry.earliest_mark(false), &trail, false)
            || self.reports_a_correction(&story, &trail)
        {
            return Err(Error::Superseded);
        }
        if let Some(version) = replaced_version(&self.submit.draft(), &story) {
            // An export of a claim that has been withdrawn cancels each version in turn.
            return match self.entry.is_succeeded(&[&[self.name], &self.aliases[..]].concat()) {
                true => Ok(repeat_of(version.id.clone())),
                false => Err(Error::Replaced),
            };
        }
        self.require_newer(ids, &story, &trail, &self.entry.mark(false))?;
        let (_, doubts) = withdraw(transaction, &claim, None, &[]).await?;
        Ok(Billed { claim, effect: Effect::Voided, doubts })
    }

    /// Whether what an entry is noted to have done to a claim was lost with that claim's shard. A namesake may have taken
    /// its number since.
    async fn is_lost(&self, transaction: &Transaction, noted: Pointer) -> Result<bool, Error> {
        let claim = self.id().numbered(noted.id);
        let is_void = matches!(self.purpose, Purpose::Void(_));
        let stored = claim.stored(transaction.vault()).await?;
        let made = if is_void { stored.void_key() } else { stored.claim_key() };
        if !noted.is_to(&claim) {
            return Ok(false);
        }
        let is_there = transaction.get(made).await?.is_some();
        if !is_there || is_void {
            return Ok(!is_there);
        }
        // A correction that only says the same as its claim has not made it.
        let found = opened_claim(transaction, &stored).await?.record;
        Ok(self.entry.is_other_than_maker_of(&found) && !self.has_the_document_of(&found))
    }

    /// The answer to an entry that has been saved before, as the claim with this id.
    async fn repeat(&self, transaction: &Transaction, noted: Noted) -> Result<Billed, Error> {
        let claim = self.id().numbered(noted.0.id);
        if !exists(transaction, &claim).await? {
            return Err(Error::Remapped);
        }
        // A new edition of an old entry may be an export of it, or may ask to change back.
        if !matches!(self.purpose, Purpose::Void(_)) && noted.1 != self.edition {
            let story = Story::read_known(transaction, claim.clone()).await?;
            if story.latest().void.is_some() && !self.entry.is_voided_later() {
                return Err(Error::Revived);
            }
            if self.purpose != Purpose::Original
                && story.latest().id != claim
                && !self.entry.is_overtaken(&Trail::read(transaction, &story).await?)
            {
                return Err(Error::Reverted);
            }
        }
        self.note_share(transaction).await?;
        Ok(repeat_of(claim))
    }

    /// What was noted of its entry, if that made `version`.
    fn note_in(&self, version: &Version) -> Option<Noted> {
        Some((Pointer::to(&version.id), self.entry.edition_in(version)?))
    }

    fn note_among(&self, story: &Story) -> Option<Noted> {
        story.versions.iter().find_map(|it| self.note_in(it))
    }

    /// The answer to an entry whose note has been lost, which this puts back.
    async fn repeat_unnoted(
        &self,
        transaction: &Transaction,
        noted: Noted,
    ) -> Result<Billed, Error> {
        Note::Entry(self.entry.known.name).keep(transaction, noted).await?;
        self.repeat(transaction, noted).await
    }

    /// The version that this is, if a gateway served it and at most its status has been changed.
    async fn copied(&self, transaction: &Transaction) -> Result<Option<Version>, Error> {
        let served = self.copy_of.as_ref().filter(|it| it.numbered(self.id().id) == *self.id());
        let Some(served) = served else { return Ok(None) };
        if !exists(transaction, served).await? {
            return Ok(None);
        }
        let version = Version::read(transaction, served.clone()).await?;
        version.claim.record.require_not_lost()?;
        Ok(is_copy(&self.submit.document, &version).then_some(version))
    }
}

/// The claim that an entry means, and the rest of its account.
struct Target {
    story: Story,
    account: Account,
    /// Whether no claim has the entry's own name, and whether another claim does.
    has_free_name: bool,
    has_anothers_name: bool,
}

/// What [`Note::Entry`] holds.
type Noted = (Pointer, Name);

async fn exists(transaction: &Transaction, id: &ClaimId) -> Result<bool, Error> {
    let id = id.stored(transaction.vault()).await?;
    Ok(transaction.get(id.claim_key()).await?.is_some())
}

fn repeat_of(claim: ClaimId) -> Billed {
    Billed::new(claim, Effect::Repeated)
}

impl Subject for Bill {}

impl Operation for Bill {
    const NAME: &str = "bill";

    type Output = Billed;

    async fn perform(&self, transaction: &Transaction) -> Result<Billed, Error> {
        CHECKS.require(transaction).await?;
        // In a transaction of its own, since that note must stand even if this bill is refused.
        self.entry.delivery.note(transaction.client(), Options::default()).await?;
        if self.purpose == Purpose::Original {
            require_hidden(transaction.vault(), &self.id().payer, &self.id().patient).await?;
        }
        let note = Note::Entry(self.entry.known.name);
        let noted = note.read::<Noted>(transaction).await?;
        if let Some(noted) = noted
            && !self.is_lost(transaction, noted.0).await?
        {
            return self.repeat(transaction, noted).await;
        }
        let billed = match (&self.purpose, self.copied(transaction).await?) {
            // A version that has been replaced is served as `cancelled`, and its correction stands.
            (Purpose::Void(_), Some(it)) if it.replaced_by().is_some() => Err(Error::Superseded),
            (Purpose::Void(ids), _) => self.void(transaction, ids).await,
            (_, Some(version)) => return Ok(repeat_of(version.id)),
            _ if let Some(why) = &self.refusal => Err(Error::Flawed(why.clone())),
            (Purpose::Original, None) => self.submit(transaction, noted.map(|it| it.0.id)).await,
            (Purpose::Replace(ids), None) => self.replace(transaction, ids).await,
        }?;
        note.keep(transaction, (Pointer::to(&billed.claim), self.edition)).await?;
        Ok(billed)
    }
}

/// Bills that are saved in one transaction, whole or not at all.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Bills(pub Vec<Bill>);

impl Subject for Bills {}

impl Operation for Bills {
    const NAME: &str = "bills";

    type Output = Vec<Billed>;

    async fn perform(&self, transaction: &Transaction) -> Result<Vec<Billed>, Error> {
        let mut turns = Vec::new();
        for (turn, bill) in self.0.iter().enumerate() {
            let place = if self.0.len() > 1 { bill.place_voided(transaction).await? } else { 1 };
            turns.push((Reverse(place), turn));
        }
        // Claims to later plans are voided first. Otherwise an earlier plan's change would reopen them, and no
        // transaction can void what it has made.
        turns.sort();
        let mut all = BTreeMap::new();
        for (_, turn) in turns {
            all.insert(turn, self.0[turn].run(transaction).await?);
        }
        Ok(all.into_values().collect())
    }
}
