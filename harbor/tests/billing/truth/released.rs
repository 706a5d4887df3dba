//! Histories whose first act was played by the second release, 445b97c2.
//!
//! `released.json.xz` has what that build stored, with the histories themselves, so a change to the draws does not
//! spoil it. Its keys protect nothing. To make it again, run the test with that build's `ledgerline` in
//! `LEDGERLINE_RELEASED`, `LEDGERLINE_DRAWS=16` and `UPDATE_FIXTURES=1`. Without the last, the archive is left alone.

use std::process::Command;
use std::{env, fs};

use ledgerline_cluster::Plan;
use ledgerline_protocol::Level;

use super::bills::{Form, Purpose};
use super::care::NURSERY;
use super::history::{History, Step};
use super::office::Office;
use super::reload::Remains;
use super::{begin, draw, plan};
use crate::common::tools::succeed;

const UNPACKED: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../harbor/tests/billing/truth/released.json");

pub fn remains() -> Remains {
    let Some(program) = env::var_os("LEDGERLINE_RELEASED") else {
        let text = succeed(Command::new("xzcat").arg(format!("{UNPACKED}.xz")));
        return serde_json::from_str(&text).unwrap();
    };
    let mut office = Office::found(&Plan { level: Some(Level::FIRST), ..plan() });
    office.program = program.into();
    let remains = begin(office, draw(is_fit));
    if env::var_os("UPDATE_FIXTURES").is_some() {
        fs::write(UNPACKED, serde_json::to_string(&remains).unwrap()).unwrap();
        succeed(Command::new("xz").args(["--force", UNPACKED]));
    }
    remains
}

/// Whether that release gets its first act right.
fn is_fit(history: &History) -> bool {
    begins_in_order(history)
        && begins_with_typed_dates(history)
        && !has_a_barely_covered_baby(history)
}

/// That release's typed corrections kept no dates.
fn begins_with_typed_dates(history: &History) -> bool {
    history.entries.iter().enumerate().all(|(number, it)| {
        (it.form, it.purpose, it.is_terse) != (Form::Typed, Purpose::Correction, true)
            || !history.act(0).contains(&Step::Send(number))
    })
}

/// That release counted a nursery's nights after the mother's, and so denied them all.
fn has_a_barely_covered_baby(History { patient, entries, .. }: &History) -> bool {
    let mut services = entries.iter().flat_map(|it| &it.services);
    patient.is_barely_covered && services.any(|it| it.code == NURSERY)
}

/// That release let an old file undo a newer correction in another form.
fn begins_in_order(history: &History) -> bool {
    let arrival = |number| history.act(0).iter().position(|it| *it == Step::Send(number));
    let arrived = history.entries.iter().enumerate();
    let mut arrived = Vec::from_iter(arrived.filter_map(|(n, it)| Some((it.bill.id, arrival(n)?))));
    arrived.sort_by_key(|(bill, _)| *bill);
    arrived.is_sorted()
}
