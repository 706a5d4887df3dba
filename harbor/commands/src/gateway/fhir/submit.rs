//! `Claim/$submit`, and the other ways in which a client sends Claims.

use axum::http::HeaderMap;
use axum::http::header::LOCATION;
use axum::response::IntoResponse;
use ledgerline_client::{Client, Commit, Options, Transaction, Violation};
use ledgerline_gateway::{Body, Problem, expect_caller, note_transaction};
use ledgerline_harbor::fhir;
use ledgerline_harbor::{Billed, Bills, Error, Obstacles, Operation, Version};
use ledgerline_input::spelling::Spelling;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::answer::Done;
use super::options::Return;
use super::outcome::{information, outcome};
use super::server::{Fhir, Kind, Server, Shared, base, malformed};
use crate::gateway::harbor::problem;

fn parse(body: &RawValue) -> Result<(Value, Spelling<'_>), Problem> {
    Ok((serde_json::from_str(body.get()).map_err(malformed)?, Spelling::of(body.get().as_bytes())))
}

/// Notes that it has arrived, and maps it. Nothing is saved unless every Claim in it can be mapped.
async fn receive(
    server: &Server,
    resource: &Value,
    spelling: Spelling<'_>,
) -> Result<Vec<Bills>, Problem> {
    let text = spelling.write(resource);
    let file = fhir::File::new(&text);
    let noted = file.delivery().note_in_steps(&server.client, Options::default(), after_step);
    noted.await.map_err(problem)?;
    file.each(&server.directory).into_iter().map(|it| it.map_err(|it| malformed(it.flaw))).collect()
}

fn after_step(commit: Option<Commit>) -> Result<(), Error> {
    commit.inspect(|commit| note_transaction(&commit.proof.header));
    Ok(expect_caller()?)
}

/// In one transaction.
async fn save(client: &Client, bills: &Bills) -> Result<Vec<Done>, Error> {
    expect_caller()?;
    // A repeat writes nothing, so no grant to write would stop it.
    if bills.0.iter().any(|bill| bill.id().provider != client.name()) {
        return Err(Error::Ledger(Violation::MayNotWrite.into()));
    }
    let work = |transaction: Transaction| async move {
        let mut done = Vec::new();
        for bill in &bills.0 {
            let Billed { claim, effect, .. } = bill.run(&transaction).await?;
            done.push(Done::new(effect, Version::read(&transaction, claim).await?));
        }
        Ok::<_, Error>(done)
    };
    let saved = client.transact(work).await?;
    saved.commit.inspect(|commit| note_transaction(&commit.proof.header));
    Ok(saved.value)
}

async fn save_one(server: &Server, claim: &Value, spelling: Spelling<'_>) -> Result<Done, Problem> {
    if claim["resourceType"] != "Claim" {
        return Err(malformed("the body must be a Claim"));
    }
    let bills = receive(server, claim, spelling).await?.remove(0);
    Ok(save(&server.client, &bills).await.map_err(problem)?.remove(0))
}

/// The `resource` of a Parameters, if that asks for nothing else.
fn only_parameter<'a>(body: &'a Value, whole: Spelling<'a>) -> Option<(&'a Value, Spelling<'a>)> {
    let has_only = |it: &Value, names: &[&str]| {
        it.as_object().is_some_and(|fields| fields.keys().all(|name| names.contains(&&**name)))
    };
    let [one] = &body["parameter"].as_array()?[..] else { return None };
    let is_plain = has_only(body, &["resourceType", "id", "meta", "language", "parameter"])
        && has_only(one, &["id", "extension", "name", "resource"]);
    let spelling = whole.field("parameter").items().next()?.field("resource");
    is_plain.then_some((&one["resource"], spelling))
}

/// Takes a Claim or a Bundle, bare or as the `resource` of a Parameters.
pub async fn operation(server: Shared, Body(text): Body<Box<RawValue>>) -> Result<Fhir, Problem> {
    let (body, whole) = parse(&text)?;
    let (resource, spelling) = match body["resourceType"] == "Parameters" {
        true => only_parameter(&body, whole).ok_or_else(|| {
            malformed(
                "the Parameters must have one resource, and nothing else: put several in a Bundle",
            )
        })?,
        false => (&body, whole),
    };
    if resource["resourceType"] != "Bundle" {
        return Ok(Fhir(
            save_one(&server, resource, spelling).await?.show(Kind::ClaimResponse, resource),
        ));
    }
    let show = |(result, sent): (Result<Done, Problem>, &Value)| match result {
        Ok(done) => json!({ "resource": done.show(Kind::ClaimResponse, sent) }),
        Err(problem) => json!({ "resource": outcome(&json!(problem)) }),
    };
    let sent = resource["entry"].as_array().into_iter().flatten().map(|it| &it["resource"]);
    let claims = sent.filter(|it| it["resourceType"] == "Claim");
    let results = save_bundle(&server, resource, spelling).await?;
    let entries = Value::from_iter(results.into_iter().zip(claims).map(show));
    Ok(Fhir(json!({ "resourceType": "Bundle", "type": "collection", "entry": entries })))
}

