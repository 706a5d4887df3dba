//! Listing a whole table. Each page is read afresh from its cursor, so any gateway of the member can serve the next.

use axum::Json;
use ledgerline_client::{TableProgress, limits};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::extract::malformed;
use crate::forms::{self, Whole};
use crate::reads::{Item, page_limit, snapshot_at};
use crate::shared::State;
use crate::{Body, Problem};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(examples(json!({"prefix": "rec", "limit": 100})))]
pub struct ReadTable {
    /// A table's name, and then any number of its segments.
    prefix: String,
    /// That of the page before.
    cursor: Option<String>,
    /// The default is the most.
    #[schema(value_type = Option<u32>, minimum = 1, maximum = 10000)]
    limit: Option<Whole<usize>>,
    /// For a first page: list the snapshot at this epoch, and do not wait for a new one.
    #[schema(value_type = Option<u64>, maximum = 1e15)]
    epoch: Option<Whole<u64>>,
}

#[derive(Serialize, ToSchema)]
pub struct TablePage {
    /// There may be few or none, even if there are `more`.
    items: Vec<Item>,
    /// If so, ask again with the `cursor`.
    more: bool,
    cursor: String,
    epoch: u64,
    /// All pages hold exactly the transactions from before this time.
    #[schema(format = DateTime)]
    as_of: String,
    progress: Progress,
    /// On the last page: the `Last-Event-ID` at which `/v1/feed` goes on from this listing.
    #[serde(skip_serializing_if = "Option::is_none")]
    feed: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct Progress {
    /// In all pages so far.
    items: u64,
    shards_done: usize,
    shards: usize,
}

/// Read a page of a whole table
///
/// The pages give each record and counter that the member may read, once, as of one seal. The first waits about 3 s for
/// a seal that has all that was saved. Ask for each further page within 15 minutes, and finish within 4 hours.
#[utoipa::path(post, path = "/v1/table", tag = "Reading", request_body = ReadTable,
    responses((status = OK, description = "The next records", body = TablePage)))]
pub async fn table(shared: State, Body(read): Body<ReadTable>) -> Result<Json<TablePage>, Problem> {
    let (ReadTable { mut prefix, cursor, limit, epoch }, client) = (read, &shared.client);
    let limit = page_limit(limit, limits::TABLE_ROWS)?;
    shared.as_stored(vec![&mut prefix]).await?;
    let mut scan = match (cursor, snapshot_at(client, epoch).await?) {
        (Some(cursor), _) => client.resume_table(&prefix, cursor.parse()?).await?,
        (None, Some(snapshot)) => snapshot.table(&prefix).await?,
        (None, None) => client.table(&prefix).await?,
    };
    if epoch.is_some_and(|it| it.0 != scan.epoch().0) {
        return Err(malformed("the \"cursor\" is of another \"epoch\""));
    }
    let rows = scan.next_page(limit).await?.unwrap_or_default();
    let TableProgress { rows: items, shards_done, shards } = scan.progress();
    let more = !scan.is_finished();
    Ok(Json(TablePage {
        items: rows.iter().map(|row| Item::new(client, &row.key, &row.entry)).collect(),
        more,
        cursor: scan.cursor().to_string(),
        epoch: scan.epoch().0,
        as_of: forms::date(scan.as_of()),
        progress: Progress { items, shards_done, shards },
        feed: if more { None } else { Some(scan.feed().await?.cursor().to_string()) },
    }))
}
