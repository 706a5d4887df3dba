//! Finding and keeping the evidence that convicts a liar: two signed statements that conflict.

use std::ops::ControlFlow;

use ledgerline_protocol::{Contradiction, Header, Justification, Signature, Signed, VoteKind};

use crate::context::Context;
use crate::io::Event;
use crate::state::schema;

/// If both decisions are justified, someone may have voted for both.
pub(super) fn compare(
    cx: &mut Context,
    header: &Header,
    first: &Justification,
    second: &Justification,
) {
    if first.decision() == second.decision() {
        return;
    }
    let votes = |justification: &Justification| -> Vec<_> {
        let sign = |(kind, signature): (VoteKind, &Signature)| Signed {
            statement: kind.statement(header.stamp()),
            signature: signature.clone(),
        };
        let signed = justification.votes(header).into_iter().flat_map(|(shard, votes)| {
            votes.kinds(justification.decision()).map(move |vote| (shard, sign(vote)))
        });
        signed.collect()
    };
    let (firsts, seconds) = (votes(first), votes(second));
    for (shard, first) in &firsts {
        for (_, second) in seconds.iter().filter(|(other, _)| other == shard) {
            if let Some(contradiction) = Contradiction::between(*shard, first, second) {
                keep(cx, contradiction);
            }
        }
    }
}

/// Keeps one contradiction for each liar, which is enough to convict it.
pub(crate) fn keep(cx: &mut Context, contradiction: Contradiction) {
    let row = schema::contradiction(contradiction.accused());
    let stands = |it: &Contradiction| it.stands(&cx.charter, cx.now);
    if !cx.ledger.get(None, &row).is_some_and(|kept| stands(&kept))
        && stands(&contradiction)
        && contradiction.verify(&mut cx.verifier).is_ok()
    {
        cx.events.note(Event::ContradictionKept);
        cx.ledger.write(vec![schema::put(row, &contradiction)]);
        cx.ledger.flush();
    }
}

pub(crate) fn kept(cx: &Context) -> Vec<Contradiction> {
    let (from, before) =
        (schema::start(schema::CONTRADICTIONS), schema::end(schema::CONTRADICTIONS));
    let mut contradictions = Vec::new();
    cx.ledger.store().scan(None, &from, &before, &mut |_, row| {
        contradictions.extend(cx.ledger.parse::<Contradiction>(row));
        ControlFlow::Continue(())
    });
    contradictions
}
