//! Old documents, which are loaded once and then only read, and the light calls that go beside them.
//!
//! A document's key and its contents follow from its number. So any later run can read one, and
//! knows the right answer without having seen it.

use ledgerline_client::{Error, Key, Transaction};
use serde::{Deserialize, Serialize};

use super::Names;
use crate::facts::Reading;
use crate::filler::labelled;
use crate::job::Member;

const GROUP_PREFIX: &str = "archive";

/// The documents have these sizes by turns.
const SIZES: [u32; 2] = [1_000, 10_000];

/// What a run does with old documents.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Archive {
    pub documents: u32,
    /// How many of them earlier runs have loaded.
    pub loaded: u32,
    /// The shares of all honest calls that read one, and that only move a counter.
    pub old_percent: f64,
    pub light_percent: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct OldDocument(pub u32);

impl OldDocument {
    pub fn bytes(self) -> u32 {
        SIZES[self.0 as usize % SIZES.len()]
    }

    /// Documents that were loaded together are not neighbours.
    pub fn key(self, names: &Names) -> Key {
        let scattered = self.0.wrapping_mul(0x9e37_79b1);
        let region = &names.regions[(scattered >> 16) as usize % names.regions.len()];
        format!("once/{region}/{GROUP_PREFIX}{scattered:08x}/{}", self.0).into()
    }

    pub fn is_key(key: &Key) -> bool {
        let rest = key.as_str().strip_prefix("once/");
        rest.and_then(|it| it.split('/').nth(1)).is_some_and(|it| it.starts_with(GROUP_PREFIX))
    }

    pub fn contents(self, key: &Key) -> Vec<u8> {
        labelled(self.0.into(), key, self.bytes() as usize)
    }

    /// What every read of it must find. It is worked out, and the cluster is not asked.
    pub fn expected(self, names: &Names) -> Reading {
        let key = self.key(names);
        let value = self.contents(&key).into();
        Reading::of_record(key, &value)
    }
}

/// The two counters between which a member's light calls move one unit.
pub(super) fn tallies(names: &Names, member: Member) -> [String; 2] {
    ["from", "to"].map(|side| format!("acct/{}/{side}{}", names.member(member), names.run))
}

/// It writes, so that all six replicas vote on what it has read.
pub(crate) async fn light_call(
    transaction: &Transaction,
    names: &Names,
    member: Member,
    reads: Option<OldDocument>,
) -> Result<(), Error> {
    if let Some(document) = reads {
        transaction.get(document.key(names)).await?;
    }
    let [from, to] = tallies(names, member);
    transaction.add(from, -1);
    transaction.add(to, 1);
    Ok(())
}
