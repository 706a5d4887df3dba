//! Honest replicas must cut their pages alike, or a scrub would take the difference for damage.
//! And pages that are copied side by side must add up to the whole.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use ledgerline_adversary::LiarKind;
use ledgerline_protocol::{
    Digest, Draft, Epoch, Message, PageQuery, Peer, Position, ReplicaId, Seal, Selection, Signer,
    Statement, Write, decode, encode,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Hardware, Setup, World, ms};

use crate::script::*;

/// Has the liar sign its reports to `targets` in a large batch, which makes their seals longer.
fn pad_reports(world: &mut World, liar: ReplicaId, targets: [ReplicaId; 2]) {
    let signer = Signer::new(world.charter().consortium(), liar, &world.secret_key(liar));
    world.rule(move |packet| {
        let is_picked = packet.is_from(liar) && targets.iter().any(|it| packet.is_to(*it));
        if let (true, Message::Peer(peer)) = (is_picked, &mut packet.message)
            && let Peer::Report(signed) = &mut **peer
        {
            let padding = (0..1_000)
                .map(|sequence| Statement::Position(Position { sequence, ..Position::default() }));
            let batch = [signed.statement].into_iter().chain(padding).collect();
            *signed = signer.sign(*signed.signature.viewpoint().unwrap(), batch).swap_remove(0);
        }
        Fate::Pass
    });
}

fn history_digests(world: &mut World, liar: ReplicaId, epoch: Epoch, at: Epoch) -> Vec<Digest> {
    let (tag, query) = (epoch.0, PageQuery { at, selection: Selection::History { epoch, row: 0 } });
    for peer in liar.peers() {
        world.send(liar, peer, Peer::WantPage { tag, query: query.clone(), full: false });
    }
    world.run_for(ms(20));
    let digests = world.inbox(liar).iter().filter_map(|packet| match packet.peer()? {
        Peer::Page { tag: answered, digest, .. } if *answered == tag => Some(*digest),
        _ => None,
    });
    digests.collect()
}

#[test]
fn the_signatures_on_seals_do_not_decide_where_a_page_ends() {
    let mut world = World::new(Setup::default());
    let [l, a, b, _, d, r] = cast();
    world.corrupt(l);
    pad_reports(&mut world, l, [a, b]);
    // Every seal then needs the liar's signature.
    world.drop_if(move |packet| {
        (packet.is_from(d) || packet.is_from(r)) && matches!(packet.peer(), Some(Peer::Report(_)))
    });
    for epoch in 0..80 {
        // History leaves out what a key shares with the one before, so the padding comes last.
        let key = |number| format!("rec/r0/g/{number}-{:0196}", 0).into();
        let writes = (0..50 + epoch * 37 % 100).map(|number| (key(number), Write::Delete));
        let submission =
            world.build(AUTHOR, &Draft { writes: writes.collect(), ..Draft::default() });
        assert_saved(&world.commit(&submission));
        world.run_for(ms(1_000));
    }
    world.run_until_sealed(world.now());

    let at = world.health(a).applied;
    let query = PageQuery { at, selection: Selection::History { epoch: Epoch(1), row: 0 } };
    world.send(l, a, Peer::WantPage { tag: 0, query, full: true });
    world.run_for(ms(20));
    let bytes = world.inbox(l).iter().find_map(|packet| match packet.peer()? {
        Peer::Page { tag: 0, page: Some(page), .. } => Some(encode(page).len()),
        _ => None,
    });
    assert!(bytes >= Some(1 << 20), "it is not their size that ends pages: {bytes:?}");
    for epoch in (1..30).map(Epoch) {
        let digests = history_digests(&mut world, l, epoch, at);
        assert_eq!(digests.len(), 5);
        assert_eq!(BTreeSet::from_iter(digests).len(), 1, "pages from epoch {epoch} differ");
    }
    world.settle();
}

fn write_each(world: &mut World, numbers: impl Iterator<Item = usize>, write: &Write) {
    for batch in Vec::from_iter(numbers).chunks(50) {
        let writes = batch.iter().map(|it| (format!("rec/r0/g/{it:04}").into(), write.clone()));
        let submission =
            world.build(AUTHOR, &Draft { writes: writes.collect(), ..Draft::default() });
        assert_saved(&world.commit(&submission));
    }
}

