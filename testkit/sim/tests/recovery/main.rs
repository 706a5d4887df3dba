//! Attacks on the rounds, on relaying, on sealing and on restarting, as scripts against the shipped replicas.
//!
//! Beside what a script asserts, the world panics if an honest replica ever contradicts itself, or
//! if two outcomes or two seals could be assembled with the liar's help.

mod absences;
mod altered_rows;
mod batches;
mod beacons;
mod clocks_ahead;
mod damaged_files;
mod dear_reads;
mod empty_epochs;
mod evidence;
mod four_working;
mod full_disks;
mod hand_overs;
mod hearsay;
mod held_up;
mod hindered_starts;
mod hindering;
mod hops;
mod lagging;
mod lone_witness;
mod long_copies;
mod long_scans;
mod longer_chains;
mod lookups;
mod lost_disks;
mod old_rows;
mod outages_elsewhere;
mod overtaken;
mod pages;
mod quorums;
mod rejoining;
mod relaying;
mod reviving;
mod rotating;
mod rotating_under_load;
mod rounds;
mod script;
mod sealing;
mod short_chains;
mod slow_flushes;
mod slow_links;
mod slow_pages;
mod slow_readers;
mod slow_sealers;
mod snapshots;
mod starting;
mod timers;
mod two_faults;
mod two_sources;
mod viewpoints;
mod wide;
