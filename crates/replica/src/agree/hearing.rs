//! Taking in peers' batches, and the certificates and verdicts that they show.

use std::ops::RangeInclusive;

use ledgerline_protocol::quorum::VOUCH;
use ledgerline_protocol::{
    Party, ReplicaId, Said, Seat, Show, SignedBatch, Stamp, Step, Timestamp, Verified, Viewpoint,
};

use super::{Agreement, equivocation, forget_if_rekeyed, telling};
use crate::context::{Context, batch_bytes};
use crate::io::Event;
use crate::table::{Entry, Handle, Heard, KeptBatch, PATH_BYTES, Proof, Stage, Table};

/// The times whose epochs can still do with news, and that are not too far ahead.
fn current(cx: &Context) -> RangeInclusive<Timestamp> {
    let timing = cx.charter.timing();
    cx.charter.end_of(cx.ledger.applied_or_applying())..=cx.clock + timing.horizon() + timing.skew()
}

/// The statements of a batch that count, each with its place.
fn counted<'a>(
    cx: &Context,
    peer: ReplicaId,
    signed: &'a Verified<SignedBatch>,
) -> impl Iterator<Item = (&'a Said, u32)> {
    let speaks_for = move |ts| signed.speaks_for(peer, ts, &cx.charter);
    let (current, newest) = (current(cx), cx.charter.begins());
    let speaks_now = speaks_for(newest);
    let counts =
        move |ts| current.contains(&ts) && if ts >= newest { speaks_now } else { speaks_for(ts) };
    signed.batch().said.iter().zip(0..).filter(move |(said, _)| counts(said.stamp.ts))
}

/// Whether a word that has just been kept can wait for the entry's alarm. One of round 0 brings no timer forward, unless the
/// part is still to be fetched. So it matters only as the fourth.
fn can_wait(entry: &Entry, said: &Said) -> bool {
    let talk = &entry.talk;
    let full_round = match said.step {
        Step::Vote => talk.votes.full_round(entry.rounds().cert()),
        Step::Ack => talk.acks.full_round(None),
    };
    said.round == 0 && full_round.is_none() && entry.part.is_some() && talk.wakes_at.is_some()
}

/// The entry of a stamp that a peer names, if there is one. A few bytes can bring back a part of megabytes,
/// so the peer pays for that, and this fails if it cannot.
fn load_for(
    cx: &mut Context,
    table: &mut Table,
    peer: ReplicaId,
    stamp: Stamp,
) -> Result<Option<Handle>, Unpaid> {
    match table.find(stamp) {
        None if table.may_be_spilled(cx, stamp) => {
            cx.may_ask_for_work(Party::Replica(peer)).then_some(()).ok_or(Unpaid)?;
            let before = table.restored_bytes();
            let handle = table.load(cx, stamp);
            cx.spend_work(Party::Replica(peer), table.restored_bytes() - before);
            Ok(handle)
        }
        found => Ok(found),
    }
}

struct Unpaid;

/// While we are not listening, catching up brings the news more cheaply. But we may be the fourth that a
/// peer `is_waiting` for.
fn takes_new(cx: &Context, stamp: Stamp, is_waiting: bool) -> bool {
    cx.epoch_of(stamp) > cx.sealed() && (cx.is_listening() || is_waiting && cx.may_speak_of(stamp))
}

/// A later start may be in an earlier round, and a repeat may be in step where the first was not.
fn is_newer(seat: Seat, said: &Said, viewpoint: &Viewpoint, kept: Heard) -> bool {
    kept.proof.viewpoint().is_none_or(|old| {
        let (old_place, place) =
            ((old.start_of(seat), kept.round), (viewpoint.start_of(seat), said.round));
        old_place < place || old_place == place && old != viewpoint
    })
}

/// Notes what a peer says beside its signed statement.
fn note_flags(cx: &Context, entry: &mut Entry, peer: Seat, said: &Said) {
    if let Some(reason) = said.reason {
        entry.talk.note_reason(peer, reason);
    }
    if said.is_held || said.is_repeat {
        entry.talk.named_at.get_or_insert(cx.now);
    }
}

