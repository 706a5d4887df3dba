//! Harbor's tables, which `tables.toml` states as a charter does.

use std::time::SystemTime;

use ledgerline_client::{Charter, Client, TableTerms, secrecy_tables};

pub const INSURER: &str = "insurer";
pub const HOSPITAL: &str = "hospital";

/// The role of a member that settles disputes, in a consortium that [admits](admit_auditors) any.
pub const AUDITOR: &str = "auditor";

/// The tables of a new consortium: Harbor's own, and those for encryption and pseudonyms.
pub fn tables() -> Vec<TableTerms> {
    let mut tables = [claims_tables(true), secrecy_tables(true), trace_tables(true)].concat();
    require_of_refunds(&mut tables);
    tables
}

/// The tables that a charter needs for Harbor to run on it.
pub fn claims_tables(with_pseudonyms: bool) -> Vec<TableTerms> {
    let mut text = include_str!("../../tables.toml").to_owned();
    if !with_pseudonyms {
        // It may hold the first release's secondary claims, which state no place.
        text = text.replace("~{patient}", "{patient}").replace(
            " then (place otherwise 1) = (replaced.place otherwise 1)",
            " and exists replaced.place then (place otherwise 1) = replaced.place",
        );
    }
    TableTerms::from_toml(&text).expect("Harbor's tables are well-formed")
}

/// The tables of the empty records that refunds and links leave, and of what members note in a region.
pub fn trace_tables(with_pseudonyms: bool) -> Vec<TableTerms> {
    let patient = if with_pseudonyms { "~{patient}" } else { "{patient}" };
    let text = include_str!("../../traces.toml").replace("~{patient}", patient);
    TableTerms::from_toml(&text).expect("Harbor's tables are well-formed")
}

/// Whether the charter in force has a field, which one that has yet to be amended may lack.
pub(crate) fn declares(client: &Client, table: &str, field: &str) -> bool {
    let charter = client.charter().at(client.now());
    charter.terms().tables.iter().any(|it| it.name() == table && it.fields.contains_key(field))
}

/// Since when a charter has had a table, if it has that. The `end` of its pattern tells it from another application's.
pub(crate) fn kept_since(charter: &Charter, table: &str, end: &str) -> Option<SystemTime> {
    let is_it = |it: &TableTerms| it.name() == table && it.pattern.ends_with(end);
    let has_it = |version: &&Charter| version.terms().tables.iter().any(is_it);
    Some(charter.chain().take_while(has_it).last()?.begins().date())
}

/// Has every shard keep a copy of the contracts and the keys among `tables`. A ruling then needs only the
/// patient's shard, and a bill that and its account's, but a contract can change only while every shard is up.
pub fn keep_contracts_everywhere(tables: &mut [TableTerms]) {
    let names = ["contract", "offer", "cipherkey", "namekey"];
    for table in tables.iter_mut().filter(|table| names.contains(&table.name())) {
        table.everywhere = true;
    }
}

/// Lets an auditor read any claim or ruling whose key it is told. It can list none, and open only what is disclosed to it.
pub fn admit_auditors(tables: &mut [TableTerms]) {
    for table in tables.iter_mut().filter(|table| ["claim", "response"].contains(&table.name())) {
        table.look_up.push(AUDITOR.into());
    }
}

/// Has each refund come with its trace, if these `tables` have Harbor's for both.
pub fn require_of_refunds(tables: &mut [TableTerms]) {
    let traces =
        tables.iter().find(|it| it.name() == "refunded" && it.consults.contains_key("refund"));
    let Some(pattern) = traces.map(|it| it.pattern.replace('~', "")) else { return };
    for table in tables.iter_mut().filter(|it| it.name() == "refund") {
        table.consults.insert("trace".into(), pattern.clone());
        table.rules.insert(
            "without its row in refunded, it would have no receipt".into(),
            "exists trace".into(),
        );
    }
}
