//! Scripts that play the replicas against one session.

mod aborting;
mod appealing;
mod checking;
mod committing;
mod finishing;
mod looking_up;
mod passing_over;
mod reaching;
mod reading;
mod relaying;
mod script;
