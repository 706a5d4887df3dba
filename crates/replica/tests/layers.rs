//! Each of the replica's folders uses only those below it.

use std::fs;
use std::path::Path;

/// From the top down, as in the crate's documentation.
const FOLDERS: [&str; 15] = [
    "upgrade",
    "node",
    "lifecycle",
    "sync",
    "epoch",
    "read",
    "resolve",
    "agree",
    "vote",
    "table",
    "context",
    "admit",
    "state",
    "io",
    "safety",
];

/// What follows each `crate::` in the files under `path`.
fn used_under(path: &Path) -> Vec<(String, String)> {
    if path.is_dir() {
        return fs::read_dir(path)
            .unwrap()
            .flat_map(|it| used_under(&it.unwrap().path()))
            .collect();
    }
    let text = fs::read_to_string(path).unwrap();
    let code = text.lines().filter(|line| !line.trim_start().starts_with("//"));
    let paths = code.flat_map(|line| line.split("crate::").skip(1));
    let paths = paths
        .flat_map(|used| used.strip_prefix('{').map_or(vec![used], |it| it.split(", ").collect()));
    let first = |used: &str| used.chars().take_while(char::is_ascii_alphabetic).collect();
    paths.map(|used| (path.display().to_string(), first(used))).collect()
}

#[test]
fn a_folder_uses_only_those_below_it() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    assert_eq!(fs::read_dir(&source).unwrap().count(), FOLDERS.len() + 1, "a folder is not listed");
    for (level, folder) in FOLDERS.iter().enumerate() {
        for (file, used) in used_under(&source.join(folder)) {
            assert!(FOLDERS[level..].contains(&used.as_str()), "{file} uses crate::{used}");
        }
    }
}
