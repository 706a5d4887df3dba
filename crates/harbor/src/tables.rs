//! Harbor's tables. These rules are all that stands between members: every replica enforces them,
//! and nothing else in this crate binds a member that does not want to be bound.

use ledgerline_client::{Kind, TableTerms};

pub const INSURER: &str = "insurer";
pub const HOSPITAL: &str = "hospital";

/// How every status begins that a hospital may create.
pub(crate) const SUBMITTED: &str = "submitted:";

// Members choose their own keys, so a grant to `{payer}` alone would go to any hospital that wrote
// its own name there. Each grant asks for the role as well.
const PAYER: &str = "insurer {payer}";
const PROVIDER: &str = "hospital {provider}";

/// The tables that a charter needs for Harbor to run on it.
pub fn tables() -> Vec<TableTerms> {
    vec![
        // Checking eligibility is open to all members. Coverage says nothing about treatment.
        patient_table("coverage", "{payer}", Kind::Record)
            .read_by(&[HOSPITAL, INSURER])
            .written_by(&[PAYER]),
        patient_table("deductible", "{payer}", Kind::Record).read_by(&[PAYER]).written_by(&[PAYER]),
        claim_table("claim", Kind::WriteOnce).written_by(&[PROVIDER]),
        claim_table("status", Kind::Record)
            .written_by(&[PAYER])
            .created_by(&[PROVIDER])
            .created_as(SUBMITTED),
        claim_table("response", Kind::WriteOnce).written_by(&[PAYER]),
        // A claim has exactly one key here, which can be written once: it cannot be paid twice.
        claim_table("payment", Kind::WriteOnce).written_by(&[PAYER]),
        // The link is all that a secondary insurer sees of a claim.
        patient_table("link", "{secondary}/{provider}/{payer}/{id}", Kind::WriteOnce)
            .read_by(&[PROVIDER, PAYER, "insurer {secondary}"])
            .written_by(&[PAYER]),
        TableTerms::new("contract/{payer}/{provider}", Kind::Record, &["payer", "provider"])
            .read_by(&[PROVIDER, PAYER])
            .written_by(&[PAYER]),
        TableTerms::new("account/{member}", Kind::ZeroSum, &["member"])
            .read_by(&["{member}"])
            .written_by(&["insurer {member}"]),
    ]
}

/// All of a patient's records sit in one shard of the patient's region.
fn patient_table(name: &str, rest: &str, kind: Kind) -> TableTerms {
    TableTerms::new(&format!("{name}/{{region}}/{{patient}}/{rest}"), kind, &["patient"])
        .in_region("region")
}

/// One record for each claim, which only the two parties to it can read.
fn claim_table(name: &str, kind: Kind) -> TableTerms {
    patient_table(name, "{provider}/{payer}/{id}", kind).read_by(&[PROVIDER, PAYER])
}
