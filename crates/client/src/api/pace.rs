//! Making many calls as fast as they can be served.
//!
//! A call's timeout runs from when it is made, so of thousands that are made at once most would be shed. With a
//! [`Pace`], each waits for a turn first.

use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::control::Window;
use crate::link::for_same_caller;

/// Gives turns in the order in which they are asked for, and as many at once as a [`Window`] has room for.
#[derive(Clone)]
pub struct Pace {
    room: Arc<Semaphore>,
    least: u32,
    window: Arc<Mutex<Window>>,
}

/// Keep it until the call is over.
pub struct Turn {
    pace: Pace,
    permit: OwnedSemaphorePermit,
    began: Instant,
}

impl Pace {
    /// Turns that weigh `least` in all can always be under way.
    pub fn new(least: u32) -> Pace {
        let window = Mutex::new(Window::new(least)).into();
        Pace { room: Semaphore::new(least as usize).into(), least, window }
    }

    /// Waits for as long as it takes.
    pub async fn turn(&self, weight: usize) -> Turn {
        let weight = weight.min(self.least as usize) as u32;
        let permit = self.room.clone().acquire_many_owned(weight).await;
        let permit = permit.expect("the semaphore is never closed");
        Turn { pace: self.clone(), permit, began: Instant::now() }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut window = self.pace.window.lock();
        let before = window.size();
        window.note(self.permit.num_permits() as u32, self.began.elapsed());
        self.pace.room.add_permits(window.size().saturating_sub(before));
        let lost = self.permit.split(before.saturating_sub(window.size()));
        lost.expect("a call takes no more than its weight off the window").forget();
    }
}

/// Starts `work` on any of the runtime's threads, for the same caller. Dropping the result stops it.
pub fn in_parallel<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> impl Future<Output = T> + Send + 'static {
    let (task, result) = for_same_caller(work).remote_handle();
    tokio::spawn(task);
    result
}

/// How many threads to give a runtime that is there for a client. It seldom has work for more.
pub fn worker_threads() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8))
}
