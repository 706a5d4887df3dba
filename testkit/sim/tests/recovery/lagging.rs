//! A replica that is behind the seals, while its shard goes on.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use ledgerline_protocol::{Draft, Key, Peer, Phase, ReplicaId, Request, Selection, Value, Write};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, World, ms};

use crate::script::*;

#[test]
fn one_that_is_slow_to_copy_does_not_say_that_it_is_ready() {
    let (mut world, r) = (with_a_sealed_record(), cast()[1]);
    let cut = world.isolate(r);
    save(&mut world, KEY, "missed");
    world.run_for(ms(4_000));
    drop_peer_to(&mut world, r, |peer| matches!(peer, Peer::Page { .. }));
    world.lift(cut);
    world.run_for(ms(11_000));
    assert!(!world.health(r).ready);
    world.settle();
}

/// Writes a page of history in each second, and no record that has to be copied. The keys differ early, since the history
/// leaves out what each shares with the last.
fn write_much_history(world: &mut World, seconds: usize) {
    for _ in 0..10 * seconds {
        let time = world.now().0;
        let row = |it| (format!("rec/r0/g/{time}-{it:x<200}").into(), Write::Put(Value::empty()));
        let write =
            world.build(AUTHOR, &Draft { writes: (0..450).map(row).collect(), ..Draft::default() });
        world.start_commit(&write);
        world.run_for(ms(100));
    }
}

/// It cannot hear what commits, so only a copy can gain.
#[test]
fn it_gains_on_a_shard_that_writes_more_than_a_page_of_history_in_a_round_trip() {
    let (mut world, [_, r, a, ..]) = (with_a_sealed_record(), cast());
    let deaf = world.drop_if(move |it| {
        it.is_to(r) && (it.request().is_some() || matches!(it.peer(), Some(Peer::Batch(_))))
    });
    let cut = world.isolate(r);
    write_much_history(&mut world, 20);
    world.lift(cut);
    let slow = world.rule(|it| match it.peer() {
        Some(Peer::Page { .. }) => Fate::Delay(ms(1_100)),
        _ => Fate::Pass,
    });
    write_much_history(&mut world, 25);
    let lag = world.health(a).applied.0 - world.health(r).applied.0;
    assert!(lag < 10, "it is {lag} epochs behind");
    [deaf, slow].into_iter().for_each(|rule| world.lift(rule));
    world.settle();
}

fn keys_asked_for(world: &mut World, by: ReplicaId) -> Rc<RefCell<BTreeSet<Key>>> {
    let asked = Rc::new(RefCell::new(BTreeSet::new()));
    let asking = asked.clone();
    world.rule(move |packet| {
        if let Some(Peer::WantPage { query, .. }) = packet.peer().filter(|_| packet.is_from(by))
            && let Selection::Keys(keys) = &query.selection
        {
            asking.borrow_mut().extend(keys.iter().cloned());
        }
        Fate::Pass
    });
    asked
}

#[test]
fn it_copies_only_the_records_whose_last_writes_it_missed() {
    let (mut world, r) = (with_a_sealed_record(), cast()[1]);
    let asked = keys_asked_for(&mut world, r);
    drop_peer_to(&mut world, r, |peer| matches!(peer, Peer::Part { .. }));
    let pages = world.drop_if(|it| matches!(it.peer(), Some(Peer::Page { .. })));
    let key = |name| format!("rec/r0/g/{name}");
    let writes = [("a", "heard"), ("b", "heard"), ("b", "missed"), ("c", "missed"), ("c", "heard")];
    for (name, value) in writes {
        let cut = (value == "missed").then(|| world.isolate(r));
        save(&mut world, &key(name), value);
        world.run_for(ms(100));
        cut.into_iter().for_each(|cut| world.lift(cut));
    }
    world.run_for(ms(6_000));
    world.lift(pages);
    world.run_until(|world| world.count(r, Event::CaughtUp) > 0);
    world.settle();
    assert_eq!(*asked.borrow(), [key("b").into()].into());
    let values = ["a", "b", "c"].map(|name| value_at(&mut world, r, &key(name)).unwrap());
    assert_eq!(values, ["heard", "missed", "heard"]);
}

