//! The field against big integers, at the limits of its invariant. `tests/sums.rs` has the curve.

use std::arch::x86_64::__m512i;
use std::array::from_fn;

use num_bigint::BigUint;
use proptest::prelude::*;

use super::field::{Elements, LIMBS, Limbs, carried, invert_all};
use super::is_supported;
use super::lanes::{LANES, load, store, transpose};

/// A different number for each lane.
type Numbers = [Limbs; LANES];

/// Does nothing on a processor that never runs the code.
#[expect(unsafe_code)]
fn on_vectors<Input>(check: unsafe fn(Input), input: Input) {
    if is_supported() {
        // SAFETY: the checks ask only for these instructions.
        unsafe { check(input) }
    }
}

fn modulus() -> BigUint {
    (BigUint::from(1u8) << 255u8) - 19u8
}

fn value(limbs: &Limbs) -> BigUint {
    limbs.iter().rev().fold(BigUint::ZERO, |higher, limb| (higher << 51u8) + *limb)
}

#[target_feature(enable = "avx512ifma")]
fn vectors(numbers: Numbers) -> [__m512i; LIMBS] {
    from_fn(|limb| load(&numbers.map(|number| number[limb])))
}

/// The result must keep the invariant, and be right both as limbs and as bytes.
#[target_feature(enable = "avx512ifma")]
fn check(name: &str, result: Elements, expected: impl Fn(usize) -> BigUint) {
    let words = result.0.map(|limb| store(limb));
    for (lane, bytes) in result.encode().iter().enumerate() {
        let (limbs, expected) = (words.map(|limb| limb[lane]), expected(lane) % modulus());
        assert!(limbs.iter().all(|limb| *limb < 1 << 52), "{name} in lane {lane}: {limbs:x?}");
        assert_eq!(value(&limbs) % modulus(), expected, "{name} in lane {lane}");
        assert_eq!(BigUint::from_bytes_le(bytes), expected, "{name} encoded in lane {lane}");
    }
}

#[target_feature(enable = "avx512ifma")]
fn check_arithmetic([left, right]: [Numbers; 2]) {
    let (x, y) = (Elements(vectors(left)), Elements(vectors(right)));
    let (a, b) = (|lane| value(&left[lane]), |lane| value(&right[lane]));
    check("itself", x, a);
    check("sum", x.plus(&y), |lane| a(lane) + b(lane));
    check("difference", x.minus(&y), |lane| a(lane) + modulus() * 4u8 - b(lane));
    check("opposite", x.negated(), |lane| modulus() * 4u8 - a(lane));
    check("product", x.times(&y), |lane| a(lane) * b(lane));
    check("square", x.squared(1), |lane| a(lane) * a(lane));
}

#[target_feature(enable = "avx512ifma")]
fn check_carrying(wide: Numbers) {
    check("carried", carried(vectors(wide)), |lane| value(&wide[lane]));
}

#[target_feature(enable = "avx512ifma")]
fn check_decoding(bytes: [u8; 32]) {
    let expected = BigUint::from_bytes_le(&bytes) % (modulus() + 19u8);
    check("decoded", Elements::decode(&bytes), |_| expected.clone());
}

#[target_feature(enable = "avx512ifma")]
fn check_inverses(all: Vec<Numbers>) {
    let mut inverses: Vec<_> = all.iter().map(|numbers| Elements(vectors(*numbers))).collect();
    invert_all(&mut inverses);
    for (numbers, inverse) in all.iter().zip(inverses) {
        check("inverse", inverse, |lane| value(&numbers[lane]).modinv(&modulus()).unwrap());
    }
}

#[target_feature(enable = "avx512ifma")]
fn check_transposing(rows: [[u64; LANES]; LANES]) {
    let columns = transpose(rows.map(|row| load(&row))).map(|column| store(column));
    assert_eq!(columns, from_fn(|column| rows.map(|row| row[column])));
}

/// Mostly where carries begin and end: near nothing, a full limb, and the most that is allowed.
fn limb(most: u64) -> impl Strategy<Value = u64> + Clone {
    prop_oneof![0..=most, 0..40u64, (1u64 << 51) - 40..(1 << 51) + 40, most - 40..=most]
}

fn number(most: u64) -> impl Strategy<Value = Limbs> {
    prop::array::uniform(limb(most))
}

const MOST: u64 = (1 << 52) - 1;

fn invertible() -> impl Strategy<Value = Limbs> {
    number(MOST).prop_filter("zero", |limbs| value(limbs) % modulus() != BigUint::ZERO)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn arithmetic_is_right_for_any_limbs_that_keep_the_invariant(
        operands in prop::array::uniform(prop::array::uniform(number(MOST))),
    ) {
        on_vectors(check_arithmetic, operands);
    }

    #[test]
    fn any_words_can_be_carried(wide in prop::array::uniform(number(u64::MAX))) {
        on_vectors(check_carrying, wide);
    }

    #[test]
    fn any_bytes_can_be_decoded(bytes: [u8; 32]) {
        on_vectors(check_decoding, bytes);
    }

    #[test]
    fn transposing_swaps_rows_and_columns(rows: [[u64; LANES]; LANES]) {
        on_vectors(check_transposing, rows);
    }
}

proptest! {
    #[test]
    fn inverses_are_right_however_many_share_an_inversion(
        all in prop::collection::vec(prop::array::uniform(invertible()), 0..5),
    ) {
        on_vectors(check_inverses, all);
    }
}

#[test]
fn arithmetic_is_right_for_every_pair_of_numbers_with_least_and_greatest_limbs() {
    let extreme = |bits: usize| from_fn(|limb| if bits >> limb & 1 == 1 { MOST } else { 0 });
    for left in 0..1 << LIMBS {
        for right in 0..1 << LIMBS {
            let operands = [left, right].map(|bits| from_fn(|lane| extreme(bits ^ lane)));
            on_vectors(check_arithmetic, operands);
        }
    }
}

/// Random numbers never land on the 19 that have two spellings below 2^255.
#[test]
fn numbers_around_the_modulus_and_its_double_get_their_least_residue() {
    for full in [(1 << 51) - 1, MOST - 1] {
        for below in 0..64 {
            let numbers = from_fn(|lane| [full - below, full, full, full, full + lane as u64 % 2]);
            on_vectors(check_arithmetic, [numbers; 2]);
        }
    }
}
