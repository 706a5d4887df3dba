//! The member's commands, as a script would run them. The guide's examples cover the plain cases.

mod bulk;
mod explaining;
mod failures;
mod interruptions;
mod keeping;
mod leaps;
mod older_charter;
mod reading;
mod tables;
mod time;
mod typing;

use crate::common::shell::{Desk, Running};
