//! [Warming](warm) the entries and the keys that a batch is about to use.

use ledgerline_protocol::{Item, Key, Message, Query, Request, Said, Stamp, Target};

use super::{Entry, Guess, Handle, Table};
use crate::context::Context;
use crate::state::{Claims, Warming, warm};

/// So many transactions fit in a processor's cache, with room to spare.
pub(super) const WARMED_AT_ONCE: usize = 64;

/// No quota has paid for warming, so it takes only so many of a part's keys, and of the parts that wait for a vote.
const WARMED_ITEMS: usize = 16;
const WARMED_VOTES: usize = 256;

/// So many entries are remembered to have been warmed already.
const SEEN_ENTRIES: usize = 512;

/// Of fields that lie all over it.
fn touch_entry(entry: &Entry) -> usize {
    let Entry { stamp, talk, pending, askers, proofs, lock, charge, .. } = entry;
    let heard =
        talk.votes.len() + talk.acks.len() + talk.reasons.len() + talk.wakes_at.iter().len();
    let kept = pending.validity.iter().len()
        + pending.awaited_writer.iter().len()
        + pending.answered.len();
    let rest = proofs.iter().len() + askers.iter().count() + *lock as usize + charge.bytes;
    (heard + kept + rest) ^ (stamp.ts.0 ^ talk.sent_at.0) as usize
}

/// Of the few that dropping it reads.
fn touch_commit(entry: &Entry) -> usize {
    let Entry { stamp, pending, lock, charge, .. } = entry;
    let id = usize::from(stamp.id.0.0[31]) ^ stamp.ts.0 as usize;
    (pending.usage.prepared_at().iter().len() + *lock as usize + charge.bytes) ^ id
}

fn read_by(message: &Message) -> Option<&Key> {
    match message {
        Message::Request(Request::Read {
            query: Query { target: Target::Key(key) | Target::Turn { key, .. }, .. },
            ..
        }) => Some(key),
        _ => None,
    }
}

fn named_by(message: &Message) -> Option<Stamp> {
    match message {
        Message::Request(
            Request::Prepare { header, .. } | Request::DecideRelayed { header, .. },
        ) => Some(header.stamp()),
        _ => None,
    }
}

fn items<'a>(entries: &[&'a Entry]) -> impl Iterator<Item = &'a Item> {
    let parts = entries.iter().flat_map(|entry| &entry.part);
    parts.flat_map(|part| part.items.iter().take(WARMED_ITEMS))
}

impl Table {
    /// For reads, parts and outcomes.
    pub fn warm_for<'a>(&self, cx: &Context, messages: impl Iterator<Item = &'a Message> + Clone) {
        cx.ledger.locks().warm(messages.clone().filter_map(read_by));
        cx.ledger.sealed_rows().warm(messages.clone().filter_map(read_by));
        warm_locks(cx, &self.warm_entries(messages.filter_map(named_by)));
    }

    /// For the votes that are due.
    pub fn warm_votes(&self, cx: &Context) {
        let due = self.to_vote.iter().copied().take_while(|stamp| stamp.ts <= cx.clock);
        let entries = self.warm_entries(due.take(WARMED_VOTES));
        warm_headers(&entries);
        warm_items(&entries);
        cx.ledger.locks().warm(items(&entries).map(|item| &item.key));
        let mut unseen = entries;
        unseen.retain(|entry| entry.pending.fetching.words.keys.is_none());
        warm_quotes(&unseen);
        let claims = unseen
            .iter()
            .flat_map(|entry| &entry.part)
            .flat_map(|it| it.claims().take(WARMED_ITEMS));
        cx.ledger.sealed_rows().warm(claims.map(|claim| claim.key));
    }

    /// For the statements of a tick's batches, which name each entry several times. Returns a guess for each.
    pub fn warm_said<'a>(&self, said: impl Iterator<Item = &'a Said> + Clone) -> Vec<Guess> {
        let mut guesses = Vec::with_capacity(said.clone().count());
        guesses.extend(said.map(|said| self.guess(&said.stamp)));
        let mut last_seen = [None; SEEN_ENTRIES];
        let is_new = |it: &Handle| {
            last_seen[it.slot as usize % SEEN_ENTRIES].replace(it.slot) != Some(it.slot)
        };
        let firsts = guesses.iter().filter_map(|guess| guess.0).filter(is_new);
        warm(firsts.map(|handle| touch_entry(&self[handle])));
        guesses
    }

    /// For commits that are about to be dropped. Returns a guess for each.
    pub(super) fn warm_commits(&self, cx: &Context, stamps: &[Stamp]) -> Warming<Guess> {
        let guesses = Warming::from_iter(stamps.iter().map(|stamp| self.guess(stamp)));
        let entries = Warming::from_iter(guesses.iter().filter_map(|it| Some(&self[it.0?])));
        warm(entries.iter().map(|entry| touch_commit(entry)));
        warm_locks(cx, &entries);
        guesses
    }

    /// Returns those that are in memory.
    fn warm_entries(&self, stamps: impl Iterator<Item = Stamp>) -> Warming<&Entry> {
        let handles = stamps.filter_map(|stamp| self.guess(&stamp).0);
        let entries = Warming::from_iter(handles.map(|handle| &self[handle]));
        warm(entries.iter().map(|entry| touch_entry(entry)));
        entries
    }
}

fn warm_locks(cx: &Context, entries: &[&Entry]) {
    warm_headers(entries);
    cx.ledger.locks().warm_locks(entries.iter().map(|entry| &entry.locks));
}

/// With the beginning of each part.
pub(super) fn warm_headers(entries: &[&Entry]) {
    let headers = entries.iter().flat_map(|entry| &entry.header);
    warm(headers.map(|it| {
        it.ts().0 as usize ^ it.shards().len() ^ usize::from(it.id().0.0[0] ^ it.shared().0[0])
    }));
    let parts = entries.iter().flat_map(|entry| &entry.part);
    warm(parts.map(|it| it.bytes() + it.items.len() + it.scans.len() + usize::from(it.salt[0])));
}

/// Their keys, and how they use them.
fn warm_items(entries: &[&Entry]) {
    warm(
        items(entries)
            .map(|it| it.key.as_str().bytes().last().map_or(0, usize::from) + it.access() as usize),
    );
}

/// For a vote that has to compare them with the store itself.
fn warm_quotes(entries: &[&Entry]) {
    let quotes = items(entries).filter_map(|item| item.quote.as_ref());
    warm(quotes.map(|quote| quote.bytes().next().map_or(0, usize::from)));
}
