//! Reaching the shard's verdict on each part, in rounds. The rules are in `safety/rounds.rs`.
//!
//! `hearing` takes in peers' verified batches, within the `budgets`. This file counts them, acks, and gives up a round
//! whose wait has ended. `first_round` says when to give up round 0. `telling` has all that we send.

mod alarms;
mod budgets;
pub(crate) mod equivocation;
mod first_round;
mod hearing;
mod telling;

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_protocol::quorum::{REPLICAS, VOUCH};
use ledgerline_protocol::{Reason, Round, Stamp, Timestamp};

use crate::context::Context;
use crate::io::Event;
use crate::safety::rounds::{Claim, FIRST_LED_ROUND};
use crate::table::{Entry, Handle, Stage, Table};
pub(crate) use telling::SHOW_WORK_BYTES;

/// The first round whose certificate is shown at once. Earlier ones nearly always reach everyone as votes.
const FIRST_SHOWN_ROUND: Round = 2;

/// The share of a wait that a round's leader waits for the round before, so that it is the first to move on.
const LEADERS_WAIT: f64 = 0.75;

/// A wait doubles once every seat has led, and at most so often.
const MOST_DOUBLINGS: u32 = 8;

/// The most alarms that one tick acts on.
const ALARMS_AT_ONCE: usize = 4_096;

#[derive(Default)]
pub(crate) struct Agreement {
    budgets: budgets::Budgets,
    alarms: alarms::Alarms,
    /// Those without a verdict that we may not speak of yet.
    muted: BTreeSet<Stamp>,
    pace: budgets::Bucket,
}

fn leads(cx: &Context, stamp: Stamp, round: Round) -> bool {
    round >= FIRST_LED_ROUND && stamp.id.leader(round) == cx.me.seat
}

/// A liar could otherwise split every round, by showing its certificate to only some in time.
fn awaits_leader(cx: &Context, entry: &Entry, round: Round) -> bool {
    let leaders_ack = entry.talk.acks.get(entry.stamp.id.leader(round));
    round >= FIRST_LED_ROUND
        && !leads(cx, entry.stamp, round)
        && leaders_ack.is_none_or(|ack| ack.round != round)
}

/// For how long we wait for the certificate of `round`, once we have that of the round before.
fn wait_for(cx: &Context, stamp: Stamp, round: Round) -> Duration {
    let wait = cx.wait() * (1 << MOST_DOUBLINGS.min(round / REPLICAS as u32));
    if leads(cx, stamp, round) { wait.mul_f64(LEADERS_WAIT) } else { wait }
}

/// Whether we have voted in round 2, and two have acked round 1 instead, and a peer has tired of waiting. The certificate
/// would take all the other four, of whom one may lie, so it is not worth a whole wait of our own.
fn is_split_in_round_2(entry: &Entry) -> bool {
    let talk = &entry.talk;
    talk.said() == Some(Claim::Vote(2))
        && talk.acks.in_round(1) >= VOUCH
        && talk.votes.in_round(3) > 0
}

/// When to give up the round after the entry's certificate, and why.
fn gives_up_at(cx: &Context, entry: &Entry) -> Option<(Timestamp, Option<Reason>)> {
    match entry.rounds().after_cert() {
        round if entry.rounds().next() > round => None,
        0 => first_round::ends_at(cx, entry),
        2 if is_split_in_round_2(entry) => {
            Some((entry.talk.certified_at + cx.wait().min(cx.wait_if_split()), None))
        }
        round => {
            // A peer that has the certificate of round 0 can no longer vote no, so the last such vote is on its way.
            let shown_at = entry.talk.shown_at.filter(|_| round == 1);
            let at = entry.talk.certified_at + wait_for(cx, entry.stamp, round);
            Some((shown_at.map_or(at, |shown_at| at.min(shown_at + cx.wait_if_split())), None))
        }
    }
}

/// Votes and acks were checked against the keys of their time, which a new link of the charter may change.
fn forget_if_rekeyed(cx: &Context, entry: &mut Entry) {
    let version = cx.charter.at(entry.stamp.ts).version();
    if std::mem::replace(&mut entry.talk.heard_under, version) != version {
        entry.talk.forget_words();
    }
}

impl Agreement {
    /// Acts on all that has been heard, said or asked since it last ran, and on the alarms that are due.
    pub fn step(&mut self, cx: &mut Context, table: &mut Table) {
        self.unmute(cx, table);
        for _ in 0..ALARMS_AT_ONCE {
            let Some(handle) = self.alarms.next_due(cx, table) else { break };
            table.wake(Stage::Agree, handle);
        }
        for (handle, asker, is_new) in std::mem::take(&mut table.to_answer) {
            if let Some(entry) = table.live(handle) {
                telling::answer_asker(cx, entry, asker, is_new);
            }
        }
        let first_wait = first_round::shortest_wait(cx);
        while let Some(handle) = table.next_for(Stage::Agree) {
            self.advance(cx, table, handle, first_wait);
        }
    }

