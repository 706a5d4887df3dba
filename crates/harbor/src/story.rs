//! All that has happened to a claim. It is made from the records that the rules protect, and never
//! stored, so it cannot disagree with them.

use std::collections::BTreeMap;
use std::time::SystemTime;

use borsh::BorshSerialize;
use futures::try_join;
use ledgerline_client::secrecy::Locked;
use ledgerline_client::{Charter, Entry, Key, Snapshot, Transaction, Vault};
use parking_lot::Mutex;
use serde::Serialize;
use utoipa::ToSchema;

use crate::erasure::Figures;
use crate::{
    Cents, Claim, ClaimId, Error, Line, LineRuling, Operation, Owed, Payment, Reason, Record,
    Refunded, Response, Stage, Status, Voided, opened, origin,
};

/// A record, and the timestamp of the transaction that wrote it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Dated<R> {
    pub at: SystemTime,
    pub record: R,
}

impl Dated<ledgerline_client::Value> {
    pub(crate) fn of(entry: Entry) -> Option<Self> {
        let Entry::Record { stamp, value } = entry else { return None };
        Some(Dated { at: stamp.ts.date(), record: value })
    }
}

/// A transaction or a snapshot.
pub trait Source: Sync {
    fn charter(&self) -> &Charter;

    fn vault(&self) -> Vault<'_>;

    fn dated(
        &self,
        key: Key,
    ) -> impl Future<Output = Result<Option<Dated<ledgerline_client::Value>>, Error>> + Send;
}

impl Source for Snapshot {
    fn vault(&self) -> Vault<'_> {
        self.client().vault()
    }

    fn charter(&self) -> &Charter {
        self.client().charter()
    }

    async fn dated(&self, key: Key) -> Result<Option<Dated<ledgerline_client::Value>>, Error> {
        Ok(Dated::of(self.entry(key).await?))
    }
}

impl Source for Transaction {
    fn vault(&self) -> Vault<'_> {
        Transaction::vault(self)
    }

    fn charter(&self) -> &Charter {
        self.client().charter()
    }

    /// What the transaction or its batch has written has no timestamp yet, and is dated now.
    async fn dated(&self, key: Key) -> Result<Option<Dated<ledgerline_client::Value>>, Error> {
        let Some(record) = self.get(key.clone()).await? else { return Ok(None) };
        let at = match self.entry(key.clone()).await? {
            Entry::Record { stamp, .. } if !self.has_written(&key) && stamp.ts.0 > 0 => stamp.ts,
            _ => self.client().now(),
        };
        Ok(Some(Dated { at: at.date(), record }))
    }
}

/// It does not open the body.
pub(crate) async fn find<R: Record>(
    source: &impl Source,
    key: Key,
) -> Result<Option<Dated<R>>, Error> {
    let Some(Dated { at, record }) = source.dated(key).await? else { return Ok(None) };
    Ok(Some(Dated { at, record: R::from_value(&record).ok_or(Error::Malformed(R::NAME))? }))
}

/// With its body, or else with why that cannot be had.
pub(crate) async fn find_opened<R: Record>(
    source: &impl Source,
    key: Key,
) -> Result<Option<(Dated<R>, Option<Locked>)>, Error> {
    let Some(Dated { at, record }) = source.dated(key.clone()).await? else { return Ok(None) };
    let (value, why) = opened(source.vault(), &key, record).await?;
    Ok(Some((Dated { at, record: R::from_value(&value).ok_or(Error::Malformed(R::NAME))? }, why)))
}

pub(crate) async fn opened_claim(
    source: &impl Source,
    id: &ClaimId,
) -> Result<Dated<Claim>, Error> {
    let found = find_opened::<Claim>(source, id.claim_key()).await?;
    let (mut claim, why) = found.ok_or(Error::Missing(Claim::NAME))?;
    claim.record.unopened = why.or(claim.record.unopened);
    Ok(claim)
}

/// The [`lineage`] of a claim, with their bodies.
pub(crate) async fn opened_lineage(
    source: &impl Source,
    id: &ClaimId,
) -> Result<Vec<Dated<Claim>>, Error> {
    let mut claims = vec![opened_claim(source, id).await?];
    while let Some(number) = claims[claims.len() - 1].record.replaces {
        claims.push(opened_claim(source, &id.numbered(number)).await?);
    }
    Ok(claims)
}

/// That of the first version in the `lineage` of the stored claim `id`.
pub(crate) fn first_id(id: &ClaimId, lineage: &[Dated<Claim>]) -> ClaimId {
    id.numbered(lineage.iter().rev().find_map(|it| it.record.replaces).unwrap_or(id.id))
}

