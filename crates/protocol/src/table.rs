//! Tables: what their keys look like, where they live, who may use them, and on what conditions.

mod amending;
mod body;
mod credit;
mod declared;
mod expression;
mod fields;
mod idle;
mod index;
mod layout;
mod literals;
mod mistake;
mod parse;
mod segments;
mod steps;
mod terms;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub(crate) use self::body::Quote;
pub use self::credit::{Cover, CreditLine, CreditRound};
pub use self::declared::RuleId;
pub(crate) use self::declared::{Consequences, Writer};
pub(crate) use self::expression::Records;
pub use self::fields::{BadField, FieldType, Fields};
pub use self::index::{ColumnType, Index};
pub use self::layout::Layout;
pub use self::mistake::Mistake;
pub(crate) use self::segments::Segments;
pub use self::steps::Steps;
pub use self::terms::{TableTerms, TransferTerms};
use self::{declared::Declared, fields::Field, mistake::at};
use crate::{Charter, CharterError, LOADER, MemberTerms, ShardId, Terms, Violation, limits};

/// The table that every charter has, where members record their idempotency keys.
pub const IDEMPOTENCY_TABLE: &str = "request";

/// Begins every pseudonym, and in a pattern, each segment that must be one.
const PSEUDONYM_MARK: char = '~';

/// The mark, and 16 bytes in base64.
const SHORTEST_PSEUDONYM: usize = 23;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct TableId(pub u16);

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    Record,
    /// Records that are never changed or deleted.
    WriteOnce,
    /// Numbers that are only ever added to.
    Counter,
    /// Counters that anyone may credit and only writers may debit, where each transaction's
    /// amounts sum to 0.
    ZeroSum,
}

impl Kind {
    pub fn is_counter(self) -> bool {
        matches!(self, Kind::Counter | Kind::ZeroSum)
    }
}

/// A table with its segments' names resolved to their places in a key.
#[derive(Debug)]
pub(crate) struct Table {
    pub name: String,
    pub kind: Kind,
    /// Of the segments after the table's own name.
    names: Vec<String>,
    /// The places of the segments that must be pseudonyms.
    pseudonyms: Vec<usize>,
    pub region: Option<usize>,
    pub group: Vec<usize>,
    /// In an index, the places of the segments that make its record's group.
    pub records_group: Vec<usize>,
    pub everywhere: bool,
    pub origin: Origin,
    read: Vec<Grant>,
    look_up: Vec<Grant>,
    write: Vec<Grant>,
    create: Vec<Grant>,
    fields: Vec<Field>,
    declared: Declared,
    is_loading: bool,
}

/// A table that the charter does not list serves one that it does, and no grant lets anyone write
/// it. A transaction writes exactly what that table's rules derive, or is denied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    Listed,
    /// An index. The first segment of a row is the number of its record's ancestor.
    Index,
    /// What keeps a counter within its credit limit.
    Credit,
}

#[derive(Debug, Default)]
struct Grant {
    role: Option<String>,
    segment: Option<usize>,
}

impl Grant {
    fn includes(&self, other: &Grant) -> bool {
        (self.role.is_none() || self.role == other.role)
            && (self.segment.is_none() || self.segment == other.segment)
    }
}

fn is_granted(grants: &[Grant], segments: &Segments, member: &MemberTerms) -> bool {
    grants.iter().any(|grant| {
        grant.role.as_ref().is_none_or(|role| *role == member.role)
            && grant.segment.is_none_or(|place| segments.get(place) == member.name)
    })
}

fn braced(text: &str) -> Option<&str> {
    text.strip_prefix('{')?.strip_suffix('}')
}

/// The tables of a charter, each followed by those that serve it. No later charter changes which
/// those are, so all keep their numbers.
pub(crate) fn compile(charter: &Terms) -> Result<Vec<Table>, CharterError> {
    let Terms { tables: listed, members, loading, level, .. } = charter;
    let requests = TableTerms::idempotency().created_by(loading.then_some(LOADER).as_slice());
    let blame = |terms: &TableTerms, mistake| CharterError::Table(terms.pattern.clone(), mistake);
    let (mut tables, mut places) = (Vec::new(), Vec::new());
    for terms in [requests].iter().chain(listed) {
        places.push(tables.len());
        tables.extend(Table::with_servants(terms).map_err(|mistake| blame(terms, mistake))?);
    }
    if tables.len() > u16::MAX.into() {
        return Err(CharterError::Count("tables"));
    }
    let mut names: Vec<_> = tables.iter().map(|table| &table.name).collect();
    names.sort();
    if let Some(pair) = names.windows(2).find(|pair| pair[0] == pair[1]) {
        return Err(CharterError::RepeatedName(pair[0].clone()));
    }
    // Rules come second, since they may name any table.
    for (terms, place) in listed.iter().zip(places.into_iter().skip(1)) {
        let declared = Declared::compile(terms, &tables[place], &tables, members, *level);
        tables[place].declared = declared.map_err(|mistake| blame(terms, mistake))?;
        tables[place].is_loading = *loading;
    }
    Ok(tables)
}

