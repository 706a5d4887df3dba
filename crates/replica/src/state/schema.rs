//! The layout of the store. A row's first byte says which space it is in.
//!
//! Data and history are the same on every honest replica at a given seal, so peers can copy and
//! compare them. The other spaces are private.

use std::borrow::Borrow;
use std::io::{self, Read};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::{
    Authorship, Digest, Entry, Epoch, Hasher, Header, Key, Op, Owned, PublicKey, ReplicaId, Seal,
    Selection, Stamp, Timestamp, Value, Version, Write, encode, limits,
};

use super::recent::Watermarks;
use super::undo::Undo;
use crate::io::{Change, Rows};

/// A key's record or counter: [`Stored`].
pub(crate) const DATA: u8 = b'd';
/// An epoch's seal and then its slices: [`History`].
pub(crate) const HISTORY: u8 = b'h';
/// The one [`Metadata`].
pub(crate) const METADATA: u8 = b'm';
/// A contradiction, by the replica that it convicts.
pub(crate) const CONTRADICTIONS: u8 = b'c';
/// From level 3: a member and the revocation of a key of its, by that key.
pub(crate) const REVOCATIONS: u8 = b'f';
/// How far the sweep after a split has come.
pub(crate) const SWEEP: u8 = b's';
/// A record that a catch-up has yet to copy, by its key.
pub(crate) const WANTED: u8 = b'n';
/// A row of [`DATA`] that was lately replaced or deleted, by its key and then by the epoch that did so.
pub(crate) const REPLACED: [u8; 2] = [b'u', b'v'];
/// The same for a row of an index, which is derived from those after a start.
pub(crate) const REPLACED_INDEX: u8 = b'x';
/// A spilled transaction, by whether it has committed and then by its stamp. A commit's documents follow it.
/// The outlines of all come last.
pub(crate) const SPILLED: u8 = b't';
/// A spilled transaction's add, by its key and then oldest first.
pub(crate) const SPILLED_ADDS: u8 = b'a';
/// Any other of its writes, by its key and then newest first: a stamp and a [`SpilledWrite`].
pub(crate) const SPILLED_WRITES: u8 = b'w';
/// A sealed write to a record that has left memory, by its key and then newest first: a `LastWrite`.
pub(crate) const OLDER_WRITES: u8 = b'o';
/// The same for counters, by the number of their bucket.
pub(crate) const OLDER_ADDS: u8 = b'p';

pub(crate) const KEPT: [u8; 3] = [REPLACED[0], REPLACED[1], REPLACED_INDEX];
pub(crate) const SPILL: [u8; 3] = [SPILLED, SPILLED_ADDS, SPILLED_WRITES];

const STAMP_BYTES: usize = 40;

pub(crate) fn start(space: u8) -> Vec<u8> {
    vec![space]
}

pub(crate) fn end(space: u8) -> Vec<u8> {
    vec![space + 1]
}

pub(crate) fn clear(space: u8) -> Change {
    Change::DeleteRange { from: start(space), before: end(space) }
}

pub(crate) fn put(key: Vec<u8>, value: &impl BorshSerialize) -> Change {
    Change::Put { key, value: encode(value) }
}

pub(crate) fn push_data(rows: &mut Rows, key: &Key, stored: Option<&Stored>) {
    rows.encode(&[&[DATA], key.as_str().as_bytes()], stored);
}

/// Whether a row of the data is another shard's.
pub(crate) fn is_stray(row: &[u8], owned: Owned) -> bool {
    is_data(row) && str::from_utf8(&row[1..]).is_ok_and(|key| !owned.has(key))
}

pub(crate) fn is_data(row: &[u8]) -> bool {
    row.first() == Some(&DATA)
}

/// Whether a row is one of an epoch's. A store may compress these, and none begins with the byte 255.
pub fn is_history(row: &[u8]) -> bool {
    row.first() == Some(&HISTORY)
}

