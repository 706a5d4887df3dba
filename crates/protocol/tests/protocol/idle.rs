//! Clauses that can have no effect.

use ledgerline_protocol::{Charter, CharterError, Epoch, Level, MemberTerms, TableTerms, Terms};
use ledgerline_samples::terms;

fn terms_with(kind: &str, clauses: &str) -> Terms {
    let write = if clauses.contains("write =") { "" } else { "write = ['insurer {a}']" };
    let head =
        format!("pattern = 't/{{a}}'\nkind = '{kind}'\ngroup = ['a']\nread = ['{{a}}']\n{write}");
    let tables =
        TableTerms::from_toml(&format!("[[tables]]\n{head}\n{}", clauses.replace("; ", "\n")));
    Terms { tables: tables.unwrap(), ..terms() }
}

#[test]
fn a_new_one_is_refused_and_a_charter_that_has_one_still_loads_and_can_be_amended() {
    for (kind, clauses, why) in [
        ("write-once", "delete = 'author = {a}'", "`delete` has no effect"),
        ("zero-sum", "delete = 'author = {a}'", "a counter is only added to"),
        (
            "record",
            "write = []; create = ['anyone']; delete = 'author = {a}'",
            "lets no one change",
        ),
        ("counter", "create = ['hospital']", "in `create` has no effect"),
        ("record", "create = ['insurer {a}']", "`write` allows that already"),
        ("record", "look_up = ['hospital {a}']", "`read` allows that and more"),
        ("write-once", "fields.s = 'x | y'; changes.s = ['-> x', 'x -> y']", "\"x -> y\" has no"),
        (
            "write-once",
            "fields.n = 'number'; rules.up = 'if exists old then n > old.n'",
            "no `old`",
        ),
        ("record", "consults.other = 't/b'", "no rule uses it"),
        ("record", "write = []; rules.mine = 'author = {a}'", "no one may write"),
        ("zero-sum", "credit = { hospital = 5 }", "lets no one take"),
    ] {
        let terms = terms_with(kind, clauses);
        let said = terms.require_effect(None).expect_err(clauses).to_string();
        assert!(said.contains(why), "{said}");

        let charter = Charter::from_toml(&Charter::new(terms).unwrap().to_toml()).unwrap();
        assert_eq!(charter.successor(Epoch(7)).require_effect(Some(&charter)), Ok(()));
    }
}

#[test]
fn an_old_one_excuses_no_other_in_its_place() {
    let charter = Charter::new(terms_with("write-once", "delete = 'author = {a}'")).unwrap();
    let mut next = charter.successor(Epoch(7));
    next.tables[0].delete = Some("author = 'm0'".into());
    assert!(next.require_effect(Some(&charter)).is_err());
    let next = Terms { running_off: vec!["m1".into()], ..charter.successor(Epoch(7)) };
    assert_eq!(next.require_effect(Some(&charter)), Err(CharterError::IdleRunningOff));
}

#[test]
fn the_same_clauses_pass_where_they_bind() {
    for (kind, clauses) in [
        ("record", "delete = 'author = {a}'; create = ['hospital']; look_up = ['hospital']"),
        ("write-once", "fields.s = 'x | y'; changes.s = ['-> x']"),
        (
            "record",
            "fields.n = 'word'; consults = { b = 't/{n}', c = 't/{b.n}' }; rules.r = 'exists c'",
        ),
        (
            "zero-sum",
            "write = ['{a}', 'insurer']; look_up = ['insurer']; credit = { hospital = 5 }",
        ),
    ] {
        assert_eq!(terms_with(kind, clauses).require_effect(None), Ok(()), "{clauses}");
    }
}

fn with_purses(pattern: &str, limit: u64) -> Terms {
    let mut terms = terms_with("zero-sum", &format!("credit = {{ insurer = {limit} }}"));
    terms.tables[0].pattern = pattern.into();
    terms
}

#[test]
fn credit_is_refused_where_an_owner_can_have_several_keys_unless_the_table_had_it() {
    let is_refused = |terms: &Terms, earlier| {
        terms.require_effect(earlier).is_err_and(|it| it.to_string().contains("several keys"))
    };
    assert_eq!(with_purses("t/{a}", 5).require_effect(None), Ok(()));
    let [none, some, more] = [0, 5, 9].map(|limit| with_purses("t/{a}/{name}", limit));
    assert_eq!(none.require_effect(None), Ok(()));
    assert!(is_refused(&some, None));
    let [none, stored] = [none, some.clone()].map(|terms| Charter::new(terms).unwrap());
    assert!(is_refused(&some, Some(&none)));
    assert_eq!(more.require_effect(Some(&stored)), Ok(()));
    let level = Level::SECOND;
    assert_eq!(Terms { loading: true, level, ..some }.require_effect(None), Ok(()));
}

#[test]
fn only_a_member_that_has_a_long_name_already_may_have_one() {
    let mut terms = terms_with("record", "delete = 'author = {a}'");
    let name = "h".repeat(ledgerline_protocol::limits::NAME_BYTES + 1);
    let key = ledgerline_samples::key(&name).public();
    terms.members.push(MemberTerms { key, name: name.clone(), role: "hospital".into() });
    assert_eq!(terms.require_effect(None), Err(CharterError::LongName(name)));
    let stored = Charter::new(terms).unwrap();
    assert_eq!(stored.successor(Epoch(7)).require_effect(Some(&stored)), Ok(()));
}

