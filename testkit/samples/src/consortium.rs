//! The charter, and a transaction under it.

use std::sync::{Arc, LazyLock, OnceLock};

use ledgerline_protocol::{
    Charter, ConsortiumId, Disclosure, Draft, Hasher, Kind, MacKeys, MemberId, MemberTerms,
    ReplicaId, ReplicaTerms, Seat, SecretKey, ShardId, ShardTerms, Signer, Submission, TableTerms,
    Terms, Timestamp, Timing, Verifier, Version, Write,
};

/// `m0`. `m1` is an insurer too.
pub const INSURER: MemberId = MemberId(0);

/// `m2`. So are `m3` to `m5`.
pub const HOSPITAL: MemberId = MemberId(2);

const FOUNDED: Timestamp = Timestamp(1_800_000_000_000_000);

/// A time in epoch 3.
pub const TS: Timestamp = Timestamp(FOUNDED.0 + 2_500_000);

/// The key of a member such as `m0`, of a replica such as `s0-1`, or of any other name.
pub fn key(name: &str) -> SecretKey {
    SecretKey::from_seed(Hasher::new("sample key").with(name).finish().0)
}

pub fn replica(shard: u16, seat: u64) -> ReplicaId {
    ShardId(shard).replica(Seat::wrapping(seat))
}

/// Six members and three shards. Shard `n` is alone in region `r<n>`.
pub fn terms() -> Terms {
    let member = |number| {
        let (name, role) = (format!("m{number}"), if number < 2 { "insurer" } else { "hospital" });
        MemberTerms { key: key(&name).public(), name, role: role.into() }
    };
    let shard = |shard| ShardTerms {
        region: format!("r{shard}"),
        replicas: std::array::from_fn(|seat| ReplicaTerms {
            operator: format!("m{seat}"),
            key: key(&replica(shard, seat as u64).to_string()).public(),
            exchange_key: key(&replica(shard, seat as u64).to_string()).exchange_key(),
            address: format!("127.0.0.1:7{shard}0{seat}"),
        }),
    };
    Terms {
        consortium: ConsortiumId([0xc0; 16]),
        version: 1,
        threshold: 4,
        expelled: Vec::new(),
        running_off: Vec::new(),
        voters: Vec::new(),
        loading: false,
        level: Default::default(),
        succeeds: None,
        births: Vec::new(),
        splits: Vec::new(),
        founded: FOUNDED,
        timing: Timing {
            epoch_ms: 1_000,
            close_after_ms: 2_000,
            grace_ms: 200,
            skew_ms: 250,
            retention_epochs: 3_600,
        },
        tables: tables(),
        shards: (0..3).map(shard).collect(),
        members: (0..6).map(member).collect(),
    }
}

fn tables() -> Vec<TableTerms> {
    let owned = |pattern, kind| {
        let table = TableTerms::new(pattern, kind, &["owner"]).in_region("region");
        table.read_by(&["{owner}"]).written_by(&["{owner}"])
    };
    vec![
        owned("note/{region}/{owner}/{id}", Kind::Record),
        owned("deed/{region}/{owner}/{id}", Kind::WriteOnce),
        owned("visits/{region}/{owner}", Kind::Counter),
        owned("cash/{region}/{owner}", Kind::ZeroSum),
        owned("points/{region}/{owner}", Kind::ZeroSum),
        TableTerms::new("case/{region}/{payer}/{provider}/{id}", Kind::Record, &["payer"])
            .in_region("region")
            .read_by(&["{payer}", "{provider}"])
            .written_by(&["insurer {payer}"])
            .created_by(&["hospital {provider}"]),
        TableTerms::new("rate/{code}", Kind::Record, &["code"])
            .read_by(&["anyone"])
            .written_by(&["insurer"]),
    ]
}

pub fn charter() -> &'static Arc<Charter> {
    static CHARTER: LazyLock<Arc<Charter>> =
        LazyLock::new(|| Arc::new(Charter::new(terms()).expect("the sample terms are valid")));
    &CHARTER
}

pub fn verifier() -> Verifier {
    Verifier::new(Arc::clone(charter()), [1; 32])
}

pub fn signer(replica: ReplicaId) -> Signer {
    Signer::new(charter().consortium(), replica, &key(&replica.to_string()))
}

pub fn mac_keys(replica: ReplicaId) -> &'static MacKeys {
    let keys = |owner: ReplicaId| MacKeys::new(charter().clone(), owner, &key(&owner.to_string()));
    static KEYS: OnceLock<Vec<MacKeys>> = OnceLock::new();
    let all = KEYS.get_or_init(|| charter().replicas().map(keys).collect());
    all.iter().find(|keys| keys.owner() == replica).expect("it is in the charter")
}

pub fn build(author: MemberId, draft: &Draft) -> Submission {
    draft.build(charter(), author, TS, [2; 32]).expect("every key has a shard")
}

/// The insurer pays the hospital 100, across shards 0 and 1, with every kind of write.
pub fn payment() -> Submission {
    build(INSURER, &paying())
}

/// The same payment, in parts that have excerpts.
pub fn itemised_payment() -> Submission {
    build(INSURER, &Draft { is_itemised: true, ..paying() })
}

/// The [`itemised_payment`], showing only the deed and what the hospital was paid.
pub fn excerpt() -> Disclosure {
    let (sent, keys) = (itemised_payment(), ["cash/r1/m2", "deed/r0/m0/7"].map(Into::into));
    let mut excerpt = Disclosure::least_of(&sent);
    excerpt.show(&sent, &keys.iter().collect());
    excerpt
}

fn paying() -> Draft {
    let writes = [
        ("cash/r0/m0", Write::Add(-100)),
        ("cash/r1/m2", Write::Add(100)),
        ("deed/r0/m0/7", Write::Put("paid in full".into())),
        ("note/r1/m0/7", Write::Delete),
    ];
    Draft {
        reads: [("deed/r0/m0/7".into(), Version::Absent)].into(),
        writes: writes.map(|(key, write)| (key.into(), write)).into(),
        ..Draft::default()
    }
}
