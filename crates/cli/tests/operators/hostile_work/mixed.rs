//! All the attacks at once, by a crowd and a liar, and the memory that they take.

use std::collections::BTreeMap;

use ledgerline_protocol::lists::{CHARTER_ENTRIES, PATH_SIBLINGS};
use ledgerline_protocol::{
    Batch, Decision, Endorsement, Finding, Party, Peer, Position, Proposal, Reply, Show, Signature,
    Signer, Statement, TransactionId, Verdict,
};

use super::*;
use crate::common::lying::{ack_of_no, viewpoint};
use crate::common::{account_of, with_accounts};

/// As many as the exchange has. The honest member is the first after the crowd.
const MEMBERS: u16 = 340;

/// What `docs/internals/stalls.md` gives as the most that a replica's process takes, for so small a store and the least room.
const MOST_MIB: u64 = 1_804;

/// An attacker's connections. It reads no answers, and dials again whenever it has been cut off.
struct Wires<'a> {
    cluster: &'a TestCluster,
    open: BTreeMap<(Party, ReplicaId), Stream>,
}

impl Wires<'_> {
    fn send(&mut self, from: Party, to: impl IntoIterator<Item = ReplicaId>, bytes: &[u8]) {
        let cluster = self.cluster;
        let key = match from {
            Party::Member(member) => cluster.member_key(member),
            Party::Replica(replica) => cluster.replica_key(replica),
        };
        for to in to {
            let stream = self.open.entry((from, to)).or_insert_with(|| dial(cluster, key, to));
            if stream.write_all(bytes).and_then(|()| stream.flush()).is_err() {
                self.open.remove(&(from, to));
            }
        }
    }

    fn prepare(&mut self, draft: &Draft, author: MemberId, ts: Timestamp, to: &[ReplicaId]) {
        let submission = draft.build(self.cluster.charter(), author, ts, rand::random());
        self.send(Party::Member(author), to.iter().copied(), &prepare(submission.unwrap()));
    }
}

/// It is made again and again, so far apart, and is told how often it has been.
type Attack<'a> = (Duration, Box<dyn Fn(&mut Wires, usize) + Sync + 'a>);

fn every<'a>(ms: u64, attack: impl Fn(&mut Wires, usize) + Sync + 'a) -> Attack<'a> {
    (Duration::from_millis(ms), Box::new(attack))
}

fn prepare(Submission { header, mut parts }: Submission) -> Vec<u8> {
    framed(Request::Prepare { header, part: parts.remove(0).1 })
}

fn now() -> Timestamp {
    SystemTime::now().into()
}

fn in_turn(turn: usize) -> MemberId {
    MemberId((turn % usize::from(CROWD)) as u16)
}

/// So many replicas, which are others at each turn.
fn some(count: usize, turn: usize) -> Vec<ReplicaId> {
    (turn..turn + count).map(|seat| replica(0, seat as u64)).collect()
}

fn reading(keys: impl Iterator<Item = String>) -> Draft {
    Draft { reads: keys.map(|key| (key.into(), Version::Absent)).collect(), ..Draft::default() }
}

/// Cents for the honest member, which only four replicas hear of.
fn hide_a_credit(wires: &mut Wires, turn: usize) {
    let name = |member| account_of(&wires.cluster.charter().member(member).name);
    let adds = [(name(in_turn(turn)), Write::Add(-1)), (name(MemberId(CROWD)), Write::Add(1))];
    let draft = Draft { writes: adds.into(), ..Draft::default() };
    wires.prepare(&draft, in_turn(turn), now(), &some(4, turn));
}

/// Readers and writers of the same keys. Some go to only three replicas, so their votes are split.
fn desert_parts_that_wait(wires: &mut Wires, turn: usize) {
    let mut draft = reading((0..16).map(|it| format!("rec/r0/waiting/{it}")));
    for number in 0..20 {
        if number == 10 {
            draft.writes = draft.reads.keys().map(|key| (key.clone(), Write::Delete)).collect();
        }
        wires.prepare(&draft, in_turn(turn), soon(), &some(3 + number % 4, turn));
    }
}

/// A replica asks all its peers for a version that it lacks.
fn cite_made_up_versions(wires: &mut Wires, turn: usize) {
    for _ in 0..8 {
        let id = TransactionId(Digest(rand::random()));
        let version = Version::Written(Stamp { ts: now() - Duration::from_millis(50), id });
        let reads = [(format!("rec/r0/cited/{turn}").into(), version)].into();
        wires.prepare(&Draft { reads, ..Draft::default() }, in_turn(turn), now(), &some(6, 0));
    }
}

