//! Records one replica's input, and replays it through the server that ships. `README.md` says how to use it.
//!
//! Both wrap the server from outside. The `recorder` is its `Intercept` and its `Pace`, and the `player` is its
//! `Wire` and its `Pace`, and stands in for its `peers`. Each has a `meter`, and notes what the replica has `said`.

mod census;
mod folder;
mod meter;
mod peers;
mod player;
mod recorder;
mod report;
mod said;
mod tape;

pub use folder::Folder;
pub use player::play;
pub use recorder::Taping;
pub use report::{Replay, Report};
