//! Clients that leave a transaction prepared everywhere, for others to clear away.

use ledgerline_protocol::{Decision, Timestamp};

use super::script::{Next, Ploy, Script};

pub fn early(script: &mut Script) {
    script.prepare(|_| true);
}

/// Makes the outcome final, so that whoever finishes the transaction must reach the same one.
pub struct Late;

impl Late {
    pub fn open(script: &mut Script) -> Late {
        script.prepare(|_| true);
        Late
    }
}

impl Ploy for Late {
    fn go_on(&mut self, script: &mut Script, _now: Timestamp) -> Next {
        if script.evidence().is_none() {
            let Some(justification) = script.any_justification(Decision::Commit) else {
                return Next::AwaitReplies;
            };
            script.log(&justification, |_| true);
        }
        Next::Vanish
    }
}