/// Whether a row is often asked for by its name before it exists: one of the data, but not of an index, whose
/// table has a dot in its name. A store keeps a list of these, so this is a format.
pub fn is_looked_up(row: &[u8]) -> bool {
    is_data(row) && row.iter().find(|byte| matches!(byte, b'.' | b'/')) != Some(&b'.')
}

/// Where all such rows lie.
pub const LOOKED_UP: Range<&[u8]> = &[DATA]..&[DATA + 1];

/// Whether a row is worth a place in the cache. The two tables that serve a credit limit have a dot in their names
/// too, and every debit needs a row of each.
pub(crate) fn is_cached(row: &[u8]) -> bool {
    let table = row.split(|byte| *byte == b'/').next().unwrap_or_default();
    is_looked_up(row) || is_data(row) && (table.ends_with(b".round") || table.ends_with(b".debits"))
}

/// Whether a row is in a space that only `scratch.rs` may read and write.
pub(crate) fn is_in_spans(row: &[u8]) -> bool {
    row.first().is_some_and(|space| {
        SPILL.contains(space) || [OLDER_WRITES, REPLACED_INDEX].contains(space)
    })
}

/// Whether a change clears a range that reaches into [`DATA`].
pub(crate) fn clears_data(change: &Change) -> bool {
    matches!(change, Change::DeleteRange { from, before } if *from < end(DATA) && *before > start(DATA))
}

/// The start of the rows for `key` in [`DATA`] or [`SPILLED_WRITES`].
pub(crate) fn keyed(space: u8, key: &str) -> Vec<u8> {
    [&[space], key.as_bytes()].concat()
}

/// Past every row for `key`, and before those of any other: valid keys hold no control characters.
pub(crate) fn after_keyed(space: u8, key: &str) -> Vec<u8> {
    [&[space], key.as_bytes(), &[1]].concat()
}

/// The first name that comes after a row's.
pub(crate) fn just_after(row: &[u8]) -> Vec<u8> {
    [row, &[0]].concat()
}

/// The key of a row in [`DATA`] or [`SPILLED_WRITES`].
pub(crate) fn key_of(row: &[u8]) -> Option<Key> {
    let key = row.get(1..)?.split(|byte| *byte == 0).next()?;
    str::from_utf8(key).ok().map(Key::from)
}

pub(crate) fn replaced(space: u8, key: &Key, by: Epoch) -> Vec<u8> {
    [&[space], key.as_str().as_bytes(), &[0], &by.0.to_be_bytes()].concat()
}

pub(crate) fn history(epoch: Epoch, row: u32) -> Vec<u8> {
    [&[HISTORY][..], &epoch.0.to_be_bytes(), &row.to_be_bytes()].concat()
}

/// The epoch and number of a row in [`HISTORY`].
pub(crate) fn history_place(row: &[u8]) -> Option<(Epoch, u32)> {
    let (epoch, number) = row.strip_prefix(&[HISTORY])?.split_first_chunk()?;
    Some((Epoch(u64::from_be_bytes(*epoch)), u32::from_be_bytes(number.try_into().ok()?)))
}

pub(crate) fn contradiction(accused: ReplicaId) -> Vec<u8> {
    encode(&(CONTRADICTIONS, accused))
}

pub(crate) fn revocation(key: &PublicKey) -> Vec<u8> {
    encode(&(REVOCATIONS, key))
}

fn sortable(stamp: Stamp) -> impl Iterator<Item = u8> {
    stamp.ts.0.to_be_bytes().into_iter().chain(stamp.id.0.0)
}

pub(crate) fn spilled(committed: bool, stamp: Stamp) -> Vec<u8> {
    [SPILLED, committed.into()].into_iter().chain(sortable(stamp)).collect()
}

pub(crate) fn spilled_outline(stamp: Stamp) -> Vec<u8> {
    [SPILLED, 2].into_iter().chain(sortable(stamp)).collect()
}

