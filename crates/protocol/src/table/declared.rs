//! The rules that a table declares: checking them when a charter is made, and applying them to a write.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use super::credit::Credit;
use super::expression::{Expression, Operator, Records, Subject, Template, Term};
use super::fields::{BadField, FieldType, Texts};
use super::index::Written;
use super::mistake::at;
use super::parse::Names;
use super::{
    Fields, Index, Kind, Location, Mistake, Origin, Steps, Table, TableTerms, TransferTerms,
};
use crate::{Charter, Hasher, Key, Level, MemberTerms, Timestamp, Value, Violation, Write, limits};

/// Stands for a rule's name in a vote. [`Charter::rule`] gives the name back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RuleId([u8; 4]);

#[derive(Debug)]
pub(super) struct Rule {
    id: RuleId,
    name: String,
    pub condition: Expression,
}

impl RuleId {
    pub fn of(table: &str, name: &str) -> RuleId {
        RuleId(Hasher::new("rule").with(table).with(name).finish().0.as_chunks().0[0])
    }
}

impl Rule {
    fn new(table: &Table, name: &str, condition: Expression) -> Rule {
        Rule { id: RuleId::of(&table.name, name), name: name.to_owned(), condition }
    }
}

#[derive(Debug)]
struct Transfer {
    amount: Expression,
    from: Template,
    to: Template,
}

#[derive(Debug, Default)]
pub(super) struct Declared {
    pub consults: Vec<Template>,
    /// The name of each of those.
    pub consulted: Vec<String>,
    /// One for each field's `changes`, and then the named ones.
    pub rules: Vec<Rule>,
    deletion: Option<Rule>,
    transfer: Option<Transfer>,
    pub indexes: Vec<Index>,
    pub credit: Option<Credit>,
    compares_bodies: bool,
    uses_now: bool,
}

impl Declared {
    /// All that may be evaluated for a write, the segments of keys included.
    pub fn expressions(&self) -> impl Iterator<Item = &Expression> {
        let conditions = self.rules.iter().chain(&self.deletion).map(|rule| &rule.condition);
        let accounts = self.transfer.iter().flat_map(|it| [&it.from, &it.to]);
        let segments = self.consults.iter().chain(accounts).flat_map(|key| &key.segments);
        conditions.chain(segments).chain(self.transfer.iter().map(|it| &it.amount))
    }

    /// Each condition and amount that `terms` spell out: the keys of its clause, its text, and what that compiled to.
    pub fn as_written<'a>(
        &'a self,
        terms: &'a TableTerms,
    ) -> impl Iterator<Item = (Vec<&'a str>, &'a str, &'a Expression)> {
        let rules = terms.rules.iter().zip(&self.rules[terms.changes.len()..]);
        let deletion = terms.delete.iter().zip(&self.deletion);
        let transfer = terms.transfer.iter().zip(&self.transfer);
        rules
            .map(|((name, text), it)| (vec!["rules", name], text.as_str(), &it.condition))
            .chain(deletion.map(|(text, it)| (vec!["delete"], text.as_str(), &it.condition)))
            .chain(
                transfer
                    .map(|(terms, it)| (vec!["transfer", "amount"], &*terms.amount, &it.amount)),
            )
    }

    pub fn compile(
        terms: &TableTerms,
        table: &Table,
        tables: &[Table],
        members: &[MemberTerms],
        level: Level,
    ) -> Result<Declared, Mistake> {
        require_fitting_clauses(terms)?;
        let (consulted, consults) =
            consults(terms, Names { table, consulted: &[], members, level }, tables)?;
        let names = Names { table, consulted: &consulted, members, level };

        let mut rules = Vec::new();
        for (field, changes) in &terms.changes {
            let allowed = any_change(&names, field, changes).map_err(at(&["changes", field]))?;
            rules.push(Rule::new(table, &format!("{field} changes only as listed"), allowed));
        }
        for (name, text) in &terms.rules {
            rules.push(Rule::new(
                table,
                name,
                names.condition(text).map_err(at(&["rules", name]))?,
            ));
        }
        let is_guarded = !rules.is_empty() || terms.transfer.is_some();
        let deletion = match &terms.delete {
            Some(text) => Some(("it is deleted only as stated", text.as_str())),
            None => is_guarded.then_some(("it is never deleted", "0 = 1")),
        };
        let deletion = deletion.map(|(name, text)| {
            let condition = deletion_condition(text, &names, &consults);
            Ok(Rule::new(table, name, condition.map_err(at(&["delete"]))?))
        });
        let deletion = deletion.transpose()?;
        let transfer = terms.transfer.as_ref().map(|terms| transfer(terms, &names, tables));
        let index = |name| {
            let rows = tables.iter().find(|rows| rows.name == format!("{}.{name}", table.name));
            Index::new(rows.expect("each index has its table"), table)
        };
        let uses = |term: fn(&Expression) -> bool| {
            rules.iter().chain(&deletion).any(|rule| rule.condition.any(&term))
        };
        Ok(Declared {
            compares_bodies: uses(Expression::is_body),
            uses_now: uses(Expression::is_now),
            consults,
            consulted: consulted.iter().map(|(name, _)| name.to_string()).collect(),
            rules,
            deletion,
            transfer: transfer.transpose()?,
            indexes: terms.indexes.keys().map(index).collect(),
            credit: Credit::compile(terms, table, members).map_err(at(&["credit"]))?,
        })
    }
}

