//! What a start takes over, and from whom. R forgets, and A is the only honest peer that tells it.

use std::cell::Cell;
use std::rc::Rc;

use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{
    Draft, Header, Holding, Message, Peer, Phase, Reached, ReplicaId, Request, Rest, Stamp,
    StartNumber, Statement, Timestamp, Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Packet, Rule, Setup, World, ms, raw};

use crate::script::*;

fn is_page(packet: &Packet) -> bool {
    matches!(packet.peer(), Some(Peer::HandOver(_)))
}

fn drop_pages(world: &mut World, from: &[ReplicaId], to: ReplicaId) -> Rule {
    let from = from.to_vec();
    world
        .drop_if(move |it| is_page(it) && it.is_to(to) && from.iter().any(|from| it.is_from(*from)))
}

/// The liar lists nothing, and B's hand-over is lost.
fn leave_it_to_a(world: &mut World) {
    let [l, r, _, b, ..] = cast();
    world.corrupt(l);
    rewrite_peer_from(world, l, |peer| {
        if let Peer::HandOver(page) = peer {
            page.listed.clear();
        }
    });
    drop_pages(world, &[b], r);
}

fn numbers(world: &World, replica: ReplicaId) -> Vec<StartNumber> {
    let number = |it: &ledgerline_protocol::Signed| match it.statement {
        Statement::Hello(start) => Some(start),
        _ => None,
    };
    let mut numbers = Vec::from_iter(world.statements(replica).iter().filter_map(number));
    numbers.dedup();
    numbers
}

#[test]
fn three_hand_overs_start_no_replica() {
    let mut world = World::new(Setup::default());
    let [_, r, a, b, ..] = cast();
    let losses = [a, b].map(|from| drop_pages(&mut world, &[from], r));
    world.restart(r);
    assert!(!world.run_within(ms(10_000), |world| has_started(world, r)));
    world.lift(losses[0]);
    assert!(world.run_within(ms(1_000), |world| has_started(world, r)));
    world.settle();
}

/// R hears of A's later start only from the others' hand-overs.
#[test]
fn a_hand_over_is_asked_for_again_once_its_giver_is_known_to_have_started_again() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    drop_pages(&mut world, &[b], r);
    let others = drop_pages(&mut world, &[l, c, d], r);
    world.restart(r);
    world.run_for(ms(500));
    let unheard = world.drop_if(move |it| it.is_from(a) && it.is_to(r));
    world.crash(a);
    start_and_await(&mut world, a);
    world.lift(others);
    assert!(!world.run_within(ms(10_000), |world| has_started(world, r)));
    world.lift(unheard);
    assert!(world.run_within(ms(1_000), |world| has_started(world, r)));
    world.settle();
}

#[test]
fn a_wiped_replica_votes_for_no_rival_of_a_part_that_it_voted_for() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    leave_it_to_a(&mut world);
    let first = world.put(AUTHOR, KEY, "first");
    world.stall(&first, [l, r, a, b]);
    world.wipe(r);
    start_and_await(&mut world, r);

    let rival = world.put(OTHER, KEY, "rival");
    world.prepare(&rival, [l, r, c, d]);
    world.run_for(ms(3_000));
    assert_eq!(world.vote(r, &rival.header), Some(Abort));
    assert_eq!(world.votes_of(r, &first.header), [0, 1], "it gives up, and votes yes only once");
    world.settle();
}

/// The liar, R, A and B have acked yes, and none of them has heard another's ack.
fn acked_in_secret(world: &mut World, draft: &Draft) -> (Header, Rule) {
    let [l, r, a, b, c, d] = cast();
    let submission = world.build(AUTHOR, draft);
    let stamp = submission.header.stamp();
    let secrecy = world.withhold(move |packet, claim| {
        let is_first_vote = matches!(claim, Statement::Vote { round: 0, .. });
        let is_heard = is_first_vote && !packet.is_to(c) && !packet.is_to(d);
        claim.stamp() == Some(stamp) && packet.is_between_replicas() && !is_heard
    });
    world.prepare(&submission, [l, r, a, b]);
    assert_eq!(world.verdict(&submission.header, SHARD), Some(Commit));
    (submission.header, secrecy)
}

fn deletion() -> Draft {
    Draft { writes: [(KEY.into(), Write::Delete)].into(), ..Draft::default() }
}

#[test]
fn a_wiped_replica_does_not_give_up_a_round_that_it_acked() {
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    leave_it_to_a(&mut world);
    let (header, _) = acked_in_secret(&mut world, &deletion());
    world.withhold(move |packet, _| packet.is_to(r));
    world.wipe(r);
    start_and_await(&mut world, r);
    world.run_for(ms(1_000));
    assert!(!world.votes_of(r, &header).contains(&1));
    assert_eq!(world.votes_of(r, &header).last(), Some(&2));
    world.settle();
}

