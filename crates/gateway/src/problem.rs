//! Every error, in the form of RFC 9457.

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::response::{IntoResponse, Response};
use ledgerline_client::{Culprit, Error, Explanation, Key, Outage, Refusal};
use serde::Serialize;
use utoipa::ToSchema;

use crate::discretion::caller_may_read;
use crate::forms::Base64;
use crate::note_transaction;

pub(crate) const MEDIA_TYPE: &str = "application/problem+json";

macro_rules! problem_types {
    ($($variant:ident $name:literal $status:ident $title:literal,)*) => {
        /// Which kind of error it is. Programs should go by this, and not by the text.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum ProblemType {
            $($variant,)*
        }

        impl ProblemType {
            pub(crate) const ALL: &[ProblemType] = &[$(ProblemType::$variant,)*];

            pub(crate) fn name(self) -> &'static str {
                match self { $(ProblemType::$variant => $name,)* }
            }

            pub(crate) fn status(self) -> StatusCode {
                match self { $(ProblemType::$variant => StatusCode::$status,)* }
            }

            pub(crate) fn title(self) -> &'static str {
                match self { $(ProblemType::$variant => $title,)* }
            }
        }
    };
}

problem_types! {
    Conflict "conflict" CONFLICT "Not saved: read again, and then commit again",
    AlreadyExists "already-exists" CONFLICT "Not saved: a record that it creates already exists",
    KeyReused "key-reused" UNPROCESSABLE_ENTITY "Not saved: its Idempotency-Key stands for other writes",
    Denied "denied" FORBIDDEN "It breaks a limit or a table's rules",
    Unavailable "unavailable" SERVICE_UNAVAILABLE "Nothing was done: try again later",
    Unknown "unknown" GATEWAY_TIMEOUT "It may have been saved: ask for its outcome",
    NotKept "not-kept" NOT_FOUND "The replicas no longer keep that",
    NotFound "not-found" NOT_FOUND "There is no such thing",
    Unauthorized "unauthorized" UNAUTHORIZED "The token is missing or wrong",
    OutOfScope "out-of-scope" FORBIDDEN "The token lacks the scope that this route needs",
    Malformed "malformed" BAD_REQUEST "The request does not fit the OpenAPI document",
    TooLarge "too-large" PAYLOAD_TOO_LARGE "The request is too large",
    MethodNotAllowed "method-not-allowed" METHOD_NOT_ALLOWED "This route takes another method",
}

impl ProblemType {
    pub(crate) fn uri(self) -> String {
        format!("urn:ledgerline:{}", self.name())
    }
}

/// Why a request failed. Unless its type is `urn:ledgerline:unknown`, it has had no effect.
#[derive(Debug, Serialize, ToSchema)]
pub struct Problem {
    #[serde(rename = "type", serialize_with = "as_uri")]
    #[schema(value_type = String)]
    kind: ProblemType,
    title: &'static str,
    status: u16,
    detail: String,
    #[serde(flatten)]
    #[schema(inline)]
    blame: Box<Blame>,
    /// What to send to `/v1/outcome`: of the transaction whose outcome is unknown, or of the earlier
    /// one that has used the `Idempotency-Key`.
    #[serde(skip_serializing_if = "Option::is_none")]
    header: Option<Base64>,
    /// For `WWW-Authenticate`, as in RFC 6750.
    #[serde(skip)]
    challenge: Option<Box<str>>,
}

/// What a conflict or a denial is about, as far as that is known.
#[derive(Clone, Debug, Default, Serialize, ToSchema)]
pub struct Blame {
    /// The key that is denied, contended, changed or taken, or the prefix of such a scan.
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<String>,
    /// The field for which that record does not fit its table.
    #[serde(skip_serializing_if = "Option::is_none")]
    field: Option<String>,
    /// The name of the table's rule that it breaks.
    #[serde(skip_serializing_if = "Option::is_none")]
    rule: Option<String>,
}

impl Blame {
    pub fn new(error: &Error, culprit: Option<&Culprit>) -> Blame {
        let (key, rule) = match error {
            Error::AlreadyExists { key } => (Some(key), None),
            Error::BrokenRule { rule, .. } => (culprit.and_then(Culprit::key), Some(rule.clone())),
            _ => (culprit.and_then(Culprit::key), None),
        };
        let field = culprit.and_then(|it| Some(it.field.as_ref()?.name.clone()));
        Blame { key: key.map(Key::to_string), field, rule }
    }

