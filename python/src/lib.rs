//! `ledgerline._native`: the Rust client, as calls that Python can wait for or await.
//!
//! No Rust thread ever runs Python code or takes its lock. A [`call::Call`] moves only while a
//! Python thread polls it, and even a transaction's function is run by Python, on request.

mod attempt;
mod call;
mod client;
mod error;
mod feed;
mod freeze;
mod harbor;
mod naming;
mod proof;
mod run;
mod runtime;
mod transaction;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        attempt::Transaction,
        call::{Bell, Call},
        client::{Client, Snapshot},
        feed::{Change, Feed},
        freeze::freeze,
        harbor::{
            Arrival, Bill, ClaimId, Line, Operation, Ruling, accept, account_key, adjudicate,
            coordinate, correct, deny, enrol, offer, pay, read_bills, receive, refund, reverse,
            settle, story, submit, void,
        },
        naming::{reference, revealed},
        proof::{Charter, Proof, verify},
    };
}
