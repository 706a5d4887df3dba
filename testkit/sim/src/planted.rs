//! The table of planted bugs: edits to the shipped source, each of which some check must catch.
//!
//! `ledgerline-planted` applies them to a scratch copy, so the shipped code has no switch for any.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bug {
    pub name: String,
    /// From the root of the repository.
    pub file: PathBuf,
    /// Occurs in the file exactly once.
    pub find: String,
    pub replace: String,
    /// The test in `testkit/sim/tests` that must fail. Without one, the random simulator must.
    pub test: Option<String>,
    /// The seed that the random simulator begins at.
    #[serde(default)]
    pub from: u64,
    /// Further edits, where a defence has a second line behind it.
    #[serde(default)]
    pub also: Vec<Edit>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Edit {
    pub file: PathBuf,
    pub find: String,
    pub replace: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Table {
    bug: Vec<Bug>,
}

/// The repository that this was built from.
pub fn repository() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).expect("it is in testkit/sim")
}

/// Reads every table in `testkit/sim/planted`.
pub fn bugs() -> Result<Vec<Bug>> {
    let entries = fs::read_dir(repository().join("testkit/sim/planted"))?;
    let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.sort();
    let mut bugs = Vec::new();
    for path in paths {
        let table: Table = toml::from_str(&fs::read_to_string(&path)?)
            .with_context(|| format!("reading {}", path.display()))?;
        bugs.extend(table.bug);
    }
    Ok(bugs)
}

impl Bug {
    /// The files that it changes, as they are with the bug in them.
    pub fn planted(&self) -> Result<BTreeMap<&Path, String>> {
        let further = self.also.iter().map(|edit| (&edit.file, &edit.find, &edit.replace));
        let mut files = BTreeMap::new();
        for (file, find, replace) in
            [(&self.file, &self.find, &self.replace)].into_iter().chain(further)
        {
            let place = format!("{}: {}", self.name, file.display());
            let text = match files.remove(file.as_path()) {
                Some(edited) => edited,
                None => fs::read_to_string(repository().join(file)).context(place.clone())?,
            };
            let matches = text.matches(find).count();
            ensure!(matches == 1, "{place} has the text to find {matches} times, not once");
            ensure!(find != replace, "{place} would not change");
            files.insert(file.as_path(), text.replace(find, replace));
        }
        Ok(files)
    }
}
