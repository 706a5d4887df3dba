//! What operators run, on real processes: replicas under faults and attack, backups, the charter and upgrades.

mod amending;
mod audit;
mod backup;
#[path = "../common/mod.rs"]
mod common;
mod crashes;
mod disk_errors;
mod freezing;
mod full_disk;
mod hostile_wire;
mod hostile_work;
mod liars;
mod load;
mod operating;
mod operations;
mod outlines;
mod packages;
mod referees;
mod repair;
mod replica_process;
mod splitting;
mod steady_state;
mod threads;
mod unprivileged;
mod upgrades;
#[path = "../../../storage/tests/storage/volume.rs"]
mod volume;
