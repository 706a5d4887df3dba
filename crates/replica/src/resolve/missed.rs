//! Helping a peer that has missed a commit, and so finds true reads stale.
//!
//! It would fetch a version that a part cites. But the read of an absence, a counter or a range cites no writer, and
//! where only four replicas work, its one no would abort every such reader until the next seal.

use std::collections::BTreeSet;

use ledgerline_protocol::{Party, Peer, Reason, Show, Version};

use crate::admit::SHOWN_WRITERS;
use crate::agree::SHOW_WORK_BYTES;
use crate::context::Context;
use crate::safety::vote_rules::Lock;
use crate::table::{Entry, Table};

/// For a part that aborts although we held it. If just one peer objected, and to its reads, that peer is shown the
/// verdicts of the unsealed commits behind them. The author pays.
pub(super) fn show_writers(cx: &mut Context, table: &Table, entry: &Entry) {
    let (Some(part), Lock::Prepared, &[(seat, Reason::StaleRead)]) =
        (&entry.part, entry.lock, &entry.talk.reasons[..])
    else {
        return;
    };
    let author = Party::Member(entry.header().author());
    if seat == cx.me.seat || !cx.may_ask_for_work(author) {
        return;
    }
    let locks = cx.ledger.locks();
    let uncited =
        part.items.iter().filter(|it| matches!(it.read, Some(Version::Absent | Version::Adds(_))));
    let scanned = part.scans.iter().flat_map(|scan| locks.written_in(&scan.range));
    let writes = uncited.map(|item| &item.key).chain(scanned).flat_map(|key| locks.writes(key));
    let writers = BTreeSet::from_iter(writes.map(|(stamp, _)| stamp).take(SHOWN_WRITERS));
    cx.spend_work(author, writers.len() * SHOW_WORK_BYTES + locks.take_work_bytes());
    for stamp in writers {
        if let Some(verdict) = table.get(stamp).and_then(Entry::verdict) {
            let show = Peer::Show { stamp, quorum: Show::Verdict(verdict) };
            cx.effects.tell(cx.me.shard.replica(seat), show);
        }
    }
}
