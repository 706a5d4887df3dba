//! Fetching and keeping the receipts of the transactions that wrote what is mirrored, and reading them back.
//!
//! A step notes each transaction as pending, with its rows. So none is forgotten, whenever the mirror stops.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_client::{Charter, Client, Key, Proof, ShardId, Stamp};
use ledgerline_harbor::ClaimId;
use ledgerline_protocol::{Epoch, Header, Membership, Receipt, ShardProof, decode, encode};
use ledgerline_sql::{Connection, Database, Error, IfTaken, Table};
use serde_json::{Value, json};

use crate::Obstacle;
use crate::place::Place;

pub(crate) const RECEIPTS: Table = Table { name: "receipts", key: "transaction_id" };
const SEALS: Table = Table { name: "seals", key: "name" };
const CHARTER: Table = Table { name: "charter", key: "version" };

/// What `writes` has in place of a transaction's id, for [`Kept::Unknown`].
pub(crate) const UNKNOWN: &str = "unknown";

/// The oldest expire first.
const PENDING: &str =
    "SELECT pending FROM receipts WHERE pending IS NOT NULL ORDER BY saved_at LIMIT 1024";

/// A receipt as the column `receipt` has it. Its seals, which are most of its bytes and are shared, are in `seals`.
#[derive(BorshSerialize, BorshDeserialize)]
struct Stored {
    header: Header,
    shares: Vec<(ShardId, Epoch, Membership)>,
}

impl Stored {
    /// Adds the rows of the proof's seals to `seals`, by their names.
    fn split(proof: &Proof, seals: &mut BTreeMap<String, Value>) -> Stored {
        let share = |share: &ShardProof| {
            let ShardProof::Receipt(receipt) = share else {
                unreachable!("it was fetched as a receipt")
            };
            let (shard, epoch) = (receipt.seal.report.shard, receipt.seal.report.epoch);
            let row = |name: &String| json!({ "name": name, "seal": to_text(&receipt.seal) });
            seals.entry(seal_name(shard, epoch)).or_insert_with_key(row);
            (shard, epoch, receipt.membership.clone())
        };
        Stored { header: proof.header.clone(), shares: proof.shards.iter().map(share).collect() }
    }

    async fn join(self, connection: &mut Connection) -> Result<Proof, Error> {
        let mut shares = Vec::new();
        for (shard, epoch, membership) in self.shares {
            let name = seal_name(shard, epoch);
            let found =
                connection.texts("SELECT seal FROM seals WHERE name = $1", &[&name]).await?;
            let seal = from_text(found.first().ok_or(Obstacle::Damaged)?)?;
            shares.push(ShardProof::Receipt(Box::new(Receipt { seal, membership })));
        }
        Ok(Proof::new(self.header, shares))
    }
}

fn seal_name(shard: ShardId, epoch: Epoch) -> String {
    format!("{}/{}", epoch.0, shard.0)
}

fn to_text(value: &impl BorshSerialize) -> String {
    BASE64_STANDARD.encode(encode(value))
}

fn from_text<T: BorshDeserialize>(text: &str) -> Result<T, Error> {
    BASE64_STANDARD
        .decode(text)
        .ok()
        .and_then(|bytes| decode(&bytes).ok())
        .ok_or(Obstacle::Damaged.into())
}

fn row(stamp: Stamp, pending: Option<String>) -> Value {
    let saved_at = humantime::format_rfc3339_seconds(stamp.ts.date()).to_string();
    json!({ "transaction_id": stamp.id.to_string(), "saved_at": saved_at, "pending": pending })
}

pub(crate) fn pending_row(key: &Key, stamp: Stamp) -> Value {
    row(stamp, Some(to_text(&(key, stamp))))
}