/// The row of the value that a spilled commit puts with the item at this `place` of its part.
pub(crate) fn spilled_document(stamp: Stamp, place: u16) -> Vec<u8> {
    spilled(true, stamp).into_iter().chain(place.to_be_bytes()).collect()
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum SpilledWrite {
    Whole(Write),
    /// A put whose value has [a row of its own](spilled_document).
    Document {
        place: u16,
    },
}

/// A row of [`SPILLED_WRITES`], or how one of [`OLDER_WRITES`] begins.
pub(crate) fn stamped(space: u8, name: &str, stamp: Stamp) -> Vec<u8> {
    let mut row = keyed(space, name);
    row.reserve(1 + STAMP_BYTES);
    row.extend([0].into_iter().chain(sortable(stamp).map(|byte| !byte)));
    row
}

/// All such rows for `name` that are newer than `stamp`.
pub(crate) fn stamped_after(space: u8, name: &str, stamp: Stamp) -> Range<Vec<u8>> {
    keyed(space, name)..stamped(space, name, stamp)
}

/// All of them.
pub(crate) fn all_stamped(space: u8, name: &str) -> Range<Vec<u8>> {
    keyed(space, name)..after_keyed(space, name)
}

pub(crate) fn older_adds(bucket: u32) -> Vec<u8> {
    [&[OLDER_ADDS][..], &bucket.to_be_bytes()].concat()
}

pub(crate) fn spilled_add(key: &Key, stamp: Stamp) -> Vec<u8> {
    keyed(SPILLED_ADDS, key.as_str()).into_iter().chain([0]).chain(sortable(stamp)).collect()
}

/// The rows of the adds to `key` that lie between two stamps.
pub(crate) fn spilled_adds(key: &Key, after: Option<Stamp>, before: Stamp) -> Range<Vec<u8>> {
    spilled_add(key, after.map_or_else(Stamp::default, Stamp::next))..spilled_add(key, before)
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Stored {
    Record {
        stamp: Stamp,
        #[borsh(serialize_with = "encode_value", deserialize_with = "decode_value")]
        value: Value,
    },
    /// `stamp` is the last add's. Every earlier add is counted, and no later one.
    Counter { stamp: Stamp, total: i128, adds: Digest },
}

/// A longer value is a document, and is stored after its digest. A shorter one costs less to hash
/// again than its digest would to keep.
const UNHASHED_BYTES: usize = 256;

fn encode_value(value: &Value, writer: &mut impl io::Write) -> io::Result<()> {
    (value.len() as u32).serialize(writer)?;
    if value.len() > UNHASHED_BYTES {
        value.digest().serialize(writer)?;
    }
    writer.write_all(value)
}

fn decode_value(reader: &mut impl Read) -> io::Result<Value> {
    let length = u32::deserialize_reader(reader)? as usize;
    if length > limits::PART_BYTES {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let digest =
        (length > UNHASHED_BYTES).then(|| Digest::deserialize_reader(reader)).transpose()?;
    if length == 0 {
        return Ok(Value::empty());
    }
    let mut bytes = vec![0; length];
    reader.read_exact(&mut bytes)?;
    Ok(Value::with_digest(digest.unwrap_or_else(|| Value::digest_of(&bytes)), bytes))
}

/// A longer row is outlined.
const OUTLINED_FROM_BYTES: usize = 512;

/// An encoded [`Stored::Record`] or its [outline](Need::of), where it lies.
pub(crate) struct RecordRow<'a> {
    pub stamp: Stamp,
    /// Of its value.
    pub length: usize,
    /// Only a document has one.
    digest: Option<Digest>,
    rest: &'a [u8],
}

impl<'a> RecordRow<'a> {
    pub fn of(row: &'a [u8]) -> Option<RecordRow<'a>> {
        const RECORD_VARIANT: u8 = 0;
        let mut rest = row.strip_prefix(&[RECORD_VARIANT])?;
        let (stamp, length) = <(Stamp, u32)>::deserialize(&mut rest).ok()?;
        let length = length as usize;
        let digest = (length > UNHASHED_BYTES).then(|| Digest::deserialize(&mut rest));
        Some(RecordRow { stamp, length, digest: digest.transpose().ok()?, rest })
    }

    pub fn is_whole(&self) -> bool {
        self.rest.len() == self.length
    }

    /// Of its value. One that is no document is short, and so is whole even in an outline.
    pub fn digest(&self) -> Digest {
        self.digest.unwrap_or_else(|| Value::digest_of(self.rest))
    }

    /// Its value, at least as far as the end of its fields.
    pub fn beginning(&self) -> &'a [u8] {
        self.rest
    }
}

/// How much of a row of [`DATA`] is needed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Need {
    /// To vote on a transaction that read it: its version, and its fields.
    Outline,
    Whole,
}

impl Need {
    /// That much of a whole row. The outline of a long record ends with its first line, or where that
    /// has become too long to be fields.
    pub fn of(self, row: &[u8]) -> &[u8] {
        let is_cut = self == Need::Outline && row.len() >= OUTLINED_FROM_BYTES;
        let Some(RecordRow { rest, .. }) = is_cut.then(|| RecordRow::of(row)).flatten() else {
            return row;
        };
        let longest = &rest[..rest.len().min(limits::FIELD_BYTES + 1)];
        let line = longest.split_inclusive(|byte| *byte == b'\n').next().unwrap_or_default();
        &row[..row.len() - rest.len() + line.len()]
    }
}

/// A row of [`DATA`] without its document, if it has one. The digest stays, and stands for it.
pub(crate) fn without_document(row: &[u8]) -> &[u8] {
    let record = RecordRow::of(row).filter(|record| record.digest.is_some());
    &row[..row.len() - record.map_or(0, |record| record.rest.len())]
}

/// Whether all that [`without_document`] leaves out of a row is what the rest says that it is.
pub(crate) fn document_holds(row: &[u8]) -> bool {
    RecordRow::of(row).is_none_or(|record| {
        record.digest.is_none_or(|it| record.is_whole() && it == Value::digest_of(record.rest))
    })
}

impl Stored {
    pub fn stamp(&self) -> Stamp {
        let (Stored::Record { stamp, .. } | Stored::Counter { stamp, .. }) = self;
        *stamp
    }

    pub fn total(counter: Option<&Stored>) -> i128 {
        if let Some(Stored::Counter { total, .. }) = counter { *total } else { 0 }
    }

    pub fn value_bytes(&self) -> usize {
        if let Stored::Record { value, .. } = self { value.len() } else { 0 }
    }

    /// What a key holds after a write. A write that is already reflected changes nothing, so that
    /// applying an epoch can be interrupted and begun again.
    pub fn after(before: Option<Stored>, stamp: Stamp, write: &Write) -> Option<Stored> {
        match (before, write) {
            (Some(newer), _) if newer.stamp() >= stamp => Some(newer),
            (_, Write::Put(value)) => Some(Stored::Record { stamp, value: value.clone() }),
            (_, Write::Delete) => None,
            (before, Write::Add(amount)) => {
                let (total, adds) = match before {
                    Some(Stored::Counter { total, adds, .. }) => (total, adds),
                    _ => Default::default(),
                };
                let adds = Hasher::new("adds").with(&adds).with(&stamp.id).finish();
                Some(Stored::Counter { stamp, total: total.saturating_add((*amount).into()), adds })
            }
        }
    }

    pub fn after_all<'a>(
        before: Option<Stored>,
        writes: impl IntoIterator<Item = &'a (Stamp, Write)>,
    ) -> Option<Stored> {
        writes
            .into_iter()
            .fold(before, |stored, (stamp, write)| Stored::after(stored, *stamp, write))
    }

    pub fn version(&self) -> Version {
        match self {
            Stored::Record { stamp, .. } => Version::Written(*stamp),
            Stored::Counter { adds, .. } => Version::Adds(*adds),
        }
    }
}

