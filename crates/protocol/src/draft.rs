//! Turning what a transaction read and wrote into its header and parts.

mod culprit;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

pub use self::culprit::Culprit;
use crate::limits::PART_STEPS;
use crate::table::{Consequences, Quote, Records, Writer};
use crate::{
    Charter, Contents, Digest, Entry, Fields, Hasher, Header, Item, Key, Kind, Location, MemberId,
    Net, Part, Salt, Scan, ShardId, Shared, Steps, Timestamp, Transfer, Value, Version, Violation,
    Write,
};

/// A transaction that is still being put together.
#[derive(Clone, Debug, Default)]
pub struct Draft {
    pub reads: BTreeMap<Key, Version>,
    /// What the records that it read held, so that it can quote those that rules consult.
    pub held: BTreeMap<Key, Value>,
    pub writes: BTreeMap<Key, Write>,
    pub scans: Vec<Scan>,
    /// For each index that it has listed, across how many shards. Its author must see that there are no others.
    pub listed_across: BTreeSet<usize>,
    /// See [`Contents::is_itemised`].
    pub is_itemised: bool,
}

/// A transaction as only its author has it: the header with every part.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Submission<P = Arc<Part>> {
    pub header: Header,
    /// In the order of the header's shards.
    pub parts: Vec<(ShardId, P)>,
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
        self.shards_of(&self.uses(charter, charter)?, charter)
    }

    fn shards_of(&self, uses: &[Use], charter: &Charter) -> Result<BTreeSet<ShardId>, Violation> {
        let (mut shards, mut fallback) = (BTreeSet::new(), None);
        for Use { location, write, .. } in uses {
            match location.table.everywhere {
                false => _ = shards.insert(location.shard),
                true if write.is_some() => shards.extend(charter.shards()),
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
        self.rehearse(charter, author, now).map(|it| it.unread.into_inner()).unwrap_or_default()
    }

    /// Each of its keys in order, located once. A table that only the `newest` charter has is for the
    /// replicas to deny.
    fn uses<'a>(
        &'a self,
        governing: &'a Charter,
        newest: &'a Charter,
    ) -> Result<Vec<Use<'a>>, Violation> {
        let (mut reads, mut writes) = (self.reads.iter().peekable(), self.writes.iter().peekable());
        let mut uses = Vec::<Use>::with_capacity(reads.len() + writes.len());
        while let Some(key) =
            reads.peek().map(|it| it.0).into_iter().chain(writes.peek().map(|it| it.0)).min()
        {
            let near = governing.locate_near(key.as_str(), uses.last().map(|it| &it.location));
            uses.push(Use {
                key,
                location: near.or_else(|_| newest.locate(key))?,
                read: reads.next_if(|it| it.0 == key).map(|it| it.1),
                write: writes.next_if(|it| it.0 == key).map(|it| it.1),
                consulted_by: RefCell::default(),
                is_pinned: Cell::new(false),
            });
        }
        Ok(uses)
    }

    /// Applies the rules as each shard will. A broken rule is passed over, for the replicas to find.
    fn rehearse<'a>(
        &'a self,
        newest: &'a Charter,
        author: MemberId,
        ts: Timestamp,
    ) -> Result<Rehearsal<'a>, Violation> {
        let charter = newest.at(ts);
        let (uses, (unread, consequences)) = (self.uses(charter, newest)?, Default::default());
        let mut rehearsal =
            Rehearsal { draft: self, charter, uses, unread, consequences, is_clean: false };
        let Some(author) = charter.in_good_standing(author) else { return Ok(rehearsal) };
        let steps = &Steps::up_to(usize::MAX);
        let writer = Writer { charter, author, ts, steps };
        let (mut consequences, mut is_clean) = (ByShard::with_capacity(2), true);
        for Use { key, location, write, .. } in &rehearsal.uses {
            let Some(write) = write.filter(|_| location.has_rules()) else { continue };
            for shard in charter.shards().filter(|shard| location.is_in(*shard)) {
                let place =
                    consequences.binary_search_by_key(&shard, |it| it.0).unwrap_or_else(|place| {
                        consequences.insert(place, (shard, Consequences::default()));
                        place
                    });
                let here = &mut consequences[place].1;
                is_clean &=
                    writer.apply((key, write), location, &(&rehearsal, shard), here).is_ok();
            }
        }
        rehearsal.is_clean = is_clean && steps.taken() <= PART_STEPS;
        rehearsal.consequences = consequences;
        Ok(rehearsal)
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
        self.assemble(charter, author, ts, entropy).map(|built| built.submission)
    }

    /// [`build`](Self::build), for an author that will [check](Built::check) what it has built.
    pub fn assemble<'a>(
        &self,
        charter: &'a Charter,
        author: MemberId,
        ts: Timestamp,
        entropy: [u8; 32],
    ) -> Result<Built<'a>, Violation> {
        if self.is_empty() {
            return Err(Violation::Malformed);
        }
        let salt = |shard: Option<ShardId>| -> Salt {
            Hasher::new("salt").with(&(entropy, shard)).finish().0.as_chunks().0[0]
        };
        let charter = charter.placing_at(ts);
        let rehearsal = self.rehearse(charter, author, ts)?;
        let shared = Shared { salt: salt(None), ..rehearsal.shared()? };
        let shards = self.shards_of(&rehearsal.uses, charter)?;
        let part = |&shard: &ShardId| {
            let is_here =
                |scan: &&Scan| charter.locate_range(&scan.range).is_ok_and(|it| it.shard == shard);
            let items = rehearsal.items(shard, shards.first() == Some(&shard));
            let scans =
                self.scans.iter().filter(is_here).map(|it| it.stored(charter, shard)).collect();
            let (salt, is_itemised) = (salt(Some(shard)), self.is_itemised);
            let contents = Contents { salt, is_itemised, items, scans, shared: shared.clone() };
            (shard, Arc::new(Part::new(contents)))
        };
        let parts: Vec<_> = shards.iter().map(part).collect();
        let digests = parts.iter().map(|(shard, part)| (*shard, part.digest())).collect();
        let header =
            Header::new(charter.name_at(ts), author, ts, digests, parts[0].1.shared_digest());
        let rehearsed = if rehearsal.is_clean { rehearsal.consequences } else { Vec::new() };
        Ok(Built { submission: Submission { header, parts }, charter, rehearsed })
    }
}

