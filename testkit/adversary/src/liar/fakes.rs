//! Made-up things that look as real as one key can make them.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{
    Answer, Change, Contents, Entry, FeedPage, Header, MemberId, Op, Part, Place, Reason, Row,
    Seat, Signature, Signatures, Stamp, TablePage, TableRow, Timestamp, TransactionId, Value,
    Violation, Write,
};
use rand::RngExt;

use super::wire::Wire;

pub const YEAR: Duration = Duration::from_secs(365 * 24 * 3_600);

/// A reason for a no vote. A client that believed `Denied` would give up for good.
pub fn reason(wire: &mut Wire) -> Reason {
    let reasons = [
        Reason::StaleRead,
        Reason::Overtaken,
        Reason::Closed,
        Reason::Denied(Violation::MayNotWrite),
    ];
    reasons[wire.dice.random_range(0..reasons.len())]
}

fn value(wire: &mut Wire) -> Value {
    Value::from(wire.any_digest().0)
}

/// An answer of the same shape as the true one, which no transaction ever wrote.
pub fn answer(wire: &mut Wire, truth: Answer) -> Answer {
    let newest = Stamp { ts: wire.now, id: TransactionId(wire.any_digest()) };
    match truth {
        Answer::Entry(Entry::Counter { total, adds }) => {
            Answer::Entry(Entry::Counter { total: total.wrapping_add(1_000_000), adds })
        }
        // Under the true version, a forged value would pass voting if a client believed it.
        Answer::Entry(Entry::Record { stamp, .. }) if wire.one_in(2) => {
            Answer::Entry(Entry::Record { stamp, value: value(wire) })
        }
        Answer::Entry(_) => Answer::Entry(Entry::Record { stamp: newest, value: value(wire) }),
        Answer::Changes(page) => Answer::Changes(Box::new(feed_page(wire, *page))),
        Answer::Table(page) => Answer::Table(table_page(wire, Arc::unwrap_or_clone(page)).into()),
        // No key of the range is before this, so a client that believed it would get nowhere.
        Answer::Unfinished { through } => {
            Answer::Unfinished { through: through.as_str().trim_end_matches(|it| it != '/').into() }
        }
        Answer::Rows { rows, more } if rows.is_empty() => Answer::Rows { rows, more: !more },
        Answer::Rows { rows, more } => {
            let rows = rows.into_iter().map(|row| Row { value: value(wire), ..row }).collect();
            Answer::Rows { rows, more }
        }
    }
}

/// A well-formed header for the liar's shard, in some member's name, with no part behind it.
pub fn header(wire: &mut Wire, ts: Timestamp) -> Header {
    let author = MemberId(wire.dice.random_range(0..wire.charter.terms().members.len()) as u16);
    let parts = vec![(wire.me.shard, wire.any_digest())];
    Header::new(wire.charter.name_at(ts), author, ts, parts, wire.any_digest())
}

/// A transaction on the same keys as a real one and in the same member's name, with other values.
/// It obeys every table rule that the real one does.
pub fn transaction(
    wire: &mut Wire,
    real: &(Header, Arc<Part>),
    ts: Timestamp,
) -> (Header, Arc<Part>) {
    let (header, mut part) = (&real.0, Contents::clone(&real.1));
    part.salt = wire.dice.random();
    for item in &mut part.items {
        if let Some(Write::Put(written)) = &mut item.write {
            *written = value(wire);
        }
    }
    let part = Part::new(part);
    let parts = header.shards().map(|shard| (shard, part.digest())).collect();
    let header = Header::new(wire.charter.name_at(ts), header.author(), ts, parts, header.shared());
    (header, Arc::new(part))
}

/// A whole shard's certificate from one signature: under every seat, or over and over.
pub fn certificate(signature: &Signature, under_every_seat: bool) -> Signatures {
    let seat = |seat| if under_every_seat { seat } else { signature.seat };
    Seat::all().map(|other| Signature { seat: seat(other), ..signature.clone() }).collect()
}

/// Hides a change, repeats one, swaps a value or an op, makes a change up, or skips what comes next.
fn feed_page(wire: &mut Wire, mut page: FeedPage) -> FeedPage {
    match page.changes.pop() {
        Some(_) if wire.one_in(4) => {}
        Some(last) if wire.one_in(3) => page.changes.extend([last.clone(), last]),
        Some(last) if last.op.is_some() && wire.one_in(3) => {
            let by = last.op.and_then(Op::authorship);
            page.changes.push(Change { op: by.map(Op::Delete), ..last });
        }
        Some(last) if wire.one_in(2) => {
            let stamp = last.record.as_ref().map(|(stamp, _)| *stamp).unwrap_or_default();
            page.changes.push(Change { record: Some((stamp, value(wire))), ..last });
        }
        Some(last) => {
            let key = format!("{}0", last.key).into();
            page.changes.extend([last.clone(), Change { key, ..last }]);
        }
        None => page.next = Place::start_of(page.next.epoch + 1_000),
    }
    page
}

/// Leaves a row out, makes one up, swaps a value, ends the table early, or cuts the page short.
fn table_page(wire: &mut Wire, mut page: TablePage) -> TablePage {
    let Some(last) = page.rows.last().cloned() else {
        return TablePage { more: !page.more, ..page };
    };
    let place = wire.dice.random_range(0..page.rows.len());
    match wire.dice.random_range(0..5) {
        0 => drop(page.rows.remove(place)),
        1 => page.rows[place] = TableRow { key: format!("{}0", last.key).into(), ..last },
        2 => page.rows[place].entry = Entry::Record { stamp: Stamp::default(), value: value(wire) },
        lie => {
            page.rows.truncate(place);
            page.more = lie == 3;
        }
    }
    page
}
