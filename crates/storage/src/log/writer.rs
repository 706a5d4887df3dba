//! Appending to an intact log. The caller's thread writes and syncs groups, and rewrites a segment
//! that holds little. A chore on another thread makes the next segment and retires the old ones.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::thread::{self, JoinHandle};

use ledgerline_protocol::Epoch;

use super::appender::Appender;
use super::folder::{Folder, Segment, segment_bytes};
use super::format::{Group, Place, SEGMENT_HEADER_BYTES, encode_checked};
use super::gist::Gist;

/// The segment that takes the next group.
pub struct Tail {
    pub segment: Segment,
    pub offset: u64,
    pub newest: Epoch,
    pub gist: Gist,
}

impl Tail {
    pub fn new(segment: Segment) -> Tail {
        let gist = Gist::of_segment(segment.number);
        Tail { segment, offset: SEGMENT_HEADER_BYTES as u64, newest: Epoch(0), gist }
    }

    pub fn end(&self) -> Place {
        Place { segment: self.segment.number, offset: self.offset }
    }
}

pub struct Writer {
    folder: Folder,
    group: Group,
    /// The newest epoch in each unpruned segment before the tail.
    full: VecDeque<Epoch>,
    tail: Tail,
    appender: Appender,
    next: Option<Segment>,
    synced: File,
    /// The first segment as the disk is known to have it.
    first_on_disk: u64,
    chore: Option<JoinHandle<io::Result<Done>>>,
}

/// What a chore has left on the disk.
struct Done {
    first: u64,
    made: Option<Segment>,
}

impl Writer {
    pub fn new(folder: Folder, full: VecDeque<Epoch>, tail: Tail) -> io::Result<Writer> {
        Ok(Writer {
            synced: folder.open_synced()?,
            appender: folder.append_at(tail.end())?,
            first_on_disk: tail.segment.number - full.len() as u64,
            folder,
            group: Group::default(),
            full,
            tail,
            next: None,
            chore: None,
        })
    }

    pub fn append(&mut self, epoch: Epoch, record: &[u8]) -> io::Result<()> {
        self.group.push(epoch, record)?;
        self.tail.gist.note(record)?;
        if self.group.is_full() { self.sync() } else { Ok(()) }
    }

    pub fn sync(&mut self) -> io::Result<()> {
        if self.group.is_empty() {
            return Ok(());
        }
        self.collect_chore()?;
        let (group, tail) = (self.group.pack(self.tail.offset)?, &mut self.tail);
        let end = tail.offset + group.finished_bytes();
        // Roll while another group like this one would still fit, so that the file seldom grows.
        // If the next segment is not ready, growing is still better than waiting for it.
        let is_full = end + group.finished_bytes() > segment_bytes(tail.segment.number);
        let next = self.next.take_if(|_| is_full);
        tail.newest = tail.newest.max(group.newest());
        let is_rewritten = next.is_some()
            && self.chore.is_none()
            && !tail.gist.is_dense()
            && (!self.full.is_empty() || self.folder.is_short_of_room());
        let next = next.filter(|_| !is_rewritten);

        let bytes = group.finish(tail.segment.salt, next.is_some())?;
        self.appender.append(bytes)?;
        tail.offset = end;
        self.group.reset();
        self.note_synced()?;

        if let Some(next) = next {
            self.full.push_back(self.tail.newest);
            self.tail = Tail::new(next);
            self.appender = self.folder.append_at(self.tail.end())?;
        } else if is_rewritten {
            self.rewrite_tail()?;
        }
        self.start_chore()
    }

    fn rewrite_tail(&mut self) -> io::Result<()> {
        let tail = &mut self.tail;
        let group = tail.gist.group(tail.newest);
        (tail.segment, tail.offset) = self.folder.rewrite(tail.segment.number, group)?;
        self.appender = self.folder.append_at(tail.end())?;
        self.note_synced()?;
        // Its one group has the records of many syncs, so damage to it must never pass for a tear.
        self.synced.sync_data()
    }

    /// Without this note, damage to the very last group would look like a tear.
    fn note_synced(&self) -> io::Result<()> {
        self.synced.write_all_at(&encode_checked(&self.tail.end()), 0)
    }

    pub fn prune(&mut self, through: Epoch) -> io::Result<()> {
        while self.full.pop_front_if(|newest| *newest <= through).is_some() {}
        self.collect_chore()?;
        self.start_chore()
    }

    fn collect_chore(&mut self) -> io::Result<()> {
        if let Some(chore) = self.chore.take_if(|chore| chore.is_finished()) {
            match chore.join().map_err(|_| io::Error::other("the log's chore panicked"))? {
                // The tail's blocks were set aside, so it takes records until a later chore has room.
                Err(error) if crate::is_full(&error) => {}
                done => {
                    let Done { first, made } = done?;
                    (self.first_on_disk, self.next) = (first, self.next.take().or(made));
                }
            }
        }
        Ok(())
    }

    fn start_chore(&mut self) -> io::Result<()> {
        let number = self.tail.segment.number;
        let first = number - self.full.len() as u64;
        let retire = first > self.first_on_disk;
        let prepare = self.next.is_none() && self.tail.offset > segment_bytes(number) / 4;
        if self.chore.is_some() || !(retire || prepare) {
            return Ok(());
        }
        let folder = self.folder.clone();
        self.chore = Some(thread::Builder::new().name("log-chore".into()).spawn(move || {
            if retire {
                folder.start_at(first)?;
            }
            let made = prepare.then(|| folder.prepare(number + 1, first)).transpose()?;
            Ok(Done { first, made })
        })?);
        Ok(())
    }
}

impl Drop for Writer {
    /// The chore must not outlive the lock. If it fails, that is no worse than a crash during it.
    fn drop(&mut self) {
        if let Some(chore) = self.chore.take() {
            let _ = chore.join();
        }
    }
}
