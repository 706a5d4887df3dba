//! What a part must pass before the voting rules look at its keys: its author's limits, and the pauses.

use std::sync::Arc;

use ledgerline_protocol::{Header, Part, Proposal, Reason, Refusal};

use super::{Case, OverQuota, waiting};
use crate::admit::{
    Objection, STEP_WORK_BYTES, ScreenedPart, Usage, Waiting, is_usual_change, validity_work_bytes,
};
use crate::context::Context;
use crate::io::Event;
use crate::safety::vote_rules::Validity;
use crate::state::Quick;
use crate::table::{Pending, Table};

/// Takes a permit for a part, or else has it wait for one.
pub(super) fn take_in(
    cx: &mut Context,
    header: &Header,
    (part, screened): (&Arc<Part>, &mut ScreenedPart),
    over_quota: OverQuota,
) -> Result<Option<Usage>, Refusal> {
    let is_behind =
        matches!(over_quota, OverQuota::Queue(_)) && cx.policy.is_behind_backlog(header);
    if !is_behind && let Some(usage) = cx.policy.take_in(header, part, cx.now) {
        return Ok(Some(usage));
    }
    if let OverQuota::Queue(from) = over_quota {
        let (screened, came) = (std::mem::take(screened), cx.clock);
        let waiting = Waiting { from, header: header.clone(), part: part.clone(), screened, came };
        if cx.policy.enqueue(waiting, cx.now) {
            cx.events.note(Event::PartQueued);
            return Ok(None);
        }
    }
    cx.events.note(Event::PartRefused);
    Err(Refusal::Throttled)
}

/// What rule 1 says of a part. It is applied once under each chain of charters, however often the
/// part is judged. Its cost shows only afterwards, so a job that is capped does only what is cheap.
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
    let (change, cap_bytes) = (part.charter_record(), cx.meter.cap_bytes());
    if cap_bytes.is_some() && change.is_some_and(|it| !is_usual_change(it, cx.charter.terms())) {
        return Err(Objection::Abort(Reason::Throttled));
    }
    let validity = if let (None, Some(cap_bytes)) = (change, cap_bytes) {
        let most = part.bytes().max(cap_bytes / STEP_WORK_BYTES);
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

/// Whether a part may have its keys looked at.
pub(super) fn admit(cx: &mut Context, Case { header, part, .. }: Case) -> Result<(), Objection> {
    let change = part.charter_record().and_then(Proposal::from_record);
    cx.require_unfrozen_author(header, change.as_ref().map(|(_, change)| change))
        .map_err(|violation| Objection::Abort(Reason::Denied(violation)))?;
    // So whatever members sign, the level rises only if 4 replicas of every shard can go on.
    if change.as_ref().is_some_and(|(_, change)| !cx.levels.contains(change.terms.level)) {
        return Err(Objection::Abort(Reason::Level));
    }
    if change.as_ref().is_some_and(|(_, change)| !cx.has_room_for_splits(&change.terms)) {
        return Err(Objection::Abort(Reason::NoRoom));
    }
    if change.is_some_and(|(_, change)| cx.is_premature(header, &change.terms)) {
        return Err(Objection::Abort(Reason::Succession));
    }
    if !part.scans.is_empty() && cx.ledger.locks().crowd(&part.scans, cx.reach(part.scans.len())) {
        cx.events.note(Event::ScanCutShort);
        return Err(Objection::Abort(Reason::Throttled));
    }
    Ok(())
}

/// Whether a part that has been surveyed may be ruled on now.
pub(super) fn admit_to_keys(
    cx: &mut Context,
    table: &mut Table,
    case: Case,
) -> Result<(), Objection> {
    let Case { handle, header, part, .. } = case;
    // The locks are counted, and not visited.
    let locks = if case.locks == Quick::AskExactly { cx.ledger.locks().count(part) } else { 0 };
    waiting::require_unswamped(cx, table, case, locks)?;

    cx.policy
        .let_add(header.stamp(), part, cx.clock)
        .inspect_err(|_| waiting::say_blocked(cx, &table[handle]))
}

/// Whether a part that the voting rules would let in is to make way. One that readers turn away never gets here, and
/// so wins its reservation.
pub(super) fn yield_to_priority(
    cx: &mut Context,
    table: &Table,
    case: Case,
) -> Result<(), Objection> {
    let Case { handle, header, part, .. } = case;
    let (usage, time) = (&table[handle].pending.usage, (cx.charter.timing(), cx.now, cx.clock));
    let is_busy = |key: &_| cx.ledger.locks().is_busy(key);
    cx.policy.yield_to_priority((header, part), usage, is_busy, time)
}
