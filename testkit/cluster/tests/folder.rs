//! What can be shown without a replica. `crates/cli/tests` runs real ones.

use std::os::unix::fs::PermissionsExt;

use ledgerline_cluster::{Cluster, ClusterError, Plan, Usage};
use ledgerline_protocol::{Key, MemberId, Party, ShardId};

#[test]
fn a_created_cluster_opens_as_the_same_consortium() {
    let dir = tempfile::tempdir().unwrap();
    let plan = Plan::new(6, 340).with_liars(|shard| format!("kind{}", shard.0));
    let created = Cluster::create(&dir, &plan).unwrap();
    let opened = Cluster::open(&dir).unwrap();
    let charter = opened.charter();
    assert_eq!(charter.terms(), created.charter().terms());

    assert_eq!([39, 40].map(|id| &charter.member(MemberId(id)).role), ["insurer", "hospital"]);
    assert_eq!(charter.shard(ShardId(5)).region, "r1");
    let shard_of = |key: &str| charter.locate(&Key::from(key)).unwrap().shard;
    assert_eq!(shard_of("rec/r1/group/a"), shard_of("once/r1/group/b"));
    for replica in opened.replicas() {
        let holder = charter.party(&opened.replica_key(replica).public());
        assert_eq!(holder, Some(Party::Replica(replica)));
        let is_liar = replica.seat.index() == usize::from(replica.shard.0);
        let kind = is_liar.then(|| format!("kind{}", replica.shard.0));
        assert_eq!(opened.liar(replica), kind.as_deref());
    }
    let key_file = opened.member_key_path(MemberId(7)).metadata().unwrap();
    assert_eq!(key_file.permissions().mode() & 0o777, 0o600);
    assert!(matches!(Cluster::create(&dir, &plan), Err(ClusterError::Exists(_))));
}

#[test]
fn a_replica_that_cannot_start_is_reported_with_its_last_words() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::create(&dir, &Plan::default()).unwrap();
    assert!(matches!(cluster.wait_ready(), Err(ClusterError::Stopped(_))));
    cluster.start("echo").unwrap();
    let Err(ClusterError::Died { last_line, .. }) = cluster.wait_ready() else {
        panic!("the death went unnoticed")
    };
    assert!(last_line.starts_with("replica --charter "), "{last_line}");
}

#[test]
fn usage_shows_memory_that_was_touched_and_given_back() {
    let bytes = 64 << 20;
    drop(std::hint::black_box(vec![1_u8; bytes]));
    let usage = Usage::of(std::process::id()).unwrap();
    assert!(usage.peak_rss_bytes >= bytes as u64 && usage.rss_bytes < usage.peak_rss_bytes);
}
