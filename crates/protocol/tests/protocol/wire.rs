//! The encoding. Members upgrade at different times and keep proofs for years, so it must not drift.

use std::sync::Arc;
use std::{env, fs};

use ledgerline_protocol::{
    Contents, Item, Message, Part, Request, Stamp, Submission, Version, WIRE_VERSION, Write,
    decode, decode_stored, encode, limits,
};
use ledgerline_samples::{excerpt, messages, payment, proofs};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/protocol/wire.txt");

/// The samples hold ids, hashes and signatures, so this pins how those are computed too.
#[test]
fn the_format_is_the_one_in_the_fixtures() {
    let messages = messages().into_iter().map(|(name, message)| (name, encode(&message)));
    let proofs =
        proofs().into_iter().map(|(name, proof)| (format!("proof-{name}"), encode(&proof)));
    let parts = [("parts".into(), encode(&payment())), ("excerpt".into(), encode(&excerpt()))];
    let samples = messages.chain(proofs).chain(parts);
    let lines = samples.map(|(name, bytes)| format!("{name} {}\n", hex::encode(bytes)));
    let actual: String = [format!("version {WIRE_VERSION}\n")].into_iter().chain(lines).collect();
    if env::var_os("UPDATE_FIXTURES").is_some() {
        fs::write(FIXTURES, &actual).unwrap();
    }
    let expected = fs::read_to_string(FIXTURES).unwrap();
    for (actual, expected) in actual.lines().zip(expected.lines()) {
        assert_eq!(
            actual, expected,
            "see \"Changing a format\" in CONTRIBUTING.md, then UPDATE_FIXTURES=1"
        );
    }
    assert_eq!(actual.lines().count(), expected.lines().count());
}

#[test]
fn a_message_decodes_whole_or_not_at_all() {
    for (name, message) in messages() {
        let bytes = encode(&message);
        assert_eq!(decode::<Message>(&bytes).unwrap(), message);
        assert!((0..bytes.len()).all(|end| decode::<Message>(&bytes[..end]).is_err()), "{name}");
        assert!(decode::<Message>(&[bytes, vec![0]].concat()).is_err(), "{name}");
    }
}

fn prepare(items: Vec<Item>) -> Vec<u8> {
    let Submission { header, parts } = payment();
    let part = Arc::new(Part::new(Contents { items, ..Contents::clone(&parts[0].1) }));
    encode(&Message::Request(Request::Prepare { header, part }))
}

#[test]
fn a_frame_of_empty_fields_cannot_take_many_times_its_size_in_memory() {
    // Each list is within its limit, but one holds the others.
    let items = vec![Item::new("", None, None); limits::PART_ITEMS];
    let part = Arc::new(Part::new(Contents { items, ..Contents::default() }));
    let bytes = encode(&vec![part; 50]);
    assert!(bytes.len() < limits::FRAME_BYTES);
    assert!(decode::<Vec<Part>>(&bytes).unwrap_err().to_string().contains("too many fields"));
    assert!(decode_stored::<Vec<Part>>(&bytes).is_ok(), "what is on disk is not rationed");
}

#[test]
fn a_part_with_more_items_than_any_may_have_is_not_decoded() {
    let with = |count| decode::<Message>(&prepare(vec![Item::new("", None, None); count]));
    assert!(with(limits::PART_ITEMS).is_ok());
    assert!(with(limits::PART_ITEMS + 1).unwrap_err().to_string().contains("too many items"));
}

#[test]
fn the_largest_part_fits_in_a_frame() {
    let value = vec![0; limits::PART_BYTES / limits::PART_KEYS];
    let item = Item {
        quote: Some("".into()),
        key: "k".repeat(limits::KEY_BYTES).into(),
        read: Some(Version::Written(Stamp::default())),
        write: Some(Write::Put(value.into())),
    };
    let bytes = prepare(vec![item; limits::PART_KEYS]);
    assert!(bytes.len() <= limits::FRAME_BYTES);
    assert!(decode::<Message>(&bytes).is_ok());
}