/// The claim that `id` was before any correction, with its number.
pub(crate) async fn first_version(
    source: &impl Source,
    id: &ClaimId,
) -> Result<(u64, Dated<Claim>), Error> {
    let mut claims = lineage(source, id).await?;
    Ok((first_id(id, &claims).id, claims.pop().expect("a claim is in its own lineage")))
}

/// The claim `id`, and then each one before it that has been corrected.
pub(crate) async fn lineage(
    source: &impl Source,
    id: &ClaimId,
) -> Result<Vec<Dated<Claim>>, Error> {
    let (mut claims, mut next) = (Vec::new(), Some(id.id));
    while let Some(number) = next {
        let claim = find::<Claim>(source, id.numbered(number).claim_key()).await?;
        let claim = claim.ok_or(Error::Missing(Claim::NAME))?;
        next = claim.record.replaces;
        claims.push(claim);
    }
    Ok(claims)
}

/// A claim as it was first submitted, or one correction of it, with all its records.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version {
    pub id: ClaimId,
    pub claim: Dated<Claim>,
    pub status: Dated<Status>,
    pub response: Option<Dated<Response>>,
    pub payment: Option<Dated<Payment>>,
    pub refund: Option<Dated<Refunded>>,
    pub void: Option<Dated<Voided>>,
    /// The table of each of its other records whose body does not open, with the reason.
    pub unopened: BTreeMap<&'static str, Locked>,
}

impl Version {
    /// Its ids are [shown](ClaimId::shown), in whichever form `id` is.
    pub async fn read(source: &impl Source, id: ClaimId) -> Result<Version, Error> {
        async fn other<R: Record>(
            source: &impl Source,
            key: Key,
            unopened: &Mutex<BTreeMap<&'static str, Locked>>,
        ) -> Result<Option<Dated<R>>, Error> {
            let Some((record, why)) = find_opened(source, key).await? else { return Ok(None) };
            unopened.lock().extend(why.map(|why| (R::NAME, why)));
            Ok(Some(record))
        }
        let unopened = Mutex::default();
        let (vault, id) = (source.vault(), id.stored(source.vault()).await?);
        let (mut claim, status, mut response, payment, refund, mut void) = try_join!(
            opened_claim(source, &id),
            other(source, id.status_key(), &unopened),
            other(source, id.response_key(), &unopened),
            other(source, id.payment_key(), &unopened),
            other(source, id.refund_key(), &unopened),
            other::<Voided>(source, id.void_key(), &unopened),
        )?;
        let status = status.ok_or(Error::Missing(Claim::NAME))?;
        let bodies = [claim.record.unopened, unopened.lock().get(Response::NAME).copied()];
        if let Some(ruling) = response.as_mut().filter(|_| bodies.contains(&Some(Locked::Erased))) {
            Figures::recall(vault.client(), &id, &mut ruling.record).await?;
        }
        let later = void.as_mut().and_then(|void| void.record.replaced_by.as_mut());
        for number in claim.record.replaces.iter_mut().chain(later) {
            *number = id.numbered(*number).shown(vault).await?.id;
        }
        Ok(Version {
            id: id.shown(vault).await?,
            claim,
            status,
            response,
            payment,
            refund,
            void,
            unopened: unopened.into_inner(),
        })
    }

    pub fn stage(&self) -> Stage {
        self.status.record.stage
    }

    pub(crate) fn ruling(&self) -> Option<&Response> {
        self.response.as_ref().map(|it| &it.record)
    }

    /// When its refund last grew, if that was after its stage last changed.
    pub fn refunded_last(&self) -> Option<&Dated<Refunded>> {
        self.refund.as_ref().filter(|refund| refund.at > self.status.at)
    }

    /// When any of its records last changed, as `2030-01-31T09:30:00Z`.
    pub fn changed(&self) -> String {
        self.refunded_last().map_or_else(|| self.status.time(), Dated::time)
    }

    pub fn replaces(&self) -> Option<ClaimId> {
        Some(self.id.numbered(self.claim.record.replaces?))
    }

    pub fn replaced_by(&self) -> Option<ClaimId> {
        Some(self.id.numbered(self.void.as_ref()?.record.replaced_by?))
    }

    /// Why each cent of each line is not paid, by the bodies that open. The lists are empty until there is a ruling.
    pub(crate) fn all_reductions(&self) -> Vec<Vec<(Reason, Cents)>> {
        let claim = &self.claim.record;
        let mut all = self.response.as_ref().map_or(Vec::new(), |it| claim.reductions(&it.record));
        all.resize(claim.lines.len(), Vec::new());
        all
    }

