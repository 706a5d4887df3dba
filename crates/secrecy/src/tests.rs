use std::collections::BTreeSet;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};

use super::*;

fn secret(byte: u8) -> Secret {
    Secret::of_signing_seed(&[byte; 32])
}

fn signing_key(byte: u8) -> [u8; 32] {
    let pair = Ed25519KeyPair::from_seed_unchecked(&[byte; 32]).unwrap();
    pair.public_key().as_ref().try_into().unwrap()
}

/// A member that has rotated once, to the secret with this number.
fn member(name: &str, number: u8) -> Keys {
    Keys::new(
        &secret(100 + number),
        Keyring { secrets: vec![secret(number)], ..Keyring::new(name) },
    )
}

fn context<'a>(peer: &'a str, subject: &'a str, key: &'a str) -> Context<'a> {
    Context { peer, subject, binding: Binding { key, clear: b"amount=1\n" } }
}

/// From cedar, who has secret 1, to alder, who has secret 2.
fn body(subject: &str, key: &str, text: &[u8]) -> Vec<u8> {
    let keys = [secret(1).public(), secret(2).public()];
    member("cedar", 1).encrypt(keys, context("alder", subject, key), text).unwrap()
}

#[test]
fn a_signing_key_and_its_seed_give_the_two_halves_of_one_cipher_key() {
    for byte in 0..20 {
        assert_eq!(CipherKey::of_signing_key(&signing_key(byte)), secret(byte).public());
    }
}

#[test]
fn both_parties_open_any_text_and_its_length_shows_only_in_blocks() {
    for (length, byte) in (0..130).zip([0, 0x80, b'a'].into_iter().cycle()) {
        let (text, body) = (vec![byte; length], body("ada", "k", &vec![byte; length]));
        assert_eq!(body.len(), 108 + (length / 64 + 1) * 64);
        assert_eq!(member("alder", 2).open(context("cedar", "ada", "k"), &body).unwrap(), text);
        assert_eq!(member("cedar", 1).open(context("alder", "ada", "k"), &body).unwrap(), text);
    }
    assert_ne!(body("ada", "k", b"x"), body("ada", "k", b"x"));
}

#[test]
fn a_body_that_is_altered_cut_or_moved_does_not_open() {
    let (alder, body, here) =
        (member("alder", 2), body("ada", "k", b"x"), context("cedar", "ada", "k"));
    for place in 0..body.len() {
        assert!(alder.open(here, &body[..place]).is_err());
        for bit in [1, 0x80] {
            let mut altered = body.clone();
            altered[place] ^= bit;
            assert!(alder.open(here, &altered).is_err(), "{place}");
        }
    }
    let other_fields = Context { binding: Binding { key: "k", clear: b"amount=2\n" }, ..here };
    let moved = [("birch", "ada", "k"), ("cedar", "bob", "k"), ("cedar", "ada", "l")];
    for there in moved.map(|(peer, subject, key)| context(peer, subject, key)) {
        assert!(alder.open(there, &body).is_err());
    }
    assert_eq!(alder.open(other_fields, &body), Err(Locked::Garbled));
    assert_eq!(member("alder", 3).open(here, &body), Err(Locked::Missing));
}

#[test]
fn nothing_is_encrypted_to_a_key_of_small_order() {
    let keys = [secret(1).public(), CipherKey([0; 32])];
    let encrypted = member("cedar", 1).encrypt(keys, context("alder", "ada", "k"), b"x");
    assert_eq!(encrypted, Err(Locked::Garbled));
}

#[test]
fn a_records_key_opens_that_body_alone() {
    let ([one, other], here) =
        ([b"one", b"two"].map(|it| body("ada", "k", it)), context("cedar", "ada", "k"));
    let shown = member("alder", 2).key_of(here, &one, Level::Record).unwrap();
    let open = |body| Envelope::parse(body).unwrap().open(shown.secret(), here.binding);
    assert_eq!((open(&one), open(&other)), (Some(b"one".into()), None));
}

