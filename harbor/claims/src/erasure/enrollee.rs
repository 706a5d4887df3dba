//! The patient whom an erasure or a hold is for.

use ledgerline_client::{Charter, Client};

use crate::{Error, INSURER};

/// An insurer's patient, by the id that the insurer has given.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Enrollee {
    pub payer: String,
    pub patient: String,
}

impl Enrollee {
    pub(super) fn require_insurer(&self, client: &Client) -> Result<(), Error> {
        has_been(client, &self.payer, INSURER).then_some(()).ok_or(Error::Missing(INSURER))
    }
}

pub(super) fn has_role(charter: &Charter, member: &str, role: &str) -> bool {
    charter.member_named(member).is_some_and(|it| charter.member(it).role == role)
}

pub(super) fn has_been(client: &Client, member: &str, role: &str) -> bool {
    client.charter().chain().any(|charter| has_role(charter, member, role))
}
