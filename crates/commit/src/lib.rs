//! The state machines that read from replicas and take a transaction to its outcome.
//!
//! A [`Session`] holds all that one party has in flight. The same code serves a transaction's
//! author, a replica that finishes a stalled one, and the simulator. It has no socket, thread or
//! clock: it is given replies and the time, and returns requests. A seed fixes all that it does.
//!
//! | module | its one idea |
//! |---|---|
//! | `session` | routing replies and timers to tasks, with one batch of verifications a step |
//! | `coordinator` | one transaction, from its header to its outcome and its proof |
//! | `shard_tally` | what one shard has signed about it, verified only when it is needed |
//! | `announcements` | signatures for the replicas that an outcome's MACs did not convince |
//! | `read` | one question about committed data |
//! | `check` | confirming what a transaction read, with no lock and no vote |
//! | `lookup` | headers, seals and health |
//! | `follower` | fetching the links of the charter's chain that replicas have and we lack |
//! | `peer_scores` | what experience says of each replica; it affects speed, and never safety |
//! | `sounding` | finding out when a shard that fell behind has caught up |

mod announcements;
mod check;
mod context;
mod coordinator;
mod done;
mod follower;
mod lookup;
mod peer_scores;
mod quiet_reads;
mod read;
mod session;
mod shard_tally;
mod sounding;

pub use coordinator::Goal;
pub use done::{Cleared, Done, Doubt, ReadError};
pub use read::{Breadth, PARKED_FOR};
pub use session::{Session, Step};