impl From<Stored> for Entry {
    fn from(stored: Stored) -> Entry {
        match stored {
            Stored::Record { stamp, value } => Entry::Record { stamp, value },
            Stored::Counter { total, adds, .. } => Entry::Counter { total, adds },
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum History {
    /// Row 0. Honest replicas agree on its report, but not on whose signatures it has.
    Seal(Seal),
    /// Some of the epoch's committed transactions in serial order, and the keys that they wrote.
    /// The keys come first, for [`visit_keys_of_slice`].
    Slice {
        #[borsh(serialize_with = "encode_keys", deserialize_with = "decode_keys")]
        keys: Vec<Key>,
        headers: Vec<Header>,
        /// One for each key.
        written: Vec<Written>,
        /// From the parts' salts. A seal is public, and must not confirm a guess at a key or a value.
        salt: Digest,
        /// The digest of the epoch's next slice, or zeros. It comes last, for [`chain_slice`].
        next: Digest,
    },
}

/// What a slice did to one key. A transaction is named by its place among the headers.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Written {
    /// An empty value, as an index's are, needs no digest.
    Put {
        by: u16,
        digest: Option<Digest>,
    },
    Deleted,
    Added(Vec<(u16, i64)>),
    /// From level 3, in place of [`Deleted`](Self::Deleted).
    DeletedBy(u16),
}

const SLICE_VARIANT: u8 = 1;

/// A [`History::Slice`], whose keys and headers are only borrowed.
pub(crate) struct Slice<'a> {
    pub keys: &'a [&'a str],
    pub headers: &'a [&'a Header],
    pub written: &'a [Written],
    pub salt: Digest,
    pub next: Digest,
}

