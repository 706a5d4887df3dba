//! X12 version 5010: 837 professional and institutional claims in, and 999 acknowledgements and 835
//! remittances out. It knows nothing of the ledger, and does no I/O.
//!
//! A file is read in three steps, and a fault stops no more than it has to:
//!
//! | step | makes | a fault rejects |
//! |---|---|---|
//! | `segment` | segments, by each interchange's own delimiters | the file, only if it is not X12 at all |
//! | `envelope` | [`Interchange`]s of [`Group`]s of [`Set`]s | the set or the group whose envelope is wrong |
//! | `hierarchy`, `claim` | a [`Claim`] or a [`Fault`] for each `CLM` | that claim |
//!
//! It checks what bears on who is billed, for whom and for how much. `inventory` lists what else a claim may hold.

mod acknowledgement;
mod claim;
mod envelope;
mod extent;
mod fault;
mod figures;
mod hierarchy;
mod inventory;
mod other_plans;
mod posted;
mod remainder;
mod remarks;
mod remittance;
mod ruling;
mod segment;
mod stay;
mod values;
mod writer;

pub use acknowledgement::acknowledge;
pub use claim::{ACCOUNT_CHARACTERS, Claim, Found, Frequency, Party, Postal, Service};
pub use envelope::{Group, Interchange, Set, read};
pub use extent::{Charge, Extent, Room, of_span};
pub use fault::{Fault, NotX12};
pub use figures::{Figures, Kind, PLACES, Report, bundles};
pub use other_plans::{EarlierPlan, EarlierPlans};
pub use posted::{NotPosted, Posted};
pub use remainder::{Remainder, Stated};
pub use remarks::{CONDITION_CODES, Codes, Effect, Findings, Remark, VALUE_CODES};
pub use remittance::{Adjustment, Advice, Advised, Decision, Paid, Remittance, written_account};
use segment::Segment;
pub use stay::share_a_night;
pub use writer::{Address, is_plain};
