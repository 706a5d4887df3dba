//! The client's decisions on what to send and when. They are state machines with no socket, thread or
//! clock, so the simulator runs them too. None of them bears on safety.

mod absence;
mod deadlines;
mod distance;
mod gate;
mod limit;
mod progress;
mod queues;
mod retry;
mod setback;
mod window;

pub use deadlines::Deadlines;
pub use gate::Trip;
pub use limit::{Caller, Demand, Feedback, Limit, Permit, Shed, Stage};
pub use progress::Progress;
pub use queues::Queues;
pub use retry::{Aim, Next, Retry};
pub use setback::{Setback, Source};
pub use window::Window;
