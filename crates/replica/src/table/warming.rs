//! [Warming](warm) the entries and the keys that a batch is about to use.

use ledgerline_protocol::{Item, Stamp};

use super::{Entry, Handle, Table};
use crate::context::{Content, Context};
use crate::state::{Claims, Warming, warm};

/// So many transactions fit in a processor's cache, with room to spare.
pub(super) const WARMED_AT_ONCE: usize = 64;

/// No quota has paid for warming, so it takes only so many of a part's keys, and of the parts that wait for a vote.
const WARMED_ITEMS: usize = 16;
const WARMED_VOTES: usize = 256;
const WARMED_KEYS: usize = WARMED_ITEMS * WARMED_VOTES;

/// Of fields that lie all over it.
fn touch_entry(entry: &Entry) -> usize {
    let Entry { stamp, talk, pending, askers, proofs, lock, charge, .. } = entry;
    let heard = talk.votes.in_first_round()
        + talk.acks.in_first_round()
        + talk.reasons.len()
        + talk.wakes_at.iter().len();
    let kept = pending.validity.iter().len()
        + pending.awaited_writer.iter().len()
        + pending.answered.len();
    let rest = proofs.iter().len() + askers.iter().count() + *lock as usize + charge.bytes;
    (heard + kept + rest) ^ (stamp.ts.0 ^ talk.sent_at.0) as usize
}

fn items<'a>(entries: &[&'a Entry]) -> impl Iterator<Item = &'a Item> {
    let parts = entries.iter().flat_map(|entry| &entry.part);
    parts.flat_map(|part| part.items.iter().take(WARMED_ITEMS))
}

impl Table {
    /// For reads, parts and outcomes.
    pub fn warm_for<'a>(&self, cx: &Context, messages: impl Iterator<Item = &'a Content> + Clone) {
        cx.ledger.locks().warm(messages.clone().filter_map(Content::key_read));
        cx.ledger.sealed_rows().warm(messages.clone().filter_map(Content::key_read));
        self.warm_with_locks(cx, messages.filter_map(Content::subject));
    }

    /// For the votes that are due.
    pub fn warm_votes(&self, cx: &Context) {
        let due = self.to_vote.iter().copied().take_while(|stamp| stamp.ts <= cx.clock);
        let entries = self.warm_entries(due.take(WARMED_VOTES));
        warm_headers(&entries);
        warm_items(&entries);
        let described = entries.iter().flat_map(|entry| &entry.pending.descriptor);
        warm(described.clone().map(|it| it.uses().len()));
        let digests = described.flat_map(|it| it.keys()).take(WARMED_KEYS);
        cx.ledger.locks().warm_digests(&Warming::from_iter(digests));
        let unseen = entries.iter().filter(|entry| entry.pending.fetching.words.keys.is_none());
        let claims =
            unseen.flat_map(|entry| &entry.part).flat_map(|it| it.claims().take(WARMED_ITEMS));
        cx.ledger.sealed_rows().warm(claims.map(|claim| claim.key));
    }

    /// For hearing of these.
    pub fn warm_words(&self, handles: impl Iterator<Item = Handle>) {
        let touch = |it: &Entry| {
            let talk = &it.talk;
            talk.votes.in_first_round()
                + talk.acks.in_first_round()
                + talk.wakes_at.iter().len()
                + it.rounds().next() as usize
        };
        warm(handles.map(|handle| touch(&self[handle])));
    }

    /// Returns those that are in memory.
    fn warm_entries(&self, stamps: impl Iterator<Item = Stamp>) -> Warming<&Entry> {
        let entries = Warming::from_iter(stamps.filter_map(|stamp| self.entries.guess(&stamp)));
        warm(entries.iter().map(|entry| touch_entry(entry)));
        entries
    }

    pub(super) fn warm_with_locks(
        &self,
        cx: &Context,
        stamps: impl Iterator<Item = Stamp>,
    ) -> Warming<&Entry> {
        let entries = self.warm_entries(stamps);
        warm_headers(&entries);
        cx.ledger.locks().warm_locks(entries.iter().map(|entry| &entry.locks));
        entries
    }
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

fn warm_items(entries: &[&Entry]) {
    warm(
        items(entries)
            .map(|it| it.key.as_str().bytes().last().map_or(0, usize::from) + it.access() as usize),
    );
}
