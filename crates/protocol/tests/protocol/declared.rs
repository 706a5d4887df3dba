//! The rules that tables declare, against an author that edits its parts as it likes.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use ledgerline_protocol::{
    Charter, Contents, Cover, CreditRound, Digest, Draft, Entry, Header, Item, Key, KeyRange,
    Level, MemberId, Part, Scan, ShardId, Shared, Stamp, Steps, Submission, TableTerms, Target,
    Terms, Transfer, Version, Violation, Write, limits,
};
use ledgerline_samples::{TS, terms};

use crate::building::built;

const TABLES: &str = r#"
[[tables]]
pattern = "order/{region}/{buyer}/{seller}/{id}"
kind = "record"
region = "region"
group = ["region"]
read = ["{buyer}", "{seller}"]
look_up = ["anyone"]
write = ["{buyer}"]
delete = "old.state = 'open'"
fields = { state = "open | paid", item = "word", units = "number" }
changes = { state = ["-> open", "open -> open", "open -> paid"] }
indexes = { by_units = "{buyer}/{units}" }

[tables.consults]
receipt = "receipt/{region}/{buyer}/{seller}/{id}"
embargo = "embargo/{item}"

[tables.rules]
"paid means paid" = "if state = 'paid' then exists receipt"
"nothing banned" = "if state = 'open' then not exists embargo"

[[tables]]
pattern = "receipt/{region}/{buyer}/{seller}/{id}"
kind = "write-once"
region = "region"
group = ["region"]
read = ["{buyer}", "{seller}"]
write = ["{buyer}"]
fields = { amount = "number" }
consults = { order = "order/{region}/{buyer}/{seller}/{id}", list = "list/{seller}" }
rules = { "the listed price" = "amount = order.units * list.prices[order.item]" }
transfer = { amount = "amount", from = "purse/{buyer}", to = "purse/{seller}" }

[[tables]]
pattern = "list/{seller}"
kind = "record"
group = ["seller"]
read = ["anyone"]
write = ["{seller}"]
fields = { prices = "prices" }

[[tables]]
pattern = "basket/{seller}"
kind = "record"
group = ["seller"]
read = ["anyone"]
write = ["anyone"]
fields = { goods = "list of word", tenths = "list of number", total = "number" }
consults = { shelf = "list/{seller}" }

[tables.rules]
"no empty lines" = "each(tenths > 0 or goods = 'gift')"
"the total" = "total = sum((shelf.prices[goods] otherwise 100) * tenths / 10)"

[[tables]]
pattern = "embargo/{item}"
kind = "record"
group = ["item"]
everywhere = true
read = ["anyone"]
write = ["insurer"]

[[tables]]
pattern = "purse/{member}"
kind = "zero-sum"
group = ["member"]
read = ["{member}"]
write = ["{member}"]
rules = { "only members" = "{member} is member" }
credit = { insurer = 1000, m1 = 5 }
"#;

fn founded_on(tables: &str) -> Result<Charter, String> {
    let terms = Terms { tables: TableTerms::from_toml(tables).unwrap(), ..terms() };
    Charter::new(terms).map_err(|error| format!("line {}: {error}", error.line_in(tables).unwrap()))
}

static CHARTER: LazyLock<Charter> = LazyLock::new(|| founded_on(TABLES).unwrap());

const BUYER: MemberId = MemberId(0);

fn shard(key: &str) -> ShardId {
    CHARTER.locate(&key.into()).unwrap().shard
}

/// A seller whose list and purse are not in the shard of the buyer's purse, and the region of the third.
static FAR: LazyLock<(String, String)> = LazyLock::new(|| {
    let buyers = shard("purse/m0");
    let is_far = |seller: &String| shard(&format!("purse/{seller}")) != buyers;
    let seller = (2..6).map(|number| format!("m{number}")).find(is_far).unwrap();
    let third = 3 - buyers.0 - shard(&format!("purse/{seller}")).0;
    (seller, format!("r{third}"))
});

fn key(text: &str) -> Key {
    text.replace("SELLER", &FAR.0).replace("HOME", &FAR.1).into()
}

fn home() -> ShardId {
    shard(key("order/HOME/m0/SELLER/1").as_str())
}

fn put(value: &str) -> Write {
    Write::Put(value.into())
}

