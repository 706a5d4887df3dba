//! Taking in peers' batches, and the certificates and verdicts that they show.

use ledgerline_protocol::quorum::VOUCH;
use ledgerline_protocol::{
    Party, ReplicaId, Said, Seat, Show, SignedBatch, Stamp, Step, Tally, Verified, Viewpoint,
};

use super::{Agreement, equivocation, forget_if_rekeyed, telling};
use crate::context::{Context, batch_bytes};
use crate::io::Event;
use crate::table::{Entry, Handle, Heard, KeptBatch, PATH_BYTES, Proof, Stage, Table, Talk};

/// Whether a transaction's epoch can still do with news of it, and it is not too far ahead.
fn is_current(cx: &Context, stamp: Stamp) -> bool {
    cx.epoch_of(stamp) > cx.ledger.applied_or_applying()
        && stamp.ts <= cx.clock + cx.charter.timing().horizon() + cx.charter.timing().skew()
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

fn tally_of(talk: &mut Talk, step: Step) -> &mut Tally<Heard> {
    match step {
        Step::Vote => &mut talk.votes,
        Step::Ack => &mut talk.acks,
    }
}

/// A later start may be in an earlier round, and a repeat may be in step where the first was not.
fn is_newer(seat: Seat, said: &Said, viewpoint: &Viewpoint, kept: &Heard) -> bool {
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
        let counts = |said: &Said| {
            is_current(cx, said.stamp) && signed.speaks_for(peer, said.stamp.ts, &cx.charter)
        };
        let mut counted = Vec::with_capacity(batch.said.len());
        counted.extend(batch.said.iter().zip(0..).filter(|(said, _)| counts(said)));
        let Some(last) = counted.iter().map(|(said, _)| said.stamp).max() else { return };
        let kept = KeptBatch::new(signed.into_inner(), cx.epoch_of(last));
        let (mut news, mut repeated, mut firsts) =
            (Vec::with_capacity(counted.len()), Vec::new(), 0);
        for (said, place) in counted {
            let Some(handle) = self.entry_for(cx, table, peer, said) else { continue };
            repeated.extend((said.is_repeat && peer != cx.me).then_some(handle));
            let entry = &mut table[handle];
            if entry.state().verdict().is_none() {
                forget_if_rekeyed(cx, entry);
                note_flags(cx, entry, peer.seat, said);
                let old = tally_of(&mut entry.talk, said.step).get(peer.seat);
                if old.is_none_or(|old| is_newer(peer.seat, said, &batch.viewpoint, old)) {
                    firsts += usize::from(old.is_none());
                    keep(cx, entry, peer.seat, said, Proof::InBatch(kept.clone(), place));
                    news.push((handle, said.step));
                }
                table.wake(Stage::Agree, handle);
            }
        }
        // A peer's first vote and first ack on each entry are all that can keep its batches in memory or in
        // the log, so padding gains it nothing.
        if batch_bytes(&batch) > firsts * PATH_BYTES {
            for (handle, step) in news {
                let tally = tally_of(&mut table[handle].talk, step);
                if let Some(Heard { round, proof }) = tally.remove(peer.seat) {
                    tally.insert(peer.seat, Heard { round, proof: proof.alone() });
                }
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
        if !is_news || !is_current(cx, stamp) {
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
    tally_of(talk, said.step).insert(peer, Heard { round: said.round, proof });
    if talk.vouched_at.is_none() && talk.votes.count(|vote| vote.round == 0) >= VOUCH {
        talk.vouched_at = Some(cx.now);
    }
    equivocation::compare(cx, entry, peer);
}
