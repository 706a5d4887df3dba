//! The page on installing, followed from what `make dist` built and nothing else.

use std::path::PathBuf;

use crate::common::examples::check_text;
use crate::common::tools::{repository, succeed};

/// Built in, since a fresh system has no repository.
const PAGE: &str = include_str!("../../../../docs/start/install.md");
const BILLING: &str = include_str!("pages/installed-billing.md");
const WHEEL: &str = "\n## The wheel\n";

fn follow_the_page_without(section: &str) {
    assert!(PAGE.contains(&format!("\n## {section}\n")));
    let sections = PAGE.split("\n## ").filter(|it| !it.starts_with(section));
    let page = Vec::from_iter(sections).join("\n## ");
    let (before, after) = page.split_once(WHEEL).unwrap();
    let page = [before, BILLING, WHEEL, after].concat();

    let home = tempfile::tempdir().unwrap();
    let dist = std::env::var_os("DIST").map_or_else(|| repository().join("dist"), PathBuf::from);
    succeed(std::process::Command::new("cp").arg("-R").arg(dist.join(".")).arg(home.path()));
    // The Python that the tests were started with may live elsewhere.
    let python = std::env::var("PYTHON_BIN").unwrap_or_default();
    let path = format!("{python}:/usr/bin:/bin");
    let variables =
        [("HOME", home.path().to_str().unwrap()), ("PATH", path.trim_start_matches(':'))];
    check_text("docs/start/install.md", &page, home.path(), &variables);
}

#[test]
#[ignore = "`make test-dist` runs it, after `make dist`"]
fn from_the_tarball() {
    follow_the_page_without("The Debian package");
}

#[test]
#[ignore = "it installs the package, so only `make test-fresh-system` runs it"]
fn from_the_debian_package() {
    follow_the_page_without("The tarball");
}
