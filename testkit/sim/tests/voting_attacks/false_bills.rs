//! Bills that break the rules which their table declares.

use ledgerline_protocol::Version::Absent;
use ledgerline_protocol::{Draft, Reason, Value, Write};
use ledgerline_sim::{Setup, World, trade_tables};

use crate::script::*;

const BILL: &str = "bill/r0/g/1";

fn text(serial: u32) -> Value {
    format!("payer=m{} amount=5 serial={serial}", HONEST.0).into()
}

/// A bill of 5 in place of the present one, with which so much is `moved`.
fn bill(world: &mut World, serial: u32, moved: i64) -> Draft {
    let [purse, round] = ["purse", "purse.round"].map(|table| format!("{table}/m{}", HONEST.0));
    let writes = [
        (BILL, Write::Put(text(serial))),
        (&purse, Write::Add(-moved)),
        ("purse/m7", Write::Add(moved)),
    ];
    let mut draft = draft([(&round, Absent)], writes);
    draft.read(BILL.into(), &world.get(HONEST, BILL));
    draft
}

fn with_a_bill() -> World {
    let mut world = World::new(Setup { tables: trade_tables(), ..Setup::default() });
    let first = bill(&mut world, 1, 5);
    world.run(HONEST, first);
    world
}

#[test]
fn a_bill_cannot_count_on_from_a_false_quote() {
    let mut world = with_a_bill();
    let mut skipping = bill(&mut world, 9, 5);
    skipping.held.insert(BILL.into(), text(8));
    let skipping = world.build(HONEST, &skipping);
    assert_eq!(world.abort_reason(&skipping), Reason::StaleRead);
    world.settle();
}

#[test]
fn a_bill_cannot_move_less_than_it_says() {
    let mut world = with_a_bill();
    let short = bill(&mut world, 2, 4);
    let short = world.build(HONEST, &short);
    assert!(matches!(world.abort_reason(&short), Reason::Denied(_)));
    world.settle();
}

/// The auditor holds the index against the table.
#[test]
fn a_bill_that_is_replaced_leaves_no_row_in_the_index() {
    let mut world = with_a_bill();
    let second = bill(&mut world, 2, 5);
    let saved = world.run(HONEST, second);
    assert!(saved.parts[0].1.writes().any(|(_, write)| *write == Write::Delete));
    world.settle();
}
