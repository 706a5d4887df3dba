//! Starting, watching and signalling processes, so that none outlives whoever started it.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::sync::{LazyLock, mpsc};
use std::time::Duration;
use std::{fmt, fs, io, thread};

use rustix::process::{Pid, Signal};

/// Starts a `ledgerline` command that will [`die_with`] this process.
pub(crate) fn spawn(mut command: Command) -> io::Result<Child> {
    type Order = (Command, mpsc::Sender<io::Result<Child>>);
    // The kernel kills a child when the *thread* that started it ends, so all are started by one
    // that never does.
    static PARENT: LazyLock<mpsc::SyncSender<Order>> = LazyLock::new(|| {
        let (parent, orders) = mpsc::sync_channel::<Order>(0);
        thread::spawn(move || {
            for (mut command, answer) in orders {
                answer.send(command.spawn()).expect("whoever gave the order is waiting");
            }
        });
        parent
    });
    // In a group of its own, a child does not see Ctrl-C, and is not taken to have crashed.
    command.process_group(0).arg("--die-with").arg(std::process::id().to_string());
    let (answer, child) = mpsc::channel();
    PARENT.send((command, answer)).expect("the parent thread never ends");
    child.recv().expect("the parent thread answers every order")
}

/// Has the kernel kill this process when its `parent` ends, even if this one is paused by then.
pub fn die_with(parent: u32) -> io::Result<()> {
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    if std::os::unix::process::parent_id() != parent {
        return Err(io::Error::other("the process that started this one has already ended"));
    }
    Ok(())
}

/// What a process has used since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// User and system time, of all its threads.
    pub cpu: Duration,
    /// The same of its first thread, which in a replica is the one that votes.
    pub main_thread_cpu: Duration,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
    /// To disk. It stays 0 on a kernel that does not count them.
    pub written_bytes: u64,
}

impl Usage {
    /// `None` if there is no such process.
    pub fn of(pid: u32) -> Option<Usage> {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let bytes = |label| {
            let line = status.lines().find_map(|line| line.strip_prefix(label))?;
            Some(line.strip_suffix("kB")?.trim().parse::<u64>().ok()? * 1_024)
        };
        let io = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
        let written = io.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok());
        Some(Usage {
            cpu: Stat::of(pid)?.cpu(),
            main_thread_cpu: Stat::at(&format!("/proc/{pid}/task/{pid}/stat"))?.cpu(),
            rss_bytes: bytes("VmRSS:")?,
            peak_rss_bytes: bytes("VmHWM:")?,
            written_bytes: written.unwrap_or(0),
        })
    }

    /// The user and system time of the process's thread of that `name`, if it has one.
    pub fn of_thread(pid: u32, name: &str) -> Option<Duration> {
        let mut threads = fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten();
        let thread = threads.find(|thread| {
            fs::read_to_string(thread.path().join("comm")).is_ok_and(|it| it.trim_end() == name)
        })?;
        Some(Stat::at(thread.path().join("stat").to_str()?)?.cpu())
    }
}

/// What we need of `/proc/PID/stat`.
struct Stat {
    state: String,
    cpu_ticks: u64,
    threads: u64,
    start_ticks: u64,
}

impl Stat {
    fn of(pid: u32) -> Option<Stat> {
        Stat::at(&format!("/proc/{pid}/stat"))
    }

    fn cpu(&self) -> Duration {
        Duration::from_micros(self.cpu_ticks * 1_000_000 / rustix::param::clock_ticks_per_second())
    }

    fn at(path: &str) -> Option<Stat> {
        let text = fs::read_to_string(path).ok()?;
        // The second field is the command's name in brackets, and may hold anything.
        let fields: Vec<&str> = text.rsplit_once(')')?.1.split_whitespace().collect();
        // Numbered as in proc_pid_stat(5).
        let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
        Some(Stat {
            state: fields.first()?.to_string(),
            cpu_ticks: field(14)? + field(15)?,
            threads: field(20)?,
            start_ticks: field(22)?,
        })
    }
}

/// One process, not to be mistaken for a later one that is given the same id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Process {
    pub pid: u32,
    start_ticks: u64,
}

impl Process {
    pub fn of(child: &Child) -> io::Result<Process> {
        let stat = Stat::of(child.id()).ok_or(io::Error::other("cannot read /proc"))?;
        Ok(Process { pid: child.id(), start_ticks: stat.start_ticks })
    }

    /// The inverse of `Display`.
    pub fn parse(text: &str) -> Option<Process> {
        let (pid, start_ticks) = text.trim().split_once(' ')?;
        Some(Process { pid: pid.parse().ok()?, start_ticks: start_ticks.parse().ok()? })
    }

    fn stat(self) -> Option<Stat> {
        Stat::of(self.pid).filter(|stat| stat.start_ticks == self.start_ticks)
    }

    /// Until its last thread has gone, it still holds its port and its locks.
    pub fn is_alive(self) -> bool {
        self.stat().is_some_and(|stat| stat.state != "Z" || stat.threads > 1)
    }

    pub fn is_paused(self) -> bool {
        self.stat().is_some_and(|stat| stat.state == "T")
    }

    /// Does nothing if the process has ended.
    pub fn signal(self, signal: Signal) -> io::Result<()> {
        let Some(pid) = self.stat().and(Pid::from_raw(self.pid as i32)) else { return Ok(()) };
        match rustix::process::kill_process(pid, signal) {
            Err(rustix::io::Errno::SRCH) => Ok(()),
            other => Ok(other?),
        }
    }

    pub fn wait_until(self, condition: impl Fn(Process) -> bool) {
        while self.is_alive() && !condition(self) {
            thread::sleep(Duration::from_millis(1));
        }
    }
}

impl fmt::Display for Process {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.pid, self.start_ticks)
    }
}
