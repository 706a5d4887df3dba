//! The lists of members' keys that passes have made or are making, so that one pass serves many pages.
//!
//! All lists have equal shares of one room, and a member has at most [`SEARCHES`] of them. So a crowd can make a listing
//! take more passes, but cannot hold one up or undo it. Shares go by the number of lists and not by what they hold,
//! which would tell of others' keys.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_protocol::{Epoch, Key, MemberId};

use super::key_list::KeyList;
use super::table_pages::SEARCHES;
use super::table_pass::{Pass, Turn};
use super::table_scan::Scan;
use crate::context::Context;

/// No share is larger. The keys beyond a list's share need another pass.
const LIST_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(super) struct KeyLists {
    /// The one that was used last comes last.
    by_member: BTreeMap<MemberId, Vec<Kept>>,
    count: usize,
}

struct Kept {
    seal: Epoch,
    prefix: Key,
    state: State,
}

enum State {
    /// Of the keys after this one.
    Making(String, Pass),
    Made(Arc<KeyList>),
}

impl KeyLists {
    /// Gives the list that a scan needs next, or a turn to the pass that will make it. If its member has too many, it
    /// drops the one that was used longest ago, sparing those of a seal and prefix that another search has in use.
    pub fn turn(
        &mut self,
        cx: &mut Context,
        scan: &Scan,
        is_in_use: impl Fn(Epoch, &Key) -> bool,
    ) -> Turn {
        let member = scan.listing().member;
        let own = self.by_member.entry(member).or_default();
        let useful = own.iter().enumerate().filter(|(_, it)| it.may_serve(scan));
        let mut kept = match useful.max_by_key(|(_, it)| matches!(it.state, State::Made(_))) {
            Some((place, _)) => own.remove(place),
            None => {
                if own.len() == SEARCHES {
                    let spare = own.iter().position(|it| !is_in_use(it.seal, &it.prefix));
                    cx.jobs.free(own.remove(spare.unwrap_or(0)));
                } else {
                    self.count += 1;
                    self.cut_to_shares(cx);
                }
                Kept::begin(scan, self.share_bytes(cx))
            }
        };
        let turn = match &mut kept.state {
            State::Making(_, pass) => pass.turn(cx),
            State::Made(list) => Turn::Listed(list.clone()),
        };
        if let Turn::Listed(list) = &turn {
            kept.state = State::Made(list.clone());
        }
        // A pass that another search began may have filled its list before it came to this one's place.
        let is_of_use = kept.may_serve(scan);
        self.by_member.entry(member).or_default().push(kept);
        if is_of_use { turn } else { self.turn(cx, scan, is_in_use) }
    }

    /// Drops those of other seals.
    pub fn keep_seals(&mut self, cx: &mut Context, is_kept: impl Fn(&Context, Epoch) -> bool) {
        // A stride may have been running at the last cut, for a pass that has had no turn since.
        self.cut_to_shares(cx);
        let mut gone = Vec::new();
        self.by_member.retain(|_, own| {
            gone.extend(own.extract_if(.., |it| !is_kept(cx, it.seal)));
            !own.is_empty()
        });
        self.count -= gone.len();
        if !gone.is_empty() {
            cx.jobs.free(gone);
        }
    }

    fn share_bytes(&self, cx: &Context) -> usize {
        (cx.policy.key_lists_bytes() / self.count.max(1)).min(LIST_BYTES)
    }

    fn cut_to_shares(&mut self, cx: &mut Context) {
        let share_bytes = self.share_bytes(cx);
        for kept in self.by_member.values_mut().flatten() {
            match &mut kept.state {
                State::Making(_, pass) => pass.cut_to(cx, share_bytes),
                State::Made(list) if list.exceeds(share_bytes) => {
                    cx.jobs.free(Arc::make_mut(list).cut_to(share_bytes));
                }
                State::Made(_) => {}
            }
        }
    }
}

impl Kept {
    fn begin(scan: &Scan, room_bytes: usize) -> Kept {
        let (listing, after) = (scan.listing(), scan.after());
        let state = State::Making(after.into(), Pass::new(listing.clone(), after, room_bytes));
        Kept { seal: listing.seal, prefix: listing.prefix.clone(), state }
    }

    fn may_serve(&self, scan: &Scan) -> bool {
        (self.seal, &self.prefix) == (scan.listing().seal, &scan.listing().prefix)
            && match &self.state {
                State::Making(after, _) => after.as_str() <= scan.after(),
                State::Made(list) => list.covers(scan.after()),
            }
    }
}
