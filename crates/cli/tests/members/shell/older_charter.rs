//! The shell, given a charter file that a later change has left behind.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use ledgerline_client::{Client, Transaction, read_charter};
use ledgerline_cluster::Plan;
use ledgerline_protocol::{Kind, MemberId, MemberTerms, SecretKey, ShardId, TableTerms};

use crate::common::changes::{self, now};
use crate::common::direct::Direct;
use crate::common::lying::contradiction;
use crate::common::older_charter::{amend, run, said};
use crate::common::{TestCluster, eventually, patiently, replica};

#[tokio::test(flavor = "multi_thread")]
async fn status_names_a_newcomers_stranded_transaction_and_does_not_crash() {
    let cluster = TestCluster::start(&Plan::new(2, 8));
    let key = SecretKey::from_seed([1; 32]);
    let (chain, newest) = amend(&cluster, |terms| {
        let (name, role) = ("newcomer".into(), "hospital".into());
        terms.members.push(MemberTerms { name, role, key: key.public() });
    })
    .await;
    let newcomer = Client::connect(chain, &key).await.unwrap();
    patiently(|| newcomer.warm_up()).await.unwrap();
    ShardId(1).replicas().for_each(|replica| cluster.pause(replica).unwrap());
    let both = |transaction: Transaction| async move {
        transaction.put("rec/r0/g/1", "x");
        transaction.put("rec/r1/g/1", "x");
        Ok::<_, ledgerline_client::Error>(())
    };
    newcomer.transact(both).await.unwrap_err();
    eventually("status names it, given the newest file", || {
        said(&run(&cluster, &newest, "status")).contains("by newcomer")
    });

    let output = run(&cluster, &cluster.charter_path(), "status");
    assert_eq!(output.status.code(), Some(6), "{}", said(&output));
}

#[tokio::test(flavor = "multi_thread")]
async fn status_does_not_blame_a_seats_former_operator() {
    let mut cluster = TestCluster::start(&Plan::default());
    let (seat, key) = (replica(0, 5), SecretKey::from_seed([1; 32]));
    let (chain, newest) = amend(&cluster, |terms| {
        terms.shards[0].replicas[5].rekey(&key);
        terms.shards[0].replicas[5].operator = "m7".into();
    })
    .await;
    eventually("m5's replica stops", || cluster.pid(seat).is_none());
    // Another member takes over nothing but the chain.
    for name in ["log", "store"] {
        fs::remove_dir_all(cluster.data_dir(seat).join(name)).unwrap();
    }
    cluster.reseat(seat, &key).unwrap();
    eventually("m7's serves", || said(&run(&cluster, &newest, "status")).contains("6 of 6"));

    let lie = contradiction(&chain, (seat, &key), now());
    let witness = replica(0, 0);
    Direct::connect_to(&cluster, 1, |it| it == witness).accuse(witness, &lie);
    assert!(said(&run(&cluster, &newest, "status")).contains("run by m7, signed both"));

    let with_older = said(&run(&cluster, &cluster.charter_path(), "status"));
    assert!(with_older.contains("run by m7, signed both"), "{with_older}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_judges_each_line_by_the_charter_in_force() {
    let cluster = TestCluster::start(&Plan::default());
    amend(&cluster, |terms| {
        let table = TableTerms::new("coin/{id}", Kind::ZeroSum, &["id"]);
        terms.tables.push(table.read_by(&["anyone"]).written_by(&["anyone"]));
    })
    .await;
    let add = |amount: i64| {
        format!("{{\"op\":\"add\",\"key\":\"coin/c{amount}\",\"amount\":{amount}}}\n")
    };
    let lines = cluster.dir().join("lines");
    fs::write(&lines, add(5) + &add(-5)).unwrap();
    let output =
        run(&cluster, &cluster.charter_path(), &format!("import {} --timeout=2m", lines.display()));
    assert!(said(&output).contains("line 1: denied: the amounts"), "{}", said(&output));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_a_later_charter_has_added_can_be_watched_from_some_time_ago() {
    let cluster = TestCluster::start(&Plan::default());
    let (_, newest) = amend(&cluster, changes::add_findings).await;
    assert!(run(&cluster, &newest, "put finding/1 x").status.success());
    let output = run(&cluster, &cluster.charter_path(), "watch finding --from 10m --once");
    assert!(said(&output).contains("finding/1"), "{}", said(&output));
}

#[tokio::test(flavor = "multi_thread")]
async fn such_a_watch_resumes_from_its_cursor() {
    let cluster = TestCluster::start(&Plan::default());
    let (_, newest) = amend(&cluster, changes::add_findings).await;
    let watch = format!("watch finding --once --cursor {}", cluster.dir().join("cursor").display());
    for key in ["finding/1", "finding/2"] {
        assert!(run(&cluster, &newest, &format!("put {key} x")).status.success());
        let output = run(&cluster, &cluster.charter_path(), &format!("{watch} --from oldest"));
        assert!(output.status.success() && said(&output).contains(key), "{}", said(&output));
    }
    std::os::unix::fs::symlink("cursor", cluster.dir().join("cursor-link")).unwrap();
    assert!(said(&run(&cluster, &newest, &format!("{watch}-link"))).contains("it is a link"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_does_not_blame_a_seats_next_operator() {
    let mut cluster = TestCluster::start(&Plan::default());
    changes::commit_ahead(&cluster, 10_000, |terms| {
        terms.shards[0].replicas[5].rekey(&SecretKey::from_seed([1; 32]));
        terms.shards[0].replicas[5].operator = "m7".into();
    })
    .await;
    cluster.kill(replica(0, 5)).unwrap();
    let mut told = String::new();
    eventually("the audit names an operator", || {
        told = said(&run(&cluster, &cluster.charter_path(), "audit"));
        told.contains("s0-5 (run by")
    });
    assert!(told.contains("s0-5 (run by m5)"), "{told}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_and_a_running_client_each_save_a_newer_charter_and_spoil_no_other_file() {
    let cluster = TestCluster::start(&Plan::default());
    let [target, link, running, reused] =
        ["target", "link", "running", "reused"].map(|it| cluster.dir().join(it));
    let mut clients = Vec::new();
    for path in [&target, &running, &reused] {
        fs::copy(cluster.charter_path(), path).unwrap();
    }
    for path in [&running, &reused] {
        clients.push(Client::open(path, cluster.member_key_path(MemberId(0))).await.unwrap());
    }
    let anothers = TestCluster::create(&Plan::default()).charter().to_toml();
    fs::write(&reused, &anothers).unwrap();
    fs::set_permissions(&target, fs::Permissions::from_mode(0o640)).unwrap();
    std::os::unix::fs::symlink(&target, &link).unwrap();
    let (chain, _) = amend(&cluster, changes::add_findings).await;

    assert!(run(&cluster, &link, "put finding/1 x --timeout=2m").status.success());
    for client in &clients {
        patiently(|| client.get("finding/1")).await.unwrap();
    }
    for path in [&target, &running] {
        assert_eq!(read_charter(path).unwrap().terms(), chain.terms());
    }
    assert_eq!(fs::read_to_string(reused).unwrap(), anothers);
    assert!(link.is_symlink() && target.metadata().unwrap().permissions().mode() & 0o777 == 0o640);
}
