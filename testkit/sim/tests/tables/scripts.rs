//! What a page tells, what it costs, how long a seal is held, and what a liar can do.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use ledgerline_adversary::LiarKind;
use ledgerline_protocol::{Message, Reply, Subject};
use ledgerline_sim::{Fate, Hardware, client, replica};

use crate::*;

fn keys(page: &TablePage) -> Vec<String> {
    page.rows.iter().map(|row| row.key.to_string()).collect()
}

fn first_page(world: &mut World, seal: Epoch) -> Result<Vec<String>, ReadError> {
    read(world, READER, query(seal, SHARD, "mail", None, 10)).map(|page| keys(&page))
}

fn hold(world: &mut World, seal: Epoch) {
    assert_eq!(
        read(world, READER, query(seal, SHARD, "mail", None, 0)),
        Ok(TablePage::NOTHING_YET)
    );
}

/// A world with three records for the reader, and their seal.
fn small(setup: Setup) -> (World, Epoch, Vec<String>) {
    let mut world = World::new(setup);
    put_all(&mut world, mail("m1", 0..3), 1);
    let seal = seal(&mut world);
    (world, seal, mail("m1", 0..3).collect())
}

#[test]
fn pages_are_the_same_however_many_of_others_records_must_be_passed() {
    let list = |others: usize| {
        let hardware = Hardware { background_read: ms(60), ..Hardware::default() };
        let mut world = World::new(Setup { hardware, ..setup() });
        put_all(&mut world, mail("m1", [0, 1, 150, 299].into_iter()), 1);
        put_all(&mut world, mail("m2", 0..others), 100_000);
        let (seal, heard) = (seal(&mut world), Rc::new(RefCell::new(String::new())));
        world.set_deadline(READER, ms(180));
        let record = heard.clone();
        world.rule(move |packet| {
            if packet.to == client(READER) {
                *record.borrow_mut() += &format!("{:?}", packet.message);
            }
            Fate::Pass
        });
        let (mut pages, mut after, mut waits) = (Vec::new(), None, 0);
        while pages.last().is_none_or(|(_, more)| *more) {
            match read(&mut world, READER, query(seal, SHARD, "mail", after.clone(), 3)).unwrap() {
                page if page == TablePage::NOTHING_YET => waits += 1,
                page => {
                    after = page.rows.last().map(|row| row.key.clone());
                    pages.push((keys(&page), page.more));
                }
            }
            assert!(waits < 20, "the search makes no headway");
        }
        assert!(heard.borrow().contains("/m1/") && !heard.borrow().contains("/m2/"));
        (pages, waits)
    };
    let ((alone, 0), (among_others, 2..)) = (list(0), list(300)) else {
        panic!("only the long search outlasts a read");
    };
    assert_eq!(alone.iter().map(|(keys, _)| keys.len()).collect::<Vec<_>>(), [3, 1]);
    assert_eq!(alone, among_others);
}

#[test]
fn a_search_goes_through_others_keys_once_and_misses_none_of_its_own() {
    assert!(search_among_others("mail", "mail/0") < 3 * 6_000 * 150);
}

#[test]
fn nor_does_one_go_through_them_where_it_can_begin_at_its_members_name() {
    assert!(search_among_others("mail-box", "mail-box") < 3 * 2_000 * 150);
}

/// The names of its readers follow `before_name`. Gives how much the replicas have read for ten pages.
fn search_among_others(table: &str, before_name: &str) -> usize {
    let mut world = World::new(setup());
    let names = ["m0", "m1-", "m1", "m10", "m2"];
    let boxes =
        |to: &'static str| (0..1_000).map(move |from| format!("{before_name}/{to}/{from:04}"));
    put_all(&mut world, names.into_iter().flat_map(boxes), 100);
    let (seal, before) = (seal(&mut world), scanned_bytes(&world));
    assert_eq!(all_pages(&mut world, seal, table, 101), Vec::from_iter(boxes("m1")));
    scanned_bytes(&world) - before
}

