//! The client's decisions on what to send and when. They are state machines with no socket, thread or
//! clock, so the simulator runs them too. None of them bears on safety.

mod calm;
mod deadlines;
mod distance;
mod gate;
mod limit;
mod queues;
mod retry;
mod setback;
mod trip;
mod window;

pub use deadlines::Deadlines;
pub use limit::{Caller, Demand, Limit, Permit, Shed, Stage};
pub use queues::Queues;
pub use retry::{Aim, Next, Retry};
pub use setback::{Setback, Source};
pub use trip::Trip;
pub use window::Window;
