use std::cell::Cell;
use std::collections::BTreeMap;

use ledgerline_protocol::{Kind, TableTerms, Terms, Timestamp};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

#[tokio::test]
async fn a_bound_is_read_by_the_type_of_its_column() {
    let toml = r#"[[tables]]
        pattern = "t/{id}"
        kind = "record"
        group = ["id"]
        read = ["anyone"]
        write = ["anyone"]
        fields = { n = "number" }
        indexes = { n = "{n}/{time}", time = "{time}", last = "{id}/{n}" }"#;
    let tables = TableTerms::from_toml(toml).unwrap();
    let charter = &Charter::new(Terms { tables, ..ledgerline_samples::terms() }).unwrap();
    // Each was written so many minutes into 2030.
    let rows = [9, 10, 11, 100, 101].into_iter().flat_map(|n: u64| {
        let written = ledgerline_protocol::Timestamp((1_893_456_000 + 60 * n) * 1_000_000);
        charter.index_rows(&format!("t/{n}").into(), written, format!("n={n}").as_bytes()).unwrap()
    });
    let rows = &std::collections::BTreeSet::from_iter(rows);
    let scan = |range: KeyRange, limit| async move {
        let found = rows.iter().filter(|row| range.contains(row.as_str())).take(limit);
        Ok(found.map(|row| (row.clone(), Value::from(""))).collect())
    };
    let listed = async |index, leading: &[&str], bounds: [&str; 2]| {
        let [after, through] = bounds.map(|it| (!it.is_empty()).then(|| it.to_owned()));
        let listing = Listing { after, through, ..Listing::new(index, leading.to_vec()) };
        let (page, _) = listing.merge(charter, 9, None, scan).await?;
        Ok::<_, Error>(Vec::from_iter(page.iter().map(|it| &it.key.as_str()[2..])).join(" "))
    };
    for (index, leading, bounds, expected) in [
        ("t.n", &[][..], ["10", "100"], "11 100"),
        ("t.n", &[], ["100", ""], "101"),
        ("t.n", &[], ["C10/2030-01-01T00:10:00Z/10", "D100/2030-01-01T01:40:00Z/100"], "11 100"),
        ("t.n", &[], ["10/2030-01-01T01:10:00+01:00", "011"], "10 11"),
        ("t.n", &["010"], ["2030", "2030-02"], "10"),
        ("t.last", &["10"], ["9", "10"], "10"),
        ("t.last", &["10"], ["10", ""], ""),
        ("t.time", &[], ["2030-01-01T09:10:00+09:00", "2029-12-31T20:40:00.5-05:00"], "10 11"),
        ("t.time", &[], ["2030-01-01T01:40Z", ""], "100 101"),
        ("t.time", &[], ["", "20300101"], ""),
        ("t.time", &[], ["2030-01-01T01:41Z", "9999-12-31"], "101"),
        ("t.time", &[], ["9999-12-31T23:59:59-05:00", ""], ""),
        ("t.time", &["2030-01-01T01:09:00+01:00"], ["", ""], "9"),
    ] {
        assert_eq!(listed(index, leading, bounds).await.unwrap(), expected, "{bounds:?}");
    }
    for (index, leading, bound) in [
        ("t.n", &[][..], "-1"),
        ("t.n", &[], "1.5"),
        ("t.n", &[], "B10"),
        ("t.n", &["ten"], ""),
        ("t.last", &["10", "10"], ""),
        ("t.time", &[], "31/12/2020"),
        ("t.time", &[], "2020/12/31"),
        ("t.time", &[], "2030-01-01T09:00:00"),
        ("t.time", &[], "1893456000"),
        ("t.time", &["2030-01-01"], ""),
    ] {
        let refused = listed(index, leading, ["", bound]).await;
        assert!(matches!(refused, Err(Error::BadBound(_))), "{leading:?} {bound}");
    }
}

