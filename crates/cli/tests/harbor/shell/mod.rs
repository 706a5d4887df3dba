//! Harbor's commands, as a script would run them.

mod days;
mod failures;
mod runs;
mod x12;

use ledgerline_cluster::Plan;

use crate::common::shell::Desk;
use crate::exchange::{consenting, harbor_plan, with_account};

/// Its clerk gives each claim an account, and consents to a ruling that is held only for repeating a service.
fn desk(plan: &Plan) -> Desk {
    Desk { split: with_account, attend: |words, run| consenting(words, run), ..Desk::new(plan) }
}

fn desk_with_liars() -> Desk {
    desk(&harbor_plan(2, 8).with_liars(|_| "forge".into()))
}
