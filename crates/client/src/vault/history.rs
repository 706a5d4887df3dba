//! Reading what the ledger remembers of a keyring. Each change has a record in the member's own `request` table.

use ledgerline_protocol::{IDEMPOTENCY_TABLE, Key};
use ledgerline_secrecy::{History, Revision};

use super::Vault;
use crate::Error;

/// A lost shard leaves gaps, so the history ends only where so many numbers in a row have no record.
const PAGE: u64 = 32;

pub(super) fn revision_of(member: &str, number: u64) -> Key {
    format!("{IDEMPOTENCY_TABLE}/{member}/keyring-{number}").into()
}

impl Vault<'_> {
    /// With the number of the next record.
    pub(super) async fn history(self) -> Result<(History, u64), Error> {
        let (mut history, mut next) = (History::default(), 0);
        loop {
            let numbers = next..next + PAGE;
            let keys = Vec::from_iter(numbers.clone().map(|it| revision_of(self.member(), it)));
            for (number, record) in numbers.clone().zip(self.read_apart(&keys).await?) {
                if let Some(record) = record {
                    history.push(Revision::decode(&record));
                    next = number + 1;
                }
            }
            if next == numbers.start {
                return Ok((history, next));
            }
        }
    }
}