impl Charter {
    /// The tables that its terms list, each as written and as compiled.
    fn listed_tables(&self) -> impl Iterator<Item = (&TableTerms, &Table)> {
        let tables = self.tables().iter().filter(|table| table.origin == Origin::Listed);
        self.terms().tables.iter().zip(tables.skip(1))
    }
}

impl Table {
    pub fn may_read(&self, segments: &Segments, member: &MemberTerms) -> bool {
        is_granted(&self.read, segments, member)
    }

    /// For each grant by which `member` may read keys that begin with these whole segments: the later segment
    /// that must name it, if any.
    pub(crate) fn reads_under(
        &self,
        prefix: &str,
        member: &MemberTerms,
    ) -> impl Iterator<Item = Option<usize>> {
        let has_role = |it: &&Grant| it.role.as_ref().is_none_or(|role| *role == member.role);
        self.read.iter().filter(has_role).filter_map(|grant| {
            match grant.segment.and_then(|place| prefix.split('/').nth(place)) {
                Some(name) => (name == member.name).then_some(None),
                None => Some(grant.segment),
            }
        })
    }

    /// The places among the grants to write of those whose holders may not read what they write.
    fn blind_writers(&self) -> impl Iterator<Item = usize> {
        let may_see = |it: &Grant| self.read.iter().chain(&self.look_up).any(|by| by.includes(it));
        (0..self.write.len()).filter(move |place| !may_see(&self.write[*place]))
    }

    /// Refuses a real name where the pattern asks for a pseudonym. Clients place every key before they send
    /// it, so such a name never leaves its member. A segment beyond the end of a prefix is empty.
    #[inline]
    pub fn require_pseudonyms<'a>(
        &self,
        segment: impl Fn(usize) -> &'a str,
    ) -> Result<(), Violation> {
        let is_hidden = |it: &str| it.starts_with(PSEUDONYM_MARK) && it.len() >= SHORTEST_PSEUDONYM;
        let mut names = self.pseudonyms.iter().map(|place| segment(*place));
        names.all(|it| it.is_empty() || is_hidden(it)).then_some(()).ok_or(Violation::RealName)
    }

    /// In a whole key, counting the name.
    pub fn segments(&self) -> usize {
        self.names.len() + 1
    }

    fn with_servants(terms: &TableTerms) -> Result<Vec<Table>, Mistake> {
        let mut tables = vec![Table::new(terms, Origin::Listed)?];
        for (name, order) in &terms.indexes {
            let rows = index::table_terms(terms, &tables[0], name, order);
            let table = rows.and_then(|rows| Table::new(&rows, Origin::Index).map_err(|it| it.why));
            let rows = table.map_err(at(&["indexes", name]))?;
            tables.push(Table { records_group: index::records_group(&rows, &tables[0]), ..rows });
        }
        for servant in credit::table_terms(terms) {
            tables.push(Table::new(&servant, Origin::Credit)?);
        }
        Ok(tables)
    }

    fn new(terms: &TableTerms, origin: Origin) -> Result<Table, Mistake> {
        let (region, group, read, look_up, write, create, fields, declared) = Default::default();
        let mut table = Table {
            name: terms.name().to_owned(),
            kind: terms.kind,
            names: segment_names(terms).map_err(at(&["pattern"]))?,
            pseudonyms: pseudonym_places(terms),
            region,
            group,
            records_group: Vec::new(),
            everywhere: terms.everywhere,
            origin,
            read,
            look_up,
            write,
            create,
            fields,
            declared,
            is_loading: false,
        };
        let region = terms.region.as_ref().map(|name| table.place(name));
        table.region = region.transpose().map_err(at(&["region"]))?;
        let group: Result<_, _> = terms.group.iter().map(|name| table.place(name)).collect();
        table.group = group.map_err(at(&["group"]))?;
        if table.group.is_empty() {
            return Err(at(&["group"])("its group names no segment"));
        }
        if terms.everywhere && (terms.region.is_some() || terms.kind.is_counter()) {
            return Err(at(&["everywhere"])("only records with no region can be kept everywhere"));
        }
        table.read = table.grants(&terms.read).map_err(at(&["read"]))?;
        table.look_up = table.grants(&terms.look_up).map_err(at(&["look_up"]))?;
        table.write = table.grants(&terms.write).map_err(at(&["write"]))?;
        table.create = table.grants(&terms.create).map_err(at(&["create"]))?;
        for (name, of) in &terms.fields {
            let field = table.require_new_name(name).and_then(|()| Field::parse(name, of));
            table.fields.push(field.map_err(at(&["fields", name]))?);
        }
        Ok(table)
    }

    fn place(&self, wanted: &str) -> Result<usize, String> {
        let mut places = (1..).zip(&self.names).filter(|(_, name)| *name == wanted);
        match (places.next(), places.next()) {
            (Some((place, _)), None) => Ok(place),
            _ => Err(format!("it must have exactly one segment {{{wanted}}}")),
        }
    }

    fn field(&self, name: &str) -> Option<&Field> {
        self.fields.iter().find(|field| field.name == name)
    }

    /// Checks the name of a field, or of a record that is consulted.
    fn require_new_name(&self, name: &str) -> Result<(), String> {
        let is_plain = name.starts_with(|first: char| first.is_ascii_alphabetic())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
        if !is_plain || parse::RESERVED.contains(&name) || self.names.iter().any(|it| it == name) {
            return Err(format!("`{name}` is not a plain name, or is a segment's or a keyword"));
        }
        Ok(())
    }

    fn grants(&self, texts: &[String]) -> Result<Vec<Grant>, String> {
        let grant = |text: &String| {
            let mut grant = Grant::default();
            for word in text.split(' ').filter(|_| text != "anyone") {
                match (braced(word), &grant) {
                    (Some(name), Grant { segment: None, .. }) => {
                        grant.segment = Some(self.place(name)?);
                    }
                    (None, Grant { role: None, segment: None }) => grant.role = Some(word.into()),
                    _ => return Err(format!("\"{text}\" is not a grant")),
                }
            }
            Ok(grant)
        };
        texts.iter().map(grant).collect()
    }
}

