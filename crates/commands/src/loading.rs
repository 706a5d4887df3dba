//! A charter under which another consortium's exports are loaded. `docs/operate/lost-shard.md` is the runbook.

use ledgerline_protocol::{Charter, LOADER, MemberId, TableTerms};

/// Rules allow steps, and an export has only where they led. So a table is loaded without them, and
/// only by the loader. Its layout stays, so that an amendment can put the rules in force. So do its fields, since
/// rules see none in a record that was written without them.
pub fn open_for_loading(table: &mut TableTerms, roles: &[String], loaders: &[&str]) {
    (table.delete, table.transfer) = (None, None);
    (table.consults, table.changes, table.rules, table.create) = Default::default();
    // The rows of an index follow from the record that a write replaces, and a debit may rest on its balance.
    if table.kind.is_counter() {
        table.read.push(LOADER.into());
    } else if !table.read.iter().any(|grant| grant == "anyone") {
        table.look_up.push(LOADER.into());
    }
    if table.credit.is_empty() {
        table.write = vec![LOADER.into()];
    } else {
        // A member that was expelled cannot load its own debt, and a debt may be from before its limit was cut.
        let mut words = table.write.iter().flat_map(|grant| grant.split_whitespace());
        let owner = words.find(|word| word.starts_with('{'));
        table.write = owner.into_iter().chain([LOADER]).map(String::from).collect();
        table.credit = roles.iter().map(|role| (role.clone(), i64::MAX.unsigned_abs())).collect();
        // A credit limit needs its owner's grant, so a rule keeps the owner out.
        let authors = Vec::from_iter(loaders.iter().map(|name| format!("author = '{name}'")));
        table.rules.insert("the consortium is still being loaded".into(), authors.join(" or "));
    }
}

/// Whether this version is open for loading, and `member` is a loader.
pub fn is_loading(charter: &Charter, member: MemberId) -> bool {
    charter.is_loading() && has_loaders_role(charter, member)
}

pub(crate) fn has_loaders_role(charter: &Charter, member: MemberId) -> bool {
    charter.in_good_standing(member).is_some_and(|it| it.role == LOADER)
}