#[test]
fn a_role_that_is_only_called_loader_excuses_nothing() {
    let mut terms = with_purses("t/{a}/{name}", 5);
    terms.level = ledgerline_protocol::Level::SECOND;
    terms.members[5].role = "loader".into();
    terms.tables[0].read.push("loader".into());
    terms.tables[0].write.push("loader".into());
    assert!(terms.require_effect(None).unwrap_err().to_string().contains("several keys"));
    assert!(!Charter::new(terms.clone()).unwrap().was_loaded());
    terms.level = ledgerline_protocol::Level::FIRST;
    assert!(Charter::new(terms).unwrap().was_loaded(), "that level has no other sign");
}

#[test]
fn a_limit_for_a_word_that_is_both_a_member_and_a_role_is_refused_unless_the_charter_had_it() {
    fn admit(terms: &mut Terms, name: &str, role: &str) {
        let key = ledgerline_samples::key(name).public();
        terms.members.push(MemberTerms { key, name: name.into(), role: role.into() });
    }
    let mut founding = with_purses("t/{a}", 5);
    founding.tables[0].write = vec!["{a}".into()];
    founding.tables[0].credit.insert("m2".into(), 9);
    let charter = Charter::new(founding.clone()).unwrap();
    type Edit = fn(&mut Terms);
    let edits: [(Edit, bool); 5] = [
        (|it| admit(it, "insurer", "shop"), false),
        (|it| admit(it, "corner", "m2"), false),
        (|it| admit(it, "hospital", "shop"), true),
        (|it| it.members[2].role = "m2".into(), true),
        (
            |it| {
                it.members.iter_mut().for_each(|it| it.role = "bank".into());
                admit(it, "insurer", "shop");
            },
            false,
        ),
    ];
    for (edit, is_plain) in edits {
        let (mut next, mut stored) = (charter.successor(Epoch(7)), founding.clone());
        [&mut next, &mut stored].into_iter().for_each(edit);
        let said = next.require_effect(Some(&charter)).map_err(|it| it.to_string());
        assert_eq!(said.is_err_and(|it| it.contains("both a member and a role")), !is_plain);
        let stored = Charter::new(stored).unwrap();
        assert_eq!(stored.successor(Epoch(7)).require_effect(Some(&stored)), Ok(()));
    }
    admit(&mut founding, "insurer", "shop");
    assert!(founding.require_effect(None).is_err());
}

#[test]
fn a_member_that_was_expelled_from_the_founding_on_comes_back_only_with_a_new_key() {
    let mut terms = with_purses("t/{a}", 5);
    let key = |name| ledgerline_samples::key(name).public();
    terms.members.push(MemberTerms { key: key("old"), name: "out".into(), role: "shop".into() });
    let charter = Charter::new(Terms { expelled: vec!["out".into()], ..terms }).unwrap();
    let mut next = charter.successor(Epoch(7));
    assert_eq!(next.require_effect(Some(&charter)), Ok(()));
    next.expelled.clear();
    assert_eq!(next.require_effect(Some(&charter)), Err(CharterError::ExpelledKey("out".into())));
    next.members[6].key = key("new");
    assert_eq!(next.require_effect(Some(&charter)), Ok(()));
}

fn with_rule(rule: &str) -> Terms {
    let fields = "fields = { n = 'number', w = 'word' }";
    Terms {
        level: Level::THIRD,
        ..terms_with("record", &format!("{fields}; rules.r = \"{rule}\""))
    }
}

#[test]
fn a_date_or_a_name_that_would_be_misread_is_refused_only_where_it_is_new() {
    for (rule, why) in [
        ("now >= 2028-11-15", "`2028-11-15` would be read as arithmetic"),
        ("n < 2028 - 1 - 5", "not as a date"),
        ("now - 2028/11/15 > n", "not as a date"),
        ("now - 15-11-2028 > n", "not as a date"),
        ("n <= 11/15/2028", "not as a date"),
        ("max(n, 11/15/28) > 5", "not as a date"),
        ("now >= 20281115", "no likely time"),
        ("2028-11 < now", "no likely time"),
        ("now < 1857859200000", "no likely time"),
        ("author != 'M1'", "no member is called 'M1'"),
        ("if n > 5 then 'insurer' = author", "no member is called 'insurer'"),
        ("not 'm9' is running off", "no member is called 'm9'"),
    ] {
        let terms = with_rule(rule);
        let said = terms.require_effect(None).expect_err(rule).to_string();
        assert!(said.contains(why) && said.contains("in rules, \"r\""), "{said}");

        let stored = Charter::from_toml(&Charter::new(terms).unwrap().to_toml()).unwrap();
        let mut next = stored.successor(Epoch(7));
        assert_eq!(next.require_effect(Some(&stored)), Ok(()));
        next.tables[0].rules.insert("another".into(), rule.into());
        assert!(next.require_effect(Some(&stored)).is_err(), "{rule}");
    }
    let deletion = terms_with("record", "fields.n = 'number'; delete = 'old.n < 2028-11-15'");
    assert!(deletion.require_effect(None).is_err_and(|it| it.to_string().contains("a date")));
}

#[test]
fn plain_arithmetic_and_true_names_are_not_taken_for_those() {
    for rule in [
        "now >= 1857859200 and now > 0 and now < 1857859200 + 30 * 86400",
        "now / 60 / 60 / 24 > n and n / 10 / 10 / 10 > 2000 / 12 - 1",
        "n <= 20281115 and w != '2028-11-15' and {a} != 'M1'",
        "author != 'm1' and 'm0' is member",
    ] {
        assert_eq!(with_rule(rule).require_effect(None), Ok(()), "{rule}");
    }
}
