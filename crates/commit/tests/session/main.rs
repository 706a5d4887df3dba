//! Scripts that play the replicas against one session.

mod aborting;
mod announcing;
mod chattering;
mod checking;
mod committing;
mod finishing;
mod following;
mod lagging;
mod layers;
mod looking_up;
mod reaching;
mod reading;
mod script;
