//! Turning what a transaction read and wrote into its header and parts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Charter, Hasher, Header, Item, Key, Kind, MemberId, Net, Nets, Part, Salt, Scan, ShardId,
    Timestamp, Version, Violation, Write,
};

/// A transaction that is still being put together.
#[derive(Clone, Debug, Default)]
pub struct Draft {
    pub reads: BTreeMap<Key, Version>,
    pub writes: BTreeMap<Key, Write>,
    pub scans: Vec<Scan>,
}

/// A transaction as only its author has it: the header with every part.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    pub header: Header,
    /// In the order of the header's shards.
    pub parts: Vec<(ShardId, Arc<Part>)>,
}

impl Draft {
    pub fn is_empty(&self) -> bool {
        self.reads.is_empty() && self.writes.is_empty() && self.scans.is_empty()
    }

    /// The shards that it would be sent to.
    pub fn shards(&self, charter: &Charter) -> Result<BTreeSet<ShardId>, Violation> {
        let keys = self.reads.keys().chain(self.writes.keys()).map(|key| charter.locate(key));
        let ranges = self.scans.iter().map(|scan| charter.locate_range(&scan.range));
        keys.chain(ranges).map(|location| Ok(location?.shard)).collect()
    }

    /// Splits the draft by shard, salting it from the secret and random `entropy`.
    ///
    /// It fails only where there is no shard to send something to. Whether the transaction obeys
    /// the table rules is for [`Submission::check`], and above all for the replicas, to say.
    pub fn build(
        &self,
        charter: &Charter,
        author: MemberId,
        ts: Timestamp,
        entropy: [u8; 32],
    ) -> Result<Submission, Violation> {
        if self.is_empty() {
            return Err(Violation::Malformed);
        }
        let salt = |shard: Option<ShardId>| -> Salt {
            Hasher::new("salt").with(&(entropy, shard)).finish().0.as_chunks().0[0]
        };
        let nets = Nets { salt: salt(None), entries: self.nets(charter)? };

        let mut contents = BTreeMap::<ShardId, (Vec<Item>, Vec<Scan>)>::new();
        let mut keys: Vec<&Key> = self.reads.keys().chain(self.writes.keys()).collect();
        keys.sort();
        keys.dedup();
        for key in keys {
            let (read, write) = (self.reads.get(key).copied(), self.writes.get(key).cloned());
            let (items, _) = contents.entry(charter.locate(key)?.shard).or_default();
            items.push(Item { key: key.clone(), read, write });
        }
        for scan in &self.scans {
            let (_, scans) = contents.entry(charter.locate_range(&scan.range)?.shard).or_default();
            scans.push(scan.clone());
        }

        let part = |(shard, (items, scans))| {
            (shard, Arc::new(Part { salt: salt(Some(shard)), items, scans, nets: nets.clone() }))
        };
        let parts: Vec<_> = contents.into_iter().map(part).collect();
        let digests = parts.iter().map(|(shard, part)| (*shard, part.digest())).collect();
        let header = Header::new(charter.name_at(ts), author, ts, digests, nets.digest());
        Ok(Submission { header, parts })
    }

    fn nets(&self, charter: &Charter) -> Result<Vec<Net>, Violation> {
        let mut nets = BTreeMap::<_, i64>::new();
        for (key, write) in &self.writes {
            let Write::Add(amount) = write else { continue };
            let location = charter.locate(key)?;
            if location.kind() == Kind::ZeroSum {
                let net = nets.entry((location.table_id, location.shard)).or_default();
                *net = net.saturating_add(*amount);
            }
        }
        let nets = nets.into_iter().filter(|(_, amount)| *amount != 0);
        Ok(nets.map(|((table, shard), amount)| Net { table, shard, amount }).collect())
    }
}

impl Submission {
    /// Whether these are all the parts that the header names, and no others.
    pub fn is_whole(&self) -> bool {
        self.parts.iter().map(|(shard, _)| *shard).eq(self.header.shards())
            && self.parts.iter().all(|(shard, part)| self.header.names(*shard, part))
    }

    /// Checks every part as its shard will.
    pub fn check(&self, charter: &Charter) -> Result<(), Violation> {
        self.parts.iter().try_for_each(|(shard, part)| part.check(charter, &self.header, *shard))
    }
}
