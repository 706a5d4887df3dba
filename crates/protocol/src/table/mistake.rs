//! What is wrong with a table, and on which line of a file.

use std::fmt;

use toml::de::{DeTable, DeValue};

use crate::CharterError;

#[derive(Debug, PartialEq, Eq)]
pub struct Mistake {
    /// The keys that lead to the clause, from the top of its table.
    pub clause: Vec<String>,
    pub why: String,
}

/// Lays a complaint at a clause.
pub(super) fn at<Why: Into<String>>(clause: &[&str]) -> impl FnOnce(Why) -> Mistake {
    move |why| Mistake {
        clause: clause.iter().map(|key| key.to_string()).collect(),
        why: why.into(),
    }
}

impl fmt::Display for Mistake {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.clause[..] {
            [clause, name] => write!(formatter, "in {clause}, \"{name}\": {}", self.why),
            _ => formatter.write_str(&self.why),
        }
    }
}

impl CharterError {
    /// The line at fault, counting from 1, if this is about one of the `[[tables]]` in `toml`.
    pub fn line_in(&self, toml: &str) -> Option<usize> {
        let CharterError::Table(pattern, Mistake { clause, .. }) = self else { return None };
        let file = DeValue::Table(DeTable::parse(toml).ok()?.into_inner());
        let terms = file.get("terms").map_or(&file, |terms| terms.get_ref());
        let mut found = terms.get("tables")?.get_ref().as_array()?.iter().find(|table| {
            table.get_ref().get("pattern").and_then(|it| it.get_ref().as_str()) == Some(pattern)
        })?;
        for key in clause {
            found = found.get_ref().get(key.as_str()).unwrap_or(found);
        }
        Some(toml[..found.span().start].matches('\n').count() + 1)
    }
}
