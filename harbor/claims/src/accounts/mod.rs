//! What a hospital checks across its own claims, so that no care is billed twice.
//!
//! [`finding`] reads an [`account`]. What follows from its claims is decided by pure functions: [`meaning`] says which
//! claim and version an entry means, and [`overlap`] whether it bills what another claim does. [`rivals`] looks at its
//! claims to other insurers. [`later`] keeps the claims to later plans in step, by what [`ground`] decides.

pub(crate) mod account;
pub(crate) mod associated;
pub(crate) mod delivery;
pub(crate) mod finding;
pub(crate) mod ground;
pub(crate) mod later;
pub(crate) mod lists;
pub(crate) mod meaning;
pub(crate) mod numbers;
pub(crate) mod overlap;
pub(crate) mod rivals;
pub(crate) mod stored;
pub(crate) mod survey;
