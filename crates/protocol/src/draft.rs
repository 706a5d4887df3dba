//! Turning what a transaction read and wrote into its header and parts.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::table::{Consequences, Records, Writer};
use crate::{
    Charter, Contents, Entry, Fields, Hasher, Header, Item, Key, Kind, Location, MemberId, Net,
    Part, Salt, Scan, ShardId, Shared, Timestamp, Transfer, Value, Version, Violation, Write,
};

/// A transaction that is still being put together.
#[derive(Clone, Debug, Default)]
pub struct Draft {
    pub reads: BTreeMap<Key, Version>,
    /// What the records that it read held, so that it can quote those that rules consult.
    pub held: BTreeMap<Key, Value>,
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

    /// Relies on `key` holding `entry`.
    pub fn read(&mut self, key: Key, entry: &Entry) {
        if let Entry::Record { value, .. } = entry {
            self.held.insert(key.clone(), value.clone());
        }
        self.reads.insert(key, entry.version());
    }

    /// The shards that it would be sent to. Reading a table that is kept everywhere adds none, unless
    /// there would be no other.
    pub fn shards(&self, charter: &Charter) -> Result<BTreeSet<ShardId>, Violation> {
        let (mut shards, mut fallback) = (BTreeSet::new(), None);
        for key in self.reads.keys().chain(self.writes.keys()) {
            let location = charter.locate(key)?;
            match location.table.everywhere {
                false => _ = shards.insert(location.shard),
                true if self.writes.contains_key(key) => shards.extend(charter.shards()),
                true => fallback = Some(location.shard),
            }
        }
        for scan in &self.scans {
            shards.insert(charter.locate_range(&scan.range)?.shard);
        }
        shards.extend(fallback.filter(|_| shards.is_empty()));
        Ok(shards)
    }

    /// Records that the tables' rules consult, and that it has yet to read. What they hold may lead
    /// the rules to others.
    pub fn unread(&self, charter: &Charter, author: MemberId, now: Timestamp) -> BTreeSet<Key> {
        self.rehearse(charter, author, now).unread.into_inner()
    }

    /// Applies the rules as each shard will. A broken rule is passed over, for the replicas to find.
    fn rehearse<'a>(
        &'a self,
        charter: &'a Charter,
        author: MemberId,
        ts: Timestamp,
    ) -> Rehearsal<'a> {
        let charter = charter.at(ts);
        let (consulted, unread, consequences) = Default::default();
        let mut rehearsal =
            Rehearsal { draft: self, charter, shard: ShardId(0), consulted, unread, consequences };
        let Some(author) = charter.in_good_standing(author) else { return rehearsal };
        let (writer, mut consequences) = (Writer { charter, author, ts }, BTreeMap::new());
        for (key, write) in &self.writes {
            let Some(location) = charter.locate(key).ok().filter(Location::has_rules) else {
                continue;
            };
            for shard in charter.shards().filter(|shard| location.is_in(*shard)) {
                rehearsal.shard = shard;
                let here = consequences.entry(shard).or_default();
                _ = writer.apply((key, write), &location, &rehearsal, here);
            }
        }
        Rehearsal { consequences, ..rehearsal }
    }

    /// Splits the draft by shard, and adds the quotes and the writes that the tables' rules call for.
    /// It is salted from the secret and random `entropy`.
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
        let rehearsal = self.rehearse(charter, author, ts);
        let shared = Shared { salt: salt(None), ..rehearsal.shared(charter)? };
        let mut contents = rehearsal.items(charter)?;
        let part = |shard: ShardId| {
            let is_here =
                |scan: &&Scan| charter.locate_range(&scan.range).is_ok_and(|it| it.shard == shard);
            let items = contents.remove(&shard).unwrap_or_default().into_values().collect();
            let scans = self.scans.iter().filter(is_here).cloned().collect();
            let contents =
                Contents { salt: salt(Some(shard)), items, scans, shared: shared.clone() };
            (shard, Arc::new(Part::new(contents)))
        };
        let parts: Vec<_> = self.shards(charter)?.into_iter().map(part).collect();
        let digests = parts.iter().map(|(shard, part)| (*shard, part.digest())).collect();
        let header = Header::new(charter.name_at(ts), author, ts, digests, shared.digest());
        Ok(Submission { header, parts })
    }
}

/// What an author learns by applying the rules to its own draft.
struct Rehearsal<'a> {
    draft: &'a Draft,
    charter: &'a Charter,
    /// The one whose rules are being applied.
    shard: ShardId,
    /// Each record that the rules of a shard looked at.
    consulted: RefCell<BTreeSet<(Key, ShardId)>>,
    unread: RefCell<BTreeSet<Key>>,
    consequences: BTreeMap<ShardId, Consequences>,
}

