//! Finding what we lack of the entries that a peer has listed, without bringing back any that are spilled.

use std::collections::BTreeMap;
use std::ops::Range;

use ledgerline_protocol::{Decision, Holding, Lack, Listed, Reached, Stamp, Timestamp};

use super::giving;
use crate::context::Context;
use crate::table::{Outline, Table};

/// The entries that are read ahead at once, when one may be spilled.
const READ_AHEAD: usize = 512;

/// What we have of an entry.
#[derive(Clone, Copy)]
struct Ours {
    needs_no_part: bool,
    reached: Reached,
    /// Whether we have the part, and grounds on which our shard can only say yes.
    will_commit: bool,
}

impl Ours {
    const NOTHING: Ours =
        Ours { needs_no_part: false, reached: Reached::Nothing, will_commit: false };

    fn of(entry: Outline) -> Ours {
        let listed = giving::listed(entry);
        let certified = entry.certified.map(Decision::of_round);
        let decision = entry.outcome.or(entry.verdict).or(certified);
        Ours {
            will_commit: entry.has_part && decision == Some(Decision::Commit),
            needs_no_part: listed.is_some_and(|it| it.holding != Holding::Nothing)
                || entry.outcome == Some(Decision::Abort),
            reached: listed.map_or(Reached::Nothing, |it| it.reached),
        }
    }

    fn lack(self, Listed { stamp, holding, reached }: Listed) -> Option<Lack> {
        let part = holding != Holding::Nothing && !self.needs_no_part;
        let quorum = reached > self.reached;
        (part || quorum).then_some(Lack { stamp, part, quorum })
    }
}

/// One pass over a list, within a tick. Honest lists are in serial order, and the spill is read that way too.
#[derive(Default)]
pub(super) struct Comparison {
    read: Range<Stamp>,
    entries: BTreeMap<Stamp, Ours>,
    /// How often it has gone to the store.
    pub reads: usize,
}

impl Comparison {
    pub fn lack(&mut self, cx: &Context, table: &Table, listed: Listed) -> Option<Lack> {
        self.ours(cx, table, listed.stamp)?.lack(listed)
    }

    /// Whether a transaction that has committed elsewhere has or will here.
    pub fn will_commit(&mut self, cx: &Context, table: &Table, stamp: Stamp) -> bool {
        self.ours(cx, table, stamp).is_none_or(|it| it.will_commit)
    }

    /// `None` if a seal covers it.
    fn ours(&mut self, cx: &Context, table: &Table, stamp: Stamp) -> Option<Ours> {
        if cx.epoch_of(stamp) <= cx.sealed() {
            return None;
        }
        let ours = match table.may_be_spilled(cx, stamp) {
            true => self.spilled(cx, table, stamp),
            false => table.get(stamp).map(Outline::of).map(Ours::of),
        };
        Some(ours.unwrap_or(Ours::NOTHING))
    }

    fn spilled(&mut self, cx: &Context, table: &Table, stamp: Stamp) -> Option<Ours> {
        if !self.read.contains(&stamp) {
            let end = Stamp { ts: Timestamp::NEVER, ..stamp };
            let (outlines, next) = table.outlines(cx, stamp..end, READ_AHEAD);
            self.entries = outlines.into_iter().map(|it| (it.stamp, Ours::of(it))).collect();
            (self.read, self.reads) = (stamp..next.unwrap_or(end), self.reads + 1);
        }
        self.entries.get(&stamp).copied()
    }
}