/// A submission, and what its author learnt of the tables' rules in building it.
pub struct Built<'a> {
    submission: Submission,
    charter: &'a Charter,
    rehearsed: ByShard,
}

impl Built<'_> {
    /// [`Submission::check`], which does not apply again the rules that have just held.
    pub fn check(&self) -> Result<(), Violation> {
        let Submission { header, parts } = &self.submission;
        parts.iter().try_for_each(|(shard, part)| {
            let (steps, rehearsed) = (Steps::up_to(PART_STEPS), of_shard(&self.rehearsed, *shard));
            part.check_given(self.charter, header, *shard, &steps, rehearsed)
        })
    }

    pub fn into_submission(self) -> Submission {
        self.submission
    }
}

/// In the order of the shards.
type ByShard = Vec<(ShardId, Consequences)>;

fn of_shard(all: &ByShard, shard: ShardId) -> Option<&Consequences> {
    all.binary_search_by_key(&shard, |it| it.0).ok().map(|place| &all[place].1)
}

/// All that a draft does with one key.
struct Use<'a> {
    key: &'a Key,
    location: Location<'a>,
    read: Option<&'a Version>,
    write: Option<&'a Write>,
    /// The shards whose rules rely on a quote of it.
    consulted_by: RefCell<SmallVec<[ShardId; 4]>>,
    /// Whether a rule has compared its body with the one that was read.
    is_pinned: Cell<bool>,
}

impl Use<'_> {
    fn note_consulted(&self, shard: ShardId) {
        let mut shards = self.consulted_by.borrow_mut();
        if !shards.contains(&shard) {
            shards.push(shard);
        }
    }
}

/// What an author learns by applying the rules to its own draft.
struct Rehearsal<'a> {
    draft: &'a Draft,
    charter: &'a Charter,
    uses: Vec<Use<'a>>,
    unread: RefCell<BTreeSet<Key>>,
    consequences: ByShard,
    /// Whether every rule held, and all together within the steps that one part may take.
    is_clean: bool,
}

/// The records as the rules of one shard see them.
impl Records for (&Rehearsal<'_>, ShardId) {
    fn before(&self, key: &str) -> Result<Option<(Timestamp, Fields<'_>)>, Violation> {
        let (rehearsal, shard) = *self;
        let used = rehearsal.use_of(key).ok_or(Violation::Unquoted);
        let found = used.and_then(|it| rehearsal.found(it).inspect(|_| it.note_consulted(shard)));
        found.inspect_err(|_| _ = rehearsal.unread.borrow_mut().insert(key.into()))
    }

    fn after(&self, key: &str) -> Result<Option<Fields<'_>>, Violation> {
        let (rehearsal, shard) = *self;
        match rehearsal.use_of(key) {
            Some(used) if used.write.is_some() => {
                if !used.location.is_in(shard) {
                    used.note_consulted(shard);
                }
                rehearsal.left(used)
            }
            // No record can have such a key.
            None if rehearsal.charter.locate_text(key).is_err() => Ok(None),
            _ => Ok(self.before(key)?.map(|(_, fields)| fields)),
        }
    }

    fn had_digest(&self, key: &str, digest: Digest) -> Result<bool, Violation> {
        let used = self.0.use_of(key).ok_or(Violation::Unquoted)?;
        used.is_pinned.set(true);
        Ok(self.0.draft.held.get(used.key).ok_or(Violation::Unquoted)?.digest() == digest)
    }
}

