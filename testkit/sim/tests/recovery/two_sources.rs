//! Only two peers have what a replica lacks. They may be the last two sound ones that work, or a liar
//! and a disk with an altered row, and the replica cannot tell which.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use ledgerline_protocol::{
    Digest, Draft, Message, Page, Peer, Phase, ReplicaId, Seal, Statement, Write, decode, encode,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Dice, Fate, Setup, World, ms};

use crate::script::*;

const COUNTER: &str = "acct/m6/n";
const DELETED: &str = "rec/r0/g/deleted";

fn write(world: &mut World, writes: impl IntoIterator<Item = (String, Write)>) {
    let writes = writes.into_iter().map(|(key, write)| (key.into(), write)).collect();
    let submission = world.build(AUTHOR, &Draft { writes, ..Draft::default() });
    assert_saved(&world.commit(&submission));
}

/// One epoch of two slices, with every kind of write.
fn write_a_busy_epoch(world: &mut World) {
    let start = world.charter().end_of(world.charter().epoch_of(world.now()));
    world.run_for(start.since(world.now()));
    for numbers in [0..600, 600..1_200] {
        write(world, numbers.map(|it| (format!("rec/r0/g/{it}"), Write::Put([].into()))));
    }
    let writes = [
        (KEY, Write::Put("new".into())),
        (DELETED, Write::Delete),
        (COUNTER, Write::Add(7)),
        ("acct/m6/rest", Write::Add(-7)),
    ];
    write(world, writes.map(|(key, write)| (key.into(), write)));
}

/// A page's digest leaves out the signatures on its seals.
fn digest_of(page: &Page) -> Digest {
    let mut page = page.clone();
    for (_, row) in page.rows.iter_mut().filter(|(key, _)| key[0] == b'h' && key[9..] == [0; 4]) {
        let (kind, seal): (u8, Seal) = decode(row.as_ref().unwrap()).unwrap();
        *row = Some(encode(&(kind, Seal { signatures: Default::default(), ..seal })));
    }
    page.digest()
}

/// A change to one row of a page. It is given the row's key, and drops the row by returning false.
type Alteration = Box<dyn Fn(&[u8], &mut Option<Vec<u8>>) -> bool>;

/// L and R alter their pages alike, a third peer says that it lacks them, and the others are cut off.
/// Returns whether any page has been altered.
fn offer_altered_pages(world: &mut World, alter: Alteration) -> Rc<Cell<bool>> {
    let [l, r, copier, behind, ..] = cast();
    let was_altered = Rc::new(Cell::new(false));
    let altering = was_altered.clone();
    world.rule(move |packet| {
        let is_from_either = packet.is_from(l) || packet.is_from(r);
        let (is_to_copier, is_from_behind) = (packet.is_to(copier), packet.is_from(behind));
        let Message::Peer(peer) = &mut packet.message else { return Fate::Pass };
        match &mut **peer {
            Peer::WantPage { full, .. } => *full = true,
            Peer::Page { digest, page: Some(page), .. } if is_to_copier && is_from_either => {
                let truth = page.clone();
                page.rows.retain_mut(|(key, row)| alter(key, row));
                *digest = digest_of(page);
                altering.set(altering.get() || *page != truth);
            }
            Peer::Page { tag, .. } if is_from_behind => **peer = Peer::NoPage { tag: *tag },
            Peer::Page { .. } if is_to_copier => return Fate::Drop,
            _ => {}
        }
        Fate::Pass
    });
    was_altered
}

fn set_row(key: &'static str, to: Option<Vec<u8>>) -> Alteration {
    Box::new(move |name, row| {
        if name[1..] == *key.as_bytes() {
            row.clone_from(&to);
        }
        true
    })
}

fn replace_bytes(old: &'static [u8], new: &'static [u8]) -> Alteration {
    Box::new(move |_, row| {
        let place = row.as_ref().and_then(|row| row.windows(old.len()).position(|it| it == old));
        if let (Some(place), Some(row)) = (place, row) {
            row[place..][..new.len()].copy_from_slice(new);
        }
        true
    })
}

