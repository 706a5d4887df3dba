//! Freezing a stolen key.

use std::path::PathBuf;
use std::time::Duration;

use ledgerline_client::{self as rust, FreezeError, FreezeOptions, Revocation};
use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;

use crate::error::exceptions::{Denied, Unavailable};
use crate::error::{Failure, invalid};
use crate::proof::Charter;

#[pyfunction]
#[pyo3(signature = (charter, *, key = None, revocation = None, timeout = 10.0))]
pub fn freeze(
    py: Python<'_>,
    charter: &Charter,
    key: Option<PathBuf>,
    revocation: Option<PathBuf>,
    timeout: f64,
) -> PyResult<()> {
    let read = match (key, revocation) {
        (Some(key), None) => rust::read_key(key).map(|key| Revocation::of(&key)),
        (None, Some(revocation)) => rust::read_revocation(revocation),
        _ => return Err(invalid("give either `key` or `revocation`")),
    };
    let revocation = read.map_err(Failure::from)?;
    let options = FreezeOptions { timeout: Duration::try_from_secs_f64(timeout).map_err(invalid)? };
    let freezing = py.detach(|| rust::freeze(&charter.0, revocation, options)).map_err(
        |error| match error {
            FreezeError::Setup(_) => PyOSError::new_err(error.to_string()),
            _ => Denied::new_err(error.to_string()),
        },
    )?;
    match Vec::from_iter(freezing.lacking().map(|shard| shard.0)) {
        lacking if lacking.is_empty() => Ok(()),
        lacking => Err(Unavailable::new_err(format!(
            "the freeze is not confirmed in the shards {lacking:?}"
        ))),
    }
}
