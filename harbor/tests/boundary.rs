//! The database uses nothing of Harbor, except in the places that `ARCHITECTURE.md` names.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use crate::common::files_in;
use crate::common::tools::repository;

const SECTION: &str = "\n## Where Harbor joins the database\n";

const CRATES: [&str; 3] = ["harbor", "x12", "mirror"];

/// These would bring Harbor in with them.
const CARRIERS: [&str; 2] = ["ledgerline-bench", "ledgerline-fuzz"];

fn uses_harbor(file: &Path) -> bool {
    let text = || fs::read_to_string(file).unwrap();
    let names_crate = |line: &str, prefix: &str| {
        CRATES.iter().any(|name| line.contains(&format!("{prefix}{name}")))
    };
    match file.extension().and_then(|it| it.to_str()) {
        Some("rs") => text().lines().filter(|it| !it.trim_start().starts_with("//")).any(|line| {
            names_crate(line, "ledgerline_")
                || line.contains("crate::harbor")
                || line.contains("/harbor/")
                    && (line.contains("#[path") || line.contains("include_"))
        }),
        Some("toml") if file.ends_with("Cargo.toml") => text().lines().any(|it| {
            names_crate(it, "ledgerline-") || CARRIERS.iter().any(|name| it.starts_with(name))
        }),
        Some("py") => text().lines().any(|line| {
            line.trim_start().starts_with("from ledgerline") && line.contains("harbor")
                || line.contains("import ledgerline.harbor")
        }),
        _ => false,
    }
}

/// What stands between backquotes in the first column of the section's table.
fn joins() -> BTreeSet<String> {
    let page = fs::read_to_string(repository().join("ARCHITECTURE.md")).unwrap();
    let section = page.split_once(SECTION).unwrap().1.split("\n## ").next().unwrap();
    let cells = section.lines().filter_map(|row| row.strip_prefix('|')?.split('|').next());
    cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)).map(String::from).collect()
}

#[test]
fn only_the_named_places_use_harbor() {
    let files = ["crates", "python", "testkit"].map(|it| files_in(&repository().join(it))).concat();
    let users = files.iter().filter(|file| uses_harbor(file));
    let users = Vec::from_iter(users.map(|file| file.strip_prefix(repository()).unwrap()));
    let joins = joins();

    let is_named = |user: &Path| joins.iter().any(|join| user.starts_with(join));
    let unnamed = Vec::from_iter(users.iter().filter(|user| !is_named(user)));
    assert!(unnamed.is_empty(), "these use Harbor: {unnamed:#?}");

    let is_used = |join: &str| users.iter().any(|user| user.starts_with(join));
    let needless = Vec::from_iter(joins.iter().filter(|join| !is_used(join)));
    assert!(
        needless.is_empty(),
        "these are named as joins, and use nothing of Harbor: {needless:#?}"
    );
}
