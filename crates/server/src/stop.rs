//! `SIGTERM` asks a replica that has begun to serve to stop after its tick. Before then, or the second
//! time, it ends the process at once.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use signal_hook::consts::SIGTERM;
use signal_hook::flag;

pub(crate) struct StopSignal {
    /// Whether the next signal ends the process. Every signal sets it.
    is_fatal: Arc<AtomicBool>,
    is_armed: bool,
}

impl StopSignal {
    pub fn listen() -> io::Result<StopSignal> {
        let is_fatal = Arc::new(AtomicBool::new(true));
        flag::register_conditional_default(SIGTERM, is_fatal.clone())?;
        flag::register(SIGTERM, is_fatal.clone())?;
        Ok(StopSignal { is_fatal, is_armed: false })
    }

    /// From now on, the first signal only asks.
    pub fn arm(&mut self) {
        if !std::mem::replace(&mut self.is_armed, true) {
            self.is_fatal.store(false, SeqCst);
        }
    }

    pub fn has_come(&self) -> bool {
        self.is_armed && self.is_fatal.load(SeqCst)
    }
}
