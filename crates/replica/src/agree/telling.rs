//! All that a replica sends of its rounds: batches and certificates to peers, and acks and verdicts to askers.

use std::time::Duration;

use ledgerline_protocol::lists::BATCH_STATEMENTS;
use ledgerline_protocol::quorum::{OVERLAP, VOUCH};
use ledgerline_protocol::{
    Address, Batch, Party, Peer, Reasons, ReplicaId, Reply, Seat, Show, Timestamp,
};

use super::FIRST_SHOWN_ROUND;
use super::budgets::{Bucket, SENT_BATCHES};
use crate::context::Context;
use crate::io::Event;
use crate::safety::rounds::Claim;
use crate::table::{Entry, Handle, Heard, PATH_BYTES, Table};

/// An asker repeats its question every second, so one that has not for this long has gone.
const ASKER_LIFE: Duration = Duration::from_secs(2);

/// Repeats are a wait apart at first. While a shard has no quorum they are many, and slow down to this.
const SLOWEST_REPEAT: Duration = Duration::from_millis(300);

/// Until then they are this share of the transaction's age apart.
const REPEAT_BACKOFF: u32 = 4;

/// Puts what we have said in a batch, unless we have just sent several.
pub(super) fn send_batch(cx: &mut Context, table: &mut Table, pace: &mut Bucket) {
    if !cx.is_running() {
        return table.unsent.clear();
    }
    if (!table.unsent.is_empty() || cx.pulse_is_due()) && pace.spend(SENT_BATCHES, 1, cx.now) {
        let rest = table.unsent.split_off(table.unsent.len().min(BATCH_STATEMENTS));
        let batch = Batch { said: std::mem::replace(&mut table.unsent, rest), ..cx.begin_batch() };
        cx.effects.send_batch(batch, cx.signature_checks.own.clone());
    }
    let wanted_at = if table.unsent.is_empty() { cx.next_pulse() } else { cx.now };
    cx.wake_by(wanted_at.max(pace.opens_at(SENT_BATCHES)));
}

/// Repeats our last statement and shows our certificate if it is time, and says when it next will be.
pub(super) fn repeat(cx: &mut Context, table: &mut Table, handle: Handle) -> Option<Timestamp> {
    let entry = &mut table[handle];
    let is_awaited = entry.talk.asked_at.is_some_and(|asked_at| cx.now < asked_at + ASKER_LIFE);
    let has_news = entry.talk.said().is_some() || entry.rounds().cert().is_some();
    if !(has_news && (entry.is_held() || is_awaited)) {
        return None;
    }
    let last = entry.talk.repeated_at.max(entry.talk.certified_at);
    let gap = cx.wait().max(SLOWEST_REPEAT.min(last.since(entry.stamp.ts) / REPEAT_BACKOFF));
    if cx.now < last + gap {
        return Some(last + gap);
    }
    cx.events.note(Event::Repeated);
    entry.talk.repeated_at = cx.now;
    show_certificate(cx, entry, |_| true);
    table.send_said(cx, handle, true);
    Some(cx.now + gap)
}

/// Answers a peer's repeat with the verdict, or else with our certificate and our last statement. That is not
/// flagged as a repeat, or two replicas would answer each other for ever.
pub(super) fn answer_repeat(cx: &mut Context, table: &mut Table, handle: Handle, peer: ReplicaId) {
    let (entry, party) = (&table[handle], Party::Replica(peer));
    if entry.state().verdict().is_some() || lacks_certificate(cx, entry, peer.seat) {
        if !cx.may_ask_for_work(party) {
            return;
        }
        cx.spend_work(party, SHOW_WORK_BYTES);
    }
    cx.events.note(Event::PeerHelped);
    if let Some(verdict) = entry.verdict() {
        let quorum = Show::Verdict(verdict);
        return cx.effects.tell(peer, Peer::Show { stamp: entry.stamp, quorum });
    }
    show_certificate(cx, entry, |it| it == peer);
    // One answer goes to all who repeat together.
    if cx.may_speak_of(entry.stamp) && entry.talk.sent_at + cx.wait() / 2 <= cx.now {
        table.send_said(cx, handle, false);
    }
}