fn all_pages(world: &mut World, seal: Epoch, prefix: &str, limit: u32) -> Vec<String> {
    let (mut all, mut more) = (Vec::<String>::new(), true);
    while more {
        let after = all.last().map(|key| key.as_str().into());
        let page = read(world, READER, query(seal, SHARD, prefix, after, limit)).unwrap();
        assert!(!page.more || page.rows.len() == limit as usize, "a page has ended early");
        more = page.more;
        all.extend(keys(&page));
    }
    all
}

/// A list of 16 MiB has room for 64,512 of these keys, so one page has keys from two lists.
#[test]
fn keys_that_do_not_fit_one_list_are_found_by_another_pass() {
    let mut world = World::new(setup());
    let own = Vec::from_iter((0..66_000).map(|id| format!("mail/{id:0122}/m1/{:0125}", 0)));
    put_all(&mut world, own.iter().cloned(), 1);
    let seal = seal(&mut world);
    assert!(all_pages(&mut world, seal, "mail", 7_000) == own);
    // The second search waits for the first one's pass, which does not get as far as its place.
    let late = query(seal, SHARD, "mail/", Some(own[65_997].as_str().into()), 9);
    for replica in SHARD.replicas() {
        let query = query(seal, SHARD, "mail/", None, 1);
        world.send(raw(READER), replica, Request::Read { tag: 1, query, full: false });
    }
    world.run_for(ms(20));
    assert_eq!(keys(&read(&mut world, READER, late).unwrap()), own[65_998..]);
}

/// The reader has 5 MB of keys. With 28 other lists, each has 2.3 MB of the least room, so it needs three.
#[test]
fn a_crowd_of_listings_shortens_a_members_lists_and_takes_nothing_from_its_listing() {
    let mut world = World::new(setup());
    let own = Vec::from_iter((0..20_000).map(|id| format!("mail/{id:0122}/m1/{:0125}", 0)));
    put_all(&mut world, own.iter().cloned(), 1);
    // Each listing has another limit, so that it gets no page that was kept.
    let mut limits = 7_000..;
    let mut list = |world: &mut World, seal| {
        let before = scanned_bytes(world);
        assert!(all_pages(world, seal, "mail", limits.next().unwrap()) == own);
        scanned_bytes(world) - before
    };
    let crowd = |world: &mut World, seal| {
        for (member, tag) in
            [0, 2, 3, 4, 5, 6, 7].into_iter().flat_map(|it| (0..4).map(move |n| (it, n)))
        {
            for replica in SHARD.replicas() {
                let query = query(seal, SHARD, &format!("note/{tag}"), None, 1);
                world.send(
                    raw(MemberId(member)),
                    replica,
                    Request::Read { tag, query, full: false },
                );
            }
        }
    };
    let first = seal(&mut world);
    let one_pass = list(&mut world, first);
    assert_eq!(list(&mut world, first), 0);

    // A list that has been made is cut.
    crowd(&mut world, first);
    world.run_for(ms(1_000));
    assert_eq!(list(&mut world, first), 2 * one_pass);

    // The room comes back with their seal's end, and a list that is being made is cut too.
    world.run_for(ms(130_000));
    let second = seal(&mut world);
    assert_eq!(list(&mut world, second), one_pass);
    let third = seal(&mut world);
    crowd(&mut world, third);
    assert_eq!(list(&mut world, third), 3 * one_pass);
}

#[test]
fn the_replicas_that_have_made_a_long_pass_are_asked_for_the_later_pages() {
    let mut world = World::new(setup());
    put_all(&mut world, mail("m2", 0..150), 1_000_000);
    put_all(&mut world, mail("m1", 0..30), 1);
    let (seal, began) = (seal(&mut world), world.now());
    assert_eq!(all_pages(&mut world, seal, "mail", 1).len(), 30);
    // The pass has 36 strides.
    let took = world.now().since(began);
    assert!((ms(1_800)..ms(1_950)).contains(&took), "{took:?}");
}