    pub fn at(key: &Key) -> Blame {
        Blame { key: Some(key.to_string()), ..Blame::default() }
    }
}

fn as_uri<S: serde::Serializer>(kind: &ProblemType, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&kind.uri())
}

impl Problem {
    pub fn new(kind: ProblemType, detail: impl Into<String>) -> Problem {
        let (title, status) = (kind.title(), kind.status().as_u16());
        let detail = detail.into();
        Problem {
            kind,
            title,
            status,
            detail,
            blame: Box::default(),
            header: None,
            challenge: None,
        }
    }

    pub(crate) fn with_challenge(self, challenge: String) -> Problem {
        Problem { challenge: Some(challenge.into()), ..self }
    }

    pub(crate) fn about(self, key: &Key) -> Problem {
        Problem { blame: Blame::at(key).into(), ..self }
    }

    /// A stored key can hold a pseudonym, or be made from a record. So a caller that may not read is told only of the
    /// keys that it has sent, and only `as_sent`.
    pub(crate) fn of(error: Error, as_sent: impl Fn(&Key) -> Option<Key>) -> Problem {
        let shown = |key: &Key| if caller_may_read() { Some(key.clone()) } else { as_sent(key) };
        let culprit = Explanation::current().and_then(|it| it.culprit(&error)).and_then(|it| {
            let keys = it.keys.iter().map(shown).collect::<Option<Vec<_>>>()?;
            Some(Culprit { field: it.field, ..Culprit::among(&keys)? })
        });
        let mut blame = Blame::new(&error, culprit.as_ref());
        if let Error::AlreadyExists { key } = &error {
            blame.key = shown(key).map(|it| it.to_string());
        }
        let detail =
            culprit.as_ref().map_or_else(|| error.to_string(), |it| format!("{error} ({it})"));
        let of_type = |kind| Problem { blame: blame.into(), ..Problem::new(kind, &detail) };
        match &error {
            Error::Conflict => of_type(ProblemType::Conflict),
            Error::AlreadyExists { .. } | Error::AlreadySaved { .. } => {
                of_type(ProblemType::AlreadyExists)
            }
            Error::KeyReused { proof } => {
                let header = proof.as_ref().map(|proof| Base64::of(&proof.header));
                Problem { header, ..of_type(ProblemType::KeyReused) }
            }
            Error::Denied(_)
            | Error::BrokenRule { .. }
            | Error::Stranger
            | Error::MayBeRepeat { .. }
            | Error::RequestUnstated
            | Error::Interleaved
            | Error::Unavailable(Outage::NoListings)
            | Error::EmptyIdempotencyKey => of_type(ProblemType::Denied),
            Error::Unavailable(Outage::Refused(Refusal::NotKept)) => {
                Problem::new(ProblemType::NotKept, Refusal::NotKept.to_string())
            }
            Error::CursorExpired | Error::Expired(_) => of_type(ProblemType::NotKept),
            // Like a key that fits no table, it fits the document and not the charter.
            Error::BadBound(_) => of_type(ProblemType::Denied),
            Error::BadCursor => of_type(ProblemType::NotFound),
            Error::Unavailable(_) | Error::Setup(_) => of_type(ProblemType::Unavailable),
            Error::Unknown { header, .. } => {
                note_transaction(header);
                Problem { header: Some(Base64::of(header)), ..of_type(ProblemType::Unknown) }
            }
        }
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Problem {
        Problem::of(error, |_| None)
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let kind = self.kind;
        let challenge = self.challenge.as_deref().map(|text| [(WWW_AUTHENTICATE, text)]);
        let retry = (kind == ProblemType::Unavailable).then_some([(RETRY_AFTER, "1")]);
        let headers = ([(CONTENT_TYPE, MEDIA_TYPE)], challenge, retry);
        let mut response = (kind.status(), headers, Json(&self)).into_response();
        response.extensions_mut().insert(kind);
        response
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_client::Violation;

    use super::*;

    #[test]
    fn a_caller_that_may_not_read_is_told_only_of_a_key_that_it_has_named() {
        let (error, key) = (Error::from(Violation::MayNotRead), Key::from("rec/r0/g/secret"));
        let shows_key = |has_named: bool| {
            let problem = Explanation::default().within(|| {
                Explanation::note_denial(&error, &key);
                Problem::of(error.clone(), |key| has_named.then(|| key.clone()))
            });
            serde_json::to_string(&problem).unwrap().contains("secret")
        };
        assert_eq!([true, false].map(shows_key), [true, false]);
    }
}
