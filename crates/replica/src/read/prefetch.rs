//! Fetching the rows that a tick will need all together, so that it waits for the disk once and not
//! for each. This only fills the row cache, and decides nothing.

use ledgerline_protocol::{
    Address, Item, Key, Message, Party, Phase, Query, Request, Target, Write, limits,
};

use super::serve::check_right;
use crate::context::Context;
use crate::io::Event;

/// Rows fetched at a time. It is also the most by which a party can overdraw its quota.
const WAVE_ROWS: usize = 64;

/// What a row from the disk costs beyond its value, in bytes of reading.
const DISK_WORK_BYTES: usize = 4 << 10;

pub(crate) fn prefetch(cx: &mut Context, inbox: &[(Address, Message)]) {
    if !cx.ledger.store().is_cold() || cx.phase() != Phase::Serving {
        return;
    }
    let mut wave = Vec::new();
    for (from, message) in inbox {
        for key in keys_needed(cx, from.party(), message) {
            if !cx.ledger.is_at_hand(key) && cx.may_ask_for_work(from.party()) {
                wave.push((from.party(), key));
            }
            if wave.len() == WAVE_ROWS {
                fetch_wave(cx, &std::mem::take(&mut wave));
            }
        }
    }
    fetch_wave(cx, &wave);
}

/// Only those that the sender has a right to: what it is charged would tell it of the others.
fn keys_needed<'a>(cx: &Context, sender: Party, message: &'a Message) -> Vec<&'a Key> {
    let (Party::Member(member), Message::Request(request)) = (sender, message) else {
        return Vec::new();
    };
    match request {
        // A snapshot's row is nearly always the newest, and is then found in memory too.
        Request::Read { query: Query { target: target @ Target::Key(key), .. }, .. } => {
            if check_right(cx, member, target).is_ok() {
                vec![key]
            } else {
                Vec::new()
            }
        }
        Request::Check { check, .. }
            if check.reads.len() <= limits::PART_KEYS && cx.may_ask_for_work(sender) =>
        {
            let may_read =
                |key: &&Key| check_right(cx, member, &Target::Key((*key).clone())).is_ok();
            check.reads.iter().map(|read| &read.key).filter(may_read).collect()
        }
        Request::Prepare { header, part, .. }
            if header.author() == member
                && cx.may_speak_on(header)
                && part.charter_record().is_none()
                && part.check(&cx.charter, header, cx.me.shard).is_ok() =>
        {
            let is_needed =
                |item: &&Item| item.read.is_some() || matches!(item.write, Some(Write::Add(_)));
            part.items.iter().filter(is_needed).map(|item| &item.key).collect()
        }
        _ => Vec::new(),
    }
}

fn fetch_wave(cx: &mut Context, wave: &[(Party, &Key)]) {
    if wave.is_empty() {
        return;
    }
    cx.events.note(Event::ReadAhead);
    let sizes = cx.ledger.bring_to_hand(wave.iter().map(|(_, key)| *key));
    for ((party, _), value_bytes) in wave.iter().zip(sizes) {
        cx.spend_work(*party, DISK_WORK_BYTES + value_bytes);
    }
}