fn require_fitting_clauses(terms: &TableTerms) -> Result<(), Mistake> {
    for (clause, count, most) in [
        ("fields", terms.fields.len(), limits::TABLE_FIELDS),
        ("consults", terms.consults.len(), limits::TABLE_CONSULTS),
        ("rules", terms.rules.len(), limits::TABLE_RULES),
        ("indexes", terms.indexes.len(), limits::TABLE_INDEXES),
    ] {
        if count > most {
            return Err(at(&[clause])(format!("it has over {most} {clause}")));
        }
    }
    match (terms.kind.is_counter(), terms.fields.is_empty()) {
        (true, false) => Err(at(&["fields"])("a counter has no fields")),
        _ if terms.transfer.is_some() && (terms.kind.is_counter() || terms.everywhere) => {
            Err(at(&["transfer"])("only a record that is kept in one shard can need a transfer"))
        }
        _ => Ok(()),
    }
}

fn table_of<'a>(key: &str, tables: &'a [Table]) -> Result<&'a Table, String> {
    let name = key.split('/').next().unwrap_or_default();
    let found = tables.iter().find(|table| table.name == name && table.origin == Origin::Listed);
    found.ok_or(format!("the charter has no table called {name}"))
}

type Consults<'a> = (Vec<(&'a str, &'a Table)>, Vec<Template>);

/// A key may use the fields of another consulted record, if that one's key uses none. So the
/// lookups form no cycle, and an author finds all that it needs in two rounds of reading.
fn consults<'a>(
    terms: &'a TableTerms,
    names: Names,
    tables: &'a [Table],
) -> Result<Consults<'a>, Mistake> {
    let is_direct = |key: &str| !key.split('/').any(|it| it.starts_with('{') && it.contains('.'));
    let mut ordered: Vec<_> = terms.consults.iter().collect();
    ordered.sort_by_key(|(_, key)| !is_direct(key));
    let direct = ordered.iter().filter(|(_, key)| is_direct(key)).count();

    let (mut consulted, mut templates) = (Vec::new(), Vec::new());
    for (name, key) in ordered {
        let names = Names { consulted: &consulted[..direct.min(consulted.len())], ..names };
        let compile = || {
            names.table.require_new_name(name)?;
            if names.table.field(name).is_some_and(|field| field.optional) {
                return Err(format!("`exists {name}` could mean the field of that name"));
            }
            let other = table_of(key, tables)?;
            if other.kind.is_counter() {
                return Err("a counter cannot be consulted".into());
            }
            let template = names.template(key, other)?;
            require_reachable(names.table, other, &template).map(|()| (other, template))
        };
        let (other, template) = compile().map_err(at(&["consults", name]))?;
        consulted.push((name.as_str(), other));
        templates.push(template);
    }
    Ok((consulted, templates))
}

/// A record of another group is named in every part of the transaction. So it must belong to no
/// region, and its key must not give away a group that does.
fn require_reachable(table: &Table, other: &Table, key: &Template) -> Result<(), String> {
    let from = |place: &usize| match key.segments[place - 1] {
        Expression::Segment(from) => Some(from),
        _ => None,
    };
    let is_beside = other.region.as_ref().map(from) == table.region.map(Some)
        && other.group.iter().map(from).eq(table.group.iter().copied().map(Some))
        && !table.everywhere;
    let is_regional = |from: usize| table.region.is_some() && table.group.contains(&from);
    if is_beside {
        Ok(())
    } else if other.region.is_some() {
        Err(format!("{} is kept by region, so only the same group of it can be used", other.name))
    } else if (1..other.segments()).filter_map(|place| from(&place)).any(is_regional) {
        Err(format!("a key of {} would take this group's name out of its region", other.name))
    } else {
        Ok(())
    }
}