/// Fetches and stores a batch of pending receipts. Returns how many were missed, or `None` if none was pending.
pub(crate) async fn keep_some(
    connection: &mut Connection,
    client: &Client,
) -> Result<Option<usize>, Error> {
    let pending = connection.texts(PENDING, &[]).await?;
    let pending: Vec<(Key, Stamp)> =
        pending.iter().map(|it| from_text(it)).collect::<Result<_, _>>()?;
    if pending.is_empty() {
        return Ok(None);
    }
    let (mut kept, mut missed, mut seals) = (Vec::new(), Vec::new(), BTreeMap::new());
    for (receipt, written) in client.receipts(&pending).await?.into_iter().zip(pending) {
        match receipt {
            Some(receipt) => {
                let mut row = row(written.1, None);
                row["receipt"] = to_text(&Stored::split(&receipt, &mut seals)).into();
                kept.push(row);
            }
            None => missed.push(written),
        }
    }
    // These leave the column `receipt` alone, which a twin may have filled meanwhile.
    let missed = Vec::from_iter(missed.into_iter().map(|(_, stamp)| row(stamp, None)));
    connection.begin().await?;
    connection.run("UPDATE mirror SET member = member").await?;
    connection.insert(SEALS, &Vec::from_iter(seals.into_values()), IfTaken::Skip).await?;
    connection.upsert(RECEIPTS, &kept).await?;
    connection.upsert(RECEIPTS, &missed).await?;
    keep_charter(connection, client.charter()).await?;
    connection.commit().await?;
    Ok(Some(missed.len()))
}

async fn keep_charter(connection: &mut Connection, chain: &Charter) -> Result<(), Error> {
    let kept = connection.text("SELECT CAST(version AS TEXT) FROM charter").await?;
    if kept.and_then(|version| version.parse().ok()) >= Some(chain.version()) {
        return Ok(());
    }
    connection.run("DELETE FROM charter").await?;
    connection
        .upsert(CHARTER, &[json!({ "version": chain.version(), "toml": chain.to_toml() })])
        .await
}

/// The receipts in a mirror's database. Reading them takes no key, and no replica.
pub struct KeptReceipts(Connection);

/// What a mirror has of one transaction's receipt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kept {
    /// It was verified when it was stored.
    Receipt(Proof),
    Pending,
    /// Replicas no longer kept it, by the time that the mirror came to it.
    Missed,
    /// It stands for any earlier refunds that have left no trace. Nothing leads to those, or says how many there were.
    Unknown,
}

impl KeptReceipts {
    pub async fn open(database: &Database) -> Result<KeptReceipts, Error> {
        let mut connection = Connection::open_existing(database).await?;
        Place::learn_names(&mut connection).await?;
        Ok(KeptReceipts(connection))
    }

    /// The text of a charter's file.
    pub async fn charter(&mut self) -> Result<String, Error> {
        self.0.text("SELECT toml FROM charter").await?.ok_or(Obstacle::Damaged.into())
    }

    /// Each write of one of the claim's records or links, oldest first.
    pub async fn of(&mut self, claim: &ClaimId) -> Result<Vec<(Key, Kept)>, Error> {
        const QUERY: &str = "
            SELECT COALESCE(receipt, CASE WHEN saved_at IS NULL THEN 'unknown'
                WHEN pending IS NULL THEN 'missed' ELSE 'pending' END) || ' ' || record
            FROM writes LEFT JOIN receipts USING (transaction_id) WHERE claim = $1
            ORDER BY saved_at NULLS LAST, record";
        let mut writes = Vec::new();
        for row in self.0.texts(QUERY, &[claim.claim_key().as_str()]).await? {
            let (receipt, record) = row.split_once(' ').ok_or(Obstacle::Damaged)?;
            let kept = match receipt {
                "missed" => Kept::Missed,
                UNKNOWN => Kept::Unknown,
                "pending" => Kept::Pending,
                _ => Kept::Receipt(from_text::<Stored>(receipt)?.join(&mut self.0).await?),
            };
            writes.push((record.into(), kept));
        }
        Ok(writes)
    }
}
