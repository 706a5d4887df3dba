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
#[path = "../../harbor/python/src/mod.rs"]
mod harbor;
mod naming;
mod operation;
mod proof;
mod runtime;
mod table;
mod transaction;

use harbor::application;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        attempt::Transaction,
        call::{Bell, Call},
        client::{Client, Snapshot},
        feed::{Change, Feed},
        freeze::freeze,
        harbor::inbox::inbox,
        harbor::naming::{reference, revealed},
        harbor::operations::{
            Arrival, Bill, ClaimId, Line, Ruling, accept, account_key, adjudicate, coordinate,
            correct, deny, enrol, offer, pay, read_bills, receive, refund, reverse, settle, story,
            submit, void,
        },
        harbor::run::run,
        operation::Operation,
        proof::{Charter, Proof, verify},
        table::TableScan,
    };
}