#[tokio::test]
async fn pages_miss_nothing_and_tell_no_shard_of_another_regions_group() {
    let mut table = TableTerms::new("t/{region}/{group}/{id}", Kind::Record, &["group"]);
    table.indexes = [("a".into(), "{id}".into()), ("b".into(), "{group}".into())].into();
    let tables = vec![table.in_region("region")];
    let charter = &Charter::new(Terms { tables, ..ledgerline_samples::terms() }).unwrap();
    let keys =
        (0..12).map(|it| Key::from(format!("t/r{0}/{1}of{0}/{2}", it % 2, it / 4, it / 2 % 2)));
    let rows = keys.flat_map(|key| charter.index_rows(&key, Default::default(), b"").unwrap());
    let rows = &std::collections::BTreeSet::from_iter(rows);
    let scan = |range: KeyRange, limit| async move {
        let own = format!("of{}", charter.locate_range(&range).unwrap().shard.0);
        let mut bounds = range.after.iter().chain(&range.through).map(Key::as_str);
        assert!(bounds.all(|it| it.contains(&own) || !it.contains("of")));
        let found = rows.iter().filter(|row| range.contains(row.as_str())).take(limit);
        Ok(found.map(|row| (row.clone(), Value::from(""))).collect())
    };
    for index in ["t.a", "t.b"] {
        let whole = Listing::new(index, [""; 0]);
        let (all, _) = whole.merge(charter, 99, None, scan).await.unwrap();
        for limits in [[1, 1], [2, 5], [3, 1], [6, 6]] {
            let (mut listed, mut leftovers, read) = (Vec::<Listed>::new(), None, Cell::new(0));
            for limit in limits.into_iter().cycle() {
                let counted = async |range, limit| {
                    scan(range, limit)
                        .await
                        .inspect(|it: &Vec<_>| read.update(|sum| sum + it.len()))
                };
                let next =
                    Listing { after: listed.last().map(|it| it.place.clone()), ..whole.clone() };
                let page;
                (page, leftovers) = next.merge(charter, limit, leftovers, counted).await.unwrap();
                listed.extend_from_slice(&page);
                if page.len() < limit {
                    break;
                }
            }
            assert_eq!((&listed, read.get()), (&all, all.len()), "each row is read once");
        }
        for (first, last) in (0..12).flat_map(|first| (first..12).map(move |last| (first, last))) {
            let [after, through] = [first, last].map(|it| Some(all[it].place.clone()));
            let page =
                Listing { after, through, ..whole.clone() }.merge(charter, 2, None, scan).await;
            assert_eq!(page.unwrap().0, all[first + 1..=last.min(first + 2)]);
        }
    }
}

/// Words that begin one another, with characters on both sides of `/`.
fn word(dice: &mut StdRng) -> String {
    let rest = (0..dice.random_range(0..3))
        .map(|_| [' ', '-', '.', '0', 'a', 'é'].choose(dice).copied().unwrap());
    String::from_iter(['a'].into_iter().chain(rest))
}

/// Three regions of records, whose every word begins with its region's number after the `mark`, if there is one.
fn drawn(dice: &mut StdRng, mark: Option<char>) -> (Charter, BTreeSet<Key>) {
    let (group, order) = (
        ["region", "a", "b"].choose(dice).unwrap(),
        ["{a}", "{b}/{a}", "{code}", "{time}", "{time}/{code}", "{code}/{region}"]
            .choose(dice)
            .unwrap(),
    );
    let is_hidden = dice.random::<bool>();
    let pattern = if is_hidden { "t/{region}/~{a}/{b}" } else { "t/{region}/{a}/{b}" };
    let mut table = TableTerms::new(pattern, Kind::Record, &[group]);
    (table.fields, table.indexes) =
        ([("code".into(), "word".into())].into(), [("by".into(), (*order).into())].into());
    let tables = vec![table.in_region("region")];
    let charter = Charter::new(Terms { tables, ..ledgerline_samples::terms() }).unwrap();
    let records = BTreeMap::from_iter((0..dice.random_range(0..60)).map(|_| {
        let region = dice.random_range(0..3);
        let mark = mark.map_or(String::new(), |it| format!("{it}{region}"));
        let [a, b, code] = [(); 3].map(|()| format!("{mark}{}", word(dice)));
        let a = if is_hidden { format!("~{a:->22}{}", word(dice)) } else { a };
        let written = Timestamp(dice.random_range(0..3) * 1_000_000);
        let code = code.replace([' ', 'é'], "+");
        (Key::from(format!("t/r{region}/{a}/{b}")), (written, format!("code={code}")))
    }));
    let rows = records.iter().flat_map(|(key, (written, value))| {
        charter.index_rows(key, *written, value.as_bytes()).unwrap()
    });
    let rows = rows.collect();
    (charter, rows)
}

