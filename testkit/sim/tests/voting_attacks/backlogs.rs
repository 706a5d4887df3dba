//! Parts that wait for their author's quota.

use std::cell::Cell;
use std::rc::Rc;

use ledgerline_commit::Done;
use ledgerline_protocol::{
    Decision, MemberId, Reason, Refusal, Reply, Request, Subject, Submission, Timing,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Rule, Setup, World, client, ms, raw};

use crate::script::*;

/// Fills the quota of [`HONEST`] until the rule is lifted.
fn with_a_full_quota(setup: Setup) -> (World, Rule) {
    let mut world = World::new(setup);
    let votes = world.hold_if(|packet| packet.batch().is_some_and(|it| !it.said.is_empty()));
    world.fill_quota(HONEST, world.now());
    (world, votes)
}

fn refusals(world: &World, of: &Submission) -> usize {
    let subject = Some(Subject::Transaction(of.header.id()));
    let replies = world.inbox(raw(of.header.author())).iter().filter_map(|it| it.reply());
    replies.filter(|it| matches!(it, Reply::Refused { .. }) && it.subject() == subject).count()
}

#[test]
fn a_part_over_its_quota_waits_and_is_saved_without_being_sent_again() {
    let mut world = World::new(Setup::default());
    world.fill_quota(HONEST, world.now() + ms(450));
    let (sent, asked) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(0)));
    let (parts, inquiries) = (sent.clone(), asked.clone());
    world.rule(move |packet| {
        match packet.request().filter(|_| packet.is_from(client(HONEST))) {
            Some(Request::Prepare { .. }) => parts.set(parts.get() + 1),
            Some(Request::Inquire { .. }) => inquiries.set(inquiries.get() + 1),
            _ => {}
        }
        Fate::Pass
    });
    let (began, write) = (world.now(), world.put(HONEST, X, "late"));
    let done = world.commit(&write);
    assert!(matches!(done, Done::Committed { fast: true, .. }), "{done:?}");
    assert!((ms(440)..ms(480)).contains(&world.now().since(began)));
    assert!(sent.get() == 6 && asked.get() > 0, "{sent:?} parts and {asked:?} inquiries");
    world.settle();
}

#[test]
fn a_part_that_waits_in_vain_is_refused_a_second_after_its_time_and_leaves_no_state() {
    let (mut world, votes) = with_a_full_quota(Setup::default());
    let (held, write) = (world.health(seats(0)[0]).transactions, world.put(HONEST, X, "in vain"));
    world.prepare(&write, seats(0));
    world.run_for((write.header.ts() + ms(990)).since(world.now()));
    assert_eq!(refusals(&world, &write), 0);
    world.run_for(ms(20));
    assert_eq!((refusals(&world, &write), world.health(seats(0)[0]).transactions), (6, held));
    world.lift(votes);
    world.settle();
}

#[test]
fn a_waiting_part_that_is_withdrawn_aborts_at_once_for_its_quota() {
    let mut world = World::new(Setup::default());
    world.fill_quota(HONEST, world.now() + ms(450));
    world.set_deadline(HONEST, ms(200));
    let write = world.put(HONEST, X, "impatient");
    assert_eq!(world.abort_reason(&write), Reason::Throttled);
    world.settle();
}

#[test]
fn copies_of_a_waiting_part_take_no_more_room() {
    let (mut world, votes) = with_a_full_quota(Setup::default());
    let large = |world: &mut World, key| world.put(HONEST, key, &"x".repeat(600_000));
    let (first, second) = (large(&mut world, X), large(&mut world, Y));
    let mut answer = |it| refusal(&world.ask(raw(HONEST), seats(0)[0], prepare(it)));
    assert_eq!([&first, &first, &second].map(&mut answer), [None, None, Some(Refusal::Throttled)]);
    world.lift(votes);
    world.settle();
}

/// Two replicas admit a write at once. At the other four it waits until so long after its time.
fn admitted_by_two(author: MemberId, waits_ms: u64) -> (World, Submission) {
    let mut world = World::new(Setup::default());
    world.run_for(ms(1_000));
    let ts = world.now() + ms(450) - ms(waits_ms);
    world.fill_quota_at(&seats(0)[2..], author, world.now() + ms(450));
    world.run_for(ts.since(world.now()));
    let write = world.build_at(author, &draft([], [(X, put("split"))]), ts);
    world.prepare(&write, seats(0));
    assert_eq!(world.votes(&write.header).iter().flatten().count(), 2);
    (world, write)
}

#[test]
fn a_part_that_peers_have_admitted_is_not_given_up_at_its_grace_while_it_waits() {
    let (mut world, write) = admitted_by_two(HONEST, 400);
    world.run_for(ms(450));
    assert_eq!(world.outcome(&write.header), Some(Decision::Commit));
    world.settle();
}

#[test]
fn but_it_is_when_an_abstention_would_be() {
    let (mut world, write) = admitted_by_two(ATTACKER, 600);
    world.run_until(|world| world.outcome(&write.header).is_some());
    let took = world.now().since(write.header.ts());
    assert!((ms(450)..ms(500)).contains(&took), "{took:?}");
    assert_eq!(world.outcome(&write.header), Some(Decision::Abort));
    world.settle();
}

/// With one replica down, a rival needs the vote of one of the two.
#[test]
fn or_at_its_grace_if_someone_waits_for_its_keys() {
    let (mut world, write) = admitted_by_two(ATTACKER, 440);
    world.crash(seats(0)[5]);
    world.run(HONEST, draft([], [(X, put("next"))]));
    assert!(world.now() < write.header.ts() + ms(300));
    world.settle();
}

/// The other shard has said yes, so its seal needs the outcome.
#[test]
fn a_waiting_part_keeps_neither_keys_nor_seals_waiting() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    world.fill_quota(ATTACKER, world.now() + ms(450));
    let far = "rec/r1/g/far";
    let both = world.build(ATTACKER, &draft([], [(X, put("waits")), (far, put("holds"))]));
    world.prepare(&both, [0, 1].into_iter().flat_map(seats));
    let began = world.now();
    world.run(HONEST, draft([], [(X, put("at once"))]));
    assert!(world.now() < began + ms(50));
    world.run(HONEST, draft([], [(far, put("after the grace"))]));
    assert!(world.now() < began + ms(300), "{:?}", world.now().since(began));
    assert_eq!(world.outcome(&both.header), Some(Decision::Abort));
    world.settle();
}

#[test]
fn a_part_whose_epoch_closes_while_it_waits_gets_no_yes() {
    let timing = Timing { epoch_ms: 100, close_after_ms: 250, ..Timing::default() };
    let mut world = World::new(Setup { timing, ..Setup::default() });
    world.fill_quota(HONEST, world.now() + ms(450));
    let (queued, write) =
        (world.count(seats(0)[0], Event::PartQueued), world.put(HONEST, X, "late"));
    world.prepare(&write, seats(0));
    assert_eq!(world.count(seats(0)[0], Event::PartQueued), queued + 1);
    world.run_for(ms(2_000));
    assert!(!world.votes(&write.header).contains(&Some(Decision::Commit)));
    assert_eq!(world.decide(&write.header), Decision::Abort);
    world.settle();
}
