//! Writing JSON out again with its numbers as they were spelt. A [`Value`] holds doubles, in which 7.40 is 7.4.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize, Serializer};
use serde_json::Value;
use serde_json::value::RawValue;

/// The text that a value was read from, if it has any.
#[derive(Clone, Copy, Default)]
pub struct Spelling<'a>(Option<&'a RawValue>);

impl<'a> Spelling<'a> {
    pub fn of(text: &'a [u8]) -> Spelling<'a> {
        Spelling(serde_json::from_slice(text).ok())
    }

    fn read<T: Deserialize<'a> + Default>(self) -> T {
        self.0.and_then(|text| serde_json::from_str(text.get()).ok()).unwrap_or_default()
    }

    fn fields(self) -> BTreeMap<String, &'a RawValue> {
        self.read()
    }

    pub fn field(self, name: &str) -> Spelling<'a> {
        Spelling(self.fields().remove(name))
    }

    /// Those of a list's items, and then none for ever.
    pub fn items(self) -> impl Iterator<Item = Spelling<'a>> {
        let given = self.read::<Vec<&RawValue>>().into_iter().map(Some);
        given.chain(std::iter::repeat(None)).map(Spelling)
    }

    /// As `value.to_string()`, but for each number that the text has in the same place.
    pub fn write(self, value: &Value) -> String {
        serde_json::to_string(&Spelt(value, self)).expect("any value can be written")
    }
}

struct Spelt<'a>(&'a Value, Spelling<'a>);

impl Serialize for Spelt<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let &Spelt(value, text) = self;
        match value {
            Value::Number(_) if text.read::<Value>() == *value => text.0.serialize(serializer),
            Value::Array(items) => serializer
                .collect_seq(items.iter().zip(text.items()).map(|(it, text)| Spelt(it, text))),
            Value::Object(fields) => {
                let texts = text.fields();
                let spelt =
                    |(name, it)| (name, Spelt(it, Spelling(texts.get::<String>(name).copied())));
                serializer.collect_map(fields.iter().map(spelt))
            }
            _ => value.serialize(serializer),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_keeps_its_spelling_unless_it_has_been_changed() {
        let text = br#"{"b": [0.010, 7.40], "a": {"c": 0.000000120}}"#;
        let mut value: Value = serde_json::from_slice(text).unwrap();
        (value["b"][1], value["d"]) = (8.5.into(), 1.into());
        assert_eq!(
            Spelling::of(text).write(&value),
            r#"{"a":{"c":0.000000120},"b":[0.010,8.5],"d":1}"#
        );
    }
}
