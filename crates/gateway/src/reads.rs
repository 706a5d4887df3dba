//! Reading keys and ranges, as they are now or in a snapshot.

use std::sync::atomic::{AtomicUsize, Ordering};

use axum::Json;
use futures::future::try_join_all;
use ledgerline_client::{
    Client, Entry, Epoch, Error, Key, KeyRange, Listed, Listing, RangeRead, Snapshot, Transaction,
    limits,
};
use ledgerline_protocol::scan_version;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::extract::{at_most, malformed};
use crate::forms::{self, Contents, Scanned, Whole};
use crate::paging::{PageMoment, key_in};
use crate::shared::State;
use crate::{Body, Parameters, Problem, ProblemType};

/// What one key holds.
#[derive(Serialize, ToSchema)]
pub struct Item {
    key: String,
    /// `absent` if it holds nothing. For a record, the id of the transaction that wrote it.
    version: String,
    /// For a record that exists.
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<Contents>,
    /// For a counter. It is a decimal string because counters are 128 bits wide.
    #[serde(skip_serializing_if = "Option::is_none")]
    total: Option<String>,
}

impl Item {
    pub fn new(client: &Client, key: &Key, entry: &Entry) -> Item {
        let is_counter = || client.charter().locate(key).is_ok_and(|at| at.kind().is_counter());
        let (value, total) = match entry {
            Entry::Record { value, .. } => (Some(value.into()), None),
            Entry::Counter { total, .. } => (None, Some(total.to_string())),
            Entry::Absent => (None, is_counter().then(|| "0".into())),
        };
        Item { key: key.to_string(), version: forms::version(entry.version()), value, total }
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Get {
    #[param(example = "rec/r0/ward-3/bed-1")]
    key: String,
    /// Read the snapshot at this epoch, and not the present.
    #[param(value_type = Option<u64>, nullable = false, maximum = 1e15)]
    epoch: Option<Whole<u64>>,
}

/// Read one record or counter
///
/// It sees whatever was saved before it began. A key that holds nothing is not an error.
#[utoipa::path(get, path = "/v1/get", tag = "Reading", params(Get),
    responses((status = OK, description = "What the key holds", body = Item)))]
pub async fn get(shared: State, Parameters(get): Parameters<Get>) -> Result<Json<Item>, Problem> {
    let mut key = get.key.clone();
    shared.as_stored(vec![&mut key]).await?;
    let (client, key) = (&shared.client, Key::from(key));
    let entry = match snapshot_at(client, get.epoch).await? {
        Some(snapshot) => snapshot.entry(&key).await?,
        None => client.entry(&key).await?,
    };
    Ok(Json(Item::new(client, &get.key.into(), &entry)))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(examples(json!({"keys": ["rec/r0/ward-3/bed-1", "acct/m0/main"]})))]
pub struct GetMany {
    #[schema(max_items = 1000)]
    keys: Vec<String>,
    /// Read the snapshot at this epoch, and not the present.
    #[schema(value_type = Option<u64>, maximum = 1e15)]
    epoch: Option<Whole<u64>>,
}

#[derive(Serialize, ToSchema)]
pub struct Items {
    /// In the order of the keys.
    items: Vec<Item>,
}

/// Read several keys at one moment
///
/// Without an epoch this is a transaction of its own, so it may conflict on busy keys. The values may
/// come to 8 MiB.
#[utoipa::path(post, path = "/v1/get-many", tag = "Reading", request_body = GetMany,
    responses((status = OK, description = "What the keys hold", body = Items)))]
pub async fn get_many(shared: State, Body(mut get): Body<GetMany>) -> Result<Json<Items>, Problem> {
    at_most(limits::PART_KEYS, "keys", &get.keys)?;
    let client = &shared.client;
    let given = Vec::from_iter(get.keys.iter().map(|key| Key::from(key.as_str())));
    shared.as_stored(get.keys.iter_mut().collect()).await?;
    let keys: &[Key] = &get.keys.into_iter().map(Key::from).collect::<Vec<_>>();
    let read = |transaction: Transaction| async move {
        within_limit(keys.iter().map(|key| transaction.entry(key.clone()))).await
    };
    let entries = match snapshot_at(client, get.epoch).await? {
        Some(snapshot) => within_limit(keys.iter().map(|key| snapshot.entry(key))).await?,
        None if keys.is_empty() => Vec::new(),
        None => client.transact(read).await?.value,
    };
    let items = given.iter().zip(&entries).map(|(key, entry)| Item::new(client, key, entry));
    Ok(Json(Items { items: items.collect() }))
}

