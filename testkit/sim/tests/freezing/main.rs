//! Freezing a member's key: a script for each rule, and a seeded model of them together.

mod model;
mod scripts;
mod steps;

use steps::*;