/// The parts that take the most room for their bytes, and now and then a large one.
fn fill_the_room(wires: &mut Wires, turn: usize) {
    let mut draft = reading((1..limits::PART_KEYS).map(|it| format!("rec/r0/{turn}/{it}")));
    if turn.is_multiple_of(5) {
        let large = Write::Put(vec![7; limits::VALUE_BYTES].into());
        draft.writes.insert(format!("rec/r0/{turn}/large").into(), large);
    }
    wires.prepare(&draft, in_turn(turn), soon(), &some(6, 0));
}

/// Each member sits on as much of a frame as it may, at enough replicas to take the quorum away.
fn squat(wires: &mut Wires, turn: usize) {
    let member = Party::Member(in_turn(turn));
    let mut beginning = vec![0; (4 << 20) - (64 << 10)];
    beginning[..4].copy_from_slice(&(limits::FRAME_BYTES as u32).to_le_bytes());
    wires.open.retain(|(party, _), _| *party != member);
    wires.send(member, honest_replicas(wires.cluster).take(2), &beginning);
}

fn honest_replicas(cluster: &TestCluster) -> impl Iterator<Item = ReplicaId> {
    ShardId(0).replicas().filter(|it| cluster.liar(*it).is_none())
}

/// Acks, verdicts and outcomes of made-up transactions, with the longest paths, and lists that no one has asked for.
fn lie(wires: &mut Wires, turn: usize) {
    let (cluster, charter) = (wires.cluster, wires.cluster.charter());
    let liar = ShardId(0).replicas().find(|it| cluster.liar(*it).is_some()).unwrap();
    let signer = Signer::new(charter.consortium(), liar, cluster.replica_key(liar));
    let viewpoint = viewpoint(charter, liar, now());
    let start = viewpoint.start_of(liar.seat);
    let mut frames = framed(Peer::Hello(signer.sign_one(viewpoint, Statement::Hello(start))));
    for sequence in 0..20 {
        let (ts, parts) = (now(), vec![(ShardId(0), Digest::default())]);
        let header =
            Header::new(charter.name_at(ts), MemberId(0), ts, parts, Digest(rand::random()));
        let (stamp, decision) = (header.stamp(), Decision::Abort);
        let mut signed = signer.sign_one(viewpoint, Statement::Ack { stamp, round: 1 });
        signed.signature.path.siblings = vec![Digest([1; 32]); PATH_SIBLINGS];
        let acks =
            ShardId(0).replicas().map(|it| Signature { seat: it.seat, ..signed.signature.clone() });
        let quorum = Show::Verdict(Verdict { round: 1, acks: acks.collect() });
        let batch = Batch {
            said: vec![ack_of_no(stamp)],
            ..Batch::new(viewpoint, Position { start, sequence })
        };
        let outcome = signer.sign_one(viewpoint, Statement::Outcome { stamp, decision });
        frames.extend(framed(Peer::Batch(signer.sign_batch(batch).batch().clone())));
        frames.extend(framed(Peer::Show { stamp, quorum }));
        frames.extend(framed(Peer::Outcome { header, outcome }));
    }
    // Every tenth is over its limit.
    let entries = if turn.is_multiple_of(10) { 520_000 } else { limits::PART_KEYS };
    let (finding, newest, counters) = (Finding::Clear, now(), vec![Entry::Absent; entries]);
    frames.extend(framed(Reply::Checked {
        tag: 1,
        round: 0,
        finding,
        newest,
        counters,
        viewpoint,
    }));
    wires.send(Party::Replica(liar), honest_replicas(cluster), &frames);
}

/// The whole crowd has signed it, and behind its signatures come enough forged ones.
fn made_up_change(cluster: &TestCluster) -> Proposal {
    let charter = cluster.charter();
    let mut proposal = Proposal::new(charter.successor(charter.epoch_of(now()) + 3_600));
    (0..CROWD).for_each(|member| proposal.sign(cluster.member_key(MemberId(member))));
    let signature = proposal.signatures[0].signature;
    let forge = |member| Endorsement { key: charter.member(MemberId(member)).key, signature };
    proposal.signatures.extend((CROWD..charter.terms().threshold).map(forge));
    proposal
}

