//! From the text of a rule to an [`Expression`] whose names and types have been checked.
//!
//! ```text
//! condition = "if" either "then" either | either
//! either    = both { "or" both }
//! both      = test { "and" test }
//! test      = "not" test | "exists" ( RECORD | [ RECORD "." ] FIELD )
//!           | "body" ( "=" | "!=" ) "old" "." "body"
//!           | value [ COMPARISON value | "is" ROLE | "is" "running" "off" ]
//! value     = sum [ "otherwise" sum ]
//! sum       = product { ( "+" | "-" ) product }
//! product   = atom { ( "*" | "/" ) atom }
//! atom      = NUMBER | 'WORD' | {SEGMENT} | "author" | "now" | [ RECORD "." ] FIELD [ "[" value "]" ]
//!           | ( "min" | "max" ) "(" value "," value ")" | "(" condition ")"
//!           | "sum" "(" value ")" | "each" "(" condition ")"
//! ```
//!
//! A list may be named only inside `sum` or `each`, where it stands for each of its entries in turn.

use std::cmp::Ordering;

use super::expression::{Expression, Operator, Source, Template};
use super::fields::{self, Field, FieldType};
use super::{Table, braced};
use crate::{Level, MemberTerms, limits};

/// These cannot name a field or a consulted record.
pub(super) const RESERVED: [&str; 16] = [
    "and",
    "author",
    "each",
    "exists",
    "if",
    "is",
    "max",
    "min",
    "not",
    "old",
    "or",
    "otherwise",
    "shard",
    "sum",
    "then",
    "time",
];

/// These came with level 3, when a field could have either name already. In its table, the word means that field.
pub(super) const NOW: &str = "now";
pub(super) const BODY: &str = "body";

/// What the names in one table's rules stand for.
pub(super) struct Names<'a> {
    pub table: &'a Table,
    pub consulted: &'a [(&'a str, &'a Table)],
    pub members: &'a [MemberTerms],
    pub level: Level,
}

#[derive(Clone, PartialEq, Eq)]
enum Type {
    Truth,
    Of(FieldType),
}

const NUMBER: Type = Type::Of(FieldType::Number);
const WORD: Type = Type::Of(FieldType::Word);

impl Type {
    fn name(&self) -> &'static str {
        match self {
            Type::Truth => "a condition",
            Type::Of(FieldType::Number) => "a number",
            Type::Of(FieldType::Word | FieldType::OneOf(_)) => "a word",
            Type::Of(FieldType::Prices) => "a list of prices",
            Type::Of(FieldType::List(_)) => "a list",
        }
    }
}

struct Typed(Expression, Type);

type Parsed = Result<Typed, String>;

impl Typed {
    fn expect(self, wanted: &Type) -> Result<Expression, String> {
        match self {
            Typed(found, of) if of.name() == wanted.name() => Ok(found),
            Typed(segment @ Expression::Segment(_), _) if *wanted == NUMBER => {
                Ok(Expression::AsNumber(segment.into()))
            }
            Typed(_, of) => Err(format!("it has {} where {} must be", of.name(), wanted.name())),
        }
    }

    /// Joins two operands of the type `takes`.
    fn join(self, operator: Operator, right: Typed, takes: &Type, gives: Type) -> Parsed {
        let operands = [self.expect(takes)?, right.expect(takes)?];
        Ok(Typed(Expression::Binary(operator, operands.into()), gives))
    }

    /// The type that both must have. A misspelt state would otherwise just never match.
    fn common_type(&self, other: &Typed) -> Result<Type, String> {
        for pair in [(&self.1, &other.0), (&other.1, &self.0)] {
            if let (Type::Of(FieldType::OneOf(choices)), Expression::Word(word)) = pair
                && !choices.contains(word)
            {
                return Err(format!("'{word}' is not one of {}", choices.join(", ")));
            }
        }
        match if other.1 == NUMBER { &other.1 } else { &self.1 } {
            Type::Truth => Err("conditions are joined by `and` and `or`".into()),
            common => Ok(common.clone()),
        }
    }
}

