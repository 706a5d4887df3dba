//! Having a reader look at a part's rows and ranges, so that its vote waits for no disk.
//!
//! To the protocol that is a delay in the network: the part takes no lock meanwhile, and keeps any that it has.

use std::sync::Arc;

use ledgerline_protocol::{Header, Part, Reason};

use crate::admit::Objection;
use crate::context::{Asker, Context, MOST_ERRANDS, Report};
use crate::state::Believed;
use crate::table::{Fetching, Table};

/// Whether a part that obeys rule 1 has to wait for a reader, given what is `believed` of it.
pub(super) fn must_wait(
    cx: &mut Context,
    fetching: &mut Fetching,
    (header, part): (&Header, &Arc<Part>),
    believed: Believed,
) -> Result<bool, Objection> {
    if fetching.was_cut_short {
        return Err(Objection::Abort(Reason::Throttled));
    }
    if !fetching.is_waiting
        && fetching.errands < MOST_ERRANDS
        && let Some(errand) = cx.errand_for(part, cx.epoch_of(header.stamp()), believed)
    {
        cx.send_errand(header.author(), Asker::Part(header.stamp()), errand)
            .map_err(|_| Objection::Abort(Reason::Throttled))?;
        (fetching.is_waiting, fetching.errands) = (true, fetching.errands + 1);
    }
    Ok(fetching.is_waiting)
}

/// A part's time is usually a little ahead, so its rows can come while it waits for that.
pub(super) fn begin_early(
    cx: &mut Context,
    fetching: &mut Fetching,
    header: &Header,
    part: &Arc<Part>,
) {
    let has_missed = fetching.words.keys.is_some_and(|word| word.has_missed);
    if has_missed && part.scans.is_empty() && header.ts() > cx.clock {
        // If it cannot be sent now, that is tried again when the vote is due.
        let _ = must_wait(cx, fetching, (header, part), Believed::default());
    }
}

/// Has the parts judged that were waiting for the readers' reports.
pub(super) fn take_reports(cx: &mut Context, table: &mut Table) {
    let parts = |asker| if let Asker::Part(stamp) = asker { Some(stamp) } else { None };
    for (stamp, report) in cx.readers.take_reports(parts) {
        let Some(handle) = table.find(stamp) else { continue };
        let fetching = &mut table[handle].pending.fetching;
        if std::mem::take(&mut fetching.is_waiting) {
            match report {
                Report::Words(words) => fetching.words = words,
                _ => fetching.was_cut_short = true,
            }
            table.to_vote.insert(stamp);
        }
    }
}