impl Records for Rehearsal<'_> {
    fn before(&self, key: &str) -> Result<Option<(Timestamp, Fields<'_>)>, Violation> {
        let key = &Key::from(key);
        let found =
            self.found(key).inspect_err(|_| _ = self.unread.borrow_mut().insert(key.clone()))?;
        self.consulted.borrow_mut().insert((key.clone(), self.shard));
        Ok(found)
    }

    fn after(&self, key: &str) -> Result<Option<Fields<'_>>, Violation> {
        let Ok(location) = self.charter.locate_text(key) else { return Ok(None) };
        let Some(write) = self.draft.writes.get(key) else {
            return Ok(self.before(key)?.map(|(_, fields)| fields));
        };
        if !location.is_in(self.shard) {
            self.consulted.borrow_mut().insert((key.into(), self.shard));
        }
        let Write::Put(value) = write else { return Ok(None) };
        location.fields_of(value).map(Some).ok_or(Violation::Fields)
    }
}

impl Rehearsal<'_> {
    fn found(&self, key: &Key) -> Result<Option<(Timestamp, Fields<'_>)>, Violation> {
        match (self.draft.reads.get(key), self.draft.held.get(key)) {
            (Some(Version::Absent), _) => Ok(None),
            (Some(Version::Written(stamp)), Some(value)) => {
                let fields = self.charter.locate(key)?.fields_of(value);
                Ok(Some((stamp.ts, fields.ok_or(Violation::Fields)?)))
            }
            _ => Err(Violation::Unquoted),
        }
    }

    fn shared(&self, charter: &Charter) -> Result<Shared, Violation> {
        let (mut shared, mut nets) = (Shared::default(), BTreeMap::<_, i64>::new());
        for (key, write) in &self.draft.writes {
            let location = charter.locate(key)?;
            if let (Write::Add(amount), Kind::ZeroSum) = (write, location.kind()) {
                let net = nets.entry((location.table_id, location.shard)).or_default();
                *net = net.saturating_add(*amount);
            }
            if location.table.everywhere {
                shared.copies.push((key.clone(), write.as_copy()));
            }
        }
        let nets = nets.into_iter().filter(|(_, amount)| *amount != 0);
        shared.nets = nets.map(|((table, shard), amount)| Net { table, shard, amount }).collect();

        for (shard, Consequences { transfers, .. }) in &self.consequences {
            for ((from, to), amount) in transfers.clone() {
                let amount = amount.try_into().map_err(|_| Violation::Amount)?;
                shared.transfers.push(Transfer { shard: *shard, from, to, amount });
            }
        }
        let consulted = self.consulted.borrow().clone();
        for (key, shard) in consulted {
            if !charter.locate(&key)?.is_in(shard) {
                let fields = self.after(key.as_str())?.map(|fields| fields.as_str().into());
                shared.quotes.push((key, fields));
            }
        }
        shared.quotes.dedup();
        Ok(shared)
    }

    fn items(
        &self,
        charter: &Charter,
    ) -> Result<BTreeMap<ShardId, BTreeMap<Key, Item>>, Violation> {
        let Draft { reads, writes, .. } = self.draft;
        let (consulted, mut contents) =
            (self.consulted.borrow(), BTreeMap::<_, BTreeMap<_, _>>::new());
        for key in reads.keys().chain(writes.keys().filter(|key| !reads.contains_key(*key))) {
            let location = charter.locate(key)?;
            let by = consulted.range((key.clone(), ShardId(0))..=(key.clone(), ShardId(u16::MAX)));
            let by: Vec<ShardId> = by.map(|(_, shard)| *shard).collect();
            let mut item = Item::new(key, reads.get(key).copied(), writes.get(key).cloned());
            if location.has_fields() && !by.is_empty() {
                item.quote =
                    self.found(key).ok().flatten().map(|(_, fields)| fields.as_str().into());
            }
            let shards = match (location.table.everywhere, &item.write) {
                (false, _) => vec![location.shard],
                (true, Some(_)) => charter.shards().collect(),
                (true, None) if by.is_empty() => {
                    self.draft.shards(charter)?.into_iter().take(1).collect()
                }
                (true, None) => by,
            };
            for shard in shards {
                contents.entry(shard).or_default().insert(key.clone(), item.clone());
            }
        }
        for (shard, consequences) in &self.consequences {
            for (key, write) in &consequences.writes {
                let item = contents.entry(*shard).or_default().entry(key.clone());
                item.or_insert_with(|| Item::new(key, None, None)).write = Some(write.clone());
            }
        }
        Ok(contents)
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