impl BorshSerialize for Slice<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        SLICE_VARIANT.serialize(writer)?;
        encode_keys(self.keys, writer)?;
        (self.headers, self.written, self.salt, self.next).serialize(writer)
    }
}

fn slice_digest(row: &[u8]) -> Digest {
    Hasher::new("slice").with(row).finish()
}

/// Gives an encoded slice the digest of the `next`, and returns its own.
pub(crate) fn chain_slice(row: &mut [u8], next: Digest) -> Digest {
    *row.last_chunk_mut().expect("a slice ends with a digest") = next.0;
    slice_digest(row)
}

/// The digest of the slice after `row`, if that is the one that `digest` names.
pub(crate) fn follow_slice(row: &[u8], digest: Digest) -> Option<Digest> {
    row.last_chunk().copied().map(Digest).filter(|_| slice_digest(row) == digest)
}

/// The keys are sorted, so each is written as the length that it shares with the last, and the rest.
fn encode_keys(keys: &[impl Borrow<str>], writer: &mut impl io::Write) -> io::Result<()> {
    (keys.len() as u32).serialize(writer)?;
    let mut last: &[u8] = &[];
    for key in keys.iter().map(|key| key.borrow().as_bytes()) {
        let alike = last.iter().zip(key).take_while(|(one, other)| one == other);
        let shared = alike.take(u8::MAX.into()).count();
        (shared as u8, (key.len() - shared) as u16).serialize(writer)?;
        writer.write_all(&key[shared..])?;
        last = key;
    }
    Ok(())
}

fn visit_keys(reader: &mut impl Read, mut visit: impl FnMut(&str)) -> io::Result<()> {
    let mut key = Vec::new();
    for _ in 0..u32::deserialize_reader(reader)? {
        let (shared, rest) = <(u8, u16)>::deserialize_reader(reader)?;
        key.resize(usize::from(shared) + usize::from(rest), 0);
        reader.read_exact(&mut key[shared.into()..])?;
        visit(str::from_utf8(&key).map_err(|_| io::ErrorKind::InvalidData)?);
    }
    Ok(())
}

fn decode_keys(reader: &mut impl Read) -> io::Result<Vec<Key>> {
    let mut keys = Vec::new();
    visit_keys(reader, |key| keys.push(key.into())).map(|()| keys)
}

