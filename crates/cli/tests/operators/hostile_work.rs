//! One party or a crowd, each within its quotas, tries to stop a running shard.
//!
//! Each test makes the same requests twice: first in a harmless form, as a control.
//! They are timed, so only `make slow-tests` runs them. The simulator's `voting_attacks/work.rs` counts instead.

mod mixed;

use std::io::Write as _;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use ledgerline_client::{Client, Error, Transaction};
use ledgerline_cluster::Plan;
use ledgerline_protocol::{
    Check, Digest, Draft, Entry, Header, Key, KeyRange, Kind, MemberId, Query, ReplicaId, Request,
    Scan, ShardId, Stamp, Submission, TableTerms, Target, Timestamp, Version, Violation, Write,
    limits, scan_version,
};

use crate::common::direct::Direct;
use crate::common::hostile::{
    A_FEW_SECONDS, HONEST, Stream, dial, framed, honest_calls, honest_work, scan_everywhere,
};
use crate::common::unchecked::write;
use crate::common::{TestCluster, replica};

/// An insurer that has nothing to do with the honest member.
const HOSTILE: u16 = 1;

fn with_offers() -> Plan {
    let offers = TableTerms::new(
        "offer/{payer}/{provider}/{number}",
        Kind::WriteOnce,
        &["payer", "provider"],
    );
    let offers = offers.read_by(&["hospital {provider}", "insurer {payer}"]);
    Plan::default().with_application(vec![offers.written_by(&["insurer {payer}"])])
}
/// A scan looks ahead, and the store loads the document of each row that it passes for that.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it is timed, and takes a minute"]
async fn a_member_cannot_stop_a_shard_by_scanning_in_front_of_large_records() {
    let cluster = TestCluster::start(&with_offers());
    let (hostile, honest) = (cluster.client(HOSTILE).await, cluster.client(HONEST).await);
    // An insurer may write its offers to any name, and the name picks the shard.
    let large = [&b"fees=\n"[..], &vec![7; limits::VALUE_BYTES - 6]].concat();
    for number in 0..128 {
        let value = if number < 2 { &large[..6] } else { &large[..] };
        let offers = |transaction: &Transaction| {
            transaction.create(format!("offer/m1/small/{number:03}"), &large[..6]);
            transaction.create(format!("offer/m1/large/{number:03}"), value);
        };
        write(&hostile, offers).await.unwrap();
    }
    cluster.wait_until_sealed();
    // The store must have flushed them to its files, which more writes or a few seconds bring about.
    tokio::time::sleep(Duration::from_secs(15)).await;

    let _connections = scan_everywhere(&cluster, HOSTILE, "offer/m1/small/", 1_500);
    let (saved, pause) = honest_work(&honest, Duration::from_secs(10)).await;
    println!("control: {saved} saved in 10 s, and none for {pause:?}");
    assert!(pause < A_FEW_SECONDS, "the machine is too busy for this test");

    let _connections = scan_everywhere(&cluster, HOSTILE, "offer/m1/large/", 1_500);
    let (saved, pause) = honest_work(&honest, Duration::from_secs(30)).await;
    println!("attack: {saved} saved in 30 s, and none for {pause:?}");
    assert!(pause < A_FEW_SECONDS, "nothing was saved for {pause:?}");
}

fn soon() -> Timestamp {
    Timestamp::from(SystemTime::now()) + Duration::from_millis(450)
}

/// The hostile member commits as fast as it can, which earns it quota. Then it deserts as many parts
/// as that holds, all of one moment. Half read 16 keys of a `group`, and the later half write them.
/// It uses only the table of idempotency keys, which every member has under every charter.
async fn fill_an_earned_quota(
    cluster: &TestCluster,
    group: impl Fn(usize) -> usize,
) -> Vec<Stream> {
    let (member, saved, mut earners) =
        (MemberId(HOSTILE), Arc::new(AtomicUsize::new(0)), Vec::new());
    for _ in 0..6 {
        let client = cluster.client(HOSTILE).await;
        earners.extend((0..200).map(|_| {
            let (client, saved) = (client.clone(), saved.clone());
            tokio::spawn(async move {
                loop {
                    let key = format!("request/m1/{}", rand::random::<u64>());
                    let done = write(&client, |it| it.create(key.as_str(), "")).await;
                    saved.fetch_add(done.is_ok().into(), Relaxed);
                }
            })
        }));
    }
    let dial = |to| dial(cluster, cluster.member_key(member), to);
    let mut streams = Vec::from_iter(ShardId(0).replicas().map(dial));
    streams.iter_mut().for_each(|stream| stream.flush().unwrap());
    tokio::time::sleep(Duration::from_secs(3)).await;
    saved.store(0, Relaxed);
    tokio::time::sleep(Duration::from_secs(1)).await;
    let count = saved.load(Relaxed).min(10_000);
    println!("it commits {} a second", saved.load(Relaxed));

    let ts = soon() + Duration::from_millis(200);
    let prepare = |number: usize| {
        let keys = (0..16).map(|it| Key::from(format!("request/m1/{}-{it}", group(number))));
        let created = keys.clone().filter(|_| number >= count / 2);
        let draft = Draft {
            reads: keys.map(|key| (key, Version::Absent)).collect(),
            writes: created.map(|key| (key, Write::Put("".into()))).collect(),
            ..Draft::default()
        };
        let ts = ts + Duration::from_micros(number as u64 / 100);
        let Submission { header, mut parts } =
            draft.build(cluster.charter(), member, ts, rand::random()).unwrap();
        framed(Request::Prepare { header, part: parts.remove(0).1 })
    };
    let parts = Vec::from_iter((0..count).flat_map(prepare));
    tokio::time::sleep(ts.since(soon())).await;
    std::thread::scope(|scope| {
        streams.iter_mut().for_each(|it| _ = scope.spawn(|| it.write_all(&parts).unwrap()));
    });
    tokio::time::sleep(ts.since(SystemTime::now().into())).await;
    earners.iter().for_each(|earner| earner.abort());
    streams
}

