//! Between patients' ids and their pseudonyms. A hospital's first use of an insurer's pseudonyms asks the replicas.

use pyo3::prelude::*;

use super::operations::ClaimId;
use crate::call::Call;
use crate::client::Client;

#[pyfunction]
pub fn reference(client: &Client, payer: String, patient: String) -> Call {
    let (runtime, client) = (client.runtime, client.client.clone());
    Call::new(runtime, async move {
        Ok(ledgerline_harbor::reference(client.vault(), &payer, &patient).await?)
    })
}

#[pyfunction]
pub fn revealed(client: &Client, claim: &ClaimId) -> Call {
    let (runtime, client, claim) = (client.runtime, client.client.clone(), claim.0.clone());
    Call::new(runtime, async move { Ok(ClaimId(claim.revealed(client.vault()).await?)) })
}
