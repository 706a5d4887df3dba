//! What a rule says, and whether a write makes it true.
//!
//! An expression has no call and no side effect, and [`parse`](super::parse) bounds its size. Its only
//! loop is one pass over lists, which are part of the transaction.

use std::cell::OnceCell;
use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::fmt::Write;

use super::Segments;
use super::fields::{self, Fields};
use crate::{Charter, Key, MemberTerms, Timestamp, Violation, limits};

/// For so few codes it is cheaper to search a list of prices for each than to sort it.
const FEW_CODES: usize = 8;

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
    /// Each entry of a list in turn.
    Entries(Box<Expression>),
    Sum(Box<Expression>),
    Each(Box<Expression>),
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
// A whole word for the tag, so that terms are copied in aligned pieces.
#[repr(u64)]
pub(crate) enum Term<'a> {
    /// A field of a record that does not exist, a price that is not listed, or an overflow. As with
    /// SQL's null, whatever depends on it is unknown too, and a rule that is unknown is broken.
    Unknown,
    Truth(bool),
    Number(i128),
    Text(&'a str),
}

/// What part of an expression comes to inside `sum` or `each`.
enum Column<'a> {
    Same(Term<'a>),
    /// A term for each place in the lists.
    Varying(Vec<Term<'a>>),
}

impl<'a> Column<'a> {
    fn map(self, change: impl Fn(Term<'a>) -> Term<'a>) -> Column<'a> {
        match self {
            Column::Same(term) => Column::Same(change(term)),
            Column::Varying(terms) => Column::Varying(terms.into_iter().map(change).collect()),
        }
    }

    /// Lists of different lengths have no places in common, which leaves no terms at all.
    fn combine(self, operator: Operator, right: Column<'a>) -> Column<'a> {
        use Column::*;
        match (operator, self, right) {
            (Operator::Price, Same(Term::Text(list)), Varying(codes))
                if codes.len() > FEW_CODES =>
            {
                let prices: BTreeMap<_, _> = fields::prices(list).flatten().collect();
                Varying(codes).map(|code| match code {
                    Term::Text(code) => {
                        prices.get(code).copied().map_or(Term::Unknown, Term::Number)
                    }
                    _ => Term::Unknown,
                })
            }
            (_, Same(left), right) => right.map(|right| operator.apply(left, right)),
            (_, left, Same(right)) => left.map(|left| operator.apply(left, right)),
            (_, Varying(left), Varying(right)) if left.len() == right.len() => {
                Varying(left.into_iter().zip(right).map(|(a, b)| operator.apply(a, b)).collect())
            }
            _ => Varying(Vec::new()),
        }
    }

    fn reduce(self, operator: Operator) -> Term<'a> {
        let Column::Varying(terms) = self else { return Term::Unknown };
        terms.into_iter().reduce(|a, b| operator.apply(a, b)).unwrap_or(Term::Unknown)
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

    pub fn fill(&self, template: &'a Template) -> Result<Option<String>, Violation> {
        self.unless_failed(self.key(template))
    }

    fn unless_failed<T>(&self, value: T) -> Result<T, Violation> {
        self.failure.get().map_or(Ok(value), |violation| Err(*violation))
    }

    fn record(&self, source: Source) -> Option<Fields<'a>> {
        let kept = match source {
            Source::New => return self.new,
            Source::Old => &self.old,
            Source::Consulted(number) => &self.consulted[number],
        };
        *kept.get_or_init(|| self.look_up(source))
    }

    /// After one has failed, no other is looked up: it may not bear on the rule at all.
    fn look_up(&self, source: Source) -> Option<Fields<'a>> {
        let found = match source {
            _ if self.failure.get().is_some() => return None,
            Source::Consulted(number) => self.records.after(&self.key(&self.consults[number])?),
            _ => self.records.before(self.key.as_str()).map(|old| Some(old?.1)),
        };
        found.map_err(|violation| self.failure.set(violation)).ok()?
    }

    /// The key that `template` names, unless one of its segments is unknown.
    fn key(&self, template: &'a Template) -> Option<String> {
        let mut key = String::with_capacity(limits::KEY_BYTES);
        key.push_str(&template.table);
        for segment in &template.segments {
            key.push('/');
            match self.term(segment) {
                Term::Text(text) => key.push_str(text),
                Term::Number(number) => write!(key, "{number}").expect("a string takes anything"),
                Term::Unknown | Term::Truth(_) => return None,
            }
        }
        Some(key)
    }

    fn term(&self, expression: &'a Expression) -> Term<'a> {
        match expression {
            Expression::Number(number) => Term::Number(*number),
            Expression::Word(word) => Term::Text(word),
            Expression::Segment(place) => Term::Text(self.segments[*place]),
            Expression::Author => Term::Text(&self.author.name),
            Expression::Field(source, name) => {
                self.record(*source).and_then(|it| it.text(name)).map_or(Term::Unknown, Term::Text)
            }
            Expression::Exists(source) => Term::Truth(self.record(*source).is_some()),
            Expression::IsMember(inner, _)
            | Expression::Not(inner)
            | Expression::AsNumber(inner) => self.convert(expression, self.term(inner)),
            Expression::Binary(operator, operands) => self.combine(*operator, operands),
            Expression::Entries(_) => {
                unreachable!("the parser keeps lists inside `sum` and `each`")
            }
            Expression::Sum(inner) => {
                self.column(inner).reduce(Operator::Arithmetic(i128::checked_add))
            }
            Expression::Each(inner) => self.column(inner).reduce(Operator::And),
        }
    }

    /// Evaluates all places of the lists at once, so that each field is found and split only once.
    fn column(&self, expression: &'a Expression) -> Column<'a> {
        match expression {
            Expression::Entries(field) => Column::Varying(match self.term(field) {
                Term::Text(list) => fields::pieces(list, b',').map(Term::Text).collect(),
                _ => Vec::new(),
            }),
            Expression::IsMember(inner, _)
            | Expression::Not(inner)
            | Expression::AsNumber(inner) => {
                self.column(inner).map(|term| self.convert(expression, term))
            }
            Expression::Binary(operator, operands) => {
                self.column(&operands[0]).combine(*operator, self.column(&operands[1]))
            }
            _ => Column::Same(self.term(expression)),
        }
    }

    /// Applies an expression that has one operand.
    fn convert(&self, expression: &Expression, operand: Term) -> Term<'a> {
        match (expression, operand) {
            (Expression::IsMember(_, role), Term::Text(name)) => {
                Term::Truth(self.is_member(name, role.as_deref()))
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
            _ => operator.apply(left, self.term(right)),
        }
    }
}

impl Operator {
    fn apply<'a>(self, left: Term<'a>, right: Term<'a>) -> Term<'a> {
        use {Operator::*, Term::*};
        match (self, left, right) {
            (And, Truth(false), _) | (Or, Truth(true), _) => left,
            (Otherwise, Number(_) | Text(_), _) => left,
            (And, _, Truth(false)) | (Or, _, Truth(true)) => right,
            (And | Or, Truth(_), _) | (Otherwise, ..) => right,
            (Compare(holds), Number(left), Number(right)) => Truth(holds(left.cmp(&right))),
            (Compare(holds), Text(left), Text(right)) => Truth(holds(left.cmp(right))),
            (Arithmetic(apply), Number(left), Number(right)) => {
                apply(left, right).map_or(Unknown, Number)
            }
            (Price, Text(list), Text(code)) => fields::price(list, code).map_or(Unknown, Number),
            _ => Unknown,
        }
    }
}