#[test]
fn a_long_pass_is_not_put_back_by_its_members_other_listings() {
    let mut world = World::new(setup());
    put_all(&mut world, mail("m2", 0..40), 1_000_000);
    let (seal, alone) = (seal(&mut world), replica(0, 0));
    let ask = |world: &mut World, tag, prefix: &str| {
        let query = query(seal, SHARD, prefix, None, 9);
        world.send(raw(READER), alone, Request::Read { tag, query, full: true });
    };
    ask(&mut world, 0, "mail");
    for round in 1..500 {
        ask(&mut world, round, &format!("note/{}", round % 7));
        world.run_for(ms(5));
    }
    let mut replies = world.inbox(raw(READER)).iter().filter_map(|it| it.reply());
    assert!(replies.any(|it| matches!(it, Reply::Answer { tag: 0, .. })));
}

#[test]
fn large_values_end_a_page_early() {
    let mut world = World::new(setup());
    put_all(&mut world, mail("m1", 0..4), limits::VALUE_BYTES);
    let seal = seal(&mut world);
    assert_eq!(first_page(&mut world, seal), Ok(mail("m1", 0..2).collect()));
}

#[test]
fn no_liar_in_any_seat_adds_hides_or_holds_up_a_record() {
    for (kind, seat) in LiarKind::ALL.into_iter().flat_map(|kind| (0..6).map(move |n| (kind, n))) {
        let (mut world, seal, all) = small(setup());
        world.lie(replica(0, seat), kind);
        for _ in 0..6 {
            assert_eq!(first_page(&mut world, seal).as_ref(), Ok(&all), "{kind} in seat {seat}");
        }
    }
}

#[test]
fn a_liar_that_says_it_is_searching_neither_delays_a_page_nor_hides_an_outage() {
    for liar in SHARD.replicas() {
        let (mut world, seal, all) = small(setup());
        world.corrupt(liar);
        world.rule(move |packet| {
            if packet.is_from(liar)
                && let Some(Reply::Answer { tag, .. }) = packet.reply()
            {
                packet.message = Message::Reply(Reply::Parked { tag: *tag });
            }
            Fate::Pass
        });
        let began = world.now();
        assert_eq!(first_page(&mut world, seal), Ok(all));
        assert!(world.now() < began + ms(500));
        liar.peers().take(3).for_each(|it| world.crash(it));
        assert!(first_page(&mut world, seal).is_err());
    }
}

#[test]
fn a_seal_is_held_while_its_member_asks_and_no_longer() {
    let (mut world, held, all) = small(setup());
    hold(&mut world, held);
    let later = seal(&mut world);
    commit(&mut world, [(all[0].as_str().into(), Write::Delete)]);
    for _ in 0..2 {
        world.run_for(TableQuery::HELD_FOR - ms(30_000));
        assert_eq!(first_page(&mut world, held).as_ref(), Ok(&all));
        hold(&mut world, held);
    }
    assert_eq!(first_page(&mut world, later), Err(NOT_KEPT));
    world.run_for(TableQuery::HELD_FOR + ms(2_000));
    assert_eq!(first_page(&mut world, held), Err(NOT_KEPT));
}

#[test]
fn no_asking_keeps_a_seal_for_good() {
    let timing = ledgerline_protocol::Timing { epoch_ms: 5_000, ..Default::default() };
    let (mut world, seal, _) = small(Setup { timing, ..setup() });
    let end = world.charter().end_of(seal) + TableQuery::OLDEST_HELD;
    while world.now() < end {
        hold(&mut world, seal);
        world.run_for(Duration::from_mins(14));
    }
    assert_eq!(first_page(&mut world, seal), Err(NOT_KEPT));
}