    /// What its document, and any ruling on it, leave in doubt.
    pub fn doubts(&self) -> Vec<String> {
        let claim = &self.claim.record;
        self.response.as_ref().map_or_else(|| claim.doubts(), |it| claim.doubts_after(&it.record))
    }

    pub fn owed(&self) -> Option<Owed> {
        let owed = self.claim.record.owed(&self.response.as_ref()?.record);
        Some(Owed { knows_patients_share: self.knows_patients_share(), ..owed })
    }

    /// Each line, with its ruling once there is one.
    pub fn lines(&self) -> impl Iterator<Item = (&Line, Option<&LineRuling>)> {
        let rulings = self.response.iter().flat_map(|it| &it.record.lines).map(Some);
        self.claim.record.lines.iter().zip(rulings.chain(std::iter::repeat(None)))
    }
}

/// Every version of a claim, oldest first. All but the last are void.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Story {
    pub versions: Vec<Version>,
    /// See [`origin::loaded_before`].
    pub loaded_before: SystemTime,
}

impl Story {
    /// The id may be that of any version.
    pub async fn read(source: &impl Source, id: ClaimId) -> Result<Story, Error> {
        let loaded_before = origin::loaded_before(source.charter());
        let mut story = Story { versions: vec![Version::read(source, id).await?], loaded_before };
        // A transaction's reads may disagree until it is checked, but claims never change, so these
        // links form no loop.
        while let Some(earlier) = story.versions[0].replaces() {
            story.versions.insert(0, Version::read(source, earlier).await?);
        }
        while let Some(later) = story.latest().replaced_by() {
            story.versions.push(Version::read(source, later).await?);
        }
        Ok(story)
    }

    /// For what is decided by its documents, and so must wait while their keys are lost.
    pub(crate) async fn read_known(source: &impl Source, id: ClaimId) -> Result<Story, Error> {
        let story = Story::read(source, id).await?;
        story.claims().try_for_each(Claim::require_not_lost)?;
        Ok(story)
    }

    /// The same, or `None` if there is no such claim.
    pub(crate) async fn find(source: &impl Source, id: ClaimId) -> Result<Option<Story>, Error> {
        match source.dated(id.stored(source.vault()).await?.claim_key()).await? {
            Some(_) => Story::read_known(source, id).await.map(Some),
            None => Ok(None),
        }
    }

    pub(crate) fn has(&self, id: &ClaimId) -> bool {
        self.versions.iter().any(|it| it.id == *id)
    }

    pub(crate) fn first(&self) -> &Claim {
        &self.versions[0].claim.record
    }

    pub(crate) fn claims(&self) -> impl DoubleEndedIterator<Item = &Claim> {
        self.versions.iter().map(|it| &it.claim.record)
    }

    /// When one of its records was made, unless it was loaded from another consortium.
    pub fn time<R>(&self, record: &Dated<R>) -> Option<String> {
        (record.at >= self.loaded_before).then(|| record.time())
    }

    pub fn latest(&self) -> &Version {
        self.versions.last().expect("a story has a version")
    }
}

/// Either party reads the story of a claim.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Inquire {
    pub claim: ClaimId,
}

impl Operation for Inquire {
    const NAME: &str = "inquire";

    type Output = Story;

    async fn perform(&self, transaction: &Transaction) -> Result<Story, Error> {
        Story::read(transaction, self.claim.clone()).await
    }
}

/// A story as the shell, the gateway and Python show it. Amounts are in cents, and times in UTC.
/// A record that was loaded from another consortium has no time.
#[derive(Debug, Serialize, ToSchema)]
pub struct StoryForm {
    /// Oldest first. All but the last are void.
    versions: Vec<VersionForm>,
}

#[derive(Debug, Serialize, ToSchema)]
struct VersionForm {
    claim: String,
    /// submitted, approved, denied, paid, voided or reversed.
    stage: &'static str,
    /// The hospital's own name for the claim.
    reference: Option<String>,
    /// Why its reference, document, modifiers and dates are not known, if they are not.
    #[serde(skip_serializing_if = "Option::is_none")]
    unopened: Option<String>,
    /// The key of the offer whose fees price it.
    priced_by: String,
    /// Its plan's place among the patient's. The first is 1.
    place: u8,
    /// What the plan before has left in all, if the lines' `left_cents` share an amount.
    left_in_all_cents: Option<u32>,
    /// What the earlier plans' figures leave in doubt. None of it is counted as left.
    doubts: Vec<String>,
    submitted_at: Option<String>,
    billed_cents: u32,
    lines: Vec<LineForm>,
    ruling: Option<RulingForm>,
    payment: Option<Movement>,
    /// All that was refunded, and when the last of it was.
    refund: Option<Movement>,
    /// What the void gave back.
    void: Option<Movement>,
    replaces: Option<String>,
    replaced_by: Option<String>,
}