/// Each writer would meet every reader, on every key.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it is timed, and takes a minute"]
async fn a_member_cannot_stop_a_shard_with_small_parts_that_wait_for_each_other() {
    let cluster = TestCluster::start(&Plan::default());
    let honest = cluster.client(HONEST).await;
    for (name, groups) in [("control", usize::MAX), ("attack", 1)] {
        let _connections = fill_an_earned_quota(&cluster, |number| number % groups).await;
        let (saved, pause) = honest_work(&honest, Duration::from_secs(30)).await;
        println!("{name}: {saved} saved in 30 s, and none for {pause:?}");
        assert!(pause < A_FEW_SECONDS, "{name}: nothing was saved for {pause:?}");
        cluster.wait_until_sealed();
    }
}

const TARIFFS: &str = r#"
[[tables]]
pattern = "tariff/{group}"
kind = "record"
group = ["group"]
read = ["anyone"]
write = ["anyone"]
fields = { fees = "prices" }

[[tables]]
pattern = "bill/{group}/{id}"
kind = "record"
group = ["group"]
read = ["anyone"]
write = ["anyone"]
fields = { codes = "list of word" }
consults = { tariff = "tariff/{group}" }
rules = { "nothing is owed" = "sum(tariff.fees[codes] otherwise 0) + sum(tariff.fees[codes] otherwise 0) = 0" }
"#;

fn with_tariffs(mut plan: Plan) -> Plan {
    plan.tables.extend(TableTerms::from_toml(TARIFFS).unwrap());
    plan
}

/// 249 bills, under a tariff that does not exist. Rule 1 searches the quoted `fees` 16 times for each of them.
fn made_up_bills(cluster: &TestCluster, fees: &str) -> Submission {
    let bill = Write::Put(format!("codes={}", ["a"; 8].join(",")).into());
    let writes = (0..249).map(|number| (format!("bill/g/{number}").into(), bill.clone()));
    let mut draft = Draft { writes: writes.collect(), ..Draft::default() };
    let value = format!("fees={fees}").into();
    draft.read("tariff/g".into(), &Entry::Record { stamp: Stamp::default(), value });
    draft.build(cluster.charter(), MemberId(2), soon(), rand::random()).unwrap()
}

/// The search for a price stops wherever the list looks like its code.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it is timed, and takes a minute"]
async fn a_member_cannot_stop_a_shard_with_parts_whose_rules_are_slow_to_check() {
    let cluster = TestCluster::start(&with_tariffs(Plan::default()));
    let (charter, honest) = (cluster.charter(), cluster.client(HONEST).await);
    for (name, entry) in [("control", "b,"), ("attack", "a,"), ("attack", "a:")] {
        let Submission { header, parts } = made_up_bills(&cluster, &entry.repeat(8_000));
        let (part, began) = (&parts[0].1, Instant::now());
        let verdict = part.check(charter, &header, ShardId(0));
        let expected = if entry == "a:" { Err(Violation::TooLarge) } else { Ok(()) };
        assert_eq!(verdict, expected, "only a list of near misses takes too many steps");
        println!("{name}: {verdict:?} for {} bytes, after {:?}", part.bytes(), began.elapsed());

        let dial = |to| dial(&cluster, cluster.member_key(MemberId(2)), to);
        let mut streams = Vec::from_iter(ShardId(0).replicas().map(dial));
        streams.iter_mut().for_each(|stream| stream.flush().unwrap());
        let (ts, digests) = (soon(), vec![(ShardId(0), part.digest())]);
        for number in 0..10 {
            let (ts, version) = (ts + Duration::from_micros(number), charter.name_at(ts));
            let header = Header::new(version, MemberId(2), ts, digests.clone(), header.shared());
            let frame = framed(Request::Prepare { header, part: part.clone() });
            streams.iter_mut().for_each(|stream| stream.write_all(&frame).unwrap());
        }
        let (saved, pause) = honest_work(&honest, Duration::from_secs(20)).await;
        println!("{name}: {saved} saved in 20 s, and none for {pause:?}");
        assert!(pause < A_FEW_SECONDS, "{name}: nothing was saved for {pause:?}");
    }
}

