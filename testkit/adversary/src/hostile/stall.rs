//! Clients that leave a transaction prepared everywhere, for others to clear away.

use ledgerline_protocol::{Decision, Timestamp};

use super::plot::{Next, Plot, Ploy};

pub fn early(plot: &mut Plot) {
    plot.prepare(|_| true);
}

/// Makes the outcome final, so that whoever finishes the transaction must reach the same one.
pub struct Late;

impl Late {
    pub fn open(plot: &mut Plot) -> Late {
        plot.prepare(|_| true);
        Late
    }
}

impl Ploy for Late {
    fn go_on(&mut self, plot: &mut Plot, _now: Timestamp) -> Next {
        if plot.evidence().is_none() {
            let Some(justification) = plot.any_justification(Decision::Commit) else {
                return Next::AwaitReplies;
            };
            plot.log(&justification, |_| true);
        }
        Next::Vanish
    }
}
