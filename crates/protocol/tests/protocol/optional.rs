//! What an amendment can add without changing what is stored: optional fields, and members who run off.

use std::collections::BTreeMap;

use ledgerline_protocol::{
    Charter, Draft, Entry, Epoch, Item, Key, Level, MemberId, Stamp, TableTerms, Terms, Value,
    Violation, Write, decode, encode,
};
use ledgerline_samples::{TS, next_terms, terms};

use crate::building::built;

const TABLES: &str = r#"
[[tables]]
pattern = "bill/{payer}/{id}"
kind = "record"
group = ["payer"]
read = ["anyone"]
write = ["anyone"]
fields = { charges = "list of number", left = "optional list of number", after = "optional word" }
consults = { first = "bill/{payer}/{after}" }

[tables.rules]
"a cap is kept" = "if exists old.left then exists left"
"a cap follows a cap" = "if exists after then exists first.left"
"the payer is staying" = "not {payer} is running off"

[[tables]]
pattern = "ruling/{payer}/{id}"
kind = "record"
group = ["payer"]
read = ["anyone"]
write = ["anyone"]
fields = { paid = "optional list of number" }
consults = { bill = "bill/{payer}/{id}" }
rules = { "capped" = "if exists paid then each(paid <= (bill.left otherwise bill.charges))" }

[[tables]]
pattern = "blob/{id}"
kind = "record"
group = ["id"]
read = ["anyone"]
write = ["anyone"]
"#;

fn terms_of(tables: &str) -> Terms {
    Terms { tables: TableTerms::from_toml(tables).unwrap(), ..terms() }
}

/// The rule that a put breaks, in a ledger with one bill that has a cap and one that has none.
fn verdict(terms: Terms, key: &str, value: &str) -> Result<(), String> {
    let (charter, author) = (Charter::new(terms).unwrap(), MemberId(0));
    let ledger = BTreeMap::from([
        (Key::from("bill/m1/1"), "charges=10,20"),
        (Key::from("bill/m1/2"), "charges=10,20 left=1,2"),
    ]);
    let mut draft = Draft::default();
    draft.writes.insert(key.into(), Write::Put(value.into()));
    while let Some(key) = draft.unread(&charter, author, TS).pop_first() {
        let stamp = Stamp { ts: TS, ..Stamp::default() };
        let record = ledger.get(&key).map(|value| Entry::Record { stamp, value: (*value).into() });
        draft.read(key, &record.unwrap_or(Entry::Absent));
    }
    built(&draft, &charter, author).check(&charter).map_err(|it| match it {
        Violation::Rule(id) => charter.rule(id).unwrap().1.to_owned(),
        other => format!("{other:?}"),
    })
}

#[test]
fn a_write_may_omit_an_optional_field_and_rules_can_tell() {
    for (key, value, expected) in [
        ("bill/m1/1", "charges=5", Ok(())),
        ("bill/m1/3", "charges=5", Ok(())),
        ("bill/m1/2", "left=1 charges=5", Ok(())),
        ("bill/m1/2", "charges=5", Err("a cap is kept")),
        ("bill/m1/3", "left=1", Err("Fields")),
        ("bill/m1/3", "charges=5 left=x", Err("Fields")),
        ("bill/m1/3", "charges=5 after=2", Ok(())),
        ("bill/m1/3", "charges=5 after=1", Err("a cap follows a cap")),
        ("bill/m1/3", "charges=5 after=9", Err("a cap follows a cap")),
        ("ruling/m1/1", "\nonly a body", Ok(())),
        ("ruling/m1/1", "paid=10,20", Ok(())),
        ("ruling/m1/1", "paid=10,21", Err("capped")),
        ("ruling/m1/2", "paid=1,2", Ok(())),
        ("ruling/m1/2", "paid=1,3", Err("capped")),
        ("ruling/m1/2", "paid=1", Err("capped")),
        ("ruling/m1/9", "paid=0", Err("capped")),
    ] {
        let expected = expected.map_err(String::from);
        assert_eq!(verdict(terms_of(TABLES), key, value), expected, "{key} {value}");
    }
}

#[test]
fn from_level_4_a_missing_records_list_is_unknown_in_every_place() {
    // Whether the rule lets `charges=10,20` be written where there is no record, and over `charges=10,20`.
    for (rule, as_first, as_next) in [
        ("each(charges >= (old.charges otherwise 0))", true, true),
        ("each(charges > (old.charges otherwise 0))", true, false),
        ("each(charges > (old.charges otherwise 10))", false, false),
        ("each(if exists old then charges >= old.charges)", true, true),
        ("each(if exists old then old.charges > 10)", true, false),
        ("sum(charges - (old.charges otherwise 0)) = 30", true, false),
        ("sum(charges) - sum(old.charges otherwise 0) = 30", true, false),
        ("sum(old.charges otherwise 1) > 0", false, true),
        ("each(charges >= old.charges)", false, true),
        ("not each(charges < old.charges)", false, true),
        ("sum(old.charges) >= 0", false, true),
    ] {
        let tables = TABLES.replace("if exists old.left then exists left", rule);
        let allows = |level, key| {
            verdict(Terms { level, ..terms_of(&tables) }, key, "charges=10,20").is_ok()
        };
        let verdicts = |level| [allows(level, "bill/m1/3"), allows(level, "bill/m1/1")];
        assert_eq!(verdicts(Level::FOURTH), [as_first, as_next], "{rule}");
        assert_eq!(verdicts(Level::THIRD), [false, as_next], "{rule}");
    }
}

