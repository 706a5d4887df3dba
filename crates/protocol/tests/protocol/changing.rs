//! What level 3 lets a table do: gain choices, and have rules on its bodies and on the time.

use ledgerline_protocol::{
    Charter, CharterError, Contents, Draft, Entry, Epoch, Level, MemberId, Part, Stamp, TableTerms,
    Terms, Violation, Write,
};
use ledgerline_samples::{TS, terms};

use crate::building::built;

const TABLES: &str = r#"
[[tables]]
pattern = "auth/{id}"
kind = "record"
group = ["id"]
read = ["anyone"]
write = ["anyone"]
fields = { state = "open | shut", tags = "optional list of red | blue", units = "number" }
changes = { state = ["-> open", "open -> shut"] }
indexes = { by_state = "{state}" }
"#;

fn founded(level: Level, tables: &str) -> Result<Charter, CharterError> {
    Charter::new(Terms { level, tables: TableTerms::from_toml(tables).unwrap(), ..terms() })
}

/// What is said of an amendment to these `tables`.
fn refusal(charter: &Charter, tables: &str) -> Option<String> {
    let tables = TableTerms::from_toml(tables).unwrap();
    let terms = Terms { tables, ..charter.successor(Epoch(7)) };
    let verdict = charter.admits(&terms).and_then(|()| terms.require_effect(Some(charter)));
    verdict.err().map(|it| it.to_string())
}

#[test]
fn choices_can_be_appended_from_level_3() {
    let grown = TABLES.replace("| shut", "| shut | void").replace("| blue", "| blue | green");
    let reached = grown.replace("\"-> open\"", "\"-> open\", \"open -> void\"");
    let [second, third] = [Level::SECOND, Level::THIRD].map(|it| founded(it, TABLES).unwrap());
    assert_eq!(refusal(&third, &reached), None);
    assert!(refusal(&third, &grown).unwrap().contains("'void' has no effect"));
    assert!(refusal(&second, &reached).unwrap().contains("until the charter is at level 3"));
}

#[test]
fn a_choice_is_not_appended_twice_but_a_charter_that_repeats_one_can_be_amended() {
    let charter = founded(Level::THIRD, TABLES).unwrap();
    for (last, repeated) in [("| shut", "open"), ("| blue", "red")] {
        let tables = TABLES.replace(last, &format!("{last} | {repeated}"));
        let said = refusal(&charter, &tables).unwrap();
        assert!(said.ends_with(&format!("'{repeated}' is listed twice")), "{said}");
        assert_eq!(refusal(&founded(Level::THIRD, &tables).unwrap(), &tables), None);
    }
}

#[test]
fn a_refused_amendment_names_the_table_and_the_clause() {
    let charter = founded(Level::THIRD, TABLES).unwrap();
    for (from, to, words) in [
        ("open | shut", "shut | open", "in fields, \"state\": it is `open | shut`"),
        ("open | shut", "open | void | shut", "in fields, \"state\""),
        ("open | shut", "word", "in fields, \"state\""),
        ("open | shut", "optional open | shut | void", "in fields, \"state\""),
        ("list of red | blue", "red | blue | green", "in fields, \"tags\""),
        (", units = \"number\"", "", "in fields, \"units\": an amendment cannot remove"),
        ("units =", "more = \"word\", units =", "in fields, \"more\": a new field must be"),
        ("{state}", "{units}", "in indexes, \"by_state\""),
        ("by_state =", "by_units = \"{units}\", by_state =", "in indexes, \"by_units\""),
        ("indexes =", "#", "in indexes, \"by_state\""),
        ("\"record\"", "\"write-once\"", "an amendment cannot change `kind`"),
        ("auth/", "other/", "an amendment cannot remove, rename or move a table"),
    ] {
        let said = refusal(&charter, &TABLES.replace(from, to)).expect(to);
        assert!(said.starts_with(&format!("table auth/{{id}}: {words}")), "{said}");
    }
}

fn with_rule(fields: &str, rule: &str) -> String {
    let start = TABLES.split("fields =").next().unwrap();
    format!("{start}fields = {{ {fields} }}\nrules = {{ it = \"{rule}\" }}\n")
}

fn replacing(old: Option<&str>, new: &str) -> Draft {
    let (mut draft, stamp) = (Draft::default(), Stamp { ts: TS, ..Stamp::default() });
    let old = old.map_or(Entry::Absent, |it| Entry::Record { stamp, value: it.into() });
    draft.read("auth/1".into(), &old);
    draft.writes.insert("auth/1".into(), Write::Put(new.into()));
    draft
}

