//! Harbor's operations, as values that any Python transaction can run.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use ledgerline_harbor::{self as rust, Cents, CoverageId, Procedure, fhir};
use pyo3::prelude::*;

use crate::call::Reply;
use crate::error::invalid;
use crate::operation::Operation;

fn for_python<O>(
    operation: O,
    reply: impl Fn(O::Output) -> Reply + Copy + Send + Sync + 'static,
) -> Operation
where
    O: rust::Operation + Clone + Send + 'static,
{
    let batch_on = operation.batch_on().map(|key| key.to_string());
    let request = operation.request();
    let run = Box::new(move |transaction| {
        let operation = operation.clone();
        async move { Ok(reply(operation.run(&transaction).await?)) }.boxed()
    });
    Operation { run, request, batch_on }
}

#[pyclass(module = "ledgerline.harbor", frozen, eq, hash)]
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct ClaimId(pub rust::ClaimId);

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
    lines: Vec<Line>,
    place: u8,
    left: Option<Vec<Cents>>,
    left_in_all: Option<Cents>,
    doubts: Vec<String>,
    replaces: Option<ClaimId>,
    reference: Option<String>,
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
        let claim = claim.unwrap_or_default();
        let (place, doubts) = (claim.place_in_order(), claim.doubts());
        let rust::Claim { lines, left, left_in_all, replaces, reference, document, .. } = claim;
        let replaces = replaces.map(|earlier| ClaimId(id.numbered(earlier)));
        let lines = lines.into_iter().map(Line).collect();
        Arrival {
            claim: ClaimId(id),
            lines,
            place,
            left,
            left_in_all,
            doubts,
            replaces,
            reference,
            document,
        }
    }
}

#[pyclass(module = "ledgerline.harbor", frozen, eq, from_py_object)]
#[derive(Clone, PartialEq)]
pub struct Line(rust::Line);

#[pymethods]
impl Line {
    #[new]
    #[pyo3(signature = (procedure, billed, *, units = 1.0, modifiers = None, date = None))]
    fn new(
        procedure: Procedure,
        billed: Cents,
        units: f64,
        modifiers: Option<Vec<String>>,
        date: Option<String>,
    ) -> PyResult<Line> {
        let (units, modifiers) =
            (units.try_into().map_err(invalid)?, modifiers.unwrap_or_default());
        Ok(Line(rust::Line { procedure, modifiers, units, billed, date }))
    }

    #[getter]
    fn procedure(&self) -> &str {
        &self.0.procedure
    }

    #[getter]
    fn billed(&self) -> Cents {
        self.0.billed
    }

    #[getter]
    fn units(&self) -> f64 {
        self.0.units.into()
    }

    #[getter]
    fn modifiers(&self) -> Vec<String> {
        self.0.modifiers.clone()
    }

    #[getter]
    fn date(&self) -> Option<&str> {
        self.0.date.as_deref()
    }

    fn __repr__(&self) -> String {
        format!("<Line {} x{} for {} cents>", self.0.service(), self.0.units, self.0.billed)
    }
}

#[pyclass(module = "ledgerline.harbor", frozen, get_all)]
pub struct Ruling {
    approved: bool,
    insurer_owes: Cents,
    patient_owes: Cents,
    patient_owes_by_line: Vec<Cents>,
    patient_denied: Cents,
    adjustment: Cents,
    doubts: Vec<String>,
}

impl From<(rust::Owed, Vec<String>)> for Ruling {
    fn from((owed, doubts): (rust::Owed, Vec<String>)) -> Ruling {
        Ruling {
            approved: owed.is_approved,
            insurer_owes: owed.insurer,
            patient_owes: owed.patient(),
            patient_owes_by_line: owed.patient_by_line,
            patient_denied: owed.patient_denied,
            adjustment: owed.adjustment,
            doubts,
        }
    }
}

#[pyfunction]
pub fn account_key(member: &str) -> String {
    rust::account_key(member).to_string()
}

fn days(from: Option<&str>, until: Option<&str>) -> PyResult<rust::Days> {
    let day = |name, text: Option<&str>| {
        text.map(str::parse).transpose().map_err(|why| invalid(format!("{name}: {why}")))
    };
    Ok(rust::Days { from: day("from_", from)?, until: day("until", until)? })
}