#[test]
fn a_disk_holds_nothing_once_it_is_rationed() {
    let (mut world, seal, _) = small(setup());
    hold(&mut world, seal);
    world.run_for(ms(70_000));
    SHARD.replicas().for_each(|it| world.leave_of_the_reserve(it, 24 << 20));
    world.run_for(ms(2_000));
    world.make_room();
    world.run_for(ms(2_000));
    assert_eq!(first_page(&mut world, seal), Err(NOT_KEPT));
}

#[test]
fn a_page_that_is_found_after_a_freeze_is_not_sent() {
    let hardware = Hardware { background_read: ms(150), ..Hardware::default() };
    let (mut world, seal, _) = small(Setup { hardware, ..setup() });
    let query = query(seal, SHARD, "mail", None, 10);
    world.send(raw(READER), replica(0, 0), Request::Read { tag: 9, query, full: true });
    world.run_for(ms(50));
    freeze(&mut world, READER);
    world.run_for(ms(500));
    let replies = world.inbox(raw(READER)).iter().filter_map(|it| it.reply());
    let replies =
        Vec::from_iter(replies.filter(|it| it.subject() == Some(Subject::Tag(9))).cloned());
    let refusal = Refusal::Denied(Violation::Frozen);
    assert_eq!(
        replies,
        [Reply::Parked { tag: 9 }, Reply::Refused { subject: Subject::Tag(9), refusal }]
    );
}

#[test]
fn a_replica_gives_no_page_until_it_serves_again() {
    let (mut world, seal, _) = small(setup());
    let (alone, query) = (replica(0, 0), query(seal, SHARD, "mail", None, 10));
    world.drop_if(move |packet| packet.peer().is_some() && packet.to == alone.into());
    world.run_for(ms(5_000));
    let replies = world.ask(raw(READER), alone, Request::Read { tag: 1, query, full: true });
    assert_eq!(replies, [Reply::Refused { subject: Subject::Tag(1), refusal: Refusal::NotReady }]);
}

#[test]
fn a_member_with_endless_searches_can_still_read_and_holds_up_no_other() {
    let (mut world, _, all) = small(setup());
    put_all(&mut world, mail("m2", 0..200), 100_000);
    let (seal, greedy, began) = (seal(&mut world), MemberId(3), world.now());
    let before = world.instance(replica(0, 0)).store().scanned_bytes();
    for round in 1..200 {
        let query = query(seal, SHARD, "mail", ever_earlier(round), 1);
        for replica in SHARD.replicas() {
            world.send(
                raw(greedy),
                replica,
                Request::Read { tag: 1, query: query.clone(), full: false },
            );
        }
        let key = Query { target: Target::Key("rec/r0/g/k".into()), at: None };
        let replies =
            world.ask(raw(greedy), replica(0, 0), Request::Read { tag: 2, query: key, full: true });
        assert!(replies.iter().any(|it| matches!(it, Reply::Answer { tag: 2, .. })), "{replies:?}");
    }
    let scanned = (world.instance(replica(0, 0)).store().scanned_bytes() - before) as f64;
    let mib_per_s = scanned / f64::from(1 << 20) / world.now().since(began).as_secs_f64();
    assert!((60.0..90.0).contains(&mib_per_s), "{mib_per_s} MiB a second");
    assert_eq!(first_page(&mut world, seal), Ok(all));
}

#[test]
fn a_page_is_refused_below_level_3_and_outside_a_snapshot() {
    let invalid = Err(ReadError::Refused(Refusal::Invalid));
    let (mut world, seal, _) = small(Setup { level: Level::SECOND, ..setup() });
    assert_eq!(first_page(&mut world, seal).map(drop), invalid);
    let (mut world, seal, _) = small(setup());
    let present = Query { at: None, ..query(seal, SHARD, "mail", None, 10) };
    assert_eq!(read(&mut world, READER, present).map(drop), invalid);
}
