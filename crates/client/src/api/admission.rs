//! Letting in any number of calls whose shards are not known beforehand, as Python's are not.
//!
//! All wait for turns at one [`Pace`]. A call that turns out to need a shard which is stuck gives its turn back, and
//! takes one at that shard's **siding**. So an outage holds up only its own calls, and those are still paced when it ends.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use ledgerline_protocol::{Refusal, ShardId};
use parking_lot::Mutex;
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, sleep};

use super::pace::{Pace, Turn};
use crate::error::{Error, Outage};
use crate::link::{Handle, Watcher, watched};

/// How often a slow call asks whether its shards are stuck. The answer stands for twice as long.
const ASK_EVERY: Duration = Duration::from_millis(250);

/// How often a call queues again after an error that may as well be its own fault, and would then recur for ever.
const MOST_SQUEEZES: u32 = 4;

/// No one knows that a read is large until it is answered. So a crowd of them is let in, and then passes the replicas'
/// rate for one member, or fills the links.
fn may_be_for_crowding(error: &Error) -> bool {
    use Outage::{Late, Refused, TimedOut};
    matches!(error, Error::Unavailable(Refused(Refusal::Throttled) | TimedOut | Late))
}

#[derive(Clone)]
pub struct Admission {
    main: Pace,
    least: u32,
    sidings: Arc<Mutex<BTreeMap<ShardId, Siding>>>,
}

struct Siding {
    pace: Pace,
    stuck_until: Instant,
}

/// One run of a call.
struct Admitted {
    by: Admission,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    turn: Option<Turn>,
    siding: Option<Pace>,
    /// Its latest request.
    asked: Option<(Handle, Vec<ShardId>)>,
    /// It has found its siding full, and may send nothing more.
    is_turned_back: bool,
}

impl Admission {
    /// So many calls never wait for a turn.
    pub fn new(least: u32) -> Admission {
        Admission { main: Pace::new(least), least, sidings: Arc::default() }
    }

    /// Makes a `call` in its turn, and again if it was not saved only for being one of too many. Fails if the line
    /// stands still for a timeout.
    pub async fn run<T, Call: Future<Output = T>>(
        &self,
        call: impl Fn() -> Call,
        error_of: fn(&T) -> Option<&Error>,
    ) -> Result<T, Error> {
        let (mut turn, mut siding) = (self.main.turn_unless_stuck().await?, None);
        let mut squeezes = 0;
        loop {
            let state = State { turn: Some(turn), siding, ..State::default() }.into();
            let admitted = Arc::new(Admitted { by: self.clone(), state });
            // Boxed, so that a call takes little memory while it waits.
            let result = tokio::select! {
                biased;
                result = Box::pin(watched(admitted.clone(), call())) => result,
                never = admitted.look_out() => never,
            };
            let state = std::mem::take(&mut *admitted.state.lock());
            siding = state.siding;
            let error = error_of(&result);
            let is_shed = error == Some(&Outage::Overloaded.into());
            let is_squeezed = error.is_some_and(may_be_for_crowding) && squeezes < MOST_SQUEEZES;
            squeezes += u32::from(is_squeezed);
            let is_unsaved = matches!(error, Some(Error::Conflict | Error::Unavailable(_)));
            turn = match (state.turn, &siding) {
                (Some(turn), _)
                    if (is_shed || is_squeezed && siding.is_none())
                        && turn.outlasts_a_lull().await
                        || is_squeezed && turn.may_queue_again() =>
                {
                    turn.queue_again().await?
                }
                (None, Some(siding)) if is_shed || is_unsaved && state.is_turned_back => {
                    siding.turn_unless_stuck().await?.after(true)
                }
                (Some(turn), _) if !is_unsaved && !matches!(error, Some(Error::Unknown { .. })) => {
                    turn.served();
                    return Ok(result);
                }
                _ => return Ok(result),
            };
        }
    }

    fn note_stuck(&self, shard: ShardId) -> Pace {
        let (mut sidings, stuck_until) = (self.sidings.lock(), Instant::now() + 2 * ASK_EVERY);
        let pace = sidings.remove(&shard).map_or_else(|| Pace::new(self.least), |it| it.pace);
        sidings.insert(shard, Siding { pace: pace.clone(), stuck_until });
        pace
    }

    fn siding_for(&self, shards: &[ShardId]) -> Option<Pace> {
        let sidings = self.sidings.lock();
        let mut known = shards.iter().filter_map(|it| sidings.get(it));
        known.find(|it| Instant::now() < it.stuck_until).map(|it| it.pace.clone())
    }
}

impl State {
    fn move_to(&mut self, siding: Pace) {
        if self.siding.is_none() {
            let was_in_crowd = self.turn.as_ref().is_some_and(Turn::is_in_crowd);
            // The main line is moving, so those in it are to wait on.
            self.turn.take().into_iter().for_each(Turn::served);
            self.turn =
                unconstrained(siding.turn(1)).now_or_never().map(|it| it.after(was_in_crowd));
            self.siding = Some(siding);
        }
    }
}

impl Admitted {
    async fn look_out<Never>(&self) -> Never {
        loop {
            sleep(ASK_EVERY).await;
            let Some((driver, shards)) = self.state.lock().asked.clone() else { continue };
            if let Some(shard) = driver.stuck_among(shards).await {
                self.state.lock().move_to(self.by.note_stuck(shard));
            }
        }
    }
}

impl Watcher for Admitted {
    fn allows(&self, driver: &Handle, shards: &[ShardId]) -> bool {
        let mut state = self.state.lock();
        state.asked = Some((driver.clone(), shards.into()));
        if let (None, Some(siding)) = (&state.siding, self.by.siding_for(shards)) {
            state.move_to(siding);
            state.is_turned_back = state.turn.is_none();
        }
        !state.is_turned_back
    }
}