/// Reads what the rules ask for, as a client does, from a ledger with two open orders of 30.
fn build(author: MemberId, writes: &[(&str, Write)]) -> Submission {
    let open = "state=open item=gauze units=3\nplease hurry";
    let ledger = BTreeMap::from([
        (key("order/HOME/m0/SELLER/1"), open),
        (key("order/HOME/m0/SELLER/2"), open),
        (key("list/SELLER"), "prices=gauze:10"),
        (key("embargo/ether"), "banned"),
    ]);
    let writes = writes.iter().map(|(text, write)| (key(text), write.clone()));
    let mut draft = Draft { writes: writes.collect(), ..Draft::default() };
    let receipts = draft.writes.keys().filter(|key| key.as_str().starts_with("receipt"));
    draft.reads = receipts.map(|key| (key.clone(), Version::Absent)).collect();
    while let Some(key) = draft.unread(&CHARTER, author, TS).pop_first() {
        let stamp = Stamp { ts: TS, ..Stamp::default() };
        let record = ledger.get(&key).map(|value| Entry::Record { stamp, value: (*value).into() });
        draft.read(key, &record.unwrap_or(Entry::Absent));
    }
    built(&draft, &CHARTER, author)
}

fn paying(ids: &[u8], amount: i64, moved: i64) -> Submission {
    let keys =
        ids.iter().map(|id| ["order", "receipt"].map(|it| format!("{it}/HOME/m0/SELLER/{id}")));
    let keys: Vec<_> = keys.collect();
    let mut writes = vec![("purse/m0", Write::Add(-moved)), ("purse/SELLER", Write::Add(moved))];
    writes.retain(|_| moved != 0);
    for [order, receipt] in &keys {
        writes.push((order, put("state=paid item=gauze units=3")));
        writes.push((receipt, put(&format!("amount={amount}"))));
    }
    build(BUYER, &writes)
}

/// Edits the parts, drops those that are left empty, and makes a header that names the rest.
fn edited(
    Submission { header, parts }: Submission,
    edit: impl Fn(ShardId, &mut Contents),
) -> Submission {
    let edit = |(shard, part): (ShardId, Arc<Part>)| {
        let mut part = Contents::clone(&part);
        edit(shard, &mut part);
        part.items.sort_by(|a, b| a.key.cmp(&b.key));
        (!part.items.is_empty()).then(|| (shard, Arc::new(Part::new(part))))
    };
    let parts: Vec<_> = parts.into_iter().filter_map(edit).collect();
    let digests = parts.iter().map(|(shard, part)| (*shard, part.digest())).collect();
    let shared = parts[0].1.shared.digest();
    Submission {
        header: Header::new(CHARTER.name_at(TS), header.author(), TS, digests, shared),
        parts,
    }
}

fn sharing(submission: Submission, edit: impl Fn(&mut Shared)) -> Submission {
    edited(submission, |_, part| edit(&mut part.shared))
}

#[track_caller]
fn denied(submission: Submission, violation: Violation) {
    assert_eq!(submission.check(&CHARTER), Err(violation));
}

#[track_caller]
fn breaks(submission: Submission, rule: &str) {
    let Err(Violation::Rule(id)) = submission.check(&CHARTER) else { panic!("it breaks no rule") };
    assert_eq!(CHARTER.rule(id).unwrap().1, rule);
}

#[test]
fn a_record_has_its_fields_and_changes_only_as_listed() {
    let order = |id: u8, write| build(BUYER, &[(&format!("order/HOME/m0/SELLER/{id}"), write)]);
    assert_eq!(order(3, put("state=open item=tape units=1")).check(&CHARTER), Ok(()));
    assert_eq!(order(1, Write::Delete).check(&CHARTER), Ok(()));
    denied(order(3, put("state=open item=tape units=many")), Violation::Fields);
    breaks(order(3, put("state=paid item=tape units=1")), "state changes only as listed");
    breaks(order(1, put("state=paid item=gauze units=3")), "paid means paid");
    breaks(order(3, put("state=open item=ether units=1")), "nothing banned");
    breaks(order(3, Write::Delete), "it is deleted only as stated");
    let to_no_one = [("purse/m0", Write::Add(-1)), ("purse/eve", Write::Add(1))];
    breaks(build(BUYER, &to_no_one), "only members");
}

#[test]
fn a_rule_that_rests_on_something_unknown_is_broken() {
    let unlisted = [
        ("order/HOME/m0/SELLER/1", put("state=paid item=tape units=0")),
        ("receipt/HOME/m0/SELLER/1", put("amount=0")),
    ];
    breaks(build(BUYER, &unlisted), "the listed price");
}

