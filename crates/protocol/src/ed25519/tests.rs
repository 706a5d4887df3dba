//! That tables change no verdict, with ed25519-zebra as the judge, and that they are really used.
//! These need keys that no charter would admit, so they cannot be with the crate's other tests.

use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_zebra::VerificationKey;
use ledgerline_curve::is_supported;
use ledgerline_samples as samples;
use proptest::prelude::*;

use super::keys::USES_WITHOUT_TABLE;
use super::*;
use crate::{Digest, PublicKey};

fn oracle(signed: &SignedMessage) -> bool {
    VerificationKey::try_from(signed.key.0)
        .is_ok_and(|key| key.verify(&signed.signature.into(), &signed.message.0).is_ok())
}

/// With these points of small order added to the key and the commitment. The first is the identity.
fn twisted(signer: u64, sequence: u64, twists: [usize; 2]) -> SignedMessage {
    let scalar = |purpose: u64, number: u64| {
        let hash = Sha512::digest([purpose, signer, number].map(u64::to_le_bytes).as_flattened());
        Scalar::from_bytes_mod_order_wide(&hash.into())
    };
    let (secret, nonce, message) = (scalar(0, 0), scalar(1, sequence), scalar(2, sequence));
    let [key, commitment] = [(secret, twists[0]), (nonce, twists[1])]
        .map(|(scalar, twist)| EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[twist])
        .map(|point| point.compress().0);
    let hash = Sha512::digest([commitment, key, message.to_bytes()].as_flattened());
    let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
    from_fields([key, message.to_bytes(), commitment, response.to_bytes()])
}

fn honest(signer: u64, sequence: u64) -> SignedMessage {
    twisted(signer, sequence, [0, 0])
}

fn fields(signed: &SignedMessage) -> [[u8; 32]; 4] {
    let (halves, _) = signed.signature.as_chunks();
    [signed.key.0, signed.message.0, halves[0], halves[1]]
}

fn from_fields(fields: [[u8; 32]; 4]) -> SignedMessage {
    let signature = fields[2..].as_flattened().try_into().unwrap();
    SignedMessage { key: PublicKey(fields[0]), message: Digest(fields[1]), signature }
}

fn flipped(signed: &SignedMessage, bit: usize) -> SignedMessage {
    let mut fields = fields(signed);
    fields.as_flattened_mut()[bit / 8] ^= 1 << (bit % 8);
    from_fields(fields)
}

fn knowing(messages: &[SignedMessage]) -> Ed25519 {
    let keys = KnownKeys::new(messages.iter().map(|signed| signed.key), None);
    Ed25519 { keys: Arc::new(keys), ..Ed25519::new([5; 32]) }
}

/// A known key gets its table at the next use.
fn season(scheme: &Ed25519, key: PublicKey) {
    (0..USES_WITHOUT_TABLE).for_each(|_| _ = scheme.keys.negated_table(key));
}

fn seasoned(messages: &[SignedMessage]) -> Ed25519 {
    let scheme = knowing(messages);
    messages.iter().for_each(|signed| season(&scheme, signed.key));
    scheme
}

#[track_caller]
fn check_doubts(scheme: &Ed25519, batch: &[SignedMessage], expected: &[SignedMessage]) {
    assert_eq!(scheme.in_doubt(batch), if is_supported() { expected } else { batch });
}

#[test]
fn only_a_known_key_that_is_used_often_gets_a_table() {
    let (known, stranger) = (honest(0, 0), honest(1, 0));
    let scheme = knowing(&[known]);
    for _ in 0..USES_WITHOUT_TABLE {
        check_doubts(&scheme, &[known, stranger], &[known, stranger]);
    }
    check_doubts(&scheme, &[known, stranger], &[stranger]);
}

#[test]
fn following_a_charter_keeps_the_tables_and_admits_a_new_key() {
    let amendment = samples::amendment(samples::proposal(samples::next_terms()));
    // The samples are made by another copy of this crate, whose types are not these.
    let chain =
        Charter::from_toml(&samples::charter().amended(amendment).unwrap().to_toml()).unwrap();
    let [kept, heir] = ["s0-0", "heir"].map(|name| PublicKey(samples::key(name).public().0));
    let mut scheme = Ed25519::for_charter(chain.earlier().unwrap(), [5; 32]);
    season(&scheme, kept);
    scheme.follow(&chain);
    season(&scheme, heir);
    assert_eq!(
        [kept, heir].map(|key| scheme.keys.negated_table(key).is_some()),
        [is_supported(); 2]
    );
}

