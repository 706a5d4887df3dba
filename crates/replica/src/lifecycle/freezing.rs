//! Taking revocations from couriers and from other replicas, and passing them on.
//!
//! A revocation proves itself, so one replica's word is enough and no order has to be agreed. While no key is frozen
//! and a replica votes, it sends nothing.

use std::time::Duration;

use ledgerline_protocol::{
    Address, Freezes, Level, Message, Party, Refusal, ReplicaId, Reply, Request, Revocation, Tag,
    Timestamp,
};

use crate::admit::Work;
use crate::context::{Arrival, Context};

/// A start takes longer than this twice over, so it has asked several times before it votes.
const SPREAD_EVERY: Duration = Duration::from_millis(500);

/// What it costs to list one, or none, in bytes of reading.
const LISTING_WORK_BYTES: usize = 256;

#[derive(Default)]
pub(crate) struct Freezer {
    spread_at: Timestamp,
}

/// Our peers, and our seat in every other shard. Any four of one shard share two seats with any four of another.
fn neighbours(cx: &Context) -> Vec<ReplicaId> {
    let others = cx.charter.shards().filter(|shard| *shard != cx.me.shard);
    cx.me.peers().chain(others.map(|shard| shard.replica(cx.me.seat))).collect()
}

fn listing(cx: &Context, tag: Tag, revocations: Vec<Revocation>) -> Reply {
    Reply::Freezes { tag, freezes: Box::new(Freezes { revocations, viewpoint: cx.viewpoint() }) }
}

/// Keeps those that are new, up to the first forgery, and says whether there were any. One of a key that our chain
/// has yet to show us is left out, and will come again.
pub(super) fn take(cx: &mut Context, from: Party, revocations: &[Revocation]) -> bool {
    let mut is_news = false;
    for revocation in revocations {
        let member = cx.charter.member_from(cx.freezes_matter_from(), &revocation.key);
        let Some(member) = member.filter(|_| cx.charter.level() >= Level::THIRD) else { continue };
        if cx.revocations.has(member, &revocation.key) {
            continue;
        }
        if !revocation.is_genuine() {
            cx.policy.spend(from, Work::Forgery, 1, cx.now);
            break;
        }
        cx.keep_revocation(member, *revocation);
        is_news = true;
    }
    is_news
}

impl Freezer {
    /// Before any queue or budget, all of which a thief shares with the member. The transport bounds couriers.
    pub fn take_from_couriers(&mut self, cx: &mut Context, inbox: &mut Vec<Arrival>) {
        inbox.retain(|Arrival { from, content }| {
            let Some(Message::Request(Request::Freeze(revocation))) = content.other() else {
                return true;
            };
            self.hear(cx, from.party(), &[**revocation]);
            let member = cx.charter.member_from(cx.now, &revocation.key);
            let is_held = member.is_some_and(|it| cx.revocations.has(it, &revocation.key));
            let reply = listing(cx, 0, Vec::from_iter(is_held.then_some(**revocation)));
            cx.effects.reply_after_sync(*from, reply);
            false
        });
    }

    pub fn hear(&mut self, cx: &mut Context, from: Party, revocations: &[Revocation]) {
        if take(cx, from, revocations) {
            self.spread_at = cx.now;
        }
    }

    pub fn on_question(cx: &mut Context, from: Address, tag: Tag) -> Result<(), Refusal> {
        cx.require_work_budget(from)?;
        let revocations = cx.revocations_from(cx.now);
        cx.spend_work(from.party(), LISTING_WORK_BYTES * (1 + revocations.len()));
        cx.effects.reply(from, listing(cx, tag, revocations));
        Ok(())
    }

    /// Tells what we hold. While we abstain, as after a start or an outage, it also asks what we have missed.
    /// The heartbeat wakes us often enough.
    pub fn spread(&mut self, cx: &mut Context) {
        if cx.now < self.spread_at || cx.charter.level_at(cx.now) < Level::THIRD {
            return;
        }
        self.spread_at = cx.now + SPREAD_EVERY;
        let revocations = cx.revocations_from(cx.freezes_matter_from());
        let telling = (!revocations.is_empty()).then(|| listing(cx, 0, revocations).into());
        let asking = cx.abstains_for_long(cx.clock).then(|| Request::Freezes { tag: 0 }.into());
        for message in telling.iter().chain(&asking) {
            for neighbour in neighbours(cx) {
                cx.effects.send(neighbour.into(), Message::clone(message));
            }
        }
    }
}
