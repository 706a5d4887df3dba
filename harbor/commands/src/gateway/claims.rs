//! The console's panel for Harbor: new claims as they arrive, and the history of any one.

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use ledgerline_client::Client;
use ledgerline_gateway::{Panel, Parameters, Problem, Routes, Scope};
use ledgerline_harbor::{ClaimId, Inquire, Operation};
use serde::Serialize;

use super::harbor::{Named, claim_id, problem};
use crate::telling::{Step, steps_of};

pub fn panel(client: Client) -> Panel {
    let routes = Router::new()
        .route("/harbor/history", get(history))
        .route("/harbor/name", get(name))
        .with_state(client);
    let routes = Routes::default().needing(Scope::Read, routes);
    Panel { name: "claims", script: include_str!("claims.js"), routes }
}

/// One claim alone. Those that correct it, or that it corrects, have histories of their own.
#[derive(Serialize)]
struct History {
    stage: &'static str,
    replaces: Option<String>,
    replaced_by: Option<String>,
    steps: Vec<Step>,
}

/// The page asks the gateway who wrote each record.
async fn history(
    State(client): State<Client>,
    Parameters(asked): Parameters<Named>,
) -> Result<Json<History>, Problem> {
    let claim = claim_id(&asked.claim)?;
    let story = Inquire { claim: claim.clone() }.save(&client).await.map_err(problem)?.value;
    let version = story.versions.iter().find(|version| version.id.id == claim.id);
    let version = version.expect("a story has the version that was asked for");
    let key = |other: ClaimId| claim.numbered(other.id).claim_key().to_string();
    Ok(Json(History {
        stage: version.stage().word(),
        replaces: version.replaces().map(key),
        replaced_by: version.replaced_by().map(key),
        steps: steps_of(&story, version),
    }))
}

/// The key of a claim from the feed, with its patient's id in place of the pseudonym.
async fn name(
    State(client): State<Client>,
    Parameters(asked): Parameters<Named>,
) -> Result<Json<Option<String>>, Problem> {
    let id = ClaimId::listed(client.vault(), &asked.claim.into()).await.map_err(problem)?;
    Ok(Json(id.map(|id| id.claim_key().to_string())))
}
