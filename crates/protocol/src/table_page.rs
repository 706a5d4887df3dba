//! Reading a whole table, from level 3: what one shard held at one seal, as far as one member may know.
//!
//! **Invariant: a page is a function of its query, its seal and the records that its asker could read at that seal.**
//! No other record decides what it holds or where it ends. So honest replicas cut it alike, the pages of one seal miss
//! and repeat nothing, and no page or place tells anything of another member's keys.

use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::limits::TABLE_ROWS;
use crate::{
    Charter, Digest, Entry, Epoch, Hasher, Key, MemberId, MemberTerms, Readable, Scope, ShardId,
    Timestamp, Violation,
};

/// Asks for the first `limit` records and counters after a key, in the snapshot that its [`Query`](crate::Query) names.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TableQuery {
    pub shard: ShardId,
    /// See [`Charter::scope`].
    pub prefix: Key,
    pub after: Option<Key>,
    /// With 0 it reads nothing, and asks the replica to hold the snapshot.
    pub limit: u32,
}

impl TableQuery {
    /// How long a replica holds a snapshot after it was last asked to.
    pub const HELD_FOR: Duration = Duration::from_mins(15);

    /// It holds none that is older than this.
    pub const OLDEST_HELD: Duration = Duration::from_hours(4);

    pub fn is_hold(&self) -> bool {
        self.limit == 0
    }
}

/// A record or a counter. It is never [absent](Entry::Absent).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TableRow {
    pub key: Key,
    pub entry: Entry,
}

/// With `more`, the rows cover the table only as far as the last of them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TablePage {
    #[borsh(deserialize_with = "at_most::<TABLE_ROWS, _>")]
    pub rows: Vec<TableRow>,
    pub more: bool,
}

impl TablePage {
    /// It says nothing, and so is true of any query.
    pub const NOTHING_YET: TablePage = TablePage { rows: Vec::new(), more: true };

    pub fn digest(&self) -> Digest {
        let mut hasher = Hasher::new("table page");
        hasher.add(&self.more);
        for TableRow { key, entry } in &self.rows {
            match entry {
                Entry::Record { stamp, value } => hasher.add(&(key, true, stamp, value.digest())),
                _ => hasher.add(&(key, false, entry)),
            }
        }
        hasher.finish()
    }
}

/// The keys under a prefix that one member could read at one seal.
pub struct Sight<'a> {
    scope: Scope<'a>,
    member: &'a MemberTerms,
    readable: Readable,
}

impl Charter {
    /// It goes by the grants of the seal, so that no amendment makes two pages differ in what they leave out.
    pub fn sight<'a>(
        &'a self,
        member: MemberId,
        prefix: &'a str,
        seal: Epoch,
    ) -> Result<Sight<'a>, Violation> {
        self.at(self.end_of(seal.max(Epoch(1)) - 1)).present_sight(member, prefix)
    }

    fn present_sight<'a>(
        &'a self,
        member: MemberId,
        prefix: &'a str,
    ) -> Result<Sight<'a>, Violation> {
        let member = self.in_good_standing(member).ok_or(Violation::NotAMember)?;
        let scope = self.scope(prefix)?;
        let readable = scope.readable_by(member);
        match readable.is_empty() {
            true => Err(Violation::MayNotRead),
            false => Ok(Sight { scope, member, readable }),
        }
    }

    /// Fails unless `member` may `now` read all that it could at the `seal`, and that is something.
    pub fn require_sight(
        &self,
        member: MemberId,
        prefix: &str,
        seal: Epoch,
        now: Timestamp,
    ) -> Result<(), Violation> {
        let (then, now) =
            (self.sight(member, prefix, seal)?, self.at(now).present_sight(member, prefix)?);
        now.readable.includes(&then.readable).then_some(()).ok_or(Violation::MayNotRead)
    }
}

impl Sight<'_> {
    pub fn shows(&self, key: &str) -> bool {
        self.scope.shows(key, self.member)
    }

    /// The keys that it shows, if they make a range in which no other key can lie.
    pub fn own_range(&self) -> Option<Range<String>> {
        let (prefix, Readable(places)) = (self.scope.prefix, &self.readable);
        if places.contains(&None) {
            return Some(self.range_under(prefix));
        }
        let is_named_next = places.iter().all(|place| *place == Some(prefix.split('/').count()));
        is_named_next.then(|| self.range_under(&format!("{prefix}/{}", self.member.name)))
    }

    /// All keys of its table, whatever its prefix.
    pub fn table_range(&self) -> Range<String> {
        self.range_under(self.scope.prefix.split('/').next().unwrap_or_default())
    }

    /// The keys that begin with these whole segments.
    fn range_under(&self, segments: &str) -> Range<String> {
        const AFTER_SLASH: char = (b'/' + 1) as char;
        match segments.split('/').count() == self.scope.table.segments() {
            true => segments.into()..format!("{segments}\0"),
            false => format!("{segments}/")..format!("{segments}{AFTER_SLASH}"),
        }
    }
}
