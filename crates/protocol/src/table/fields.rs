//! The part of a record that rules can see.

use std::fmt;

use smallvec::SmallVec;

use super::Steps;
use crate::limits;

/// The first line of a record, in a table that declares fields: `stage=paid amount=1200`.
///
/// Whatever follows that line is the record's body, which no rule reads. It is text so that anyone
/// can write a record, in any language, and read it in a receipt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Fields<'a>(pub(crate) &'a str);

/// Shows no contents, so that patient data cannot reach a log by accident.
impl fmt::Debug for Fields<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes of fields", self.0.len())
    }
}

impl<'a> Fields<'a> {
    /// A record's fields and its body, unless its first line is too long or is not text.
    pub fn split(value: &'a [u8]) -> Option<(Fields<'a>, &'a [u8])> {
        let start = &value[..value.len().min(limits::FIELD_BYTES + 1)];
        let end = memchr::memchr(b'\n', start).unwrap_or(start.len());
        let line = str::from_utf8(&value[..end]).ok().filter(|_| end <= limits::FIELD_BYTES)?;
        Some((Fields(line), value.get(end + 1..).unwrap_or_default()))
    }

    pub fn of(value: &'a [u8]) -> Option<Fields<'a>> {
        Fields::split(value).map(|(fields, _)| fields)
    }

    /// What a transaction quotes of a record. A replica checks it without knowing the record's table.
    pub(crate) fn quote(value: &'a [u8]) -> Fields<'a> {
        Fields::of(value).unwrap_or(Fields(""))
    }

    pub fn as_str(self) -> &'a str {
        self.0
    }

    pub fn text(self, name: &str) -> Option<&'a str> {
        self.each().find_map(|field| named(field, name))
    }

    /// The same, in a line that may be made up, and so have any number of fields.
    pub(crate) fn text_within(self, name: &str, steps: &Steps) -> Option<&'a str> {
        self.each().take_while(|field| steps.pass(field)).find_map(|field| named(field, name))
    }

    fn each(self) -> impl Iterator<Item = &'a str> {
        pieces(self.0, b' ')
    }

    pub fn number<T: TryFrom<i128>>(self, name: &str) -> Option<T> {
        number(self.text(name)?)?.try_into().ok()
    }

    /// The entries of a field of type `prices`. One that is not well-formed is `None`.
    pub fn prices(self, name: &str) -> Option<impl Iterator<Item = Option<(&'a str, i128)>>> {
        self.text(name).map(prices)
    }

    /// The text of each of these fields, in their order, if it has no other, each at most once and of
    /// its type, and lacks only optional ones.
    pub(crate) fn as_declared(self, declared: &[Field]) -> Option<Texts<'a>> {
        let mut texts = Texts::from_elem(None, declared.len());
        for field in self.each().filter(|_| !self.0.is_empty()) {
            let mut places = declared.iter().zip(0..);
            let (text, of, place) =
                places.find_map(|(it, place)| Some((named(field, &it.name)?, &it.of, place)))?;
            if texts[place].replace(text).is_some() || !of.fits(text) {
                return None;
            }
        }
        let is_whole = declared.iter().zip(&texts).all(|(it, text)| it.optional || text.is_some());
        is_whole.then_some(texts)
    }

    /// The first field for which it is not [as declared](Self::as_declared).
    pub(crate) fn bad_field(self, declared: &[Field]) -> Option<BadField> {
        let bad = |name: &str, problem: String| Some(BadField { name: name.into(), problem });
        for Field { name, of, optional } in declared {
            match self.each().filter_map(|field| named(field, name)).take(2).collect::<Vec<_>>()[..]
            {
                [] if !optional => return bad(name, "is missing".into()),
                [text] if !of.fits(text) => return bad(name, format!("must be {of}")),
                [_, _] => return bad(name, "is given twice".into()),
                _ => {}
            }
        }
        // Whatever does not look like a field may be a patient's data.
        let mut names = self.each().filter_map(|field| Some(field.split_once('=')?.0));
        let name = names.find(|name| declared.iter().all(|it| it.name != *name))?;
        let is_name = name.len() <= limits::NAME_BYTES && crate::charter::is_name(name);
        bad(name, "is not in its table".into()).filter(|_| is_name)
    }
}

