//! The bytes of the log's files. Numbers are little-endian.
//!
//! ```text
//! segment = checked(magic, version, number, salt) group* filler
//! group   = checked(salt, length of the records, newest epoch, is last, record*)
//! record  = length, bytes
//! ```
//!
//! `checked(x)` is `x` and then its CRC-32. The filler is zeros, or what an earlier use of the file
//! left behind. The salt is drawn afresh for each use and never leaves the disk, so neither filler
//! nor a record that a client chose can pass for a group.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::Epoch;

pub const MAGIC: [u8; 8] = *b"LDGRVOTE";
pub const VERSION: u32 = 1;

pub const CHECKSUM_BYTES: usize = 4;
pub const SEGMENT_HEADER_BYTES: usize = 28 + CHECKSUM_BYTES;
pub const GROUP_HEADER_BYTES: usize = 21;
const LENGTH_BYTES: usize = 4;

/// The longest record.
pub const RECORD_BYTES: usize = 16 << 20;

/// A group is synced unasked once it is this long, which bounds both memory and a torn tail.
const FULL_GROUP_BYTES: usize = 4 << 20;

pub type Salt = [u8; 8];

/// Later versions must keep this header's size and checksum, so that this one can refuse them.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SegmentHeader {
    pub magic: [u8; 8],
    pub version: u32,
    pub number: u64,
    pub salt: Salt,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct GroupHeader {
    pub salt: Salt,
    pub records_bytes: u32,
    pub newest: Epoch,
    /// Whether the log goes on in the next segment.
    pub is_last: bool,
}

impl GroupHeader {
    /// The length of the whole group, unless it is more than a group can be.
    pub fn group_bytes(&self) -> Option<usize> {
        let records_bytes = self.records_bytes as usize;
        (records_bytes <= FULL_GROUP_BYTES + LENGTH_BYTES + RECORD_BYTES)
            .then_some(GROUP_HEADER_BYTES + records_bytes + CHECKSUM_BYTES)
    }
}

/// A place in the log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Place {
    pub segment: u64,
    pub offset: u64,
}

pub fn encode_checked(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = ledgerline_protocol::encode(value);
    append_checksum(&mut bytes);
    bytes
}

pub fn decode_checked<T: BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    borsh::from_slice(strip_checksum(bytes)?).ok()
}

fn append_checksum(bytes: &mut Vec<u8>) {
    bytes.extend(crc32fast::hash(bytes).to_le_bytes());
}

fn strip_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (content, checksum) = bytes.split_last_chunk()?;
    (crc32fast::hash(content).to_le_bytes() == *checksum).then_some(content)
}

/// The records of a group, if it is whole.
pub fn records(group: &[u8]) -> Option<Vec<&[u8]>> {
    let mut rest = strip_checksum(group)?.get(GROUP_HEADER_BYTES..)?;
    let mut records = Vec::new();
    while !rest.is_empty() {
        let (length, after) = rest.split_first_chunk()?;
        let (record, after) = after.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        records.push(record);
        rest = after;
    }
    Some(records)
}

/// The records appended since the last sync, laid out so that one write stores them.
pub struct Group {
    bytes: Vec<u8>,
    newest: Epoch,
}

impl Group {
    pub fn new() -> Group {
        Group { bytes: vec![0; GROUP_HEADER_BYTES], newest: Epoch(0) }
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.len() == GROUP_HEADER_BYTES
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() >= FULL_GROUP_BYTES
    }

    pub fn newest(&self) -> Epoch {
        self.newest
    }

    /// The length that [`finish`](Self::finish) will return.
    pub fn finished_bytes(&self) -> u64 {
        (self.bytes.len() + CHECKSUM_BYTES) as u64
    }

    pub fn push(&mut self, epoch: Epoch, record: &[u8]) -> io::Result<()> {
        if record.len() > RECORD_BYTES {
            let message = format!("a record of {} bytes is too long for the log", record.len());
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        self.bytes.extend((record.len() as u32).to_le_bytes());
        self.bytes.extend(record);
        self.newest = self.newest.max(epoch);
        Ok(())
    }

    pub fn finish(&mut self, salt: Salt, is_last: bool) -> io::Result<&[u8]> {
        let records_bytes = (self.bytes.len() - GROUP_HEADER_BYTES) as u32;
        let header = GroupHeader { salt, records_bytes, newest: self.newest, is_last };
        header.serialize(&mut &mut self.bytes[..GROUP_HEADER_BYTES])?;
        append_checksum(&mut self.bytes);
        Ok(&self.bytes)
    }

    pub fn reset(&mut self) {
        self.bytes.truncate(GROUP_HEADER_BYTES);
        self.bytes.shrink_to(FULL_GROUP_BYTES);
        self.newest = Epoch(0);
    }
}
