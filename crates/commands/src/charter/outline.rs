//! A consortium as people write it down, with the names of files in place of keys.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use ledgerline_client::{hides_names, secrecy_tables};
use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{
    Charter, CharterError, ConsortiumId, ExchangeKey, LOADER, Level, Levels, MemberTerms,
    PublicKey, ReplicaTerms, ShardId, ShardTerms, Split, TableTerms, Terms, Timestamp, Timing,
};
use serde::{Deserialize, Serialize};

use crate::application::{Application, Choices, Tables};
use crate::keygen::{is_public_text, parse_public_keys, read_public_keys};
use crate::loading::open_for_loading;

#[derive(Clone, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Outline {
    pub threshold: u16,
    /// The members who sign amendments. Without it, all do.
    pub voters: Option<Vec<String>>,
    /// A charter knows a region only by its shards, so a slip in one would go unseen without this.
    pub regions: Vec<String>,
    /// Likewise: a slip in a role would only leave a member without its rights.
    pub roles: Option<Vec<String>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub expelled: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub running_off: Vec<String>,
    /// A consortium is founded at the newest, unless this says otherwise.
    pub level: Option<Level>,
    #[serde(default)]
    pub timing: Timing,
    /// Whether the application's tables come before `tables`.
    #[serde(default, rename = "harbor", skip_serializing_if = "std::ops::Not::not")]
    pub has_application: bool,
    /// Whether its keys have pseudonyms in place of patients' ids. Only the founding charter can choose.
    pub pseudonyms: Option<bool>,
    /// Whether members whose role is `auditor` may look up its records.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub auditors: bool,
    /// Credit limits for the application's accounts, in cents, by role or by name. They override its own.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub credit: BTreeMap<String, u64>,
    /// Whether the tables are [open for loading](open_for_loading), in place of their rules.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub loading: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tables: Vec<TableTerms>,
    pub members: Vec<Member>,
    pub shards: Vec<Shard>,
}

/// As one is that was founded for loading at the first level.
fn is_loading_without_clause(charter: &Charter) -> bool {
    charter.is_loading() && !charter.terms().loading
}

fn is_founding(charter: &Charter, shard: u16) -> bool {
    charter.chain().all(|version| version.has_shard(ShardId(shard)))
}

#[derive(Clone, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub name: String,
    pub role: String,
    pub key: Keys,
}

#[derive(Clone, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Shard {
    pub region: String,
    /// The number of the shard that it is split from.
    pub parent: Option<u16>,
    /// It is not an array, which would silently drop a seventh.
    pub replicas: Vec<Replica>,
}

#[derive(Clone, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Replica {
    pub operator: String,
    pub address: String,
    pub key: Keys,
}

/// The name of a file with the public half of a key, or that file's text.
#[derive(Clone, Deserialize, Serialize)]
pub struct Keys(pub String);

impl Keys {
    fn read(&self, folder: &Path) -> anyhow::Result<(PublicKey, Option<ExchangeKey>)> {
        if is_public_text(&self.0) {
            return parse_public_keys(&self.0)
                .with_context(|| format!("\"{}\" is not the public half of a key", self.0));
        }
        read_public_keys(&folder.join(&self.0)).map(|(key, exchange)| (key, Some(exchange)))
    }
}

/// The terms on which the outline in `path` would found a new consortium, with tables that can follow the `current` ones.
pub fn read(
    path: &Path,
    founded: Timestamp,
    current: Option<&Charter>,
    application: &dyn Application,
) -> anyhow::Result<Terms> {
    let read = || -> anyhow::Result<Terms> {
        let text = ledgerline_input::read_text(path)?;
        let outline: Outline =
            toml::from_str(&text).map_err(|error| CharterError::in_toml(&text, &error))?;
        outline.check_regions()?;
        let roles = outline.roles.clone().unwrap_or_else(|| application.roles());
        let terms =
            outline.into_terms(path.parent().unwrap_or(path), founded, current, application)?;
        check_roles(roles_named_in(&terms), &roles).map(|()| terms)
    };
    read().with_context(|| path.display().to_string())
}

/// Fails unless each of the roles that are `named` is listed.
pub fn check_roles(named: Vec<(&str, String)>, roles: &[String]) -> anyhow::Result<()> {
    for (role, place) in named {
        let is_listed = roles.iter().any(|listed| listed == role);
        ensure!(is_listed, "\"{role}\", in {place}, is not one of the roles: {}", roles.join(", "));
    }
    Ok(())
}

/// Each with where it is named.
pub fn roles_named_in(terms: &Terms) -> Vec<(&str, String)> {
    let members = terms.members.iter().map(|it| (&*it.role, format!("member {}", it.name)));
    let is_member = |name: &str| terms.members.iter().any(|member| member.name == name);
    members.chain(roles_granted_in(&terms.tables, is_member)).collect()
}