#[test]
fn a_field_of_a_record_whose_key_is_unknown_is_not_known_to_be_absent() {
    let tables = TABLES.replace("if exists after then exists", "not exists");
    assert_eq!(verdict(terms_of(&tables), "bill/m1/3", "charges=5 after=1"), Ok(()));
    let unknown = verdict(terms_of(&tables), "bill/m1/3", "charges=5");
    assert_eq!(unknown, Err("a cap follows a cap".into()));
}

#[test]
fn an_amendment_adds_only_fields_that_older_records_may_lack() {
    let charter = Charter::new(terms_of(TABLES)).unwrap();
    let admits = |table: usize, field: &str, of: &str| {
        let mut terms = charter.successor(Epoch(7));
        terms.tables[table].fields.insert(field.into(), of.into());
        charter.admits(&terms).is_ok()
    };
    assert!(admits(0, "place", "optional number") && admits(0, "place", "optional a | b"));
    assert!(!admits(0, "place", "number") && !admits(0, "place", "optional | required"));
    assert!(!admits(0, "after", "word") && !admits(0, "after", "optional number"));
    assert!(admits(2, "place", "optional number") && !admits(2, "place", "number"));
}

#[test]
fn a_rule_sees_who_is_running_off() {
    let with = |name: &str| Terms { running_off: vec![name.into()], ..terms_of(TABLES) };
    assert_eq!(verdict(with("m0"), "bill/m1/3", "charges=5"), Ok(()));
    assert_eq!(verdict(with("m1"), "bill/m1/3", "charges=5"), Err("the payer is staying".into()));
    assert!(Charter::new(with("m9")).unwrap_err().to_string().contains("\"m9\" is running off"));
}

#[test]
fn those_who_run_off_are_signed_for_and_have_one_encoding() {
    for plain in [terms(), next_terms()] {
        let terms = Terms { running_off: vec!["m1".into()], ..plain.clone() };
        assert_ne!(terms.digest(), plain.digest());
        let (bytes, list) = (encode(&terms), encode(&terms.running_off));
        assert_eq!(decode::<Terms>(&bytes).unwrap(), terms);

        let at = bytes.windows(list.len()).position(|it| it == list).unwrap();
        let emptied = [&bytes[..at], &[0; 4], &bytes[at + list.len()..]].concat();
        assert!(decode::<Terms>(&emptied).is_err());
    }
}

#[test]
fn a_record_from_before_its_table_had_fields_is_all_body_and_a_later_one_cannot_pass_for_such() {
    let mut terms = terms_of(TABLES);
    terms.tables[2].fields.insert("place".into(), "optional number".into());
    terms.tables[1].consults.insert("blob".into(), "blob/{id}".into());
    terms.tables[1].rules.insert("first".into(), "(blob.place otherwise 1) = 1".into());
    let (charter, author) = (Charter::new(terms).unwrap(), MemberId(0));
    for (value, is_first) in [
        (&b"\x01\x00\xff\xfe"[..], true),
        (b"\x01\x00", true),
        (b"", true),
        (b"note place=2", true),
        (b"place=1\n\xff", true),
        (b"place=2\n\xff", false),
    ] {
        let mut draft = Draft::default();
        draft.writes.insert("blob/1".into(), Write::Put(value.into()));
        assert_eq!(built(&draft, &charter, author).check(&charter), Ok(()));

        draft.writes = [("ruling/m1/1".into(), Write::Put("".into()))].into();
        let stamp = Stamp { ts: TS, ..Stamp::default() };
        draft.read("blob/1".into(), &Entry::Record { stamp, value: value.into() });
        let built = built(&draft, &charter, author);
        assert_eq!(built.check(&charter).is_ok(), is_first, "{value:?}");

        let mut items = built.parts.iter().flat_map(|(_, part)| &part.items);
        let item = items.find(|item| item.key.as_str() == "blob/1").unwrap();
        let digest = || Value::digest_of(value);
        assert!(item.quote.is_some() && !item.misquotes(value, digest));
        assert!(
            is_first || Item { quote: Some("".into()), ..item.clone() }.misquotes(value, digest)
        );
    }
}
