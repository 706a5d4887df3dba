//! How much memory JSON takes as a tree. Small objects take a hundred times their text, so its length does not tell.

use std::fmt;

use serde::de::{DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::Value;

/// About what an allocator gives out for the first node of a map, for the first room in a list, for each further
/// entry of either, and for a string beside its bytes.
const OBJECT: usize = 640;
const ARRAY: usize = 128;
const ENTRY: usize = 64;
const STRING: usize = 24;

/// The bytes that the [`Value`] of a text would take. If it is malformed, they are those of what comes before the fault.
pub fn of_text(text: &[u8]) -> usize {
    let mut weight = 0;
    let _ = serde_json::Deserializer::from_slice(text).deserialize_any(Scale(&mut weight));
    weight
}

pub fn of(value: &Value) -> usize {
    let mut weight = 0;
    value.deserialize_any(Scale(&mut weight)).expect("any value can be weighed");
    weight
}

struct Scale<'a>(&'a mut usize);

impl<'a> DeserializeSeed<'a> for Scale<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'a>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

macro_rules! weightless {
    ($($method:ident($($of:ty)?)),*) => {
        $(fn $method<E>(self $(, _: $of)?) -> Result<(), E> {
            Ok(())
        })*
    };
}

impl<'a> Visitor<'a> for Scale<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("any value")
    }

    weightless!(visit_unit(), visit_bool(bool), visit_i64(i64), visit_u64(u64), visit_f64(f64));

    fn visit_str<E>(self, text: &str) -> Result<(), E> {
        *self.0 += STRING + text.len();
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'a>>(self, mut items: A) -> Result<(), A::Error> {
        let mut count = 0;
        while items.next_element_seed(Scale(self.0))?.is_some() {
            count += 1;
            *self.0 += growth(ARRAY, count);
        }
        Ok(())
    }

    fn visit_map<A: MapAccess<'a>>(self, mut entries: A) -> Result<(), A::Error> {
        let mut count = 0;
        while entries.next_key_seed(Scale(self.0))?.is_some() {
            count += 1;
            *self.0 += growth(OBJECT, count);
            entries.next_value_seed(Scale(self.0))?;
        }
        Ok(())
    }
}

/// What the entry with this `number` adds to a collection that takes its `first` room at once.
fn growth(first: usize, number: usize) -> usize {
    match number {
        1 => first,
        _ if number * ENTRY > first => ENTRY,
        _ => 0,
    }
}