fn allows(fields: &str, rule: &str, old: Option<&str>, new: &str) -> bool {
    let charter = founded(Level::THIRD, &with_rule(fields, rule)).unwrap();
    let verdict = built(&replacing(old, new), &charter, MemberId(0)).check(&charter);
    assert!(matches!(verdict, Ok(()) | Err(Violation::Rule(_))), "{verdict:?}");
    verdict.is_ok()
}

#[test]
fn a_body_is_unchanged_just_if_its_bytes_are() {
    let (required, optional) = ("n = 'number'", "n = 'optional number'");
    for (fields, old, new, is_kept) in [
        (required, "n=1\nnote", "n=22\nnote", true),
        (required, "n=1\nnote", "n=1\nnote\n", false),
        (required, "n=1\nnote", "n=1", false),
        (required, "n=1", "n=2\n", true),
        (required, "n=1\n", "n=2", true),
        (required, "n=1\n\n", "n=1\n", false),
        (optional, "two\nlines", "n=1\ntwo\nlines", true),
        (optional, "n=1\ntwo\nlines", "two\nlines", true),
        (optional, "two\nlines", "n=1\nlines", false),
        (optional, "two\nlines", "six\nlines", false),
        ("", "n=1\nnote", "n=1\nnote", true),
        ("", "n=1\nnote", "n=2\nnote", false),
        ("", "", "", true),
    ] {
        assert_eq!(allows(fields, "body = old.body", Some(old), new), is_kept, "{old:?} {new:?}");
        assert_eq!(allows(fields, "old.body != body", Some(old), new), !is_kept);
    }
    for unknown in ["body = old.body", "body != old.body"] {
        assert!(!allows(required, unknown, None, "n=1"));
    }
}

#[test]
fn only_a_table_that_compares_bodies_takes_a_quote_with_a_digest() {
    let [plain, firm] = ["n >= old.n", "body = old.body"]
        .map(|rule| founded(Level::THIRD, &with_rule("n = 'number'", rule)).unwrap());
    let draft = replacing(Some("n=1\nnote"), "n=2\nnote");
    let [bare, pinned] = [&plain, &firm].map(|charter| built(&draft, charter, MemberId(0)));
    assert_eq!(bare.parts[0].1.items[0].quote.as_deref(), Some("n=1"));
    assert_eq!(pinned.check(&plain), Err(Violation::Malformed));
    assert_eq!(bare.check(&firm), Err(Violation::Unquoted));

    // It is longer by a digest, whatever the length of the old body.
    let (shard, part) = &bare.parts[0];
    let items = pinned.parts[0].1.items.clone();
    let part = Part::new(Contents { items, ..Contents::clone(part) });
    assert_eq!(part.bytes(), bare.parts[0].1.bytes() + 65);
    assert_eq!(part.check(&firm, &bare.header, *shard), Ok(()));
}

#[test]
fn now_is_the_timestamp_in_whole_seconds() {
    let second = TS.0 / 1_000_000;
    for (n, is_allowed) in [(second, false), (second + 1, true)] {
        assert_eq!(allows("n = 'number'", "now < n", None, &format!("n={n}")), is_allowed);
    }
}

#[test]
fn the_new_words_need_level_3_and_take_no_name_from_a_field() {
    for rule in ["now > 0", "body = old.body"] {
        let tables = with_rule("", rule);
        let said = founded(Level::SECOND, &tables).unwrap_err().to_string();
        assert!(said.contains("needs level 3"), "{said}");
    }
    let fields = "now = 'number', body = 'word'";
    let rule = "now = 5 and body = old.body";
    founded(Level::SECOND, &with_rule(fields, rule)).unwrap();
    assert!(allows(fields, rule, Some("now=1 body=a\none"), "now=5 body=a\ntwo"));

    let charter = founded(Level::THIRD, &with_rule("", "now > 0")).unwrap();
    let said = refusal(&charter, &with_rule("now = 'optional number'", "now > 0")).unwrap();
    assert!(said.contains("use that word already"), "{said}");
}

#[test]
fn the_new_words_are_refused_where_they_could_not_work() {
    for (clause, words) in [
        ("delete = \"body = old.body\"", "a deletion has no fields or body"),
        ("consults = { day = \"auth/{now}\" }", "only a condition can use `now`"),
        ("rules = { it = \"body = 'x'\" }", "only ask whether `body = old.body`"),
    ] {
        let said = founded(Level::THIRD, &format!("{TABLES}{clause}")).unwrap_err().to_string();
        assert!(said.contains(words), "{said}");
    }
    founded(Level::THIRD, &format!("{TABLES}delete = \"now > old.units\"")).unwrap();
}
