//! Shards that a change adds, and where keys are then.

use std::sync::Arc;

use ledgerline_protocol::{
    Charter, CharterError, Epoch, Key, Kind, ShardId, ShardTerms, TableTerms, Terms, Violation,
    decode, encode,
};
use ledgerline_samples::{INSURER, TS, amendment, charter, key, proposal, replica, terms};

/// The next shard of `terms`, run by the operators of the first.
fn next_shard(terms: &Terms, region: &str) -> ShardTerms {
    let mut shard = ShardTerms { region: region.into(), ..terms.shards[0].clone() };
    for (seat, it) in (0..).zip(&mut shard.replicas) {
        it.rekey(&key(&replica(terms.shards.len() as u16, seat).to_string()));
    }
    shard
}

fn opening(charter: &Charter, regions: &[&str]) -> Terms {
    let mut terms = charter.successor(Epoch(7));
    regions.iter().for_each(|region| terms.add_shard(next_shard(&terms, region)));
    terms
}

#[test]
fn a_new_region_moves_no_key_and_exists_from_its_first_epoch() {
    let proposal = proposal(opening(charter(), &["r3", "r3"]));
    assert!(proposal.submission(INSURER, TS).header.shards().eq(charter().shards()));
    let chain =
        Charter::from_toml(&charter().amended(amendment(proposal)).unwrap().to_toml()).unwrap();
    let mut counts = [0; 5];
    for number in 0..1_000 {
        for key in [format!("rate/{number}"), format!("note/r1/m{number}/1")].map(Key::from) {
            assert_eq!(chain.locate(&key).unwrap().shard, charter().locate(&key).unwrap().shard);
        }
        let key = Key::from(format!("note/r3/m{number}/1"));
        assert_eq!(chain.placing_in(Epoch(6)).locate(&key).err(), Some(Violation::UnknownRegion));
        counts[usize::from(chain.placing_in(Epoch(7)).locate(&key).unwrap().shard.0)] += 1;
    }
    assert!(matches!(counts, [0, 0, 0, 400..600, 400..600]), "{counts:?}");
    assert_eq!([2, 3].map(|it| chain.first_epoch(ShardId(it)).0), [1, 7]);
    assert_eq!(["rate", "note"].map(|it| chain.scope(it).unwrap().shards.len()), [3, 5]);
}

#[test]
fn a_change_adds_shards_only_as_it_may() {
    let edits: [fn(&mut Terms); 8] = [
        |terms| terms.shards[3].region = "r0".into(),
        |terms| terms.births.clear(),
        |terms| terms.births[0].epoch = Epoch(1),
        |terms| terms.births[0].shard = 2,
        |terms| terms.births.extend([terms.births[0]; 9]),
        |terms| terms.shards[0].replicas[0].rekey(&key("heir")),
        |terms| terms.shards[3].replicas[0].key = terms.shards[0].replicas[0].key,
        |terms| terms.shards[3].replicas[0].exchange_key = terms.shards[0].replicas[0].exchange_key,
    ];
    for (number, edit) in edits.into_iter().enumerate() {
        let mut terms = opening(charter(), &["r3"]);
        assert_eq!(charter().admits(&terms), Ok(()));
        edit(&mut terms);
        assert!(charter().admits(&terms).is_err(), "edit {number}");
    }
    let founding = Terms { succeeds: None, ..opening(charter(), &["r3"]) };
    assert_eq!(Charter::new(founding).err(), Some(CharterError::NotFounding));
}

#[test]
fn no_region_opens_while_a_table_is_kept_everywhere() {
    let mut terms = terms();
    terms.tables.push(TableTerms {
        everywhere: true,
        ..TableTerms::new("code/{id}", Kind::Record, &["id"])
    });
    let charter = Arc::new(Charter::new(terms).unwrap());
    let refusal = charter.admits(&opening(&charter, &["r3"])).unwrap_err();
    assert!(refusal.to_string().contains("kept everywhere"), "{refusal}");
}

#[test]
fn births_take_no_room_until_there_is_one_and_have_one_encoding() {
    let grown = opening(charter(), &["r3"]);
    let (bytes, births) = (encode(&grown), encode(&grown.births));
    let without = encode(&Terms { births: Vec::new(), ..grown.clone() });
    assert_eq!((decode(&bytes).ok(), bytes.len()), (Some(grown), without.len() + births.len()));
    let place = bytes.windows(births.len()).position(|it| it == births).unwrap();
    let empty = [&bytes[..place], &[0; 4], &bytes[place + births.len()..]].concat();
    assert!(decode::<Terms>(&empty).is_err() && !charter().to_toml().contains("births"));
}

fn splitting(parents: &[u16]) -> Terms {
    let mut terms = charter().successor(Epoch(7));
    for parent in parents {
        terms.add_child(ShardId(*parent), next_shard(&terms, &format!("r{parent}")));
    }
    terms
}

#[test]
fn each_split_moves_half_of_what_its_parent_still_has_and_nothing_else() {
    let chain = charter().amended(amendment(proposal(splitting(&[1, 1])))).unwrap();
    let mut counts = [0; 5];
    for number in 0..2_000 {
        for key in [format!("rate/{number}"), format!("note/r0/m{number}/1")].map(Key::from) {
            let [old, new] = [charter(), &chain].map(|it| it.locate(&key).unwrap().shard.0);
            assert!(old == new || (old == 1 && new >= 3), "{key} went from {old} to {new}");
        }
        let group = [format!("note/r1/m{number}/1"), format!("cash/r1/m{number}")];
        let [note, cash] = group.map(|key| chain.locate(&key.into()).unwrap().shard);
        assert_eq!(note, cash);
        counts[usize::from(note.0)] += 1;
    }
    assert!(matches!(counts, [0, 400..600, 0, 900..1_100, 400..600]), "{counts:?}");
    assert_eq!(decode(&encode(chain.terms())).ok().as_ref(), Some(chain.terms()));
}

#[test]
fn a_child_has_a_parent_that_exists_and_that_ones_region_and_operators() {
    let edits: [fn(&mut Terms); 6] = [
        |terms| terms.splits[0].parent = 3,
        |terms| terms.splits[0].parent = 2,
        |terms| terms.splits[0].child = 2,
        |terms| terms.splits.push(terms.splits[0]),
        |terms| terms.splits.clear(),
        |terms| terms.shards[3].replicas.swap(0, 1),
    ];
    for (number, edit) in edits.into_iter().enumerate() {
        let mut terms = splitting(&[1]);
        assert_eq!(charter().admits(&terms), Ok(()));
        edit(&mut terms);
        assert!(charter().admits(&terms).is_err(), "edit {number}");
    }
}
