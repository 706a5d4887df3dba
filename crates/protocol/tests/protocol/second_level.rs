//! What rules and limits mean across an amendment. At the first level, votes stay as they were released.

use std::sync::Arc;

use ledgerline_protocol::{
    Charter, Draft, Entry, Epoch, Level, MemberId, Stamp, TableTerms, Target, Terms, Violation,
    Write, limits,
};
use ledgerline_samples::{amendment_at, proposal, terms};

const TABLES: &str = r#"
[[tables]]
pattern = "job/{member}/{id}"
kind = "record"
group = ["member"]
read = ["anyone"]
write = ["anyone"]
indexes = { by_time = "{member}/{time}" }

[[tables]]
pattern = "draw/{member}/{id}"
kind = "record"
group = ["member"]
read = ["anyone"]
write = ["anyone"]

[[tables]]
pattern = "purse/{member}"
kind = "zero-sum"
group = ["member"]
read = ["{member}"]
look_up = ["insurer"]
write = ["{member}", "insurer"]
credit = { hospital = 1000 }

[[tables]]
pattern = "plain/{member}/{id}"
kind = "record"
group = ["member"]
read = ["anyone"]
write = ["anyone"]

[[tables]]
pattern = "note/{member}/{id}"
kind = "record"
group = ["member"]
read = ["anyone"]
write = ["anyone"]
indexes = { by_time = "{member}/{time}", by_id = "{member}/{id}", by_both = "{member}/{id}/{time}" }
"#;

const INSURER: MemberId = MemberId(0);
const BEFORE: Epoch = Epoch(50);
const AMENDED: Epoch = Epoch(100);
const AFTER: Epoch = Epoch(150);

fn founding(level: Level) -> Terms {
    Terms { level, tables: TableTerms::from_toml(TABLES).unwrap(), ..terms() }
}

/// Jobs gain an optional field, on which draws then depend.
fn chain(level: Level) -> Charter {
    let first = Arc::new(Charter::new(founding(level)).unwrap());
    let mut terms = first.successor(AMENDED);
    terms.tables[0].fields.insert("approved".into(), "optional yes | no".into());
    terms.tables[1].consults.insert("job".into(), "job/{member}/{id}".into());
    terms.tables[1].rules.insert("approval".into(), "job.approved = 'yes'".into());
    first.amended(amendment_at(proposal(terms), first.end_of(BEFORE))).unwrap()
}

/// Of a transaction under the amendment, while every job holds this `value`, which was `written` then.
fn verdict(level: Level, draft: Draft, job: (&[u8], Epoch)) -> Result<(), Violation> {
    verdict_under(&chain(level), draft, job)
}

fn verdict_under(
    chain: &Charter,
    mut draft: Draft,
    (value, written): (&[u8], Epoch),
) -> Result<(), Violation> {
    let (now, stamp) =
        (chain.end_of(AFTER + 1), Stamp { ts: chain.end_of(written), ..Stamp::default() });
    for key in draft.unread(chain, INSURER, now) {
        let is_job = key.as_str().starts_with("job/");
        draft.read(
            key,
            &if is_job { Entry::Record { stamp, value: value.into() } } else { Entry::Absent },
        );
    }
    let built = draft.assemble(chain, INSURER, now, [0; 32])?;
    let by_its_author = built.check();
    assert_eq!(built.into_submission().check(chain), by_its_author);
    by_its_author
}

fn writing<K: AsRef<str>>(writes: impl IntoIterator<Item = (K, Write)>) -> Draft {
    let writes = writes.into_iter().map(|(key, write)| (key.as_ref().into(), write)).collect();
    Draft { writes, ..Draft::default() }
}

#[test]
fn text_that_was_stored_as_a_body_does_not_become_a_field() {
    let draw = |level, written| {
        verdict(level, writing([("draw/m0/1", Write::Put("x".into()))]), (b"approved=yes", written))
    };
    assert!(matches!(draw(Level::SECOND, BEFORE), Err(Violation::Rule(_))));
    assert_eq!([draw(Level::SECOND, AFTER), draw(Level::FIRST, BEFORE)], [Ok(()); 2]);
}

#[test]
fn a_body_that_begins_like_a_later_field_can_be_replaced_and_deleted() {
    let long = format!("approved={}", "x".repeat(limits::FIELD_BYTES));
    for level in [Level::FIRST, Level::SECOND] {
        for old in [&b"approved=Caf\xe9"[..], long.as_bytes()] {
            for write in [Write::Put("new".into()), Write::Delete] {
                assert_eq!(verdict(level, writing([("job/m0/1", write)]), (old, BEFORE)), Ok(()));
            }
        }
    }
}

#[test]
fn an_account_that_is_named_after_a_role_has_no_credit() {
    let chain = chain(Level::SECOND);
    let limit = |key: &str| chain.locate(&key.into()).unwrap().credit_line(&chain).unwrap().limit;
    let hospital = chain.terms().members.iter().find(|it| it.role == "hospital").unwrap();
    assert_eq!([limit("purse/hospital"), limit(&format!("purse/{}", hospital.name))], [0, 1000]);
}

#[test]
fn but_the_debt_that_it_ran_up_at_the_first_level_can_be_loaded() {
    let charter = Charter::new(Terms { loading: true, ..founding(Level::SECOND) }).unwrap();
    let line = charter.locate(&"purse/hospital".into()).unwrap().credit_line(&charter);
    assert_eq!(line.unwrap().limit, 1000);
}