/// A check has 16 scans, and one member can both lock the keys in their range and send one check after
/// another.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it is timed, and takes a minute"]
async fn a_member_cannot_stop_a_shard_by_scanning_the_keys_that_it_has_locked() {
    let read = |keys: Vec<Key>| Draft {
        reads: keys.into_iter().map(|key| (key, Version::Absent)).collect(),
        ..Draft::default()
    };
    scan_what_is_locked("offer/m1", read).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it is timed, and takes a minute"]
async fn a_member_cannot_stop_a_shard_by_scanning_the_keys_that_it_keeps_deleting() {
    let delete = |keys: Vec<Key>| Draft {
        writes: keys.into_iter().map(|key| (key, Write::Delete)).collect(),
        ..Draft::default()
    };
    scan_what_is_locked("rec/r0", delete).await;
}

async fn scan_what_is_locked(under: &'static str, lock: fn(Vec<Key>) -> Draft) {
    let cluster = TestCluster::start(&with_offers());
    let (hostile, honest) = (cluster.client(HOSTILE).await, cluster.client(HONEST).await);
    let lockers = [(); 8].map(|()| {
        let client = hostile.clone();
        tokio::spawn(async move {
            loop {
                let key = |_| format!("{under}/locked/{:x}", rand::random::<u64>()).into();
                let (draft, now) = (lock((0..1_000).map(key).collect()), SystemTime::now().into());
                let locker = draft.build(client.charter(), client.member(), now, rand::random());
                if client.submit(locker.unwrap()).await.is_err() {
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
            }
        })
    });
    tokio::time::sleep(Duration::from_secs(4)).await;
    for (name, group) in [("control", "free"), ("attack", "locked")] {
        let range = KeyRange::prefix(format!("{under}/{group}/"));
        let dial = |to| dial(&cluster, cluster.member_key(MemberId(HOSTILE)), to);
        let mut streams = Vec::from_iter(ShardId(0).replicas().map(dial));
        streams.iter_mut().for_each(|stream| stream.flush().unwrap());
        let scanner = tokio::spawn(async move {
            loop {
                let scan = Scan { range: range.clone(), version: Digest::default() };
                let (at, scans) = (SystemTime::now().into(), vec![scan; limits::PART_SCANS]);
                let check = Arc::new(Check { at, scans, ..Check::default() });
                let frame = framed(Request::Check { tag: 1, round: 0, check });
                streams.iter_mut().for_each(|stream| _ = stream.write_all(&frame));
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        });
        let (saved, pause) = honest_work(&honest, Duration::from_secs(30)).await;
        scanner.abort();
        println!("{name}: {saved} saved in 30 s, and none for {pause:?}");
        assert!(pause < A_FEW_SECONDS, "{name}: nothing was saved for {pause:?}");
    }
    lockers.iter().for_each(|locker| locker.abort());
}

/// As many as the exchange has to reckon with. The honest member comes after them all.
const CROWD: u16 = 102;

/// How soon after one of them the next sends its requests.
const TURN: Duration = Duration::from_millis(50);

/// A full page of records, between which lie just too few deleted rows for a survey to note them.
async fn lay_out_a_dear_page(cluster: &TestCluster) -> KeyRange {
    let (client, key) = (cluster.client(HOSTILE).await, |it| format!("rec/r0/dear/{it:05}"));
    for first in (0..15_000).step_by(1_000) {
        let writes = |transaction: &Transaction| {
            for number in first..first + 1_000 {
                match number % 15 {
                    0 => transaction.put(key(number), vec![7; 2_000]),
                    _ => transaction.delete(key(number)),
                }
            }
        };
        write(&client, writes).await.unwrap();
    }
    cluster.wait_until_sealed();
    KeyRange::prefix("rec/r0/dear/")
}

/// A part and a check with all the scans that they may have, a read, and a part with many rules.
fn dear_requests(
    cluster: &TestCluster,
    member: MemberId,
    scan: &Scan,
    slow: &Submission,
) -> Vec<u8> {
    let (charter, now) = (cluster.charter(), Timestamp::from(SystemTime::now()));
    let scans = vec![scan.clone(); limits::PART_SCANS];
    let draft = Draft { scans: scans.clone(), ..Draft::default() };
    let Submission { header, mut parts } =
        draft.build(charter, member, now, rand::random()).unwrap();
    let check = Arc::new(Check { at: now - Duration::from_millis(50), scans, ..Check::default() });
    let target = Target::Range { range: scan.range.clone().into(), limit: u32::MAX };
    let mut requests = vec![
        Request::Prepare { header, part: parts.remove(0).1 },
        Request::Check { tag: 1, round: 0, check },
        Request::Read { tag: 2, query: Query { target, at: None }, full: false },
    ];
    if member == slow.header.author() {
        let (part, shared) = (slow.parts[0].1.clone(), slow.header.shared());
        let digests = vec![(ShardId(0), part.digest())];
        let header = Header::new(charter.name_at(now), member, now, digests, shared);
        requests.push(Request::Prepare { header, part });
    }
    requests.into_iter().flat_map(framed).collect()
}

/// Each member asks for little, and has had nothing waiting when its turn comes. A replica lies as well.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it is timed, and takes a minute"]
async fn a_crowd_that_takes_turns_with_dear_requests_pauses_no_one_for_a_second() {
    let cluster = TestCluster::start(&with_tariffs(
        Plan::new(1, CROWD + 1).with_liars(|_| "restless".into()),
    ));
    let (honest, dear) = (cluster.client(CROWD).await, lay_out_a_dear_page(&cluster).await);
    let connect = |member| {
        let dial = |to| dial(&cluster, cluster.member_key(member), to);
        let mut streams = Vec::from_iter(ShardId(0).replicas().map(dial));
        streams.iter_mut().for_each(|stream| stream.flush().unwrap());
        (member, streams)
    };
    let mut crowd = Vec::from_iter((0..CROWD).map(MemberId).map(connect));
    let forms = [("control", KeyRange::prefix("rec/r0/empty/"), "b,"), ("attack", dear, "a:")];
    for (name, range, fee) in forms {
        let rows = Direct::connect(&cluster, HOSTILE).scan(replica(0, 1), range.prefix.as_str());
        let scan = Scan { range, version: scan_version(&rows) };
        let (slow, is_over) = (made_up_bills(&cluster, &fee.repeat(8_000)), AtomicBool::new(false));
        let mut take_turns = || {
            for turn in (0..crowd.len()).cycle().take_while(|_| !is_over.load(Relaxed)) {
                let (member, streams) = &mut crowd[turn];
                let requests = dear_requests(&cluster, *member, &scan, &slow);
                streams.iter_mut().for_each(|stream| _ = stream.write_all(&requests));
                std::thread::sleep(TURN);
            }
        };
        let (saved, pause, failed) = std::thread::scope(|scope| {
            scope.spawn(&mut take_turns);
            let work = honest_calls(&honest, Duration::from_secs(20));
            let done =
                tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(work));
            is_over.store(true, Relaxed);
            done
        });
        println!("{name}: {saved} saved in 20 s, and none for {pause:?}");
        assert_eq!(failed, 0, "{name}");
        assert!(pause < Duration::from_secs(1), "{name}: nothing was saved for {pause:?}");
    }
}

/// There are more than one scan may pass, so each call has to outlast a survey.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it takes a minute"]
async fn an_honest_scan_gets_past_any_number_of_deleted_rows() {
    let cluster = TestCluster::start(&Plan::default());
    let client = cluster.client(HONEST).await;
    let key = |number: usize| format!("rec/r0/queue/{number:07}");
    for first in (0..400_000).step_by(1_000) {
        let delete =
            |it: &Transaction| (first..first + 1_000).for_each(|number| it.delete(key(number)));
        write(&client, delete).await.unwrap();
    }
    write(&client, |it| it.put(key(400_000), "waiting")).await.unwrap();
    cluster.wait_until_sealed();
    let (queue, front) =
        (KeyRange::prefix("rec/r0/queue/"), [(key(400_000).into(), "waiting".into())]);

    let snapshot = client.snapshot().await.unwrap();
    assert_eq!(snapshot.scan(queue.clone(), 10).await.unwrap(), front);
    let take = |transaction: Transaction| {
        let queue = queue.clone();
        async move {
            transaction.put("rec/r0/taken/1", "");
            transaction.scan(queue, 10).await
        }
    };
    assert_eq!(client.transact(take).await.unwrap().value, front);
    let events = cluster.replicas().into_iter().flat_map(|it| cluster.health(it).unwrap().events);
    let cut_short: u64 = events.filter(|(name, _)| name == "scan_cut_short").map(|it| it.1).sum();
    assert!(cut_short > 0, "it has deleted too few rows");
}
