//! What operators run, with claims in the consortium: growth, upgrades, attacks and the benchmark.

mod bench;
mod fleet;
mod format6;
mod growing;
mod hostile_work;
mod operating;
mod operations;
mod regions;
mod seats;
mod splitting;
