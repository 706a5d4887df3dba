//! Which of a ruling's figures rest on a body that has been erased or lost. Those are left out, and never worked out anew.

use ledgerline_client::secrecy::Locked;

use crate::{Claim, Error, Response};

/// A garbled body has never said anything, so nothing is missing for want of it.
pub(crate) fn if_gone(why: Option<Locked>) -> Option<Locked> {
    why.filter(|why| *why != Locked::Garbled)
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
