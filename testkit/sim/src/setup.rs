//! The consortium that a world is founded with.

use std::time::Duration;

use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{
    Address, Charter, ConsortiumId, Hasher, Kind, Level, MemberId, MemberTerms, Party, ReplicaId,
    ReplicaTerms, Seat, SecretKey, ShardId, ShardTerms, StartNumber, TableTerms, Terms, Timestamp,
    Timing,
};

use crate::Hardware;

/// When every world is founded, and begins: the first instant of 2030.
pub const FOUNDED: Timestamp = Timestamp(1_893_456_000_000_000);

/// Members are `m0`, `m1` and so on, and shard `s` is alone in region `r{s}`. The tables are
/// `rec/{region}/{group}/{id}` (records), `once/{region}/{group}/{id}` (write-once) and
/// `acct/{member}/{name}` (zero-sum), open to all but for debits.
#[derive(Clone, Debug)]
pub struct Setup {
    pub seed: u64,
    pub shards: u16,
    /// At least one for each seat of a shard.
    pub members: u16,
    pub timing: Timing,
    /// Beside the three that every world has.
    pub tables: Vec<TableTerms>,
    pub hardware: Hardware,
    pub level: Level,
}

impl Default for Setup {
    fn default() -> Self {
        let (timing, tables, hardware, level) = Default::default();
        Setup { seed: 0, shards: 1, members: 8, timing, tables, hardware, level }
    }
}

impl Setup {
    pub fn charter(&self) -> Charter {
        let open = |table: TableTerms| table.read_by(&["anyone"]).written_by(&["anyone"]);
        let regional =
            |pattern, kind| TableTerms::new(pattern, kind, &["group"]).in_region("region");
        let accounts = TableTerms::new("acct/{member}/{name}", Kind::ZeroSum, &["member", "name"]);
        let tables = [
            open(regional("rec/{region}/{group}/{id}", Kind::Record)),
            open(regional("once/{region}/{group}/{id}", Kind::WriteOnce)),
            open(accounts).written_by(&["{member}"]),
        ];
        let member = |number| MemberTerms {
            name: format!("m{number}"),
            role: "member".into(),
            key: member_key(MemberId(number)).public(),
        };
        let shard = |number| ShardTerms {
            region: format!("r{number}"),
            replicas: std::array::from_fn::<_, REPLICAS, _>(|seat| ReplicaTerms {
                operator: format!("m{seat}"),
                key: secret_key(replica(number, seat as u64)).public(),
                exchange_key: secret_key(replica(number, seat as u64)).exchange_key(),
                address: format!("s{number}-{seat}:1"),
            }),
        };
        let consortium = ConsortiumId(u128::from(self.seed).to_le_bytes());
        let shards = (0..self.shards).map(shard).collect();
        let members = (0..self.members).map(member).collect();
        let terms = Terms {
            founded: FOUNDED,
            timing: self.timing,
            level: self.level,
            tables: tables.into_iter().chain(self.tables.iter().cloned()).collect(),
            ..Terms::founding(consortium, shards, members)
        };
        Charter::new(terms).expect("the setup makes a valid charter")
    }
}

/// The key that a seat is founded with.
pub fn secret_key(replica: ReplicaId) -> SecretKey {
    SecretKey::from_seed(Hasher::new("replica").with(&replica).finish().0)
}

pub(crate) fn member_key(member: MemberId) -> SecretKey {
    SecretKey::from_seed(Hasher::new("member").with(&member).finish().0)
}

/// The key that `version` of the charter gives to a seat or a member, if it gives it a new one.
pub fn later_key(party: Party, version: u32) -> SecretKey {
    SecretKey::from_seed(Hasher::new("later").with(&(format!("{party:?}"), version)).finish().0)
}

/// The secret of the key that `party` has in this version of the charter.
pub(crate) fn key_in(charter: &Charter, party: Party) -> SecretKey {
    let public = charter.key_of(party);
    let first = charter.chain().take_while(|version| version.key_of(party) == public).last();
    match (first.filter(|first| first.earlier().is_some()), party) {
        (Some(first), _) => later_key(party, first.version()),
        (None, Party::Member(member)) => member_key(member),
        (None, Party::Replica(replica)) => secret_key(replica),
    }
}

/// The secret of the key that took a seat in the version that a start number bears.
pub(crate) fn key_seated(replica: ReplicaId, start: StartNumber) -> SecretKey {
    match start.seated() {
        ..=1 => secret_key(replica),
        version => later_key(Party::Replica(replica), version),
    }
}

pub fn replica(shard: u16, seat: u64) -> ReplicaId {
    ShardId(shard).replica(Seat::wrapping(seat))
}

/// Where a member's honest client is.
pub fn client(member: MemberId) -> Address {
    Address::Member { member, connection: 0 }
}

/// A bare connection of a member's, with nothing behind it but the script.
pub fn raw(member: MemberId) -> Address {
    Address::Member { member, connection: 1 }
}

/// Where a member's hostile client is.
pub fn hostile(member: MemberId) -> Address {
    Address::Member { member, connection: 2 }
}

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}
