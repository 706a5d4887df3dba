//! The lists of one member's keys that passes have made or are making, so that one pass serves many pages.

use std::sync::Arc;

use ledgerline_protocol::{Epoch, Key};

use super::table_pages::SEARCHES;
use super::table_pass::{KeyList, Pass, Turn};
use super::table_scan::Scan;
use crate::context::Context;

/// There are as many as a member may have searches. The one that was used last comes last.
#[derive(Default)]
pub(super) struct KeyLists(Vec<Kept>);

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
    /// Gives the list that a scan needs next, or a turn to the pass that will make it. To make room it drops the one
    /// that was used longest ago, sparing those of a seal and prefix that another search has in use.
    pub fn turn(
        &mut self,
        cx: &mut Context,
        scan: &Scan,
        is_in_use: impl Fn(Epoch, &Key) -> bool,
    ) -> Turn {
        let useful = self.0.iter().enumerate().filter(|(_, it)| it.may_serve(scan));
        let best = useful.max_by_key(|(_, it)| matches!(it.state, State::Made(_)));
        let mut kept = match best {
            Some((place, _)) => self.0.remove(place),
            None => Kept::begin(scan),
        };
        if self.0.len() == SEARCHES {
            let spare = self.0.iter().position(|it| !is_in_use(it.seal, &it.prefix));
            cx.jobs.free(self.0.remove(spare.unwrap_or(0)));
        }
        let turn = match &mut kept.state {
            State::Making(_, pass) => pass.turn(cx),
            State::Made(list) => Turn::Listed(list.clone()),
        };
        if let Turn::Listed(list) = &turn {
            kept.state = State::Made(list.clone());
        }
        // A pass that another search began may have filled its list before it came to this one's place.
        let is_of_use = kept.may_serve(scan);
        self.0.push(kept);
        if is_of_use { turn } else { self.turn(cx, scan, is_in_use) }
    }

    /// Drops those of other seals, and says whether any is left.
    pub fn keep_seals(
        &mut self,
        cx: &mut Context,
        is_kept: impl Fn(&Context, Epoch) -> bool,
    ) -> bool {
        let gone = Vec::from_iter(self.0.extract_if(.., |it| !is_kept(cx, it.seal)));
        if !gone.is_empty() {
            cx.jobs.free(gone);
        }
        !self.0.is_empty()
    }
}

impl Kept {
    fn begin(scan: &Scan) -> Kept {
        let (listing, after) = (scan.listing(), scan.after());
        let state = State::Making(after.into(), Pass::new(listing.clone(), after));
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