/// Its peers' votes overtake the members' parts that are waiting in its sockets.
#[test]
fn while_it_lags_it_fetches_few_of_many_parts_that_a_copy_will_bring() {
    let (mut world, [_, r, a, ..]) = (with_a_sealed_record(), cast());
    let pages = drop_peer_to(&mut world, r, |peer| matches!(peer, Peer::Page { .. }));
    let cut = world.isolate(r);
    save(&mut world, KEY, "missed");
    world.run_for(ms(4_000));
    world.lift(cut);
    world.run_until(|world| world.health(a).applied > world.health(r).applied + 5);
    let late = world
        .hold_if(move |it| it.is_to(r) && matches!(it.request(), Some(Request::Prepare { .. })));
    let fetches = count_fetches(&mut world, r);
    for number in 0..200 {
        let write = world.put(AUTHOR, &format!("rec/r0/g/{number}"), "late");
        world.start_commit(&write);
    }
    world.run_until(|world| world.health(r).transactions >= 200);
    world.run_for(ms(5_000));
    assert!(fetches.get() < 50, "it has asked {} times", fetches.get());
    [pages, late].into_iter().for_each(|rule| world.lift(rule));
    world.settle();
    assert_eq!(value_at(&mut world, r, "rec/r0/g/199").as_deref(), Some("late"));
}

#[test]
fn a_liar_that_withholds_a_page_holds_up_one_round_of_many() {
    let (mut world, [l, r, ..]) = (with_a_sealed_record(), cast());
    world.corrupt(l);
    let withheld = Rc::new(Cell::new(0));
    let counted = withheld.clone();
    world.drop_if(move |it| {
        let is_withheld =
            it.is_from(l) && it.is_to(r) && matches!(it.peer(), Some(Peer::Page { .. }));
        counted.update(|count| count + usize::from(is_withheld));
        is_withheld
    });
    let deaf = world.drop_if(move |it| {
        it.is_to(r) && (it.request().is_some() || matches!(it.peer(), Some(Peer::Batch(_))))
    });
    let mut write_for = |seconds: usize| {
        for _ in 0..10 * seconds {
            let time = world.now().0;
            let row = |it| (format!("rec/r0/g/{time}-{it}").into(), Write::Put("saved".into()));
            let write = world.build(
                AUTHOR,
                &Draft { writes: (0..1_000).map(row).collect(), ..Draft::default() },
            );
            world.start_commit(&write);
            world.run_for(ms(100));
        }
        withheld.take()
    };
    assert!(write_for(6) > 0);
    assert_eq!(write_for(14), 0);
    world.lift(deaf);
    world.settle();
}

/// Each epoch has a commit that it never hears of, and each round of copying takes longer than an epoch.
#[test]
fn one_that_needs_a_copy_after_all_that_it_has_heard_stops_listening() {
    let (mut world, r) = (with_a_sealed_record(), cast()[1]);
    let hindrance = world.rule(move |it| match it.peer() {
        Some(Peer::Page { .. }) => Fate::Delay(ms(3_000)),
        Some(Peer::Batch(_)) if it.is_to(r) && !it.is_from(r) => Fate::Drop,
        None if it.is_to(r) => Fate::Drop,
        _ => Fate::Pass,
    });
    let has_stopped = (0..120).any(|number| {
        save(&mut world, &format!("rec/r0/g/{number}"), "missed");
        world.run_for(ms(500));
        world.phase(r) == Some(Phase::CatchingUp)
    });
    assert!(has_stopped);
    world.lift(hindrance);
    assert_all_serve_within_a_minute(&mut world, &[r]);
    world.settle();
}
