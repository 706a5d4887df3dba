//! What a member can learn of others' records, or take from a replica, by sending it queries of its own making.

use std::array::from_fn;

use ledgerline_protocol::{Reply, Subject, Tag};
use ledgerline_sim::{Hardware, replica};

use crate::*;

fn request(tag: Tag, query: Query) -> Request {
    Request::Read { tag, query, full: false }
}

/// Whether the replica had no page for this query, and so has searched for one.
fn is_searched_for(world: &mut World, query: Query) -> bool {
    let replies = world.ask(raw(READER), replica(0, 0), request(1, query));
    world.run_for(ms(100));
    replies.contains(&Reply::Parked { tag: 1 })
}

/// Sends the queries together, and gives the places of those that are answered, in the order of their answers.
fn race(world: &mut World, queries: impl IntoIterator<Item = Query>, for_ms: u64) -> Vec<Tag> {
    let seen = world.inbox(raw(READER)).len();
    for (tag, query) in (0..).zip(queries) {
        world.send(raw(READER), replica(0, 0), request(tag, query));
    }
    world.run_for(ms(for_ms));
    let replies = world.inbox(raw(READER))[seen..].iter().filter_map(|it| it.reply());
    let tag = |reply: &Reply| match (reply, reply.subject()) {
        (Reply::Answer { .. }, Some(Subject::Tag(tag))) => Some(tag),
        _ => None,
    };
    replies.filter_map(tag).collect()
}

#[test]
fn which_page_is_dropped_tells_nothing_of_others_records() {
    let dropped = |others: &[usize]| {
        let mut world = World::new(setup());
        put_all(&mut world, mail("m2", others.iter().copied()), 500_000);
        let seal = seal(&mut world);
        [0, 1, 2, 3, 4, 0, 1, 2, 3].map(|id| {
            is_searched_for(&mut world, query(seal, SHARD, &format!("mail/{id:05}"), None, 10))
        })
    };
    for others in [&[0][..], &[1, 2, 3], &[0, 2, 4]] {
        assert_eq!(dropped(others), dropped(&[]), "{others:?}");
    }
}

/// All that the reader hears from a replica, and in which millisecond, if the writer has these records of 900 KB. The
/// reader has records of its own on both sides of each, and aims searches at every gap. Meanwhile it races them with
/// searches of its own range and with reads, which would show the turns and the charges.
fn heard_beside(others: [usize; 11], hardware: Hardware) -> Vec<(usize, Reply)> {
    let mut world = World::new(Setup { hardware, ..setup() });
    let note = |id: usize, to: &str| format!("note/{id:02}/m0/{to}");
    put_all(&mut world, (0..24).map(|id| note(id, "m1")), 100_000);
    let others = others.into_iter().zip('a'..).map(|(id, end)| note(id, &format!("m2{end}")));
    put_all(&mut world, others, 900_000);
    let (seal, mut heard) = (seal(&mut world), Vec::new());
    for id in (0..24).rev() {
        let searches = [
            query(seal, SHARD, &format!("note/{id:02}"), None, 9),
            query(seal, SHARD, "note", Some(note(id, "m1").into()), 1),
            query(seal, SHARD, "note/", Some(note(id, "m2").into()), 2),
        ];
        for tag in 0..700 {
            let race = match tag % 20 {
                0 => Some(query(seal, SHARD, "mail-box", None, 1 + tag as u32)),
                9 => Some(Query { target: Target::Key(note(id, "m1").into()), at: Some(seal) }),
                _ => None,
            };
            let seen = world.inbox(raw(READER)).len();
            if let Some(query) = searches.get(tag).cloned().or(race) {
                world.send(raw(READER), replica(0, 0), request(tag as Tag, query));
            }
            world.run_for(ms(1));
            let replies = world.inbox(raw(READER))[seen..].iter().filter_map(|it| it.reply());
            heard.extend(replies.map(|reply| (tag, reply.clone())));
        }
    }
    heard
}

