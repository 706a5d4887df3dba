//! Itemised parts, and the excerpts that show some of their items.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_protocol::{
    Charter, Contents, Disclosed, Disclosure, Draft, Key, Level, Part, Submission, Terms,
    Violation, Write, decode, encode,
};
use ledgerline_samples::{INSURER, TS, charter, payment, terms};

const OWN: &str = "note/r0/m0/own";

fn itemised(others: &[&str], entropy: u8) -> Submission {
    let put = |key: &&str| (Key::from(*key), Write::Put(format!("of {key}").into()));
    let writes = others.iter().chain(&[OWN]).map(put).collect();
    let draft = Draft { writes, is_itemised: true, ..Draft::default() };
    draft.build(charter(), INSURER, TS, [entropy; 32]).unwrap()
}

fn sent() -> Submission {
    itemised(&["note/r0/m0/another", "note/r0/m0/yet-another", "note/r1/m0/another"], 1)
}

fn excerpt(sent: &Submission) -> Disclosure {
    let mut shown = Disclosure::least_of(sent);
    shown.show(sent, &BTreeSet::from([&OWN.into()]));
    shown
}

fn holds(bytes: &[u8], piece: &[u8]) -> bool {
    bytes.windows(piece.len()).any(|it| it == piece)
}

#[test]
fn an_excerpt_proves_its_own_items_and_holds_nothing_of_the_others() {
    let sent = sent();
    let file = encode(&excerpt(&sent));
    let read: Disclosure = decode(&file).unwrap();
    assert!(read.is_of(&sent.header) && read.is_excerpt());
    let own = (&OWN.into(), &Write::Put(format!("of {OWN}").into()));
    assert_eq!(Vec::from_iter(read.writes()), [own]);
    assert!(!holds(&file, b"another"));
    for (_, part) in &sent.parts {
        assert!(!holds(&file, &part.salt) && !holds(&file, &part.shared.salt));
    }
}

#[test]
fn a_guess_at_what_is_withheld_cannot_be_tested_without_the_salt() {
    let [one, other] =
        [1, 2].map(|entropy| encode(&excerpt(&itemised(&["note/r0/m0/a"], entropy))));
    let leaves = one[one.len() - 3 * 32..].chunks(32);
    assert!(leaves.clone().is_sorted(), "their order would tell of the keys");
    assert!(leaves.into_iter().all(|leaf| !holds(&other, leaf)));
}

#[test]
fn no_byte_of_an_excerpt_can_be_changed() {
    let sent = sent();
    let file = encode(&excerpt(&sent));
    for (place, flip) in (0..file.len()).flat_map(|place| [(place, 1), (place, 0x80)]) {
        let mut changed = file.clone();
        changed[place] ^= flip;
        assert!(!decode::<Disclosure>(&changed).is_ok_and(|it| it.is_of(&sent.header)), "{place}");
    }
}

#[test]
fn no_part_can_be_left_out_or_passed_off_as_whole() {
    let sent = sent();
    let (mut short, mut whole) = (excerpt(&sent), excerpt(&sent));
    short.parts.pop();
    let items = whole.parts[0].1.items.clone();
    let cut = Part::new(Contents { items, ..Contents::clone(&sent.parts[0].1) });
    whole.parts[0].1 = Disclosed::Whole(Arc::new(cut));
    assert!(!short.is_of(&sent.header) && !whole.is_of(&sent.header));
    assert!(decode::<Part>(&encode(&excerpt(&sent).parts[0].1)).is_err());
}

/// Or an author could give replicas different parts under one header.
#[test]
fn an_itemised_parts_digest_covers_all_of_it_and_its_order() {
    let part = &sent().parts[0].1;
    assert_eq!(decode::<Part>(&encode(part)).unwrap(), **part);
    let edits: [fn(&mut Contents); 7] = [
        |it| it.items.swap(0, 1),
        |it| drop(it.items.pop()),
        |it| it.items[0].write = Some(Write::Delete),
        |it| it.salt[0] ^= 1,
        |it| it.shared.salt[0] ^= 1,
        |it| it.is_itemised = false,
        |it| {
            let range = ledgerline_protocol::KeyRange::prefix("note/r0/m0/");
            it.scans.push(ledgerline_protocol::Scan { range, version: Default::default() });
        },
    ];
    for edit in edits {
        let mut contents = Contents::clone(part);
        edit(&mut contents);
        assert_ne!(Part::new(contents).digest(), part.digest());
    }
}

#[test]
fn an_itemised_part_takes_level_3() {
    let at = |level| sent().check(&Charter::new(Terms { level, ..terms() }).unwrap());
    assert_eq!([Level::SECOND, Level::THIRD].map(at), [Err(Violation::Malformed), Ok(())]);
}

#[test]
fn whole_parts_are_the_file_that_they_have_always_been() {
    assert_eq!(encode(&Disclosure::least_of(&payment())), encode(&payment()));
    for whole in [payment(), sent()] {
        let read: Disclosure = decode(&encode(&whole)).unwrap();
        assert!(read.is_of(&whole.header) && !read.is_excerpt());
    }
}
