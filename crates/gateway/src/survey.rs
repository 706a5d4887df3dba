//! Sharing one round of questions among callers, so that probes cannot use up the member's budget.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Mutex;

const FRESH_FOR: Duration = Duration::from_millis(500);

/// The last finding, and when it was made.
pub struct Survey<T>(Arc<Mutex<Option<(T, Instant)>>>);

impl<T: Clone + Send + 'static> Survey<T> {
    pub fn new() -> Survey<T> {
        Survey(Arc::default())
    }

    /// Runs `round` only if no other is under way or has just ended.
    pub async fn latest(&self, round: impl Future<Output = T> + Send + 'static) -> T {
        let mut last = self.0.clone().lock_owned().await;
        if let Some((finding, _)) = last.as_ref().filter(|(_, made)| made.elapsed() < FRESH_FOR) {
            return finding.clone();
        }
        // A task of its own, or a caller that kept hanging up would start round after round.
        let task =
            tokio::spawn(async move { last.insert((round.await, Instant::now())).0.clone() });
        match task.await {
            Ok(finding) => finding,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is stopping, and will drop this future too.
            Err(_) => std::future::pending().await,
        }
    }
}
