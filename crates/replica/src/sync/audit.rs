//! Answering auditors, without showing them a key or a value.

use std::collections::BTreeMap;

use ledgerline_protocol::lists::REPORTS;
use ledgerline_protocol::{
    Address, AuditAnswer, AuditQuery, Digest, Epoch, Hasher, MemberId, PageQuery, Refusal, Reply,
    Report, Selection, Tag, Tallies, Walk,
};

use super::Syncer;
use super::page_server::Purpose;
use crate::context::Context;
use crate::state::page_format::Cut;

const REPORT_WORK_BYTES: usize = 4 << 10;

pub(super) struct Progress {
    /// The number of our order for its page.
    order: u64,
    walk: Walk,
    /// The page that was last answered, which may be asked for again.
    number: u64,
    this: Step,
    next: Option<Step>,
}

impl Progress {
    /// Pages are cut side by side, so one that was asked for twice may be done after the next.
    fn keep_in(self, walks: &mut BTreeMap<MemberId, Progress>, member: MemberId) {
        if walks.get(&member).is_none_or(|kept| kept.order < self.order) {
            walks.insert(member, self);
        }
    }
}

#[derive(Clone)]
struct Step {
    selection: Selection,
    /// A hash of the queries that led here. Without it, an auditor could lead two replicas through
    /// different snapshots, and learn from their tallies where in the data something had changed.
    trail: Digest,
}

/// A question about a page that is being cut.
pub(super) struct Tallying {
    from: Address,
    member: MemberId,
    tag: Tag,
    walk: Walk,
    number: u64,
    at: Epoch,
    this: Step,
}

fn reports_through(cx: &Context, through: Epoch) -> Result<Vec<Report>, Refusal> {
    if through > cx.ledger.applied() {
        return Err(Refusal::NotReady);
    }
    let epochs = (1..=through.0).rev().take(REPORTS).map(Epoch);
    let reports: Vec<_> =
        epochs.map_while(|epoch| Some(cx.ledger.seal_of(epoch)?.report)).collect();
    if reports.is_empty() { Err(Refusal::NotKept) } else { Ok(reports) }
}

impl Syncer {
    pub fn on_audit(
        &mut self,
        cx: &mut Context,
        from: Address,
        tag: Tag,
        query: AuditQuery,
    ) -> Result<(), Refusal> {
        let Address::Member { member, .. } = from else { return Err(Refusal::Invalid) };
        cx.require_work_budget(from)?;
        match query {
            AuditQuery::Reports { through } => {
                let reports = reports_through(cx, through)?;
                cx.spend_work(from.party(), reports.len() * REPORT_WORK_BYTES);
                let answer = Box::new(AuditAnswer::Reports(reports));
                cx.effects.reply(from, Reply::Audit { tag, answer });
                Ok(())
            }
            AuditQuery::Page { walk, number, at } => {
                let this = self.step_of(member, walk, number).ok_or(Refusal::NotKept)?;
                let query = PageQuery { at, selection: this.selection.clone() };
                let tallying = Tallying { from, member, tag, walk, number, at, this };
                self.order_page(cx, from.party(), query, Purpose::Audit(tallying))
            }
        }
    }

    pub(super) fn tally_page(
        &mut self,
        cx: &mut Context,
        order: u64,
        tallying: Tallying,
        page: Cut,
    ) {
        let Tallying { from, member, tag, walk, number, at, this } = tallying;
        let trail = Hasher::new("audit trail").with(&(this.trail, member, walk, at)).finish();
        let next = page.rest.map(|selection| Step { selection, trail });
        Progress { order, walk, number, this, next }.keep_in(&mut self.walks, member);

        let macs = cx.mac_keys.tallies(cx.charter.end_of(at), trail, page.digest);
        let answer = Box::new(AuditAnswer::Page(Tallies { macs, more: page.more }));
        cx.effects.reply(from, Reply::Audit { tag, answer });
    }

    fn step_of(&self, member: MemberId, walk: Walk, number: u64) -> Option<Step> {
        match self.walks.get(&member).filter(|progress| progress.walk == walk) {
            Some(progress) if number == progress.number => Some(progress.this.clone()),
            Some(progress) if number == progress.number + 1 => progress.next.clone(),
            None if number == 0 => {
                let selection = match walk.history_from {
                    Some(epoch) => Selection::History { epoch, row: 0 },
                    None => Selection::Data { after: None },
                };
                Some(Step { selection, trail: Digest::default() })
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeated_page_that_is_done_late_does_not_set_a_walk_back() {
        let (mut walks, member) = (BTreeMap::new(), MemberId(0));
        let walk = Walk { nonce: Default::default(), history_from: None };
        for (order, number) in [(0, 0), (2, 1), (1, 0)] {
            let this =
                Step { selection: Selection::Data { after: None }, trail: Digest::default() };
            Progress { order, walk, number, this, next: None }.keep_in(&mut walks, member);
        }
        assert_eq!(walks[&member].number, 1);
    }
}
