//! Clients that leave a transaction prepared everywhere, for others to clear away.

use ledgerline_protocol::Timestamp;

use super::script::{Next, Ploy, Script};

pub fn early(script: &mut Script) {
    script.prepare(|_| true);
}

/// Stays until the outcome is final, so that it alone may know it.
pub struct Late;

impl Late {
    pub fn open(script: &mut Script) -> Late {
        script.prepare(|_| true);
        Late
    }
}

impl Ploy for Late {
    fn go_on(&mut self, script: &mut Script, _now: Timestamp) -> Next {
        if script.outcome().is_some() { Next::Vanish } else { Next::AwaitReplies }
    }
}
