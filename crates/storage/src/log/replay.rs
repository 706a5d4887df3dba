//! Reading the log back, and telling a torn tail from damage.
//!
//! A group is written only after the one before it is durable. So a crash can tear one group, the
//! last, in any way at all, and can leave nothing after it. A group that is not whole is therefore
//! damage if there is any sign of a later one, or if the log is known to have been synced past it.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;

use ledgerline_protocol::Epoch;
use rustix::fs::{Advice, fadvise};

use super::folder::{Folder, Segment, segment_bytes};
use super::format::{
    GROUP_HEADER_BYTES, GroupHeader, MAGIC, Place, SEGMENT_HEADER_BYTES, Salt, SegmentHeader,
    VERSION, decode_checked, records, unpack,
};
use super::writer::Tail;

const READ_BYTES: usize = 256 << 10;

pub enum Stop {
    Damage(String),
    Failure(io::Error),
}

impl From<io::Error> for Stop {
    fn from(error: io::Error) -> Stop {
        Stop::Failure(error)
    }
}

pub struct Replayed {
    /// The newest epoch in each segment before the tail.
    pub full: VecDeque<Epoch>,
    pub tail: Tail,
}

/// Hands every record to `visit`, and finds the end. Changes nothing. `None` is a log never begun.
pub fn replay(folder: &Folder, visit: &mut impl FnMut(&[u8])) -> Result<Option<Replayed>, Stop> {
    let first = folder.first()?.ok_or(Stop::Damage("its start is unreadable".into()))?;
    let numbers = folder.numbers()?;
    let synced = folder.synced()?;
    if first == 0 && numbers.is_empty() && synced.is_none() {
        return Ok(None);
    }
    let mut full = VecDeque::new();
    loop {
        let number = first.saturating_add(full.len() as u64);
        if numbers.binary_search(&number).is_err() {
            return Err(damage(number, "is missing"));
        }
        let (file, segment) = open_segment(folder, number)?;
        let mut tail = Tail::new(segment);
        if replay_segment(&file, &mut tail, visit)? {
            full.push_back(tail.newest);
            continue;
        }
        if synced.is_some_and(|synced| synced > tail.end())
            || goes_on(folder, &numbers, &file, &tail)?
        {
            return Err(damage(number, &format!("is unreadable at byte {}", tail.offset)));
        }
        return Ok(Some(Replayed { full, tail }));
    }
}

fn damage(number: u64, what: &str) -> Stop {
    Stop::Damage(format!("segment {number} {what}"))
}

fn open_segment(folder: &Folder, number: u64) -> Result<(File, Segment), Stop> {
    let file = folder.open_segment(number)?;
    // What a killed process wrote may be only in the page cache, and after a failed sync the cache
    // may hold what the disk never will. The replica must act on nothing but what is on the disk.
    file.sync_data()?;
    fadvise(&file, 0, None, Advice::DontNeed).map_err(io::Error::from)?;

    let mut bytes = [0; SEGMENT_HEADER_BYTES];
    let header = fill(&mut &file, &mut bytes)?
        .then(|| decode_checked::<SegmentHeader>(&bytes))
        .flatten()
        .filter(|header| header.magic == MAGIC && header.number == number)
        .ok_or_else(|| damage(number, "has a bad header"))?;
    if header.version != VERSION {
        let message = format!("the vote log has format {}, not {VERSION}", header.version);
        return Err(io::Error::new(io::ErrorKind::Unsupported, message).into());
    }
    if file.metadata()?.len() < segment_bytes(number) {
        return Err(damage(number, "is cut short"));
    }
    Ok((file, Segment { number, salt: header.salt }))
}

/// Moves `tail` past each whole group. Says whether one of them was the segment's last.
fn replay_segment(file: &File, tail: &mut Tail, visit: &mut impl FnMut(&[u8])) -> io::Result<bool> {
    let mut reader = BufReader::with_capacity(READ_BYTES, file);
    let mut group = Vec::new();
    loop {
        let Some(header) = read_group(&mut reader, tail, &mut group)? else {
            return Ok(false);
        };
        let unpacked = unpack(&header, &group);
        let Some(records) = unpacked.as_deref().and_then(records) else { return Ok(false) };
        for record in records {
            tail.gist.note(record)?;
            visit(record);
        }
        tail.offset += group.len() as u64;
        tail.newest = tail.newest.max(header.newest);
        if header.is_last {
            return Ok(true);
        }
    }
}

/// Reads what claims to be the group at the tail, without checking it.
fn read_group(
    reader: &mut impl Read,
    tail: &Tail,
    group: &mut Vec<u8>,
) -> io::Result<Option<GroupHeader>> {
    group.resize(GROUP_HEADER_BYTES, 0);
    if !fill(reader, group)? {
        return Ok(None);
    }
    let Ok(header) = borsh::from_slice::<GroupHeader>(group) else { return Ok(None) };
    let Some(bytes) = header.group_bytes(tail.offset).filter(|_| header.salt == tail.segment.salt)
    else {
        return Ok(None);
    };
    group.resize(bytes, 0);
    Ok(fill(reader, &mut group[GROUP_HEADER_BYTES..])?.then_some(header))
}

/// Says whether there were enough bytes.
fn fill(reader: &mut impl Read, buffer: &mut [u8]) -> io::Result<bool> {
    match reader.read_exact(buffer) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        result => result.map(|()| true),
    }
}

/// Whether anything was begun after the group at the tail. One empty segment may be lying ready.
fn goes_on(folder: &Folder, numbers: &[u64], file: &File, tail: &Tail) -> Result<bool, Stop> {
    let Place { segment, offset } = tail.end();
    if has_salt(file, &tail.segment.salt, offset + 1)? {
        return Ok(true);
    }
    match numbers[numbers.partition_point(|number| *number <= segment)..] {
        [] => Ok(false),
        [next] if next == segment + 1 => {
            let (file, next) = open_segment(folder, next)?;
            Ok(has_salt(&file, &next.salt, SEGMENT_HEADER_BYTES as u64)?)
        }
        _ => Ok(true),
    }
}

fn has_salt(file: &File, salt: &Salt, mut offset: u64) -> io::Result<bool> {
    let mut buffer = vec![0; READ_BYTES];
    loop {
        let read = file.read_at(&mut buffer, offset)?;
        if read < salt.len() {
            return Ok(false);
        }
        if memchr::memmem::find(&buffer[..read], salt).is_some() {
            return Ok(true);
        }
        offset += (read + 1 - salt.len()) as u64;
    }
}
