//! Adding bytes to a file durably, in one system call and without the page cache.
//!
//! The cache would cost a copy, and hundreds of megabytes of pages that nothing reads, which would
//! push out the store's.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::{OFlags, fcntl_setfl};

use super::format::BLOCK_BYTES;

/// Anything longer is rare, so its memory is given back.
const KEPT_BYTES: usize = 1 << 20;

pub struct Appender {
    file: File,
    /// Where the next bytes go.
    offset: u64,
    /// What the block at `offset` holds before it: a segment's header, or else nothing.
    begun: Vec<u8>,
    blocks: Vec<u8>,
}

impl Appender {
    pub fn open(path: &Path, offset: u64) -> io::Result<Appender> {
        // The `DSYNC` of rustix is really `O_SYNC`, which also waits for the file's times.
        let file = File::options().read(true).write(true).custom_flags(libc::O_DSYNC).open(path)?;
        let mut begun = vec![0; offset as usize % BLOCK_BYTES];
        let start = offset - begun.len() as u64;
        file.read_exact_at(&mut begun, start)?;
        // Where the file system refuses, the same writes go through the cache, just as durably.
        if let Err(error) = fcntl_setfl(&file, OFlags::DIRECT) {
            tracing::debug!("cannot write directly to {}: {error}", path.display());
        }
        Ok(Appender { file, offset, begun, blocks: Vec::new() })
    }

    /// Returns once the bytes are durable. They must end where a block does.
    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let begun = std::mem::take(&mut self.begun);
        let blocks = aligned(&mut self.blocks, begun.len() + bytes.len());
        assert_eq!(blocks.len() % BLOCK_BYTES, 0);
        blocks[..begun.len()].copy_from_slice(&begun);
        blocks[begun.len()..].copy_from_slice(bytes);
        self.file.write_all_at(blocks, self.offset - begun.len() as u64)?;
        self.offset += bytes.len() as u64;
        if self.blocks.len() > KEPT_BYTES {
            self.blocks = Vec::new();
        }
        Ok(())
    }
}

/// Room in `memory` that begins on a block's boundary.
fn aligned(memory: &mut Vec<u8>, bytes: usize) -> &mut [u8] {
    memory.resize(memory.len().max(bytes + BLOCK_BYTES), 0);
    let start = memory.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
    &mut memory[start..start + bytes]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No test can cut the power, and nothing but this flag makes a write outlast that.
    #[test]
    fn every_write_is_a_sync() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let appender = Appender::open(file.path(), 0).unwrap();
        let flags = rustix::fs::fcntl_getfl(&appender.file).unwrap();
        assert_ne!(flags.bits().cast_signed() & libc::O_DSYNC, 0);
    }
}