#[test]
fn an_idempotency_key_is_not_among_a_transactions_keys() {
    let fits = |level, keys: usize, name: u8| {
        let plain = (0..keys).map(|id| format!("plain/m0/{id}"));
        let record = format!("request/m0/{name}");
        let mut draft =
            writing(plain.chain([record.clone()]).map(|it| (it, Write::Put("".into()))));
        draft.read(record.into(), &Entry::Absent);
        verdict(level, draft, (b"", BEFORE)).is_ok()
    };
    assert!((0..12).all(|name| fits(Level::SECOND, limits::PART_KEYS, name)));
    assert!(!(0..12).any(|name| fits(Level::SECOND, limits::PART_KEYS + 1, name)));
    assert!(!(0..12).all(|name| fits(Level::FIRST, limits::PART_KEYS, name)));
}

#[test]
fn the_last_place_in_a_part_is_only_for_an_idempotency_key() {
    // With their rows of indexes, the notes are 3,000 items.
    let fits = |level, last: &str| {
        let keys = (0..750).map(|id| format!("note/m0/{id}")).chain([last.into()]);
        let mut draft = writing(keys.clone().map(|it| (it, Write::Put("".into()))));
        keys.for_each(|key| draft.read(key.into(), &Entry::Absent));
        verdict(level, draft, (b"", BEFORE)).is_ok()
    };
    let always_fits = |level, table| (0..12).all(|id| fits(level, &format!("{table}/m0/{id}")));
    assert!(always_fits(Level::SECOND, "request"));
    assert!(!always_fits(Level::SECOND, "plain"));
    assert!(!always_fits(Level::FIRST, "request"));
}

#[test]
fn a_counter_may_be_looked_up() {
    let chain = chain(Level::FIRST);
    let target = Target::Counter { key: "purse/m3".into(), at: chain.end_of(AFTER) };
    assert!(target.locate(&chain, Some(chain.member(INSURER))).unwrap().1);
}

#[test]
fn no_new_charter_lets_anyone_debit_within_a_limit_what_they_may_not_read() {
    let mut terms = founding(Level::FIRST);
    assert_eq!(terms.require_effect(None), Ok(()));
    terms.tables[2].look_up.clear();
    assert!(terms.require_effect(None).unwrap_err().to_string().contains("can learn its balance"));
    let in_force = Charter::new(terms).unwrap();
    assert_eq!(in_force.successor(AMENDED).require_effect(Some(&in_force)), Ok(()));
}

/// The author of every draft is its loader, and jobs have an optional field. The amendment ends the loading.
fn loading() -> (Arc<Charter>, Charter) {
    let mut terms = Terms { loading: true, ..founding(Level::SECOND) };
    terms.members[0].role = "loader".into();
    terms.tables[0].fields.insert("approved".into(), "optional yes | no".into());
    let first = Arc::new(Charter::new(terms).unwrap());
    let tables = chain(Level::SECOND).terms().tables.clone();
    let terms = Terms { loading: false, tables, ..first.successor(AMENDED) };
    let second = first.amended(amendment_at(proposal(terms), first.end_of(BEFORE))).unwrap();
    (first, second)
}

#[test]
fn only_a_loader_creates_anothers_idempotency_key_and_only_until_the_loading_ends() {
    let create = |chain: &Charter| {
        let mut draft = writing([("request/m1/it", Write::Put("".into()))]);
        draft.read("request/m1/it".into(), &Entry::Absent);
        verdict_under(chain, draft, (b"", BEFORE))
    };
    let (during, after) = loading();
    let without_role = Charter::new(Terms { loading: true, ..founding(Level::SECOND) }).unwrap();
    assert_eq!(create(&during), Ok(()));
    assert_eq!([&after, &without_role].map(create), [Err(Violation::MayNotWrite); 2]);

    assert!(Charter::new(Terms { loading: true, ..founding(Level::FIRST) }).is_err());
    let (again, at) = (Terms { loading: true, ..after.successor(AFTER + 50) }, after.end_of(AFTER));
    let refusal = Arc::new(after).amended(amendment_at(proposal(again), at)).unwrap_err();
    assert!(refusal.to_string().contains("not begin loading"));
}

#[test]
fn loaded_text_that_does_not_fit_its_tables_fields_stays_all_body() {
    let ((during, after), text) = (loading(), "approved=yes by phone");
    let write = |chain: &Charter, key: &str| {
        verdict_under(chain, writing([(key, Write::Put(text.into()))]), (text.as_bytes(), BEFORE))
    };
    assert_eq!(
        [&*during, &after].map(|it| write(it, "job/m0/1")),
        [Ok(()), Err(Violation::Fields)]
    );
    assert!(matches!(write(&after, "draw/m0/1"), Err(Violation::Rule(_))));
}

#[test]
fn only_old_text_that_fits_a_later_field_is_a_body_by_its_age_alone() {
    let is_so = |level, value: &str, written| {
        let (chain, key) = (chain(level), "job/m0/1".into());
        let place = chain.locate(&key).unwrap();
        place.is_body_only_by_age(value.as_bytes(), chain.end_of(written), &chain)
    };
    assert!(is_so(Level::SECOND, "approved=yes", BEFORE));
    assert!(!is_so(Level::SECOND, "approved=yes", AFTER));
    assert!(!is_so(Level::FIRST, "approved=yes", BEFORE));
    assert!(!["", "text", "approved=by phone"].iter().any(|it| is_so(Level::SECOND, it, BEFORE)));
}