impl Names<'_> {
    pub fn condition(&self, text: &str) -> Result<Expression, String> {
        self.parse(text)?.expect(&Type::Truth)
    }

    pub fn number(&self, text: &str) -> Result<Expression, String> {
        self.parse_value(text)?.expect(&NUMBER)
    }

    /// A key of `of`. Each of its segments is plain text, or a segment or a field in braces.
    pub fn template(&self, text: &str, of: &Table) -> Result<Template, String> {
        let segment = |text: &str| match braced(text) {
            None if crate::charter::is_name(text) => Ok(Expression::Word(text.into())),
            None => Err(format!("`{text}` is neither a plain word nor a name in braces")),
            Some(name) if self.table.names.iter().any(|it| it == name) => Ok(self.parse(text)?.0),
            Some(name) => match self.parse_value(name)? {
                Typed(number, NUMBER) => Ok(number),
                word => word.expect(&WORD),
            },
        };
        let segments: Vec<_> = text.split('/').skip(1).map(segment).collect::<Result<_, _>>()?;
        if segments.len() != of.names.len() {
            return Err(format!("a key of {} has {} segments", of.name, of.names.len()));
        }
        Ok(Template { table: of.name.clone(), segments })
    }

    /// Part of a key, or an amount. Its author must know it before its transaction has a timestamp.
    fn parse_value(&self, text: &str) -> Parsed {
        let value = self.parse(text)?;
        let is_timed = value.0.any(&Expression::is_now);
        if is_timed { Err("only a condition can use `now`".into()) } else { Ok(value) }
    }

    /// Whether [`NOW`] or [`BODY`] has its own meaning here.
    fn has_keyword(&self, word: &str) -> Result<bool, String> {
        match self.table.field(word) {
            None if self.level < Level::THIRD => Err(format!("`{word}` needs {}", Level::THIRD)),
            field => Ok(field.is_none()),
        }
    }

    fn parse(&self, text: &str) -> Parsed {
        let tokens = tokens(text)?;
        let mut parser = Parser { names: self, tokens: &tokens, lists: None };
        let parsed = parser.condition()?;
        parser.tokens.first().map_or(Ok(parsed), |extra| Err(format!("`{extra}` is out of place")))
    }

    fn record(&self, name: &str) -> Result<(Source, &Table), String> {
        match self.consulted.iter().position(|(consulted, _)| *consulted == name) {
            Some(number) => Ok((Source::Consulted(number), self.consulted[number].1)),
            None if name == "old" => Ok((Source::Old, self.table)),
            None => Err(format!("`{name}` is not a record that can be consulted here")),
        }
    }
}

pub(super) fn tokens(text: &str) -> Result<Vec<&str>, String> {
    let (mut tokens, mut rest) = (Vec::new(), text.trim_start());
    while let Some(first) = rest.chars().next() {
        let through = |last| rest[1..].find(last).map(|end| end + 2);
        let is_name = |next: char| next.is_ascii_alphanumeric() || next == '_';
        let length = match first {
            '\'' => through('\'').ok_or("a quote is not closed")?,
            '{' => through('}').ok_or("a brace is not closed")?,
            '!' | '<' | '>' if rest[1..].starts_with('=') => 2,
            _ if is_name(first) => rest.find(|next| !is_name(next)).unwrap_or(rest.len()),
            _ => first.len_utf8(),
        };
        tokens.push(&rest[..length]);
        rest = rest[length..].trim_start();
    }
    if tokens.len() > limits::RULE_TOKENS {
        return Err(format!("it has over {} words and signs: split it", limits::RULE_TOKENS));
    }
    Ok(tokens)
}

fn quoted(token: &str) -> Option<&str> {
    token.strip_prefix('\'')?.strip_suffix('\'')
}

struct Parser<'a> {
    names: &'a Names<'a>,
    tokens: &'a [&'a str],
    /// Inside `sum` or `each`, how many lists it has named so far.
    lists: Option<usize>,
}

