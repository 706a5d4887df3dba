//! Harbor's operations as typed routes. `harbor/docs/billing.md` is their guide.

use std::collections::BTreeMap;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use axum::{Json, Router};
use futures::future::BoxFuture;
use ledgerline_client::Error::AlreadySaved;
use ledgerline_client::{Client, Key, Listed, Listing, Options, Transaction};
use ledgerline_gateway::json::Saved;
use ledgerline_gateway::{
    Body, Parameters, Problem, ProblemType, Routes, Scope, caller_may_read, idempotency_key,
    note_transaction,
};
use ledgerline_harbor::{
    self as harbor, ClaimId, ContractId, CoverageId, Day, Days, Denial, Error, FeeSchedule,
    Inquire, Line, Operation, Owed, Stage, StoryForm, WithDoubts, claims_at,
};
use serde::{Deserialize, Serialize};
use serde_json::json;
use utoipa::openapi::{Info, OpenApiBuilder};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::discretion::without_stored_facts;

const PAGE: usize = 1_000;

pub const TO_KNOW_MORE: &str = "The details need the scope ledgerline.read";

pub fn routes(client: Client) -> Routes {
    let billing = OpenApiRouter::new()
        .routes(routes!(accept))
        .routes(routes!(submit))
        .routes(routes!(correct))
        .routes(routes!(void))
        .routes(routes!(reference));
    let paying = OpenApiRouter::new()
        .routes(routes!(offer))
        .routes(routes!(enrol))
        .routes(routes!(adjudicate))
        .routes(routes!(reverse))
        .routes(routes!(pay))
        .routes(routes!(coordinate))
        .routes(routes!(refund));
    let reading = OpenApiRouter::new().routes(routes!(story)).routes(routes!(claims));
    Routes::default()
        .needing(Scope::Bill, billing.with_state(client.clone()))
        .needing(Scope::Pay, paying.with_state(client.clone()))
        .needing(Scope::Read, reading.with_state(client))
}

pub fn open_routes(described: &Routes) -> Router {
    let info = Info::new("Harbor's claims", env!("CARGO_PKG_VERSION"));
    let mut document = described.describe(OpenApiBuilder::new().info(info).build());
    let paths = document["paths"].as_object_mut().into_iter().flatten();
    let paths = paths.filter_map(|(name, path)| (name != "/harbor/run").then_some(path));
    for operation in paths.filter_map(|path| path.get_mut("post")) {
        operation["parameters"] = json!([{
            "name": "Idempotency-Key",
            "in": "header",
            "description": "Of this member's requests with the same key, at most one is ever saved",
            "schema": { "type": "string" },
        }]);
    }
    // Anyone may ask for it, so it is rendered only once.
    let document = ([(CONTENT_TYPE, "application/json")], Bytes::from(document.to_string()));
    Router::new().route("/harbor/openapi.json", get(async || document))
}

pub fn problem(error: Error) -> Problem {
    let kind = match error {
        Error::Ledger(error) => return error.into(),
        Error::Missing(_) | Error::NoOriginal | Error::NoFee(_) | Error::NoOffer(_) => {
            ProblemType::NotFound
        }
        Error::WrongStage { .. }
        | Error::Voided
        | Error::ClaimDenied
        | Error::OtherOffer(_)
        | Error::IdentifierReused
        | Error::Ambiguous
        | Error::OtherSender
        | Error::BilledTwice(_)
        | Error::PlaceTaken(_)
        | Error::Unfounded { .. }
        | Error::DenialPassedOn { .. }
        | Error::Replaced
        | Error::Superseded
        | Error::Unordered(_)
        | Error::Reverted
        | Error::Revived
        | Error::Remapped => ProblemType::Conflict,
        Error::Refused(_)
        | Error::Flawed(_)
        | Error::OthersRemittance
        | Error::UnclearRemittance(_)
        | Error::Period(_)
        | Error::Lines
        | Error::NoAccount
        | Error::NoReference
        | Error::NoInsurer
        | Error::BadLine { .. }
        | Error::InTheFuture { .. }
        | Error::BadProcedure
        | Error::Days { .. }
        | Error::Ending
        | Error::Details
        | Error::BadPlace
        | Error::BadLeft
        | Error::NoEarlierClaim
        | Error::Coinsurance
        | Error::DeniedTwice(_)
        | Error::NoLine(_) => ProblemType::Malformed,
        Error::Malformed(_)
        | Error::TwoPlans
        | Error::Document(_)
        | Error::InDoubt { .. }
        | Error::Locked(_)
        | Error::NotCovered
        | Error::Refundable(_)
        | Error::Revisions
        | Error::TwoOffers(_)
        | Error::Place { .. }
        | Error::NoLeft(_)
        | Error::OldCharter(_)
        | Error::NoKeyring(_)
        | Error::NotUpgraded
        | Error::Expelled(_)
        | Error::RunningOff(_)
        | Error::SameInsurer => ProblemType::Denied,
    };
    let discreet = without_stored_facts(&error).filter(|_| !caller_may_read());
    Problem::new(
        kind,
        discreet.map_or_else(|| error.to_string(), |it| format!("{it}. {TO_KNOW_MORE}")),
    )
}

