//! What an insurer sets up before any claim.
//!
//! These read nothing, so one transaction can load hundreds of them in a single round of voting.

use ledgerline_client::Transaction;

use crate::{ContractId, Coverage, CoverageId, Deductible, FeeSchedule, Record};

/// Starts, renews or ends a patient's plan. Both records go to the same shard.
pub fn enrol(
    transaction: &Transaction,
    id: &CoverageId,
    coverage: &Coverage,
    deductible: &Deductible,
) {
    transaction.put(id.coverage_key(), coverage.to_value());
    transaction.put(id.deductible_key(), deductible.to_value());
}

/// Sets the fees of a contract.
pub fn agree(transaction: &Transaction, id: &ContractId, schedule: &FeeSchedule) {
    transaction.put(id.key(), schedule.to_value());
}