/// Makes all the reads at once, and gives up as soon as what has come is too much for one answer.
async fn within_limit(
    reads: impl Iterator<Item = impl Future<Output = Result<Entry, Error>>>,
) -> Result<Vec<Entry>, Problem> {
    let total = &AtomicUsize::new(0);
    let counted = reads.map(|read| async move {
        let entry = read.await?;
        let bytes = if let Entry::Record { value, .. } = &entry { value.len() } else { 0 };
        if total.fetch_add(bytes, Ordering::Relaxed) + bytes > limits::PART_BYTES {
            let detail = "the values come to more than 8 MiB: ask for fewer keys";
            return Err(Problem::new(ProblemType::TooLarge, detail));
        }
        Ok(entry)
    });
    try_join_all(Vec::from_iter(counted)).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(examples(json!({"prefix": "rec/r0/ward-3/", "limit": 100})))]
pub struct Scan {
    /// Whole segments, with a `/` at the end. They must fix the placement group.
    prefix: String,
    /// A key, or the `scanned.through` of the page before, which keeps this page to the same moment.
    after: Option<String>,
    through: Option<String>,
    /// The default is the most.
    #[schema(value_type = Option<u32>, minimum = 1, maximum = 1000)]
    limit: Option<Whole<usize>>,
    /// Read the snapshot at this epoch, and not the present.
    #[schema(value_type = Option<u64>, maximum = 1e15)]
    epoch: Option<Whole<u64>>,
}

#[derive(Serialize, ToSchema)]
pub struct Page {
    /// In the order of their keys.
    items: Vec<Item>,
    /// The key range of which these are all the records.
    scanned: Scanned,
    /// If so, scan again with `after` set to `scanned.through`.
    more: bool,
    /// The snapshot that the page is from, unless it is of the present.
    #[serde(skip_serializing_if = "Option::is_none")]
    epoch: Option<u64>,
}

/// Read a page of the records under a prefix
///
/// A page that holds all the records, or the first `limit`, is of the present. Any other waits about 3 s for a
/// snapshot, and the pages after it are from the same one. If a page of the present has changed by then, the
/// second page is a conflict.
#[utoipa::path(post, path = "/v1/scan", tag = "Reading", request_body = Scan,
    responses((status = OK, description = "The first records in the range", body = Page)))]
pub async fn scan(shared: State, Body(mut scan): Body<Scan>) -> Result<Json<Page>, Problem> {
    let (limit, wanted) =
        (page_limit(scan.limit, limits::SCAN_ROWS)?, scan.limit.map_or(usize::MAX, |it| it.0));
    let earlier = PageMoment::named_by(scan.after.as_deref().unwrap_or_default())?;
    let mut keys = Vec::from_iter(scan.after.iter_mut().chain(&mut scan.through));
    keys.iter_mut().for_each(|bound| bound.truncate(key_in(bound).len()));
    keys.push(&mut scan.prefix);
    shared.as_stored(keys).await?;
    let (client, range) = (&shared.client, &forms::range(&scan.prefix, &scan.after, &scan.through));
    let read = |transaction: Transaction| async move {
        transaction.read_range(range.clone(), limit).await
    };
    let asked = scan.epoch.or(earlier.as_ref().and_then(|it| Some(Whole(it.epoch()?.0))));
    let snapshot = match snapshot_at(client, asked).await? {
        Some(snapshot) => snapshot,
        None if earlier.is_some() => snapshot_of_now(client, range).await?,
        None => match client.transact::<_, Error, _>(read).await?.value {
            first if first.is_short_of(wanted) => snapshot_of_now(client, range).await?,
            whole => return Ok(Json(page(client, whole, None))),
        },
    };
    if let Some(earlier) = earlier {
        earlier.confirm(range, &snapshot).await?;
    }
    let found = snapshot.read_range(range.clone(), limit).await?;
    Ok(Json(page(client, found, Some(snapshot.epoch()))))
}

fn page(client: &Client, found: RangeRead, epoch: Option<Epoch>) -> Page {
    let (mut scanned, more) = (scanned(&found), found.more);
    if let Some(through) = scanned.through.as_mut().filter(|_| more) {
        PageMoment::of(&found, epoch).add_to(through);
    }
    let items = found.rows.into_iter().map(|row| {
        Item::new(client, &row.key, &Entry::Record { stamp: row.stamp, value: row.value })
    });
    Page { items: items.collect(), scanned, more, epoch: epoch.map(|it| it.0) }
}