/// The world compares each store with the others at every seal.
#[test]
fn a_copy_in_many_stretches_survives_a_forger_a_crash_and_changes_to_what_it_has_passed() {
    let hardware = Hardware { background_read: ms(20), flush_every: ms(10), ..Hardware::default() };
    let mut world = World::new(Setup { hardware, ..Setup::default() });
    let [l, r, ..] = cast();
    // Ten to a page, and so 40 pages.
    let numbers = || (0..4_000).step_by(10);
    write_each(&mut world, numbers(), &Write::Put(vec![1; 110_000].into()));
    world.run_for(ms(10_000));

    keep_first_seal_from(&mut world, r);
    world.wipe(r);
    world.start(r);
    world.run_until(|world| world.count(r, Event::FullPageCopied) >= 15);
    assert!(world.count(r, Event::CopySplit) > 0);
    world.crash(r);
    let repeated = world.repeated_bytes(r);
    write_each(&mut world, numbers().step_by(3), &Write::Delete);
    write_each(&mut world, numbers().map(|it| it + 1), &Write::Put("new".into()));
    world.run_until_sealed(world.now());

    world.lie(l, LiarKind::Forge);
    start_and_await(&mut world, r);
    assert_eq!(world.count(r, Event::FullCopy), 1, "it went on from where it was");
    assert!(world.repeated_bytes(r) - repeated < 110_000, "it has stored a record twice");
    let lengths =
        ["3990", "3980", "3981"].map(|it| value_at(&mut world, r, &format!("rec/r0/g/{it}")));
    assert_eq!(lengths.map(|value| value.unwrap().len()), ["absent".len(), 110_000, "new".len()]);
    world.settle();
}

/// Each key that is asked for costs two peers a read, and most are those of index rows, which are empty.
#[test]
fn a_catch_up_asks_only_for_the_records_that_the_history_does_not_give_in_full() {
    let (mut world, [_, r, ..]) = (World::new(Setup::default()), cast());
    write_each(&mut world, 0..3_000, &Write::Put("old".into()));
    world.run_for(ms(20_000));
    world.crash(r);
    write_each(&mut world, 0..1_500, &Write::Delete);
    write_each(&mut world, 1_500..4_000, &Write::Put("".into()));
    write_each(&mut world, (0..4_000).step_by(1_000), &Write::Put("new".into()));
    world.run_for(ms(20_000));

    let asked = Rc::new(RefCell::new(BTreeSet::new()));
    let asking = asked.clone();
    world.rule(move |packet| {
        if let Some(Peer::WantPage { query, .. }) = packet.peer()
            && let Selection::Keys(keys) = &query.selection
        {
            asking.borrow_mut().extend(keys.iter().cloned());
        }
        Fate::Pass
    });
    start_and_await(&mut world, r);
    assert_eq!((asked.borrow().len(), world.count(r, Event::FullCopy)), (4, 0));
    let values = ["1000", "1001", "2001", "3001"]
        .map(|it| value_at(&mut world, r, &format!("rec/r0/g/{it}")).unwrap());
    assert_eq!(values, ["new", "absent", "", ""]);
    world.settle();
}

#[test]
fn a_liar_cannot_have_a_peer_hold_a_query_with_keys_of_megabytes() {
    let mut world = World::new(Setup::default());
    let [l, a, ..] = cast();
    world.corrupt(l);
    world.run_for(ms(5_000));
    let at = world.health(a).applied;
    for (tag, key_bytes) in [(1, 256), (2, 2 << 20)] {
        let query =
            PageQuery { at, selection: Selection::Keys(vec!["k".repeat(key_bytes).into()]) };
        world.send(l, a, Peer::WantPage { tag, query, full: false });
    }
    world.run_for(ms(20));
    let refused = world.inbox(l).iter().filter_map(|packet| match packet.peer()? {
        Peer::NoPage { tag } => Some(*tag),
        _ => None,
    });
    assert!(refused.eq([2]));
}

