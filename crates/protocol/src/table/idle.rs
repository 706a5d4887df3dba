//! Clauses that can have no effect, or not the one that they state. Whoever signs one is misled, so tools refuse to add it.
//!
//! They do not make a charter invalid, since charters that were signed with them must still be read.

use std::collections::HashSet;

use super::expression::{Expression, Source};
use super::fields::FieldType::{List, OneOf};
use super::literals::misread_literals;
use super::mistake::at;
use super::{Grant, Kind, Mistake, Table, TableTerms};
use crate::{Charter, CharterError, MemberTerms, Party, Terms, limits};

/// A table's pattern, the clause's own text, and why it has no effect.
pub(super) type Idle<'a> = (&'a str, String, Mistake);

impl Terms {
    /// Checks that these terms have no clause without effect or with two meanings, and no name that is too long for its
    /// member's keys, unless the `earlier` charter had it too. Terms for loading must keep what their source had.
    pub fn require_effect(&self, earlier: Option<&Charter>) -> Result<(), CharterError> {
        let charter = Charter::index(self.clone())?;
        let mut excused = earlier.map(idle_clauses).unwrap_or_default();
        excused.extend(earlier.into_iter().flat_map(multiplied_limits));
        excused.extend(earlier.into_iter().flat_map(|it| ambiguous_limits(it, None)));
        excused.extend(earlier.into_iter().flat_map(misread_literals));
        let mut found = idle_clauses(&charter);
        if !self.loading {
            found.extend(multiplied_limits(&charter));
            found.extend(misread_literals(&charter));
            found.splice(..0, ambiguous_limits(&charter, earlier));
        }
        found.extend(earlier.into_iter().flat_map(|it| unreachable_choices(&charter, it)));
        if let Some((table, _, why)) = found.into_iter().find(|it| !excused.contains(it)) {
            return Err(CharterError::Table(table.into(), why));
        }
        let is_old =
            |name| self.loading || earlier.is_some_and(|it| it.member_named(name).is_some());
        let mut names = self.members.iter().map(|it| &it.name);
        if let Some(name) = names.find(|it| it.len() > limits::NAME_BYTES && !is_old(it)) {
            return Err(CharterError::LongName(name.clone()));
        }
        earlier.map_or(Ok(()), |it| require_no_expelled_key(&charter, it))?;
        let mut all = charter.tables().iter().flat_map(|table| table.declared.expressions());
        let is_asked = all.any(|it| it.any(&|it| matches!(it, Expression::IsRunningOff(_))));
        let is_new = |name| earlier.is_none_or(|it| !it.terms().running_off.contains(name));
        (is_asked || !self.running_off.iter().any(is_new))
            .then_some(())
            .ok_or(CharterError::IdleRunningOff)
    }
}

/// A key that the founding terms list as expelled has counted in no version, so the chain would take it for new. But it
/// did in the consortium that this one was loaded from, where it may have been frozen.
fn require_no_expelled_key(charter: &Charter, earlier: &Charter) -> Result<(), CharterError> {
    let mut listed = earlier.chain().flat_map(|version| &version.terms().members);
    let is_back =
        |key| matches!((earlier.party(key), charter.party(key)), (None, Some(Party::Member(_))));
    listed
        .find(|it| is_back(&it.key))
        .map_or(Ok(()), |it| Err(CharterError::ExpelledKey(it.name.clone())))
}

/// `credit` has one list for members and roles, so a word that is both gives each the other's limit. So does one that
/// was a role until now.
fn ambiguous_limits<'a>(charter: &'a Charter, earlier: Option<&Charter>) -> Vec<Idle<'a>> {
    let mut found = Vec::new();
    for (terms, _) in charter.listed_tables() {
        for named in terms.credit.keys().filter_map(|it| charter.member_named(it)) {
            let MemberTerms { name, role, .. } = charter.member(named);
            let before = earlier.iter().flat_map(|it| &it.terms().members);
            let mut members = charter.terms().members.iter().chain(before);
            if members.any(|it| it.role == *name && (it.name != *name || role != name)) {
                let why = format!(
                    "\"{name}\" is both a member and a role, so each would get this limit. Give the new one another name"
                );
                found.push((terms.pattern.as_str(), role.clone(), at(&["credit", name])(why)));
            }
        }
    }
    found
}

