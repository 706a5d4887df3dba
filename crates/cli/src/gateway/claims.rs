//! The console's panel for Harbor: new claims as they arrive, and the history of any one.

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use ledgerline_client::{Client, Key};
use ledgerline_gateway::{Panel, Parameters, Problem, ProblemType};
use ledgerline_harbor::{ClaimId, Error, Inquire, Operation};
use serde::Deserialize;

use crate::telling::{Step, steps};

pub fn panel(client: Client) -> Panel {
    let routes = Router::new().route("/harbor/history", get(history)).with_state(client);
    Panel { name: "claims", script: include_str!("claims.js"), routes }
}

#[derive(Deserialize)]
struct Asked {
    claim: String,
}

/// The page asks the gateway who wrote each record.
async fn history(
    State(client): State<Client>,
    Parameters(asked): Parameters<Asked>,
) -> Result<Json<Vec<Step>>, Problem> {
    let not_found = |detail| Problem::new(ProblemType::NotFound, detail);
    let id = ClaimId::from_key(&Key::from(asked.claim)).ok_or_else(|| {
        not_found("a claim's key is claim/REGION/PATIENT/HOSPITAL/INSURER/NUMBER")
    })?;
    match (Inquire { claim: id }).save(&client).await {
        Ok(story) => Ok(Json(steps(&story.value))),
        Err(Error::Ledger(error)) => Err(error.into()),
        Err(_) => Err(not_found("there is no such claim")),
    }
}