#[test]
fn a_liar_buys_no_verifications_with_a_page_that_no_one_vouches_for() {
    let mut world = World::new(Setup::default());
    let [l, r, a, ..] = cast();
    world.corrupt(l);
    world.run_for(ms(135_000));
    let (at, selection) = (world.health(a).applied, Selection::History { epoch: Epoch(1), row: 0 });
    world.send(l, a, Peer::WantPage { tag: 0, query: PageQuery { at, selection }, full: true });
    world.run_for(ms(20));
    let old_seals = world.inbox(l).iter().find_map(|packet| match packet.peer()? {
        Peer::Page { digest, page: Some(page), .. } => Some((*digest, page.clone())),
        _ => None,
    });
    let (old_digest, old_page) = old_seals.expect("the page was sent");
    rewrite_peer_from(&mut world, l, move |peer| {
        if let Peer::Page { digest, page, .. } = peer {
            (*digest, *page) = (old_digest, Some(old_page.clone()));
        }
    });

    world.run_for(ms(20_000));
    world.crash(r);
    save(&mut world, KEY, "missed");
    world.run_for(ms(8_000));
    start_and_await(&mut world, r);
    assert!(world.count(r, Event::PageDisputed) > 0);
    let spent = world.health(r).verifications;
    assert!(spent < 4 * 128, "{spent} verifications");
    world.settle();
}

/// A page's digest leaves the signatures out, so this page is vouched for.
#[test]
fn a_copied_seal_is_kept_only_with_good_signatures() {
    let mut world = World::new(Setup::default());
    let [l, r, ..] = cast();
    world.corrupt(l);
    let was_forged = Rc::new(Cell::new(false));
    let forging = was_forged.clone();
    rewrite_peer_from(&mut world, l, move |peer| {
        let Peer::Page { page: Some(page), .. } = peer else { return };
        // In an idle shard every row of history is a seal.
        for seal in page.rows.iter_mut().filter_map(|(_, value)| value.as_mut()) {
            let mut decoded: (u8, Seal) = decode(seal).expect("it is a seal's row");
            decoded.1.signatures.0[0].batch.ed25519[0] ^= 1;
            *seal = encode(&decoded);
            forging.set(true);
        }
    });
    // Whoever is asked first, no seal comes by any other way until the liar has had its turn.
    let has_forged = was_forged.clone();
    world.drop_if(move |packet| {
        let holds_seals = match packet.peer() {
            Some(Peer::Page { page, .. }) => page.is_some() && !packet.is_from(l),
            peer => matches!(peer, Some(Peer::Seal(_))),
        };
        holds_seals && packet.is_to(r) && !has_forged.get()
    });
    world.crash(r);
    world.run_for(ms(7_000));
    start_and_await(&mut world, r);
    assert!(was_forged.get() && world.count(r, Event::CaughtUp) > 0);

    let (at, selection) = (world.health(r).applied, Selection::History { epoch: Epoch(1), row: 0 });
    world.send(l, r, Peer::WantPage { tag: 0, query: PageQuery { at, selection }, full: true });
    world.run_for(ms(20));
    let page = world.inbox(l).iter().find_map(|packet| match packet.peer()? {
        Peer::Page { tag: 0, page, .. } => page.clone(),
        _ => None,
    });
    for (_, row) in page.expect("the page was sent").rows {
        let (_, seal): (u8, Seal) = decode(&row.unwrap()).unwrap();
        seal.verify(&mut world.verifier()).expect("it would give receipts that fail");
    }
    world.settle();
}

/// A page's digest leaves the documents out, so these pages are vouched for.
#[test]
fn a_copied_document_is_kept_only_if_it_matches_its_digest() {
    let forgeries: [fn(&mut Vec<u8>); 2] =
        [|row| *row.last_mut().unwrap() ^= 1, |row| row.truncate(row.len() - 1_000)];
    for forge in forgeries {
        let mut world = World::new(Setup::default());
        let ([l, r, ..], document) = (cast(), "x".repeat(1_000));
        save(&mut world, KEY, &document);
        world.run_for(ms(10_000));
        world.corrupt(l);
        let was_forged = Rc::new(Cell::new(false));
        let forging = was_forged.clone();
        rewrite_peer_from(&mut world, l, move |peer| {
            let Peer::Page { page: Some(page), .. } = peer else { return };
            let rows = page.rows.iter_mut().filter_map(|(_, row)| row.as_mut());
            for row in rows.filter(|row| row.ends_with(&[b'x'; 1_000])) {
                forge(row);
                forging.set(true);
            }
        });
        let has_forged = was_forged.clone();
        world.drop_if(move |packet| {
            let is_page = matches!(packet.peer(), Some(Peer::Page { page: Some(_), .. }));
            is_page && !packet.is_from(l) && !has_forged.get()
        });
        world.wipe(r);
        start_and_await(&mut world, r);
        assert!(was_forged.get());
        assert_eq!(value_at(&mut world, r, KEY), Some(document));
        world.settle();
    }
}