    /// What keeps us from speaking of a time keeps us from speaking of every later one.
    fn unmute(&mut self, cx: &mut Context, table: &mut Table) {
        while let Some(&stamp) = self.muted.first() {
            if cx.epoch_of(stamp) > cx.sealed() {
                if !cx.may_speak_of(stamp) {
                    break;
                }
                if let Some(handle) = table.load(cx, stamp) {
                    table.wake(Stage::Agree, handle);
                }
            }
            self.muted.pop_first();
        }
    }

    fn advance(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        handle: Handle,
        first_wait: Option<Duration>,
    ) {
        self.budgets.refund_if_real(cx, &mut table[handle]);
        let stamp = table[handle].stamp;
        let may_speak = cx.may_speak_of(stamp);
        if table[handle].state().verdict().is_none() {
            forget_if_rekeyed(cx, &mut table[handle]);
            if table.count_votes(cx, handle) || first_round::has_just_failed(cx, &table[handle]) {
                telling::show_if_late(cx, &mut table[handle]);
            }
            // Before the acks are counted, since an author would rather have ours than a verdict.
            if may_speak {
                ack(cx, table, handle);
            }
            table.count_acks(cx, handle);
        }
        let entry = &mut table[handle];
        let owes_ack = !may_speak && entry.rounds().cert().is_some();
        let quiet_until = first_wait.and_then(|wait| first_round::quiet_until(entry, wait));
        if entry.state().verdict().is_some() {
            telling::announce_verdict(cx, entry);
        } else if let Some(at) = quiet_until.filter(|at| cx.now < *at && !owes_ack) {
            self.alarms.set_first(table, handle, at);
        } else if may_speak {
            let due = [give_up(cx, table, handle), telling::repeat(cx, table, handle)];
            if let Some(at) = due.into_iter().chain([want_part(cx, table, handle)]).flatten().min()
            {
                self.alarms.set(table, handle, at);
            }
        } else if cx.epoch_of(stamp) > cx.sealed() {
            self.muted.insert(stamp);
        }
    }

    /// Ends a tick: sends what we have said, and asks for the next when it is needed.
    pub fn flush(&mut self, cx: &mut Context, table: &mut Table) {
        telling::send_batch(cx, table, &mut self.pace);
        self.alarms.keep_spilled(table);
        self.alarms.sweep(table);
        cx.wake_by(self.alarms.next(table));
        if let Some(first) = self.muted.first() {
            if first.ts > cx.clock {
                cx.wake_by(cx.now + first.ts.since(cx.clock));
            } else if cx.may_speak_of(*first) {
                cx.wake_by(cx.now);
            }
        }
    }
}

fn ack(cx: &mut Context, table: &mut Table, handle: Handle) {
    let entry = &table[handle];
    // An earlier start may have given up round 0, and no hand-over lists a bare no vote.
    let is_open = |round| round > 0 || !cx.gate.is_fenced(entry.stamp.ts);
    if entry.rounds().cert().is_some_and(|round| is_open(round) && !awaits_leader(cx, entry, round))
        && table.ack(cx, handle).is_some()
    {
        let entry = &table[handle];
        entry.askers.iter().for_each(|asker| telling::send_ack(cx, entry, asker));
    }
}

/// Gives up a round if it is time, and otherwise says when it will be.
fn give_up(cx: &mut Context, table: &mut Table, handle: Handle) -> Option<Timestamp> {
    let (at, reason) = gives_up_at(cx, &table[handle])?;
    // A part that is about to be judged may yet give its author a reason.
    let is_next = || table[handle].may_vote() && table.to_vote.contains(&table[handle].stamp);
    if cx.now < at || is_next() {
        return Some(at);
    }
    if reason == Some(Reason::Abandoned) {
        cx.events.note(Event::Abandoned);
    }
    table.give_up(cx, handle, reason);
    None
}

/// Has a part fetched that an honest peer holds, if it is time, and otherwise says when it will be.
fn want_part(cx: &Context, table: &mut Table, handle: Handle) -> Option<Timestamp> {
    let entry = &mut table[handle];
    let is_lacked = entry.part.is_none() && entry.may_vote() && !entry.wants_part;
    let at = entry.talk.vouched_at.filter(|_| is_lacked)? + cx.wait();
    if cx.now < at {
        return Some(at);
    }
    entry.wants_part = true;
    table.wake(Stage::Resolve, handle);
    None
}