/// Has the honest member work for so many seconds beside the attacks.
fn assert_harmless(
    name: &str,
    cluster: &TestCluster,
    honest: &Client,
    attacks: &[Attack],
    seconds: u64,
) {
    let is_over = &AtomicBool::new(false);
    let (saved, pause, failed) = std::thread::scope(|scope| {
        for (apart, attack) in attacks {
            scope.spawn(move || {
                let mut wires = Wires { cluster, open: BTreeMap::new() };
                for turn in (0..).take_while(|_| !is_over.load(Relaxed)) {
                    attack(&mut wires, turn);
                    std::thread::sleep(*apart);
                }
            });
        }
        let work = honest_calls(honest, Duration::from_secs(seconds));
        let done = tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(work));
        is_over.store(true, Relaxed);
        done
    });
    let peak_mib = |it| cluster.usage(it).expect("it still runs").peak_rss_bytes >> 20;
    let peaks = Vec::from_iter(honest_replicas(cluster).map(peak_mib));
    println!("{name}: {saved} saved in {seconds} s, none for {pause:?}, peaks of {peaks:?} MiB");
    assert!(peaks.iter().all(|peak| *peak < MOST_MIB), "too much memory: {peaks:?}");
    assert!(pause < Duration::from_secs(1), "{name}: nothing was saved for {pause:?}");
    assert_eq!(failed, 0, "{name}: calls failed");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it is timed, and takes two minutes"]
async fn a_crowd_and_a_liar_that_mix_their_attacks_pause_no_one_and_fill_no_memory() {
    let cluster = &TestCluster::start(&with_tariffs(
        with_accounts(Plan::new(1, MEMBERS)).with_liars(|_| "restless".into()),
    ));
    let (honest, range) = (cluster.client(CROWD).await, lay_out_a_dear_page(cluster).await);
    let witness = honest_replicas(cluster).next().unwrap();
    let rows = Direct::connect(cluster, HOSTILE).scan(witness, range.prefix.as_str());
    let scan = Scan { range, version: scan_version(&rows) };
    let (slow, change) = (made_up_bills(cluster, &"a:".repeat(8_000)), made_up_change(cluster));

    let ask_for_dear_work = |wires: &mut Wires, turn| {
        let requests = dear_requests(cluster, in_turn(turn), &scan, &slow);
        wires.send(Party::Member(in_turn(turn)), some(6, 0), &requests);
    };
    let mut padded = change.clone();
    padded.terms.expelled = vec!["a".into(); CHARTER_ENTRIES];
    // All of one moment, so that an honest vote may have to wait for one of each.
    let propose = |wires: &mut Wires, turn: usize| {
        let (ts, change) = (soon(), [&change, &padded][turn % 2]);
        for member in (0..CROWD).map(MemberId) {
            wires.send(Party::Member(member), some(6, 0), &prepare(change.submission(member, ts)));
        }
    };
    let attacks = [
        every(200, hide_a_credit),
        every(200, desert_parts_that_wait),
        every(100, fill_the_room),
        every(50, ask_for_dear_work),
        every(5_000, propose),
        every(100, squat),
        every(50, lie),
        every(100, cite_made_up_versions),
    ];
    assert_harmless("control", cluster, &honest, &[], 10);
    assert_harmless("attack", cluster, &honest, &attacks, 60);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it is timed, and takes a minute"]
async fn a_crowd_that_deserts_the_largest_parts_as_fast_as_it_may_pauses_no_one() {
    let cluster = &TestCluster::start(
        &with_accounts(Plan::new(1, MEMBERS)).with_liars(|_| "restless".into()),
    );
    let honest = cluster.client(CROWD).await;
    let attacks =
        [0, 1, 2, 3].map(|it| every(1, move |wires, turn| fill_the_room(wires, 4 * turn + it)));
    assert_harmless("control", cluster, &honest, &[], 10);
    assert_harmless("bug 104", cluster, &honest, &attacks, 40);
}

/// An honest member offers 50 MB at once, which is more than it can get through beside that crowd.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it is timed"]
async fn a_crowd_that_deserts_the_largest_parts_leaves_no_outcome_of_a_bulk_load_unknown() {
    let cluster = &TestCluster::start(
        &with_accounts(Plan::new(1, MEMBERS)).with_liars(|_| "restless".into()),
    );
    let (honest, loader) = (cluster.client(CROWD).await, cluster.client(CROWD + 1).await);
    let load = |group: usize| {
        let loader = loader.clone();
        tokio::spawn(async move {
            let put = |transaction: Transaction| {
                let key = |it| format!("rec/r0/load-{group}/{it}");
                (0..500).for_each(|it| transaction.put(key(it), vec![1; 1_000]));
                async { Ok::<_, Error>(()) }
            };
            tokio::time::sleep(Duration::from_secs(3)).await;
            matches!(loader.transact(put).await, Err(Error::Unknown { .. }))
        })
    };
    let loads = Vec::from_iter((0..100).map(load));
    let attacks =
        [0, 1, 2, 3].map(|it| every(1, move |wires, turn| fill_the_room(wires, 4 * turn + it)));
    assert_harmless("attack", cluster, &honest, &attacks, 9);
    let mut unknown = 0;
    for load in loads {
        unknown += usize::from(load.await.unwrap());
    }
    assert!(unknown == 0, "bug 104: {unknown} calls ended as unknown");
}
