//! How bytes, values, versions and times are written in JSON.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::{GeneralPurpose, PAD};
use borsh::BorshSerialize;
use ledgerline_protocol::{KeyRange, Timestamp, Value, Version, encode, limits};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

const BASE64: GeneralPurpose =
    GeneralPurpose::new(&base64::alphabet::STANDARD, PAD.with_decode_allow_trailing_bits(true));

/// Bytes, in standard base64 with padding.
#[derive(Clone, Debug, ToSchema)]
#[schema(value_type = String, pattern = "^([A-Za-z0-9+/]{4})*([A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?$")]
pub struct Base64(pub Vec<u8>);

impl Base64 {
    /// The same bytes as in the files that `ledgerline verify` takes.
    pub fn of(value: &impl BorshSerialize) -> Base64 {
        Base64(encode(value))
    }
}

impl fmt::Display for Base64 {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&BASE64.encode(&self.0))
    }
}

impl FromStr for Base64 {
    type Err = base64::DecodeError;

    fn from_str(text: &str) -> Result<Base64, Self::Err> {
        BASE64.decode(text).map(Base64)
    }
}

impl Serialize for Base64 {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'a> Deserialize<'a> for Base64 {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = String::deserialize(deserializer)?.parse();
        bytes.map_err(|error| serde::de::Error::custom(format!("not base64: {error}")))
    }
}

/// A whole number up to 10^15 either way, which a float holds exactly. JSON Schema counts
/// `5.0` as an integer, and some languages write it so.
#[derive(Clone, Copy)]
pub struct Whole<T>(pub T);

impl<'a, T: TryFrom<i64>> Deserialize<'a> for Whole<T> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        let number = f64::deserialize(deserializer)?;
        let is_whole = number.fract() == 0.0 && number.abs() <= limits::AMOUNT as f64;
        let whole = T::try_from(number as i64).ok().filter(|_| is_whole);
        whole.map(Whole).ok_or_else(|| serde::de::Error::custom("not a whole number in its range"))
    }
}

/// A record's bytes. They come back as `text` whenever they are UTF-8, however they were sent.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(untagged, deny_unknown_fields, expecting = "a value has one field: text, or base64")]
pub enum Contents {
    Text { text: String },
    Binary { base64: Base64 },
}

impl From<&Value> for Contents {
    fn from(value: &Value) -> Contents {
        match str::from_utf8(value) {
            Ok(text) => Contents::Text { text: text.to_owned() },
            Err(_) => Contents::Binary { base64: Base64(value.to_vec()) },
        }
    }
}

impl From<&Contents> for Value {
    fn from(contents: &Contents) -> Value {
        match contents {
            Contents::Text { text } => text.as_bytes().into(),
            Contents::Binary { base64 } => base64.0.as_slice().into(),
        }
    }
}

/// A key range, and the version of all that it held. A commit can name it, as it is.
#[derive(PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Scanned {
    pub prefix: String,
    pub after: Option<String>,
    /// If the page has `more`, this is its last key and its moment.
    pub through: Option<String>,
    pub version: String,
}

pub fn range(prefix: &str, after: &Option<String>, through: &Option<String>) -> KeyRange {
    let key = |text: &Option<String>| text.as_deref().map(Into::into);
    KeyRange { prefix: prefix.into(), after: key(after), through: key(through) }
}

/// Versions are only ever compared, so this need not be reversible. A record's is its writer's id,
/// which lets a caller go on from its own commit without reading again.
pub fn version(version: Version) -> String {
    match version {
        Version::Absent => "absent".into(),
        Version::Written(stamp) => stamp.id.to_string(),
        Version::Adds(digest) => digest.to_string(),
    }
}

pub fn date(ts: Timestamp) -> String {
    humantime::format_rfc3339_micros(ts.date()).to_string()
}
