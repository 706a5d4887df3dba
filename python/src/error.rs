//! From Rust's errors to the exceptions in `ledgerline.errors`.

use ledgerline_client::{Error, Explanation, FileError};
use ledgerline_protocol::encode;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::proof::Proof;

pub mod exceptions {
    pyo3::import_exception!(ledgerline.errors, AlreadyExists);
    pyo3::import_exception!(ledgerline.errors, AlreadySaved);
    pyo3::import_exception!(ledgerline.errors, Conflict);
    pyo3::import_exception!(ledgerline.errors, CursorExpired);
    pyo3::import_exception!(ledgerline.errors, Denied);
    pyo3::import_exception!(ledgerline.errors, Expired);
    pyo3::import_exception!(ledgerline.errors, InvalidProof);
    pyo3::import_exception!(ledgerline.errors, KeyReused);
    pyo3::import_exception!(ledgerline.errors, Unavailable);
    pyo3::import_exception!(ledgerline.errors, Unknown);
}

/// An exception that is not made until it is raised, so that it can be carried without the lock.
pub struct Failure(PyErr);

impl From<Failure> for PyErr {
    fn from(failure: Failure) -> PyErr {
        failure.0
    }
}

impl From<PyErr> for Failure {
    fn from(error: PyErr) -> Failure {
        Failure(error)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        use exceptions::*;
        let explanation = Explanation::current().unwrap_or_default();
        let (message, culprit) = (explanation.describe(&error), explanation.culprit(&error));
        let key = culprit.as_ref().and_then(|it| Some(it.key()?.to_string()));
        let field = culprit.and_then(|it| Some(it.field?.name));
        Failure(match error {
            Error::Conflict => Conflict::new_err((message, key)),
            Error::BrokenRule { rule, .. } => Denied::new_err((message, key, field, rule)),
            Error::Denied(_) | Error::MayBeRepeat { .. } | Error::Stranger => {
                Denied::new_err((message, key, field))
            }
            Error::AlreadyExists { key } => AlreadyExists::new_err((message, key.to_string())),
            Error::AlreadySaved { proof } => {
                AlreadySaved::new_err((message, proof.map(|proof| Proof::from(*proof))))
            }
            Error::KeyReused { proof } => {
                KeyReused::new_err((message, proof.map(|proof| Proof::from(*proof))))
            }
            Error::Unavailable(_) | Error::Setup(_) => Unavailable::new_err(message),
            Error::Unknown { header, .. } => Unknown::new_err((message, encode(&header))),
            Error::CursorExpired | Error::Expired(ledgerline_client::Expiry::Rights) => {
                CursorExpired::new_err(message)
            }
            Error::Expired(_) => Expired::new_err(message),
            Error::BadCursor
            | Error::BadBound(_)
            | Error::RequestUnstated
            | Error::Interleaved
            | Error::EmptyIdempotencyKey => PyValueError::new_err(message),
        })
    }
}

/// A failure that the Rust client has yet to see, and may try again after.
pub enum Cause {
    Ledger(Error),
    Application(PyErr),
}

impl From<Error> for Cause {
    fn from(error: Error) -> Cause {
        Cause::Ledger(error)
    }
}

impl From<Cause> for Failure {
    fn from(cause: Cause) -> Failure {
        match cause {
            Cause::Ledger(error) => error.into(),
            Cause::Application(error) => error.into(),
        }
    }
}

impl From<FileError> for Failure {
    fn from(error: FileError) -> Failure {
        Failure(match &error {
            FileError::Unreadable(_, cause) => {
                std::io::Error::new(cause.kind(), error.to_string()).into()
            }
            FileError::Charter(..)
            | FileError::Key(_)
            | FileError::Revocation(_)
            | FileError::KeyAsName => invalid(error),
        })
    }
}

pub fn invalid(problem: impl ToString) -> PyErr {
    PyValueError::new_err(problem.to_string())
}
