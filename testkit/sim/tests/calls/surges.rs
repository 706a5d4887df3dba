//! More work than replicas can do, from so many members that no one's own limit holds it back.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use ledgerline_client::Error;
use ledgerline_protocol::{Message, Request, Timestamp};
use ledgerline_sim::{Fate, World, ms};
use rand::RngExt;

use crate::{calls, errors};

/// Has a replica take 4 ms for each part, with all else queued behind. The caller keeps the result at the present time.
fn slow_down(world: &mut World) -> Rc<Cell<Timestamp>> {
    let (now, mut free_at) = (Rc::new(Cell::new(world.now())), BTreeMap::<_, Timestamp>::new());
    let clock = now.clone();
    world.rule(move |packet| {
        let work = match &packet.message {
            Message::Reply(_) => return Fate::Pass,
            Message::Request(Request::Prepare { .. }) => ms(4),
            _ => ms(0),
        };
        let free_at = free_at.entry(packet.to).or_default();
        *free_at = clock.get().max(*free_at) + work;
        Fate::Delay(free_at.since(clock.get()))
    });
    now
}

#[test]
fn three_times_the_rate_that_holds_leaves_nothing_unknown_among_340_members() {
    let mut calls = calls(1, 340, 2);
    let now = slow_down(&mut calls.world);
    for time in 0..12_000 {
        if calls.random.random_ratio(if time < 2_000 { 200 } else { 600 }, 1_000) {
            let member = calls.random.random_range(0..340);
            calls.start(member, [format!("rec/r0/own/{time}")]);
        }
        now.set(calls.world.now());
        calls.tick();
    }
    for _ in 0..5_000 {
        now.set(calls.world.now());
        calls.tick();
    }
    let errors = errors(&calls.finish());
    let unknown = errors.iter().filter(|it| matches!(it, Error::Unknown { .. })).count();
    assert_eq!(unknown, 0, "bug 137: outcomes are unknown");
}
