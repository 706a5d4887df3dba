//! Harbor's operations, as values that any Python transaction can run.

use std::collections::BTreeMap;

use futures::FutureExt;
use futures::future::BoxFuture;
use ledgerline_client::Transaction;
use ledgerline_harbor::{self as rust, Cents, CoverageId, Procedure, fhir};
use pyo3::prelude::*;

use crate::call::Reply;
use crate::error::{Failure, invalid};

type Running = BoxFuture<'static, Result<Reply, Failure>>;

#[pyclass(module = "ledgerline.harbor", frozen, generic)]
pub struct Operation {
    run: Box<dyn Fn(Transaction) -> Running + Send + Sync>,
    request: Option<Vec<u8>>,
    #[pyo3(get)]
    batch_on: Option<String>,
}

#[pymethods]
impl Operation {
    #[getter]
    fn request(&self) -> Option<&[u8]> {
        self.request.as_deref()
    }
}

impl Operation {
    fn new<O>(operation: O, reply: fn(O::Output) -> Reply) -> Operation
    where
        O: rust::Operation + Clone + Send + 'static,
    {
        let batch_on = operation.batch_on().map(|key| key.to_string());
        let request = Some(operation.request());
        let run = Box::new(move |transaction| {
            let operation = operation.clone();
            async move { Ok(reply(operation.run(&transaction).await?)) }.boxed()
        });
        Operation { run, request, batch_on }
    }

    fn writing(write: impl Fn(&Transaction) + Send + Sync + 'static) -> Operation {
        let run = Box::new(move |transaction| {
            write(&transaction);
            async { Ok(Reply::of(None::<bool>)) }.boxed()
        });
        Operation { run, request: None, batch_on: None }
    }

    pub fn run(&self, transaction: Transaction) -> Running {
        (self.run)(transaction)
    }
}

#[pyclass(module = "ledgerline.harbor", frozen, eq, hash)]
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct ClaimId(rust::ClaimId);

#[pymethods]
impl ClaimId {
    #[new]
    #[pyo3(signature = (*, region, patient, provider, payer, id))]
    fn new(region: String, patient: String, provider: String, payer: String, id: u64) -> ClaimId {
        ClaimId(rust::ClaimId { region, patient, provider, payer, id })
    }

    #[staticmethod]
    fn from_key(key: &str) -> PyResult<ClaimId> {
        let claim = rust::ClaimId::from_key(&key.into());
        claim.map(ClaimId).ok_or_else(|| invalid("it is not the key of a claim"))
    }

    #[getter]
    fn key(&self) -> String {
        self.0.claim_key().to_string()
    }

    #[getter]
    fn region(&self) -> &str {
        &self.0.region
    }

    #[getter]
    fn patient(&self) -> &str {
        &self.0.patient
    }

    #[getter]
    fn provider(&self) -> &str {
        &self.0.provider
    }

    #[getter]
    fn payer(&self) -> &str {
        &self.0.payer
    }

    #[getter]
    fn id(&self) -> u64 {
        self.0.id
    }

    fn __repr__(&self) -> String {
        format!("<ClaimId {}>", self.key())
    }
}

#[pyclass(module = "ledgerline.harbor", frozen, get_all)]
pub struct Arrival {
    claim: ClaimId,
    procedure: Option<Procedure>,
    billed: Option<Cents>,
    document: Vec<u8>,
}

#[pymethods]
impl Arrival {
    #[getter]
    fn is_fhir(&self) -> bool {
        fhir::is_claim(&self.document)
    }
}

impl From<rust::Arrival> for Arrival {
    fn from(rust::Arrival { id, claim, .. }: rust::Arrival) -> Arrival {
        Arrival {
            claim: ClaimId(id),
            procedure: claim.as_ref().map(|claim| claim.procedure),
            billed: claim.as_ref().map(|claim| claim.billed),
            document: claim.map(|claim| claim.document).unwrap_or_default(),
        }
    }
}

#[pyclass(module = "ledgerline.harbor", frozen, get_all)]
#[derive(Default)]
pub struct Ruling {
    approved: bool,
    insurer_owes: Cents,
    patient_owes: Cents,
    adjustment: Cents,
}

impl From<rust::Ruling> for Ruling {
    fn from(ruling: rust::Ruling) -> Ruling {
        match ruling {
            rust::Ruling::Approved { insurer_owes, patient_owes, adjustment } => {
                Ruling { approved: true, insurer_owes, patient_owes, adjustment }
            }
            rust::Ruling::Denied => Ruling::default(),
        }
    }
}