/// The same for tables alone. Credit goes to a role or to a member.
pub fn roles_granted_in(
    tables: &[TableTerms],
    is_member: impl Fn(&str) -> bool,
) -> Vec<(&str, String)> {
    let mut named = Vec::new();
    for table in tables {
        let grants =
            [&table.read, &table.look_up, &table.write, &table.create].into_iter().flatten();
        let words = grants.flat_map(|grant| grant.split_whitespace());
        let granted = words.filter(|word| *word != "anyone" && !word.starts_with('{'));
        let credited = table.credit.keys().map(String::as_str).filter(|name| !is_member(name));
        named
            .extend(granted.chain(credited).map(|role| (role, format!("table {}", table.pattern))));
    }
    named
}

impl Outline {
    fn check_regions(&self) -> anyhow::Result<()> {
        let has_shard = |region: &String| self.shards.iter().any(|shard| shard.region == *region);
        if let Some(region) = self.regions.iter().find(|region| !has_shard(region)) {
            bail!("region {region} has no shard, so its records would have nowhere to go");
        }
        if let Some(shard) = self.shards.iter().find(|it| !self.regions.contains(&it.region)) {
            bail!("a shard is in {}, which is not one of the regions", shard.region);
        }
        Ok(())
    }

    /// `None` if it needs no table for encryption either.
    fn has_pseudonyms(&self, current: Option<&Charter>) -> anyhow::Result<Option<bool>> {
        match (self.pseudonyms, current.map(hides_names)) {
            (None, _) if !self.has_application => Ok(None),
            (Some(wanted), Some(founded)) if wanted != founded => {
                bail!(
                    "the consortium was founded with pseudonyms = {founded}, which no amendment can change"
                )
            }
            (None, None) if self.loading => bail!(
                "`loading` needs `pseudonyms`: true if the old charter has the table namekey, and otherwise false"
            ),
            (wanted, founded) => Ok(wanted.or(founded).or(Some(true))),
        }
    }

    pub fn into_terms(
        self,
        folder: &Path,
        founded: Timestamp,
        current: Option<&Charter>,
        application: &dyn Application,
    ) -> anyhow::Result<Terms> {
        let member = |Member { name, role, key }| {
            let (key, _) = Keys::read(&key, folder)?;
            anyhow::Ok(MemberTerms { name, role, key })
        };
        let replica = |Replica { operator, address, key }| {
            let (key, exchange_key) = Keys::read(&key, folder)?;
            let lacking = || format!("the replica at {address} has no exchange key");
            let exchange_key = exchange_key.with_context(lacking)?;
            anyhow::Ok(ReplicaTerms { operator, key, exchange_key, address })
        };
        let shard = |(number, Shard { region, replicas, .. })| {
            let replicas: Vec<_> = replicas.into_iter().map(replica).collect::<Result<_, _>>()?;
            let wrong =
                |all: Vec<_>| anyhow!("shard {number} has {} replicas, not {REPLICAS}", all.len());
            anyhow::Ok(ShardTerms { region, replicas: replicas.try_into().map_err(wrong)? })
        };
        ensure!(
            self.voters.as_ref().is_none_or(|names| !names.is_empty()),
            "`voters` names no one. Leave it out for every member to vote"
        );
        let pseudonyms = self.has_pseudonyms(current)?;
        let choices = Choices {
            is_wanted: self.has_application,
            has_pseudonyms: pseudonyms == Some(true),
            has_auditors: self.auditors,
            credit: self.credit,
        };
        let Tables { leading: mut tables, added } = application.tables(choices, self.tables)?;
        // A table keeps its place, and these may have come before or after any of the outline's own.
        for table in pseudonyms.into_iter().flat_map(secrecy_tables).chain(added) {
            let mut earlier = current.iter().flat_map(|charter| &charter.terms().tables);
            let place = earlier.position(|it| it.name() == table.name()).unwrap_or(usize::MAX);
            tables.insert(place.min(tables.len()), table);
        }
        if self.loading {
            let loaders = Vec::from_iter(
                self.members.iter().filter(|it| it.role == LOADER).map(|it| &*it.name),
            );
            ensure!(!loaders.is_empty(), "`loading` needs a member whose role is {LOADER}");
            let roles = Vec::from_iter(self.members.iter().map(|it| it.role.clone()));
            tables.iter_mut().for_each(|table| open_for_loading(table, &roles, &loaders));
        }
        let level = self.level.or(current.map(Charter::level)).unwrap_or(Levels::BUILT.newest);
        // A consortium that is founded anew on an old outline has only founding shards.
        let splits = (0..)
            .zip(&self.shards)
            .filter_map(|(child, it)| Some(Split { parent: it.parent?, child }));
        Ok(Terms {
            consortium: ConsortiumId(rand::random()),
            version: 1,
            threshold: self.threshold,
            voters: self.voters.unwrap_or_default(),
            expelled: self.expelled,
            running_off: if self.loading { Vec::new() } else { self.running_off },
            succeeds: None,
            level,
            loading: self.loading && !current.map_or(level.is_first(), is_loading_without_clause),
            births: Vec::new(),
            splits: splits
                .filter(|split| current.is_some_and(|it| !is_founding(it, split.child)))
                .collect(),
            founded,
            timing: self.timing,
            tables,
            shards: self.shards.into_iter().enumerate().map(shard).collect::<Result<_, _>>()?,
            members: self.members.into_iter().map(member).collect::<Result<_, _>>()?,
        })
    }
}
