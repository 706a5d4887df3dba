//! The examples in the page on rules, and how examples are read.

use crate::common::examples::{self, Example, examples, lines_match};

/// It starts a cluster of its own.
#[test]
fn the_page_on_rules() {
    examples::check("docs/build/rules.md", tempfile::tempdir().unwrap().path(), &[]);
}

#[test]
fn only_console_blocks_are_examples() {
    let document =
        "```sh\n$ no\n```\n```console\n$ a \\\n b\nout\n$ c <<'END'\n$ d\nEND\n```\n$ no";
    let expected = [
        Example { line: 5, command: "a \\\n b".into(), output: vec!["out"] },
        Example { line: 8, command: "c <<'END'\n$ d\nEND".into(), output: vec![] },
    ];
    assert_eq!(examples(document), expected);
}

#[test]
fn output_matches_only_as_it_is_shown() {
    assert!(lines_match(&["a...d", "...", "e"], &["abcd", "x", "y", "e"]));
    assert!(lines_match(&["a", "..."], &["a"]));
    for (patterns, lines) in [
        (&["a...d"][..], &["abcde"][..]),
        (&["a"], &["a", "b"]),
        (&["a", "b"], &["a"]),
        (&["...", "b"], &["a"]),
        (&[], &["a"]),
    ] {
        assert!(!lines_match(patterns, lines), "{patterns:?} {lines:?}");
    }
}