/// So a liar's signature costs what it would without tables, and its neighbours' cost no more.
#[test]
fn only_the_odd_signature_is_left_in_doubt_wherever_it_is() {
    let all: Vec<_> = (0..18).map(|signer| honest(signer, 0)).collect();
    let mut scheme = seasoned(&all);
    for count in 1..=all.len() {
        check_doubts(&scheme, &all[..count], &[]);
        for place in 0..count {
            let (bad, cofactored) = (flipped(&all[place], 256), twisted(place as u64, 0, [0, 1]));
            for (odd, valid) in [(bad, false), (cofactored, true)] {
                let mut batch = all[..count].to_vec();
                batch[place] = odd;
                check_doubts(&scheme, &batch, &[odd]);
                assert_eq!(scheme.all_valid(&batch), valid);
            }
        }
    }
}

#[test]
fn no_bit_of_a_key_message_or_signature_can_be_changed() {
    let good = honest(0, 0);
    for bit in 0..1024 {
        let bad = flipped(&good, bit);
        let mut scheme = seasoned(&[good, bad]);
        assert!(!oracle(&bad) && !scheme.all_valid(&[bad]) && !scheme.all_valid(&[good, bad]));
    }
}

#[test]
fn a_response_must_be_canonical() {
    let good = honest(0, 0);
    let mut unreduced = fields(&good);
    // One, and then one less than the base point's order.
    let mut carry = 1;
    for (byte, order) in unreduced[3].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        [*byte, carry] = (u16::from(*byte) + u16::from(order) + u16::from(carry)).to_le_bytes();
    }
    assert_eq!(Scalar::from_bytes_mod_order(unreduced[3]).to_bytes(), fields(&good)[3]);
    assert!(!seasoned(&[good]).all_valid(&[from_fields(unreduced)]));
}

/// `-R` has the same `y`, so this would pass if only `y` were compared.
#[test]
fn a_signer_cannot_commit_to_the_opposite_point() {
    let (secret, nonce, message) = (Scalar::from(3u8), Scalar::from(5u8), [7; 32]);
    let [key, opposite] = [secret, -nonce].map(|it| EdwardsPoint::mul_base(&it).compress().0);
    let hash = Sha512::digest([opposite, key, message].as_flattened());
    let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
    let crafted = from_fields([key, message, opposite, response.to_bytes()]);
    assert!(!oracle(&crafted) && !seasoned(&[crafted]).all_valid(&[crafted]));
}

/// ZIP-215's 196 cases: every pair of encodings, canonical or not, of points of small order.
#[test]
fn points_of_small_order_pass_however_they_are_spelled() {
    let mut spellings = Vec::from(EIGHT_TORSION.map(|point| point.compress().0));
    for lowest in [0xed, 0xee] {
        spellings.push(std::array::from_fn(|place| if place == 0 { lowest } else { 0xff }));
    }
    for mut spelling in spellings.clone() {
        spelling[31] ^= 0x80;
        if !spellings.contains(&spelling) {
            spellings.push(spelling);
        }
    }
    assert_eq!(spellings.len(), 14);
    let pairs = spellings.iter().flat_map(|key| spellings.iter().map(move |r| (*key, *r)));
    let cases: Vec<_> = pairs.map(|(key, r)| from_fields([key, [8; 32], r, [0; 32]])).collect();
    let mut scheme = seasoned(&cases);
    assert!(cases.iter().all(|case| oracle(case) && scheme.all_valid(&[*case])));
    assert!(scheme.all_valid(&cases));
    assert!(cases.iter().all(|case| !scheme.all_valid(&[flipped(case, 768)])));
}

fn any_signature() -> impl Strategy<Value = SignedMessage> {
    let twist = || prop_oneof![3 => Just(0), 1 => 0..8usize];
    (0..6u64, any::<u64>(), [twist(), twist()], prop::option::weighted(0.05, 0..1024usize))
        .prop_map(|(signer, sequence, twists, flip)| {
            let signed = twisted(signer, sequence, twists);
            flip.map_or(signed, |bit| flipped(&signed, bit))
        })
}

proptest! {
    #[test]
    fn any_batch_gets_the_oracles_verdict_whichever_keys_have_tables(
        batch in prop::collection::vec(any_signature(), 1..30),
        with_tables in 0..30usize,
    ) {
        let mut scheme = seasoned(&batch[..with_tables.min(batch.len())]);
        prop_assert_eq!(scheme.all_valid(&batch), batch.iter().all(oracle));
        for signed in &batch {
            prop_assert_eq!(scheme.all_valid(&[*signed]), oracle(signed));
        }
    }
}
