//! Sealed data is the same on every honest replica. So it can be copied from peers, a page at a time,
//! and compared with theirs: by the scrub, for an auditor, or between two backups.

mod audit;
mod backup_check;
mod catch_up;
mod history_ahead;
mod history_cursor;
mod key_ranges;
mod page_server;
mod rehearsal;
mod salvage;
mod scrub;
mod shared_commits;
mod sources;
mod sweep;
mod tails;
mod wanted;

use std::collections::BTreeMap;

use ledgerline_protocol::{Digest, MemberId, Page, ReplicaId, Tag};

use crate::context::Context;
pub use backup_check::{Checked, Commits, Compared, Flaw, Revocations, SealedCopy};
pub use salvage::Salvage;
pub(crate) use shared_commits::on_want_commits;
pub use tails::{Tail, Tails};

pub(crate) struct Syncer {
    catch_up: catch_up::CatchUp,
    scrub: scrub::Scrub,
    sweep: sweep::Sweep,
    /// Where each auditor's walk has got to.
    walks: BTreeMap<MemberId, audit::Progress>,
    orders: page_server::Orders,
    next_tag: Tag,
}

impl Syncer {
    pub fn new(seed: u64) -> Syncer {
        let (catch_up, scrub, sweep, walks, orders) = Default::default();
        Syncer { catch_up, scrub, sweep, walks, orders, next_tag: seed }
    }

    /// A peer's answer about a page. It has no digest if the peer does not have the page.
    pub fn on_page(
        &mut self,
        cx: &mut Context,
        peer: ReplicaId,
        tag: Tag,
        digest: Option<Digest>,
        page: Option<Page>,
    ) {
        self.on_scrub_answer(cx, peer, tag, digest);
        self.on_copied_page(cx, peer, tag, digest, page);
    }

    /// A tag for a page. They start at random, so that an answer to an earlier start is not mistaken.
    fn fresh_tag(&mut self) -> Tag {
        self.next_tag = self.next_tag.wrapping_add(1);
        self.next_tag
    }
}