impl Agreement {
    /// Keeps the votes and acks of a batch that are news, and answers its repeats.
    pub fn hear(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        peer: ReplicaId,
        signed: Verified<SignedBatch>,
    ) {
        let batch = signed.batch().clone();
        let (mut words, mut find) = (Vec::with_capacity(batch.said.len()), table.finder());
        words.extend(
            counted(cx, peer, &signed).map(move |(said, place)| (place, find(&said.stamp))),
        );
        let times = words.iter().map(|(place, _)| batch.said[*place as usize].stamp.ts);
        let Some(last) = times.max() else { return };
        let kept = KeptBatch::new(signed.into_inner(), cx.charter.epoch_of(last));
        table.warm_words(words.iter().filter_map(|(_, found)| *found));
        let (mut news, mut repeated, mut firsts) = (Vec::with_capacity(words.len()), Vec::new(), 0);
        for (place, found) in words {
            let said = &batch.said[place as usize];
            let Some(handle) = found.or_else(|| self.entry_for(cx, table, peer, said)) else {
                continue;
            };
            repeated.extend((said.is_repeat && peer != cx.me).then_some(handle));
            let entry = &mut table[handle];
            if entry.state().verdict().is_none() {
                forget_if_rekeyed(cx, entry);
                note_flags(cx, entry, peer.seat, said);
                let was_vouched = entry.talk.vouched_at.is_some();
                let old = entry.talk.words(said.step).get(peer.seat);
                if old.is_none_or(|old| is_newer(peer.seat, said, &batch.viewpoint, old)) {
                    firsts += usize::from(old.is_none());
                    keep(cx, entry, peer.seat, said, Proof::InBatch(kept.clone(), place));
                    news.push((handle, said.step));
                }
                let may_follow =
                    !was_vouched && entry.talk.vouched_at.is_some() && entry.pending.came_late;
                if !can_wait(entry, said) {
                    table.wake(Stage::Agree, handle);
                }
                if may_follow {
                    table.to_vote.insert(said.stamp);
                }
            }
        }
        // A peer's first vote and first ack on each entry are all that can keep its batches in memory or in
        // the log, so padding gains it nothing.
        if batch_bytes(&batch) > firsts * PATH_BYTES {
            for (handle, step) in news {
                table[handle].talk.words(step).detach(peer.seat);
            }
        }
        for handle in repeated {
            telling::answer_repeat(cx, table, handle, peer);
        }
    }

    /// The entry that a peer speaks of. It pays for one that is new.
    fn entry_for(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        peer: ReplicaId,
        said: &Said,
    ) -> Option<Handle> {
        if let Some(handle) = load_for(cx, table, peer, said.stamp).ok()? {
            return Some(handle);
        }
        if !takes_new(cx, said.stamp, said.is_repeat) {
            return None;
        }
        // No honest peer takes up a part while disks are short, and each new entry takes room.
        let is_held = said.is_held && !cx.is_short_of_disk();
        if !self.budgets.pay_for_stamp(peer.seat, is_held, cx.now) {
            cx.events.note(Event::PeerThrottled);
            return None;
        }
        let handle = table.add_new(said.stamp);
        table[handle].talk.paid_by = Some((peer.seat, is_held));
        Some(handle)
    }

    pub fn on_show(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        peer: ReplicaId,
        stamp: Stamp,
        quorum: Show,
    ) {
        let Ok(known) = load_for(cx, table, peer, stamp) else { return };
        let is_news = match (known.map(|handle| table[handle].state()), &quorum) {
            (None, _) => takes_new(cx, stamp, true),
            (Some(state), _) if state.verdict().is_some() => false,
            (Some(state), Show::Certificate(shown)) => Some(shown.round) > state.rounds().cert(),
            (Some(_), Show::Verdict(_)) => true,
        };
        if !is_news || !current(cx).contains(&stamp.ts) {
            return;
        }
        let shard = cx.me.shard;
        let handle = match quorum {
            Show::Certificate(shown) => {
                let Ok(shown) = shown.verify(shard, stamp, &mut cx.verifier) else { return };
                let handle = known.unwrap_or_else(|| table.add_new(stamp));
                table.keep_certificate(cx, handle, &shown);
                telling::show_if_late(cx, &mut table[handle]);
                handle
            }
            Show::Verdict(shown) => {
                let Ok(shown) = shown.verify(shard, stamp, &mut cx.verifier) else { return };
                let handle = known.unwrap_or_else(|| table.add_new(stamp));
                table.keep_verdict(cx, handle, &shown);
                handle
            }
        };
        cx.events.note(Event::Shown);
        table.wake(Stage::Agree, handle);
    }
}

fn keep(cx: &mut Context, entry: &mut Entry, peer: Seat, said: &Said, proof: Proof) {
    let talk = &mut entry.talk;
    talk.words(said.step).insert(peer, said.round, proof);
    if talk.vouched_at.is_none() && talk.votes.in_first_round() >= VOUCH {
        talk.vouched_at = Some(cx.now);
    }
    if talk.is_split() {
        equivocation::compare(cx, entry, peer);
    }
}
