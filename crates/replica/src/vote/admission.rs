//! What a part must pass before the voting rules look at its keys: its author's limits, and the pauses.

use ledgerline_protocol::{Header, Part, Party, Proposal, Reason};

use super::{Case, waiting};
use crate::admit::{FEW_STEPS, Objection, STEP_WORK_BYTES, validity_work_bytes};
use crate::context::Context;
use crate::io::Event;
use crate::safety::vote_rules::Validity;
use crate::table::{Pending, Table};

/// What rule 1 says of a part. It is applied once under each chain of charters, however often the
/// part is judged. Its cost shows only afterwards, so a replica that is pressed does only what is cheap.
pub(super) fn validity(
    cx: &mut Context,
    pending: &mut Pending,
    header: &Header,
    part: &Part,
) -> Result<Validity, Objection> {
    let shard = cx.me.shard;
    if let Some(kept) = pending.validity.filter(|it| it.holds_for(&cx.charter, shard, header)) {
        return Ok(kept);
    }
    cx.policy.check(Party::Member(header.author()), part, cx.now)?;
    let change = part.charter_record();
    if let Some(record) = change {
        cx.policy.check_change(record, cx.charter.terms(), cx.now)?;
    }
    // The work is charged after the vote, or in a long tick the charge itself would have it throttled.
    let validity = if change.is_none() && cx.policy.is_pressed(cx.now) {
        let most = part.bytes().max(FEW_STEPS);
        let validity = Validity::within(most, &cx.charter, shard, header, part);
        let steps = validity.map_or(most, |validity| validity.steps());
        // Its bytes have paid for as many steps.
        cx.ledger.note_work(steps.saturating_sub(part.bytes()) * STEP_WORK_BYTES);
        validity.ok_or(Objection::Abort(Reason::Throttled))?
    } else {
        let validity = Validity::of(&cx.charter, shard, header, part);
        cx.ledger.note_work(validity_work_bytes(&validity, part));
        validity
    };
    Ok(*pending.validity.insert(validity))
}

/// Whether a part may be ruled on now.
pub(super) fn admit(cx: &mut Context, table: &mut Table, case: Case) -> Result<(), Objection> {
    let Case { handle, header, part } = case;
    let change = part.charter_record().and_then(Proposal::from_record);
    // So whatever members sign, the level rises only if 4 replicas of every shard can go on.
    if change.as_ref().is_some_and(|(_, change)| !cx.levels.contains(change.terms.level)) {
        return Err(Objection::Abort(Reason::Level));
    }
    if change.is_some_and(|(_, change)| cx.is_premature(header, &change.terms)) {
        return Err(Objection::Abort(Reason::Succession));
    }
    cx.policy.check(Party::Member(header.author()), part, cx.now)?;
    if !part.scans.is_empty() && cx.ledger.locks().crowd(&part.scans, cx.reach(part.scans.len())) {
        cx.events.note(Event::ScanCutShort);
        return Err(Objection::Abort(Reason::Throttled));
    }
    // The locks are counted, and not visited.
    let locks = cx.ledger.locks().count(part);
    waiting::require_unswamped(cx, table, case, locks)?;

    cx.policy
        .let_add(header.stamp(), part, cx.clock)
        .inspect_err(|_| waiting::say_blocked(cx, &table[handle], None))
}
