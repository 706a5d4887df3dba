//! Checks a history against its trace, knowing only what the clients knew.
//!
//! Every anomaly is a proof: whatever cannot be inferred is left open, never guessed. So there are
//! no false alarms, and two things can hide a real one, since deciding them is NP-complete: the
//! order of blind puts that overlap in time, and a counter with many adds in flight at once.

mod accounts;
mod records;
mod run;

use crate::graph::Graph;
use crate::rules::Table;
use crate::{Anomaly, History, Outcome, Trace};
use run::{Fate, Run};

/// Everything that shows `history` not to be a strictly serializable, authorized run of `trace`.
pub fn check(trace: &Trace, history: &History) -> Vec<Anomaly> {
    let mut anomalies = Vec::new();
    let mut run = Run::join(trace, history, &mut anomalies);

    // First settle what can be settled of the unknown outcomes, since all else depends on them.
    records::trace_values_to_writers(&mut run, &mut anomalies);
    accounts::check_finals(&mut run, &mut anomalies);
    check_authority(trace, &run, &mut anomalies);

    let mut graph = Graph::default();
    for entry in run.entries.iter_mut().filter(|entry| entry.fate == Fate::Committed) {
        entry.node = Some(graph.transaction(entry.id(), entry.span()));
    }
    for key in &run.keys {
        match key.table {
            Table::Account => accounts::order(key, &run.entries, &mut graph, &mut anomalies),
            _ => records::order(key, &run.entries, &mut graph, &mut anomalies),
        }
    }
    anomalies.extend(graph.cycles());
    anomalies
}

fn check_authority(trace: &Trace, run: &Run, anomalies: &mut Vec<Anomaly>) {
    let may_be_taken = |name: &str| {
        run.key(name).is_some_and(|key| key.table == Table::WriteOnce && key.last != Some(None))
    };
    for entry in &run.entries {
        let (id, transaction) = (entry.id(), entry.transaction);
        if let (Fate::Committed, Some(rule)) = (entry.fate, transaction.broken_rule()) {
            anomalies.push(Anomaly::Unauthorized { id, rule });
        }
        let mut writes = transaction.operations().filter(|operation| operation.writes());
        if entry.outcome() == Outcome::Denied
            && transaction.is_plainly_lawful(trace)
            && !writes.any(|write| may_be_taken(write.key()))
        {
            anomalies.push(Anomaly::WronglyDenied { id });
        }
    }
}
