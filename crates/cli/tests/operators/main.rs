//! What operators run, on real processes: replicas under faults and attack, backups, the charter and upgrades.

mod amending;
mod audit;
mod backup;
mod bench;
#[path = "../common/mod.rs"]
mod common;
mod crashes;
#[allow(dead_code, reason = "each test binary uses only some of this")]
#[path = "../harbor/exchange.rs"]
mod exchange;
mod fleet;
mod freezing;
mod full_disk;
mod growing;
mod hostile_wire;
mod hostile_work;
mod liars;
mod operating;
mod operations;
mod packages;
mod referees;
mod regions;
mod repair;
mod replica_process;
mod seats;
mod splitting;
mod steady_state;
mod upgrades;
#[path = "../../../storage/tests/storage/volume.rs"]
mod volume;
