//! Each referee fails planted anomalies, and passes histories that are right by construction.

use ledgerline_history::examples::*;
use ledgerline_history::{FORGED, Workload, generate, ideal_history};
use ledgerline_referees::{Verdict, adya, porcupine};

/// With what Elle calls each.
fn anomalies_of_records() -> [(Example, &'static str); 9] {
    [
        (lost_update(), "lost-update"),
        (write_skew(), "G2-item"),
        (phantom(), "G2-item"),
        (stale_read(), "G-single-item-realtime"),
        (aborted_read(), "G1a"),
        (lost_write(), "G-single-item"),
        (fractured_read(), "G-single-item"),
        (long_fork(), "G-nonadjacent-item"),
        (written_twice(), "lost-update"),
    ]
}

#[test]
fn adya_names_each_planted_anomaly() {
    for (Example { trace, history }, name) in anomalies_of_records() {
        let verdict = adya(&trace, &history).unwrap();
        let named = matches!(&verdict, Verdict::Invalid(found) if found.contains(name));
        assert!(named, "{name}: {verdict:?}");
    }
}

#[test]
fn porcupine_fails_each_planted_anomaly() {
    let examples = anomalies_of_records().map(|(example, _)| example);
    for Example { trace, history } in examples.into_iter().chain([minted_money(), theft()]) {
        assert_ne!(porcupine(&trace, &history).unwrap(), Verdict::Valid, "{history:?}");
    }
}

#[test]
fn porcupine_copes_with_short_rounds_however_much_they_overlap() {
    let workload =
        Workload { records: 4, round: 12, misbehaving_percent: 10, ..Workload::default() };
    let trace = generate(&workload, 1);
    let mut history = ideal_history(&trace, 5_000_000, 1);
    assert_eq!(porcupine(&trace, &history).unwrap(), Verdict::Valid);
    history.finals.last_mut().unwrap().value = Some(FORGED);
    assert_ne!(porcupine(&trace, &history).unwrap(), Verdict::Valid);
}

#[test]
fn both_pass_valid_histories() {
    let workload = Workload {
        transactions: 200,
        rule_breaking_percent: 5,
        misbehaving_percent: 3,
        ..Workload::default()
    };
    for seed in 0..10 {
        let trace = generate(&workload, seed);
        let history = ideal_history(&trace, 10_000, seed);
        assert_eq!(adya(&trace, &history).unwrap(), Verdict::Valid, "seed {seed}");
        assert_eq!(porcupine(&trace, &history).unwrap(), Verdict::Valid, "seed {seed}");
    }
}
