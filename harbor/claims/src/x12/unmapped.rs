//! What stops an 837's claim before any record is read.

use ledgerline_x12::{Fault, Party};

/// Why a claim cannot be billed. It may quote a patient's id.
#[derive(Debug, thiserror::Error)]
pub enum Unmapped {
    #[error(transparent)]
    Malformed(Fault),
    #[error("segment {position}, NM1: the directory's {table} do not list `{key}`")]
    Unlisted { position: usize, table: &'static str, key: String },
    #[error("it is in {0}, which is not the directory's currency")]
    Currency(String),
    #[error("line {0} is not counted in units or days, and a contract has no fee for a minute")]
    Measure(usize),
}

pub(super) fn unlisted(party: &Party, table: &'static str, key: &str) -> Unmapped {
    Unmapped::Unlisted { position: party.position, table, key: key.to_owned() }
}