/// What it costs to cut and send a quorum's signatures, in bytes of reading.
pub(crate) const SHOW_WORK_BYTES: usize = 4 * OVERLAP * PATH_BYTES;

/// Whether nothing that a replica has said in its present start shows it to have our certificate.
fn lacks_certificate(cx: &Context, entry: &Entry, seat: Seat) -> bool {
    let start_in = |heard: Heard| heard.proof.viewpoint().map(|it| it.start_of(seat));
    let heard = [&entry.talk.acks, &entry.talk.votes].map(|words| words.get(seat));
    // We may have missed its `Hello`.
    let newest = heard.into_iter().flatten().filter_map(start_in).max();
    let start = newest.max(Some(cx.gate.hard_state().hello_of(seat)));
    let [ack, vote] = heard.map(|heard| heard.filter(|it| start_in(*it) == start));
    let shown = ack.map(|ack| ack.round).max(vote.and_then(|vote| vote.round.checked_sub(2)));
    shown < entry.rounds().cert()
}

fn show_certificate(cx: &mut Context, entry: &Entry, is_chosen: impl Fn(ReplicaId) -> bool) {
    let lacks = |peer: &ReplicaId| is_chosen(*peer) && lacks_certificate(cx, entry, peer.seat);
    let lacking = Vec::from_iter(cx.me.peers().filter(lacks));
    if let Some(certificate) = lacking.first().and_then(|_| entry.certificate()) {
        for peer in lacking {
            let quorum = Show::Certificate(certificate.clone());
            cx.effects.tell(peer, Peer::Show { stamp: entry.stamp, quorum });
        }
    }
}

/// Shows our certificate if it is of a round that only trouble leads to, or an honest replica has voted in another.
/// Its fourth vote may then be the liar's, or one that its voter has since replaced, which the rest never counted.
pub(super) fn show_if_late(cx: &mut Context, entry: &mut Entry) {
    let cert = entry.rounds().cert();
    let is_split = || entry.talk.votes.outside(cert) >= VOUCH;
    if cert >= Some(FIRST_SHOWN_ROUND) || is_split() {
        entry.talk.shown_at.get_or_insert(cx.now);
        show_certificate(cx, entry, |_| true);
    }
}

fn reasons(entry: &Entry) -> Reasons {
    Reasons(entry.talk.reasons.clone())
}

/// Sends our ack, if that is the last that we have said in this start.
pub(super) fn send_ack(cx: &mut Context, entry: &Entry, to: Address) {
    if let Some(Claim::Ack(round)) = entry.talk.said() {
        cx.effects.reply_ack(to, entry.header(), round, reasons(entry), entry.is_held());
    }
}

fn send_verdict(cx: &mut Context, entry: &Entry, to: Address) {
    if let Some(verdict) = entry.verdict() {
        cx.effects
            .reply(to, Reply::Verdict { stamp: entry.stamp, verdict, reasons: reasons(entry) });
    }
}

/// Our ack has MACs for the other shards, and is much the smaller. The verdict is for an asker that our ack cannot
/// bring to it, or that asks again: the acks that it has may be too few, or out of step.
pub(super) fn answer_asker(cx: &mut Context, entry: &Entry, asker: Address, is_new: bool) {
    let is_enough = |round| is_new && entry.talk.said() == Some(Claim::Ack(round));
    if cx.may_speak_of(entry.stamp) && entry.state().verdict().is_none_or(is_enough) {
        send_ack(cx, entry, asker);
    } else {
        send_verdict(cx, entry, asker);
    }
}

/// Tells those who were waiting of a new verdict, unless our ack of round 0 has told them all that it can.
pub(super) fn announce_verdict(cx: &mut Context, entry: &mut Entry) {
    let is_plain = (entry.state().verdict(), entry.talk.said()) == (Some(0), Some(Claim::Ack(0)));
    if std::mem::take(&mut entry.talk.owes_verdict) && !is_plain {
        entry.askers.iter().for_each(|asker| send_verdict(cx, entry, asker));
    }
}