impl<'a> Parser<'a> {
    fn next(&mut self) -> Result<&'a str, String> {
        self.tokens.split_off_first().copied().ok_or("it ends too soon".into())
    }

    fn take(&mut self, token: &str) -> bool {
        self.tokens.first() == Some(&token) && self.next().is_ok()
    }

    fn require(&mut self, token: &str) -> Result<(), String> {
        self.take(token).then_some(()).ok_or(format!("`{token}` is missing"))
    }

    fn condition(&mut self) -> Parsed {
        if !self.take("if") {
            return self.either();
        }
        let unless = Expression::Not(self.either()?.expect(&Type::Truth)?.into());
        self.require("then")?;
        Typed(unless, Type::Truth).join(Operator::Or, self.either()?, &Type::Truth, Type::Truth)
    }

    /// Operands of one type, joined from the left by any of some operators.
    fn series(
        &mut self,
        operand: fn(&mut Self) -> Parsed,
        operators: &[(&str, Operator)],
        of: Type,
    ) -> Parsed {
        let mut left = operand(self)?;
        while let Some((_, operator)) = operators.iter().find(|(token, _)| self.take(token)) {
            left = left.join(*operator, operand(self)?, &of, of.clone())?;
        }
        Ok(left)
    }

    fn either(&mut self) -> Parsed {
        self.series(Self::both, &[("or", Operator::Or)], Type::Truth)
    }

    fn both(&mut self) -> Parsed {
        self.series(Self::test, &[("and", Operator::And)], Type::Truth)
    }

    fn test(&mut self) -> Parsed {
        let truth = |expression| Ok(Typed(expression, Type::Truth));
        if self.take("not") {
            return truth(Expression::Not(self.test()?.expect(&Type::Truth)?.into()));
        }
        if self.take("exists") {
            return truth(self.existence()?);
        }
        if let [BODY, sign @ ("=" | "!="), "old", ".", BODY, rest @ ..]
        | ["old", ".", BODY, sign @ ("=" | "!="), BODY, rest @ ..] = self.tokens
            && self.names.has_keyword(BODY)?
        {
            if self.names.table.kind.is_counter() {
                return Err("a counter has no body".into());
            }
            self.tokens = rest;
            let kept = Expression::KeepsBody;
            return truth(if *sign == "=" { kept } else { Expression::Not(kept.into()) });
        }
        let left = self.value()?;
        if let ["is", "running", "off", rest @ ..] = self.tokens {
            self.tokens = rest;
            return truth(Expression::IsRunningOff(left.expect(&WORD)?.into()));
        }
        if self.take("is") {
            return truth(Expression::IsMember(left.expect(&WORD)?.into(), self.role()?));
        }
        let (holds, orders): (fn(Ordering) -> bool, _) = match self.tokens.first().copied() {
            Some("=") => (Ordering::is_eq, false),
            Some("!=") => (Ordering::is_ne, false),
            Some("<") => (Ordering::is_lt, true),
            Some("<=") => (Ordering::is_le, true),
            Some(">") => (Ordering::is_gt, true),
            Some(">=") => (Ordering::is_ge, true),
            _ => return Ok(left),
        };
        self.next()?;
        let right = self.value()?;
        let takes = if orders { NUMBER } else { left.common_type(&right)? };
        left.join(Operator::Compare(holds), right, &takes, Type::Truth)
    }

    fn existence(&mut self) -> Result<Expression, String> {
        let first = self.next()?;
        let record = self.names.record(first);
        let is_own_field = record.is_err() && self.names.table.field(first).is_some();
        if !is_own_field && self.tokens.first() != Some(&".") {
            return Ok(Expression::Exists(record?.0));
        }
        match self.named_field(first)? {
            (field, Field { optional: true, .. }) => Ok(Expression::Has(field.into())),
            (_, Field { name, .. }) => {
                Err(format!("`{name}` is not optional, so every record has it"))
            }
        }
    }

    fn role(&mut self) -> Result<Option<String>, String> {
        let token = self.next()?;
        match quoted(token).unwrap_or(token) {
            "member" => Ok(None),
            role if self.names.members.iter().any(|member| member.role == role) => {
                Ok(Some(role.into()))
            }
            role => Err(format!("`{role}` is neither `member` nor a role that some member has")),
        }
    }

    fn value(&mut self) -> Parsed {
        let left = self.sum()?;
        if !self.take("otherwise") {
            return Ok(left);
        }
        let right = self.sum()?;
        let common = left.common_type(&right)?;
        left.join(Operator::Otherwise, right, &common, common.clone())
    }

    fn sum(&mut self) -> Parsed {
        let add = ("+", Operator::Arithmetic(i128::checked_add));
        let subtract = ("-", Operator::Arithmetic(i128::checked_sub));
        self.series(Self::product, &[add, subtract], NUMBER)
    }

    fn product(&mut self) -> Parsed {
        let multiply = ("*", Operator::Arithmetic(i128::checked_mul));
        let divide = ("/", Operator::Arithmetic(i128::checked_div));
        self.series(Self::atom, &[multiply, divide], NUMBER)
    }

    fn atom(&mut self) -> Parsed {
        let token = self.next()?;
        if let Some(number) = fields::number(token) {
            return Ok(Typed(Expression::Number(number), NUMBER));
        }
        if let Some(word) = quoted(token) {
            return Ok(Typed(Expression::Word(word.into()), WORD));
        }
        if let Some(segment) = braced(token) {
            return Ok(Typed(Expression::Segment(self.names.table.place(segment)?), WORD));
        }
        match token {
            "author" => Ok(Typed(Expression::Author, WORD)),
            NOW if self.tokens.first() != Some(&".") && self.names.has_keyword(NOW)? => {
                Ok(Typed(Expression::Now, NUMBER))
            }
            "min" => self.pair(|a, b| Some(a.min(b))),
            "max" => self.pair(|a, b| Some(a.max(b))),
            "sum" => self.over_lists(Expression::Sum, NUMBER),
            "each" => self.over_lists(Expression::Each, Type::Truth),
            "(" => self.condition().and_then(|inner| self.require(")").map(|()| inner)),
            _ => self.field(token),
        }
    }

    /// They do not nest, so a rule costs no more than its length times that of its lists.
    fn over_lists(&mut self, gather: fn(Box<Expression>) -> Expression, of: Type) -> Parsed {
        if self.lists.replace(0).is_some() {
            return Err("`sum` and `each` cannot be inside one another".into());
        }
        self.require("(")?;
        let inner = self.condition()?.expect(&of)?;
        self.require(")")?;
        match self.lists.take() {
            Some(1..) => Ok(Typed(gather(inner.into()), of)),
            _ => Err("`sum` and `each` need a list to go through".into()),
        }
    }

    fn pair(&mut self, choose: fn(i128, i128) -> Option<i128>) -> Parsed {
        self.require("(")?;
        let left = self.value()?;
        self.require(",")?;
        let right = self.value()?;
        self.require(")")?;
        left.join(Operator::Arithmetic(choose), right, &NUMBER, NUMBER)
    }

    fn named_field(&mut self, first: &'a str) -> Result<(Expression, &'a Field), String> {
        let ((source, table), name) = match self.take(".") {
            true => (self.names.record(first).map(|(it, table)| (Some(it), table))?, self.next()?),
            false => ((None, self.names.table), first),
        };
        let place = table.fields.iter().position(|declared| declared.name == name);
        let hint =
            if name == BODY { ". A rule can only ask whether `body = old.body`" } else { "" };
        let place = place.ok_or(format!("{} has no field `{name}`{hint}", table.name))?;
        let field = source.map_or(Expression::Own(place), |it| Expression::Field(it, name.into()));
        Ok((field, &table.fields[place]))
    }

    fn field(&mut self, first: &'a str) -> Parsed {
        let (field, Field { name, of, optional }) = self.named_field(first)?;
        let (field, of) = match (of, &mut self.lists) {
            (FieldType::List(entry), Some(lists)) => {
                *lists += 1;
                (Expression::Entries { list: field.into(), optional: *optional }, &**entry)
            }
            (FieldType::List(_), None) => {
                return Err(format!("`{name}` is a list, so it must be inside `sum` or `each`"));
            }
            _ => (field, of),
        };
        match of {
            FieldType::Number => Ok(Typed(Expression::AsNumber(field.into()), NUMBER)),
            FieldType::Prices if self.take("[") => {
                let operands = [field, self.value()?.expect(&WORD)?];
                self.require("]")?;
                Ok(Typed(Expression::Binary(Operator::Price, operands.into()), NUMBER))
            }
            _ => Ok(Typed(field, Type::Of(of.clone()))),
        }
    }
}
