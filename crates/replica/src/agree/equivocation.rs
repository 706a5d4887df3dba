//! Finding and keeping the evidence that convicts a liar: two signed statements that conflict.

use std::ops::ControlFlow;

use ledgerline_protocol::{Contradiction, Party, PublicKey, Seat, Signed, Statement};

use crate::context::Context;
use crate::io::Event;
use crate::state::schema;
use crate::table::Entry;

/// A contradiction, and the key that it was verified under.
type Row = (Contradiction, Option<PublicKey>);

/// Keeps the evidence if a replica has both acked a round and given it up, in one start.
pub(super) fn compare(cx: &mut Context, entry: &Entry, seat: Seat) {
    let (stamp, talk) = (entry.stamp, &entry.talk);
    if let (Some(ack), Some(vote)) = (talk.acks.get(seat), talk.votes.get(seat))
        && vote.round.checked_sub(1) == Some(ack.round)
    {
        let statement = Statement::Ack { stamp, round: ack.round };
        let first = Signed { statement, signature: ack.proof.signature() };
        let statement = Statement::Vote { stamp, round: vote.round };
        let second = Signed { statement, signature: vote.proof.signature() };
        if let Some(contradiction) = Contradiction::between(cx.me.shard, &first, &second) {
            keep(cx, contradiction);
        }
    }
}

/// Keeps one contradiction for each liar, which is enough to convict it.
pub(crate) fn keep(cx: &mut Context, contradiction: Contradiction) {
    // No one votes on a later time, and it may turn out to be a successor's, which voids the evidence.
    let is_current =
        contradiction.first.statement.time(&cx.charter) <= cx.clock + cx.charter.timing().horizon();
    let place = schema::contradiction(contradiction.accused());
    if is_current
        && !rows(cx)
            .iter()
            .any(|row| row.0.accused() == contradiction.accused() && convicts(cx, row))
        && contradiction.stands(&cx.charter, cx.now)
        && contradiction.verify(&mut cx.verifier).is_ok()
    {
        cx.events.note(Event::ContradictionKept);
        let key = key_in_seat(cx, &contradiction);
        cx.ledger.write(vec![schema::put(place, &(contradiction, key))]);
        cx.ledger.flush();
        cx.contradictions.take();
    }
}

fn key_in_seat(cx: &Context, contradiction: &Contradiction) -> Option<PublicKey> {
    cx.charter.at(cx.now).key_of(Party::Replica(contradiction.accused()))
}

/// Whether it is against the key that has the seat now, and still verifies however the chain has grown.
fn convicts(cx: &Context, (contradiction, key): &Row) -> bool {
    *key == key_in_seat(cx, contradiction) && contradiction.stands(&cx.charter, cx.now)
}

/// The evidence against the replicas that have their seats now.
pub(crate) fn kept(cx: &Context) -> Vec<Contradiction> {
    rows(cx)
        .iter()
        .filter(|row| convicts(cx, row))
        .map(|(contradiction, _)| contradiction.clone())
        .collect()
}

/// A liar contradicts itself all the time, so the store is asked only after a change.
fn rows(cx: &Context) -> &[Row] {
    cx.contradictions.get_or_init(|| {
        let (space, mut rows) = (schema::CONTRADICTIONS, Vec::new());
        cx.ledger.store().scan(None, &schema::start(space), &schema::end(space), &mut |_, row| {
            rows.extend(cx.ledger.parse::<Row>(row));
            ControlFlow::Continue(())
        });
        rows
    })
}
