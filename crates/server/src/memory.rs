//! How much memory there is, and touching some before it is needed.
//!
//! The first touch of a page can take milliseconds in a virtual machine. A replica that met its
//! first burst with an untouched heap would pay that inside its ticks, at the worst time.

use std::hint::black_box;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use ledgerline_protocol::Charter;

/// About what a busy replica's caches, memtables and unsealed parts take together.
const BUSY_BYTES: usize = 144 << 20;

/// A consortium of a few members is a trial or a test, and would only waste that much.
const BYTES_FOR_A_MEMBER: usize = 512 << 10;

/// A replica that has just started is first dialled by everyone, and has to catch up.
const AFTER_START: Duration = Duration::from_secs(2);

/// One that has run before meets the backlog of its outage too, and so may all its neighbours. Even
/// at the lowest priority, warming was measured to hold that up.
const AFTER_RESTART: Duration = Duration::from_secs(30);

const LOWEST_PRIORITY: i32 = 19;

/// Much more than this in one piece would bypass the allocator, and be unmapped when it is freed.
const PIECE_BYTES: usize = 4 << 20;

/// The machine's memory, or less if a cgroup limits this process. It is 0 where the kernel does not say.
pub(crate) fn machine_bytes() -> usize {
    memory_by(|path| fs::read_to_string(path).unwrap_or_default())
}

fn memory_by(read: impl Fn(&Path) -> String) -> usize {
    let field = |path: &str, name| {
        read(Path::new(path)).lines().find_map(|it| Some(it.strip_prefix(name)?.trim().to_owned()))
    };
    let kib =
        field("/proc/meminfo", "MemTotal:").and_then(|it| it.strip_suffix(" kB")?.parse().ok());
    let groups = read(Path::new("/proc/self/cgroup"));
    let limits = groups.lines().filter_map(limit_files).flatten();
    let limits = limits.filter_map(|it| read(&it).trim().parse().ok());
    limits.fold(kib.unwrap_or(0) << 10, usize::min)
}

/// The files that may limit the memory of the cgroup in a `line` of `/proc/self/cgroup`, or of those above it.
fn limit_files(line: &str) -> Option<Vec<PathBuf>> {
    let (controllers, own) = line.split_once(':')?.1.split_once(":/")?;
    let name = match controllers {
        "" => "memory.max",
        _ if controllers.split(',').any(|it| it == "memory") => "memory.limit_in_bytes",
        _ => return None,
    };
    let root = Path::new("/sys/fs/cgroup").join(controllers);
    Some(Path::new(own).ancestors().map(|it| root.join(it).join(name)).collect())
}

/// Touches memory until the process has grown by so many bytes, and frees it. That helps only if the
/// allocator keeps what is freed.
pub fn warm_heap(bytes: usize) {
    touch(bytes, resident_bytes(), resident_bytes);
}

/// Touches what is still missing of so many `bytes` more than were resident `before`, and says how much that was.
fn touch(bytes: usize, before: usize, resident: impl Fn() -> usize) -> usize {
    let mut pieces = Vec::new();
    while pieces.len() < bytes / PIECE_BYTES && resident() < before + bytes {
        pieces.push(black_box(vec![1_u8; PIECE_BYTES]));
    }
    pieces.len() * PIECE_BYTES
}

fn resident_bytes() -> usize {
    let sizes = fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let pages = sizes.split(' ').nth(1).and_then(|pages| pages.parse().ok());
    pages.unwrap_or(0) * rustix::param::page_size()
}

/// Warms a replica's heap with processor time that no one else wants. To fail costs only speed.
/// What its work has touched meanwhile counts, so one that is busy by then is left alone.
pub(crate) fn warm_heap_aside(charter: &Charter, has_run_before: bool) {
    let bytes = BUSY_BYTES.min(charter.terms().members.len() * BYTES_FOR_A_MEMBER);
    let at_start = resident_bytes();
    let _ = thread::Builder::new().name("warming".into()).spawn(move || {
        thread::sleep(if has_run_before { AFTER_RESTART } else { AFTER_START });
        // On Linux a priority is a thread's own.
        if rustix::process::setpriority_process(None, LOWEST_PRIORITY).is_ok() {
            touch(bytes, at_start, resident_bytes);
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_memory_is_the_least_that_the_machine_and_the_cgroups_allow() {
        let under = |slice: &str| {
            memory_by(|path| match path.to_str().unwrap() {
                "/proc/meminfo" => "MemTotal:       4000 kB\nMemFree: 1 kB\n".into(),
                "/proc/self/cgroup" => "0::/system.slice/replica.service\n".into(),
                "/sys/fs/cgroup/system.slice/replica.service/memory.max" => "max\n".into(),
                "/sys/fs/cgroup/system.slice/memory.max" => slice.into(),
                _ => String::new(),
            })
        };
        assert_eq!(["max\n", "9000000\n", "5000\n"].map(under), [4_096_000, 4_096_000, 5_000]);
        assert_eq!(memory_by(|_| String::new()), 0);
    }

    /// In a container, the group that the process is told of is the root of what it sees.
    #[test]
    fn a_limit_under_the_first_version_of_cgroups_counts_too() {
        for group in ["", "docker/", "docker/4f/"] {
            let limit = format!("/sys/fs/cgroup/memory/{group}memory.limit_in_bytes");
            let memory = memory_by(|path| match path.to_str().unwrap() {
                "/proc/meminfo" => "MemTotal:       4000 kB\n".into(),
                "/proc/self/cgroup" => "5:cpu,cpuacct:/\n4:memory:/docker/4f\n0::/\n".into(),
                path if path == limit => "5000\n".into(),
                _ => "9223372036854771712\n".into(),
            });
            assert_eq!(memory, 5_000);
        }
    }

    #[test]
    fn a_heap_that_has_grown_by_itself_is_not_warmed_again() {
        let (bytes, before) = (2 * PIECE_BYTES, 10 << 20);
        assert_eq!(touch(bytes, before, || before), bytes);
        assert_eq!(touch(bytes, before, || before + bytes), 0);
    }
}
