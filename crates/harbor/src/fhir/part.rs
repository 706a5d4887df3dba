//! A Claim that is part of another's account: an interim bill or a late charge, which is `associated` with that one.

use super::bill::ids_for;
use super::resource::Resource;
use super::{purpose, size};
use crate::ClaimId;

pub(crate) struct Part {
    pub is_late: bool,
    /// What it calls the other Claims.
    pub names: Vec<String>,
}

impl Part {
    pub fn of(document: &[u8]) -> Option<Part> {
        memchr::memmem::find(document, purpose::ASSOCIATED.as_bytes())?;
        let claim = size::tree(document)?;
        let (_, frequency) = purpose::facility(&claim)?;
        let names = Resource::associates_of(&claim);
        ["2", "3", "4", "5"]
            .contains(&&*frequency)
            .then(|| Part { is_late: frequency == "5", names })
    }

    /// The numbers that those may have, between the parties of a claim `like` it.
    pub fn numbers(&self, like: &ClaimId) -> Vec<u64> {
        self.names.iter().flat_map(|name| ids_for(name, like)).collect()
    }
}
