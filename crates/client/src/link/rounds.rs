//! Sharing one question among callers, each of whom needs an answer from after its own call.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// So many questions about health take a twelfth of what a replica lets one member read.
const LEAST_GAP: Duration = Duration::from_millis(5);

type Round<T> = Shared<BoxFuture<'static, Option<T>>>;

/// At most one round is under way. All who come meanwhile share the next.
pub(super) struct Rounds<T> {
    next: Arc<Mutex<Option<Round<T>>>>,
    /// Held by the round that is under way. It says when another may begin.
    turn: Arc<tokio::sync::Mutex<Instant>>,
}

impl<T> Default for Rounds<T> {
    fn default() -> Rounds<T> {
        Rounds { next: Arc::default(), turn: Arc::new(Instant::now().into()) }
    }
}

impl<T: Clone + Send + Sync + 'static> Rounds<T> {
    /// The result of a round that has yet to begin, or `None` if the runtime stops. Each is a task of its own, so no
    /// caller can hold up another.
    pub fn next(&self, round: impl Future<Output = T> + Send + 'static) -> Round<T> {
        let (next, turn) = (Arc::downgrade(&self.next), self.turn.clone());
        let in_turn = async move {
            let mut turn = turn.lock().await;
            if Instant::now() < *turn {
                sleep_until(*turn).await;
            }
            *turn = Instant::now() + LEAST_GAP;
            next.upgrade().inspect(|next| *next.lock() = None);
            round.await
        };
        let spawn = || tokio::spawn(in_turn).map(Result::ok).boxed().shared();
        let mut next = self.next.lock();
        // Its caller's runtime has stopped before it could begin.
        next.take_if(|round| round.peek().is_some());
        next.get_or_insert_with(spawn).clone()
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn callers_share_a_round_only_if_it_has_not_begun() {
        let rounds = Rounds::default();
        let ((begin, begun), (end, ended)) = (oneshot::channel(), oneshot::channel());
        let first = rounds.next(async move { begin.send(()).and(Ok(ended.await.unwrap())) });
        begun.await.unwrap();
        let later = [2, 3].map(|number| rounds.next(async move { Ok(number) }));
        end.send(1).unwrap();
        assert_eq!(first.await, Some(Ok(1)));
        assert_eq!(futures::future::join_all(later).await, [Some(Ok(2)); 2]);
    }
}