/// A field for which a record does not fit its table. It holds nothing of the field's value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("whose field `{name}` {problem}")]
pub struct BadField {
    pub name: String,
    problem: String,
}

/// The fields of one record, in the order in which its table declares them.
pub(crate) type Texts<'a> = SmallVec<[Option<&'a str>; 12]>;

/// What `field` holds, if it has this name.
fn named<'a>(field: &'a str, name: &str) -> Option<&'a str> {
    // Most are ruled out by where their `=` is, without a comparison.
    let is_named = field.as_bytes().get(name.len()) == Some(&b'=') && field.starts_with(name);
    is_named.then(|| &field[name.len() + 1..])
}

/// Most fields and entries are shorter, and a call to the processor's vector instructions would cost more.
const SHORT_BYTES: usize = 24;

/// As [`str::split`], but quick on long pieces too.
pub(crate) fn pieces(text: &str, separator: u8) -> impl Iterator<Item = &str> {
    let mut rest = Some(text);
    std::iter::from_fn(move || {
        let text = rest?;
        let (near, far) = text.as_bytes().split_at(text.len().min(SHORT_BYTES));
        let in_far = || {
            Some(near.len() + memchr::memchr(separator, Some(far).filter(|it| !it.is_empty())?)?)
        };
        let end = near.iter().position(|byte| *byte == separator).or_else(in_far);
        rest = end.map(|end| &text[end + 1..]);
        Some(end.map_or(text, |end| &text[..end]))
    })
}

/// So many digits hold any counter's total, and the sum of any two fits in 128 bits.
const DIGITS: usize = 37;

/// Each number has one spelling, so that numbers can be compared as parts of keys.
pub(crate) fn number(text: &str) -> Option<i128> {
    let is_plain = (1..=DIGITS).contains(&text.len()) && (text == "0" || !text.starts_with('0'));
    // So few digits cannot overflow, and to check a product of 128 bits is slow.
    let append = |sum: i128, digit: u8| {
        digit.is_ascii_digit().then(|| sum.wrapping_mul(10) + i128::from(digit - b'0'))
    };
    is_plain.then(|| text.bytes().try_fold(0, append))?
}

/// A word can be a segment of a key.
fn is_word(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic() && !b"/,".contains(&byte))
}

pub(crate) fn prices(text: &str) -> impl Iterator<Item = Option<(&str, i128)>> {
    pieces(text, b',').filter(move |_| !text.is_empty()).map(|entry| {
        let (code, price) = entry.rsplit_once(':')?;
        is_word(code).then_some((code, number(price)?))
    })
}

/// The price of `code` in a list that [`fits`](FieldType::fits).
pub(crate) fn price(list: &str, code: &str, steps: &Steps) -> Option<i128> {
    // With a comma in it, a code would match across entries.
    if !(steps.pass(list) && steps.search(code) && is_word(code)) {
        return None;
    }
    // A search for two bytes stops only where it has found them, so all its work can be counted.
    let end = [*code.as_bytes().last()?, b':'];
    let finder = memchr::memmem::Finder::new(&end);
    let next = |from: usize| Some(from + finder.find(&list.as_bytes()[from..])? + 1);
    let colons = std::iter::successors(next(0), |colon| next(*colon));
    colons.take_while(|_| steps.pass(code)).find_map(|colon| {
        let before = list[..colon].strip_suffix(code)?;
        let begins_entry = before.is_empty() || before.ends_with(',');
        begins_entry.then(|| number(list[colon + 1..].split(',').next()?))?
    })
}

/// A field as its table declares it.
#[derive(Debug)]
pub(crate) struct Field {
    pub name: String,
    pub of: FieldType,
    /// Whether a record may lack it. Only such a field can be added to a table that has records.
    pub optional: bool,
}

impl Field {
    pub fn parse(name: &str, text: &str) -> Result<Field, String> {
        let rest = Field::if_optional(text);
        let of = FieldType::parse(rest.unwrap_or(text))?;
        Ok(Field { name: name.into(), of, optional: rest.is_some() })
    }

    /// Whether `value` begins with it.
    pub fn begins(&self, value: &[u8]) -> bool {
        value.strip_prefix(self.name.as_bytes()).is_some_and(|rest| rest.starts_with(b"="))
    }