#[test]
fn after_a_secret_is_destroyed_only_what_was_kept_opens() {
    let places = [("ada", "1"), ("ada", "2"), ("bob", "3")];
    let bodies =
        places.map(|(subject, key)| (context("cedar", subject, key), body(subject, key, b"x")));
    for (level, opened) in [(Level::Pair, 3), (Level::Subject, 2), (Level::Record, 1)] {
        let alder = member("alder", 2);
        let (mut keyring, kept) =
            (alder.keyring().clone(), alder.key_of(bodies[0].0, &bodies[0].1, level));
        keyring.forget(&[secret(2).public()].into(), kept);
        assert!(keyring.secrets.is_empty());
        let alder = Keys::new(&secret(102), keyring);
        for (place, (context, body)) in bodies.iter().enumerate() {
            let expected = if place < opened { Ok(b"x".into()) } else { Err(Locked::Erased) };
            assert_eq!(alder.open(*context, body), expected);
        }
    }
}

#[test]
fn a_peer_gives_back_what_was_lost_and_an_impostor_gains_nothing_by_asking() {
    let (body, here, lost) =
        (body("ada", "k", b"x"), context("cedar", "ada", "k"), secret(2).public());
    let open_with_keys_for = |asker| {
        let mut keyring = Keyring { gone: [lost].into(), ..Keyring::new("alder") };
        let shared = member("cedar", 1).shared_with(asker, &[lost]);
        assert_eq!(keyring.recover("elm", shared.clone()), 0);
        assert_eq!(keyring.recover("cedar", shared), 2);
        Keys::new(&secret(102), keyring).open(here, &body)
    };
    assert_eq!(open_with_keys_for("alder"), Ok(b"x".into()));
    assert_eq!(open_with_keys_for("birch"), Err(Locked::Garbled));
}

#[test]
fn a_list_of_keys_counts_only_as_its_members_present_key_signed_it() {
    let generations = Vec::from([1, 2].map(|it| Generation { key: secret(it).public(), since: 7 }));
    let mut list = Published::decode(&Published::sign("alder", generations, &[9; 32]).encode());
    assert_eq!(list.current("alder", &signing_key(9)), Some(secret(2).public()));
    assert_eq!(list.current("birch", &signing_key(9)), None);
    assert_eq!(list.current("alder", &signing_key(8)), None);
    list.generations.pop();
    assert_eq!(list.current("alder", &signing_key(9)), None);
    assert_eq!(Published::decode(b"junk").current("alder", &signing_key(9)), None);
}

#[test]
fn only_its_own_key_reverses_a_pseudonym() {
    let [ours, rivals] = [1, 2].map(|it| Names::of(&secret(it)).pseudonyms.unwrap());
    for name in (1..40).map(|length| "é".repeat(length / 2) + &"w".repeat(length % 2)) {
        let pseudonym = ours.hide(&name).unwrap();
        assert!(is_pseudonym(&pseudonym) && !is_pseudonym(&name));
        assert_ne!(rivals.hide(&name).unwrap(), pseudonym);
        assert_eq!((ours.reveal(&pseudonym), rivals.reveal(&pseudonym)), (Some(name), None));
    }
    assert_eq!(ours.hide(""), None);
}

#[test]
fn large_numbers_are_permuted_among_themselves() {
    let (key, mut seen) = (Names::of(&secret(1)).pseudonyms.unwrap(), BTreeSet::new());
    for number in (1 << 32..).take(500).chain([u64::MAX]) {
        for scope in ["ada", "bob"] {
            let hidden = key.hide_number(scope, number);
            assert!(hidden >= 1 << 32 && hidden != number && seen.insert(hidden));
            assert_eq!(key.reveal_number(scope, hidden), number);
        }
    }
    assert_eq!(key.hide_number("ada", u32::MAX.into()), u64::from(u32::MAX));
}

fn write(keyring: &Keyring, path: &Path) {
    let place = KeyringPlace::of(path);
    place.install(&place.write_draft(keyring).unwrap()).unwrap();
}