impl<'a> Rehearsal<'a> {
    fn use_of(&self, key: &str) -> Option<&Use<'a>> {
        self.uses.binary_search_by(|it| it.key.as_str().cmp(key)).ok().map(|it| &self.uses[it])
    }

    /// A record as the draft read it, with the time at which it was written.
    fn found(&self, used: &Use) -> Result<Option<(Timestamp, Fields<'a>)>, Violation> {
        match (used.read, self.draft.held.get(used.key)) {
            (Some(Version::Absent), _) => Ok(None),
            (Some(Version::Written(stamp)), Some(value)) => {
                let line = if used.location.has_fields() { Fields::quote(value).0 } else { "" };
                Ok(Some((stamp.ts, used.location.fields_of_line(line, stamp.ts, self.charter))))
            }
            _ => Err(Violation::Unquoted),
        }
    }

    /// A record as the draft leaves it.
    fn left(&self, used: &Use<'a>) -> Result<Option<Fields<'a>>, Violation> {
        match used.write {
            Some(Write::Put(value)) => {
                used.location.fields_of(value).map(Some).ok_or(Violation::Fields)
            }
            Some(_) => Ok(None),
            None => Ok(self.found(used)?.map(|(_, fields)| fields)),
        }
    }

    fn shared(&self) -> Result<Shared, Violation> {
        let (mut shared, mut nets) = (Shared::default(), BTreeMap::<_, i64>::new());
        for used @ Use { key, location, write, .. } in &self.uses {
            if let (Some(Write::Add(amount)), Kind::ZeroSum) = (write, location.kind()) {
                let net = nets.entry((location.table_id, location.shard)).or_default();
                *net = net.saturating_add(*amount);
            }
            if let Some(write) = write.filter(|_| location.table.everywhere) {
                shared.copies.push((Key::clone(key), write.as_copy()));
            }
            if used.consulted_by.borrow().iter().any(|shard| !location.is_in(*shard)) {
                shared
                    .quotes
                    .push((Key::clone(key), self.left(used)?.map(|it| it.as_str().into())));
            }
        }
        let nets = nets.into_iter().filter(|(_, amount)| *amount != 0);
        shared.nets = nets.map(|((table, shard), amount)| Net { table, shard, amount }).collect();

        for (shard, Consequences { transfers, .. }) in &self.consequences {
            for ((from, to), amount) in transfers {
                let amount = (*amount).try_into().map_err(|_| Violation::Amount)?;
                let (from, to) = (from.clone(), to.clone());
                shared.transfers.push(Transfer { shard: *shard, from, to, amount });
            }
        }
        Ok(shared)
    }

    /// A record that is kept everywhere, and is only read, is checked by the shards that consult it, or
    /// else by the one that `is_first`.
    fn items(&self, shard: ShardId, is_first: bool) -> Vec<Item> {
        let is_here = |used: &&Use| match (used.write, &used.consulted_by.borrow()[..]) {
            _ if !used.location.table.everywhere => used.location.shard == shard,
            (Some(_), _) => true,
            (None, []) => is_first,
            (None, by) => by.contains(&shard),
        };
        let item = |used: &Use| {
            let is_pinned = used.is_pinned.get();
            let is_quoted =
                is_pinned || used.location.has_fields() && !used.consulted_by.borrow().is_empty();
            let found = is_quoted.then(|| self.found(used).ok()?).flatten();
            let quote = found.map(|_| Quote::write(&self.draft.held[used.key], is_pinned));
            Item { quote, ..Item::new(used.key, used.read.copied(), used.write.cloned()) }
        };
        let derived = of_shard(&self.consequences, shard).map_or(&[][..], |it| &it.writes);
        let mut items =
            Vec::with_capacity(self.uses.iter().filter(is_here).count() + derived.len());
        items.extend(self.uses.iter().filter(is_here).map(item));

        let listed = items.len();
        for (key, write) in derived {
            match items[..listed].binary_search_by(|item| item.key.cmp(key)) {
                Ok(place) => items[place].write = Some(write.clone()),
                Err(_) => items.push(Item::new(key, None, Some(write.clone()))),
            }
        }
        items.sort_unstable_by(|a, b| a.key.cmp(&b.key));
        items
    }
}

impl Submission {
    /// Fails if a part might not fit in a frame, or would not be decoded. No replica would then get
    /// the chance to deny it.
    pub fn check_sendable(&self) -> Result<(), Violation> {
        let most_bytes = crate::limits::PART_BYTES.midpoint(crate::limits::FRAME_BYTES);
        let fits =
            self.parts.iter().all(|(_, it)| it.has_short_lists() && it.bytes() <= most_bytes);
        fits.then_some(()).ok_or(Violation::TooLarge)
    }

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
