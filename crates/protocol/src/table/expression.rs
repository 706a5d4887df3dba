//! What a rule says, and whether a write makes it true.
//!
//! An expression has no call and no side effect, and [`parse`](super::parse) bounds its size. Its only
//! loop is one pass over lists, which are part of the transaction. Those can be long, and quoted by many
//! records, so all work is counted in [`Steps`].

use std::cell::OnceCell;
use std::cmp::Ordering;
use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::body::digests_of;
use super::fields::{self, Fields, Texts};
use super::{Segments, Steps};
use crate::{Charter, Digest, Key, Level, MemberTerms, Timestamp, Violation, Write, limits};

/// For so few codes it is cheaper to search a list of prices for each than to sort it.
const FEW_CODES: usize = 8;

/// What it takes to find a record, a member or a price among others that are sorted.
const FINDING_STEPS: usize = 6;

#[derive(Debug)]
pub(crate) enum Expression {
    Number(i128),
    Word(String),
    /// Of the key that is being written.
    Segment(usize),
    Author,
    /// The transaction's timestamp, in whole seconds since 1970.
    Now,
    /// Whether the record that is being written has the body of the one that it replaces.
    KeepsBody,
    /// A field of the record that is being written, by its place among those that its table declares.
    Own(usize),
    Field(Source, String),
    Exists(Source),
    /// Whether there is a record, and it has this optional field.
    Has(Box<Expression>),
    /// Whether a word is the name of a member in good standing, and if a role is given, has it.
    IsMember(Box<Expression>, Option<String>),
    IsRunningOff(Box<Expression>),
    Not(Box<Expression>),
    /// Reads a word as a number.
    AsNumber(Box<Expression>),
    Binary(Operator, Box<[Expression; 2]>),
    /// Each entry of a list in turn. A list that is missing is unknown in every place. Below level 4 it has no places,
    /// unless it is optional.
    Entries {
        list: Box<Expression>,
        optional: bool,
    },
    Sum(Box<Expression>),
    Each(Box<Expression>),
}

impl Expression {
    /// Whether it, or any part of it, passes a test.
    pub fn any(&self, test: &impl Fn(&Expression) -> bool) -> bool {
        self.find(&|part| test(part).then_some(())).is_some()
    }

    /// The first thing that a search finds in it, or in any part of it.
    pub fn find<T>(&self, search: &impl Fn(&Expression) -> Option<T>) -> Option<T> {
        use Expression::*;
        search(self).or_else(|| match self {
            Number(_) | Word(_) | Segment(_) | Author | Own(_) | Field(..) | Exists(_) => None,
            Now | KeepsBody => None,
            IsMember(inner, _)
            | IsRunningOff(inner)
            | Not(inner)
            | AsNumber(inner)
            | Has(inner)
            | Entries { list: inner, .. }
            | Sum(inner)
            | Each(inner) => inner.find(search),
            Binary(_, operands) => operands.iter().find_map(|it| it.find(search)),
        })
    }

    pub fn is_now(&self) -> bool {
        matches!(self, Expression::Now)
    }

    pub fn is_body(&self) -> bool {
        matches!(self, Expression::KeepsBody)
    }

    /// The record that it looks at, unless that is the one being written.
    pub fn source(&self) -> Option<Source> {
        match self {
            Expression::Field(source, _) | Expression::Exists(source) => Some(*source),
            Expression::KeepsBody => Some(Source::Old),
            _ => None,
        }
    }