/// The digest that the document was stored with is still right.
#[test]
fn the_scrub_finds_a_flipped_bit_in_a_document() {
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    let header = save(&mut world, KEY, &"x".repeat(1_000));
    world.run_until_sealed(header.ts());
    let good = world.stored_row(r, KEY);
    assert!(world.corrupt_store(r) && world.stored_row(r, KEY) != good);
    world.run_for(ms(15_000));
    assert_eq!(world.stored_row(r, KEY), good);
    world.settle();
}

/// The history grows by about a megabyte a second, and the scrub takes one in two seconds.
#[test]
fn the_scrub_returns_to_the_data_while_the_history_outgrows_it() {
    let mut world = World::new(Setup::default());
    let [_, r, ..] = cast();
    save(&mut world, KEY, "saved");
    let pages = Rc::new(Cell::new([0, 0]));
    let counted = pages.clone();
    world.rule(move |packet| {
        if let Some(Peer::WantPage { query, .. }) = packet.peer().filter(|_| packet.is_from(r)) {
            let mut counts = counted.get();
            counts[usize::from(matches!(query.selection, Selection::History { .. }))] += 1;
            counted.set(counts);
        }
        Fate::Pass
    });
    let (padding, began) = ("x".repeat(200), world.now());
    for turn in 0.. {
        let keys = (0..800).map(|number| format!("rec/r0/g/{turn}-{number}{padding}"));
        let writes = keys.map(|key| (key.into(), Write::Delete)).collect();
        let submission = world.build(AUTHOR, &Draft { writes, ..Draft::default() });
        assert_saved(&world.commit(&submission));
        world.run_for(ms(150));
        if world.now() < began + ms(12_000) {
            pages.set([0, 0]);
        } else if world.now() > began + ms(24_000) {
            break;
        }
    }
    assert!(pages.get().iter().all(|count| *count > 0), "data and history: {:?}", pages.get());
}

#[test]
fn a_copy_ends_though_its_only_two_sources_have_pruned_unequally() {
    let mut setup = Setup::default();
    setup.timing.retention_epochs = 6;
    let (mut world, [slow, quick, _, _, _, empty]) = (World::new(setup), cast());
    let saved = save(&mut world, "rec/r0/g/a", "1");
    world.run_until_sealed(saved.ts());
    // A replica prunes only what its peers' beacons say that they have applied.
    drop_peer_to(&mut world, slow, |peer| matches!(peer, Peer::Beacon(_)));
    world.run_until(|world| world.count(quick, Event::HistoryPruned) > 8);
    // The other three seem not to have the history.
    let mut of_data = BTreeSet::new();
    world.rule(move |packet| {
        if let Some(Peer::WantPage { tag, query, .. }) = packet.peer()
            && matches!(query.selection, Selection::Data { .. })
        {
            of_data.insert(*tag);
        }
        let is_others = packet.is_to(empty) && !(packet.is_from(slow) || packet.is_from(quick));
        match packet.peer().filter(|_| is_others) {
            Some(Peer::Beacon(_)) => return Fate::Drop,
            Some(&Peer::Page { tag, .. }) if !of_data.contains(&tag) => {
                packet.message = Peer::NoPage { tag }.into();
            }
            _ => {}
        }
        Fate::Pass
    });

    world.damage_store(empty);
    world.start(empty);
    world.run_until(|world| world.count(empty, Event::CaughtUp) > 0);
    assert_eq!(world.count(empty, Event::FullCopy), 1);
    assert!(world.stored_row(empty, "rec/r0/g/a").is_some());
    world.heal();
    world.settle();
}