fn segment_names(terms: &TableTerms) -> Result<Vec<String>, &'static str> {
    let (name, rest) = terms.pattern.split_once('/').ok_or("it has no segments")?;
    let unmarked = rest.split('/').map(|it| it.strip_prefix(PSEUDONYM_MARK).unwrap_or(it));
    let names: Option<Vec<_>> = unmarked.map(|it| braced(it).map(String::from)).collect();
    let names = names.ok_or("each segment must be a name in braces")?;
    if !crate::charter::is_name(name) || names.len() >= limits::KEY_SEGMENTS {
        return Err("its name is not a plain word, or it has too many segments");
    }
    Ok(names)
}

fn pseudonym_places(terms: &TableTerms) -> Vec<usize> {
    let segments = terms.pattern.split('/').enumerate();
    segments.filter_map(|(place, it)| it.starts_with(PSEUDONYM_MARK).then_some(place)).collect()
}

/// Where a key, or a range's prefix, lives, and what its table allows there.
#[derive(Clone, Copy, Debug)]
pub struct Location<'a> {
    /// If its table is kept everywhere, the shard that is asked for it.
    pub shard: ShardId,
    /// Where it was before any split.
    pub(crate) ancestor: ShardId,
    pub table_id: TableId,
    pub(crate) table: &'a Table,
    /// Empty beyond the end of a prefix, where they name no member.
    pub(crate) segments: Segments<'a>,
}

impl Location<'_> {
    pub fn kind(&self) -> Kind {
        self.table.kind
    }

    pub fn is_in(&self, shard: ShardId) -> bool {
        self.shard == shard || self.table.everywhere
    }

    /// Whether it is placed by the same region and the same group as a key of `table` is.
    pub(crate) fn is_in_group(&self, table: &Table, segments: &Segments) -> bool {
        let (ours, theirs) = (|it: &usize| self.segments.get(*it), |it: &usize| segments.get(*it));
        self.table.origin != Origin::Index
            && self.table.region.as_ref().map(ours) == table.region.as_ref().map(theirs)
            && self.table.group.iter().map(ours).eq(table.group.iter().map(theirs))
    }

    /// Whether it is a row of an index or the like, which follows from the writes to another table.
    pub fn is_derived(&self) -> bool {
        self.table.origin != Origin::Listed
    }

    /// Whether `member` may read it in any way: by its key, in a scan or from a feed.
    pub fn may_read(&self, member: &MemberTerms) -> bool {
        self.table.may_read(&self.segments, member)
    }

    /// Whether `member` may read it by its key.
    pub fn may_look_up(&self, member: &MemberTerms) -> bool {
        self.may_read(member) || self.grants(&self.table.look_up, member)
    }

    pub fn may_write(&self, member: &MemberTerms) -> bool {
        self.grants(&self.table.write, member)
    }

    pub fn may_create(&self, member: &MemberTerms) -> bool {
        self.may_write(member) || self.grants(&self.table.create, member)
    }

    fn grants(&self, grants: &[Grant], member: &MemberTerms) -> bool {
        is_granted(grants, &self.segments, member)
    }
}
