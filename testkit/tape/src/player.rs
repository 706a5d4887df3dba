//! Playing a tape to the server, as fast as it can take it.
//!
//! The two ends keep in step. The [`Head`] is the server's wire, and gives out one tick's messages. The [`Player`] is
//! its pace, and lets the tick begin, at the recorded time, once those have been handed on. The head then gives out the
//! next, so that the stages overlap as they do in service.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use anyhow::{Context, Result, bail};
use ledgerline_protocol::{Address, Message, Phase, ReplicaId, Timestamp, decode};
use ledgerline_replica::{Recovery, Replica};
use ledgerline_server::{Pace, Tick, Wire, run_with};
use ledgerline_storage::RocksStore;
use ledgerline_transport::{Event, TransportError};
use parking_lot::{Condvar, Mutex};

use crate::census::Census;
use crate::meter::{self, DRIVER, Meter, RIG, Usage, lap};
use crate::peers::Peers;
use crate::report::Sample;
use crate::said::{Said, words};
use crate::tape::{self, Reader, Start};
use crate::{Folder, Replay};

const TICKS_READ_AHEAD: usize = 16;

/// A tick whose messages have been given out.
struct Cue {
    live: Option<Usage>,
    census: Census,
    is_handed_on: bool,
}

#[derive(Default)]
struct State {
    now: Timestamp,
    cue: Option<Cue>,
    is_over: bool,
    failure: Option<String>,
    samples: Vec<Sample>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    changed: Condvar,
    /// In the recording, and in the replay.
    said: Mutex<[Said; 2]>,
}

impl Shared {
    fn end(&self, failure: Option<String>) {
        let mut state = self.state.lock();
        (state.is_over, state.failure) = (true, state.failure.take().or(failure));
        self.changed.notify_all();
    }
}

/// Plays a tape once, with the replica's data in `scratch`. It measures the whole process, which should do nothing else.
pub fn play(folder: &Folder, scratch: &Path, has_threads: bool) -> Result<Replay> {
    let load = folder.window()?;
    let config = folder.restore_start(scratch.join("data"))?;
    let me = config.replica().context("the key is not a replica's")?;
    let mut reader = Reader::open(&folder.tape()).context("cannot read the tape")?;
    let start: Start = reader.next()?.context("the tape is empty")?;
    // The first epochs of a load are not applied until this much later, and the last ones as late.
    let (epoch, close_after) =
        (config.charter.timing().epoch(), config.charter.timing().close_after());
    let warming = (epoch + close_after).min(load.end.since(load.start) / 2);
    let window: Range<Timestamp> = load.start + warming..load.end;
    let ticks = read_ahead(reader, load.end + close_after + 2 * epoch)?;

    let shared = Arc::<Shared>::default();
    let ((census, encoded), peers) = (Default::default(), Peers::new(me, config.charter.timing()));
    let head = Head { me, ticks, shared: shared.clone(), census, peers, encoded };
    let (has_started, has_served) = Default::default();
    let (shared_too, meter) = (shared.clone(), Meter::new());
    let player = Player { start, shared: shared_too, meter, has_threads, has_started, has_served };
    run_with(config, (), Box::new(player), Some(Box::new(head))).context("the replica stopped")?;
    let State { failure, samples, .. } = mem::take(&mut *shared.state.lock());
    match failure {
        Some(failure) => bail!(failure),
        None => Replay::new(&samples, &shared.said.lock(), window, epoch),
    }
}

fn read_ahead(
    mut reader: Reader,
    until: Timestamp,
) -> io::Result<Receiver<io::Result<tape::Tick>>> {
    let (sender, ticks) = mpsc::sync_channel(TICKS_READ_AHEAD);
    thread::Builder::new().name(RIG.into()).spawn(move || {
        while let Some(tick) = reader.next::<tape::Tick>().transpose() {
            if tick.as_ref().is_ok_and(|tick| tick.now > until) || sender.send(tick).is_err() {
                break;
            }
        }
    })?;
    Ok(ticks)
}

struct Head {
    me: ReplicaId,
    ticks: Receiver<io::Result<tape::Tick>>,
    shared: Arc<Shared>,
    census: Census,
    peers: Peers,
    encoded: Vec<u8>,
}