#[test]
fn sum_and_each_go_through_lists_side_by_side() {
    let basket = |fields: &str| build(BUYER, &[("basket/SELLER", put(fields))]);
    for fields in ["goods=gauze tenths=15 total=15", "goods=gauze,gift,tape tenths=30,0,1 total=40"]
    {
        assert_eq!(basket(fields).check(&CHARTER), Ok(()));
    }
    breaks(basket("goods=gauze,tape tenths=30,1 total=30"), "the total");
    for fields in
        ["goods=gauze,tape tenths=1,0", "goods=gauze tenths=1,1", "goods=gift,gift tenths=1"]
    {
        breaks(basket(&format!("{fields} total=1")), "no empty lines");
    }
    for fields in ["goods= tenths=", "goods=a,,b tenths=1,1,1", "goods=a,b tenths=1,01"] {
        denied(basket(&format!("{fields} total=0")), Violation::Fields);
    }
}

#[test]
fn a_record_comes_with_a_transfer_of_its_own() {
    assert_eq!(paying(&[1], 30, 30).parts.len(), 3);
    assert_eq!(paying(&[1], 30, 30).check(&CHARTER), Ok(()));
    assert_eq!(paying(&[1, 2], 30, 60).check(&CHARTER), Ok(()));
    breaks(paying(&[1], 1, 1), "the listed price");
    for cheat in [
        paying(&[1], 30, 0),
        paying(&[1], 30, 29),
        paying(&[1, 2], 30, 30),
        sharing(paying(&[1], 30, 0), |shared| shared.transfers.clear()),
        sharing(paying(&[1, 2], 30, 30), |shared| shared.transfers[0].amount = 30),
        sharing(paying(&[1], 30, 30), |shared| shared.transfers[0].to = "purse/m1".into()),
    ] {
        denied(cheat, Violation::Transfer);
    }
}

#[test]
fn no_shard_can_be_told_a_story_of_its_own() {
    let two_stories = edited(paying(&[1], 30, 1), |shard, part| {
        part.shared.transfers[0].amount = if shard == home() { 30 } else { 1 };
    });
    denied(two_stories, Violation::Unbalanced);
    let cheaper = |shared: &mut Shared| {
        shared.quotes[0].1 = Some("prices=gauze:1".into());
        let (from, to) = (key("purse/m0"), key("purse/SELLER"));
        shared.transfers = vec![Transfer { shard: home(), from, to, amount: 3 }];
    };
    denied(sharing(paying(&[1], 3, 3), cheaper), Violation::Unquoted);
    denied(sharing(paying(&[1], 30, 30), |shared| shared.quotes.clear()), Violation::Unquoted);
}

#[test]
fn a_quote_must_be_put_to_the_shard_that_holds_its_record() {
    let free = [
        ("order/HOME/m0/SELLER/1", put("state=paid item=gauze units=3")),
        ("receipt/HOME/m0/SELLER/1", put("amount=0")),
    ];
    let unasked = edited(build(BUYER, &free), |shard, part| {
        part.shared.quotes[0].1 = Some("prices=gauze:0".into());
        part.items.retain(|_| shard == home());
    });
    denied(unasked, Violation::Unquoted);
}

#[test]
fn no_key_of_a_region_is_sent_to_another() {
    for (shard, part) in paying(&[1, 2], 30, 60).parts {
        let text = String::from_utf8_lossy(&ledgerline_protocol::encode(&part)).into_owned();
        assert_eq!(text.contains("order") || text.contains("gauze units"), shard == home());
    }
}

#[test]
fn an_index_gets_exactly_the_rows_that_follow_from_the_writes() {
    let more =
        || build(BUYER, &[("order/HOME/m0/SELLER/1", put("state=open item=gauze units=12"))]);
    let row = |units| key(&format!("order.by_units/{}/m0/{units}/HOME/SELLER/1", home().0));
    let (index, honest) = (CHARTER.index_named("order.by_units").unwrap(), more());
    let rows = honest.parts[0].1.writes().filter(|(key, _)| key.as_str().starts_with("order."));
    assert!(rows.eq([(&row("B3"), &Write::Delete), (&row("C12"), &put(""))]));
    assert_eq!(index.record(&row("C12")), key("order/HOME/m0/SELLER/1"));
    assert_eq!(honest.check(&CHARTER), Ok(()));

    for units in ["B3", "C12"] {
        let left_out = edited(more(), |_, part| part.items.retain(|item| item.key != row(units)));
        denied(left_out, Violation::Derived);
    }
    let invented = Item::new(row("B7"), None, Some(put("")));
    denied(edited(more(), |_, part| part.items.push(invented.clone())), Violation::Derived);
    denied(build(BUYER, &[(row("B3").as_str(), Write::Delete)]), Violation::Derived);
}

