//! A conflict or a denial is put down to its key.

use ledgerline_client::{
    Culprit, Explanation, FreezeOptions, KeyRange, Revocation, Violation, freeze,
};
use ledgerline_protocol::MemberId;

use super::*;

const METERS: &str = r#"
[[tables]]
pattern = "meter/{id}"
kind = "record"
group = ["id"]
read = ["anyone"]
write = ["anyone"]
fields = { code = "word", count = "number" }
rules = { "it stays small" = "count < 10" }
"#;

/// The error of a call that must fail, and where it arose.
async fn blamed<T: std::fmt::Debug>(
    call: impl Future<Output = Result<T, Error>>,
) -> (Error, String) {
    let why = Explanation::default();
    let error = why.watch(call).await.unwrap_err();
    let culprit = why.culprit(&error).as_ref().map(Culprit::to_string);
    (error, culprit.unwrap_or_default())
}

#[tokio::test]
async fn a_denial_names_its_key_and_field_whether_the_client_or_the_replicas_found_it() {
    let cluster = TestCluster::start(&with_tables(2, METERS).with_liars(|_| "forge".into()));
    let client = cluster.client(0).await;
    type Cheat = fn(&Transaction);
    let cheats: [(Cheat, &str); 12] = [
        (
            |it| it.put("meter/b", "code=A/12 count=1"),
            "at meter/b, whose field `code` must be a word",
        ),
        (|it| it.put("meter/b", "code=a"), "at meter/b, whose field `count` is missing"),
        (|it| it.put("meter/b", "code=a count=1 x=2"), "at meter/b, whose field `x` is not in its"),
        (|it| it.put("meter/b", "code=a count=10"), "at meter/b"),
        (|it| it.put("once/r0/g/deed", ""), "at once/r0/g/deed"),
        (|it| it.put("nowhere/x", ""), "at nowhere/x"),
        (|it| it.put("own/r0/m1", ""), "at own/r0/m1"),
        (|it| it.put("rec/r0/g/large", vec![0; 1 + (1 << 20)]), "at rec/r0/g/large"),
        (|it| it.add("acct/m0/main", 1), "at acct/m0/main"),
        (|it| [i64::MAX; 2].into_iter().for_each(|n| it.add("acct/m0/a", n)), "at acct/m0/a"),
        (
            |it| ["acct/m0/a", "acct/m0/b"].into_iter().for_each(|key| it.add(key, 1)),
            "among acct/m0/a, acct/m0/b",
        ),
        (
            |it| {
                [("account/m0", -1 << 45), ("account/m1", 1 << 45)]
                    .into_iter()
                    .for_each(|(key, n)| it.add(key, n))
            },
            "at account/m0",
        ),
    ];
    for skip_local_checks in [false, true] {
        for (cheat, expected) in cheats {
            let among_others = |transaction: &Transaction| {
                transaction.put("meter/a", "code=a count=1");
                cheat(transaction);
                transaction.put("meter/c", "code=c count=1");
            };
            let options = Options { skip_local_checks, ..patient() };
            let (error, culprit) = blamed(write(&client, options, among_others)).await;
            assert!(matches!(error, Error::Denied(_) | Error::BrokenRule { .. }), "{error}");
            assert!(culprit.starts_with(expected), "{error}: {culprit}");
        }
    }

    let keys = ["meter/a", "request/m1/x"];
    let many = run(&client, |it| async move { it.get_many(keys).await });
    assert_eq!(blamed(many).await, (Violation::MayNotRead.into(), "at request/m1/x".into()));
    assert_eq!(blamed(client.get("acct/m0/main")).await.1, "at acct/m0/main");
    let scan = run(&client, |it| async move { it.scan(KeyRange::prefix("rec/"), 1).await });
    assert_eq!(blamed(scan).await.1, "at rec/");
}

#[tokio::test]
async fn a_conflict_names_the_key_or_the_range_that_kept_changing() {
    let cluster = start(1);
    let (slow, rival) = (&cluster.client(0).await, &cluster.client(1).await);
    let race = async |hot: &str| {
        let work = |transaction: Transaction| async move {
            transaction.get_many(["rec/r0/g/a", "rec/r0/g/hot", "rec/r0/g/z"]).await?;
            transaction.scan(KeyRange::prefix("rec/r0/ward/"), 10).await?;
            put(rival, hot, "rival").await;
            transaction.put("rec/r0/g/a", "slow");
            Ok(())
        };
        let options = Options { timeout: Duration::from_secs(10), ..Options::default() };
        blamed(slow.transact_with(options, work)).await
    };
    assert_eq!(race("rec/r0/g/hot").await, (Error::Conflict, "at rec/r0/g/hot".into()));
    assert_eq!(race("rec/r0/ward/bed").await, (Error::Conflict, "at rec/r0/ward/".into()));
}

/// A write of a pass consults the old pass, and a door that only its owner may read.
const PASSES: &str = r#"
[[tables]]
pattern = "door/{owner}"
kind = "record"
group = ["owner"]
read = ["{owner}"]
write = ["{owner}"]

[[tables]]
pattern = "pass/{owner}"
kind = "record"
group = ["owner"]
read = ["anyone"]
write = ["anyone"]
fields = { until = "number" }
consults = { door = "door/{owner}" }
rules = { "it is new" = "not exists old and not exists door", "it is in time" = "now < until" }
"#;

#[tokio::test(flavor = "multi_thread")]
async fn a_write_whose_rules_cannot_be_read_for_is_denied_for_its_true_cause_and_is_no_conflict() {
    let cluster = TestCluster::start(&with_tables(1, PASSES));
    let client = cluster.client(0).await;
    let issue = async |key: &str| {
        write(&client, patient(), |it| it.put(key, "until=99999999999")).await.err()
    };
    assert_eq!(issue("pass/m1").await, Some(Violation::Unquoted.into()));
    let revocation = Revocation::of(cluster.member_key(MemberId(0)));
    let frozen = freeze(cluster.charter(), revocation, FreezeOptions { timeout: PATIENCE });
    assert_eq!(frozen.unwrap().lacking().count(), 0);
    assert_eq!(issue("pass/m0").await, Some(Violation::Frozen.into()));
}
