//! A table as it is written down. `docs/build/rules.md` explains each clause with examples.

use std::collections::BTreeMap;
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{IDEMPOTENCY_TABLE, Kind};
use crate::CharterError;
use crate::encoding::{at_most, count_up_to, map_of_at_most};
use crate::lists::CHARTER_ENTRIES;

/// A table as the charter states it.
///
/// A grant is `anyone`, a role (`insurer`), the member that a segment names (`{payer}`), or that
/// member provided it has a role (`insurer {payer}`).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TableTerms {
    /// The name, then named segments: `claim/{region}/{patient}/{id}`. One that is written
    /// `~{patient}` must be a pseudonym.
    pub pattern: String,
    pub kind: Kind,
    /// The segment that names the region. Without one, the table is spread over all shards.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    /// The segments that pick the shard. Keys of any tables that agree on them sit together.
    #[borsh(deserialize_with = "at_most::<CHARTER_ENTRIES, _>")]
    pub group: Vec<String>,
    /// Whether every shard keeps a copy of each record.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub everywhere: bool,
    #[borsh(deserialize_with = "at_most::<CHARTER_ENTRIES, _>")]
    pub read: Vec<String>,
    /// Who else may read a key that they know, without scans or feeds.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[borsh(deserialize_with = "at_most::<CHARTER_ENTRIES, _>")]
    pub look_up: Vec<String>,
    #[borsh(deserialize_with = "at_most::<CHARTER_ENTRIES, _>")]
    pub write: Vec<String>,
    /// Who else may write a record that does not exist yet.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[borsh(deserialize_with = "at_most::<CHARTER_ENTRIES, _>")]
    pub create: Vec<String>,
    /// The condition on which a record may be deleted. A table that has rules, changes or a
    /// transfer allows it on no other.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delete: Option<String>,
    /// The type of each of the [`Fields`](crate::Fields) that every record begins with.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[borsh(deserialize_with = "map_of_at_most::<CHARTER_ENTRIES, _>")]
    pub fields: BTreeMap<String, String>,
    /// Other records that rules may see, each by a name and its key.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[borsh(deserialize_with = "map_of_at_most::<CHARTER_ENTRIES, _>")]
    pub consults: BTreeMap<String, String>,
    /// For a field, all the ways in which a write may change it: `open -> shut`, or `-> open` to begin.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[borsh(deserialize_with = "decode_changes")]
    pub changes: BTreeMap<String, Vec<String>>,
    /// The conditions that every put or add must meet, by the names that errors give them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[borsh(deserialize_with = "map_of_at_most::<CHARTER_ENTRIES, _>")]
    pub rules: BTreeMap<String, String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transfer: Option<TransferTerms>,
    /// What each index is ordered by: segments, fields, and `{time}` for when it was last written.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[borsh(deserialize_with = "map_of_at_most::<CHARTER_ENTRIES, _>")]
    pub indexes: BTreeMap<String, String>,
    /// How far below 0 a counter may go, by its owner's name or else by its owner's role. For an
    /// owner that is not listed, 0. If nothing is listed, there is no limit.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[borsh(deserialize_with = "map_of_at_most::<CHARTER_ENTRIES, _>")]
    pub credit: BTreeMap<String, u64>,
}

/// What every put must come with, in the same transaction.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransferTerms {
    pub amount: String,
    pub from: String,
    pub to: String,
}

fn decode_changes(reader: &mut impl Read) -> io::Result<BTreeMap<String, Vec<String>>> {
    let count = count_up_to(CHARTER_ENTRIES, reader)?;
    let of_field =
        |_| Ok((String::deserialize_reader(reader)?, at_most::<CHARTER_ENTRIES, _>(reader)?));
    (0..count).map(of_field).collect()
}

fn strings(texts: &[&str]) -> Vec<String> {
    texts.iter().map(|text| text.to_string()).collect()
}

impl TableTerms {
    /// A table spread over all shards by the `group` segments, that no one may use yet.
    pub fn new(pattern: &str, kind: Kind, group: &[&str]) -> TableTerms {
        TableTerms {
            pattern: pattern.to_owned(),
            kind,
            region: None,
            group: strings(group),
            everywhere: false,
            read: Vec::new(),
            look_up: Vec::new(),
            write: Vec::new(),
            create: Vec::new(),
            delete: None,
            fields: BTreeMap::new(),
            consults: BTreeMap::new(),
            changes: BTreeMap::new(),
            rules: BTreeMap::new(),
            transfer: None,
            indexes: BTreeMap::new(),
            credit: BTreeMap::new(),
        }
    }

    /// Reads a file of `[[tables]]`. Their rules are checked when they become part of a charter.
    pub fn from_toml(text: &str) -> Result<Vec<TableTerms>, CharterError> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct File {
            tables: Vec<TableTerms>,
        }
        let file = toml::from_str(text).map_err(|error| CharterError::in_toml(text, &error));
        file.map(|File { tables }| tables)
    }

    pub fn name(&self) -> &str {
        self.pattern.split('/').next().unwrap_or_default()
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

    pub(crate) fn idempotency() -> TableTerms {
        let pattern = format!("{IDEMPOTENCY_TABLE}/{{member}}/{{key}}");
        TableTerms::new(&pattern, Kind::WriteOnce, &["member", "key"])
            .read_by(&["{member}"])
            .written_by(&["{member}"])
    }
}
