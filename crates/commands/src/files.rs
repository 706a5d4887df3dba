//! The files that commands are given.

use std::path::Path;

use anyhow::Context;

pub const DEVELOPMENT_CHARTER: &str = "cluster/charter.toml";

pub fn read<T, E>(path: &Path, parse: impl FnOnce(&str) -> Result<T, E>) -> anyhow::Result<T>
where
    anyhow::Error: From<E>,
{
    let text = ledgerline_input::read_text(path).map_err(anyhow::Error::new);
    let parsed = text.and_then(|text| Ok(parse(&text)?));
    parsed.with_context(|| format!("cannot use {}", path.display()))
}