fn columns(place: &str) -> Vec<&str> {
    place.split('/').collect()
}

#[tokio::test]
async fn pages_between_any_bounds_are_those_of_a_sorted_list() {
    for seed in 0..3_000 {
        let dice = &mut StdRng::seed_from_u64(seed);
        let (charter, rows) = &drawn(dice, None);
        let scan = |range: KeyRange, limit| async move {
            for bound in range.after.iter().chain(&range.through) {
                charter.require_pseudonyms_in(bound.as_str())?;
            }
            let found = rows.iter().filter(|row| range.contains(row.as_str())).take(limit);
            Ok(found.map(|row| (row.clone(), Value::from(""))).collect())
        };
        let mut sorted = Vec::from_iter(rows.iter().map(|it| columns(it.as_str()).split_off(2)));
        sorted.sort();
        let [after, through] = [(); 2].map(|()| {
            let place = sorted.choose(dice).filter(|_| dice.random_bool(0.7))?;
            Some(place[..dice.random_range(1..=place.len())].to_vec())
        });
        sorted.retain(|it| after.as_ref().is_none_or(|after| after < it));
        sorted.retain(|it| through.as_ref().is_none_or(|through| it <= through));

        let [after, through] = [after, through].map(|it| it.map(|it| it.join("/")));
        let mut next = Listing { after, through, ..Listing::new("t.by", [""; 0]) };
        let (mut listed, mut leftovers) = (Vec::new(), None);
        loop {
            let (limit, kept) = (dice.random_range(1..6), leftovers.filter(|_| dice.random()));
            let page;
            (page, leftovers) = next.merge(charter, limit, kept, scan).await.unwrap();
            listed.extend(page.iter().map(|it| it.place.clone()));
            let Some(last) = page.get(limit - 1) else { break };
            next.after = Some(last.place.clone());
        }
        assert_eq!(Vec::from_iter(listed.iter().map(|it| columns(it))), sorted, "seed {seed}");
    }
}

#[tokio::test]
async fn no_page_tells_a_shard_a_segment_or_a_field_of_another_regions_record() {
    for seed in 0..300 {
        let (charter, rows) = &drawn(&mut StdRng::seed_from_u64(seed), Some('#'));
        let scan = |range: KeyRange, limit| async move {
            let own = &charter.shard(charter.locate_range(&range).unwrap().shard).region[1..];
            for bound in range.after.iter().chain(&range.through) {
                let mut marks = bound.as_str().split('#').skip(1);
                assert!(marks.all(|it| it.starts_with(own)), "seed {seed}: {bound} goes to r{own}");
            }
            let found = rows.iter().filter(|row| range.contains(row.as_str())).take(limit);
            Ok(found.map(|row| (row.clone(), Value::from(""))).collect())
        };
        let whole = Listing::new("t.by", [""; 0]);
        let (all, _) = whole.merge(charter, 99, None, scan).await.unwrap();
        for three in all.windows(3) {
            let [after, through] = [0, 2].map(|it| Some(three[it].place.clone()));
            let next = Listing { after, through, ..whole.clone() };
            assert_eq!(next.merge(charter, 3, None, scan).await.unwrap().0, three[1..]);
        }
    }
}
