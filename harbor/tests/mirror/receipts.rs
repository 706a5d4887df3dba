//! The receipts that a mirror keeps.

use std::path::Path;

use ledgerline_client::{Entry, SecretKey, Transaction};
use ledgerline_cluster::Plan;
use ledgerline_harbor::{ClaimId, account_key, stored_key};
use ledgerline_protocol::{Phase, ShardId, Timing};
use serde_json::Value;

use super::{Mirror, Setting, catch_up_all, outlast_the_retention_period, plan};
use crate::common::changes::{amend, commit, until_in_force};
use crate::common::databases::query;
use crate::common::{assert_fails_with, eventually, ledgerline, patiently, printed_by, replica};
use crate::exchange::{Exchange, adjudicate, pay, save, submit, write};

impl Mirror {
    /// The records behind its rows for which it has no receipt.
    pub fn without_receipts(&self) -> Vec<String> {
        let sql = "SELECT claim FROM claims UNION SELECT 'status' || SUBSTR(claim, 6) FROM claims
            UNION SELECT 'response' || SUBSTR(claim, 6) FROM rulings UNION SELECT record FROM payments
            EXCEPT SELECT record FROM writes JOIN receipts USING (transaction_id) WHERE receipt IS NOT NULL";
        query(&self.database, sql).unwrap()
    }

    fn take_out(&self, claim: &ClaimId, folder: &Path) -> Vec<Value> {
        let (key, folder) = (claim.claim_key(), folder.to_str().unwrap());
        let command =
            ["receipts", key.as_str(), "--database", &self.database, "--keep", folder, "--json"];
        printed_by(&ledgerline(command)).lines().map(|line| line.parse().unwrap()).collect()
    }
}

/// Returns each of the claim's records, with the id of its writer by the ledger.
async fn settle(exchange: &Exchange, claim: &ClaimId) -> Vec<[String; 2]> {
    exchange.cover(&claim.coverage(), true, 0).await;
    save(&exchange.hospital, submit(claim)).await.unwrap();
    save(&exchange.insurer, adjudicate(claim)).await.unwrap();
    save(&exchange.insurer, pay(claim)).await.unwrap();
    let mut writers = Vec::new();
    for key in [claim.claim_key(), claim.payment_key(), claim.response_key(), claim.status_key()] {
        let stored = stored_key(exchange.insurer.vault(), key.as_str()).await.unwrap();
        let Ok(Entry::Record { stamp, .. }) = patiently(|| exchange.insurer.entry(&stored)).await
        else {
            panic!("{key} is not there")
        };
        writers.push([key.to_string(), stamp.id.to_string()]);
    }
    writers
}

