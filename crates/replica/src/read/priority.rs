//! Taking in a call's request for [priority](Priority), which has no reply.

use ledgerline_protocol::{Address, Key, KeyRange, Level, MemberId, Priority, Query, Tag, Use};

use super::line::{Lines, may_update};
use super::serve::{ANSWER_WORK_BYTES, check_right};
use crate::context::Context;
use crate::io::Event;

/// It takes the place of what the call had, so an empty one ends that.
pub(super) fn on_priority(
    cx: &mut Context,
    lines: &mut Lines,
    (from, call): (Address, Tag),
    mut priority: Priority,
) {
    let Address::Member { member, .. } = from else { return };
    cx.policy.priorities.end((from, call)).inspect(|ended| lines.review(ended));
    if cx.charter.level_at(cx.now) < Level::THIRD || cx.require_work_budget(from).is_err() {
        return;
    }
    let asked = priority.0.len();
    priority.0.retain(|(key, how)| has_right(cx, member, key, *how) && is_busy(cx, key, *how));
    let work_bytes = ANSWER_WORK_BYTES * (1 + asked) + cx.ledger.locks().take_work_bytes();
    cx.spend_work(from.party(), work_bytes);
    if !priority.0.is_empty() {
        cx.events.note(Event::PriorityAsked);
        lines.review(&priority);
        let until = Priority::lapses_at(cx.charter.timing(), cx.now);
        cx.policy.priorities.begin((from, call), member, priority, until);
    }
}

pub(super) fn end_lapsed(cx: &mut Context, lines: &mut Lines) {
    while let Some(lapsed) = cx.policy.priorities.end_lapsed(cx.now) {
        lines.review(&lapsed);
    }
}

/// Counters have their pauses instead.
fn has_right(cx: &Context, member: MemberId, key: &Key, how: Use) -> bool {
    check_right(cx, member, &Query { target: how.target(key), at: None }).is_ok()
        && cx.charter.locate(key).ok().is_none_or(|it| !it.kind().is_counter())
        && (how != Use::Update || may_update(cx, member, key))
}

/// No call is starved at a key that is not busy, so no one may hold up its writes.
fn is_busy(cx: &Context, key: &Key, how: Use) -> bool {
    let locks = cx.ledger.locks();
    match how {
        Use::Read | Use::Update | Use::Wait => locks.is_busy(key),
        Use::Scan => locks.written_in(&KeyRange::prefix(key.clone())).next().is_some(),
    }
}
