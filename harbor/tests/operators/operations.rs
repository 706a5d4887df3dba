//! Of all that a replica tells its operator, only the read log names patients.

use std::os::unix::fs::PermissionsExt;

use ledgerline_protocol::{Epoch, FeedQuery, KeyRange, Place, ShardId, Target};
use serde_json::json;

use crate::common::direct::Direct;
use crate::common::watched::{create, get, json_lines, metric, start_peers, start_watched};
use crate::common::{eventually, replica};
use crate::exchange::{Exchange, harbor_plan, save, submit};

const PATIENT: &str = "zebulon-marker";

#[tokio::test]
async fn only_the_read_log_names_a_patient_and_it_says_who_read_what() {
    let (mut cluster, watched) = (create(&harbor_plan(1, 8)), replica(0, 0));
    let address = start_watched(&mut cluster, watched);
    start_peers(&mut cluster, watched);
    let exchange = Exchange::open(&cluster).await;
    let claim = exchange.stored_claim("r0", PATIENT, 1);
    exchange.cover(&claim.coverage(), true, 0).await;
    save(&exchange.hospital, submit(&claim)).await.unwrap();
    cluster.wait_until_sealed();

    let (key, scanned) = (claim.claim_key(), format!("claim/r0/{}/m2/m0/", claim.patient));
    Direct::connect(&cluster, 1).read(watched, Target::Key(key.clone())).unwrap_err();
    let through = cluster.health(watched).unwrap().applied;
    let from = Place::start_of(Epoch(1));
    let feed = FeedQuery { shard: ShardId(0), prefix: "claim".into(), from, through };
    let mut insurer = Direct::connect(&cluster, 0);
    let range = Target::Range { range: KeyRange::prefix(scanned.as_str()).into(), limit: 9 };
    for target in [Target::Key(key.clone()), range, Target::Changes(Box::new(feed))] {
        insurer.read(watched, target).unwrap();
    }

    let path = cluster.dir().join("reads");
    let reads = || json_lines(&std::fs::read_to_string(&path).unwrap());
    eventually("the feed is logged", || reads().iter().any(|line| line["feed"] == "claim"));
    let mut reads = reads();
    reads.retain(|line| line.to_string().contains(key.as_str()));
    for line in &mut reads {
        let time = line.as_object_mut().unwrap().remove("time").unwrap();
        humantime::parse_rfc3339(time.as_str().unwrap()).unwrap();
    }
    let expected = [
        json!({ "member": "m0", "sent": "answer", "key": key.as_str() }),
        json!({ "member": "m0", "sent": "answer", "scan": scanned, "keys": [key.as_str()] }),
        json!({ "member": "m0", "sent": "answer", "feed": "claim", "keys": [key.as_str()] }),
    ];
    assert_eq!(reads, expected);
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);

    let moving = [
        "events_total{event=\"voted_commit\"}",
        "events_total{event=\"feed_page\"}",
        "verifications_total",
        "seal_lag_seconds",
        "tick_seconds_count",
        "sync_seconds_count",
    ];
    moving.iter().for_each(|name| eventually(name, || metric(&address, name) > Some(0.0)));
    for said in [get(&address, "/metrics").1, cluster.log(watched)] {
        let secrets = [PATIENT, &claim.patient, "procedures=", "the bill"];
        assert!(!secrets.iter().any(|secret| said.contains(secret)), "{said}");
    }
}
