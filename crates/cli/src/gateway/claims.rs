//! The console's panel for Harbor: new claims as they arrive, and the history of any one.

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use ledgerline_client::Client;
use ledgerline_gateway::{Panel, Parameters, Problem, Routes, Scope};
use ledgerline_harbor::{ClaimId, Inquire, Operation};

use super::harbor::{Named, claim_id, problem};
use crate::telling::{Step, steps};

pub fn panel(client: Client) -> Panel {
    let routes = Router::new()
        .route("/harbor/history", get(history))
        .route("/harbor/name", get(name))
        .with_state(client);
    let routes = Routes::default().needing(Scope::Read, routes);
    Panel { name: "claims", script: include_str!("claims.js"), routes }
}

/// The page asks the gateway who wrote each record.
async fn history(
    State(client): State<Client>,
    Parameters(asked): Parameters<Named>,
) -> Result<Json<Vec<Step>>, Problem> {
    let story = Inquire { claim: claim_id(&asked.claim)? }.save(&client).await.map_err(problem)?;
    Ok(Json(steps(&story.value)))
}

/// The key of a claim from the feed, with its patient's id in place of the pseudonym.
async fn name(
    State(client): State<Client>,
    Parameters(asked): Parameters<Named>,
) -> Result<Json<Option<String>>, Problem> {
    let id = ClaimId::listed(client.vault(), &asked.claim.into()).await.map_err(problem)?;
    Ok(Json(id.map(|id| id.claim_key().to_string())))
}