    /// The type that follows `optional`. In `optional | required` that word is one of the choices.
    pub fn if_optional(text: &str) -> Option<&str> {
        text.strip_prefix("optional ").map(str::trim_start).filter(|rest| !rest.starts_with('|'))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FieldType {
    /// Whole, and not below 0.
    Number,
    Word,
    /// A number for each of some words: `73721:1200,99213:150`.
    Prices,
    OneOf(Vec<String>),
    /// One or more numbers, words or choices, with commas between them.
    List(Box<FieldType>),
}

impl fmt::Display for FieldType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            FieldType::Number => write!(formatter, "a whole number with no sign or leading 0"),
            FieldType::Word => write!(formatter, "a word of visible ASCII, without `/` or `,`"),
            FieldType::Prices => write!(formatter, "prices as in `a:12,b:7`, with each code once"),
            FieldType::OneOf(choices) => write!(formatter, "one of {}", choices.join(" | ")),
            FieldType::List(of) => write!(formatter, "a list with commas, and each entry {of}"),
        }
    }
}

impl FieldType {
    fn parse(text: &str) -> Result<FieldType, String> {
        if let Some(entry) = text.strip_prefix("list of ") {
            return match entry.trim() {
                entry if entry == "prices" || entry.starts_with("list of ") => {
                    Err("a list holds numbers, words or choices".into())
                }
                entry => Ok(FieldType::List(FieldType::parse(entry)?.into())),
            };
        }
        let choices: Vec<&str> = text.split('|').map(str::trim).collect();
        match choices[..] {
            ["number"] => Ok(FieldType::Number),
            ["word"] => Ok(FieldType::Word),
            ["prices"] => Ok(FieldType::Prices),
            [_, _, ..] if choices.iter().all(|choice| crate::charter::is_name(choice)) => {
                Ok(FieldType::OneOf(choices.into_iter().map(String::from).collect()))
            }
            _ => Err(format!(
                "`{text}` is not a type: use number, word, prices, choices such as `open | shut`, or \
                 a list such as `list of number`, perhaps after `optional`"
            )),
        }
    }

    fn fits(&self, text: &str) -> bool {
        match self {
            FieldType::Number => number(text).is_some(),
            FieldType::Word => is_word(text),
            FieldType::OneOf(choices) => choices.iter().any(|choice| choice == text),
            FieldType::List(of) => pieces(text, b',').all(|entry| of.fits(entry)),
            FieldType::Prices => {
                let codes: Option<Vec<_>> = prices(text).map(|entry| Some(entry?.0)).collect();
                codes.is_some_and(|mut codes| {
                    codes.sort_unstable();
                    codes.is_sorted_by(|a, b| a < b)
                })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_has_each_field_once_and_of_its_type() {
        let declared =
            [("n", "number"), ("p", "prices"), ("s", "on | off"), ("o", "optional word")];
        let declared = declared.map(|(name, of)| Field::parse(name, of).unwrap());
        let conforms =
            |value: &str| Fields::of(value.as_bytes()).unwrap().as_declared(&declared).is_some();
        assert!(conforms("n=0 p= s=on") && conforms("s=off p=a:1,b:c:2 n=10\nn=11"));
        assert!(conforms("o=x n=0 p= s=on"));
        for value in [
            "",
            "n=0 p=",
            "n=0 p= o=x",
            "n=0 p= s=on o=",
            "n=0 p= s=on o=x o=x",
            "n=0 p= s=on x=1",
            "n=0 p= s=on n=1",
            "n=0 n=1 s=on",
            "n=0  p= s=on",
            "n=07 p= s=on",
            "n=-1 p= s=on",
            "n=+1 p= s=on",
            "n=0 p=a:1,a:2 s=on",
            "n=0 p=a:1, s=on",
            "n=0 p= s=maybe",
        ] {
            assert!(!conforms(value), "{value}");
        }
    }

    #[test]
    fn a_price_is_found_only_under_its_whole_code() {
        let list = "17:1,7:x:2,71:3,7:4";
        assert_eq!(price("a:::5", "a::", &Steps::up_to(100)), Some(5));
        assert_eq!(
            ["7", "7:x", "17", "1"].map(|code| price(list, code, &Steps::up_to(100))),
            [Some(4), Some(2), Some(1), None]
        );
    }
}
