//! Tables: what their keys look like, where they live, and who may use them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{MemberTerms, ShardId, limits};

/// The table that every charter has, where members record their idempotency keys.
pub const IDEMPOTENCY_TABLE: &str = "request";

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

/// A table as the charter states it.
///
/// A grant is `anyone`, a role (`insurer`), the member that a segment names (`{payer}`), or that
/// member provided it has a role (`insurer {payer}`).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TableTerms {
    /// The name, then named segments: `claim/{region}/{patient}/{id}`.
    pub pattern: String,
    pub kind: Kind,
    /// The segment that names the region. Without one, the table is spread over all shards.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    /// The segments that pick the shard. Keys of any tables that agree on them sit together.
    pub group: Vec<String>,
    pub read: Vec<String>,
    pub write: Vec<String>,
    /// Who else may write a record that does not exist yet.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub create: Vec<String>,
    /// How a record must begin when one of those creates it, so that they cannot choose its state.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub create_prefix: String,
}

fn strings(texts: &[&str]) -> Vec<String> {
    texts.iter().map(|text| text.to_string()).collect()
}

impl TableTerms {
    /// A table spread over all shards by the `group` segments, that no one may use yet.
    pub fn new(pattern: &str, kind: Kind, group: &[&str]) -> TableTerms {
        let (region, read, write, create, create_prefix) = Default::default();
        let (pattern, group) = (pattern.to_owned(), strings(group));
        TableTerms { pattern, kind, region, group, read, write, create, create_prefix }
    }

    pub fn in_region(self, segment: &str) -> TableTerms {
        TableTerms { region: Some(segment.to_owned()), ..self }
    }

    pub fn read_by(self, grants: &[&str]) -> TableTerms {
        TableTerms { read: strings(grants), ..self }
    }

    pub fn written_by(self, grants: &[&str]) -> TableTerms {
        TableTerms { write: strings(grants), ..self }
    }

    pub fn created_by(self, grants: &[&str]) -> TableTerms {
        TableTerms { create: strings(grants), ..self }
    }

    pub fn created_as(self, prefix: &str) -> TableTerms {
        TableTerms { create_prefix: prefix.to_owned(), ..self }
    }

    /// The table without its grants: what no later charter may change.
    pub(crate) fn layout(&self) -> TableTerms {
        self.clone().read_by(&[]).written_by(&[]).created_by(&[]).created_as("")
    }

    pub(crate) fn idempotency() -> TableTerms {
        let pattern = format!("{IDEMPOTENCY_TABLE}/{{member}}/{{key}}");
        TableTerms::new(&pattern, Kind::WriteOnce, &["member", "key"])
            .read_by(&["{member}"])
            .written_by(&["{member}"])
    }
}

/// A table with its segments' names resolved to their places in a key.
#[derive(Debug)]
pub(crate) struct Table {
    pub name: String,
    pub kind: Kind,
    /// In a whole key, counting the name.
    pub segments: usize,
    pub region: Option<usize>,
    pub group: Vec<usize>,
    read: Vec<Grant>,
    write: Vec<Grant>,
    create: Vec<Grant>,
    create_prefix: String,
}

#[derive(Debug, Default)]
struct Grant {
    role: Option<String>,
    segment: Option<usize>,
}

/// A key's segments, the table's name first. Beyond the end of a prefix they are empty.
pub(crate) type Segments<'a> = [&'a str; limits::KEY_SEGMENTS];

fn is_granted(grants: &[Grant], segments: &Segments, member: &MemberTerms) -> bool {
    grants.iter().any(|grant| {
        grant.role.as_ref().is_none_or(|role| *role == member.role)
            && grant.segment.is_none_or(|place| segments[place] == member.name)
    })
}

fn braced(text: &str) -> Option<&str> {
    text.strip_prefix('{')?.strip_suffix('}')
}

impl Table {
    pub fn may_read(&self, segments: &Segments, member: &MemberTerms) -> bool {
        is_granted(&self.read, segments, member)
    }

    pub fn compile(terms: &TableTerms) -> Result<Table, String> {
        let (name, rest) = terms.pattern.split_once('/').ok_or("it has no segments")?;
        let names: Option<Vec<&str>> = rest.split('/').map(braced).collect();
        let names = names.ok_or("each segment must be a name in braces")?;
        if !crate::charter::is_name(name) || names.len() >= limits::KEY_SEGMENTS {
            return Err("its name is not a plain word, or it has too many segments".into());
        }
        if terms.group.is_empty() {
            return Err("its group names no segment".into());
        }
        let place = |wanted: &str| match names.iter().filter(|name| **name == wanted).count() {
            1 => Ok(1 + names.iter().take_while(|name| **name != wanted).count()),
            _ => Err(format!("it must have exactly one segment {{{wanted}}}")),
        };
        let grant = |text: &String| -> Result<Grant, String> {
            let mut grant = Grant::default();
            for word in text.split(' ').filter(|_| text != "anyone") {
                match (braced(word), &grant) {
                    (Some(name), Grant { segment: None, .. }) => grant.segment = Some(place(name)?),
                    (None, Grant { role: None, segment: None }) => grant.role = Some(word.into()),
                    _ => return Err(format!("\"{text}\" is not a grant")),
                }
            }
            Ok(grant)
        };
        Ok(Table {
            name: name.to_owned(),
            kind: terms.kind,
            segments: names.len() + 1,
            region: terms.region.as_deref().map(place).transpose()?,
            group: terms.group.iter().map(|name| place(name)).collect::<Result<_, _>>()?,
            read: terms.read.iter().map(grant).collect::<Result<_, _>>()?,
            write: terms.write.iter().map(grant).collect::<Result<_, _>>()?,
            create: terms.create.iter().map(grant).collect::<Result<_, _>>()?,
            create_prefix: terms.create_prefix.clone(),
        })
    }
}

/// Where a key, or a range's prefix, lives, and what its table allows there.
#[derive(Debug)]
pub struct Location<'a> {
    pub shard: ShardId,
    pub table_id: TableId,
    pub(crate) table: &'a Table,
    /// Empty beyond the end of a prefix, where they name no member.
    pub(crate) segments: Segments<'a>,
}

impl Location<'_> {
    pub fn kind(&self) -> Kind {
        self.table.kind
    }

    pub fn may_read(&self, member: &MemberTerms) -> bool {
        self.table.may_read(&self.segments, member)
    }

    pub fn may_write(&self, member: &MemberTerms) -> bool {
        self.grants(&self.table.write, member)
    }

    pub fn may_create(&self, member: &MemberTerms, value: &[u8]) -> bool {
        let as_required = value.starts_with(self.table.create_prefix.as_bytes());
        self.may_write(member) || (as_required && self.grants(&self.table.create, member))
    }

    fn grants(&self, grants: &[Grant], member: &MemberTerms) -> bool {
        is_granted(grants, &self.segments, member)
    }
}