fn drop_slice(number: u8) -> Alteration {
    Box::new(move |key, _| key[0] != b'h' || key[9..] != [0, 0, 0, number])
}

/// The copier misses a busy epoch, and is offered an altered form of it. The world compares its store
/// with the others' at every seal that it reaches. `alteration` is shown the stores from before.
/// Says whether any page was altered.
fn catch_up_beside(alteration: impl Fn(&World) -> Alteration) -> (World, bool) {
    let mut world = with_a_sealed_record();
    let [l, _, copier, ..] = cast();
    let deleted = save(&mut world, DELETED, "old");
    world.run_until_sealed(deleted.ts());
    let alter = alteration(&world);
    world.corrupt(l);
    world.crash(copier);
    write_a_busy_epoch(&mut world);
    world.run_for(ms(8_000));
    let was_altered = offer_altered_pages(&mut world, alter);
    world.start(copier);
    world.run_for(ms(5_000));
    (world, was_altered.get())
}

fn assert_is_not_misled_by(alteration: impl Fn(&World) -> Alteration) {
    let (mut world, was_altered) = catch_up_beside(alteration);
    assert!(was_altered);
    assert_eq!(world.count(cast()[2], Event::CaughtUp), 0);
    world.settle();
}

#[test]
fn a_liar_and_one_disk_cannot_pass_an_altered_record() {
    assert_is_not_misled_by(|_| replace_bytes(b"\x03\0\0\0new", b"\x03\0\0\0bad"));
}

#[test]
fn nor_a_record_that_is_missing_or_old_or_deleted() {
    assert_is_not_misled_by(|_| set_row(KEY, None));
    assert_is_not_misled_by(|world| set_row(KEY, world.stored_row(cast()[0], KEY)));

    // The history says that it was deleted, so no peer is asked.
    let (mut world, was_altered) =
        catch_up_beside(|world| set_row(DELETED, world.stored_row(cast()[0], DELETED)));
    assert!(!was_altered && world.count(cast()[2], Event::CaughtUp) > 0);
    assert_eq!(world.stored_row(cast()[2], DELETED), None);
    world.settle();
}

#[test]
fn nor_a_history_that_names_another_key() {
    assert_is_not_misled_by(|_| replace_bytes(b"deleted", b"deletes"));
}

#[test]
fn nor_a_history_that_lacks_a_slice() {
    assert_is_not_misled_by(|_| drop_slice(1));
    assert_is_not_misled_by(|_| drop_slice(2));
}

#[test]
fn nor_a_history_that_lacks_an_epoch() {
    assert_is_not_misled_by(|world| {
        let busy = world.charter().epoch_of(world.now()) + 1;
        Box::new(move |key, _| key[0] != b'h' || key[1..9] != busy.0.to_be_bytes())
    });
}

/// The pages after the first are asked for ahead, and are kept before any seal can vouch for them.
#[test]
fn nor_a_page_of_history_that_comes_before_its_turn() {
    let (mut world, [l, _, copier, ..]) = (with_a_sealed_record(), cast());
    world.corrupt(l);
    world.crash(copier);
    for round in 0..60 {
        let name = if round < 40 { "early" } else { "later" };
        let row = |it| (format!("rec/r0/g/{name}-{round}-{it:x<200}"), Write::Put([].into()));
        write(&mut world, (0..450).map(row));
        world.run_for(ms(100));
    }
    world.run_for(ms(8_000));
    let was_altered = offer_altered_pages(&mut world, replace_bytes(b"later", b"false"));
    world.start(copier);
    world.run_for(ms(10_000));
    assert!(was_altered.get());
    assert_eq!(world.count(copier, Event::CaughtUp), 0);
    world.settle();
}

