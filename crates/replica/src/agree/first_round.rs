//! When to give up round 0.
//!
//! The round must always end. But a liar, even beside an outage, must not be able to abort a part that four
//! honest replicas get within the grace and find good, unless the fifth votes no.

use std::time::Duration;

use ledgerline_protocol::quorum::{OVERLAP, REPLICAS, VOUCH};
use ledgerline_protocol::{Decision, Reason, Timestamp};

use crate::context::Context;
use crate::safety::rounds::Claim;
use crate::table::{Entry, Talk};

/// With so many peers out, round 0 can have no certificate.
const BLOCKING: usize = REPLICAS - OVERLAP + 1;

/// How many peers have given up round 0, and how many are *out*: those, and the absent that have not spoken.
fn peers_out(cx: &Context, talk: &Talk) -> (usize, usize) {
    let (mut given_up, mut absent) = (0, 0);
    for peer in cx.me.peers().map(|peer| peer.seat) {
        match talk.votes.get(peer).or(talk.acks.get(peer)) {
            Some(heard) => {
                given_up += usize::from(Decision::of_round(heard.round) == Decision::Abort)
            }
            None => absent += usize::from(cx.is_absent(peer)),
        }
    }
    (given_up, given_up + absent)
}

/// Whether round 0 has a certificate that we have yet to show, and too many are out for it to have a verdict.
pub(super) fn has_just_failed(cx: &Context, entry: &Entry) -> bool {
    entry.rounds().cert() == Some(0)
        && entry.talk.shown_at.is_none()
        && peers_out(cx, &entry.talk).1 >= BLOCKING
}

/// The least that any timer of a [quiet](quiet_until) entry lasts. There is none while absent peers block round 0.
pub(super) fn shortest_wait(cx: &Context) -> Option<Duration> {
    let absent = cx.me.peers().filter(|peer| cx.is_absent(peer.seat));
    (absent.count() < BLOCKING).then(|| cx.wait())
}

/// Until when nothing is due for an entry whose part is here, if no replica has left round 0. To give up, to repeat and to
/// fetch each take a `wait` from one of these times, and nearly every part has its verdict by then.
pub(super) fn quiet_until(entry: &Entry, wait: Duration) -> Option<Timestamp> {
    let (talk, rounds) = (&entry.talk, entry.rounds());
    let certified_at = rounds.cert().map(|_| talk.certified_at);
    let is_quiet = entry.part.is_some()
        && matches!(talk.said(), None | Some(Claim::Vote(0) | Claim::Ack(0)))
        && rounds.cert() <= Some(0)
        && talk.shown_at.is_none()
        && !talk.is_split();
    let times = [talk.named_at, talk.voted_yes_at, certified_at];
    is_quiet.then(|| times.into_iter().flatten().min())?.map(|began| began + wait)
}

/// When to give it up by our own clock, as things stand, and the reason to give. We are still in round 0.
pub(super) fn ends_at(cx: &Context, entry: &Entry) -> Option<(Timestamp, Option<Reason>)> {
    let (talk, pending, ts) = (&entry.talk, &entry.pending, entry.stamp.ts);
    let (given_up, out) = peers_out(cx, talk);
    if out >= BLOCKING {
        return Some((cx.now, pending.abstains));
    }
    let (timing, wait) = (cx.charter.timing(), cx.wait());
    // Under load a part may reach everyone long after its `ts`, and a peer's vote may overtake it.
    let began = cx.start_of_wait(talk.voted_yes_at.or(talk.named_at)?);
    let earliest = began + wait;
    let by_our_clock = |time: Timestamp| earliest.max(cx.now + time.since(cx.clock));

    let has_voted = talk.voted_yes_at.is_some();
    let abstains = !has_voted && (pending.abstains.is_some() || cx.abstains(ts));
    let is_lacked = entry.may_vote() && entry.part.is_none() && !pending.was_taken_in;
    let late = ts + timing.grace() + timing.skew() + wait;
    let limit = cx.policy.timeouts.waits_until(ts).max(pending.waits_until.unwrap_or_default());
    // Replicas admit a backlog at different times. A part that waits here gets as long as one that we abstain on, which
    // its author could bring about anyway. Once finishers ask for it, it holds keys or a seal, and gets no more.
    let is_excused =
        is_lacked && cx.policy.backlogs.holds(entry.stamp) && !entry.askers.has_honest_replica();
    let due = if is_excused { late } else { ts + timing.grace() };
    // A part that an honest peer holds is fetched after one wait, and has another to come.
    let fetched = talk.vouched_at.map_or(earliest, |vouched_at| vouched_at + 2 * wait);
    let last = by_our_clock(late.max(limit + timing.skew() + wait));
    // From then on it could get no yes vote from us, and a seal is waiting.
    let closes = cx.now
        + (cx.charter.end_of(cx.epoch_of(entry.stamp)) + timing.close_after()).since(cx.clock);
    let timers = [
        (has_voted && given_up >= VOUCH, began + cx.wait_if_split(), None),
        ((out >= VOUCH || abstains) && !pending.is_held_back, by_our_clock(late), pending.abstains),
        (
            is_lacked && !abstains,
            by_our_clock(due).max(fetched).min(last).min(closes),
            Some(Reason::Abandoned),
        ),
        (true, last, pending.abstains),
    ];
    let running = timers.into_iter().filter(|(runs, ..)| *runs);
    running.map(|(_, at, reason)| (at, reason)).min_by_key(|(at, _)| *at)
}