#[pyfunction]
#[pyo3(signature = (
    *, region, patient, payer, deductible = 0, coinsurance_percent = 0, active = true,
    from_ = None, until = None, place = None,
))]
#[expect(clippy::too_many_arguments, reason = "Python takes them by name")]
pub fn enrol(
    region: String,
    patient: String,
    payer: String,
    deductible: Cents,
    coinsurance_percent: u8,
    active: bool,
    from_: Option<&str>,
    until: Option<&str>,
    place: Option<u8>,
) -> PyResult<Operation> {
    let plan = CoverageId { region, patient, payer };
    let coverage = rust::Coverage { active, details: Vec::new() };
    let deductible =
        rust::Deductible { remaining: deductible, coinsurance_percent, details: Vec::new() };
    let enrol = rust::Enrol { plan, coverage, deductible, days: days(from_, until)?, place };
    Ok(for_python(enrol, |()| Reply::of(None::<bool>)))
}

#[pyfunction]
#[pyo3(signature = (*, payer, provider, fees, from_ = None, until = None))]
pub fn offer(
    payer: String,
    provider: String,
    fees: BTreeMap<Procedure, Cents>,
    from_: Option<&str>,
    until: Option<&str>,
) -> PyResult<Operation> {
    let (contract, schedule) = (rust::ContractId { payer, provider }, rust::FeeSchedule { fees });
    Ok(for_python(rust::Offer { contract, schedule, days: days(from_, until)? }, Reply::of))
}

#[pyfunction]
#[pyo3(signature = (*, payer, provider, offer = None))]
pub fn accept(payer: String, provider: String, offer: Option<rust::OfferNumber>) -> Operation {
    let accept = rust::Accept { contract: rust::ContractId { payer, provider }, offer };
    for_python(accept, |contract| Reply::of(contract.schedule.fees))
}

#[pyfunction]
#[pyo3(signature = (claim, *, amount))]
pub fn refund(claim: &ClaimId, amount: Cents) -> Operation {
    for_python(rust::Refund { claim: claim.0.clone(), amount, note: Vec::new() }, Reply::of)
}

/// A `ClaimId`, its key, or "outside".
pub struct After(Vec<rust::ClaimId>);

impl FromPyObject<'_, '_> for After {
    type Error = PyErr;

    fn extract(given: Borrowed<'_, '_, PyAny>) -> PyResult<After> {
        if let Ok(claim) = given.cast::<ClaimId>() {
            return Ok(After(vec![claim.borrow().0.clone()]));
        }
        let after = given.extract::<String>()?.parse::<rust::After>();
        after.map(|it| After(it.0)).map_err(pyo3::exceptions::PyValueError::new_err)
    }
}

fn bill(
    claim: rust::ClaimId,
    lines: Vec<Line>,
    reference: Option<String>,
    document: Option<Vec<u8>>,
) -> rust::Submit {
    let (lines, document) = (lines.into_iter().map(|line| line.0), document.unwrap_or_default());
    rust::Submit { reference, document, ..rust::Submit::new(claim, lines.collect()) }
}

#[pyfunction]
#[pyo3(signature = (claim, lines, *, reference, place = None, left = None, after = None, document = None))]
pub fn submit(
    claim: &ClaimId,
    lines: Vec<Line>,
    reference: String,
    place: Option<u8>,
    left: Option<Vec<Cents>>,
    after: Option<After>,
    document: Option<Vec<u8>>,
) -> Operation {
    let submit = rust::Submit {
        place,
        left,
        after: after.map(|it| it.0),
        ..bill(claim.0.clone(), lines, Some(reference), document)
    };
    for_python(submit, Reply::of)
}

#[pyfunction]
#[expect(clippy::too_many_arguments, reason = "they are keywords")]
#[pyo3(signature = (claim, lines, *, id, place = None, left = None, after = None, reference = None, document = None))]
pub fn correct(
    claim: &ClaimId,
    lines: Vec<Line>,
    id: u64,
    place: Option<u8>,
    left: Option<Vec<Cents>>,
    after: Option<After>,
    reference: Option<String>,
    document: Option<Vec<u8>>,
) -> Operation {
    let with = rust::Submit {
        place,
        left,
        after: after.map(|it| it.0),
        ..bill(claim.0.numbered(id), lines, reference, document)
    };
    let correct = rust::WithChosenNumber(rust::Correct { replaces: claim.0.id, with });
    for_python(correct, |it| Reply::of(it.returned))
}

#[pyfunction]
pub fn void(claim: &ClaimId) -> Operation {
    for_python(rust::Void { claim: claim.0.clone(), note: Vec::new() }, Reply::of)
}

#[pyfunction]
pub fn reverse(claim: &ClaimId) -> Operation {
    for_python(rust::Reverse { claim: claim.0.clone() }, Reply::of)
}

