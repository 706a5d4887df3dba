use std::collections::{BTreeMap, HashMap};
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use ledgerline_protocol::{Contents, Timestamp};

use super::*;
use crate::state::schema::Written;

fn deleter(key: &Key) -> Arc<Part> {
    let items = vec![Item::new(key, None, Some(Write::Delete))];
    Arc::new(Part::new(Contents { items, ..Contents::default() }))
}

fn lock(table: &mut KeyTable, key: &Key) -> Handle {
    let mut handle = Handle::default();
    table.change(Stamp::default(), (&deleter(key), None), &mut handle, Lock::None, Lock::Prepared);
    handle
}

fn unlock(table: &mut KeyTable, key: &Key, mut handle: Handle) {
    table.change(Stamp::default(), (&deleter(key), None), &mut handle, Lock::Prepared, Lock::None);
}

#[test]
fn a_scan_sees_every_change_since_the_last() {
    let (keys, range) = (["c/1", "b/3", "a/1", "b/1"].map(Key::from), KeyRange::prefix("b/"));
    let scan = |table: &KeyTable| Vec::from_iter(table.written_in(&range).map(Key::to_string));
    let mut table = KeyTable::default();
    let [_, second, ..] = keys.each_ref().map(|key| lock(&mut table, key));
    assert_eq!(scan(&table), ["b/1", "b/3"]);
    unlock(&mut table, &keys[1], second);
    lock(&mut table, &"b/2".into());
    assert_eq!(scan(&table), ["b/1", "b/2"]);
}

/// The keys in use drift, and each slot's two targets come and go apart.
#[test]
fn a_key_has_its_lock_and_its_last_write_and_void_slots_do_not_pile_up() {
    let mut table = KeyTable::default();
    let (mut locks, mut writes) = (HashMap::new(), HashMap::new());
    for step in 0..2_000_000_u64 {
        let draw = |what: u8, below: u64| FixedState::default().hash_one((step, what)) % below;
        let key = |what| Key::from(format!("a/{}", step + draw(what, 20_000)));
        let (other, epoch) = (key(3), Epoch(2 + step / 4_000));
        assert_eq!(table.on(&other).is_some(), locks.contains_key(&other));
        assert_eq!(table.last_write(&other), writes.get(&other));
        match draw(4, 16) {
            1..4 => _ = locks.entry(other).or_insert_with_key(|key| lock(&mut table, key)),
            4..8 => {
                let stamp = Stamp { ts: Timestamp(step), ..Stamp::default() };
                let write = LastWrite::new(epoch, &[stamp], &Written::Deleted);
                table.note_write(&other, write);
                writes.insert(other, write);
            }
            _ => {}
        }
        if step % 5_000 == 0 {
            locks.drain().for_each(|(key, handle)| unlock(&mut table, &key, handle));
            table.forget_writes_of(..epoch - 1);
            writes.retain(|_, write| write.epoch() >= epoch - 1);
        }
    }
    assert!(table.slots.capacity() < 50_000);
}

/// Writes come late and twice, as a copy's do, and scans come between them.
#[test]
fn last_writes_answer_as_a_sorted_map_would() {
    let (mut writes, mut model) = (KeyTable::default(), BTreeMap::<Key, LastWrite>::new());
    for step in 100..40_000_u64 {
        let draw = |what: u8, below: u64| FixedState::default().hash_one((step, what)) % below;
        let key = |what| Key::from(format!("t/{}/{}", draw(what, 3), draw(what + 1, 60)));
        let ts = step - draw(0, 100) * u64::from(draw(1, 4) == 0);
        let (stamp, epoch) = (Stamp { ts: Timestamp(ts), ..Stamp::default() }, Epoch(ts / 64));
        let written = match draw(2, 3) {
            0 => Written::Deleted,
            _ => Written::Put { by: 0, digest: None },
        };
        let write = LastWrite::new(epoch, &[stamp], &written);
        writes.note_write(&key(3), write);
        model.entry(key(3)).or_insert(write).follow(write);
        assert_eq!(writes.last_write(&key(5)), model.get(&key(5)));

        let prefix = KeyRange::prefix(format!("t/{}/", draw(7, 3)));
        let range = KeyRange { after: (draw(9, 2) == 0).then(|| key(7)), ..prefix };
        let mut found = BTreeMap::new();
        if step % 7 == 0 {
            assert!(
                writes.all_records_in(&range, |key, it| found.insert(key.clone(), *it).is_none())
            );
            let expected =
                model.iter().filter(|(key, it)| it.is_put() && range.contains(key.as_str()));
            assert!(found.iter().eq(expected), "at step {step}");
        }
        if step % 200 == 0 {
            let taken = BTreeMap::from_iter(writes.last_writes_of(..=epoch - 3));
            writes.forget_writes_of(..=epoch - 3);
            assert!(taken.into_iter().eq(model.extract_if(.., |_, it| it.epoch() <= epoch - 3)));
            assert_eq!(writes.last_writes_of(..).len(), model.len());
        }
    }
}