/// With R's vote in round 2, an ack of round 1 could make a second verdict.
#[test]
fn a_wiped_replica_does_not_ack_a_later_round_that_it_gave_up() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    leave_it_to_a(&mut world);
    let submission = world.put(AUTHOR, KEY, "contested");
    let header = &submission.header;
    let stall = contest(&mut world, &submission, &[c, d]);
    world.withhold(move |packet, claim| {
        packet.is_between_replicas() && !(packet.is_to(b) && claim.decision() == Some(Abort))
    });
    world.lift(stall);
    certify(&mut world, header, Commit, &[r, a]);
    world.run_until(|world| world.votes_of(b, header) == [0, 1]);
    world.run_until(|world| world.votes_of(r, header) == [0, 2]);

    world.wipe(r);
    world.start(r);
    world.run_until(|world| has_started(world, r));
    for _ in 0..100 {
        world.show_votes(l, header, 1, [r]);
        world.run_for(ms(1));
    }
    assert_eq!(world.acks_of(r, header), [0]);
    world.settle();
}

/// A has only acked. The seals are held up for so long that it has spilled the certificate.
#[test]
fn nor_one_whose_certificate_has_been_spilled() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let [l, r, a, b, c, d] = cast();
    hold_up_seals(&mut world);
    leave_it_to_a(&mut world);
    world.run_for(ms(5_000));
    let header = world.put(AUTHOR, KEY, "never sent").header;
    let stamp = header.stamp();
    world.withhold(move |packet, claim| {
        let is_heard = matches!(claim, Statement::Vote { round: 1, .. }) && packet.is_to(a);
        claim.stamp() == Some(stamp) && packet.is_between_replicas() && !is_heard
    });
    world.run_for(ms(500));
    for to in [l, b, c, d] {
        world.ask(raw(OTHER), to, Request::Inquire { header: header.clone() });
    }
    assert_eq!(world.acks_of(a, &header), [1]);
    world.withhold(move |packet, claim| claim.stamp() == Some(stamp) && packet.is_to(a));
    let (spills, in_memory) = (world.count(a, Event::Spilled), world.health(a).transactions);
    world.run_for(ms(10_000));
    assert!(world.count(a, Event::Spilled) > spills && world.health(a).transactions < in_memory);

    world.wipe(r);
    start_and_await(&mut world, r);
    world.ask(raw(OTHER), r, Request::Inquire { header: header.clone() });
    world.run_for(ms(1_000));
    assert_eq!(world.votes_of(r, &header), [3]);
    world.settle();
}

/// No hand-over lists R's no vote. With it the liar, C and D have a certificate of round 1.
#[test]
fn a_wiped_replica_does_not_ack_a_round_0_that_it_gave_up() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    world.corrupt(l);
    let submission = world.put(AUTHOR, KEY, "late");
    let header = &submission.header;
    world.stall(&submission, [a, b, c]);
    world.run_for(ms(300));
    [r, d]
        .into_iter()
        .for_each(|to| _ = world.ask(raw(OTHER), to, Request::Inquire { header: header.clone() }));
    assert_eq!(world.votes_of(r, header), [1]);
    rewrite_peer_from(&mut world, l, |peer| {
        if let Peer::HandOver(page) = peer {
            page.listed.clear();
        }
    });
    // Those that hold the part have aborted it, as far as R is told.
    world.rule(|packet| {
        if let Message::Peer(peer) = &mut packet.message
            && let Peer::Entries(entries) = &mut **peer
        {
            entries.handed.iter_mut().for_each(|it| it.part = None);
        }
        Fate::Pass
    });
    world.wipe(r);
    world.start(r);
    world.run_until(|world| has_started(world, r));
    world.run_for(ms(100));
    world.show_votes(l, header, 0, [r]);
    world.run_for(ms(200));
    assert_eq!((world.acks_of(r, header), world.votes_of(r, header)), (vec![], vec![1, 2]));
    world.settle();
}

#[test]
fn a_commit_that_only_one_peer_lists_is_held_and_not_believed() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let [l, r, _, b, ..] = cast();
    world.corrupt(l);
    hold_up_seals(&mut world);
    let undecided = world.put(AUTHOR, KEY, "undecided");
    world.stall(&undecided, [l]);
    rewrite_peer_from(&mut world, l, |peer| {
        if let Peer::HandOver(page) = peer {
            page.listed.iter_mut().for_each(|it| it.holding = Holding::Committed);
        }
    });
    drop_pages(&mut world, &[b], r);
    world.wipe(r);
    start_and_await(&mut world, r);
    assert_eq!(world.health(r).undecided, 2);
    world.run_for(ms(2_000));
    assert_eq!(value_at(&mut world, r, KEY).as_deref(), Some("absent"));
    world.settle();
}

