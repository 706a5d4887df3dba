//! Attempts to keep a replica from ever finishing its start, or to use its start against others.

use std::time::Duration;

use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{
    Draft, Handed, Header, Holding, Listed, MemberId, Message, Peer, Phase, Reached, Request,
    StartNumber, Submission, Timestamp, Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Setup, Weather, World, ms, raw};

use crate::script::*;

/// R has A's list, and has yet to get what it lacks of that. A then starts again, on the liar's hand-over, while
/// it is cut off from R. So R never gets A's `Hello`, and the liar gives it nothing.
#[test]
fn a_start_ends_although_a_giver_has_started_again_unheard() {
    for loses_its_disk in [false, true] {
        let (mut world, [l, r, a, ..]) = (World::new(Setup::default()), cast());
        world.corrupt(l);
        stop_seals(&mut world);
        world.crash(r);
        let held_by_a = world.put(AUTHOR, KEY, "undecided");
        world.stall(&held_by_a, [a]);
        world.drop_if(move |it| it.is_from(l) && it.is_to(r));
        let entries = drop_peer_to(&mut world, r, |peer| matches!(peer, Peer::Entries(_)));
        world.start(r);
        world.run_for(ms(500));
        assert!(!has_started(&world, r));

        let cut = world.drop_if(move |it| it.involves(a) && it.involves(r));
        if loses_its_disk {
            world.wipe(a)
        } else {
            world.crash(a)
        }
        start_and_await(&mut world, a);
        [cut, entries].into_iter().for_each(|rule| world.lift(rule));
        assert!(world.run_within(ms(2_000), |world| has_started(world, r)), "{loses_its_disk}");
        world.settle();
    }
}

/// How long R takes to start, beside a silent liar, while so many parts commit in each millisecond.
fn start_under_load(per_ms: u32, round_trip: Duration) -> Option<Duration> {
    let (mut world, [l, r, ..]) = (World::new(Setup { members: 340, ..Setup::default() }), cast());
    world.set_weather(Weather { latency: round_trip / 2, ..Weather::default() });
    world.take_over(l);
    world.crash(r);
    world.run_for(ms(1_500));
    let (mut numbers, mut began) = (0_u32.., None);
    for tick in 0..1_500 {
        if tick == 300 {
            world.start(r);
            began = Some(world.now());
        }
        if has_started(&world, r) {
            return began.map(|began| world.now().since(began));
        }
        for number in numbers.by_ref().take(10 * per_ms as usize) {
            let write =
                world.put(MemberId((number % 340) as u16), &format!("rec/r0/g/{number}"), "");
            world.start_commit(&write);
        }
        world.run_for(ms(10));
    }
    None
}

/// The list grows while it is fetched, and what was added after the `Hello` is of no use to a start.
#[test]
fn a_start_does_not_chase_a_busy_shard_for_ever() {
    let took = start_under_load(8, ms(100));
    assert!(took.is_some_and(|took| took < ms(6_000)), "{took:?}");
}

/// Has the liar add a `fake` to every hand-over that it gives, as committed. R needs that hand-over.
fn slip_in(world: &mut World, fake: &Submission) {
    let ([l, .., d], header, part) = (cast(), fake.header.clone(), fake.parts[0].1.clone());
    let stamp = header.stamp();
    world.corrupt(l);
    rewrite_peer_from(world, l, move |peer| match peer {
        Peer::HandOver(page) => {
            page.listed.push(Listed {
                stamp,
                holding: Holding::Committed,
                reached: Reached::Verdict,
            });
        }
        Peer::Entries(entries) => {
            let part = Some((header.clone(), part.clone()));
            entries.handed.insert(0, Handed { stamp, part, quorum: None });
        }
        _ => {}
    });
    world.drop_if(move |it| it.is_from(d) && matches!(it.peer(), Some(Peer::HandOver(_))));
}

/// Two honest replicas then hold it, and would hand it to any peer that took their word for a vote.
#[test]
fn a_part_that_its_author_never_sent_does_not_commit_by_way_of_hand_overs() {
    let (mut world, [l, honest @ ..]) = (World::new(Setup::default()), cast());
    stop_seals(&mut world);
    let fake = world.put(AUTHOR, KEY, "forged");
    slip_in(&mut world, &fake);
    let hush = crate::rounds::hush(&mut world);
    for replica in &honest[..3] {
        world.restart(*replica);
        world.run_until(|world| has_started(world, *replica));
        assert_eq!(world.health(*replica).undecided, 1);
    }
    world.lift(hush);
    world.back(l, &fake.header, 0, honest);
    assert!(world.run_within(ms(2_000), |world| are_settled(world, &honest)));
    assert_eq!(world.outcome(&fake.header), Some(Abort));
    assert!(honest.iter().all(|it| !world.votes_of(*it, &fake.header).contains(&0)));
    world.settle();
}

/// Members have signed it, and have thought better of sending it. It puts R in doubt while it is held.
#[test]
fn a_change_to_the_charter_that_is_slipped_into_a_hand_over_leaves_no_one_in_doubt() {
    let (mut world, [l, r, ..]) = (World::new(Setup::default()), cast());
    let mut terms = world.next_terms(world.now() + ms(500));
    World::replace_in(&mut terms, r);
    let begins = terms.begins();
    let fake = world.propose(terms).submission(AUTHOR, world.now());
    slip_in(&mut world, &fake);
    world.restart(r);
    world.run_until(|world| has_started(world, r));
    assert_eq!(world.count(r, Event::HandedOver), 1);
    world.take_over(l);
    world.run_for((begins + ms(100)).since(world.now()));

    assert_eq!((world.charter().version(), world.phase(r)), (1, Some(Phase::Serving)));
    let header = save(&mut world, KEY, "saved");
    assert_eq!(world.votes_of(r, &header), [0]);
    world.settle();
}