/// Slices of commits leave while others hold some of their keys. A copy has brought some later writes already.
#[test]
fn a_release_leaves_what_unlocking_each_part_and_noting_each_write_would() {
    let keys = Vec::from_iter((0..40).map(|it| Key::from(format!("a/{it:02}"))));
    let (mut tables, mut held) = ([(); 2].map(|()| KeyTable::default()), Vec::new());
    for step in 0..20_000_u64 {
        let draw = |what: usize, below: u64| FixedState::default().hash_one((step, what)) % below;
        let stamp = |ts| Stamp { ts: Timestamp(ts), ..Stamp::default() };
        let write = |ts| LastWrite::of(Epoch(1 + step / 500), &[stamp(ts)], 0, &Write::Add(1));
        let used = keys.iter().enumerate().filter(|(place, _)| draw(*place, 12) == 0);
        let item = |(place, key)| {
            Item::new(key, None, (draw(100 + place, 3) > 0).then_some(Write::Add(1)))
        };
        let part = Arc::new(Part::new(Contents {
            items: used.map(item).collect(),
            ..Contents::default()
        }));
        let handles = tables.each_mut().map(|table| {
            table.note_write(
                &keys[draw(200, 40) as usize],
                write(step.saturating_sub(draw(201, 30))),
            );
            let mut handle = Handle::default();
            table.change(stamp(step), (&part, None), &mut handle, Lock::None, Lock::Committed);
            handle
        });
        held.push((step, part, handles));
        if draw(202, 4) > 0 {
            continue;
        }

        let slice = Vec::from_iter(held.drain(..=draw(203, held.len() as u64) as usize));
        let [released, unlocked] = &mut tables;
        let mut release = Release::new(slice.iter().map(|(_, part, _)| &**part));
        let mut lasts = BTreeMap::new();
        for (commit, (ts, part, _)) in slice.iter().enumerate() {
            let written = part.items.iter().enumerate().filter(|(_, it)| it.write.is_some());
            lasts.extend(written.map(|(item, it)| (it.key.clone(), ((commit, item), write(*ts)))));
        }
        lasts.iter().for_each(|(key, (by, write))| release.note_write(*by, key, *write));
        let first = release.epoch().map(|_| released.add_writes(&release));
        for (commit, (ts, part, [one, mut other])) in slice.into_iter().enumerate() {
            released.release((stamp(ts), &part, &one), release.uses(commit, commit + 1), first);
            unlocked.change(stamp(ts), (&part, None), &mut other, Lock::Committed, Lock::None);
        }
        lasts.iter().for_each(|(key, (_, write))| unlocked.note_write(key, *write));
        for key in &keys {
            let users = held.iter().filter(|(_, part, _)| part.item(key).is_some());
            assert_eq!(released.on(key).is_some(), users.count() > 0, "at step {step}");
            assert!(released.writes(key).eq(unlocked.writes(key)), "at step {step}");
            assert_eq!(released.last_write(key), unlocked.last_write(key), "at step {step}");
        }
    }
}
