//! Each kind of change to the charter, on real processes, under load, with a liar in every shard.

use std::future::pending;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ledgerline_client::{Client, Error, Outage, Outcome, Saved, Transaction};
use ledgerline_cluster::Plan;
use ledgerline_gateway::json::Base64;
use ledgerline_gateway::{Gateway, Token};
use ledgerline_protocol::{
    Amendment, Charter, Kind, MemberId, MemberTerms, Phase, Proposal, ReplicaId, SecretKey,
    TableTerms, Terms, Timestamp, Verifier, Violation,
};
use ledgerline_transport::{Rejection, read_charter};
use serde_json::json;
use tokio::net::TcpListener;

use crate::common::load::Load;
use crate::common::{
    PATIENCE, TestCluster, eventually, ledgerline, patiently, printed_by, replica,
};

const KEY: &str = "rec/r0/charter/x";

fn now() -> Timestamp {
    SystemTime::now().into()
}

fn new_key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

/// The liars are `s0-0` and `s1-1`. Members from `m12` on run no replica.
fn lying_cluster() -> TestCluster {
    TestCluster::start(
        &Plan::new(2, 14).with_liars(|it| ["forge", "restless"][usize::from(it.0)].into()),
    )
}

fn sign(cluster: &TestCluster, client: &Client, edit: &impl Fn(&mut Terms)) -> Proposal {
    let charter = client.charter();
    let mut terms = charter.successor(charter.epoch_of(now()) + charter.notice_epochs() + 2);
    edit(&mut terms);
    let mut proposal = Proposal::new(terms);
    (0..charter.terms().threshold).for_each(|it| proposal.sign(cluster.member_key(MemberId(it))));
    proposal
}

/// Commits a change. On a busy machine its epoch may come too near first, and it is signed anew.
async fn amend(cluster: &TestCluster, edit: impl Fn(&mut Terms)) -> Arc<Charter> {
    let (client, deadline) = (cluster.client(4).await, now() + PATIENCE);
    let before = patiently(|| client.newest_charter()).await.unwrap().version();
    while client.charter().version() == before {
        match client.amend(&sign(cluster, &client, &edit)).await {
            Err(Error::Denied(Violation::Notice | Violation::Superseded)) | Ok(_) => {}
            Err(Error::Unavailable(_) | Error::Conflict | Error::Unknown { .. }) => {}
            Err(error) => panic!("{error}"),
        }
        assert!(now() < deadline, "the change never committed");
    }
    client.charter().clone()
}

async fn until_in_force(chain: &Charter) {
    tokio::time::sleep(chain.begins().since(now()) + Duration::from_millis(10)).await;
}

async fn put(client: &Client, key: &'static str) -> Result<Saved<()>, Error> {
    let put = |transaction: Transaction| async move {
        transaction.put(key, "value");
        Ok(())
    };
    client.transact(put).await
}

