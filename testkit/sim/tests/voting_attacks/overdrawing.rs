//! Debits that are sent so as to pass a credit limit.

use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::Version::Absent;
use ledgerline_protocol::{CreditRound, Draft, Phase, Reason, ReplicaId, Submission, Write};
use ledgerline_sim::{CREDIT_LIMIT, Setup, World, ms, raw, trade_tables};

use crate::script::*;

fn world() -> World {
    World::new(Setup { tables: trade_tables(), ..Setup::default() })
}

fn transfer(amount: i64) -> [(&'static str, Write); 2] {
    [("purse/m7", Write::Add(-amount)), ("purse/m0", Write::Add(amount))]
}

/// In the first round, where each replica's budget is 40.
fn joining(world: &mut World, amount: i64) -> Submission {
    world.build(ATTACKER, &draft([("purse.round/m7", Absent)], transfer(amount)))
}

fn beginning(world: &mut World, amount: i64, debited: i128, headroom: i128) -> Draft {
    let mut draft = draft([], transfer(amount));
    let round = CreditRound { debited, headroom, limit: CREDIT_LIMIT }.to_value();
    draft.writes.insert("purse.round/m7".into(), Write::Put(round));
    draft.read("purse.debits/m7".into(), &world.get(ATTACKER, "purse.debits/m7"));
    draft
}

fn show(world: &mut World, debit: &Submission, to: &[ReplicaId]) {
    for replica in to {
        world.ask(raw(ATTACKER), *replica, prepare(debit));
    }
}

#[test]
fn debits_that_are_shown_to_different_replicas_use_up_each_ones_budget() {
    let (mut world, [a, b, c, d, e, liar]) = (world(), seats(0));
    world.corrupt(liar);
    hold_finishers(&mut world);
    let debits = [(); 3].map(|()| joining(&mut world, 40));
    for (debit, to) in debits.iter().zip([[a, b], [c, d], [e, a]]) {
        show(&mut world, debit, &to);
    }
    let votes = |debit: &Submission, of: [ReplicaId; 2]| of.map(|it| world.vote(it, &debit.header));
    assert_eq!([votes(&debits[0], [a, b]), votes(&debits[1], [c, d])], [[Some(Commit); 2]; 2]);
    assert_eq!(votes(&debits[2], [e, a]), [Some(Commit), Some(Abort)]);
    world.settle();
}

#[test]
fn a_budget_is_not_refilled_by_a_commit_a_seal_a_restart_or_a_wipe() {
    let (mut world, [a, b, ..]) = (world(), seats(0));
    let spent = joining(&mut world, 30);
    world.save(&spent);
    let refused_by_all = |world: &mut World| {
        let more = joining(world, 11);
        show(world, &more, &seats(0));
        world.run_for(ms(50));
        assert_eq!(world.votes(&more.header), [Some(Abort); 6]);
    };
    refused_by_all(&mut world);
    world.restart(a);
    world.run_until(|world| world.phase(a) == Some(Phase::Serving));
    refused_by_all(&mut world);
    world.run_until_sealed(spent.header.ts());
    world.crash(b);
    world.wipe(b);
    world.settle();
    refused_by_all(&mut world);
    let the_rest = joining(&mut world, 10);
    world.save(&the_rest);
    world.settle();
}

#[test]
fn a_round_begins_only_with_the_headroom_that_there_is_and_ends_the_last() {
    let mut world = world();
    let first = joining(&mut world, 30);
    world.save(&first);
    for (debited, headroom) in [(90, 11), (91, 10)] {
        let lie = beginning(&mut world, 60, debited, headroom);
        let lie = world.build(ATTACKER, &lie);
        assert_eq!(world.abort_reason(&lie), Reason::Uncovered);
    }
    let truth = beginning(&mut world, 60, 90, 10);
    world.run(ATTACKER, truth);
    let in_the_old_round = joining(&mut world, 1);
    assert_eq!(world.abort_reason(&in_the_old_round), Reason::StaleRead);
    world.settle();
}

#[test]
fn credits_do_not_hold_up_the_debit_that_begins_a_round() {
    let mut world = world();
    let large = beginning(&mut world, 90, 90, 10);
    let credit = [("purse/m0", Write::Add(-5)), ("purse/m7", Write::Add(5))];
    world.run(HONEST, draft([("purse.round/m0", Absent)], credit));
    world.run(ATTACKER, large);
    world.settle();
}

/// A busy epoch is moved into the store over most of a second, at every replica at once.
#[test]
fn a_round_begins_while_a_busy_epoch_is_being_applied_and_with_no_more_than_there_is() {
    let mut world = world();
    let epoch = world.charter().epoch_of(world.now()) + 1;
    world.run_for(world.charter().end_of(epoch - 1).since(world.now()));
    // One debit is in the first slice, and one in the last.
    let first = joining(&mut world, 20);
    world.save(&first);
    for part in 0..4 {
        let writes = (0..600).map(|it| (format!("rec/r0/g/{part}-{it}").into(), put("busy")));
        world.run(RIVAL, Draft { writes: writes.collect(), ..Draft::default() });
    }
    let last = joining(&mut world, 10);
    world.save(&last);
    world.run_until(|it| seats(0).iter().all(|at| it.stored_row(*at, "purse/m7").is_some()));

    let lie = beginning(&mut world, 60, 90, 11);
    let lie = world.build(ATTACKER, &lie);
    assert_eq!(world.abort_reason(&lie), Reason::Uncovered);
    let truth = beginning(&mut world, 60, 90, 10);
    world.run(ATTACKER, truth);
    assert!(seats(0).iter().all(|replica| world.health(*replica).applied < epoch));
    world.settle();
}

/// Every slice has a debit. One replica starts again half-way, and one has missed the epoch and copies it.
#[test]
fn no_round_begins_with_too_much_at_any_moment_of_applying_or_catching_up() {
    let (mut world, [restarted, absent, ..]) = (world(), seats(0));
    let epoch = world.charter().epoch_of(world.now()) + 1;
    world.run_for(world.charter().end_of(epoch - 1).since(world.now()));
    let cut = world.isolate(absent);
    for part in 0..4 {
        let debit = joining(&mut world, 5);
        world.save(&debit);
        let writes = (0..600).map(|it| (format!("rec/r0/g/{part}-{it}").into(), put("busy")));
        world.run(RIVAL, Draft { writes: writes.collect(), ..Draft::default() });
    }
    let lie = beginning(&mut world, 70, 90, 11);
    world.run_until(|it| it.stored_row(restarted, "purse/m7").is_some());
    world.lift(cut);
    for step in 0..600 {
        if step == 30 {
            world.restart(restarted);
        }
        let lie = world.build(ATTACKER, &lie);
        seats(0).into_iter().for_each(|to| world.send(raw(ATTACKER), to, prepare(&lie)));
        world.run_for(ms(10));
        assert!(!world.votes(&lie.header).contains(&Some(Commit)), "{step}");
    }
    let truth = beginning(&mut world, 70, 90, 10);
    world.run(ATTACKER, truth);
    world.settle();
}