impl Head {
    fn give_out(&mut self, tick: tape::Tick, events: &mut Vec<Event>) -> Result<()> {
        lap(RIG);
        let messages: Result<Vec<_>, _> =
            tick.frames.iter().map(|(_, frame)| decode(frame)).collect();
        lap("decoding");
        self.census.note_tick();
        for ((from, frame), message) in tick.frames.into_iter().zip(messages?) {
            self.census.note_received(&message, frame.len());
            events.extend(self.peers.pass(from, frame, message));
        }
        let mut said = self.shared.said.lock();
        said[0].note(tick.now, tick.said);
        self.peers.answer(tick.now, &said, events);
        let cue = Cue { live: tick.usage, census: self.census, is_handed_on: false };
        let mut state = self.shared.state.lock();
        (state.now, state.cue) = (tick.now, Some(cue));
        Ok(())
    }
}

impl Wire for Head {
    fn poll(&mut self, _: Duration, events: &mut Vec<Event>) -> Result<(), TransportError> {
        self.read_on(events)
    }

    fn read_on(&mut self, events: &mut Vec<Event>) -> Result<(), TransportError> {
        if self.shared.state.lock().cue.is_some() {
            return Ok(());
        }
        lap(DRIVER);
        match self.ticks.recv().map(|tick| self.give_out(tick?, events)) {
            Ok(Ok(())) => {}
            Ok(Err(error)) => self.shared.end(Some(format!("cannot read the tape: {error:#}"))),
            Err(mpsc::RecvError) => self.shared.end(None),
        }
        lap(RIG);
        Ok(())
    }

    fn send(&mut self, messages: &[(Address, Message)]) {
        let mut state = self.shared.state.lock();
        if state.cue.as_mut().is_some_and(|cue| !mem::replace(&mut cue.is_handed_on, true)) {
            self.shared.changed.notify_all();
        }
        let now = state.now;
        drop(state);
        if messages.is_empty() {
            return;
        }
        lap(DRIVER);
        self.encoded.clear();
        for (_, message) in messages {
            borsh::to_writer(&mut self.encoded, message).expect("encoding into memory cannot fail");
        }
        lap("encoding");
        self.census.note_sent(messages.len(), self.encoded.len());
        self.peers.hear(now, messages);
        let [_, replayed] = &mut *self.shared.said.lock();
        replayed.note(now, words(self.me, messages));
        lap(RIG);
    }
}

struct Player {
    start: Start,
    shared: Arc<Shared>,
    meter: Meter,
    has_threads: bool,
    has_started: bool,
    has_served: bool,
}

impl Pace for Player {
    fn seed(&mut self) -> u64 {
        self.start.seed
    }

    fn start(&mut self, recovery: Recovery<RocksStore>, _: Timestamp) -> Replica<RocksStore> {
        if mem::replace(&mut self.has_started, true) {
            self.shared.end(Some("the replica started again, and its log says why".into()));
        }
        self.shared.state.lock().now = self.start.now;
        meter::start(recovery, self.start.now)
    }

    fn time(&mut self, _: Timestamp) -> Timestamp {
        self.shared.state.lock().now
    }

    fn wants_threads(&mut self, _: bool) -> bool {
        self.has_threads && self.has_served
    }

    fn beat(&mut self, _: Duration) -> Duration {
        Duration::ZERO
    }

    fn rest_until(&mut self, _: Instant, has_threads: bool) {
        self.shared.changed.wait_while(&mut self.shared.state.lock(), |state| {
            has_threads && !state.is_over && !state.cue.as_ref().is_some_and(|cue| cue.is_handed_on)
        });
    }

    fn awaits_jobs(&self) -> bool {
        true
    }

    fn tick_began(&mut self, Tick { now, .. }: Tick, replica: &Replica<RocksStore>) {
        self.has_served |= replica.phase() == Phase::Serving;
        let Some(Cue { live, census, .. }) = self.shared.state.lock().cue.take() else { return };
        if let Some((replayed, live)) = self.meter.tick(replica, live.is_some()).zip(live) {
            let sample = Sample { now, live, replayed, census: census.counts() };
            self.shared.state.lock().samples.push(sample);
        }
    }

    fn is_over(&self) -> bool {
        self.shared.state.lock().is_over
    }
}
