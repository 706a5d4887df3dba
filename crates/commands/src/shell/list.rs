//! `ledgerline list`: the records of a table, in the order of one of its indexes.

use ledgerline_client::{Listed, Listing, limits};
use serde_json::json;

use super::member::Member;
use crate::output::{printable, reader_has_gone, say, say_json};

#[derive(clap::Args)]
pub struct Arguments {
    /// The table and its index, such as status.by_provider.
    index: String,
    /// What the index's first columns must hold, such as: m40 paid
    #[arg(value_name = "VALUE")]
    leading: Vec<String>,
    /// Begin after this place or number, or at this time, such as 2030-01-31 or 2030-01-31T09:30:00-05:00.
    #[arg(long, value_name = "PLACE")]
    after: Option<String>,
    /// End with this place or number, or before this time.
    #[arg(long, value_name = "PLACE")]
    through: Option<String>,
}

pub async fn run(member: &Member, arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { index, leading, after, through } = arguments;
    let tell = async |Listed { place, key }: &Listed| {
        Ok(match member.json {
            true => say_json(&json!({ "key": key.as_str(), "place": place })),
            false => say(printable(key.as_str())),
        }?)
    };
    each(member, Listing { index, leading, after, through }, tell).await
}

/// Goes through a whole listing in pages, all from one snapshot.
pub async fn each(
    member: &Member,
    mut listing: Listing,
    tell: impl AsyncFn(&Listed) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let snapshot = member.client.snapshot().await?;
    while !reader_has_gone() {
        let page = snapshot.list(&listing, limits::SCAN_ROWS).await?;
        for listed in &page {
            tell(listed).await?;
        }
        let Some(last) = page.get(limits::SCAN_ROWS - 1) else { break };
        listing.after = Some(last.place.clone());
    }
    Ok(())
}
