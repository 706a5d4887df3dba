//! One replica that votes honestly, and attacks only those who look at it: it pads its health with a
//! great many awaited replicas.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant, SystemTime};

use ledgerline_cluster::Plan;
use ledgerline_protocol::{
    Address, Charter, Draft, Health, MemberId, Message, Phase, Proposal, ReplicaId, Reply, Request,
    Seat, SecretKey, ShardId, Stranded, Timestamp, Write,
};
use ledgerline_server::{Config, Intercept};
use ledgerline_transport::{Endpoint, Event, read_key};

use crate::common::unchecked::write;
use crate::common::{BINARY, TestCluster, eventually, replica};

/// Each takes two fields, and a message may have 524,288.
const NAMED: usize = 260_000;

/// `status` waits 2 s for answers, and the gateway 1.5 s.
const AMPLE: Duration = Duration::from_secs(8);

struct Wordy {
    stranded: Stranded,
    is_lying: Arc<AtomicBool>,
}

impl Intercept for Wordy {
    fn inbound(&mut self, _: Timestamp, _: Address, message: Message) -> Option<Message> {
        Some(message)
    }

    fn outbound(
        &mut self,
        _: Timestamp,
        mut messages: Vec<(Address, Message)>,
    ) -> Vec<(Address, Message)> {
        for (_, message) in &mut messages {
            if let Message::Reply(Reply::Health { health, .. }) = message
                && self.is_lying.load(Ordering::Relaxed)
            {
                health.stranded = vec![self.stranded.clone()];
            }
        }
        messages
    }

    fn next_wake(&self) -> Timestamp {
        Timestamp::NEVER
    }
}

fn liar() -> ReplicaId {
    replica(0, 5)
}

/// The liar runs in this process, and tells the truth until the switch is set.
fn cluster_with_liar() -> (TestCluster, Arc<AtomicBool>) {
    let mut cluster = TestCluster::start(&Plan::default());
    cluster.kill(liar()).unwrap();
    let writes = [("rec/r0/g/1".into(), Write::Put("x".into()))].into();
    let (draft, now) = (Draft { writes, ..Draft::default() }, SystemTime::now().into());
    let header = draft.build(cluster.charter(), MemberId(1), now, [7; 32]).unwrap().header;
    let awaited = (0..=u16::MAX).map(ShardId).flat_map(ShardId::replicas).take(NAMED).collect();
    let is_lying = Arc::<AtomicBool>::default();
    let stranded = Stranded { header, awaited };
    let wordy = Wordy { stranded, is_lying: is_lying.clone() };
    let config = Config {
        levels: ledgerline_protocol::Levels::BUILT,
        charter: cluster.charter().clone(),
        key: read_key(cluster.replica_key_path(liar())).unwrap(),
        data_dir: cluster.data_dir(liar()),
        listen: None,
        monitor: None,
        read_log: None,
        cache_bytes: ledgerline_storage::DEFAULT_CACHE_BYTES,
        memory_bytes: None,
    };
    std::thread::spawn(move || ledgerline_server::run(config, wordy));
    eventually("all six serve", || {
        let said = command(&cluster, &["status"]).output().unwrap().stdout;
        String::from_utf8_lossy(&said).contains("6 of 6")
    });
    (cluster, is_lying)
}

fn command(cluster: &TestCluster, words: &[&str]) -> Command {
    let mut command = Command::new(BINARY);
    command.args(words).arg("--charter").arg(cluster.charter_path());
    command.arg("--key").arg(cluster.member_key_path(MemberId(0))).current_dir(cluster.dir());
    command
}

fn time(command: &mut Command) -> (Duration, String) {
    let began = Instant::now();
    let output = command.output().unwrap();
    (began.elapsed(), String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into())
}