fn any_change(names: &Names, field: &str, changes: &[String]) -> Result<Expression, String> {
    let declared = names.table.field(field).filter(|it| !it.optional).map(|it| &it.of);
    if !matches!(declared, Some(FieldType::OneOf(_))) || changes.len() > limits::RULE_TOKENS {
        return Err("it must be a field with choices that is not optional, and the list must not \
                    be endless"
            .into());
    }
    let change = |change: &String| {
        let (from, to) = change.split_once("->").ok_or(format!("`{change}` has no `->`"))?;
        names.condition(&match (from.trim(), to.trim()) {
            ("", to) => format!("{field} = '{to}' and not exists old"),
            (from, to) => format!("{field} = '{to}' and old.{field} = '{from}'"),
        })
    };
    let changes: Vec<_> = changes.iter().map(change).collect::<Result<_, _>>()?;
    let either = |a, b| Expression::Binary(Operator::Or, [a, b].into());
    changes.into_iter().reduce(either).ok_or("it lists no change".into())
}

fn deletion_condition(
    text: &str,
    names: &Names,
    consults: &[Template],
) -> Result<Expression, String> {
    let condition = names.condition(text)?;
    if condition.uses_new_record(consults) {
        return Err(
            "a deletion has no fields or body: use the fields of `old`, in consulted keys too"
                .into(),
        );
    }
    Ok(condition)
}

/// Its accounts are named in every part of the transaction, even if they lie beside their record.
fn transfer(terms: &TransferTerms, names: &Names, tables: &[Table]) -> Result<Transfer, Mistake> {
    let accounts = table_of(&terms.from, tables).map_err(at(&["transfer", "from"]))?;
    let account = |key: &str| {
        if accounts.kind != Kind::ZeroSum || table_of(key, tables)?.name != accounts.name {
            return Err("both accounts must be in one zero-sum table".into());
        }
        if accounts.region.is_some() {
            return Err("every shard is shown the accounts, so they can have no region".into());
        }
        let template = names.template(key, accounts)?;
        require_reachable(names.table, accounts, &template).map(|()| template)
    };
    Ok(Transfer {
        amount: names.number(&terms.amount).map_err(at(&["transfer", "amount"]))?,
        from: account(&terms.from).map_err(at(&["transfer", "from"]))?,
        to: account(&terms.to).map_err(at(&["transfer", "to"]))?,
    })
}

impl Charter {
    /// The table and the name of a rule, in this version or an earlier one.
    pub fn rule(&self, id: RuleId) -> Option<(&str, &str)> {
        self.chain().flat_map(Charter::tables).find_map(|table| {
            let mut rules = table.declared.rules.iter().chain(&table.declared.deletion);
            Some((table.name.as_str(), rules.find(|rule| rule.id == id)?.name.as_str()))
        })
    }

    /// Whether any rule of this version depends on a transaction's timestamp.
    pub fn uses_now(&self) -> bool {
        self.tables().iter().any(|table| table.declared.uses_now)
    }
}

/// Who is writing and when, under the charter that governs that time.
#[derive(Clone, Copy)]
pub(crate) struct Writer<'a> {
    pub charter: &'a Charter,
    pub author: &'a MemberTerms,
    pub ts: Timestamp,
    pub steps: &'a Steps,
}

/// What the writes to one shard oblige their transaction to do as well.
#[derive(Default)]
pub(crate) struct Consequences {
    /// The amounts to be moved, from one account to another.
    pub transfers: BTreeMap<(Key, Key), i128>,
    /// The writes to indexes and the like, in that same shard.
    pub writes: SmallVec<[(Key, Write); 6]>,
}

impl Writer<'_> {
    /// Applies a table's rules to one write. Its author and every replica run this same function,
    /// the author to learn what it must read and write besides.
    pub fn apply(
        self,
        (key, write): (&Key, &Write),
        location: &Location,
        records: &dyn Records,
        consequences: &mut Consequences,
    ) -> Result<(), Violation> {
        let Table { fields, declared, .. } = location.table;
        let new = match write {
            Write::Put(value) => Some(location.fields_of(value).ok_or(Violation::Fields)?),
            Write::Delete | Write::Add(_) => None,
        };
        new.inspect(|new| _ = self.steps.parse(new.as_str()));
        self.steps.check()?;
        let subject = Subject {
            charter: self.charter,
            author: self.author,
            ts: self.ts,
            key,
            write,
            segments: &location.segments,
            new: match new.filter(|_| !fields.is_empty()) {
                Some(new) => new.as_declared(fields).ok_or(Violation::Fields)?,
                None => Texts::new(),
            },
            records,
            consults: &declared.consults,
            steps: self.steps,
            old: Default::default(),
            failure: Default::default(),
            consulted: Default::default(),
        };
        let rules =
            if let Write::Delete = write { declared.deletion.as_slice() } else { &declared.rules };
        for rule in rules {
            if subject.evaluate(&rule.condition)? != Term::Truth(true) {
                return Err(Violation::Rule(rule.id));
            }
        }
        if let (Some(transfer), Some(_)) = (&declared.transfer, new) {
            transfer.oblige(&subject, consequences)?;
        }
        let old = if declared.indexes.is_empty() { None } else { records.before(key.as_str())? };
        let (old, now) = (old.map(|(ts, old)| (Written::at(ts), old)), Written::at(self.ts));
        let old = old.as_ref();
        for index in &declared.indexes {
            // The old line is only a quote, which can have any number of fields.
            old.inspect(|(_, old)| _ = self.steps.parse(old.as_str()));
            self.steps.check()?;
            let removed = old.map(|(written, old)| index.row(location, written, *old));
            let added = new.map(|new| index.row(location, &now, new));
            if let Some(row) = removed.filter(|row| Some(row) != added.as_ref()) {
                consequences.writes.push((row, Write::Delete));
            }
            if let Some(row) = added {
                consequences.writes.push((row, Write::Put(Value::empty())));
            }
        }
        if let Write::Add(debit @ ..0) = write
            && let Some(line) = location.credit_line(self.charter)
        {
            consequences.writes.push((line.debits.clone(), Write::Add(debit.saturating_neg())));
            line.require_open_round(records)?;
        }
        Ok(())
    }
}