pub async fn create(
    server: Shared,
    headers: HeaderMap,
    Body(text): Body<Box<RawValue>>,
) -> Result<impl IntoResponse, Problem> {
    let (claim, spelling) = parse(&text)?;
    let done = save_one(&server, &claim, spelling).await?;
    let location = format!("{}/Claim/{}", base(&headers), done.id());
    let body = match Return::of(&headers)? {
        Return::Representation => Fhir(done.show(Kind::Claim, &claim)).into_response(),
        Return::Outcome => Fhir(done.outcome()).into_response(),
        Return::Minimal => ().into_response(),
    };
    Ok((done.status(), [(LOCATION, location)], body))
}

/// A result for each Claim. A `transaction` is saved whole or not at all, and any other Claim by Claim.
async fn save_bundle(
    server: &Server,
    bundle: &Value,
    spelling: Spelling<'_>,
) -> Result<Vec<Result<Done, Problem>>, Problem> {
    let all = receive(server, bundle, spelling).await?;
    if bundle["type"] == "transaction" {
        let done = save(&server.client, &all[0]).await;
        return Ok(done.map_err(problem)?.into_iter().map(Ok).collect());
    }
    let (mut results, mut obstacles) = (Vec::new(), Obstacles::default());
    for bills in all {
        let id = bills.0[0].id();
        let saved = match obstacles.check(id) {
            Ok(()) => save(&server.client, &bills).await,
            Err(error) => Err(error),
        };
        let saved = saved.inspect_err(|error| obstacles.learn(id, error));
        results.push(saved.map(|mut done| done.remove(0)).map_err(problem));
    }
    Ok(results)
}

/// A batch or a transaction. Each of its entries gets one in the answer, Claim or not.
pub async fn bundle(
    server: Shared,
    headers: HeaderMap,
    Body(text): Body<Box<RawValue>>,
) -> Result<Fhir, Problem> {
    let wanted = Return::of(&headers)?;
    let (bundle, spelling) = parse(&text)?;
    let kind = bundle["type"].as_str().filter(|kind| ["batch", "transaction"].contains(kind));
    let kind = kind.filter(|_| bundle["resourceType"] == "Bundle");
    let kind = kind.ok_or_else(|| malformed("the body must be a batch or a transaction Bundle"))?;
    let entries = bundle["entry"].as_array().map_or(&[][..], Vec::as_slice);
    if entries.iter().any(|it| it["request"].is_null()) {
        return Err(malformed("each entry needs its request"));
    }
    let mut results = save_bundle(&server, &bundle, spelling).await?.into_iter();
    let answer = |entry: &Value| {
        let is_claim = entry["resource"]["resourceType"] == "Claim";
        match is_claim.then(|| results.next()).flatten() {
            Some(Ok(done)) => {
                let location = format!("Claim/{}", done.id());
                let mut answer = json!({ "response": { "status": done.status().to_string(), "location": location } });
                match wanted {
                    Return::Representation => {
                        answer["resource"] = done.show(Kind::Claim, &entry["resource"])
                    }
                    Return::Outcome => answer["response"]["outcome"] = done.outcome(),
                    Return::Minimal => {}
                }
                answer
            }
            Some(Err(problem)) => {
                let problem = json!(problem);
                json!({ "response": { "status": problem["status"].to_string(), "outcome": outcome(&problem) } })
            }
            None => {
                let why = "only Claims are kept: this served to resolve their references";
                json!({ "response": { "status": "200 OK", "outcome": information(why) } })
            }
        }
    };
    let entries = Value::from_iter(entries.iter().map(answer));
    Ok(Fhir(
        json!({ "resourceType": "Bundle", "type": format!("{kind}-response"), "entry": entries }),
    ))
}
