//! Measures stalls of the machine itself, so that they are neither blamed on the database nor assumed.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use crate::record::{ProcessorTime, Span, now};

const PAUSE: Duration = Duration::from_millis(20);
const STALL: Duration = Duration::from_millis(250);

/// Sleeps and syncs one byte, over and over, as a replica does, and reports each round that is slow.
/// It has a thread of its own, and uses nothing of Ledgerline's.
pub fn watch(probe: File) -> Receiver<Span> {
    let (stalls, receiver) = mpsc::channel();
    thread::spawn(move || {
        let mut start = now();
        while probe.write_all_at(b"x", 0).and_then(|()| probe.sync_data()).is_ok() {
            thread::sleep(PAUSE);
            let round = Span::since(start);
            if round.length() > STALL && stalls.send(round).is_err() {
                return;
            }
            start = round.end;
        }
    });
    receiver
}

/// Adds how long a process has run, and waited for a core, if the kernel tells.
pub fn add_processor_time(process: u32, total: &mut ProcessorTime) {
    for thread in fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten() {
        let figures = fs::read_to_string(thread.path().join("schedstat")).unwrap_or_default();
        let mut times = figures.split(' ').flat_map(str::parse).map(Duration::from_nanos);
        total.running += times.next().unwrap_or_default();
        total.waiting += times.next().unwrap_or_default();
    }
}
