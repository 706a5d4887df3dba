//! The log's files, and the slow work on them that is kept out of the tick.
//!
//! - `<number>.segment`: the log. Those numbered below the first are spares, to be used again.
//! - `first`: the number of the first segment, so that a lost one is missed. Absent, it is 0.
//! - `synced`: a place up to which the log is known to have been synced.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{CWD, FallocateFlags, RenameFlags, fallocate, renameat_with};
use rustix::io::Errno;

use super::appender::Appender;
use super::format::{
    Group, MAGIC, Place, SEGMENT_HEADER_BYTES, Salt, SegmentHeader, VERSION, decode_checked,
    encode_checked,
};
use crate::directory;

const FIRST: &str = "first";
const SYNCED: &str = "synced";
const UNFINISHED: &str = "unfinished";
pub const SEGMENT_SUFFIX: &str = ".segment";

/// Enough to carry 20 MB/s from one flush of the store, and so one round of pruning, to the next.
const SPARES: u64 = 32;

/// Beyond the first, they take no more than this share of the disk's unused space.
const SPARES_ONE_IN: u64 = 8;

/// A file that is used again may keep old records beyond its new ones, and documents must not linger.
const SPARE_LIFE: Duration = Duration::from_hours(24);

pub const LARGEST_SEGMENT_BYTES: u64 = 8 << 20;

/// While this much is unused, even a small segment gets the blocks of the largest. If another program then fills the
/// disk, the log's two files can be rewritten in turn, and neither needs to grow.
const AMPLE_BYTES: u64 = 8 * LARGEST_SEGMENT_BYTES;

/// Segments double from 256 KiB to 8 MiB, so that a log that is hardly used is quick to read.
pub fn segment_bytes(number: u64) -> u64 {
    LARGEST_SEGMENT_BYTES >> 5_u64.saturating_sub(number)
}

pub struct Segment {
    pub number: u64,
    pub salt: Salt,
}

#[derive(Clone)]
pub struct Folder(PathBuf);

impl Folder {
    pub fn open(path: &Path) -> io::Result<Folder> {
        directory::create(path)?;
        // A process that was killed may have left names that are only in the page cache.
        directory::sync(path)?;
        Ok(Folder(path.to_owned()))
    }

    /// One that exists, and will only be read.
    pub fn at(path: &Path) -> Folder {
        Folder(path.to_owned())
    }

    /// Keeps other processes out for as long as the file stays open.
    pub fn lock(&self) -> io::Result<File> {
        let lock = File::open(&self.0)?;
        lock.try_lock().map_err(|error| {
            io::Error::other(format!("cannot lock {}: {error}", self.0.display()))
        })?;
        Ok(lock)
    }