impl Transfer {
    fn oblige<'a>(
        &'a self,
        subject: &Subject<'a>,
        consequences: &mut Consequences,
    ) -> Result<(), Violation> {
        let amount = subject.evaluate(&self.amount)?;
        match (amount, subject.fill(&self.from)?, subject.fill(&self.to)?) {
            (Term::Number(0), ..) => {}
            (Term::Number(amount), Some(from), Some(to))
                if (1..=limits::AMOUNT.into()).contains(&amount) && from != to =>
            {
                *consequences.transfers.entry((from, to)).or_default() += amount;
            }
            _ => return Err(Violation::Transfer),
        }
        Ok(())
    }
}

impl Table {
    /// Where no field is required, a value that begins with none has none. Nor has a loaded one that does not fit them,
    /// since it is older than they are.
    pub(super) fn is_all_body(&self, value: &[u8]) -> bool {
        let is_older = || {
            self.is_loading
                && Fields::of(value).and_then(|it| it.as_declared(&self.fields)).is_none()
        };
        self.fields.iter().all(|field| field.optional)
            && (!self.fields.iter().any(|field| field.begins(value)) || is_older())
    }
}

impl Location<'_> {
    /// What rules see of a value that is being written here.
    pub(crate) fn fields_of<'a>(&self, value: &'a [u8]) -> Option<Fields<'a>> {
        if self.table.is_all_body(value) { Some(Fields("")) } else { Fields::of(value) }
    }

    /// What they see under `charter` of a record that was `written` earlier, given a quote of it. What was all body
    /// then has met no rule, whatever fields its table has gained since.
    pub(crate) fn fields_of_line<'a>(
        &self,
        line: &'a str,
        written: Timestamp,
        charter: &Charter,
    ) -> Fields<'a> {
        let as_it_was = || charter.at(written).tables().get(usize::from(self.table_id.0));
        let was_body = || {
            charter.level() >= Level::SECOND
                && self.table.fields.iter().all(|field| field.optional)
                && as_it_was().is_none_or(|table| table.is_all_body(line.as_bytes()))
        };
        Fields(if self.table.is_all_body(line.as_bytes()) || was_body() { "" } else { line })
    }

    /// Whether rules see no fields in a record that was `written` then, but would if it were written now.
    pub fn is_body_only_by_age(&self, value: &[u8], written: Timestamp, charter: &Charter) -> bool {
        let line = Fields::quote(value);
        !self.table.is_all_body(value)
            && self.fields_of_line(line.0, written, charter).0.is_empty()
            && line.as_declared(&self.table.fields).is_some()
    }

    pub(crate) fn bad_field(&self, value: &[u8]) -> Option<BadField> {
        self.fields_of(value)?.bad_field(&self.table.fields)
    }

    pub(crate) fn needs_transfer(&self) -> bool {
        self.table.declared.transfer.is_some()
    }

    pub(crate) fn has_fields(&self) -> bool {
        !self.table.fields.is_empty()
    }

    /// Whether its rules ask if a write keeps the body. The line of fields is then not all that they need of a record.
    pub fn compares_bodies(&self) -> bool {
        self.table.declared.compares_bodies
    }

    /// Whether its rules depend on a transaction's timestamp.
    pub fn uses_now(&self) -> bool {
        self.table.declared.uses_now
    }

    /// Whether any write here is subject to more than the grants.
    pub fn has_rules(&self) -> bool {
        let Declared { rules, deletion, transfer, indexes, credit, .. } = &self.table.declared;
        !(self.table.fields.is_empty() && rules.is_empty() && indexes.is_empty())
            || deletion.is_some()
            || transfer.is_some()
            || credit.is_some()
    }
}