async fn until_serving(client: &Client, replica: ReplicaId, version: u32) {
    let deadline = now() + PATIENCE;
    loop {
        let health = client.health(replica).await.map(|health| (health.phase, health.charter));
        if health == Ok((Phase::Serving, version)) {
            return;
        }
        assert!(now() < deadline, "{replica} is {health:?}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn members_come_and_go_keys_rotate_and_tables_change_while_transactions_go_on() {
    let cluster = lying_cluster();
    let load = Load::start(&cluster, 100).await;
    let (expelled, rotated, away) =
        (cluster.client(12).await, cluster.client(13).await, cluster.client(5).await);
    let old = patiently(|| put(&expelled, KEY)).await.unwrap();
    patiently(|| put(&rotated, KEY)).await.unwrap();

    let chain = amend(&cluster, |terms| {
        let (name, role) = ("newcomer".into(), "auditor".into());
        terms.members.push(MemberTerms { name, role, key: new_key(1).public() });
        terms.members[13].key = new_key(2).public();
        terms.expelled.push("m12".into());
        let table = TableTerms::new("finding/{id}", Kind::Record, &["id"]);
        terms.tables.push(table.read_by(&["anyone"]).written_by(&["auditor"]));
    })
    .await;
    until_in_force(&chain).await;
    load.wait_for_more(50);

    // Both had connections open to every replica of the key's shard.
    for retired in [&expelled, &rotated] {
        let turned_away = Err(Outage::Rejected(Rejection::UnknownKey).into());
        assert_eq!(retired.get(format!("{KEY}-not-cached")).await, turned_away);
        assert!(retired.get(KEY).await.is_err(), "nor is it given what it has cached");
        assert!(put(retired, KEY).await.is_err());
    }
    let newcomer = Client::connect(chain.clone(), &new_key(1)).await.unwrap();
    let successor = Client::connect(chain.clone(), &new_key(2)).await.unwrap();
    patiently(|| put(&newcomer, "finding/1")).await.unwrap();
    patiently(|| put(&successor, KEY)).await.unwrap();
    assert_eq!(patiently(|| away.newest_charter()).await.unwrap().version(), 2);
    assert_eq!(patiently(|| away.get("finding/1")).await, Ok(Some("value".into())));

    let chain =
        amend(&cluster, |terms| terms.tables.last_mut().unwrap().read = vec!["auditor".into()])
            .await;
    until_in_force(&chain).await;
    assert_eq!(patiently(|| away.get("finding/1")).await, Err(Violation::MayNotRead.into()));
    old.expect_commit()
        .proof
        .clone()
        .into_inner()
        .verify(&mut Verifier::new(chain, [1; 32]))
        .unwrap();
    load.audit(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_liars_are_replaced_and_a_replica_that_was_away_follows_the_chain() {
    let mut cluster = lying_cluster();
    let load = Load::start(&cluster, 100).await;
    let client = cluster.client(5).await;
    let old = patiently(|| put(&client, KEY)).await.unwrap();
    let liars = [(replica(0, 0), new_key(1)), (replica(1, 1), new_key(2))];
    let chain = amend(&cluster, |terms| {
        for (liar, key) in &liars {
            terms.shards[usize::from(liar.shard.0)].replicas[liar.seat.index()].rekey(key);
        }
    })
    .await;
    until_in_force(&chain).await;
    // The five that are left carry the load, and a retired replica stops by itself.
    load.wait_for_more(50);
    eventually("the retired replicas stop", || {
        liars.iter().all(|(it, _)| cluster.pid(*it).is_none())
    });
    assert!(cluster.last_words(liars[0].0).contains("retired"));

    // The first gets a new disk. The second keeps its own, as when a key is only rotated.
    let first_disk = cluster.data_dir(liars[0].0);
    std::fs::remove_dir_all(&first_disk).unwrap();
    std::fs::create_dir(&first_disk).unwrap();
    std::fs::write(first_disk.join("charter.toml"), chain.to_toml()).unwrap();
    for (seat, key) in &liars {
        cluster.reseat(*seat, key).unwrap();
    }
    for (seat, _) in &liars {
        until_serving(&client, *seat, 2).await;
    }

    // Now nothing commits without the first replacement, a change included.
    let away = replica(0, 3);
    cluster.kill(away).unwrap();
    load.wait_for_more(50);
    let chain = amend(&cluster, |terms| terms.threshold = 9).await;
    until_in_force(&chain).await;
    cluster.restart(away).unwrap();
    until_serving(&client, away, 3).await;
    let kept = read_charter(cluster.data_dir(away).join("charter.toml")).unwrap();
    old.expect_commit()
        .proof
        .clone()
        .into_inner()
        .verify(&mut Verifier::new(kept.into(), [1; 32]))
        .unwrap();

    cluster.follow(chain);
    load.audit(&cluster).await.assert_held_by(&cluster, liars[0].0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_copy_of_the_chain_is_damaged_gets_it_from_its_peers() {
    let (mut cluster, victim) = (TestCluster::start(&Plan::default()), replica(0, 0));
    let client = cluster.client(5).await;
    for version in [2, 3] {
        until_in_force(&*amend(&cluster, |_| ()).await).await;
        until_serving(&client, victim, version).await;
    }
    for name in ["charter-link-3.toml", "charter.toml"] {
        cluster.kill(victim).unwrap();
        let path = cluster.data_dir(victim).join(name);
        let mut bytes = std::fs::read(&path).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 0x80;
        std::fs::write(&path, &bytes).unwrap();
        cluster.restart(victim).unwrap();
        until_serving(&client, victim, 3).await;
        assert!(cluster.log(victim).contains(name), "the damage is named");
        assert_ne!(std::fs::read(&path).unwrap(), bytes);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_healthy_replicas_key_is_rotated_beside_a_peer_that_never_speaks_again() {
    let mut cluster = TestCluster::start(&Plan::default());
    let load = Load::start(&cluster, 100).await;
    let (silent, rotated, key) = (replica(0, 0), replica(0, 1), new_key(1));
    cluster.kill(silent).unwrap();
    let chain = amend(&cluster, |terms| terms.shards[0].replicas[1].rekey(&key)).await;
    eventually("the retired replica stops", || cluster.pid(rotated).is_none());
    assert!(cluster.last_words(rotated).contains("retired"));

    cluster.reseat(rotated, &key).unwrap();
    cluster.follow(chain);
    load.wait_for_more(50);
    load.audit(&cluster).await.assert_held_by(&cluster, rotated);
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_rivals_one_takes_effect_and_one_signature_too_few_changes_nothing() {
    let cluster = TestCluster::start(&Plan::default());
    let clients = [cluster.client(0).await, cluster.client(1).await];
    let rivals = [6, 7].map(|threshold| {
        sign(&cluster, &clients[0], &|terms| {
            terms.threshold = threshold;
            terms.succeeds.iter_mut().for_each(|it| it.from = it.from + 3_600);
        })
    });
    let mut short = rivals[0].clone();
    short.signatures.pop();
    let refused = patiently(|| clients[0].amend(&short)).await;
    assert_eq!(refused.err(), Some(Violation::TooFewSignatures.into()));

    let submit = |which: usize| {
        patiently({
            let (client, proposal) = (&clients[which], &rivals[which]);
            move || client.amend(proposal)
        })
    };
    let (first, second) = tokio::join!(submit(0), submit(1));
    let (winner, chain, lost) = match (first, second) {
        (Ok(chain), Err(lost)) => (0, chain, lost),
        (Err(lost), Ok(chain)) => (1, chain, lost),
        neither => panic!("{:?}", (neither.0.map(drop), neither.1.map(drop))),
    };
    assert_eq!((chain.terms(), lost), (&rivals[winner].terms, Violation::Superseded.into()));
    assert_eq!(submit(winner).await.unwrap().terms(), chain.terms(), "a repeat is harmless");
}

/// Has eight members submit one change at once, each with its own signature added. They are stamped on both
/// sides of an epoch's end, and are prepared in time to meet. Returns the chains of those that were saved.
async fn submit_copies(cluster: &TestCluster, clients: &[Client]) -> Vec<Charter> {
    let charter = patiently(|| clients[0].newest_charter()).await.unwrap();
    let proposal = sign(cluster, &clients[0], &|_| ());
    let turn = charter.end_of(charter.epoch_of(now() + Duration::from_millis(200)));
    tokio::time::sleep(turn.since(now() + Duration::from_millis(125))).await;
    let copies = clients.iter().zip(0..).map(async |(client, place): (&Client, u64)| {
        let mut proposal = proposal.clone();
        proposal.sign(cluster.member_key(client.member()));
        let submission = proposal.submission(client.member(), Timestamp(turn.0 - 4 + place));
        let proof = client.submit(submission).await.ok()?.proof.into_inner();
        Some(charter.amended(Amendment { proposal, proof }).unwrap())
    });
    futures::future::join_all(copies).await.into_iter().flatten().collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_of_a_change_that_commit_together_leave_one_chain_and_the_same_data() {
    let mut cluster = TestCluster::start(&Plan::new(2, 14));
    let load = Load::start(&cluster, 100).await;
    let clients = futures::future::join_all((6..14).map(|it| cluster.client(it))).await;
    let (away, wiped) = (replica(1, 3), replica(0, 2));
    cluster.kill(away).unwrap();
    let chains = submit_copies(&cluster, &clients).await;
    // On a busy machine none may be in time.
    let first = match chains.first() {
        Some(chain) => Arc::new(Charter::from_toml(&chain.to_toml()).unwrap()),
        None => amend(&cluster, |_| ()).await,
    };
    until_in_force(&first).await;
    cluster.restart(away).unwrap();
    cluster.kill(wiped).unwrap();
    std::fs::remove_dir_all(cluster.data_dir(wiped)).unwrap();
    cluster.restart(wiped).unwrap();
    for replica in [away, wiped] {
        until_serving(&clients[0], replica, first.version()).await;
    }

    let second = amend(&cluster, |terms| terms.expelled.push("m13".into())).await;
    assert!(chains.iter().all(|chain| second.extends(chain)));
    until_in_force(&second).await;
    load.audit(&cluster).await.assert_held_by(&cluster, wiped);
    let (path, key) = (cluster.dir().join("audited.toml"), cluster.member_key_path(MemberId(7)));
    std::fs::write(&path, chains.last().unwrap_or(&first).to_toml()).unwrap();
    let (path, key) = (path.to_str().unwrap(), key.to_str().unwrap());
    let said = printed_by(&ledgerline(["audit", "--charter", path, "--key", key]));
    assert_eq!(said.matches("6 of 6 replicas agree").count(), 2, "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_that_has_been_reported_is_seen_by_whoever_asks_next() {
    let cluster = TestCluster::start(&Plan::new(2, 12));
    let (submitter, next) = (cluster.client(0).await, cluster.client(1).await);
    let proposal = sign(&cluster, &submitter, &|terms| {
        terms.succeeds.iter_mut().for_each(|it| it.from = it.from + 3_600);
    });
    patiently(|| next.warm_up()).await.unwrap();
    let reported = patiently(|| submitter.amend(&proposal)).await.unwrap();
    assert_eq!(patiently(|| next.newest_charter()).await.unwrap().terms(), reported.terms());
}

/// Or anyone who has a signed rival could overtake it, again and again, with copies that they abort.
#[tokio::test(flavor = "multi_thread")]
async fn a_change_is_stamped_far_enough_ahead_to_arrive_early() {
    let cluster = TestCluster::start(&Plan::new(1, 12));
    let submitter = cluster.client(0).await;
    let proposal = sign(&cluster, &submitter, &|terms| {
        terms.succeeds.iter_mut().for_each(|it| it.from = it.from + 3_600);
    });
    patiently(|| submitter.warm_up()).await.unwrap();
    let called_at = now();
    let chain = patiently(|| submitter.amend(&proposal)).await.unwrap();
    let lead = chain.amendment().unwrap().proof.header.ts().since(called_at);
    assert!(lead >= Duration::from_millis(100), "{lead:?}");
}

/// Whoever is told "unknown" must be able to ask again, and its charter file may be the founding one.
#[tokio::test(flavor = "multi_thread")]
async fn an_outcome_under_a_later_charter_can_be_asked_for_with_the_founding_one() {
    let cluster = TestCluster::start(&Plan::default());
    let chain = amend(&cluster, |terms| {
        let (name, role) = ("newcomer".into(), "auditor".into());
        terms.members.push(MemberTerms { name, role, key: new_key(1).public() });
    })
    .await;
    until_in_force(&chain).await;
    let newcomer = Client::connect(chain, &new_key(1)).await.unwrap();
    let header =
        patiently(|| put(&newcomer, KEY)).await.unwrap().expect_commit().submission.header.clone();
    let text = Base64::of(&header).to_string();

    let (client, deadline) = (cluster.client(0).await, now() + PATIENCE);
    while !matches!(client.outcome(&header).await, Ok(Outcome::Committed(_))) {
        assert!(now() < deadline, "the library never learnt the outcome");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }

    let charter = cluster.charter_path().display().to_string();
    eventually("the shell learns it", || {
        let said = ledgerline(["outcome", &text, "--charter", &charter]).stdout;
        String::from_utf8_lossy(&said).contains("Its author is newcomer")
    });

    let (listener, token) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Token::random());
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--noproxy", "*", "--oauth2-bearer", token.reveal(), "--json"]);
    curl.arg(json!({"header": text}).to_string());
    curl.arg(format!("http://{}/v1/outcome", listener.local_addr().unwrap()));
    let gateway = Gateway::new(cluster.client(0).await, cluster.member_key(MemberId(0)), token);
    tokio::spawn(gateway.serve(listener, pending()));
    eventually("the gateway learns it", || {
        printed_by(&curl.output().unwrap()).contains(r#""author":"newcomer""#)
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn submit_names_the_pending_replacement_that_outlasted_its_notice() {
    let cluster = TestCluster::start(&Plan::default());
    // Its successor never starts.
    let chain = amend(&cluster, |terms| terms.shards[0].replicas[0].rekey(&new_key(1))).await;
    until_in_force(&chain).await;
    let mut terms = chain.successor(chain.epoch_of(now()) + 30);
    terms.shards[0].replicas[1].rekey(&new_key(2));
    let (mut proposal, file) = (Proposal::new(terms), cluster.dir().join("v3.toml"));
    (0..8).for_each(|it| proposal.sign(cluster.member_key(MemberId(it))));
    std::fs::write(&file, proposal.to_toml()).unwrap();
    let mut submit = Command::new(crate::common::BINARY);
    submit.args(["charter", "submit", "--force", "--timeout", "2m"]).arg(file);
    submit.arg("--charter").arg(cluster.charter_path());
    let output = submit.arg("--key").arg(cluster.member_key_path(MemberId(0))).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.contains(&format!("not saved: {}", Outage::Succession)), "{said}");
    assert_eq!(output.status.code(), Some(5));
}

/// The first shard would hold the change, and stop once that is due.
#[tokio::test]
async fn a_change_is_not_sent_while_a_shard_lacks_its_quorum() {
    let mut cluster = TestCluster::start(&Plan::new(2, 8));
    let client = cluster.client(4).await;
    cluster.kill_together(&[0, 1, 2].map(|seat| replica(1, seat))).unwrap();
    let charter = cluster.charter().clone();
    let first = charter.epoch_of(now()) + charter.notice_epochs() + 2;
    let mut proposal = Proposal::new(charter.successor(first));
    (0..8).for_each(|it| proposal.sign(cluster.member_key(MemberId(it))));
    let refused = client.amend(&proposal).await.map(drop);
    assert!(matches!(refused, Err(Error::Unavailable(_))), "{refused:?}");
    let healthy = Vec::from_iter(replica(0, 0).shard.replicas());
    cluster.wait_for(&healthy, |health| health.applied >= first).unwrap();
}
