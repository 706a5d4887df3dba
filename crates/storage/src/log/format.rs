//! The bytes of the log's files. Numbers are little-endian.
//!
//! ```text
//! segment = checked(magic, version, number, salt) group* filler
//! group   = checked(salt, length of what is packed, newest epoch, is last, packed, zeros)
//! packed  = length of the records, one LZ4 block of record*
//! record  = length, bytes
//! ```
//!
//! `checked(x)` is `x` and then its CRC-32. The zeros make a group end where a block does, so that the
//! next one's write touches nothing that is durable already. The filler is zeros, or what an earlier
//! use of the file left behind. The salt is drawn afresh for each use and never leaves the disk, so
//! neither filler nor a record that a client chose can pass for a group.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::Epoch;
use lz4_flex::block::{compress_into, decompress, get_maximum_output_size};

pub const MAGIC: [u8; 8] = *b"LDGRVOTE";
pub const VERSION: u32 = 3;

/// Direct writes must be of whole blocks, from aligned memory. This size suits every disk.
pub const BLOCK_BYTES: usize = 4 << 10;

pub const CHECKSUM_BYTES: usize = 4;
pub const SEGMENT_HEADER_BYTES: usize = 28 + CHECKSUM_BYTES;
pub const GROUP_HEADER_BYTES: usize = 21;
const LENGTH_BYTES: usize = 4;

/// The longest record.
pub const RECORD_BYTES: usize = 16 << 20;

/// A group is synced unasked once it is this long, which bounds both memory and a torn tail.
const FULL_GROUP_BYTES: usize = 4 << 20;
const MOST_RECORDS_BYTES: usize = FULL_GROUP_BYTES + LENGTH_BYTES + RECORD_BYTES;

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
    pub packed_bytes: u32,
    pub newest: Epoch,
    /// Whether the log goes on in the next segment.
    pub is_last: bool,
}

impl GroupHeader {
    /// The length of the whole group at `offset`, unless it is more than a group can be.
    pub fn group_bytes(&self, offset: u64) -> Option<usize> {
        let packed_bytes = self.packed_bytes as usize;
        (packed_bytes <= LENGTH_BYTES + get_maximum_output_size(MOST_RECORDS_BYTES))
            .then(|| group_bytes(offset, packed_bytes))
    }
}

fn group_bytes(offset: u64, packed_bytes: usize) -> usize {
    let begun = offset as usize % BLOCK_BYTES;
    (begun + GROUP_HEADER_BYTES + packed_bytes + CHECKSUM_BYTES).next_multiple_of(BLOCK_BYTES)
        - begun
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
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

pub fn decode_checked<T: BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    borsh::from_slice(strip_checksum(bytes)?).ok()
}

fn strip_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (content, checksum) = bytes.split_last_chunk()?;
    (crc32fast::hash(content).to_le_bytes() == *checksum).then_some(content)
}

/// The records of a group end to end, if it is whole.
pub fn unpack(header: &GroupHeader, group: &[u8]) -> Option<Vec<u8>> {
    let packed = strip_checksum(group)?.get(GROUP_HEADER_BYTES..)?;
    let (length, block) = packed.get(..header.packed_bytes as usize)?.split_first_chunk()?;
    let length =
        Some(u32::from_le_bytes(*length) as usize).filter(|it| *it <= MOST_RECORDS_BYTES)?;
    decompress(block, length).ok()
}

pub fn records(mut rest: &[u8]) -> Option<Vec<&[u8]>> {
    let mut records = Vec::new();
    while !rest.is_empty() {
        let (length, after) = rest.split_first_chunk()?;
        let (record, after) = after.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        records.push(record);
        rest = after;
    }
    Some(records)
}

/// The records appended since the last sync.
///
/// They are compressed together, because a tick's parts repeat each other's keys and quotes.
#[derive(Default)]
pub struct Group {
    records: Vec<u8>,
    newest: Epoch,
    /// Room for the group as it goes to the disk.
    room: Vec<u8>,
}

/// A group that lacks only its header and its checksum.
pub struct Packed<'a> {
    bytes: &'a mut [u8],
    packed_bytes: usize,
    newest: Epoch,
}

impl Group {
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn len(&self) -> usize {
        self.records.len()
    }

    /// Drops the records that were pushed since it had this [`len`](Self::len).
    pub fn truncate(&mut self, len: usize) {
        self.records.truncate(len);
    }

    pub fn keep_through(&mut self, epoch: Epoch) {
        self.newest = self.newest.max(epoch);
    }

    pub fn is_full(&self) -> bool {
        self.records.len() >= FULL_GROUP_BYTES
    }

    pub fn push(&mut self, epoch: Epoch, record: &[u8]) -> io::Result<()> {
        if record.len() > RECORD_BYTES {
            let message = format!("a record of {} bytes is too long for the log", record.len());
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        self.records.extend((record.len() as u32).to_le_bytes());
        self.records.extend(record);
        self.keep_through(epoch);
        Ok(())
    }

    /// For a group that is to begin at `offset`.
    pub fn pack(&mut self, offset: u64) -> io::Result<Packed<'_>> {
        const BLOCK_AT: usize = GROUP_HEADER_BYTES + LENGTH_BYTES;
        let most = group_bytes(offset, LENGTH_BYTES + get_maximum_output_size(self.records.len()));
        self.room.resize(most.max(self.room.len()), 0);
        let length = (self.records.len() as u32).to_le_bytes();
        self.room[GROUP_HEADER_BYTES..BLOCK_AT].copy_from_slice(&length);
        let block_bytes =
            compress_into(&self.records, &mut self.room[BLOCK_AT..]).map_err(io::Error::other)?;
        let packed_bytes = LENGTH_BYTES + block_bytes;
        let bytes = &mut self.room[..group_bytes(offset, packed_bytes)];
        bytes[BLOCK_AT + block_bytes..].fill(0);
        Ok(Packed { bytes, packed_bytes, newest: self.newest })
    }

    pub fn reset(&mut self) {
        self.records.clear();
        self.records.shrink_to(FULL_GROUP_BYTES);
        self.room.truncate(FULL_GROUP_BYTES);
        self.room.shrink_to(FULL_GROUP_BYTES);
        self.newest = Epoch(0);
    }
}

impl<'a> Packed<'a> {
    /// The length that [`finish`](Self::finish) will return.
    pub fn finished_bytes(&self) -> u64 {
        self.bytes.len() as u64
    }

    pub fn newest(&self) -> Epoch {
        self.newest
    }

    pub fn finish(self, salt: Salt, is_last: bool) -> io::Result<&'a [u8]> {
        let (content, checksum) = self.bytes.split_at_mut(self.bytes.len() - CHECKSUM_BYTES);
        let packed_bytes = self.packed_bytes as u32;
        let header = GroupHeader { salt, packed_bytes, newest: self.newest, is_last };
        header.serialize(&mut &mut content[..GROUP_HEADER_BYTES])?;
        checksum.copy_from_slice(&crc32fast::hash(content).to_le_bytes());
        Ok(self.bytes)
    }
}
