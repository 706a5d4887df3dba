//! Harbor's tables, which `tables.toml` states as a charter does.

use ledgerline_client::{Client, TableTerms};

pub const INSURER: &str = "insurer";
pub const HOSPITAL: &str = "hospital";

/// The tables that a charter needs for Harbor to run on it.
pub fn tables() -> Vec<TableTerms> {
    TableTerms::from_toml(include_str!("../tables.toml")).expect("Harbor's tables are well-formed")
}

/// Whether the client's charter has a field, which one that has yet to be amended may lack.
pub(crate) fn declares(client: &Client, table: &str, field: &str) -> bool {
    let charter = client.charter();
    charter.terms().tables.iter().any(|it| it.name() == table && it.fields.contains_key(field))
}

/// Has every shard keep a copy of the contracts among `tables`. Billing and ruling then need only the
/// patient's shard, but a contract can change only while every shard is up.
pub fn keep_contracts_everywhere(tables: &mut [TableTerms]) {
    for table in tables.iter_mut().filter(|table| ["contract", "offer"].contains(&table.name())) {
        table.everywhere = true;
    }
}
