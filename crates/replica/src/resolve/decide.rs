//! Checking what an author or a finisher shows us: the other shards' verdicts, or the outcome.

use ledgerline_protocol::{Address, Decision, Evidence, Header, Relayed, Reply, Shown};

use super::Resolver;
use crate::admit::{Ending, Work};
use crate::context::Context;
use crate::io::Event;
use crate::safety::finality::Decided;
use crate::table::{Entry, Table};

/// Whether evidence about this transaction would be worth checking. While we are not listening,
/// catching up brings the news more cheaply, except about what we already know of.
pub(crate) fn wants_outcome(cx: &Context, table: &Table, header: &Header) -> bool {
    cx.may_learn_of(header)
        && table.get(header.stamp()).map_or_else(|| cx.is_listening(), |it| it.outcome().is_none())
}

/// Whether we would keep evidence for this `claim`. Another shard shows any number of made-up
/// transactions aborted, at no cost here. One that can no longer be held here is not worth
/// remembering, and any other is paid for.
fn keeps(
    cx: &mut Context,
    table: &mut Table,
    from: Address,
    header: &Header,
    claim: Decision,
) -> bool {
    match table.load(cx, header.stamp()) {
        Some(handle) => table[handle].outcome().is_none(),
        None if claim == Decision::Commit => true,
        None => {
            cx.epoch_of(header.stamp()) > cx.closed()
                && cx.policy.spend_one(from.party(), Work::Unknown, cx.now)
        }
    }
}

/// Whether `evidence` has only yes verdicts that we have seen. Good signatures could otherwise be shown
/// again and again, for as long as our own shard has no verdict.
fn is_old_news(entry: &Entry, evidence: &Evidence) -> bool {
    let Evidence::Verdicts(verdicts) = evidence else { return false };
    evidence.claim() == Decision::Commit
        && verdicts.iter().all(|(shard, _)| entry.pending.approvals.contains(*shard))
}

impl Resolver {
    pub fn on_decide(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        from: Address,
        header: &Header,
        evidence: &Evidence,
    ) {
        if !wants_outcome(cx, table, header)
            || !keeps(cx, table, from, header, evidence.claim())
            || table.get(header.stamp()).is_some_and(|entry| is_old_news(entry, evidence))
        {
            return;
        }
        match evidence.verify_from(from.party(), header, &mut cx.verifier) {
            Ok(shown) => self.on_shown(cx, table, from, header, shown),
            // It costs as much as a forgery, even if each signature in it is good.
            Err(_) => cx.policy.spend(from.party(), Work::Forgery, 1, cx.now),
        }
    }

    pub fn on_decide_relayed(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        from: Address,
        header: &Header,
        verdicts: &[Relayed],
        screened: Option<Shown>,
    ) {
        if !wants_outcome(cx, table, header) {
            return;
        }
        match screened.map_or_else(|| Relayed::verify(verdicts, header, &cx.mac_keys), Ok) {
            Ok(shown) => {
                let claim = shown.outcome().map_or(Decision::Commit, |it| it.decision());
                if keeps(cx, table, from, header, claim) {
                    self.on_shown(cx, table, from, header, shown);
                }
            }
            Err(signers) => {
                cx.events.note(Event::MacsGarbled);
                cx.effects.reply(from, Reply::Garbled { id: header.id(), signers });
            }
        }
    }

    fn on_shown(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        from: Address,
        header: &Header,
        shown: Shown,
    ) {
        let is_member = matches!(from, Address::Member { .. });
        let ending = if is_member { Ending::ByItself } else { Ending::ByFinisher };
        match shown {
            Shown::Outcome(outcome) => {
                let outcome = Decided::by_evidence(header.stamp(), outcome);
                self.learn_as(cx, table, header, outcome, ending);
            }
            // A list of no verdicts takes nothing to make up.
            Shown::Approvals(approvals) if approvals.shards().next().is_none() => {}
            Shown::Approvals(approvals) => {
                let handle = table.load_or_add(cx, header);
                let pending = &mut table[handle].pending;
                pending.approvals.join(&approvals);
                pending.note_ending(ending);
                self.advance(cx, table, handle);
            }
        }
    }
}