#[derive(Debug, Serialize, ToSchema)]
struct LineForm {
    #[serde(flatten)]
    line: Line,
    /// What the plan before has left to the patient, if the claim states that.
    left_cents: Option<u32>,
    #[schema(value_type = Option<String>)]
    denial: Option<Reason>,
    /// Once there is a ruling, this and the reductions add up to what was billed, unless a body does not open.
    insurer_owes_cents: Option<u32>,
    /// Its `PR` reductions: what is left of it to the next plan.
    patient_owes_cents: Option<u32>,
    reductions: Vec<Reduction>,
}

#[derive(Debug, Serialize, ToSchema)]
struct Reduction {
    #[schema(value_type = String, example = "CO-45")]
    reason: Reason,
    cents: u32,
}

#[derive(Debug, Serialize, ToSchema)]
struct RulingForm {
    at: Option<String>,
    approved: bool,
    insurer_owes_cents: u32,
    /// The deductible, the coinsurance, and the lines that are denied as `PR`. It is null if only a body that does
    /// not open could tell.
    patient_owes_cents: Option<u32>,
    /// As much of that as is for denied lines, if any is.
    #[serde(skip_serializing_if = "Option::is_none")]
    patient_denied_cents: Option<u32>,
    /// How far it is below the contract.
    adjustment_cents: u32,
}

#[derive(Debug, Serialize, ToSchema)]
struct Movement {
    at: Option<String>,
    cents: u32,
}

impl<R> Dated<R> {
    /// What a transaction is about to save.
    pub(crate) fn now(transaction: &Transaction, record: R) -> Dated<R> {
        Dated { at: transaction.client().now().date(), record }
    }

    /// Another `record` of the same time.
    pub(crate) fn with<T>(&self, record: T) -> Dated<T> {
        Dated { at: self.at, record }
    }

    /// As `2030-01-31T09:30:00Z`.
    pub fn time(&self) -> String {
        humantime::format_rfc3339_seconds(self.at).to_string()
    }
}

impl From<&Story> for StoryForm {
    fn from(story: &Story) -> StoryForm {
        StoryForm { versions: story.versions.iter().map(|it| version_form(story, it)).collect() }
    }
}

fn version_form(story: &Story, version: &Version) -> VersionForm {
    let (key, claim) = (|id: ClaimId| id.claim_key().to_string(), &version.claim.record);
    let movement = |at, cents| Movement { at, cents };
    VersionForm {
        claim: key(version.id.clone()),
        stage: version.stage().word(),
        reference: claim.reference.clone(),
        unopened: claim.unopened.map(|why| why.to_string()),
        priced_by: version.id.contract().offer_key(claim.offer).to_string(),
        place: claim.place_in_order(),
        left_in_all_cents: claim.left_in_all,
        doubts: version.doubts(),
        submitted_at: story.time(&version.claim),
        billed_cents: claim.billed(),
        lines: line_forms(version),
        ruling: version.response.as_ref().zip(version.owed()).map(|it| ruling_form(story, it)),
        payment: version.payment.as_ref().map(|it| movement(story.time(it), it.record.amount)),
        refund: version.refund.as_ref().map(|it| movement(story.time(it), it.record.total)),
        void: version.void.as_ref().map(|it| movement(story.time(it), it.record.returned)),
        replaces: version.replaces().map(key),
        replaced_by: version.replaced_by().map(key),
    }
}

fn line_forms(version: &Version) -> Vec<LineForm> {
    let mut left = version.claim.record.left.iter().flatten().copied();
    let mut shares = version.patients_shares().into_iter();
    let form = |((line, ruling), reductions): ((&Line, Option<&LineRuling>), Vec<_>)| LineForm {
        line: line.clone(),
        left_cents: left.next(),
        denial: ruling.and_then(|ruling| ruling.denial.clone()),
        insurer_owes_cents: ruling.map(|ruling| ruling.benefit),
        patient_owes_cents: shares.next().flatten(),
        reductions: reductions
            .into_iter()
            .map(|(reason, cents)| Reduction { reason, cents })
            .collect(),
    };
    version.lines().zip(version.reductions()).map(form).collect()
}

fn ruling_form(story: &Story, (response, owed): (&Dated<Response>, Owed)) -> RulingForm {
    RulingForm {
        at: story.time(response),
        approved: owed.is_approved,
        insurer_owes_cents: owed.insurer,
        patient_owes_cents: owed.knows_patients_share.then(|| owed.patient()),
        patient_denied_cents: Some(owed.patient_denied)
            .filter(|it| *it > 0 && owed.knows_patients_share),
        adjustment_cents: owed.adjustment,
    }
}
