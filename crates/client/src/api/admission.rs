//! Letting in any number of calls whose shards are not known beforehand, as Python's are not.
//!
//! All wait for turns in one line. A call that turns out to need a shard which is stuck gives its turn back, and takes one
//! in that shard's own line. So an outage holds up only its own calls, and those are still paced when it ends.
//!
//! **One of a crowd does not fail for want of time or room.** It queues again, for as long as its line makes [`Progress`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use ledgerline_protocol::{Refusal, ShardId, Timestamp};
use parking_lot::Mutex;
use tokio::task::coop::unconstrained;
use tokio::time::{sleep, timeout};

use super::pace::{Pace, Turn};
use crate::control::Progress;
use crate::error::{Error, Outage};
use crate::link::{Handle, Watcher, watched};
use crate::time::{TIMEOUT, now};

/// How often a slow call asks whether its shards are stuck. The answer stands for twice as long.
const ASK_EVERY: Duration = Duration::from_millis(250);

/// Calls are a crowd once they are more than this share of those that never wait. So few can be too many, if they are large.
const CROWD_ONE_IN: u32 = 8;

/// How long a call that was shed keeps its turn, if no other has been served meanwhile. It would else be shed again at once.
const PAUSE: Duration = Duration::from_millis(250);

/// How often a call may run out of time. The fault may be its own, and would then recur for ever.
const MOST_TIMEOUTS: u32 = 8;

#[derive(Clone)]
pub struct Admission(Arc<Lines>);

struct Lines {
    main: Arc<Line>,
    least: u32,
    /// For each shard that has been stuck: its line, and until when it counts as stuck.
    of_shards: Mutex<BTreeMap<ShardId, (Arc<Line>, Timestamp)>>,
    /// How many calls are waiting or running, and when they last were a crowd.
    calls: Mutex<(u32, Timestamp)>,
}

struct Line {
    pace: Pace,
    progress: Mutex<Progress>,
}

/// One call, which is counted for as long as this lives.
struct Caller<'a> {
    lines: &'a Lines,
    called_at: Timestamp,
    timeouts: u32,
}

/// One run of a call.
struct Admitted {
    by: Admission,
    run: Mutex<Run>,
}

#[derive(Default)]
struct Run {
    began: Timestamp,
    turn: Option<Turn>,
    /// Unless it is in the main line.
    shards_line: Option<Arc<Line>>,
    /// The driver and the shards of its latest request.
    driver: Option<Handle>,
    shards: Vec<ShardId>,
    /// It has found its shard's line full, and may send nothing more.
    is_turned_back: bool,
}

#[derive(Clone, Copy)]
enum Ending {
    /// The ledger has answered, if only with a denial.
    Served,
    Shed,
    /// As a crowd can make it.
    TimedOut,
    /// In an outage that may be short.
    Unreached,
    Failed,
}

impl Admission {
    /// So many calls never wait for a turn.
    pub fn new(least: u32) -> Admission {
        let (of_shards, calls) = Default::default();
        Admission(Arc::new(Lines { main: Line::new(least), least, of_shards, calls }))
    }

    /// Makes a `call` in its turn, and again if it may have gone unsaved only for being one of too many.
    pub async fn run<T, Call: Future<Output = T>>(
        &self,
        call: impl Fn() -> Call,
        error_of: fn(&T) -> Option<&Error>,
    ) -> Result<T, Error> {
        let mut caller = Caller::new(&self.0);
        let mut run = caller.queue(None).await.ok_or(Outage::TimedOut)?;
        loop {
            let admitted = Arc::new(Admitted { by: self.clone(), run: run.into() });
            // Boxed, so that a call takes little memory while it waits.
            let result = tokio::select! {
                biased;
                result = Box::pin(watched(admitted.clone(), call())) => result,
                never = admitted.look_out() => never,
            };
            let ended = std::mem::take(&mut *admitted.run.lock());
            let ending = ended.ending(error_of(&result));
            match caller.go_on(ended, ending).await {
                Some(next) => run = next,
                None => return Ok(result),
            }
        }
    }
}

impl Line {
    fn new(least: u32) -> Arc<Line> {
        Arc::new(Line { pace: Pace::new(least), progress: Mutex::default() })
    }
}

impl Lines {
    fn note_stuck(&self, shard: ShardId) -> Arc<Line> {
        let mut of_shards = self.of_shards.lock();
        let (line, stuck_until) =
            of_shards.entry(shard).or_insert_with(|| (Line::new(self.least), now()));
        *stuck_until = now() + 2 * ASK_EVERY;
        line.clone()
    }

    /// The line of any of `shards` that is stuck.
    fn of_stuck(&self, shards: &[ShardId]) -> Option<Arc<Line>> {
        let of_shards = self.of_shards.lock();
        let mut known = shards.iter().filter_map(|it| of_shards.get(it));
        known.find(|(_, stuck_until)| now() < *stuck_until).map(|(line, _)| line.clone())
    }

