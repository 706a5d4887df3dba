//! A run of rulings or payments, as a route. Each request takes a bounded number of claims, and does all its work in
//! its handler, so that the access log has every transaction.

use axum::Json;
use axum::extract::State;
use ledgerline_client::parse_time;
use ledgerline_client::{Client, Options};
use ledgerline_gateway::{
    Body, Problem, ProblemType, Routes, Scope, caller_may_read, expect_caller, note_transaction,
};
use ledgerline_harbor::is_date;
use ledgerline_harbor::run::{Handled, Run, Step, Task, Total, Verdict};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::harbor::problem;

const MOST: usize = 50_000;

pub fn routes(client: Client) -> Routes {
    Routes::default()
        .needing(Scope::Pay, OpenApiRouter::new().routes(routes!(run)).with_state(client))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Running {
    task: Task,
    /// The most claims to take [default: 50,000]
    #[schema(minimum = 1, maximum = 50_000)]
    limit: Option<usize>,
    /// The `next` of the answer before.
    after: Option<String>,
    /// From when the ledger's total counts, in UTC: 2030-01-31 or 2030-01-31T09:30:00Z. By default, from now.
    since: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct Ran {
    total: Total,
    skipped: Vec<Skipped>,
}

#[derive(Serialize, ToSchema)]
struct Skipped {
    claim: String,
    reason: String,
}

/// As an insurer: rule on, or pay, your waiting claims. It needs the scope to read as well. Send it again to resume
#[utoipa::path(post, path = "/harbor/run", request_body = Running, responses((status = OK, body = Ran)))]
async fn run(
    State(client): State<Client>,
    Body(Running { task, limit, after, since }): Body<Running>,
) -> Result<Json<Ran>, Problem> {
    if !caller_may_read() {
        let detail = "a run lists claims, so it needs the scope ledgerline.read as well";
        return Err(Problem::new(ProblemType::OutOfScope, detail));
    }
    let malformed = |detail| Problem::new(ProblemType::Malformed, detail);
    let since = since.as_deref().map(parse_time).transpose();
    let since = since.map_err(|why| malformed(format!("`since`: {why}")))?;
    if limit.is_some_and(|limit| !(1..=MOST).contains(&limit)) {
        return Err(malformed(format!("`limit` is from 1 to {MOST}")));
    }
    if after.as_ref().is_some_and(|it| !it.split('T').next().is_some_and(is_date)) {
        return Err(malformed("`after` is not the `next` of a run".into()));
    }
    let (mut skipped, mut has_saved) = (Vec::new(), false);
    let tell = |step: Step| {
        step.transactions.iter().for_each(note_transaction);
        has_saved |= !step.transactions.is_empty();
        for Handled { claim, verdict } in step.claims {
            if let Verdict::Skipped { reason } = verdict {
                skipped.push(Skipped { claim, reason });
            }
        }
        expect_caller().is_ok()
    };
    let run = Run { task, since, limit: limit.or(Some(MOST)), after };
    match run.save(&client, Options::default(), tell).await {
        Ok(total) => Ok(Json(Ran { total, skipped })),
        // Any other type would say that the request has had no effect.
        Err(error) if has_saved => {
            let detail = format!("it stopped part of the way, so send it again: {error}");
            Err(Problem::new(ProblemType::Unknown, detail))
        }
        Err(error) => Err(problem(error)),
    }
}
