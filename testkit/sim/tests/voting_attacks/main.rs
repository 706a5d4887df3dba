//! Attacks on reading and voting, numbered as in `testkit/sim/attacks.md`, each run against the state
//! machines that ship. A row of `planted/` removes each defence, and names the test that notices.

mod at_level_3;
mod backlogs;
mod budgets;
mod busy_counters;
mod cheating;
mod crowds;
mod desertion;
mod distant_calls;
mod false_bills;
mod hostile_payers;
mod hot_keys;
mod inquiries;
mod longest_stalls;
mod missing_parts;
mod much_read;
mod out_of_step;
mod outcomes;
mod overdrawing;
mod own_keys;
mod priority;
mod prying;
mod readers;
mod replaying;
mod reserving;
mod script;
mod sealed_reads;
mod stopping_others;
mod turns;
mod work;
mod wrong_answers;

use ledgerline_sim::Setup;
use script::one_shard;

/// What the scripts on busy keys start from. They run once more [`at_level_3`].
fn setup() -> Setup {
    Setup::default()
}
