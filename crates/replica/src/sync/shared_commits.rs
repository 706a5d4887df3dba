//! Telling a replica of another shard, which is being revived, what has committed here that touches it too.
//!
//! It asks from its newest seal on. No history is pruned before every shard has sealed it, so we still have all of that.

use std::ops::{ControlFlow, Range};

use ledgerline_protocol::lists::LISTED_HEADERS;
use ledgerline_protocol::{
    Address, CommitsPage, CommitsQuery, Epoch, Footing, Party, Refusal, ReplicaId, Reply, ShardId,
    SharedCommit, Stamp, Tag,
};

use crate::admit::PASSING_WORK_BYTES;
use crate::context::{Context, Finding};
use crate::epoch::Epochs;
use crate::io::Snapshot;
use crate::safety::sign_gate::TOLERATED_LAG_EPOCHS;
use crate::state::page_format::PAGE_BYTES;
use crate::state::schema;
use crate::table::Table;

/// A page begins no further epoch of the history once it has read this much.
const HISTORY_BYTES: usize = 4 * PAGE_BYTES;

pub(crate) fn on_want_commits(
    cx: &mut Context,
    table: &Table,
    epochs: &Epochs,
    from: Address,
    tag: Tag,
    query: CommitsQuery,
) -> Result<(), Refusal> {
    let Address::Replica(asker) = from else { return Err(Refusal::Invalid) };
    let applied = cx.ledger.applied();
    // A child that lacks only its parent's epochs has no commit of its own to miss, and may be waiting for the asker.
    let own_from = cx.charter.first_epoch(cx.me.shard) - 1;
    let is_behind = cx.sealed() > own_from.max(applied + TOLERATED_LAG_EPOCHS);
    if is_behind || matches!(cx.gate.footing(), Footing::Stale | Footing::New) {
        return Err(Refusal::NotReady);
    }
    cx.require_work_budget(from)?;
    let oldest = cx.ledger.metadata().oldest.max(cx.ledger.origin() + 1);
    let end = Stamp { ts: query.until, ..Stamp::default() };
    let stamps = query.from.max(cx.stamps(oldest, oldest).start).min(end)..end;
    let sealed = sealed_by(cx, epochs, asker.shard);
    let page = move |(commits, next)| {
        let page = CommitsPage { from: query.from, commits, next, sealed };
        Reply::Commits { tag, page: Box::new(page) }
    };
    let first = cx.epoch_of(stamps.start);
    if first <= applied && !stamps.is_empty() {
        let charter = cx.charter.clone();
        return cx.read_in_background(from.party(), applied, move |snapshot| {
            let (mut commits, unread, work_bytes) =
                in_history(snapshot, asker.shard, first..applied + 1, &stamps);
            let unread = Stamp { ts: charter.end_of(unread - 1), ..Stamp::default() };
            let next = commits.get(LISTED_HEADERS).map_or(unread, |it| it.stamp);
            commits.truncate(LISTED_HEADERS);
            let reply = page((commits, (next < stamps.end).then_some(next)));
            (Finding::Reply(from, reply), work_bytes)
        });
    }
    // Its transactions are leaving memory, and are not yet in a snapshot.
    if first <= cx.ledger.applied_or_applying() && !stamps.is_empty() {
        return Err(Refusal::NotApplied);
    }
    let reply = page(in_table(cx, table, asker, stamps));
    cx.effects.reply(from, reply);
    Ok(())
}

/// The newest epoch that we know `shard` to have sealed: we were shown that seal, have pruned on its strength, or
/// have inherited it in a split.
fn sealed_by(cx: &Context, epochs: &Epochs, shard: ShardId) -> Epoch {
    let pruned = cx.ledger.metadata().oldest - 1;
    let inherited = cx.ledger.applied().min(cx.charter.first_epoch(cx.me.shard) - 1);
    let inherited = Some(inherited).filter(|it| cx.charter.sealer(cx.me.shard, *it) == shard);
    let shown = inherited.into_iter().chain([pruned]).filter(|it| *it > cx.ledger.origin());
    shown.fold(epochs.sealed_elsewhere(shard), Epoch::max)
}

/// The commits of the first whole `epochs`, the first epoch that was not read, and the cost in bytes of reading.
fn in_history(
    snapshot: &dyn Snapshot,
    shard: ShardId,
    epochs: Range<Epoch>,
    stamps: &Range<Stamp>,
) -> (Vec<SharedCommit>, Epoch, usize) {
    let (mut commits, mut unread, mut work_bytes) = (Vec::new(), epochs.end, 0);
    let [start, end] = [epochs.start, epochs.end].map(|it| schema::history(it, 0));
    snapshot.scan(&start, &end, &mut |place, row| {
        let is_full = work_bytes >= HISTORY_BYTES || commits.len() >= LISTED_HEADERS;
        if let Some((epoch, 0)) = schema::history_place(place).filter(|_| is_full) {
            unread = epoch;
            return ControlFlow::Break(());
        }
        let headers = schema::headers_of_slice(row).unwrap_or_default();
        work_bytes += row.len() + headers.len() * PASSING_WORK_BYTES;
        let shared = headers.iter().filter(|it| it.touches(shard) && stamps.contains(&it.stamp()));
        commits.extend(shared.map(SharedCommit::from));
        ControlFlow::Continue(())
    });
    commits.sort_unstable();
    (commits, unread, work_bytes + PASSING_WORK_BYTES)
}

/// The first of the commits that have yet to be applied, and where the rest begin.
fn in_table(
    cx: &mut Context,
    table: &Table,
    asker: ReplicaId,
    stamps: Range<Stamp>,
) -> (Vec<SharedCommit>, Option<Stamp>) {
    let (mut commits, mut passed) = (Vec::new(), 0);
    // The asker's shard commits nothing while it is down, and we may have spilled gigabytes meanwhile.
    let end = table.newest_commit_with(asker.shard).next().clamp(stamps.start, stamps.end);
    let next = table.visit(cx, stamps.start..end, |entry| {
        if entry.is_committed() && entry.header().touches(asker.shard) {
            commits.push(entry.header().into());
        }
        passed += 1;
        if passed < LISTED_HEADERS { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    cx.spend_work(Party::Replica(asker), PAGE_BYTES + passed * PASSING_WORK_BYTES);
    (commits, next)
}
