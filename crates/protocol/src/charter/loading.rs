//! Whether a consortium is being loaded with another's records, or once was. Any may have a role called [`LOADER`].

use super::{Charter, LOADER};
use crate::TableTerms;

/// Whether a table is as the releases of the first level opened it for loading.
fn is_open(table: &TableTerms) -> bool {
    let has_loader = |grants: &[String]| grants.last().is_some_and(|it| it == LOADER);
    let is_public = !table.kind.is_counter() && table.read.iter().any(|it| it == "anyone");
    let is_seen = is_public || has_loader(&table.read) || has_loader(&table.look_up);
    let is_written = has_loader(&table.write) || table.credit.contains_key(LOADER);
    is_written && is_seen && (table.rules.is_empty() || !table.credit.is_empty())
}

impl Charter {
    /// Whether this very version is open for loading.
    pub fn is_loading(&self) -> bool {
        self.terms.loading || self.founding().level().is_first() && self.has_only_open_tables()
    }

    /// Whether the consortium was founded for loading.
    pub fn was_loaded(&self) -> bool {
        self.founding().is_loading()
    }

    /// The first level has no clause for loading, so in a consortium that was founded at it only the grants tell.
    fn has_only_open_tables(&self) -> bool {
        !self.terms.tables.is_empty() && self.terms.tables.iter().all(is_open)
    }

    fn founding(&self) -> &Charter {
        self.chain().last().unwrap_or(self)
    }
}