/// Visits the keys of an encoded [`History::Slice`], or fails if it is not one. Decoding it would
/// allocate each key and hash each header.
pub(crate) fn visit_keys_of_slice(row: &[u8], visit: impl FnMut(&str)) -> Option<()> {
    visit_keys(&mut row.strip_prefix(&[SLICE_VARIANT])?, visit).ok()
}

/// The headers of an encoded [`History::Slice`]. Its keys, which can be far more, are only passed.
pub(crate) fn headers_of_slice(row: &[u8]) -> Option<Vec<Header>> {
    Vec::deserialize(&mut after_keys(row)?).ok()
}

/// What an encoded [`History::Slice`] did to each of its keys. Before level 3 it does not say.
pub(crate) fn ops_of_slice(row: &[u8]) -> Option<Vec<Op>> {
    let (headers, written) =
        <(Vec<Header>, Vec<Written>)>::deserialize(&mut after_keys(row)?).ok()?;
    let authorship = |by: u16| {
        let header = headers.get(usize::from(by))?;
        Some(Authorship { stamp: header.stamp(), author: header.author() })
    };
    let op = |written| match written {
        Written::Put { by, .. } => authorship(by).map(Op::Put),
        Written::DeletedBy(by) => authorship(by).map(Op::Delete),
        Written::Added(_) => Some(Op::Add),
        Written::Deleted => None,
    };
    written.into_iter().map(op).collect()
}

fn after_keys(row: &[u8]) -> Option<&[u8]> {
    let mut rest = row.strip_prefix(&[SLICE_VARIANT])?;
    for _ in 0..u32::deserialize(&mut rest).ok()? {
        let (_, length) = <(u8, u16)>::deserialize(&mut rest).ok()?;
        rest = rest.get(length.into()..)?;
    }
    Some(rest)
}

/// How far the store has come. It changes in the same batch as the rows that it describes.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Metadata {
    /// The seal of the newest epoch that the store holds in full.
    pub seal: Option<Seal>,
    /// Every key holds what it did at some seal from `base` through `frontier`. Where the two are
    /// the same, the store is exactly the state at that seal.
    pub base: Epoch,
    pub frontier: Epoch,
    /// The rest of a full copy of the data that is under way.
    pub copying: Option<Selection>,
    /// History before this epoch is gone.
    pub oldest: Epoch,
    /// Where the scrub goes on.
    pub scrubbing: Option<Selection>,
    /// When the epoch of `seal` ended, so that a backup can tell its age without a charter.
    pub applied_until: Timestamp,
    pub undo: Undo,
    pub watermarks: Watermarks,
}

impl Metadata {
    pub fn applied(&self) -> Epoch {
        self.seal.as_ref().map_or(Epoch(0), |seal| seal.report.epoch)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::Fields;

    use super::*;

    #[test]
    fn an_outline_has_the_version_and_the_fields_of_its_row_and_passes_for_no_more() {
        let lines = [
            0,
            1,
            UNHASHED_BYTES,
            300,
            3_000,
            limits::FIELD_BYTES,
            limits::FIELD_BYTES + 1,
            40_000,
        ];
        for (line, body) in lines.into_iter().flat_map(|line| [0, 1, 5_000].map(|it| (line, it))) {
            let value = [vec![b'x'; line], vec![b'\n'; body]].concat();
            let stamp = Stamp::default().next();
            let row = encode(&Stored::Record { stamp, value: value.clone().into() });
            let outline = Need::Outline.of(&row);
            let record = RecordRow::of(outline).unwrap();
            assert_eq!((record.stamp, record.length), (stamp, value.len()));
            assert_eq!(Fields::of(record.beginning()), Fields::of(&value));
            assert!(record.beginning().len() <= line.min(limits::FIELD_BYTES) + 1);
            assert_eq!(record.digest(), Value::digest_of(&value));
            assert_eq!(record.is_whole(), outline == row);
        }
    }
}
