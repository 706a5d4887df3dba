//! The steps that the commands on a keyring share.

use anyhow::Context;
use ledgerline_client::secrecy::KeyringPlace;
use ledgerline_client::{Draft, NotSaved};

use crate::failure::{Exit, Failure};
use crate::output::{printable, say, say_json};
use crate::shell::member::Member;

pub async fn save(member: &Member, draft: &Draft) -> anyhow::Result<()> {
    let place = KeyringPlace::of(&member.keyring);
    member.client.vault().save(draft, &place, member.options()).await.map_err(not_saved)
}

pub fn not_saved(error: NotSaved) -> anyhow::Error {
    match error {
        NotSaved::Ledger(error) => error.into(),
        NotSaved::Unfinished(_) => Failure::new(Exit::Unknown, error.to_string())
            .advise("Run the same command again, on this machine.")
            .into(),
        error => error.into(),
    }
}

pub fn require_member(member: &Member, name: &str) -> anyhow::Result<()> {
    let found = member.charter().member_named(name);
    found.map(drop).with_context(|| format!("the charter has no member called {}", printable(name)))
}

pub fn tell(member: &Member, words: String, json: serde_json::Value) -> anyhow::Result<()> {
    Ok(if member.json { say_json(&json) } else { say(words) }?)
}
