//! The way to the replicas: the drivers that own the connections, the chain of charters, and the clock.

mod call;
mod chain;
mod charter_file;
mod clock;
mod driver;
mod explanation;
mod handle;
mod lanes;
mod meter;
mod present;
mod ranges;
mod reading;
mod reply_times;
mod rounds;
mod sending;
mod shared;
mod survey;

pub use call::on_behalf_of;
pub(crate) use call::{Call, Watcher, for_same_caller, watched};
pub use explanation::{Attempt, Explanation};
pub(crate) use handle::Handle;
pub use meter::{Asked, Meter};
pub use present::Present;
pub use ranges::RangeRead;
pub(crate) use reading::{Reading, record_of, total_of};
pub use reply_times::ReplyTime;
pub use sending::Commit;
pub(crate) use sending::QUORUM_AWAITED_FOR;
pub(crate) use shared::{Basis, Link};
pub(crate) use survey::{LOOK_EVERY, from_a_quorum};
