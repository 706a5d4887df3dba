//! Which of a ruling's figures rest on a body that has been erased or lost. Those are left out, and never worked out anew.

use ledgerline_client::secrecy::Locked;

use crate::{Cents, Claim, Error, Group, LineRuling, Reason, Record, Response, Version};

/// A garbled body has never said anything, so nothing is missing for want of it.
fn if_gone(why: Option<Locked>) -> Option<Locked> {
    why.filter(|why| *why != Locked::Garbled)
}

fn is_denied_to_patient(line: &LineRuling) -> bool {
    line.denial.as_ref().is_some_and(|reason| reason.group() == Group::Patient)
}

impl Claim {
    pub(crate) fn require_not_lost(&self) -> Result<(), Error> {
        self.unopened
            .filter(|why| *why == Locked::Lost)
            .map_or(Ok(()), |why| Err(Error::Locked(why)))
    }

    /// Why it is not known what earlier plans had left of each line, if it is not. The body of the `response` may be
    /// `unopened` too.
    pub(crate) fn hides_left(
        &self,
        response: &Response,
        unopened: Option<Locked>,
    ) -> Option<Locked> {
        let (of_claim, of_ruling) = (if_gone(self.unopened), if_gone(unopened));
        match (&self.left, self.left_in_all) {
            _ if !response.basis.is_empty() => None,
            (Some(_), None) => None,
            (Some(_), Some(_)) => of_ruling.or(of_claim.filter(|_| response.left.is_none())),
            (None, _) if self.place.is_none() && of_claim.is_some() => of_ruling,
            (None, _) => of_ruling.filter(|_| self.place_in_order() > 1),
        }
    }
}

impl Version {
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
