//! All that has happened to a claim. It is made from the records that the rules protect, and never
//! stored, so it cannot disagree with them.

use std::collections::BTreeMap;
use std::time::SystemTime;

use futures::try_join;
use ledgerline_client::Key;
use ledgerline_client::secrecy::Locked;
use parking_lot::Mutex;

use super::figures::Figures;
use crate::documents::unknown::if_gone;
use crate::store::origin;
use crate::store::source::{find_opened, opened_claim};
use crate::{
    Cents, Claim, ClaimId, Dated, Error, Group, Line, LineRuling, Owed, Payment, Reason, Record,
    Refunded, Response, Source, Stage, Status, Voided,
};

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

    /// The ruling on each line. It is empty until there is one.
    pub(crate) fn ruled(&self) -> &[LineRuling] {
        self.ruling().map_or(&[], |it| &it.lines)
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
        let rulings = self.ruled().iter().map(Some);
        self.claim.record.lines.iter().zip(rulings.chain(std::iter::repeat(None)))
    }

    fn hides_left(&self) -> Option<Locked> {
        self.claim.record.hides_left(self.ruling()?, self.unopened.get(Response::NAME).copied())
    }

    pub(crate) fn knows_patients_share(&self) -> bool {
        self.hides_left().is_none()
            || !self.lines().filter_map(|(_, it)| it).any(is_denied_to_patient)
    }

    /// What the patient owes of each line, where that is known. It is empty until there is a ruling.
    pub fn patients_shares(&self) -> Vec<Option<Cents>> {
        let Some(owed) = self.owed() else { return Vec::new() };
        let is_known =
            |line: Option<_>| owed.knows_patients_share || !line.is_some_and(is_denied_to_patient);
        let lines = self.lines().zip(&owed.patient_by_line);
        lines.map(|((_, ruling), cents)| is_known(ruling).then_some(*cents)).collect()
    }

    /// Why each cent of each line is not paid, as far as that is known. The lists are empty until there is a ruling.
    pub fn reductions(&self) -> Vec<Vec<(Reason, Cents)>> {
        let knows_left = self.hides_left().is_none();
        let knows_cover = if_gone(self.claim.record.unopened).is_none()
            || self.ruling().is_some_and(|it| !it.basis.is_empty());
        let mut all = self.all_reductions();
        for (reductions, (_, ruling)) in all.iter_mut().zip(self.lines()) {
            reductions.retain(|(reason, _)| match reason.group() {
                _ if ruling.is_some_and(|it| it.denial.is_some()) => knows_left,
                Group::Patient => true,
                Group::Other => knows_left,
                _ => knows_left && knows_cover,
            });
        }
        all
    }

    /// An 835 can call nothing unknown. Nor may it go without what a recovery will bring back.
    pub(crate) fn require_remittable(&self) -> Result<(), Error> {
        self.claim.record.require_not_lost()?;
        self.hides_left().map_or(Ok(()), |why| Err(Error::Locked(why)))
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

fn is_denied_to_patient(line: &LineRuling) -> bool {
    line.denial.as_ref().is_some_and(|reason| reason.group() == Group::Patient)
}