#[tokio::test(flavor = "multi_thread")]
async fn receipts_from_before_and_after_keys_rotate_verify_once_the_consortium_is_gone() {
    let mut setting = Setting::start(&plan(8)).await;
    let mirrors = setting.mirrors(&setting.office.exchange.hospital);
    let Setting { cluster, office, folder, .. } = &mut setting;
    let claims =
        [("r0", 1), ("r1", 2), ("r0", 3)].map(|it| office.exchange.claim(it.0, "ada", it.1));
    let mut writers = vec![settle(&office.exchange, &claims[0]).await];
    writers.push(settle(&office.exchange, &claims[1]).await);
    // The other mirror fetches these only under the last charter.
    mirrors[0].catch_up();

    let (liar, key) = (replica(0, 0), SecretKey::from_seed([1; 32]));
    amend(cluster, |terms| terms.shards[0].replicas[0].rekey(&key)).await;
    eventually("the retired replica stops", || cluster.pid(liar).is_none());
    cluster.reseat(liar, &key).unwrap();
    let health = || office.exchange.hospital.health(liar);
    while patiently(health).await.unwrap().phase != Phase::Serving {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    writers.push(settle(&office.exchange, &claims[2]).await);
    amend(cluster, |terms| terms.members[0].key = SecretKey::from_seed([2; 32]).public()).await;
    catch_up_all(&mirrors);
    cluster.kill_all().unwrap();

    let file = |name: &str| folder.path().join(name).display().to_string();
    let verify = |id: &str, charter: &str| {
        ledgerline([
            "verify",
            &file(&format!("{id}.proof")),
            "--receipt",
            "--json",
            "--charter",
            charter,
        ])
    };
    for (mirror, (claim, writers)) in
        mirrors.iter().flat_map(|it| std::iter::repeat(it).zip(claims.iter().zip(&writers)))
    {
        let told = mirror.take_out(claim, folder.path());
        let mut told = Vec::from_iter(
            told.iter().map(|it| ["record", "id"].map(|name| it[name].as_str().unwrap())),
        );
        told.sort();
        assert_eq!(told, *writers);
        for [record, id] in told {
            let verdict: Value =
                printed_by(&verify(id, &file("mirror-charter.toml"))).parse().unwrap();
            let author = if record.starts_with("claim/") { &claim.provider } else { &claim.payer };
            assert_eq!(
                [&verdict["transaction"]["id"], &verdict["transaction"]["author"]],
                [id, author]
            );
        }
    }
    cluster.set_charter_file_back();
    let founding = cluster.charter_path().display().to_string();
    assert_fails_with(&verify(&writers[2][0][1], &founding), "not valid");
}

#[tokio::test(flavor = "multi_thread")]
async fn it_gets_the_receipts_of_claims_that_a_split_has_moved() {
    let mut setting = Setting::start(&plan(8)).await;
    let mirrors = [&setting.office.exchange.hospital, &setting.office.exchange.insurer];
    let mirrors = mirrors.map(|member| setting.mirrors(member)).concat();
    let Setting { cluster, office, folder, .. } = &mut setting;
    let (exchange, parent, child) = (&office.exchange, ShardId(1), ShardId(2));
    let claims = Vec::from_iter((0..48).map(|id| exchange.claim("r1", &format!("p{id}"), id)));
    let (before, after) = claims.split_at(24);
    for claim in before {
        settle(exchange, claim).await;
    }
    let shard = cluster.next_shard(parent).unwrap();
    let chain = commit(cluster, |terms| terms.add_child(parent, shard.clone())).await;
    cluster.grow(chain.clone(), None).unwrap();
    until_in_force(&chain).await;
    for claim in after {
        settle(exchange, claim).await;
    }
    let is_in_child = |claim: &ClaimId| {
        let stored = exchange.stored_claim("r1", &claim.patient, claim.id).claim_key();
        chain.locate(&stored).unwrap().shard == child
    };
    assert!(before.iter().any(is_in_child) && after.iter().any(is_in_child));

    catch_up_all(&mirrors);
    for mirror in &mirrors {
        assert_eq!(mirror.without_receipts(), [""; 0]);
        for claim in &claims {
            let told = mirror.take_out(claim, folder.path());
            assert_eq!(Vec::from_iter(told.iter().map(|it| &it["receipt"])), ["kept"; 4]);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn it_says_which_receipts_it_missed_by_being_away() {
    let timing = Timing { epoch_ms: 250, retention_epochs: 16, ..Timing::default() };
    let setting = Setting::start(&Plan { timing, ..plan(8) }).await;
    let (exchange, folder) = (&setting.office.exchange, setting.folder.path());
    let [old, new] = [1, 2].map(|id| exchange.claim("r0", "ada", id));
    let lost = settle(exchange, &old).await;
    outlast_the_retention_period(&exchange.hospital).await;
    amend(&setting.cluster, |terms| terms.timing.retention_epochs = 10_000).await;
    settle(exchange, &new).await;

    for mirror in setting.mirrors(&exchange.hospital) {
        let output = mirror.once();
        assert_eq!(printed_by(&output).parse::<Value>().unwrap()["missed_receipts"], 3);
        assert!(String::from_utf8_lossy(&output.stderr).contains("missed 3 receipts"));
        let missed = query(&mirror.database, "SELECT record, transaction_id FROM missed_receipts");
        assert_eq!(missed.unwrap(), Vec::from_iter(lost.iter().map(|it| it.join("|"))));
        for (claim, state) in [(&old, "missed"), (&new, "kept")] {
            let told = mirror.take_out(claim, folder);
            assert_eq!(Vec::from_iter(told.iter().map(|it| &it["receipt"])), [state; 4]);
        }
        let unknown =
            ledgerline(["receipts", "claim/r0/ada/m2/m0/3", "--database", &mirror.database]);
        assert!(String::from_utf8_lossy(&unknown.stderr).contains("has no such claim"));
    }
    let absent = folder.join("absent.db");
    let asked =
        ledgerline(["receipts", old.claim_key().as_str(), "--database", absent.to_str().unwrap()]);
    assert_fails_with(&asked, "No such file");
    assert!(!absent.exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn it_gives_up_no_receipt_that_replicas_have_kept_through_an_outage() {
    let timing = Timing { epoch_ms: 250, retention_epochs: 200, ..Timing::default() };
    let mut setting = Setting::start(&Plan { timing, ..plan(8) }).await;
    let [mirror, _] = setting.mirrors(&setting.office.exchange.hospital);
    let Setting { cluster, office, folder, .. } = &mut setting;
    let (claim, hospital) = (office.exchange.claim("r0", "ada", 1), &office.exchange.hospital);
    settle(&office.exchange, &claim).await;
    let last = cluster.charter().epoch_of(std::time::SystemTime::now().into()) + 1;
    cluster.kill_all().unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(51)).await;
    cluster.start(crate::common::BINARY).unwrap();
    while hospital
        .charter()
        .expired_through(patiently(|| hospital.snapshot()).await.unwrap().epoch())
        < last
    {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    mirror.catch_up();
    let told = mirror.take_out(&claim, folder.path());
    assert_eq!(Vec::from_iter(told.iter().map(|it| &it["receipt"])), ["kept"; 4]);
}

#[tokio::test(flavor = "multi_thread")]
async fn both_parties_have_the_receipts_of_every_refund_and_link_and_an_exact_time() {
    let setting = Setting::start(&plan(8)).await;
    let exchange = &setting.office.exchange;
    let claim = exchange.claim("r0", "p6", 6);
    setting.office.begin(6..7).await;
    setting.office.go_on(6..7).await;
    for amount in 1..=3 {
        let refund = ledgerline_harbor::Refund { claim: claim.clone(), amount, note: Vec::new() };
        save(&exchange.hospital, refund).await.unwrap();
    }
    let mirrors = [&exchange.hospital, &exchange.insurer].map(|it| setting.mirrors(it)).concat();
    catch_up_all(&mirrors);
    for mirror in &mirrors {
        let told = mirror.take_out(&claim, setting.folder.path());
        let kept = |table: &str| {
            let is_it = |it: &&Value| it["record"].as_str().unwrap().starts_with(table);
            told.iter().filter(is_it).filter(|it| it["receipt"] == "kept").count()
        };
        assert_eq!([kept("refund/"), kept("link/")], [3, 1], "{told:?}");
        assert!(told.iter().all(|it| it["receipt"] == "kept"), "{told:?}");
    }
    let as_of = query(&mirrors[0].database, "SELECT as_of FROM mirror").unwrap().remove(0);
    let (as_of, charter) =
        (humantime::parse_rfc3339(&as_of).unwrap().into(), setting.cluster.charter());
    assert_eq!(charter.end_of(charter.epoch_of(as_of) - 1), as_of);
}

/// Other software could make those before the charter had a rule against them.
#[tokio::test(flavor = "multi_thread")]
async fn it_says_that_refunds_which_leave_no_trace_are_unknown() {
    let setting = Setting::start(&crate::exchange::with_bare_refunds(plan(8))).await;
    let Exchange { hospital, insurer, .. } = &setting.office.exchange;
    let claim = setting.office.exchange.stored_claim("r0", "p6", 6);
    setting.office.begin(6..7).await;
    setting.office.go_on(6..7).await;
    for total in 1..=3 {
        let refund = |transaction: &Transaction| {
            transaction.put(claim.refund_key(), format!("total={total}"));
            transaction.add(account_key(hospital.name()), -1);
            transaction.add(account_key(insurer.name()), 1);
        };
        write(hospital, refund).await.unwrap();
    }
    let [mirror, _] = setting.mirrors(insurer);
    mirror.catch_up();
    let told =
        mirror.take_out(&setting.office.exchange.claim("r0", "p6", 6), setting.folder.path());
    let refunds = told.iter().filter(|it| it["record"].as_str().unwrap().starts_with("refund/"));
    assert_eq!(Vec::from_iter(refunds.map(|it| &it["receipt"])), ["kept", "unknown"]);
}
