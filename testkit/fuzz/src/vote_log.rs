//! Whatever is in its files, the vote log opens, says the same twice, and can go on from there.
//!
//! An input is a list of pieces, each after its 2-byte length: the two notes, then the beginnings of
//! segments. If its first byte is odd the checksums are put right, which a fuzzer could never guess.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use ledgerline_protocol::Epoch;
use ledgerline_replica::Log;
use ledgerline_storage::{Condition, VoteLog};
use tempfile::TempDir;

const NOTES: [&str; 2] = ["first", "synced"];
const SEGMENTS: usize = 3;
const SEGMENT_HEADER_BYTES: usize = 32;
const GROUP_HEADER_BYTES: usize = 21;
const BLOCK_BYTES: usize = 4 << 10;

pub fn seeds() -> Vec<Vec<u8>> {
    let segment = |number: u64, groups: &[(&[u8], bool)]| {
        let salt = [0xa0 + number as u8; 8];
        let mut bytes =
            [b"LDGRVOTE", &[3, 0, 0, 0][..], &number.to_le_bytes(), &salt, &[0; 4]].concat();
        for (record, is_last) in groups {
            let length = record.len() as u32;
            // An LZ4 block of under 15 bytes, all of them literal, begins with their number.
            let (whole, token) = ((length + 4).to_le_bytes(), (length as u8 + 4) << 4);
            let packed = [&whole[..], &[token], &length.to_le_bytes(), record].concat();
            let packed_bytes = (packed.len() as u32).to_le_bytes();
            let header = [&salt[..], &packed_bytes, &[1; 8], &[u8::from(*is_last)]];
            bytes.extend([&header.concat()[..], &packed, &[0; 4]].concat());
            bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
        }
        mend_segment(&mut bytes);
        bytes
    };
    let note = |numbers: &[u64]| {
        let mut bytes: Vec<u8> = numbers.iter().flat_map(|number| number.to_le_bytes()).collect();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    };
    let old = segment(0, &[(b"vote", false), (b"", true)]);
    let new = segment(1, &[(b"ack", false), (b"position", false)]);
    let logs = [
        vec![vec![], vec![], old.clone(), new.clone()],
        vec![note(&[1]), note(&[1, new.len() as u64]), old, new, segment(2, &[])],
    ];
    let piece = |piece: &Vec<u8>| [&(piece.len() as u16).to_le_bytes()[..], piece].concat();
    let input =
        |pieces: &Vec<_>, mend| [mend].into_iter().chain(pieces.iter().flat_map(piece)).collect();
    logs.iter().flat_map(|pieces| [input(pieces, 0), input(pieces, 1)]).collect()
}

pub fn run(input: &[u8]) -> bool {
    // The syncs are not what is being tested, and they are a hundred times faster in memory.
    let directory = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).expect("a folder");
    lay_out(directory.path(), input).expect("room for a small log");
    let (condition, mut records) = match open(directory.path()) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => return false,
        opened => opened.map(|(_, seen)| seen).expect("the log opens"),
    };
    let (mut log, again) = open(directory.path()).expect("the log opens again");
    assert_eq!(again, (condition, records.clone()));

    if condition == Condition::Damaged {
        log.clear().expect("a damaged log can be cleared");
        records.clear();
    }
    log.append(Epoch(1), b"next").and_then(|()| log.sync()).expect("the log takes a record");
    records.push(b"next".into());
    drop(log);
    let (_, after) = open(directory.path()).expect("the log opens after a write");
    assert_eq!(after, (Condition::Intact, records));
    condition == Condition::Intact
}

type Seen = (Condition, Vec<Vec<u8>>);

fn open(directory: &Path) -> io::Result<(VoteLog, Seen)> {
    let mut records = Vec::new();
    let (log, condition) = VoteLog::open(directory, |record| records.push(record.to_vec()))?;
    Ok((log, (condition, records)))
}

/// An empty piece is a missing file.
fn lay_out(directory: &Path, input: &[u8]) -> io::Result<()> {
    let Some((mend, mut rest)) = input.split_first() else { return Ok(()) };
    let mut next_piece = |mend_piece: fn(&mut [u8])| {
        let (length, after) = rest.split_first_chunk()?;
        let (piece, after) = after.split_at(after.len().min(u16::from_le_bytes(*length).into()));
        rest = after;
        let mut piece = piece.to_vec();
        if mend % 2 == 1 {
            mend_piece(&mut piece);
        }
        (!piece.is_empty()).then_some(piece)
    };
    for name in NOTES {
        if let Some(piece) = next_piece(mend_checksum) {
            fs::write(directory.join(name), piece)?;
        }
    }
    for number in 0..SEGMENTS {
        if let Some(piece) = next_piece(mend_segment) {
            let mut file = File::create(directory.join(format!("{number:012}.segment")))?;
            file.write_all(&piece)?;
            file.set_len((256 << 10) << number)?;
        }
    }
    Ok(())
}

fn mend_segment(bytes: &mut [u8]) {
    let mut checked = 0..SEGMENT_HEADER_BYTES;
    while checked.end <= bytes.len() {
        mend_checksum(&mut bytes[checked.clone()]);
        let Some(packed_bytes) = bytes[checked.end..].as_chunks().0.get(2) else { return };
        let length = GROUP_HEADER_BYTES + u32::from_le_bytes(*packed_bytes) as usize + 4;
        checked = checked.end..(checked.end + length).next_multiple_of(BLOCK_BYTES);
    }
}

fn mend_checksum(bytes: &mut [u8]) {
    if let Some((content, checksum)) = bytes.split_last_chunk_mut() {
        *checksum = crc32fast::hash(content).to_le_bytes();
    }
}
