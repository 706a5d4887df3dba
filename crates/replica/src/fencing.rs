//! What a replica may sign, and the fence behind which it may not. Section 7 of the protocol.

use ledgerline_protocol::{Statement, Timestamp};

use crate::replica::Stage;
use crate::{Replica, Store};

impl<S: Store> Replica<S> {
    /// The rule that every statement passes on its way out, whatever produced it.
    pub(crate) fn may_sign(&self, statement: &Statement) -> bool {
        let earliest_time = statement.time(&self.charter);
        match statement {
            Statement::Position(_) => return true,
            _ if !self.amending.speaks_for(earliest_time) => return false,
            // It repeats what a seal says, whatever we may have forgotten.
            Statement::Report(report) if self.is_proved_by_a_seal(*report) => {
                return self.lease.holds(self.now);
            }
            _ => {}
        }
        matches!(self.stage, Stage::Running)
            && self.lease.holds(self.now)
            && !self.is_silenced(earliest_time)
            && earliest_time <= self.clock.max(self.charter.end_of(self.standing().closed))
    }

    /// Whether we may have lost votes about `time`. A fence at the start of our tenure is only for
    /// our predecessor's, and that moment is the first that is ours.
    pub(crate) fn is_fenced(&self, time: Timestamp) -> bool {
        let fence = self.standing().fence;
        time < fence || (time == fence && fence != self.amending.seated_at())
    }

    /// Whether our fence keeps us silent about `time`. Reports stay behind it, waived or not.
    pub(crate) fn is_silenced(&self, time: Timestamp) -> bool {
        // A waiver is for a loss that was known when it was given, and a later one voids it.
        let is_waived = self.standing().fence < self.waived_before
            && time < self.charter.end_of(self.standing().closed);
        self.is_fenced(time) && !is_waived
    }
}
