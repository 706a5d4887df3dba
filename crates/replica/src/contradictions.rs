//! Finding and keeping the evidence that convicts a liar: two signed statements that conflict.

use std::ops::ControlFlow;

use ledgerline_protocol::{Contradiction, Header, Justification, Signed, Statement};

use crate::{Event, Replica, Store, rows};

impl<S: Store> Replica<S> {
    /// If both decisions are justified, someone may have voted for both.
    pub(crate) fn look_for_equivocation(&mut self, header: &Header, second: &Justification) {
        let first = self.find_or_add(header).pending.justification.as_ref();
        let Some(first) = first.filter(|first| first.decision() != second.decision()) else {
            return;
        };
        let votes = |justification: &Justification| -> Vec<_> {
            let statement =
                Statement::Vote { stamp: header.stamp(), decision: justification.decision() };
            let certificates = justification.certificates(header).into_iter();
            let signatures = certificates.flat_map(|(shard, certificate)| {
                certificate.signatures().map(move |signature| (shard, signature.clone()))
            });
            signatures.map(|(shard, signature)| (shard, Signed { statement, signature })).collect()
        };
        let (firsts, seconds) = (votes(first), votes(second));
        for (shard, first) in &firsts {
            for (_, second) in seconds.iter().filter(|(other, _)| other == shard) {
                if let Some(contradiction) = Contradiction::between(*shard, first, second) {
                    self.keep_contradiction(contradiction);
                }
            }
        }
    }

    /// Keeps one contradiction for each liar, which is enough to convict it.
    pub(crate) fn keep_contradiction(&mut self, contradiction: Contradiction) {
        let row = rows::contradiction(contradiction.accused());
        let stands = |it: &Contradiction| it.stands(&self.charter, self.now);
        if !self.ledger.get(None, &row).is_some_and(|kept| stands(&kept))
            && stands(&contradiction)
            && contradiction.verify(&mut self.verifier).is_ok()
        {
            self.events.note(Event::ContradictionKept);
            self.ledger.write(vec![rows::put(row, &contradiction)]);
            self.ledger.store.flush();
        }
    }

    pub(crate) fn contradictions(&self) -> Vec<Contradiction> {
        let (from, before) = (rows::start(rows::CONTRADICTIONS), rows::end(rows::CONTRADICTIONS));
        let mut contradictions = Vec::new();
        self.ledger.store.scan(None, &from, &before, &mut |_, row| {
            contradictions.extend(self.ledger.parse::<Contradiction>(row));
            ControlFlow::Continue(())
        });
        contradictions
    }
}
