//! What a member can learn of others' records, or take from a replica, by sending it queries of its own making.

use ledgerline_protocol::{Reply, Subject, Tag};
use ledgerline_sim::replica;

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

/// Searches take turns, so the second is answered first just if the first takes two strides.
#[test]
fn the_order_of_answers_does_not_single_out_anothers_key() {
    let mut world = World::new(setup());
    put_all(&mut world, mail("m2", 0..220), 20_000);
    put_all(&mut world, mail("m1", 0..30), 1);
    let seal = seal(&mut world);
    let is_in_doubt = |after: &String| {
        let firsts = Vec::from_iter((31..=38).map(|limit| {
            let probe = query(seal, SHARD, "mail", Some(after.as_str().into()), limit);
            let short = query(seal, SHARD, "tally", Some(after.as_str().into()), limit);
            race(&mut world, [probe, short], 150)[0]
        }));
        firsts.contains(&0) && firsts.contains(&1)
    };
    let in_doubt = mail("m1", 0..30).filter(is_in_doubt).count();
    assert!((5..20).contains(&in_doubt), "a stride may end at {in_doubt} of the rows");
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
#[should_panic(expected = "bug 537:")]
fn the_cost_of_a_search_tells_nothing_of_what_follows_a_record_of_its_members() {
    let (others, own) = ([&[][..], &["mail/00001/m2/m0"]], "mail/00001/m1/m0");
    let pages = others.map(|others| pages_within_share(others, &[own], "mail", Some(own)));
    assert!(is_alike(pages), "bug 537: {pages:?} pages, without that record and beside it");
}

#[test]
#[should_panic(expected = "bug 537:")]
fn the_cost_of_a_search_tells_nothing_under_a_shorter_prefix() {
    let others = [&[][..], &["mail/00000/m2/m0"]];
    let pages = others.map(|others| pages_within_share(others, &[], "mail", None));
    assert!(is_alike(pages), "bug 537: {pages:?} pages, without that record and beside it");
}

#[test]
fn deleted_rows_are_paid_for_from_the_members_share() {
    let mut world = World::new(setup());
    put_all(&mut world, mail("m2", 0..32_768), 1);
    write_all(&mut world, mail("m2", 0..32_768), Write::Delete);
    let seal = seal(&mut world);
    let pages = (1..=100).map(|limit| query(seal, SHARD, "mail", None, limit));
    let pages = pages.map(|page| race(&mut world, [page], 20).len()).sum::<usize>();
    // Each passes 4 MiB, and the share of two seconds is 160 MiB.
    assert!((30..=45).contains(&pages), "{pages} pages");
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