pub fn claim_id(key: &str) -> Result<ClaimId, Problem> {
    let detail = "a claim's key is claim/REGION/PATIENT/HOSPITAL/INSURER/NUMBER";
    ClaimId::from_key(&key.into()).ok_or_else(|| Problem::new(ProblemType::NotFound, detail))
}

pub fn stored_key<'a>(client: &'a Client, key: &'a str) -> BoxFuture<'a, Result<Key, Problem>> {
    Box::pin(async { harbor::stored_key(client.vault(), key).await.map_err(problem) })
}

/// It is saved.
#[derive(Serialize, ToSchema)]
struct Done<T: ToSchema> {
    /// Missing from a repeat of a request with the same `Idempotency-Key`.
    result: Option<T>,
    #[serde(flatten)]
    saved: Saved,
}

type Answer<T> = Result<Json<Done<T>>, Problem>;

#[derive(Serialize, ToSchema)]
struct Amount {
    cents: u32,
}

async fn save<O: Operation, T: ToSchema>(
    client: &Client,
    headers: &HeaderMap,
    operation: O,
    result: impl FnOnce(O::Output) -> T,
) -> Answer<T> {
    let (idempotency_key, batch_on) = (idempotency_key(headers)?, operation.batch_key(client));
    let options = Options { idempotency_key, batch_on, ..Options::default() };
    let operation = &operation;
    let work = |transaction: Transaction| async move { operation.run(&transaction).await };
    let saved = client.transact_with(options.with_request(operation.request()), work).await;
    let charter = client.charter();
    match saved {
        Ok(done) => {
            let commit = done.expect_commit();
            note_transaction(&commit.proof.header);
            let saved = Saved::new(charter, Some(&commit.proof), Some(&commit.submission));
            Ok(Json(Done { result: Some(result(done.value)), saved }))
        }
        Err(Error::Ledger(AlreadySaved { proof })) => {
            proof.iter().for_each(|proof| note_transaction(&proof.header));
            Ok(Json(Done { result: None, saved: Saved::new(charter, proof.as_deref(), None) }))
        }
        Err(error) => Err(problem(error)),
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Offer {
    hospital: String,
    /// The most that is allowed for one unit of each procedure.
    fees_cents: BTreeMap<String, u32>,
    /// Its first day of service. By default the first has no start, and a later one starts today, in UTC.
    from: Option<Day>,
    /// Its last day of service. By default it has no end.
    until: Option<Day>,
}

#[derive(Serialize, ToSchema)]
struct Offered {
    offer: u64,
}

/// As an insurer: offer a hospital all the fees that you allow it
#[utoipa::path(post, path = "/harbor/offer", request_body = Offer, responses((status = OK, body = Done<Offered>)))]
async fn offer(
    State(client): State<Client>,
    headers: HeaderMap,
    Body(asked): Body<Offer>,
) -> Answer<Offered> {
    let contract = ContractId { payer: client.name().into(), provider: asked.hospital };
    let offer = harbor::Offer {
        contract,
        schedule: FeeSchedule { fees: asked.fees_cents },
        days: Days { from: asked.from, until: asked.until },
    };
    save(&client, &headers, offer, |offer| Offered { offer }).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Accept {
    insurer: String,
    /// Refuse if the latest is not this one.
    offer: Option<u64>,
}

#[derive(Serialize, ToSchema)]
struct Accepted {
    offer: u64,
    /// Such as `from 2030-01-31`. It is missing if the offer is for every day.
    #[serde(skip_serializing_if = "Option::is_none")]
    days: Option<String>,
}

/// As a hospital: agree to an insurer's latest offer
#[utoipa::path(post, path = "/harbor/accept", request_body = Accept, responses((status = OK, body = Done<Accepted>)))]
async fn accept(
    State(client): State<Client>,
    headers: HeaderMap,
    Body(asked): Body<Accept>,
) -> Answer<Accepted> {
    let contract = ContractId { payer: asked.insurer, provider: client.name().into() };
    let accept = harbor::Accept { contract, offer: asked.offer };
    save(&client, &headers, accept, |it| Accepted { offer: it.agreed, days: it.days_of_agreed() })
        .await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Enrol {
    region: String,
    patient: String,
    #[serde(default)]
    deductible_cents: u32,
    #[serde(default)]
    #[schema(maximum = 100)]
    coinsurance_percent: u8,
    /// Its first day of service. By default the first has no start, and a later one starts today, in UTC.
    from: Option<Day>,
    /// Its last day of service. By default it has no end.
    until: Option<Day>,
    /// Its place among the patient's plans: 1 for the primary. By default, each claim says.
    #[schema(minimum = 1, maximum = 11)]
    place: Option<u8>,
    /// Ends the plan: now, or after the day in `until`. Earlier services are still ruled on by its terms.
    #[serde(default)]
    lapsed: bool,
}

/// As an insurer: start, renew or end a patient's plan. The result is its deductible
#[utoipa::path(post, path = "/harbor/enrol", request_body = Enrol, responses((status = OK, body = Done<Amount>)))]
async fn enrol(
    State(client): State<Client>,
    headers: HeaderMap,
    Body(asked): Body<Enrol>,
) -> Answer<Amount> {
    let Enrol { region, patient, deductible_cents: remaining, coinsurance_percent, lapsed, .. } =
        asked;
    let enrolment = harbor::Enrol {
        plan: CoverageId { region, patient, payer: client.name().into() },
        coverage: harbor::Coverage { active: !lapsed, details: Vec::new() },
        deductible: harbor::Deductible { remaining, coinsurance_percent, details: Vec::new() },
        days: Days { from: asked.from, until: asked.until },
        place: asked.place,
    };
    save(&client, &headers, enrolment, |()| Amount { cents: remaining }).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Submit {
    /// claim/REGION/PATIENT/HOSPITAL/INSURER/NUMBER. The hospital chooses the number.
    claim: String,
    lines: Vec<Line>,
    /// The plan's place among the patient's: 2 for a secondary.
    #[schema(minimum = 1, maximum = 11)]
    place: Option<u8>,
    /// What the plan before has left to the patient, of each line.
    left_cents: Option<Vec<u32>>,
    /// With those: the key of the claim to the last earlier plan that is a member's, or `outside` if none is.
    after: Option<String>,
    /// Your account number for this care, the same for every plan. Required, unless a correction keeps its claim's.
    reference: Option<String>,
    #[serde(default)]
    document: String,
}

impl Submit {
    fn operation(self) -> Result<harbor::Submit, Problem> {
        let (reference, document) = (self.reference, self.document.into_bytes());
        let after = self.after.map(|it| it.parse::<harbor::After>()).transpose();
        let after =
            after.map_err(|why| Problem::new(ProblemType::Malformed, format!("after: {why}")))?;
        Ok(harbor::Submit {
            after: after.map(|it| it.0),
            place: self.place,
            left: self.left_cents,
            reference,
            document,
            ..harbor::Submit::new(claim_id(&self.claim)?, self.lines)
        })
    }
}

/// As a hospital: bill an insurer. The result is what the contract allows
#[utoipa::path(post, path = "/harbor/submit", request_body = Submit, responses((status = OK, body = Done<Amount>)))]
async fn submit(
    State(client): State<Client>,
    headers: HeaderMap,
    Body(asked): Body<Submit>,
) -> Answer<Amount> {
    save(&client, &headers, asked.operation()?, |cents| Amount { cents }).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Correct {
    /// The key of the claim to void. The new one must differ only in its number.
    replaces: String,
    with: Submit,
}

/// As the hospital: void a claim, and submit another in its place. The result is what was returned
#[utoipa::path(post, path = "/harbor/correct", request_body = Correct, responses((status = OK, body = Done<Amount>)))]
async fn correct(
    State(client): State<Client>,
    headers: HeaderMap,
    Body(asked): Body<Correct>,
) -> Answer<Amount> {
    let (earlier, with) = (claim_id(&asked.replaces)?, asked.with.operation()?);
    if with.claim.numbered(earlier.id) != earlier {
        return Err(problem(Error::NoOriginal));
    }
    let correct = harbor::Correct { replaces: earlier.id, with };
    save(&client, &headers, correct, |it| Amount { cents: it.returned }).await
}

#[derive(Deserialize, ToSchema, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Named {
    pub claim: String,
}

/// As the hospital: withdraw a claim. The result is what was returned
#[utoipa::path(post, path = "/harbor/void", request_body = Named, responses((status = OK, body = Done<Amount>)))]
async fn void(
    State(client): State<Client>,
    headers: HeaderMap,
    Body(asked): Body<Named>,
) -> Answer<Amount> {
    let void = harbor::Void { claim: claim_id(&asked.claim)?, note: Vec::new() };
    save(&client, &headers, void, |cents| Amount { cents }).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Refund {
    claim: String,
    cents: u32,
}

/// As the hospital: give back some of a payment. The result is all that has been refunded
#[utoipa::path(post, path = "/harbor/refund", request_body = Refund, responses((status = OK, body = Done<Amount>)))]
async fn refund(
    State(client): State<Client>,
    headers: HeaderMap,
    Body(asked): Body<Refund>,
) -> Answer<Amount> {
    let refund =
        harbor::Refund { claim: claim_id(&asked.claim)?, amount: asked.cents, note: Vec::new() };
    save(&client, &headers, refund, |cents| Amount { cents }).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Adjudicate {
    claim: String,
    #[serde(default)]
    deny: Vec<Denial>,
    /// Saves the ruling although it is in doubt. Ask without this first, to see why.
    #[serde(default)]
    accept_doubts: bool,
    #[serde(default)]
    document: String,
}

#[derive(Serialize, ToSchema)]
struct Ruled {
    approved: bool,
    insurer_owes_cents: u32,
    /// The deductible, the coinsurance, and the lines that are denied as `PR`.
    patient_owes_cents: u32,
    /// As much of that as is for denied lines, if any is.
    #[serde(skip_serializing_if = "Option::is_none")]
    patient_denied_cents: Option<u32>,
    /// What the earlier plans' figures leave in doubt, if anything. None of it is counted as left.
    #[serde(skip_serializing_if = "Option::is_none")]
    doubts: Option<Vec<String>>,
}

/// As the insurer: price each line by the contract and the plan, or deny it
#[utoipa::path(post, path = "/harbor/adjudicate", request_body = Adjudicate, responses((status = OK, body = Done<Ruled>)))]
async fn adjudicate(
    State(client): State<Client>,
    headers: HeaderMap,
    Body(asked): Body<Adjudicate>,
) -> Answer<Ruled> {
    let (claim, document) = (claim_id(&asked.claim)?, asked.document.into_bytes());
    let Adjudicate { deny: denials, accept_doubts, .. } = asked;
    let adjudicate =
        harbor::Adjudicate { claim, denials, document, note: Vec::new(), accept_doubts };
    let ruled = |(owed, doubts): (Owed, Vec<String>)| Ruled {
        approved: owed.is_approved,
        insurer_owes_cents: owed.insurer,
        patient_owes_cents: owed.patient(),
        patient_denied_cents: Some(owed.patient_denied).filter(|it| *it > 0),
        // They quote the hospital's document.
        doubts: (!doubts.is_empty())
            .then(|| if caller_may_read() { doubts } else { vec![TO_KNOW_MORE.into()] }),
    };
    save(&client, &headers, WithDoubts(adjudicate), ruled).await
}

/// As the insurer: close a voided claim. The result is what was restored of the deductible
#[utoipa::path(post, path = "/harbor/reverse", request_body = Named, responses((status = OK, body = Done<Amount>)))]
async fn reverse(
    State(client): State<Client>,
    headers: HeaderMap,
    Body(asked): Body<Named>,
) -> Answer<Amount> {
    let reverse = harbor::Reverse { claim: claim_id(&asked.claim)? };
    save(&client, &headers, reverse, |cents| Amount { cents }).await
}

/// As the insurer: pay what was approved
#[utoipa::path(post, path = "/harbor/pay", request_body = Named, responses((status = OK, body = Done<Amount>)))]
async fn pay(
    State(client): State<Client>,
    headers: HeaderMap,
    Body(asked): Body<Named>,
) -> Answer<Amount> {
    let pay = harbor::Pay { claim: claim_id(&asked.claim)?, note: Vec::new() };
    save(&client, &headers, pay, |cents| Amount { cents }).await
}

/// The claim, and how the patient's other plan has enrolled them.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Coordinate {
    claim: String,
    region: String,
    /// The reference that a hospital has made for them at /harbor/reference.
    patient: String,
    insurer: String,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Enrollee {
    insurer: String,
    patient: String,
}

#[derive(Serialize, ToSchema)]
struct Reference {
    reference: String,
}

/// As a hospital: make the reference by which another insurer can pass a claim on to this one
#[utoipa::path(get, path = "/harbor/reference", params(Enrollee), responses((status = OK, body = Reference)))]
async fn reference(
    State(client): State<Client>,
    Parameters(asked): Parameters<Enrollee>,
) -> Result<Json<Reference>, Problem> {
    let made = harbor::reference(client.vault(), &asked.insurer, &asked.patient).await;
    Ok(Json(Reference { reference: made.map_err(problem)? }))
}

/// As the insurer: pass the patient's share on to the patient's other plan
#[utoipa::path(post, path = "/harbor/coordinate", request_body = Coordinate, responses((status = OK, body = Done<Amount>)))]
async fn coordinate(
    State(client): State<Client>,
    headers: HeaderMap,
    Body(asked): Body<Coordinate>,
) -> Answer<Amount> {
    let Coordinate { claim, region, patient, insurer: payer } = asked;
    let (claim, secondary) = (claim_id(&claim)?, CoverageId { region, patient, payer });
    let coordinate = harbor::Coordinate { claim, secondary, note: Vec::new() };
    save(&client, &headers, coordinate, |link| Amount { cents: link.patient_owes() }).await
}

/// As either: all that has happened to a claim and its corrections
#[utoipa::path(get, path = "/harbor/story", params(Named), responses((status = OK, body = StoryForm)))]
async fn story(
    State(client): State<Client>,
    Parameters(asked): Parameters<Named>,
) -> Result<Json<StoryForm>, Problem> {
    let story = Inquire { claim: claim_id(&asked.claim)? }.save(&client).await.map_err(problem)?;
    Ok(Json(StoryForm::from(&story.value)))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Wanted {
    /// submitted, approved, denied, paid, voided or reversed.
    stage: String,
    /// A day such as 2030-01-31 or a time with its offset, from which on to list, or the `next` of the page before.
    after: Option<String>,
    /// Only those that reached the stage before this day or time.
    before: Option<String>,
}

impl Wanted {
    /// Cuts the snapshot's epoch off an `after` that is the `next` of the page before.
    fn take_epoch(&mut self) -> Option<ledgerline_client::Epoch> {
        let (place, epoch) = self.after.as_ref()?.rsplit_once('@')?;
        let epoch = ledgerline_client::Epoch(epoch.parse().ok()?);
        self.after = Some(place.into());
        Some(epoch)
    }
}

#[derive(Serialize, ToSchema)]
struct Claims {
    claims: Vec<Staged>,
    /// Missing from the last page. It names this page's snapshot, which lasts about a minute.
    next: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct Staged {
    claim: String,
    since: String,
}

/// As either: your claims at one stage, oldest first, as they were a few seconds ago
#[utoipa::path(get, path = "/harbor/claims", params(Wanted), responses((status = OK, body = Claims)))]
async fn claims(
    State(client): State<Client>,
    Parameters(mut wanted): Parameters<Wanted>,
) -> Result<Json<Claims>, Problem> {
    let epoch = wanted.take_epoch();
    let stage = Stage::from_word(&wanted.stage);
    let stage =
        stage.ok_or_else(|| Problem::new(ProblemType::Malformed, "there is no such stage"))?;
    let snapshot = match epoch {
        Some(epoch) => client.snapshot_at(epoch),
        None => client.snapshot().await?,
    };
    let listing =
        Listing { after: wanted.after, through: wanted.before, ..claims_at(&client, stage) };
    let page = snapshot.list(&listing, PAGE).await?;
    let mut claims = Vec::new();
    for Listed { place, key } in &page {
        let id = ClaimId::listed(client.vault(), key).await.map_err(problem)?;
        let since = place.split('/').next().unwrap_or_default().into();
        claims.extend(id.map(|id| Staged { claim: id.claim_key().to_string(), since }));
    }
    let next = page.get(PAGE - 1).map(|last| format!("{}@{}", last.place, snapshot.epoch().0));
    Ok(Json(Claims { claims, next }))
}