#[test]
fn a_member_hears_the_same_at_the_same_times_wherever_others_records_lie() {
    for background_read in [ms(0), ms(15)] {
        let hardware = Hardware { background_read, ..Hardware::default() };
        let heard = heard_beside(from_fn(|n| n), hardware);
        let pages = heard.iter().filter(|(_, it)| matches!(it, Reply::Answer { tag: 0..3, .. }));
        assert_eq!(pages.count(), 3 * 24);
        for others in [from_fn(|n| 13 + n), from_fn(|n| 2 * n), from_fn(|n| n + n / 10), [5; 11]] {
            assert!(heard_beside(others, hardware) == heard, "{others:?}");
        }
    }
}

/// Else its member could make a part of the table slow to read, and see when the pass got there.
#[test]
fn a_pass_goes_by_the_clock_and_not_by_the_disk() {
    let ends_after_ms = |background_read| {
        let hardware = Hardware { background_read, ..Hardware::default() };
        let mut world = World::new(Setup { hardware, ..setup() });
        put_all(&mut world, mail("m2", 0..30), 1_000_000);
        let page = query(seal(&mut world), SHARD, "mail", None, 1);
        race(&mut world, [page], 0);
        (1..1_000).find(|_| !race(&mut world, [], 1).is_empty())
    };
    // One more job then cuts the page.
    for background_ms in [0, 20, 45] {
        let pass_ms = ends_after_ms(ms(background_ms)).unwrap() - background_ms;
        assert!((400..410).contains(&pass_ms), "8 strides took {pass_ms} ms");
    }
}

/// How many of 400 searches its share allows the reader in 2 s, beside these large records and its `own` small ones.
fn pages_within_share(others: &[&str], own: &[&str], prefix: &str, after: Option<&str>) -> usize {
    let mut world = World::new(setup());
    put_all(&mut world, others.iter().map(|it| it.to_string()), 1_000_000);
    put_all(&mut world, own.iter().map(|it| it.to_string()), 1);
    let seal = seal(&mut world);
    let pages = (1..=400).map(|limit| query(seal, SHARD, prefix, after.map(Key::from), limit));
    pages.map(|page| race(&mut world, [page], 5).len()).sum()
}

fn is_alike([one, other]: [usize; 2]) -> bool {
    10 * one.min(other) > 9 * one.max(other)
}

#[test]
fn the_cost_of_a_search_tells_nothing_of_anothers_record() {
    let others = [&[][..], &["mail/00000/m2/m0"]];
    let pages = others.map(|others| pages_within_share(others, &[], "mail/00000", None));
    assert!(is_alike(pages), "{pages:?}");
}

#[test]
fn a_search_costs_the_same_after_any_key_that_is_not_a_record_of_its_members() {
    let pages = |after| pages_within_share(&["mail/00001/m2/m0"], &[], "mail", Some(after));
    let before_it = pages("mail/00000/m1/m0");
    for after in ["mail/00001/m2/m0", "mail/00002/m1/m0", "mail/00002"] {
        assert!(is_alike([before_it, pages(after)]), "{after}");
    }
}

#[test]
fn a_page_begins_after_any_key() {
    let mut world = World::new(setup());
    put_all(&mut world, mail("m1", [0, 2].into_iter()).chain(mail("m2", 0..3)), 1);
    let seal = seal(&mut world);
    for after in ["mail/00000/m1/m0", "mail/00000/m2/m0", "mail/00001/m1/m0", "mail/00002"] {
        let page = read(&mut world, READER, query(seal, SHARD, "mail", Some(after.into()), 9));
        let keys = Vec::from_iter(page.unwrap().rows.into_iter().map(|row| row.key));
        assert_eq!(keys, [Key::from("mail/00002/m1/m0")], "{after}");
    }
}

