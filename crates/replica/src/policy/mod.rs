//! What holds a hostile party back. It can refuse, delay or have us vote abort, and nothing else, so
//! only promise 4 rests on it.

mod conduct;
mod latency;
mod quarantine;
pub(crate) mod quota;

use ledgerline_protocol::Timestamp;

pub(crate) use conduct::Offence;

#[derive(Default)]
pub(crate) struct Policy {
    pub quota: quota::Quota,
    pub conduct: conduct::Conduct,
    pub quarantine: quarantine::Quarantine,
    pub latency: latency::MedianLatency,
}

impl Policy {
    pub fn forget_the_past(&mut self, now: Timestamp) {
        self.quota.forget_the_past(now);
        self.conduct.forget_the_past(now);
        self.quarantine.forget_the_past(now);
    }
}
