//! What the documents point at is there.

use std::fs;
use std::path::{Path, PathBuf};

use crate::common::links::broken_links;

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

fn files(folder: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let within = |path: PathBuf| match path.extension() {
        _ if path.is_dir() => files(&path, extension),
        found => Vec::from_iter((found.is_some_and(|it| it == extension)).then(|| path.clone())),
    };
    paths.flat_map(within).collect()
}

/// Whatever stands between backquotes.
fn quoted(document: &str) -> Vec<String> {
    let text = fs::read_to_string(root().join(document)).unwrap();
    text.split('`').skip(1).step_by(2).map(str::to_owned).collect()
}

#[test]
fn every_link_leads_to_a_file_and_a_heading() {
    let top = ["README.md", "ARCHITECTURE.md", "CONTRIBUTING.md", "SECURITY.md", "CHANGELOG.md"];
    let below = ["docs", "harbor", "journal", "testkit"]
        .into_iter()
        .flat_map(|it| files(&root().join(it), "md"));
    let broken = broken_links(below.chain(top.map(|name| root().join(name))));
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn the_architecture_names_only_files_that_exist() {
    for path in quoted("ARCHITECTURE.md").iter().filter(|it| it.ends_with(".rs")) {
        let (name, within) = path.split_once('/').expect("a path begins with its crate");
        let short = root().join("crates").join(name).join("src").join(within);
        assert!(short.exists() || root().join(path).exists(), "{path}");
    }
}

#[test]
fn the_pages_on_safety_and_evidence_name_only_tests_that_exist() {
    let sources =
        ["crates", "harbor", "testkit"].into_iter().flat_map(|it| files(&root().join(it), "rs"));
    let source = String::from_iter(sources.map(|path| fs::read_to_string(path).unwrap()));
    let is_test = |name: &&String| name.contains('_') && !name.contains(['.', ' ']);
    for name in ["docs/internals/safety.md", "testkit/promises/evidence.md"]
        .map(quoted)
        .concat()
        .iter()
        .filter(is_test)
    {
        assert!(source.contains(&format!("fn {name}")), "there is no test {name}");
    }
}