#[test]
fn the_cost_of_a_search_tells_nothing_of_what_follows_a_record_of_its_members() {
    let (others, own) = ([&[][..], &["mail/00001/m2/m0"]], "mail/00001/m1/m0");
    let pages = others.map(|others| pages_within_share(others, &[own], "mail", Some(own)));
    assert!(is_alike(pages), "{pages:?} pages, without that record and beside it");
}

#[test]
fn the_cost_of_a_search_tells_nothing_under_a_shorter_prefix() {
    let others = [&[][..], &["mail/00000/m2/m0"]];
    let pages = others.map(|others| pages_within_share(others, &[], "mail", None));
    assert!(is_alike(pages), "{pages:?} pages, without that record and beside it");
}

/// The two tests above need only one pass. Here each search needs its own.
#[test]
fn a_pass_costs_whole_strides() {
    let passes = |others: usize| {
        let mut world = World::new(setup());
        put_all(&mut world, mail("m2", 0..others), 1_000_000);
        let seal = seal(&mut world);
        let pages = (0..400).map(|round| query(seal, SHARD, "mail", ever_earlier(round), 1));
        pages.map(|page| race(&mut world, [page], 5).len()).sum::<usize>()
    };
    let [none, one, four, five] = [0, 1, 4, 5].map(passes);
    assert!(none == one && one == four && five < four, "{none}, {one}, {four} and {five} passes");
}

#[test]
fn deleted_rows_are_paid_for_from_the_members_share() {
    let own = Vec::from_iter((0..32_768).map(|id| format!("mail-box/m1/{id}")));
    for (table, keys) in [("mail-box", own), ("mail", mail("m2", 0..32_768).collect())] {
        let mut world = World::new(setup());
        put_all(&mut world, keys.iter().cloned(), 1);
        write_all(&mut world, keys.into_iter(), Write::Delete);
        let seal = seal(&mut world);
        let pages = (0..100).map(|round| query(seal, SHARD, table, ever_earlier(round), 1));
        let pages = pages.map(|page| race(&mut world, [page], 20).len()).sum::<usize>();
        // Each passes 4 MiB, and the share of two seconds is 160 MiB.
        assert!((30..=45).contains(&pages), "{pages} pages of {table}");
    }
}

#[test]
fn a_page_is_kept_only_until_the_next_is_asked_for() {
    let mut world = World::new(setup());
    put_all(&mut world, mail("m1", 0..3), 1);
    let seal = seal(&mut world);
    let first = query(seal, SHARD, "mail", None, 1);
    let second = query(seal, SHARD, "mail", mail("m1", 0..1).next().map(Key::from), 1);
    let searched = [&first, &first, &second, &second, &first];
    let searched = searched.map(|it| is_searched_for(&mut world, it.clone()));
    assert_eq!(searched, [true, false, true, false, true]);
}

#[test]
fn a_page_that_has_long_been_waited_for_outlasts_the_members_other_pages() {
    let mut world = World::new(setup());
    let seal = seal(&mut world);
    let page = |limit| query(seal, SHARD, "mail", None, limit);
    assert!(is_searched_for(&mut world, page(1)) && !is_searched_for(&mut world, page(1)));
    assert!((2..10).all(|limit| is_searched_for(&mut world, page(limit))));
    assert!(!is_searched_for(&mut world, page(1)));
}

#[test]
fn no_seal_is_too_far_off_to_be_refused() {
    let mut world = World::new(setup());
    for (seal, limit) in [(u64::MAX, 0), (u64::MAX, 1), (u64::MAX / 1_000, 0)] {
        let query = query(Epoch(seal), SHARD, "mail", None, limit);
        let replies = world.ask(raw(READER), replica(0, 0), request(1, query));
        let refusal = Refusal::NotReady;
        assert_eq!(replies, [Reply::Refused { subject: Subject::Tag(1), refusal }]);
    }
    seal(&mut world);
}
