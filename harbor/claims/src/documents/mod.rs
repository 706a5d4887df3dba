//! What a claim and its 837 or FHIR Claim say, and who owes what by a ruling on it.

pub(crate) mod dating;
pub(crate) mod fhir;
pub(crate) mod pricing;
pub(crate) mod shown;
pub(crate) mod unknown;
pub(crate) mod x12;
