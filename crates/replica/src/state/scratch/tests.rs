use foldhash::quality::FixedState;

use super::*;
use crate::io::StoreError;
use crate::state::map_store::Map;

const SPACE: u8 = schema::SPILLED_WRITES;
const LITTLE_MEMORY_BYTES: usize = 4 << 10;

fn draw(step: u64, what: u8) -> u64 {
    FixedState::default().hash_one((step, what))
}

/// Some begin as others do.
fn name(draw: u64) -> Vec<u8> {
    let length = 1 + (draw >> 32) as usize % 6;
    [SPACE].into_iter().chain((0..length).map(|place| (draw >> (2 * place) & 3) as u8)).collect()
}

fn value(draw: u64) -> Vec<u8> {
    draw.to_le_bytes().repeat(if draw.is_multiple_of(64) {
        SPAN_BYTES / 4
    } else {
        draw as usize >> 60
    })
}

fn everything() -> Range<Vec<u8>> {
    schema::start(SPACE)..schema::end(SPACE)
}

fn rows_in(ledger: &Ledger<Map>, range: &Range<Vec<u8>>) -> (ScratchRows, usize) {
    let mut rows = ScratchRows::new();
    let work_bytes = ledger.scan_scratch(range, &mut |name, value| {
        assert!(rows.last_key_value().is_none_or(|(last, _)| **last < *name));
        rows.insert(name.to_vec(), value.to_vec());
        ControlFlow::Continue(())
    });
    (rows, work_bytes)
}

struct Model {
    ledger: Ledger<Map>,
    rows: ScratchRows,
}

impl Model {
    fn after(steps: u64, most_memory_bytes: usize, mut look: impl FnMut(&Model, u64)) -> Model {
        let mut model = Model { ledger: Ledger::open(Map::default(), 0), rows: ScratchRows::new() };
        model.ledger.scratch.most_memory_bytes = most_memory_bytes;
        for step in 0..steps {
            let draws = (0..draw(step, 0) as u8 % 16).map(|it| draw(step, 1 + it));
            let drawn = ScratchRows::from_iter(draws.map(|it| (name(it), value(draw(it, 0)))));
            let old = drawn.keys().filter_map(|name| model.rows.remove_entry(name)).collect();
            model.ledger.delete_scratch(&old);
            if step % 3 > 0 {
                model.ledger.put_scratch(&drawn);
                model.rows.extend(drawn);
            }
            look(&model, step);
        }
        model
    }
}

#[test]
fn a_sound_store_reads_as_a_map_in_any_amount_of_memory() {
    for most_memory_bytes in [MEMORY_BYTES, LITTLE_MEMORY_BYTES] {
        let model = Model::after(5_000, most_memory_bytes, |Model { ledger, rows }, step| {
            let range = name(draw(step, 20))..name(draw(step, 21));
            let expected = rows.iter().filter(|(name, _)| range.contains(name));
            assert!(rows_in(ledger, &range).0.iter().eq(expected), "at step {step}");
            let spans = ledger.scratch.spaces.values().flat_map(|space| space.spans.keys());
            assert!(
                spans.map(|it| SPAN_MEMORY_BYTES + it.len()).sum::<usize>() <= most_memory_bytes
            );
        });
        assert_eq!(model.ledger.check(), Ok(()));
    }
}

#[test]
fn no_row_is_lost_or_brought_back_or_exchanged_unseen() {
    for case in 0..600 {
        let memory_bytes = [MEMORY_BYTES, LITTLE_MEMORY_BYTES][case as usize % 2];
        let Model { ledger, rows } = Model::after(200 + case % 7, memory_bytes, |_, _| {});
        let victim = rows.keys().nth(draw(case, 30) as usize % rows.len()).unwrap();
        let mut stored = ledger.store.rows();
        match case % 3 {
            0 => drop(stored.remove(victim)),
            1 => drop(stored.entry(name(draw(case, 31))).or_default()),
            _ => stored.get_mut(victim).unwrap().iter_mut().for_each(|byte| *byte = !*byte),
        }
        drop(stored);
        let (found, _) = rows_in(&ledger, &everything());
        assert!(found.iter().all(|(name, value)| rows.get(name) == Some(value)));
        let expected = if found == rows { Ok(()) } else { Err(StoreError::LostScratch) };
        assert_eq!(ledger.check(), expected, "bug 98: in case {case}");
    }
}

/// Or the new sums would vouch for what is left.
#[test]
fn a_loss_is_not_forgotten_when_its_span_is_cut() {
    let mut ledger = Ledger::open(Map::default(), 0);
    let row = |number: u8| ScratchRows::from([(vec![SPACE, number], vec![0; 100])]);
    ledger.put_scratch(&row(0));
    ledger.store.rows().remove(&[SPACE, 0][..]);
    (1..100).for_each(|number| ledger.put_scratch(&row(number)));
    assert_eq!(ledger.check(), Err(StoreError::LostScratch));
}

#[test]
fn a_look_at_one_row_loads_little_else_and_no_document() {
    let Model { ledger, rows } = Model::after(5_000, MEMORY_BYTES, |_, _| {});
    assert!(rows.values().any(|value| value.len() > SPAN_BYTES));
    for name in (0..10_000).map(|step| name(draw(step, 40))) {
        let (_, work_bytes) = rows_in(&ledger, &(name.clone()..schema::just_after(&name)));
        assert!(work_bytes <= SPAN_BYTES + EMPTY_WORK_BYTES, "{work_bytes}");
    }
}