    /// Whether it rests on a field of the record that is being written, even through a key.
    pub fn uses_new_record(&self, consults: &[Template]) -> bool {
        self.any(&|part| match part.source() {
            Some(Source::Consulted(number)) => {
                consults[number].segments.iter().any(|it| it.uses_new_record(consults))
            }
            _ => matches!(part, Expression::Own(_) | Expression::KeepsBody),
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    /// The record that the write replaces.
    Old,
    /// One of the records that its table consults, as the transaction leaves it.
    Consulted(usize),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Operator {
    And,
    Or,
    Compare(fn(Ordering) -> bool),
    Arithmetic(fn(i128, i128) -> Option<i128>),
    Price,
    Otherwise,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
// A whole word for the tag, so that terms are copied in aligned pieces.
#[repr(u64)]
pub(crate) enum Term<'a> {
    /// A field that is absent or whose record is, a price that is not listed, or an overflow. As with
    /// SQL's null, whatever depends on it is unknown too, and a rule that is unknown is broken.
    Unknown,
    Truth(bool),
    Number(i128),
    Text(&'a str),
}

/// What the parts of an expression come to inside `sum` or `each`: a stack of columns, end to end.
#[derive(Default)]
struct Columns<'a>(SmallVec<[Term<'a>; 32]>);

/// Where a column begins among the [`Columns`]. It ends where the next begins.
#[derive(Clone, Copy)]
struct Column {
    start: usize,
    /// Whether it has a term for each place in the lists, or one for them all.
    varies: bool,
}

impl<'a> Columns<'a> {
    fn push(&mut self, varies: bool, terms: impl IntoIterator<Item = Term<'a>>) -> Column {
        let start = self.0.len();
        terms.into_iter().for_each(|term| self.0.push(term));
        Column { start, varies }
    }

    /// Changes the last column.
    fn map(&mut self, column: Column, change: impl Fn(Term<'a>) -> Term<'a>) -> Column {
        self.0[column.start..].iter_mut().for_each(|term| *term = change(*term));
        column
    }

    /// Makes one column of the last two.
    fn combine(
        &mut self,
        operator: Operator,
        left: Column,
        right: Column,
        steps: &Steps,
    ) -> Column {
        let (lefts, rights) = self.0[left.start..].split_at_mut(right.start - left.start);
        match (left.varies, right.varies) {
            (_, false) => {
                lefts.iter_mut().for_each(|it| *it = operator.apply(*it, rights[0], steps))
            }
            (true, true) if lefts.len() == rights.len() => {
                lefts.iter_mut().zip(rights).for_each(|(a, b)| *a = operator.apply(*a, *b, steps));
            }
            // Lists of different lengths have no places in common, which leaves no terms at all.
            (true, true) => self.0.truncate(left.start),
            (false, true) => {
                operator.apply_to_each(lefts[0], rights, steps);
                self.0.remove(left.start);
                return Column { varies: true, ..left };
            }
        }
        self.0.truncate(right.start);
        left
    }
}

/// A key with expressions for its segments.
#[derive(Debug)]
pub(crate) struct Template {
    pub table: String,
    pub segments: Vec<Expression>,
}

/// The records that a transaction shows to its rules. Asking for any other fails as
/// [`Violation::Unquoted`].
pub(crate) trait Records {
    /// As the transaction found it, with the time at which it was written.
    fn before(&self, key: &str) -> Result<Option<(Timestamp, Fields<'_>)>, Violation>;

    /// As the transaction leaves it.
    fn after(&self, key: &str) -> Result<Option<Fields<'_>>, Violation>;

    /// Whether the whole value of a record that the transaction found has this `digest`.
    fn had_digest(&self, key: &str, digest: Digest) -> Result<bool, Violation>;
}

/// One write, as its table's rules see it.
pub(crate) struct Subject<'a> {
    pub charter: &'a Charter,
    pub author: &'a MemberTerms,
    pub ts: Timestamp,
    pub key: &'a Key,
    pub write: &'a Write,
    pub segments: &'a Segments<'a>,
    /// Empty unless a record is being put.
    pub new: Texts<'a>,
    pub records: &'a dyn Records,
    pub consults: &'a [Template],
    pub steps: &'a Steps,
    /// Each record is looked up when a rule first needs it, so that a transaction has to read only
    /// those that bear on it.
    pub old: OnceCell<Option<Fields<'a>>>,
    pub consulted: [OnceCell<Option<Fields<'a>>>; limits::TABLE_CONSULTS],
    /// Why a record could not be looked up. Every term is then void. To return this with each of them
    /// was measured to cost more than evaluating them.
    pub failure: OnceCell<Violation>,
}

impl<'a> Subject<'a> {
    pub fn evaluate(&self, expression: &'a Expression) -> Result<Term<'a>, Violation> {
        self.unless_failed(self.term(expression))
    }

    pub fn fill(&self, template: &'a Template) -> Result<Option<Key>, Violation> {
        self.unless_failed(self.key(template))
    }

    fn unless_failed<T>(&self, value: T) -> Result<T, Violation> {
        self.steps.check()?;
        self.failure.get().map_or(Ok(value), |violation| Err(*violation))
    }

    fn record(&self, source: Source) -> Option<Fields<'a>> {
        let kept = match source {
            Source::Old => &self.old,
            Source::Consulted(number) => &self.consulted[number],
        };
        *kept.get_or_init(|| self.look_up(source))
    }

    /// After one has failed, no other is looked up: it may not bear on the rule at all.
    #[inline(never)]
    fn look_up(&self, source: Source) -> Option<Fields<'a>> {
        let found = match source {
            _ if self.failure.get().is_some() || !self.steps.take(FINDING_STEPS) => return None,
            Source::Consulted(number) => {
                self.records.after(self.key(&self.consults[number])?.as_str())
            }
            Source::Old => self.records.before(self.key.as_str()).map(|old| Some(old?.1)),
        };
        let found = found.map_err(|violation| self.failure.set(violation)).ok()?;
        found.filter(|fields| self.steps.search(fields.as_str()))
    }

    /// A record whose key is unknown was never looked up, so it may well exist.
    #[inline(never)]
    fn exists(&self, source: Source) -> Term<'a> {
        match (self.record(source), source) {
            (None, Source::Consulted(number)) if self.key(&self.consults[number]).is_none() => {
                Term::Unknown
            }
            (record, _) => Term::Truth(record.is_some()),
        }
    }

    #[inline(never)]
    fn keeps_body(&self) -> Option<bool> {
        let (Write::Put(value), old) = (self.write, self.record(Source::Old)?) else { return None };
        let is_all_body = self.new.iter().all(Option::is_none);
        let body = if is_all_body { &**value } else { Fields::split(value)?.1 };
        self.steps.hash(old.as_str().len() + body.len()).then_some(())?;
        digests_of(old, body).try_fold(false, |is_kept, digest| {
            let had = self.records.had_digest(self.key.as_str(), digest);
            Some(is_kept | had.map_err(|violation| self.failure.set(violation)).ok()?)
        })
    }

    /// The key that `template` names, unless one of its segments is unknown.
    fn key(&self, template: &'a Template) -> Option<Key> {
        let mut key = Key::from(template.table.as_str());
        let follows = |a: &Expression, b: &Expression| matches!((a, b), (Expression::Segment(a), Expression::Segment(b)) if a + 1 == *b);
        for run in template.segments.chunk_by(follows) {
            let segment = &run[0];
            // Most keys are the written one's, under another table's name.
            if let Expression::Segment(first) = *segment {
                let span = self.segments.span(first, first + run.len() - 1);
                self.steps.pass(span).then(|| key.push(span))?;
                continue;
            }
            key.push("/");
            match self.term(segment) {
                Term::Text(text) if self.steps.pass(text) => key.push(text),
                Term::Number(number) => key.push(itoa::Buffer::new().format(number)),
                _ => return None,
            }
        }
        Some(key)
    }

    /// Half of all terms are leaves, which take less than a call would.
    #[inline(always)]
    fn term(&self, expression: &'a Expression) -> Term<'a> {
        match expression {
            _ if !self.steps.take(1) => Term::Unknown,
            Expression::Number(number) => Term::Number(*number),
            Expression::Word(word) => Term::Text(word),
            Expression::Own(place) => {
                self.new.get(*place).copied().flatten().map_or(Term::Unknown, Term::Text)
            }
            _ => self.inner_term(expression),
        }
    }

    fn inner_term(&self, expression: &'a Expression) -> Term<'a> {
        match expression {
            Expression::Number(_) | Expression::Word(_) | Expression::Own(_) => {
                unreachable!("they are leaves")
            }
            Expression::Segment(place) => Term::Text(self.segments.get(*place)),
            Expression::Author => Term::Text(&self.author.name),
            Expression::Now => Term::Number(self.ts.since(Timestamp(0)).as_secs().into()),
            Expression::KeepsBody => self.keeps_body().map_or(Term::Unknown, Term::Truth),
            Expression::Field(source, name) => {
                let text = self.record(*source).and_then(|it| it.text_within(name, self.steps));
                text.map_or(Term::Unknown, Term::Text)
            }
            Expression::Exists(source) => self.exists(*source),
            Expression::Has(field) => match (self.term(field), &**field) {
                (Term::Unknown, Expression::Field(source, _))
                    if self.exists(*source) == Term::Unknown =>
                {
                    Term::Unknown
                }
                (term, _) => Term::Truth(term != Term::Unknown),
            },
            Expression::IsMember(inner, _)
            | Expression::IsRunningOff(inner)
            | Expression::Not(inner)
            | Expression::AsNumber(inner) => self.convert(expression, self.term(inner)),
            Expression::Binary(operator, operands) => self.combine(*operator, operands),
            Expression::Entries { .. } => {
                unreachable!("the parser keeps lists inside `sum` and `each`")
            }
            Expression::Sum(inner) => self.reduce(inner, Operator::Arithmetic(i128::checked_add)),
            Expression::Each(inner) => self.reduce(inner, Operator::And),
        }
    }

    /// Not inlined, or every [`term`](Self::term) would make room for the columns.
    #[inline(never)]
    fn reduce(&self, expression: &'a Expression, operator: Operator) -> Term<'a> {
        let mut columns = Columns::default();
        let Column { varies, .. } = self.column(expression, &mut columns);
        let all = columns.0.iter().copied().reduce(|a, b| operator.apply(a, b, self.steps));
        // If all its lists are missing, only a result that is the same for any number of places is known.
        let is_certain = |it: &Term| {
            self.charter.level() >= Level::FOURTH && matches!(it, Term::Number(0) | Term::Truth(_))
        };
        all.filter(|it| varies || is_certain(it)).unwrap_or(Term::Unknown)
    }

    /// Evaluates all places of the lists at once, so that each field is found and split only once.
    fn column(&self, expression: &'a Expression, columns: &mut Columns<'a>) -> Column {
        match expression {
            Expression::Entries { list, optional } => match self.term(list) {
                Term::Text(list) => {
                    let entries = fields::pieces(list, b',').take_while(|it| self.steps.pass(it));
                    columns.push(true, entries.map(Term::Text))
                }
                _ if *optional || self.charter.level() >= Level::FOURTH => {
                    columns.push(false, [Term::Unknown])
                }
                _ => columns.push(true, []),
            },
            Expression::IsMember(inner, _)
            | Expression::IsRunningOff(inner)
            | Expression::Not(inner)
            | Expression::AsNumber(inner) => {
                let operand = self.column(inner, columns);
                columns.map(operand, |term| self.convert(expression, term))
            }
            Expression::Binary(operator, operands) => {
                let [left, right] = operands.each_ref().map(|it| self.column(it, columns));
                columns.combine(*operator, left, right, self.steps)
            }
            _ => columns.push(false, [self.term(expression)]),
        }
    }

    /// Applies an expression that has one operand.
    fn convert(&self, expression: &Expression, operand: Term) -> Term<'a> {
        match (expression, operand) {
            _ if !self.steps.take(1) => Term::Unknown,
            (Expression::IsMember(_, role), Term::Text(name))
                if self.steps.take(FINDING_STEPS) && self.steps.search(name) =>
            {
                Term::Truth(self.is_member(name, role.as_deref()))
            }
            (Expression::IsRunningOff(_), Term::Text(name))
                if self.steps.take(FINDING_STEPS) && self.steps.search(name) =>
            {
                let member = self.charter.member_named(name);
                Term::Truth(member.is_some_and(|member| self.charter.is_running_off(member)))
            }
            (Expression::Not(_), Term::Truth(truth)) => Term::Truth(!truth),
            (Expression::AsNumber(_), Term::Text(text)) => {
                fields::number(text).map_or(Term::Unknown, Term::Number)
            }
            _ => Term::Unknown,
        }
    }

    fn is_member(&self, name: &str, role: Option<&str>) -> bool {
        let member = self.charter.member_named(name);
        let member = member.and_then(|member| self.charter.in_good_standing(member));
        member.is_some_and(|member| role.is_none_or(|role| role == member.role))
    }

    fn combine(&self, operator: Operator, [left, right]: &'a [Expression; 2]) -> Term<'a> {
        use {Operator::*, Term::*};
        let left = self.term(left);
        match (operator, left) {
            (And, Truth(false)) | (Or, Truth(true)) | (Otherwise, Number(_) | Text(_)) => left,
            _ => operator.apply(left, self.term(right), self.steps),
        }
    }
}

impl Operator {
    fn apply_to_each<'a>(self, left: Term<'a>, rights: &mut [Term<'a>], steps: &Steps) {
        match (self, left) {
            (Operator::Price, Term::Text(list))
                if rights.len() > FEW_CODES && steps.parse(list) =>
            {
                let prices: BTreeMap<_, _> = fields::prices(list).flatten().collect();
                for right in rights {
                    *right = match *right {
                        Term::Text(code) if steps.take(FINDING_STEPS) && steps.search(code) => {
                            prices.get(code).copied().map_or(Term::Unknown, Term::Number)
                        }
                        _ => Term::Unknown,
                    };
                }
            }
            _ => rights.iter_mut().for_each(|right| *right = self.apply(left, *right, steps)),
        }
    }

    #[inline(always)]
    fn apply<'a>(self, left: Term<'a>, right: Term<'a>, steps: &Steps) -> Term<'a> {
        use {Operator::*, Term::*};
        match (self, left, right) {
            _ if !steps.take(1) => Unknown,
            (And, Truth(false), _) | (Or, Truth(true), _) => left,
            (Otherwise, Number(_) | Text(_), _) => left,
            (And, _, Truth(false)) | (Or, _, Truth(true)) => right,
            (And | Or, Truth(_), _) | (Otherwise, ..) => right,
            (Compare(holds), Number(left), Number(right)) => Truth(holds(left.cmp(&right))),
            // Words have no order, so the parser lets only `=` and `!=` through.
            (Compare(holds), Text(left), Text(right)) if steps.pass(left) => {
                Truth(holds(Ordering::Equal) == (left == right))
            }
            (Arithmetic(apply), Number(left), Number(right)) => {
                apply(left, right).map_or(Unknown, Number)
            }
            (Price, Text(list), Text(code)) => {
                fields::price(list, code, steps).map_or(Unknown, Number)
            }
            _ => Unknown,
        }
    }
}