/// R's clock is as far behind as it may be, and A's as far ahead.
#[test]
fn a_part_that_is_ahead_of_the_askers_clock_is_waited_for() {
    let mut world = World::new(Setup::default());
    let [_, r, a, ..] = cast();
    leave_it_to_a(&mut world);
    world.set_clock(a, 240);
    world.set_clock(r, -240);
    world.run_for(ms(1_000));
    world.leave_undecided();
    let mut early = world.build_at(AUTHOR, &deletion(), world.now() + ms(230));
    let (header, (_, part)) = (early.header, early.parts.remove(0));
    world.ask(raw(AUTHOR), a, Request::Prepare { header: header.clone(), part });
    assert_eq!(world.vote(a, &header), Some(Commit));
    world.restart(r);
    world.run_until(|world| has_started(world, r));
    assert_eq!(world.health(r).undecided, 1);
    world.settle();
}

/// R hears of seals only in the answers to its questions, and those come once the part has been applied.
#[test]
fn a_seal_stands_for_what_was_listed_and_has_been_applied_since() {
    let mut world = World::new(Setup::default());
    let [_, r, a, ..] = cast();
    world.run_until_sealed(world.now());
    world.crash(r);
    let header = save(&mut world, KEY, "saved");
    keep_seals_from(&mut world, &[r]);
    let pages = drop_peer_to(&mut world, r, |peer| matches!(peer, Peer::Page { .. }));
    let questions = drop_peer(&mut world, |peer| matches!(peer, Peer::WantEntries { .. }));
    world.rule(|packet| {
        if let Message::Peer(peer) = &mut packet.message
            && let Peer::Welcome(welcome) = &mut **peer
        {
            welcome.seal = None;
        }
        Fate::Pass
    });
    world.start(r);
    let epoch = world.charter().epoch_of(header.ts());
    world.run_until(|world| world.health(a).applied >= epoch);
    assert!(!has_started(&world, r));
    world.lift(questions);
    world.run_until(|world| has_started(world, r));

    world.run_for(ms(3_000));
    let blind = world.put(OTHER, KEY, "blind");
    world.prepare(&blind, [r]);
    assert_eq!((world.phase(r), world.vote(r, &blind.header)), (Some(Phase::CatchingUp), None));
    world.lift(pages);
    start_and_await(&mut world, r);
    assert_eq!(value_at(&mut world, r, KEY).as_deref(), Some("saved"));
    world.settle();
}

#[test]
fn a_page_waits_for_the_sync_of_the_askers_number() {
    let mut world = World::new(Setup::default());
    let [_, r, a, ..] = cast();
    let asking = world
        .hold_if(move |it| it.is_to(a) && matches!(it.peer(), Some(Peer::WantHandOver { .. })));
    drop_peer_to(&mut world, a, |peer| matches!(peer, Peer::Hello(_)));
    let pages = world.hold_if(move |it| it.is_from(a) && is_page(it));
    world.restart(r);
    world.run_until(|world| !world.held(asking).is_empty());
    world.lift(asking);
    world.crash_in_next_sync(a);
    assert!(world.held(pages).is_empty());
    world.settle();
}

#[test]
fn the_fence_is_set_only_after_the_hand_overs() {
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    let pages = drop_peer(&mut world, |peer| matches!(peer, Peer::HandOver(_)));
    world.restart(r);
    world.run_for(ms(5_000));
    let given = world.now();
    world.lift(pages);
    world.run_until(|world| has_started(world, r));
    assert!(world.health(r).fence > given);
    world.settle();
}

/// Its clock was an hour ahead at the start that it has forgotten.
#[test]
fn a_wiped_replica_starts_above_every_number_that_it_has_had() {
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    world.crash(r);
    world.set_clock(r, 3_600_000);
    start_and_await(&mut world, r);
    world.crash(r);
    world.set_clock(r, 0);
    start_and_await(&mut world, r);
    world.wipe(r);
    start_and_await(&mut world, r);
    let numbers = numbers(&world, r);
    assert!(numbers[1] < numbers[2] && numbers.iter().max() == numbers.last(), "{numbers:?}");
    world.crash(cast()[0]);
    world.crash(cast()[2]);
    save(&mut world, KEY, "saved");
    world.settle();
}

