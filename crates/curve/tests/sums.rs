//! Tables and their sums against curve25519-dalek, and against RFC 8032's signatures.
//!
//! On a processor that can make no tables, the first test is all that there is to check.

use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT as BASE, EIGHT_TORSION};
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ledgerline_curve::{Sum, Table, Width, is_supported, sums};
use proptest::prelude::*;
use sha2::{Digest, Sha512};

const WIDTHS: [Width; 2] = [Width::Narrow, Width::Wide];

/// Asks at once for `aP + bQ` for each pair of scalars.
fn check(points: [(EdwardsPoint, Width); 2], pairs: &[[Scalar; 2]]) {
    let [Some(p), Some(q)] = points.map(|(point, width)| Table::new(&point, width)) else { return };
    let asked: Vec<Sum> = pairs.iter().map(|[a, b]| [(*a, &p), (*b, &q)]).collect();
    let expected = pairs.iter().map(|[a, b]| (a * points[0].0 + b * points[1].0).compress());
    assert_eq!(sums(&asked), expected.collect::<Vec<_>>());
}

/// Mostly with the digits at which a carry begins, or runs on.
fn scalar() -> impl Strategy<Value = Scalar> {
    let edges = prop::sample::select(&[0, 1, 0x77, 0x78, 0x7f, 0x80, 0x81, 0x88, 0x89, 0x99, 0xff]);
    let edgy = prop::array::uniform32(edges).prop_map(|mut bytes| {
        bytes[31] &= 0x0f;
        bytes
    });
    prop_oneof![
        any::<[u8; 32]>().prop_map(Scalar::from_bytes_mod_order),
        edgy.prop_map(Scalar::from_bytes_mod_order),
        (0..300u64).prop_map(Scalar::from),
        (0..300u64).prop_map(|small| -Scalar::from(small)),
    ]
}

/// From the whole curve, not only the base point's subgroup.
fn point() -> impl Strategy<Value = (EdwardsPoint, Width)> {
    (scalar(), prop::sample::select(&EIGHT_TORSION), prop::sample::select(&WIDTHS))
        .prop_map(|(scalar, twist, width)| (EdwardsPoint::mul_base(&scalar) + twist, width))
}

#[test]
fn there_are_tables_exactly_where_the_processor_is_supported() {
    assert_eq!(Table::new(&BASE, Width::Narrow).is_some(), is_supported());
    assert_eq!(sums(&[]), []);
}

proptest! {
    #[test]
    fn any_sums_of_any_points_are_the_librarys(
        points in [point(), point()],
        pairs in prop::collection::vec([scalar(), scalar()], 0..40),
    ) {
        check(points, &pairs);
    }
}

#[test]
fn every_entry_that_a_scalar_can_reach_is_right_and_so_is_its_opposite() {
    let one_byte = |place: usize, byte: u8| {
        let mut bytes = [0; 32];
        bytes[place] = byte;
        Scalar::from_canonical_bytes(bytes).into_option().map(|scalar| [scalar, Scalar::ZERO])
    };
    let pairs: Vec<_> =
        (0..32).flat_map(|place| (0..=255).filter_map(move |byte| one_byte(place, byte))).collect();
    for width in WIDTHS {
        check([(BASE + EIGHT_TORSION[1], width), (BASE, width)], &pairs);
    }
}

#[test]
fn every_sum_keeps_its_place_however_many_there_are() {
    let pairs: Vec<_> = (1..70u64).map(|n| [Scalar::from(n).invert(), -Scalar::from(n)]).collect();
    for count in 0..pairs.len() {
        check([(BASE, Width::Wide), (BASE + BASE, Width::Narrow)], &pairs[..count]);
    }
}

/// These are the cases in which an incomplete addition would divide by zero.
#[test]
fn points_may_be_equal_opposite_or_of_small_order() {
    let scalars = [Scalar::ZERO, Scalar::ONE, 2u8.into(), 7u8.into(), -Scalar::ONE];
    let pairs: Vec<_> = scalars.iter().flat_map(|a| scalars.map(|b| [*a, b])).collect();
    let points = || EIGHT_TORSION.into_iter().chain([BASE, -BASE, BASE + EIGHT_TORSION[4]]);
    for p in points() {
        points().for_each(|q| check([(p, Width::Narrow), (q, Width::Narrow)], &pairs));
    }
}

/// Section 7.1: the key, the message, `R` and `s`.
const RFC_8032: [[&str; 4]; 4] = [
    [
        "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a",
        "",
        "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155",
        "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b",
    ],
    [
        "3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c",
        "72",
        "92a009a9f0d4cab8720e820b5f642540a2b27b5416503f8fb3762223ebdb69da",
        "085ac1e43e15996e458f3613d0f11d8c387b2eaeb4302aeeb00d291612bb0c00",
    ],
    [
        "fc51cd8e6218a1a38da47ed00230f0580816ed13ba3303ac5deb911548908025",
        "af82",
        "6291d657deec24024827e69c3abe01a30ce548a284743a445e3680d7db5ac3ac",
        "18ff9b538d16f290ae67f760984dc6594a7c15e9716ed28dc027beceea1ec40a",
    ],
    [
        "ec172b93ad5e563bf4932c70e1245034c35467ef2efd4d64ebf819683467e2bf",
        "ddaf35a193617abacc417349ae20413112e6fa4e89a97ea20a9eeee64b55d39a\
         2192992a274fc1a836ba3c23a3feebbd454d4423643ce80e2a9ac94fa54ca49f",
        "dc2a4459e7369633a52b1bf277839a00201009a3efbf3ecb69bea2186c26b589",
        "09351fc9ac90b3ecfdfbc7c66431e0303dca179c138ac17ad9bef1177331a704",
    ],
];

#[test]
fn the_published_signatures_commit_to_their_sums() {
    let Some(base) = Table::new(&BASE, Width::Wide) else { return };
    for vector in RFC_8032 {
        let [key, message, commitment, response] = vector.map(|text| hex::decode(text).unwrap());
        let hash = Sha512::digest([&commitment[..], &key, &message].concat());
        let challenge = Scalar::from_bytes_mod_order_wide(&hash.into());
        let response = Scalar::from_canonical_bytes(response.try_into().unwrap()).unwrap();
        let key = CompressedEdwardsY::from_slice(&key).unwrap().decompress().unwrap();
        let negated_key = Table::new(&-key, Width::Narrow).unwrap();
        assert_eq!(sums(&[[(response, &base), (challenge, &negated_key)]])[0].0, commitment[..]);
    }
}