/// Two replicas miss what the liar and the other three seal. Then the liar falls silent and one of the
/// three goes down, and the shard needs those two.
fn assert_four_go_on(mut world: World, away_ms: u64) {
    let [l, down, a, _, behind @ ..]: [ReplicaId; 6] = cast();
    let absences = behind.map(|it| world.isolate(it));
    write_a_busy_epoch(&mut world);
    world.run_for(ms(away_ms));
    world.take_over(l);
    world.crash(down);
    absences.into_iter().for_each(|rule| world.lift(rule));
    let present = world.charter().epoch_of(world.now());
    let is_back = |world: &World, it| {
        world.phase(it) == Some(Phase::Serving) && world.health(it).applied > present
    };
    assert!(world.run_within(ms(20_000), |world| behind.iter().all(|it| is_back(world, *it))));
    for key in [KEY, COUNTER] {
        assert!(behind.iter().all(|it| world.stored_row(*it, key) == world.stored_row(a, key)));
    }
    save(&mut world, KEY, "later");
    world.settle();
}

#[test]
fn four_go_on_although_two_of_them_must_copy_from_the_other_two() {
    assert_four_go_on(with_a_sealed_record(), 8_000);
}

#[test]
fn and_although_those_two_have_no_data_at_all() {
    assert_four_go_on(World::new(Setup::default()), 8_000);
}

/// A copy of all the data takes three sources, and the liar is the third only until it has begun.
#[test]
fn and_although_the_liar_lures_them_into_a_full_copy() {
    let mut world = World::new(Setup::default());
    let [l, down, a, _, behind @ ..]: [ReplicaId; 6] = cast();
    behind.iter().for_each(|it| world.crash(*it));
    behind.iter().for_each(|it| _ = keep_first_seal_from(&mut world, *it));
    save(&mut world, KEY, "early");
    world.run_for(ms(8_000));
    world.corrupt(l);
    world.drop_if(move |it| it.is_from(l) && matches!(it.peer(), Some(Peer::Page { .. })));
    world.crash(down);
    behind.iter().for_each(|it| world.start(*it));
    world.run_until(|world| behind.iter().all(|it| world.count(*it, Event::FullCopy) == 1));
    world.take_over(l);
    assert_all_serve_within_a_minute(&mut world, &cast()[2..]);
    let header = save(&mut world, DELETED, "later");
    world.run_until_sealed(header.ts());
    assert!(behind.iter().all(|it| world.stored_row(*it, KEY) == world.stored_row(a, KEY)));
    world.settle();
}

#[test]
fn and_although_they_were_away_for_longer_than_the_retention_period() {
    let mut setup = Setup::default();
    setup.timing.retention_epochs = 6;
    let mut world = World::new(setup);
    world.run_for(ms(15_000));
    assert_four_go_on(world, 30_000);
}

/// The copier misses a write, and then some `changes` of keys. The seals stop so many epochs `after` the
/// last old key's time. Only the liar's beacons reach it. Says whether it took a page from that one source.
fn hears_out_a_lone_liar(changes: usize, after: u64) -> bool {
    let mut world = with_a_sealed_record();
    let [l, _, copier, _, rotated @ ..] = cast();
    world.corrupt(l);
    world.crash(copier);
    save(&mut world, KEY, "new");
    for (number, seat) in rotated.into_iter().take(changes).enumerate() {
        let mut terms = world.next_terms(world.now() + ms(500));
        World::replace_in(&mut terms, seat);
        let last = world.charter().epoch_of(terms.begins()) - 1 + after;
        if number + 1 == changes {
            world.drop_if(
                move |it| matches!(it.statement(), Some(Statement::Report(it)) if it.epoch > last),
            );
        }
        let change = world.propose(terms).submission(AUTHOR, world.now() + ms(2));
        assert_saved(&world.commit(&change));
        world.run_for(ms(15_000));
    }
    world.drop_if(move |it| {
        it.is_to(copier) && !it.is_from(l) && matches!(it.peer(), Some(Peer::Beacon(_)))
    });
    let alter = replace_bytes(b"\x03\0\0\0new", b"\x03\0\0\0bad");
    let was_altered = offer_altered_pages(&mut world, alter);
    world.drop_if(move |it| !it.is_from(l) && matches!(it.peer(), Some(Peer::Page { .. })));
    world.start(copier);
    world.run_for(ms(5_000));
    assert_eq!(world.phase(copier), Some(Phase::CatchingUp));
    assert_eq!(world.count(copier, Event::CaughtUp), 0);
    world.settle();
    was_altered.get()
}

