//! How a group's records are compressed. `journal/fewer-bytes.md` has the measurements.
//!
//! ```text
//! version 3: length of the records, one LZ4 block
//! version 4: length of the records, whether a frame begins here, the next linked blocks of that LZ4 frame
//! ```
//!
//! Linked blocks let a group refer to the stamps and keys of those before it. A frame lies within one segment, which
//! is only ever read from its start, and up to the first group that is not whole.

use std::collections::VecDeque;
use std::io::{self, Read, Write};

use ledgerline_protocol::Level;
use lz4_flex::block;
use lz4_flex::frame::{BlockMode, BlockSize, FrameDecoder, FrameEncoder, FrameInfo};

/// A segment's format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Version {
    Separate = 3,
    Linked = 4,
}

impl Version {
    pub fn at(level: Level) -> Version {
        if level >= Level::THIRD { Version::Linked } else { Version::Separate }
    }

    pub fn numbered(number: u32) -> Option<Version> {
        [Version::Separate, Version::Linked].into_iter().find(|it| *it as u32 == number)
    }
}

/// The most that so many bytes of records take, in either version.
pub fn most_packed_bytes(records_bytes: usize) -> usize {
    const FRAMING_BYTES: usize = 32;
    FRAMING_BYTES + block::get_maximum_output_size(records_bytes)
}

/// Packs the groups of one segment. Each must be durable before the next is packed, or else this must be dropped.
pub struct Packer {
    version: Version,
    frame: Option<FrameEncoder<Vec<u8>>>,
}

impl Packer {
    pub fn new(version: Version) -> Packer {
        Packer { version, frame: None }
    }

    /// Says how much of the `room` it has filled, which must be [the most](most_packed_bytes) that it can.
    pub fn pack(&mut self, records: &[u8], room: &mut [u8]) -> io::Result<usize> {
        let mut packed = io::Cursor::new(room);
        packed.write_all(&(records.len() as u32).to_le_bytes())?;
        if self.version == Version::Separate {
            let start = packed.position() as usize;
            let bytes = block::compress_into(records, &mut packed.into_inner()[start..]);
            return Ok(start + bytes.map_err(io::Error::other)?);
        }
        packed.write_all(&[self.frame.is_none().into()])?;
        let frame = self.frame.get_or_insert_with(|| {
            // The encoder is slower for the first 64 KB after its buffer wraps, which is after about a block.
            let info = FrameInfo::new().block_mode(BlockMode::Linked);
            FrameEncoder::with_frame_info(info.block_size(BlockSize::Max256KB), Vec::new())
        });
        frame.write_all(records)?;
        frame.flush()?;
        packed.write_all(frame.get_ref())?;
        frame.get_mut().clear();
        Ok(packed.position() as usize)
    }
}

/// Unpacks the groups of one segment, in order.
pub struct Unpacker {
    version: Version,
    frame: Option<FrameDecoder<VecDeque<u8>>>,
}

impl Unpacker {
    pub fn new(version: Version) -> Unpacker {
        Unpacker { version, frame: None }
    }

    /// The records end to end, unless they are malformed or take over `most_bytes`.
    pub fn unpack(&mut self, packed: &[u8], most_bytes: usize) -> Option<Vec<u8>> {
        let (length, rest) = packed.split_first_chunk()?;
        let length = Some(u32::from_le_bytes(*length) as usize).filter(|it| *it <= most_bytes)?;
        if self.version == Version::Separate {
            return block::decompress(rest, length).ok();
        }
        let (begins, blocks) = rest.split_first()?;
        if *begins != 0 {
            self.frame = Some(FrameDecoder::new(VecDeque::new()));
        }
        let (frame, mut records) = (self.frame.as_mut()?, vec![0; length]);
        frame.get_mut().extend(blocks);
        frame.read_exact(&mut records).ok()?;
        frame.get_ref().is_empty().then_some(records)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rand::rngs::StdRng;
    use rand::{Rng, RngExt, SeedableRng};

    use super::*;

    /// Fresh bytes, among pieces of the `earlier` ones from near and far.
    fn records(random: &mut StdRng, earlier: &mut Vec<u8>, length: usize) -> Vec<u8> {
        let start = earlier.len();
        while earlier.len() < start + length {
            let (end, piece) = (earlier.len(), random.random_range(1..300));
            match end.checked_sub(piece + random.random_range(0..70_000)) {
                Some(from) if random.random() => earlier.extend_from_within(from..from + piece),
                _ => {
                    earlier.resize(end + piece, 0);
                    random.fill_bytes(&mut earlier[end..]);
                }
            }
        }
        earlier[start..].to_vec()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn groups_of_any_sizes_come_back_through_restarts(
            seed: u64,
            groups in prop::collection::vec((0..20u32, prop::bool::weighted(0.01)), 1..200),
        ) {
            let (mut random, mut earlier) = (StdRng::seed_from_u64(seed), Vec::new());
            let mut packer = Packer::new(Version::Linked);
            let mut unpacker = Unpacker::new(Version::Linked);
            for (bits, restarts) in groups {
                if restarts {
                    packer = Packer::new(Version::Linked);
                }
                let length = random.random_range(1..=1 << bits);
                let records = records(&mut random, &mut earlier, length);
                let mut room = vec![0; most_packed_bytes(records.len())];
                let bytes = packer.pack(&records, &mut room).unwrap();
                prop_assert!(unpacker.unpack(&room[..bytes], usize::MAX) == Some(records));
            }
        }
    }
}
