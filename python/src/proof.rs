//! Proofs, and checking them with nothing but the charter.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ledgerline_protocol as protocol;
use ledgerline_protocol::{Disclosure, Timestamp, Verified, Verifier, decode, encode};
use pyo3::prelude::*;
use pyo3::types::PyDict;

use crate::error::Failure;
use crate::error::exceptions::InvalidProof;

// With the file that it was read from, which a client keeps up to date.
#[pyclass(module = "ledgerline", frozen)]
pub struct Charter(pub Arc<protocol::Charter>, pub Option<PathBuf>);

#[pymethods]
impl Charter {
    #[new]
    fn new(path: PathBuf) -> Result<Charter, Failure> {
        Ok(Charter(
            Arc::new(ledgerline_client::read_charter(&path)?),
            std::path::absolute(path).ok(),
        ))
    }

    #[getter]
    fn members(&self) -> Vec<&str> {
        self.0.terms().members.iter().map(|member| member.name.as_str()).collect()
    }

    #[getter]
    fn regions(&self) -> Vec<&str> {
        self.0.regions().collect()
    }
}

/// Python can get one only from the client or from [`verify`], so holding one means it is valid.
#[pyclass(module = "ledgerline", frozen)]
pub struct Proof {
    proof: Verified<protocol::Proof>,
    parts: Option<Disclosure>,
}

impl Proof {
    pub fn with_parts(proof: Verified<protocol::Proof>, parts: Disclosure) -> Proof {
        Proof { proof, parts: Some(parts) }
    }
}

impl From<Verified<protocol::Proof>> for Proof {
    fn from(proof: Verified<protocol::Proof>) -> Proof {
        Proof { proof, parts: None }
    }
}

#[pymethods]
impl Proof {
    #[getter]
    fn id(&self) -> String {
        self.proof.header.id().to_string()
    }

    #[getter]
    fn author(&self) -> usize {
        self.proof.header.author().0.into()
    }

    #[getter]
    fn time(&self) -> SystemTime {
        time_of(self.proof.header.ts())
    }

    #[getter]
    fn shards(&self) -> Vec<u16> {
        self.proof.header.shards().map(|shard| shard.0).collect()
    }

    #[getter]
    fn kind(&self) -> &'static str {
        self.proof.kind().name()
    }

    #[getter]
    fn header(&self) -> Vec<u8> {
        encode(&self.proof.header)
    }

    #[getter]
    fn parts(&self) -> Option<Vec<u8>> {
        self.parts.as_ref().map(encode)
    }

    #[getter]
    fn writes(&self, py: Python<'_>) -> PyResult<Option<Py<PyDict>>> {
        let Some(submission) = &self.parts else { return Ok(None) };
        let writes = PyDict::new(py);
        for (key, write) in submission.writes() {
            match write {
                protocol::Write::Put(value) => writes.set_item(key.as_str(), &value[..]),
                protocol::Write::Delete => writes.set_item(key.as_str(), py.None()),
                protocol::Write::Add(amount) => writes.set_item(key.as_str(), amount),
            }?;
        }
        Ok(Some(writes.unbind()))
    }

    #[getter]
    fn is_excerpt(&self) -> bool {
        self.parts.as_ref().is_some_and(Disclosure::is_excerpt)
    }

    fn __bytes__(&self) -> Vec<u8> {
        encode(&*self.proof)
    }

    fn __repr__(&self) -> String {
        format!("<Proof of {}>", self.id())
    }
}

#[pyfunction]
#[pyo3(signature = (charter, proof, parts = None))]
pub fn verify(
    py: Python<'_>,
    charter: &Charter,
    proof: &[u8],
    parts: Option<&[u8]>,
) -> PyResult<Proof> {
    let check = || {
        let proof: protocol::Proof = decode(proof).map_err(|_| "it is not a proof")?;
        let mut verifier = Verifier::new(charter.0.clone(), rand::random());
        let proof = proof.verify(&mut verifier).map_err(|invalid| invalid.to_string())?;
        let Some(parts) = parts else { return Ok(proof.into()) };
        match decode::<Disclosure>(parts) {
            Ok(parts) if parts.is_of(&proof.header) => Ok(Proof::with_parts(proof, parts)),
            _ => Err("the parts are not the ones that were committed".to_owned()),
        }
    };
    py.detach(check).map_err(InvalidProof::new_err)
}

pub fn time_of(timestamp: Timestamp) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_micros(timestamp.0)
}
