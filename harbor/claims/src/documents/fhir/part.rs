//! A Claim that is part of another's account: an interim bill, a late charge or a whole stay that is `associated` with it.

use super::names::{ids_for, plain_reference};
use super::resource::Resource;
use super::{purpose, size};
use crate::ClaimId;
use crate::store::notes::Name;

/// The frequency codes of interim bills and late charges.
const PARTIAL: [&str; 4] = ["2", "3", "4", "5"];

pub(crate) fn is_partial(document: &[u8]) -> bool {
    let facility = size::tree(document).and_then(|claim| purpose::facility(&claim));
    facility.is_some_and(|(_, frequency)| PARTIAL.contains(&&*frequency))
}

pub(crate) struct Part {
    pub is_late: bool,
    /// What it calls the other Claims.
    pub names: Vec<String>,
}

impl Part {
    pub fn of(document: &[u8]) -> Option<Part> {
        memchr::memmem::find(document, purpose::ASSOCIATED.as_bytes())?;
        let claim = size::tree(document)?;
        let (facility, frequency) = purpose::facility(&claim)?;
        let is_a_whole_stay = facility.ends_with('1') && frequency == "1";
        let names = Resource::associates_of(&claim);
        (PARTIAL.contains(&&*frequency) || is_a_whole_stay)
            .then(|| Part { is_late: frequency == "5", names })
    }

    /// The names of those that it calls by their `id`.
    pub fn ids(&self) -> Vec<Name> {
        self.names.iter().filter_map(|it| plain_reference(it)).map(|it| Name::of(&it)).collect()
    }

    /// The numbers that those may have, between the parties of a claim `like` it.
    pub fn numbers(&self, like: &ClaimId) -> Vec<u64> {
        self.names.iter().flat_map(|name| ids_for(name, like)).collect()
    }
}
