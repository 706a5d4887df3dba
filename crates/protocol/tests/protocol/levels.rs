//! The level and the retention period, along a chain of charters.

use std::sync::Arc;

use ledgerline_protocol::{Charter, CharterError, Epoch, Level, Levels, Terms, decode, encode};
use ledgerline_samples::{amendment_at, charter, proposal, terms};

fn amended(chain: &Arc<Charter>, from: u64, edit: impl FnOnce(&mut Terms)) -> Arc<Charter> {
    let mut terms = chain.successor(Epoch(from));
    edit(&mut terms);
    let link = amendment_at(proposal(terms), chain.end_of(Epoch(from - 10)));
    Arc::new(chain.amended(link).unwrap())
}

#[test]
fn no_release_speaks_the_level_of_the_tests() {
    assert!(Levels::BUILT.newest < Level::TRIAL);
}

#[test]
fn the_first_level_takes_no_room_and_has_no_second_encoding() {
    let raised = Terms { level: Level(0xabcd), ..terms() };
    let mut bytes = encode(&raised);
    assert_eq!((decode(&bytes).ok(), bytes.len()), (Some(raised), encode(&terms()).len() + 2));
    let place = bytes.windows(2).position(|it| it == [0xcd, 0xab]).unwrap();
    bytes[place..place + 2].copy_from_slice(&[1, 0]);
    assert!(decode::<Terms>(&bytes).is_err());
    assert!(!charter().to_toml().contains("level"));
    assert_eq!(
        Charter::new(Terms { level: Level(0), ..terms() }).err(),
        Some(CharterError::LevelZero)
    );
}

#[test]
fn a_file_with_a_clause_of_a_later_level_asks_for_an_upgrade() {
    let error = |level| {
        let chain = amended(&amended(charter(), 100, |it| it.level = level), 200, |_| ());
        let text = chain.to_toml();
        assert_eq!(Charter::from_toml(&text).unwrap().level(), level);
        Charter::from_toml(&text.replace("version = 3", "version = 3\nnovelty = 1")).unwrap_err()
    };
    assert!(matches!(error(Level::FIRST), CharterError::Syntax(_)));
    assert!(matches!(error(Level::TRIAL), CharterError::Level(_)));
}

#[test]
fn what_has_expired_is_all_that_any_earlier_seal_let_replicas_prune() {
    let mut chain = charter().clone();
    for (from, epochs) in [(100, 30), (200, 150), (300, 400), (500, 10), (600, 20)] {
        chain = amended(&chain, from, |it| it.timing.retention_epochs = epochs);
    }
    assert_eq!([199, 200].map(|it| chain.retention_at(Epoch(it))), [30, 150]);
    let mut pruned = Epoch(0);
    for newest in (0..700).map(Epoch) {
        pruned = pruned.max(newest - chain.retention_at(newest));
        assert_eq!(chain.expired_through(newest), pruned);
        let kept = chain.kept_from(newest, 2);
        assert!(pruned < kept && kept <= newest.max(Epoch(1)), "{kept} at {newest}");
    }
}
