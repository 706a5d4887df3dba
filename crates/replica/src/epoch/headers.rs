//! Finding the headers of committed transactions, and who may be told them.

use std::ops::ControlFlow;

use ledgerline_protocol::{
    Address, Epoch, Header, Key, Refusal, Reply, Stamp, Subject, Tag, Write,
};

use crate::context::{Context, Finding};
use crate::state::{Writers, schema};
use crate::table::Table;

/// What it costs to read and hash one header, and one key, in bytes of reading.
const HEADER_WORK_BYTES: usize = 512;
const KEY_WORK_BYTES: usize = 256;

/// A header shows who wrote when. It is for its author, and for whoever may read a record that it `put`. Anyone
/// else is answered as if there were no such transaction, or a guess at its timestamp could be confirmed.
pub(super) fn may_see(cx: &Context, asker: Address, header: &Header, put: Option<&Key>) -> bool {
    let Address::Member { member, .. } = asker else { return false };
    let charter = cx.charter.at(cx.now);
    let Some(terms) = charter.in_good_standing(member) else { return false };
    let may_read = |key| charter.locate(key).is_ok_and(|it| it.may_look_up(terms));
    header.author() == member || put.is_some_and(may_read)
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
        let put = matches!(write, Some(Write::Put(_))).then_some(&key);
        if may_see(cx, from, entry.header(), put) {
            cx.effects.reply(from, Reply::Header { tag, header: entry.header().clone() });
            return Ok(());
        }
    }
    // By the id alone, so that the charge does not show whether the timestamp was right.
    let is_its_slice = move |headers: &[Header]| headers.iter().any(|it| it.id() == stamp.id);
    let epoch = cx.epoch_of(stamp);
    read_headers(cx, from, epoch, is_its_slice, move |headers, writers| {
        let header = headers.into_iter().find(|header| header.stamp() == stamp);
        let put = Some(key).filter(|key| header.as_ref().is_some_and(|it| writers.has(key, it)));
        Finding::Header { from, tag, header, put }
    })
}

pub(crate) fn send_header(
    cx: &mut Context,
    to: Address,
    tag: Tag,
    header: Option<Header>,
    put: Option<Key>,
) {
    let not_kept = Reply::Refused { subject: Subject::Tag(tag), refusal: Refusal::NotKept };
    let header = header.filter(|it| may_see(cx, to, it, put.as_ref()));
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
        let (mut all, mut writers, mut work_bytes) =
            (Vec::new(), Writers::default(), HEADER_WORK_BYTES);
        snapshot.scan(&schema::history(epoch, 1), &schema::history(epoch + 1, 0), &mut |_, row| {
            let headers = schema::headers_of_slice(row).unwrap_or_default();
            work_bytes += row.len() + headers.len() * HEADER_WORK_BYTES;
            if wants_writers(&headers) {
                work_bytes += writers.add_slice(row) * KEY_WORK_BYTES;
            }
            all.extend(headers);
            ControlFlow::Continue(())
        });
        (conclude(all, writers), work_bytes)
    })
}