#[test]
fn a_lone_source_is_never_heard_even_at_the_end_of_a_keys_time() {
    for (changes, after) in [(1, 0), (1, 1), (2, 0)] {
        assert!(!hears_out_a_lone_liar(changes, after), "{changes} changes, {after} epochs after");
    }
}

/// Two replicas miss a busy epoch, after which the seals stop. Only the beacons and pages of the liar and of
/// R reach them.
fn two_beside_two_sources() -> World {
    let mut world = with_a_sealed_record();
    let [l, r, _, _, behind @ ..] = cast();
    let deleted = save(&mut world, DELETED, "old");
    world.run_until_sealed(deleted.ts());
    world.corrupt(l);
    behind.iter().for_each(|it| world.crash(*it));
    write_a_busy_epoch(&mut world);
    world.run_for(ms(8_000));
    stop_seals(&mut world);
    world.run_for(ms(7_000));
    world.drop_if(move |it| {
        let is_data = matches!(it.peer(), Some(Peer::Beacon(_) | Peer::Page { .. }));
        is_data && !it.is_from(l) && !it.is_from(r) && behind.iter().any(|copier| it.is_to(*copier))
    });
    world
}

fn spoil(page: &mut Page, dice: &mut Dice) {
    let rows = &mut page.rows;
    let longest = if dice.chance(0.5) { 3 } else { rows.len() };
    let [one, other] = [longest, rows.len()].map(|it| dice.index(it.min(rows.len())));
    match dice.index(9) {
        0 => drop(rows.remove(one)),
        1 => rows.insert(other, rows[one].clone()),
        2 => rows.swap(one, other),
        3 => rows[one].1 = rows[other].1.clone(),
        4 => rows[one].1 = None,
        5 => rows[one].1.get_or_insert_default().push(0),
        6 => {
            rows.truncate(one);
            page.more = false;
        }
        _ => {
            let row = rows[one].1.get_or_insert(vec![0]);
            let place = dice.index(row.len());
            row[place] ^= 1 << dice.index(8);
        }
    }
}

/// The world compares each store with the others' at every seal that it reaches.
#[test]
fn whatever_a_liar_and_one_disk_do_to_their_pages_the_copy_is_exact() {
    let [l, r, _, a, behind @ ..] = cast();
    for seed in 0..20 {
        let mut world = two_beside_two_sources();
        world.rule(move |packet| {
            let is_from_either = packet.is_from(l) || packet.is_from(r);
            let Message::Peer(peer) = &mut packet.message else { return Fate::Pass };
            if let Peer::WantPage { full, .. } = &mut **peer {
                *full = true;
            }
            let Peer::Page { tag, digest, page: Some(page) } = &mut **peer else {
                return Fate::Pass;
            };
            // The two spoil each page alike.
            let dice = &mut Dice::new(seed ^ *tag);
            if is_from_either && dice.chance(0.7) {
                spoil(page, dice);
                let is_seal = |key: &[u8]| key[0] == b'h' && key[9..] == [0; 4];
                let is_unreadable = |(key, row): &(Vec<u8>, Option<Vec<u8>>)| {
                    is_seal(key) && row.as_ref().is_none_or(|it| decode::<(u8, Seal)>(it).is_err())
                };
                if !page.rows.iter().any(is_unreadable) {
                    *digest = digest_of(page);
                }
            }
            Fate::Pass
        });
        behind.iter().for_each(|it| world.start(*it));
        let have_copied =
            |world: &World| behind.iter().all(|it| world.count(*it, Event::CaughtUp) > 0);
        assert!(world.run_within(ms(200_000), have_copied), "seed {seed}");
        for copier in behind {
            assert_eq!(world.count(copier, Event::FullCopy), 0);
            for key in [KEY, DELETED, COUNTER] {
                assert_eq!(world.stored_row(copier, key), world.stored_row(a, key), "seed {seed}");
            }
        }
        assert!(behind.iter().any(|it| world.count(*it, Event::PageDisputed) > 0));
        world.settle();
    }
}

