//! A replica's own life: starting, rejoining after a loss, following the charter, and retiring.

mod reconfig;
mod rejoin;
mod retire;
mod startup;
mod witness;

pub(crate) use reconfig::{on_want_amendment, tell_charter_version};
pub(crate) use rejoin::on_want_hand_over;
pub(crate) use witness::{publish_position, publish_position_soon};

pub(crate) struct Lifecycle {
    /// Only while the gate's stage is `Starting`.
    startup: Option<Box<startup::Startup>>,
    /// Only while it is `Rejoining`.
    rejoin: Option<Box<rejoin::Rejoin>>,
    unproved: Option<reconfig::Unproved>,
}

impl Lifecycle {
    /// The `seed` must be different at every start.
    pub fn new(seed: u64) -> Lifecycle {
        Lifecycle {
            startup: Some(Box::new(startup::Startup::new(seed))),
            rejoin: None,
            unproved: None,
        }
    }
}
