//! Recording a replica. A thread of its own encodes and writes, so that the replica is hardly slowed.

use std::fs::{self, File};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;
use std::{io, mem, thread};

use anyhow::{Context, Result};
use ledgerline_protocol::{Address, Message, Phase, ReplicaId, Timestamp, encode};
use ledgerline_replica::{Recovery, Replica};
use ledgerline_server::{Config, Intercept, Pace, Tick, run_with};
use ledgerline_storage::RocksStore;

use crate::Folder;
use crate::meter::{self, Meter, RIG, Usage};
use crate::said::{Word, words};
use crate::tape::{self, Start, Writer};

const SAMPLES_IN_AN_EPOCH: u32 = 4;

/// How far apart a busy replica's ticks are.
const BUSY_BEAT: Duration = Duration::from_millis(8);

/// The flags of a replica in a run that is recorded.
#[derive(Clone, Debug, clap::Args)]
pub struct Taping {
    /// The run's tape. All its honest replicas keep one beat, since one that lagged would learn most verdicts before
    /// it had voted.
    #[arg(long, value_name = "DIR")]
    pub tape: Option<PathBuf>,

    /// This is the replica that is recorded, in its first start.
    #[arg(long, requires = "tape")]
    pub recorded: bool,

    /// Under the load, ticks are this many times as far apart.
    #[arg(long, default_value_t = 1, value_name = "X")]
    pub stretch: u32,
}

impl Taping {
    /// Runs a replica as [`ledgerline_server::run`] does.
    pub fn run(self, config: Config, intercept: impl Intercept + 'static) -> Result<()> {
        let Taping { tape, recorded, stretch } = self;
        let Some(folder) = tape.map(Folder) else {
            return Ok(ledgerline_server::run(config, intercept)?);
        };
        // A replica that has been killed is started again with the same flags.
        let is_recorded = recorded && !folder.tape().exists();
        let beat = Beat { folder, stretch, load: None, period: None };
        run_on_beat(beat, is_recorded, config, Box::new(intercept))
    }
}

fn run_on_beat(
    beat: Beat,
    is_recorded: bool,
    config: Config,
    inner: Box<dyn Intercept>,
) -> Result<()> {
    let (me, folder) = (config.replica().context("the key is not a replica's")?, &beat.folder);
    if !is_recorded {
        return Ok(run_with(config, Tap { me, inner, notes: None }, Box::new(beat), None)?);
    }
    fs::create_dir_all(&folder.0)?;
    folder.keep_start(&config)?;
    let (writer, (notes, noted)) = (Writer::new(File::create(folder.tape())?)?, mpsc::channel());
    thread::Builder::new().name(RIG.into()).spawn(move || {
        if let Err(error) = write(me, writer, noted) {
            eprintln!("the tape ends here: {error}");
        }
    })?;
    let tap = Tap { me, inner, notes: Some(notes.clone()) };
    let (seed, next_sample) = Default::default();
    let recorder = Recorder { beat, meter: Meter::new(), notes, seed, next_sample };
    Ok(run_with(config, tap, Box::new(recorder), None)?)
}

/// Sending one fails once the tape has ended, and the replica then goes on without it.
enum Note {
    Started(Start),
    Said(Vec<Word>),
    Ticked(Timestamp, Vec<(Address, Message)>, Option<Usage>),
}

fn write(me: ReplicaId, mut writer: Writer, notes: Receiver<Note>) -> io::Result<()> {
    let (mut said, mut has_started) = (Vec::new(), false);
    for note in notes {
        match note {
            Note::Started(_) if mem::replace(&mut has_started, true) => {
                return Err(io::Error::other("the replica has started again"));
            }
            Note::Started(start) => writer.append(&start)?,
            Note::Said(words) => said.extend(words),
            Note::Ticked(now, messages, usage) => {
                let from_others = messages.into_iter().filter(|(from, _)| *from != me.into());
                let frames = from_others.map(|(from, message)| (from, encode(&message))).collect();
                writer.append(&tape::Tick { now, frames, said: mem::take(&mut said), usage })?;
            }
        }
    }
    Ok(())
}

/// Notes what the replica itself sends, on the near side of another intercept.
struct Tap {
    me: ReplicaId,
    inner: Box<dyn Intercept>,
    notes: Option<Sender<Note>>,
}

impl Intercept for Tap {
    fn inbound(&mut self, now: Timestamp, from: Address, message: Message) -> Option<Message> {
        self.inner.inbound(now, from, message)
    }

    fn outbound(
        &mut self,
        now: Timestamp,
        messages: Vec<(Address, Message)>,
    ) -> Vec<(Address, Message)> {
        if let Some(notes) = self.notes.as_ref().filter(|_| !messages.is_empty()) {
            _ = notes.send(Note::Said(words(self.me, &messages)));
        }
        self.inner.outbound(now, messages)
    }

    fn next_wake(&self) -> Timestamp {
        self.inner.next_wake()
    }
}

/// From when a replica first serves, it runs as a busy one does on a machine of its own.
struct Beat {
    folder: Folder,
    stretch: u32,
    /// Once the benchmark has said when that is.
    load: Option<Range<Timestamp>>,
    /// Once it has served.
    period: Option<Duration>,
}

impl Pace for Beat {
    fn wants_threads(&mut self, _: bool) -> bool {
        self.period.is_some()
    }

    fn beat(&mut self, advice: Duration) -> Duration {
        self.period.unwrap_or(advice)
    }

    fn tick_began(&mut self, Tick { now, .. }: Tick, replica: &Replica<RocksStore>) {
        self.load = self.load.take().or_else(|| self.folder.window().ok());
        // Loading has long chains of reads, which would run out of time.
        let is_stretched = self.load.as_ref().is_some_and(|load| load.contains(&now));
        let period = BUSY_BEAT * if is_stretched { self.stretch } else { 1 };
        if self.period.is_some() || replica.phase() == Phase::Serving {
            self.period = Some(period);
        }
    }
}

struct Recorder {
    beat: Beat,
    meter: Meter,
    notes: Sender<Note>,
    seed: u64,
    next_sample: Timestamp,
}

impl Pace for Recorder {
    fn seed(&mut self) -> u64 {
        self.seed = rand::random();
        self.seed
    }

    fn start(&mut self, recovery: Recovery<RocksStore>, now: Timestamp) -> Replica<RocksStore> {
        _ = self.notes.send(Note::Started(Start { seed: self.seed, now }));
        meter::start(recovery, now)
    }

    fn wants_threads(&mut self, advice: bool) -> bool {
        self.beat.wants_threads(advice)
    }

    fn beat(&mut self, advice: Duration) -> Duration {
        self.beat.beat(advice)
    }

    fn tick_began(&mut self, tick: Tick, replica: &Replica<RocksStore>) {
        self.beat.tick_began(tick, replica);
        let usage = self.meter.tick(replica, tick.now >= self.next_sample);
        if usage.is_some() {
            self.next_sample = tick.now + replica.charter().timing().epoch() / SAMPLES_IN_AN_EPOCH;
        }
        _ = self.notes.send(Note::Ticked(tick.now, tick.messages.to_messages(), usage));
        meter::lap(RIG);
    }
}