/// A choice that an amendment appends to a field with `changes`, and that none of them leads to.
fn unreachable_choices<'a>(charter: &'a Charter, earlier: &Charter) -> Vec<Idle<'a>> {
    let mut found = Vec::new();
    for ((terms, table), (_, old)) in charter.listed_tables().zip(earlier.listed_tables()) {
        for (name, changes) in &terms.changes {
            let leads_to = |choice: &str| {
                changes.iter().filter_map(|it| it.split_once("->")).any(|it| it.1.trim() == choice)
            };
            let [old, new] = [old, table].map(|it| it.field(name).map(|field| &field.of));
            let (Some(OneOf(old)), Some(OneOf(new))) = (old, new) else { continue };
            for choice in new.iter().skip(old.len()).filter(|it| !leads_to(it)) {
                let why = format!("'{choice}' has no effect, since none of `changes` leads to it");
                found.push((terms.pattern.as_str(), choice.clone(), at(&["fields", name])(why)));
            }
        }
    }
    found
}

/// A credit limit binds each key, so it does not bind an owner who can have several. Only a limit of 0 still does.
fn multiplied_limits(charter: &Charter) -> impl Iterator<Item = Idle<'_>> {
    let why = "an owner can have several keys in this table, and could overdraw each by the whole limit. The pattern \
               of a table with credit must have only the owner's segment";
    charter
        .listed_tables()
        .filter(|(terms, table)| table.names.len() > 1 && terms.credit.values().any(|it| *it > 0))
        .map(move |(terms, _)| (terms.pattern.as_str(), String::new(), at(&["credit"])(why)))
}

fn idle_clauses(charter: &Charter) -> Vec<Idle<'_>> {
    let mut found = Vec::new();
    for (terms, table) in charter.listed_tables() {
        let mut note = |clause: &[&str], text: &str, why: &str| {
            let mistake =
                at(clause)(format!("{} has no effect, since {why}", name_of(clause, text)));
            found.push((terms.pattern.as_str(), text.to_owned(), mistake));
        };
        idle_grants(terms, table, &mut note);
        idle_conditions(terms, table, &mut note);
        idle_limits(terms, table, charter, &mut note);
        found.extend(blind_debtors(terms, table));
        found.extend(repeated_choices(terms, table));
    }
    found
}

/// No amendment could take the second one out again.
fn repeated_choices<'a>(terms: &'a TableTerms, table: &Table) -> Vec<Idle<'a>> {
    let mut found = Vec::new();
    for field in &table.fields {
        let entry = if let List(entry) = &field.of { entry } else { &field.of };
        let OneOf(choices) = entry else { continue };
        let mut seen = HashSet::new();
        for choice in choices.iter().filter(|it| !seen.insert(*it)) {
            let why = at(&["fields", &field.name])(format!("'{choice}' is listed twice"));
            found.push((terms.pattern.as_str(), choice.clone(), why));
        }
    }
    found
}

/// Whether a debit fits its limit shows the balance, so a right to debit cannot be kept apart from one to read.
fn blind_debtors<'a>(terms: &'a TableTerms, table: &Table) -> impl Iterator<Item = Idle<'a>> {
    table.blind_writers().filter(|_| !terms.credit.is_empty()).map(|place| {
        let text = &terms.write[place];
        let why = format!(
            "whoever may debit an account within a credit limit can learn its balance, so \"{text}\" must be in \
             `read` or `look_up` too"
        );
        (terms.pattern.as_str(), text.clone(), at(&["write"])(why))
    })
}