/// C is the fourth, and hears of the part only from peers whose budgets members have spent on made-up ones.
#[test]
fn four_decide_a_part_that_one_of_them_first_hears_of_behind_a_flood() {
    let mut world = World::new(Setup { members: 19, ..Setup::default() });
    let [l, r, a, b, c, d] = cast();
    world.take_over(l);
    world.crash(d);
    world.run_for(ms(1_500));
    let draft = Draft { writes: [(KEY.into(), Write::Delete)].into(), ..Draft::default() };
    for author in (8..19).map(MemberId) {
        for to in [r, a, b] {
            for _ in 0..1_000 {
                let header = world.build_at(author, &draft, world.now() - ms(300)).header;
                world.send(raw(author), to, Request::Inquire { header });
            }
        }
        world.run_for(world.hop());
    }
    world.run_for(ms(50));
    assert!(world.count(c, Event::PeerThrottled) > 10_000);

    let write = world.put(AUTHOR, KEY, "saved");
    world.prepare(&write, [r, a, b]);
    assert!(world.run_within(ms(1_000), |world| are_settled(world, &[r, a, b])));
    world.run_until_sealed(write.header.ts());
    world.settle();
}

/// Peers take a seat's beacons in the order of their starts, which nothing signs.
#[test]
fn a_lying_old_key_cannot_leave_its_successor_abstaining_for_good() {
    let (mut world, [l, r, a, b, c, d]) = (World::new(Setup::default()), cast());
    world.corrupt(l);
    let lie = world.rule(move |packet| {
        if let (true, Message::Peer(peer)) = (packet.is_from(l), &mut packet.message)
            && let Peer::Beacon(beacon) = &mut **peer
        {
            (beacon.start, beacon.abstains) =
                (StartNumber::new(u32::MAX, Timestamp::NEVER, 0), true);
        }
        Fate::Pass
    });
    let mut terms = world.next_terms(world.now() + ms(500));
    World::replace_in(&mut terms, l);
    let change = world.propose(terms).submission(AUTHOR, world.now() + ms(2));
    world.commit(&change);
    world.run_for(ms(500));
    world.lift(lie);
    world.run_for(world.charter().begins().since(world.now()));
    world.run_until(|world| world.is_seated(l) && world.phase(l) == Some(Phase::Serving));

    [c, d].into_iter().for_each(|replica| world.crash(replica));
    world.run_for(ms(2_000));
    let write = world.put(AUTHOR, KEY, "saved");
    world.prepare(&write, [r, a, b, l]);
    assert_eq!(world.outcome(&write.header), Some(Commit));
}

#[test]
fn made_up_parts_in_a_hand_over_do_not_hold_a_starters_reports_back() {
    let (mut world, [l, r, .., d]) = (World::new(Setup::default()), cast());
    let fakes = (0..20_000).map(|number| world.put(AUTHOR, &format!("rec/r0/g/{number}"), ""));
    let mut fakes = Vec::from_iter(fakes.map(|it| (it.header, it.parts[0].1.clone())));
    let last = fakes[0].0.clone();
    world.corrupt(l);
    fakes.sort_by_key(|(header, _)| header.stamp());
    rewrite_peer_from(&mut world, l, move |peer| match peer {
        Peer::HandOver(page) => page.listed.extend(fakes.iter().map(|(header, _)| Listed {
            stamp: header.stamp(),
            holding: Holding::Committed,
            reached: Reached::Verdict,
        })),
        Peer::Entries(entries) => {
            let hand = |it: &(Header, _)| Handed {
                stamp: it.0.stamp(),
                part: Some(Clone::clone(it)),
                quorum: None,
            };
            entries.handed = fakes.iter().map(hand).collect();
        }
        _ => {}
    });
    world.drop_if(move |it| it.is_from(d) && matches!(it.peer(), Some(Peer::HandOver(_))));
    let began = world.now();
    world.restart(r);
    world.run_until(|world| has_reported(world, r, &last));
    let took = world.now().since(began);
    assert_eq!(world.count(r, Event::HandedOver), 20_000);
    assert!(took <= ms(4_500), "its first report took {took:?}");
}

#[test]
fn a_restart_takes_no_longer_for_unsealed_data_that_the_replica_has() {
    let (mut world, r) = (World::new(Setup::default()), cast()[1]);
    stop_seals(&mut world);
    let mut restart_after = |writes| {
        world.set_weather(Weather::default());
        for number in 0..writes {
            save(&mut world, &format!("rec/r0/g/{number}"), &"x".repeat(500_000));
        }
        world.set_weather(Weather { latency: ms(75), ..Weather::default() });
        world.run_for(ms(5_000));
        let began = world.now();
        world.kill(r);
        start_and_await(&mut world, r);
        world.now().since(began)
    };
    let [plain, behind_30_mb] = [0, 60].map(&mut restart_after);
    assert!(behind_30_mb < plain + ms(500), "{plain:?}, and then {behind_30_mb:?}");
}

/// The simulator replays in no time, so this counts what a replay does.
#[test]
#[should_panic(expected = "bug 329:")]
fn a_restart_does_not_write_the_spill_again() {
    let (mut world, r) = (World::new(Setup::default()), cast()[1]);
    stop_seals(&mut world);
    world.run_for(ms(5_000));
    for number in 0..60 {
        save(&mut world, &format!("rec/r0/g/{number}"), &"x".repeat(500_000));
    }
    world.run_for(ms(5_000));
    assert!(world.count(r, Event::Spilled) > 0);
    world.kill(r);
    let before = world.count(r, Event::Spilled);
    start_and_await(&mut world, r);
    assert_eq!(world.count(r, Event::Spilled), before, "bug 329: it replays all that is unsealed");
}
