//! What an insurer sets up before any claim.
//!
//! It reads nothing, so one transaction can load hundreds of plans in a single round of voting.

use ledgerline_client::Transaction;

use crate::{Coverage, CoverageId, Deductible, Record};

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