#[test]
fn looking_up_is_not_listing() {
    let may = |member, target: Target| {
        target.locate(&CHARTER, Some(CHARTER.member(MemberId(member)))).unwrap().1
    };
    let range = |prefix: &str| Target::Range { range: KeyRange::prefix(prefix).into(), limit: 1 };
    assert!(may(1, Target::Key("order/r0/m0/m2/1".into())));
    for prefix in ["order/r0/m0/", "order.by_units/0/m0/"] {
        assert!(may(0, range(prefix)) && !may(1, range(prefix)));
    }
    let shows =
        |member| CHARTER.scope("order").unwrap().shows("order/r0/m0/m2/1", CHARTER.member(member));
    assert!(shows(MemberId(2)) && !shows(MemberId(1)));
}

#[test]
fn a_table_that_is_everywhere_is_read_in_one_shard_and_written_in_all() {
    for region in ["r0", "r1", "r2"] {
        let order = (&*format!("order/{region}/m0/m2/3"), put("state=open item=tape units=1"));
        assert_eq!(build(BUYER, &[order]).parts.len(), 1);
    }
    let ban = || build(BUYER, &[("embargo/tape", put("banned"))]);
    assert_eq!((ban().parts.len(), ban().check(&CHARTER)), (3, Ok(())));
    denied(edited(ban(), |shard, part| part.items.retain(|_| shard.0 != 1)), Violation::Copies);
    let differing = edited(ban(), |shard, part| {
        part.items[0].write = Some(put(if shard.0 == 1 { "allowed" } else { "banned" }));
    });
    denied(differing, Violation::Copies);
}

#[test]
fn a_debit_joins_a_round_or_begins_one_that_is_no_overdraft() {
    let debit = |round: Option<CreditRound>| {
        let mut writes = vec![("purse/m0", Write::Add(-30)), ("purse/SELLER", Write::Add(30))];
        writes.extend(round.map(|round| ("purse.round/m0", Write::Put(round.to_value()))));
        build(BUYER, &writes)
    };
    let (debits, account) = (key("purse.debits/m0"), key("purse/m0"));
    let covers = |submission: Submission| -> Vec<Cover> {
        assert_eq!(submission.check(&CHARTER), Ok(()));
        let Submission { header, parts } = &submission;
        parts.iter().flat_map(|(_, part)| part.covers(&CHARTER, header)).collect()
    };
    let since = Default::default();
    let budget =
        Cover::Budget { debits: debits.clone(), debited: 0, since, amount: 30, budget: 400 };
    assert_eq!(covers(debit(None)), [budget]);
    let without =
        |key: &str| edited(debit(None), |_, part| part.items.retain(|it| it.key.as_str() != key));
    denied(without("purse.debits/m0"), Violation::Derived);
    denied(without("purse.round/m0"), Violation::Unquoted);

    let round = CreditRound { debited: 930, headroom: 70, limit: 1_000 };
    let beginning = |round| {
        edited(debit(Some(round)), |_, part| {
            let items = part.items.iter_mut().filter(|item| item.key == debits);
            items.for_each(|item| item.read = Some(Version::Absent));
        })
    };
    let balance = Cover::Balance { debits: debits.clone(), debited: 900, account, balance: -900 };
    assert_eq!(covers(beginning(round)), [balance]);
    denied(debit(Some(round)), Violation::Derived);
    denied(beginning(CreditRound { headroom: -1, ..round }), Violation::CreditLimit);
    denied(beginning(CreditRound { limit: 2_000, ..round }), Violation::CreditLimit);
    denied(build(BUYER, &[("purse.round/m0", Write::Put(round.to_value()))]), Violation::Derived);
}

#[test]
fn a_long_list_that_many_records_may_search_is_paid_for() {
    let work = |Submission { header, parts }: Submission| {
        let steps = Steps::up_to(limits::PART_STEPS);
        parts.iter().for_each(|(at, part)| _ = part.check_within(&CHARTER, &header, *at, &steps));
        steps.taken()
    };
    let plain = work(paying(&[1, 2], 30, 60));
    let lengthen = |shared: &mut Shared| {
        let quote = shared.quotes[0].1.as_deref().unwrap();
        shared.quotes[0].1 = Some(format!("{}{quote}", " ".repeat(16_000)).into());
    };
    let long = work(sharing(paying(&[1, 2], 30, 60), lengthen));
    assert!(plain < 1_000 && long > 2 * 16_000, "{plain} and {long} steps");
}