    /// The numbers of all segments, spares included, in order.
    pub fn numbers(&self) -> io::Result<Vec<u64>> {
        let mut numbers = Vec::new();
        for entry in fs::read_dir(&self.0)? {
            let path = entry?.path();
            let number = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok());
            numbers.extend(number.filter(|number| self.segment_path(*number) == path));
        }
        numbers.sort_unstable();
        Ok(numbers)
    }

    pub fn open_segment(&self, number: u64) -> io::Result<File> {
        File::open(self.segment_path(number))
    }

    pub fn append_at(&self, place: Place) -> io::Result<Appender> {
        Appender::open(&self.segment_path(place.segment), place.offset)
    }

    /// The number of the first segment, or `None` if the note of it is damaged.
    pub fn first(&self) -> io::Result<Option<u64>> {
        Ok(self.read_note(FIRST)?.map_or(Some(0), |bytes| decode_checked(&bytes)))
    }

    /// This note is never synced itself, so it may be old, torn or missing. It is never too new.
    pub fn synced(&self) -> io::Result<Option<Place>> {
        Ok(self.read_note(SYNCED)?.and_then(|bytes| decode_checked(&bytes)))
    }

    pub fn open_synced(&self) -> io::Result<File> {
        File::options().write(true).create(true).truncate(false).open(self.0.join(SYNCED))
    }

    pub fn forget_synced(&self) -> io::Result<()> {
        File::create(self.0.join(SYNCED))?.sync_all()
    }

    /// Atomically and durably turns the segments before `first` into spares.
    pub fn start_at(&self, first: u64) -> io::Result<()> {
        let unfinished = self.0.join(UNFINISHED);
        let file = File::create(&unfinished)?;
        file.write_all_at(&encode_checked(&first), 0)?;
        self.publish(&file, &unfinished, &self.0.join(FIRST))?;
        let affordable = directory::unused_bytes(&self.0) / SPARES_ONE_IN / LARGEST_SEGMENT_BYTES;
        self.remove_spares(first, affordable.clamp(1, SPARES) as usize)
    }

    /// Whether the log had better not take another file.
    pub fn is_short_of_room(&self) -> bool {
        directory::unused_bytes(&self.0) < 2 * LARGEST_SEGMENT_BYTES
    }

    pub fn remove_spares(&self, first: u64, keep: usize) -> io::Result<()> {
        let spares = self.numbers()?.into_iter().filter(|number| *number < first);
        for (newer, path) in spares.rev().map(|spare| self.segment_path(spare)).enumerate() {
            let age = fs::metadata(&path)?.created().ok().and_then(|made| made.elapsed().ok());
            if newer >= keep || age.is_none_or(|age| age > SPARE_LIFE) {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    /// Durably makes an empty segment, out of a spare if there is one before `first`.
    ///
    /// A spare's blocks have been written before, so syncing a group there never has to wait for the
    /// file system's journal. Filling a new file with zeros would do as much for it, but would double
    /// what is written while the log grows, which is when the disk is busiest.
    pub fn prepare(&self, number: u64, first: u64) -> io::Result<Segment> {
        let spare = self.numbers()?.into_iter().rfind(|number| *number < first);
        let path = spare.map_or_else(|| self.0.join(UNFINISHED), |spare| self.segment_path(spare));
        let (file, segment) = begin_segment(&path, number)?;
        self.publish(&file, &path, &self.segment_path(number))?;
        Ok(segment)
    }

    /// Atomically and durably replaces the last segment that is in use by one that holds only `group`, and
    /// says where that ends. It swaps files with the empty one that follows, and so needs no room.
    pub fn rewrite(&self, number: u64, group: &mut Group) -> io::Result<(Segment, u64)> {
        let unfinished = self.0.join(UNFINISHED);
        fs::rename(self.segment_path(number + 1), &unfinished)?;
        directory::sync(&self.0)?;
        let (file, segment) = begin_segment(&unfinished, number)?;
        let offset = SEGMENT_HEADER_BYTES as u64;
        let bytes = group.pack(offset)?.finish(segment.salt, false)?;
        file.write_all_at(bytes, offset)?;
        self.forget_synced()?;
        file.sync_all()?;
        let path = self.segment_path(number);
        // Not every file system can exchange two names.
        renameat_with(CWD, &unfinished, CWD, &path, RenameFlags::EXCHANGE)
            .or_else(|_| fs::rename(&unfinished, &path))?;
        directory::sync(&self.0)?;
        Ok((segment, offset + bytes.len() as u64))
    }

    fn publish(&self, file: &File, from: &Path, to: &Path) -> io::Result<()> {
        file.sync_all()?;
        fs::rename(from, to)?;
        directory::sync(&self.0)
    }

    fn read_note(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        const LONGER_THAN_ANY_NOTE: u64 = 64;
        let file = match File::open(self.0.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let mut bytes = Vec::new();
        file.take(LONGER_THAN_ANY_NOTE).read_to_end(&mut bytes)?;
        Ok(Some(bytes))
    }

    fn segment_path(&self, number: u64) -> PathBuf {
        self.0.join(format!("{number:012}{SEGMENT_SUFFIX}"))
    }
}

/// Gives the file at `path` the size and the header of an empty segment.
fn begin_segment(path: &Path, number: u64) -> io::Result<(File, Segment)> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    resize(&file, segment_bytes(number))?;
    if path.parent().is_some_and(|folder| directory::unused_bytes(folder) >= AMPLE_BYTES) {
        // It is only a precaution, so the log does without it if it is refused.
        let _ = fallocate(&file, FallocateFlags::KEEP_SIZE, 0, LARGEST_SEGMENT_BYTES);
    }
    let header = SegmentHeader { magic: MAGIC, version: VERSION, number, salt: rand::random() };
    file.write_all_at(&encode_checked(&header), 0)?;
    Ok((file, Segment { number, salt: header.salt }))
}

/// Sets the blocks for `bytes` aside, if the file system can. It gives up none that a later segment could use.
fn resize(file: &File, bytes: u64) -> io::Result<()> {
    match fallocate(file, FallocateFlags::empty(), 0, bytes) {
        Ok(()) | Err(Errno::OPNOTSUPP) => {}
        Err(error) => return Err(error.into()),
    }
    let length = file.metadata()?.len();
    match length.clamp(bytes, LARGEST_SEGMENT_BYTES) {
        fitting if fitting == length => Ok(()),
        fitting => file.set_len(fitting),
    }
}
