//! The page on installing, followed from what `make dist` built and nothing else.

use std::path::PathBuf;
use std::process::Command;

use crate::common::examples::check_text;
use crate::common::files_in;
use crate::common::links::broken_links;
use crate::common::tools::{repository, succeed};

/// Built in, since a fresh system has no repository.
const PAGE: &str = include_str!("../../../../docs/start/install.md");
const BILLING: &str = include_str!("pages/installed-billing.md");
const WHEEL: &str = "\n## The wheel\n";

fn dist() -> PathBuf {
    std::env::var_os("DIST").map_or_else(|| repository().join("dist"), PathBuf::from)
}

fn follow_the_page_without(section: &str) {
    assert!(PAGE.contains(&format!("\n## {section}\n")));
    let sections = PAGE.split("\n## ").filter(|it| !it.starts_with(section));
    let page = Vec::from_iter(sections).join("\n## ");
    let (before, after) = page.split_once(WHEEL).unwrap();
    let page = [before, BILLING, WHEEL, after].concat();

    let home = tempfile::tempdir().unwrap();
    succeed(Command::new("cp").arg("-R").arg(dist().join(".")).arg(home.path()));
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

#[test]
#[ignore = "`make test-dist` runs it, after `make dist`"]
fn the_packaged_manual_has_no_dead_link_and_no_patch() {
    for unpack in [r#"tar -xf "$0"/*.tar.gz"#, r#"dpkg-deb --extract "$0"/*.deb ."#] {
        let tree = tempfile::tempdir().unwrap();
        succeed(Command::new("sh").args(["-c", unpack]).arg(dist()).current_dir(&tree));
        let files = files_in(tree.path());
        let of_kind = |kind: &str| {
            let is_it = |file: &&PathBuf| file.extension().is_some_and(|it| it == kind);
            Vec::from_iter(files.iter().filter(is_it).cloned())
        };
        assert!(files.iter().any(|it| it.ends_with("share/ledgerline/docs/start/install.md")));
        let broken = broken_links(of_kind("md"));
        assert!(broken.is_empty(), "{broken:#?}");
        assert_eq!(of_kind("patch"), [] as [PathBuf; 0]);
    }
}