fn name_of(clause: &[&str], text: &str) -> String {
    match clause {
        [grants @ ("look_up" | "create")] => format!("\"{text}\" in `{grants}`"),
        [clause] => format!("`{clause}`"),
        ["changes", _] => format!("\"{text}\""),
        ["rules", _] => "all or part of it".into(),
        _ => "it".into(),
    }
}

fn idle_grants(terms: &TableTerms, table: &Table, note: &mut impl FnMut(&[&str], &str, &str)) {
    for (text, grant) in terms.look_up.iter().zip(&table.look_up) {
        if table.read.iter().any(|wider| wider.includes(grant)) {
            note(&["look_up"], text, "`read` allows that and more");
        }
    }
    for (text, grant) in terms.create.iter().zip(&table.create) {
        if table.kind.is_counter() {
            note(&["create"], text, "a counter is only added to");
        } else if table.write.iter().any(|wider| wider.includes(grant)) {
            note(&["create"], text, "`write` allows that already");
        }
    }
}

fn idle_conditions(terms: &TableTerms, table: &Table, note: &mut impl FnMut(&[&str], &str, &str)) {
    // Why no write here can ever replace a record.
    let is_final = match table.kind {
        Kind::WriteOnce => Some("a write-once record is never changed or deleted"),
        Kind::Counter | Kind::ZeroSum => Some("a counter is only added to"),
        Kind::Record => {
            table.write.is_empty().then_some("`write` lets no one change or delete a record")
        }
    };
    let is_closed =
        table.write.is_empty() && table.create.is_empty() && table.kind != Kind::ZeroSum;
    let is_closed = is_closed.then_some("no one may write to the table");
    let needs_old =
        |expression: &Expression| expression.any(&|it| it.source() == Some(Source::Old));
    let blame = |uses_old: bool| match is_final {
        Some(why) if uses_old => Some(format!("there is no `old`: {why}")),
        _ => is_closed.map(String::from),
    };

    if let (Some(text), Some(why)) = (&terms.delete, is_final) {
        note(&["delete"], text, why);
    }
    for (field, changes) in &terms.changes {
        for change in changes {
            if let Some(why) =
                is_final.filter(|_| !change.trim_start().starts_with("->")).or(is_closed)
            {
                note(&["changes", field], change, why);
            }
        }
    }
    let declared = &table.declared;
    for ((name, text), rule) in terms.rules.iter().zip(&declared.rules[terms.changes.len()..]) {
        if let Some(why) = blame(needs_old(&rule.condition)) {
            note(&["rules", name], text, &why);
        }
    }
    if let (Some(transfer), Some(why)) = (&terms.transfer, is_closed) {
        note(&["transfer"], &format!("{transfer:?}"), why);
    }
    for (number, (name, key)) in declared.consulted.iter().zip(&declared.consults).enumerate() {
        let is_it = |it: &Expression| it.source() == Some(Source::Consulted(number));
        if !declared.expressions().any(|it| it.any(&is_it)) {
            note(&["consults", name], &terms.consults[name], "no rule uses it");
        } else if let Some(why) = blame(key.segments.iter().any(needs_old)) {
            note(&["consults", name], &terms.consults[name], &why);
        }
    }
}

fn idle_limits(
    terms: &TableTerms,
    table: &Table,
    charter: &Charter,
    note: &mut impl FnMut(&[&str], &str, &str),
) {
    for (who, limit) in terms.credit.iter().filter(|(_, limit)| **limit > 0) {
        let role = charter.member_named(who).map_or(who, |member| &charter.member(member).role);
        let may_debit = |grant: &Grant| {
            grant.segment.is_none() || grant.role.as_ref().is_none_or(|it| it == role)
        };
        if !table.write.iter().any(may_debit) {
            note(
                &["credit", who],
                &limit.to_string(),
                "`write` lets no one take from such an account",
            );
        }
    }
}
