//! Dates and names in a rule that would not be read as their writer means them. Only a proposal is refused for one.

use super::expression::{Expression, Operator};
use super::idle::Idle;
use super::mistake::at;
use super::{fields, parse};
use crate::Charter;

/// A constant that `now` is compared with is a year, a day or milliseconds if it has four digits or more, and is not
/// among these. They run from the year 2001 to 33658.
const SECONDS: std::ops::Range<i128> = 1_000_000_000..1_000_000_000_000;

const HOW_TO_GIVE_A_TIME: &str =
    "`now` is in seconds since 1970, as `date -d 2030-01-31 +%s` prints them";

pub(super) fn misread_literals(charter: &Charter) -> Vec<Idle<'_>> {
    let mut found = Vec::new();
    for (terms, table) in charter.listed_tables() {
        for (clause, text, expression) in table.declared.as_written(terms) {
            let why = date_in(text).or_else(|| expression.find(&|it| misreading(it, charter)));
            found.extend(why.map(|why| (terms.pattern.as_str(), text.into(), at(&clause)(why))));
        }
    }
    found
}

/// Three numbers that could be a year, a month and a day, in any usual order, with `-` or `/` between them.
fn date_in(text: &str) -> Option<String> {
    let tokens = parse::tokens(text).ok()?;
    tokens.windows(5).enumerate().find_map(|(place, run)| {
        let &[a, sign @ ("-" | "/"), b, second_sign, c] = run else { return None };
        let [a, b, c] = [fields::number(a)?, fields::number(b)?, fields::number(c)?];
        // `x / 10 / 10 / 10` is no date.
        let stands_alone = place == 0 || tokens[place - 1] != sign;
        let is_date = |(year, month, day): (i128, i128, i128)| {
            ((1900..3000).contains(&year) || stands_alone && (10..100).contains(&year))
                && (1..=12).contains(&month)
                && (1..=31).contains(&day)
        };
        (sign == second_sign && [(a, b, c), (c, a, b), (c, b, a)].into_iter().any(is_date)).then(
            || {
                format!(
                    "`{}` would be read as arithmetic, and not as a date. {HOW_TO_GIVE_A_TIME}",
                    run.concat()
                )
            },
        )
    })
}

fn misreading(expression: &Expression, charter: &Charter) -> Option<String> {
    use Expression::*;
    let stranger = |name: &Expression| match name {
        Word(name) if charter.member_named(name).is_none() => {
            Some(format!("no member is called '{name}'"))
        }
        _ => None,
    };
    match expression {
        IsMember(name, _) | IsRunningOff(name) => stranger(name),
        Binary(Operator::Compare(_), operands) => match &**operands {
            [Author, name] | [name, Author] => stranger(name),
            [Now, time] | [time, Now] => {
                let time = constant(time).filter(|it| *it >= 1_000 && !SECONDS.contains(it))?;
                Some(format!("{time} is no likely time. {HOW_TO_GIVE_A_TIME}"))
            }
            _ => None,
        },
        _ => None,
    }
}

fn constant(expression: &Expression) -> Option<i128> {
    match expression {
        Expression::Number(number) => Some(*number),
        Expression::Binary(Operator::Arithmetic(apply), operands) => {
            apply(constant(&operands[0])?, constant(&operands[1])?)
        }
        _ => None,
    }
}
