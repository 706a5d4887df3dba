//! Drives every fuzz target with blind mutations of its seeds, the same ones on every run.

use std::panic;

use ledgerline_fuzz::{CHARTER, CLAIMS, MESSAGE, NAMES, PROOF, Target, VOTE_LOG, X12};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn mutate(input: &mut Vec<u8>, other: &[u8], random: &mut ChaCha8Rng) {
    let mut span = |length: usize| {
        let start = random.random_range(0..=length);
        start..length.min(start + (1 << random.random_range(0..8)))
    };
    let (here, there) = (span(input.len()), span(other.len()));
    let edge = *[0, 1, 2, 6, 0x7f, 0xff, b'/', b'9'].choose(random).unwrap();
    let flip = 1 << random.random_range(0..8);
    match random.random_range(0..7) {
        0 | 1 => input[here].iter_mut().take(1).for_each(|byte| *byte ^= flip),
        2 => input[here].iter_mut().take(1).for_each(|byte| *byte = edge),
        3 => input[here].fill(edge),
        4 => drop(input.drain(here)),
        5 => drop(input.splice(here, other[there].iter().copied())),
        _ => drop(input.splice(here.start.., other.iter().skip(here.start).copied())),
    }
}

fn check(target: Target, rounds: usize) {
    let seeds = (target.seeds)();
    assert!(seeds.iter().all(|seed| (target.run)(seed)), "a seed is no longer valid");
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut accepted = 0;
    for _ in 0..rounds {
        let mut input = seeds.choose(&mut random).unwrap().clone();
        for _ in 0..random.random_range(1..=3) {
            mutate(&mut input, seeds.choose(&mut random).unwrap(), &mut random);
        }
        let outcome = panic::catch_unwind(|| (target.run)(&input));
        accepted += usize::from(outcome.unwrap_or_else(|_| panic!("on the input {input:?}")));
    }
    assert!(0 < accepted && accepted < rounds, "the mutations must reach both verdicts");
}

#[test]
fn no_charter_breaks_its_reader() {
    check(CHARTER, 20_000);
}

#[test]
fn no_message_breaks_its_decoder() {
    check(MESSAGE, 300_000);
}

#[test]
fn no_proof_is_forged() {
    check(PROOF, 30_000);
}

#[test]
fn no_files_break_the_vote_log() {
    check(VOTE_LOG, 2_000);
}

#[test]
fn no_837_breaks_its_reader_or_what_is_written_back() {
    check(X12, 30_000);
}

#[test]
fn no_resource_or_record_breaks_the_readers_of_claims() {
    check(CLAIMS, 30_000);
}

#[test]
fn no_name_of_a_claim_or_a_reason_has_two_meanings() {
    check(NAMES, 100_000);
}