#[pyfunction]
pub fn account_key(member: &str) -> String {
    rust::account_key(member).to_string()
}

#[pyfunction]
#[pyo3(signature = (*, region, patient, payer, deductible = 0, coinsurance_percent = 0, active = true))]
pub fn enrol(
    region: String,
    patient: String,
    payer: String,
    deductible: Cents,
    coinsurance_percent: u8,
    active: bool,
) -> Operation {
    let id = CoverageId { region, patient, payer };
    let coverage = rust::Coverage { active, details: Vec::new() };
    let terms =
        rust::Deductible { remaining: deductible, coinsurance_percent, details: Vec::new() };
    Operation::writing(move |transaction| rust::enrol(transaction, &id, &coverage, &terms))
}

#[pyfunction]
#[pyo3(signature = (*, payer, provider, fees))]
pub fn offer(payer: String, provider: String, fees: BTreeMap<Procedure, Cents>) -> Operation {
    let (contract, schedule) = (rust::ContractId { payer, provider }, rust::FeeSchedule { fees });
    Operation::new(rust::Offer { contract, schedule }, Reply::of)
}

#[pyfunction]
#[pyo3(signature = (*, payer, provider, offer = None))]
pub fn accept(payer: String, provider: String, offer: Option<rust::OfferNumber>) -> Operation {
    let accept = rust::Accept { contract: rust::ContractId { payer, provider }, offer };
    Operation::new(accept, |contract| Reply::of(contract.schedule.fees))
}

#[pyfunction]
#[pyo3(signature = (claim, *, amount))]
pub fn refund(claim: &ClaimId, amount: Cents) -> Operation {
    Operation::new(rust::Refund { claim: claim.0.clone(), amount, note: Vec::new() }, Reply::of)
}

#[pyfunction]
#[pyo3(signature = (claim, *, procedure, billed, document = None))]
pub fn submit(
    claim: &ClaimId,
    procedure: Procedure,
    billed: Cents,
    document: Option<Vec<u8>>,
) -> Operation {
    let (claim, document) = (claim.0.clone(), document.unwrap_or_default());
    Operation::new(rust::Submit { claim, procedure, billed, document, note: Vec::new() }, Reply::of)
}

#[pyfunction]
#[pyo3(signature = (claim, *, document = None))]
pub fn adjudicate(claim: &ClaimId, document: Option<Vec<u8>>) -> Operation {
    let (claim, document) = (claim.0.clone(), document.unwrap_or_default());
    let operation = rust::Adjudicate { claim, document, note: Vec::new() };
    Operation::new(operation, |ruling| Reply::of(Ruling::from(ruling)))
}

#[pyfunction]
pub fn pay(claim: &ClaimId) -> Operation {
    Operation::new(rust::Pay { claim: claim.0.clone(), note: Vec::new() }, Reply::of)
}

#[pyfunction]
#[pyo3(signature = (claim, *, region, patient, payer))]
pub fn coordinate(claim: &ClaimId, region: String, patient: String, payer: String) -> Operation {
    let secondary = CoverageId { region, patient, payer };
    let operation = rust::Coordinate { claim: claim.0.clone(), secondary, note: Vec::new() };
    Operation::new(operation, |link| Reply::of(link.balance))
}

#[pyclass(module = "ledgerline.harbor.fhir", frozen)]
pub struct Bill(fhir::Bill);

#[pymethods]
impl Bill {
    #[getter]
    fn claim(&self) -> ClaimId {
        ClaimId(self.0.id().clone())
    }

    fn submit(&self) -> Operation {
        Operation::new(self.0.clone(), Reply::of)
    }
}

#[pyfunction]
pub fn read_bills(py: Python<'_>, text: &str, directory: &str) -> PyResult<Vec<Bill>> {
    let directory = fhir::Directory::from_json(directory)
        .map_err(|error| invalid(format!("the directory: {error}")))?;
    let bills = py.detach(|| fhir::Bill::read_all(text, &directory)).map_err(invalid)?;
    Ok(bills.into_iter().map(Bill).collect())
}

#[pyfunction]
pub fn settle(claim: &ClaimId, action: &str) -> PyResult<Operation> {
    let action = match action {
        "inquire" => fhir::Action::Inquire,
        "adjudicate" => fhir::Action::Adjudicate,
        "pay" => fhir::Action::Pay,
        _ => return Err(invalid("there is no such action")),
    };
    let operation = fhir::Settle { claim: claim.0.clone(), action };
    Ok(Operation::new(operation, |response| Reply::json(response.to_string())))
}