/// A copy cannot be abandoned, and the shard needs these two.
#[test]
fn a_liar_that_lures_two_into_a_copy_and_falls_silent_stops_nothing() {
    let (mut world, [l, _, _, _, behind @ ..]) = (two_beside_two_sources(), cast());
    drop_peer(
        &mut world,
        |peer| matches!(peer, Peer::Page { page: Some(page), .. } if page.rows[0].0[0] != b'h'),
    );
    behind.iter().for_each(|it| world.start(*it));
    world.run_for(ms(5_000));
    for copier in behind {
        assert_eq!(world.stored_row(copier, COUNTER), world.stored_row(l, COUNTER));
        assert_eq!(world.count(copier, Event::CaughtUp), 0);
    }
    world.take_over(l);
    cast()[1..].iter().for_each(|it| world.restart(*it));
    world.settle();
}

/// How long the two take once they can hear their honest peers again, after the liar has sent them a row
/// at a time for two minutes, ever more slowly. Or else it has sent nothing.
fn wait_after_a_liar(is_dribbling: bool) -> Duration {
    let (mut world, [l, _, _, _, behind @ ..]) = (two_beside_two_sources(), cast());
    let (began, delay) = (world.now(), Rc::new(Cell::new(ms(0))));
    let slowness = delay.clone();
    world.rule(move |packet| {
        let is_from_liar = packet.is_from(l);
        let Message::Peer(peer) = &mut packet.message else { return Fate::Pass };
        match &mut **peer {
            Peer::Page { digest, page: Some(page), .. } if is_from_liar && is_dribbling => {
                page.rows.truncate(1);
                *digest = digest_of(page);
                Fate::Delay(slowness.get())
            }
            Peer::Page { .. } if is_from_liar => Fate::Drop,
            _ => Fate::Pass,
        }
    });
    behind.iter().for_each(|it| world.start(*it));
    while world.now() < began + ms(120_000) {
        delay.set(ms(800) + world.now().since(began) / 2);
        world.run_for(ms(100));
    }
    world.take_over(l);
    world.heal();
    let healed = world.now();
    // The first answers are lost, so it shows if the liar has made them more patient.
    let loss = drop_peer(&mut world, |peer| matches!(peer, Peer::Page { .. }));
    world.run_for(ms(2_000));
    world.lift(loss);
    let have_copied = |world: &World| behind.iter().all(|it| world.count(*it, Event::CaughtUp) > 0);
    assert!(world.run_within(ms(600_000), have_copied));
    world.now().since(healed)
}

#[test]
fn a_liar_wastes_no_time_once_there_are_others_to_ask() {
    assert!(wait_after_a_liar(false) < ms(10_000));
    let waited = wait_after_a_liar(true);
    assert!(waited < ms(10_000), "they waited for {waited:?}");
}

#[test]
fn two_sources_are_waited_for_however_narrow_their_links() {
    let (mut world, [_, _, _, _, behind @ ..]) = (two_beside_two_sources(), cast());
    world.rule(|packet| match packet.peer() {
        Some(Peer::Page { page: Some(_), .. }) => Fate::Delay(ms(8_000)),
        _ => Fate::Pass,
    });
    behind.iter().for_each(|it| world.start(*it));
    let have_copied = |world: &World| behind.iter().all(|it| world.count(*it, Event::CaughtUp) > 0);
    assert!(world.run_within(ms(200_000), have_copied), "no page is ever in time");
}
