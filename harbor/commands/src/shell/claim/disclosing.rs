//! `claim reference` and `claim disclose`: what a party hands to someone who has none of its keys.

use anyhow::ensure;
use ledgerline_commands::failure::{Exit, Failure};
use ledgerline_commands::output::{printable, say, say_json};
use ledgerline_commands::shell::keys::failed;
use ledgerline_commands::shell::member::Member;
use ledgerline_harbor::Split;
use serde_json::json;

use crate::shell::operations::advised;

pub async fn reference(member: &Member, insurer: &str, patient: &str) -> anyhow::Result<()> {
    let made = ledgerline_harbor::reference(member.client.vault(), insurer, patient).await;
    let reference = made.map_err(advised)?;
    Ok(if member.json {
        say_json(&json!({ "reference": reference }))
    } else {
        say(printable(reference))
    }?)
}

pub async fn disclose(member: &Member, record: &str) -> anyhow::Result<()> {
    let key = member.stored(record).await?;
    let value = member.patiently(async || member.client.get(&key).await).await;
    let value = value.map_err(|error| member.explain(error, [record]))?;
    let value =
        value.ok_or_else(|| Failure::new(Exit::NotFound, format!("{record} holds nothing")))?;
    let split = Split::of(&key, &value);
    ensure!(split.is_encrypted(), "nothing in that record is encrypted");
    let secret = hex::encode(split.disclose(member.client.vault()).await.map_err(failed)?.expose());
    match member.json {
        true => Ok(say_json(&json!({ "record": key.as_str(), "secret": secret }))?),
        false => Ok(say(format!("{}  {secret}", printable(key.as_str())))?),
    }
}
