//! Running a closure as a transaction, attempt by attempt.

mod asked;
mod audience;
mod batch;
mod batching;
mod calling;
mod checking;
mod checks;
mod credit;
mod doubt;
mod explaining;
pub mod holding;
mod idempotency;
mod losses;
mod member;
mod options;
mod preparing;
mod priority;
mod read_cache;
mod read_write_set;
mod recovering;
mod run;
mod tickets;
mod turns;
mod twins;
mod view;

pub use calling::Saved;
pub(crate) use idempotency::idempotency_record;
pub use idempotency::{is_loaded_mark, loaded_mark, twinned_record};
pub(crate) use member::Member;
pub use options::Options;
pub(crate) use read_write_set::ReadWriteSet;
pub(crate) use turns::Turns;
pub use twins::{Doubt, request_shards, twins};
pub(crate) use view::View;
