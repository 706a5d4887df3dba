//! The console's panel for Harbor: new claims as they arrive, and the history of any one.

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use ledgerline_client::{Client, Key, Value};
use ledgerline_gateway::{Panel, Parameters, Problem, ProblemType};
use ledgerline_harbor::{Claim, ClaimId, Payment, Record, Refunded, Response};
use serde::{Deserialize, Serialize};

use crate::money::dollars;
use crate::shell::ruling;

pub fn panel(client: Client) -> Panel {
    let routes = Router::new().route("/harbor/history", get(history)).with_state(client);
    Panel { name: "claims", script: include_str!("claims.js"), routes }
}

#[derive(Deserialize)]
struct Asked {
    claim: String,
}

/// One of a claim's records. The page asks the gateway who wrote it, and when.
#[derive(Serialize)]
struct Step {
    title: &'static str,
    detail: String,
    key: String,
}

async fn history(
    State(client): State<Client>,
    Parameters(asked): Parameters<Asked>,
) -> Result<Json<Vec<Step>>, Problem> {
    let not_found = |detail| Problem::new(ProblemType::NotFound, detail);
    let id = ClaimId::from_key(&Key::from(asked.claim)).ok_or_else(|| {
        not_found("a claim's key is claim/REGION/PATIENT/HOSPITAL/INSURER/NUMBER")
    })?;
    let (claim, response, payment, refund) = tokio::try_join!(
        step(&client, "Submitted", id.claim_key(), |claim: Claim| {
            format!("{} billed for procedure {}", dollars(claim.billed), claim.procedure)
        }),
        step(&client, "Adjudicated", id.response_key(), |response: Response| ruling(
            response.ruling
        )),
        step(&client, "Paid", id.payment_key(), |payment: Payment| {
            format!("{} from {} to {}", dollars(payment.amount), id.payer, id.provider)
        }),
        step(&client, "Refunded", id.refund_key(), |refunded: Refunded| {
            format!("{} in all from {} to {}", dollars(refunded.total), id.provider, id.payer)
        }),
    )?;
    let claim = claim.ok_or_else(|| not_found("there is no such claim"))?;
    Ok(Json([Some(claim), response, payment, refund].into_iter().flatten().collect()))
}

async fn step<R: Record>(
    client: &Client,
    title: &'static str,
    key: Key,
    describe: impl Fn(R) -> String,
) -> Result<Option<Step>, Problem> {
    let malformed = || format!("its author wrote a malformed {}", R::NAME);
    let detail = |value: Value| R::from_value(&value).map_or_else(malformed, describe);
    let record = client.get(&key).await?;
    Ok(record.map(|value| Step { title, detail: detail(value), key: key.to_string() }))
}
