//! Finding the headers of committed transactions, and who may be told them.

use std::ops::ControlFlow;

use ledgerline_protocol::{
    Address, Digest, Epoch, Hasher, Header, Key, Refusal, Reply, Stamp, Subject, Tag, Write,
};

use crate::context::{Context, Finding};
use crate::state::schema;
use crate::table::Table;

/// What it costs to read and hash one header, and one key, in bytes of reading.
const HEADER_WORK_BYTES: usize = 512;
const KEY_WORK_BYTES: usize = 256;

/// Which transaction last put each record, in each of some slices. It is a sorted list of hashes, so that a
/// long key takes no more room than a short one.
pub(crate) struct Writers(Vec<Digest>);

impl Writers {
    fn hash(key: &Key, writer: &Header) -> Digest {
        Hasher::new("writer").with(&(key, writer.id())).finish()
    }

    pub fn has(&self, key: &Key, writer: &Header) -> bool {
        self.0.binary_search(&Writers::hash(key, writer)).is_ok()
    }
}

/// A transaction that someone has named as the writer of `key`.
pub(crate) struct Candidate {
    pub header: Header,
    pub key: Key,
    pub has_put_key: bool,
}

impl Candidate {
    /// A header shows who wrote when. It is for its author, and for those who may read a record that it put.
    /// Anyone else is answered as if there were no such transaction, or a guess at its time could be confirmed.
    pub fn header_for(self, cx: &Context, asker: Address) -> Option<Header> {
        let Address::Member { member, .. } = asker else { return None };
        let charter = cx.charter.at(cx.now);
        let terms = charter.in_good_standing(member)?;
        let may_read = charter.locate(&self.key).is_ok_and(|it| it.may_look_up(terms));
        (self.header.author() == member || self.has_put_key && may_read).then_some(self.header)
    }
}

pub(crate) fn on_find_header(
    cx: &mut Context,
    table: &mut Table,
    from: Address,
    tag: Tag,
    key: Key,
    stamp: Stamp,
) -> Result<(), Refusal> {
    if let Some(entry) = table.load(cx, stamp).map(|it| &table[it]).filter(|it| it.is_committed()) {
        let write = entry.committed_part().and_then(|part| part.item(&key)?.write.as_ref());
        let has_put_key = matches!(write, Some(Write::Put(_)));
        let candidate = Candidate { header: entry.header().clone(), key: key.clone(), has_put_key };
        if let Some(header) = candidate.header_for(cx, from) {
            cx.effects.reply(from, Reply::Header { tag, header });
            return Ok(());
        }
    }
    // By the id alone, so that the charge does not show whether the timestamp was right.
    let is_its_slice = move |headers: &[Header]| headers.iter().any(|it| it.id() == stamp.id);
    let epoch = cx.epoch_of(stamp);
    read_headers(cx, from, epoch, is_its_slice, move |headers, writers| {
        let header = headers.into_iter().find(|header| header.stamp() == stamp);
        let found =
            header.map(|header| Candidate { has_put_key: writers.has(&key, &header), header, key });
        Finding::Header { from, tag, found }
    })
}

pub(crate) fn send_header(cx: &mut Context, to: Address, tag: Tag, found: Option<Candidate>) {
    let not_kept = Reply::Refused { subject: Subject::Tag(tag), refusal: Refusal::NotKept };
    let header = found.and_then(|it| it.header_for(cx, to));
    cx.effects.reply(to, header.map_or(not_kept, |header| Reply::Header { tag, header }));
}

/// Reads all of an epoch's headers, and the writers in each slice for whose headers it `wants_writers`.
/// A row that does not decode is left out, and then the rest do not match their seal.
pub(super) fn read_headers(
    cx: &mut Context,
    from: Address,
    epoch: Epoch,
    wants_writers: impl Fn(&[Header]) -> bool + Send + 'static,
    conclude: impl FnOnce(Vec<Header>, Writers) -> Finding + Send + 'static,
) -> Result<(), Refusal> {
    if epoch > cx.ledger.applied() {
        return Err(Refusal::NotApplied);
    }
    if epoch < cx.ledger.metadata().oldest.max(Epoch(1)) {
        return Err(Refusal::NotKept);
    }
    let applied = cx.ledger.applied();
    cx.read_in_background(from.party(), applied, move |snapshot| {
        let (mut all, mut writers, mut work_bytes) = (Vec::new(), Vec::new(), HEADER_WORK_BYTES);
        snapshot.scan(&schema::history(epoch, 1), &schema::history(epoch + 1, 0), &mut |_, row| {
            let headers = schema::headers_of_slice(row).unwrap_or_default();
            work_bytes += row.len() + headers.len() * HEADER_WORK_BYTES;
            if wants_writers(&headers) {
                for (key, place) in schema::last_puts_of_slice(row).into_iter().flatten() {
                    let writer = place.and_then(|place| headers.get(place));
                    writers.extend(writer.map(|writer| Writers::hash(&key, writer)));
                    work_bytes += KEY_WORK_BYTES;
                }
            }
            all.extend(headers);
            ControlFlow::Continue(())
        });
        writers.sort_unstable();
        (conclude(all, Writers(writers)), work_bytes)
    })
}
