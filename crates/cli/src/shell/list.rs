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
    /// Begin after this place, or at a date if a time comes next in the index.
    #[arg(long, value_name = "PLACE")]
    after: Option<String>,
    /// End at this place, or before a date.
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
    let next_column = index.split_once('.').and_then(|(table, name)| {
        let table = member.charter().terms().tables.iter().find(|it| it.name() == table)?;
        let is_own = table.pattern.contains("{time}") || table.fields.contains_key("time");
        table.indexes.get(name)?.split('/').nth(leading.len()).filter(|_| !is_own)
    });
    let bound = |it| if next_column == Some("{time}") { crate::times::in_utc(it) } else { it };
    let [after, through] = [after, through].map(|it| it.map(bound));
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
