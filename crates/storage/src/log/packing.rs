//! How a group's records are compressed. `journal/fewer-bytes.md` has the measurements.
//!
//! ```text
//! version 3: length of the records, one LZ4 block
//! version 4: length of the records, whether a stream begins here, the next blocks of that Zstandard stream
//! ```
//!
//! A stream lets a group refer to the stamps, keys and quotes of those before it. It lies within one segment, which is
//! only ever read from its start, and up to the first group that is not whole.

use std::io;

use ledgerline_protocol::Level;
use zstd::stream::raw::{CParameter, DParameter, Decoder, Encoder, InBuffer, Operation, OutBuffer};

/// These take about the processor time that LZ4 does.
const ZSTD_LEVEL: i32 = -4;
const HASH_BITS: u32 = 14;
const SHORTEST_MATCH: u32 = 7;

/// How far back a stream may refer. A reader refuses more, so this is part of the format.
const WINDOW_BITS: u32 = 20;

/// A segment's format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Version {
    Blocks = 3,
    Stream = 4,
}

impl Version {
    pub fn at(level: Level) -> Version {
        if level >= Level::THIRD { Version::Stream } else { Version::Blocks }
    }

    pub fn numbered(number: u32) -> Option<Version> {
        [Version::Blocks, Version::Stream].into_iter().find(|it| *it as u32 == number)
    }
}

/// The most that so many bytes of records take, in either version.
pub fn most_packed_bytes(records_bytes: usize) -> usize {
    const FRAMING_BYTES: usize = 64;
    FRAMING_BYTES + lz4_flex::block::get_maximum_output_size(records_bytes)
}

/// Packs the groups of one segment. Each must be durable before the next is packed, or else it must be dropped.
pub struct Packer {
    stream: Option<Encoder<'static>>,
    has_begun: bool,
}

impl Packer {
    pub fn new(version: Version) -> io::Result<Packer> {
        let stream = (version == Version::Stream).then(encoder).transpose()?;
        Ok(Packer { stream, has_begun: false })
    }

    /// Says how much of the `room` it has filled, which must be [the most](most_packed_bytes) that it can.
    pub fn pack(&mut self, records: &[u8], room: &mut [u8]) -> io::Result<usize> {
        let (length, rest) = room.split_first_chunk_mut().expect("there is room");
        *length = (records.len() as u32).to_le_bytes();
        let Some(stream) = &mut self.stream else {
            let bytes = lz4_flex::block::compress_into(records, rest).map_err(io::Error::other)?;
            return Ok(length.len() + bytes);
        };
        rest[0] = u8::from(!std::mem::replace(&mut self.has_begun, true));
        let (mut input, mut output) = (InBuffer::around(records), OutBuffer::around_pos(rest, 1));
        stream.run(&mut input, &mut output)?;
        let is_whole = input.pos() == records.len() && stream.flush(&mut output)? == 0;
        let bytes = is_whole.then(|| length.len() + output.pos());
        bytes.ok_or_else(|| io::Error::other("a group of the log has outgrown its room"))
    }
}

fn encoder() -> io::Result<Encoder<'static>> {
    let mut encoder = Encoder::new(ZSTD_LEVEL)?;
    encoder.set_parameter(CParameter::WindowLog(WINDOW_BITS))?;
    encoder.set_parameter(CParameter::HashLog(HASH_BITS))?;
    encoder.set_parameter(CParameter::MinMatch(SHORTEST_MATCH))?;
    Ok(encoder)
}

/// Unpacks the groups of one segment, in order.
pub struct Unpacker(Option<Decoder<'static>>);

impl Unpacker {
    pub fn new(version: Version) -> io::Result<Unpacker> {
        let mut stream = (version == Version::Stream).then(Decoder::new).transpose()?;
        if let Some(stream) = &mut stream {
            stream.set_parameter(DParameter::WindowLogMax(WINDOW_BITS))?;
        }
        Ok(Unpacker(stream))
    }

    /// The records end to end, unless they are malformed or take over `most_bytes`.
    pub fn unpack(&mut self, packed: &[u8], most_bytes: usize) -> Option<Vec<u8>> {
        let (length, rest) = packed.split_first_chunk()?;
        let length = Some(u32::from_le_bytes(*length) as usize).filter(|it| *it <= most_bytes)?;
        let Some(stream) = &mut self.0 else {
            return lz4_flex::block::decompress(rest, length).ok();
        };
        let (begins, blocks) = rest.split_first()?;
        if *begins != 0 {
            stream.reinit().ok()?;
        }
        // With a byte to spare, it stops only for want of input.
        let mut records = vec![0; length + 1];
        let done = stream.run_on_buffers(blocks, &mut records).ok()?;
        records.truncate(length);
        (done.bytes_read == blocks.len() && done.bytes_written == length).then_some(records)
    }
}
