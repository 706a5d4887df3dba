//! The state machines that read from replicas and take a transaction to its outcome.
//!
//! A [`Session`] holds all that one party has in flight. The same code serves a transaction's
//! author, a replica that finishes a stalled one, and the simulator. It has no socket, thread or
//! clock: it is given replies and the time, and returns requests. A seed fixes all that it does.
//!
//! Each module uses only those below it, and a test checks the order.
//!
//! | module | its one idea |
//! |---|---|
//! | `session` | routing replies and timers to tasks, with one batch of verifications a step |
//! | `inquiries` | a window on what each replica has been asked about late transactions |
//! | `task` | one piece of work, with its deadline |
//! | `txn` | one transaction: send the parts, collect each shard's verdict, announce, prove |
//! | `read` | questions about committed data, and checks that confirm the answers |
//! | `lookup` | headers, seals, health, and the links of the charter's chain |
//! | `context` | what a task has to work with during one step |
//! | `roll_call` | waiting until what was sent has arrived |
//! | `priorities` | the keys at which calls that keep losing are to go first |
//! | `health` | what experience says of each replica; it affects speed, and never safety |
//! | `done` | how a task ends |

mod context;
mod done;
mod health;
mod inquiries;
mod lookup;
mod priorities;
mod read;
mod roll_call;
mod session;
mod task;
mod txn;

pub use done::{Cleared, Done, Doubt, Idle, ReadError};
pub use health::QueueDelay;
pub use read::{Breadth, PARKED_FOR};
pub use session::{Session, Step};
pub use txn::Goal;
