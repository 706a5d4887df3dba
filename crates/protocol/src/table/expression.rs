//! What a rule says, and whether a write makes it true.
//!
//! An expression has no loop, no call and no side effect, and [`parse`](super::parse) bounds its size.

use std::cell::OnceCell;
use std::cmp::Ordering;
use std::fmt::Write;

use super::Segments;
use super::fields::{self, Fields};
use crate::{Charter, Key, MemberTerms, Timestamp, Violation, limits};

#[derive(Debug)]
pub(crate) enum Expression {
    Number(i128),
    Word(String),
    /// Of the key that is being written.
    Segment(usize),
    Author,
    Field(Source, String),
    Exists(Source),
    /// Whether a word is the name of a member in good standing, and if a role is given, has it.
    IsMember(Box<Expression>, Option<String>),
    Not(Box<Expression>),
    /// Reads a word as a number.
    AsNumber(Box<Expression>),
    Binary(Operator, Box<[Expression; 2]>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    /// The record as it is being written.
    New,
    /// The record that it replaces.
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
pub(crate) enum Term<'a> {
    /// A field of a record that does not exist, a price that is not listed, or an overflow. As with
    /// SQL's null, whatever depends on it is unknown too, and a rule that is unknown is broken.
    Unknown,
    Truth(bool),
    Number(i128),
    Text(&'a str),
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
    fn before(&self, key: &Key) -> Result<Option<(Timestamp, Fields<'_>)>, Violation>;

    /// As the transaction leaves it.
    fn after(&self, key: &Key) -> Result<Option<Fields<'_>>, Violation>;
}

/// One write, as its table's rules see it.
pub(crate) struct Subject<'a> {
    pub charter: &'a Charter,
    pub author: &'a MemberTerms,
    pub key: &'a Key,
    pub segments: &'a Segments<'a>,
    pub new: Option<Fields<'a>>,
    pub records: &'a dyn Records,
    pub consults: &'a [Template],
    /// Each record is looked up when a rule first needs it, so that a transaction has to read only
    /// those that bear on it.
    pub consulted: [OnceCell<Option<Fields<'a>>>; limits::TABLE_CONSULTS],
}

impl<'a> Subject<'a> {
    fn record(&self, source: Source) -> Result<Option<Fields<'a>>, Violation> {
        let number = match source {
            Source::New => return Ok(self.new),
            Source::Old => return Ok(self.records.before(self.key)?.map(|(_, fields)| fields)),
            Source::Consulted(number) => number,
        };
        if let Some(known) = self.consulted[number].get() {
            return Ok(*known);
        }
        let found = match self.fill(&self.consults[number])? {
            Some(key) => self.records.after(&key)?,
            None => None,
        };
        Ok(*self.consulted[number].get_or_init(|| found))
    }

    /// The key that `template` names, unless one of its segments is unknown.
    pub fn fill(&self, template: &'a Template) -> Result<Option<Key>, Violation> {
        let mut key = String::with_capacity(limits::KEY_BYTES);
        key.push_str(&template.table);
        for segment in &template.segments {
            key.push('/');
            match self.evaluate(segment)? {
                Term::Text(text) => key.push_str(text),
                Term::Number(number) => write!(key, "{number}").expect("a string takes anything"),
                Term::Unknown | Term::Truth(_) => return Ok(None),
            }
        }
        Ok(Some(key.into()))
    }

    pub fn evaluate(&self, expression: &'a Expression) -> Result<Term<'a>, Violation> {
        Ok(match expression {
            Expression::Number(number) => Term::Number(*number),
            Expression::Word(word) => Term::Text(word),
            Expression::Segment(place) => Term::Text(self.segments[*place]),
            Expression::Author => Term::Text(&self.author.name),
            Expression::Field(source, name) => {
                self.record(*source)?.and_then(|it| it.text(name)).map_or(Term::Unknown, Term::Text)
            }
            Expression::Exists(source) => Term::Truth(self.record(*source)?.is_some()),
            Expression::IsMember(name, role) => match self.evaluate(name)? {
                Term::Text(name) => Term::Truth(self.is_member(name, role.as_deref())),
                _ => Term::Unknown,
            },
            Expression::Not(inner) => match self.evaluate(inner)? {
                Term::Truth(truth) => Term::Truth(!truth),
                _ => Term::Unknown,
            },
            Expression::AsNumber(inner) => match self.evaluate(inner)? {
                Term::Text(text) => fields::number(text).map_or(Term::Unknown, Term::Number),
                _ => Term::Unknown,
            },
            Expression::Binary(operator, operands) => self.combine(*operator, operands)?,
        })
    }

    fn is_member(&self, name: &str, role: Option<&str>) -> bool {
        let member = self.charter.member_named(name);
        let member = member.and_then(|member| self.charter.in_good_standing(member));
        member.is_some_and(|member| role.is_none_or(|role| role == member.role))
    }

    fn combine(
        &self,
        operator: Operator,
        [left, right]: &'a [Expression; 2],
    ) -> Result<Term<'a>, Violation> {
        use {Operator::*, Term::*};
        let left = self.evaluate(left)?;
        match (operator, left) {
            (And, Truth(false)) | (Or, Truth(true)) => return Ok(left),
            (Otherwise, Number(_) | Text(_)) => return Ok(left),
            _ => {}
        }
        Ok(match (operator, left, self.evaluate(right)?) {
            (And, _, right @ Truth(false)) | (Or, _, right @ Truth(true)) => right,
            (And | Or, Truth(_), right) | (Otherwise, _, right) => right,
            (Compare(holds), Number(left), Number(right)) => Truth(holds(left.cmp(&right))),
            (Compare(holds), Text(left), Text(right)) => Truth(holds(left.cmp(right))),
            (Arithmetic(apply), Number(left), Number(right)) => {
                apply(left, right).map_or(Unknown, Number)
            }
            (Price, Text(list), Text(code)) => fields::price(list, code).map_or(Unknown, Number),
            _ => Unknown,
        })
    }
}
