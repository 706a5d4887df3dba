//! Terms in words, one clause to a line, for a member to read before it signs.

use std::collections::HashSet;

use ledgerline_protocol::{
    MemberTerms, ReplicaTerms, ShardId, ShardTerms, TableTerms, Terms, Timestamp, Timing,
};

/// What `new` drops from `old`, and then what it adds.
pub fn difference(old: Option<&Terms>, new: &Terms) -> Vec<String> {
    let (old, new) = (old.map(clauses).unwrap_or_default(), clauses(new));
    let only = |sign: char, these: &[String], those: &[String]| -> Vec<String> {
        let those: HashSet<_> = those.iter().collect();
        let only = these.iter().filter(|clause| !those.contains(clause));
        // Whoever wrote the terms must not be able to start a line, or to move the cursor.
        only.map(|clause| format!("{sign} {}", clause.escape_default())).collect()
    };
    [only('-', &old, &new), only('+', &new, &old)].concat()
}

pub fn time(ts: Timestamp) -> String {
    humantime::format_rfc3339_seconds(ts.date()).to_string()
}

/// Every field is named, so that a new one cannot be left out of what members are shown.
fn clauses(terms: &Terms) -> Vec<String> {
    let Terms {
        consortium,
        version: _,
        succeeds: _,
        threshold,
        expelled,
        founded,
        timing,
        tables,
        shards,
        members,
    } = terms;
    let Timing { epoch_ms, close_after_ms, grace_ms, skew_ms, retention_epochs } = timing;
    let mut clauses = vec![
        format!("consortium {}, from {}", hex::encode(consortium.0), time(*founded)),
        format!("a change takes {threshold} members"),
        format!(
            "epochs of {epoch_ms} ms, closed after {close_after_ms} ms, {retention_epochs} kept; \
             grace {grace_ms} ms, skew {skew_ms} ms"
        ),
    ];
    for MemberTerms { name, role, key } in members {
        clauses.push(format!("member {name}, {role}, with key {}", hex::encode(key.0)));
    }
    clauses.extend(expelled.iter().map(|name| format!("{name} is expelled")));
    for (shard, ShardTerms { region, replicas }) in (0..=u16::MAX).map(ShardId).zip(shards) {
        for (replica, seat) in shard.replicas().zip(replicas) {
            let ReplicaTerms { operator, key, exchange_key, address } = seat;
            let [key, exchange_key] = [key.0, exchange_key.0].map(hex::encode);
            clauses.push(format!(
                "replica {replica} in {region}, run by {operator} at {address}, with key {key} \
                 and exchange key {exchange_key}"
            ));
        }
    }
    tables.iter().for_each(|table| clauses.extend(table_clauses(table)));
    clauses
}

fn table_clauses(table: &TableTerms) -> Vec<String> {
    let TableTerms { pattern, kind, region, group, read, write, create, create_prefix } = table;
    let place =
        region.as_ref().map_or("any region".into(), |segment| format!("region {{{segment}}}"));
    let mut clauses =
        vec![format!("table {pattern}: {kind:?}, in {place}, grouped by {}", group.join(", "))];
    for (verb, grants) in [("read", read), ("written", write), ("created", create)] {
        clauses.extend(grants.iter().map(|grant| format!("table {pattern}: {verb} by {grant}")));
    }
    if !create_prefix.is_empty() {
        clauses.push(format!("table {pattern}: created beginning with {create_prefix}"));
    }
    clauses
}