/// The first is told only in answer to its beacons.
#[test]
fn two_copies_of_a_replica_outbid_each_other_ever_more_slowly_and_peers_count_that() {
    let mut world = World::new(Setup::default());
    let [l, r, a, ..] = cast();
    world.take_over(l);
    world.start_copy(r, &world.disk_image(r));
    world.run_until(|world| world.count(r, Event::StartedAgain) > 0);
    for number in 0..60 {
        save(&mut world, &format!("{KEY}{number}"), "saved");
        world.run_for(ms(1_000));
    }
    assert!(
        (6..20).contains(&world.count(a, Event::PeerStarted)),
        "{}",
        world.count(a, Event::PeerStarted)
    );
    let counted = world.health(a).peer_starts;
    assert_eq!(counted[r.seat.index()], world.count(a, Event::PeerStarted));
    world.settle();
}

/// Such a number would be later than that of any key which replaces the liar.
#[test]
fn a_number_counts_only_with_the_version_that_seated_its_key() {
    let mut world = World::new(Setup::default());
    let [l, _, a, ..] = cast();
    world.take_over(l);
    for (seated, count) in [(2, 0), (1, 1)] {
        let hello = world.sign(l, Statement::Hello(StartNumber::new(seated, Timestamp::NEVER, 0)));
        world.send(l, a, Peer::Hello(hello));
        world.run_for(ms(20));
        assert_eq!(world.count(a, Event::PeerStarted), count);
    }
}

#[test]
fn a_liar_that_asks_for_hand_overs_without_end_gets_few() {
    let mut world = World::new(Setup::default());
    let [l, _, a, ..] = cast();
    world.take_over(l);
    let hello = world.sign(l, Statement::Hello(StartNumber::new(1, world.now(), 0)));
    for _ in 0..2_000 {
        world.send(
            l,
            a,
            Peer::WantHandOver { hello: hello.clone(), from: Stamp::default(), until: None },
        );
        world.run_for(ms(1));
    }
    let pages = world.inbox(l).iter().filter(|it| is_page(it)).count();
    assert!((1..500).contains(&pages), "{pages}");
}

/// It lists certificates that it never shows, or page after page of nothing.
#[test]
fn a_liar_whose_hand_over_never_ends_holds_up_no_start() {
    for is_endless in [false, true] {
        let mut world = World::new(Setup::default());
        let [l, r, ..] = cast();
        world.corrupt(l);
        save(&mut world, KEY, "saved");
        rewrite_peer_from(&mut world, l, move |peer| match peer {
            Peer::HandOver(page) if is_endless => page.rest = Rest::From(page.from.next()),
            Peer::HandOver(page) => {
                page.listed.iter_mut().for_each(|it| it.reached = Reached::Certificate(7));
            }
            Peer::Entries(entries) => entries.handed.clear(),
            _ => {}
        });
        world.wipe(r);
        world.start(r);
        assert!(world.run_within(ms(1_000), |world| has_started(world, r)));
        world.settle();
    }
}

#[test]
fn a_restart_fetches_only_what_it_lacks() {
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    stop_seals(&mut world);
    (0..20).for_each(|number| _ = save(&mut world, &format!("{KEY}{number}"), "had"));
    world.run_for(ms(500));
    world.crash(r);
    let missed = save(&mut world, KEY, "missed").stamp();
    let asked = Rc::new(Cell::new(0));
    let counted = asked.clone();
    world.drop_if(move |packet| {
        if let Some(Peer::WantEntries { lacks, .. }) = packet.peer() {
            assert!(lacks.iter().all(|lack| lack.stamp == missed));
            counted.set(counted.get() + 1);
        }
        false
    });
    start_and_await(&mut world, r);
    assert!(asked.get() > 0);
    assert_eq!(value_at(&mut world, r, KEY).as_deref(), Some("missed"));
    world.settle();
}

/// R's report is from before its disk was lost, and the other three are from after it has started again.
#[test]
fn reports_that_are_out_of_step_make_no_seal() {
    let mut world = World::new(Setup::default());
    let [l, r, a, b, c, d] = cast();
    let epoch = world.health(a).applied + 1;
    let is_report = |it: &Packet| matches!(it.peer(), Some(Peer::Report(_)));
    let old = world.hold_if(move |it| it.is_from(r) && it.is_to(a) && is_report(it));
    let all = stop_seals(&mut world);
    world.run_until(|world| !world.held(old).is_empty());
    world.crash(r);
    world.drop_if(move |it| is_report(it) && (!it.is_to(a) || it.is_from(l) || it.is_from(d)));
    world.lift(old);
    world.run_for(ms(20));
    world.drop_if(move |it| it.is_from(r) && is_report(it));
    start_and_await(&mut world, r);
    world.lift(all);
    world.run_for(ms(3_000));
    assert!([a, b, c].iter().all(|it| world.health(*it).applied < epoch));
    world.settle();
}
