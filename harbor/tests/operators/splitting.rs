//! What a shard held before it was split, claims included.

use std::collections::BTreeSet;

use ledgerline_client::{Client, Error};
use ledgerline_protocol::{Entry, Key};

use crate::common::splits::{CHILD, PARENT, fill, split, start};
use crate::common::{ledgerline, patiently, printed_by};
use crate::exchange::{Exchange, harbor_plan, save, submit, write};

#[tokio::test(flavor = "multi_thread")]
async fn credit_limits_receipts_and_a_table_that_is_kept_everywhere_outlive_a_split() {
    let mut cluster = start(harbor_plan(1, 8));
    let (exchange, client) = (Exchange::open(&cluster).await, cluster.client(7).await);
    let payers = futures::future::join_all((0..7).map(|it| cluster.client(it))).await;
    let purse = |of: &Client| Key::from(format!("purse/{}", of.name()));
    let pay = async |payer: &Client, amount: i64| {
        let moves = [(purse(payer), -amount), (purse(&client), amount)];
        write(payer, |it| moves.iter().for_each(|(key, amount)| it.add(key, *amount))).await
    };
    for (number, payer) in (0..).zip(&payers) {
        pay(payer, 70).await.unwrap();
        let claim = exchange.claim("r0", &format!("p{number}"), number);
        exchange.cover(&claim.coverage(), true, 0).await;
        save(&exchange.hospital, submit(&claim)).await.unwrap();
    }
    let (rates, stays) = (fill(&client, "rate/r", 8).await, fill(&client, "stay/a/p", 8).await);

    let chain = split(&mut cluster).await;
    for keys in [&Vec::from_iter(payers.iter().map(purse)), &rates, &stays] {
        let halves = BTreeSet::from_iter(keys.iter().map(|it| chain.locate(it).unwrap().shard));
        assert_eq!(halves, [PARENT, CHILD].into());
    }
    for payer in &payers {
        assert!(matches!(pay(payer, 31).await, Err(Error::Denied(_))));
        pay(payer, 30).await.unwrap();
        assert!(matches!(pay(payer, 1).await, Err(Error::Denied(_))));
    }
    assert_eq!(patiently(|| client.counter(purse(&client))).await, Ok(700));

    let snapshot = patiently(|| client.snapshot()).await.unwrap();
    for key in rates.iter().chain(&stays) {
        let Ok(Entry::Record { stamp, .. }) = snapshot.entry(key).await else { panic!("{key}") };
        let proof = patiently(|| client.provenance(key, stamp)).await.unwrap();
        assert!(proof.header.shards().eq([PARENT]));
    }
    write(&client, |it| rates.iter().for_each(|key| it.put(key, "new"))).await.unwrap();
    for key in &rates {
        assert_eq!(patiently(|| client.get(key)).await, Ok(Some("new".into())));
    }

    let [database, charter] =
        [cluster.dir().join("m2.db"), cluster.charter_path()].map(|it| it.display().to_string());
    let line =
        ["mirror", &database, "--charter", &charter, "--as=m2", "--once", "--json", "--timeout=2m"];
    let told: serde_json::Value = serde_json::from_str(&printed_by(&ledgerline(line))).unwrap();
    assert_eq!([&told["records"], &told["missed_receipts"]], [7, 0]);
}