#[test]
fn a_first_keyring_goes_where_its_link_points_and_later_ones_keep_its_owner_and_mode() {
    let folder = tempfile::tempdir().unwrap();
    let [safe, path, link] = ["safe", "safe/keyring", "link"].map(|name| folder.path().join(name));
    std::fs::create_dir(safe).unwrap();
    std::os::unix::fs::symlink("safe/keyring", &link).unwrap();
    write(&Keyring::new("alder"), &link);
    assert!(link.is_symlink() && path.is_file());

    // Only root can give it away.
    let _ = std::os::unix::fs::chown(&path, Some(1), Some(1));
    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o640)).unwrap();
    let access = || path.metadata().map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
    let before = access();
    write(member("alder", 2).keyring(), &link);
    assert_eq!(access(), before);
}

#[test]
fn a_keyring_is_private_and_is_replaced_behind_its_link() {
    let folder = tempfile::tempdir().unwrap();
    let [path, link] = ["keyring", "link"].map(|name| folder.path().join(name));
    assert!(Keyring::read(&path, "alder").unwrap().secrets.is_empty());
    write(&Keyring::new("alder"), &path);
    std::os::unix::fs::symlink(&path, &link).unwrap();
    write(member("alder", 2).keyring(), &link);
    assert_eq!(Keyring::read(&path, "alder").unwrap().secrets[0].public(), secret(2).public());
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(matches!(Keyring::read(&path, "birch"), Err(KeyringError::Anothers(..))));
    std::fs::write(&path, "").unwrap();
    assert!(matches!(Keyring::read(&path, "alder"), Err(KeyringError::Damaged(..))));
}

#[test]
fn writing_a_keyring_removes_what_an_interrupted_write_has_left() {
    let folder = tempfile::tempdir().unwrap();
    let [ours, anothers] = [".a.draft-x1", ".b.draft-x1"].map(|name| folder.path().join(name));
    [&ours, &anothers].iter().for_each(|path| std::fs::write(path, "secrets").unwrap());
    write(&Keyring::new("alder"), &folder.path().join("a"));
    assert_eq!([ours.exists(), anothers.exists()], [false, true]);
}

/// The manual states this limit.
#[test]
fn an_author_can_disclose_a_body_that_its_peer_cannot_open_but_no_second_text() {
    let (here, made_up) = (context("cedar", "ada", "k"), secret(9));
    let keys = [secret(2).public(), secret(1).public()];
    let body = Envelope::write(keys, &[0; 16], &made_up, here.binding, b"x");
    assert_eq!(member("alder", 2).open(here, &body), Err(Locked::Garbled));
    assert_eq!(Envelope::parse(&body).unwrap().open(&made_up, here.binding), Some(b"x".into()));
}

#[test]
fn a_lost_key_that_begins_as_another_does_hides_none_of_its_bodies() {
    let (body, here, real) =
        (body("ada", "k", b"x"), context("cedar", "ada", "k"), secret(2).public());
    let alike = [0, 0xff].map(|byte| {
        let mut key = real;
        key.0[8..].fill(byte);
        key
    });
    let mut keyring = Keyring { gone: alike.into(), ..member("alder", 2).keyring().clone() };
    let alder = Keys::new(&secret(102), keyring.clone());
    assert_eq!(alder.open(here, &body), Ok(b"x".into()));
    keyring.forget(&[real].into(), alder.key_of(here, &body, Level::Record));
    assert_eq!(Keys::new(&secret(102), keyring).open(here, &body), Ok(b"x".into()));
}

#[test]
fn release_0_3_keeps_the_parts_secrets_of_a_keyring_that_it_changes() {
    const KNOWN: &str = "pseudonyms private others lists_all has_first other_pseudonyms used remembers_since \
                         given history recovered_in lost erased";
    let mut keyring = Keyring::new("m0");
    [1, 2, 1].iter().for_each(|it| keyring.keep_parts_secret(&[*it; 32]));
    keyring.lasting_mut().given.insert("m1".into(), Pseudonyms(secret(3)));

    let mut file = serde_json::to_value(&keyring).unwrap();
    let lasting = file["lasting"].as_object_mut().unwrap();
    lasting.retain(|field, _| KNOWN.split(' ').any(|it| it == field));
    let changed: Keyring = serde_json::from_str(&file.to_string()).unwrap();
    assert_eq!(Vec::from_iter(changed.parts_secrets()), [&[1; 32], &[2; 32]]);
}
