//! Committed data, the locks on it, and how it lies in the store.

mod bloom;
mod conflicts;
mod debits;
mod families;
mod holders;
mod key_table;
mod last_writes;
mod ledger;
#[cfg(test)]
pub(crate) mod map_store;
mod old_rows;
mod older_adds;
pub(crate) mod page_format;
mod ranges;
mod recent;
mod release;
mod ring;
mod room;
mod row_cache;
pub(crate) mod schema;
mod scratch;
mod sealed_rows;
mod slots;
mod subtotals;
mod undo;
mod unsealed;
mod warm;
mod words;
mod writers;
mod written;

pub(crate) use holders::Handle;
pub(crate) use key_table::KeyTable;
pub(crate) use ledger::{KEY_WORK_BYTES, Ledger};
pub(crate) use old_rows::OldRows;
pub(crate) use ranges::{CutShort, Found, NAMED_LOCKS, Reach};
pub(crate) use recent::{LastWrite, Watermarks};
pub(crate) use release::Release;
pub use room::DiskUse;
pub(crate) use row_cache::Staged;
pub(crate) use scratch::ScratchRows;
pub(crate) use sealed_rows::SealedRows;
pub(crate) use undo::{Keeping, Kept};
pub(crate) use warm::{Warming, warm};
pub(crate) use words::{Believed, Bill, Claim, Claims, RangeReads, RangeWord, Word};
pub(crate) use writers::Writers;
