//! The protocol's vocabulary, as an attacker would try it. `ledgerline_samples` has the charter.

mod audit;
mod batches;
mod births;
mod building;
mod chain;
mod changing;
mod charter;
mod declared;
mod evidence;
mod excerpts;
mod forgery;
mod format6;
mod idle;
mod levels;
mod limits;
mod lists;
mod long_chain;
mod loopholes;
mod merkle;
mod optional;
mod peer_batches;
mod relay;
mod rules;
mod second_level;
mod signatures;
mod wire;