#[test]
fn a_limit_goes_by_name_and_then_by_role() {
    let limit =
        |text: &str| CHARTER.locate(&text.into()).unwrap().credit_line(&CHARTER).unwrap().limit;
    assert_eq!(["purse/m0", "purse/m1", "purse/m2"].map(limit), [1_000, 5, 0]);
}

#[test]
fn a_mistake_is_refused_with_its_line() {
    for (right, wrong, why) in [
        ("state = 'paid' then", "state = 'payed' then", "'payed' is not one of open, paid"),
        ("each(tenths > 0 or goods = 'gift')", "tenths > 0", "must be inside `sum` or `each`"),
        ("each(tenths > 0 or goods = 'gift')", "each(total > 0)", "need a list"),
        ("each(tenths > 0", "each(sum(tenths) > 0", "cannot be inside one another"),
        ("list of word", "list of prices", "a list holds numbers, words or choices"),
        ("exists receipt", "exists reciept", "`reciept` is not a record"),
        ("order.units *", "order.unit *", "order has no field `unit`"),
        ("order.units *", "order.item *", "it has a word where a number must be"),
        ("[order.item]", "[order.item", "`]` is missing"),
        ("'open' then not", "'open' not", "`then` is missing"),
        ("insurer = 1000", "insuror = 1000", "`insuror` is neither a member"),
        ("is member", "is insuror", "`insuror` is neither"),
        ("{member} is", "{owner} is", "exactly one segment {owner}"),
        ("open -> paid", "open -> shut", "'shut' is not one of"),
        ("{buyer}/{units}", "{buyer}/{unit}", "{unit} is not a segment, a field"),
        ("units = \"number\"", "units = \"integer\"", "`integer` is not a type"),
        ("embargo/{item}\"\n\n", "embargo/{region}\"\n\n", "out of its region"),
        (
            "= \"receipt/{region}/{buyer}/{seller}/{id}\"\nem",
            "= \"receipt/{id}/{buyer}/{seller}/{id}\"\nem",
            "only the same group",
        ),
        ("list = \"list/{seller}\"", "list = \"purse/{seller}\"", "a counter cannot be consulted"),
        ("to = \"purse/{seller}\"", "to = \"list/{seller}\"", "one zero-sum table"),
    ] {
        let line = TABLES[..TABLES.find(right).unwrap()].matches('\n').count() + 1;
        let error = founded_on(&TABLES.replacen(right, wrong, 1)).unwrap_err();
        assert!(error.starts_with(&format!("line {line}: ")) && error.contains(why), "{error}");
    }
}

#[test]
fn what_serves_a_table_can_be_listed_by_no_one_who_may_not_list_that() {
    let tables = r#"[[tables]]
        pattern = "wallet/{member}/{customer}"
        kind = "counter"
        group = ["member"]
        read = ["{member}"]
        look_up = ["hospital"]
        write = ["{member}", "hospital"]
        credit = { insurer = 0 }"#;
    for level in [Level::THIRD, Level::FOURTH] {
        let tables = TableTerms::from_toml(tables).unwrap();
        let charter = Charter::new(Terms { tables, level, ..terms() }).unwrap();
        let till = charter.terms().members.iter().position(|it| it.role == "hospital").unwrap();
        for (member, may_list) in [(MemberId(0), true), (MemberId(till as u16), false)] {
            let terms = charter.member(member);
            for table in ["wallet", "wallet.round", "wallet.debits"] {
                let key = format!("{table}/m0/ada");
                assert!(charter.locate(&key.as_str().into()).unwrap().may_look_up(terms));
                assert_eq!(charter.scope(table).unwrap().shows(&key, terms), may_list);
            }
            let range = KeyRange::prefix("wallet.round/m0/");
            let read = Target::Range { range: range.clone().into(), limit: 1 };
            assert_eq!(read.locate(&charter, Some(terms)).unwrap().1, may_list);
            let scans = vec![Scan { range, version: Digest::default() }];
            let guess = built(&Draft { scans, ..Draft::default() }, &charter, member);
            assert_eq!(guess.check(&charter).is_ok(), may_list || level == Level::THIRD);
        }
    }
}