#[test]
#[ignore = "it times real replicas against a control"]
fn one_liar_cannot_hang_status_or_the_signing_of_its_own_replacement() {
    let (cluster, is_lying) = cluster_with_liar();
    let charter = cluster.charter();
    let mut terms = charter.successor(charter.epoch_of(SystemTime::now().into()) + 3_600);
    terms.shards[0].replicas[liar().seat.index()].rekey(&SecretKey::from_seed([1; 32]));
    let fingerprint = terms.digest().to_string();
    fs::write(cluster.dir().join("v2.toml"), Proposal::new(terms).to_toml()).unwrap();

    let both = || {
        [&["status"][..], &["charter", "sign", "v2.toml", "--force", "--fingerprint", &fingerprint]]
            .map(|words| time(&mut command(&cluster, words)).0)
    };
    let before = both();
    is_lying.store(true, Ordering::Relaxed);
    let after = both();
    assert!(
        after.iter().all(|took| *took < AMPLE),
        "`status` and `charter sign --force` took {before:?} before the lie, and {after:?} with it"
    );
}

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
#[ignore = "it times real replicas against a control"]
fn one_liar_cannot_hang_a_gateway_that_is_being_scraped() {
    let (cluster, is_lying) = cluster_with_liar();
    let mut gateway = command(&cluster, &["gateway", "--listen", "127.0.0.1:0"]);
    let mut gateway = Running(gateway.stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(gateway.0.stdout.as_mut().unwrap()).lines();
    let url = lines.next().unwrap().unwrap().rsplit(' ').next().unwrap().to_owned();
    let token = fs::read_to_string(cluster.dir().join("gateway.token")).unwrap();
    let call = |path: &str, more: &[&str]| {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--noproxy", "*", "--max-time", "300", "--output", "/dev/null"]);
        curl.args(["--write-out", "%{http_code}", "--oauth2-bearer", token.trim()]);
        time(curl.arg(format!("{url}{path}")).args(more))
    };
    let write = r#"{"writes": [{"op": "put", "key": "rec/r0/g/x", "value": {"text": "x"}}]}"#;
    // One scrape, and a commit a second later.
    let both = || {
        std::thread::scope(|scope| {
            let scrape = scope.spawn(|| call("/metrics", &[]));
            std::thread::sleep(Duration::from_secs(1));
            let commit = call("/v1/commit", &["--json", write]);
            [scrape.join().unwrap(), commit]
        })
    };
    let before = both();
    is_lying.store(true, Ordering::Relaxed);
    let after = both();
    assert!(
        after.iter().all(|(took, status)| *took < AMPLE && status == "200"),
        "/metrics and /v1/commit gave {before:?} before the lie, and {after:?} with it"
    );
}

/// Whoever holds a replica's key and its address, and says what it likes to clients.
struct Impostor(Arc<AtomicBool>, Option<JoinHandle<()>>);

impl Impostor {
    fn start(
        charter: &Arc<Charter>,
        key: &SecretKey,
        address: &str,
        reply: impl Fn(Request) -> Option<Reply> + Send + 'static,
    ) -> Impostor {
        let mut endpoint = Endpoint::new(charter.clone(), key).unwrap();
        endpoint.listen(address).unwrap();
        let is_over = Arc::new(AtomicBool::new(false));
        let stop = is_over.clone();
        let serve = move || {
            let mut events = Vec::new();
            while !stop.load(Ordering::Relaxed) {
                endpoint.poll(Some(Duration::from_millis(10)), &mut events).unwrap();
                for event in events.drain(..) {
                    if let Event::Message(from, Message::Request(request)) = event
                        && let Some(reply) = reply(request)
                    {
                        endpoint.send(from, &Message::Reply(reply));
                    }
                }
                endpoint.flush();
            }
        };
        Impostor(is_over, Some(std::thread::spawn(serve)))
    }
}

impl Drop for Impostor {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
        let _ = self.1.take().map(JoinHandle::join);
    }
}

#[tokio::test]
#[ignore = "it times real replicas against a control"]
async fn one_liar_cannot_hang_whoever_asks_for_the_status() {
    let mut cluster = TestCluster::start(&Plan::default());
    let (liar, client) = (replica(0, 0), cluster.client(0).await);
    write(&client, |it| it.put("rec/r0/g/1", "")).await.unwrap();
    let truth = cluster.health(liar).unwrap();
    cluster.kill(liar).unwrap();

    let mut took = Vec::new();
    // The last is over the limit, so it is not heard, and its sender counts as down.
    for (length, serving) in [(6, 6), (1_536, 6), (250_000, 5)] {
        let nobody = |number: u64| ShardId((number / 6) as u16).replica(Seat::wrapping(number));
        let header = ledgerline_samples::payment().header;
        let stranded = vec![Stranded { header, awaited: (0..length).map(nobody).collect() }];
        let health = Box::new(Health { stranded, phase: Phase::Serving, ..truth.clone() });
        let lie = move |request| match request {
            Request::Health { tag } => Some(Reply::Health { tag, health: health.clone() }),
            _ => None,
        };
        let (charter, key) = (cluster.charter(), cluster.replica_key(liar));
        let _liar = Impostor::start(charter, key, &charter.replica(liar).address, lie);
        let (asker, began) = (cluster.client(1).await, Instant::now());
        let status = asker.status(Duration::from_secs(2)).await;
        took.push(began.elapsed());
        println!("{length} awaited: {took:?}");
        assert_eq!(status.shards[0].serving(), serving);
    }
    assert!(took.iter().all(|it| *it < Duration::from_secs(4)), "{took:?}");
}