/// One in which `range` has all that has been saved so far.
async fn snapshot_of_now(client: &Client, range: &KeyRange) -> Result<Snapshot, Error> {
    client.snapshot_of_now(|charter| Ok(vec![charter.locate_range(range)?.shard])).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(examples(json!({"index": "status.by_payer", "leading": ["m0", "paid"], "after": "2030-01-31"})))]
pub struct List {
    /// The table and its index.
    index: String,
    /// What the index's first columns must hold.
    #[schema(max_items = 12)]
    leading: Vec<String>,
    /// A `place`, or its first columns, such as a number, a day or a time with its offset.
    after: Option<String>,
    through: Option<String>,
    /// The default is the most.
    #[schema(value_type = Option<u32>, minimum = 1, maximum = 1000)]
    limit: Option<Whole<usize>>,
    /// The snapshot to read. The default is the newest.
    #[schema(value_type = Option<u64>, maximum = 1e15)]
    epoch: Option<Whole<u64>>,
}

#[derive(Serialize, ToSchema)]
pub struct Row {
    /// Of the record.
    key: String,
    /// The rest of the index's columns.
    place: String,
}

#[derive(Serialize, ToSchema)]
pub struct Rows {
    /// If there are `limit` of them, list again at this `epoch`, `after` the last `place`.
    rows: Vec<Row>,
    epoch: u64,
}

/// Read a page of one of a table's indexes
#[utoipa::path(post, path = "/v1/list", tag = "Reading", request_body = List,
    responses((status = OK, description = "The first records in the index", body = Rows)))]
pub async fn list(shared: State, Body(list): Body<List>) -> Result<Json<Rows>, Problem> {
    let (List { index, leading, after, through, limit, epoch }, client) = (list, &shared.client);
    at_most(limits::KEY_SEGMENTS, "leading", &leading)?;
    let limit = page_limit(limit, limits::SCAN_ROWS)?;
    let snapshot = match snapshot_at(client, epoch).await? {
        Some(snapshot) => snapshot,
        None => client.snapshot().await?,
    };
    let listed = snapshot.list(&Listing { index, leading, after, through }, limit).await?;
    let rows = listed.into_iter().map(|Listed { place, key }| Row { key: key.to_string(), place });
    Ok(Json(Rows { rows: rows.collect(), epoch: snapshot.epoch().0 }))
}

pub(crate) fn page_limit(limit: Option<Whole<usize>>, most: usize) -> Result<usize, Problem> {
    let limit = limit.map_or(most, |limit| limit.0);
    if !(1..=most).contains(&limit) {
        return Err(malformed(format!("\"limit\" must be from 1 to {most}")));
    }
    Ok(limit)
}

pub(crate) fn scanned(RangeRead { range, rows, .. }: &RangeRead) -> Scanned {
    Scanned {
        prefix: range.prefix.to_string(),
        after: range.after.as_ref().map(Key::to_string),
        through: range.through.as_ref().map(Key::to_string),
        version: scan_version(rows).to_string(),
    }
}

#[derive(Serialize, ToSchema)]
pub struct Moment {
    /// Give this to a read.
    epoch: u64,
    /// The snapshot holds exactly the transactions from before this time.
    #[schema(format = DateTime)]
    as_of: String,
}

/// Find the newest snapshot of the whole database
///
/// It is a few seconds old, can be read for about a minute, and its reads never conflict.
#[utoipa::path(get, path = "/v1/snapshot", tag = "Reading",
    responses((status = OK, description = "The snapshot's epoch", body = Moment)))]
pub async fn snapshot(shared: State) -> Result<Json<Moment>, Problem> {
    let snapshot = shared.client.snapshot().await?;
    Ok(Json(Moment { epoch: snapshot.epoch().0, as_of: forms::date(snapshot.as_of()) }))
}

pub(crate) async fn snapshot_at(
    client: &Client,
    epoch: Option<Whole<u64>>,
) -> Result<Option<Snapshot>, Problem> {
    let Some(epoch) = epoch.map(|epoch| Epoch(epoch.0)) else { return Ok(None) };
    let is_after = |time| epoch > client.charter().epoch_of(time);
    if is_after(client.past()) && is_after(client.present().await?.time()) {
        let detail = "that epoch is in the future: /v1/snapshot names the newest";
        return Err(Problem::new(ProblemType::NotFound, detail));
    }
    Ok(Some(client.snapshot_at(epoch)))
}
