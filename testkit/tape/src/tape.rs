//! The tape's format: a [`Start`], and then a [`Tick`] for each. Every record follows its length.
//!
//! It holds messages as the wire has them, and nothing that a replica makes of them. So it plays on any build that
//! speaks the same protocol.

use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read, Write};
use std::path::Path;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::{Address, Timestamp};

use crate::meter::Usage;
use crate::said::Word;

const TITLE: &[u8; 18] = b"ledgerline tape 1\n";

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Start {
    pub seed: u64,
    pub now: Timestamp,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Tick {
    pub now: Timestamp,
    /// The encoded messages, with their senders. Those that the replica sent itself are left out.
    pub frames: Vec<(Address, Vec<u8>)>,
    /// What the replica has sent since the tick before.
    pub said: Vec<Word>,
    /// What it had used by now, a few times in each epoch.
    pub usage: Option<Usage>,
}

pub(crate) struct Writer(File);

impl Writer {
    pub fn new(mut file: File) -> io::Result<Writer> {
        file.write_all(TITLE).map(|()| Writer(file))
    }

    /// Nothing is buffered, since a benchmark ends by killing its replicas.
    pub fn append(&mut self, record: &impl BorshSerialize) -> io::Result<()> {
        let bytes = borsh::to_vec(record)?;
        self.0.write_all(&(bytes.len() as u64).to_le_bytes())?;
        self.0.write_all(&bytes)
    }
}

pub(crate) struct Reader(BufReader<File>);

impl Reader {
    pub fn open(path: &Path) -> Result<Reader> {
        let (mut file, mut title) = (BufReader::new(File::open(path)?), [0; TITLE.len()]);
        file.read_exact(&mut title)?;
        ensure!(title == *TITLE, "it is not a tape of this format: record it again");
        Ok(Reader(file))
    }

    /// `None` at the end, where the last record may have been cut short.
    pub fn next<T: BorshDeserialize>(&mut self) -> io::Result<Option<T>> {
        let (mut length, mut bytes) = ([0; 8], Vec::new());
        match self.0.read_exact(&mut length) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(None),
            result => result?,
        }
        let length = u64::from_le_bytes(length);
        let is_whole = self.0.by_ref().take(length).read_to_end(&mut bytes)? as u64 == length;
        is_whole.then(|| borsh::from_slice(&bytes)).transpose()
    }
}
