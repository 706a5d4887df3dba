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

/// The tables of claims, and of what they are priced by.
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

/// The tables of the empty records that refunds and links leave, and of what members note of their claims.
pub fn trace_tables(with_pseudonyms: bool) -> Vec<TableTerms> {
    let patient = if with_pseudonyms { "~{patient}" } else { "{patient}" };
    let text = include_str!("../../traces.toml").replace("~{patient}", patient);
    [TableTerms::from_toml(&text).expect("Harbor's tables are well-formed"), care_tables()].concat()
}

/// The tables of a hospital's record of its care, which are the last of the [`trace_tables`].
pub fn care_tables() -> Vec<TableTerms> {
    TableTerms::from_toml(include_str!("../../care.toml")).expect("Harbor's tables are well-formed")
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

/// Since when a charter has had the tables for a hospital's record of its care, if it has them.
pub(crate) fn care_recorded_since(charter: &Charter) -> Option<SystemTime> {
    let sheets = kept_since(charter, "billed", "/{care_digest}")?;
    Some(sheets.max(kept_since(charter, "keynote", "/{claim_digest}")?))
}

pub(crate) fn is_expelled(client: &Client, name: &str) -> bool {
    let charter = client.charter().at(client.now());
    charter.member_named(name).is_some_and(|it| charter.in_good_standing(it).is_none())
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