#[pyfunction]
pub fn story(claim: &ClaimId) -> Operation {
    let reply = |story| Reply::json(serde_json::json!(rust::StoryForm::from(&story)).to_string());
    for_python(rust::Inquire { claim: claim.0.clone() }, reply)
}

fn rule(
    claim: &ClaimId,
    denials: impl Iterator<Item = (Option<u16>, String)>,
    document: Option<Vec<u8>>,
    accept_doubts: bool,
) -> PyResult<Operation> {
    let denial = |(line, reason): (_, String)| Ok(rust::Denial { line, reason: reason.parse()? });
    let denials = denials.map(denial).collect::<Result<_, &str>>().map_err(invalid)?;
    let (claim, document) = (claim.0.clone(), document.unwrap_or_default());
    let operation = rust::Adjudicate { claim, denials, document, note: Vec::new(), accept_doubts };
    Ok(for_python(rust::WithDoubts(operation), |ruling| Reply::of(Ruling::from(ruling))))
}

#[pyfunction]
#[pyo3(signature = (claim, *, deny = None, document = None, accept_doubts = false))]
pub fn adjudicate(
    claim: &ClaimId,
    deny: Option<BTreeMap<u16, String>>,
    document: Option<Vec<u8>>,
    accept_doubts: bool,
) -> PyResult<Operation> {
    rule(
        claim,
        deny.into_iter().flatten().map(|(line, reason)| (Some(line), reason)),
        document,
        accept_doubts,
    )
}

#[pyfunction]
#[pyo3(signature = (claim, reason, *, document = None))]
pub fn deny(claim: &ClaimId, reason: String, document: Option<Vec<u8>>) -> PyResult<Operation> {
    rule(claim, [(None, reason)].into_iter(), document, false)
}

#[pyfunction]
pub fn pay(claim: &ClaimId) -> Operation {
    for_python(rust::Pay { claim: claim.0.clone(), note: Vec::new() }, Reply::of)
}

#[pyfunction]
#[pyo3(signature = (claim, *, region, patient, payer))]
pub fn coordinate(claim: &ClaimId, region: String, patient: String, payer: String) -> Operation {
    let secondary = CoverageId { region, patient, payer };
    let operation = rust::Coordinate { claim: claim.0.clone(), secondary, note: Vec::new() };
    for_python(operation, |link| Reply::of(link.patient_owes()))
}

/// One of the bills that are saved together: those of a `transaction` Bundle, or else only itself.
#[pyclass(module = "ledgerline.harbor.fhir", frozen)]
pub struct Bill {
    together: Arc<rust::Bills>,
    place: usize,
}

#[pymethods]
impl Bill {
    #[getter]
    fn claim(&self) -> ClaimId {
        ClaimId(self.together.0[self.place].id().clone())
    }

    #[getter]
    fn doubts(&self) -> Vec<String> {
        self.together.0[self.place].doubts()
    }

    fn submit(&self) -> Operation {
        let place = self.place;
        for_python(rust::Bills::clone(&self.together), move |mut all| {
            let rust::Billed { claim, effect, .. } = all.swap_remove(place);
            Reply::of((ClaimId(claim), effect.word()))
        })
    }
}

/// The bills, and why each of the other Claims has none.
#[pyfunction]
pub fn read_bills(
    py: Python<'_>,
    text: &str,
    directory: &str,
) -> PyResult<(Vec<Bill>, Vec<String>)> {
    let directory = rust::Directory::from_json(directory)
        .map_err(|error| invalid(format!("the directory: {error}")))?;
    let (mut bills, mut reasons) = (Vec::new(), Vec::new());
    for mapped in py.detach(|| fhir::File::new(text).each(&directory)) {
        match mapped.map(Arc::new) {
            Ok(all) => {
                bills.extend((0..all.0.len()).map(|place| Bill { together: all.clone(), place }))
            }
            Err(rejected) => reasons.push(rejected.to_string()),
        }
    }
    Ok((bills, reasons))
}

#[pyfunction]
pub fn receive(text: String) -> Operation {
    for_python(fhir::Receive { text }, |()| Reply::of(None::<bool>))
}

#[pyfunction]
pub fn settle(claim: &ClaimId, action: &str) -> PyResult<Operation> {
    let action = match action {
        "inquire" => fhir::Action::Inquire,
        "adjudicate" => fhir::Action::Adjudicate,
        "adjudicate in doubt" => fhir::Action::AdjudicateInDoubt,
        "pay" => fhir::Action::Pay,
        _ => return Err(invalid("there is no such action")),
    };
    let operation = fhir::Settle { claim: claim.0.clone(), action };
    Ok(for_python(operation, |response| Reply::json(response.to_string())))
}
