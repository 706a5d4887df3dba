//! Scripts that play the replicas against one session.

mod aborting;
mod appealing;
mod chattering;
mod checking;
mod committing;
mod finishing;
mod looking_up;
mod reaching;
mod reading;
mod relaying;
mod script;
mod sounding;
