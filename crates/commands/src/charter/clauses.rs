//! Terms in words, one clause to a line, for a member to read before it signs.

use std::collections::HashSet;

use ledgerline_protocol::{
    Birth, MemberTerms, ReplicaTerms, ShardId, ShardTerms, Split, TableTerms, Terms, Timestamp,
    Timing, TransferTerms,
};

/// What `new` drops from `old`, and then what it adds.
pub fn difference(old: Option<&Terms>, new: &Terms) -> Vec<String> {
    let (old, new) = (old.map(clauses).unwrap_or_default(), clauses(new));
    let only = |sign: char, these: &[String], those: &[String]| -> Vec<String> {
        let those: HashSet<_> = those.iter().collect();
        let only = these.iter().filter(|clause| !those.contains(clause));
        only.map(|clause| format!("{sign} {}", visible(clause))).collect()
    };
    [only('-', &old, &new), only('+', &new, &old)].concat()
}

/// Whoever wrote the terms must not be able to start a line, to move the cursor, or to pass one
/// letter off as another.
fn visible(clause: &str) -> String {
    let shown = |character: char| match character {
        '"' | '\'' => character.to_string(),
        _ => character.escape_default().to_string(),
    };
    clause.chars().map(shown).collect()
}

pub fn time(ts: Timestamp) -> String {
    humantime::format_rfc3339_seconds(ts.date()).to_string()
}

/// Every field is named, so that a new one cannot be left out of what members are shown. Text is
/// given as it is, and quoted where more follows, so that no two terms read the same.
fn clauses(terms: &Terms) -> Vec<String> {
    let Terms {
        consortium,
        version: _,
        succeeds: _,
        level,
        births,
        splits,
        loading,
        threshold,
        voters,
        expelled,
        running_off,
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
    clauses.extend((!level.is_first()).then(|| format!("everyone speaks {level}")));
    clauses.extend(loading.then(|| "a loader may create anyone's idempotency keys".into()));
    for MemberTerms { name, role, key } in members {
        clauses.push(format!("member {name}, {role}, with key {}", hex::encode(key.0)));
    }
    clauses.extend(voters.is_empty().then(|| "every member votes on changes".into()));
    clauses.extend(voters.iter().map(|name| format!("{name} is a voter")));
    clauses.extend(expelled.iter().map(|name| format!("{name} is expelled")));
    clauses.extend(running_off.iter().map(|name| format!("{name} is running off")));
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
    for Birth { shard, epoch } in births {
        clauses.push(format!("shard {shard} begins with epoch {epoch}"));
    }
    for Split { parent, child } in splits {
        clauses.push(format!("shard {child} takes half of the keys of shard {parent}"));
    }
    tables.iter().for_each(|table| clauses.extend(table_clauses(table)));
    clauses
}

fn table_clauses(table: &TableTerms) -> Vec<String> {
    let TableTerms {
        pattern,
        kind,
        region,
        group,
        everywhere,
        read,
        look_up,
        write,
        create,
        delete,
        fields,
        consults,
        changes,
        rules,
        transfer,
        indexes,
        credit,
    } = table;
    let place = match region {
        Some(segment) => format!("region {{{segment}}}"),
        None if *everywhere => "every shard".into(),
        None => "any region".into(),
    };
    let mut clauses = vec![format!("{kind:?}, in {place}, grouped by {}", group.join(", "))];
    let grants = [("read", read), ("looked up", look_up), ("written", write), ("created", create)];
    for (verb, grants) in grants {
        clauses.extend(grants.iter().map(|grant| format!("{verb} by {grant}")));
    }
    clauses.extend(delete.iter().map(|condition| format!("deleted only if {condition}")));
    let named = [("field", fields), ("consults", consults), ("rule", rules), ("index", indexes)];
    for (what, entries) in named {
        clauses.extend(entries.iter().map(|(name, text)| format!("{what} {name:?}: {text}")));
    }
    for (field, changes) in changes {
        clauses.push(format!("{field} changes only as listed"));
        clauses.extend(changes.iter().map(|change| format!("{field} may go {change}")));
    }
    if let Some(TransferTerms { amount, from, to }) = transfer {
        clauses.push(format!("comes with a transfer of {amount:?} from {from:?} to {to:?}"));
    }
    clauses.extend(credit.iter().map(|(who, limit)| format!("{who} may go {limit} below 0")));
    clauses.iter().map(|clause| format!("table {pattern}: {clause}")).collect()
}
