//! The parts of a table's records, for programs that copy them into another form.

use super::{FieldType, Fields, Origin, Table};
use crate::{Charter, Kind, Violation};

/// One table, as one version of the charter declares it.
#[derive(Clone, Copy, Debug)]
pub struct Layout<'a>(&'a Table);

impl Charter {
    /// Fails for an index or the like, whose rows follow from another table's.
    pub fn layout(&self, table: &str) -> Result<Layout<'_>, Violation> {
        let found = self.tables().iter().find(|it| it.name == table && it.origin == Origin::Listed);
        found.map(Layout).ok_or(Violation::UnknownTable)
    }
}

impl<'a> Layout<'a> {
    pub fn kind(self) -> Kind {
        self.0.kind
    }

    /// The names of the segments after the table's own. They may be any text, and may repeat.
    pub fn segments(self) -> &'a [String] {
        &self.0.names
    }

    pub fn fields(self) -> impl Iterator<Item = (&'a str, &'a FieldType)> {
        self.0.fields.iter().map(|field| (field.name.as_str(), &field.of))
    }

    /// The fields and the body of a record that was written under this version. Each field is declared and of its
    /// type, or else the whole value is its body.
    pub fn split(self, value: &[u8]) -> (Fields<'_>, &[u8]) {
        let is_declared = |(line, _): &(Fields, _)| line.as_declared(&self.0.fields).is_some();
        let parts = Fields::split(value).filter(|_| !self.0.is_all_body(value));
        parts.filter(is_declared).unwrap_or((Fields(""), value))
    }
}
