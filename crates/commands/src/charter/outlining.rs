//! **Invariant: proposed against its charter, the outline that is written here changes nothing.**

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, ensure};
use ledgerline_client::hides_names;
use ledgerline_protocol::{
    Charter, MemberTerms, ReplicaTerms, ShardTerms, TableTerms, Terms, Timestamp,
};

use super::outline::{Keys, Member, Outline, Replica, Shard, roles_named_in};
use crate::application::Application;
use crate::keygen::public_text;

/// The outline of the newest version. Where a setting such as `harbor = true` gives just the tables that the charter
/// has, it stands in for them. Otherwise every table is written out.
pub fn write(charter: &Charter, application: &dyn Application) -> anyhow::Result<String> {
    ensure!(
        !charter.terms().loading,
        "a charter that is loading lacks its tables' rules. Use the outline that it was founded on"
    );
    let (whole, pseudonyms) = (Outline::spelling_out(charter), Some(hides_names(charter)));
    let settings = [(true, false), (true, true), (false, false)];
    let shorter = settings.into_iter().find_map(|(has_application, auditors)| {
        let outline = Outline { has_application, auditors, pseudonyms, ..whole.clone() };
        outline.without_implied_tables(charter, application)
    });
    toml::to_string(&shorter.unwrap_or(whole)).context("cannot write the outline")
}

impl Outline {
    fn spelling_out(charter: &Charter) -> Outline {
        let Terms {
            threshold,
            voters,
            expelled,
            running_off,
            splits,
            timing,
            tables,
            shards,
            members,
            loading,
            // A proposal takes these from the charter.
            consortium: _,
            version: _,
            succeeds: _,
            level: _,
            births: _,
            founded: _,
        } = charter.terms().clone();
        let member = |MemberTerms { name, role, key }| Member {
            name,
            role,
            key: Keys(public_text(key, None)),
        };
        let replica = |ReplicaTerms { operator, key, exchange_key, address }| Replica {
            operator,
            address,
            key: Keys(public_text(key, Some(exchange_key))),
        };
        let shard = |(number, ShardTerms { region, replicas })| Shard {
            region,
            parent: splits.iter().find(|it| it.child == number).map(|it| it.parent),
            replicas: replicas.map(replica).into(),
        };
        let roles = BTreeSet::from_iter(roles_named_in(charter.terms()).into_iter().map(|it| it.0));
        Outline {
            threshold,
            voters: Some(voters).filter(|names| !names.is_empty()),
            regions: charter.regions().map(String::from).collect(),
            roles: Some(roles.into_iter().map(String::from).collect()),
            expelled,
            running_off,
            level: None,
            timing,
            has_application: false,
            pseudonyms: None,
            auditors: false,
            credit: BTreeMap::new(),
            loading,
            tables,
            members: members.into_iter().map(member).collect(),
            shards: (0..).zip(shards).map(shard).collect(),
        }
    }

    /// `None` unless its settings, with the tables that are left, give those of `charter`.
    fn without_implied_tables(
        mut self,
        charter: &Charter,
        application: &dyn Application,
    ) -> Option<Outline> {
        let tables_of = |outline: &Outline| {
            let terms =
                outline.clone().into_terms(Path::new(""), Timestamp(0), Some(charter), application);
            terms.ok().map(|it| it.tables)
        };
        let wanted = std::mem::take(&mut self.tables);
        let implied = tables_of(&self)?;
        for table in &wanted {
            match implied.iter().find(|it| it.name() == table.name()) {
                Some(usual) => self.credit.extend(other_limits(table, usual)),
                None => self.tables.push(table.clone()),
            }
        }
        (tables_of(&self)? == wanted).then_some(self)
    }
}

fn other_limits(table: &TableTerms, usual: &TableTerms) -> BTreeMap<String, u64> {
    let mut limits = table.credit.clone();
    limits.retain(|who, limit| usual.credit.get(who) != Some(limit));
    limits
}
