//! JSON that has one meaning. Of a key that an object repeats, `serde_json` would silently keep the last.

use std::collections::BTreeSet;
use std::fmt;

use serde::de::{
    Deserialize, DeserializeOwned, Deserializer, Error, MapAccess, SeqAccess, Visitor,
};

use crate::{NOT_UTF8, without_mark};

/// As [`serde_json::from_slice`], but it skips a byte order mark, and refuses a repeated key by its name.
pub fn parse<T: DeserializeOwned>(bytes: impl AsRef<[u8]>) -> serde_json::Result<T> {
    serde_json::from_str(checked(bytes.as_ref())?)
}

/// The text of one value, if it is well-formed and repeats no key.
pub fn checked(bytes: &[u8]) -> serde_json::Result<&str> {
    let text = str::from_utf8(without_mark(bytes)).map_err(|_| Error::custom(NOT_UTF8))?;
    serde_json::from_str(text).map(|Unrepeated| text)
}

/// Any value in which no object has a key twice.
struct Unrepeated;

impl<'a> Deserialize<'a> for Unrepeated {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Unrepeated, D::Error> {
        deserializer.deserialize_any(Unrepeated)
    }
}

macro_rules! accept {
    ($($method:ident($($of:ty)?)),*) => {
        $(fn $method<E>(self $(, _: $of)?) -> Result<Unrepeated, E> {
            Ok(self)
        })*
    };
}

impl<'a> Visitor<'a> for Unrepeated {
    type Value = Unrepeated;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("any value")
    }

    accept!(
        visit_unit(),
        visit_bool(bool),
        visit_i64(i64),
        visit_u64(u64),
        visit_f64(f64),
        visit_str(&str)
    );

    fn visit_seq<A: SeqAccess<'a>>(self, mut items: A) -> Result<Unrepeated, A::Error> {
        while let Some(Unrepeated) = items.next_element()? {}
        Ok(self)
    }

    fn visit_map<A: MapAccess<'a>>(self, mut entries: A) -> Result<Unrepeated, A::Error> {
        let mut keys = BTreeSet::new();
        while let Some(key) = entries.next_key::<String>()? {
            if let Some(key) = keys.replace(key) {
                return Err(Error::custom(format!("the key {key:?} is given twice")));
            }
            entries.next_value::<Unrepeated>()?;
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn a_mark_is_skipped_and_a_repeated_key_is_named_at_any_depth() {
        let text = "\u{feff}{\"a\": [null, true, -1, 1.5, {\"a\": \"b\"}], \"b\": 2}";
        assert_eq!(
            parse::<Value>(text).unwrap(),
            json!({"a": [null, true, -1, 1.5, {"a": "b"}], "b": 2})
        );
        let said = parse::<Value>(r#"{"a": [{"W1": 1, "W\u0031": 1}]}"#).unwrap_err().to_string();
        assert!(said.starts_with("the key \"W1\" is given twice at line 1"), "{said}");
        assert!(parse::<Value>(b"\xff\xfe{\0}\0").unwrap_err().to_string().contains("UTF-8"));
    }
}
