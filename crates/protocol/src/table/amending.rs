//! **Invariant: a record that was stored under one charter is found in the same place, with the same rows in its
//! indexes, and fits its table's fields, under every later one.** This is what an amendment may do to a table.
//!
//! A choice is stored and indexed as its word, and never by its place in the list. So appending one moves nothing.

use super::expression::Expression;
use super::fields::{Field, FieldType};
use super::mistake::at;
use super::parse::{BODY, NOW};
use super::{Mistake, Table, TableTerms};
use crate::{Charter, CharterError, Level};

impl Charter {
    /// Checks that the next version's `tables` begin with successors of ours.
    pub(crate) fn require_tables_kept_by(&self, tables: &[TableTerms]) -> Result<(), CharterError> {
        for (place, (old, table)) in self.listed_tables().enumerate() {
            let Some(new) = tables.get(place).filter(|new| new.name() == old.name()) else {
                let why = format!(
                    "an amendment cannot remove, rename or move a table. This one must stay number {}, and new ones \
                     go last",
                    place + 1
                );
                return Err(CharterError::Table(old.pattern.clone(), at(&[])(why)));
            };
            let kept = require_layout(old, new)
                .and_then(|()| require_indexes(old, new))
                .and_then(|()| require_fields(old, new, self.level()))
                .and_then(|()| require_unshadowed(table, new));
            kept.map_err(|mistake| CharterError::Table(new.pattern.clone(), mistake))?;
        }
        Ok(())
    }
}

fn require_layout(old: &TableTerms, new: &TableTerms) -> Result<(), Mistake> {
    for (clause, is_kept) in [
        ("pattern", new.pattern == old.pattern),
        ("kind", new.kind == old.kind),
        ("region", new.region == old.region),
        ("group", new.group == old.group),
        ("everywhere", new.everywhere == old.everywhere),
    ] {
        if !is_kept {
            return Err(at(&[clause])(format!("an amendment cannot change `{clause}`")));
        }
    }
    if new.credit.is_empty() != old.credit.is_empty() {
        return Err(at(&["credit"])(
            "an amendment can change limits, but not add or remove `credit`",
        ));
    }
    Ok(())
}

fn require_indexes(old: &TableTerms, new: &TableTerms) -> Result<(), Mistake> {
    let mut names = old.indexes.keys().chain(new.indexes.keys());
    match names.find(|name| old.indexes.get(*name) != new.indexes.get(*name)) {
        Some(name) => {
            Err(at(&["indexes", name])("an amendment cannot add, change or remove an index"))
        }
        None => Ok(()),
    }
}

fn require_fields(old: &TableTerms, new: &TableTerms, level: Level) -> Result<(), Mistake> {
    old.fields.keys().chain(new.fields.keys()).try_for_each(|name| {
        let kept = match (old.fields.get(name), new.fields.get(name)) {
            (Some(old), Some(new)) if old == new => Ok(()),
            (Some(old), Some(new)) => require_appended_choices(name, old, new, level),
            (None, Some(new)) if Field::if_optional(new).is_some() => Ok(()),
            (None, _) => Err("a new field must be `optional`, since older records lack it".into()),
            (_, None) => Err("an amendment cannot remove a field".into()),
        };
        kept.map_err(at(&["fields", name]))
    })
}

fn require_appended_choices(name: &str, was: &str, text: &str, level: Level) -> Result<(), String> {
    let (old, new) = (Field::parse(name, was)?, Field::parse(name, text)?);
    if old.optional != new.optional || !new.of.extends(&old.of) {
        Err(format!(
            "it is `{was}`, and an amendment can only append choices to a field that has them"
        ))
    } else if level < Level::THIRD {
        Err(format!("it must stay `{was}` until the charter is at {}", Level::THIRD))
    } else {
        Ok(())
    }
}

impl FieldType {
    fn extends(&self, earlier: &FieldType) -> bool {
        match (self, earlier) {
            (FieldType::OneOf(choices), FieldType::OneOf(earlier)) => choices.starts_with(earlier),
            (FieldType::List(entry), FieldType::List(earlier)) => entry.extends(earlier),
            _ => self == earlier,
        }
    }
}

/// A field may be called `now` or `body`, and rules then mean the field. So a new one would change what they say.
fn require_unshadowed(old: &Table, new: &TableTerms) -> Result<(), Mistake> {
    for (name, term) in [(NOW, Expression::is_now as fn(&_) -> _), (BODY, Expression::is_body)] {
        if new.fields.contains_key(name) && old.declared.expressions().any(|it| it.any(&term)) {
            return Err(at(&["fields", name])("the table's rules use that word already"));
        }
    }
    Ok(())
}