    /// A shard that has served a call is making progress, in whichever line that was.
    fn note_served(&self, shards: &[ShardId]) {
        let of_shards = self.of_shards.lock();
        let lines = shards.iter().filter_map(|it| of_shards.get(it)).map(|(line, _)| line);
        lines.chain([&self.main]).for_each(|line| line.progress.lock().note_served(now()));
    }
}

impl Caller<'_> {
    fn new(lines: &Lines) -> Caller<'_> {
        let (called_at, (calls, crowded_at)) = (now(), &mut *lines.calls.lock());
        *calls += 1;
        if *calls > (lines.least / CROWD_ONE_IN).max(1) {
            *crowded_at = now();
        }
        Caller { lines, called_at, timeouts: 0 }
    }

    /// The first calls of a crowd belong to it too, and so do the last that are left.
    fn is_in_crowd(&self) -> bool {
        self.lines.calls.lock().1 >= self.called_at
    }

    fn patience_left(&self) -> Duration {
        self.lines.main.progress.lock().standstill_ends(self.called_at).since(now())
    }

    /// Waits for a turn, unless its line is getting nowhere. One that is down empties at once, as each passes its turn on.
    async fn queue(&self, shards_line: Option<Arc<Line>>) -> Option<Run> {
        let line = shards_line.clone().unwrap_or_else(|| self.lines.main.clone());
        let mut turn = std::pin::pin!(line.pace.turn(1));
        loop {
            let left = Some(self.patience_left()).filter(|it| !it.is_zero())?;
            if let Ok(turn) = timeout(left, &mut turn).await {
                let run = Run { began: now(), turn: Some(turn), shards_line, ..Run::default() };
                return (!line.progress.lock().is_down_for(self.called_at)).then_some(run);
            }
        }
    }

    /// Takes in how a `run` has ended, and waits for the next if there is to be one.
    async fn go_on(&mut self, run: Run, ending: Ending) -> Option<Run> {
        let line = run.shards_line.as_ref().unwrap_or(&self.lines.main);
        match ending {
            Ending::Served => self.lines.note_served(&run.shards),
            Ending::Unreached | Ending::Failed => {
                line.progress.lock().note_failure(run.began..now(), TIMEOUT)
            }
            Ending::Shed | Ending::TimedOut => {}
        }
        self.timeouts += u32::from(matches!(ending, Ending::TimedOut | Ending::Unreached));
        if matches!(ending, Ending::Served | Ending::Failed)
            || self.timeouts > MOST_TIMEOUTS
            || !self.is_in_crowd()
            || line.progress.lock().is_down_for(self.called_at)
        {
            return None;
        }
        let next_line = self.lines.of_stuck(&run.shards);
        if run.turn.is_some() && !line.progress.lock().has_served_since(run.began) {
            sleep(PAUSE).await;
        }
        drop(run);
        self.queue(next_line).await
    }
}

impl Drop for Caller<'_> {
    fn drop(&mut self) {
        self.lines.calls.lock().0 -= 1;
    }
}

impl Run {
    fn move_to(&mut self, line: Arc<Line>) {
        if self.shards_line.is_none() {
            self.turn = unconstrained(line.pace.turn(1)).now_or_never();
            self.shards_line = Some(line);
        }
    }

    fn ending(&self, error: Option<&Error>) -> Ending {
        use Outage::{Late, NoQuorum, Overloaded, Refused, TimedOut};
        match error {
            Some(Error::Conflict | Error::Unavailable(_)) if self.is_turned_back => Ending::Shed,
            Some(Error::Unavailable(outage)) => match outage {
                Overloaded => Ending::Shed,
                // It could not even learn the charter.
                TimedOut if self.shards.is_empty() => Ending::Unreached,
                TimedOut | Late | Refused(Refusal::Throttled) => Ending::TimedOut,
                NoQuorum(_) | Refused(Refusal::NotReady) => Ending::Unreached,
                _ => Ending::Failed,
            },
            Some(Error::Conflict | Error::Unknown { .. }) => Ending::Failed,
            _ => Ending::Served,
        }
    }
}

impl Admitted {
    async fn look_out<Never>(&self) -> Never {
        loop {
            sleep(ASK_EVERY).await;
            let Some(driver) = self.run.lock().driver.clone() else { continue };
            let shards = self.run.lock().shards.clone();
            if let Some(shard) = driver.stuck_among(shards).await {
                self.run.lock().move_to(self.by.0.note_stuck(shard));
            }
        }
    }
}

impl Watcher for Admitted {
    fn allows(&self, driver: &Handle, shards: &[ShardId]) -> bool {
        let mut run = self.run.lock();
        (run.driver, run.shards) = (Some(driver.clone()), shards.into());
        if let (None, Some(line)) = (&run.shards_line, self.by.0.of_stuck(shards)) {
            run.move_to(line);
            run.is_turned_back = run.turn.is_none();
        }
        !run.is_turned_back
    }
}

#[cfg(test)]
mod tests;
