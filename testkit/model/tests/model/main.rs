//! The rules as built must hold, and each weakened one must fail in the way that is expected.
//!
//! `--nocapture` shows each search's size, or its counterexample. `--ignored` runs the long ones.

mod credit;
mod ordering;
mod revival;
mod verdicts;

use std::fmt::Debug;

use ledgerline_model::{Model, search};

#[track_caller]
fn holds(model: impl Model + Debug) {
    match search(&model) {
        Ok(states) => println!("{states} states"),
        Err(counterexample) => panic!("{counterexample}in {model:#?}"),
    }
}

#[track_caller]
fn fails(model: impl Model, broken: &str) {
    match search(&model) {
        Ok(states) => panic!("nothing is wrong in any of {states} states"),
        Err(counterexample) => {
            println!("{counterexample}");
            assert_eq!(counterexample.broken, broken);
        }
    }
}
